//! The head's roster file.
#![no_main]

use tenure_fuzz::FINGERPRINT;
use tenure_head::decode_records;

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let (members, len) = decode_records(file, FINGERPRINT);
    assert_eq!(
        decode_records(&file[..len], FINGERPRINT),
        (members, len),
        "cutting off the damage changed the roster"
    );
    // No mutation gets past a checksum, so the input is also tried as a line that has a good one.
    decode_records(&tenure_fuzz::roster_record(file), FINGERPRINT);
});
