//! The one thing that a node asks of the C allocator, which of itself keeps most of what has been freed.
#![allow(unsafe_code)]

/// Gives the heap's free pages back to the system. Threads that allocate may have to wait for it.
pub fn trim_heap() {
    // SAFETY: it takes no pointer, and locks each part of the heap that it works on.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
