//! A call's arguments, from `f.remote(...)` to the function in the worker.
//!
//! Plain ones are written as they are, and handles become the task's inputs. The rest are pickled together,
//! so that what they share stays shared.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyCFunction, PyDict, PyInt, PyList, PyString, PyTuple};
use smallvec::SmallVec;
use tenure_codec::{Arguments, Digesting, Malformed, Rest, Slot};
use tenure_core::{Blob, INPUTS_LIMIT, Refusal, Renames, ResultId};

use crate::handle::{self, Mention, ObjectRef};
use crate::session::Session;
use crate::value::{self, Pickled, Source, plain};
use crate::{errors, holds};

/// Arguments larger than this go through the store, rather than in every message and recipe.
const MAX_INLINE_BYTES: u64 = 64 * 1024;

thread_local! {
    /// In a driver, the number of the checkpoint that this thread is in, or 0 for none. Calls take it to their workers.
    pub static CHECKPOINT_OF_THREAD: Cell<Option<u32>> = const { Cell::new(None) };
}

/// In a worker, that of its latest task. In a driver, that for which the threads that have no number submit.
pub static CHECKPOINT_OF_TASK: AtomicU32 = AtomicU32::new(0);

pub struct Encoded {
    pub args: Blob,
    pub inputs: Vec<ResultId>,
    pub carried: Vec<ResultId>,
    /// The inputs that are per-worker objects.
    pub recipes: Vec<ResultId>,
    /// To be dropped only once the call is posted.
    pub handles: Vec<Py<ObjectRef>>,
}

/// `None` for a handle, and for an argument that must be pickled.
pub fn plain_slot<'a>(argument: &'a Bound<'_, PyAny>) -> Option<Slot<'a>> {
    let unsigned = || argument.cast_exact::<PyInt>().ok()?.extract().ok().map(Slot::Unsigned);
    plain::of(argument).map(Slot::Plain).or_else(unsigned)
}

/// Calls `lineage` once all is pickled.
pub fn encode(
    session: &Session,
    task: &str,
    args: &Bound<'_, PyTuple>,
    kwargs: &Bound<'_, PyDict>,
    lineage: impl FnOnce() -> PyResult<Option<u64>>,
) -> PyResult<Encoded> {
    let py = args.py();
    let named: Vec<_> = if kwargs.is_empty() { Vec::new() } else { kwargs.iter().collect() };
    let keywords: Vec<_> =
        named.iter().map(|(name, _)| name.cast::<PyString>()?.to_str()).collect::<PyResult<_>>()?;
    let positional: SmallVec<[_; 8]> = args.iter().collect();
    let (mut slots, mut inputs, mut others) = (SmallVec::new(), Vec::new(), Vec::new());
    let mut recipes = Vec::new();
    for argument in positional.iter().chain(named.iter().map(|(_, argument)| argument)) {
        slots.push(if let Ok(handle) = argument.cast_exact::<ObjectRef>() {
            if handle.get().is_unanswered() {
                holds::load_again(py, [handle.get()], None)?;
            }
            match handle.get().mention()? {
                Mention::Live(id) => {
                    inputs.push(id);
                    recipes.extend(handle.get().is_recipe().then_some(id));
                    Slot::NextInput
                }
                // The task would fail for good, though the owner may come back.
                Mention::Dead(id, why @ Refusal::Unanswered) if session.channel.is_of_driver() => {
                    return Err(errors::of_dead_handle(py, id, why));
                }
                Mention::Dead(id, why) => Slot::Dead(id, why),
            }
        } else if let Some(slot) = plain_slot(argument) {
            slot
        } else {
            others.push(argument);
            Slot::NextOfRest
        });
    }
    // The other arguments and the function may each become one more input.
    let (count, most) = (inputs.len(), INPUTS_LIMIT - 2);
    if count > most {
        return Err(PyValueError::new_err(format!(
            "{task} was given {count} handles as arguments, and the limit is {most}. Pass them in a list."
        )));
    }
    let (mut mentions, mut handles, mut rest) = (Vec::new(), Vec::new(), Rest::Empty);
    if !others.is_empty() {
        let what = || format!("the arguments of {task}");
        let others = PyList::new(py, others)?;
        let mut pickled = Pickled::value(&others).map_err(|error| errors::unpicklable(py, &what(), error))?;
        handles = std::mem::take(&mut pickled.handles);
        holds::load_again(py, handles.iter().map(Py::get), None)?;
        mentions = handle::mentions(&handles)?;
        let encoded = value::Encoded::from_pickled(py, pickled)?;
        rest = if encoded.layout(py).size() <= MAX_INLINE_BYTES {
            Rest::Inline(encoded.layout(py).to_blob(Digesting::Bytes).0)
        } else {
            let stored = session.put(py, encoded, &what())?;
            inputs.push(stored.id());
            handles.push(stored.into_python(py)?);
            Rest::LastInput
        };
    }
    let carried = handle::live(&mentions).collect();
    let checkpoint = CHECKPOINT_OF_THREAD.get().unwrap_or_else(|| CHECKPOINT_OF_TASK.load(Relaxed));
    let arguments = Arguments { slots, keywords, mentions, rest, lineage: lineage()?, checkpoint };
    let args = postcard::to_extend(&arguments, SmallVec::<[u8; 128]>::new()).expect("it takes any arguments");
    Ok(Encoded { args: args[..].into(), inputs, carried, recipes, handles })
}

pub struct Decoded<'py> {
    pub args: Bound<'py, PyTuple>,
    pub kwargs: Option<Bound<'py, PyDict>>,
}

/// Whether `decode` would run no Python code.
pub fn are_inert(args: &[u8], inputs: &[Source]) -> bool {
    let is_inert = |it: Arguments<'_>| !matches!(&it.rest, Rest::Inline(blob) if !value::is_inert(blob));
    inputs.iter().all(|it| value::is_inert(it.bytes()))
        && Arguments::read(args, inputs.len()).is_ok_and(is_inert)
}

/// Calls `before_inputs` once it has loaded the call's own arguments, and none of the values of its handles.
pub fn decode<'py>(
    py: Python<'py>,
    session: &Session,
    call: (&[u8], &Renames),
    inputs: Vec<Source>,
    deferred_from: Option<u32>,
    before_inputs: impl FnOnce() -> PyResult<()>,
) -> PyResult<Decoded<'py>> {
    let has_pins = inputs.iter().any(Source::is_pinned);
    let load = || load(py, session, call, inputs, deferred_from, before_inputs);
    if has_pins { session.channel.with_unhurried_unpins(load) } else { load() }
}

fn load<'py>(
    py: Python<'py>,
    session: &Session,
    (args, renames): (&[u8], &Renames),
    mut inputs: Vec<Source>,
    deferred_from: Option<u32>,
    before_inputs: impl FnOnce() -> PyResult<()>,
) -> PyResult<Decoded<'py>> {
    let Arguments { slots, keywords, mentions, rest, .. } =
        Arguments::read(args, inputs.len()).map_err(errors::malformed)?;
    let mentions = Mention::rename_all(mentions, renames);
    let rest = match rest {
        Rest::Empty => None,
        Rest::Inline(blob) => Some(Source::inline(blob)),
        Rest::LastInput => inputs.pop(),
    };
    let load = |source, mentions: &[Mention]| {
        value::decode(py, source, holds::take_arguments(py, &session.channel, mentions)?)
    };
    let mut rest = rest.map(|rest| load(rest, &mentions)?.try_iter()).transpose()?.into_iter().flatten();
    before_inputs()?;
    let mut inputs = inputs.into_iter();
    let mut values = SmallVec::<[_; 8]>::new();
    for slot in slots {
        values.push(match slot {
            Slot::Plain(value) => plain::to_python(py, value)?,
            Slot::Unsigned(value) => value.into_pyobject(py)?.into_any(),
            Slot::NextInput => {
                let input = inputs.next().expect("there is an input for each such slot");
                let mentions = value::mentions_in(&input)?;
                if deferred_from.is_some_and(|first| values.len() >= first as usize) {
                    loader(py, input, holds::take_arguments(py, &session.channel, &mentions)?)?
                } else {
                    load(input, &mentions)?
                }
            }
            Slot::NextOfRest => rest.next().ok_or_else(|| errors::malformed(Malformed::Miscounted))??,
            Slot::Dead(id, why) => return Err(errors::of_dead_handle(py, id, why)),
        });
    }
    let (positional, named) = values.split_at(values.len() - keywords.len());
    let kwargs = (!named.is_empty()).then(|| keywords.into_iter().zip(named).into_py_dict(py)).transpose()?;
    Ok(Decoded { args: PyTuple::new(py, positional)?, kwargs })
}

/// A function that loads the value, and can be called once.
fn loader(py: Python<'_>, source: Source, handles: Vec<Py<ObjectRef>>) -> PyResult<Bound<'_, PyAny>> {
    let unloaded = Mutex::new(Some((source, handles)));
    let load = move |args: &Bound<'_, PyTuple>, _: Option<&Bound<'_, PyDict>>| {
        let taken = unloaded.lock().take();
        let (source, handles) = taken.ok_or_else(|| PyValueError::new_err("It has been loaded already."))?;
        value::decode(args.py(), source, handles).map(Bound::unbind)
    };
    Ok(PyCFunction::new_closure(py, None, None, load)?.into_any())
}
