use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use tenure_core::timing::HEARTBEAT;
use tenure_core::{Event, FromHead, Peer, ToHead};
use tenure_link::{
    Absence, Credentials, DialError, Listener, Notice, probe, raise_descriptor_limit, serve_as_head,
};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::harness::{NOWHERE, Node, credentials, member, numbered, until};
use crate::proxy::{Fault, Proxy, can_drop_dials};

const ACK: FromHead = FromHead::Ack {
    gives_verdicts: true,
    is_overloaded: false,
    vouched: Vec::new(),
    dead_owners: Vec::new(),
    silent_drivers: None,
    quiet: Vec::new(),
};

/// A head that acknowledges everything.
fn start_head() -> SocketAddr {
    let listener = Listener::bind(Ipv4Addr::LOCALHOST.into(), 0).unwrap();
    let address = listener.address();
    tokio::spawn(serve_as_head(
        listener,
        member(),
        |call| async move {
            let (sender, outgoing) = mpsc::channel(1);
            let _ = call.converse(outgoing, |_| async { sender.send(ACK).await.unwrap() }).await;
        },
        |_| true,
        |_| async {},
    ));
    address
}

async fn refusal(head: SocketAddr, credentials: Credentials) -> DialError {
    match Node::start_with(head.into(), credentials).notice().await {
        Notice::Fatal(error) => error.cause,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_wrong_secret_version_or_address_is_fatal_and_says_which() {
    let (head, node) = (start_head(), Node::start());
    assert!(matches!(refusal(head, credentials("guess", 11)).await, DialError::WrongSecret));
    let versions = refusal(head, credentials("secret", 12)).await.to_string();
    assert!(versions.contains("Python 3.11") && versions.contains("Python 3.12"), "{versions}");
    assert!(refusal(node.peer.address, member()).await.to_string().contains("not a head"));
}

#[tokio::test]
async fn a_node_finds_the_live_head_and_keeps_coming_back() {
    let proxy = Proxy::to(start_head()).await;
    let heads = format!("{},localhost:{}", SocketAddr::from(NOWHERE), proxy.address.port());
    let mut node = Node::start_with(heads.parse().unwrap(), member());
    for round in 0..4 {
        assert_eq!(node.event().await, Event::HeadConnected);
        node.effect(|network| network.to_head(ToHead::Status));
        assert_eq!(node.event().await, Event::FromHead(ACK));
        if round % 2 == 0 {
            proxy.inflict(Fault::Reset);
        } else {
            proxy.inflict(Fault::Silence);
            node.effect(|network| network.redial_head());
        }
    }
}

#[tokio::test]
async fn the_connection_to_a_silent_head_is_kept_once_if_the_kernel_delivers() {
    let proxy = Proxy::to(start_head()).await;
    let mut node = Node::start_with(proxy.address.into(), member());
    assert_eq!(node.event().await, Event::HeadConnected);
    for _ in 0..2 {
        node.effect(|network| assert!(network.keep_or_redial_head()));
        node.effect(|network| network.to_head(ToHead::Status));
        assert_eq!(node.event().await, Event::FromHead(ACK));
    }
    assert_eq!(proxy.accepted(), 1);
    node.effect(|network| assert!(network.keep_or_redial_head() && !network.keep_or_redial_head()));
    assert_eq!(node.event().await, Event::HeadConnected);
    assert_eq!(proxy.accepted(), 2);
}

#[tokio::test]
async fn heartbeats_go_on_while_the_loop_is_busy() {
    let mut node = Node::start_with(start_head().into(), member());
    assert_eq!(node.event().await, Event::HeadConnected);
    node.effect(|network| {
        let (usage, strangers, unreachable) = Default::default();
        network.to_head(ToHead::Heartbeat {
            span: HEARTBEAT,
            usage: Box::new(usage),
            strangers,
            unreachable,
            is_repeat: false,
        });
        let began = Instant::now();
        while began.elapsed() < 8 * HEARTBEAT {}
    });
    for _ in 0..3 {
        assert_eq!(node.event().await, Event::FromHead(ACK));
    }
}

#[tokio::test]
async fn a_node_whose_head_is_late_calls_only_the_others_and_changes_to_one_that_answers() {
    if !can_drop_dials() {
        return;
    }
    let (first, second) = (Proxy::to(start_head()).await, Proxy::to(start_head()).await);
    second.drop_dials();
    let mut node =
        Node::start_with(format!("{},{}", first.address, second.address).parse().unwrap(), member());
    assert_eq!(node.event().await, Event::HeadConnected);
    second.take_dials();
    node.effect(|network| network.seek_head());
    assert_eq!(node.event().await, Event::HeadConnected);
    until(|| first.open() == 0).await;
    node.effect(|network| network.to_head(ToHead::Status));
    assert_eq!(node.event().await, Event::FromHead(ACK));
    assert_eq!((first.accepted(), second.open()), (1, 1));
}

#[tokio::test]
async fn a_node_stops_calling_the_standbys_when_its_late_head_speaks() {
    let listener = Listener::bind(Ipv4Addr::LOCALHOST.into(), 0).unwrap();
    let standby = Proxy::to(listener.address()).await;
    tokio::spawn(serve_as_head(listener, member(), |call| call.decline(), |_| true, |_| async {}));
    let mut node =
        Node::start_with(format!("{},{}", start_head(), standby.address).parse().unwrap(), member());
    assert_eq!(node.event().await, Event::HeadConnected);
    let calls = standby.accepted();
    node.effect(|network| network.seek_head());
    until(|| standby.accepted() > calls + 1).await;

    node.effect(|network| network.to_head(ToHead::Status));
    assert_eq!(node.event().await, Event::FromHead(ACK));
    let calls = standby.accepted();
    sleep(Duration::from_secs(1)).await;
    assert!(standby.accepted() <= calls + 1, "only one call can have been on its way");
}

#[tokio::test]
async fn strangers_do_not_keep_a_member_out() {
    let (a, mut b) = (Node::start(), Node::start());
    let mut strangers = Vec::new();
    for number in 0..(raise_descriptor_limit() / 4).min(1500) {
        let mut stranger = TcpStream::connect(b.peer.address).await.unwrap();
        let garbage: [&[u8]; 5] =
            [b"", b"", b"\x16\x03\x01\x3f\xff", &[0xff; 4096], b"GET / HTTP/1.1\r\n\r\n"];
        let _ = stranger.write_all(garbage[number as usize % garbage.len()]).await;
        strangers.push(stranger);
    }
    a.send(b.peer, numbered(0));
    assert_eq!(b.received().await, numbered(0));
}

#[tokio::test]
async fn a_node_is_gone_if_its_port_refuses_or_is_anothers_but_not_if_it_is_silent() {
    let (node, other) = (Node::start(), Node::start());
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let gone_at =
        async |address| probe(Peer { address, ..node.peer }, tenure_core::TermId(1), &member()).await;
    assert_eq!(gone_at(node.peer.address).await, None);
    assert_eq!(gone_at(NOWHERE.into()).await, Some(Absence::Certain));
    assert_eq!(gone_at(other.peer.address).await, Some(Absence::Certain));
    assert_eq!(gone_at(paused.local_addr().unwrap()).await, None);
}
