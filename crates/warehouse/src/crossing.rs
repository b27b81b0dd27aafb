//! Whether two patterns can match the same file, as `east-*.csv` and `*-2027.csv` do.

const ANY_FOLDERS: &str = "**";

/// Whether a `new` pattern reaches into what an `old` one has. Neither has braces.
///
/// One that keeps to a deeper folder does not, or a single `**/x.csv` would keep everybody from registering their own folders.
pub(crate) fn crosses(new: &str, old: &str) -> bool {
    let (new, old) = (names_of(new), names_of(old));
    let depth = |names: &[&str]| names.iter().take_while(|name| !name.contains('*')).count();
    depth(&new) <= depth(&old) && share_a_path(&new, &old)
}

/// A last name is taken for a folder's if a slash follows it, or it has no ending.
fn names_of(pattern: &str) -> Vec<&str> {
    let mut names = Vec::from_iter(pattern.trim_end_matches('/').split('/'));
    names.extend(names.last().filter(|name| pattern.ends_with('/') || !name.contains('.')).map(|_| ANY_FOLDERS));
    names
}

fn share_a_path(one: &[&str], other: &[&str]) -> bool {
    // For each number of the other's names, whether some path leads just so far there, and up to the present name here.
    let mut reached = vec![false; other.len() + 1];
    reached[0] = true;
    for name in one.iter().copied().map(Some).chain([None]) {
        let mut next = vec![false; other.len() + 1];
        for at in 0..=other.len() {
            match (reached[at], name, other.get(at).copied()) {
                (true, None, None) => return true,
                (true, Some(ANY_FOLDERS), None) => next[at] = true,
                (true, Some(ANY_FOLDERS), _) | (true, _, Some(ANY_FOLDERS)) => {
                    (next[at], reached[at + 1]) = (true, true)
                }
                (true, Some(name), Some(others)) => next[at + 1] |= share_a_name(name, others),
                _ => {}
            }
        }
        reached = next;
    }
    false
}

fn share_a_name(one: &str, other: &str) -> bool {
    fn ends(name: &str) -> Option<(&str, &str)> {
        Some((name.split_once('*')?.0, name.rsplit_once('*')?.1))
    }
    let matches = |pattern, name| reweave_storage::wildcard(pattern).is_some_and(|it| it.matches(name));
    match ends(one).zip(ends(other)) {
        // Each one's stars can stand for all that the other has in the middle.
        Some(((start, end), (other_start, other_end))) => {
            (start.starts_with(other_start) || other_start.starts_with(start))
                && (end.ends_with(other_end) || other_end.ends_with(end))
        }
        None => matches(one, other) || matches(other, one),
    }
}
