//! What a caller does about a line of calls that stands still, in case it waits for a named resource that only it could free.
//!
//! If a blocked holder of such a resource waits for a call, then the actor's own tasks and the inputs of the earlier calls are its heirs too.
//! And if the next call's input is lost, its rebuild may need what the actor holds, so the actor is asked to lend that.

use std::time::Duration;

use super::line::Line;
use crate::context::Context;
use crate::owner::results::Results;
use crate::owner::tasks::Tasks;
use crate::{ActorMessage, Life, Message, Rank, TaskSeq, Time};

const HURRY_EVERY: Duration = Duration::from_secs(1);

/// One step looks at this many of a line's first calls, and as many of its last.
const LOOKED_AT: usize = 256;

/// A line's oldest call, and since when nothing has been done about it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Standstill(Option<(TaskSeq, Time)>);

pub(super) fn tick(line: &mut Line, tasks: &Tasks, results: &Results, cx: &mut Context) {
    let calls = line.sent.iter().map(|&(_, call)| call).chain(line.unsent.iter().copied());
    let Some((oldest, address)) = calls.clone().next().zip(line.address()) else { return };
    let since = line.standstill.0.filter(|&(call, _)| call == oldest).map(|(_, since)| since);
    if since.is_some_and(|since| cx.now - since < HURRY_EVERY) {
        return;
    }
    line.standstill.0 = Some((oldest, cx.now));
    if since.is_none() {
        return;
    }
    let life = Life { owner: line.actor.owner.node, epoch: address.epoch };
    let unfinished = |call| Some((call, tasks.get(call).filter(|it| it.run.is_some())?));
    let ends = calls.clone().rev().take(LOOKED_AT).chain(calls.take(LOOKED_AT)).filter_map(unfinished);
    let heirs = ends.map(|(call, task)| (call, task.rank())).filter(|(_, rank)| rank.inherits_resources);
    let mut unsent = line.unsent.iter().copied().take(LOOKED_AT).filter_map(unfinished);
    if let Some((last, Rank { inherits_custom, depth, .. })) =
        heirs.reduce(|(last, rank), (call, other)| (last.max(call), rank.raised_to(other)))
    {
        let rank = Rank { inherits_resources: true, inherits_custom, depth, ..Rank::default() };
        cx.send(address.host, Message::Actor(ActorMessage::Inherit { life, inherits_custom }));
        for &result in unsent.clone().filter(|&(call, _)| call < last).flat_map(|(_, task)| task.needed()) {
            cx.send(result.owner.node, Message::Hurry { result, rank });
        }
    }
    let is_lost = |input| results.own(input).is_some_and(|it| it.is_finished() && !it.is_available(cx));
    if let Some((_, next)) = unsent.next()
        && let Some(&input) = next.inputs().iter().find(|&&input| is_lost(input))
    {
        cx.send(address.host, Message::Actor(ActorMessage::Lend { life, input }));
    }
}
