//! Lets a confined attempt create an empty file with `O_EXCL`, as `Path.touch` does, but none with anything in it.
//!
//! The attempt could be ended before it had filled or renamed such a file, and a reader would then count what it had left. So
//! `open` gives a descriptor that may not be written to, and the file is created only when that is closed.
//!
//! All but the first function run in a signal handler, so they take no lock and allocate nothing.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::IntoRawFd;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicUsize, Ordering::SeqCst};

use libc::*;

use super::review::APPROVED;

/// It is never really closed, so no other file gets its number.
static DESCRIPTOR: AtomicI32 = AtomicI32::new(-1);
static IS_OPEN: AtomicBool = AtomicBool::new(false);
static PATH: [AtomicU8; PATH_MAX as usize] = [const { AtomicU8::new(0) }; PATH_MAX as usize];
static MODE: AtomicUsize = AtomicUsize::new(0);

const FLAGS: c_int = O_WRONLY | O_CREAT | O_EXCL;

pub fn reserve_descriptor() -> io::Result<u32> {
    let descriptor = File::options().write(true).open("/dev/null")?.into_raw_fd();
    DESCRIPTOR.store(descriptor, SeqCst);
    Ok(descriptor.cast_unsigned())
}

/// The result of an `open`, or `None` if the process must end.
pub fn open(path: &[u8], flags: c_int, mode: usize) -> Option<c_long> {
    if flags & (O_ACCMODE | FLAGS) != FLAGS || path.len() >= PATH.len() || IS_OPEN.swap(true, SeqCst) {
        return None;
    }
    PATH.iter().zip(path.iter().chain(&[0])).for_each(|(place, &byte)| place.store(byte, SeqCst));
    MODE.store(mode, SeqCst);
    // SAFETY: the path ends with a zero.
    let exists = unsafe { access(PATH.as_ptr().cast(), F_OK) } == 0;
    IS_OPEN.store(!exists, SeqCst);
    Some(if exists { -EEXIST } else { DESCRIPTOR.load(SeqCst) }.into())
}

/// The result of closing that descriptor, or `None` if the process must end, since its `open` should have failed.
pub fn close() -> Option<c_long> {
    if IS_OPEN.load(SeqCst) {
        // SAFETY: the path ends with a zero, and the new descriptor is nobody else's.
        unsafe {
            let made = syscall(
                SYS_openat,
                AT_FDCWD,
                PATH.as_ptr(),
                FLAGS | O_CLOEXEC,
                MODE.load(SeqCst),
                0,
                APPROVED,
            );
            libc::close((made >= 0).then_some(made as c_int)?);
        }
    }
    IS_OPEN.store(false, SeqCst);
    Some(0)
}
