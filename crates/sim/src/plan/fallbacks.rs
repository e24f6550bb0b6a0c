//! Writers that catch every error, and then publish a file.

use std::sync::Arc;

use super::{Plan, Step, Task};

impl Plan {
    pub fn with_fallbacks(seed: u64) -> Self {
        let mut plan = Self::with_writers(seed);
        for program in plan.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            *program = program.iter().map(with_careful_task).collect();
        }
        plan
    }
}

fn with_careful_task(step: &Step) -> Step {
    let Step::Submit { task, inputs, carried } = step else { return step.clone() };
    let steps =
        [Step::Catch].into_iter().chain(task.steps.iter().map(with_careful_task)).chain([Step::Output]);
    let task = Arc::new(Task { steps: steps.collect(), ..Task::clone(task) });
    Step::Submit { task, inputs: inputs.clone(), carried: carried.clone() }
}
