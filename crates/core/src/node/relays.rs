//! Roster updates that come by way of other members. [The head](crate::head) decides when they do.
//!
//! A node applies one only if the head has announced it on the present connection. So it is as if the head had sent it there.

use std::sync::Arc;

use super::Node;
use crate::{Effect, Message, Relay, RelayId, ToHead};

#[derive(Clone, Debug, Default)]
pub(super) struct Relays {
    expected: Option<RelayId>,
    /// The latest that was not expected. It may have overtaken its announcement.
    early: Option<Box<Relay>>,
}

impl Node {
    pub(super) fn expect_relay(&mut self, id: RelayId) {
        self.relays.expected = Some(id);
        if let Some(relay) = self.relays.early.take().filter(|it| it.id == id) {
            self.on_relay(relay);
        }
    }

    pub(super) fn on_relay(&mut self, relay: Box<Relay>) {
        if self.relays.expected.take_if(|id| *id == relay.id).is_none() {
            self.relays.early = Some(relay);
            return;
        }
        self.membership.on_update(&relay.update);
        self.services.cx.effects.push(Effect::ToHead(ToHead::Relayed(relay.id)));
        self.on_roster_update((*relay.update).clone());
        self.pass_on(*relay);
    }

    pub(super) fn sponsor(&mut self, mut relay: Relay) {
        // It could not send to the new members otherwise.
        let me = self.services.cx.me.node;
        let joined =
            relay.update.lines.iter().filter(|it| it.verdict.is_none() && it.peer.incarnation.is_first());
        joined.filter(|it| it.peer.incarnation.node != me).for_each(|line| self.learn(line.clone()));
        // This roster lacks a live node meanwhile, which the update's horizon would condemn.
        if !self.returns.postponed.is_empty() {
            return;
        }
        let cx = &self.services.cx;
        let own = cx.roster.members().cloned().chain([self.membership.own_line(cx)]);
        Arc::make_mut(&mut relay.update).lines.splice(..0, own);
        self.pass_on(relay);
    }

    fn pass_on(&mut self, relay: Relay) {
        for (node, part) in relay.split() {
            self.services.cx.send(node, Message::Relay(Box::new(part)));
        }
    }
}
