//! DataFusion's errors as messages for a person, which point into the script.

use std::error::Error as _;

use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Location, Span};
use reweave_delta::Code;

use crate::error::{Error, suggest};
use crate::fixes::unnamed_subqueries;
use crate::source::{Source, SourceSpan};

/// Shows DataFusion's complaint about the statement that starts at `statement`, at the best place that is known.
pub fn diagnose(error: &DataFusionError, source: &Source, statement: SourceSpan) -> Error {
    let error = error.iter().next().unwrap_or(error);
    let (message, place) = match error.find_root() {
        DataFusionError::SQL(syntax, _) => split_place(syntax),
        DataFusionError::SchemaError(schema, _) => match &**schema {
            SchemaError::FieldNotFound { field, valid_fields } => {
                let hint = suggest(&field.name, valid_fields.iter().map(|column| column.name.as_str()));
                let is_quoted = field.relation.is_none() && source.text.contains(&format!("\"{}\"", field.name));
                let quotes =
                    if is_quoted { format!(" (text takes single quotes: '{}')", field.name) } else { String::new() };
                (format!("there is no column named {field}{quotes}{hint}"), source.find_word(&field.name, statement))
            }
            SchemaError::AmbiguousReference { field } => (schema.to_string(), source.find_word(&field.name, statement)),
            SchemaError::DuplicateUnqualifiedField { .. } => {
                (format!("{schema}; compute one of the two in an inner SELECT"), None)
            }
            other => (other.to_string(), None),
        },
        other => {
            let message = reweave_functions::reword(&other.message());
            let place = message.split_once(" cannot take (").and_then(|(name, _)| source.find_word(name, statement));
            (message, place)
        }
    };
    let place = innermost_place(error).or(place).unwrap_or(statement);
    source.error_at(place, unnamed_subqueries::without_added(&message)).with_code(code_of(error))
}

fn code_of(error: &DataFusionError) -> Code {
    match error.find_root() {
        DataFusionError::SQL(..) => Code::Syntax,
        DataFusionError::SchemaError(schema, _) => match **schema {
            SchemaError::FieldNotFound { .. } => Code::UnknownColumn,
            SchemaError::AmbiguousReference { .. } => Code::AmbiguousColumn,
            _ => Code::BadScript,
        },
        // The library tells of this only in words.
        DataFusionError::Plan(message) if message.starts_with("Invalid function") => Code::UnknownFunction,
        DataFusionError::External(cause) => match cause.downcast_ref() {
            Some(reweave_delta::Error::Coded(code, _)) if code.is_bad_script() => *code,
            _ => Code::BadScript,
        },
        _ => Code::BadScript,
    }
}

/// An error in a view is wrapped in one about the view's use.
fn innermost_place(error: &DataFusionError) -> Option<SourceSpan> {
    let causes = std::iter::successors(Some(error), |&error| error.source()?.downcast_ref());
    let span = causes.filter_map(|cause| cause.diagnostic()?.span).filter(|span| span.start.line > 0).last()?;
    let [start, end] = [span.start, span.end].map(|at| Location::new(at.line, at.column));
    Some(Span::new(start, end).into())
}

/// The parser gives its place only as the end of its message.
fn split_place(error: &ParserError) -> (String, Option<SourceSpan>) {
    let (ParserError::TokenizerError(text) | ParserError::ParserError(text)) = error else {
        return ("the query is nested too deeply".into(), None);
    };
    let split = text.rsplit_once(" at Line: ").and_then(|(message, place)| {
        let (line, column) = place.split_once(", Column: ")?;
        Some((
            message.to_owned(),
            Some(SourceSpan { line: line.parse().ok()?, column: column.parse().ok()?, width: 1 }),
        ))
    });
    split.unwrap_or((text.clone(), None))
}
