//! What the fuzz targets share. Each target feeds one real decoder, which must neither panic nor allocate
//! out of proportion to its input. Whatever decodes must also survive being written and read again.

pub mod samples;

use std::fmt::Debug;
use std::iter;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_link::frame;
use tenure_node::wire::{Inbox, Outbox, read_one};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The bodies of the frames that a connection would take from this stream.
pub fn frames(mut stream: &[u8]) -> impl Iterator<Item = &[u8]> {
    iter::from_fn(move || {
        let body = frame::first(stream, 64 << 20).ok()??;
        stream = &stream[frame::PREFIX_BYTES + body.len()..];
        Some(body)
    })
}

/// The header of a frame's body.
pub fn decode<T: Serialize + DeserializeOwned + PartialEq + Debug>(body: &[u8]) -> Option<T> {
    let (header, _) = frame::decode::<T>(body).ok()?;
    let again = framed(&header, &[]);
    assert_eq!(frame::decode::<T>(&again[frame::PREFIX_BYTES..]).unwrap().0, header);
    Some(header)
}

pub fn framed(header: &impl Serialize, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(&mut bytes, header, |out| out.extend_from_slice(payload));
    bytes
}

/// That of the head whose roster is fuzzed.
pub const FINGERPRINT: u64 = 4;

/// A line of the roster file, with the checksum that it needs.
pub fn roster_record(line: &[u8]) -> Vec<u8> {
    framed(&xxh3_64_with_seed(line, FINGERPRINT), line)
}

/// Reads a worker's channel as it comes in two pieces, and then reads back what that gave.
pub fn read_channel<T: Serialize + DeserializeOwned + PartialEq + Debug>(stream: &[u8]) {
    let _ = read_one::<T>(stream);
    let (first, second) = stream.split_at(stream.len() / 2);
    let messages = read_until_garbled::<T>(&[first, second]);
    assert_eq!(read_until_garbled::<T>(&[&channel(&messages)]), messages);
}

pub fn channel<T: Serialize>(messages: &[T]) -> Vec<u8> {
    let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
    messages.iter().for_each(|message| outbox.push(message).unwrap());
    outbox.flush(&mut stream).unwrap();
    stream
}

fn read_until_garbled<T: DeserializeOwned>(pieces: &[&[u8]]) -> Vec<T> {
    let (mut inbox, mut messages) = (Inbox::default(), Vec::new());
    for mut piece in pieces.iter().copied() {
        while !piece.is_empty() {
            inbox.fill(&mut piece).unwrap();
            while let Some(message) = inbox.pop().transpose() {
                let Ok(message) = message else { return messages };
                messages.push(message);
            }
        }
    }
    messages
}
