//! What becomes of a member that breaks the protocol, and of the cluster round it.

use tenure_core::timing::REMEMBRANCE;
use tenure_core::*;

use crate::cluster::{Cluster, FIRST_TERM};
use crate::seconds;
use crate::stepped::Stepped;

fn peer(incarnation: Incarnation) -> Peer {
    Peer { incarnation, address: ([127, 0, 0, 1], 1).into() }
}

fn horizon_at(number: u32) -> Horizon {
    Horizon([(FIRST_TERM, number)].into())
}

fn line(number: u32) -> Member {
    Member {
        peer: peer(Incarnation { node: NodeId(999), number, term: FIRST_TERM }),
        profile: None,
        verdict: None,
    }
}

#[test]
fn a_peer_that_breaks_the_protocol_is_not_heard_until_it_has_rejoined() {
    let unasked = Message::Ended { attempt: AttemptId(1), outcome: Outcome::HandedBack };
    for is_readable in [true, false] {
        let (mut cluster, [a, b]) = Cluster::of();
        let old_folder = cluster.folder.clone();
        cluster.lose_head();
        let batch = Event::Received { from: peer(b), to: a, messages: vec![unasked.clone(), Message::Ping] };
        let effects = cluster.tell(a, if is_readable { batch } else { Event::Unreadable(peer(b)) });
        assert!(matches!(effects[..], [Effect::Fence(fenced, _)] if fenced == peer(b)), "{effects:?}");
        assert_eq!(cluster.call(b, a), []);

        cluster.start_head(old_folder);
        cluster.wait_until(|cluster| cluster.machines[&b.node].joined != Some(b));
        let successor = cluster.machine(b).joined.unwrap();
        assert!(cluster.call(successor, a).iter().any(|effect| matches!(effect, Effect::Send { .. })));
        assert_eq!(cluster.status().0, [a, successor]);
    }
}

#[test]
fn a_driver_that_cannot_read_the_nodes_gets_none_declared_dead() {
    let (mut cluster, [a, b]) = Cluster::of();
    let driver = cluster.join_as(true);
    for node in [a, b] {
        cluster.tell(driver, Event::Unreadable(peer(node)));
    }
    cluster.pass(seconds(30.0));
    assert_eq!(cluster.status(), (vec![a, b, driver], 0));
}

#[test]
fn only_a_driver_leaves_by_telling_a_node() {
    let (mut cluster, [a, b]) = Cluster::of();
    let driver = cluster.join_as(true);
    for from in [b, driver] {
        cluster.tell(a, Event::Received { from: peer(from), to: a, messages: vec![Message::Leaving] });
    }
    cluster.power_off(driver);
    cluster.pass(seconds(2.0));
    assert_eq!(cluster.status(), (vec![a, b], 1));
}

#[test]
fn no_incarnation_number_that_a_member_claims_keeps_others_from_joining() {
    let edges = [1 << 30, (1 << 30) + (1 << 10), 1 << 31, u32::MAX - 100, u32::MAX - 1];
    for number in edges.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]) {
        for horizon in [Horizon::default(), horizon_at(number)] {
            let (mut cluster, [_, _]) = Cluster::of();
            let hello = Hello {
                policy: 0,
                me: line(number),
                version: None,
                known: Vec::new(),
                horizon: horizon.clone(),
                unheard: Unheard::default(),
            };
            cluster.say_and_hang_up(ToHead::Hello(hello));
            cluster.pass(REMEMBRANCE * 2);
            cluster.start_head(cluster.folder.clone());
            cluster.join();
            assert_eq!(cluster.status().0.len(), 3, "{number} and {horizon:?}");
        }
    }
}

#[test]
fn a_head_ignores_saved_numbers_that_are_out_of_range() {
    let (mut cluster, nodes) = Cluster::of::<2>();
    let poison = [RosterRecord::Line(line(u32::MAX)), RosterRecord::Horizon(horizon_at(u32::MAX))];
    cluster.start_head([&cluster.folder[..], &poison].concat());
    cluster.pass(REMEMBRANCE + seconds(30.0));
    assert_eq!(cluster.status(), (nodes.to_vec(), 0));
}
