//! Terms against a real etcd of one member. Whole clusters are tested in `tests/membership/test_heads.py`.

use std::io::{self, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::process::{self, Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use tempfile::TempDir;
use tenure_core::{Origin, RosterRecord};
use tokio::runtime::Builder;

use super::driving::Leading;
use super::*;
use crate::records::tests::line;
use crate::term::Term;

const PATIENCE: Duration = Duration::from_secs(60);

struct Etcd {
    process: Child,
    url: String,
    _folder: TempDir,
}

impl Etcd {
    /// `None` if it is not installed, which in CI is a failure. Each test has a `host` of its own.
    fn start(host: u8) -> Option<Self> {
        let [.., high, low] = process::id().to_be_bytes();
        let ports = [(); 2].map(|()| TcpListener::bind((Ipv4Addr::new(127, host, high, low), 0)).unwrap());
        let [url, peer_url] = ports.map(|port| format!("http://{}", port.local_addr().unwrap()));
        let folder = tempfile::tempdir().unwrap();
        let spawned = Command::new("etcd")
            .args(["--listen-client-urls", &url, "--advertise-client-urls", &url])
            .args(["--listen-peer-urls", &peer_url])
            .current_dir(&folder)
            .stderr(Stdio::null())
            .spawn();
        if spawned.is_err() && env::var_os("CI").is_none() {
            // Not through `eprintln!`, which a passing test does not show.
            writeln!(io::stderr(), "SKIPPED: needs etcd (Debian's etcd-server)").unwrap();
            return None;
        }
        Some(Self { process: spawned.expect("etcd is installed"), url, _folder: folder })
    }

    fn contender(&self) -> Contender {
        let endpoints = self.url.parse().unwrap();
        let options = EtcdOptions { endpoints, prefix: "/test".into(), authority: None, identity: None };
        eventually(|| Contender::connect(&options, ([127, 0, 0, 1], 1).into(), Default::default()).ok())
    }

    fn take_over(&self) -> (Leading, Vec<RosterRecord>) {
        let mut contender = self.contender();
        let runtime = Builder::new_current_thread().enable_time().build().unwrap();
        match eventually(|| runtime.block_on(contender.step())) {
            (term, Origin::Successor(saved)) => (term, saved),
            (_, origin) => panic!("{origin:?}"),
        }
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(began.elapsed() < PATIENCE, "it never happened");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_head_that_has_been_replaced_writes_nothing() {
    let Some(etcd) = Etcd::start(201) else { return };
    let (mut old, _) = etcd.take_over();
    old.append(&[line(1, None)]).unwrap();
    let (new, saved) = etcd.take_over();
    assert_eq!(saved, [line(1, None)]);

    assert!(old.append(&[line(2, None)]).is_err());
    assert!(old.replace(&[]).is_err());
    drop(new);
    assert_eq!(etcd.take_over().1, saved);
}

#[test]
fn the_next_term_finds_the_last_replacement_and_what_followed_it() {
    let Some(etcd) = Etcd::start(202) else { return };
    let lines: Vec<_> = (0..2500).map(|node| line(node, None)).collect();
    etcd.take_over().0.append(&lines[..100]).unwrap();
    let (mut term, _) = etcd.take_over();
    term.append(&lines[100..200]).unwrap();
    term.replace(&lines[200..2400]).unwrap();
    term.append(&lines[2400..]).unwrap();
    drop(term);
    assert_eq!(etcd.take_over().1, lines[200..]);
}
