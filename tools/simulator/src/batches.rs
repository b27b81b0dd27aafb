//! When a home asks a source for the outputs of a stage that is still running.
//!
//! That depends only on the locations that the home was told, and all homes are told the same. So they share one chain
//! of [`Batches`], and the work for each producer is done once and not once for each worker.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use reweave_scheduler::{Place, WorkerId};

pub type Changes = Arc<[(u32, Option<Place>)]>;

/// What is left to ask for after some changes of location, and what the last of them led to.
#[derive(Default)]
pub struct Batches {
    /// How many outputs are worth a request, on average.
    size: usize,
    /// The producers whose location has not been given yet, and how many they are.
    is_unlocated: Vec<bool>,
    pub unlocated: usize,
    /// For each source, the outputs that are still too few to be worth a request.
    waiting: BTreeMap<WorkerId, Vec<u32>>,

    pub requests: Vec<(WorkerId, Rc<[u32]>)>,
    /// Whether an output that had been located has moved, or is lost.
    pub some_moved: bool,
    next: OnceCell<(Changes, Rc<Batches>)>,
}

impl Batches {
    pub fn new(producers: usize, unlocated: &[u32], size: usize) -> Self {
        let mut is_unlocated = vec![false; producers];
        unlocated.iter().for_each(|&producer| is_unlocated[producer as usize] = true);
        Batches { size, is_unlocated, unlocated: unlocated.len(), ..Batches::default() }
    }

    pub fn is_done(&self) -> bool {
        self.unlocated == 0 && self.waiting.is_empty()
    }

    pub fn after(&self, changes: &Changes) -> Rc<Batches> {
        let (shared_changes, next) = self.next.get_or_init(|| (changes.clone(), self.apply(changes)));
        if Arc::ptr_eq(shared_changes, changes) { next.clone() } else { self.apply(changes) }
    }

    fn apply(&self, changes: &Changes) -> Rc<Batches> {
        let (is_unlocated, waiting) = (self.is_unlocated.clone(), self.waiting.clone());
        let mut next = Batches { size: self.size, is_unlocated, unlocated: self.unlocated, waiting, ..Self::default() };
        for &(producer, source) in changes.iter() {
            match (source.map(Place::holder), &mut next.is_unlocated[producer as usize]) {
                (Some(source), is_unlocated @ true) => {
                    (*is_unlocated, next.unlocated) = (false, next.unlocated - 1);
                    next.waiting.entry(source).or_default().push(producer);
                }
                (None, true) => {}
                (_, false) => next.some_moved = true,
            }
        }
        // As in the real worker, batches differ in size, and shrink as the producers come to an end.
        let most = 1 + next.unlocated / next.waiting.len().max(1);
        let has_moved = |producer: &u32| {
            !self.is_unlocated[*producer as usize] && changes.binary_search_by_key(producer, |it| it.0).is_ok()
        };
        let is_due = |&source: &WorkerId, producers: &mut Vec<u32>| {
            let size = self.size / 2 + source as usize % (self.size + 1);
            producers.len() >= size.min(most) || next.some_moved && producers.iter().any(has_moved)
        };
        for (source, mut producers) in next.waiting.extract_if(.., is_due) {
            producers.sort_unstable();
            next.requests.push((source, producers.into()));
        }
        Rc::new(next)
    }
}
