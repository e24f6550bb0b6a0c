//! The policy file, which the head reads again whenever it changes. A bad one leaves the last good one in force.

mod format;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tenure_core::Access;
use tokio::sync::watch;
use tracing::{error, info};

/// A change counts once two readings in a row agree, since the first part of a file is often a valid policy too.
const READ_EVERY: Duration = Duration::from_millis(400);

/// Every node is sent the whole policy.
const MOST_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot use the policy {}: {why}", path.display())]
pub struct PolicyError {
    path: PathBuf,
    why: String,
}

pub(crate) type Policies = watch::Receiver<Policy>;

#[derive(Default)]
pub(crate) struct Policy {
    pub in_force: Arc<Access>,
    /// The file has changed since, and cannot be used.
    pub is_file_bad: bool,
}

pub fn read_policy(path: &Path) -> Result<Access, PolicyError> {
    let accounts = read_text(path).map_err(|error| error.to_string()).and_then(|text| format::parse(&text));
    accounts.map_err(|why| PolicyError { path: path.to_owned(), why })
}

/// With a secret people name themselves, so a list of them would only seem to protect the cluster.
fn read_enforceable(path: &Path, has_certificates: bool) -> Result<Access, PolicyError> {
    let access = read_policy(path)?;
    if has_certificates || (access.admins.is_empty() && access.revoked.is_empty()) {
        return Ok(access);
    }
    let why =
        "`admins` and `revoked` need certificates, and this head has a secret (see docs/identity.md)".into();
    Err(PolicyError { path: path.to_owned(), why })
}

/// Reads the file now, and then on a thread of its own, since a shared folder may hang. With no file there are no accounts.
pub(crate) fn follow(path: Option<PathBuf>, has_certificates: bool) -> Result<Policies, crate::StartError> {
    let Some(path) = path else { return Ok(watch::channel(Policy::default()).1) };
    let first = read_enforceable(&path, has_certificates)?;
    let (sender, policies) = watch::channel(Policy { in_force: Arc::new(first.clone()), is_file_bad: false });
    thread::Builder::new().name("tenure-policy".into()).spawn(move || {
        let (mut settled, mut previous) = (Ok(first.clone()), Ok(first));
        while !sender.is_closed() {
            thread::sleep(READ_EVERY);
            let reading = read_enforceable(&path, has_certificates);
            if reading == previous && reading != settled {
                match &reading {
                    Ok(access) => {
                        sender
                            .send_replace(Policy { in_force: Arc::new(access.clone()), is_file_bad: false });
                        let Access { admins, revoked, accounts } = access;
                        info!(accounts = accounts.0.len(), ?admins, ?revoked, "a new policy is in force");
                    }
                    Err(error) => {
                        sender.send_modify(|policy| policy.is_file_bad = true);
                        error!("{error}; the last good policy stays in force");
                    }
                }
                settled = reading.clone();
            }
            previous = reading;
        }
    })?;
    Ok(policies)
}

fn read_text(path: &Path) -> io::Result<String> {
    let metadata = path.metadata()?;
    if !metadata.is_file() || metadata.len() > MOST_BYTES {
        return Err(io::Error::other(format!(
            "it must be an ordinary file of at most {} KiB",
            MOST_BYTES >> 10
        )));
    }
    io::read_to_string(File::open(path)?.take(MOST_BYTES)).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => io::Error::other("it must be saved as UTF-8"),
        _ => error,
    })
}
