//! A control link's frames, through the ledger and on into batches of messages.
#![no_main]

use tenure_fuzz::frames;
use tenure_link::control::{Class, Ledger, batch};
use tenure_link::frame;

libfuzzer_sys::fuzz_target!(|stream: &[u8]| {
    let mut ledger = Ledger::default();
    for body in frames(stream) {
        // So that there is something to acknowledge.
        ledger.push(Class::Ordinary, b"batch"[..].into());
        ledger.next_segment();
        let Ok((header, payload)) = frame::decode(body) else { continue };
        let before = ledger.bare_ack();
        if ledger.receive(header, payload, batch::decode).is_err() {
            assert_eq!(ledger.bare_ack(), before, "a refused frame was acknowledged");
            ledger.rewind();
        }
    }
});
