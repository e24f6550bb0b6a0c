use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tenure_core::{Event, Incarnation, Message, NodeId, Peer, Resources, Warning};
use tenure_link::greeting::Rebuff;
use tenure_link::policy::PATIENCE_WHILE_DELIVERING;
use tenure_link::{DialError, Interview, Listener, Notice, serve_as_head};
use tokio::net::TcpListener;

use crate::harness::{NOWHERE, Node, member, numbered, until};
use crate::proxy::{Fault, Proxy, can_drop_dials};

#[tokio::test]
async fn dials_that_cross_lose_and_repeat_nothing() {
    for _ in 0..20 {
        let (mut a, mut b) = (Node::start(), Node::start());
        for number in 0..50 {
            a.send(b.peer, numbered(number));
            b.send(a.peer, numbered(number));
        }
        for number in 0..50 {
            let expected = |from: Peer, to: Peer| Event::Received {
                from,
                to: to.incarnation,
                messages: numbered(number),
            };
            assert_eq!(a.event().await, expected(b.peer, a.peer));
            assert_eq!(b.event().await, expected(a.peer, b.peer));
        }
    }
}

#[tokio::test]
async fn resets_lose_and_repeat_nothing() {
    let (mut a, mut b) = (Node::start(), Node::start());
    let proxy = Proxy::to(b.peer.address).await;
    a.send(proxy.fronting(b.peer), numbered(0));
    b.received().await;
    for round in 0..20 {
        let numbers = 100 * round..100 * (round + 1);
        for number in numbers.clone() {
            a.send(proxy.fronting(b.peer), numbered(number));
            b.send(a.peer, numbered(number));
            if number % 100 == round {
                proxy.inflict(Fault::Reset);
            }
            tokio::task::yield_now().await;
        }
        for number in numbers {
            assert_eq!((a.received().await, b.received().await), (numbered(number), numbered(number)));
        }
    }
}

#[tokio::test]
async fn huge_batches_cross_in_both_directions_at_once() {
    let (mut a, mut b) = (Node::start(), Node::start());
    let huge = vec![Message::Warn(Warning::Unplaceable {
        task: "x".repeat(100 << 20),
        needs: Resources::default(),
    })];
    a.send(b.peer, huge.clone());
    b.send(a.peer, huge.clone());
    assert!(a.received().await == huge && b.received().await == huge);
}

#[tokio::test]
async fn a_connection_that_falls_silent_is_replaced() {
    let (a, mut b) = (Node::start(), Node::start());
    let proxy = Proxy::to(b.peer.address).await;
    for number in 0..3 {
        a.send(proxy.fronting(b.peer), numbered(number));
        assert_eq!(b.received().await, numbered(number));
        proxy.inflict(Fault::Silence);
    }
}

#[tokio::test]
async fn a_peer_that_is_only_slow_is_not_dialled_again() {
    let (a, mut b) = (Node::start(), Node::start());
    let proxy = Proxy::to(b.peer.address).await;
    a.send(proxy.fronting(b.peer), numbered(0));
    b.received().await;
    // The proxy's kernel still acknowledges, as a paused process's does.
    proxy.inflict(Fault::Silence);
    a.send(proxy.fronting(b.peer), numbered(1));
    let began = Instant::now();
    assert_eq!(b.received().await, numbered(1));
    assert!(began.elapsed() > PATIENCE_WHILE_DELIVERING / 2);
}

#[tokio::test]
async fn an_idle_link_closes_without_alarm_and_opens_again() {
    let (mut a, mut b) = (Node::start(), Node::start());
    let proxy = Proxy::to(b.peer.address).await;
    let (from, to) = (a.peer, b.peer.incarnation);
    for number in 0..3 {
        a.send(proxy.fronting(b.peer), numbered(number));
        assert_eq!(b.event().await, Event::Received { from, to, messages: numbered(number) });
        // Time passes in steps too short to look like a stall.
        for _ in 0..1000 {
            tokio::time::pause();
            tokio::time::advance(Duration::from_millis(100)).await;
            tokio::time::resume();
            tokio::task::yield_now().await;
        }
        until(|| proxy.open() == 0).await;
    }
    b.send(a.peer, numbered(3));
    assert!(matches!(a.event().await, Event::Received { .. }));
}

/// Sends across a cut that only the dialler meets: it heals once the direct dial has been lost.
async fn send_across_a_cut(a: &mut Node, b: &mut Node, relays: Vec<Peer>) {
    let front = Proxy::to(b.peer.address).await;
    front.drop_dials();
    a.send(front.fronting(b.peer), numbered(0));
    assert!(matches!(a.notice().await, Notice::RelaysWanted));
    front.take_dials();
    a.effect(|network| network.set_relays(relays));
    assert_eq!(b.received().await, numbered(0));
    // The proxy resets its connections when it is dropped.
    std::mem::forget(front);
}

#[tokio::test]
async fn a_link_goes_round_a_cut_and_comes_back_when_it_heals() {
    if !can_drop_dials() {
        return;
    }
    let (mut a, mut b, relay) = (Node::start(), Node::start(), Node::start());
    let to_relay = Proxy::to(relay.peer.address).await;
    let dead_relay = Peer { address: NOWHERE.into(), ..relay.peer };
    send_across_a_cut(&mut a, &mut b, vec![dead_relay, to_relay.fronting(relay.peer)]).await;
    assert_eq!(to_relay.accepted(), 1);
    until(|| to_relay.open() == 0).await;
    b.send(a.peer, numbered(1));
    assert_eq!(a.received().await, numbered(1));
}

#[tokio::test]
async fn the_head_is_the_relay_of_last_resort() {
    if !can_drop_dials() {
        return;
    }
    let listener = Listener::bind(Ipv4Addr::LOCALHOST.into(), 0).unwrap();
    let to_head = Proxy::to(listener.address()).await;
    tokio::spawn(serve_as_head(
        listener,
        member(),
        |call| async move {
            let (_open, outgoing) = tokio::sync::mpsc::channel(1);
            let _ = call.converse(outgoing, async |_| ()).await;
        },
        |_| true,
        |_| async {},
    ));
    let (mut a, mut b) = (Node::start_with(to_head.address.into(), member()), Node::start());
    assert_eq!(a.event().await, Event::HeadConnected);
    send_across_a_cut(&mut a, &mut b, Vec::new()).await;
    assert_eq!(to_head.accepted(), 2);
}

#[tokio::test]
async fn a_node_relays_only_to_an_address_that_its_core_knows() {
    let (relay, target) = (Node::start(), Node::start());
    let tunnel =
        async || Interview::open_through_head(target.peer, &relay.peer.address.into(), &member()).await;
    assert!(tunnel().await.is_ok());
    relay.knows_every_address.store(false, Ordering::Relaxed);
    assert!(matches!(tunnel().await, Err(DialError::Rebuffed(Rebuff::NotAMember))));
}

#[tokio::test]
async fn more_messages_than_a_batch_holds_arrive_in_order() {
    let (a, mut b) = (Node::start(), Node::start());
    let (sent, mut arrived) = ((0..200_000).flat_map(numbered).collect::<Vec<_>>(), Vec::new());
    a.send(b.peer, sent.clone());
    while arrived.len() < sent.len() {
        arrived.extend(b.received().await);
    }
    assert!(arrived == sent);
}

#[tokio::test]
async fn a_refusal_is_reported() {
    let (mut a, b) = (Node::start(), Node::start());
    a.send(Peer { address: NOWHERE.into(), ..b.peer }, numbered(0));
    assert_eq!(a.event().await, Event::LinkBroke(b.peer.incarnation));
}

#[tokio::test]
async fn a_dropped_call_is_made_again_and_only_a_refusal_is_reported() {
    let (mut a, b) = (Node::start(), Node::start());
    let busy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    a.send(Peer { address: busy.local_addr().unwrap(), ..b.peer }, numbered(0));
    for _ in 0..3 {
        tokio::select! {
            biased;
            event = a.event() => panic!("{event:?}"),
            call = busy.accept() => drop(call),
        }
    }
    drop(busy);
    assert_eq!(a.event().await, Event::LinkBroke(b.peer.incarnation));
}

#[tokio::test]
async fn a_new_process_on_the_same_port_is_not_taken_for_the_old() {
    let (mut a, old, mut new) = (Node::start(), Node::start(), Node::start());
    a.send(Peer { address: new.peer.address, ..old.peer }, numbered(0));
    assert_eq!(a.event().await, Event::LinkBroke(old.peer.incarnation));
    a.send(new.peer, numbered(1));
    assert_eq!(new.received().await, numbered(1));
}

#[tokio::test]
async fn a_forgotten_incarnation_is_neither_heard_nor_reached_and_the_next_is() {
    let (mut a, mut b) = (Node::start(), Node::start());
    let dead = a.peer;
    a.send(b.peer, numbered(0));
    assert_eq!(b.received().await, numbered(0));

    b.effect(move |network| network.forget(dead.incarnation));
    assert_eq!(a.event().await, Event::LinkBroke(b.peer.incarnation));
    a.send(b.peer, numbered(1));
    a.effect(move |network| network.forget(dead.incarnation));
    a.peer.incarnation = Incarnation { number: 1, ..dead.incarnation };
    a.send(b.peer, numbered(2));
    assert_eq!(b.received().await, numbered(2));

    let mut c = Node::start();
    c.send(dead, numbered(3));
    assert_eq!(c.event().await, Event::LinkBroke(dead.incarnation));
    c.send(a.peer, numbered(4));
    assert_eq!(a.received().await, numbered(4));
}

#[tokio::test]
async fn what_was_sent_before_closing_arrives() {
    let (a, mut b) = (Node::start(), Node::start());
    a.send(b.peer, numbered(0));
    b.received().await;
    a.send(b.peer, numbered(1));
    drop(a);
    assert_eq!(b.received().await, numbered(1));
}

#[tokio::test]
async fn links_that_must_dial_again_take_turns_and_hold_up_no_first_dial() {
    const LINKS: usize = 80;
    const AT_ONCE: usize = 32;
    let (a, mut b) = (Node::start(), Node::start());
    let calls_open = Arc::new(AtomicUsize::new(0));
    let mut peers = Vec::new();
    for number in 0..LINKS as u64 {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let incarnation = Incarnation::unassigned(NodeId(number));
        peers.push(Peer { incarnation, address: listener.local_addr().unwrap() });
        let calls_open = calls_open.clone();
        // It hangs up on the first call, and never answers the others.
        tokio::spawn(async move {
            drop(listener.accept().await);
            while let Ok((mut call, _)) = listener.accept().await {
                calls_open.fetch_add(1, Ordering::Relaxed);
                let _ = tokio::io::copy(&mut call, &mut tokio::io::sink()).await;
                calls_open.fetch_sub(1, Ordering::Relaxed);
            }
        });
    }
    peers.into_iter().for_each(|peer| a.send(peer, numbered(0)));
    until(|| calls_open.load(Ordering::Relaxed) >= AT_ONCE).await;
    a.send(b.peer, numbered(1));
    assert_eq!(b.received().await, numbered(1));
    // That no more come can only be seen by waiting. A call that times out may overlap the next.
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(calls_open.load(Ordering::Relaxed) <= 2 * AT_ONCE);
}

/// Most of these links run on other threads than the loop's.
#[tokio::test]
async fn many_links_keep_their_order_and_send_their_last_words() {
    let (mut hub, mut peers) = (Node::start(), Vec::from_iter((0..20).map(|_| Node::start())));
    for number in 0..50 {
        peers.iter().for_each(|peer| hub.send(peer.peer, numbered(number)));
        peers.iter().for_each(|peer| peer.send(hub.peer, numbered(number)));
    }
    let mut counts = std::collections::BTreeMap::new();
    for _ in 0..50 * peers.len() {
        let Event::Received { from, messages, .. } = hub.event().await else { panic!("a link broke") };
        let count = counts.entry(from.incarnation).or_insert(0);
        assert_eq!(messages, numbered(std::mem::replace(count, *count + 1)));
    }
    peers.iter().for_each(|peer| hub.send(peer.peer, numbered(50)));
    drop(hub);
    for peer in &mut peers {
        for number in 0..=50 {
            assert_eq!(peer.received().await, numbered(number));
        }
    }
}
