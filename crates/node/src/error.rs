//! Why a node did not start, and why it is no longer running.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tenure_core::Unreachable;
use tenure_link::{BindError, HeadError, Heads};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("a node cannot have {amount} of {name}; give a number from 0 to {limit}")]
    Amount { name: String, amount: f64, limit: u64 },
    #[error("a node cannot offer {offered} GPUs, because CUDA_VISIBLE_DEVICES allows only {allowed}")]
    HiddenGpus { offered: f64, allowed: usize },
    #[error("a store cannot have {bytes} bytes; give a size from 1 to {limit}")]
    StoreSize { bytes: u64, limit: u64 },
    #[error(
        "a site cannot be called {0:?}; give --site or TENURE_SITE up to 63 letters, digits, '-', '_' and '.'"
    )]
    Site(String),
    #[error("cannot use {} as the node's folder: {source}; name another with --dir or TMPDIR", path.display())]
    Folder { path: PathBuf, source: io::Error },
    #[error(
        "there is no place for jobs' code where other users could not put their own ({0}); give --dir or XDG_CACHE_HOME a \
         local folder that is not below a shared one, or set TENURE_TRUST_LOCAL_USERS=1 if you trust this machine's users"
    )]
    NoPrivatePlace(#[source] io::Error),
    #[error("cannot make the store: {0}; it takes address space but no memory, so lift `ulimit -v` and `-f`")]
    Store(#[source] io::Error),
    #[error("pidfd_open fails: {0}; workers need Linux 5.3 or later, and no filter on that system call")]
    Kernel(#[source] io::Error),
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot start the node: {0}; check that /proc is mounted, and the limits on files and threads")]
    System(#[from] io::Error),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Stopped {
    #[error("the node was shut down")]
    Asked,
    #[error("the job was killed by {by}")]
    Killed { by: String },
    #[error("no head answered at {heads} within {waited:?}: {trouble}")]
    NoHead { heads: Heads, waited: Duration, trouble: String },
    #[error(transparent)]
    Refused(Arc<HeadError>),
    #[error("{0}")]
    Unreachable(Unreachable),
    #[error("the node stopped on an internal error: {0}; this is a bug in tenure, please report it")]
    Panicked(String),
}
