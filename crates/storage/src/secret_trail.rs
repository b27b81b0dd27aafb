//! The files that the secrets' links have led to since a server started. One that a link has left still holds the secret.
//!
//! Only the server remembers them, and tells its children, since each of those would have seen other ones.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::StorageOptions;
use crate::followed::FollowedPath;
use crate::private::Private;

/// They must fit on a child's command line.
const MOST_REMEMBERED: usize = 256;

pub struct SecretTrail {
    links: Vec<FollowedPath>,
    at_start: Vec<String>,
    since: Mutex<Arc<Vec<String>>>,
}

impl SecretTrail {
    pub fn new(options: &StorageOptions) -> Self {
        let links = options.private_file.iter().map(|file| FollowedPath::new(file.into())).collect();
        Self { links, at_start: options.private.clone(), since: Mutex::default() }
    }

    /// Follows each link anew, and returns what [`StorageOptions::private`] lacks.
    pub fn follow(&self) -> Arc<Vec<String>> {
        for target in self.links.iter().filter_map(FollowedPath::target).map(|path| format!("/{path}")) {
            let mut since = self.since.lock();
            let is_known = self.at_start.contains(&target) || since.contains(&target);
            if !is_known && Private::new(std::slice::from_ref(&target), &[]).is_ok() {
                let since = Arc::make_mut(&mut since);
                since.insert(0, target);
                since.truncate(MOST_REMEMBERED);
            }
        }
        self.since.lock().clone()
    }
}
