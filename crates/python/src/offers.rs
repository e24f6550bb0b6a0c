//! The blobs that a driver offers the workers of its job, by key. They are how its code gets there.
//!
//! What has been offered is served on the node's thread, so a driver that is busy in Python delays nobody.

use std::sync::OnceLock;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_core::{Blob, Request, Wanter};
use tenure_node::Requests;

/// A key with this prefix only tells the driver something. The worker does not wait for the driver's GIL.
const REPORT_PREFIX: &str = "report/";
/// A key with this prefix is wanted only once, so its answer is not kept.
const QUESTION_PREFIX: &str = "question/";
/// A key with this prefix has one answer for good, which is empty if it is wanted before it is offered.
const FIRST_PREFIX: &str = "first/";

#[derive(Default)]
pub struct Offers {
    requests: OnceLock<Requests>,
    entries: Mutex<FxHashMap<String, Entry>>,
}

enum Entry {
    Offered(Blob),
    Wanted(Vec<Wanter>),
}

impl Offers {
    /// Call it before the job has a worker.
    pub fn open(&self, requests: Requests) {
        self.requests.get_or_init(|| requests);
    }

    /// Replaces whatever was offered under this key. False if the key has another answer for good.
    pub fn add(&self, key: String, blob: Blob) -> bool {
        let mut entries = self.entries.lock();
        if let Some(Entry::Offered(first)) = entries.get(&key).filter(|_| key.starts_with(FIRST_PREFIX)) {
            return *first == blob;
        }
        let before = if key.starts_with(QUESTION_PREFIX) {
            entries.remove(&key)
        } else {
            entries.insert(key, Entry::Offered(blob.clone()))
        };
        if let Some(Entry::Wanted(wanters)) = before {
            wanters.into_iter().for_each(|wanter| self.supply(wanter, &blob));
        }
        true
    }

    /// Answers now, or once the key is offered. False if nobody has been told yet that it is wanted.
    pub fn serve(&self, wanter: Wanter, key: &str) -> bool {
        let mut entries = self.entries.lock();
        match entries.get_mut(key) {
            Some(Entry::Offered(blob)) => self.supply(wanter, blob),
            Some(Entry::Wanted(wanters)) => wanters.push(wanter),
            None if key.starts_with(REPORT_PREFIX) || key.starts_with(FIRST_PREFIX) => {
                entries.insert(key.to_owned(), Entry::Offered(Blob::default()));
                self.supply(wanter, &Blob::default());
                return false;
            }
            None => {
                entries.insert(key.to_owned(), Entry::Wanted(vec![wanter]));
                return false;
            }
        }
        true
    }

    fn supply(&self, wanter: Wanter, blob: &Blob) {
        // If the node has stopped, so has the job.
        let _ = self.requests.get().expect("it is open").send(Request::Supply(wanter, blob.clone()));
    }
}
