//! Which tasks are at the end of a chain so long that it should start before the work that was submitted earlier.
//!
//! A long chain uses one CPU, so if it starts last, the job ends with all the others idle. But order of submission is what
//! keeps a job's memory small, so only a chain that is far longer than the job's others goes ahead. The tasks that read
//! its values go with it, or those values would pile up.

const OUTLIER_FACTOR: u64 = 4;

/// A task's *length* counts it and the unfinished tasks that it waits for, one upon another, when it is submitted.
#[derive(Clone, Debug, Default)]
pub(crate) struct ChainLengths {
    pending: u64,
    total: u64,
}

impl ChainLengths {
    /// Counts a pending task. Returns whether its chain should go first.
    pub fn add(&mut self, length: u16) -> bool {
        self.pending += 1;
        self.total += u64::from(length);
        u64::from(length) * self.pending >= OUTLIER_FACTOR * self.total
    }

    pub fn remove(&mut self, length: u16) {
        self.pending -= 1;
        self.total -= u64::from(length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_goes_first_only_among_far_shorter_ones() {
        let ends_an_outlier = |others: u16| {
            let mut lengths = ChainLengths::default();
            (0..1000).flat_map(|_| 1..=others).for_each(|length| _ = lengths.add(length));
            (1..=50).map(|length| lengths.add(length)).last()
        };
        assert_eq!([1, 5, 30].map(ends_an_outlier), [true, true, false].map(Some));
    }
}
