//! Second copies of values that took far longer to make than they would to copy.
//!
//! A node that dies takes with it the ends of all the chains that it has finished, and each must be run again from
//! its start. A *spare* on another node saves that. It is an ordinary cached copy, so nothing depends on it: the
//! recipe stays, and a store that needs the room drops it. No work pays for more than one spare.

use std::time::Duration;

use super::books::Books;
use super::entry::Entry;
use crate::context::Services;
use crate::{Message, Seq};

/// A copy costs about 150 µs and 2 ns a byte. The price in work is 50 times that or more, so spares take at most
/// 2% of the CPU, and 4 MB a second of the network for each busy core.
const PRICE_US: u64 = 8_000;
const BYTES_FOR_A_US: u64 = 4;

/// Most values are read, or dropped, sooner than this.
const SPARE_AFTER: Duration = Duration::from_millis(250);

/// Notes the work behind a task's new outputs, and chooses those that are worth a spare.
pub(super) fn on_made(books: &mut Books, seq: Seq, ran_us: u32, services: &Services) {
    let task = books.tasks.get(seq).expect("an attempt of it is ending");
    let inputs = task.inputs().iter().filter_map(|&input| books.results.own(input));
    let inherited_us: u64 = inputs.map(|input| u64::from(input.work_us / input.retains.max(1))).sum();
    let work_us = (u64::from(ran_us) + inherited_us) / u64::from(task.template.returns);
    for result in task.outputs(seq) {
        let Some(entry) = books.results.get_mut(result) else { continue };
        if is_at_risk(entry)
            && entry.stored().is_some_and(|it| work_us >= PRICE_US + it.size / BYTES_FOR_A_US)
        {
            entry.work_us = 0;
            books.to_spare.push(services.cx.now + SPARE_AFTER, result);
        } else {
            entry.work_us = work_us.try_into().unwrap_or(u32::MAX);
        }
    }
}

/// Asks for the spares that are due, and still wanted.
pub(super) fn tick(books: &mut Books, services: &mut Services) {
    let Services { cx, placement, .. } = services;
    while let Some(seq) = books.to_spare.pop_due(cx.now) {
        let stored = books.results.get(seq).filter(|entry| is_at_risk(entry)).and_then(Entry::stored);
        // A copy on the owner's node lasts as long as the owner does.
        let neighbour =
            stored.filter(|it| it.copies[0] != cx.me.node).and_then(|it| placement.neighbour(it.copies[0]));
        if let Some(neighbour) = neighbour.filter(|_| books.results.entry(seq).is_available(cx)) {
            let location = books.results.location(seq, cx).expect("it is stored");
            cx.send(neighbour, Message::Spare(location));
        }
    }
}

/// Whether it has one copy and a recipe, and is wanted for more than the tasks that are about to read it.
fn is_at_risk(entry: &Entry) -> bool {
    entry.holds > entry.task_holds
        && entry.output.is_some()
        && entry.stored().is_some_and(|it| it.copies.len() == 1)
}
