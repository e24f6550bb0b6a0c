//! State that only a thread with the GIL may use. A lock costs two atomic instructions, and a call's check would take dozens.
#![allow(unsafe_code)]

use std::cell::RefCell;

use pyo3::PyVisit;
use pyo3::prelude::*;

/// No Python code may run while it is borrowed, since another thread could then find it so.
#[derive(Default)]
pub struct GilCell<T>(RefCell<T>);

// SAFETY: the module declares that it needs the GIL, and both ways to the cell prove that this thread has that.
unsafe impl<T: Send> Sync for GilCell<T> {}

impl<T> GilCell<T> {
    pub fn new(value: T) -> Self {
        Self(RefCell::new(value))
    }

    pub fn get<'a>(&'a self, _gil: Python<'a>) -> &'a RefCell<T> {
        &self.0
    }

    /// For `__traverse__`, which is given no `Python`.
    pub fn while_collecting<'a>(&'a self, _gil: &PyVisit<'a>) -> &'a RefCell<T> {
        &self.0
    }
}
