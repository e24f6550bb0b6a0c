//! A call's arguments, a template's program, and an actor's method.
#![no_main]

use tenure_codec::{Arguments, Method, Program};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = Program::read(bytes);
    let _ = postcard::from_bytes::<Method>(bytes);
    let _ = (Arguments::read_lineage(bytes), Arguments::read_start(bytes));
    for arguments in (0..3).filter_map(|input_count| Arguments::read(bytes, input_count).ok()) {
        assert!(arguments.keywords.len() <= arguments.slots.len());
    }
});
