//! What a node takes from a driver that has a user's certificate: only tasks of its own job, in that user's name.

use std::time::Duration;

use tenure_core::{JobId, Message, NodeId};
use tokio::time::sleep;

use crate::Credentials;
use crate::frame::Violation;

const POLICY_RECHECK: Duration = Duration::from_millis(100);

/// It waits for as long as a job's account is closed to its user. This node's policy may be a moment behind the driver's,
/// and if it is not, the head kills the job.
pub(super) async fn vet(
    messages: &mut Vec<Message>,
    driver: NodeId,
    user: &str,
    us: &Credentials,
) -> Result<(), Violation> {
    // The head sends an update itself if it has not come by a relay.
    messages.retain(|message| !matches!(message, Message::Relay(_)));
    for message in messages {
        let Message::Define(template) = message else { continue };
        let job = &template.job;
        if job.id != JobId::of_driver(driver) || *job.user != *user {
            return Err(Violation::Unexpected("a user's driver has sent a task in another's name"));
        }
        while us.access().is_none_or(|access| !access.accounts.is_open_to(user, &job.account)) {
            sleep(POLICY_RECHECK).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tenure_core::{Access, AccountRules, Accounts, FunctionId, Job, Template, TemplateId};
    use tokio::time::timeout;

    use super::*;
    use crate::{PythonVersion, Secret};

    #[tokio::test(start_paused = true)]
    async fn a_task_is_taken_only_in_its_drivers_own_job_name_and_accounts() {
        let node = Credentials::new(&Secret::new("unused"), PythonVersion { major: 3, minor: 11 });
        let rules = AccountRules { users: Some(vec!["riskbatch".into()]), ..AccountRules::DEFAULT };
        let accounts = Accounts([("production".into(), rules)].into());
        node.set_access(Arc::new(Access { accounts, ..Access::default() }));
        for (driver, user, account, is_taken) in [
            (1, "ada", "\0ada", Some(true)),
            (2, "ada", "\0ada", Some(false)),
            (1, "riskbatch", "production", Some(false)),
            (1, "ada", "production", None),
            (1, "ada", "\0riskbatch", None),
        ] {
            let job = Job {
                user: user.into(),
                account: account.into(),
                ..Job::new(JobId::of_driver(NodeId(driver)))
            };
            let mut messages =
                vec![Message::Define(Arc::new(Template::new(TemplateId(0), FunctionId(0), job.into(), "f")))];
            let outcome = timeout(POLICY_RECHECK * 10, vet(&mut messages, NodeId(1), "ada", &node)).await;
            assert_eq!(outcome.ok().map(|it| it.is_ok()), is_taken, "{user} {account:?}");
        }
    }
}
