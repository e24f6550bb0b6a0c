//! A template in a worker: its function, unpickled once if that is allowed, and how to read its outcome.

use std::mem;
use std::sync::{Arc, OnceLock};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use tenure_codec::{FunctionPickle, Malformed, Program};
use tenure_core::{Cover, Template, TemplateId};
use xxhash_rust::xxh3::xxh3_128;

use crate::handle::ObjectRef;
use crate::session::Session;
use crate::value::Source;
use crate::{errors, holds, value};

type Unpickled = Arc<OnceLock<Py<PyAny>>>;

/// The templates that the node has defined to this worker.
///
/// Templates that differ only in their options share one unpickled function, and therefore its globals.
#[derive(Default)]
pub struct Functions {
    templates: FxHashMap<TemplateId, Function>,
    by_pickle_hash: FxHashMap<u128, Unpickled>,
    /// From before the last `undefine_all`, so that a function that is still in use keeps its globals.
    previous_by_pickle_hash: FxHashMap<u128, Unpickled>,
}

impl Functions {
    pub fn define(&mut self, template: Arc<Template>) {
        let Program { function, num_returns, .. } = program(&template);
        let hash = match function {
            FunctionPickle::Inline(pickle) => xxh3_128(pickle),
            FunctionPickle::LastInput { hash } => hash,
        };
        let previous = self.previous_by_pickle_hash.remove(&hash);
        let cached = Arc::clone(self.by_pickle_hash.entry(hash).or_insert(previous.unwrap_or_default()));
        self.templates.insert(template.id, Function { template, num_returns: num_returns as usize, cached });
    }

    pub fn undefine_all(&mut self) {
        self.templates.clear();
        self.previous_by_pickle_hash = mem::take(&mut self.by_pickle_hash);
    }

    pub fn get(&mut self, id: TemplateId) -> &mut Function {
        self.templates.get_mut(&id).expect("it was defined first")
    }
}

pub struct Function {
    pub template: Arc<Template>,
    num_returns: usize,
    cached: Unpickled,
}

impl Function {
    /// Takes the function's pickle from the inputs, if it is one of them.
    pub fn load<'py>(
        &mut self,
        py: Python<'py>,
        session: &Session,
        inputs: &mut Vec<Source>,
        large: &mut LargeFunctions,
    ) -> PyResult<Bound<'py, PyAny>> {
        if let Some(cached) = self.cached.get() {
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
            self.cached.get_or_init(|| function.clone().unbind());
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
