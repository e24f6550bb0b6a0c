//! What a process shows as a connection opens: its keys, which may change as it runs, and which versions it has.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fmt, io, thread};

use ring::rand::{self, SystemRandom};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tenure_core::Access;
use tracing::{error, info};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::identity::{Keys, Material, Source, unusable};
use crate::{CredentialsError, Identity, Role, Secret, WorkerPass};

/// A change counts once two readings in a row agree, since a file may be half written.
const READ_EVERY: Duration = Duration::from_millis(500);

/// Raised by hand at a release in which anything that crosses the network has changed its encoding or its meaning.
/// Between releases, the handshake tells builds apart by a checksum of the pinned encoding.
pub const PROTOCOL: u32 = match u32::from_str_radix(include_str!("../PROTOCOL").trim_ascii(), 10) {
    Ok(number) => number,
    Err(_) => panic!("crates/link/PROTOCOL must hold one number"),
};

/// The encoding of every message, as `tests/protocol.rs` has pinned it.
const PINS: &[u8] = include_bytes!("../tests/protocol.txt");

/// Pickled functions run only on the minor version of Python that made them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PythonVersion {
    pub major: u8,
    pub minor: u8,
}

/// Both ends must have the same. Its encoding is the one thing that no release may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The release, the [`PROTOCOL`] and a checksum of the build. They share one string so that 0.1.0, which had only
    /// the first, also sees the difference and can print it.
    pub tenure: String,
    pub python: PythonVersion,
}

impl Versions {
    /// `package` is a checksum of the Python package, whose pickles the pins do not describe.
    pub fn new(python: PythonVersion, package: u64) -> Self {
        let build = xxh3_64_with_seed(PINS, package);
        let tenure = format!("{} (protocol {PROTOCOL}, build {build:016x})", env!("CARGO_PKG_VERSION"));
        Self { tenure, python }
    }
}

/// For a process that runs no Python package.
impl From<PythonVersion> for Versions {
    fn from(python: PythonVersion) -> Self {
        Self::new(python, 0)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "tenure {} on Python {}.{}", self.tenure, self.python.major, self.python.minor)
    }
}

/// Its clones share their keys, and what they have heard of the policy.
#[derive(Clone)]
pub struct Credentials {
    pub(crate) versions: Arc<Versions>,
    shared: Arc<Shared>,
}

struct Shared {
    source: Source,
    keys: Mutex<Arc<Keys>>,
    /// `None` until a head has sent it, and with a secret.
    access: Mutex<Option<Arc<Access>>>,
    changes: AtomicU64,
    /// With certificates there is no secret to derive a viewing key from, so each process has its own.
    own_viewing_key: [u8; 32],
}

/// The keys are read again for as long as this lives.
pub struct Follower {
    _stop: mpsc::Sender<()>,
}

/// Lets a browser look at the cluster, and nothing more. The secret cannot be worked out from it.
#[derive(Clone)]
pub struct ViewingKey(Vec<String>);

impl ViewingKey {
    pub fn reveal(&self) -> &str {
        &self.0[0]
    }

    /// How long it takes says nothing of how near a guess was.
    pub fn is(&self, guess: &str) -> bool {
        self.0.iter().any(|key| key.as_bytes().ct_eq(guess.as_bytes()).into())
    }
}

impl Credentials {
    pub fn new(secret: &Secret, versions: impl Into<Versions>) -> Self {
        let keys = Keys::new(Material::Secret(secret.clone())).expect("any secret gives keys");
        Self::assemble(Source::Secret(secret.clone()), keys, versions.into())
    }

    /// The certificates that the environment names, or else the secret.
    pub fn load(versions: Versions) -> Result<Self, CredentialsError> {
        match Source::from_environment()? {
            Source::Secret(secret) => Ok(Self::new(&secret, versions)),
            source => Self::from_source(source, versions),
        }
    }

    pub(crate) fn from_source(source: Source, versions: Versions) -> Result<Self, CredentialsError> {
        let keys = Keys::new(source.read()?).map_err(|why| unusable(&source, why))?;
        Ok(Self::assemble(source, keys, versions))
    }

    fn assemble(source: Source, keys: Keys, versions: Versions) -> Self {
        let random = rand::generate(&SystemRandom::new()).expect("TLS needs the system's randomness too");
        let (keys, (access, changes)) = (Mutex::new(keys.into()), Default::default());
        let shared = Shared { source, keys, access, changes, own_viewing_key: random.expose() };
        Self { versions: versions.into(), shared: shared.into() }
    }

    /// `None` with certificates.
    pub fn secret(&self) -> Option<Secret> {
        if let Material::Secret(secret) = &self.keys().material { Some(secret.clone()) } else { None }
    }

    /// `None` with a secret.
    pub fn identity(&self) -> Option<Arc<Identity>> {
        self.keys().identity.clone()
    }

    /// The head would refuse a wrong role too, but later and less plainly.
    pub fn require(&self, needed: Role) -> Result<(), CredentialsError> {
        match self.identity().map(|it| it.principal.clone()) {
            Some(has) if has.role != needed => Err(CredentialsError::WrongRole { needed, has }),
            _ => Ok(()),
        }
    }

    /// With certificates, keeps other processes of this user out of this one's memory and descriptors.
    pub fn hide_key(&self) -> io::Result<()> {
        self.identity().map_or(Ok(()), |_| Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?))
    }

    /// Fails if a process of this user could open the file that has this one's key.
    pub fn check_closed_to_tasks(&self) -> Result<(), CredentialsError> {
        self.shared.source.open_path().map_or(Ok(()), |path| Err(CredentialsError::OpenToTasks(path)))
    }

    /// For a node that has no [`Voucher`](crate::Voucher). If it has no secret either, it runs no tasks.
    pub fn pass(&self) -> WorkerPass {
        let secret = self.secret().unwrap_or_else(|| Secret::new(""));
        WorkerPass::Secret(secret.reveal().to_owned(), secret.file().map(Into::into))
    }

    /// It is equal for two processes only if they could talk to each other. The secret cannot be worked out from it.
    pub fn fingerprint(&self) -> u64 {
        let purpose = format!("fingerprint of {}", self.versions);
        match self.secret().and_then(|it| it.lines().next()) {
            Some(secret) => {
                u64::from_le_bytes(*secret.derive(&purpose).first_chunk().expect("a key is longer"))
            }
            None => {
                xxh3_64(format!("{purpose} in {:?}", self.identity().map(|it| it.cluster.clone())).as_bytes())
            }
        }
    }

    pub fn viewing_key(&self) -> ViewingKey {
        let keys = match self.secret() {
            Some(secret) => secret.lines().map(|line| line.derive("viewing key")).collect(),
            None => vec![self.shared.own_viewing_key],
        };
        ViewingKey(keys.into_iter().map(|key| key.map(|byte| format!("{byte:02x}"))[..16].concat()).collect())
    }

    /// From now on, nothing is heard from those whom it revokes.
    pub fn set_access(&self, access: Arc<Access>) {
        *lock(&self.shared.access) = Some(access);
        self.shared.changes.fetch_add(1, Ordering::Release);
    }

    /// Follows the keys' files on a thread of its own, since a shared folder may hang. Bad ones leave the last good keys in use.
    pub fn follow(&self) -> io::Result<Follower> {
        let ((_stop, stopped), us) = (mpsc::channel(), self.clone());
        if self.shared.source.can_change() {
            thread::Builder::new().name("tenure-keys".into()).spawn(move || {
                let (mut previous, mut reported, mut settled) = (None, None, None);
                while stopped.recv_timeout(READ_EVERY) == Err(RecvTimeoutError::Timeout) {
                    // A fleet may share one home folder, and each `open` there is a call to its server.
                    let stamp = us.shared.source.stamp();
                    if stamp.is_some() && stamp == settled {
                        continue;
                    }
                    let reading = us.shared.source.read().map_err(|why| why.to_string());
                    if previous.replace(reading.clone()).as_ref() == Some(&reading) {
                        let failure = reading.and_then(|material| us.adopt(material)).err();
                        if let Some(why) = failure.as_ref().filter(|_| failure != reported) {
                            error!("{why}; the last good keys stay in use");
                        }
                        (settled, reported) = (stamp.filter(|_| failure.is_none()), failure);
                    }
                }
            })?;
        }
        Ok(Follower { _stop })
    }

    fn adopt(&self, material: Material) -> Result<(), String> {
        let (old, source) = (self.keys(), &self.shared.source);
        if material == old.material {
            return Ok(());
        }
        let new = Keys::new(material).map_err(|why| unusable(source, why).to_string())?;
        if let Some((old, new)) = old.identity.as_ref().zip(new.identity.as_ref())
            && (&old.cluster, &old.principal) != (&new.cluster, &new.principal)
        {
            let why =
                format!("this process runs as {} of {}, and must be restarted", old.principal, old.cluster);
            return Err(unusable(source, why).to_string());
        }
        *lock(&self.shared.keys) = new.into();
        self.shared.changes.fetch_add(1, Ordering::Release);
        info!("new keys are in use");
        Ok(())
    }

    pub(crate) fn keys(&self) -> Arc<Keys> {
        lock(&self.shared.keys).clone()
    }

    pub(crate) fn access(&self) -> Option<Arc<Access>> {
        lock(&self.shared.access).clone()
    }

    /// How often its keys or its access have changed.
    pub(crate) fn changes(&self) -> u64 {
        self.shared.changes.load(Ordering::Acquire)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Credentials").field("versions", &self.versions).finish_non_exhaustive()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with the lock")
}
