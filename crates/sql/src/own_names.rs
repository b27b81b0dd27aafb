//! The columns and tables that planning adds are found again by their names, so a user's name must never equal one.
//!
//! Invariant: each such name has the [`MARK`], and no script, file or frame that has it in a name is planned.

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::sql::sqlparser::tokenizer::Token;
use reweave_tables::Table;

use crate::Result;

/// Its last character counts as a letter and has no case, so our templates of SQL need no quotes round a name.
pub const MARK: &str = "__ǂ";

pub fn refusal() -> String {
    format!("no name or text in a script, and no column's name, may contain {MARK}, which Reweave keeps for itself")
}

/// A text counts too, since it can name a column or a struct's field.
pub fn is_marked(token: &Token) -> bool {
    match token {
        Token::Word(word) => word.value.contains(MARK),
        Token::DollarQuotedString(text) => text.value.contains(MARK),
        Token::SingleQuotedString(text)
        | Token::DoubleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::NationalStringLiteral(text)
        | Token::UnicodeStringLiteral(text) => text.contains(MARK),
        _ => false,
    }
}

/// A struct's fields count too, since `unnest` makes columns of them.
pub fn refuse_marked_columns(table: &Table) -> Result<()> {
    let place = table.layout.place_column();
    let mut columns = table.schema.fields().iter().enumerate().filter(|(at, _)| Some(*at) != place);
    match columns.find(|(_, column)| has_mark(column)) {
        Some((_, column)) => Err(reweave_tables::Error::Data(format!("{}: {}", column.name(), refusal())).into()),
        None => Ok(()),
    }
}

fn has_mark(field: &Field) -> bool {
    field.name().contains(MARK)
        || match field.data_type() {
            DataType::Struct(fields) => fields.iter().any(|it| has_mark(it)),
            DataType::List(item) | DataType::LargeList(item) | DataType::Map(item, _) => has_mark(item),
            _ => false,
        }
}
