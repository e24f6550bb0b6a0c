//! A value's bytes in this process, and the read-only buffers through which Python sees them in place.
//!
//! An extent stays pinned until the last buffer over it is gone. Each read of a value has memory of its own,
//! copy-on-write unless it is small, so code that ignores the read-only flag changes only what it was given.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ops::Range;
use std::sync::Arc;

use pyo3::ffi;
use pyo3::prelude::*;
use tenure_core::{ALIGNMENT_BYTES, Blob, Extent};
use tenure_store::{Arena, PrivateView};

use crate::channel::{Channel, Pin};

/// Up to this size a copy costs a fraction of what a mapping does. See journal/writes-through-views.md.
const MAX_COPIED_BYTES: u64 = 64 * 1024;

pub struct Source(Bytes);

enum Bytes {
    Inline(Blob),
    /// A copy that starts on the same boundary as an extent.
    Aligned(Vec<u8>, Range<usize>),
    Pinned {
        extent: Extent,
        arena: Arena,
        pin: Pin,
    },
    CopyOnWrite {
        view: PrivateView,
        _pin: Pin,
    },
}

impl Source {
    pub fn inline(blob: Blob) -> Self {
        Self(Bytes::Inline(blob))
    }

    pub fn pinned(extent: Extent, arena: &Arena, channel: &Arc<Channel>) -> Self {
        Self(Bytes::Pinned { extent, arena: arena.clone(), pin: Pin::new(extent, channel) })
    }

    pub(super) fn bytes(&self) -> &[u8] {
        match &self.0 {
            Bytes::Inline(blob) => blob,
            Bytes::Aligned(storage, range) => &storage[range.clone()],
            Bytes::Pinned { extent, arena, .. } => arena.view(*extent),
            Bytes::CopyOnWrite { view, .. } => view,
        }
    }

    /// Makes it fit for buffers that the user's code will see.
    pub(super) fn share(self) -> Arc<Self> {
        let view = match &self.0 {
            Bytes::Pinned { extent, arena, .. } if extent.len > MAX_COPIED_BYTES => {
                PrivateView::new(arena, *extent).ok()
            }
            _ => None,
        };
        Arc::new(Self(match (view, self.0) {
            (Some(view), Bytes::Pinned { pin, .. }) => Bytes::CopyOnWrite { view, _pin: pin },
            (_, bytes) => aligned_copy(Self(bytes).bytes()),
        }))
    }

    pub(super) fn buffer(self: &Arc<Self>, range: Range<usize>) -> Buffer {
        assert!(range.end <= self.bytes().len(), "a buffer runs past the end of its value");
        Buffer { source: Arc::clone(self), range }
    }
}

fn aligned_copy(bytes: &[u8]) -> Bytes {
    let mut storage = Vec::<u8>::with_capacity(bytes.len() + ALIGNMENT_BYTES as usize);
    let start = storage.as_ptr().align_offset(ALIGNMENT_BYTES as usize);
    storage.resize(start, 0);
    storage.extend_from_slice(bytes);
    Bytes::Aligned(storage, start..start + bytes.len())
}

/// Part of a result's value, read-only and in place.
#[pyclass(frozen, module = "tenure._native")]
pub struct Buffer {
    source: Arc<Source>,
    range: Range<usize>,
}

#[pymethods]
impl Buffer {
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
