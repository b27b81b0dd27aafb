//! `FLOAT` and `NUMERIC` without a size hold fewer digits here than in PostgreSQL, and its drivers add such casts unasked.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::source::Source;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VagueCast {
    Float,
    Numeric,
}

/// Each such cast of a placeholder, with that one's number. Brackets, a sign and other casts may stand between the two.
pub fn vague_casts(statement: &str) -> Result<Vec<(u16, VagueCast)>> {
    let tokens = Source::new(statement.into()).tokens()?.into_iter().map(|it| it.token);
    let tokens: Vec<_> = tokens.filter(|it| !matches!(it, Token::Whitespace(_))).collect();
    let keyword = |at: usize| if let Some(Token::Word(it)) = tokens.get(at) { it.keyword } else { Keyword::NoKeyword };
    let is = |at: usize, token: Token| tokens.get(at) == Some(&token);
    let mut casts = Vec::new();
    for (at, token) in tokens.iter().enumerate() {
        let Token::Placeholder(name) = token else { continue };
        let Ok(number) = name[1..].parse() else { continue };
        // These are the tokens on either side of a value that grows from the placeholder outwards.
        let (mut before, mut after) = (at.wrapping_sub(1), at + 1);
        loop {
            let is_first = is(before, Token::LParen);
            if is(after, Token::DoubleColon) || is_first && keyword(after) == Keyword::AS {
                let kind = keyword(after + 1);
                after += if matches!(keyword(after + 2), Keyword::PRECISION | Keyword::VARYING) { 3 } else { 2 };
                match kind {
                    _ if is(after, Token::LParen) => {
                        after += tokens[after..].iter().take_while(|it| **it != Token::RParen).count() + 1
                    }
                    Keyword::FLOAT => casts.push((number, VagueCast::Float)),
                    Keyword::NUMERIC | Keyword::DECIMAL => casts.push((number, VagueCast::Numeric)),
                    _ => {}
                }
            } else if is_first && is(after, Token::RParen) {
                let is_cast = matches!(keyword(before.wrapping_sub(1)), Keyword::CAST | Keyword::TRY_CAST);
                (before, after) = (before.wrapping_sub(1 + usize::from(is_cast)), after + 1);
            } else if is(before, Token::Minus) || is(before, Token::Plus) {
                before = before.wrapping_sub(1);
            } else {
                break;
            }
        }
    }
    Ok(casts)
}
