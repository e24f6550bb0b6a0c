//! What every part of the simulation shares: the clock, the dice, the troubles and the record.

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use tenure_core::{NodeId, Time};

use crate::agenda::{Action, Agenda};
use crate::coverage::Coverage;
use crate::drags::Drags;
use crate::oracle::Exemptions;
use crate::plan::{Pace, Part, Sickness};
use crate::recording::Recordings;
use crate::story::Story;
use crate::troubles::{Site, Troubles};
use crate::violation::{Checked, Violation};

pub struct Env {
    pub agenda: Agenda,
    pub rng: Rng,
    pub pace: Pace,
    pub troubles: Troubles,
    pub drags: Drags,
    /// The nodes that fail tasks, and until when.
    pub sick: Vec<(NodeId, Sickness, Time)>,
    pub coverage: Coverage,
    pub exemptions: Exemptions,
    /// The first time limit that the run has broken.
    pub first_late: Option<Violation>,
    /// Only a replay pays for one.
    pub story: Option<Story>,
    pub recordings: Option<Recordings>,
}

impl Env {
    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    pub fn ago(&self, span: Duration) -> Time {
        Time { micros: self.now().micros.saturating_sub(span.as_micros() as u64) }
    }

    /// About `usual`, and now and then many times that.
    pub fn jitter(&mut self, usual: Duration) -> Duration {
        let usual_us = usual.as_micros() as u64;
        let most_us = if self.rng.u8(..) < 4 { usual_us * 20 } else { usual_us * 2 };
        Duration::from_micros(self.rng.u64(0..=most_us))
    }

    pub fn soon(&mut self, usual: Duration, action: Action) {
        let delay = self.jitter(usual);
        self.agenda.after(delay, action);
    }

    /// How much longer than `usual` this takes, because the node is slow.
    pub fn drag(&mut self, node: NodeId, part: Part, usual: Duration) -> Duration {
        self.drags.delay(node, part, usual, self.agenda.now())
    }

    pub fn is_sick(&self, node: NodeId, sickness: Sickness) -> bool {
        self.sick.iter().any(|&(it, how, until)| (it, how) == (node, sickness) && self.now() < until)
    }

    pub fn chance(&mut self, probability: f32) -> bool {
        probability > 0.0 && self.rng.f32() < probability
    }

    /// Records the outcome of a check of a time limit. The run goes on, or a hang would be reported as a short wait.
    pub fn note_if_late(&mut self, checked: Checked) {
        if let (Err(violation), None) = (checked, &self.first_late) {
            self.announce(Site::Head, format_args!("the run goes on after {violation}"));
            self.first_late = Some(violation);
        }
    }

    /// Records something that concerns only the results that it names.
    pub fn note(&mut self, site: Site, text: fmt::Arguments) {
        if let Some(story) = &mut self.story {
            story.note(self.agenda.now(), site, text.to_string());
        }
    }

    /// Records something that is part of every result's story.
    pub fn announce(&mut self, site: Site, text: fmt::Arguments) {
        if let Some(story) = &mut self.story {
            story.announce(self.agenda.now(), site, text.to_string());
        }
    }
}
