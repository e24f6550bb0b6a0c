//! A stand-in for a library's method that reports its calls, and adds no frame to Python's stack.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

/// `note` is given the receiver of each call that has returned `None`.
#[pyclass(module = "tenure._native", frozen, dict)]
pub struct NotedMethod {
    method: Py<PyAny>,
    note: Py<PyAny>,
}

#[pymethods]
impl NotedMethod {
    #[new]
    fn new(method: Py<PyAny>, note: Py<PyAny>) -> Self {
        Self { method, note }
    }

    #[pyo3(signature = (*args, **kwargs))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        kwargs: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let result = self.method.bind(args.py()).call(args, kwargs)?;
        if let Some(receiver) = args.iter().next().filter(|_| result.is_none()) {
            self.note.call1(args.py(), (receiver,))?;
        }
        Ok(result)
    }

    fn __get__<'py>(
        this: Bound<'py, Self>,
        instance: Option<Bound<'py, PyAny>>,
        _owner: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static METHOD_TYPE: pyo3::sync::PyOnceLock<Py<PyAny>> = pyo3::sync::PyOnceLock::new();
        match instance {
            Some(instance) => METHOD_TYPE.import(this.py(), "types", "MethodType")?.call1((this, instance)),
            None => Ok(this.into_any()),
        }
    }
}
