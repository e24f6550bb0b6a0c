//! What this process shows at a handshake, so that builds that would misread each other never talk.
//!
//! Any module of the package may define something that is pickled, or what a pickle means. So all of their text counts,
//! and nobody has to remember which changes matter.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fs, io};

use pyo3::prelude::*;
use tenure_link::{PythonVersion, Versions};
use xxhash_rust::xxh3::xxh3_64_with_seed;

static PACKAGE: OnceLock<u64> = OnceLock::new();

/// Call it as the package is imported. An upgrade may replace the files later, and this process still runs the old ones.
pub fn note_package(py: Python<'_>) -> PyResult<()> {
    let folder: PathBuf = py.import("tenure")?.getattr("__path__")?.get_item(0)?.extract()?;
    let _ = PACKAGE.set(checksum_of_modules(&folder)?);
    Ok(())
}

pub fn versions(py: Python<'_>) -> PyResult<Versions> {
    let version = py.import("sys")?.getattr("version_info")?;
    let python =
        PythonVersion { major: version.get_item(0)?.extract()?, minor: version.get_item(1)?.extract()? };
    Ok(Versions::new(python, *PACKAGE.get().expect("it is set as the module is imported")))
}

/// It leaves out what cannot be imported, such as an editor's files, and does not depend on the order of a listing.
fn checksum_of_modules(folder: &Path) -> io::Result<u64> {
    let mut sum = 0u64;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        let is_identifier = |it: &str| it.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
        let contents = if name.strip_suffix(".py").is_some_and(is_identifier) {
            xxh3_64_with_seed(&fs::read(path)?, 0)
        } else if is_identifier(&name) && path.join("__init__.py").is_file() {
            checksum_of_modules(&path)?
        } else {
            continue;
        };
        sum = sum.wrapping_add(xxh3_64_with_seed(name.as_bytes(), contents));
    }
    Ok(sum)
}
