//! A term in etcd. Nothing is written unless `leader` still names it.
//!
//! A watchman on a thread of its own removes challenges, but only while the head's loop is turning and
//! hears most of the nodes. So a head that is stuck, or cut off from them, is replaced like a dead one.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tenure_core::RosterRecord;
use tenure_core::timing::HEAD_SILENCE;
use tracing::{debug, warn};

use super::client::Condition::Holds;
use super::client::Operation::{self, Delete, DeleteRange, Get, Put};
use super::client::{Client, EtcdError, Outcome};
use super::standing::{READ_PATIENCE, WRITE_PATIENCE};
use super::{DOUBT_LIMIT, Keys, LOOK_INTERVAL};
use crate::records::encode_records;
use crate::term::{Deposed, Term};

/// This keeps a request far below etcd's limit of 1.5 MiB.
const RECORDS_PER_KEY: usize = 1000;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

pub(crate) struct Leading {
    fence: Fence,
    /// The revision that the term began at. With a count of its batches, it orders the roster's keys.
    number: i64,
    batches: u64,
    health: Arc<Mutex<Health>>,
}

struct Health {
    /// When the loop last said that it hears most nodes.
    fit: Option<Instant>,
    /// When etcd was last known to name this term. `None` once it has named another.
    confirmed: Option<Instant>,
}

#[derive(Clone)]
struct Fence {
    client: Client,
    keys: Keys,
    name: String,
}

impl Leading {
    pub(super) fn begin(client: Client, keys: Keys, name: String, number: i64) -> Self {
        let (fence, now) = (Fence { client, keys, name }, Some(Instant::now()));
        let health = Arc::new(Mutex::new(Health { fit: now, confirmed: now }));
        let (watchman, watched) = (fence.clone(), Arc::downgrade(&health));
        let thread = thread::Builder::new().name("tenure-etcd".into());
        if let Err(error) = thread.spawn(move || watchman.keep_watch(&watched)) {
            warn!("cannot start a thread, so this term will lapse: {error}; check `ulimit -u`");
        }
        Self { fence, number, batches: 0, health }
    }

    fn next_key(&self) -> String {
        format!("{}{:016x}/{:016x}", self.fence.keys.roster, self.number, self.batches)
    }

    fn write(&mut self, operation: Operation) -> Result<(), Deposed> {
        let began = Instant::now();
        loop {
            let patience = self.health.lock().time_left()?.min(WRITE_PATIENCE);
            match self.fence.transact(operation, patience) {
                Ok(Some(_)) => return Ok(()),
                Ok(None) => return depose("another head has taken over"),
                Err(error) if began.elapsed() >= DOUBT_LIMIT => return depose(&error.to_string()),
                Err(error) => debug!("{error}"),
            }
            thread::sleep(PAUSE_AFTER_ERROR);
        }
    }
}

impl Term for Leading {
    fn append(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        for batch in records.chunks(RECORDS_PER_KEY) {
            self.write(Put(&self.next_key(), &encode_records(batch)))?;
            self.batches += 1;
        }
        Ok(())
    }

    fn replace(&mut self, records: &[RosterRecord]) -> Result<(), Deposed> {
        let (oldest, first_new) = (self.fence.keys.roster.clone(), self.next_key());
        self.append(records)?;
        self.write(DeleteRange(&oldest, &first_new))
    }

    fn go_on(&mut self, hears_most: bool) -> Result<(), Deposed> {
        let mut health = self.health.lock();
        health.fit = hears_most.then(Instant::now);
        health.time_left().map(drop)
    }
}

impl Health {
    /// Until the term lapses, unless etcd confirms it again.
    fn time_left(&self) -> Result<Duration, Deposed> {
        match self.confirmed.map(|confirmed| confirmed.elapsed()) {
            Some(doubt) if doubt < DOUBT_LIMIT => Ok(DOUBT_LIMIT - doubt),
            Some(_) => depose("etcd has not confirmed its term lately"),
            None => depose("another head has taken over"),
        }
    }
}

impl Fence {
    fn transact(&mut self, operation: Operation, patience: Duration) -> Result<Option<Outcome>, EtcdError> {
        self.client.transact(&[Holds(&self.keys.leader, &self.name)], &[operation], patience)
    }

    /// Until the term is over.
    fn keep_watch(mut self, health: &Weak<Mutex<Health>>) {
        let challenge = self.keys.challenge.clone();
        while let Some(health) = health.upgrade() {
            let asked = Instant::now();
            match self.transact(Get(&challenge), READ_PATIENCE) {
                Ok(Some(look)) => {
                    health.lock().confirmed = Some(asked);
                    let is_fit = health.lock().fit.is_some_and(|fit| fit.elapsed() < HEAD_SILENCE);
                    if is_fit && look.read.iter().any(|found| !found.is_empty()) {
                        // If this fails, the next look finds the challenge again, or the successor.
                        let _ = self.transact(Delete(&challenge), WRITE_PATIENCE);
                    }
                }
                Ok(None) => return health.lock().confirmed = None,
                Err(error) => debug!("{error}"),
            }
            drop(health);
            thread::sleep(LOOK_INTERVAL);
        }
    }
}

fn depose<T>(why: &str) -> Result<T, Deposed> {
    warn!("this head stands by: {why}");
    Err(Deposed)
}
