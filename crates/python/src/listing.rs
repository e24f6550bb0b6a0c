//! Which of a folder's files travel to other machines.
//!
//! **No rule is taken from a folder above unless only the job's own people could have put it there.** So this reads
//! the `.gitignore` files itself: the `ignore` crate's walker opens those of every folder above, whoever made them.

use std::ffi::{CString, OsString};
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ignore::gitignore::{Gitignore, GitignoreBuilder};
use pyo3::exceptions::{PyRuntimeWarning, PyValueError};
use pyo3::prelude::*;
use tenure_store::{Team, Trusted};

const RULES: &str = ".gitignore";
const REPOSITORY: &str = ".git";

/// The files under `root` that neither a `.gitignore` nor `excludes`, in the same syntax, leaves out.
///
/// A folder that is left with nothing in it is listed too, with a slash at its end.
#[pyfunction]
pub fn list_files(py: Python<'_>, root: PathBuf, excludes: Vec<String>) -> PyResult<Vec<OsString>> {
    let listing =
        py.detach(|| list(&root, &excludes)).map_err(|error| PyValueError::new_err(error.to_string()))?;
    for refusal in listing.refusals {
        let text = format!("A .gitignore above {} does not count, because {refusal}.", root.display());
        PyErr::warn(py, &py.get_type::<PyRuntimeWarning>(), &CString::new(text)?, 1)?;
    }
    Ok(listing.paths)
}

struct Listing {
    excluded: Gitignore,
    is_in_repository: bool,
    /// The device and inode of each folder that the walk is in, since a link may lead back to one.
    entered: Vec<(u64, u64)>,
    paths: Vec<OsString>,
    refusals: Vec<io::Error>,
}

fn list(root: &Path, excludes: &[String]) -> Result<Listing, ignore::Error> {
    let mut excluded = GitignoreBuilder::new(root);
    for pattern in excludes {
        excluded.add_line(None, pattern)?;
    }
    let (excluded, paths, refusals) = (excluded.build()?, Vec::new(), Vec::new());
    let mut listing = Listing { excluded, is_in_repository: false, entered: Vec::new(), paths, refusals };
    if let (Ok(real), Ok(status)) = (root.canonicalize(), root.metadata()) {
        let above = listing.rules_above(&real, Team { user: Some(status.uid()), group: Some(status.gid()) });
        listing.walk(root, &real, &status, &above.iter().collect::<Vec<_>>());
    }
    Ok(listing)
}

impl Listing {
    /// The nearest come first. They count only as far up as git would read them.
    fn rules_above(&mut self, root: &Path, team: Team) -> Vec<Gitignore> {
        let mut found = Vec::new();
        self.is_in_repository = root.join(REPOSITORY).exists();
        for folder in root.ancestors().skip(1) {
            if self.is_in_repository {
                break;
            }
            let open = |name| Trusted::start_at(folder, team)?.child(name);
            let rules = folder.join(RULES).exists().then(|| open(RULES));
            found.extend(rules.map(|file| file.map(|file| read_rules(folder, &file.by_descriptor()))));
            if folder.join(REPOSITORY).exists() {
                match open(REPOSITORY) {
                    Ok(_) => self.is_in_repository = true,
                    Err(refusal) if !found.is_empty() => self.refusals.push(refusal),
                    Err(_) => {}
                }
            }
        }
        if !self.is_in_repository {
            return Vec::new();
        }
        self.refusals.clear();
        found
            .into_iter()
            .filter_map(|rules| rules.map_err(|refusal| self.refusals.push(refusal)).ok())
            .collect()
    }

    /// `real` is the folder's path from the root's real one, which the rules above are matched against.
    fn walk(&mut self, folder: &Path, real: &Path, status: &Metadata, above: &[&Gitignore]) {
        let own = read_rules(real, &folder.join(RULES));
        let is_repository = self.is_in_repository && folder.join(REPOSITORY).exists();
        let rules = [&[&own][..], if is_repository { &[] } else { above }].concat();
        self.entered.push((status.dev(), status.ino()));
        // A broken link, a loop or a closed folder has nothing that could travel.
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let (path, real) = (entry.path(), real.join(entry.file_name()));
            let Ok(status) = path.metadata() else { continue };
            let verdict = rules.iter().map(|it| it.matched(&real, status.is_dir())).find(|it| !it.is_none());
            if verdict.is_some_and(|it| it.is_ignore())
                || self.excluded.matched(&path, status.is_dir()).is_ignore()
            {
                continue;
            }
            if status.is_file() {
                self.paths.push(path.into());
            } else if status.is_dir()
                && !is_of_this_machine(&path)
                && !self.entered.contains(&(status.dev(), status.ino()))
            {
                let count = self.paths.len();
                self.walk(&path, &real, &status, &rules);
                if self.paths.len() == count {
                    self.paths.push(path.join("").into());
                }
            }
        }
        self.entered.pop();
    }
}

/// As git does, it passes over a file that cannot be read, and a line that is no pattern.
fn read_rules(folder: &Path, file: &Path) -> Gitignore {
    let mut rules = GitignoreBuilder::new(folder);
    if file.is_file() {
        rules.add(file);
    }
    rules.build().unwrap_or_else(|_| Gitignore::empty())
}

fn is_of_this_machine(folder: &Path) -> bool {
    folder.ends_with(REPOSITORY) || folder.ends_with("__pycache__") || folder.join("pyvenv.cfg").exists()
}
