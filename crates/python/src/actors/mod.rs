//! Actors: calling their methods, finding and killing them, and serving their calls in a worker.

mod calling;
mod serving;

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tenure_core::{
    ActorId, ActorName, ActorReply, ActorRequest, Killing, NameHolder, NamedActor, Reply, Request,
};

use crate::client::Client;
use crate::doubt;
use crate::handle::{self, Mention, ObjectRef};

pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<calling::MethodTemplate>()?;
    module.add_class::<serving::ActorServer>()?;
    module.add_class::<serving::IncomingCall>()?;
    module.add_function(wrap_pyfunction!(kill_actor, module)?)?;
    module.add_function(wrap_pyfunction!(holder_of_name, module)?)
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
        NameHolder::Unknown => "unknown".into_bound_py_any(py),
    }
}
