//! A handle in hex, as people give it to the commands and the dashboard.
#![no_main]

use tenure_core::ResultId;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = String::from_utf8_lossy(bytes).parse::<ResultId>();
});
