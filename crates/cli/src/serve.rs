//! `tenure head` and `tenure node`: each stays in the foreground until it is told to stop, or fails.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1};
use signal_hook::iterator::Signals;
use tenure_core::Platform;
use tenure_head::{HeadOptions, HeadServer, Keeping};
use tenure_insight::{History, Monitoring};
use tenure_link::{BindError, Credentials, Role};
use tenure_node::{NodeOptions, RunningNode, StartError, Stopped};
use tracing::{info, warn};

use crate::arguments;
use crate::scale::POOL_RESOURCE;

const FEWEST_DESCRIPTORS: u64 = 256;
/// Enough for the connections of a fleet of a thousand.
const AMPLE_DESCRIPTORS: u64 = 4096;
const ROUTE_RETRY: Duration = Duration::from_millis(500);
/// How a container's first process passes its SIGTERM on. A shutdown may send the node its own too, which is no second one.
const FORWARDED_SIGTERM: i32 = SIGUSR1;

static HAS_HANDLED_SHUTDOWN: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

pub(crate) fn head(arguments: arguments::Head, credentials: Credentials, interpreter: PathBuf) -> Result<()> {
    credentials.require(Role::Head)?;
    credentials.hide_key()?;
    let arguments::Head { host, port, dir, policy, history, history_days, etcd, metrics } = arguments;
    let keeping =
        etcd.options().map(Keeping::Etcd).or(dir.clone().map(Keeping::Folder)).unwrap_or(Keeping::Nowhere);
    let history =
        history.map(|address| History::open(address, history_days.into(), interpreter, dir)).transpose();
    let history = history.map_err(|error| anyhow!("cannot use --history: {error}"))?;
    let mut signals = prepare(&credentials)?;
    let monitoring =
        metrics.options().map(|it| Monitoring::open(&it, credentials.secret().as_ref())).transpose()?;
    let metrics_address = monitoring.as_ref().map(Monitoring::address);
    let options = HeadOptions { host, port, keeping, policy, history, credentials };
    let server = HeadServer::start_monitored(options, monitoring)?;
    metrics_address.inspect(|address| info!(%address, "serving health and metrics"));
    info!(address = %server.address(), "the head is listening");
    // A head is still of use when nobody reads its output.
    let address = server.address();
    thread::spawn(move || writeln!(io::stdout(), "{address}"));

    let (ended, waiting) = (server.end_waiter(), signals.handle());
    thread::spawn(move || {
        ended();
        waiting.close();
    });
    if signals.forever().next().is_none() {
        bail!("the head stopped on an internal error; this is a bug in tenure, please report it");
    }
    info!("stopping");
    Ok(())
}

pub(crate) fn node(
    arguments: arguments::Node,
    credentials: Credentials,
    interpreter: PathBuf,
    platform: Platform,
) -> Result<()> {
    credentials.require(Role::Node)?;
    credentials.hide_key()?;
    credentials.check_closed_to_tasks()?;
    if credentials.identity().is_some() && rustix::process::geteuid().is_root() {
        warn!("this node runs as root, so its tasks can take its key; run it as another user");
    }
    if arguments.cpus.is_none() && std::env::var_os("KUBERNETES_SERVICE_HOST").is_some() {
        warn!(
            "a pod cannot see its CPU request, so this node offers its limit, or else the whole machine; give --cpus"
        );
    }
    check_modules(&interpreter, &arguments.preload.modules)?;
    let mut signals = prepare(&credentials)?;
    // The end of a login session sends this along with SIGTERM, so it too starts a drain and is no second signal.
    let hangup = (!is_in_mask("SigIgn:", &[SIGHUP])).then_some(SIGHUP); // `nohup` leaves it ignored.
    for signal in [SIGTERM, FORWARDED_SIGTERM].into_iter().chain(hangup) {
        signals.add_signal(signal)?;
        signal_hook::flag::register(signal, HAS_HANDLED_SHUTDOWN.clone())?;
    }
    let mut resources = arguments.resources.clone().unwrap_or_default();
    resources.extend(arguments.gpus.map(|count| (tenure_core::GPU.to_owned(), count.into())));
    resources.extend(arguments.pool.as_ref().map(|name| (format!("{POOL_RESOURCE}{name}"), 1.0)));
    let options = || NodeOptions {
        host: arguments.host,
        port: arguments.port.unwrap_or(0),
        site: arguments.site.clone().unwrap_or_default(),
        is_spot: arguments.spot,
        idle_exit: arguments.idle_exit,
        dir: arguments.dir.clone(),
        cpus: arguments.cpus,
        resources: resources.clone(),
        store_bytes: arguments.store_memory,
        preload: arguments.preload.modules.clone(),
        platform: platform.clone(),
        is_signalled,
        ..NodeOptions::new(arguments.address.clone(), credentials.clone(), interpreter.clone())
    };
    let Some(node) = start_once_routed(options, &mut signals)? else { return Ok(()) };
    info!(node = %node.id(), address = %node.address(), "the node is listening");

    let waiting = signals.handle();
    let is_cut_short = AtomicBool::new(false);
    let (why, has_only_hung_up) = thread::scope(|scope| {
        let listener = scope.spawn(|| {
            let mut signals = signals.forever().peekable();
            let drain = || drain(&node, arguments.drain_timeout, &is_cut_short);
            // With no thread to be had it still drains, but a second signal has to wait.
            let first = signals.next_if(|&signal| signal != SIGINT);
            if first.is_some() && thread::Builder::new().spawn_scoped(scope, drain).is_err() {
                drain();
            }
            let mut has_had_sigterm = first == Some(SIGTERM);
            let mut is_second = |signal| signal == SIGTERM && std::mem::replace(&mut has_had_sigterm, true);
            if signals.any(|signal| signal == SIGINT || is_second(signal)) {
                info!("stopping");
                node.stop();
            }
            first == Some(SIGHUP) && !has_had_sigterm
        });
        let why = node.wait_until_stopped(Duration::MAX).expect("the wait has no end");
        waiting.close();
        (why, listener.join().unwrap_or(false))
    });
    if has_only_hung_up {
        // A supervisor restarts a node that has died of this, and not one that has drained on request.
        signal_hook::low_level::emulate_default_handler(SIGHUP)?;
    }
    match why {
        Stopped::Asked if is_cut_short.into_inner() => bail!("the node stopped before it had drained"),
        Stopped::Asked => Ok(()),
        failure => Err(failure.into()),
    }
}

/// A head's name may exist only once the head is up, and a route only once the network is. `None` after a signal.
fn start_once_routed(
    options: impl Fn() -> NodeOptions,
    signals: &mut Signals,
) -> Result<Option<RunningNode>> {
    let mut has_warned = false;
    while signals.pending().next().is_none() {
        match tenure_node::start(options()) {
            Err(StartError::Bind(error @ BindError::NoRoute { .. })) => {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!("{error}; waiting for the head");
                }
                thread::sleep(ROUTE_RETRY);
            }
            started => return Ok(Some(started?)),
        }
    }
    Ok(None)
}

/// Only that they exist. Importing them is left to the fork server, so that the node joins at once.
fn check_modules(interpreter: &Path, modules: &[String]) -> Result<()> {
    if !modules.is_empty() {
        let check =
            Command::new(interpreter).args(["-P", "-m", "tenure._worker.preload"]).args(modules).output()?;
        let why = String::from_utf8_lossy(&check.stderr);
        ensure!(check.status.success(), "{}; install it there, or take it out of --preload", why.trim());
    }
    Ok(())
}

fn drain(node: &RunningNode, timeout: Duration, is_cut_short: &AtomicBool) {
    info!("draining for up to {timeout:?}; signal again to stop at once");
    node.drain();
    let last_part = timeout / 5;
    if node.wait_until_stopped(timeout - last_part).is_none() {
        node.hurry_drain();
    }
    if node.wait_until_stopped(last_part).is_none() {
        warn!(
            "stopping before it has drained, so some tasks will run again, and what its workers' threads \
             and finalizers have yet to write is lost; see --drain-timeout"
        );
        is_cut_short.store(true, Ordering::Relaxed);
        node.stop();
    }
}

/// A signal is pending until some thread has had a CPU to handle it, which on a busy machine can take long.
fn is_signalled() -> bool {
    is_in_mask("ShdPnd:", &[SIGTERM, SIGHUP, FORWARDED_SIGTERM])
        || HAS_HANDLED_SHUTDOWN.load(Ordering::SeqCst)
}

/// Whether any of these signals is in a set that the kernel keeps for this process.
fn is_in_mask(name: &str, signals: &[i32]) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), 16).ok());
    mask.is_some_and(|mask| signals.iter().any(|signal| mask >> (signal - 1) & 1 == 1))
}

/// Signals are caught from before anything is made, so that whatever is made is cleared away.
fn prepare(credentials: &Credentials) -> Result<Signals> {
    const REMEDY: &str = "raise the hard limit (`ulimit -Hn`, or LimitNOFILE in a systemd unit)";
    let limit = tenure_link::raise_descriptor_limit();
    ensure!(limit >= FEWEST_DESCRIPTORS, "only {limit} file descriptors are allowed; {REMEDY}");
    if limit < AMPLE_DESCRIPTORS {
        warn!("{limit} file descriptors are too few for a large cluster; {REMEDY}");
    }
    ensure!(
        credentials.secret().is_none_or(|it| !it.is_weak()),
        "the cluster's secret is weak: anybody who can reach this port could test guesses offline, and then run \
         any code here; set TENURE_TOKEN to the output of `openssl rand -hex 32`"
    );
    Ok(Signals::new([SIGINT, SIGTERM, FORWARDED_SIGTERM])?)
}
