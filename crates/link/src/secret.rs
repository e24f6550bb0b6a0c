//! The cluster's secret, and where it is found. It is never logged, and never leaves the machine.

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
const FEWEST_CHARS: usize = 20;
const FEWEST_DISTINCT_CHARS: usize = 6;

/// Whoever knows it is a member. Anybody who can reach a port can test guesses at it offline, so it
/// must be long and random, as the one made on first use is.
#[derive(Clone)]
pub struct Secret(Arc<str>);

#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    #[error("there is no home folder to keep the cluster's secret in; set HOME, or {VARIABLE}")]
    NoHome,
    #[error("{} is empty; delete it to have a new secret made, or set {VARIABLE}", .0.display())]
    Empty(PathBuf),
    #[error("cannot use the secret in {}: {error}; mend that, or set {VARIABLE}", path.display())]
    File { path: PathBuf, error: io::Error },
}

impl Secret {
    /// Space around the token is ignored, so that a file and a variable with the same text agree.
    pub fn new(token: &str) -> Self {
        Self(token.trim_start_matches('\u{feff}').trim().into())
    }

    /// `TENURE_TOKEN`, else `~/.config/tenure/token`, which is made on first use.
    pub fn load() -> Result<Self, SecretError> {
        let token = env::var_os(VARIABLE).unwrap_or_default().to_string_lossy().into_owned();
        if !token.trim().is_empty() {
            return Ok(Self::new(&token));
        }
        let path = env::home_dir().ok_or(SecretError::NoHome)?.join(".config/tenure/token");
        match read_or_make(&path) {
            Ok(token) if Self::new(&token).0.is_empty() => Err(SecretError::Empty(path)),
            Ok(token) => Ok(Self::new(&token)),
            Err(error) => Err(SecretError::File { path, error }),
        }
    }

    /// Another token than the cluster's, from a file that other users can neither read nor replace.
    pub fn read(path: &Path) -> io::Result<Self> {
        read_private(path).map(|token| Self::new(&token))
    }

    /// How long it takes says nothing of how near a guess was.
    pub fn is(&self, guess: &str) -> bool {
        self.0.as_bytes().ct_eq(guess.as_bytes()).into()
    }

    /// Whether it is plainly too short or too repetitive. One that passes may still be easy to guess.
    pub fn is_weak(&self) -> bool {
        self.0.chars().count() < FEWEST_CHARS
            || BTreeSet::from_iter(self.0.chars()).len() < FEWEST_DISTINCT_CHARS
    }

    /// Only for a node to give its own workers.
    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// A key for one purpose, which says nothing of those for others.
    pub(crate) fn derive(&self, purpose: &str) -> [u8; 32] {
        let mut key = [0; 32];
        hkdf::Salt::new(hkdf::HKDF_SHA256, b"tenure")
            .extract(self.0.as_bytes())
            .expand(&[purpose.as_bytes()], hkdf::HKDF_SHA256)
            .and_then(|material| material.fill(&mut key))
            .expect("the key is as long as the hash");
        key
    }
}

fn read_private(path: &Path) -> io::Result<String> {
    let file = Trusted::open(path, Team::default())?;
    if file.status().is_file() && file.status().mode() & READABLE_BY_ALL != 0 {
        return Err(io::Error::other(
            "every user can read it, so run `chmod o-r` on it, and change the secret",
        ));
    }
    fs::read_to_string(file.by_descriptor())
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
