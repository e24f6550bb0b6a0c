//! A call's arguments, and a template's program.
#![no_main]

use tenure_codec::{Arguments, Program};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = Program::read(bytes);
    for arguments in (0..3).filter_map(|input_count| Arguments::read(bytes, input_count).ok()) {
        assert!(arguments.keywords.len() <= arguments.slots.len());
    }
});
