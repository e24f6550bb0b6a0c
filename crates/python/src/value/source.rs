//! A value's bytes in this process, and the buffers through which Python sees them in place.
//!
//! An extent stays pinned, and the store mapped, until the last buffer over it is gone.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering};

use pyo3::ffi;
use pyo3::prelude::*;
use tenure_codec::Parts;
use tenure_core::{ALIGNMENT_BYTES, Blob, Extent, Renames};
use tenure_store::{Arena, Loaded, PrivateMapping, UserView};

use crate::channel::{Channel, Pin};

/// A smaller value is copied at once, which is quicker and uses up none of the process's mappings.
const SMALLEST_MAPPED_BYTES: usize = 1 << 20;

pub struct Source(Bytes, Renames);

enum Bytes {
    Inline(Blob),
    /// A copy that starts on the same boundary as an extent.
    Aligned(Vec<u8>, Range<usize>),
    Pinned {
        view: UserView,
        _pin: Pin,
    },
    Loaded(Arc<Loaded>),
    Shared(Arc<Source>),
}

impl Source {
    pub fn inline(blob: Blob) -> Self {
        Self(Bytes::Inline(blob), Renames::default())
    }

    pub fn pinned(extent: Extent, arena: &Arena, channel: &Arc<Channel>) -> Self {
        let pin = Pin::new(extent, channel);
        let bytes = match UserView::new(arena, extent) {
            Ok(view) => Bytes::Pinned { view, _pin: pin },
            Err(_) => aligned_copy(arena.view(extent)),
        };
        Self(bytes, Renames::default())
    }

    pub fn loaded(loaded: Arc<Loaded>) -> Self {
        Self(Bytes::Loaded(loaded), Renames::default())
    }

    /// The same bytes, for a value whose handles have been handed over.
    pub fn renamed(self, renames: &Renames) -> Self {
        Self(self.0, renames.clone())
    }

    pub fn is_pinned(&self) -> bool {
        matches!(self.0, Bytes::Pinned { .. })
    }

    pub fn renames(&self) -> &Renames {
        &self.1
    }

    pub fn bytes(&self) -> &[u8] {
        match &self.0 {
            Bytes::Inline(blob) => blob,
            Bytes::Aligned(storage, range) => &storage[range.clone()],
            Bytes::Pinned { view, .. } => view,
            Bytes::Loaded(loaded) => loaded.bytes(),
            Bytes::Shared(source) => source.bytes(),
        }
    }

    /// Bytes that decode to the same value, and pin nothing. `None` if the value has views of the store.
    pub fn to_blob(&self) -> Option<Blob> {
        if let Bytes::Inline(blob) = &self.0 {
            return Some(blob.clone());
        }
        let has_views = match Parts::read(self.bytes()).ok()? {
            Parts::Plain(_) | Parts::Bytes(_) => false,
            Parts::Array { .. } => true,
            Parts::Pickle { buffers, .. } => !buffers.is_empty(),
        };
        (!has_views).then(|| self.bytes().into())
    }

    /// Another source of the same bytes, for a call that may be tried again.
    pub fn duplicate(&mut self) -> Self {
        let renames = self.1.clone();
        let shared = match std::mem::replace(self, Self::inline(Blob::default())) {
            Self(Bytes::Shared(shared), _) => shared,
            only => only.share(),
        };
        *self = Self(Bytes::Shared(Arc::clone(&shared)), renames.clone());
        Self(Bytes::Shared(shared), renames)
    }

    /// Makes it fit for buffers to share.
    pub(super) fn share(self) -> Arc<Self> {
        let Bytes::Inline(blob) = &self.0 else { return Arc::new(self) };
        Arc::new(Self(aligned_copy(blob), self.1))
    }

    pub(super) fn buffer(self: &Arc<Self>, range: Range<usize>) -> Buffer {
        assert!(range.end <= self.bytes().len(), "a buffer runs past the end of its value");
        Buffer { source: Arc::clone(self), range }
    }

    /// Each is an object of its own, since a reducer may take a view's `obj` for the view's bytes.
    pub(super) fn private_buffers(self: &Arc<Self>, ranges: &[Range<usize>]) -> Vec<PrivateBuffer> {
        let copy = Arc::new(self.private_copy());
        let buffer = |range: &Range<usize>| {
            assert!(self.bytes().get(range.clone()).is_some(), "a buffer runs past the end of its value");
            PrivateBuffer { copy: Arc::clone(&copy), range: range.clone() }
        };
        ranges.iter().map(buffer).collect()
    }

    fn private_copy(self: &Arc<Self>) -> PrivateCopy {
        if let Bytes::Pinned { view, .. } = &self.0
            && self.bytes().len() >= SMALLEST_MAPPED_BYTES
            && let Ok(mut mapping) = view.map_privately()
        {
            let start = AtomicPtr::new(mapping.bytes_mut().as_mut_ptr());
            let _memory = PrivateMemory::Mapped { _mapping: mapping, _pinned: Arc::clone(self) };
            return PrivateCopy { start, _memory };
        }
        let (mut storage, range) = copy_to_boundary(self.bytes());
        let start = AtomicPtr::new(storage[range].as_mut_ptr());
        PrivateCopy { start, _memory: PrivateMemory::Copied { _storage: storage } }
    }
}

fn aligned_copy(bytes: &[u8]) -> Bytes {
    let (storage, range) = copy_to_boundary(bytes);
    Bytes::Aligned(storage, range)
}

fn copy_to_boundary(bytes: &[u8]) -> (Vec<u8>, Range<usize>) {
    let mut storage = vec![0; bytes.len() + ALIGNMENT_BYTES as usize];
    let start = storage.as_ptr().align_offset(ALIGNMENT_BYTES as usize);
    let range = start..start + bytes.len();
    storage[range.clone()].copy_from_slice(bytes);
    (storage, range)
}

/// Part of a result's value, read-only and in place.
#[pyclass(frozen, module = "tenure._native")]
pub struct Buffer {
    source: Arc<Source>,
    range: Range<usize>,
}

#[pymethods]
impl Buffer {
    /// Whether its bytes are certain to be the stored ones. Native code may ignore that it is read-only.
    #[getter]
    fn is_unwritten(&self) -> bool {
        matches!(&self.source.0, Bytes::Pinned { view, .. } if view.is_unwritten())
    }

    unsafe fn __getbuffer__(slf: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let Self { source, range } = slf.get();
        let bytes = &source.bytes()[range.clone()];
        let (start, len) = (bytes.as_ptr().cast_mut().cast(), bytes.len() as ffi::Py_ssize_t);
        // SAFETY: Python passes a view to fill. It is marked read-only, and takes a reference to `slf`,
        // which keeps the bytes where they are.
        match unsafe { ffi::PyBuffer_FillInfo(view, slf.as_ptr(), start, len, 1, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(slf.py())),
        }
    }
}

/// Part of a result's value, writable. No other read of the value sees what is written.
#[pyclass(frozen, module = "tenure._native")]
pub struct PrivateBuffer {
    copy: Arc<PrivateCopy>,
    range: Range<usize>,
}

/// All of a value's bytes.
struct PrivateCopy {
    start: AtomicPtr<u8>,
    _memory: PrivateMemory,
}

enum PrivateMemory {
    Mapped { _mapping: PrivateMapping, _pinned: Arc<Source> },
    Copied { _storage: Vec<u8> },
}

#[pymethods]
impl PrivateBuffer {
    unsafe fn __getbuffer__(slf: Bound<'_, Self>, view: *mut ffi::Py_buffer, flags: c_int) -> PyResult<()> {
        let Self { copy, range } = slf.get();
        let start = copy.start.load(Ordering::Relaxed).wrapping_add(range.start);
        let len = range.len() as ffi::Py_ssize_t;
        // SAFETY: Python passes a view to fill. It takes a reference to `slf`, which keeps the bytes where
        // they are. Rust never reads or writes them.
        match unsafe { ffi::PyBuffer_FillInfo(view, slf.as_ptr(), start.cast(), len, 0, flags) } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(slf.py())),
        }
    }
}
