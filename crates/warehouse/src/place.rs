//! Compares locations, whichever links lead to them.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use futures::TryStreamExt;
use reweave_delta::Result;
use reweave_delta::log::Log;
use reweave_storage::{Access, Stores, expand_braces, parse_location, patterns_reached, show_location, wildcard};
use url::Url;

use crate::{MOST_CLAIMED_NAMES, crossing};

/// A mount that hangs under one registered table must not stop all writes elsewhere.
const LINK_PATIENCE: Duration = Duration::from_secs(5);

/// A file, a folder with all that is in it, or a pattern of those.
#[derive(Clone)]
pub struct Place {
    /// Neither ends in a slash.
    pub(crate) spelled: String,
    pub(crate) real: String,
    /// Whether it was written with one, so that it is no file whatever its name.
    has_slash: bool,
}

impl Place {
    /// The links are resolved in as much of a path as exists.
    pub async fn at(location: &Url) -> Place {
        let mut place = Place::as_spelled(&show_location(location));
        let path = location.to_file_path().ok().filter(|_| !location.has_host()).unwrap_or_default();
        for start in path.ancestors() {
            if let (Ok(start), Ok(rest)) = (tokio::fs::canonicalize(start).await, path.strip_prefix(start)) {
                place.real = start.join(rest).to_string_lossy().trim_end_matches('/').into();
                break;
            }
        }
        place
    }

    /// That of a registered table. Its braces are expanded only once something may match, since they can stand for very many names.
    pub(crate) async fn of_pattern(text: &str, follows_links: bool) -> Place {
        match parse_location(text) {
            Ok(location) if follows_links => {
                Place { has_slash: text.ends_with('/'), ..Place::unless_hung(&location).await }
            }
            _ => Place::of_text(text),
        }
    }

    /// The same without following links.
    pub(crate) fn of_text(text: &str) -> Place {
        // It is no location if the name of its bucket has braces.
        let plain = parse_location(text).map_or_else(|_| text.to_owned(), |location| show_location(&location));
        Place { has_slash: text.ends_with('/'), ..Place::as_spelled(&plain) }
    }

    pub(crate) async fn unless_hung(location: &Url) -> Place {
        let path = location.to_file_path().ok().filter(|_| !location.has_host()).unwrap_or_default();
        if crate::mounts::answer(&path, LINK_PATIENCE).await
            && let Ok(place) = tokio::time::timeout(LINK_PATIENCE, Place::at(location)).await
        {
            return place;
        }
        Place::as_spelled(&show_location(location))
    }

    pub(crate) fn as_spelled(text: &str) -> Place {
        let spelled = text.trim_end_matches('/').to_owned();
        Place { real: spelled.clone(), spelled, has_slash: false }
    }

    pub(crate) fn join(&self, below: &str) -> Place {
        Place { spelled: format!("{}/{below}", self.spelled), real: format!("{}/{below}", self.real), has_slash: false }
    }

    /// The place, and these files in it.
    pub fn with_files(&self, names: &[&str]) -> impl Iterator<Item = Place> {
        names.iter().map(|name| self.join(name)).chain([self.clone()])
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.spelled.split('/').chain(self.real.split('/'))
    }

    pub fn is(&self, other: &Place) -> bool {
        self.real == other.real
    }

    /// Also through a second mount.
    pub(crate) async fn is_same_folder(&self, other: &Place) -> bool {
        let inode = async |place: &Place| {
            let path = Some(&place.real).filter(|path| path.starts_with('/'))?;
            let found = tokio::time::timeout(LINK_PATIENCE, tokio::fs::metadata(path)).await.ok()?.ok()?;
            Some((found.dev(), found.ino()))
        };
        self.is(other) || inode(self).await.zip(inode(other).await).is_some_and(|(own, others)| own == others)
    }

    /// The path from this folder to a place inside it.
    pub(crate) fn path_to<'a>(&self, inner: &'a Place) -> Option<&'a str> {
        inner.real.strip_prefix(&self.real)?.strip_prefix('/')
    }

    /// The same for a location that is spelled as one inside it. None of that one's links is followed, since they may change.
    pub(crate) fn spelled_path_to<'a>(&self, inner: &'a str) -> Option<&'a str> {
        [&self.spelled, &self.real].into_iter().find_map(|own| inner.strip_prefix(own)?.strip_prefix('/'))
    }

    pub(crate) fn holds(&self, other: &Place) -> bool {
        self.is(other) || self.path_to(other).is_some()
    }

    /// Whether a table that has this as its pattern would read all that is at the other place.
    pub fn matches(&self, other: &Place) -> bool {
        self.reach(other).any(|reached| reached.last() == Some(&true))
    }

    /// Makes a test of whether another pattern matches all that this one does.
    pub(crate) fn is_covered_by(&self) -> impl Fn(&Place) -> bool {
        let parts = [&self.spelled, &self.real].map(|text| {
            let names = expand_braces(text).ok().filter(|it| it.len() <= MOST_CLAIMED_NAMES);
            // A `*` matches the text `**` too, but not twice.
            let both = |name: &String| [name, &name.replace("**", "**/**")].map(|it| Place::as_spelled(it));
            names.map(|names| Vec::from_iter(names.iter().flat_map(both)))
        });
        move |other| {
            self.texts_beside(other).zip(&parts).any(|((own, other), parts)| {
                let other = Place::as_spelled(other);
                *own == other.spelled || parts.as_ref().is_some_and(|parts| parts.iter().all(|it| other.matches(it)))
            })
        }
    }

    pub(crate) fn nests_with(&self, other: &Place) -> bool {
        self.matches(other) || other.matches(self)
    }

    /// See [`crossing::crosses`]. This is the new pattern, which is refused anyway if it stands for too many names.
    pub(crate) fn crosses(&self, old: &Place) -> bool {
        let ends = [self, old].map(|place| if place.has_slash { "/" } else { "" });
        self.texts_beside(old).any(|(new, old)| {
            let texts = [format!("{new}{}", ends[0]), format!("{old}{}", ends[1])];
            let [new, old] = texts.map(|pattern| expand_braces(&pattern).unwrap_or_default());
            new.iter().take(MOST_CLAIMED_NAMES).any(|new| old.iter().any(|old| crossing::crosses(new, old)))
        })
    }

    /// The same, but where it matters, the store tells whether a name with an ending is a folder's.
    pub(crate) async fn crosses_in(&self, old: &Place, stores: &Stores) -> Result<bool> {
        if self.crosses(old) {
            return Ok(true);
        }
        let names = expand_braces(&old.spelled).unwrap_or_default();
        for name in names.into_iter().take(MOST_CLAIMED_NAMES).filter(|name| !name.contains('*')) {
            let real = if name == old.spelled { old.real.clone() } else { name.clone() };
            let folder = Place { spelled: name, real, has_slash: true };
            if self.crosses(&folder) {
                match folder.has_files(stores).await {
                    Ok(true) => return Ok(true),
                    Err(error) if error.is_transient() => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(false)
    }

    async fn has_files(&self, stores: &Stores) -> Result<bool> {
        let folder = Log::open(&parse_location(&self.spelled)?, Access::Read, stores).await?;
        let first = folder.store.list(Some(&folder.root)).try_next().await.map_err(|error| folder.explain(error))?;
        Ok(first.is_some_and(|file| file.location != folder.root))
    }

    /// Whether it could read anything there.
    pub(crate) fn enters(&self, other: &Place) -> bool {
        self.reach(other).any(|reached| reached.contains(&true))
    }

    fn texts_beside<'a>(&'a self, other: &'a Place) -> impl Iterator<Item = (&'a String, &'a String)> {
        [(&self.spelled, &other.spelled), (&self.real, &other.real)].into_iter()
    }

    fn reach<'a>(&'a self, other: &'a Place) -> impl Iterator<Item = Vec<bool>> {
        let start_alike = |(pattern, path): &(&String, &String)| {
            pattern.chars().take_while(|it| !"{*".contains(*it)).zip(path.chars()).all(|(one, other)| one == other)
        };
        self.texts_beside(other).filter(start_alike).flat_map(|(pattern, path)| {
            expand_braces(pattern).unwrap_or_default().into_iter().map(|pattern| {
                let pattern = Vec::from_iter(pattern.trim_end_matches('/').split('/').map(wildcard));
                patterns_reached(&pattern, &Vec::from_iter(path.split('/')))
            })
        })
    }
}
