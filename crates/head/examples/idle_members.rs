//! What idle members cost a real head: `cargo run --release --example idle_members -- 11000`.
//!
//! The head has a process of its own. The members have real connections, but they only send heartbeats and answer the head.
//! They keep no roster, and say that each relay has arrived.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tenure_core::timing::HEARTBEAT;
use tenure_core::{FromHead, Hello, Incarnation, Member, NodeId, Peer, Profile, Resources, TermId, ToHead};
use tenure_head::{HeadOptions, HeadServer, Keeping};
use tenure_link::{Credentials, PythonVersion, Secret};
use tokio::sync::mpsc;
use tokio::time::sleep;

const MEASURED: Duration = Duration::from_secs(8);
const JOINS_AT_ONCE: u64 = 500;

static ANSWERED: AtomicU64 = AtomicU64::new(0);
static HEARTBEATS: AtomicU64 = AtomicU64::new(0);

#[allow(clippy::print_stdout)]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    tenure_link::raise_descriptor_limit();
    let credentials = Credentials::new(&Secret::new("benchmark"), PythonVersion { major: 3, minor: 11 });
    let argument = std::env::args().nth(1).ok_or("give the number of members")?;
    if argument == "head" {
        let (host, keeping) = (Ipv4Addr::LOCALHOST.into(), Keeping::Nowhere);
        let head = HeadServer::start(HeadOptions {
            host,
            port: 0,
            keeping,
            history: None,
            policy: None,
            credentials,
        })?;
        println!("{}", head.address());
        return Ok(std::io::stdin().read_to_end(&mut Vec::new()).map(drop)?);
    }
    let count: u64 = argument.parse()?;
    let mut head = Command::new(std::env::current_exe()?)
        .arg("head")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let output = BufReader::new(head.stdout.take().ok_or("it has a pipe")?);
    let address: SocketAddr = output.lines().next().ok_or("the head did not start")??.parse()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let began = Instant::now();
        for number in 0..=count + JOINS_AT_ONCE {
            while ANSWERED.load(Relaxed) + JOINS_AT_ONCE < number {
                sleep(Duration::from_millis(1)).await;
            }
            if number < count {
                tokio::spawn(attend(NodeId(number + 1), address, credentials.clone()));
            }
        }
        println!(
            "{count} joined in {:.1?}, with these seconds of CPU: {:.2?}",
            began.elapsed(),
            cpu_by_thread(head.id())
        );
        sleep(4 * HEARTBEAT).await;
        let (mut cores, heartbeats) = (cpu_by_thread(head.id()), HEARTBEATS.load(Relaxed));
        sleep(MEASURED).await;
        for (name, after) in cpu_by_thread(head.id()) {
            cores.entry(name).and_modify(|before| *before = (after - *before) / MEASURED.as_secs_f64());
        }
        let rate = (HEARTBEATS.load(Relaxed) - heartbeats) as f64 / MEASURED.as_secs_f64();
        let total: f64 = cores.values().sum();
        println!(
            "idle: {total:.2} cores {cores:.2?}, {rate:.0} heartbeats a second, {:.0} µs each",
            total / rate * 1e6
        );
    });
    Ok(head.kill()?)
}

async fn attend(node: NodeId, head: SocketAddr, credentials: Credentials) {
    let (hostname, pid, program, started, has_driver, platform, store_bytes, site) = Default::default();
    let resources = Resources::cpus(32);
    let profile = Profile {
        hostname,
        pid,
        program,
        started,
        has_driver,
        platform,
        resources,
        store_bytes,
        site,
        is_spot: false,
    };
    // The head dials only a member that has no connection, and would then reach itself.
    let peer = Peer { incarnation: Incarnation { node, number: 0, term: TermId(1) }, address: head };
    let me = Member { peer, profile: Some(profile.into()), verdict: None };
    let (version, known, horizon, unheard, policy) = Default::default();
    let (sender, outgoing) = mpsc::channel(64);
    let say = |word| drop(sender.try_send(word));
    say(ToHead::Hello(Hello { me, version, known, horizon, unheard, policy }));
    let first_answer = std::sync::Once::new();
    let hear = |word| {
        match word {
            FromHead::Update(_) => say(ToHead::Applied),
            FromHead::Expect(relay) => say(ToHead::Relayed(relay)),
            FromHead::Ack { .. } => _ = HEARTBEATS.fetch_add(1, Relaxed),
            _ => {}
        }
        first_answer.call_once(|| _ = ANSWERED.fetch_add(1, Relaxed));
        async {}
    };
    let beat = async {
        sleep(HEARTBEAT.mul_f64(fastrand::f64())).await;
        loop {
            let (usage, strangers, unreachable, is_repeat) = Default::default();
            say(ToHead::Heartbeat { span: HEARTBEAT, usage, strangers, unreachable, is_repeat });
            sleep(HEARTBEAT).await;
        }
    };
    let heads = head.into();
    tokio::select! {
        ending = tenure_link::call_head(&heads, &credentials, outgoing, hear) => panic!("{node} was cut off: {ending:?}"),
        never = beat => never,
    }
}

/// In seconds, by the threads' names.
fn cpu_by_thread(pid: u32) -> BTreeMap<String, f64> {
    let mut seconds = BTreeMap::new();
    for thread in std::fs::read_dir(format!("/proc/{pid}/task")).expect("the head is running").flatten() {
        let read = |name| std::fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        let nanos = read("schedstat").split(' ').next().and_then(|it| it.parse::<f64>().ok());
        *seconds.entry(read("comm").trim().to_owned()).or_default() += nanos.unwrap_or(0.0) / 1e9;
    }
    seconds
}
