//! Trees and chains of long tasks that write files, under silences that outlast a lease.
//!
//! In the other random plans most tasks are short or have asked for backups, so few attempts could overlap.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::Resources;

use super::{Contents, Fault, Folder, Manner, NodePlan, Pace, Pick, Place, Plan, Step, Task};

const SPAN: Duration = Duration::from_secs(60);

impl Plan {
    pub fn with_writers(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let mut nodes: Vec<_> = (0..rng.usize(3..=6)).map(|_| node(rng.u64(1..=4))).collect();
        nodes[0] = NodePlan { driver: Some(driver(rng).into()), ..node(u64::from(rng.u8(..5) == 0)) };
        let mut faults = Vec::new();
        for _ in 0..rng.usize(1..=5) {
            let at = any_span(rng, SPAN);
            faults.extend(fault(rng, nodes.len()).into_iter().map(|fault| (at, fault)));
        }
        let pace = Pace {
            steps_per_poll: [1, 3, Pace::default().steps_per_poll][rng.usize(..3)],
            ..Pace::default()
        };
        let ambush = if rng.bool() { SPAN / 20 } else { Duration::ZERO };
        Self { pace, seed: rng.u64(..), nodes, faults, ambush, accounts: Default::default() }
    }
}

fn node(cpus: u64) -> NodePlan {
    NodePlan {
        starts_after: Duration::ZERO,
        resources: Resources::cpus(cpus),
        store_bytes: 1 << 30,
        disk_bytes: u64::MAX,
        recipe_budget_bytes: 1 << 40,
        platform: Default::default(),
        is_spot: false,
        driver: None,
    }
}

/// Short spans are as likely as long ones.
fn any_span(rng: &mut Rng, longest: Duration) -> Duration {
    longest.mul_f64(rng.f64()) / [1, 1, 10, 100][rng.usize(..4)]
}

fn driver(rng: &mut Rng) -> Vec<Step> {
    let (roots, depth) = (rng.usize(1..=6), rng.u32(..=3));
    let mut steps = submit(rng, roots, depth);
    // The second read is of a handle inside the value, if there is one.
    steps.extend((0..roots).flat_map(|root| [Pick::At(root), Pick::Recent(0)]).map(|it| Step::Get(vec![it])));
    steps
}

/// Some of the tasks read the one before.
fn submit(rng: &mut Rng, count: usize, depth: u32) -> Vec<Step> {
    let submit = |_| Step::Submit {
        inputs: Vec::from_iter((rng.u8(..4) == 0).then_some(Pick::Recent(0))),
        task: Arc::new(task(rng, depth)),
        carried: Vec::new(),
    };
    (0..count).map(submit).collect()
}

fn task(rng: &mut Rng, depth: u32) -> Task {
    let children = if depth == 0 { 0 } else { rng.usize(..=2) };
    let (mut steps, mut inner) = (submit(rng, children, depth.saturating_sub(1)), Vec::new());
    if rng.u8(..4) == 0 {
        inner.extend((0..children).map(Pick::At));
    } else {
        steps.extend(
            (0..children).flat_map(|it| [Pick::At(it), Pick::Recent(0)]).map(|it| Step::Get(vec![it])),
        );
    }
    let longest = if children == 0 { 2 * SPAN / 3 } else { SPAN / 6 };
    let extras = [
        Some(Step::Sleep(any_span(rng, longest))),
        rng.bool().then_some(Step::WriteFile),
        (rng.u8(..20) == 0).then_some(Step::Crash { runs: 1 }),
    ];
    for step in extras.into_iter().flatten() {
        steps.insert(rng.usize(..=steps.len()), step);
    }
    let size = if rng.bool() { 16 } else { 200_000 };
    Task { spread: rng.bool(), max_retries: None, ..Task::new(steps, vec![Contents { size, inner }]) }
}

fn fault(rng: &mut Rng, nodes: usize) -> Vec<Fault> {
    let (slot, span) = (rng.usize(1..nodes), SPAN.mul_f64(rng.f64()) / rng.u32(1..=4));
    let manner = if rng.bool() { Manner::Plain } else { Manner::Silent };
    let cut = |from, to| Fault::Cut { from: Some(from), to: Some(to), span };
    match rng.u8(..9) {
        0 => vec![Fault::CrashWorker(slot)],
        1 | 2 => vec![Fault::CrashNode { slot, manner, restart_after: span }],
        3 | 4 => vec![Fault::Pause(Place::Node(rng.usize(..nodes)), span)],
        5 => vec![Fault::CrashHead { manner, restart_after: 2 * span, folder: Folder::Current }],
        6 => vec![cut(Place::Node(slot), Place::Node(rng.usize(..slot)))],
        _ => {
            let places = (0..nodes).map(Place::Node).chain([Place::Head]);
            let (near, far): (Vec<_>, Vec<_>) = places.partition(|_| rng.u8(..3) == 0);
            near.iter().flat_map(|&a| far.iter().flat_map(move |&b| [cut(a, b), cut(b, a)])).collect()
        }
    }
}
