//! Weighted max-min fair shares: no job gets more than it asks for, and the rest divide what is left by weight.

use std::collections::BTreeMap;

use crate::JobTerms;

#[derive(Clone, Copy, Debug)]
pub(super) struct Ask {
    pub demand: u64,
    /// At least 1.
    pub weight: u64,
}

/// One share for each ask, in the same order.
pub(super) fn fair_shares(capacity: u64, asks: &[Ask]) -> Vec<u64> {
    let per_weight = |one: usize, other: usize| u128::from(asks[one].demand) * u128::from(asks[other].weight);
    let mut order: Vec<_> = (0..asks.len()).collect();
    order.sort_by(|&one, &other| per_weight(one, other).cmp(&per_weight(other, one)));

    let mut shares = vec![0; asks.len()];
    let mut left = u128::from(capacity);
    let mut weights: u128 = asks.iter().map(|ask| u128::from(ask.weight)).sum();
    for index in order {
        let Ask { demand, weight } = asks[index];
        shares[index] = demand.min((left * u128::from(weight) / weights) as u64);
        left -= u128::from(shares[index]);
        weights -= u128::from(weight);
    }
    shares
}

/// The same, but no job gets less than its floor, which it has whatever is decided.
pub(super) fn fair_shares_above(floors: &[u64], mut capacity: u64, asks: &[Ask]) -> Vec<u64> {
    let (mut asks, mut fixed) = (asks.to_vec(), vec![0; asks.len()]);
    loop {
        let shares = fair_shares(capacity, &asks);
        let below: Vec<_> = (0..asks.len()).filter(|&job| shares[job] + fixed[job] < floors[job]).collect();
        if below.is_empty() {
            return shares.into_iter().zip(fixed).map(|(share, fixed)| share + fixed).collect();
        }
        for job in below {
            (fixed[job], asks[job].demand) = (floors[job], 0);
            capacity = capacity.saturating_sub(floors[job]);
        }
    }
}

/// The same in two steps: between the accounts by their shares, and then between each account's jobs by their weights.
pub(super) fn shares_by_account(
    floors: &[u64],
    capacity: u64,
    asks: &[Ask],
    terms: &[&JobTerms],
) -> Vec<u64> {
    let accounts = by_account(terms);
    if accounts.len() == 1 {
        return fair_shares_above(floors, capacity, asks);
    }
    let totals = accounts.iter().map(|jobs| {
        let demand = jobs.iter().map(|&job| asks[job].demand.max(floors[job])).sum();
        (pick(floors, jobs).iter().sum::<u64>(), Ask { demand, weight: terms[jobs[0]].share })
    });
    let (total_floors, totals): (Vec<_>, Vec<_>) = totals.unzip();
    let mut shares = vec![0; asks.len()];
    for (jobs, total) in accounts.iter().zip(fair_shares_above(&total_floors, capacity, &totals)) {
        let within = fair_shares_above(&pick(floors, jobs), total, &pick(asks, jobs));
        jobs.iter().zip(within).for_each(|(&job, share)| shares[job] = share);
    }
    shares
}

/// The asks, cut down so that no account asks for more than its cap.
pub(super) fn capped(asks: &[Ask], terms: &[&JobTerms]) -> Vec<Ask> {
    let mut capped = asks.to_vec();
    for jobs in by_account(terms) {
        let within = terms[jobs[0]].cap.into_iter().flat_map(|cap| fair_shares(cap, &pick(asks, &jobs)));
        jobs.iter().zip(within).for_each(|(&job, share)| capped[job].demand = share);
    }
    capped
}

/// The indexes of each account's jobs.
fn by_account(terms: &[&JobTerms]) -> Vec<Vec<usize>> {
    let mut accounts = BTreeMap::<_, Vec<_>>::new();
    terms.iter().enumerate().for_each(|(job, it)| accounts.entry(&it.account).or_default().push(job));
    accounts.into_values().collect()
}

fn pick<T: Copy>(all: &[T], indexes: &[usize]) -> Vec<T> {
    indexes.iter().map(|&index| all[index]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asks<const JOBS: usize>(asks: [(u64, u64); JOBS]) -> [Ask; JOBS] {
        asks.map(|(demand, weight)| Ask { demand, weight })
    }

    #[test]
    fn nobody_gets_more_than_it_asks_for() {
        assert_eq!(fair_shares(100, &asks([(10, 1), (20, 5)])), [10, 20]);
    }

    #[test]
    fn what_a_modest_job_leaves_is_divided_by_weight() {
        assert_eq!(fair_shares(100, &asks([(500, 1), (10, 1), (500, 2)])), [30, 10, 60]);
    }

    #[test]
    fn an_account_gets_no_more_for_having_more_jobs_or_heavier_ones() {
        let [many, one] = ["many", "one"].map(|it| JobTerms { account: it.into(), ..JobTerms::default() });
        let asks = asks([(500, 1_000), (500, 4_000), (500, 1)]);
        assert_eq!(shares_by_account(&[0; 3], 100, &asks, &[&many, &many, &one]), [10, 40, 50]);
        assert_eq!(shares_by_account(&[70, 0, 0], 100, &asks, &[&many, &many, &one]), [70, 0, 30]);
    }

    #[test]
    fn what_one_job_cannot_give_up_is_taken_evenly_from_the_others() {
        assert_eq!(fair_shares_above(&[70, 20, 0, 0], 100, &asks([(500, 1); 4])), [70, 20, 5, 5]);
    }
}
