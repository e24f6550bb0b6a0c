//! The actors that an owner has created: whether each is up, starts again or is dead.
//!
//! Callers learn of an epoch only from here. So an attempt that was never announced has served no call, and unless it has crashed
//! it is replaced like any task's, without using a restart.
//!
//! Invariant: **two attempts of a life never run at once.** A life is never confined and never raced, so
//! [the rule](crate::owner::retries::rule) admits the next attempt only once the last has exited or its lease has ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;
use crate::owner::results::entry::Value;
use crate::owner::results::unread;
use crate::owner::retries::rule::Reason;
use crate::owner::retries::{failing, overlaps};
use crate::owner::state::OwnerState;
use crate::owner::tasks::{Phase, starting};
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::timing::{DORMANCY, SLACK, WARN_UNPLACEABLE_AFTER};
use crate::{
    ActorAddress, ActorEnd, ActorId, ActorMessage, ActorStatus, AttemptId, Cause, Exit, Failure, Killing,
    Message, NodeId, Outcome, OwnerId, Resources, Seq, Stop, TaskSeq, Template, Time, Warning,
};

/// An actor with no handles has this long to finish its constructor and to clean up. With a dead holder's verdict and slack,
/// that stays within 30 seconds.
pub(super) const RETIRE_WITHIN: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
pub(super) struct Life {
    stage: Stage,
    restarts: u32,
    /// A drain has made it start again, which uses no restart.
    has_moved: bool,
    /// A drain was the cause of its latest start.
    was_last_moved: bool,
    /// The latest attempt that has been told to exit, since its host is draining.
    moving: Option<AttemptId>,
    /// The host of its current attempt is draining.
    has_notice: bool,
    /// The callers to tell of the next change.
    watchers: BTreeSet<OwnerId>,
    /// Set once no handle is left: when it is killed, unless it has exited.
    retire_by: Option<Time>,
    /// Set if its last holder may have been its job's silent driver: by when that driver is to have it again, once it is back.
    held_again_by: Option<Time>,
    /// Since when it has had its inputs, and no node has had room for it.
    unplaced_since: Option<Time>,
}

impl Life {
    fn was_restarted(&self) -> bool {
        self.restarts > 0 || self.has_moved
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Unnamed,
    Starting,
    Up(ActorAddress),
    /// It is being killed so that it restarts.
    Stopping,
}

pub(super) fn on_submitted(state: &mut OwnerState, seq: TaskSeq, is_named: bool) {
    let stage = if is_named { Stage::Unnamed } else { Stage::Starting };
    state.actors.lives.insert(
        seq,
        Life {
            stage,
            restarts: 0,
            has_moved: false,
            was_last_moved: false,
            moving: None,
            has_notice: false,
            watchers: BTreeSet::new(),
            retire_by: None,
            held_again_by: None,
            unplaced_since: None,
        },
    );
}

pub(super) fn awaits_name(state: &OwnerState, seq: TaskSeq) -> bool {
    state.actors.lives.get(&seq).is_some_and(|life| life.stage == Stage::Unnamed)
}

pub(super) fn on_named(state: &mut OwnerState, seq: TaskSeq) {
    let Some(life) = state.actors.lives.get_mut(&seq).filter(|it| it.stage == Stage::Unnamed) else { return };
    life.stage = Stage::Starting;
    if state.tasks.phase(seq) == Some(Phase::AwaitingActor) {
        starting::restart(state, seq, Reason::Requeued);
    }
}

pub(super) fn on_up(state: &mut OwnerState, seq: TaskSeq, address: ActorAddress, cx: &mut Context) {
    let is_current = state.tasks.phase(seq) == Some(Phase::Placed(address.host, address.epoch));
    let Some(life) = state.actors.lives.get_mut(&seq).filter(|it| is_current && it.stage != Stage::Stopping)
    else {
        return;
    };
    (life.stage, life.has_notice) = (Stage::Up(address), false);
    if life.retire_by.is_some() {
        cx.send(address.host, Message::Actor(ActorMessage::Retire(address.epoch)));
    }
    announce(state, seq, cx);
}

/// Whether the task is an actor that has finished its constructor.
pub(in crate::owner) fn is_up(state: &OwnerState, seq: TaskSeq) -> bool {
    state.actors.lives.get(&seq).is_some_and(|life| matches!(life.stage, Stage::Up(_) | Stage::Stopping))
}

pub(super) fn is_alive(state: &OwnerState, seq: TaskSeq) -> bool {
    state.actors.lives.get(&seq).is_some_and(|life| life.retire_by.is_none())
        && state.results.is_held(seq.first_output())
}

pub(super) fn was_restarted(state: &OwnerState, seq: TaskSeq) -> bool {
    state.actors.lives.get(&seq).is_some_and(Life::was_restarted)
}

/// An attempt of any task has ended. If that is an actor's death, this counts it, and returns an outcome that counts for nothing.
pub(in crate::owner) fn count_death(
    state: &mut OwnerState,
    runner: NodeId,
    ended: Ended,
    outcome: Outcome,
    services: &mut Services,
) -> Outcome {
    let seq = ended.task.seq;
    if !state.actors.lives.contains_key(&seq)
        || state.tasks.phase(seq) != Some(Phase::Placed(runner, ended.id))
    {
        return outcome;
    }
    let life = state.actors.lives.get_mut(&seq).expect("it was just found");
    life.has_notice |= services.placement.is_draining(runner);
    match outcome {
        Outcome::Returned { .. } => end(state, seq, ActorEnd::Exited, services),
        Outcome::WorkerDied(exit) => on_death(state, seq, Some(exit), services),
        _ if is_up(state, seq) => on_death(state, seq, None, services),
        _ => return outcome,
    }
    crate::owner::tasks::ending::refuse_outputs(runner, ended, &outcome, &mut services.cx);
    Outcome::HandedBack
}

/// Uses a restart, unless a drain is the cause. A life that has none left ends even then, since it would lose its state unseen.
fn on_death(state: &mut OwnerState, seq: TaskSeq, exit: Option<Exit>, services: &mut Services) {
    let (may_restart, phase, cx) = (may_restart(state, seq), state.tasks.phase(seq), &services.cx);
    let life = state.actors.lives.get_mut(&seq).expect("it has a run");
    let restarts = life.restarts;
    if life.retire_by.is_some() {
        end(state, seq, ActorEnd::Unreferenced, services);
    } else if may_restart {
        let is_move = std::mem::take(&mut life.has_notice);
        (life.stage, life.restarts) = (Stage::Starting, restarts.saturating_add(u32::from(!is_move)));
        // A host that crashes before another node can take the actor has not moved it, and its callers must hear of that.
        let is_stranded = matches!(phase, Some(Phase::Placed(host, epoch))
            if life.moving != Some(epoch) && (cx.roster.is_dead(host) || cx.suspicion.is_suspect(host)));
        (life.has_moved, life.was_last_moved) = (life.has_moved || is_move, is_move && !is_stranded);
        announce(state, seq, &mut services.cx);
    } else {
        end(state, seq, ActorEnd::Crashed { exit, restarts }, services);
    }
}

fn may_restart(state: &mut OwnerState, seq: TaskSeq) -> bool {
    state.tasks.task(seq).template.max_retries.is_none_or(|most| state.actors.lives[&seq].restarts < most)
}

pub(super) fn kill(state: &mut OwnerState, seq: TaskSeq, how: Killing, services: &mut Services) {
    let Some(&Life { retire_by, moving, .. }) = state.actors.lives.get(&seq) else { return };
    match how {
        Killing::AllowingRestart if may_restart(state, seq) => {
            if let Some(Phase::Placed(host, epoch)) = state.tasks.phase(seq) {
                state.actors.lives.entry(seq).and_modify(|life| life.stage = Stage::Stopping);
                services.cx.send(host, Message::Stop { attempt: epoch, how: Stop::EvenIfRunning });
            }
        }
        Killing::AllowingRestart | Killing::ForGood => end(state, seq, ActorEnd::Killed, services),
        Killing::Exit | Killing::Move if retire_by.is_some() => {
            end(state, seq, ActorEnd::Unreferenced, services)
        }
        Killing::Exit => end(state, seq, ActorEnd::Exited, services),
        Killing::Move => {
            if matches!(state.tasks.phase(seq), Some(Phase::Placed(_, epoch)) if moving == Some(epoch)) {
                kill(state, seq, Killing::AllowingRestart, services);
            }
        }
    }
}

/// Nothing holds this result any more. Calls hold their actor, so if it is one, it has none left to run.
pub(in crate::owner) fn on_released(state: &mut OwnerState, result: Seq, services: &mut Services) {
    let (seq, is_suspended) = (TaskSeq::of_first_output(result), state.is_suspended());
    let Some(life) = state.actors.lives.get_mut(&seq).filter(|it| it.retire_by.is_none()) else { return };
    if is_suspended {
        life.held_again_by = Some(services.cx.now + SLACK);
        return;
    }
    life.retire_by = Some(services.cx.now + RETIRE_WITHIN);
    match life.stage {
        Stage::Unnamed => end(state, seq, ActorEnd::Unreferenced, services),
        Stage::Up(at) => services.cx.send(at.host, Message::Actor(ActorMessage::Retire(at.epoch))),
        Stage::Starting | Stage::Stopping => {}
    }
}

fn end(state: &mut OwnerState, seq: TaskSeq, why: ActorEnd, services: &mut Services) {
    let run = state.tasks.run(seq);
    // Nobody reads a life's result. The calls that fail for this are reported if they go unread.
    run.is_acknowledged = true;
    // Even if it is still in its constructor, its host is to keep the tasks that it has submitted.
    if let (Phase::Placed(host, epoch), ActorEnd::Unreferenced) = (run.phase, &why) {
        services.cx.send(host, Message::Actor(ActorMessage::Retire(epoch)));
    }
    let node = if let Phase::Placed(host, _) = run.phase { host } else { services.cx.me.node };
    let failure = failing::failure(state, seq, node, Cause::ActorDied(why));
    failing::stop(state, seq, failure, Stop::EvenIfRunning, services);
}

/// Every life ends in a failure, for its calls to report. These are not shown or counted as failed tasks.
pub(in crate::owner) fn is_intended_end(template: &Template, failure: &Failure) -> bool {
    template.role.is_actor()
        && matches!(
            failure.cause,
            Cause::ActorDied(ActorEnd::Unreferenced | ActorEnd::Exited | ActorEnd::Killed)
        )
}

pub(super) fn on_run_ended(state: &mut OwnerState, seq: TaskSeq, cx: &mut Context) {
    let life = state.actors.lives.remove(&seq);
    for caller in life.into_iter().flat_map(|life| life.watchers) {
        find(state, seq, caller, AttemptId::default(), cx);
    }
}

/// A suspended job has no processes, so keeping its lives costs nothing.
fn await_holders(state: &mut OwnerState, services: &mut Services) {
    let (is_suspended, now, mut overdue) = (state.is_suspended(), services.cx.now, Vec::new());
    for (seq, life) in &mut state.actors.lives {
        if is_suspended {
            life.held_again_by = life.held_again_by.map(|_| now + SLACK);
        }
        overdue.extend(life.held_again_by.take_if(|by| *by <= now).map(|_| seq.first_output()));
    }
    overdue.retain(|&result| !state.results.is_held(result));
    overdue.into_iter().for_each(|result| on_released(state, result, services));
}

/// One that a node has taken into its queue is warned of there. The job warns of only one of each class.
fn warn_if_unplaced(state: &mut OwnerState, Services { cx, placement, .. }: &mut Services) {
    for (&seq, life) in state.actors.lives.iter_mut().filter(|(_, life)| life.stage == Stage::Starting) {
        let task = state.tasks.get(seq).expect("it has a run");
        if task.phase() != Some(Phase::Ready) {
            life.unplaced_since = None;
        } else if cx.now - *life.unplaced_since.get_or_insert(cx.now) >= WARN_UNPLACEABLE_AFTER {
            life.unplaced_since = Some(cx.now + DORMANCY);
            let Template { name, needs, .. } = &*task.template;
            if *needs != Resources::default() && placement.policy.could_place(&task.template) {
                let warning = Warning::NoRoomForActor { task: name.clone(), needs: needs.clone() };
                cx.send(state.results.job.driver(), Message::Warn(warning));
            }
        }
    }
}

/// An actor that has a restart left leaves a draining node, once another could take it.
fn move_off_draining_nodes(state: &mut OwnerState, Services { cx, placement, .. }: &mut Services) {
    for (&seq, life) in &mut state.actors.lives {
        let Stage::Up(ActorAddress { host, epoch, .. }) = life.stage else { continue };
        if placement.is_draining(host) && life.moving != Some(epoch) {
            life.has_notice = true;
            let template = &state.tasks.get(seq).expect("it has a run").template;
            if template.max_retries.is_none_or(|most| life.restarts < most)
                && placement.policy.has_well_node_for(template)
            {
                life.moving = Some(epoch);
                cx.send(host, Message::Actor(ActorMessage::Move(epoch)));
            }
        }
    }
}

pub(super) fn tick(state: &mut OwnerState, services: &mut Services) {
    await_holders(state, services);
    warn_if_unplaced(state, services);
    move_off_draining_nodes(state, services);
    if state.actors.lives_end_at.is_some_and(|due| due <= services.cx.now) {
        while let Some(&seq) = state.actors.lives.keys().next() {
            end(state, seq, ActorEnd::OwnerLost, services);
        }
    }
    let Services { cx, placement, .. } = &*services;
    let is_overdue = |life: &Life| life.retire_by.is_some_and(|due| due <= cx.now);
    let has_no_lease = |seq| {
        matches!(state.tasks.phase(seq), Some(Phase::Placed(host, _))
            if cx.suspicion.is_suspect(host) && placement.is_lease_over(host, cx))
    };
    let due = state.actors.lives.iter().filter(|&(&seq, life)| is_overdue(life) || has_no_lease(seq));
    for (seq, is_overdue) in due.map(|(&seq, life)| (seq, is_overdue(life))).collect::<Vec<_>>() {
        if is_overdue {
            end(state, seq, ActorEnd::Unreferenced, services);
        } else {
            on_lease_ended(state, seq, services);
        }
    }
}

/// With no head there is no verdict, but the host's kernel has killed the actor by now.
fn on_lease_ended(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    // This gives the attempt up, before its host can be granted another lease.
    overlaps::admit(state, seq, services);
    if is_up(state, seq) {
        on_death(state, seq, None, services);
    }
    if state.tasks.phase(seq).is_some() {
        starting::restart(state, seq, Reason::Admitted);
    }
}

pub(super) fn find(
    state: &mut OwnerState,
    seq: TaskSeq,
    caller: OwnerId,
    ended: AttemptId,
    cx: &mut Context,
) {
    let actor = state.results.owner.task(seq);
    let is_held_up =
        state.results.get(seq.first_output()).is_some_and(|it| matches!(it.value, Value::Failed(_)));
    let Some(life) = state.actors.lives.get_mut(&seq) else {
        unread::acknowledge(state, seq.first_output());
        return tell(caller, actor, cause_of_death(state, actor), cx);
    };
    let status = match life.stage {
        Stage::Up(address) => ActorStatus::Up(address),
        Stage::Stopping => ActorStatus::Stopping,
        // A move must fail no call, however long the new worker and the constructor take.
        _ if (life.was_restarted() && !life.was_last_moved) || is_held_up => ActorStatus::Restarting,
        Stage::Unnamed | Stage::Starting => ActorStatus::Starting,
    };
    if !matches!(status, ActorStatus::Up(address) if address.epoch > ended) {
        life.watchers.insert(caller);
    }
    tell(caller, actor, status, cx);
}

fn announce(state: &mut OwnerState, seq: TaskSeq, cx: &mut Context) {
    for caller in std::mem::take(&mut state.actors.lives.get_mut(&seq).expect("it has a run").watchers) {
        find(state, seq, caller, AttemptId::default(), cx);
    }
}

pub(super) fn tell(caller: OwnerId, actor: ActorId, status: ActorStatus, cx: &mut Context) {
    cx.send(caller.node, Message::Actor(ActorMessage::Found { actor, caller: caller.process, status }));
}

pub(super) fn dead(actor: ActorId, why: ActorEnd) -> ActorStatus {
    ActorStatus::Dead(Arc::new(Failure::of(actor.first_output(), Cause::ActorDied(why))))
}

/// A life can also fail as any task does, before it is up.
fn cause_of_death(state: &OwnerState, actor: ActorId) -> ActorStatus {
    let result = actor.first_output();
    let Some(Value::Failed(failure)) = state.results.get(result.seq).map(|entry| &entry.value) else {
        return dead(actor, ActorEnd::Unreferenced);
    };
    let why = match &failure.cause {
        Cause::Raised { summary, .. } => ActorEnd::Raised(summary.clone()),
        _ if failure.result != result => ActorEnd::NoArguments,
        Cause::ActorDied(why) => why.clone(),
        Cause::Unschedulable => ActorEnd::Unschedulable,
        Cause::Cancelled | Cause::GivenUp => ActorEnd::CreatorStopped,
        Cause::StoreFull(_) => ActorEnd::NoArguments,
        _ => ActorEnd::NoWorker,
    };
    if failure.result != result {
        return dead(actor, why);
    }
    ActorStatus::Dead(Arc::new(Failure { cause: Cause::ActorDied(why), ..(**failure).clone() }))
}
