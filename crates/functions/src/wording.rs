//! Says DataFusion's commonest errors in a user's words: what is wrong, and what to do next.
//!
//! They are told apart only by their text. One that is not recognized is passed on as it is.

use regex::Regex;

const MISSING_VALUES: &str = "If a CSV file writes missing values as a word, declare it with OPTIONS ('null_value' '...'), and if it may have none, declare its columns";

pub fn reword(message: &str) -> String {
    let no_signature = r"(?s).*No function matches the given name and argument types '(\w+)\((.*?)\)'\. .*?casts\.";
    let rules = [
        (no_signature, "$1 cannot take ($2): check its arguments, or CAST them".to_owned()),
        (
            r"(?s)^((?:sum|avg) cannot take \(Utf8\w*\)).*",
            format!("$1: it needs numbers, not text, so CAST it. {MISSING_VALUES}"),
        ),
        (r"^Cast error: (Cannot cast string .*)", format!("$1; TRY_CAST gives NULL instead. {MISSING_VALUES}")),
        (
            r"(?s)^(?:Parser error: (Error parsing timestamp from .*)|(Cannot cast string .* of Date.*))",
            "$1$2. For a date in another form, write to_date(x, '%d/%m/%Y'), or to_timestamp".to_owned(),
        ),
        (
            r"(?s).*Encountered non.UTF-8 data.*",
            "bytes that are not UTF-8 are used as text; for the digits of a hash, write encode(sha256(x), 'hex')"
                .to_owned(),
        ),
        (r"^Unnest should be rewritten .*", "unnest cannot stand here; move it to a subquery".into()),
        (r"(?s)^Invalid function 'not'.*", "NOT is nested too deeply".into()),
        (
            r"^Cast error: Format error",
            "the format has a field that is unknown, or that its value lacks, such as %Z".into(),
        ),
        (
            r"(?s)^.*(?:a result does not fit in Decimal|would exceed max scale of).*",
            "$0; a decimal has at most 38 digits, so make a double of one operand, as in 0.15::DOUBLE".to_owned(),
        ),
        (r"^Divide by zero error.*", "$0; x / NULLIF(y, 0) gives NULL instead".to_owned()),
        (
            r#"(?s)^(.* must be in GROUP BY or an aggregate function): While expanding wildcard, column "(.*?)" must appear.*"#,
            "$1: add $2 to GROUP BY, or write min($2)".to_owned(),
        ),
        (r"\n?This issue was likely caused by a bug in DataFusion's code.*?/issues", String::new()),
    ];
    rules.iter().fold(message.to_owned(), |message, (pattern, words)| {
        Regex::new(pattern).expect("a valid pattern").replace(&message, words).into_owned()
    })
}
