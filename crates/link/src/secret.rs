//! The cluster's secret, and where it is found. It is never logged, and never leaves the machine.
//!
//! While it is being changed it has two lines, and whoever knows either is a member.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs};

use ring::hkdf;
use ring::rand::{SecureRandom, SystemRandom};
use subtle::ConstantTimeEq;
use tenure_store::{Team, Trusted};

const VARIABLE: &str = "TENURE_TOKEN";
const READABLE_BY_ALL: u32 = 0o004;
/// Twenty random hex digits are 80 bits, and all but certainly have six different ones.
pub(crate) const FEWEST_CHARS: usize = 20;
const FEWEST_DISTINCT_CHARS: usize = 6;
const MOST_LINES: usize = 2;

/// Whoever knows it is a member. Anybody who can reach a port can test guesses at it offline, so it
/// must be long and random, as the one made on first use is.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret {
    text: Arc<str>,
    /// Where a later one may appear.
    file: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    #[error("there is no home folder to keep the cluster's secret in; set HOME, or {VARIABLE}")]
    NoHome,
    #[error("{} is empty; delete it to have a new secret made, or set {VARIABLE}", .0.display())]
    Empty(PathBuf),
    #[error("the secret has {0} lines; give it one, or two while it is being changed")]
    TooManyLines(usize),
    #[error("the new secret in {} is easy to guess; use the output of `openssl rand -hex 32`", .0.display())]
    Weak(PathBuf),
    #[error("cannot use the secret in {}: {error}; mend that, or set {VARIABLE}", path.display())]
    File { path: PathBuf, error: io::Error },
}

impl Secret {
    /// Space around the token is ignored, so that a file and a variable with the same text agree.
    pub fn new(token: &str) -> Self {
        Self { text: trimmed(token).into(), file: None }
    }

    /// `TENURE_TOKEN`, else `~/.config/tenure/token`, which is made on first use.
    pub fn load() -> Result<Self, SecretError> {
        let token = text_of_variable();
        if !token.trim().is_empty() {
            return Self::new(&token).with_few_lines();
        }
        let path = default_file().ok_or(SecretError::NoHome)?;
        Self::from_file(&path, read_or_make(&path))
    }

    fn from_file(path: &Path, read: io::Result<String>) -> Result<Self, SecretError> {
        let secret = Self::new(&read.map_err(|error| SecretError::File { path: path.to_owned(), error })?);
        if secret.text.is_empty() {
            return Err(SecretError::Empty(path.to_owned()));
        }
        secret.in_file(Some(path.to_owned())).with_few_lines()
    }

    fn with_few_lines(self) -> Result<Self, SecretError> {
        let count = self.lines().count();
        if count > MOST_LINES { Err(SecretError::TooManyLines(count)) } else { Ok(self) }
    }

    pub(crate) fn in_file(self, file: Option<PathBuf>) -> Self {
        Self { file, ..self }
    }

    pub(crate) fn file(&self) -> Option<&Path> {
        self.file.as_deref()
    }

    /// What its file has now. A strong secret is never replaced by a weak one.
    pub(crate) fn read_again(&self) -> Result<Self, SecretError> {
        let Some(path) = &self.file else { return Ok(self.clone()) };
        let latest = Self::from_file(path, read_private(path))?;
        if latest.is_weak() && !self.is_weak() { Err(SecretError::Weak(path.clone())) } else { Ok(latest) }
    }

    /// Each as a secret of its own. There is at least one.
    pub fn lines(&self) -> impl Iterator<Item = Self> {
        let lines = self.text.split('\n').filter(|line| self.text.is_empty() || !line.trim().is_empty());
        lines.map(Self::new)
    }

    /// Another token than the cluster's, from a file that other users can neither read nor replace.
    pub fn read(path: &Path) -> io::Result<Self> {
        read_private(path).map(|token| Self::new(&token))
    }

    /// How long it takes says nothing of how near a guess was.
    pub fn is(&self, guess: &str) -> bool {
        self.lines().any(|line| line.text.as_bytes().ct_eq(guess.as_bytes()).into())
    }

    /// Whether it is plainly too short or too repetitive. One that passes may still be easy to guess.
    pub fn is_weak(&self) -> bool {
        self.lines().any(|Self { text, .. }| {
            text.chars().count() < FEWEST_CHARS
                || BTreeSet::from_iter(text.chars()).len() < FEWEST_DISTINCT_CHARS
        })
    }

    /// Only for a node to give its own workers.
    pub fn reveal(&self) -> &str {
        &self.text
    }

    /// A key for one purpose, which says nothing of those for others.
    pub(crate) fn derive(&self, purpose: &str) -> [u8; 32] {
        let mut key = [0; 32];
        hkdf::Salt::new(hkdf::HKDF_SHA256, b"tenure")
            .extract(self.text.as_bytes())
            .expand(&[purpose.as_bytes()], hkdf::HKDF_SHA256)
            .and_then(|material| material.fill(&mut key))
            .expect("the key is as long as the hash");
        key
    }
}

/// Without the space around it, or the byte order mark with which some editors start a file.
pub(crate) fn trimmed(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

pub(crate) fn text_of_variable() -> String {
    env::var_os(VARIABLE).unwrap_or_default().to_string_lossy().into_owned()
}

pub(crate) fn default_file() -> Option<PathBuf> {
    Some(env::home_dir()?.join(".config/tenure/token"))
}

pub(crate) fn read_private(path: &Path) -> io::Result<String> {
    let file = Trusted::open(path, Team::default())?;
    check_private(file.status())?;
    fs::read_to_string(file.by_descriptor())
}

pub(crate) fn check_private(status: &fs::Metadata) -> io::Result<()> {
    if status.is_file() && status.mode() & READABLE_BY_ALL != 0 {
        return Err(io::Error::other("every user can read it, so run `chmod o-r` on it, and replace it"));
    }
    Ok(())
}

/// The file appears whole or not at all, and of several processes that race to make it, one wins.
fn read_or_make(path: &Path) -> io::Result<String> {
    match read_private(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        outcome => return outcome,
    }
    let mut random = [0; 32];
    SystemRandom::new().fill(&mut random).map_err(|_| io::Error::other("the system gave no randomness"))?;
    let folder = Trusted::make_folder(path.parent().expect("the token is in a folder"))?;
    let mut draft = tempfile::NamedTempFile::new_in(folder.by_descriptor())?;
    writeln!(draft, "{}", random.map(|byte| format!("{byte:02x}")).concat())?;
    draft.as_file().sync_all()?;
    match draft.persist_noclobber(folder.by_descriptor().join(path.file_name().expect("it has a name"))) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => read_private(path),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::thread;

    use super::*;

    #[test]
    fn racing_first_uses_agree_on_one_private_token() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("tenure/token");
        let tokens = thread::scope(|scope| {
            [(); 16].map(|()| scope.spawn(|| read_or_make(&path).unwrap())).map(|racer| racer.join().unwrap())
        });
        assert!(tokens.iter().all(|token| token == &tokens[0] && token.trim().len() == 64));
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}
