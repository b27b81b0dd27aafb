//! Every statement that changes the catalog reads all of it, so one that grew without bound could in the end not be changed at all.
//!
//! Invariant: only a change that adds bytes is ever refused, so anything can be dropped.

use reweave_delta::log::Entries;

use crate::User;
use crate::entry::{DROPPED, Texts, decode};

const ENTRY_MIB: usize = 2;
const USER_MIB: usize = 16;
/// Admins can go on once the others have filled the catalog.
const SHARED_MIB: usize = 64;
const CATALOG_MIB: usize = 96;

pub(crate) fn check(entries: &Entries, changes: &Texts, user: &User) -> Result<(), String> {
    // Nobody can remove the entry of a dropped table, which is small, and goes by itself.
    let counts = |(key, _): &(&String, &String)| !key.starts_with(DROPPED);
    let bytes = |(key, text): (&String, &String)| key.len() + text.len();
    let new = || changes.iter().filter_map(|(key, text)| Some((key, text.as_ref()?))).filter(counts);
    let old = changes.keys().filter_map(|key| entries.get_key_value(key)).filter(counts);
    if new().map(bytes).sum::<usize>() <= old.map(bytes).sum() {
        return Ok(());
    }
    if new().any(|entry| bytes(entry) > ENTRY_MIB << 20) {
        return Err(format!("one entry of the catalog may take {ENTRY_MIB} MiB at most"));
    }
    let after = || entries.iter().filter(|(key, _)| !changes.contains_key(*key)).filter(counts).chain(new());
    let (total, most) = (after().map(bytes).sum::<usize>(), if user.is_admin { CATALOG_MIB } else { SHARED_MIB });
    if total > most << 20 {
        return Err(format!("the catalog would take over {most} MiB; drop some views or functions"));
    }
    if user.is_admin || total <= USER_MIB << 20 {
        return Ok(());
    }
    let mut own = 0;
    for (key, text) in after() {
        let entry = decode(key, text)?;
        own += if entry.given_by.unwrap_or(entry.owner) == user.name { bytes((key, text)) } else { 0 };
    }
    if own > USER_MIB << 20 {
        return Err(format!(
            "{} would have over {USER_MIB} MiB in the catalog; drop some views or functions",
            user.name
        ));
    }
    Ok(())
}
