//! Who may change what. Rows are guarded by their location, so it does not matter by which name or path a script reaches them.

use reweave_delta::{Error, Result};
use reweave_storage::parse_location;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Entry, Key, Privilege, Snapshot};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub is_admin: bool,
}

impl User {
    pub(crate) fn check_owns(&self, key: &Key, entry: &Entry) -> Result<(), String> {
        let Entry { kind, owner, .. } = entry;
        if self.is_admin || *owner == self.name { Ok(()) } else { Err(format!("the {kind} {key} belongs to {owner}")) }
    }

    fn check_has(&self, needs: &[Privilege], key: &Key, table: &Entry) -> Result<()> {
        let is_granted = |privilege| table.grants.get(&self.name).is_some_and(|held| held.contains(privilege));
        match (self.check_owns(key, table), needs.iter().find(|privilege| !is_granted(privilege))) {
            (Err(whose), Some(lacked)) => {
                Err(Error::Script(format!("{whose}, and {} has not been granted {lacked} on it", self.name)))
            }
            _ => Ok(()),
        }
    }
}

impl Snapshot {
    /// Refuses a write to a named table that the user may not change, and one to any other place in the warehouse's own folders.
    pub async fn check_write(&self, user: &User, needs: &[Privilege], location: &Url) -> Result<()> {
        let (real, tables) = (without_links(location).await, without_links(&self.root.tables()).await);
        let (folder, mut is_named) = (real.strip_prefix(&tables).and_then(|it| it.strip_suffix('/')), false);
        for (key, table) in self.relations()? {
            let is_this = match &table.location {
                // Every write would otherwise wait for a mount that hangs under any registered table.
                Some(_) if user.is_admin => false,
                Some(own) => real.starts_with(&without_links(&parse_location(own)?).await),
                None => folder.is_some() && table.folder.as_deref() == folder,
            };
            if is_this {
                user.check_has(needs, &key, &table)?;
                is_named = true;
            }
        }
        if is_named { Ok(()) } else { self.check_outside(location).await }
    }

    /// Registering a Delta table keeps all others from writing it, which they could until then.
    pub async fn check_registration(&self, user: &User, location: &Url) -> Result<()> {
        if !user.is_admin {
            let advice = "to give it a name for reading, make a view of it";
            return Err(Error::Script(format!("only an admin may register a Delta table; {advice}")));
        }
        self.check_outside(location).await
    }

    async fn check_outside(&self, location: &Url) -> Result<()> {
        let real = without_links(location).await;
        for own in [self.root.catalog(), self.root.tables()] {
            let own = without_links(&own).await;
            if real.starts_with(&own) || own.starts_with(&real) {
                let problem =
                    "it overlaps a folder that the warehouse keeps for itself; make a table with CREATE TABLE ... AS";
                return Err(Error::Script(Error::about(location, problem).to_string()));
            }
        }
        Ok(())
    }
}

/// The location as a URL that ends in a slash. The links are resolved in as much of a folder's path as exists.
async fn without_links(location: &Url) -> String {
    let mut real = location.clone();
    let path = location.to_file_path().ok().filter(|_| !location.has_host()).unwrap_or_default();
    for start in path.ancestors() {
        if let (Ok(start), Ok(rest)) = (tokio::fs::canonicalize(start).await, path.strip_prefix(start)) {
            real = Url::from_file_path(start.join(rest)).unwrap_or(real);
            break;
        }
    }
    format!("{}/", real.as_str().trim_end_matches('/'))
}
