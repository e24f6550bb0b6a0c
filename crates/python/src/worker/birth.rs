//! A worker between its fork and its first order, when it can still start afresh in a new interpreter.
//!
//! It reads only whole replies, and acts on none, so all that it has of its node is those and a few descriptors.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::{Arc, OnceLock};

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, dup, fcntl_setfd};
use rustix::process::{Signal, set_parent_process_death_signal};
use tenure_core::{Job, OwnerId, Reply, Request, WorkerEnvironment};
use tenure_node::wire::{self, Outbox, Pass, WorkerKit};
use tenure_store::{Arena, Deadline, ForkGuard, Ring, Turnstile};

use super::group_timer::GroupTimer;
use super::group_watch::GroupWatch;
use super::kill_timer::{self, KillTimer};
use super::{Worker, footprint, lifeline, process};
use crate::channel::Channel;
use crate::client::Client;
use crate::session::Session;

/// For a fork server with work to do before [`fork_workers`], which watches the node itself.
#[pyfunction]
pub fn die_with_node() -> io::Result<()> {
    Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
}

/// Serves the node as its fork server. Returns in each child, and with `None` once the node is gone.
#[pyfunction]
pub fn fork_workers(fork: &Bound<'_, PyAny>) -> io::Result<Option<Newborn>> {
    let fork = || fork.call0().and_then(|pid| pid.extract()).map_err(io::Error::other);
    let timer = KillTimer::new()?;
    let Some(kit) = wire::serve_forks::<GroupTimer, GroupWatch>(fork, lifeline::tie, |at| timer.set(at))?
    else {
        return Ok(None);
    };
    // The channel ends first if the node has no use for this worker after all.
    let welcome = wire::read_one(&kit.channel).unwrap_or_else(|_| process::exit_now(1));
    if let Reply::Welcome { job, .. } = &welcome {
        footprint::tag(&kit.turnstile, job.id)?;
    }
    Ok(Some(Newborn::new(kit, welcome)))
}

#[pyclass(module = "tenure._native")]
pub struct Newborn {
    /// `start` takes it.
    kit: Option<WorkerKit>,
    owner: OwnerId,
    job: Arc<Job>,
    environment: WorkerEnvironment,
    /// What came after the `Welcome`, while it waited for an answer.
    early: Vec<Reply>,
}

impl Newborn {
    fn new(kit: WorkerKit, welcome: Reply) -> Self {
        let Reply::Welcome { owner, job, environment } = welcome else {
            unreachable!("a worker is welcomed first")
        };
        Self { kit: Some(kit), owner, job, environment, early: Vec::new() }
    }
}

#[pymethods]
impl Newborn {
    #[getter]
    fn setup(&self) -> &[u8] {
        &self.job.setup
    }

    #[getter]
    fn variables(&self) -> BTreeMap<String, String> {
        self.environment.variables.as_deref().cloned().unwrap_or_default()
    }

    #[getter]
    fn gpus(&self) -> Vec<u32> {
        self.environment.gpus.clone()
    }

    /// Asks the job's driver for a blob, as a client does.
    fn want<'py>(&mut self, py: Python<'py>, key: String) -> PyResult<Bound<'py, PyBytes>> {
        let channel = &self.kit.as_ref().expect("it has not started").channel;
        let mut outbox = Outbox::default();
        outbox.push(&Request::Want { request: wire::NEWBORNS_REQUEST, key }).map_err(io::Error::other)?;
        outbox.flush(channel)?;
        loop {
            match wire::read_one(channel).unwrap_or_else(|_| process::exit_now(1)) {
                Reply::Supplied { blob, .. } => return Ok(PyBytes::new(py, &blob)),
                other => self.early.push(other),
            }
        }
    }

    /// Descriptors that outlast an `exec`, for `inherit`.
    fn bequeath(&self) -> io::Result<Vec<RawFd>> {
        let kit = self.kit.as_ref().expect("it has not started");
        let mut welcome = File::from(memfd_create("tenure-welcome", MemfdFlags::CLOEXEC)?);
        let mut outbox = Outbox::default();
        let (owner, job, environment) = (self.owner, self.job.clone(), self.environment.clone());
        for reply in [&Reply::Welcome { owner, job, environment }].into_iter().chain(&self.early) {
            outbox.push(reply).map_err(io::Error::other)?;
        }
        outbox.flush(&welcome)?;
        welcome.rewind()?;
        let [memory, spill] = kit.arena.descriptors();
        let all =
            [welcome.as_fd(), kit.channel.as_fd(), kit.turnstile.as_fd(), memory, spill, kit.pass.as_fd()];
        all.into_iter().map(|descriptor| Ok(dup(descriptor)?.into_raw_fd())).collect()
    }

    #[staticmethod]
    fn inherit(descriptors: [RawFd; 6]) -> io::Result<Self> {
        // SAFETY: `bequeath` opened them for this call alone, and nothing in the new interpreter knows them.
        let descriptors = descriptors.map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor) });
        descriptors.iter().try_for_each(|descriptor| fcntl_setfd(descriptor, FdFlags::CLOEXEC))?;
        let [welcome, channel, turnstile, memory, spill, pass] = descriptors;
        let arena = Arena::from_descriptors([memory, spill])?;
        let kit = WorkerKit { channel: channel.into(), arena, turnstile, pass };
        let mut replies = File::from(welcome);
        let mut newborn = Self::new(kit, wire::read_one(&replies)?);
        while replies.stream_position()? < replies.metadata()?.len() {
            newborn.early.push(wire::read_one(&replies)?);
        }
        Ok(newborn)
    }

    fn start(&mut self, py: Python<'_>) -> PyResult<Worker> {
        let WorkerKit { channel, arena, turnstile, pass } = self.kit.take().expect("it starts once");
        ForkGuard::for_new_socket().close_on_fork(&channel);
        process::keep_freed_memory();
        kill_timer::follow(Deadline::map(&turnstile)?)?;
        footprint::open(&turnstile, self.job.id)?;
        let [_, spill] = arena.descriptors();
        let own_descriptors = [channel.as_raw_fd(), spill.as_raw_fd()];
        let channel = Channel::over_socket(channel, Ring::map(&turnstile)?);
        channel.mailbox().file(self.early.drain(..));
        let session = Session::new(channel, self.owner, self.job.clone(), arena);
        Ok(Worker {
            client: Py::new(py, Client::for_worker(session, Pass::read(pass)?))?,
            turnstile: Turnstile::open(turnstile)?,
            own_descriptors,
            pipes: OnceLock::new(),
        })
    }
}
