//! A worker's ring buffer, after its task has written over any part of it.
#![no_main]

use std::fs::File;
use std::os::unix::fs::FileExt;

use tenure_store::{Ring, Turnstile, Urgency};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&offset, garbage)) = input.split_first_chunk() else { return };
    let file = File::from(Turnstile::create().unwrap().1);
    let mut ring = Ring::map(&file).unwrap();
    ring.set_open(Urgency::Awaited, true);
    for (label, record) in [(1, "first"), (1, ""), (2, "third")] {
        assert!(ring.add(Urgency::Awaited, label, record.as_bytes()));
    }
    file.write_all_at(garbage, u16::from_le_bytes(offset).into()).unwrap();
    for label in 1..=2 {
        while let Ok(true) = ring.take(label, &mut Vec::new()) {}
    }
});
