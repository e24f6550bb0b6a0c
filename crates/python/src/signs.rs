//! The whole check of a caller's state in one native call, for the usual case that nothing has changed.
//!
//! Each part of the Python package that reads some state also lists what its reading depends on. If none of that has changed,
//! the reading still holds. A change proves nothing: the caller then reads again, and makes new signs.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::mem::{self, MaybeUninit};
use std::os::fd::RawFd;
use std::{ptr, slice};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{PyTraverseError, PyVisit, ffi};

use crate::parts::{Look, Parts};
use crate::twister::Twister;

#[pyclass(module = "tenure._native", frozen)]
pub struct Signs {
    /// It is never held while a function is called. `None` reports a change for good.
    lists: Mutex<Option<Lists>>,
}

#[derive(Default)]
struct Lists {
    variables: Vec<Variable>,
    lengths: Vec<(Py<PyAny>, isize)>,
    parts: Vec<Py<Parts>>,
    included: Vec<Py<Signs>>,
    twisters: Vec<Py<Twister>>,
    calls: Vec<Call>,
    descriptors: Vec<RawFd>,
    directory: Option<Vec<u8>>,
}

struct Variable {
    namespace: Py<PyDict>,
    name: Py<PyAny>,
    value: Option<Py<PyAny>>,
}

struct Call {
    function: Py<PyAny>,
    arguments: Py<PyTuple>,
    result: Py<PyAny>,
}

#[pymethods]
impl Signs {
    #[new]
    fn new() -> Self {
        Self { lists: Mutex::new(Some(Lists::default())) }
    }

    /// These names have the objects that they have now, or still have none. Returns those objects.
    #[pyo3(signature = (namespace, *names))]
    fn add_variables(
        &self,
        namespace: &Bound<'_, PyDict>,
        names: &Bound<'_, PyTuple>,
    ) -> PyResult<Vec<Py<PyAny>>> {
        let (py, mut values) = (namespace.py(), Vec::new());
        for name in names {
            let value = namespace.get_item(&name)?.map(Bound::unbind);
            values.extend(value.as_ref().map(|it| it.clone_ref(py)));
            self.push(
                |it| &mut it.variables,
                Variable { namespace: namespace.clone().unbind(), name: name.unbind(), value },
            );
        }
        Ok(values)
    }

    /// For a built-in container, whose length runs no Python code.
    fn add_length(&self, container: Py<PyAny>, length: isize) {
        self.push(|it| &mut it.lengths, (container, length));
    }

    fn add_parts(&self, parts: Py<Parts>) {
        self.push(|it| &mut it.parts, parts);
    }

    /// The call gives this result, or an equal one.
    #[pyo3(signature = (result, function, *arguments))]
    fn add_call(&self, result: Py<PyAny>, function: Py<PyAny>, arguments: Py<PyTuple>) {
        self.push(|it| &mut it.calls, Call { function, arguments, result });
    }

    /// It has nothing to be read.
    fn add_descriptor(&self, descriptor: RawFd) {
        self.push(|it| &mut it.descriptors, descriptor);
    }

    /// The current directory has the path that it has now.
    fn add_directory(&self) {
        if let Some(lists) = &mut *self.lists.lock() {
            lists.directory = Some(with_directory(<[u8]>::to_vec));
        }
    }

    fn include(&self, other: Py<Self>) {
        self.push(|it| &mut it.included, other);
    }

    /// It has not been drawn from since its stream was started.
    fn add_twister(&self, twister: Py<Twister>) {
        self.push(|it| &mut it.twisters, twister);
    }

    /// Lets go of every object, and is as good as new.
    fn reset(&self) {
        let lists = self.lists.lock().replace(Lists::default());
        drop(lists); // Not under the lock, since it may run Python code.
    }

    /// Lets go of every object, and reports a change from now on.
    fn spend(&self) {
        let lists = mem::take(&mut *self.lists.lock());
        drop(lists); // Not under the lock, since it may run Python code.
    }

    pub fn have_changed(&self, py: Python<'_>) -> PyResult<bool> {
        let mut calls = Calls::new();
        if self.differ_natively(py, &mut Look::default(), &mut calls) {
            return Ok(true);
        }
        for (function, arguments, result) in calls {
            let now = function.call1(arguments)?;
            if !now.is(&result) && !now.eq(result)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn hold(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(!self.have_changed(py)?)
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        let Some(guard) = self.lists.try_lock() else { return Ok(()) };
        let Some(lists) = &*guard else { return Ok(()) };
        for it in &lists.variables {
            visit.call(&it.namespace).and(visit.call(&it.name)).and(visit.call(&it.value))?;
        }
        for it in &lists.calls {
            visit.call(&it.function).and(visit.call(&it.arguments)).and(visit.call(&it.result))?;
        }
        lists.lengths.iter().try_for_each(|it| visit.call(&it.0))?;
        lists.parts.iter().try_for_each(|it| visit.call(it))?;
        lists.included.iter().try_for_each(|it| visit.call(it))
    }

    fn __clear__(&self) {
        self.spend();
    }
}

type Calls<'py> = smallvec::SmallVec<[(Bound<'py, PyAny>, Bound<'py, PyTuple>, Bound<'py, PyAny>); 8]>;

impl Signs {
    fn push<T>(&self, list: impl FnOnce(&mut Lists) -> &mut Vec<T>, sign: T) {
        if let Some(lists) = &mut *self.lists.lock() {
            list(lists).push(sign);
        }
    }

    /// It only collects the calls, since a look at the pages holds only until Python code runs.
    fn differ_natively<'py>(&self, py: Python<'py>, look: &mut Look, calls: &mut Calls<'py>) -> bool {
        let Some(guard) = self.lists.try_lock() else { return true };
        let Some(lists) = &*guard else { return true };
        for Call { function, arguments, result } in &lists.calls {
            calls.push((function.bind(py).clone(), arguments.bind(py).clone(), result.bind(py).clone()));
        }
        lists.variables.iter().any(Variable::has_changed)
            // SAFETY: the container is alive, and the GIL is held.
            || lists.lengths.iter().any(|(it, length)| unsafe { ffi::PyObject_Size(it.as_ptr()) } != *length)
            || lists.parts.iter().any(|it| it.try_borrow(py).map_or(true, |it| it.differ(py, look)))
            || lists.twisters.iter().any(|it| it.try_borrow_mut(py).map_or(true, |mut it| it.has_moved()))
            || lists.included.iter().any(|it| it.get().differ_natively(py, look, calls))
            || lists.descriptors.iter().any(|&it| !is_empty(it))
            || lists.directory.as_ref().is_some_and(|known| with_directory(|now| now != known))
    }
}

impl Variable {
    fn has_changed(&self) -> bool {
        // SAFETY: both are alive, and the GIL is held.
        let now = unsafe { ffi::PyDict_GetItem(self.namespace.as_ptr(), self.name.as_ptr()) };
        now != self.value.as_ref().map_or(ptr::null_mut(), Py::as_ptr)
    }
}

fn is_empty(descriptor: RawFd) -> bool {
    let mut bytes: c_int = 0;
    // SAFETY: the request writes one `int`.
    unsafe { libc::ioctl(descriptor, libc::FIONREAD, &mut bytes) == 0 && bytes == 0 }
}

/// The path is empty if the directory has been removed.
fn with_directory<T>(read: impl FnOnce(&[u8]) -> T) -> T {
    let mut path = MaybeUninit::<[u8; libc::PATH_MAX as usize]>::uninit();
    // SAFETY: the call returns how many bytes of the buffer it has filled.
    read(unsafe {
        let length = libc::syscall(libc::SYS_getcwd, path.as_mut_ptr(), size_of_val(&path));
        slice::from_raw_parts(path.as_ptr().cast(), usize::try_from(length).unwrap_or(0))
    })
}
