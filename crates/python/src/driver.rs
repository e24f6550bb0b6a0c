//! What a driver embeds: a node, and with no cluster to join, a head too. Their threads never take the GIL.

use std::error::Error;
use std::ffi::OsStr;
use std::mem;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, Once};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tenure_core::{
    Job, JobId, JobOutcome, KILLED_BY_POLICY, OwnerId, Platform, Priority, ProcessId, Reply, Request,
    to_units,
};
use tenure_head::{HeadOptions, HeadServer, Keeping};
use tenure_insight::Cluster;
use tenure_link::{Credentials, Heads, Role, Secret};
use tenure_node::{Driver, NodeOptions, RunningNode, StartError, Stopped};

use crate::channel::{Channel, Mailbox, SIGNAL_CHECK};
use crate::disruption::{self, Disruption};
use crate::errors::{ClusterConnectionError, JobKilledError, TenureError};
use crate::fork::Generation;
use crate::offers::Offers;
use crate::session::Session;
use crate::text::short_name;

/// Long enough for a head that is starting or failing over, and short enough for a mistyped address.
const HEAD_PATIENCE: Duration = Duration::from_secs(8);

const AFTER_SHUTDOWN: &str = "tenure.shutdown() has ended the session that this handle or call belongs to. \
    Handles do not outlive their session: get their values before it ends, or submit the tasks again.";

pub struct Options<'a> {
    pub address: Option<&'a str>,
    pub port: u16,
    pub cpus: Option<f64>,
    pub resources: Vec<(String, f64)>,
    pub store_bytes: Option<u64>,
    pub name: Option<&'a str>,
    pub account: Option<&'a str>,
    pub priority: Option<Priority>,
    pub weight: f64,
    pub setup: &'a [u8],
    pub environment: &'a str,
    pub hand_over: Option<bool>,
}

/// Dropping it stops both, except in a forked child, which has neither.
pub struct Embedded {
    pub cluster: Cluster,
    pub offers: Arc<Offers>,
    node: RunningNode,
    head: Mutex<Option<HeadServer>>,
    mailbox: Arc<Mailbox>,
    generation: Generation,
    /// The error with which the process is exiting.
    uncaught: Mutex<Option<String>>,
    end_reported: Once,
}

pub fn start(py: Python<'_>, options: Options<'_>) -> PyResult<(Session, Embedded)> {
    tenure_store::reserve_standard_streams();
    // A cluster of its own has nobody else in it, so it needs no certificates.
    let credentials = match options.address {
        Some(_) => credentials(py)?,
        None => Credentials::new(&Secret::load().map_err(could_not_start)?, crate::versions::versions(py)?),
    };
    credentials.require(Role::User).map_err(could_not_start)?;
    let user = user(py, &credentials)?;
    let (heads, head, cpus) = match options.address {
        Some(address) => (parse_heads(address)?, None, Some(0.0)),
        None => {
            let host = Ipv4Addr::LOCALHOST.into();
            let head = HeadServer::start(HeadOptions {
                host,
                port: 0,
                keeping: Keeping::Nowhere,
                history: None,
                policy: None,
                credentials: credentials.clone(),
            })
            .map_err(could_not_start)?;
            (head.address().into(), Some(head), options.cpus)
        }
    };
    let (mailbox, offers) = (Arc::<Mailbox>::default(), Arc::<Offers>::default());
    let name = options.name.map(str::to_owned).or_else(|| variable("TENURE_JOB_NAME"));
    let name = short_name(&name.unwrap_or_else(|| program(py)));
    let node = tenure_node::start(NodeOptions {
        port: options.port,
        cpus,
        resources: options.resources.into_iter().collect(),
        store_bytes: options.store_bytes,
        program: name.clone(),
        site: variable("TENURE_SITE").unwrap_or_default(),
        id_prefix: variable("TENURE_SUBMISSION").and_then(|id| u64::from_str_radix(&id, 16).ok()),
        platform: if cpus == Some(0.0) { Platform::default() } else { platform(py)? },
        head_patience: Some(HEAD_PATIENCE),
        checks_reachability: head.is_none(),
        has_own_head: head.is_some(),
        driver: Some(Box::new(Postman { mailbox: Arc::clone(&mailbox), offers: Arc::clone(&offers) })),
        ..NodeOptions::new(heads.clone(), credentials.clone(), interpreter(py)?)
    })
    .map_err(|error| match error {
        StartError::Amount { .. }
        | StartError::HiddenGpus { .. }
        | StartError::StoreSize { .. }
        | StartError::Site(_) => PyValueError::new_err(error.to_string()),
        StartError::Bind(tenure_link::BindError::NoRoute { .. }) => could_not_connect(error),
        _ => could_not_start(error),
    })?;

    let (head, generation) = (Mutex::new(head), Generation::current());
    let embedded = Embedded {
        cluster: Cluster { heads, credentials },
        offers,
        node,
        head,
        mailbox,
        generation,
        uncaught: Mutex::default(),
        end_reported: Once::new(),
    };
    while !py.detach(|| embedded.node.wait_until_joined(SIGNAL_CHECK)).map_err(could_not_connect)? {
        py.check_signals()?;
    }

    let Embedded { node, mailbox, offers, .. } = &embedded;
    let named =
        options.account.map(str::to_owned).or_else(|| variable("TENURE_ACCOUNT")).map(|it| short_name(&it));
    let account = node.accounts().unwrap_or_default().admit(&user, named.as_deref(), options.priority);
    let job = Arc::new(Job {
        id: JobId::of_driver(node.id()),
        name: name.into(),
        account: account.map_err(|why| PyValueError::new_err(why.to_string()))?,
        user,
        priority: options.priority,
        weight: to_units(options.weight),
        setup: options.setup.into(),
        environment: options.environment.into(),
        hand_over: options.hand_over,
    });
    let owner = OwnerId { node: node.id(), process: ProcessId::DRIVER };
    let channel = Channel::embedded(node.requests().clone(), Arc::clone(mailbox));
    offers.open(node.requests().clone());
    channel.post(Request::Enrol(job.clone()));
    let session = Session::new(channel, owner, job, node.arena().clone());
    node.own_job().job.get_or_init(|| Arc::clone(&session.job));
    Ok((session, embedded))
}

impl Embedded {
    pub fn host(&self) -> std::net::IpAddr {
        self.node.address().ip()
    }

    /// Says how the job is ending, unless that has been said or it has been killed. Returns whether it counted.
    pub fn set_outcome(&self, outcome: JobOutcome) -> bool {
        self.generation.is_current() && self.node.own_job().outcome.set(outcome).is_ok()
    }

    /// Leaves the job's outcome to this process's exit status.
    pub fn end_with_process(&self, uncaught: Option<String>) {
        if self.set_outcome(JobOutcome::Exiting) {
            *self.uncaught.lock() = uncaught;
        }
    }

    pub fn was_killed(&self) -> bool {
        matches!(self.node.own_job().outcome.get(), Some(JobOutcome::Killed(_)))
    }

    /// Returns once the workers are dead and the files are gone.
    pub fn stop(&self) {
        if self.generation.is_current() {
            self.node.stop();
            self.mailbox.close(AFTER_SHUTDOWN.to_owned());
            let had_own_head = self.head.lock().take().is_some();
            self.end_reported.call_once(|| {
                if !had_own_head {
                    self.report_end();
                }
            });
        }
    }

    /// The node has sent its last report too, but does not know whether a head got it.
    fn report_end(&self) {
        match self.node.own_job().ending.get() {
            Some(ending) if ending.0.outcome == Some(JobOutcome::Exiting) => {
                crate::exit_status::report_at_exit(
                    self.cluster.clone(),
                    ending.clone(),
                    self.uncaught.lock().take(),
                );
            }
            Some((report, witnesses)) => self.cluster.report_end(report, witnesses),
            None => {}
        }
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        self.stop();
        mem::forget(self.head.get_mut().take());
    }
}

/// Files the node's replies, on the node's thread.
struct Postman {
    mailbox: Arc<Mailbox>,
    offers: Arc<Offers>,
}

impl Driver for Postman {
    fn deliver(&mut self, replies: &mut Vec<Reply>) {
        replies
            .retain(|reply| !matches!(reply, Reply::Wanted(wanter, key) if self.offers.serve(*wanter, key)));
        self.mailbox.file(replies.drain(..));
    }

    fn closed(&mut self, why: &Stopped) {
        if let Stopped::Killed { by } = why {
            let how = if by.starts_with(KILLED_BY_POLICY) { "" } else { ", with `tenure kill`" };
            let why =
                format!("This job was killed by {by}{how}. Its tasks have ended and its results are gone.");
            return self.mailbox.close_with(why, JobKilledError::new_err);
        }
        let text = match why {
            Stopped::Asked => AFTER_SHUTDOWN.to_owned(),
            why => format!("This driver's session has ended: {why}. Call tenure.init() to start another."),
        };
        match why {
            // A submitted script is launched again after this error, since the refusal may be of its node.
            Stopped::Refused(_) => self.mailbox.close_with(text, ClusterConnectionError::new_err),
            _ => self.mailbox.close(text),
        }
    }
}

/// The script's name. Its arguments are left out, since they may be secret.
fn program(py: Python<'_>) -> String {
    let script = || py.import("sys")?.getattr("argv")?.get_item(0)?.extract::<PathBuf>();
    let script = script().unwrap_or_default();
    let named = if script.ends_with("__main__.py") { script.parent() } else { Some(&*script) };
    match named.and_then(Path::file_name).map(OsStr::to_string_lossy) {
        Some(name) if !name.starts_with('-') => name.into_owned(),
        _ => "python".to_owned(),
    }
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn user(py: Python<'_>, credentials: &Credentials) -> PyResult<Arc<str>> {
    match (credentials.identity().map(|it| it.principal.name.clone()), variable("TENURE_USER")) {
        (Some(proven), Some(named)) if proven != named => Err(PyValueError::new_err(format!(
            "TENURE_USER is {named:?}, but this process has the certificate of {proven}. Unset TENURE_USER."
        ))),
        (proven, named) => Ok(short_name(&proven.or(named).unwrap_or_else(|| login(py))).into()),
    }
}

/// The login name, or the number of a user that has none, as in many containers.
fn login(py: Python<'_>) -> String {
    let login = || py.import("getpass")?.call_method0("getuser")?.extract();
    login().unwrap_or_else(|_| rustix::process::getuid().as_raw().to_string())
}

pub fn interpreter(py: Python<'_>) -> PyResult<PathBuf> {
    py.import("sys")?.getattr("executable")?.extract()
}

pub fn platform(py: Python<'_>) -> PyResult<Platform> {
    py.import("tenure._api.platform")?.call_method0("describe")?.extract().map(Platform)
}

pub fn credentials(py: Python<'_>) -> PyResult<Credentials> {
    let versions = crate::versions::versions(py)?;
    py.detach(|| Credentials::load(versions)).map_err(could_not_start)
}

pub fn parse_heads(address: &str) -> PyResult<Heads> {
    address.parse().map_err(|error| PyValueError::new_err(format!("{error}")))
}

pub fn could_not_connect(error: impl Error) -> PyErr {
    disruption::note(Disruption::Fault);
    ClusterConnectionError::new_err(format!("Could not connect to the cluster: {error}"))
}

fn could_not_start(error: impl Error) -> PyErr {
    TenureError::new_err(format!("Could not start tenure: {error}"))
}
