//! The tables and views that a coordinator declares for everyone.
//!
//! A catalog holds only statements. Each query pins the tables that it uses afresh, and so sees their newest state.

use std::collections::BTreeMap;
use std::sync::Arc;

use reweave_functions::session_state;
use reweave_storage::Stores;

use crate::Result;
use crate::information_schema::Listing;
use crate::scan::Pinned;
use crate::scope::Scope;
use crate::script::Script;
use crate::source::Source;

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(crate) script: Arc<Script>,
}

impl Catalog {
    /// Reads CREATE EXTERNAL TABLE, VIEW and FUNCTION statements. Their locations need not exist yet.
    pub fn parse(text: &str) -> Result<Catalog> {
        let script = Script::parse(Source::fill(text, &BTreeMap::new())?)?;
        if let Some(query) = &script.query {
            return Err(script.source.error_at(query.place, "a catalog only declares tables and views, and functions"));
        }
        Scope::new(&script, &Script::default(), &session_state()).check_tables()?;
        Ok(Catalog { script: Arc::new(script) })
    }

    /// The tables and views, in order of name. Without `stores`, tables have no schemas.
    pub async fn list(&self, stores: Option<&Arc<Stores>>) -> Vec<Listing> {
        let (no_script, state) = (Script::default(), session_state());
        let scope = Scope::new(&self.script, &no_script, &state);
        match stores {
            Some(stores) => scope.list(&scope.pin_readable(None, stores).await),
            None => scope.list(&Pinned::new()),
        }
    }
}
