//! Workers that were started together on one machine read each other's outputs from the disk, and not through a socket.
//!
//! A reader still asks the holder, so one that is dead, stalled or busy looks as it does from any other machine. But the
//! holder answers with [`Place`]s, and the reader copies the bytes itself. It verifies and stages them as always, so nothing
//! depends on the holder's files afterwards.
//!
//! Invariant: a reader opens only files under the folder that its own command line names, which is private to the cluster.

use std::path::{Component, Path, PathBuf};

use reweave_protocol::fetch::Place;

/// The folder under which all the neighbours keep their files.
pub struct Neighbourhood(PathBuf);

impl Neighbourhood {
    pub fn new(folder: &Path) -> std::io::Result<Self> {
        std::path::absolute(folder).map(Self)
    }

    /// Workers with the same name for it are neighbours. It is a temporary folder, so its name is random.
    pub fn name(&self) -> String {
        self.0.to_string_lossy().into_owned()
    }

    /// What a neighbour calls this file.
    pub fn relative(&self, path: &Path) -> Option<String> {
        Some(path.strip_prefix(&self.0).ok()?.to_str()?.to_owned())
    }

    /// The file that a holder has named, unless the place makes no sense or leads out of the folder.
    pub fn resolve(&self, Place { file, spans, .. }: &Place) -> Option<PathBuf> {
        let is_inside = Path::new(file).components().all(|part| matches!(part, Component::Normal(_)));
        (is_inside && spans.iter().all(|span| !span.bytes.is_empty())).then(|| self.0.join(file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_cannot_lead_out_of_the_folder() {
        let neighbourhood = Neighbourhood::new(Path::new("/cluster")).unwrap();
        let resolve = |file: &str| neighbourhood.resolve(&Place { file: file.into(), digest: 0, spans: Vec::new() });
        assert_eq!(resolve("w1/output"), Some("/cluster/w1/output".into()));
        for file in ["/cluster/w1/output", "../output", "w1/../../output"] {
            assert_eq!(resolve(file), None, "{file}");
        }
    }
}
