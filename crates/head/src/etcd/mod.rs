//! The shell round the core's [`election`](tenure_core::election), for heads that share an etcd.
//!
//! | File | Subject |
//! |---|---|
//! | `driving` | the clock and the threads |
//! | `keys` | the core's transactions in etcd's keys and values |
//! | `client` | those in HTTP and JSON |
//! | `probing` | whether etcd answers, for the metrics |

mod client;
mod driving;
mod keys;
mod names;
mod probing;
mod support;
#[cfg(test)]
mod tests;

use std::path::PathBuf;

pub use client::{Endpoints, EndpointsError, EtcdError, decode_answer};
pub(crate) use driving::Contender;
pub(crate) use probing::probe;
pub(crate) use support::Support;

#[derive(Clone, Debug)]
pub struct EtcdOptions {
    pub endpoints: Endpoints,
    pub prefix: String,
    /// PEM certificates to trust, for `https`.
    pub authority: Option<PathBuf>,
    /// A PEM certificate chain and its key, for an etcd that checks its clients.
    pub identity: Option<PathBuf>,
}
