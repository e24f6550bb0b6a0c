//! A node's disk, which does one thing at a time and in order, and may be slow, full, failing, hung or rotten.

use std::collections::VecDeque;
use std::time::Duration;

use tenure_core::timing::DISK_PATIENCE;
use tenure_core::{Checksum, DiskError, DiskOp, Event, Extent, NodeId, Time};

use super::store::{Bytes, Store};
use crate::agenda::Action;
use crate::env::Env;
use crate::oracle::Oracle;
use crate::plan::Part;
use crate::troubles::Trouble;
use crate::violation::Checked;

pub struct Disk {
    node: NodeId,
    pub capacity: u64,
    queue: VecDeque<DiskOp>,
    finished_at: Time,
    hung_since: Time,
    hung_until: Time,
    is_known_hung: bool,
}

impl Disk {
    pub fn new(node: NodeId, capacity: u64) -> Self {
        Self {
            node,
            capacity,
            queue: VecDeque::new(),
            finished_at: Time::default(),
            hung_since: Time::default(),
            hung_until: Time::default(),
            is_known_hung: false,
        }
    }

    pub fn hang(&mut self, span: Duration, env: &mut Env) {
        if self.hung_until <= env.now() {
            self.hung_since = env.now();
        }
        self.hung_until = self.hung_until.max(env.now() + span);
        for after in [DISK_PATIENCE, span] {
            env.agenda.after(after, Action::WatchDisk(self.node));
        }
    }

    /// What has changed since the core was last told.
    pub fn watch(&mut self, now: Time) -> Option<Event> {
        let is_hung = (self.hung_since + DISK_PATIENCE..self.hung_until).contains(&now);
        let is_news = std::mem::replace(&mut self.is_known_hung, is_hung) != is_hung;
        is_news.then_some(if is_hung { Event::DiskHung } else { Event::DiskRecovered })
    }

    /// The last time that it had work to do.
    pub fn busy_at(&self, now: Time) -> Time {
        if self.queue.is_empty() { self.finished_at } else { now }
    }

    pub fn start(&mut self, op: DiskOp, store: &mut Store, env: &mut Env) -> Checked {
        if let DiskOp::Spill { from, .. }
        | DiskOp::Verify(from, _)
        | DiskOp::Flush(from, _)
        | DiskOp::Restore { from, .. } = op
        {
            store.lock(from)?;
        }
        if let DiskOp::Restore { to, .. } = op {
            store.begin_write(to)?;
        }
        if self.queue.is_empty() {
            self.begin_next(env);
        }
        self.queue.push_back(op);
        Ok(())
    }

    /// Finishes the oldest piece of work.
    pub fn finish(
        &mut self,
        store: &mut Store,
        env: &mut Env,
        oracle: &mut Oracle,
    ) -> Checked<Option<Event>> {
        if env.now() < self.hung_until {
            env.agenda.at(self.hung_until, Action::Disk(self.node));
            return Ok(None);
        }
        let op = self.queue.pop_front().expect("the disk was busy");
        self.finished_at = env.now();
        if !self.queue.is_empty() {
            self.begin_next(env);
        }
        let (to, bytes) = match op {
            DiskOp::Trim(extent) => return store.trim(extent).map(|()| None),
            DiskOp::Verify(extent, checksum) | DiskOp::Flush(extent, checksum) => {
                return Ok(Some(Event::DiskDone(self.check(extent, checksum, store, env, oracle)?)));
            }
            DiskOp::Restore { from, to, checksum } => {
                let outcome = self.check(from, checksum, store, env, oracle)?;
                store.end_write(to, if outcome.is_ok() { Bytes::Value(checksum) } else { Bytes::Garbage });
                env.coverage.add("disk: restored", outcome.is_ok().into());
                return Ok(Some(Event::DiskDone(outcome)));
            }
            DiskOp::Reserve(extent) => (extent, Bytes::Reserved),
            DiskOp::Spill { from, to, .. } => {
                store.unlock(from);
                (to, store.peek(from).expect("it was locked"))
            }
        };
        let outcome = self.find_room(to, store, env);
        if outcome.is_ok() {
            env.coverage.count(if bytes == Bytes::Reserved { "disk: reserved" } else { "disk: spilled" });
            store.fill(to, perhaps_rotten(bytes, env))?;
        } else {
            env.coverage.count("disk: full");
            oracle.history.with_full_disks.insert(self.node, env.now());
            // What cannot be rebuilt must stay in memory for as long as the disk will not take it.
            oracle.active_at = env.now();
        }
        Ok(Some(Event::DiskDone(outcome)))
    }

    /// Ends the lock that `start` took.
    fn check(
        &self,
        extent: Extent,
        checksum: Checksum,
        store: &mut Store,
        env: &mut Env,
        oracle: &mut Oracle,
    ) -> Checked<Result<(), DiskError>> {
        store.unlock(extent);
        if store.peek(extent) == Some(Bytes::Rotten(checksum)) {
            oracle.found_rotten(self.node, checksum);
        }
        store.read(extent, checksum, env)
    }

    fn begin_next(&self, env: &mut Env) {
        let takes = env.jitter(env.pace.disk) + env.drag(self.node, Part::Disk, env.pace.disk);
        env.agenda.after(takes, Action::Disk(self.node));
    }

    /// [`Trouble::DiskFull`] stands for somebody else's files.
    fn find_room(&self, extent: Extent, store: &Store, env: &Env) -> Result<(), DiskError> {
        if self.capacity != u64::MAX && store.disk_bytes() + extent.len > self.capacity {
            Err(DiskError::Full)
        } else if env.troubles.end_of(|trouble| trouble == Trouble::DiskFull(self.node)) > env.now()
            || store.is_failing(extent, env)
        {
            Err(DiskError::Io)
        } else {
            Ok(())
        }
    }
}

fn perhaps_rotten(bytes: Bytes, env: &mut Env) -> Bytes {
    match bytes {
        Bytes::Value(checksum) if env.chance(env.pace.corrupt_spills) => Bytes::Rotten(checksum),
        _ => bytes,
    }
}
