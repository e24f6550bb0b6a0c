//! What a node reads from an inquirer, and the inquirer from it.
#![no_main]

use tenure_core::{Inquiry, Report};
use tenure_fuzz::{decode, frames};

libfuzzer_sys::fuzz_target!(|stream: &[u8]| {
    for body in frames(stream) {
        drop((decode::<Inquiry>(body), decode::<Report>(body)));
    }
});
