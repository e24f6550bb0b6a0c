//! The shell round the head's core. It decides nothing about nodes: it carries their messages, dials
//! those that the core asks about, saves the roster, and finds out whether this is the head that leads.
//!
//! The core has a thread to itself, which waits only for the disk or etcd. Connections are tasks on other threads, so
//! no node, however slow, holds up another. Handshakes, probes, tunnels and the dashboard have threads of their own,
//! which bounds their CPU and keeps them out of the heartbeats' queue.

mod etcd;
mod folder;
mod guard;
mod lobby;
mod office;
mod policy;
mod records;
mod scribe;
mod shell;
mod term;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

pub use etcd::{Endpoints, EndpointsError, EtcdError, EtcdOptions, decode_answer};
pub use policy::{PolicyError, read_policy};
pub use records::decode_records;
use tenure_insight::{Cluster, Dashboard, History, Ledger, Monitoring, Vitals};
use tenure_link::{BindError, Credentials, Listener, serve_as_head};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use crate::etcd::Support;
use crate::lobby::Lobby;
use crate::office::Office;
use crate::policy::Policies;

/// Members' connections have this many, and so have new callers.
const NETWORK_THREADS: usize = 2;

#[derive(Debug)]
pub struct HeadOptions {
    pub host: IpAddr,
    /// 0 is any free port.
    pub port: u16,
    pub keeping: Keeping,
    pub history: Option<History>,
    /// The file of accounts.
    pub policy: Option<PathBuf>,
    pub credentials: Credentials,
}

/// Where the roster outlives the head.
#[derive(Debug)]
pub enum Keeping {
    /// A restarted head has only the nodes' word.
    Nowhere,
    Folder(PathBuf),
    /// Every head that names the same etcd stands by for the others.
    Etcd(EtcdOptions),
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use {} as the head's folder: {error}; name another with --dir", path.display())]
    Folder { path: PathBuf, error: io::Error },
    #[error(transparent)]
    Etcd(#[from] EtcdError),
    #[error(transparent)]
    Policy(#[from] PolicyError),
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot start the head: {0}; check the limits on files and threads (`ulimit -n`, `ulimit -u`)")]
    System(#[from] io::Error),
}

/// A running head. Dropping it stops the head and frees its port.
pub struct HeadServer {
    ledger: Arc<Ledger>,
    address: SocketAddr,
    ended: Arc<OnceLock<()>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl HeadServer {
    pub fn start(options: HeadOptions) -> Result<Self, StartError> {
        Self::start_monitored(options, None)
    }

    /// The same, and it answers probes and Prometheus on that port.
    pub fn start_monitored(options: HeadOptions, monitoring: Option<Monitoring>) -> Result<Self, StartError> {
        let HeadOptions { host, port, keeping, history, policy, credentials } = options;
        let policies = policy::follow(policy, credentials.identity().is_some())?;
        let keys = credentials.follow()?;
        let (runtime, callers) = (start_runtime("tenure-head-io")?, start_runtime("tenure-callers")?);
        let listener = {
            let _within = callers.enter();
            Listener::bind(host, port)?
        };
        let address = listener.address();
        let cluster = Cluster { heads: address.into(), credentials: credentials.clone() };
        let ledger = Arc::new(Ledger::new(history, cluster.clone())?);
        let lobby = Arc::new(Lobby::new(callers.handle().clone(), ledger.clone(), policies.clone()));
        if credentials.identity().is_some() {
            credentials.set_access(lobby.access());
            callers.spawn(lobby.clone().enforce_policy(credentials.clone()));
        }
        let support = Support { fingerprint: credentials.fingerprint(), calls: lobby.calls.clone() };
        let is_etcd_up = match &keeping {
            Keeping::Etcd(options) if monitoring.is_some() => Some(etcd::probe(options)?),
            _ => None,
        };
        let office = Office::open(keeping, port, address, support)?;
        if let Some(monitoring) = monitoring {
            let (_within, lobby, policies) = (callers.enter(), lobby.clone(), policies.clone());
            let vitals = move || vitals(&lobby, &policies, is_etcd_up.as_deref());
            monitoring.serve(cluster.clone(), ledger.clone(), vitals)?;
        }
        let (calls, tunnels) = (lobby.clone(), lobby.clone());
        let dashboard = Dashboard::new(cluster);
        let visits = lobby.clone();
        // The dashboard calls this head as any command would, and such a call makes a standby challenge the leader.
        let browse = move |socket| {
            let visit = visits.leads().then(|| dashboard.clone().serve(socket));
            async {
                if let Some(visit) = visit {
                    visit.await;
                }
            }
        };
        let members = runtime.handle().clone();
        callers.spawn(serve_as_head(
            listener,
            credentials.clone(),
            move |call| {
                members.spawn(calls.clone().serve(call));
                async {}
            },
            move |address| tunnels.has_member_at(address),
            browse,
        ));

        let (stop, stopped) = oneshot::channel();
        let ended = Arc::<OnceLock<()>>::default();
        let end = EndSignal(ended.clone());
        let thread = thread::Builder::new().name("tenure-head".into()).spawn(move || {
            let (_end, _callers, _keys) = (end, callers, keys);
            runtime.block_on(async {
                tokio::select! {
                    biased;
                    _ = stopped => {}
                    () = office.hold(&lobby, host, credentials, policies) => {}
                }
            });
        })?;
        Ok(Self { ledger, address, ended, running: Some((stop, thread)) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A function that blocks until the head has ended. Before it is dropped, only a panic ends it.
    pub fn end_waiter(&self) -> impl FnOnce() + Send + use<> {
        let ended = self.ended.clone();
        move || *ended.wait()
    }
}

fn vitals(lobby: &Lobby, policies: &Policies, is_etcd_up: Option<&AtomicBool>) -> Vitals {
    let policy = policies.borrow();
    Vitals {
        leads: lobby.leads(),
        is_etcd_up: is_etcd_up.map(|it| it.load(Ordering::Relaxed)),
        is_policy_ok: !policy.is_file_bad,
        accounts: policy.in_force.accounts.0.keys().map(ToString::to_string).collect(),
    }
}

fn start_runtime(name: &str) -> io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(NETWORK_THREADS).thread_name(name).enable_all().build()
}

struct EndSignal(Arc<OnceLock<()>>);

impl Drop for EndSignal {
    fn drop(&mut self) {
        self.0.get_or_init(|| ());
    }
}

impl Drop for HeadServer {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            self.ledger.flush();
            drop(stop);
            let _ = thread.join();
        }
    }
}
