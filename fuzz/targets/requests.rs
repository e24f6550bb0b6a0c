//! What a node reads from a worker's channel.
#![no_main]

libfuzzer_sys::fuzz_target!(|stream: &[u8]| tenure_fuzz::read_channel::<tenure_core::Request>(stream));
