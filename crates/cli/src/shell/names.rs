//! The names that Tab completes. They come from the queries that a user would ask: SHOW TABLES and DESCRIBE.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use arrow::array::AsArray;
use arrow::datatypes::DataType;
use arrow::ipc::reader::StreamReader;
use reweave_protocol::api::JobState;

use super::Shell;

/// How long Tab may hold up the keyboard for one query.
const PATIENCE: Duration = Duration::from_secs(3);

/// The names that each query gave.
pub type Known = HashMap<String, Vec<String>>;

impl Shell<'_> {
    /// Every table's name, and the columns of the tables that `text` or an earlier completion has mentioned. Describing
    /// all tables would list all their files.
    pub(super) async fn names(&mut self, text: &str) -> Vec<String> {
        let tables = self.look_up("SHOW TABLES".into(), "table_name").await;
        let words: Vec<_> = text.split(|letter| !is_in_name(letter)).collect();
        for table in tables.iter().filter(|table| words.iter().any(|word| word.eq_ignore_ascii_case(table))) {
            self.look_up(format!("DESCRIBE \"{table}\""), "column_name").await;
        }
        self.known_names.values().flatten().cloned().collect()
    }

    async fn look_up(&mut self, query: String, column: &str) -> Vec<String> {
        if !self.known_names.contains_key(&query)
            && let Ok(submission) = self.submission(&query)
        {
            match tokio::time::timeout(PATIENCE, self.column_of(&submission, column)).await {
                Ok(names) => drop(self.known_names.insert(query.clone(), names.unwrap_or_default())),
                Err(_) => drop(tokio::time::timeout(PATIENCE, self.session.user.cancel(&submission.id)).await),
            }
        }
        self.known_names.get(&query).cloned().unwrap_or_default()
    }

    async fn column_of(&self, submission: &super::Submission, column: &str) -> Result<Vec<String>> {
        let mut status = self.session.user.submit(submission).await?;
        while !status.state.has_ended() {
            status = self.session.user.status(&status.id, PATIENCE).await?;
        }
        anyhow::ensure!(status.state == JobState::Succeeded);
        let mut names = Vec::new();
        for part in 0..status.row_parts {
            let part = reweave_operators::packed_rows::unpack(self.session.user.rows(&status, part).await?.into())?;
            for batch in StreamReader::try_new(&part[..], None)? {
                let texts = arrow::compute::cast(&batch?[column], &DataType::Utf8)?;
                names.extend(texts.as_string::<i32>().iter().flatten().map(str::to_owned));
            }
        }
        Ok(names)
    }
}

pub fn is_in_name(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}
