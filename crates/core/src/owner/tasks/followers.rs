//! Attempts that were sent to read another's outputs before this owner had accepted them.
//!
//! **A follower's outcome counts once its leader's outputs are ready, and is void only if they are given up.** Until then
//! it waits, in [`Phase::Securing`]. So it does not matter why the leader's outputs take time, or which of the two outcomes
//! arrives first, and nobody has to foresee that when the follower is sent.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::{Phase, ending, starting, stretches};
use crate::owner::copies::securing;
use crate::owner::results::entry::Stage;
use crate::owner::retries::rule::Reason;
use crate::owner::state::OwnerState;
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::{AttemptId, Digest, Map, Message, NodeId, Outcome, Output, Set, Stop, TaskSeq};

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Followers {
    /// By their leaders, whose outputs are neither ready nor given up.
    undecided: Map<AttemptId, Follower>,
    /// Those whose leaders' outputs have just become ready. A list, so that no chain is too long.
    cleared: VecDeque<Follower>,
    /// Those that have been given up, and have yet to end.
    void: Set<AttemptId>,
}

#[derive(Clone, Debug)]
struct Follower {
    runner: NodeId,
    attempt: AttemptId,
    task: TaskSeq,
    has_ended: bool,
    /// Its outcome, if that has no value and so has not been looked at.
    setback: Option<Box<(Ended, Outcome)>>,
    /// The digests of its leader's outputs, once the leader has returned.
    inputs: SmallVec<[Digest; 1]>,
    /// The last task of its lane, if that is due to be topped up.
    extend: Option<TaskSeq>,
}

impl Followers {
    pub fn on_sent(&mut self, runner: NodeId, leader: AttemptId, attempt: AttemptId, task: TaskSeq) {
        let (setback, inputs, extend) = Default::default();
        self.undecided
            .insert(leader, Follower { runner, attempt, task, has_ended: false, setback, inputs, extend });
    }

    /// An attempt is put between a follower and the one that it has followed, if any.
    pub fn insert_leader(
        &mut self,
        runner: NodeId,
        followed: Option<AttemptId>,
        leader: (AttemptId, TaskSeq),
        (attempt, task): (AttemptId, TaskSeq),
    ) {
        if let Some(follower) = followed.and_then(|followed| self.undecided.get_mut(&followed)) {
            (follower.attempt, follower.task) = leader;
        }
        self.on_sent(runner, leader.0, attempt, task);
    }

    /// Marks the attempt as void if it is. Returns whether its outcome must wait for its leader's.
    pub fn on_ended(&mut self, ended: &mut Ended) -> bool {
        ended.is_void |= self.void.remove(&ended.id);
        let follower = ended.leader.and_then(|leader| self.undecided.get_mut(&leader));
        follower.map(|follower| follower.has_ended = true).is_some()
    }

    /// The task and the attempt that follow this one, unless that attempt has ended.
    pub fn pending_behind(&self, leader: AttemptId) -> Option<(TaskSeq, AttemptId)> {
        self.undecided.get(&leader).filter(|it| !it.has_ended).map(|it| (it.task, it.attempt))
    }

    pub fn is_idle(&self) -> bool {
        self.cleared.is_empty()
    }

    pub fn len(&self) -> usize {
        self.undecided.len() + self.cleared.len() + self.void.len()
    }
}

/// Puts off an outcome that has no value, since the follower may have failed on an input that is then given up.
pub(in crate::owner) fn defer_setback(
    state: &mut OwnerState,
    runner: NodeId,
    ended: Ended,
    outcome: Outcome,
) {
    let follower = ended.leader.and_then(|leader| state.followers.undecided.get_mut(&leader));
    follower.expect("it waits for its leader").setback = Some(Box::new((ended, outcome)));
    state.tasks.run(ended.task.seq).phase = Phase::Securing { runner, attempt: ended.id, pending: 1 };
}

/// Call it once the owner has done what it can with these outputs for now.
pub(in crate::owner) fn on_leader_returned(
    state: &mut OwnerState,
    ended: Ended,
    outputs: &[Output],
    services: &mut Services,
) {
    let Some(follower) = state.followers.undecided.get_mut(&ended.id) else { return };
    follower.inputs = outputs.iter().map(|output| output.digest).collect();
    follower.extend = ended.extend.map(|last| last.seq);
    if !state.tasks.is_securing(ended.task.seq, ended.id) {
        decide(state, ended.task.seq, ended.id, services);
    }
}

/// Lets the leader's follower count if it has read the values that stand. It has then seen them.
pub(in crate::owner) fn decide(
    state: &mut OwnerState,
    task: TaskSeq,
    leader: AttemptId,
    services: &mut Services,
) {
    let OwnerState { followers, results, .. } = state;
    let Some(follower) = followers.undecided.get(&leader) else { return };
    let do_all_stand = follower.inputs.iter().enumerate().all(|(index, &digest)| {
        results.get_mut(task.output(index)).is_none_or(|entry| {
            let stands = entry.stage == Stage::Finished(Some(digest));
            entry.is_seen |= stands;
            stands
        })
    });
    if do_all_stand {
        followers
            .cleared
            .extend(followers.undecided.remove(&leader).filter(|it| it.has_ended || it.extend.is_some()));
    } else {
        take_back(state, leader, services);
    }
}

/// Moves on a follower that has been cleared. Returns whether there was one.
pub(in crate::owner) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let Some(follower) = state.followers.cleared.pop_front() else { return false };
    if follower.is_waiting(state) {
        match follower.setback.map(|setback| *setback) {
            Some((ended, outcome)) => {
                ending::on_deferred_setback(state, follower.runner, ended, &outcome, services)
            }
            None => securing::on_secured(state, follower.task, follower.attempt, Ok(()), services),
        }
    }
    if let Some(last) = follower.extend {
        starting::extend_lane(state, last, services);
    }
    true
}

/// As [`give_up`], for followers that their runner would otherwise go on with.
pub(in crate::owner) fn take_back(state: &mut OwnerState, leader: AttemptId, services: &mut Services) {
    split_stretches_behind(state, leader, services);
    let undecided = &state.followers.undecided;
    let behind = std::iter::successors(undecided.get(&leader), |follower| undecided.get(&follower.attempt));
    for &Follower { runner, attempt, .. } in behind.filter(|follower| !follower.has_ended) {
        services.cx.send(runner, Message::Stop { attempt, how: Stop::IfQueued });
    }
    give_up(state, leader, services);
}

/// Voids the attempt that follows this one, and all that follow it in turn. Their tasks start again now, not when those
/// attempts end: a failed rebuild that they should inherit may have expired by then.
pub(in crate::owner) fn give_up(state: &mut OwnerState, leader: AttemptId, services: &mut Services) {
    split_stretches_behind(state, leader, services);
    let undecided = &mut state.followers.undecided;
    let behind =
        std::iter::successors(undecided.remove(&leader), |follower| undecided.remove(&follower.attempt));
    for follower in behind.collect::<Vec<_>>() {
        let Follower { runner, attempt, task, .. } = follower;
        if !follower.has_ended {
            state.followers.void.insert(attempt);
            services.placement.void(runner, attempt);
        }
        if follower.is_waiting(state) || state.tasks.phase(task) == Some(Phase::Placed(runner, attempt)) {
            securing::undo(state, task, services);
            starting::restart(state, task, Reason::LeaderGivenUp);
        }
    }
}

fn split_stretches_behind(state: &mut OwnerState, leader: AttemptId, services: &mut Services) {
    let undecided = &state.followers.undecided;
    let behind = std::iter::successors(undecided.get(&leader), |follower| undecided.get(&follower.attempt));
    for task in behind.filter(|follower| !follower.has_ended).map(|it| it.task).collect::<Vec<_>>() {
        stretches::split(state, task, services);
    }
}

impl Follower {
    /// Its task may have been cancelled meanwhile, or have gone on to another attempt.
    fn is_waiting(&self, state: &OwnerState) -> bool {
        self.has_ended && state.tasks.is_securing(self.task, self.attempt)
    }
}
