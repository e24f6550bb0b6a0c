//! Makes the nodes of any kind of plan set a beat on their links, which real ones do only in a large and busy cluster.

use std::time::Duration;

use fastrand::Rng;
use tenure_core::BeatRule;

use super::Plan;
use super::random::one_of;

impl Plan {
    /// The seed's plan of one of the other kinds, in which a few messages make a node busy.
    pub fn with_beats(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0xbea7);
        let kinds: [fn(u64) -> Self; 12] = [
            Self::from_seed,
            Self::with_doubts,
            Self::with_small_drivers,
            Self::with_writers,
            Self::with_fallbacks,
            Self::with_accounts,
            Self::with_generators,
            Self::with_actors,
            Self::with_dormant_tasks,
            Self::with_twins,
            Self::with_stretches,
            Self::mixed,
        ];
        let mut plan = one_of(rng, &kinds)(seed);
        plan.pace.beat_rule = BeatRule {
            period: Duration::from_millis(one_of(rng, &[200, 2_000])),
            busy_count: one_of(rng, &[1, 1, 4, 20]),
            per_link: Duration::from_millis(one_of(rng, &[10, 100, 100])),
            longest_pause: Duration::from_millis(one_of(rng, &[5, 200])),
        };
        plan
    }
}
