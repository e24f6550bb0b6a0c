//! Every handle object in every live process: the truth that the core's tables must cover.

use rustc_hash::FxHashMap;
use tenure_core::{OwnerId, ResultId, Time};

#[derive(Clone, Copy, Debug)]
pub struct Hold {
    pub process: OwnerId,
    pub since: Time,
}

#[derive(Default)]
pub struct Holds {
    live: FxHashMap<ResultId, Vec<Hold>>,
    /// Those that have ended too.
    ever: FxHashMap<ResultId, Vec<Hold>>,
    last_ended: FxHashMap<ResultId, Time>,
}

impl Holds {
    pub fn begin(&mut self, result: ResultId, process: OwnerId, since: Time) {
        self.live.entry(result).or_default().push(Hold { process, since });
        self.ever.entry(result).or_default().push(Hold { process, since });
    }

    pub fn end(&mut self, result: ResultId, process: OwnerId, now: Time) {
        let holds = self.live.get_mut(&result).expect("it was held");
        holds.remove(holds.iter().rposition(|hold| hold.process == process).expect("it was held"));
        if holds.is_empty() {
            self.live.remove(&result);
        }
        self.last_ended.insert(result, now);
    }

    pub fn end_all(&mut self, process: OwnerId, now: Time) {
        self.live.retain(|&result, holds| {
            if holds.extract_if(.., |hold| hold.process == process).count() > 0 {
                self.last_ended.insert(result, now);
            }
            !holds.is_empty()
        });
    }

    pub fn on(&self, result: ResultId) -> &[Hold] {
        self.live.get(&result).map_or(&[], Vec::as_slice)
    }

    pub fn ever_on(&self, result: ResultId) -> &[Hold] {
        self.ever.get(&result).map_or(&[], Vec::as_slice)
    }

    pub fn ever_by(&self, process: OwnerId) -> impl Iterator<Item = (ResultId, Hold)> {
        let all = self.ever.iter().flat_map(|(&result, holds)| holds.iter().map(move |&hold| (result, hold)));
        all.filter(move |(_, hold)| hold.process == process)
    }

    pub fn held(&self) -> impl Iterator<Item = ResultId> {
        self.live.keys().copied()
    }

    pub fn held_since(&self, time: Time) -> impl Iterator<Item = ResultId> {
        let lately = self.last_ended.iter().filter(move |&(_, &ended)| ended >= time);
        self.held().chain(lately.map(|(&result, _)| result))
    }
}
