//! The files in which a node keeps what its workers printed.
#![no_main]

libfuzzer_sys::fuzz_target!(|file: &[u8]| tenure_node::decode_log(file.to_vec()).for_each(drop));
