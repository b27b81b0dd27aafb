//! Who may change what. Rows are guarded by their location, so it does not matter by which name or path a script reaches them.

use futures::future::join_all;
use reweave_delta::log::Log;
use reweave_delta::{Error, Result};
use reweave_storage::{Access, Stores, parse_location, show_location};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Entry, Key, Place, Privilege, Snapshot, Warehouse, marks};

/// Each write near a registered table is compared with all the names that its braces stand for.
pub const MOST_CLAIMED_NAMES: usize = 100;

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

/// What a COPY, an export or any other statement is about to change.
pub struct Write<'a> {
    pub user: &'a User,
    pub needs: &'a [Privilege],
    pub location: &'a Url,
    /// Names that stand for those of the new files, if the location is a folder.
    pub files: &'a [&'a str],
    /// Whether another user is known to be an admin. Only the check before a commit knows any.
    pub is_admin: &'a (dyn Fn(&str) -> bool + Sync),
}

/// A place that the catalog gives to a table.
struct Holding {
    key: Key,
    table: Entry,
    place: Place,
}

impl Write<'_> {
    pub const EXPORTED_FILES: &'static [&'static str] = &["part-000000.csv", "part-000000.json", "part-000000.parquet"];
    pub const DELTA_FILES: &'static [&'static str] = &["reweave.0.0.0.parquet"];

    /// Refuses a write to a table that the user may not change, and one to any other place in a warehouse's own folders. That
    /// need not be the cluster's `own` warehouse. Returns whether the location is that of a Delta table which the latter names.
    pub async fn check(&self, own: Option<&Snapshot>, stores: &Stores) -> Result<bool> {
        let place = Place::at(self.location).await;
        let (is_named, own_root) = match own {
            Some(own) => (self.check_in(own, &place, stores).await?, Some(Place::at(&own.root.0).await)),
            None => (false, None),
        };
        // An entry of 31fb1c37 does not say if its table lay inside the warehouse, of which this one may be a copy.
        let may_be_originals = is_named && own_root.as_ref().is_some_and(|root| !root.holds(&place));
        for (root, rest) in place.real.match_indices('/').map(|(at, _)| place.real.split_at(at)) {
            let may_be_root = may_be_originals || matches!(rest.split('/').nth(1), Some("tables" | "_catalog"));
            if !may_be_root || own_root.as_ref().is_some_and(|own| own.real == root) {
                continue;
            }
            let Ok(root) = parse_location(&format!("{root}/")) else { continue };
            match Warehouse::at(root).read(stores).await {
                Ok(other) if may_be_originals && other.table_id() == own.and_then(Snapshot::table_id) => {
                    let problem = "it lies in another copy of this warehouse; register this copy's own table anew";
                    return Err(refusal(self.location, problem));
                }
                Ok(other) if other.table_id().is_some() => drop(self.check_in(&other, &place, stores).await?),
                // Many folders are named `tables`, and a cluster need not be allowed to look beside those.
                Err(error) if error.is_transient() || is_of_our_making(rest) => return Err(error),
                _ => {}
            }
        }
        if !self.user.is_admin && !self.files.is_empty() && !is_named {
            for (catalog, registered) in marks::catalogs_of(self.location, own, stores).await? {
                self.check_in(&catalog, &registered, stores).await?;
            }
        }
        Ok(is_named)
    }

    /// Refuses the files that would bring a Delta table under another's pattern. One that is older than the pattern, or has such
    /// files already, is spared, since anybody could otherwise close a table by registering its partitions.
    pub async fn check_growth(&self, added: &[String], catalog: &Snapshot, stores: &Stores) -> Result<()> {
        let place = Place::at(self.location).await;
        let mut entered = catalog.registered(self.user).await?;
        entered
            .retain(|it| it.table.claimed_ms.is_some() && self.user.check_has(self.needs, &it.key, &it.table).is_err());
        entered.retain(|it| it.place.enters(&place) && added.iter().any(|file| it.place.matches(&place.join(file))));
        if entered.is_empty() {
            return Ok(());
        }
        let log = Log::open(self.location, Access::Read, stores).await?;
        let Some(newest) = log.load(None).await? else { return Ok(()) };
        entered.retain(|it| it.table.claimed_ms < newest.header.metadata["createdTime"].as_i64());
        for file in log.files(&newest).await? {
            if let Some(path) = place.spelled_path_to(&show_location(&log.resolve(&file.path)?)) {
                entered.retain(|it| !it.place.matches(&place.join(path)));
            }
        }
        self.check_granted(&entered)
    }

    async fn check_in(&self, catalog: &Snapshot, place: &Place, stores: &Stores) -> Result<bool> {
        if let Some(folder) = Place::at(&catalog.root.tables()).await.path_to(place) {
            let named = catalog.relations()?.into_iter().find(|(_, table)| table.folder.as_deref() == Some(folder));
            if let Some((key, table)) = named {
                return self.user.check_has(self.needs, &key, &table).map(|()| true);
            } else if catalog.folders()?.contains(folder) {
                return Err(refusal(
                    self.location,
                    "its table has been dropped, and this is a folder that the warehouse keeps for itself",
                ));
            }
        }
        catalog.check_outside(self.location, place).await?;
        let (mut delta, mut files): (Vec<_>, Vec<_>) =
            catalog.registered(self.user).await?.into_iter().partition(|it| it.table.reads_delta());
        delta.retain(|it| it.place.holds(place) || it.place.spelled == place.spelled);
        files.retain(|it| delta.is_empty() && place.with_files(self.files).any(|file| it.place.matches(&file)));
        self.check_granted(&delta)?;
        match self.check_granted(&files) {
            // A Delta table is everybody's until an admin registers it as one.
            Err(refusal) if !self.is_to_existing_table(stores).await? => Err(refusal),
            _ => Ok(!delta.is_empty()),
        }
    }

    /// 31fb1c37 let anybody register anybody's files. So of its entries, only an admin's has its place.
    fn check_granted(&self, holdings: &[Holding]) -> Result<()> {
        let has_place =
            |it: &Entry| it.is_delta() || it.claimed || (it.given_by.is_none() && (self.is_admin)(&it.owner));
        holdings
            .iter()
            .filter(|it| has_place(&it.table))
            .try_for_each(|it| self.user.check_has(self.needs, &it.key, &it.table))
    }

    async fn is_to_existing_table(&self, stores: &Stores) -> Result<bool> {
        Ok(self.files.starts_with(Self::DELTA_FILES)
            && Log::open(self.location, Access::Read, stores).await?.load(None).await?.is_some())
    }
}

/// Whether a path from a warehouse's root leads through a folder that [`crate::Root::new_folder`] might have named.
fn is_of_our_making(path: &str) -> bool {
    let end = path.strip_prefix("/tables/").and_then(|rest| rest.split('/').next()?.rsplit('-').next());
    end.is_some_and(|end| end.len() == 32 && uuid::Uuid::parse_str(end).is_ok())
}

fn refusal(location: &Url, problem: &str) -> Error {
    Error::Script(Error::about(location, problem).to_string())
}

pub fn refuse_claim(what: &str) -> Error {
    Error::Script(format!("only an admin may register {what}; to give it a name for reading, make a view of it"))
}

impl Snapshot {
    /// The places of the tables that were only registered. No link is followed for an admin, who may write them all.
    async fn registered(&self, user: &User) -> Result<Vec<Holding>> {
        let holding = |(key, table): (Key, Entry)| {
            let location = self.registered_location(&table)?;
            Some(async move { Holding { key, table, place: Place::of_pattern(&location, !user.is_admin).await } })
        };
        Ok(join_all(self.relations()?.into_iter().filter_map(holding)).await)
    }

    /// Registering a Delta table keeps all others from writing it, which they could until then.
    pub async fn check_registration(&self, user: &User, location: &Url) -> Result<()> {
        if !user.is_admin {
            return Err(refuse_claim("a Delta table"));
        }
        self.check_outside(location, &Place::at(location).await).await
    }

    /// So does registering other files. Refuses what is another's table, or everybody's. Returns whether the user must also show
    /// that nobody else exports there.
    pub async fn check_claim(&self, user: &User, location: &str, stores: &Stores) -> Result<bool> {
        if user.is_admin {
            return Ok(false);
        }
        let shared = join_all(stores.writable_prefixes().unwrap_or_default().iter().map(Place::unless_hung)).await;
        let pattern = Place::of_pattern(location, true).await;
        if stores.writable_prefixes().is_some() && !shared.iter().any(|prefix| pattern.enters(prefix)) {
            return Ok(false);
        }
        let takes_all = |prefix: &Place| {
            let any_file = ["*.csv", "*.json", "*.parquet"];
            let below = [&any_file, Write::EXPORTED_FILES, Write::DELTA_FILES].concat();
            prefix.with_files(&any_file).chain(prefix.join("*").with_files(&below)).any(|file| pattern.matches(&file))
        };
        if shared.iter().any(takes_all) {
            return Err(refuse_claim("all of a place where everybody writes"));
        }
        let (own, others): (Vec<_>, Vec<_>) =
            self.registered(user).await?.into_iter().partition(|it| it.table.owner == user.name);
        let covers = pattern.is_covered_by();
        let is_new = !own.iter().any(|it| it.table.claimed && covers(&it.place));
        for other in others {
            if pattern.nests_with(&other.place)
                || is_new && other.table.claimed && pattern.crosses_in(&other.place, stores).await?
            {
                return Err(refuse_claim(&format!("files of {}'s table {}", other.table.owner, other.key)));
            }
        }
        Ok(true)
    }

    async fn check_outside(&self, location: &Url, place: &Place) -> Result<()> {
        for own in [self.root.catalog(), self.root.tables()] {
            let own = Place::at(&own).await;
            if own.holds(place) || place.holds(&own) {
                let problem =
                    "it overlaps a folder that the warehouse keeps for itself; make a table with CREATE TABLE ... AS";
                return Err(refusal(location, problem));
            }
        }
        Ok(())
    }
}
