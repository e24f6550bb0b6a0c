//! The names of the actors that this node's processes own.
//!
//! Invariant: **callers learn where an actor with a shared name runs only once the head has recorded that host.** So the head knows
//! whom to ask if this node falls silent. A restart on the same host needs no head.

use std::collections::BTreeMap;

use crate::node::Node;
use crate::timing::HEARTBEAT;
use crate::{
    ActorAddress, ActorId, ActorName, Blob, Killing, NamedActor, NodeId, Time, ToRegister, Vitality,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Holdings {
    all: BTreeMap<ActorId, Holding>,
    last_ticket: u64,
    review_at: Time,
}

#[derive(Clone, Debug)]
struct Holding {
    name: ActorName,
    description: Blob,
    right: Right,
    /// The host that the head has recorded, or is being asked to.
    host: Option<NodeId>,
    /// The ticket of the `Record` that the head has yet to confirm.
    unconfirmed: Option<u64>,
    /// Set if the head has answered that with another actor, which may be ending.
    refused_for: Option<ActorId>,
    /// Where the actor has come up, if callers have yet to be told.
    unannounced: Option<ActorAddress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Right {
    Claimed,
    Granted,
    /// The head may have given the name to another, since the actor's job or this node has had its verdict.
    Lapsed,
}

impl Holding {
    fn record(&self, actor: ActorId) -> Option<ToRegister> {
        Some(ToRegister::Record {
            name: self.name.clone(),
            actor,
            host: self.host,
            ticket: self.unconfirmed?,
        })
    }

    fn lapse(&mut self) {
        (self.right, self.host, self.unconfirmed, self.unannounced) = (Right::Lapsed, None, None, None);
    }
}

impl Holdings {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn add(&mut self, name: &ActorName, NamedActor { actor, description }: NamedActor) -> ActorId {
        let (name, right) = (name.clone(), Right::Claimed);
        let holding = Holding {
            name,
            description,
            right,
            host: None,
            unconfirmed: None,
            refused_for: None,
            unannounced: None,
        };
        self.all.entry(actor).or_insert(holding);
        actor
    }

    pub fn on_granted(&mut self, actor: ActorId) {
        if let Some(holding) = self.all.get_mut(&actor).filter(|it| it.right == Right::Claimed) {
            holding.right = Right::Granted;
        }
    }

    pub fn on_refused(&mut self, actor: ActorId, other: ActorId) {
        self.all.entry(actor).and_modify(|holding| holding.refused_for = Some(other));
    }

    pub fn record_again(&mut self, to_head: &mut Vec<ToRegister>) {
        for (&actor, holding) in
            self.all.iter_mut().filter(|(_, it)| it.name.is_shared() && it.right == Right::Granted)
        {
            self.last_ticket += 1;
            holding.unconfirmed = Some(self.last_ticket);
            to_head.extend(holding.record(actor));
        }
    }

    pub fn on_reborn(&mut self) {
        self.all
            .values_mut()
            .filter(|it| it.name.is_shared() && it.right == Right::Granted)
            .for_each(Holding::lapse);
    }
}

impl Node {
    /// An actor of this node's has finished its constructor.
    pub(in crate::node) fn on_actor_up(&mut self, actor: ActorId, address: ActorAddress) {
        let Some(owner) =
            self.owners.get_mut(actor.owner).filter(|it| it.is_actor_placed(actor.seq, address))
        else {
            return;
        };
        let Holdings { all, last_ticket, .. } = &mut self.names.holdings;
        match all.get_mut(&actor).filter(|it| it.name.is_shared()) {
            Some(holding) if holding.host != Some(address.host) || holding.unannounced.is_some() => {
                *last_ticket += 1;
                (holding.host, holding.unannounced) = (Some(address.host), Some(address));
                holding.unconfirmed = Some(*last_ticket);
                self.names.to_head.extend(holding.record(actor));
            }
            _ => owner.on_actor_up(actor.seq, address, &mut self.services),
        }
    }

    pub(super) fn on_name_recorded(&mut self, actor: ActorId, ticket: u64) {
        let Some(holding) =
            self.names.holdings.all.get_mut(&actor).filter(|it| it.unconfirmed == Some(ticket))
        else {
            return;
        };
        (holding.right, holding.unconfirmed, holding.refused_for) = (Right::Granted, None, None);
        if let Some((address, owner)) = holding.unannounced.take().zip(self.owners.get_mut(actor.owner)) {
            owner.on_actor_up(actor.seq, address, &mut self.services);
        }
    }

    /// Kills any actor here that the head has refused its name for the sake of this live one.
    pub(super) fn yield_name_to(&mut self, other: ActorId) {
        for (actor, _) in self.names.holdings.all.iter().filter(|(_, it)| it.refused_for == Some(other)) {
            if let Some(owner) = self.owners.get_mut(actor.owner) {
                owner.kill_actor(actor.seq, Killing::ForGood, &mut self.services);
            }
        }
    }

    pub(super) fn vitality_of(&self, actor: ActorId) -> Vitality {
        let owner = self.owners.get(actor.owner).filter(|it| it.pending_template(actor.seq).is_some());
        let has_rivals = self.services.placement.has_rivals(actor);
        let Some((owner, holding)) = owner.zip(self.names.holdings.all.get(&actor)) else {
            return if has_rivals { Vitality::Dying } else { Vitality::Gone };
        };
        match holding.right {
            _ if !owner.is_actor_alive(actor.seq) && !owner.is_suspended() => Vitality::Dying,
            Right::Claimed => Vitality::Dying,
            Right::Granted if !owner.is_suspended() => Vitality::Alive(holding.description.clone()),
            Right::Granted | Right::Lapsed => Vitality::Suspended,
        }
    }

    /// Tells the head if the actor has ended, or has no process while its job's driver is away.
    pub(super) fn report_if_ended(&mut self, name: ActorName, actor: ActorId) {
        let is_at_rest = |owner: &crate::owner::Owner| owner.is_suspended() && !owner.has_attempt(actor.seq);
        let may_restart = match self.vitality_of(actor) {
            Vitality::Gone => false,
            _ if self.owners.get(actor.owner).is_some_and(is_at_rest)
                && !self.services.placement.has_rivals(actor) =>
            {
                true
            }
            _ => return,
        };
        self.names.holdings.all.get_mut(&actor).into_iter().for_each(Holding::lapse);
        self.names.to_head.push(ToRegister::Ended { name, actor, may_restart });
    }

    /// Forgets the names of actors that have ended, and repeats what the head has not confirmed.
    pub(super) fn review_holdings(&mut self) {
        let now = self.services.cx.now;
        if now < self.names.holdings.review_at {
            return;
        }
        self.names.holdings.review_at = now + HEARTBEAT;
        for actor in self.names.holdings.all.keys().copied().collect::<Vec<_>>() {
            let has_ended = self.vitality_of(actor) == Vitality::Gone;
            let is_suspended = self.owners.get(actor.owner).is_none_or(|owner| owner.is_suspended());
            let Holdings { all, last_ticket, .. } = &mut self.names.holdings;
            if has_ended {
                let name = all.remove(&actor).map(|it| it.name).filter(ActorName::is_shared);
                self.names.to_head.extend(name.map(|name| ToRegister::Ended {
                    name,
                    actor,
                    may_restart: false,
                }));
                continue;
            }
            let holding = all.get_mut(&actor).expect("it was just listed");
            if holding.right == Right::Lapsed && holding.unconfirmed.is_none() && !is_suspended {
                *last_ticket += 1;
                holding.unconfirmed = Some(*last_ticket);
            }
            self.names.to_head.extend(holding.record(actor));
        }
    }
}
