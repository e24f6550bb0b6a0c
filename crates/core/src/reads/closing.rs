//! Reads that have ended. Each is gone through a result at a time, to make its answer or to give back what it has taken.

use std::collections::VecDeque;

use super::{Progress, Read};
use crate::owner::send_acknowledgements;
use crate::services::Services;
use crate::signal::{Asker, Item, ReadId};
use crate::{Got, Message, Need, ReadMode, Reply, ResultId, Set};

#[derive(Clone, Debug)]
pub(super) struct Closing {
    pub id: ReadId,
    /// The reply so far. `None` if the reader is dead.
    pub reply: Option<Reply>,
    items: VecDeque<(ResultId, Progress)>,
    /// The index of the first of those.
    index: u32,
    /// A `get` that fails counts as having read every failure among its results. These are the ones that it never looked at.
    unseen: Option<VecDeque<ResultId>>,
    serial: u32,
    need: Need,
    is_timed: bool,
    /// A `wait` returns only this many of the results that are ready.
    enough: usize,
    unfixed: Set<u32>,
}

impl Closing {
    /// `reply` has yet to be given its values, or the indexes of the results that are ready.
    pub fn new(id: ReadId, read: Read, reply: Option<Reply>) -> Self {
        let has_failed = matches!(reply, Some(Reply::Got { got: Got::Failed(_), .. }));
        let unseen = (has_failed && read.mode == ReadMode::Get).then_some(read.unseen);
        let Read { serial, is_timed, enough, unfixed, .. } = read;
        Self {
            id,
            reply,
            items: read.items.into(),
            index: 0,
            unseen,
            serial,
            need: read.mode.need(),
            is_timed,
            enough,
            unfixed,
        }
    }

    /// Goes through at most `limit` results, and replies after the last. Returns whether any are left.
    pub fn advance(&mut self, limit: usize, services: &mut Services) -> bool {
        let count = limit.min(self.items.len());
        if let Some(unseen) = &mut self.unseen {
            let seen = self.items.range(..count).map(|(result, _)| *result);
            let unseen = unseen.drain(..limit.min(unseen.len()));
            send_acknowledgements(seen.chain(unseen), &mut services.cx);
        }
        for _ in 0..count {
            let (result, progress) = self.items.pop_front().expect("they were counted");
            self.close_item(result, progress, services);
            self.index += 1;
        }
        let has_more = !self.items.is_empty() || self.unseen.as_ref().is_some_and(|it| !it.is_empty());
        if let Some(reply) = self.reply.take_if(|_| !has_more) {
            services.cx.reply(self.id.process, reply);
        }
        has_more
    }

    /// The downloads that have begun carry on, so that a read that is tried again gets further.
    fn close_item(&mut self, result: ResultId, progress: Progress, services: &mut Services) {
        match (progress, &mut self.reply) {
            (Progress::Ready(Some(view)), Some(Reply::Got { got: Got::Values(views), .. })) => {
                if let Some(extent) = view.extent() {
                    services.processes.account(self.id.process).pins.add(extent);
                }
                views.push(view);
            }
            (_, Some(Reply::Got { got: Got::Values(_), .. })) => unreachable!("{result:?} is not ready"),
            (Progress::Ready(Some(view)), _) => services.store.unpin_view(&view),
            (Progress::Ready(None), Some(Reply::Waited { ready, .. })) => {
                if ready.len() < self.enough && self.unfixed.contains(&self.index) {
                    let question = Message::Locate { result, need: Need::Ready, priority: 0 };
                    services.cx.send(result.owner.node, question);
                }
                ready.push(self.index);
            }
            (Progress::Locating { .. }, _) => {
                let item = Item { read: self.id, index: self.index, serial: self.serial };
                services.locator.withdraw(result, self.need, Asker::Read(item));
                if self.is_timed {
                    services.locator.withdraw(result, Need::Finished, Asker::TimeLimit(item));
                }
            }
            (Progress::Fetching(..) | Progress::Ready(None), _) => {}
        }
    }
}
