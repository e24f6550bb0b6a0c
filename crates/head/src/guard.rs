//! What each caller may ask of the head, in a cluster whose members have certificates.
//!
//! A user runs drivers in their own name, and kills only their own jobs. A task only looks. A job is killed once the policy
//! revokes its user, or no longer lists that user for its account.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_core::{
    Access, Hello, Incarnation, JobDescription, JobReport, KILLED_BY_POLICY, Member, NodeId, OWNER_UNKNOWN,
    ToHead, ToLedger, Verdict,
};
use tenure_link::{Identity, Principal, Role};
use tokio::sync::Notify;
use tracing::info;

#[derive(Default)]
pub(crate) struct Guard {
    /// The members that have called this head, and the drivers whose jobs a node has described, until they are gone.
    members: Mutex<FxHashMap<NodeId, Holder>>,
    /// A job has named an account that has yet to be checked.
    pub(crate) new_account: Notify,
}

struct Holder {
    principal: Principal,
    /// `None` for a driver that has not called this head, as one that is paused.
    identity: Option<Arc<Identity>>,
    incarnation: Incarnation,
    /// Those that its job has named.
    accounts: BTreeSet<String>,
}

impl Guard {
    /// Returns what the head is to act on, if anything, or else why the caller is refused.
    pub(crate) fn vet(
        &self,
        caller: &Arc<Identity>,
        mut message: ToHead,
        access: &Access,
    ) -> Result<Option<ToHead>, String> {
        let (who, is_admin) = (&caller.principal, caller.is_admin(access));
        match &mut message {
            ToHead::Status
            | ToHead::Ledger(
                ToLedger::Recent
                | ToLedger::Past { .. }
                | ToLedger::SavedLog { .. }
                | ToLedger::Charges { .. },
            ) => {}
            _ if matches!(who.role, Role::Task | Role::Agent) => {
                return Err("a task may look at the cluster, and may not change it".into());
            }
            ToHead::Hello(hello) => self.admit(caller, hello)?,
            ToHead::Drain(_) | ToHead::ReleaseName(_) if !is_admin => {
                return Err(format!(
                    "only an admin may do that, and {who} is not among the policy's `admins`"
                ));
            }
            ToHead::Drain(nodes) => info!(by = %who, ?nodes, "told to drain nodes"),
            ToHead::ReleaseName(name) => info!(by = %who, ?name, "told to release a name"),
            ToHead::Ledger(ToLedger::Kill { driver, by }) => {
                let refusal = || format!("only its own user or an admin may kill a job, and this is {who}");
                match self.is_held_by(driver.node, caller) {
                    Some(false) if !is_admin => return Err(refusal()),
                    None if !is_admin => return Err(format!("{OWNER_UNKNOWN}; {}", refusal())),
                    _ => {}
                }
                info!(by = %who, job = %driver.node, "told to kill a job");
                by.clone_from(&who.name);
            }
            ToHead::Ledger(ToLedger::Reports(node, reports)) if who.role == Role::Node => {
                reports.iter().filter(|it| it.part.node == *node).for_each(|it| self.note_driver_of(it));
            }
            _ if who.role != Role::User => {}
            // Nodes pass on the same news.
            ToHead::Left(_) | ToHead::Ledger(ToLedger::HaveLeft(_)) => return Ok(None),
            ToHead::Demand(demand) => {
                self.check_job(caller, demand.claim.job.driver(), Some(&demand.claimant.account))?;
            }
            ToHead::Ledger(ToLedger::Reports(node, reports)) => {
                self.check_job(caller, *node, None)?;
                reports.retain(|report| report.job.driver() == *node);
                reports.iter().try_for_each(|report| self.check_report(caller, report))?;
            }
            ToHead::Ledger(ToLedger::Ended(report)) => self.check_report(caller, report)?,
            _ => {}
        }
        Ok(Some(message))
    }

    /// Takes each line of the roster as it changes.
    pub(crate) fn on_member(&self, member: &Member) {
        if member.verdict == Some(Verdict::Gone) {
            self.members.lock().remove(&member.peer.incarnation.node);
        }
    }

    /// The drivers whose jobs are to be killed, each with who kills it and why.
    ///
    /// One whose certificate is revoked by its serial number may have a newer one. So that counts only once the driver
    /// `has_had_time` to call again.
    pub(crate) fn barred(&self, access: &Access, has_had_time: bool) -> Vec<(Incarnation, String)> {
        let reason = |Holder { principal, identity, accounts, .. }: &Holder| {
            let user = &principal.name;
            let is_certificate_revoked = || identity.as_ref().is_some_and(|it| it.is_revoked(access));
            if access.revoked.contains(&principal.to_string()) || (has_had_time && is_certificate_revoked()) {
                return Some(format!("has revoked the certificate of {user}"));
            }
            let closed = accounts.iter().find(|account| !access.accounts.is_open_to(user, account))?;
            Some(format!("does not list {user} for the account {}", access.accounts.name_of(closed)))
        };
        let members = self.members.lock();
        let drivers = members.values().filter(|it| it.principal.role == Role::User);
        drivers
            .filter_map(|it| Some((it.incarnation, format!("{KILLED_BY_POLICY}, which {}", reason(it)?))))
            .collect()
    }

    fn admit(&self, caller: &Arc<Identity>, Hello { me, .. }: &Hello) -> Result<(), String> {
        let (who, incarnation) = (&caller.principal, me.peer.incarnation);
        let is_driver = me.profile.as_ref().is_some_and(|it| it.has_driver && !it.resources.runs_tasks());
        let needed = if is_driver { Role::User } else { Role::Node };
        if who.role != needed {
            return Err(format!(
                "joining in this way needs the certificate of a {needed}, and this is {who}"
            ));
        }
        if self.is_held_by(incarnation.node, caller) == Some(false) {
            return Err(format!("{} is not a member of {who}", incarnation.node));
        }
        let mut members = self.members.lock();
        let earlier = members.remove(&incarnation.node);
        if earlier.as_ref().is_none_or(|it| it.identity.is_none()) {
            info!(node = %incarnation.node, holder = %who, serial = caller.serial, "a member has shown its certificate");
        }
        let accounts = earlier.map(|it| it.accounts).unwrap_or_default();
        let (principal, identity) = (who.clone(), Some(caller.clone()));
        members.insert(incarnation.node, Holder { principal, identity, incarnation, accounts });
        Ok(())
    }

    /// A node has checked the user of each job that it runs, so its word will do until the driver calls.
    fn note_driver_of(&self, report: &JobReport) {
        let Some((description, (incarnation, verdict))) = report.description.as_ref().zip(report.driver)
        else {
            return;
        };
        let mut members = self.members.lock();
        match (members.entry(incarnation.node), verdict == Some(Verdict::Gone)) {
            (Entry::Occupied(known), true) if known.get().identity.is_none() => drop(known.remove()),
            (Entry::Vacant(unknown), false) => {
                let principal = Principal { role: Role::User, name: description.user.clone() };
                let accounts = named_account(description).map(String::from).into_iter().collect();
                unknown.insert(Holder { principal, identity: None, incarnation, accounts });
                self.new_account.notify_one();
            }
            _ => {}
        }
    }

    /// `None` if this head does not know who holds it.
    fn is_held_by(&self, node: NodeId, caller: &Identity) -> Option<bool> {
        self.members.lock().get(&node).map(|it| it.principal == caller.principal)
    }

    fn check_report(&self, caller: &Identity, report: &JobReport) -> Result<(), String> {
        let (user, description) = (&caller.principal.name, report.description.as_ref());
        if description.is_some_and(|it| it.user != *user) {
            return Err(format!("{user} has reported a job in another user's name"));
        }
        self.check_job(caller, report.job.driver(), description.and_then(named_account))
    }

    fn check_job(&self, caller: &Identity, driver: NodeId, account: Option<&str>) -> Result<(), String> {
        let mut members = self.members.lock();
        let Some(holder) = members.get_mut(&driver) else { return Ok(()) };
        if holder.principal != caller.principal {
            return Err(format!("{} has spoken for the job {driver} of another", caller.principal));
        }
        if account.is_some_and(|it| holder.accounts.insert(it.to_owned())) {
            self.new_account.notify_one();
        }
        Ok(())
    }
}

/// A job that has no account is shown under its user's name.
fn named_account(description: &JobDescription) -> Option<&str> {
    (description.account != description.user).then_some(&description.account)
}

#[cfg(test)]
mod tests;
