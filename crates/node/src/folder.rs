//! The node's folder, which holds its spill file, its logs and the code that its workers have fetched.
//!
//! A live node holds a lock on its folder, and the kernel drops the lock when the node dies. So a default
//! folder that can be locked is stale, and whoever starts next removes it. On a network file system a lock may be
//! seen only by the machine that holds it, so a folder's name says which machine made it, and others leave it alone.
//!
//! The node reaches its folder only by descriptor, since another user may take its name once a cleaner has removed
//! it. Tasks and their subprocesses must reach code by name, so that goes to a second folder of the same kind if
//! this one is below a shared folder. Workers that cannot keep code on disk use a folder in memory, which is removed
//! whenever this one is cleared.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use rustix::fs::{FlockOperation, FsWord, flock, statfs};
use rustix::io::Errno;
use tenure_core::NodeId;
use tenure_link::Heads;
use tenure_store::{Team, Trusted, checksum};

use crate::places;

pub const SPILL_FILE: &str = "tenure.spill";
const PARITY_FILE: &str = "tenure.parity";
const CODE_FOLDER: &str = "tenure.code";
const SCRIPTS_FOLDER: &str = "tenure.scripts";
const OLD_SCRIPTS_FOLDER: &str = "tenure.old-scripts";
const LOCK_FILE: &str = "tenure.lock";
const HEAD_FILE: &str = "tenure.head";
const DEFAULT_PREFIX: &str = "node-";
const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// A node that was killed a moment ago keeps its lock until the kernel has taken back its memory.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

/// Dropping it removes what the node put there.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    node: NodeId,
    opened: Trusted,
    origin: Origin,
    /// Where the jobs' code goes, if not here.
    for_code: Option<Box<Self>>,
    _lock: File,
}

#[derive(Debug)]
enum Origin {
    Default,
    /// It may hold other files too.
    Given,
}

impl Folder {
    /// Takes the folder that the user named, and clears what an earlier node left there.
    pub fn given(path: &Path, node: NodeId) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let opened = Trusted::make_folder(&path)?;
        let _lock = match lock_given(&opened) {
            // Another user of a sticky folder has taken the lock's name, but cannot guess this node's.
            Err(_)
                if opened.child(LOCK_FILE).is_err_and(|it| it.kind() == io::ErrorKind::PermissionDenied) =>
            {
                return Self::within(&opened, &path, node);
            }
            lock => lock?,
        };
        let folder = Self { path, node, opened, origin: Origin::Given, for_code: None, _lock };
        folder.clear().map(|()| folder)
    }

    /// Makes a new folder under `root`, and removes those of dead nodes.
    pub fn under(root_path: &Path, node: NodeId) -> io::Result<Self> {
        let root_path = std::path::absolute(root_path)?;
        Self::within(&Trusted::make_folder(&root_path)?.closed()?, &root_path, node)
    }

    fn within(root: &Trusted, root_path: &Path, node: NodeId) -> io::Result<Self> {
        let machine = Machine::this();
        remove_stale(root, root_path, &machine)?;
        let path = root_path.join(format!("{DEFAULT_PREFIX}{node}@{}@{}", machine.hostname, machine.boot));
        // Until it is locked it looks stale, so another node that is starting may remove it.
        loop {
            let made = Trusted::make_folder(&path).and_then(|it| Ok((File::open(it.by_descriptor())?, it)));
            let (lock, opened) = match made {
                Err(error) if error.kind() == io::ErrorKind::NotFound && root_path.exists() => continue,
                made => made?,
            };
            if try_lock(&lock) != Err(Errno::WOULDBLOCK) && is_still_at(&lock, &path) {
                return Ok(Self { path, node, opened, origin: Origin::Default, for_code: None, _lock: lock });
            }
            thread::yield_now();
        }
    }

    /// Finds the jobs' code a path that no other user can take, even after a cleaner has removed it. A subprocess that
    /// is already running would otherwise import what that user had put there.
    pub fn protect_code(&mut self) -> io::Result<()> {
        let Err(why) = Trusted::make_closed_folder(&self.path) else { return Ok(()) };
        self.for_code = places::on_disk().find_map(|root| Self::under(&root, self.node).ok().map(Box::new));
        if self.for_code.is_some() || tenure_store::trusts_local_users() { Ok(()) } else { Err(why) }
    }

    /// Lets [`heads_of_drivers`] find the head that runs in this process.
    pub fn note_head(&self, heads: &Heads) -> io::Result<()> {
        fs::write(self.opened.by_descriptor().join(HEAD_FILE), format!("{} {heads}", std::process::id()))
    }

    /// The folder, for a thread that may outlive `self`.
    pub fn share(&self) -> io::Result<Trusted> {
        self.opened.try_clone()
    }

    /// It has a meaning only in this process.
    pub fn spill_path(&self) -> PathBuf {
        self.opened.by_descriptor().join(SPILL_FILE)
    }

    pub fn parity_path(&self) -> PathBuf {
        self.opened.by_descriptor().join(PARITY_FILE)
    }

    /// The first worker that needs it makes it.
    pub fn code_path(&self) -> PathBuf {
        self.for_code.as_deref().unwrap_or(self).path.join(CODE_FOLDER)
    }

    /// Where submitted scripts run. The agent makes it.
    pub fn scripts_path(&self) -> PathBuf {
        self.code_path().with_file_name(SCRIPTS_FOLDER)
    }

    /// A worker makes it. The node's id is random, so other users cannot take the name beforehand.
    pub fn memory_code_path(&self) -> PathBuf {
        places::in_memory().join(format!("{}{}", memory_prefix(&self.path, &self.opened), self.node))
    }

    fn clear(&self) -> io::Result<()> {
        remove_code_in_memory(&self.path, &self.opened);
        // Workers trust nothing that they find there, so what is left is no reason to stay down.
        for error in [remove_own_folder(&self.opened, CODE_FOLDER), remove_scripts(&self.opened)]
            .into_iter()
            .filter_map(Result::err)
        {
            tracing::warn!(%error, path = %self.path.display(), "cannot remove the files of earlier jobs");
        }
        [self.parity_path(), self.spill_path()]
            .into_iter()
            .try_for_each(|it| unless_missing(fs::remove_file(it)))
    }
}

/// Locks a file, since any user who can read the folder could lock that, and keep every node from starting.
fn lock_given(folder: &Trusted) -> io::Result<File> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        // A node that stops removes the file.
        match folder.private_file(LOCK_FILE) {
            Ok(lock) => {
                let path = folder.by_descriptor().join(LOCK_FILE);
                if try_lock(&lock) != Err(Errno::WOULDBLOCK) && is_still_at(&lock, &path) {
                    return Ok(lock);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound && Instant::now() < deadline => {}
            Err(error) => return Err(error),
        }
        if Instant::now() > deadline {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "another node is using it"));
        }
        thread::sleep(Duration::from_millis(10));
    }
}

/// It is the same for each node that has this folder, so the next removes what a killed one has left in memory.
/// It begins with the name of the folder on disk, by which workers tell that a result has a path of this node's.
fn memory_prefix(path: &Path, disk: &Trusted) -> String {
    let place = [path.as_os_str().as_bytes(), &disk.status().dev().to_le_bytes()].concat();
    format!("{CODE_FOLDER}-{:016x}-", checksum(&place).0)
}

fn remove_code_in_memory(path: &Path, disk: &Trusted) {
    let Ok(memory) = Trusted::open(&places::in_memory(), Team::default()) else { return };
    let prefix = memory_prefix(path, disk);
    for entry in fs::read_dir(memory.by_descriptor()).into_iter().flatten().flatten() {
        if let Some(name) = entry.file_name().to_str().filter(|name| name.starts_with(&prefix))
            && let Err(error) = remove_own_folder(&memory, name)
        {
            tracing::warn!(%error, name, "cannot remove the files of earlier jobs from memory");
        }
    }
}

/// In another user's folder, links could be swapped in while [`make_writable`] goes through it.
fn remove_own_folder(above: &Trusted, name: &str) -> io::Result<()> {
    unless_missing(above.child(name).and_then(|_| remove_folder(&above.by_descriptor().join(name))))
}

/// An agent may still be saving their files. If a script's folder is there after it has listed those, it has seen all.
fn remove_scripts(above: &Trusted) -> io::Result<()> {
    let path = |name| above.by_descriptor().join(name);
    if remove_own_folder(above, OLD_SCRIPTS_FOLDER).is_ok() && above.child(SCRIPTS_FOLDER).is_ok() {
        // If this fails, it is removed where it is.
        let _ = fs::rename(path(SCRIPTS_FOLDER), path(OLD_SCRIPTS_FOLDER));
    }
    remove_own_folder(above, SCRIPTS_FOLDER).and(remove_own_folder(above, OLD_SCRIPTS_FOLDER))
}

/// Removes a folder if it is there, also one in which a task has left read-only folders.
pub fn remove_folder(path: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(path)).or_else(|_| {
        make_writable(path);
        unless_missing(fs::remove_dir_all(path))
    })
}

fn make_writable(root: &Path) {
    let mut paths = vec![root.to_owned()];
    while let Some(path) = paths.pop() {
        if fs::symlink_metadata(&path).is_ok_and(|found| found.is_dir()) {
            // If this fails, so does the removal, which reports it.
            let _ = fs::set_permissions(&path, fs::Permissions::from_mode(0o700));
            paths.extend(fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path()));
        }
    }
}

fn unless_missing(removal: io::Result<()>) -> io::Result<()> {
    match removal {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removal => removal,
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // What cannot be removed now is removed at the next start.
        let _ = self.clear();
        let _ = match self.origin {
            // By its path, since a worker makes it again after a cleaner has removed it.
            Origin::Default => {
                Trusted::open(&self.path, Team::default()).and_then(|_| remove_folder(&self.path))
            }
            Origin::Given => fs::remove_file(self.opened.by_descriptor().join(LOCK_FILE)),
        };
    }
}

/// This user's place for default folders. Spilling to a tmpfs would free no memory, so it prefers a disk.
pub fn default_root() -> PathBuf {
    let is_on_disk = |path: &&str| statfs(*path).is_ok_and(|stats| stats.f_type != TMPFS_MAGIC);
    let is_writable = |path: &&str| rustix::fs::access(*path, rustix::fs::Access::WRITE_OK).is_ok();
    let temp = match env::var_os("TMPDIR").filter(|path| !path.is_empty()) {
        Some(path) => PathBuf::from(path),
        None => {
            ["/tmp", "/var/tmp"].into_iter().filter(is_writable).find(is_on_disk).unwrap_or("/tmp").into()
        }
    };
    temp.join(format!("tenure-{}", rustix::process::geteuid().as_raw()))
}

/// The place for default folders, made if need be, with its path.
pub fn private_root() -> io::Result<(Trusted, PathBuf)> {
    let path = std::path::absolute(default_root())?;
    Ok((Trusted::make_folder(&path)?.closed()?, path))
}

/// The clusters that this user's live drivers have started on this machine, each with its driver's pid.
pub fn heads_of_drivers() -> io::Result<Vec<(u32, Heads)>> {
    let (root, machine) = (private_root()?.0, Machine::this());
    let read = |entry: fs::DirEntry| {
        let note = fs::read_to_string(entry.path().join(HEAD_FILE)).ok()?;
        let (pid, heads) = note.split_once(' ')?;
        let is_alive = machine.sees_lock_on(entry.file_name().to_str()?)
            && try_lock(&File::open(entry.path()).ok()?) == Err(Errno::WOULDBLOCK);
        is_alive.then_some((pid.parse().ok()?, heads.parse().ok()?))
    };
    Ok(fs::read_dir(root.by_descriptor())?.flatten().filter_map(read).collect())
}

struct Machine {
    hostname: String,
    /// Containers have hostnames of their own, but share the kernel and its locks.
    boot: String,
}

impl Machine {
    fn this() -> Self {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let hostname = rustix::system::uname().nodename().to_string_lossy().replace(['/', '@'], "-");
        Self { hostname, boot: boot.chars().take(8).collect() }
    }

    /// Whether a node has made up this name, and this machine would see its lock if it lived.
    fn sees_lock_on(&self, name: &str) -> bool {
        match name.strip_prefix(DEFAULT_PREFIX).unwrap_or_default().split('@').collect::<Vec<_>>()[..] {
            [id, hostname, boot] if id.len() == 16 && u64::from_str_radix(id, 16).is_ok() => {
                hostname == self.hostname || (boot == self.boot && !boot.is_empty())
            }
            _ => false,
        }
    }
}

fn remove_stale(root: &Trusted, root_path: &Path, machine: &Machine) -> io::Result<()> {
    for entry in fs::read_dir(root.by_descriptor())?.flatten() {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if machine.sees_lock_on(&name)
            && root.child(&name).is_ok_and(|it| it.status().is_dir())
            && !path.join(LOCK_FILE).exists()
            && let Ok(lock) = File::open(&path)
            && try_lock(&lock).is_ok()
            && is_still_at(&lock, &path)
        {
            remove_code_in_memory(&root_path.join(&name), root);
            let _ = root.child(&name).and_then(|it| remove_scripts(&it));
            if let Err(error) = remove_folder(&path) {
                tracing::warn!(%error, path = %root_path.join(name).display(), "cannot remove a dead node's folder");
            }
        }
    }
    Ok(())
}

/// Any error but `WOULDBLOCK` means a file system without locks. Nodes run there, and nothing looks stale.
fn try_lock(folder: &File) -> Result<(), Errno> {
    flock(folder, FlockOperation::NonBlockingLockExclusive)
}

fn is_still_at(folder: &File, path: &Path) -> bool {
    matches!((folder.metadata(), fs::metadata(path)), (Ok(open), Ok(named)) if open.ino() == named.ino())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_removes_the_folders_of_dead_nodes_only() {
        let root = tempfile::tempdir().unwrap();
        let live = Folder::under(root.path(), NodeId(1)).unwrap();
        let (dead, unrelated) = (
            root.path().join(format!("node-{}@{}@0", NodeId(3), Machine::this().hostname)),
            root.path().join("node-1"),
        );
        for path in [&dead, &unrelated] {
            fs::create_dir(path).unwrap();
            fs::write(path.join(SPILL_FILE), "bytes").unwrap();
        }
        let next = Folder::under(root.path(), NodeId(2)).unwrap();
        assert!(live.path.exists() && unrelated.exists() && !dead.exists());
        drop((live, next));
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_start_leaves_another_machines_folder_whose_lock_it_cannot_see() {
        let (root, Machine { hostname, boot }) = (tempfile::tempdir().unwrap(), Machine::this());
        let makers = ["other@other".to_owned(), format!("{hostname}@earlier"), format!("container@{boot}")];
        let paths = makers.map(|maker| root.path().join(format!("node-{}@{maker}", NodeId(1))));
        paths.iter().for_each(|path| fs::create_dir(path).unwrap());
        Folder::under(root.path(), NodeId(2)).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [true, false, false]);
    }

    #[test]
    fn a_given_folder_loses_only_what_a_node_put_there() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(SPILL_FILE), "old").unwrap();
        fs::write(dir.path().join("notes"), "mine").unwrap();
        let folder = Folder::given(dir.path(), NodeId(1)).unwrap();
        File::create_new(folder.spill_path()).unwrap();
        fs::create_dir_all(folder.code_path().join("parcel")).unwrap();
        drop(folder);
        assert!(!dir.path().join(CODE_FOLDER).exists());
        assert!(!dir.path().join(SPILL_FILE).exists() && dir.path().join("notes").exists());
    }

    #[test]
    fn two_nodes_cannot_share_a_folder() {
        let dir = tempfile::tempdir().unwrap();
        let first = Folder::given(dir.path(), NodeId(1)).unwrap();
        File::create_new(first.spill_path()).unwrap();
        assert_eq!(Folder::given(dir.path(), NodeId(2)).unwrap_err().kind(), io::ErrorKind::ResourceBusy);
        assert!(first.spill_path().exists());
    }
}
