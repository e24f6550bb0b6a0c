//! The call that made a result, as `tenure.replay` needs it.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyList;
use tenure_codec::{Arguments, Rest, Slot};
use tenure_core::{Cover, Got, PastCall, Provenance, Reply, Request, ResultId};

use crate::errors;
use crate::handle::{Mention, ObjectRef};
use crate::holds::Claim;
use crate::session::Session;
use crate::value::{self, Source, plain};

/// Returns `None` if the provenance is forgotten, `(value,)`, or the parts of a call. `tenure._replay.calls` reads them.
pub fn of<'py>(py: Python<'py>, session: &Session, result: ResultId) -> PyResult<Bound<'py, PyAny>> {
    let reply = session.channel.ask(py, None, |request| Request::Provenance(request, result))?;
    let Reply::Provenance(_, provenance) = reply else { unreachable!("{reply:?} answers a Provenance") };
    match provenance.map(|it| *it) {
        None => Ok(py.None().into_bound(py)),
        Some(Provenance::Call(call)) => decode(py, session, result, &call),
        Some(Provenance::Value(_, bytes)) => {
            let source = Source::inline(bytes);
            let handles = claim(py, session, value::mentions_in(&source)?)?;
            (value::decode(py, source, handles)?,).into_bound_py_any(py)
        }
    }
}

fn decode<'py>(
    py: Python<'py>,
    session: &Session,
    result: ResultId,
    call: &PastCall,
) -> PyResult<Bound<'py, PyAny>> {
    let mut inputs = &call.handles[..call.inputs as usize];
    // A large function's pickle is one more input, which the arguments do not count.
    if Arguments::read(&call.args, inputs.len()).is_err() {
        inputs = inputs.split_last().map_or(inputs, |(_, others)| others);
    }
    let Arguments { slots, keywords, mentions, rest, .. } =
        Arguments::read(&call.args, inputs.len()).map_err(errors::malformed)?;
    let mut inputs = claim(py, session, inputs.iter().copied().map(Mention::Live).collect())?;
    let rest = match rest {
        Rest::Empty => PyList::empty(py).into_any(),
        Rest::Inline(bytes) => value::decode(py, Source::inline(bytes), claim(py, session, mentions)?)?,
        Rest::LastInput => match inputs.pop() {
            Some(stored) if !mentions.is_empty() => load_with_handles(session, stored.bind(py), mentions)?,
            stored => stored.into_bound_py_any(py)?,
        },
    };
    let mut inputs = inputs.into_iter();
    let slot = |slot| match slot {
        Slot::Plain(value) => plain::to_python(py, value),
        Slot::Unsigned(value) => value.into_bound_py_any(py),
        Slot::NextInput => inputs.next().into_bound_py_any(py),
        Slot::NextOfRest => py.Ellipsis().into_bound_py_any(py),
        Slot::Dead(id, why) => {
            ObjectRef::dead(id, why, &session.channel).into_python(py)?.into_bound_py_any(py)
        }
    };
    let slots = slots.into_iter().map(slot).collect::<PyResult<Vec<_>>>()?;
    let output = result.seq.0.checked_sub(call.seq.first_output().0).filter(|&it| it < call.returns.into());
    (call.function.0, slots, PyList::new(py, keywords)?, rest, output.filter(|_| call.returns > 1))
        .into_bound_py_any(py)
}

/// The call lists the handles inside its large arguments, so a plain `get` cannot load those.
///
/// If they cannot be read it returns their own handle, whose `get` gives the reason.
fn load_with_handles<'py>(
    session: &Session,
    stored: &Bound<'py, ObjectRef>,
    mentions: Vec<Mention>,
) -> PyResult<Bound<'py, PyAny>> {
    let py = stored.py();
    while let Mention::Live(result) = stored.get().mention()? {
        let reply =
            session.channel.read(py, None, |request| Request::Get { request, results: vec![result] })?;
        let Reply::Got { got: Got::Values(views), .. } = reply else { break };
        if let Some(mut sources) = session.sources(py, views)? {
            return value::decode(py, sources.remove(0), claim(py, session, mentions)?);
        }
        py.check_signals()?;
    }
    Ok(stored.clone().into_any())
}

/// The handles of results that have been freed are dead.
fn claim(py: Python<'_>, session: &Session, mentions: Vec<Mention>) -> PyResult<Vec<Py<ObjectRef>>> {
    Ok(Claim::new(&session.channel, mentions, Cover::Recipe).wait(py)?.handles)
}
