//! What the head reads from a node.
#![no_main]

use tenure_core::ToHead;
use tenure_fuzz::{decode, frames};

libfuzzer_sys::fuzz_target!(|stream: &[u8]| frames(stream).map(decode::<ToHead>).for_each(drop));
