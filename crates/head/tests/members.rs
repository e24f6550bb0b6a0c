//! A real head, and members that know the secret but cannot be believed.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use tenure_core::{Event, FromHead, Hello, Incarnation, Member, NodeId, Peer, TermId, ToHead};
use tenure_head::{HeadOptions, HeadServer, Keeping};
use tenure_link::greeting::Rebuff;
use tenure_link::{
    Credentials, DialError, Interview, Network, NetworkOptions, Notice, PythonVersion, Secret,
};
use tenure_store::Arena;
use tokio::time::{sleep, timeout};

/// Only turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(60);
const NODE: NodeId = NodeId(1);

fn credentials() -> Credentials {
    Credentials::new(&Secret::new("secret"), PythonVersion { major: 3, minor: 11 })
}

fn start_head(folder: &Path) -> HeadServer {
    let (host, keeping) = (Ipv4Addr::LOCALHOST.into(), Keeping::Folder(folder.join("head")));
    HeadServer::start(HeadOptions {
        host,
        port: 0,
        keeping,
        history: None,
        policy: None,
        credentials: credentials(),
    })
    .unwrap()
}

async fn connect(head: &HeadServer, folder: &Path) -> Network {
    let (heads, arena) = (head.address().into(), Arena::create(&folder.join("spill")).unwrap());
    let options = NetworkOptions { id: NODE, host: None, port: 0, heads, credentials: credentials(), arena };
    let mut network = Network::bind(options).unwrap();
    assert_eq!(next_event(&mut network).await, Event::HeadConnected);
    network
}

async fn next_event(network: &mut Network) -> Event {
    match timeout(PATIENCE, network.recv()).await.unwrap() {
        Notice::Event(event) => event,
        other => panic!("{other:?}"),
    }
}

fn peer(number: u32, address: SocketAddr) -> Peer {
    Peer { incarnation: Incarnation { node: NODE, number, term: TermId(1) }, address }
}

fn member(peer: Peer) -> Member {
    Member { peer, profile: None, verdict: None }
}

async fn say_hello(network: &mut Network, me: Peer) -> Event {
    let (version, known, horizon, unheard) = Default::default();
    network.to_head(ToHead::Hello(Hello { me: member(me), version, known, horizon, unheard, policy: 0 }));
    next_event(network).await
}

#[tokio::test]
async fn a_hello_with_the_last_incarnation_number_only_closes_its_connection() {
    let folder = tempfile::tempdir().unwrap();
    let head = start_head(folder.path());
    let mut network = connect(&head, folder.path()).await;
    let (hostile, honest) = (peer(u32::MAX, network.address()), peer(0, network.address()));
    assert_eq!(say_hello(&mut network, hostile).await, Event::HeadConnected);
    let Event::FromHead(FromHead::Update(welcome)) = say_hello(&mut network, honest).await else { panic!() };
    assert_eq!(welcome.lines, [member(honest)]);
}

#[tokio::test]
async fn the_tunnel_reaches_only_the_address_of_a_live_member() {
    let folder = tempfile::tempdir().unwrap();
    let head = start_head(folder.path());
    let is_refused = async |address| {
        let opened =
            Interview::open_through_head(peer(0, address), &head.address().into(), &credentials()).await;
        matches!(opened, Err(DialError::Rebuffed(Rebuff::NotAMember)))
    };
    let service = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut network = connect(&head, folder.path()).await;
    let address = network.address();
    assert!(is_refused(address).await);

    say_hello(&mut network, peer(0, address)).await;
    Interview::open_through_head(peer(0, address), &head.address().into(), &credentials()).await.unwrap();
    assert!(is_refused(service.local_addr().unwrap()).await);
    service.set_nonblocking(true).unwrap();
    assert!(service.accept().is_err(), "the head dialled it");

    network.to_head(ToHead::Leave);
    let refusal = async {
        while !is_refused(address).await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, refusal).await.expect("a member that has left can still be reached");
}
