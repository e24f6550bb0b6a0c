//! How messages are grouped into batches, each of which the receiver gathers and decodes whole.
//!
//! One poll of the core may send a peer any amount. The sender splits it between messages, so **no batch is over
//! the receiver's limits**. The order is kept, and the core gives no meaning to where a batch ends.

use bytes::Bytes;
use tenure_core::Message;

use crate::frame::{self, Violation};

/// Room for [`FULL_BYTES`] and then the largest message: a process's largest frame, of 2 GiB, or a task with
/// the most inputs. This crate's unit tests lower both, to test them without gigabytes.
pub(super) const LIMIT_BYTES: usize = if cfg!(test) { 1 << 20 } else { 4 << 30 };
/// A batch that has reached this size takes no more messages, since the receiver hears none of them until it has all.
const FULL_BYTES: usize = if cfg!(test) { LIMIT_BYTES / 64 } else { 256 << 10 };
/// A message of one byte takes a hundred times that once it is decoded.
const LIMIT_MESSAGES: usize = 1 << 16;

/// Each batch is a count of two bytes, less one, and then that many messages.
pub fn encode(mut messages: &[Message]) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let (mut batch, mut count) = (Vec::with_capacity(256), 0);
        batch.extend([0; 2]);
        while count < messages.len().min(LIMIT_MESSAGES) && batch.len() < FULL_BYTES {
            batch = postcard::to_extend(&messages[count], batch).expect("messages are plain data");
            count += 1;
        }
        batch[..2].copy_from_slice(&(count.checked_sub(1)? as u16).to_le_bytes());
        messages = &messages[count..];
        Some(batch.into())
    })
}

pub fn decode(batch: &[u8]) -> Result<Vec<Message>, Violation> {
    let (count, mut rest) = frame::decode::<[u8; 2]>(batch)?;
    let count = usize::from(u16::from_le_bytes(count)) + 1;
    let mut messages = Vec::with_capacity(count.min(rest.len()));
    for _ in 0..count {
        let message;
        (message, rest) = frame::decode(rest)?;
        messages.push(message);
    }
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use tenure_core::{NodeId, OwnerId, ProcessId, RequestId, Wanter};

    use super::*;
    use crate::control::{Class, Ledger};

    fn message_of(bytes: usize, number: u64) -> Message {
        let worker = OwnerId { node: NodeId(1), process: ProcessId(1) };
        Message::Supply(Wanter { worker, request: RequestId(number) }, vec![7; bytes].into())
    }

    fn carry(messages: &[Message]) -> Result<Vec<Message>, Violation> {
        let (mut sender, mut receiver, mut arrived) = (Ledger::default(), Ledger::default(), Vec::new());
        encode(messages).for_each(|batch| sender.push(Class::Ordinary, batch));
        while let Some((header, payload)) = sender.next_segment() {
            arrived.extend(receiver.receive(header, payload, decode)?.into_iter().flatten());
        }
        Ok(arrived)
    }

    #[test]
    fn messages_that_together_exceed_the_limit_arrive_whole_and_in_order() {
        let sizes = [10, FULL_BYTES - 50, LIMIT_BYTES * 7 / 8, 0, LIMIT_BYTES / 2, 3000];
        let messages: Vec<_> =
            (0..).zip(sizes.repeat(4)).map(|(nth, bytes)| message_of(bytes, nth)).collect();
        assert!(carry(&messages).unwrap() == messages);
    }

    #[test]
    fn a_receiver_gathers_no_more_than_the_limit() {
        assert!(matches!(carry(&[message_of(LIMIT_BYTES, 0)]), Err(Violation::TooLong(_))));
    }
}
