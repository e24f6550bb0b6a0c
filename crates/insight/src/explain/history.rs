//! What has happened to a result, as far as its owner's node remembers.

use serde::Serialize;
use tenure_core::{Exit, Happening, Setback};

use super::evidence::Evidence;
use crate::words;

#[derive(Debug, Serialize)]
pub(super) struct Event {
    pub at: f64,
    kind: &'static str,
    pub text: String,
}

pub(super) fn events(evidence: &Evidence) -> Vec<Event> {
    let history = evidence.dossier.iter().flat_map(|dossier| &dossier.history);
    let events = history.map(|&(at, what)| {
        let (kind, text) = tell(evidence, what);
        Event { at: words::seconds(at), kind, text }
    });
    events.collect()
}

pub(super) fn is_partial(evidence: &Evidence) -> bool {
    match evidence.dossier.as_ref().and_then(|dossier| dossier.history.first()) {
        Some((_, first)) => !matches!(first, Happening::Submitted { .. } | Happening::Put(_)),
        None => evidence.sketch().is_some(),
    }
}

fn tell(evidence: &Evidence, what: Happening) -> (&'static str, String) {
    let name = |node| evidence.node(node);
    match what {
        Happening::Submitted { .. } => ("submitted", "submitted".into()),
        Happening::Put(_) => ("put", "put".into()),
        Happening::SentTo(node) => ("sent", format!("sent to {}", name(node))),
        Happening::Returned { node, ran_us } => {
            ("returned", format!("returned after {} on {}", words::span(f64::from(ran_us) / 1e6), name(node)))
        }
        Happening::Setback(node, why) => ("setback", format!("{} {}", setback(why), name(node))),
        Happening::WorkerDied(node, how) => {
            ("worker_died", format!("its worker {} on {}", exit(how), name(node)))
        }
        Happening::Rebuilding => ("rebuilding", "wanted with no copy in reach, so a rebuild began".into()),
        Happening::Failed => ("failed", "failed".into()),
        Happening::CopiedTo(node) => ("copied", format!("copied to {}", name(node))),
        Happening::Evicted(node) => ("evicted", format!("a copy was dropped by {}", name(node))),
        Happening::LostWith(node) => ("copy_lost", format!("a copy was lost with {}", name(node))),
        Happening::Released => ("released", "its last hold ended".into()),
        Happening::Forgotten => ("freed", "freed, with nothing left that needs it".into()),
    }
}

fn setback(why: Setback) -> &'static str {
    match why {
        Setback::Raised => "raised an exception on",
        Setback::NoWorker => "no worker could start for it on",
        Setback::NoRoom => "found no room for its value on",
        Setback::InputMissing => "could not fetch an input to",
        Setback::TooLate => "was given a handle that had been freed, on",
        Setback::FilesChanged => "a file of its job changed while it ran on",
        Setback::Evicted => "killed for a higher priority on",
        Setback::HandedBack => "handed back unfinished by",
        Setback::NodeSilent => "taken back, for the silence of",
        Setback::NodeDead => "an attempt was lost with",
    }
}

pub(crate) fn exit(exit: Exit) -> String {
    match exit {
        Exit::Code(code) => format!("exited with code {code}"),
        Exit::Signal(4) => "met an illegal instruction (SIGILL)".into(),
        Exit::Signal(signal) => format!("was killed by signal {signal}"),
        Exit::OutOfMemory => "was killed for lack of memory".into(),
        Exit::TimedOut { limit_ms } => {
            format!("was killed at the time limit of {}", words::span(f64::from(limit_ms) / 1e3))
        }
        Exit::Unknown => "disappeared".into(),
    }
}
