//! A twin's first run, in which its original stands in for an attempt.
//!
//! The twin asks the lender until the original is ready, and then takes its [value](values). The original's failure is the
//! twin's, and its exception gets a twin too.
//!
//! If the lender is lost, the twin turns to the original's own original, if it had one that needs nothing of the lender's. After
//! the last, it *strays*: it runs its own recipe, or fails if it has none. Its value may then differ from the original's, so the
//! twins that depend on it stray too.

mod values;

use std::sync::Arc;

use smallvec::{SmallVec, smallvec};
use values::{accept, drop_question};
pub(super) use values::{ask_again_soon, on_duplicated, on_values};
pub(in crate::owner) use values::{before_commit, has_duplicate};

use super::families::{self, Descent, Families};
use super::{Twins, grafting, is_stand_in};
use crate::owner::copies::replicas;
use crate::owner::copies::securing::Insecure;
use crate::owner::results::{inherited, unread};
use crate::owner::retries::{failing, rule};
use crate::owner::state::OwnerState;
use crate::owner::tasks::ending::RunEnd;
use crate::owner::tasks::{Phase, stalling};
use crate::policy::lanes::Ended;
use crate::services::Services;
use crate::signal::Asker;
use crate::{
    Ancestry, Answer, Cause, Digest, Failure, GraftedRecipe, Made, Maturity, Message, Need, NodeId, Original,
    ResultId, ResultKind, Seq, Set, Stop, TaskId, TaskSeq, Time, TwinMessage,
};

#[derive(Clone, Debug)]
pub(super) struct Awaiting {
    descent: Descent,
    /// Its handles that stand for originals. Any other twin among them was given to the original as it is.
    twinned: SmallVec<[Seq; 2]>,
    /// Whether it has a recipe. Otherwise it never runs, and overlaps nothing.
    has_recipe: bool,
    /// An original further back may read one of its lender's results, so that one's value does not count without the lender.
    needs_lender: bool,
    /// The outputs whose originals have values, or will have.
    lent: SmallVec<[Lent; 1]>,
    /// The others, with the digests that they had.
    absent: Vec<(Seq, Option<Digest>)>,
    /// Originals that it no longer asks for. Their answers may still come.
    given_up: Vec<ResultId>,
    /// It retains its outputs while their originals are pending, so that a later graft finds them even if they have been dropped.
    is_retaining: bool,
    step: Step,
    /// The original's first run, with its end by this node's clock.
    made: Option<Made>,
    /// The node that has the accepted values.
    stored_on: Option<NodeId>,
    /// Its originals are known to have finished, so those of the twins that carry it may have read them.
    is_told: bool,
    /// Its lender has not answered for long, and has had no verdict.
    is_lender_silent: bool,
    /// It has lost a lender. An original further back may have failed only for that, so its failure does not count.
    has_lost_lender: bool,
    /// The output that it came in has been undone, so it ends once nothing holds it.
    is_disowned: bool,
    /// Its family counts it as waiting for its original.
    is_counted: bool,
}

#[derive(Clone, Debug)]
struct Lent {
    twin: Seq,
    /// The one to ask is the first.
    originals: SmallVec<[ResultId; 1]>,
    is_located: bool,
}

#[derive(Clone, Debug)]
enum Step {
    Idle,
    Locating,
    AskingForValues,
    /// One for each lent output: its original, and the node that has listed the bytes under the twin's name.
    Duplicating(Vec<(Original, Option<NodeId>)>),
    Accepted,
    /// This original has failed, and its exception is being handed over.
    Failing(ResultId, Arc<Failure>),
    Strayed,
}

impl Awaiting {
    pub fn new(
        state: &OwnerState,
        descent: Descent,
        recipe: Option<&GraftedRecipe>,
        twinned: SmallVec<[Seq; 2]>,
    ) -> Self {
        let mut ancestors = twinned.iter().filter_map(|&twin| awaiting_of(state, twin));
        Self {
            descent,
            has_recipe: recipe.is_some(),
            needs_lender: recipe.is_some_and(|it| it.needs_lender) || ancestors.any(|it| it.needs_lender),
            twinned,
            lent: SmallVec::new(),
            absent: Vec::new(),
            given_up: Vec::new(),
            is_retaining: false,
            step: Step::Idle,
            made: recipe.and_then(|it| it.made),
            stored_on: None,
            is_told: false,
            is_lender_silent: false,
            has_lost_lender: false,
            is_disowned: false,
            is_counted: false,
        }
    }

    /// Adds an output, and returns the originals that the task must hold.
    pub fn add<'a>(&mut self, twin: Seq, originals: &'a [ResultId], maturity: &Maturity) -> &'a [ResultId] {
        self.is_told |= !matches!(maturity, Maturity::Pending { .. });
        if let &Maturity::Absent(digest) = maturity {
            self.absent.push((twin, digest));
            return &[];
        }
        self.lent.push(Lent { twin, originals: originals.into(), is_located: false });
        originals
    }

    /// Those that it asks for now.
    fn originals(&self) -> Vec<ResultId> {
        self.lent.iter().filter_map(|lent| lent.originals.first()).copied().collect()
    }

    fn lender(&self) -> Option<crate::OwnerId> {
        Some(self.lent.first()?.originals.first()?.owner)
    }

    /// The parent and the lender of each family that it belongs to, or has left.
    pub fn families(&self) -> impl Iterator<Item = (TaskSeq, crate::OwnerId)> {
        let lenders = self.given_up.iter().map(|it| it.owner).chain(self.lender());
        lenders.map(|lender| (self.descent.parent, lender))
    }

    fn join_family(&mut self, families: &mut Families) {
        if let Some(lender) = self.lender().filter(|_| !std::mem::replace(&mut self.is_counted, true)) {
            families.join(self.descent, lender);
        }
    }
}

/// Which of a twin's originals it gives up as it leaves its family.
#[derive(Clone, Copy, PartialEq, Eq)]
enum GivingUp {
    None,
    First,
    All,
}

fn leave_family(state: &mut OwnerState, seq: TaskSeq, giving_up: GivingUp, now: Time) {
    let Twins { awaiting, families, all, .. } = &mut state.twins;
    let awaiting = awaiting.get_mut(&seq).expect("it is a twin in its first run");
    awaiting.join_family(families);
    awaiting.is_counted = false;
    let Some(Lent { twin, originals, .. }) = awaiting.lent.first() else { return };
    let (asked, aside) = match giving_up {
        GivingUp::First if awaiting.has_recipe => (&originals[..1], None),
        GivingUp::All if awaiting.has_recipe => (&originals[..], all.get(twin).map(|it| &it.aside)),
        _ => (&[][..], None),
    };
    let index = (twin.0 - seq.first_output().0) as u32;
    let task = |it: &ResultId| it.owner.task(TaskSeq::of_output(it.seq, index));
    let given_up: SmallVec<[TaskId; 1]> = asked.iter().chain(aside.into_iter().flatten()).map(task).collect();
    families.leave(awaiting.descent, originals[0].owner, &given_up, now);
}

fn awaiting_of(state: &OwnerState, twin: Seq) -> Option<&Awaiting> {
    state.twins.awaiting.get(&state.results.task_of(twin)?)
}

/// That of the twins which come in the task's outputs, if those are its original's.
pub(super) fn descent_of(state: &OwnerState, seq: TaskSeq) -> Option<Descent> {
    state
        .twins
        .awaiting
        .get(&seq)
        .filter(|it| matches!(it.step, Step::Accepted | Step::Failing(..)))
        .map(|it| it.descent)
}

/// Whether the task is a twin that has lost no lender, and whose lender answers.
pub(super) fn is_undisturbed(state: &OwnerState, seq: TaskSeq) -> bool {
    let has_strayed = state.twins.all.get(&seq.first_output()).is_none_or(|twin| twin.has_strayed);
    !has_strayed
        && state.twins.awaiting.get(&seq).is_some_and(|it| !it.has_lost_lender && !it.is_lender_silent)
}

/// Whether the task is a twin whose original may read one of this owner's results, or one that this twin needs its lender for.
pub(super) fn needs_this_owner(state: &OwnerState, seq: TaskSeq) -> bool {
    let (Some(awaiting), Some(task)) = (state.twins.awaiting.get(&seq), state.tasks.get(seq)) else {
        return false;
    };
    let twinned: Set<_> = awaiting.twinned.iter().collect();
    let may_lead_here = |handle: &ResultId| {
        state
            .results
            .own(*handle)
            .is_some_and(|entry| !twinned.contains(&handle.seq) || entry.inner.is_some())
    };
    awaiting.needs_lender || task.handles().iter().any(may_lead_here)
}

fn awaiting(state: &mut OwnerState, seq: TaskSeq) -> &mut Awaiting {
    state.twins.awaiting.get_mut(&seq).expect("it is a twin in its first run")
}

fn with_families(state: &mut OwnerState, seq: TaskSeq) -> (&mut Awaiting, &mut Families) {
    let Twins { awaiting, families, .. } = &mut state.twins;
    (awaiting.get_mut(&seq).expect("it is a twin in its first run"), families)
}

pub(super) fn begin(state: &mut OwnerState, seq: TaskSeq, mut awaiting: Awaiting) {
    awaiting.is_retaining = !awaiting.is_told;
    awaiting.lent.iter().filter(|_| awaiting.is_retaining).for_each(|lent| state.results.retain(lent.twin));
    // If it comes to run, it may return handles too.
    state.tasks.run(seq).ancestry = Some(Arc::new(Ancestry { hands_over: true, ..Ancestry::default() }));
    awaiting.join_family(&mut state.twins.families);
    state.twins.awaiting.insert(seq, awaiting);
}

fn stop_retaining(OwnerState { twins, results, .. }: &mut OwnerState, seq: TaskSeq) {
    if let Some(awaiting) = twins.awaiting.get_mut(&seq)
        && std::mem::take(&mut awaiting.is_retaining)
    {
        awaiting.lent.iter().for_each(|lent| results.unretain(lent.twin));
    }
}

/// The originals that a pending twin waits for. There are none for any other result.
pub(super) fn originals_of(state: &OwnerState, twin: Seq) -> &[ResultId] {
    awaiting_of(state, twin)
        .and_then(|it| it.lent.iter().find(|lent| lent.twin == twin))
        .map_or(&[], |lent| &lent.originals)
}

/// What the task waits for in place of its inputs, if it is a twin that is not to run.
pub(in crate::owner) fn awaited_by(state: &OwnerState, seq: TaskSeq) -> Option<Vec<ResultId>> {
    let awaiting = seq.first_output().is_twin().then(|| state.twins.awaiting.get(&seq)).flatten()?;
    (!matches!(awaiting.step, Step::Strayed)).then(|| awaiting.originals())
}

/// Whether the twin is not getting its original's value.
pub(super) fn is_cut_off(state: &OwnerState, twin: Seq) -> bool {
    state.twins.all.get(&twin).is_some_and(|it| it.has_strayed)
        || awaiting_of(state, twin).is_some_and(|it| it.is_lender_silent)
}

/// Moves a waiting twin on. Returns false if the task is to run, as any other does.
pub(in crate::owner) fn take_over(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) -> bool {
    if !seq.first_output().is_twin() {
        return false;
    }
    let Some(Awaiting { step, .. }) = state.twins.awaiting.get(&seq) else { return false };
    match step {
        Step::Strayed => return false,
        Step::Idle => {}
        _ => return true,
    }
    if has_strayed_handle(state, seq) {
        stray(state, seq, services.cx.now);
        return false;
    }
    // A confined attempt spoils nothing, though the original may be running. Only if that cannot finish is the lender waited for.
    let task = state.tasks.task(seq);
    if rule::may_be_confined(task) && !is_stand_in(&task.template) && awaiting(state, seq).is_lender_silent {
        mark_strayed(state, seq);
        // The attempt may read a twin that cannot run confined, and that one waits for the family to end.
        leave_family(state, seq, GivingUp::All, services.cx.now);
        return false;
    }
    let asker = Asker::Task { owner: state.results.owner.process, task: seq };
    let (awaiting, families) = with_families(state, seq);
    awaiting.join_family(families);
    awaiting.step = Step::Locating;
    for lent in &mut awaiting.lent {
        lent.is_located = false;
        services.locator.ask(lent.originals[0], Need::Copy, asker, &mut services.cx);
    }
    if awaiting.lent.is_empty() {
        accept(state, seq, Vec::new(), services);
    }
    true
}

fn has_strayed_handle(state: &OwnerState, seq: TaskSeq) -> bool {
    let Awaiting { descent, twinned, .. } = &state.twins.awaiting[&seq];
    twinned
        .iter()
        .filter_map(|twin| state.twins.all.get(twin))
        .any(|it| it.has_strayed && it.parent == descent.parent)
}

/// Has the outputs that wait for these twins undone, and keeps later grafts from sharing them.
fn mark_strayed(state: &mut OwnerState, seq: TaskSeq) {
    stop_retaining(state, seq);
    for twin in state.tasks.task(seq).outputs(seq) {
        state.twins.withdraw(twin);
        state.twins.all.entry(twin).and_modify(|twin| twin.has_strayed = true);
        state.waiters.wake(twin);
    }
}

fn stray(state: &mut OwnerState, seq: TaskSeq, now: Time) {
    mark_strayed(state, seq);
    leave_family(state, seq, GivingUp::All, now);
    let awaiting = awaiting(state, seq);
    awaiting.given_up.extend(awaiting.originals());
    awaiting.lent.clear();
    awaiting.step = Step::Strayed;
}

/// An owner has answered for one of the task's handles. Returns the answer, unless that is for an original.
pub(in crate::owner) fn on_located(
    state: &mut OwnerState,
    seq: TaskSeq,
    result: ResultId,
    answer: Answer,
    services: &mut Services,
) -> Option<Answer> {
    let is_waiting = matches!(state.tasks.phase(seq), Some(Phase::Waiting { .. })) && !state.is_suspended();
    let Some(awaiting) = state.twins.awaiting.get_mut(&seq) else { return Some(answer) };
    let Some(lent) = awaiting.lent.iter_mut().find(|lent| lent.originals.first() == Some(&result)) else {
        return (!awaiting.given_up.contains(&result)).then_some(answer);
    };
    if !matches!(awaiting.step, Step::Locating) {
        return None;
    }
    let failure = match answer {
        // It asks again when it has been restarted.
        _ if !is_waiting => {
            awaiting.step = Step::Idle;
            return None;
        }
        Answer::Failed(failure) => failure,
        Answer::Refused(refusal) => refusal.into_failure(result),
        Answer::Finished | Answer::Inline(..) | Answer::Stored(_) => {
            (lent.is_located, awaiting.is_told, awaiting.is_lender_silent) = (true, true, false);
            if awaiting.lent.iter().all(|lent| lent.is_located) {
                awaiting.step = Step::AskingForValues;
                let (node, originals) = (result.owner.node, awaiting.originals());
                stop_retaining(state, seq);
                super::ask(
                    state,
                    seq,
                    |name| smallvec![(node, TwinMessage::AskValues(name, originals))],
                    services,
                );
            }
            return None;
        }
    };
    on_failed(state, seq, result, failure, services);
    None
}

fn on_failed(
    state: &mut OwnerState,
    seq: TaskSeq,
    original: ResultId,
    failure: Arc<Failure>,
    services: &mut Services,
) {
    let (has_recipe, may_pass) =
        (awaiting(state, seq).has_recipe, stalling::may_pass(&failure, &services.cx));
    let is_loss = matches!(failure.cause, Cause::OwnerLost | Cause::Freed);
    let is_lenders = is_loss && failure.result == original;
    // An original that has been given up, as when its parent's attempt overruns its time limit, has not failed either.
    let is_loss = is_loss || failure.cause == Cause::GivenUp;
    let awaiting = awaiting(state, seq);
    (awaiting.step, awaiting.is_lender_silent) = (Step::Idle, is_lenders && may_pass);
    if is_lenders && may_pass {
        state.tasks.task(seq).outputs(seq).for_each(|twin| state.waiters.wake(twin));
        if has_recipe {
            return state.twins.resting.push(seq);
        }
    } else if is_lenders && !awaiting.needs_lender && awaiting.lent.iter().all(|it| it.originals.len() > 1) {
        leave_family(state, seq, GivingUp::First, services.cx.now);
        let (awaiting, families) = with_families(state, seq);
        awaiting.given_up.extend(awaiting.lent.iter_mut().map(|lent| lent.originals.remove(0)));
        awaiting.has_lost_lender = true;
        awaiting.join_family(families);
        return state.runnable.push_back(seq);
    } else if !may_pass && (is_lenders || (has_recipe && (is_loss || awaiting.has_lost_lender))) {
        stray(state, seq, services.cx.now);
        if has_recipe {
            return state.runnable.push_back(seq);
        }
        // No task has failed. The output that it came in is probably about to be undone.
        state.tasks.run(seq).is_acknowledged = true;
    } else if !may_pass {
        unread::send_acknowledgements(awaiting.originals(), &mut services.cx);
        // The lender's own copy of another owner's exception has no handles inside, and is simply copied again.
        let is_lent =
            |it: &ResultId| it.owner == original.owner && it.seq.kind() != ResultKind::InputSnapshot;
        if let Some(exception) = failure.exception().filter(is_lent) {
            awaiting.step = Step::Failing(original, failure);
            let ended = Ended::alone(services.placement.new_attempt(), state.results.owner.task(seq));
            return grafting::begin_exception(state, ended, exception, services);
        }
    }
    inherited::on_located(state, seq, original, Answer::Failed(failure), services);
}

/// Fails the twin as its original has failed, with the exception's twin if that could be made.
pub(super) fn on_exception_grafted(
    state: &mut OwnerState,
    seq: TaskSeq,
    outcome: Result<Option<Seq>, Insecure>,
    services: &mut Services,
) {
    let step = std::mem::replace(&mut awaiting(state, seq).step, Step::Idle);
    let is_waiting = matches!(state.tasks.phase(seq), Some(Phase::Waiting { .. })) && !state.is_suspended();
    match (step, outcome) {
        (Step::Failing(_, mut failure), Ok(Some(twin))) if is_waiting => {
            if let Cause::Raised { exception, .. } = &mut Arc::make_mut(&mut failure).cause {
                *exception = Some(state.results.owner.result(twin));
            }
            if let Some(inner) = state.results.entry(twin).inner_mut() {
                inner.is_exception = true;
            }
            failing::inherit(state, seq, failure, services);
            grafting::end_wait(state, seq);
        }
        // Its error does not depend on the room, so it goes on borrowing the exception.
        (Step::Failing(original, failure), Ok(None) | Err(Insecure::NoRoomForTwin(_))) if is_waiting => {
            grafting::on_undone(state, seq);
            inherited::on_located(state, seq, original, Answer::Failed(failure), services);
        }
        _ => {
            grafting::on_undone(state, seq);
            state.twins.resting.push(seq);
        }
    }
}

pub(super) fn on_undone(state: &mut OwnerState, seq: TaskSeq) {
    if let Some(Awaiting { step: step @ Step::Accepted, .. }) = state.twins.awaiting.get_mut(&seq) {
        *step = Step::Idle;
    }
}

pub(super) fn disown(state: &mut OwnerState, seq: TaskSeq) {
    state.twins.awaiting.entry(seq).and_modify(|awaiting| awaiting.is_disowned = true);
}

/// Another output is to contain this twin, so it and its ancestors are wanted again.
pub(super) fn on_shared(state: &mut OwnerState, twin: Seq) {
    let mut frontier = vec![twin];
    while let Some(seq) = frontier.pop() {
        let Some(task) = state.results.task_of(seq) else { continue };
        if state.twins.awaiting.get_mut(&task).is_some_and(|it| std::mem::take(&mut it.is_disowned)) {
            let owner = state.results.owner;
            frontier.extend(
                state.tasks.task(task).handles().iter().filter(|it| it.owner == owner).map(|it| it.seq),
            );
        }
    }
}

/// Nothing holds one of the task's results any more.
pub(in crate::owner) fn on_released(state: &mut OwnerState, seq: TaskSeq, services: &mut Services) {
    if seq.first_output().is_twin()
        && state.twins.awaiting.get(&seq).is_some_and(|awaiting| awaiting.is_disowned)
        && !state.tasks.task(seq).outputs(seq).any(|result| state.results.is_held(result))
    {
        mark_strayed(state, seq);
        failing::give_up(state, seq, services);
    }
}

pub(super) fn on_run_ended(state: &mut OwnerState, seq: TaskSeq, end: &RunEnd, services: &mut Services) {
    let Some(has_accepted) = state.twins.awaiting.get(&seq).map(|it| matches!(it.step, Step::Accepted))
    else {
        return;
    };
    stop_retaining(state, seq);
    drop_question(state, seq, &mut services.cx);
    // If it has run beside a silent lender, the original may still be running.
    let has_overtaken = !has_accepted && awaiting(state, seq).is_lender_silent;
    leave_family(state, seq, if has_overtaken { GivingUp::All } else { GivingUp::None }, services.cx.now);
    let awaiting = state.twins.awaiting.remove(&seq).expect("it was just found");
    if let Some(made) = awaiting.made.filter(|_| has_accepted && matches!(end, RunEnd::Succeeded)) {
        // A step that has only its recipe adds to the time that its dependants would take to rebuild.
        let is_stored = awaiting.stored_on.is_some() || !awaiting.absent.is_empty();
        let node = awaiting.stored_on.unwrap_or(services.cx.me.node);
        replicas::on_made(state, seq, node, (is_stored, made.ran_us), services);
    }
    let asker = Asker::Task { owner: state.results.owner.process, task: seq };
    awaiting.given_up.iter().for_each(|&original| services.locator.withdraw(original, Need::Copy, asker));
    for original in awaiting.originals() {
        services.locator.withdraw(original, Need::Copy, asker);
    }
    // Every original is told, since a lender in the middle may be lost, and one that the twin has given up may still be running.
    if let &RunEnd::Failed(Stop::Cancel(how)) = end {
        let twins = state.tasks.task(seq).outputs(seq).filter_map(|twin| state.twins.all.get(&twin));
        for &original in twins.flat_map(|twin| &twin.originals) {
            services.cx.send(original.owner.node, Message::Cancel(original, how));
        }
    }
    if let Some(lender) = awaiting.lender() {
        families::end_if_over(state, (awaiting.descent.parent, lender), services);
    }
}
