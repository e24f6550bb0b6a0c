//! What a node, or `tenure status`, reads from the head.
#![no_main]

use tenure_core::FromHead;
use tenure_fuzz::{decode, frames};
use tenure_insight::Status;

libfuzzer_sys::fuzz_target!(|stream: &[u8]| {
    for message in frames(stream).filter_map(decode) {
        if let FromHead::Status(roster) = message {
            serde_json::to_string(&Status::from(roster)).expect("any roster can be shown");
        }
    }
});
