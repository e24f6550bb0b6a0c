//! A template in a worker: its function, unpickled once if that is allowed, and how to read its outcome.

use std::sync::Arc;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use tenure_codec::{FunctionPickle, Malformed, Program};
use tenure_core::{Cover, Template};

use crate::handle::ObjectRef;
use crate::session::Session;
use crate::value::Source;
use crate::{errors, holds, value};

pub struct Function {
    pub template: Arc<Template>,
    num_returns: usize,
    cached: Option<Py<PyAny>>,
}

impl Function {
    pub fn new(template: Arc<Template>) -> Self {
        Self { num_returns: program(&template).num_returns as usize, template, cached: None }
    }

    /// Takes the function's pickle from the inputs, if it is one of them.
    pub fn load<'py>(
        &mut self,
        py: Python<'py>,
        session: &Session,
        inputs: &mut Vec<Source>,
        large: &mut LargeFunctions,
    ) -> PyResult<Bound<'py, PyAny>> {
        if let Some(cached) = &self.cached {
            return Ok(cached.bind(py).clone());
        }
        let Program { mentions, function, .. } = program(&self.template);
        let handles = holds::take(py, &session.channel, &mentions, Cover::Attempt)?;
        let function = match function {
            FunctionPickle::Inline(pickle) => value::unpickle(&PyBytes::new(py, pickle), None, handles)?,
            FunctionPickle::LastInput { hash } => {
                let pickle = inputs.pop().ok_or_else(|| errors::malformed(Malformed::Miscounted))?;
                return large.load(py, hash, pickle, handles);
            }
        };
        // Otherwise the cache would hold the function's handles after its last task.
        if mentions.is_empty() {
            self.cached = Some(function.clone().unbind());
        }
        Ok(function)
    }

    /// One value for each of the template's results.
    pub fn outputs<'py>(&self, returned: &Bound<'py, PyAny>) -> PyResult<SmallVec<[Bound<'py, PyAny>; 1]>> {
        let (py, expected) = (returned.py(), self.num_returns);
        if expected <= 1 {
            return Ok(smallvec![if expected == 0 { py.None().into_bound(py) } else { returned.clone() }]);
        }
        let mismatch = |what: String| {
            let name = &self.template.name;
            PyValueError::new_err(format!("{name} has num_returns={expected}, but it returned {what}."))
        };
        let items = returned.try_iter().map_err(|_| mismatch(format!("one {}", returned.get_type())))?;
        let outputs = items.take(expected + 1).collect::<PyResult<SmallVec<_>>>()?;
        match outputs.len() {
            count if count < expected => Err(mismatch(format!("only {count} values"))),
            count if count > expected => Err(mismatch("more values than that".to_owned())),
            _ => Ok(outputs),
        }
    }

    /// Whether `retry_exceptions` covers this exception.
    pub fn retries(&self, py: Python<'_>, error: &PyErr) -> bool {
        let Some(classes) = program(&self.template).retry_on else { return false };
        value::unpickle(&PyBytes::new(py, classes), None, Vec::new())
            .is_ok_and(|classes| error.is_instance(py, &classes))
    }
}

/// The functions that came through the store, by the hashes of their pickles. Their templates are small, so the
/// node's limit on a worker's templates does not bound them.
#[derive(Default)]
pub struct LargeFunctions {
    cached: FxHashMap<u128, Py<PyAny>>,
    pickled_bytes: usize,
}

impl LargeFunctions {
    /// Above this, the cache starts again before it takes another function.
    const LIMIT_BYTES: usize = 32 << 20;

    fn load<'py>(
        &mut self,
        py: Python<'py>,
        hash: u128,
        pickle: Source,
        handles: Vec<Py<ObjectRef>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        if !handles.is_empty() {
            return value::decode(py, pickle, handles);
        }
        if let Some(cached) = self.cached.get(&hash) {
            return Ok(cached.bind(py).clone());
        }
        if self.pickled_bytes > Self::LIMIT_BYTES {
            *self = Self::default();
        }
        self.pickled_bytes += pickle.bytes().len();
        let function = value::decode(py, pickle, handles)?;
        self.cached.insert(hash, function.clone().unbind());
        Ok(function)
    }
}

fn program(template: &Template) -> Program<'_> {
    Program::read(&template.code).expect("a client of this version wrote it")
}
