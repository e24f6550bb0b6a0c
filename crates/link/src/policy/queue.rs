//! Limits how many dials one process makes at once, and how fast.
//!
//! A dial takes a slot, and keeps it for a shortest and a longest time. The first bounds the rate. The second bounds
//! how long dials that hang can delay the others.
//!
//! A machine may take a slot only while it has fewer than are free (the dynamic threshold of a switch's shared buffer).
//! So dead machines never take them all, however many nodes each had.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Each has slots of its own, so no number of retries delays a first dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// There is no connection to the peer, and no dial to it has failed lately.
    First,
    Retry,
}

#[derive(Clone, Copy)]
struct Limits {
    slots: usize,
    shortest_hold: Duration,
    longest_hold: Duration,
}

impl Limits {
    const fn new(slots: usize, shortest_hold_ms: u64, longest_hold_ms: u64) -> Self {
        let shortest_hold = Duration::from_millis(shortest_hold_ms);
        Self { slots, shortest_hold, longest_hold: Duration::from_millis(longest_hold_ms) }
    }

    fn of(priority: Priority, is_congested: bool) -> Self {
        match priority {
            // Enough for a new job to reach 2,000 nodes in a third of a second.
            Priority::First => Self::new(64, 10, 500),
            Priority::Retry if is_congested => Self::new(4, 1000, 2000),
            Priority::Retry => Self::new(64, 100, 2000),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    priority: Priority,
    number: u64,
}

/// `Waiter` is whatever the caller needs to start a dial when its turn comes.
pub struct DialQueue<Waiter> {
    classes: [Class<Waiter>; 2],
    next_number: u64,
}

struct Class<Waiter> {
    /// By ticket number, which is the order of arrival.
    waiting: BTreeMap<u64, Waiting<Waiter>>,
    slots: Vec<Slot>,
    slots_by_host: FxHashMap<IpAddr, usize>,
}

struct Waiting<Waiter> {
    host: IpAddr,
    since: Instant,
    waiter: Waiter,
}

struct Slot {
    number: u64,
    host: IpAddr,
    held_until: Instant,
    free_at: Instant,
}

impl<Waiter> Default for DialQueue<Waiter> {
    fn default() -> Self {
        let class =
            || Class { waiting: BTreeMap::new(), slots: Vec::new(), slots_by_host: FxHashMap::default() };
        Self { classes: [class(), class()], next_number: 0 }
    }
}

impl<Waiter> DialQueue<Waiter> {
    pub fn push(&mut self, host: IpAddr, priority: Priority, waiter: Waiter, now: Instant) -> Ticket {
        self.next_number += 1;
        self.classes[priority as usize]
            .waiting
            .insert(self.next_number, Waiting { host, since: now, waiter });
        Ticket { priority, number: self.next_number }
    }

    /// The next dial whose turn has come.
    pub fn pop(&mut self, is_congested: bool, now: Instant) -> Option<Waiter> {
        [Priority::First, Priority::Retry]
            .into_iter()
            .find_map(|priority| self.classes[priority as usize].pop(Limits::of(priority, is_congested), now))
    }

    /// The dial has ended, or is no longer wanted.
    pub fn remove(&mut self, Ticket { priority, number }: Ticket) {
        let class = &mut self.classes[priority as usize];
        class.waiting.remove(&number);
        if let Some(slot) = class.slots.iter_mut().find(|slot| slot.number == number) {
            slot.free_at = slot.held_until;
        }
    }

    /// When to call [`pop`](Self::pop) again, unless something else happens first.
    pub fn deadline(&self) -> Option<Instant> {
        let backed_up = self.classes.iter().filter(|class| !class.waiting.is_empty());
        backed_up.flat_map(|class| &class.slots).map(|slot| slot.free_at).min()
    }

    /// Since when the oldest first dial has been waiting. Its peer has not been asked yet, so it is not silent.
    pub fn delayed_since(&self) -> Option<Instant> {
        self.classes[Priority::First as usize].waiting.values().next().map(|waiting| waiting.since)
    }
}

impl<Waiter> Class<Waiter> {
    fn pop(&mut self, limits: Limits, now: Instant) -> Option<Waiter> {
        for Slot { host, .. } in self.slots.extract_if(.., |slot| slot.free_at <= now) {
            match self.slots_by_host.get_mut(&host) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.slots_by_host.remove(&host)),
            }
        }
        let free = limits.slots.checked_sub(self.slots.len()).filter(|&free| free > 0)?;
        let taken_by = |host| self.slots_by_host.get(&host).copied().unwrap_or(0);
        let (&number, _) = self.waiting.iter().find(|(_, waiting)| taken_by(waiting.host) < free)?;
        let Waiting { host, waiter, .. } = self.waiting.remove(&number)?;
        let (held_until, free_at) = (now + limits.shortest_hold, now + limits.longest_hold);
        self.slots.push(Slot { number, host, held_until, free_at });
        *self.slots_by_host.entry(host).or_default() += 1;
        Some(waiter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(number: u8) -> IpAddr {
        [10, 0, 0, number].into()
    }

    fn pop_all<Waiter>(queue: &mut DialQueue<Waiter>, now: Instant) -> Vec<Waiter> {
        std::iter::from_fn(|| queue.pop(false, now)).collect()
    }

    #[test]
    fn dials_to_dead_machines_leave_room_for_a_live_one() {
        for priority in [Priority::First, Priority::Retry] {
            let (mut queue, now) = (DialQueue::default(), Instant::now());
            for node in 0..200 {
                queue.push(host(node % 5), priority, "dead", now);
            }
            assert!(pop_all(&mut queue, now).len() < 64);
            queue.push(host(9), priority, "live", now);
            assert_eq!(pop_all(&mut queue, now), ["live"]);
        }
    }

    #[test]
    fn a_slot_is_held_for_the_shortest_time_at_least_and_the_longest_at_most() {
        let Limits { slots, shortest_hold, longest_hold } = Limits::of(Priority::First, false);
        let (mut queue, now) = (DialQueue::default(), Instant::now());
        let tickets: Vec<_> = (0..200).map(|node| queue.push(host(node), Priority::First, (), now)).collect();
        assert_eq!(pop_all(&mut queue, now).len(), slots);
        assert_eq!((queue.deadline(), queue.delayed_since()), (Some(now + longest_hold), Some(now)));

        queue.remove(tickets[0]);
        assert_eq!((pop_all(&mut queue, now).len(), queue.deadline()), (0, Some(now + shortest_hold)));
        assert_eq!(pop_all(&mut queue, now + shortest_hold).len(), 1);
        assert_eq!(pop_all(&mut queue, now + longest_hold).len(), slots - 1);
    }
}
