//! The walk over a pickle's opcodes that makes its digest.
#![no_main]

libfuzzer_sys::fuzz_target!(|pickle: &[u8]| {
    tenure_codec::canonical::digest(pickle, &[1, 2]);
});
