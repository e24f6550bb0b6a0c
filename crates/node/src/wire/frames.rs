//! The framing of a worker's channel: each message is a little-endian `u32` length, then its postcard.
//!
//! Any number of frames go in one write, and come from one read. A length never causes an allocation:
//! buffers grow only as bytes really arrive.

use std::io::{self, Read, Write};
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub const FRAME_LIMIT_BYTES: usize = 1 << 31;

const HEADER_BYTES: usize = size_of::<u32>();
/// The most that one read takes, so that a talkative peer gets bounded bites.
pub(crate) const READ_BYTES: usize = 128 * 1024;
/// A buffer that a huge frame has stretched past this is given back once it is mostly empty.
const SPARE_BYTES: usize = 1024 * 1024;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a message of {0} bytes is too large for a worker's channel; pass large values by handle")]
    TooLarge(usize),
    #[error("a message on a worker's channel is garbled ({0}); tasks must leave that descriptor alone")]
    Garbled(#[from] postcard::Error),
}

/// Messages that are yet to be written.
#[derive(Debug)]
pub struct Outbox<T> {
    bytes: Vec<u8>,
    written: usize,
    message: PhantomData<fn(&T)>,
}

impl<T> Default for Outbox<T> {
    fn default() -> Self {
        Self { bytes: Vec::new(), written: 0, message: PhantomData }
    }
}

impl<T: Serialize> Outbox<T> {
    /// On an error the outbox is as it was.
    pub fn push(&mut self, message: &T) -> Result<(), FrameError> {
        let start = self.bytes.len();
        self.bytes.extend([0; HEADER_BYTES]);
        let encoded = postcard::to_io(message, &mut self.bytes).map(drop);
        let len = self.bytes.len() - start - HEADER_BYTES;
        let error = match encoded {
            Ok(()) if len <= FRAME_LIMIT_BYTES => {
                self.bytes[start..][..HEADER_BYTES].copy_from_slice(&(len as u32).to_le_bytes());
                return Ok(());
            }
            Ok(()) => FrameError::TooLarge(len),
            Err(error) => error.into(),
        };
        self.bytes.truncate(start);
        Err(error)
    }

    /// The bytes that are yet to be written.
    pub fn len(&self) -> usize {
        self.bytes.len() - self.written
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Offers all the bytes to `take`, and forgets them if it returns true.
    pub fn offer(&mut self, take: impl FnOnce(&[u8]) -> bool) -> bool {
        let is_taken = take(&self.bytes[self.written..]);
        if is_taken {
            self.bytes.truncate(self.written);
        }
        is_taken
    }

    /// Writes everything. After an error, such as `WouldBlock`, the next call carries on from there.
    pub fn flush(&mut self, sink: impl Write) -> io::Result<()> {
        let outcome = self.write_all(sink);
        self.free_written();
        outcome
    }

    fn write_all(&mut self, mut sink: impl Write) -> io::Result<()> {
        while !self.is_empty() {
            match sink.write(&self.bytes[self.written..]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(count) => self.written += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// An outbox that is refilled as fast as it is written never empties. Waiting until half of it has been written
    /// bounds the copying by the bytes that are sent.
    fn free_written(&mut self) {
        if self.written >= self.len() {
            self.bytes.drain(..std::mem::take(&mut self.written));
            self.bytes.shrink_to(SPARE_BYTES.max(4 * self.bytes.len()));
        }
    }
}

/// Waits for one message, and leaves whatever follows it unread.
pub fn read_one<T: DeserializeOwned>(mut source: impl Read) -> io::Result<T> {
    let (mut header, mut body) = ([0; HEADER_BYTES], Vec::new());
    source.read_exact(&mut header)?;
    source.take(u32::from_le_bytes(header).into()).read_to_end(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

/// Bytes that have been read, and are yet to be taken as messages.
#[derive(Debug)]
pub struct Inbox<T> {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    message: PhantomData<fn() -> T>,
}

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        Self { buffer: Vec::new(), start: 0, end: 0, message: PhantomData }
    }
}

impl<T: DeserializeOwned> Inbox<T> {
    /// Reads once, and returns how many bytes came: 0 at the end of the stream.
    pub fn fill(&mut self, mut source: impl Read) -> io::Result<usize> {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.buffer.is_empty() {
            self.buffer = vec![0; READ_BYTES];
        } else if self.buffer.len() > SPARE_BYTES.max(4 * self.end) {
            self.buffer.truncate(self.end + READ_BYTES);
            self.buffer.shrink_to_fit();
        }
        if self.buffer.len() < self.end + READ_BYTES {
            self.buffer.resize(self.end + READ_BYTES, 0);
        }
        let count = source.read(&mut self.buffer[self.end..][..READ_BYTES])?;
        self.end += count;
        Ok(count)
    }

    /// The next message, if all of it has arrived. After an error the stream is beyond repair.
    pub fn pop(&mut self) -> Result<Option<T>, FrameError> {
        let mut unread = &self.buffer[self.start..self.end];
        let message = take_frame(&mut unread)?;
        self.start = self.end - unread.len();
        Ok(message)
    }
}

/// Takes the first message from the bytes, if all of it is there.
pub(crate) fn take_frame<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Option<T>, FrameError> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let len = u32::from_le_bytes(*header) as usize;
    if len > FRAME_LIMIT_BYTES {
        return Err(FrameError::TooLarge(len));
    }
    let Some((body, rest)) = rest.split_at_checked(len) else { return Ok(None) };
    let (message, []) = postcard::take_from_bytes(body)? else {
        return Err(postcard::Error::DeserializeBadEncoding.into());
    };
    *bytes = rest;
    Ok(Some(message))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode(messages: &[String]) -> Vec<u8> {
        let (mut outbox, mut bytes) = (Outbox::default(), Vec::new());
        messages.iter().for_each(|message| outbox.push(message).unwrap());
        outbox.flush(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn messages_survive_however_the_stream_is_cut() {
        let sent = [String::new(), "a".repeat(3 * SPARE_BYTES), "b".into(), "c".repeat(300)];
        let bytes = encode(&sent);
        for piece_bytes in [1, 7, 4096, READ_BYTES] {
            let (mut inbox, mut got) = (Inbox::<String>::default(), Vec::new());
            for piece in bytes.chunks(piece_bytes) {
                assert_eq!(inbox.fill(piece).unwrap(), piece.len());
                got.extend(std::iter::from_fn(|| inbox.pop().unwrap()));
            }
            assert!(got == sent);
        }
    }

    #[test]
    fn a_flush_that_is_cut_short_carries_on_where_it_stopped() {
        let message = "x".repeat(100);
        let mut outbox = Outbox::default();
        outbox.push(&message).unwrap();
        let (mut first, mut rest) = ([0; 30], Vec::new());
        outbox.flush(&mut first[..]).unwrap_err();
        outbox.flush(&mut rest).unwrap();
        assert_eq!([&first[..], &rest].concat(), encode(&[message]));
    }

    #[test]
    fn an_outbox_that_never_empties_frees_what_it_has_written() {
        let (message, mut outbox) = ("x".repeat(1000), Outbox::default());
        (0..10).for_each(|_| outbox.push(&message).unwrap());
        let mut room = vec![0; outbox.len() / 10];
        for _ in 0..10_000 {
            outbox.push(&message).unwrap();
            outbox.flush(&mut room[..]).unwrap_err();
        }
        assert!(outbox.bytes.capacity() <= SPARE_BYTES);
    }

    #[test]
    fn garbage_is_an_error() {
        for garbage in [&[0xff; 4][..], &[1, 0, 0, 0, 9], &[2, 0, 0, 0, 0, 0]] {
            let mut inbox = Inbox::<String>::default();
            inbox.fill(garbage).unwrap();
            assert!(inbox.pop().is_err(), "{garbage:?}");
        }
    }
}
