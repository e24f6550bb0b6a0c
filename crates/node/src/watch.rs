//! Has the loop's runtime watch a descriptor. If it is a socket, no forked child keeps it.

use std::io;
use std::os::fd::OwnedFd;

use tenure_store::ForkGuard;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

#[expect(
    deprecated,
    reason = "it is unsound only for a descriptor that may be closed under it; this is owned"
)]
pub fn watch(descriptor: OwnedFd, interest: Interest) -> io::Result<AsyncFd<OwnedFd>> {
    ForkGuard::for_new_socket().close_on_fork(&descriptor);
    AsyncFd::with_interest(descriptor, interest)
}
