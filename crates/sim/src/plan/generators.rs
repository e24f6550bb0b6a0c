//! Turns some of a random plan's tasks into generators, whose items then take the place of their outputs.
//!
//! A stream with backpressure is read and closed at once, so that no program waits for a generator that waits for it.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::StreamOptions;

use super::random::{one_of, up_to};
use super::{Contents, Pick, Plan, Program, Step, Task};

const LATEST: Pick = Pick::Recent(0);

impl Plan {
    /// The same cluster and faults as the seed's own plan. One in four has doubted values.
    pub fn with_generators(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        let plan = if rng.u8(..4) == 0 { Self::with_doubts(seed) } else { Self::from_seed(seed) };
        Self::add_generators(plan, rng)
    }

    pub(super) fn add_generators(mut plan: Self, rng: &mut Rng) -> Self {
        let share = one_of(rng, &[0.1, 0.3, 0.7]);
        for program in plan.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            *program = rewrite(rng, program, share);
        }
        plan
    }
}

fn rewrite(rng: &mut Rng, program: &[Step], share: f32) -> Program {
    let (mut steps, mut unread) = (Vec::new(), 0);
    for step in program {
        match step.clone() {
            Step::Fork(picks, program) => steps.push(Step::Fork(picks, rewrite(rng, &program, share))),
            Step::Submit { task, inputs, carried } => {
                let task = Task { steps: rewrite(rng, &task.steps, share), ..Task::clone(&task) };
                let task = Arc::new(if rng.f32() < share { generator(rng, task) } else { task });
                steps.push(Step::Submit { task: task.clone(), inputs, carried });
                if let Some(stream) = task.stream {
                    // One more than its items, which finds its end.
                    unread = task.outputs.len();
                    if stream.backpressure.is_some() || rng.bool() {
                        steps.extend(consume(rng, std::mem::take(&mut unread)));
                    }
                }
            }
            step => steps.push(step),
        }
        let taken = rng.usize(..=unread);
        steps.extend(vec![Step::Next; taken]);
        unread -= taken;
    }
    steps.into()
}

fn generator(rng: &mut Rng, task: Task) -> Task {
    let (items, pause) = (one_of(rng, &[0, 1, 2, 3, 5, 9]), one_of(rng, &[0, 0, 10, 400]));
    let mut steps = task.steps.to_vec();
    for _ in 0..items {
        let place = rng.usize(..=steps.len());
        steps.splice(place..place, [Step::Yield, Step::Sleep(up_to(rng, Duration::from_millis(pause)))]);
    }
    let completion = Contents { size: 8, inner: Vec::new() };
    let outputs = [completion].into_iter().chain(task.outputs.iter().cycle().take(items).cloned()).collect();
    let backpressure = NonZeroU32::new(one_of(rng, &[0, 0, 1, 3])).filter(|_| task.needs.named.is_empty());
    Task { steps: steps.into(), outputs, stream: Some(StreamOptions { backpressure }), ..task }
}

/// Takes all the items or only some, and reads some of those, itself or through a task.
fn consume(rng: &mut Rng, most: usize) -> Vec<Step> {
    let mut steps = Vec::new();
    for _ in 0..if rng.u8(..4) == 0 { rng.usize(..most) } else { most } {
        steps.push(Step::Next);
        match rng.u8(..6) {
            0 => steps.extend([Step::Get(vec![LATEST]), Step::DropViews]),
            1 => steps.push(Step::Sleep(up_to(rng, Duration::from_millis(500)))),
            2 => {
                let task = Arc::new(Task::new([], vec![Contents { size: 2_000, inner: Vec::new() }]));
                steps.push(Step::Submit { task, inputs: vec![LATEST], carried: Vec::new() });
                steps.push(Step::Drop(Pick::Recent(1)));
                steps.extend(rng.bool().then(|| Step::Get(vec![LATEST])));
            }
            _ => {}
        }
    }
    steps.push(Step::Close);
    steps
}
