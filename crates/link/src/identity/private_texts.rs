//! The secrets and keys that this process knows of, so that they can be kept out of the folders that it sends.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use super::source::named_identity;
use crate::Secret;
use crate::secret::{FEWEST_CHARS, default_file, text_of_variable, trimmed};

const LARGEST_FILE_BYTES: u64 = 64 << 10;

/// Every identity that this process has read. Standard input cannot be read again, and a renewed key may still be valid.
static IDENTITIES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

#[derive(Default)]
pub struct PrivateTexts {
    /// A file that has only one of these is a copy of a secret or an identity.
    wholes: BTreeSet<String>,
    /// Each line of a secret, and the first line of each key. In a key of any kind, a part of that is random.
    parts: BTreeSet<String>,
}

pub(super) fn note_identity(text: &str) {
    IDENTITIES.lock().unwrap_or_else(PoisonError::into_inner).insert(text.to_owned());
}

impl PrivateTexts {
    /// Those that are not in use count too: the variable and the file may have the secrets of two clusters.
    pub fn find() -> Self {
        let mut found = Self::default();
        for text in default_file().and_then(|it| small_text(&it)).into_iter().chain([text_of_variable()]) {
            let lines = Vec::from_iter(Secret::new(&text).lines().map(|line| line.reveal().to_owned()));
            found.wholes.extend(lines.iter().cloned().chain([trimmed(&text).to_owned()]));
            found.parts.extend(lines);
        }
        let read = IDENTITIES.lock().unwrap_or_else(PoisonError::into_inner).clone();
        for text in read.into_iter().chain(named_identity().and_then(|it| small_text(&it))) {
            let key = text.split_once("PRIVATE KEY-----").and_then(|(_, key)| key.split_whitespace().next());
            found.parts.extend(key.map(String::from));
            found.wholes.insert(trimmed(&text).to_owned());
        }
        // A shorter text could be in any file by chance.
        found.wholes.retain(|it| it.len() >= FEWEST_CHARS);
        found.parts.retain(|it| it.len() >= FEWEST_CHARS);
        found
    }

    /// Whether the file has a secret or an identity, and nothing else.
    pub fn is_copied_in(&self, path: &Path) -> bool {
        small_text(path).is_some_and(|text| self.wholes.contains(trimmed(&text)))
    }

    /// No file that travels may have one of these.
    pub fn parts(&self) -> impl Iterator<Item = &str> {
        self.parts.iter().map(String::as_str)
    }
}

/// A pipe is left unread, since reading would use it up.
fn small_text(path: &Path) -> Option<String> {
    fs::metadata(path).ok().filter(|it| it.is_file() && it.len() <= LARGEST_FILE_BYTES)?;
    Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned())
}
