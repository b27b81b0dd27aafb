//! The index of one output, which stays in memory while there is room for it, or while it is being used.
//!
//! A job's lineage stays on the disks long after it has been read, and must not take the room of what is read now.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reweave_shuffle::Output;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// When room is short, an index goes once it has not been used for this long.
pub const IDLE: Duration = Duration::from_secs(10);

pub struct KeptIndex(Mutex<State>);

struct State {
    index: Option<Arc<Output>>,
    /// The memory that all indexes share, once the output is in the block store, and this one's part of it.
    room: Option<Arc<Semaphore>>,
    taken: Option<OwnedSemaphorePermit>,
    last_use: Instant,
}

pub fn take_room(room: &Arc<Semaphore>, bytes: usize) -> Option<OwnedSemaphorePermit> {
    room.clone().try_acquire_many_owned(bytes.try_into().unwrap_or(u32::MAX)).ok()
}

impl KeptIndex {
    pub fn new(index: Output) -> Self {
        Self(Mutex::new(State { index: Some(Arc::new(index)), room: None, taken: None, last_use: Instant::now() }))
    }

    /// From now on it is kept only while this has room for it.
    pub fn count_against(&self, room: &Arc<Semaphore>) {
        let mut state = self.0.lock();
        state.room = Some(room.clone());
        if let Some(index) = state.index.take() {
            state.keep(index);
        }
    }

    pub fn get_or_load(&self, load: impl FnOnce() -> io::Result<Output>) -> io::Result<Arc<Output>> {
        let mut state = self.0.lock();
        state.last_use = Instant::now();
        if let Some(index) = &state.index {
            return Ok(index.clone());
        }
        drop(state);
        let index = Arc::new(load()?);
        self.0.lock().keep(index.clone());
        Ok(index)
    }

    pub fn forget_if_idle(&self) {
        let mut state = self.0.lock();
        if state.last_use.elapsed() >= IDLE {
            (state.index, state.taken) = (None, None);
        }
    }
}

impl State {
    fn keep(&mut self, index: Arc<Output>) {
        if self.index.is_none() {
            self.taken = self.room.as_ref().and_then(|room| take_room(room, index.index_bytes()));
            self.index = self.taken.is_some().then_some(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, RecordBatch};
    use reweave_shuffle::{Routing, Spread, Writer};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_idle_index_leaves_its_room_to_one_that_is_used() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let routing = Routing::new(vec![0], Vec::new(), Spread::Even(100));
        let mut writer = Writer::new(file.reopen().unwrap(), &routing, 1 << 20, 1 << 20, 0);
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..1000));
        writer.write(RecordBatch::try_from_iter([("n", column)]).unwrap()).unwrap();
        writer.finish().unwrap();
        let open = || Output::open(file.path());
        let is_kept = |index: &KeptIndex| index.get_or_load(|| Err(io::ErrorKind::WouldBlock.into())).is_ok();

        let room = Arc::new(Semaphore::new(open().unwrap().index_bytes()));
        let [old, new] = [(); 2].map(|()| KeptIndex::new(open().unwrap()));
        [&old, &new].into_iter().for_each(|index| index.count_against(&room));
        old.forget_if_idle();
        assert!(is_kept(&old) && new.get_or_load(open).is_ok() && !is_kept(&new));

        tokio::time::advance(IDLE).await;
        old.forget_if_idle();
        assert!(new.get_or_load(open).is_ok() && is_kept(&new) && !is_kept(&old));
    }
}
