//! Where a process gets its keys from. A source can be read again, which is how keys change with no restart.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{env, fmt};

use rustix::fs::{MemfdFlags, memfd_create};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use tenure_store::{Team, Trusted};

use super::{Principal, Role, private_texts, voucher};
use crate::secret::{check_private, read_private, trimmed};
use crate::{Credentials, Secret, SecretError, Versions};

const IDENTITY: &str = "TENURE_IDENTITY";
const AUTHORITY: &str = "TENURE_AUTHORITY";
/// In [`IDENTITY`], this comes before the name of a node's socket.
const ASK_NODE: &str = "node:";
const MOST_BYTES: u64 = 1 << 20;

/// Standard input can be taken only once, and a process may load its keys many times.
static STANDARD_INPUT: OnceLock<Result<IdentityFile, String>> = OnceLock::new();

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error(transparent)]
    Secret(#[from] SecretError),
    #[error(
        "{IDENTITY} and {AUTHORITY} go together, and only one is set; set both, or neither to use the secret"
    )]
    HalfSet,
    #[error("cannot use {place}: {why}")]
    Unusable { place: String, why: String },
    #[error("this needs the certificate of a {needed}, and {IDENTITY} is that of {has}{}", advice(has.role))]
    WrongRole { needed: Role, has: Principal },
    #[error(
        "tasks run as this user, so they could read the node's key in {}; let only root read that file, and have \
         root pass it as standard input, with {IDENTITY}=- (see docs/identity.md)",
        .0.display()
    )]
    OpenToTasks(PathBuf),
}

fn advice(role: Role) -> &'static str {
    if role == Role::Task { ", since tasks get no key" } else { "" }
}

pub(crate) enum Source {
    Secret(Secret),
    Files {
        identity: IdentityFile,
        authority: PathBuf,
    },
    /// The name of the socket of the node that has started this process.
    Node(String),
}

#[derive(Clone)]
pub(crate) enum IdentityFile {
    Path(PathBuf),
    /// Standard input, which a more privileged process may have opened. What is written into that file later is seen.
    Open(Arc<File>),
    /// Standard input was a pipe.
    Text(String),
}

/// What a source has at one time. Certificates and keys are DER.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Material {
    Secret(Secret),
    Certified(Certified),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Certified {
    pub authorities: Vec<Vec<u8>>,
    pub chain: Vec<Vec<u8>>,
    pub key: Key,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Key {
    Own(Vec<u8>),
    /// The node at this socket signs each handshake.
    AtNode(String),
}

/// What a node gives its workers, so that they can ask the head about the cluster.
#[derive(Clone, Serialize, Deserialize)]
pub enum WorkerPass {
    /// The secret, and the file that may have a later one.
    Secret(String, Option<PathBuf>),
    /// The name of the node's socket.
    AskNode(String),
}

impl Source {
    pub fn from_environment() -> Result<Self, CredentialsError> {
        let variable = |name| env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
        if let Some(socket) = Self::socket_of_node() {
            return Ok(Self::Node(socket));
        }
        let (identity, authority) = match (variable(IDENTITY), variable(AUTHORITY)) {
            (None, None) => return Ok(Self::Secret(Secret::load()?)),
            (Some(identity), Some(authority)) => (identity, authority),
            _ => return Err(CredentialsError::HalfSet),
        };
        // A driver may change its directory.
        let absolute = |path: PathBuf| std::path::absolute(&path).unwrap_or(path);
        let identity = if identity == Path::new("-") {
            let taken = STANDARD_INPUT
                .get_or_init(|| IdentityFile::take_standard_input().map_err(|why| why.to_string()));
            taken.clone().map_err(|why| unusable("standard input", why))?
        } else {
            IdentityFile::Path(absolute(identity))
        };
        Ok(Self::Files { identity, authority: absolute(authority) })
    }

    pub fn socket_of_node() -> Option<String> {
        env::var(IDENTITY).ok()?.strip_prefix(ASK_NODE).map(str::to_owned)
    }

    pub fn can_change(&self) -> bool {
        !matches!(self, Self::Secret(secret) if secret.file().is_none())
    }

    /// It changes whenever one of its files does. `None` if only reading can tell.
    pub fn stamp(&self) -> Option<Vec<[i128; 3]>> {
        let statuses = match self {
            Self::Secret(secret) => vec![fs::metadata(secret.file()?)],
            Self::Files { identity, authority } => match identity {
                IdentityFile::Path(path) => vec![fs::metadata(authority), fs::metadata(path)],
                IdentityFile::Open(file) => vec![fs::metadata(authority), file.metadata()],
                IdentityFile::Text(_) => vec![fs::metadata(authority)],
            },
            Self::Node(_) => return None,
        };
        let stamp = |it: fs::Metadata| [it.ino().into(), it.ctime().into(), it.ctime_nsec().into()];
        statuses.into_iter().map(|status| status.ok().map(stamp)).collect()
    }

    pub fn read(&self) -> Result<Material, CredentialsError> {
        Ok(match self {
            Self::Secret(secret) => Material::Secret(secret.read_again()?),
            Self::Node(socket) => {
                Material::Certified(voucher::fetch(socket).map_err(|why| unusable(self, why))?)
            }
            Self::Files { identity, authority } => {
                let authorities = read_authorities(authority);
                let place = format_args!("{AUTHORITY}, {}", authority.display());
                let authorities = authorities.map_err(|why| unusable(place, why))?;
                let (chain, key) = identity.read().map_err(|why| unusable(self, why))?;
                Material::Certified(Certified { authorities, chain, key: Key::Own(key) })
            }
        })
    }

    /// The path by which this process's user can get at its key, if there is one.
    pub fn open_path(&self) -> Option<PathBuf> {
        match self {
            Self::Files { identity: IdentityFile::Path(path), .. } => Some(path.clone()),
            Self::Files { identity: IdentityFile::Open(file), .. } => {
                let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
                // Its owner could change its mode.
                let is_ours =
                    fs::metadata(&path).is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
                (is_ours || File::open(&path).is_ok()).then_some(path)
            }
            _ => None,
        }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Secret(_) => f.write_str("the secret"),
            Self::Files { identity: IdentityFile::Path(path), .. } => {
                write!(f, "{IDENTITY}, {}", path.display())
            }
            Self::Files { .. } => write!(f, "{IDENTITY}, from standard input"),
            Self::Node(_) => f.write_str("the identity that this process's node gives it"),
        }
    }
}

impl IdentityFile {
    /// It puts `/dev/null` in its place, so that no child inherits it.
    fn take_standard_input() -> io::Result<Self> {
        let file = File::from(io::stdin().as_fd().try_clone_to_owned()?);
        rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
        if file.metadata()?.is_file() {
            return Ok(Self::Open(file.into()));
        }
        io::read_to_string(file.take(MOST_BYTES)).map(Self::Text)
    }

    fn read(&self) -> io::Result<(Vec<Vec<u8>>, Vec<u8>)> {
        let text = match self {
            Self::Path(path) => read_private(path)?,
            Self::Text(text) => text.clone(),
            Self::Open(file) => {
                let status = file.metadata()?;
                // Nobody can open a file that has no name, whatever its mode.
                if status.nlink() > 0 {
                    check_private(&status)?;
                }
                let mut bytes = vec![0; status.len().min(MOST_BYTES) as usize];
                file.read_exact_at(&mut bytes, 0)?;
                String::from_utf8(bytes).map_err(io::Error::other)?
            }
        };
        private_texts::note_identity(&text);
        Ok((certificates(&text)?, private_key(&text)?.secret_der().to_vec()))
    }
}

/// The standard input for a program that replaces this process, if this one has taken its identity from there.
pub fn identity_as_input() -> io::Result<Option<File>> {
    match STANDARD_INPUT.get() {
        Some(Ok(IdentityFile::Open(file))) => file.try_clone().map(Some),
        Some(Ok(IdentityFile::Text(text))) => {
            let mut file = File::from(memfd_create("tenure-identity", MemfdFlags::CLOEXEC)?);
            file.write_all(text.as_bytes())?;
            file.rewind().map(|()| Some(file))
        }
        _ => Ok(None),
    }
}

/// The file that the environment names as the identity, whether or not this process has loaded it.
pub(super) fn named_identity() -> Option<PathBuf> {
    let path = PathBuf::from(env::var_os(IDENTITY)?);
    Some(if path == Path::new("-") { "/proc/self/fd/0".into() } else { path })
}

impl WorkerPass {
    pub fn credentials(&self, versions: Versions) -> Result<Credentials, CredentialsError> {
        match self {
            Self::AskNode(socket) => Credentials::from_source(Source::Node(socket.clone()), versions),
            Self::Secret(token, file) => {
                let secret = Secret::new(token).in_file(file.clone());
                Ok(Credentials::new(&secret.read_again().unwrap_or(secret), versions))
            }
        }
    }

    /// What the node's children need in their environment.
    pub fn variable(&self) -> Option<(&'static str, String)> {
        match self {
            Self::AskNode(socket) => Some((IDENTITY, format!("{ASK_NODE}{socket}"))),
            Self::Secret(..) => None,
        }
    }
}

pub(crate) fn unusable(place: impl fmt::Display, why: impl fmt::Display) -> CredentialsError {
    CredentialsError::Unusable { place: place.to_string(), why: why.to_string() }
}

fn read_authorities(path: &Path) -> io::Result<Vec<Vec<u8>>> {
    let text = fs::read_to_string(Trusted::open(path, Team::default())?.by_descriptor())?;
    if private_key(&text).is_ok() {
        return Err(io::Error::other(
            "it has a private key, and must have only the authorities' certificates",
        ));
    }
    certificates(&text)
}

pub(super) fn certificates(text: &str) -> io::Result<Vec<Vec<u8>>> {
    let found = CertificateDer::pem_slice_iter(trimmed(text).as_bytes()).map(|it| it.map(|der| der.to_vec()));
    let found = found.collect::<Result<Vec<_>, _>>().map_err(|why| damaged(&why))?;
    if found.is_empty() { Err(io::Error::other("it has no certificate in PEM form")) } else { Ok(found) }
}

pub(super) fn private_key(text: &str) -> io::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_slice(trimmed(text).as_bytes()).map_err(|why| match why {
        pem::Error::NoItemsFound => io::Error::other("it has no private key in PEM form, with no passphrase"),
        why => damaged(&why),
    })
}

/// The library's own message may quote a line of the key.
fn damaged(why: &pem::Error) -> io::Error {
    let what = if matches!(why, pem::Error::MissingSectionEnd { .. }) { "cut short" } else { "damaged" };
    io::Error::other(format!("its PEM is {what}"))
}
