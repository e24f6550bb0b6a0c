//! What a node and its fork server say to each other: one message a packet, with descriptors attached.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_core::{Exit, ProcessId};
use tenure_store::reserve_standard_streams;

const PACKET_BYTES: usize = 32;
const ATTACHMENT_BYTES: usize = rustix::cmsg_space!(ScmRights(4));

#[derive(Debug, Serialize, Deserialize)]
pub enum Instruction {
    /// Asks for a worker. It comes with the arena's descriptors, the pass and the node's listening socket, and
    /// ends in one [`Report::Ended`].
    Fork(ProcessId),
    /// The fork server is to end with its workers at this time since the boot, or never. Answered by [`Report::TimerSet`].
    SetTimer(Option<Duration>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    /// Comes with the node's end of the worker's channel, its turnstile, its pidfd, and its crash log.
    Forked {
        process: ProcessId,
        pid: u32,
    },
    /// A signal has stopped the worker for this long.
    Frozen {
        process: ProcessId,
        span: Duration,
    },
    /// The worker is dead, or could not be forked. If its process group has been spared, this comes with the lifeline.
    Ended {
        process: ProcessId,
        exit: Exit,
    },
    TimerSet,
}

pub fn pair() -> io::Result<(OwnedFd, OwnedFd)> {
    reserve_standard_streams();
    Ok(socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}

pub fn send(socket: impl AsFd, message: &impl Serialize, attached: &[BorrowedFd]) -> io::Result<()> {
    let mut bytes = [0; PACKET_BYTES];
    let bytes = postcard::to_slice(message, &mut bytes).expect("every message fits a packet");
    let mut space = [MaybeUninit::uninit(); ATTACHMENT_BYTES];
    let mut attachments = SendAncillaryBuffer::new(&mut space);
    assert!(attachments.push(SendAncillaryMessage::ScmRights(attached)), "too many descriptors");
    retry_on_intr(|| sendmsg(&socket, &[IoSlice::new(bytes)], &mut attachments, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// The end of the stream is an error. Descriptors go missing if this process has too many open.
pub fn receive<T: DeserializeOwned>(socket: impl AsFd) -> io::Result<(T, Vec<OwnedFd>)> {
    let mut bytes = [0; PACKET_BYTES];
    let mut space = [MaybeUninit::uninit(); ATTACHMENT_BYTES];
    let mut attachments = RecvAncillaryBuffer::new(&mut space);
    reserve_standard_streams();
    let received = retry_on_intr(|| {
        recvmsg(&socket, &mut [IoSliceMut::new(&mut bytes)], &mut attachments, RecvFlags::CMSG_CLOEXEC)
    })?;
    if received.bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let mut attached = Vec::new();
    for attachment in attachments.drain() {
        if let RecvAncillaryMessage::ScmRights(descriptors) = attachment {
            attached.extend(descriptors);
        }
    }
    Ok((postcard::from_bytes(&bytes[..received.bytes]).map_err(io::Error::other)?, attached))
}
