//! A client's data frames are views that its script declares before all else. So they hide the tables of their names, and no
//! stored view can read one.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{ObjectName, visit_relations};
use datafusion::sql::sqlparser::tokenizer::Token;
use reweave_tables::Format;

use crate::scan::Pinned;
use crate::script::Script;
use crate::source::Source;
use crate::{Error, Result};

/// A frame is pinned under this and its name. With no dot or slash, that is no path's key.
const PREFIX: &str = "data frame ";

pub fn key(name: &str) -> Result<String> {
    if (1..=128).contains(&name.len()) && name.chars().all(|it| it.is_alphanumeric() || it == '_') {
        return Ok(format!("{PREFIX}{name}"));
    }
    Err(Error::BadScript(format!("a data frame's name has 1 to 128 letters, digits or _, unlike {name:.200?}")))
}

/// Declares the frames among these tables.
pub fn declare(mut script: Script, tables: &Pinned) -> Result<Script> {
    for (key, table) in tables.iter().filter(|(_, table)| table.layout.format == Format::Frame) {
        let Some(name) = key.strip_prefix(PREFIX).filter(|name| self::key(name).is_ok()) else { continue };
        if script.frames.keys().any(|other| other != key && other.eq_ignore_ascii_case(key)) {
            return Err(Error::BadScript(format!("two data frames are named {name}, if case is ignored")));
        }
        for name in [name.to_owned()].into_iter().chain(folded_name(name, &script)?) {
            let view = Source::new(format!(r#"CREATE VIEW "{name}" AS SELECT * FROM "{key}""#));
            script.declarations.splice(..0, Script::parse_declarations(view)?.declarations);
        }
        script.frames.insert(key.clone(), table.clone());
    }
    Ok(script)
}

/// A name without quotes is lower-cased, so a frame with capitals needs that name too. In quotes, it is another table's.
fn folded_name(name: &str, script: &Script) -> Result<Option<String>> {
    let folded = name.to_ascii_lowercase();
    let is_bare = |token: &Token| matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(name));
    if folded == name || !script.source.tokens()?.iter().any(|it| is_bare(&it.token)) {
        return Ok(None);
    }
    let find = |table: &ObjectName| match table.0.last().and_then(|it| it.as_ident()) {
        Some(it) if it.quote_style.is_some() && it.value == folded => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    if script.queries().any(|(sql, _)| visit_relations(sql, find).is_break()) {
        return Err(Error::BadScript(format!(
            r#"the data frame {name} would hide the table "{folded}": give the frame another name"#
        )));
    }
    Ok(Some(folded))
}
