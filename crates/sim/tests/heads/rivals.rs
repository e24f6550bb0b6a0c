//! Two heads that list the same members: one has been replaced and has woken, or has a copy of the other's folder.

use tenure_core::timing::{LONGEST_CUT, VERDICT_AFTER};
use tenure_core::{HeadEvent, Incarnation};

use crate::cluster::Cluster;
use crate::seconds;
use crate::stepped::Stepped;

/// The head keeps the first member. The others have had another head for longer than a cut may last.
fn with_a_rival() -> (Cluster, [Incarnation; 3]) {
    let (mut cluster, nodes @ [_, b, c]) = Cluster::of();
    for node in [b, c] {
        cluster.hang_up(node);
    }
    for _ in 0..2 * LONGEST_CUT.as_secs() {
        cluster.pass(seconds(1.0));
        for node in [b, c] {
            cluster.tell_head(HeadEvent::HasAnotherHead(node));
        }
    }
    (cluster, nodes)
}

#[test]
fn members_that_have_had_another_head_come_back_alive() {
    let (mut cluster, nodes) = with_a_rival();
    cluster.machines.values_mut().for_each(|machine| machine.is_paused = false);
    cluster.pass(seconds(30.0));
    assert_eq!(cluster.status(), (nodes.to_vec(), 0));
}

#[test]
fn a_member_that_had_another_head_gets_its_verdict_in_time_once_it_is_silent() {
    let (mut cluster, [a, b, dead]) = with_a_rival();
    cluster.machine(b).is_paused = false;
    let waited = cluster.wait_until(|cluster| cluster.machines[&a.node].buried == [dead]);
    assert!(waited <= VERDICT_AFTER + seconds(1.0), "{waited:?}");
}
