use std::collections::BTreeSet;
use std::time::Duration;

use tenure_core::{
    CopyId, DISK_BASE, Download, DownloadError, Event, Extent, NodeId, OwnerId, Peer, ProcessId, Seq,
    TransferId,
};
use tenure_link::Notice;
use tenure_store::checksum;

use crate::harness::{ARENA, NOWHERE, Node, until};
use crate::proxy::{Fault, Proxy, can_drop_dials};

const LARGE: u64 = (40 << 20) + 17;

/// Random bytes in a node's store.
#[derive(Clone, Copy)]
struct Stored {
    copy: CopyId,
    extent: Extent,
}

fn store(node: &Node, offset: u64, len: u64) -> Stored {
    let mut bytes = vec![0; len as usize];
    fastrand::fill(&mut bytes);
    let extent = node.extent(offset, len);
    ARENA.write(extent, &bytes).unwrap();
    let result = OwnerId { node: NodeId(1), process: ProcessId::DRIVER }.result(Seq(offset));
    Stored { copy: CopyId { result, checksum: checksum(&bytes) }, extent }
}

/// Returns where it goes, which is where the source has it in its own share.
fn download(node: &Node, number: u64, from: Peer, stored: Stored) -> Extent {
    resume(node, number, from, stored, 0)
}

fn resume(node: &Node, number: u64, from: Peer, stored: Stored, filled: u64) -> Extent {
    let into = node.extent(stored.copy.result.seq.0, stored.extent.len);
    let download = Download {
        transfer: TransferId(number),
        from,
        copy: stored.copy,
        into,
        filled,
        hops: 0,
        upstream: None,
    };
    node.effect(move |network| network.download(download));
    into
}

/// Plays the source's core until `count` downloads have ended and nothing is pinned.
async fn serve(
    source: &mut Node,
    sink: &mut Node,
    count: usize,
    mut grant: impl FnMut(CopyId) -> Option<Extent>,
) -> Vec<Result<(), DownloadError>> {
    let (mut outcomes, mut pinned) = (Vec::new(), BTreeSet::new());
    while outcomes.len() < count || !pinned.is_empty() {
        let event = tokio::select! {
            event = source.event() => event,
            event = sink.event() => event,
        };
        match event {
            Event::UploadWanted(transfer, wanted) => {
                let extent = grant(wanted.copy);
                pinned.extend(extent.map(|_| transfer));
                source.effect(move |network| network.upload(transfer, extent));
            }
            Event::Uploaded(transfer) => assert!(pinned.remove(&transfer)),
            Event::Progressed(..) => {}
            Event::Downloaded(_, outcome) => outcomes.push(outcome),
            other => panic!("{other:?}"),
        }
    }
    outcomes
}

async fn wanted(source: &mut Node) -> TransferId {
    match source.event().await {
        Event::UploadWanted(transfer, _) => transfer,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn copies_of_every_size_arrive_whole_in_either_tier() {
    let (mut source, mut sink) = (Node::start(), Node::start());
    for offset in [64, DISK_BASE] {
        for len in [1, 1024, 128 << 10, (512 << 10) + 1, 4 << 20, LARGE] {
            let stored = store(&source, offset, len);
            let into = download(&sink, offset + len, source.peer, stored);
            assert_eq!(serve(&mut source, &mut sink, 1, |_| Some(stored.extent)).await, [Ok(())]);
            let [received, sent] = [into, stored.extent]
                .map(|it| ARENA.load(it, stored.copy.checksum, || true).unwrap().unwrap());
            assert!(received.bytes() == sent.bytes());
        }
    }
}

#[tokio::test]
async fn a_download_goes_on_from_what_another_reported_and_checks_that_too() {
    for (is_damaged, expected) in [(false, Ok(())), (true, Err(DownloadError::Corrupt))] {
        let (mut first, mut second, mut sink) = (Node::start(), Node::start(), Node::start());
        let stored = store(&first, 64, LARGE);
        let into = download(&sink, 0, first.peer, stored);
        let filled = loop {
            tokio::select! {
                event = first.event() => if let Event::UploadWanted(transfer, wanted) = event {
                    let granted = (wanted.end < LARGE / 2).then_some(stored.extent);
                    first.effect(move |network| network.upload(transfer, granted));
                },
                event = sink.event() => match event {
                    Event::Progressed(_, filled) => break filled,
                    other => panic!("{other:?}"),
                },
            }
        };
        assert!(ARENA.view(into)[..filled as usize] == ARENA.view(stored.extent)[..filled as usize]);
        sink.effect(|network| network.abort(TransferId(0)));
        while !matches!(sink.event().await, Event::Downloaded(..)) {}

        if is_damaged {
            ARENA.write(into, &[!ARENA.view(into)[0]]).unwrap();
        }
        resume(&sink, 1, second.peer, stored, filled);
        assert_eq!(serve(&mut second, &mut sink, 1, |_| Some(stored.extent)).await, [expected]);
    }
}

#[tokio::test]
async fn many_small_copies_share_one_connection() {
    let (mut source, mut sink) = (Node::start(), Node::start());
    let proxy = Proxy::to(source.peer.address).await;
    for number in 0..20_000 {
        download(&sink, number, proxy.fronting(source.peer), store(&source, 1024 * number, 1024));
    }
    let first = source.extent(0, 1024);
    let grant = |copy: CopyId| Some(Extent { offset: first.offset + copy.result.seq.0, ..first });
    assert!(serve(&mut source, &mut sink, 20_000, grant).await.iter().all(Result::is_ok));
    assert_eq!(proxy.accepted(), 1);
}

#[tokio::test]
async fn each_failure_has_its_own_error() {
    let (mut source, mut sink) = (Node::start(), Node::start());
    let stored = store(&source, 0, 4096);
    let (short, shifted) = (source.extent(0, 4095), source.extent(1, 4096));
    let refusing = Peer { address: NOWHERE.into(), ..Node::start().peer };
    let cases = [
        (source.peer, None, DownloadError::Missing),
        (source.peer, Some(short), DownloadError::Missing),
        (source.peer, Some(shifted), DownloadError::Corrupt),
        (refusing, None, DownloadError::Broken),
    ];
    for (number, (from, extent, error)) in (0..).zip(cases) {
        download(&sink, number, from, stored);
        assert_eq!(serve(&mut source, &mut sink, 1, |_| extent).await, [Err(error)]);
    }
}

#[tokio::test]
async fn a_download_outlives_its_connections_and_leaves_nothing_pinned() {
    for fault in [Fault::Reset, Fault::Silence] {
        let (mut source, mut sink) = (Node::start(), Node::start());
        let proxy = Proxy::to(source.peer.address).await;
        let stored = store(&source, 0, 2 * LARGE);
        download(&sink, 0, proxy.fronting(source.peer), stored);
        let mut requests = 0;
        let grant = |_| {
            requests += 1;
            if requests == 14 {
                proxy.inflict(fault);
            }
            Some(stored.extent)
        };
        assert_eq!(serve(&mut source, &mut sink, 1, grant).await, [Ok(())]);
    }
}

#[tokio::test]
async fn a_download_goes_round_a_cut() {
    if !can_drop_dials() {
        return;
    }
    let (mut source, mut sink, relay) = (Node::start(), Node::start(), Node::start());
    let (front, to_relay) = (Proxy::to(source.peer.address).await, Proxy::to(relay.peer.address).await);
    let stored = store(&source, 0, 3 << 20);
    front.drop_dials();
    download(&sink, 0, front.fronting(source.peer), stored);
    assert!(matches!(sink.notice().await, Notice::RelaysWanted));
    front.take_dials();
    let relays = vec![to_relay.fronting(relay.peer)];
    sink.effect(|network| network.set_relays(relays));
    assert_eq!(serve(&mut source, &mut sink, 1, |_| Some(stored.extent)).await, [Ok(())]);
    assert_eq!(to_relay.accepted(), 1);
}

#[tokio::test]
async fn a_request_that_the_source_holds_back_stays_alive_and_delays_no_other() {
    let (mut source, mut sink) = (Node::start(), Node::start());
    let (slow, quick) = (store(&source, 0, 1024), store(&source, 1024, 1024));
    download(&sink, 0, source.peer, slow);
    let held = wanted(&mut source).await;
    download(&sink, 1, source.peer, quick);
    assert_eq!(serve(&mut source, &mut sink, 1, |_| Some(quick.extent)).await, [Ok(())]);

    // The delay is the fault: it is longer than a silent source is given.
    tokio::time::sleep(Duration::from_secs(6)).await;
    source.effect(move |network| network.upload(held, Some(slow.extent)));
    assert_eq!(sink.event().await, Event::Downloaded(TransferId(0), Ok(())));
    assert_eq!(source.event().await, Event::Uploaded(held));
}

#[tokio::test]
async fn a_paused_source_breaks_the_download() {
    let (source, mut sink) = (Node::start(), Node::start());
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    download(
        &sink,
        0,
        Peer { address: paused.local_addr().unwrap(), ..source.peer },
        store(&source, 0, 1024),
    );
    assert_eq!(sink.event().await, Event::Downloaded(TransferId(0), Err(DownloadError::Broken)));
}

#[tokio::test]
async fn nothing_is_written_after_an_abort_has_been_answered() {
    let (mut source, mut sink) = (Node::start(), Node::start());
    let (aborted, later) = (store(&source, 0, 1024), store(&source, 1024, 1024));
    let into = download(&sink, 0, source.peer, aborted);
    let held = wanted(&mut source).await;
    sink.effect(|network| network.abort(TransferId(0)));
    assert_eq!(sink.event().await, Event::Downloaded(TransferId(0), Err(DownloadError::Broken)));

    source.effect(move |network| network.upload(held, Some(aborted.extent)));
    assert_eq!(source.event().await, Event::Uploaded(held));
    download(&sink, 1, source.peer, later);
    assert_eq!(serve(&mut source, &mut sink, 1, |_| Some(later.extent)).await, [Ok(())]);
    assert!(ARENA.view(into).iter().all(|&byte| byte == 0));
}

/// Of its five pieces the first and the last share a lane, which would otherwise stay open for the last.
#[tokio::test]
async fn a_lane_hangs_up_on_a_large_download_that_has_been_aborted() {
    let (mut source, mut sink) = (Node::start(), Node::start());
    let (stored, proxy) = (store(&source, 0, 17 << 20), Proxy::to(source.peer.address).await);
    download(&sink, 0, proxy.fronting(source.peer), stored);
    let mut pieces = BTreeSet::new();
    while pieces.len() < 5 {
        let Event::UploadWanted(transfer, wanted) = source.event().await else { panic!() };
        pieces.insert((wanted.end, transfer.0));
    }
    sink.effect(|network| network.abort(TransferId(0)));
    assert_eq!(sink.event().await, Event::Downloaded(TransferId(0), Err(DownloadError::Broken)));

    let first = TransferId(pieces.first().unwrap().1);
    source.effect(move |network| network.upload(first, Some(stored.extent)));
    // The other three hang up when the source next says that it is working, which may be first.
    until(|| proxy.open() == 0).await;
}

#[tokio::test]
async fn forgetting_the_source_ends_its_downloads() {
    let (mut source, mut sink) = (Node::start(), Node::start());
    let (stored, dead) = (store(&source, 0, 1024), source.peer.incarnation);
    download(&sink, 0, source.peer, stored);
    wanted(&mut source).await;
    sink.effect(move |network| network.forget(dead));
    assert_eq!(sink.event().await, Event::Downloaded(TransferId(0), Err(DownloadError::Broken)));
}
