//! What each caller may ask of the head, in a cluster whose members have certificates.
//!
//! A user runs drivers in their own name, and kills only their own jobs. A task only looks. A job is killed once the policy
//! revokes its user, or no longer lists that user for its account.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_core::{
    Access, Hello, Incarnation, JobReport, KILLED_BY_POLICY, Member, NodeId, ToHead, ToLedger, Verdict,
};
use tenure_link::{Identity, Role};
use tokio::sync::Notify;
use tracing::info;

#[derive(Default)]
pub(crate) struct Guard {
    /// The members that have called this head, until they are gone.
    members: Mutex<FxHashMap<NodeId, Holder>>,
    /// A job has named an account that has yet to be checked.
    pub(crate) new_account: Notify,
}

struct Holder {
    identity: Arc<Identity>,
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
                if !is_admin && self.is_held_by(driver.node, caller) != Some(true) {
                    return Err(format!("only its own user or an admin may kill a job, and this is {who}"));
                }
                info!(by = %who, job = %driver.node, "told to kill a job");
                by.clone_from(&who.name);
            }
            _ if who.role != Role::User => {}
            // Nodes pass on the same news.
            ToHead::Left(_) => return Ok(None),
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
        let reason = |Holder { identity, accounts, .. }: &Holder| {
            let user = &identity.principal.name;
            if identity.is_name_revoked(access) || (has_had_time && identity.is_revoked(access)) {
                return Some(format!("has revoked the certificate of {user}"));
            }
            let closed = accounts.iter().find(|account| !access.accounts.is_open_to(user, account))?;
            Some(format!("does not list {user} for the account {}", access.accounts.name_of(closed)))
        };
        let members = self.members.lock();
        let drivers = members.values().filter(|it| it.identity.principal.role == Role::User);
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
        if earlier.is_none() {
            info!(node = %incarnation.node, holder = %who, serial = caller.serial, "a member has shown its certificate");
        }
        let accounts = earlier.map(|it| it.accounts).unwrap_or_default();
        members.insert(incarnation.node, Holder { identity: caller.clone(), incarnation, accounts });
        Ok(())
    }

    /// `None` if it has not called this head.
    fn is_held_by(&self, node: NodeId, caller: &Identity) -> Option<bool> {
        self.members.lock().get(&node).map(|it| it.identity.principal == caller.principal)
    }

    fn check_report(&self, caller: &Identity, report: &JobReport) -> Result<(), String> {
        let (user, description) = (&caller.principal.name, report.description.as_ref());
        if description.is_some_and(|it| it.user != *user) {
            return Err(format!("{user} has reported a job in another user's name"));
        }
        // A job that has no account is shown under its user's name.
        let account = description.map(|it| &*it.account).filter(|it| it != user);
        self.check_job(caller, report.job.driver(), account)
    }

    fn check_job(&self, caller: &Identity, driver: NodeId, account: Option<&str>) -> Result<(), String> {
        let mut members = self.members.lock();
        let Some(holder) = members.get_mut(&driver) else { return Ok(()) };
        if holder.identity.principal != caller.principal {
            return Err(format!("{} has spoken for the job {driver} of another", caller.principal));
        }
        if account.is_some_and(|it| holder.accounts.insert(it.to_owned())) {
            self.new_account.notify_one();
        }
        Ok(())
    }
}
