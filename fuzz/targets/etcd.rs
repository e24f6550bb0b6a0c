//! What a head reads from etcd, once HTTP has been taken off. The values inside are the `roster` target's.
#![no_main]

libfuzzer_sys::fuzz_target!(|body: &[u8]| drop(tenure_head::decode_answer(&String::from_utf8_lossy(body))));
