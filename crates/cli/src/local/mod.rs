//! `tenure up` and `tenure down`: a whole cluster on this machine, each part its own detached process.
//!
//! `up` either leaves a cluster whose nodes have all joined, or leaves nothing.

mod process;
mod record;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tenure_insight::Cluster;
use tenure_link::{Credentials, Heads};

use self::process::Process;
pub use self::record::decode_processes;
use self::record::{Record, Role, address};
use crate::arguments::Up;

const POLL: Duration = Duration::from_millis(25);
/// How long to wait with no further node joining.
const JOIN_PATIENCE: Duration = Duration::from_secs(60);
const LOG_LINES_SHOWN: usize = 10;

pub(crate) fn up(options: &Up, credentials: &Credentials, interpreter: &Path) -> Result<()> {
    anyhow::ensure!(
        credentials.secret().is_some(),
        "`tenure up` uses a secret; unset TENURE_IDENTITY and TENURE_AUTHORITY"
    );
    let record = Record::lock()?;
    if record.processes().iter().any(|(_, process)| process.is_running()) {
        let at = address()?.map(|address| format!(" at {address}")).unwrap_or_default();
        bail!("a cluster is already up{at}; stop it first with `tenure down`");
    }
    record.start_afresh()?;

    let interrupted = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let mut launch = Launch { record: &record, interpreter, interrupted, started: Vec::new() };
    let address = launch.cluster(options, credentials).or_else(|error| stop(&record).and(Err(error)))?;
    writeln!(io::stdout(), "{address}")?;
    eprintln!("The cluster is up, with its logs in {}.", record.folder().display());
    eprintln!("Use it with `export TENURE_ADDRESS={address}`, and stop it with `tenure down`.");
    eprintln!("`tenure dashboard` says where to watch it.");
    Ok(())
}

pub(crate) fn down() -> Result<()> {
    match stop(&Record::lock()?)? {
        0 => eprintln!("No cluster was up."),
        count => eprintln!("Stopped {count} processes."),
    }
    Ok(())
}

/// The cluster that was named, or else the one that `up` started.
pub(crate) fn or_this_machine(named: Option<Heads>) -> Result<Heads> {
    const UNNAMED: &str =
        "no cluster was named; give --address, set TENURE_ADDRESS, or start one with `tenure up`";
    named.map_or_else(|| Ok(address()?.context(UNNAMED)?.into()), Ok)
}

/// As [`or_this_machine`], or else a cluster that `tenure.init()` has started: that of the driver which runs this command,
/// as a notebook does, or the only one.
pub(crate) fn or_any_here(named: Option<Heads>) -> Result<Heads> {
    or_this_machine(named).or_else(|unnamed| {
        let mut started = tenure_node::heads_of_drivers().unwrap_or_default();
        let own = process::ancestors().find_map(|pid| started.iter().position(|(driver, _)| *driver == pid));
        match (own, started.len()) {
            (None, 0) => Err(unnamed),
            (Some(_), _) | (None, 1) => Ok(started.swap_remove(own.unwrap_or(0)).1),
            (None, _) => {
                let list: Vec<_> =
                    started.iter().map(|(pid, heads)| format!("{heads} (pid {pid})")).collect();
                Err(anyhow::anyhow!(
                    "several programs have started a cluster here; give one as --address: {}",
                    list.join(", ")
                ))
            }
        }
    })
}

/// The nodes go first, so that they have a head to say goodbye to.
fn stop(record: &Record) -> Result<usize> {
    let recorded = record.processes();
    let mut count = 0;
    for role in [Role::Node, Role::Head] {
        let processes = recorded.iter().filter(|(its_role, _)| *its_role == role).map(|(_, process)| process);
        count += process::end_all(processes.collect())?;
    }
    record.remove()?;
    Ok(count)
}

struct Launch<'a> {
    record: &'a Record,
    interpreter: &'a Path,
    interrupted: Arc<AtomicBool>,
    started: Vec<Started>,
}

struct Started {
    name: String,
    child: Child,
    log: PathBuf,
}

impl Launch<'_> {
    fn cluster(&mut self, options: &Up, credentials: &Credentials) -> Result<SocketAddr> {
        let address = self.head(options)?;
        self.record.set_address(address)?;
        let nodes = u64::from(options.nodes);
        let cores = thread::available_parallelism()?.get() as u64;
        let store_bytes = tenure_node::default_store_bytes()?;
        let mut flags = vec![
            format!("--address={address}"),
            format!("--cpus={}", options.cpus.unwrap_or((cores / nodes).max(1) as f64)),
            format!("--store-memory={}", options.store_memory.unwrap_or(store_bytes / nodes)),
        ];
        flags.extend(options.preload.modules.iter().map(|module| format!("--preload={module}")));
        for number in 0..nodes {
            // The first node has all the GPUs, or several would give out the same one.
            flags.extend((number == 1).then(|| "--gpus=0".to_owned()));
            self.start(Role::Node, format!("node{number}"), &flags)?;
        }
        self.wait_for_nodes(&Cluster { heads: address.into(), credentials: credentials.clone() })?;
        Ok(address)
    }

    /// The head prints its address once it listens.
    fn head(&mut self, options: &Up) -> Result<SocketAddr> {
        let mut flags = vec![format!("--port={}", options.port.unwrap_or(0))];
        flags.extend(options.history.iter().map(|address| format!("--history={address}")));
        let head = self.start(Role::Head, "head".into(), &flags)?;
        let output = BufReader::new(head.child.stdout.take().expect("the head's output is piped"));
        let address = output.lines().map_while(Result::ok).find_map(|line| line.parse().ok());
        address.ok_or_else(|| head.failure())
    }

    fn start(&mut self, role: Role, name: String, flags: &[String]) -> Result<&mut Started> {
        self.check_interruption()?;
        let folder = self.record.folder().join(&name);
        let log = self.record.by_descriptor().join(&name).with_extension("log");
        let log_file = File::create(&log)?;
        let stdout = match role {
            Role::Head => Stdio::piped(),
            Role::Node => log_file.try_clone()?.into(),
        };
        let child = Command::new(self.interpreter)
            .args(role.arguments())
            .arg(folder)
            .args(flags)
            .stdin(Stdio::null())
            .stdout(stdout)
            .stderr(log_file)
            .spawn();
        let mut child = child.map_err(|error| anyhow!("cannot start {name}: {error}; try fewer nodes"))?;
        if let Err(error) = Process::identify(child.id()).and_then(|process| self.record.add(role, process)) {
            child.kill()?;
            bail!("cannot record {name} in {}: {error}", self.record.folder().display());
        }
        self.started.push(Started { name, child, log });
        Ok(self.started.last_mut().expect("it was just pushed"))
    }

    fn wait_for_nodes(&mut self, cluster: &Cluster) -> Result<()> {
        let wanted = self.started.len() - 1;
        let (mut most_joined, mut last_join) = (0, Instant::now());
        loop {
            self.check_interruption()?;
            for started in &mut self.started {
                if started.child.try_wait()?.is_some() {
                    return Err(started.failure());
                }
            }
            // A head that is too busy to answer is asked again.
            let members = cluster.status().map_or(Vec::new(), |status| status.nodes);
            let joined = members.iter().filter(|node| node.alive && !node.has_driver).count();
            if joined >= wanted {
                return Ok(());
            }
            if joined > most_joined {
                (most_joined, last_join) = (joined, Instant::now());
            }
            ensure!(last_join.elapsed() < JOIN_PATIENCE, "only {joined} of {wanted} nodes joined; try fewer");
            thread::sleep(POLL);
        }
    }

    fn check_interruption(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted, so the cluster was stopped again");
        Ok(())
    }
}

impl Started {
    fn failure(&self) -> anyhow::Error {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        anyhow!("{} exited as it started:\n  {last}", self.name)
    }
}
