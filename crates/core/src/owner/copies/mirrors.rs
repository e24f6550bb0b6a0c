//! A second copy, on another node, of each value that its owner keeps on disk and could not rebuild. Packs of recipes are among those.
//!
//! Such a *mirror* is asked for as the value starts for the disk. If that disk damages the value, `copies` repairs it from there.
//!
//! **While some node takes mirrors, no held value is only on its owner's disk.** It stays in memory until its mirror is made
//! (`store/lingering.rs`), and a `put` that had to be written straight to the disk does not return before that.
//!
//! Nothing is refused for a mirror. It is a spare copy, which its node drops when its disk runs low (`store/shares.rs`).
//! Another node is then asked, as it is when the mirror's node dies or drains. A mirror lasts for as long as the owner keeps the value.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::is_listed;
use super::requests::{self, Search, share_a_machine};
use crate::context::Context;
use crate::owner::state::OwnerState;
use crate::services::Services;
use crate::timing::{DISK_REST, WORKER_DISK_OUTAGE_LIMIT};
use crate::{CopyId, CopyPurpose, Map, Message, NodeId, Reply, RequestId, Seq, Time};

/// Mirrors share their owner's link with the job. One that is larger than this goes alone.
const BYTES_IN_FLIGHT: u64 = 32 << 20;
const COPIES_IN_FLIGHT: usize = 256;

/// A node that has declined a mirror, or has dropped one, is not asked for another for this long.
const NODE_REST: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Mirrors {
    /// The values that may need one. Each is looked at again when its turn comes.
    waiting: BTreeSet<Seq>,
    /// Turns go on from here, or a value that no node has room for would take them all.
    last_declined: Option<Seq>,
    asked: Map<Seq, Request>,
    holders: Map<Seq, NodeId>,
    /// The values that have lingered for their turns since the link was last idle.
    in_line: Vec<CopyId>,
    /// The `put` calls that wait for their mirrors, and since when.
    puts: Vec<(RequestId, Seq, Time)>,
    /// The nodes that are not asked, and until when.
    resting: Map<NodeId, Time>,
    /// When the mirrors on this machine may next be given up.
    next_give_way: Time,
}

#[derive(Clone, Copy, Debug)]
struct Request {
    node: NodeId,
    copy: CopyId,
    size: u64,
}

impl Mirrors {
    /// Whether the node has the value's mirror, or has been asked for it.
    pub fn is_on(&self, seq: Seq, node: NodeId) -> bool {
        self.holders.get(&seq) == Some(&node) || self.asked.get(&seq).is_some_and(|it| it.node == node)
    }

    /// The owner has outlived a verdict, and the copies that it claims are no longer spare.
    pub fn renew_all(&mut self) {
        self.waiting.extend(std::mem::take(&mut self.holders).into_keys());
    }

    pub fn has_asked(&self, node: NodeId, copy: CopyId) -> bool {
        self.asked.get(&copy.result.seq).is_some_and(|request| (request.node, request.copy) == (node, copy))
    }

    pub fn len(&self) -> usize {
        self.waiting.len() + self.holders.len()
    }

    fn next_in_turn(&self) -> Option<Seq> {
        let later = (self.last_declined.map_or(Unbounded, Excluded), Unbounded);
        self.waiting.range(later).next().or(self.waiting.first()).copied()
    }
}

/// A copy that the owner keeps is on its disk, or on its way there.
pub(in crate::owner) fn on_spilled(state: &mut OwnerState, seq: Seq, services: &mut Services) {
    if state.results.is_worth_a_mirror(seq) {
        state.mirrors.waiting.insert(seq);
        advance(state, services);
        // Its turn comes after those that are on their way.
        if state.mirrors.waiting.contains(&seq)
            && !state.mirrors.asked.is_empty()
            && let Some(copy) = kept_copy(state, seq, services).filter(|&copy| !has_second(state, copy))
        {
            services.store.linger(copy, services.cx.now);
            state.mirrors.in_line.push(copy);
        }
    }
}

/// A `put` has been written straight to the disk, and its process waits to be told whether it may rely on it.
pub(in crate::owner) fn confirm(
    state: &mut OwnerState,
    request: RequestId,
    seq: Seq,
    services: &mut Services,
) {
    if let Some(copy) = kept_copy(state, seq, services) {
        services.store.flush(copy, &mut services.cx);
    }
    on_spilled(state, seq, services);
    state.mirrors.puts.push((request, seq, services.cx.now));
    answer_puts(state, services);
}

pub(in crate::owner) fn stop_confirming(state: &mut OwnerState, request: RequestId, cx: &mut Context) {
    if state.mirrors.puts.extract_if(.., |put| put.0 == request).next().is_some() {
        cx.reply(state.results.owner.process, Reply::Waited { request, ready: Vec::new() });
    }
}

/// A `put` is confirmed once it has a mirror, or no node takes one and it has been read back. It is not if the disk has damaged it, or still cannot read it.
fn answer_puts(state: &mut OwnerState, services: &mut Services) {
    for (request, seq, since) in std::mem::take(&mut state.mirrors.puts) {
        let Mirrors { asked, waiting, holders, .. } = &state.mirrors;
        let is_coming = asked.contains_key(&seq) || (waiting.contains(&seq) && !asked.is_empty());
        let is_unproven = |copy| services.store.is_suspect(copy) || services.store.awaits(copy);
        let is_unproven = kept_copy(state, seq, services).map(is_unproven);
        let is_safe = holders.contains_key(&seq) || (!is_coming && is_unproven == Some(false));
        let has_failed = services.cx.now - since >= WORKER_DISK_OUTAGE_LIMIT
            && kept_copy(state, seq, services).is_some_and(|copy| services.store.is_suspect(copy));
        if !is_safe && (is_coming || (is_unproven.is_some() && !has_failed)) {
            state.mirrors.puts.push((request, seq, since));
        } else {
            let ready = is_safe.then_some(0).into_iter().collect();
            services.cx.reply(state.results.owner.process, Reply::Waited { request, ready });
        }
    }
}

/// Nothing holds the value. A mirror that is no longer wanted, and is still on its way, is freed when it arrives.
pub(super) fn on_released(state: &mut OwnerState, seq: Seq, cx: &mut Context) {
    let OwnerState { mirrors, results, .. } = state;
    let mirror = mirrors.holders.get(&seq).and_then(|&node| Some((node, results.copy_on(seq, node)?)));
    if !results.is_worth_a_mirror(seq) {
        mirrors.waiting.remove(&seq);
        mirrors.holders.remove(&seq);
    } else if let Some((node, copy)) = mirror {
        cx.send(node, Message::Park(vec![copy]));
    }
}

pub(in crate::owner) fn on_answer(
    state: &mut OwnerState,
    copy: CopyId,
    is_taken: bool,
    services: &mut Services,
) {
    let seq = copy.result.seq;
    let Request { node, .. } = state.mirrors.asked.remove(&seq).expect("it is awaited");
    if is_taken {
        services.store.stop_lingering(copy);
        state.results.add_copy(copy, node, &mut services.cx);
        state.waiters.wake(seq);
    } else {
        state.mirrors.resting.insert(node, services.cx.now + NODE_REST);
        state.mirrors.last_declined = Some(seq);
        state.mirrors.in_line.push(copy);
    }
    state.mirrors.waiting.insert(seq);
    // If the owner's copy has been damaged meanwhile, this one must not be dropped until that is repaired.
    if is_taken && kept_copy(state, seq, services) == Some(copy) {
        let Services { cx, .. } = services;
        state.mirrors.holders.insert(seq, node);
        state.results.stored_as(copy).expect("it is kept").copies.put_first(cx.me.node);
        cx.send(node, Message::Spare(copy));
    }
    advance(state, services);
}

/// The node has dropped its copy of the value, or has been lost.
pub(in crate::owner) fn on_copy_lost(state: &mut OwnerState, seq: Seq, node: NodeId, now: Time) {
    if state.mirrors.holders.get(&seq) == Some(&node) {
        state.mirrors.resting.insert(node, now + NODE_REST);
        renew(state, seq);
    }
}

/// The value's mirror, if it had one, may have been freed or may no longer be spare.
pub(in crate::owner) fn renew(state: &mut OwnerState, seq: Seq) {
    if state.mirrors.holders.remove(&seq).is_some() {
        state.mirrors.waiting.insert(seq);
    }
}

pub(in crate::owner) fn tick(state: &mut OwnerState, services: &mut Services) {
    state.mirrors.resting.retain(|_, until| *until > services.cx.now);
    if services.store.awaits_disk(&services.cx) && services.cx.now >= state.mirrors.next_give_way {
        state.mirrors.next_give_way = services.cx.now + DISK_REST;
        free_those_on_this_machine(state, services);
    }
    advance(state, services);
}

/// They may be what fills the owner's disk, and their nodes cannot know that its room is wanted.
fn free_those_on_this_machine(state: &mut OwnerState, services: &mut Services) {
    let me = services.cx.me.node;
    let nearby = state.mirrors.holders.iter().filter(|&(_, &node)| share_a_machine(node, me, &services.cx));
    for (seq, node) in nearby.map(|(&seq, &node)| (seq, node)).collect::<Vec<_>>() {
        if kept_copy(state, seq, services).is_some_and(|copy| !services.store.is_suspect(copy)) {
            state.results.free_copies(seq, |each| each == node, &mut services.cx);
            renew(state, seq);
        }
    }
}

/// Asks for more mirrors. If none is then on its way, no node will take one, and nothing is to wait.
fn advance(state: &mut OwnerState, services: &mut Services) {
    ask_in_turn(state, services);
    if state.mirrors.asked.is_empty() {
        state.mirrors.in_line.drain(..).for_each(|copy| services.store.stop_lingering(copy));
    }
    answer_puts(state, services);
}

/// Asks for mirrors in turn, while there is a node to ask and room on the link.
fn ask_in_turn(state: &mut OwnerState, services: &mut Services) {
    if state.mirrors.waiting.is_empty() || state.is_suspended() {
        return;
    }
    let mut bytes: u64 = state.mirrors.asked.values().map(|request| request.size).sum();
    while bytes < BYTES_IN_FLIGHT
        && state.mirrors.asked.len() < COPIES_IN_FLIGHT
        && let Some(seq) = state.mirrors.next_in_turn()
    {
        if let Some(copy) = kept_copy(state, seq, services).filter(|&copy| !has_second(state, copy)) {
            // A download that waited for a failing disk would count as a reader, for whom the store gives the copy up in the end.
            if services.store.is_suspect(copy) {
                return;
            }
            let Some(node) = choose_node(state, seq, services) else { return };
            let size = state.results.stored_as(copy).expect("it is kept").size;
            state.mirrors.asked.insert(seq, Request { node, copy, size });
            bytes += size;
            services.store.linger(copy, services.cx.now);
            requests::ask(state, seq, CopyPurpose::Mirror, node, &mut services.cx);
        } else if !state.mirrors.asked.contains_key(&seq)
            && let Some(copy) = state.results.copy_on(seq, services.cx.me.node)
        {
            services.store.stop_lingering(copy);
        }
        state.mirrors.waiting.remove(&seq);
    }
}

/// The owner's copy, if the value is worth a mirror and relies on that.
fn kept_copy(state: &OwnerState, seq: Seq, services: &Services) -> Option<CopyId> {
    let entry = state.results.get(seq).filter(|_| state.results.is_worth_a_mirror(seq))?;
    let (stored, me) = (entry.stored()?, services.cx.me.node);
    let is_relied_on = stored.copies[0] == me || (entry.output.is_none() && stored.copies.contains(&me));
    Some(state.results.copy(seq, stored.checksum))
        .filter(|&copy| is_relied_on && services.store.is_kept(copy))
}

/// Whether it has a mirror, is getting one, or has a doubted value's second copy on another node.
fn has_second(state: &OwnerState, copy: CopyId) -> bool {
    let seq = copy.result.seq;
    let is_elsewhere = |node| node != copy.result.owner.node && is_listed(state, copy, node);
    let mut holders = state.mirrors.holders.get(&seq).copied().into_iter().chain(state.results.second(seq));
    state.mirrors.asked.contains_key(&seq) || holders.any(is_elsewhere)
}

/// A node on the owner's machine may share its disk, so it serves only while that has room.
fn choose_node(state: &OwnerState, seq: Seq, services: &mut Services) -> Option<NodeId> {
    let me = services.cx.me.node;
    let is_excluded = |node| node == me || state.mirrors.resting.contains_key(&node);
    let choice = requests::choose(state, seq, Search::InTurn, Some(me), is_excluded, services)?;
    (choice.is_apart || services.store.is_disk_accepting(&services.cx)).then_some(choice.node)
}
