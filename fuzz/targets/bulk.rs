//! The headers on a bulk connection, both ways.
#![no_main]

use tenure_fuzz::{decode, frames};
use tenure_link::bulk::{Request, Response};

libfuzzer_sys::fuzz_target!(|stream: &[u8]| {
    for body in frames(stream) {
        decode::<Option<Request>>(body);
        decode::<Response>(body);
    }
});
