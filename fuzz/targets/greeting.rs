//! The first frame each way on every connection. It is also all that a tunnel's relay decodes.
#![no_main]

use tenure_fuzz::{frames, samples};
use tenure_link::greeting::{self, Answer, Greeting, Purpose};

libfuzzer_sys::fuzz_target!(|stream: &[u8]| {
    for body in frames(stream) {
        let _ = greeting::decode::<Answer>(body, &samples::versions());
        if let Ok(Greeting::OtherVersions(theirs)) = greeting::decode::<Purpose>(body, &samples::versions()) {
            drop(theirs.to_string());
        }
    }
});
