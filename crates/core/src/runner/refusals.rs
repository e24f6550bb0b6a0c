//! The functions whose outputs this node has just refused, because its store is full and its disk hangs.
//!
//! Their next tasks would most likely run in vain too, again and again. So **they are refused before they start**, with the same
//! outcome, and their owners try another node or wait. That is a guess, so it lapses soon, and other functions' tasks still run.

use std::time::Duration;

use crate::services::Services;
use crate::{Map, Outcome, StoreFull, Template, TemplateId, Time};

const LASTS_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub(super) struct Refusals(Map<TemplateId, (StoreFull, Time)>);

impl Refusals {
    /// A pool's calls share one template, whatever they run.
    pub fn note(&mut self, template: &Template, outcome: &Outcome, services: &Services) {
        if let Outcome::NoRoom(full) = outcome
            && full.is_disk_at_fault
            && template.group.is_none()
            && services.store.needs_hung_disk_for(full.size, &services.cx)
        {
            self.0.entry(template.id).or_insert_with(|| (full.clone(), services.cx.now + LASTS_FOR));
        }
    }

    pub fn predict(&self, template: &Template, services: &Services) -> Option<Outcome> {
        let (full, _) = self.0.get(&template.id)?;
        services.store.needs_hung_disk_for(full.size, &services.cx).then(|| Outcome::NoRoom(full.clone()))
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, (_, until)| now < *until);
    }
}
