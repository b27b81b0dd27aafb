//! A commit of ours says in its first action what follows it: how many lines, how many bytes, and their hash. Other programs
//! ignore that *seal*.
//!
//! Invariant: a commit that has lost lines, or has other bytes at the same length, is refused as damaged. One of another length
//! has been rewritten on purpose, as when a table's paths are edited, and so has one that a VACUUM has [padded](super::bounds).
//!
//! A checkpoint of ours has a hash of all its other bytes just before its footer, where no reader of Parquet looks.

use serde_json::Value;
use twox_hash::XxHash3_64;

const KEY: &str = "reweaveSeal";
const HASH_DIGITS: usize = 16;
const CHECKPOINT_SEAL_BYTES: usize = KEY.len() + size_of::<u64>();
/// A Parquet file ends with its footer's length and a magic number.
const TAIL_BYTES: usize = 8;

/// The text of a commit. The first of the actions is its `commitInfo`.
pub(crate) fn sealed(actions: &[Value]) -> String {
    let (mut first, rest) = (actions[0].clone(), actions[1..].iter().map(|action| format!("{action}\n")));
    let rest = String::from_iter(rest);
    let (hash, lines, bytes) = (XxHash3_64::oneshot(rest.as_bytes()), actions.len() - 1, rest.len());
    first["commitInfo"][KEY] = format!("{hash:016x} {lines} {bytes}").into();
    format!("{first}\n{rest}")
}

pub(super) fn is_broken(commit: &[u8]) -> bool {
    let Some((at, first, rest)) = find(commit) else { return false };
    let mut parts = first[at..].split([' ', '"']);
    let numbers = [16, 10, 10].map(|radix| u64::from_str_radix(parts.next()?, radix).ok());
    let [Some(hash), Some(lines), Some(bytes)] = numbers else { return false };
    let found_lines = || rest.split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
    match rest.len() as u64 == bytes {
        true => XxHash3_64::oneshot(rest) != hash && !found_lines().any(|line| line.ends_with(b" ")),
        false => (found_lines().count() as u64) < lines,
    }
}

/// Anybody could test guesses at an erased value against the hash.
pub(super) fn erase_hash(commit: &mut [u8]) {
    let at = find(commit).map(|(at, ..)| at);
    if let Some(hash) = at.and_then(|at| commit.get_mut(at..at + HASH_DIGITS)) {
        hash.fill(b'0');
    }
}

/// Where the seal's text begins, with the first line and the rest.
fn find(commit: &[u8]) -> Option<(usize, &str, &[u8])> {
    let newline = commit.starts_with(br#"{"commitInfo":{"#).then(|| commit.iter().position(|byte| *byte == b'\n'))?;
    let end = newline.unwrap_or(commit.len());
    let (first, start) = (str::from_utf8(&commit[..end]).ok()?, format!(r#""{KEY}":""#));
    Some((first.find(&start)? + start.len(), first, commit.get(end + 1..).unwrap_or_default()))
}

/// The Parquet file with a seal.
pub(super) fn sealed_checkpoint(file: Vec<u8>) -> Vec<u8> {
    let size = file.len() + CHECKPOINT_SEAL_BYTES;
    padded_checkpoint(file, size)
}

/// The Parquet file with a gap before its footer that brings it up to `size`. The gap ends in a seal, if it has room for one.
pub(super) fn padded_checkpoint(mut file: Vec<u8>, size: usize) -> Vec<u8> {
    let (Some(start), gap) = (start_of_footer(&file), size.saturating_sub(file.len())) else { return file };
    file.splice(start..start, std::iter::repeat_n(0, gap));
    if let Some(padding) = gap.checked_sub(CHECKPOINT_SEAL_BYTES) {
        let seal = start + padding..start + gap;
        let hash = hash_of(&file[..seal.start], &file[seal.end..]);
        file[seal].copy_from_slice(&[KEY.as_bytes(), &hash].concat());
    }
    file
}

pub(super) fn is_checkpoint_broken(file: &[u8]) -> bool {
    let Some((data, footer)) = start_of_footer(file).map(|at| file.split_at(at)) else { return false };
    let Some((data, seal)) = data.split_last_chunk::<CHECKPOINT_SEAL_BYTES>() else { return false };
    seal.strip_prefix(KEY.as_bytes()).is_some_and(|hash| hash != hash_of(data, footer))
}

fn start_of_footer(file: &[u8]) -> Option<usize> {
    let (rest, tail) = file.split_last_chunk::<TAIL_BYTES>()?;
    rest.len().checked_sub(u32::from_le_bytes(*tail.first_chunk()?) as usize)
}

fn hash_of(data: &[u8], footer: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(data), footer).to_le_bytes()
}
