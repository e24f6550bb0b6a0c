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
use tenure_link::{Heads, Secret};

#[derive(Clone)]
pub struct Pass {
    pub heads: Heads,
    pub secret: Secret,
    /// Where other machines reach the worker's node.
    pub host: IpAddr,
}

impl Pass {
    pub(crate) fn write(&self) -> io::Result<OwnedFd> {
        let mut file = File::from(memfd_create("tenure-pass", MemfdFlags::CLOEXEC)?);
        write!(file, "{}\n{}\n{}", self.host, self.heads, self.secret.reveal())?;
        Ok(file.into())
    }

    pub fn read(descriptor: OwnedFd) -> io::Result<Self> {
        let file = File::from(descriptor);
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        // Every worker shares the file's position.
        file.read_exact_at(&mut bytes, 0)?;
        let text = String::from_utf8(bytes).map_err(io::Error::other)?;
        let (host, rest) = text.split_once('\n').ok_or(io::ErrorKind::InvalidData)?;
        let host = host.parse().map_err(io::Error::other)?;
        let (heads, token) = rest.split_once('\n').ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { heads: heads.parse().map_err(io::Error::other)?, secret: Secret::new(token), host })
    }
}
