//! How often a job has lately lost a node that had some of its values.

use crate::Time;

/// A loss, and a time without one, count for less by a factor of e after this long.
const MEMORY_S: f64 = 600.0;

/// A young job is taken to have run for this long, or its first loss would give any rate at all.
const LEAST_OBSERVED_S: f64 = 10.0;

/// A lower rate counts as none. It is about one loss of each node in a week.
const NEGLIGIBLE_PER_S: f64 = 2e-6;

#[derive(Clone, Debug, Default)]
pub(crate) struct LossRate {
    first_value: Option<Time>,
    /// The sum of the lost shares of the job's nodes, as of the last loss.
    lost: Option<(f64, Time)>,
}

impl LossRate {
    pub fn on_stored(&mut self, now: Time) {
        self.first_value.get_or_insert(now);
    }

    /// One of this many nodes has been lost.
    pub fn on_loss(&mut self, nodes: usize, now: Time) {
        self.lost = Some((self.lost_share(now) + 1.0 / nodes.max(1) as f64, now));
    }

    /// The chance that a given node is lost in the next second.
    pub fn per_second(&self, now: Time) -> Option<f64> {
        self.lost?;
        let observed_s = MEMORY_S * (1.0 - weight(self.first_value?, now));
        Some(self.lost_share(now) / observed_s.max(LEAST_OBSERVED_S)).filter(|&it| it >= NEGLIGIBLE_PER_S)
    }

    fn lost_share(&self, now: Time) -> f64 {
        self.lost.map_or(0.0, |(share, at)| share * weight(at, now))
    }
}

fn weight(then: Time, now: Time) -> f64 {
    (-(now - then).as_secs_f64() / MEMORY_S).exp()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at_ms;

    #[test]
    fn the_rate_follows_steady_losses_and_is_forgotten_after_them() {
        let mut rate = LossRate::default();
        rate.on_stored(at_ms(0));
        assert_eq!(rate.per_second(at_ms(60_000)), None);
        (1..=60).for_each(|minute| rate.on_loss(100, at_ms(60_000 * minute)));
        let each_minute = 60.0 * rate.per_second(at_ms(3_600_000)).unwrap();
        assert!((0.009..0.011).contains(&each_minute), "{each_minute}");
        assert_eq!(rate.per_second(at_ms(2 * 3_600_000)), None);
    }
}
