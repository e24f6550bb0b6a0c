//! The files in which `tenure up` records its processes and its address.
#![no_main]

use tenure_cli::decode_processes;
use tenure_fuzz::samples::UP_LINE;
use tenure_link::Heads;

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let followed = decode_processes(&[file, b"\n", UP_LINE].concat());
    assert_eq!(followed.len(), decode_processes(file).len() + 1, "damage hid a good line");
    let _ = String::from_utf8_lossy(file).parse::<Heads>();
});
