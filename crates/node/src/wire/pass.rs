//! What lets a worker call its cluster's head, as `nodes()` does.
//!
//! The node hands it over in a nameless file. A worker could not look for the secret as a command does, since
//! its variables and its home folder are the job's to change.

use std::fs::File;
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};
use tenure_link::{Heads, WorkerPass};

#[derive(Clone)]
pub struct Pass {
    pub heads: Heads,
    pub proof: WorkerPass,
    /// Where other machines reach the worker's node.
    pub host: IpAddr,
}

impl Pass {
    pub(crate) fn write(&self) -> io::Result<OwnedFd> {
        let mut file = File::from(memfd_create("tenure-pass", MemfdFlags::CLOEXEC)?);
        let fields = (self.heads.to_string(), &self.proof, self.host);
        file.write_all(&postcard::to_stdvec(&fields).map_err(io::Error::other)?)?;
        Ok(file.into())
    }

    pub fn read(descriptor: OwnedFd) -> io::Result<Self> {
        let file = File::from(descriptor);
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        // Every worker shares the file's position.
        file.read_exact_at(&mut bytes, 0)?;
        let (heads, proof, host): (String, _, _) = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        Ok(Self { heads: heads.parse().map_err(io::Error::other)?, proof, host })
    }
}
