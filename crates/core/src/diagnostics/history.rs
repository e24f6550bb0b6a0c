//! What has lately happened to the results of this node's owners.
//!
//! Trouble has a ring to itself, so a flood of tasks that go well does not wash it out.

use super::{Calendar, Ring};
use crate::{Happening, Moment, NodeId, Outcome, ProcessId, ResultId, Seq, Setback, TaskSeq, Time};

const ROUTINE: usize = 1 << 16;
const TROUBLE: usize = 1 << 15;
/// The most that is told of one result.
const TOLD: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct History {
    routine: Ring<Record, ROUTINE>,
    trouble: Ring<Record, TROUBLE>,
    /// Orders the records of the two rings, since many have the same time.
    count: u64,
}

#[derive(Clone, Copy)]
struct Record {
    number: u64,
    at: Time,
    process: ProcessId,
    seq: Seq,
    what: Happening,
}

impl History {
    pub fn note(&mut self, at: Time, result: ResultId, what: Happening) {
        self.count += 1;
        let record = Record { number: self.count, at, process: result.owner.process, seq: result.seq, what };
        if what.is_trouble() { self.trouble.push(record) } else { self.routine.push(record) }
    }

    /// `task` is the one that makes the result, if the owner's table still says.
    pub fn of(
        &self,
        result: ResultId,
        task: Option<TaskSeq>,
        calendar: Calendar,
    ) -> Vec<(Moment, Happening)> {
        let owners = || {
            let all = self.routine.iter().chain(self.trouble.iter());
            all.filter(|record| record.process == result.owner.process)
        };
        let makes_it = |record: &&Record| match record.what {
            Happening::Submitted { returns, .. } => {
                (record.seq..record.seq.nth(returns as usize)).contains(&result.seq)
            }
            _ => false,
        };
        let task = task
            .map(TaskSeq::first_output)
            .or_else(|| Some(owners().find(makes_it)?.seq))
            .unwrap_or(result.seq);
        let mut records: Vec<_> = owners()
            .filter(|record| record.seq == if record.what.befalls_task() { task } else { result.seq })
            .collect();
        records.sort_unstable_by_key(|record| record.number);
        let told = &records[records.len().saturating_sub(TOLD)..];
        told.iter().map(|record| (calendar.date_of(record.at), record.what)).collect()
    }
}

impl Happening {
    pub(crate) fn ended(node: NodeId, outcome: &Outcome) -> Self {
        let setback = match *outcome {
            Outcome::Returned { ran_us, .. } => return Self::Returned { node, ran_us },
            Outcome::WorkerDied(exit) => return Self::WorkerDied(node, exit),
            Outcome::Raised { .. } => Setback::Raised,
            Outcome::NoWorker(_) => Setback::NoWorker,
            Outcome::NoRoom(_) => Setback::NoRoom,
            Outcome::HandedBack | Outcome::Unconfinable { .. } => Setback::HandedBack,
            Outcome::Evicted => Setback::Evicted,
            Outcome::InputMissing => Setback::InputMissing,
            Outcome::TooLate(_) => Setback::TooLate,
            Outcome::FilesChanged(_) => Setback::FilesChanged,
        };
        Self::Setback(node, setback)
    }

    fn is_trouble(self) -> bool {
        match self {
            Self::Setback(_, setback) => setback != Setback::HandedBack,
            Self::WorkerDied(..) | Self::Rebuilding | Self::Failed | Self::LostWith(_) => true,
            _ => false,
        }
    }

    fn befalls_task(self) -> bool {
        !matches!(
            self,
            Self::Put(_)
                | Self::CopiedTo(_)
                | Self::Evicted(_)
                | Self::LostWith(_)
                | Self::Released
                | Self::Forgotten
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OwnerId, SiteId};

    const OWNER: OwnerId = OwnerId { node: NodeId(1), process: ProcessId::DRIVER };

    fn told(history: &History, seq: u64) -> Vec<Happening> {
        let calendar = Calendar { now: Time::default(), date: Moment(0) };
        history.of(OWNER.result(Seq(seq)), None, calendar).into_iter().map(|(_, what)| what).collect()
    }

    #[test]
    fn a_flood_of_routine_is_forgotten_and_washes_out_no_trouble() {
        let mut history = History::default();
        history.note(Time::default(), OWNER.result(Seq(0)), Happening::SentTo(NodeId(2)));
        history.note(Time::default(), OWNER.result(Seq(0)), Happening::LostWith(NodeId(2)));
        for seq in 1..=ROUTINE as u64 {
            history.note(Time::default(), OWNER.result(Seq(seq)), Happening::Forgotten);
        }
        assert_eq!(told(&history, 0), [Happening::LostWith(NodeId(2))]);
    }

    #[test]
    fn a_result_shares_the_history_of_its_task_and_not_of_its_siblings() {
        let (mut history, submitted) =
            (History::default(), Happening::Submitted { site: SiteId(1), returns: 2 });
        for (seq, what) in [(4, submitted), (4, Happening::Failed), (4, Happening::Forgotten)] {
            history.note(Time::default(), OWNER.result(Seq(seq)), what);
        }
        assert_eq!(told(&history, 5), [submitted, Happening::Failed]);
        assert_eq!(told(&history, 6), []);
    }
}
