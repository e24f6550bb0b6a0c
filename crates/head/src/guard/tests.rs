//! The real client stops before it sends any of these messages, so only a changed build would.

use std::time::Duration;

use tenure_core::{JobId, Part};

use super::*;

const DRIVER: NodeId = NodeId(7);
const RUNNER: NodeId = NodeId(9);

fn holder(principal: &str) -> Arc<Identity> {
    let life = Duration::from_secs(600);
    let issuer = tenure_link::new_authority("risk", life).unwrap().private;
    let issued = tenure_link::issue(&issuer, &principal.parse().unwrap(), life).unwrap();
    Identity::of_file(&issued.public).unwrap().into()
}

fn driver() -> Incarnation {
    Incarnation::unassigned(DRIVER)
}

fn report(from: NodeId, user: &str, verdict: Option<Verdict>) -> JobReport {
    JobReport {
        job: JobId::of_driver(DRIVER),
        part: Part { node: from, number: 1 },
        description: Some(JobDescription { user: user.into(), account: user.into(), ..Default::default() }),
        driver: Some((driver(), verdict)),
        ..JobReport::default()
    }
}

fn vet(guard: &Guard, caller: &str, message: ToLedger) -> Result<Option<ToHead>, String> {
    guard.vet(&holder(caller), ToHead::Ledger(message), &Access::default())
}

fn kill() -> ToLedger {
    ToLedger::Kill { driver: driver(), by: "somebody else".into() }
}

fn with_adas_job() -> Guard {
    let guard = Guard::default();
    vet(&guard, "node/n", ToLedger::Reports(RUNNER, vec![report(RUNNER, "ada", None)])).unwrap();
    guard
}

#[test]
fn only_its_user_kills_a_job_and_in_her_own_name() {
    let guard = with_adas_job();
    assert!(vet(&guard, "user/bob", kill()).unwrap_err().contains("only its own user"));
    let signed = ToLedger::Kill { driver: driver(), by: "ada".into() };
    assert_eq!(vet(&guard, "user/ada", kill()), Ok(Some(ToHead::Ledger(signed))));
}

#[test]
fn a_user_cannot_report_anothers_job_under_either_name() {
    let guard = with_adas_job();
    for user in ["ada", "bob"] {
        let forged = report(DRIVER, user, None);
        assert!(vet(&guard, "user/bob", ToLedger::Ended(forged.clone().into())).is_err());
        assert!(vet(&guard, "user/bob", ToLedger::Reports(DRIVER, vec![forged.clone()])).is_err());
        let as_a_node = vet(&guard, "user/bob", ToLedger::Reports(RUNNER, vec![forged]));
        assert_eq!(as_a_node, Ok(Some(ToHead::Ledger(ToLedger::Reports(RUNNER, Vec::new())))));
    }
}

#[test]
fn a_user_cannot_claim_a_job_by_describing_it_or_speak_for_nodes() {
    let guard = Guard::default();
    vet(&guard, "user/bob", ToLedger::Reports(DRIVER, vec![report(DRIVER, "bob", None)])).unwrap();
    assert!(vet(&guard, "user/bob", kill()).unwrap_err().starts_with(OWNER_UNKNOWN));
    assert_eq!(vet(&guard, "user/bob", ToLedger::HaveLeft(vec![RUNNER])), Ok(None));
    assert_eq!(guard.vet(&holder("user/bob"), ToHead::Left(driver()), &Access::default()), Ok(None));
}

#[test]
fn a_job_that_only_nodes_describe_is_barred_until_its_driver_is_gone() {
    let (guard, access) =
        (with_adas_job(), Access { revoked: ["user/ada".into()].into(), ..Access::default() });
    assert_eq!(guard.barred(&access, false).len(), 1);
    vet(&guard, "node/n", ToLedger::Reports(RUNNER, vec![report(RUNNER, "ada", Some(Verdict::Gone))]))
        .unwrap();
    assert_eq!(guard.barred(&access, false), []);
}
