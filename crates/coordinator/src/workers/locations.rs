//! Encodes a list of locations once, for all the workers that are sent it.
//!
//! Every reader of a stage is told where each of its outputs is, so a large job sends a billion locations. The scheduler
//! shares one list among those orders, and the first connection that gets to it does the work for all.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};

use bytes::BytesMut;
use itertools::Itertools;
use parking_lot::Mutex;
use reweave_protocol::control::{FromWorker, ToWorker};
use reweave_protocol::frames::Codec;
use reweave_scheduler::{JobId, Order, Place, STORE, StageId, WorkerId};
use tokio::sync::OnceCell;
use tokio_util::codec::Encoder;

/// A worker keeps a buffer as large as its largest frame, so a long list goes out in parts.
const LOCATIONS_PER_FRAME: usize = 8192;
/// A shorter list is quicker to encode than to look up.
pub const LEAST_SHARED: usize = 64;

type List = [(u32, Option<Place>)];
type Shared = (Weak<List>, Arc<OnceCell<Arc<Encoded>>>);

pub struct Encoded {
    pub holders: Vec<WorkerId>,
    pub frames: Vec<BytesMut>,
}

/// The lists that some connection has yet to send, by their addresses. The `Weak` keeps another list from getting the same.
#[derive(Default)]
pub struct Locations(Mutex<HashMap<usize, Shared>>);

impl Locations {
    pub async fn encode(&self, job: JobId, stage: StageId, list: &Arc<List>) -> io::Result<Arc<Encoded>> {
        let address = Arc::as_ptr(list).addr();
        let encoded = {
            let mut lists = self.0.lock();
            if !lists.contains_key(&address) {
                lists.retain(|_, (list, _)| list.strong_count() > 0);
            }
            lists.entry(address).or_insert_with(|| (Arc::downgrade(list), Arc::default())).1.clone()
        };
        let frame = |part: &List| {
            let (order, mut frame) = (Order::Locations { job, stage, changes: part.into() }, BytesMut::new());
            Codec::<FromWorker, _>::new(usize::MAX).encode(ToWorker::Order(order), &mut frame).map(|()| frame)
        };
        let encode = || async {
            let frames = list.chunks(LOCATIONS_PER_FRAME).map(frame).try_collect()?;
            Ok(Arc::new(Encoded { holders: holders(list).unique().collect(), frames }))
        };
        encoded.get_or_try_init(encode).await.cloned()
    }
}

pub fn holders(list: &List) -> impl Iterator<Item = WorkerId> {
    list.iter().filter_map(|(_, place)| place.map(Place::holder)).filter(|&holder| holder != STORE)
}

#[tokio::test]
async fn a_list_is_encoded_once_and_forgotten_when_no_order_has_it() {
    use tokio_util::codec::Decoder;

    let list =
        |holder| (0..20_000).map(|index| (index, Some(Place::Worker(holder + index % 2)))).collect::<Arc<List>>();
    let (locations, first) = (Locations::default(), list(5));
    let encoded = locations.encode(1, 2, &first).await.unwrap();
    assert!(Arc::ptr_eq(&encoded, &locations.encode(1, 2, &first).await.unwrap()));
    let decode = |frame: &BytesMut| match Codec::<ToWorker, ()>::new(usize::MAX).decode(&mut frame.clone()) {
        Ok(Some(ToWorker::Order(Order::Locations { job: 1, stage: 2, changes }))) => changes.to_vec(),
        _ => panic!("it is another message"),
    };
    assert_eq!(encoded.frames.iter().flat_map(decode).collect_vec(), first.to_vec());
    assert_eq!(encoded.holders, [5, 6]);

    drop(first);
    assert_eq!(locations.encode(1, 2, &list(7)).await.unwrap().holders, [7, 8]);
    assert_eq!(Arc::strong_count(&encoded), 1);
}
