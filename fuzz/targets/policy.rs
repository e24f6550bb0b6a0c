//! The head's policy file.
#![no_main]

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;

use rustix::fs::{MemfdFlags, memfd_create};

libfuzzer_sys::fuzz_target!(|text: &[u8]| {
    let mut file = File::from(memfd_create("policy", MemfdFlags::CLOEXEC).unwrap());
    file.write_all(text).unwrap();
    if let Ok(access) = tenure_head::read_policy(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref()) {
        assert!(access.accounts.0.values().all(|rules| rules.share > 0));
    }
});
