//! Counts of what happened, to show that the paths worth testing were reached.

use std::fmt;

use rustc_hash::FxHashMap;
use tenure_core::{ActorMessage, CallEnd, CopyPurpose, Message, Outcome, ResultKind, Stop};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(FxHashMap<&'static str, u64>);

impl Coverage {
    pub fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub fn add(&mut self, what: &'static str, times: u64) {
        *self.0.entry(what).or_default() += times;
    }

    /// Counts the messages that mark a rare path.
    pub(crate) fn count_message(&mut self, message: &Message) {
        self.count(match message {
            Message::Hold(_) => "message: hold",
            Message::Listed { refused } if !refused.is_empty() => "message: refused",
            Message::Ended { outcome: Outcome::TooLate(_), .. } => "message: holder killed as too late",
            Message::Ended { outcome: Outcome::InputMissing, .. } => "message: input missing",
            Message::Ended { outcome: Outcome::HandedBack, .. } => "message: handed back",
            Message::RunStretch(stretch) if stretch.first.follows.is_some() => "message: a stretch follows",
            Message::RunStretch(_) => "message: a stretch",
            Message::StepsEnded { .. } => "message: several steps have ended",
            Message::Beat { ms: 1.. } => "message: a beat",
            Message::StepsHandedBack { .. } => "message: a stretch is handed back whole",
            Message::StepsReturned(_) => "message: steps are counted",
            Message::GiveUp(_) => "message: give up",
            Message::Sweep { .. } => "message: sweep",
            Message::Lease { lags_ms, .. } if !lags_ms.is_empty() => "message: a lease lags",
            Message::Settled(_) => "message: settled",
            Message::Recall { .. } => "message: recall",
            Message::Stop { how: Stop::EvenIfRunning, .. } => "message: a race has ended",
            Message::Hurry { .. } => "message: hurry",
            Message::Promote { .. } => "message: promote",
            Message::Copied(copy) | Message::Free(copy)
                if matches!(
                    copy.result.seq.kind(),
                    ResultKind::InputSnapshot | ResultKind::SpilledLineage
                ) =>
            {
                "message: of a stand-in"
            }
            Message::Copied(_) => "message: copied",
            Message::Load(load) if load.fetching > 0 => "message: a fetch has lasted",
            Message::ProbeAck(_) => "message: indirect probe answered",
            Message::TakeCopy(CopyPurpose::Replica, _) => "message: replicate",
            Message::TakeCopy(CopyPurpose::Second, _) => "message: take a second copy",
            Message::Archive(_) => "message: archive",
            Message::Spare(_) => "message: spare",
            Message::Park(_) => "message: park",
            Message::HeldForSilent(_) => "message: held for silent",
            Message::Stuck(_) => "message: stuck",
            Message::Unstuck(_) => "message: unstuck",
            Message::Doubt(_) => "message: doubt",
            Message::Crawling(_) => "message: crawling",
            Message::Divert { .. } => "message: divert",
            Message::Actor(ActorMessage::Ended(_, CallEnd::Overtaken)) => "call: refused at a fence",
            Message::Actor(ActorMessage::Ended(_, CallEnd::HandedBack)) => "call: handed back",
            Message::Actor(ActorMessage::AskIfWanted(..)) => "call: held at a fence",
            Message::OwnerGone(_) => "message: owner gone",
            _ => "message: other",
        });
    }

    pub fn merge(&mut self, other: &Self) {
        for (what, times) in &other.0 {
            self.add(what, *times);
        }
    }

    /// The sum of the counts whose names start so.
    pub fn total(&self, prefix: &str) -> u64 {
        self.0.iter().filter(|(what, _)| what.starts_with(prefix)).map(|(_, times)| times).sum()
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut counts: Vec<_> = self.0.iter().collect();
        counts.sort();
        counts.iter().try_for_each(|(what, times)| writeln!(f, "{times:>14}  {what}"))
    }
}
