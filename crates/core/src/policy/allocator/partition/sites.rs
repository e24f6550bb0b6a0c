//! Keeps each job in as few sites as it fits in. Sites decide only where a job's share is, and never how large.
//!
//! A job's *home* is its driver's site if it has anything there, and otherwise the site where it has most. It grows there
//! first, then in the other sites that it uses, and then in the one with most room. It gives up what it has away from home
//! once its home has the room.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Claim, Grant, Partition, Step};
use crate::{JobId, Map, NodeId};

/// A job tries this many sites one by one, and then all the rest together.
const SITES_IN_ORDER: usize = 3;

/// An amount of CPU in each site.
type BySite = BTreeMap<Arc<str>, u64>;

impl Partition {
    pub fn set_drivers_site(&mut self, job: JobId, site: Arc<str>) {
        self.update_claim(job, |claim| claim.drivers_site = site);
    }

    pub fn home_of(&self, job: JobId) -> Option<Arc<str>> {
        let claim = self.claims.get(&job).filter(|_| self.by_site.len() > 1)?;
        self.sites_in_order(claim, &BySite::new()).into_iter().next()
    }

    pub(super) fn grow_by_site(&mut self, idle_cpu: impl Fn(NodeId) -> u64) {
        let mut free = sum_by_site(self.hosts.values().map(|host| (&host.site, host.free)));
        let orders: Map<_, _> =
            self.claims.iter().map(|(&job, it)| (job, self.sites_in_order(it, &free))).collect();
        for (&job, order) in &orders {
            self.come_home(job, &order[0], free.entry(order[0].clone()).or_default());
        }
        let grow = |this: &mut Self, step, rank| {
            for site in free.keys() {
                this.grow(step, Some(site), |job| orders[&job].get(rank) == Some(site), &idle_cpu);
            }
        };
        grow(self, Step::UseSurplus, 0);
        // Room for future growth is not worth one more site, either to the job itself or to another that needs the room now.
        self.claims.values_mut().for_each(|claim| claim.target -= claim.headroom);
        for step in [Step::UseSurplus, Step::RelieveShortage] {
            (0..SITES_IN_ORDER).for_each(|rank| grow(self, step, rank));
        }
    }

    fn sites_in_order(&self, claim: &Claim, free: &BySite) -> Vec<Arc<str>> {
        let held =
            sum_by_site(claim.nodes.iter().map(|node| (&self.hosts[node].site, self.hosts[node].capacity)));
        let mut sites: Vec<_> = self.by_site.keys().cloned().collect();
        sites.sort_by_key(|site| {
            let (is_drivers, held) = (*site == claim.drivers_site, held.get(site));
            Reverse((is_drivers && held.is_some(), held, is_drivers, free.get(site)))
        });
        sites
    }

    /// Takes away what the job has abroad and can do without, given the `room` at home. That is reduced by what it will take.
    fn come_home(&mut self, job: JobId, home: &str, room: &mut u64) {
        let claim = &self.claims[&job];
        let abroad =
            claim.nodes.iter().map(|node| (*node, &self.hosts[node])).filter(|(_, it)| *it.site != *home);
        let movable: Vec<_> =
            abroad.map(|(node, it)| (node, it.grant_of(job))).filter(|(_, it)| it.occupied == 0).collect();
        for (node, grant) in movable {
            let claim = &self.claims[&job];
            // Its target has room for growth, so a job whose demand wavers does not come and go.
            if claim.held - grant.held + *room >= claim.target {
                self.set(node, Grant::none(job));
            }
        }
        *room = room.saturating_sub(self.claims[&job].target.saturating_sub(self.claims[&job].held));
    }
}

fn sum_by_site<'a>(amounts: impl Iterator<Item = (&'a Arc<str>, u64)>) -> BySite {
    let mut sums = BTreeMap::<_, u64>::new();
    amounts.for_each(|(site, amount)| *sums.entry(site).or_default() += amount);
    sums.into_iter().map(|(site, sum)| (site.clone(), sum)).collect()
}
