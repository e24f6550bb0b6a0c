//! Views of the store for code that we do not control. A write through one changes nothing that is stored,
//! and nothing that is read afterwards.
//!
//! Some native code ignores a buffer's read-only flag: `numpy.add.at`, or SciPy given `overwrite_a=True`.
//! That is rare, so views share one read-only mapping, which costs nothing per read. The first write makes
//! that mapping copy-on-write, and from then on each view gets a mapping of its own.
//! See journal/writes-through-views.md.

mod backing;
mod private;
mod shared;

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::sync::{Arc, Mutex, PoisonError};

use tenure_core::Extent;

pub(crate) use self::backing::Backing;
use self::backing::Share;
pub use self::private::PrivateMapping;
use self::shared::SharedMapping;
use crate::Arena;

/// An extent's bytes in place. The extent must stay pinned while this lives.
pub struct UserView {
    memory: Memory,
    /// It keeps none of the arena's own mappings, or a few dozen ended sessions would use up the address space.
    share: Share,
}

enum Memory {
    Shared(Arc<SharedMapping>, Extent),
    Private(PrivateMapping),
}

impl UserView {
    /// Fails if the process has too many mappings.
    pub fn new(arena: &Arena, extent: Extent) -> io::Result<Self> {
        let (file, offset) = arena.locate(extent);
        assert!(!extent.is_on_disk(), "{extent:?} must be loaded and checked");
        let shared = arena.views().shared_mapping(file);
        let memory = match shared {
            Some(mapping) => Memory::Shared(mapping, extent),
            None => Memory::Private(PrivateMapping::new(file, offset, extent.len as usize)?),
        };
        Ok(Self { memory, share: Share::new(arena.backing(), extent) })
    }

    /// The same bytes, copied page by page as they are written to. This view must outlive them.
    pub fn map_privately(&self) -> io::Result<PrivateMapping> {
        let (file, offset) = self.share.location();
        PrivateMapping::new(file, offset, self.len())
    }

    /// Whether it is certain that nothing has written through it. Only the shared mapping can tell.
    pub fn is_unwritten(&self) -> bool {
        matches!(&self.memory, Memory::Shared(mapping, _) if !mapping.is_written())
    }
}

impl Deref for UserView {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            Memory::Shared(mapping, extent) => mapping.bytes(*extent),
            Memory::Private(mapping) => mapping.bytes(),
        }
    }
}

/// How a process maps new views of one store's memory.
#[derive(Debug, Default)]
pub(crate) struct Views(Mutex<Mode>);

#[derive(Debug, Default)]
enum Mode {
    #[default]
    Unused,
    Shared(Arc<SharedMapping>),
    Private,
}

impl Views {
    /// It never waits, since in a forked child the thread that has the lock may not exist.
    pub(crate) fn unmap(&self) {
        if let Ok(mut mode) = self.0.try_lock() {
            *mode = Mode::Private;
        }
    }

    /// `None` once it has been written to, or if it cannot be made.
    fn shared_mapping(&self, memory: &File) -> Option<Arc<SharedMapping>> {
        let mut mode = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Mode::Unused = *mode {
            *mode =
                SharedMapping::new(memory).map_or(Mode::Private, |mapping| Mode::Shared(Arc::new(mapping)));
        }
        if let Mode::Shared(mapping) = &*mode
            && !mapping.is_written()
        {
            return Some(Arc::clone(mapping));
        }
        // The pages that were copied are freed with the last view of the old mapping.
        *mode = Mode::Private;
        None
    }
}
