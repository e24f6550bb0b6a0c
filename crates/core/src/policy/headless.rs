//! How fast a job may take more nodes while there is no head to allocate them.
//!
//! The job cannot know which nodes are idle, so it tries some, as TCP's slow start tries the network. If they were
//! idle it tries twice as many. If any was busy it backs off, because in a full fleet every job is doing the same.

use std::time::Duration;

use crate::Time;

const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
const FIRST_TRY: usize = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct SlowStart {
    due: Time,
    pause: Duration,
    /// How many borrowed nodes the job would have, if it had kept all that it tried.
    expected: usize,
}

impl SlowStart {
    /// How many more nodes to try now, given how many the job has borrowed and kept.
    pub fn nodes_to_try(&mut self, borrowed: usize, now: Time) -> usize {
        if now < self.due {
            return 0;
        }
        let has_lost_some = borrowed < self.expected;
        self.pause = if has_lost_some { LONGEST_PAUSE.min(2 * self.pause) } else { SHORTEST_PAUSE };
        self.due = now + self.pause;
        if has_lost_some { 1 } else { borrowed.max(FIRST_TRY) }
    }

    pub fn note_borrowed(&mut self, borrowed: usize) {
        self.expected = borrowed;
    }
}
