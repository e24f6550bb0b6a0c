//! A value's header, and the pieces that it points to.
#![no_main]

use tenure_codec::{Header, Parts};

libfuzzer_sys::fuzz_target!(|value: &[u8]| {
    let mentions = Header::read_mentions(value);
    let Ok(parts) = Parts::read(value) else { return };
    assert!(mentions.is_ok());
    let pieces = match parts {
        Parts::Plain(_) | Parts::Bytes(_) => Vec::new(),
        Parts::Array { buffer, .. } => vec![buffer],
        Parts::Pickle { pickle, buffers } => [vec![pickle], buffers].concat(),
    };
    assert!(pieces.iter().all(|piece| value.get(piece.clone()).is_some()), "a piece is out of bounds");
    assert!(pieces.is_sorted_by(|earlier, later| earlier.end <= later.start), "two pieces overlap");
});
