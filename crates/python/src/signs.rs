//! The whole check of a caller's state in one native call, for the usual case that nothing has changed.
//!
//! Each part of the Python package that reads some state also lists what its reading depends on. If none of that has changed,
//! the reading still holds. A change proves nothing: the caller then reads again, and makes new signs.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::os::fd::RawFd;
use std::{iter, ptr, slice};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{PyTraverseError, PyVisit, ffi};

use crate::gil_cell::GilCell;
use crate::parts::{Look, Parts};
use crate::twister::Twister;

#[pyclass(module = "tenure._native", frozen)]
pub struct Signs {
    /// `None` reports a change for good.
    lists: GilCell<Option<Lists>>,
}

#[derive(Default)]
struct Lists {
    variables: Vec<Variable>,
    context_variables: Vec<(Py<PyAny>, Option<Py<PyAny>>)>,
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
    place: Cell<Place>,
}

/// Where a name is among its dict's entries. To read the entry there takes a third of the time of a look-up.
#[derive(Clone, Copy)]
enum Place {
    /// It has been looked up so often. Most signs are used only a few times, and a search reads many entries.
    Unknown(u8),
    /// A position for `PyDict_Next`.
    At(ffi::Py_ssize_t),
    /// A search has not found this very object among the keys.
    Nowhere,
}

const LOOK_UPS_BEFORE_SEARCH: u8 = 64;
const MOST_ENTRIES_SEARCHED: usize = 256;

unsafe extern "C" {
    /// The stable ABI leaves it out, but every CPython has it.
    fn PyContextVar_Get(
        variable: *mut ffi::PyObject,
        default: *mut ffi::PyObject,
        value: *mut *mut ffi::PyObject,
    ) -> c_int;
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
        Self { lists: GilCell::new(Some(Lists::default())) }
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
            let (namespace, place) = (namespace.clone().unbind(), Cell::new(Place::Unknown(0)));
            self.push(py, |it| &mut it.variables, Variable { namespace, name: name.unbind(), value, place });
        }
        Ok(values)
    }

    /// On whichever thread it is asked, the `ContextVar` gives the object that it gives now, or still none. Returns that.
    fn add_context_variable(&self, variable: Bound<'_, PyAny>) -> PyResult<Option<Py<PyAny>>> {
        let (py, value) = (variable.py(), value_in_context(&variable)?);
        let sign = (variable.unbind(), value.clone().map(Bound::unbind));
        self.push(py, |it| &mut it.context_variables, sign);
        Ok(value.map(Bound::unbind))
    }

    /// For a built-in container, whose length runs no Python code.
    fn add_length(&self, py: Python<'_>, container: Py<PyAny>, length: isize) {
        self.push(py, |it| &mut it.lengths, (container, length));
    }

    fn add_parts(&self, py: Python<'_>, parts: Py<Parts>) {
        self.push(py, |it| &mut it.parts, parts);
    }

    /// The call gives this result, or an equal one.
    #[pyo3(signature = (result, function, *arguments))]
    fn add_call(&self, py: Python<'_>, result: Py<PyAny>, function: Py<PyAny>, arguments: Py<PyTuple>) {
        self.push(py, |it| &mut it.calls, Call { function, arguments, result });
    }

    /// It has nothing to be read.
    fn add_descriptor(&self, py: Python<'_>, descriptor: RawFd) {
        self.push(py, |it| &mut it.descriptors, descriptor);
    }

    /// The current directory has the path that it has now.
    fn add_directory(&self, py: Python<'_>) {
        if let Some(lists) = &mut *self.lists.get(py).borrow_mut() {
            lists.directory = Some(with_directory(<[u8]>::to_vec));
        }
    }

    fn include(&self, py: Python<'_>, other: Py<Self>) {
        self.push(py, |it| &mut it.included, other);
    }

    /// It has not been drawn from since its stream was started.
    fn add_twister(&self, py: Python<'_>, twister: Py<Twister>) {
        self.push(py, |it| &mut it.twisters, twister);
    }

    /// Lets go of every object, and is as good as new.
    fn reset(&self, py: Python<'_>) {
        drop(self.lists.get(py).replace(Some(Lists::default())));
    }

    /// Lets go of every object, and reports a change from now on.
    fn spend(&self, py: Python<'_>) {
        drop(self.lists.get(py).take());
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
        let Ok(guard) = self.lists.while_collecting(&visit).try_borrow() else { return Ok(()) };
        let Some(lists) = &*guard else { return Ok(()) };
        for it in &lists.variables {
            visit.call(&it.namespace).and(visit.call(&it.name)).and(visit.call(&it.value))?;
        }
        for (variable, value) in &lists.context_variables {
            visit.call(variable).and(visit.call(value))?;
        }
        for it in &lists.calls {
            visit.call(&it.function).and(visit.call(&it.arguments)).and(visit.call(&it.result))?;
        }
        lists.lengths.iter().try_for_each(|it| visit.call(&it.0))?;
        lists.parts.iter().try_for_each(|it| visit.call(it))?;
        lists.included.iter().try_for_each(|it| visit.call(it))
    }

    fn __clear__(&self, py: Python<'_>) {
        self.spend(py);
    }
}

type Calls<'py> = smallvec::SmallVec<[(Bound<'py, PyAny>, Bound<'py, PyTuple>, Bound<'py, PyAny>); 8]>;

impl Signs {
    fn push<T>(&self, py: Python<'_>, list: impl FnOnce(&mut Lists) -> &mut Vec<T>, sign: T) {
        if let Some(lists) = &mut *self.lists.get(py).borrow_mut() {
            list(lists).push(sign);
        }
    }

    /// It only collects the calls, since a look at the pages holds only until Python code runs.
    fn differ_natively<'py>(&self, py: Python<'py>, look: &mut Look, calls: &mut Calls<'py>) -> bool {
        // The borrow is exclusive, so that signs that include themselves report a change.
        let Ok(guard) = self.lists.get(py).try_borrow_mut() else { return true };
        let Some(lists) = &*guard else { return true };
        for Call { function, arguments, result } in &lists.calls {
            calls.push((function.bind(py).clone(), arguments.bind(py).clone(), result.bind(py).clone()));
        }
        lists.variables.iter().any(Variable::has_changed)
            // SAFETY: the container is alive, and the GIL is held.
            || lists.lengths.iter().any(|(it, length)| unsafe { ffi::PyObject_Size(it.as_ptr()) } != *length)
            || lists.context_variables.iter().any(|(variable, known)| {
                let now = value_in_context(variable.bind(py)).map(|it| it.as_ref().map(Bound::as_ptr));
                now.ok() != Some(known.as_ref().map(Py::as_ptr))
            })
            || lists.parts.iter().any(|it| it.get().differ(py, look))
            || lists.twisters.iter().any(|it| it.try_borrow_mut(py).map_or(true, |mut it| it.has_moved()))
            || lists.included.iter().any(|it| it.get().differ_natively(py, look, calls))
            || lists.descriptors.iter().any(|&it| !is_empty(it))
            || lists.directory.as_ref().is_some_and(|known| with_directory(|now| now != known))
    }
}

impl Variable {
    fn has_changed(&self) -> bool {
        let (name, value) = (self.name.as_ptr(), self.value.as_ref().map_or(ptr::null_mut(), Py::as_ptr));
        match self.place.get() {
            Place::At(position) if self.next_entry(&mut { position }) == Some((name, value)) => return false,
            Place::At(_) => self.place.set(Place::Unknown(0)),
            Place::Unknown(LOOK_UPS_BEFORE_SEARCH) => self.place.set(self.search()),
            Place::Unknown(count) => self.place.set(Place::Unknown(count + 1)),
            Place::Nowhere => {}
        }
        // SAFETY: both are alive, and the GIL is held.
        unsafe { ffi::PyDict_GetItem(self.namespace.as_ptr(), name) != value }
    }

    /// The key and the value of the first entry from this position on. Any position is safe, even after a change.
    fn next_entry(&self, position: &mut ffi::Py_ssize_t) -> Option<(*mut ffi::PyObject, *mut ffi::PyObject)> {
        let (mut key, mut value) = (ptr::null_mut(), ptr::null_mut());
        // SAFETY: the dict is alive, and the GIL is held.
        let is_found = unsafe { ffi::PyDict_Next(self.namespace.as_ptr(), position, &mut key, &mut value) };
        (is_found != 0).then_some((key, value))
    }

    /// It gives up on a large dict, since each of its names may have a sign.
    #[cold]
    fn search(&self) -> Place {
        let mut position = 0;
        let entries = iter::from_fn(|| self.next_entry(&mut position).map(|(key, _)| (key, position - 1)));
        let found = entries.take(MOST_ENTRIES_SEARCHED).find(|it| it.0 == self.name.as_ptr());
        found.map_or(Place::Nowhere, |it| Place::At(it.1))
    }
}

/// `None` if it has no value and no default.
fn value_in_context<'py>(variable: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
    let mut value = ptr::null_mut();
    // SAFETY: the function checks the variable's type, and gives a new reference or none.
    unsafe {
        match PyContextVar_Get(variable.as_ptr(), ptr::null_mut(), &mut value) {
            0 => Ok(Bound::from_owned_ptr_or_opt(variable.py(), value)),
            _ => Err(PyErr::fetch(variable.py())),
        }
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
