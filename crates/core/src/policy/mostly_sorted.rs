//! A priority queue for items that mostly arrive in the order in which they should leave.
//!
//! Tasks do that. In a binary heap each would sink through every level on its way out, with a cache miss at each once
//! the backlog is large. So those that arrive in order wait in a plain queue, and only the rest go to a heap.

use std::collections::{BinaryHeap, VecDeque};

/// The greatest item leaves first.
#[derive(Clone, Debug)]
pub(super) struct MostlySorted<T> {
    /// The greatest is at the front.
    in_order: VecDeque<T>,
    out_of_order: BinaryHeap<T>,
}

impl<T: Ord> Default for MostlySorted<T> {
    fn default() -> Self {
        Self { in_order: VecDeque::new(), out_of_order: BinaryHeap::new() }
    }
}

impl<T: Ord> MostlySorted<T> {
    pub fn push(&mut self, item: T) {
        if self.in_order.back().is_none_or(|last| *last >= item) {
            self.in_order.push_back(item);
        } else {
            self.out_of_order.push(item);
        }
    }

    pub fn peek(&self) -> Option<&T> {
        self.in_order.front().max(self.out_of_order.peek())
    }

    pub fn pop(&mut self) -> Option<T> {
        if self.in_order.front() > self.out_of_order.peek() {
            self.in_order.pop_front()
        } else {
            self.out_of_order.pop()
        }
    }

    pub fn retain(&mut self, mut is_wanted: impl FnMut(&T) -> bool) {
        self.in_order.retain(&mut is_wanted);
        self.out_of_order.retain(is_wanted);
    }

    /// In no particular order.
    pub fn into_vec(self) -> Vec<T> {
        self.in_order.into_iter().chain(self.out_of_order).collect()
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.in_order.iter().chain(&self.out_of_order)
    }

    pub fn len(&self) -> usize {
        self.in_order.len() + self.out_of_order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_leave_as_they_would_leave_a_heap() {
        let (mut queue, mut heap) = (MostlySorted::default(), BinaryHeap::new());
        for step in 0..1000_u32 {
            let item = if step % 7 == 0 { step * 31 % 1000 } else { 1000 - step };
            queue.push(item);
            heap.push(item);
            if step % 3 == 0 {
                assert_eq!((queue.peek().copied(), queue.pop()), (heap.peek().copied(), heap.pop()));
            }
        }
        assert!(std::iter::from_fn(|| queue.pop()).eq(std::iter::from_fn(|| heap.pop())));
    }
}
