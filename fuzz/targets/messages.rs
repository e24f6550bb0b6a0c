//! One batch of messages between nodes.
#![no_main]

use tenure_core::Message;

libfuzzer_sys::fuzz_target!(|batch: &[u8]| drop(tenure_fuzz::decode::<Vec<Message>>(batch)));
