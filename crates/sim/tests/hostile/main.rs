//! Nothing that comes over the network, or from a worker, may panic a node or a head, or make it spin.
//!
//! Each seed runs the simulator, and replays what each core was given. At many points a copy of the core
//! branches off, and is given the rest of that traffic with some of it mutated or invented. The
//! hostile values are derived from the messages' types, so a new message is attacked as soon as it exists.
//!
//! `HOSTILE_SEEDS=7..8` runs other seeds. With `HOSTILE_TRACE=1` too, it prints each input.

mod forger;
mod head;
mod node;
mod processes;
mod shell;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{LazyLock, Mutex};
use std::{env, thread};

use fastrand::Rng;
use tenure_core::Time;
use tenure_sim::{Plan, Recording, record};

const SEEDS: Range<u64> = 0..100;
const THREADS: usize = 4;
const BRANCHES_PER_RECORDING: usize = 12;
const MOST_STEPS_PER_BRANCH: usize = 200;

/// A core, with as much of a shell as it needs.
trait Target: Clone {
    type Input: Clone;

    /// Takes one recorded step. `None` is a poll.
    fn step(&mut self, now: Time, input: Option<Self::Input>);

    /// Called on a copy, before its first hostile input.
    fn branch_off(&mut self) {}

    /// Passes over a recorded step, because a hostile input takes its place.
    fn skip(&mut self, now: Time, input: Option<Self::Input>);

    fn inject(&mut self, hostile: Self::Input);

    /// The recorded input, changed. `None` unless it came over the network or from a worker.
    fn mutate(&mut self, input: &Self::Input) -> Option<Self::Input>;

    fn invent(&mut self) -> Option<Self::Input>;

    /// Lets time pass and everything end, since bad state often does its harm only later.
    fn wind_down(&mut self);

    fn rng(&mut self) -> &mut Rng;
}

/// The first seed and the message of each panic, by its place in the source.
static PANICS: Mutex<BTreeMap<String, (u64, String)>> = Mutex::new(BTreeMap::new());
static HOSTILE_INPUTS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The seed of the branch that this thread is in.
    static BRANCH: RefCell<Option<u64>> = const { RefCell::new(None) };
}

#[test]
fn no_message_panics_a_node_or_a_head() {
    let seeds = env::var("HOSTILE_SEEDS").map_or(SEEDS, |range| {
        let (start, end) = range.split_once("..").expect("HOSTILE_SEEDS is a range, such as 0..100");
        start.parse().unwrap()..end.parse().unwrap()
    });
    collect_panics_of_branches();
    let unstarted = Mutex::new(seeds.clone());
    let next_seed = || unstarted.lock().unwrap().next();
    thread::scope(|scope| {
        (0..THREADS).for_each(|_| drop(scope.spawn(|| std::iter::from_fn(next_seed).for_each(attack_seed))))
    });

    let panics = std::mem::take(&mut *PANICS.lock().unwrap());
    panics.iter().for_each(|(place, (seed, message))| println!("{place}: seed {seed}: {message:.200}"));
    println!("seeds {seeds:?}: {HOSTILE_INPUTS:?} hostile inputs, {} distinct panics", panics.len());
    assert!(
        panics.is_empty(),
        "bound the field in `wire/limits.rs`, or refuse it in `node/admission.rs` or `node/vetting.rs`"
    );
}

/// One run then lists every distinct panic, rather than stopping at the first.
fn collect_panics_of_branches() {
    let usual_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        let Some(seed) = BRANCH.with_borrow(|seed| *seed) else { return usual_hook(info) };
        if is_traced() {
            usual_hook(info);
        }
        let payload = info.payload();
        let message =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        let place = info.location().map(ToString::to_string).unwrap_or_default();
        PANICS.lock().unwrap().entry(place).or_insert((seed, message.unwrap_or_default().into()));
    }));
}

fn attack_seed(seed: u64) {
    let mut plan = Plan::from_seed(seed);
    // The limit on polls in a row is for a real node, which takes many steps in each.
    plan.pace.steps_per_poll = tenure_core::work::STEPS_PER_POLL;
    let recordings = record(&plan);
    for Recording { start, steps } in recordings.nodes.into_values() {
        attack(node::NodeTarget::new(start, seed), &steps, seed);
    }
    for Recording { start, steps } in recordings.heads {
        attack(head::HeadTarget::new(start, seed), &steps, seed);
    }
}

fn attack<T: Target>(mut target: T, steps: &[(Time, Option<T::Input>)], seed: u64) {
    // Most polls are of an idle core, so branches start at events.
    let events = (0..steps.len()).filter(|&index| steps[index].1.is_some());
    let mut starts = target.rng().choose_multiple(events, BRANCHES_PER_RECORDING);
    starts.sort_unstable();
    let mut taken = 0;
    for start in starts {
        steps[taken..start].iter().for_each(|(now, input)| target.step(*now, input.clone()));
        taken = start;
        let mut branch = target.clone();
        *branch.rng() = target.rng().fork();
        branch.branch_off();
        trace(format_args!("a branch starts"));
        BRANCH.set(Some(seed));
        let _ = panic::catch_unwind(AssertUnwindSafe(|| run_branch(branch, &steps[start..])));
        BRANCH.set(None);
    }
}

fn run_branch<T: Target>(mut target: T, steps: &[(Time, Option<T::Input>)]) {
    // Rare attacks leave more of the recording in force, and frequent ones combine.
    let percent = target.rng().choice([3, 10, 50, 100]).unwrap();
    for (now, input) in steps.iter().take(target.rng().usize(1..=MOST_STEPS_PER_BRANCH)) {
        let is_hostile = target.rng().u8(..100) < percent;
        if let Some(mutant) =
            input.as_ref().filter(|_| is_hostile && target.rng().u8(..4) > 0).and_then(|it| target.mutate(it))
        {
            target.skip(*now, input.clone());
            inject(&mut target, mutant);
            continue;
        }
        target.step(*now, input.clone());
        if is_hostile && let Some(invention) = target.invent() {
            inject(&mut target, invention);
        }
    }
    target.wind_down();
}

fn inject<T: Target>(target: &mut T, hostile: T::Input) {
    HOSTILE_INPUTS.fetch_add(1, Ordering::Relaxed);
    target.inject(hostile);
}

fn is_traced() -> bool {
    static IS_TRACED: LazyLock<bool> = LazyLock::new(|| env::var_os("HOSTILE_TRACE").is_some());
    *IS_TRACED
}

fn trace(what: impl Debug) {
    if is_traced() {
        println!("{:.1500}", format!("{what:?}"));
    }
}
