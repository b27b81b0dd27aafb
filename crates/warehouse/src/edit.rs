//! What a statement does to the catalog's entries.
//!
//! An edit is judged when its job is prepared, and again on top of each version that its commit tries to follow. So statements
//! take effect one after another, in the order of the log, and two that concern different names never conflict.

use std::collections::BTreeMap;

use reweave_delta::commit;
use reweave_delta::log::{Entries, Header};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::entry::{DROPPED, RELATIONS, Texts, check_format, get, mark_as_catalog, raise_format, under};
use crate::{DEFAULT_SCHEMA, Entry, Key, Kind, Privilege, User, limits};

pub(crate) const TAKING_RIGHTS: [&str; 2] = ["REVOKE", "SET OWNER"];

type Changes = BTreeMap<String, Option<Entry>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub(crate) key: Key,
    pub(crate) action: Action,
    pub user: User,
    pub(crate) time_ms: i64,
    /// The dropped tables that it forgets, by key. Their folders are deleted once it has committed.
    pub(crate) expired: BTreeMap<String, Option<String>>,
    /// The same for those whose folders still have files. Each keeps a bare entry, so that a deletion which fails is tried again.
    #[serde(default)]
    pub(crate) doomed: BTreeMap<String, String>,
    /// The names that its view or function was tried with, each with the hash of its definition, or 0 if it had none.
    #[serde(default)]
    pub(crate) premises: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Create(Entry, IfExists),
    Drop {
        kind: Kind,
        if_exists: bool,
        cascades: bool,
    },
    Rename {
        to: Key,
        if_exists: bool,
        is_of_view: bool,
        /// Whether the same commit drops a view that has a table's new name, or the reverse.
        #[serde(default)]
        replaces_other_kind: bool,
    },
    Grant {
        privileges: Vec<Privilege>,
        users: Vec<String>,
    },
    Revoke {
        privileges: Vec<Privilege>,
        users: Vec<String>,
    },
    GiveTo(String),
    /// A statement that has found nothing to do still commits, so that its id can do nothing later either.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum IfExists {
    Fail,
    Replace,
    Skip,
}

impl commit::Edit for Edit {
    fn adopt(&self, header: &mut Header, is_new: bool) -> Result<(), String> {
        if is_new {
            mark_as_catalog(header);
        }
        check_format(header)?;
        if matches!(&self.action, Action::Create(entry, _) if entry.dialect.is_some()) {
            raise_format(header);
        }
        Ok(())
    }

    fn changes(&self, entries: &Entries, version: u64) -> Result<Texts, String> {
        let encode = |entry: Entry| serde_json::to_string(&entry).expect("plain data always encodes");
        let sign = |entry: Entry| Entry {
            dropped_version: entry.dropped_ms.map(|_| version),
            given_by: (!self.user.is_admin && entry.owner != self.user.name).then(|| self.user.name.clone()),
            ..entry
        };
        let mut changes: Texts =
            self.apply(entries)?.into_iter().map(|(key, it)| (key, it.map(sign).map(encode))).collect();
        self.check_premises(entries)?;
        limits::check(entries, &changes, &self.user)?;
        changes.extend(self.expired.keys().map(|key| (key.clone(), None)));
        for key in self.doomed.keys() {
            let bare = get(entries, key)?.map(|entry| Entry { former_keys: Default::default(), ..entry });
            changes.insert(key.clone(), bare.map(encode));
        }
        Ok(changes)
    }
}

impl Edit {
    /// What the catalog's history shows of it.
    pub fn operation(&self) -> (&'static str, String) {
        let verb = match self.action {
            Action::Create(..) => "CREATE",
            Action::Drop { .. } => "DROP",
            Action::Rename { .. } => "RENAME",
            Action::Grant { .. } => "GRANT",
            Action::Revoke { .. } => "REVOKE",
            Action::GiveTo(_) => "SET OWNER",
            Action::Nothing => "NOTHING",
        };
        (verb, self.key.stored())
    }

    /// The folder of the table that it makes, if any.
    pub fn new_folder(&self) -> Option<&str> {
        if let Action::Create(entry, _) = &self.action { entry.folder.as_deref() } else { None }
    }

    /// Whether somebody may no longer write a table once it has committed.
    pub fn takes_rights(&self) -> bool {
        TAKING_RIGHTS.contains(&self.operation().0)
    }

    pub fn expired_folders(&self) -> impl Iterator<Item = &str> {
        self.expired.values().flatten().chain(self.doomed.values()).map(String::as_str)
    }

    pub fn rest_on(&mut self, key: &Key, entry: Option<&Entry>) {
        self.premises.insert(key.stored(), entry.and_then(hash_of_definition).unwrap_or(0));
    }

    /// Two definitions that are each sound may together make a circle. That takes one which uses this one's new name.
    fn check_premises(&self, entries: &Entries) -> Result<(), String> {
        let new_key = if let Action::Rename { to, .. } = &self.action { to } else { &self.key };
        let (Key::Schema(name) | Key::Relation(_, name) | Key::Function(name)) = new_key;
        let name = name.replace('"', "").to_lowercase();
        let may_use_name =
            |entry: &Entry| entry.sql.as_ref().is_some_and(|sql| sql.replace('"', "").to_lowercase().contains(&name));
        for (key, then) in &self.premises {
            if get(entries, key)?.as_ref().and_then(hash_of_definition).is_some_and(|now| now != *then)
                && under(entries, "")?.iter().any(|(other, entry)| *other != new_key.stored() && may_use_name(entry))
            {
                return Err(format!("{key}, which {} uses, was changed while the job ran; run it again", self.key));
            }
        }
        Ok(())
    }

    fn apply(&self, entries: &Entries) -> Result<Changes, String> {
        let (key, only) = (&self.key, |entry| Changes::from([(self.key.stored(), Some(entry))]));
        let Some(mut entry) = find(entries, key)? else {
            return match &self.action {
                Action::Create(new, _) => {
                    check_schema_of(entries, key)?;
                    Ok(only(Entry { owner: self.user.name.clone(), ..new.clone() }))
                }
                Action::Drop { if_exists: true, .. } | Action::Rename { if_exists: true, .. } | Action::Nothing => {
                    Ok(Changes::new())
                }
                Action::Drop { kind, .. } => Err(format!("the warehouse has no {kind} named {key}")),
                _ => Err(format!("the warehouse has nothing named {key}")),
            };
        };
        let check_own = |kind| match entry.kind == kind {
            true => self.user.check_owns(key, &entry),
            false => Err(format!("{key} is a {}, not a {kind}", entry.kind)),
        };
        match &self.action {
            Action::Nothing | Action::Create(_, IfExists::Skip) => Ok(Changes::new()),
            Action::Create(_, IfExists::Fail) => Err(format!("the {} {key} already exists", entry.kind)),
            _ if is_default_schema(key) => Err(format!("the schema {key} is everybody's, and is always there")),
            Action::Create(new, IfExists::Replace) => {
                check_own(new.kind)?;
                // A Delta table is replaced where it is, and only its own log could tell what the job has missed.
                if new.folder.is_some() && entry.is_delta() {
                    return Err(format!("the table {key} already exists: it was made while the job ran; run it again"));
                }
                let claimed = new.claimed || entry.guards_files_of(new);
                let new = Entry { owner: entry.owner.clone(), grants: entry.grants.clone(), claimed, ..new.clone() };
                Ok(self.removal(key, entry).chain(only(new)).collect())
            }
            &Action::Drop { kind, cascades, .. } => {
                check_own(kind)?;
                Ok(self.removal_of_contents(entries, cascades)?.into_iter().chain(self.removal(key, entry)).collect())
            }
            Action::Rename { to, is_of_view, replaces_other_kind, .. } => {
                check_own(if *is_of_view { Kind::View } else { entry.kind })?;
                check_schema_of(entries, to)?;
                let mut changes = Changes::new();
                if let Some(other) = find(entries, to)? {
                    if !replaces_other_kind || other.kind == entry.kind || (other.kind == Kind::View) == *is_of_view {
                        return Err(format!("the {} {to} already exists", other.kind));
                    }
                    self.user.check_owns(to, &other)?;
                    changes.extend(self.removal(to, other));
                }
                entry.former_keys.extend(entry.is_delta().then(|| key.stored()));
                changes.extend([(key.stored(), None), (to.stored(), Some(entry))]);
                Ok(changes)
            }
            Action::Grant { privileges, users } => {
                check_own(Kind::Table)?;
                users.iter().for_each(|user| entry.grants.entry(user.clone()).or_default().extend(privileges));
                Ok(only(entry))
            }
            Action::Revoke { privileges, users } => {
                check_own(Kind::Table)?;
                // Every other name in the statement ignores case, so its author would take the grant for ended.
                for user in users.iter().filter(|user| !entry.grants.contains_key(*user)) {
                    let is_meant =
                        |other: &&String| !users.contains(other) && other.to_lowercase() == user.to_lowercase();
                    if let Some(other) = entry.grants.keys().find(is_meant) {
                        return Err(format!(
                            "{user} has no grant on {key}, but {other} has: a user's name minds its case"
                        ));
                    }
                }
                entry.grants.retain(|user, held| {
                    held.retain(|privilege| !(users.contains(user) && privileges.contains(privilege)));
                    !held.is_empty()
                });
                Ok(only(entry))
            }
            Action::GiveTo(owner) => {
                check_own(entry.kind)?;
                let claimed = entry.claimed || self.user.is_admin && entry.files().is_some();
                Ok(only(Entry { owner: owner.clone(), claimed, ..entry }))
            }
        }
    }

    /// The changes that empty the schema which is dropped, if it is one.
    fn removal_of_contents(&self, entries: &Entries, cascades: bool) -> Result<Changes, String> {
        let (Key::Schema(schema), mut changes) = (&self.key, Changes::new()) else { return Ok(Changes::new()) };
        for (name, entry) in under(entries, &format!("{RELATIONS}{schema}/"))? {
            let key = Key::Relation(schema.clone(), name.into());
            if !cascades {
                return Err(format!("the schema {schema} still holds {key}; add CASCADE to drop all that it holds"));
            }
            self.user.check_owns(&key, &entry)?;
            changes.extend(self.removal(&key, entry));
        }
        Ok(changes)
    }

    fn removal(&self, key: &Key, mut entry: Entry) -> impl Iterator<Item = (String, Option<Entry>)> {
        entry.former_keys.insert(key.stored());
        entry.grants.clear();
        entry.dropped_ms = Some(self.time_ms);
        let kept = entry.is_delta().then(|| (format!("{DROPPED}{}", uuid::Uuid::new_v4().simple()), Some(entry)));
        kept.into_iter().chain([(key.stored(), None)])
    }
}

fn hash_of_definition(entry: &Entry) -> Option<u64> {
    entry.sql.as_ref().filter(|_| entry.kind != Kind::Table).map(|sql| XxHash3_64::oneshot(sql.as_bytes()))
}

fn is_default_schema(key: &Key) -> bool {
    matches!(key, Key::Schema(name) if name == DEFAULT_SCHEMA)
}

fn find(entries: &Entries, key: &Key) -> Result<Option<Entry>, String> {
    if is_default_schema(key) {
        return Ok(Some(Entry { kind: Kind::Schema, ..Entry::default() }));
    }
    get(entries, &key.stored())
}

fn check_schema_of(entries: &Entries, key: &Key) -> Result<(), String> {
    match key {
        Key::Relation(schema, _) if find(entries, &Key::Schema(schema.clone()))?.is_none() => {
            Err(format!("the warehouse has no schema named {schema}; make it with CREATE SCHEMA"))
        }
        _ => Ok(()),
    }
}
