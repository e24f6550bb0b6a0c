//! Actors: calling their methods, finding and killing them, and serving their calls in a worker.

pub mod answers;
mod calling;
mod serving;

pub use serving::is_serving;

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tenure_core::{
    ActorId, ActorName, ActorReply, ActorRequest, Killing, NameHolder, NamedActor, Reply, Request, RequestId,
};

pub use self::calling::MethodTemplate;
use crate::client::Client;
use crate::doubt;
use crate::handle::{self, Mention, ObjectRef};
use crate::session::Session;

pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<MethodTemplate>()?;
    module.add_class::<serving::ActorServer>()?;
    module.add_class::<serving::IncomingCall>()?;
    module.add_function(wrap_pyfunction!(kill_actor, module)?)?;
    module.add_function(wrap_pyfunction!(is_dead_handle, module)?)?;
    module.add_function(wrap_pyfunction!(holder_of_name, module)?)
}

/// Puts a question to the node that takes a yes or a no.
fn ask(
    py: Python<'_>,
    session: &Session,
    question: impl FnOnce(RequestId) -> ActorRequest,
) -> PyResult<bool> {
    let reply = session.channel.ask(py, None, |request| Request::Actor(question(request)))?;
    Ok(matches!(reply, Reply::Waited { ready, .. } if !ready.is_empty()))
}

/// The node keeps such a task's own outputs. This also gets its parent's a second copy.
fn note_use_of_actor() {
    doubt::note("its worker has used an actor");
}

#[pyfunction]
fn kill_actor(py: Python<'_>, client: &Client, life: &ObjectRef, may_restart: bool) -> PyResult<()> {
    note_use_of_actor();
    if let Mention::Live(life) = life.mention()? {
        let how = if may_restart { Killing::AllowingRestart } else { Killing::ForGood };
        let kill = ActorRequest::Kill(ActorId::of_first_output(life), how);
        py.detach(|| client.session.channel.send(Request::Actor(kill)));
    }
    Ok(())
}

/// Whether it was made from a name whose result had been freed.
#[pyfunction]
fn is_dead_handle(life: &ObjectRef) -> PyResult<bool> {
    Ok(matches!(life.mention()?, Mention::Dead(..)))
}

/// The name of the holder's life and its description, or else a word for why there is none. A free name goes to `claim`.
#[pyfunction]
fn holder_of_name<'py>(
    py: Python<'py>,
    client: &Client,
    namespace: Option<String>,
    name: String,
    claim: Option<(Bound<'py, ObjectRef>, Bound<'py, PyBytes>)>,
) -> PyResult<Bound<'py, PyAny>> {
    use pyo3::IntoPyObjectExt;

    note_use_of_actor();
    let channel = &client.session.channel;
    channel.check_open()?;
    let claim = claim.map(|(life, description)| NamedActor {
        actor: ActorId::of_first_output(life.get().id()),
        description: description.as_bytes().into(),
    });
    let (request, question) = (channel.new_request(), Box::new((ActorName { namespace, name }, claim)));
    channel.cork();
    channel.post(Request::Actor(ActorRequest::Name(request, question)));
    let reply = channel.answer(py, request, None)?;
    let Reply::Actor(ActorReply::Holder(_, holder)) = reply else { unreachable!("{reply:?} answers a Name") };
    match holder {
        NameHolder::Actor(NamedActor { actor, description }) => {
            (handle::name_of(actor.first_output()), PyBytes::new(py, &description)).into_bound_py_any(py)
        }
        NameHolder::Nobody => "nobody".into_bound_py_any(py),
        NameHolder::Unsettled => "unsettled".into_bound_py_any(py),
        NameHolder::Stranded => "stranded".into_bound_py_any(py),
        NameHolder::Unknown => "unknown".into_bound_py_any(py),
    }
}
