//! What a caller does about a line of calls that stands still, in case it waits for a named resource that only it could free.
//!
//! If a blocked holder of such a resource waits for a call, then the actor's own tasks and the inputs of the earlier calls are its heirs too.
//! And if the next call's input is lost or long in coming, its task may need what the actor holds, so the actor is asked to lend that.

use std::time::Duration;

use super::line::Line;
use crate::context::Context;
use crate::owner::results::Results;
use crate::owner::tasks::{Phase, Tasks};
use crate::{ActorMessage, Life, Message, Rank, TaskSeq, Time};

const HURRY_EVERY: Duration = Duration::from_secs(1);

/// An input that is not known to be lost may only be waiting for a busy node, which is better than borrowing.
const BORROW_AFTER: Duration = Duration::from_secs(10);

/// One step looks at this many of a line's first calls, and as many of its last.
const LOOKED_AT: usize = 256;

/// A line's oldest call, since when it has been that, and since when nothing has been done about it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Standstill(Option<(TaskSeq, Time, Time)>);

pub(super) fn tick(line: &mut Line, tasks: &Tasks, results: &Results, cx: &mut Context) {
    let calls = line.sent.iter().map(|&(_, call)| call).chain(line.unsent.iter().copied());
    let Some(oldest) = calls.clone().next() else { return };
    let (began, since) = line.standstill.0.filter(|it| it.0 == oldest).map(|it| (it.1, it.2)).unzip();
    let began = began.unwrap_or(cx.now);
    if since.is_some_and(|since| cx.now - since < HURRY_EVERY) {
        return;
    }
    line.standstill.0 = Some((oldest, began, cx.now));
    if since.is_none() {
        return;
    }
    let place = line.address().map(|it| (it.host, Life { owner: line.actor.owner.node, epoch: it.epoch }));
    let unfinished = |call| Some((call, tasks.get(call).filter(|it| it.run.is_some())?));
    let ends = calls.clone().rev().take(LOOKED_AT).chain(calls.take(LOOKED_AT)).filter_map(unfinished);
    let heirs = ends.map(|(call, task)| (call, task.rank())).filter(|(_, rank)| rank.inherits_resources);
    if let Some((last, Rank { inherits_custom, inherits_from_actor, depth, .. })) =
        heirs.reduce(|(last, rank), (call, other)| (last.max(call), rank.raised_to(other)))
    {
        let rank = Rank { inherits_resources: true, inherits_custom, inherits_from_actor, ..Rank::default() };
        match place {
            Some((host, life)) => cx.send(host, Message::Actor(ActorMessage::Inherit { life, rank })),
            None => cx.send(
                line.actor.owner.node,
                Message::Actor(ActorMessage::HurryStart(line.actor, Rank { depth, ..rank })),
            ),
        }
        line.holds.inheritance = Some(Rank { depth, ..rank });
        let earlier = line.unsent.iter().copied().take(LOOKED_AT).filter(|&call| call < last);
        for &result in earlier.filter_map(unfinished).flat_map(|(_, task)| task.needed()) {
            cx.send(result.owner.node, Message::Hurry { result, rank: Rank { depth, ..rank } });
        }
    }
    let mut unsent = line.unsent.iter().copied().take(LOOKED_AT).filter_map(unfinished);
    let Some(((call, next), (host, life))) = unsent.next().zip(place) else { return };
    let Some(Phase::Waiting { input: first }) = tasks.phase(call) else { return };
    let is_overdue = cx.now - began >= BORROW_AFTER;
    let may_borrow = |input| {
        results.own(input).map_or(is_overdue, |it| !it.is_available(cx) && (is_overdue || it.is_finished()))
    };
    let lacking = next.inputs().iter().skip(first as usize).take(LOOKED_AT).copied();
    for input in lacking.filter(|&input| may_borrow(input)).collect::<Vec<_>>() {
        cx.send(host, Message::Actor(ActorMessage::Lend { life, input }));
    }
}
