//! Keeps this worker's [`Footprint`], by which its node finds what a lost attempt has left.

use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tenure_core::JobId;
use tenure_node::since_boot;
use tenure_node::wire::tags::{JobTag, WorkerTag};
use tenure_store::Footprint;

struct Own {
    footprint: Footprint,
    pid: u32,
    job: JobId,
    lineage: AtomicU64,
    drafts: Mutex<Vec<PathBuf>>,
}

static OWN: OnceLock<Own> = OnceLock::new();

/// Tags a new worker. The tag outlasts an `exec`.
pub fn tag(turnstile: impl AsFd, job: JobId) -> io::Result<()> {
    // It fails only if `ulimit -Hx` has been lowered. The worker's process group is then all that can be found.
    if let Ok(tag) = WorkerTag::take_first(JobTag::of(job)) {
        Footprint::map(turnstile)?.set_tag(tag.0);
    }
    Ok(())
}

pub fn open(turnstile: impl AsFd, job: JobId) -> io::Result<()> {
    let (footprint, pid) = (Footprint::map(turnstile)?, std::process::id());
    OWN.get_or_init(|| Own { footprint, pid, job, lineage: AtomicU64::default(), drafts: Mutex::default() });
    Ok(())
}

pub fn begin_attempt(lineage: u64) {
    OWN.get().inspect(|own| own.lineage.store(lineage, Relaxed));
    own().set_began(Some(since_boot()));
}

/// The processes that it has left outside the worker's group are daemons from now on.
pub fn end_attempt(has_had_subprocess: bool) {
    own().set_began(None);
    if has_had_subprocess {
        own().set_tag(WorkerTag(own().tag()).take_next().0);
    }
}

/// Held for as long as a call of an actor is unfinished. What finished calls have left is a daemon, as a finished task's is.
pub struct UnfinishedCall(());

/// How many there are, and whether the actor has had a subprocess since there last were none.
static UNFINISHED_CALLS: Mutex<(usize, bool)> = Mutex::new((0, false));

/// For an actor. Each call looks for subprocesses just before it is finished.
pub fn note_subprocess() {
    UNFINISHED_CALLS.lock().1 = true;
}

impl UnfinishedCall {
    pub fn begin() -> Self {
        UNFINISHED_CALLS.lock().0 += 1;
        Self(())
    }
}

impl Drop for UnfinishedCall {
    fn drop(&mut self) {
        let (count, has_had_subprocess) = &mut *UNFINISHED_CALLS.lock();
        *count -= 1;
        if *count == 0 && std::mem::take(has_had_subprocess) && unless_forked().is_some() {
            end_attempt(true);
            own().set_began(Some(since_boot()));
        }
    }
}

/// Names for the job and the running task, which all the attempts of that task have.
pub fn task_across_attempts() -> Option<(String, String)> {
    let own = unless_forked().filter(|it| it.footprint.began().is_some())?;
    Some((format!("{:x}", own.job.driver().0), format!("{:x}", own.lineage.load(Relaxed))))
}

pub fn note_draft(folder: PathBuf, is_unfinished: bool) {
    if let Some(own) = unless_forked() {
        let mut drafts = own.drafts.lock();
        drafts.retain(|it| *it != folder);
        drafts.extend(is_unfinished.then_some(folder));
        own.footprint.set_drafts(&drafts);
    } else if let Some(Own { footprint, .. }) = OWN.get() {
        if is_unfinished {
            footprint.add_draft_of_fork(&folder)
        } else {
            footprint.remove_draft_of_fork(&folder)
        }
    }
}

/// `None` in a driver, and in a process that a task has forked.
fn unless_forked() -> Option<&'static Own> {
    OWN.get().filter(|it| it.pid == std::process::id())
}

pub fn of_this_process() -> Option<&'static Footprint> {
    unless_forked().map(|it| &it.footprint)
}

pub fn own() -> &'static Footprint {
    &OWN.get().expect("the worker has started").footprint
}
