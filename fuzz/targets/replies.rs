//! What a worker reads from its channel.
#![no_main]

libfuzzer_sys::fuzz_target!(|stream: &[u8]| tenure_fuzz::read_channel::<tenure_core::Reply>(stream));
