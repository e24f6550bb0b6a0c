//! The folder in which `up` records what it started, beside those processes' logs and folders.
//!
//! Each process is added as soon as it exists, so `down` can clear up after an `up` that was killed. A cleaner may
//! remove the record, so processes are also found by their arguments. One that cannot be seen, in another container or on
//! another machine, shows only by the lock on its folder, and nothing is removed while it holds that.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tenure_store::Trusted;

use super::process::Process;

const FOLDER: &str = "up";
const PROCESSES: &str = "processes.jsonl";
const ADDRESS: &str = "address";
/// A process that has just ended keeps its lock until the kernel has cleared it away.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const LOCK_POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Head,
    Node,
}

impl Role {
    /// Those of the interpreter, up to the process's folder. Without -P, a folder named tenure where the user stands would
    /// be imported instead.
    pub(super) fn arguments(self) -> [&'static str; 6] {
        let subcommand = match self {
            Self::Head => "head",
            Self::Node => "node",
        };
        ["-P", "-m", "tenure", subcommand, "--new-session", "--dir"]
    }
}

/// While it lives, no other `up` or `down` of this user runs.
pub(super) struct Record {
    /// Every file is reached from this, since another user may take its name once a cleaner has removed it.
    root: Trusted,
    folder: PathBuf,
    _lock: File,
}

/// That of the cluster of `up`, if there is one.
pub(crate) fn address() -> Result<Option<SocketAddr>> {
    let (root, _) = root()?;
    let text = fs::read_to_string(root.by_descriptor().join(FOLDER).join(ADDRESS));
    Ok(text.ok().and_then(|text| text.trim().parse().ok()))
}

fn root() -> Result<(Trusted, PathBuf)> {
    tenure_node::private_root()
        .map_err(|error| anyhow!("cannot use the temporary folder: {error}; set TMPDIR"))
}

impl Record {
    pub(super) fn lock() -> Result<Self> {
        let (root, path) = root()?;
        let _lock = root.private_file("up.lock")?;
        flock(&_lock, FlockOperation::LockExclusive)?;
        Ok(Self { root, folder: path.join(FOLDER), _lock })
    }

    /// The folder, as this process reaches it.
    pub(super) fn by_descriptor(&self) -> PathBuf {
        self.root.by_descriptor().join(FOLDER)
    }

    /// Its path, for messages and other processes.
    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    pub(super) fn start_afresh(&self) -> Result<()> {
        self.remove()?;
        Ok(DirBuilder::new().mode(0o700).create(self.by_descriptor())?)
    }

    pub(super) fn remove(&self) -> Result<()> {
        let deadline = Instant::now() + LOCK_PATIENCE;
        while self.is_in_use() {
            ensure!(
                Instant::now() < deadline,
                "{} is in use by a cluster whose processes cannot be seen from here; run `tenure down` in the \
                 container or on the machine where it was started, or set TMPDIR for another cluster",
                self.folder.display()
            );
            thread::sleep(LOCK_POLL);
        }
        Ok(tenure_node::remove_folder(&self.by_descriptor())?)
    }

    /// Whether a head or a node holds the lock on its folder.
    fn is_in_use(&self) -> bool {
        let list = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let files = list(self.by_descriptor()).flat_map(list);
        let mut locks = files.filter(|path| path.extension() == Some("lock".as_ref())).flat_map(File::open);
        locks.any(|lock| flock(lock, FlockOperation::NonBlockingLockShared) == Err(Errno::WOULDBLOCK))
    }

    pub(super) fn set_address(&self, address: SocketAddr) -> io::Result<()> {
        fs::write(self.by_descriptor().join(ADDRESS), format!("{address}\n"))
    }

    pub(super) fn add(&self, role: Role, process: Process) -> io::Result<()> {
        let line = serde_json::to_string(&(role, process))? + "\n";
        File::options()
            .create(true)
            .append(true)
            .open(self.by_descriptor().join(PROCESSES))?
            .write_all(line.as_bytes())
    }

    pub(super) fn processes(&self) -> Vec<(Role, Process)> {
        let mut processes =
            decode_processes(&fs::read(self.by_descriptor().join(PROCESSES)).unwrap_or_default());
        for role in [Role::Head, Role::Node] {
            for found in Process::find(&role.arguments(), &self.folder) {
                if processes.iter().all(|(_, known)| *known != found) {
                    processes.push((role, found));
                }
            }
        }
        processes
    }
}

/// The processes on the lines that can be read. Damage to one line hides no other from `down`.
pub fn decode_processes(lines: &[u8]) -> Vec<(Role, Process)> {
    lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_is_not_text_hides_no_other() {
        let process = Process::identify(std::process::id()).unwrap();
        let line = serde_json::to_vec(&(Role::Head, &process)).unwrap();
        assert_eq!(decode_processes(&[b"\xff\n", &line[..]].concat()), [(Role::Head, process)]);
    }
}
