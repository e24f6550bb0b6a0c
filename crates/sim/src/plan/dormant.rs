//! Has a random plan's drivers submit stretches of their tasks dormant, as a script does that resumes a saved run.

use fastrand::Rng;

use super::random::one_of;
use super::{Plan, Step};

impl Plan {
    /// The same cluster, faults and tasks as the seed's own plan.
    pub fn with_dormant_tasks(seed: u64) -> Self {
        Self::add_dormant_tasks(Self::from_seed(seed), &mut Rng::with_seed(!seed))
    }

    pub(super) fn add_dormant_tasks(mut plan: Self, rng: &mut Rng) -> Self {
        let longest = one_of(rng, &[3, 8, 20]);
        for program in plan.nodes.iter_mut().filter_map(|node| node.driver.as_mut()) {
            let (mut steps, mut rest) = (Vec::new(), &program[..]);
            while !rest.is_empty() {
                let (stretch, later) = rest.split_at(rng.usize(1..=longest.min(rest.len())));
                let end =
                    if rng.u8(..3) == 0 { Step::Wake } else { Step::Replace { every: rng.usize(1..3) } };
                let is_dormant = rng.u8(..4) > 0;
                steps.extend(is_dormant.then_some(Step::BeginDormant));
                steps.extend_from_slice(stretch);
                steps.extend(is_dormant.then_some(end));
                rest = later;
            }
            *program = steps.into();
        }
        plan
    }
}
