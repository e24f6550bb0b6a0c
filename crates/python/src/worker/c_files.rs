//! The buffers that native code has for its files.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs;
use std::io;
use std::os::fd::{AsRawFd, RawFd};

use libc::FILE;
use pyo3::PyResult;
use pyo3::exceptions::PyOSError;
use rustix::event::{EventfdFlags, eventfd};

unsafe extern "C" {
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut c_void;
    fn _IO_iter_end() -> *mut c_void;
    fn _IO_iter_next(place: *mut c_void) -> *mut c_void;
    fn _IO_iter_file(place: *mut c_void) -> *mut FILE;
    fn ftrylockfile(file: *mut FILE) -> c_int;
    fn funlockfile(file: *mut FILE);
    fn __fpending(file: *mut FILE) -> usize;
    fn __fpurge(file: *mut FILE);
    fn __cxa_finalize(library: *mut c_void);
}

/// `fflush(NULL)` would wait for any thread that is blocked in a read.
///
/// The C library discards a buffer that it has failed to write, so the program's own checks would find nothing wrong. This
/// reports that for a file on a disk, other than the standard streams.
pub fn flush() -> PyResult<()> {
    let mut outcome = Ok(());
    each_with_unwritten_bytes(|file| {
        // SAFETY: the file is open, and locked.
        if unsafe { libc::fflush(file) } != 0 {
            let error = io::Error::last_os_error();
            // SAFETY: as above.
            let descriptor = unsafe { libc::fileno(file) };
            let is_a_file = fs::metadata(format!("/proc/self/fd/{descriptor}")).is_ok_and(|it| it.is_file());
            if descriptor > libc::STDERR_FILENO && is_a_file {
                outcome = Err((descriptor, error));
            }
        }
    });
    outcome.map_err(|(descriptor, error)| {
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
        let text = format!("Bytes that native code has written to {} are lost", path.display());
        PyOSError::new_err((error.raw_os_error(), format!("{text}: {error}")))
    })
}

pub fn discard(descriptors: &[RawFd]) {
    // SAFETY: as above.
    each_with_unwritten_bytes(|file| unsafe {
        if descriptors.contains(&libc::fileno(file)) {
            __fpurge(file);
        }
    });
}

/// It leaves out those that another thread is using.
fn each_with_unwritten_bytes(mut act: impl FnMut(*mut FILE)) {
    // SAFETY: no file is opened or closed while glibc's list of them is locked.
    unsafe {
        _IO_list_lock();
        let mut place = _IO_iter_begin();
        while place != _IO_iter_end() {
            let file = _IO_iter_file(place);
            if ftrylockfile(file) == 0 {
                if __fpending(file) > 0 && libc::fileno(file) >= 0 {
                    act(file);
                }
                funlockfile(file);
            }
            place = _IO_iter_next(place);
        }
        _IO_list_unlock();
    }
}

/// Runs what `exit` would, by which C++, Fortran and HDF5 close their files. No library may be called afterwards.
pub fn finalize_libraries() {
    // SAFETY: a null pointer stands for every library.
    unsafe { __cxa_finalize(std::ptr::null_mut()) };
    _ = flush(); // The interpreter may have gone, so nothing can be raised.
}

/// It changes when a file is left open, and is far cheaper to find than a list of them.
pub fn lowest_free_descriptor(expected: Option<RawFd>) -> Option<RawFd> {
    expected
        .filter(|it| is_lowest_free(*it))
        .or_else(|| eventfd(0, EventfdFlags::CLOEXEC).ok().map(|it| it.as_raw_fd()))
}

/// To poll a few descriptors takes a fifth of the time that opening and closing one does. It may wrongly say no.
fn is_lowest_free(descriptor: RawFd) -> bool {
    const MOST_POLLED: usize = 48;
    let mut all: [_; MOST_POLLED] =
        std::array::from_fn(|fd| libc::pollfd { fd: fd as RawFd, events: 0, revents: 0 });
    let Some(polled) = all.get_mut(..=descriptor as usize) else { return false };
    // SAFETY: the call writes only to these entries. A closed descriptor is reported, and is no error.
    let has_any = unsafe { libc::poll(polled.as_mut_ptr(), polled.len() as libc::nfds_t, 0) } > 0;
    has_any && polled.iter().position(|it| it.revents == libc::POLLNVAL) == Some(descriptor as usize)
}
