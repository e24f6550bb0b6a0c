//! The weights by which a runner shares itself between jobs, across a silence of the head.

use std::sync::Arc;
use std::time::Duration;

use tenure_core::timing::REMEMBRANCE;
use tenure_core::*;

use crate::cluster::FIRST_TERM;

const RUNNER: u64 = 1;

fn hello(number: u64) -> ToHead {
    let profile = Profile {
        hostname: String::new(),
        pid: 0,
        program: String::new(),
        started: Moment::default(),
        has_driver: number != RUNNER,
        platform: Default::default(),
        site: Default::default(),
        is_spot: false,
        resources: Resources { cpu: if number == RUNNER { 4 * UNIT } else { 0 }, named: Default::default() },
        store_bytes: 1,
    };
    let incarnation = Incarnation { node: NodeId(number), number: 0, term: FIRST_TERM };
    let peer = Peer { incarnation, address: ([127, 0, 0, 1], 1).into() };
    let me = Member { peer, profile: Some(Arc::new(profile)), verdict: None };
    let (version, known, horizon, unheard) = Default::default();
    ToHead::Hello(Hello { me, version, known, horizon, unheard, policy: 0 })
}

fn demand(driver: u64) -> ToHead {
    let claim = ClaimId { job: JobId::of_driver(NodeId(driver)), pool: NodePool::Cpu };
    let (share, cpu) = (4 * UNIT, 4 * UNIT);
    let claimant = Claimant { weight: driver, ..Claimant::default() };
    ToHead::Demand(DemandReport { claim, claimant, share, cpu, waiting: None, previous: Vec::new() })
}

#[test]
fn a_runner_that_says_hello_again_on_a_connection_that_it_has_kept_is_told_its_weights_again() {
    let (origin, host, mut now) = (Origin::Founder, [127, 0, 0, 1].into(), Time::default());
    let mut head = Head::new(HeadConfig { origin, term: FIRST_TERM, host, remembrance: REMEMBRANCE }, now);
    let mut weights_after = |messages: &[(u64, ToHead)]| {
        let mut effects = Vec::new();
        for (sender, message) in messages {
            head.handle(now, HeadEvent::Received(ConnectionId(*sender), message.clone()));
        }
        for _ in 0..20 {
            now = now + Duration::from_millis(50);
            head.poll(now, &mut effects);
        }
        effects
            .into_iter()
            .rfind(|it| matches!(it, HeadEffect::Send(_, FromHead::Advice(Advice::Weights(_)))))
    };
    weights_after(&[RUNNER, 2, 3].map(|number| (number, hello(number))));
    let told = weights_after(&[2, 3].map(|driver| (driver, demand(driver))));
    assert!(told.is_some());
    assert_eq!(weights_after(&[(RUNNER, hello(RUNNER))]), told);
}
