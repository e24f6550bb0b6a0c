//! A template in a worker: its function, unpickled once if that is allowed, and how to read its outcome.

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rustc_hash::FxHashMap;
use tenure_codec::{FunctionPickle, Malformed, Mention, Program};
use tenure_core::{Cover, TaskId, Template, TemplateId};
use xxhash_rust::xxh3::xxh3_128;

use super::fast_path::Slot;
use crate::handle::ObjectRef;
use crate::session::Session;
use crate::value::Source;
use crate::{errors, holds, value};

/// A function's identity, and the hash of its pickle. Each has its own closure and globals in a worker.
type Key = (u64, u128);

type Unpickled = Arc<Mutex<Option<Arc<Kept>>>>;

/// A `tenure._functions.loaded.Loaded` that serves more than one task.
pub struct Kept {
    pub loaded: Py<PyAny>,
    pub fast_path: Slot,
    first_task: TaskId,
}

impl Kept {
    fn new(loaded: &Bound<'_, PyAny>, first_task: TaskId) -> Arc<Self> {
        Arc::new(Self { loaded: loaded.clone().unbind(), fast_path: Slot::default(), first_task })
    }

    /// A task that runs again starts from the function as it was sent, and not from what it made of it.
    fn for_task<'py>(&self, py: Python<'py>, task: TaskId) -> Option<Bound<'py, PyAny>> {
        (self.first_task != task).then(|| self.loaded.bind(py).clone())
    }
}

/// The templates that the node has defined to this worker.
///
/// Templates that differ only in their options share one unpickled function, and therefore its globals.
#[derive(Default)]
pub struct Functions {
    templates: FxHashMap<TemplateId, Function>,
    by_key: FxHashMap<Key, Unpickled>,
    /// From before the last `undefine_all`, so that a function that is still in use keeps its globals.
    previous_by_key: FxHashMap<Key, Unpickled>,
}

impl Functions {
    pub fn define(&mut self, template: Arc<Template>) {
        let Program { function, identity, time, num_returns, deferred_from, keep, retry_on, .. } =
            program(&template);
        let is_large = matches!(function, FunctionPickle::LastInput { .. });
        let hash = match function {
            FunctionPickle::Inline(pickle) => xxh3_128(pickle),
            FunctionPickle::LastInput { hash } => hash,
        };
        let key = (identity, hash);
        let previous = self.previous_by_key.remove(&key);
        let cached = Arc::clone(self.by_key.entry(key).or_insert(previous.unwrap_or_default()));
        let num_returns = num_returns as usize;
        let repeats_draws = !template.role.is_actor() && retry_on.is_none();
        let (id, large_key) = (template.id, is_large.then_some(key));
        let function =
            Function { template, time, deferred_from, keep, num_returns, repeats_draws, large_key, cached };
        self.templates.insert(id, function);
    }

    pub fn undefine_all(&mut self) {
        self.templates.clear();
        self.previous_by_key = mem::take(&mut self.by_key);
    }

    pub fn get(&mut self, id: TemplateId) -> &mut Function {
        self.templates.get_mut(&id).expect("it was defined first")
    }
}

pub struct Function {
    pub template: Arc<Template>,
    /// When it was pickled.
    pub time: u64,
    pub deferred_from: Option<u32>,
    pub keep: Option<bool>,
    pub num_returns: usize,
    /// Whether each run of a task is to have the same random numbers, as a rebuild needs.
    ///
    /// A restarted actor would repeat numbers that it has handed out, and a retry would meet the same error.
    pub repeats_draws: bool,
    /// Its key among the [`LargeFunctions`], if its pickle is the last input of each task.
    large_key: Option<Key>,
    cached: Unpickled,
}

impl Function {
    /// What `load` would use again for this task, unless that is stale.
    pub fn kept(&self, task: TaskId, large: &LargeFunctions) -> Option<Arc<Kept>> {
        let kept =
            self.large_key.map_or_else(|| self.cached.lock().clone(), |key| large.cached.get(&key).cloned());
        kept.filter(|it| it.first_task != task)
    }

    /// How many of a task's inputs are its arguments'.
    pub fn argument_count(&self, input_count: usize) -> usize {
        input_count.saturating_sub(self.large_key.is_some().into())
    }

    /// Returns a `tenure._functions.loaded.Loaded`. Takes the function's pickle from the inputs, if it is one of them.
    pub fn load<'py>(
        &mut self,
        py: Python<'py>,
        session: &Session,
        task: TaskId,
        inputs: &mut Vec<Source>,
        large: &mut LargeFunctions,
    ) -> PyResult<Bound<'py, PyAny>> {
        let kept = self.cached.lock().as_ref().and_then(|kept| kept.for_task(py, task));
        if let Some(loaded) = unless_stale(kept)? {
            return Ok(loaded);
        }
        let Program { mentions, function, identity, .. } = program(&self.template);
        let mentions = Mention::rename_all(mentions, &self.template.renames);
        let handles = holds::take(py, &session.channel, &mentions, Cover::Attempt)?;
        let loaded = match function {
            FunctionPickle::Inline(pickle) => {
                load_with(py, || value::unpickle(&PyBytes::new(py, pickle), None, handles))?
            }
            FunctionPickle::LastInput { hash } => {
                let pickle = inputs.pop().ok_or_else(|| errors::malformed(Malformed::Miscounted))?;
                return large.load(py, (identity, hash), task, pickle, handles);
            }
        };
        // Otherwise the cache would hold the function's handles after its last task.
        if mentions.is_empty() {
            let replaced = self.cached.lock().replace(Kept::new(&loaded, task));
            drop(replaced); // Not under the lock, since it may run Python code.
        }
        Ok(loaded)
    }

    /// Whether `retry_exceptions` covers this exception. If the classes cannot be loaded, that is printed.
    pub fn retries(&self, py: Python<'_>, session: &Session, error: &PyErr) -> bool {
        let Program { retry_on: Some(classes), retry_mentions, .. } = program(&self.template) else {
            return false;
        };
        let retry_mentions = Mention::rename_all(retry_mentions, &self.template.renames);
        holds::take(py, &session.channel, &retry_mentions, Cover::Attempt)
            .and_then(|handles| value::unpickle(&PyBytes::new(py, classes), None, handles))
            .inspect_err(|failure| failure.clone_ref(py).write_unraisable(py, None))
            .is_ok_and(|classes| error.is_instance(py, &classes))
    }
}

/// One value for each of a call's results. A generator is run only as far as each is taken, because it may
/// go on to change what it has yielded.
pub fn split_outputs<'py>(
    name: &str,
    expected: usize,
    returned: &Bound<'py, PyAny>,
) -> impl Iterator<Item = PyResult<Bound<'py, PyAny>>> {
    let py = returned.py();
    let mismatch = move |what: String| {
        PyValueError::new_err(format!("{name} has num_returns={expected}, but it returned {what}."))
    };
    let mut items = (expected > 1).then(|| returned.try_iter().ok()).flatten();
    (0..=expected).map_while(move |index| match (expected, &mut items) {
        (0, _) => Some(Ok(py.None().into_bound(py))),
        (1, _) => (index == 0).then(|| Ok(returned.clone())),
        (_, None) => Some(Err(mismatch(format!("one {}", returned.get_type())))),
        (_, Some(items)) => match items.next() {
            None if index < expected => Some(Err(mismatch(format!("only {index} values")))),
            Some(Ok(_)) if index == expected => Some(Err(mismatch("more values than that".to_owned()))),
            item => item,
        },
    })
}

fn load_with<'py>(
    py: Python<'py>,
    unpickle: impl FnOnce() -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    let loaded = py.import("tenure._functions.loaded")?.call_method0("Loaded")?;
    loaded.call_method1("finish_loading", (unpickle()?,))?;
    Ok(loaded)
}

fn unless_stale(loaded: Option<Bound<'_, PyAny>>) -> PyResult<Option<Bound<'_, PyAny>>> {
    let Some(loaded) = loaded else { return Ok(None) };
    let is_stale = loaded.call_method0(intern!(loaded.py(), "is_stale"))?.is_truthy()?;
    Ok((!is_stale).then_some(loaded))
}

/// The functions that came through the store. Their templates are small, so the
/// node's limit on a worker's templates does not bound them.
#[derive(Default)]
pub struct LargeFunctions {
    cached: FxHashMap<Key, Arc<Kept>>,
    pickled_bytes: usize,
}

impl LargeFunctions {
    /// Above this, the cache starts again before it takes another function.
    const LIMIT_BYTES: usize = 32 << 20;

    fn load<'py>(
        &mut self,
        py: Python<'py>,
        key: Key,
        task: TaskId,
        pickle: Source,
        handles: Vec<Py<ObjectRef>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        if !handles.is_empty() {
            return load_with(py, || value::decode(py, pickle, handles));
        }
        if let Some(loaded) = unless_stale(self.cached.get(&key).and_then(|kept| kept.for_task(py, task)))? {
            return Ok(loaded);
        }
        if self.pickled_bytes > Self::LIMIT_BYTES {
            *self = Self::default();
        }
        self.pickled_bytes += pickle.bytes().len();
        let loaded = load_with(py, || value::decode(py, pickle, handles))?;
        self.cached.insert(key, Kept::new(&loaded, task));
        Ok(loaded)
    }
}

fn program(template: &Template) -> Program<'_> {
    Program::read(&template.code).expect("a client of this version wrote it")
}
