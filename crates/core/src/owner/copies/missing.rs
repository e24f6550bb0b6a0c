//! Doubted values that have lost their last listed copy, and of which one may yet turn up.
//!
//! A node keeps its irreplaceable copies through its own verdict, and hands them to an heir while their owner is silent
//! (`store/irreplaceable.rs`). The owner hears of either only afterwards. **So it remembers which bytes it has lost, and takes
//! them back when a node reports them.** A rebuild is tried at once. But if that differs, its readers wait a while for such a report.
//! After that the error is provisional for as long as a node that was only silent is expected back, so tasks that need the value stall.

use std::sync::Arc;
use std::time::Duration;

use super::{promote_next, requests, seconds};
use crate::context::Context;
use crate::owner::results::entry::{Entry, Stage, Stored, Value};
use crate::owner::retries::failing;
use crate::owner::state::OwnerState;
use crate::owner::timers::Timers;
use crate::services::Services;
use crate::timing::EXPECTED_BACK_FOR;
use crate::{Checksum, CopyId, Digest, Failure, Map, Message, NodeId, Seq, Time, Verdict};

/// That a rebuild has differed is not shown to readers for this long after the loss.
const AWAITED_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub(in crate::owner) struct Missing {
    values: Map<Seq, Loss>,
    /// When to show each failure that has been withheld.
    timers: Timers<Seq>,
    /// Until when a node that had a doubted value's copy, and was declared dead only for its silence, is expected back.
    expected_until: Time,
}

#[derive(Clone, Debug)]
struct Loss {
    checksum: Checksum,
    digest: Digest,
    size: u64,
    awaited_until: Time,
    withheld: Option<Arc<Failure>>,
}

impl Missing {
    /// Whether its rebuild has differed, so that nothing is to be done but to wait.
    pub fn is_awaited(&self, seq: Seq) -> bool {
        self.values.get(&seq).is_some_and(|loss| loss.withheld.is_some())
    }

    /// A rebuild has differed. Returns what readers are to be told, or `None` if they are to wait.
    pub fn on_differed(&mut self, seq: Seq, failure: &Arc<Failure>, now: Time) -> Option<Arc<Failure>> {
        match self.values.get_mut(&seq) {
            Some(loss) if now < loss.awaited_until => {
                loss.withheld = Some(failure.clone());
                self.timers.push(loss.awaited_until, seq);
                None
            }
            Some(_) if now < self.expected_until => Some(Failure::clone(failure).provisional().into()),
            _ => Some(failure.clone()),
        }
    }

    pub fn forget(&mut self, seq: Seq) {
        self.values.remove(&seq);
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }
}

/// The node's copy is about to be struck from the list.
pub(super) fn note_loss(state: &mut OwnerState, copy: CopyId, node: NodeId, cx: &Context) {
    let (seq, now) = (copy.result.seq, cx.now);
    let was_silent = cx.roster.get(node).is_some_and(|it| it.verdict == Some(Verdict::Silent));
    if was_silent && state.results.needs_precaution(seq) {
        state.missing.expected_until = now + EXPECTED_BACK_FOR;
    }
    if let Some(entry @ &Entry { stage: Stage::Finished(Some(digest)), .. }) = state.results.get(seq)
        && let Some(&Stored { checksum, size, ref copies, .. }) = entry.stored()
        && entry.needs_precaution()
        && checksum == copy.checksum
        && copies[..] == [node]
    {
        let loss = Loss { checksum, digest, size, awaited_until: now + AWAITED_FOR, withheld: None };
        state.missing.values.insert(seq, loss);
    }
}

/// The node has a copy that it will not drop unasked, and that may not be listed.
pub(in crate::owner) fn on_reported(
    state: &mut OwnerState,
    node: NodeId,
    copy: CopyId,
    services: &mut Services,
) {
    let (seq, cx) = (copy.result.seq, &mut services.cx);
    if let Some(&Loss { checksum, digest, size, .. }) = state.missing.values.get(&seq)
        && let Some(Entry { value: Value::Absent | Value::Failed(_), stage, output: Some(_), .. }) = state.results.get(seq)
        && checksum == copy.checksum
        // With `verify=False`, another value may have been handed out since.
        && *stage == Stage::Finished(Some(digest))
    {
        state.missing.forget(seq);
        state.results.set(seq, Value::Stored(Stored::on(node, checksum, size)), cx);
    }
    super::on_copied(state, node, copy, cx);
    if super::is_listed(state, copy, node) && super::is_first(state, seq, node) {
        promote_next(state, seq, cx);
    } else if seconds::is_protected(state, seq, cx) && requests::is_surplus(state, copy, node) {
        cx.send(node, Message::Spare(copy));
    }
    seconds::restore(state, seq, services);
}

/// Shows one failure that is due. Returns whether there was any.
pub(super) fn step(state: &mut OwnerState, services: &mut Services) -> bool {
    let Some(seq) = state.missing.timers.pop_due(services.cx.now) else { return false };
    if let Some(failure) = state.missing.values.get_mut(&seq).and_then(|loss| loss.withheld.take())
        && state.results.get(seq).is_some_and(|it| it.is_finished() && matches!(it.value, Value::Absent))
    {
        failing::fail_rebuild(state, seq, &failure, services);
    }
    true
}
