//! A ring buffer in which a busy worker leaves requests for its node, with no system call and without waking it.
//!
//! **A record is added only while the ring is open for its [`Urgency`], and the node polls an open ring.** So a record is
//! read soon, even if the worker's next task never ends or kills the process.
#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{io, ptr};

use memmap2::{MmapOptions, MmapRaw};

/// The ring follows the turnstile in one file. Each counter has its own cache line.
const WRITTEN_AT: usize = 128;
const TAKEN_AT: usize = 256;
const DATA_AT: usize = 384;
const CAPACITY: usize = 128 << 10;
pub(crate) const END_AT: usize = DATA_AT + CAPACITY;

/// How soon a record must be read. Each has a bit that is set while the ring is open for it. The bits share a word with
/// the count of bytes written, so that closing and adding cannot cross.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u64)]
pub enum Urgency {
    /// The end of a task or a call, which somebody may be waiting for.
    Awaited = 1 << 63,
    /// The end of an inner step of a stretch.
    Unawaited = 1 << 62,
}

const OPEN_BITS: u64 = Urgency::Awaited as u64 | Urgency::Unawaited as u64;

/// A record's label and its length.
type Header = [[u8; 8]; 2];

/// One process adds records, and one other takes them.
#[derive(Debug)]
pub struct Ring(MmapRaw);

impl Ring {
    /// The descriptor is that of the worker's [`Turnstile`](crate::Turnstile). A new ring is closed.
    pub fn map(descriptor: impl AsFd) -> io::Result<Self> {
        MmapOptions::new().len(END_AT).map_raw(descriptor.as_fd().as_raw_fd()).map(Self)
    }

    pub fn is_open(&self, urgency: Urgency) -> bool {
        self.counter(WRITTEN_AT).load(SeqCst) & urgency as u64 != 0
    }

    /// After closing it, take the records that are left.
    pub fn set_open(&self, urgency: Urgency, is_open: bool) {
        match is_open {
            true => self.counter(WRITTEN_AT).fetch_or(urgency as u64, SeqCst),
            false => self.counter(WRITTEN_AT).fetch_and(!(urgency as u64), SeqCst),
        };
    }

    pub fn is_empty(&self) -> bool {
        self.unread().1 == 0
    }

    /// Returns false if the ring is closed or has no room.
    pub fn add(&mut self, urgency: Urgency, label: u64, bytes: &[u8]) -> bool {
        let (taken, unread) = self.unread();
        let (written, len) = (taken + unread, (size_of::<Header>() + bytes.len()) as u64);
        if unread + len > CAPACITY as u64 {
            return false;
        }
        self.copy_in(written, [label, bytes.len() as u64].map(u64::to_le_bytes).as_flattened());
        self.copy_in(written + size_of::<Header>() as u64, bytes);
        let advance = |word: u64| (word & urgency as u64 != 0).then_some(word & OPEN_BITS | (written + len));
        self.counter(WRITTEN_AT).fetch_update(SeqCst, SeqCst, advance).is_ok()
    }

    /// Takes the next record if it has this label, and returns whether it did. It fails if a task has overwritten the ring.
    pub fn take(&mut self, label: u64, into: &mut Vec<u8>) -> io::Result<bool> {
        let (taken, unread) = self.unread();
        if unread == 0 {
            return Ok(false);
        }
        let mut header = Header::default();
        self.copy_out(taken, header.as_flattened_mut());
        let [found, len] = header.map(u64::from_le_bytes);
        if unread > CAPACITY as u64
            || len.saturating_add(size_of::<Header>() as u64) > unread
            || found < label
        {
            return Err(io::Error::other("its ring buffer has been overwritten"));
        }
        if found == label {
            let start = taken.wrapping_add(size_of::<Header>() as u64);
            into.resize(len as usize, 0);
            self.copy_out(start, into);
            self.counter(TAKEN_AT).store(start.wrapping_add(len), SeqCst);
        }
        Ok(found == label)
    }

    /// Where the unread bytes start, and how many there are.
    fn unread(&self) -> (u64, u64) {
        let taken = self.counter(TAKEN_AT).load(SeqCst);
        (taken, (self.counter(WRITTEN_AT).load(SeqCst) & !OPEN_BITS).wrapping_sub(taken))
    }

    fn copy_in(&mut self, position: u64, bytes: &[u8]) {
        for (address, at, len) in self.parts(position, bytes.len()) {
            // SAFETY: both ranges are in bounds, and the reader has been given none of these bytes yet.
            unsafe { ptr::copy_nonoverlapping(bytes.as_ptr().add(at), address, len) };
        }
    }

    fn copy_out(&self, position: u64, into: &mut [u8]) {
        for (address, at, len) in self.parts(position, into.len()) {
            // SAFETY: both ranges are in bounds, and any bytes are valid.
            unsafe { ptr::copy_nonoverlapping(address, into.as_mut_ptr().add(at), len) };
        }
    }

    /// Splits a range where it wraps round. Each part has its address, its offset in the range, and its length.
    fn parts(&self, position: u64, len: usize) -> [(*mut u8, usize, usize); 2] {
        assert!(len <= CAPACITY);
        let (data, start) = (self.0.as_mut_ptr().wrapping_add(DATA_AT), position as usize % CAPACITY);
        let first = len.min(CAPACITY - start);
        [(data.wrapping_add(start), 0, first), (data, first, len - first)]
    }

    fn counter(&self, offset: usize) -> &AtomicU64 {
        // SAFETY: the offset is aligned and within a writable mapping that lives as long as `self`. Both processes touch
        // it only through this atomic.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().add(offset).cast()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Turnstile;

    fn both_ends() -> [Ring; 2] {
        let (_, descriptor) = Turnstile::create().unwrap();
        [(); 2].map(|()| Ring::map(&descriptor).unwrap())
    }

    #[test]
    fn every_record_arrives_in_order_and_none_is_added_to_a_closed_ring() {
        let [mut writer, mut reader] = both_ends();
        let record = |number: u64| vec![number as u8; (number * 7919 % 70_000) as usize];
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for number in 0..300 {
                    while !writer.add(Urgency::Awaited, number, &record(number)) {}
                }
            });
            let (mut next, mut bytes) = (0, Vec::new());
            while next < 300 {
                assert!(reader.is_empty());
                reader.set_open(Urgency::Unawaited, next % 2 == 0);
                reader.set_open(Urgency::Awaited, true);
                std::thread::sleep(std::time::Duration::from_micros(10));
                reader.set_open(Urgency::Awaited, false);
                while reader.take(next, &mut bytes).unwrap() {
                    assert!(bytes == record(next));
                    next += 1;
                }
            }
        });
    }

    #[test]
    fn a_record_is_added_only_while_the_ring_is_open_for_its_own_urgency() {
        for (open, closed) in [(Urgency::Awaited, Urgency::Unawaited), (Urgency::Unawaited, Urgency::Awaited)]
        {
            let [mut writer, mut reader] = both_ends();
            reader.set_open(open, true);
            assert!(!writer.add(closed, 0, b"refused"));
            assert!(writer.add(open, 0, b"added"));
            assert!(reader.is_open(open) && !reader.is_open(closed));
            let mut bytes = Vec::new();
            assert!(reader.take(0, &mut bytes).unwrap());
            assert!(bytes == b"added" && reader.is_empty());
        }
    }

    #[test]
    fn an_overwritten_ring_is_an_error() {
        for offset in [WRITTEN_AT, TAKEN_AT, DATA_AT + 8] {
            let [mut writer, mut reader] = both_ends();
            reader.set_open(Urgency::Awaited, true);
            assert!(writer.add(Urgency::Awaited, 0, b"request"));
            writer.counter(offset).store(1 << 40, SeqCst);
            assert!(reader.take(0, &mut Vec::new()).is_err());
        }
    }
}
