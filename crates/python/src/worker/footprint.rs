//! Keeps this worker's [`Footprint`], by which its node finds what a lost attempt has left.

use std::io;
use std::os::fd::AsFd;
use std::sync::OnceLock;

use tenure_core::JobId;
use tenure_node::since_boot;
use tenure_node::wire::tags::WorkerTag;
use tenure_store::Footprint;

/// A process that a task has forked has it too, and must leave it alone.
static FOOTPRINT: OnceLock<Footprint> = OnceLock::new();

/// Tags a new worker. The tag outlasts an `exec`.
pub fn tag(turnstile: impl AsFd, job: JobId) -> io::Result<()> {
    // It fails only if `ulimit -Hx` has been lowered. The worker's process group is then all that can be found.
    if let Ok(tag) = WorkerTag::take_first(job) {
        Footprint::map(turnstile)?.set_tag(tag.0);
    }
    Ok(())
}

pub fn open(turnstile: impl AsFd) -> io::Result<()> {
    FOOTPRINT.set(Footprint::map(turnstile)?).expect("a worker starts once");
    Ok(())
}

pub fn begin_attempt() {
    own().set_began(Some(since_boot()));
}

/// The processes that it has left outside the worker's group are daemons from now on.
pub fn end_attempt(has_had_subprocess: bool) {
    own().set_began(None);
    if has_had_subprocess {
        own().set_tag(WorkerTag(own().tag()).take_next().0);
    }
}

fn own() -> &'static Footprint {
    FOOTPRINT.get().expect("the worker has started")
}
