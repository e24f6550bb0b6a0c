//! A read-only mapping of a store's memory that becomes copy-on-write at the first write, instead of crashing.
//!
//! A handler for `SIGSEGV` does that, and passes every other fault on to the handler that it replaced. It
//! uses only atomics and system calls, because it may interrupt any code.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr};
use std::{io, mem, ptr, slice};

use rustix::mm::ProtFlags;
use tenure_core::{DISK_BASE, Extent};

use crate::mapping::Mapping;

const LEN: usize = DISK_BASE as usize;

/// Private memory counts toward `ulimit -d` once it is writable, so each write makes only this much so.
const WRITABLE_PIECE: usize = 16 << 20;

/// Linux's `si_code` for an access that a mapping's permissions forbid.
const SEGV_ACCERR: c_int = 2;

const WARNING: &str = "tenure: native code wrote to a read-only array (numpy.add.at and overwrite_a=True do). \
    The stored value is unchanged, but arrays that this process already has of it show the change. \
    Call .copy() before writing.\n";

/// What the handler knows of each mapping. A process has several only if views outlive a `shutdown`.
static SLOTS: [Slot; 16] = [const { Slot::empty() }; 16];

static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

#[derive(Debug)]
struct Slot {
    /// Null if the slot is free.
    base: AtomicPtr<u8>,
    descriptor: AtomicI32,
    is_written: AtomicBool,
    /// Until then, to allow a write would let it change the stored value.
    is_private: AtomicBool,
}

#[derive(Debug)]
pub(super) struct SharedMapping {
    mapping: Mapping,
    slot: &'static Slot,
}

impl SharedMapping {
    /// `memory` must stay open for as long as the bytes are in use.
    pub(super) fn new(memory: &File) -> io::Result<Self> {
        PREVIOUS_ACTION.get_or_init(install_handler);
        let mapping = Mapping::new(memory, LEN, ProtFlags::READ)?;
        let base = mapping.at(0, 0);
        let claim = |slot: &&Slot| slot.base.compare_exchange(ptr::null_mut(), base, SeqCst, SeqCst).is_ok();
        let slot = SLOTS.iter().find(claim).ok_or(io::ErrorKind::QuotaExceeded)?;
        slot.descriptor.store(memory.as_raw_fd(), SeqCst);
        slot.is_written.store(false, SeqCst);
        slot.is_private.store(false, SeqCst);
        Ok(Self { mapping, slot })
    }

    /// If so, it may have private pages, which no longer show what is stored.
    pub(super) fn is_written(&self) -> bool {
        self.slot.is_written.load(SeqCst)
    }

    pub(super) fn bytes(&self, extent: Extent) -> &[u8] {
        let len = extent.len as usize;
        // SAFETY: the range is within a mapping that lives as long as `self`, and its extent is pinned.
        unsafe { slice::from_raw_parts(self.mapping.at(extent.offset, len), len) }
    }
}

impl Drop for SharedMapping {
    fn drop(&mut self) {
        self.slot.base.store(ptr::null_mut(), SeqCst);
    }
}

impl Slot {
    const fn empty() -> Self {
        let base = AtomicPtr::new(ptr::null_mut());
        Self {
            base,
            descriptor: AtomicI32::new(-1),
            is_written: AtomicBool::new(false),
            is_private: AtomicBool::new(false),
        }
    }

    fn contains(&self, address: usize) -> bool {
        let base = self.base.load(SeqCst).addr();
        base != 0 && (base..base + LEN).contains(&address)
    }

    /// If another thread is still making the mapping private, the write faults again until that thread is done.
    fn allow_write_at(&self, address: usize) -> io::Result<()> {
        // The flag comes first, so that no view is handed out after a page has been copied.
        if !self.is_written.swap(true, SeqCst) {
            self.make_private()?;
        }
        if !self.is_private.load(SeqCst) {
            return Ok(());
        }
        let base = self.base.load(SeqCst);
        let piece = base.wrapping_add((address - base.addr()) / WRITABLE_PIECE * WRITABLE_PIECE).cast();
        // SAFETY: the piece is within our own mapping, and no other process sees a write to a private one.
        if unsafe { libc::mprotect(piece, WRITABLE_PIECE, libc::PROT_READ | libc::PROT_WRITE) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }

    fn make_private(&self) -> io::Result<()> {
        let (base, descriptor) = (self.base.load(SeqCst).cast(), self.descriptor.load(SeqCst));
        let flags = libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_NORESERVE;
        // SAFETY: this replaces our own mapping, in one step, with one that shows the same bytes.
        unsafe {
            if libc::mmap(base, LEN, libc::PROT_READ, flags, descriptor, 0) != base {
                return Err(io::Error::last_os_error());
            }
            libc::madvise(base, LEN, libc::MADV_DONTDUMP);
            libc::write(libc::STDERR_FILENO, WARNING.as_ptr().cast(), WARNING.len());
        }
        self.is_private.store(true, SeqCst);
        Ok(())
    }
}

/// Returns the action that it replaced.
fn install_handler() -> libc::sigaction {
    // SAFETY: all zeroes are a valid action, and the handler has the signature that `SA_SIGINFO` calls for.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = on_fault as Handler as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
        libc::sigaction(libc::SIGSEGV, &raw const action, &raw mut previous);
        previous
    }
}

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// When this returns, the instruction that faulted runs again.
extern "C" fn on_fault(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, which has an address if the code is a fault's.
    let address = unsafe { ((*info).si_code == SEGV_ACCERR).then(|| (*info).si_addr().addr()) };
    let allow = |address| SLOTS.iter().any(|it| it.contains(address) && it.allow_write_at(address).is_ok());
    if address.is_some_and(allow) {
        return;
    }
    let previous =
        PREVIOUS_ACTION.get().filter(|it| ![libc::SIG_DFL, libc::SIG_IGN].contains(&it.sa_sigaction));
    // SAFETY: the previous handler is called with the signature that its flags declare.
    unsafe {
        match previous {
            Some(action) if action.sa_flags & libc::SA_SIGINFO != 0 => {
                mem::transmute::<usize, Handler>(action.sa_sigaction)(signal, info, context);
            }
            Some(action) => mem::transmute::<usize, extern "C" fn(c_int)>(action.sa_sigaction)(signal),
            None => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}
