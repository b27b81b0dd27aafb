//! The OPTIONS of a COPY.

use reweave_warehouse::Privilege;
use serde::{Deserialize, Serialize};

/// Which of the table's rows a write removes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Mode {
    /// All of them, or those of the partitions that `replace_where` selects.
    #[default]
    Overwrite,
    Append,
    /// Those of the partitions for which the query yields rows.
    OverwritePartitions,
    /// Those of the files that the statement chooses.
    Statement(super::Verb),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteOptions {
    pub(super) mode: Mode,
    pub(super) replace_where: Option<String>,
    // This lets a write add columns, or leave out some that may be NULL, and has no gain to measure. It is off because
    // a misspelt name would change a table that others share. Turn it on for the job that is meant to change the
    // columns. See journal/sharing-a-table.md.
    pub(super) merge_schema: bool,
    // This lets an overwrite define the table anew, and has no gain to measure. It is off because that drops the
    // columns, types and partitioning that the table's other users rely on. Turn it on for the one job that is meant to
    // do so. See journal/sharing-a-table.md.
    pub(super) overwrite_schema: bool,
}

impl WriteOptions {
    pub fn parse<'a>(options: impl IntoIterator<Item = (&'a str, String)>) -> Result<Self, String> {
        let (mut parsed, mut seen) = (WriteOptions::default(), std::collections::HashSet::new());
        for (name, value) in options {
            let (name, word) = (name.to_lowercase(), value.to_lowercase());
            let flag = || word.parse().map_err(|_| format!("{name} is true or false, not {value}"));
            match (name.as_str(), word.as_str()) {
                _ if !seen.insert(name.clone()) => return Err(format!("the option {name} is given twice")),
                ("mode", "overwrite") => parsed.mode = Mode::Overwrite,
                ("mode", "append") => parsed.mode = Mode::Append,
                ("mode", "overwrite_partitions") => parsed.mode = Mode::OverwritePartitions,
                ("mode", _) => return Err(format!("mode is overwrite, append or overwrite_partitions, not {value}")),
                ("replace_where", _) => parsed.replace_where = Some(value),
                ("merge_schema", _) => parsed.merge_schema = flag()?,
                ("overwrite_schema", _) => parsed.overwrite_schema = flag()?,
                _ => {
                    let known = "mode, replace_where, merge_schema and overwrite_schema";
                    return Err(format!("COPY has no option {name}; it takes {known}"));
                }
            }
        }
        if parsed.replace_where.is_some() && parsed.mode != Mode::Overwrite {
            return Err("replace_where already says which rows are replaced, so it takes no other mode".into());
        }
        if parsed.overwrite_schema && (!parsed.replaces_all() || parsed.merge_schema) {
            return Err("overwrite_schema replaces the whole table, so it goes with no other option".into());
        }
        Ok(parsed)
    }

    /// What a user who does not own the table must have been granted.
    pub fn needs(&self) -> &'static [Privilege] {
        match self.mode {
            _ if self.merge_schema || self.overwrite_schema => Privilege::ALL,
            Mode::Append => &[Privilege::Insert],
            _ => &[Privilege::Insert, Privilege::Delete],
        }
    }

    /// Whether a table that is there keeps the types of its columns.
    pub fn keeps_columns(&self) -> bool {
        !self.overwrite_schema
    }

    fn replaces_all(&self) -> bool {
        self.mode == Mode::Overwrite && self.replace_where.is_none()
    }
}
