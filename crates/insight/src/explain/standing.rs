//! What state a result is in, and what it waits for.

use serde::{Serialize, Serializer};
use tenure_core::{
    AttemptStage, Cause, Condition, Exit, Failure, NodeId, OwnerId, Recipe, Resources, ResultId, Sketch,
    Step, Verdict,
};

use super::evidence::Evidence;
use super::history;
use crate::Survey;
use crate::words::{self, Amount, Origin, bytes, count};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Pending,
    Ready,
    Failed,
    /// It is held, and has no copy.
    Lost,
    Rebuilding,
    /// Nothing holds it, and a recipe retains it.
    Released,
    Freed,
    OwnerLost,
    Unknown,
}

impl State {
    pub fn of(sketch: &Sketch) -> Self {
        match sketch.condition {
            Condition::Pending => Self::Pending,
            Condition::Failed(_) => Self::Failed,
            _ if sketch.recipe.as_ref().is_some_and(|recipe| recipe.step.is_some()) => Self::Rebuilding,
            _ if !sketch.is_held => Self::Released,
            Condition::Absent => Self::Lost,
            Condition::Inline { .. } | Condition::Stored { .. } => Self::Ready,
        }
    }

    pub fn word(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Ready => "ready",
            Self::Failed => "failed",
            Self::Lost => "lost",
            Self::Rebuilding => "rebuilding",
            Self::Released => "released",
            Self::Freed => "freed",
            Self::OwnerLost => "owner_lost",
            Self::Unknown => "unknown",
        }
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.word())
    }
}

/// The state, and the rest of a sentence that starts with the result's name.
pub(super) fn summary(evidence: &Evidence) -> (State, String) {
    let Some(sketch) = evidence.sketch() else {
        let (state, text) = without_entry(evidence);
        return (state, text.to_owned());
    };
    let state = State::of(sketch);
    let text = match (state, &sketch.condition) {
        (_, Condition::Failed(failure)) => {
            format!("has failed: {}.", failed(evidence.result, failure, &evidence.node(failure.node)))
        }
        (State::Ready, Condition::Inline { size } | Condition::Stored { size, .. }) => {
            format!("is ready, and takes {}.", bytes(*size))
        }
        (State::Lost, _) => "has no copy left. It will be rebuilt when it is next read.".into(),
        (State::Rebuilding, _) => "is being rebuilt.".into(),
        (State::Released, _) => {
            "is no longer held. It is remembered in case a later result must be rebuilt.".into()
        }
        _ => "is pending.".into(),
    };
    (state, text)
}

fn without_entry(evidence: &Evidence) -> (State, &'static str) {
    let verdict = evidence.survey.member(evidence.result.owner.node).map(|member| member.verdict);
    match (evidence.dossier.as_ref().map(|dossier| dossier.job), verdict) {
        (Some(Some(_)), _) => (State::Freed, "has been freed, since nothing held it, or was never made."),
        (None, Some(None)) => {
            (State::Unknown, "cannot be explained, since its owner's node does not answer.")
        }
        (None, None) => (State::OwnerLost, "is of an owner that died long ago, or of another cluster."),
        (None, Some(Some(Verdict::Silent))) => (
            State::OwnerLost,
            "is lost: its owner's node went silent. Only a driver's results can come back.",
        ),
        (Some(None), _) | (None, Some(Some(Verdict::Gone))) => (
            State::OwnerLost,
            "is lost: its owner has died or left. To outlive a process, a result must be made by another.",
        ),
    }
}

/// Why the result `of` has failed. `node` names where the failure began.
pub(crate) fn failed(of: ResultId, Failure { result, task, cause, .. }: &Failure, node: &str) -> String {
    let subject = match (task, *result == of) {
        (Some(task), true) => format!("task {task}"),
        (Some(task), false) => format!("task {task} (result {result})"),
        (None, true) => "it".to_owned(),
        (None, false) => format!("result {result}, which it needs,"),
    };
    let what = match cause {
        Cause::Raised { summary, .. } => {
            let headline = summary.split(|&byte| byte == b'\n').next().unwrap_or_default();
            format!("raised {} on {node}", String::from_utf8_lossy(headline))
        }
        Cause::OwnerLost => "was lost with its owner".into(),
        Cause::Freed => "had been freed".into(),
        Cause::Nondeterministic { opaque_type: None, .. } => {
            format!("gave a different value when it ran again on {node}; seed it")
        }
        Cause::Nondeterministic { opaque_type: Some(name), .. } => {
            format!("ran again on {node}, and could not be verified because its value contains a {name}")
        }
        Cause::UnlikePlatform { made_on, ran_on } => {
            format!(
                "gave a different value when it ran again on {node}, where {}",
                made_on.differences(ran_on)
            )
        }
        Cause::Corrupt => format!("was damaged on {node}, and nothing can rebuild it; check that disk"),
        Cause::WorkerDied { times, exit } => {
            let remedy = if *exit == Exit::OutOfMemory { "; say what it needs with memory=" } else { "" };
            format!(
                "lost its worker {}, the last of which {} on {node}{remedy}",
                count(*times, "time"),
                history::exit(*exit)
            )
        }
        Cause::NodesCrashed(nodes) => {
            format!("brought down {}, the last of them {node}", count(nodes.len() as u32, "node"))
        }
        Cause::NoWorker(exit) => {
            format!("had no worker that could start, the last of which {} on {node}", history::exit(*exit))
        }
        Cause::StoreFull(full) => {
            format!("found no room for {} on {node}; see `tenure memory`", bytes(full.size))
        }
        Cause::StreamDiffers => format!("ran again on {node}, and did not repeat its items"),
        Cause::Cancelled => "was cancelled".into(),
        Cause::GivenUp => "was stopped with the attempt that had submitted it".into(),
        Cause::Unschedulable => format!("may run only on {node}, which has gone or does not fit it"),
        Cause::ActorDied(_) => "ended with the death of its actor".into(),
        Cause::ActorUnavailable { .. } => "got no answer from its actor".into(),
    };
    format!("{subject} {what}")
}

/// What its own task waits for, and then what is at the bottom of that.
pub(super) fn waits_for(evidence: &Evidence) -> Vec<String> {
    let (Some(dossier), Some(sketch)) = (&evidence.dossier, evidence.sketch()) else { return Vec::new() };
    let mut lines = Vec::from_iter(sketch.recipe.as_ref().and_then(|recipe| obstacle(evidence, recipe)));
    if let Some(blocker @ Sketch { recipe: Some(recipe), .. }) = &dossier.blocker {
        let (place, obstacle) = (Origin::from(&blocker.site).place(), obstacle(evidence, recipe));
        lines.extend(obstacle.map(|obstacle| {
            format!("at the root, task {} ({}, at {place}) waits for {obstacle}", recipe.name, blocker.result)
        }));
    }
    lines
}

fn obstacle(evidence: &Evidence, recipe: &Recipe) -> Option<String> {
    Some(match recipe.step? {
        Step::AwaitsInput(input) if input.owner == evidence.result.owner => format!("its input {input}"),
        Step::AwaitsInput(input) => {
            format!("its input {input}, which another process owns: explain that next")
        }
        Step::AwaitsRoom => room(evidence.survey, &recipe.needs),
        Step::AwaitsActor(actor) => {
            format!("its caller's earlier calls, or its actor {actor}: explain that next")
        }
        Step::SentToActor(actor) => format!("its actor {actor}, where it is running or queued"),
        Step::SentTo(node) => attempt(evidence, node, &recipe.needs),
        Step::Securing(node) => format!("its owner's node to fetch the value from {}", evidence.node(node)),
    })
}

pub(crate) fn room(survey: &Survey, needs: &Resources) -> String {
    let profiles = survey.living().filter_map(|node| survey.profile(node));
    match profiles.filter(|profile| profile.resources.can_run(needs)).count() as u64 {
        0 => format!("a node that offers {}. No live node does: start one, or ask for less", amounts(needs)),
        nodes => format!("{} to be free, on the {} that could run it", amounts(needs), count(nodes, "node")),
    }
}

fn attempt(evidence: &Evidence, runner: NodeId, needs: &Resources) -> String {
    let node = evidence.node(runner);
    let Some(testimony) = evidence.testimony.get(&runner) else {
        return format!("{node}, which does not answer");
    };
    let worker = |process| evidence.process(OwnerId { node: runner, process });
    match testimony.presence.attempt {
        Some(AttemptStage::Following) => format!("the task before it in its chain, on {node}"),
        Some(AttemptStage::Fetching { inputs }) => format!("{} to arrive on {node}", count(inputs, "input")),
        Some(AttemptStage::Queued) => format!("{} to be free on {node}", amounts(needs)),
        Some(AttemptStage::InLine(process)) => format!("its turn on {}", worker(process)),
        Some(AttemptStage::Running { process, since, is_blocked }) => {
            let blocked = if is_blocked { ", and is itself blocked in get or wait" } else { "" };
            format!(
                "{}, which has been running it for {}{blocked}",
                worker(process),
                words::since(words::seconds(since))
            )
        }
        Some(AttemptStage::Reporting) | None => format!("word from {node}"),
    }
}

pub(crate) fn amounts(needs: &Resources) -> String {
    let named = needs.named.iter().map(|(name, &units)| format!("{name}={}", Amount(units)));
    [format!("CPU={}", Amount(needs.cpu))].into_iter().chain(named).collect::<Vec<_>>().join(", ")
}
