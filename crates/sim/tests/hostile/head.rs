//! A head under attack from its members, and the next head, which starts from what that one saved.

use std::time::Duration;

use fastrand::Rng;
use tenure_core::timing::HEARTBEAT;
use tenure_core::{
    ConnectionId, Head, HeadConfig, HeadEffect, HeadEvent, Origin, RosterRecord, TermId, Time, ToHead,
};
use tenure_schema::Mutator;

use crate::forger::Forger;
use crate::{Target, trace};

/// Long enough for a head to give its verdicts, and with `REMEMBRANCE` to forget them.
const BEATS_TO_WIND_DOWN: u32 = 24;
const REMEMBRANCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct HeadTarget {
    core: Head,
    now: Time,
    forger: Forger,
    latest_connection: ConnectionId,
    saved: Vec<RosterRecord>,
}

impl HeadTarget {
    pub fn new(core: Head, seed: u64) -> Self {
        let (now, latest_connection, saved) = Default::default();
        Self { core, now, forger: Forger(Mutator::new(seed)), latest_connection, saved }
    }

    fn poll(&mut self) {
        let mut effects = Vec::new();
        self.core.poll(self.now, &mut effects);
        for effect in effects {
            match effect {
                HeadEffect::Save(lines) => self.saved.extend(lines.into_iter().map(RosterRecord::Line)),
                HeadEffect::Replace(records) => self.saved = records,
                HeadEffect::Send(_, message) => {
                    // Otherwise one hostile member could turn every node away from the head.
                    assert_eq!(message.check_limits(), Ok(()), "it sends {message:?}");
                    self.forger.observe(&message);
                }
                _ => {}
            }
        }
    }

    /// A head that hears nobody counts no silence, so somebody keeps asking for the status.
    fn idle(&mut self) {
        for _ in 0..BEATS_TO_WIND_DOWN {
            let status = HeadEvent::Received(ConnectionId(u64::MAX), ToHead::Status);
            self.step(self.now + HEARTBEAT, Some(status));
            if let Some(hostile) = self.invent().filter(|_| self.rng().u8(..8) == 0) {
                self.inject(hostile);
            }
            self.poll();
        }
    }
}

impl Target for HeadTarget {
    type Input = HeadEvent;

    fn step(&mut self, now: Time, input: Option<HeadEvent>) {
        self.now = now;
        let Some(event) = input else { return self.poll() };
        trace(&event);
        if let HeadEvent::Received(connection, message) = &event {
            self.forger.observe(message);
            if matches!(message, ToHead::Hello(_)) {
                self.latest_connection = *connection;
            }
        }
        self.core.handle(now, event);
    }

    fn inject(&mut self, hostile: HeadEvent) {
        self.step(self.now, Some(hostile));
    }

    fn skip(&mut self, now: Time, _: Option<HeadEvent>) {
        self.now = now;
    }

    fn mutate(&mut self, input: &HeadEvent) -> Option<HeadEvent> {
        let HeadEvent::Received(connection, message) = input else { return None };
        Some(HeadEvent::Received(*connection, self.forger.mutate(message)?))
    }

    fn invent(&mut self) -> Option<HeadEvent> {
        let connection = ConnectionId(self.latest_connection.0.saturating_add_signed(self.rng().i64(-3..=1)));
        Some(match self.rng().u8(..13) {
            12 => HeadEvent::HasAnotherHead(self.forger.invent()?),
            10 => HeadEvent::ClosedByKernel(connection),
            11 => HeadEvent::Refused(self.forger.invent()?),
            0 => HeadEvent::Closed(connection),
            1 => HeadEvent::Gone(self.forger.invent()?),
            2..5 => HeadEvent::Received(connection, ToHead::Hello(self.forger.invent()?)),
            _ => HeadEvent::Received(connection, self.forger.invent()?),
        })
    }

    fn wind_down(&mut self) {
        self.idle();
        self.forger.observe(&self.saved);
        let origin = Origin::Successor(self.saved.clone());
        self.core = Head::new(
            HeadConfig { origin, term: TermId(2), host: [127, 0, 0, 0].into(), remembrance: REMEMBRANCE },
            self.now,
        );
        self.idle();
    }

    fn rng(&mut self) -> &mut Rng {
        &mut self.forger.0.rng
    }
}
