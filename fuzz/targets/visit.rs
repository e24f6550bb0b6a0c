//! What the dashboard reads from anybody at all, and the handle that may be in it.
#![no_main]

use tenure_core::ResultId;
use tenure_insight::Visit;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    drop(Visit::parse(bytes));
    let _ = String::from_utf8_lossy(bytes).parse::<ResultId>();
});
