//! Confines a worker, so that its attempts may overlap others of the same tasks.
//!
//! Invariant: once [`Confinement::enter`] has succeeded, no thread of this process can change what another attempt has
//! written. The process dies of `SIGSYS` first, and the task then waits for the other attempt to end.
//!
//! This guards against ordinary programs, and is no sandbox for hostile ones. See journal/confined-attempts.md.

mod filter;
mod inherited;
mod markers;
mod review;

use std::error::Error;
use std::io;
use std::os::fd::RawFd;
use std::sync::OnceLock;

use pyo3::prelude::*;
use rustix::process::{Resource, Rlimit, setrlimit};

use self::inherited::OwnFiles;
pub use self::review::call_unconfined;

/// Those under which this process is confined.
static TERMS: OnceLock<tenure_core::Confinement> = OnceLock::new();

/// Ends a confined process as a forbidden system call would.
pub fn end_if(is_forbidden: fn(&tenure_core::Confinement) -> bool) {
    if TERMS.get().is_some_and(is_forbidden) {
        review::end_process();
    }
}

pub struct Confinement {
    own_files: OwnFiles,
}

impl Confinement {
    /// `own` are the descriptors that the runtime itself writes to. Call it before a task could have replaced one.
    pub fn new(own: impl IntoIterator<Item = RawFd>) -> io::Result<Self> {
        Ok(Self { own_files: OwnFiles::new(own)? })
    }

    /// There is no way back. If this returns false, the worker must run no task at all.
    pub fn enter(&mut self, py: Python<'_>, terms: tenure_core::Confinement) -> bool {
        TERMS.get().is_some() || (self.install(py, terms).is_ok() && TERMS.set(terms).is_ok())
    }

    fn install(&self, py: Python<'_>, terms: tenure_core::Confinement) -> Result<(), Box<dyn Error>> {
        crate::parts::stop_watching_pages();
        // `SIGSYS` would dump core.
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
        // Otherwise a late import would rename a file into `__pycache__`.
        py.import("sys")?.setattr("dont_write_bytecode", true)?;
        let mut barred = self.own_files.barred_descriptors(terms.may_write)?;
        let marker = markers::reserve_descriptor()?;
        barred.writing.insert(marker);
        review::handle_traps()?;
        filter::install(&barred, marker, terms)?;
        // Another thread may have opened or mapped a file just before the filter went on.
        if !barred.includes(&self.own_files.barred_descriptors(terms.may_write)?)
            || inherited::has_shared_mapping()?
        {
            return Err("the process can write to a file in a way that the filter would not see".into());
        }
        Ok(())
    }
}
