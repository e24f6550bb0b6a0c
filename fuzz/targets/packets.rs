//! What a node and its fork server read from each other, through a real socket.
#![no_main]

use std::os::fd::OwnedFd;
use std::sync::LazyLock;

use rustix::net::{SendFlags, send};
use tenure_node::wire::packets::{self, Instruction, Report};

static ENDS: LazyLock<(OwnedFd, OwnedFd)> = LazyLock::new(|| packets::pair().unwrap());

libfuzzer_sys::fuzz_target!(|packet: &[u8]| {
    let (sender, receiver) = &*ENDS;
    send(sender, packet, SendFlags::empty()).unwrap();
    let _ = packets::receive::<Instruction>(receiver);
    send(sender, packet, SendFlags::empty()).unwrap();
    let _ = packets::receive::<Report>(receiver);
});
