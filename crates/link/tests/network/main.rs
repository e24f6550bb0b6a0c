//! Networks on real loopback sockets, with a proxy between them that breaks connections.

mod admission;
mod bulk;
mod control;
mod harness;
mod proxy;
