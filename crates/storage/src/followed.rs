//! Follows a secret's file or an allowed prefix to where it leads. It may be replaced by a link at any time, and its mount may hang.

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use object_store::path::Path;
use parking_lot::Mutex;

use crate::location::may_hang;
use crate::mounts::MOUNT_CHECK;

/// A listing asks once for each file.
const FRESH_FOR: Duration = Duration::from_millis(10);
/// Linux follows no more.
const MOST_LINKS: usize = 40;

#[derive(Debug)]
pub(crate) struct FollowedPath {
    name: PathBuf,
    seen: Mutex<Seen>,
}

#[derive(Debug, Default)]
struct Seen {
    target: Option<Path>,
    at: Option<Instant>,
    /// A look that has not returned. No other is begun meanwhile, and nobody waits for it again.
    hung: Option<Receiver<Option<Path>>>,
}

impl FollowedPath {
    pub fn new(name: PathBuf) -> Self {
        Self { name, seen: Mutex::default() }
    }

    pub fn target(&self) -> Option<Path> {
        may_hang(|| {
            let mut seen = self.seen.lock();
            if seen.at.is_none_or(|at| at.elapsed() >= FRESH_FOR) {
                let patience = if seen.hung.is_some() { Duration::ZERO } else { MOUNT_CHECK };
                let look = seen.hung.take().unwrap_or_else(|| self.look());
                match look.recv_timeout(patience) {
                    Ok(Some(target)) => seen.target = Some(target),
                    Err(RecvTimeoutError::Timeout) => seen.hung = Some(look),
                    Ok(None) | Err(RecvTimeoutError::Disconnected) => {}
                }
                seen.at = Some(Instant::now());
            }
            seen.target.clone()
        })
    }

    pub fn hangs(&self) -> bool {
        self.seen.try_lock().is_some_and(|seen| seen.hung.is_some())
    }

    fn look(&self) -> Receiver<Option<Path>> {
        let (name, (sender, receiver)) = (self.name.clone(), channel());
        let _ = std::thread::Builder::new().spawn(move || sender.send(end_of(name)));
        receiver
    }
}

/// The file at the end of the links need not exist. Whoever could make it would choose the secret.
pub(crate) fn end_of(name: PathBuf) -> Option<Path> {
    let next = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let end = std::iter::successors(Some(name), next).take(MOST_LINKS).last()?;
    let real = end.ancestors().find_map(|it| Some(it.canonicalize().ok()?.join(end.strip_prefix(it).ok()?)))?;
    Path::from_absolute_path(real).ok()
}
