//! A method with its options, which can be called on any actor of its class.

use std::num::NonZeroU32;
use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyTuple};
use tenure_codec::Method;
use tenure_core::{
    ActorEnd, BackupRule, Call, Cause, Failure, FunctionId, Request, Resources, Role, StreamOptions, TaskSeq,
    Template, TemplateId,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::client::Client;
use crate::handle::{Mention, ObjectRef};
use crate::streams::StreamReader;
use crate::template::Defined;
use crate::{arguments, errors, holds};

#[pyclass(frozen, module = "tenure._native")]
pub struct MethodTemplate {
    #[pyo3(get)]
    client: Py<Client>,
    defined: Defined,
    num_returns: u32,
}

#[pymethods]
impl MethodTemplate {
    /// `label` names its calls in errors. `retry_on` is the pickled tuple of the exception classes to retry, or is empty.
    /// `num_returns` is -1 for a generator.
    #[new]
    fn new(
        client: Py<Client>,
        label: &str,
        name: &str,
        num_returns: i64,
        backpressure: Option<NonZeroU32>,
        max_retries: i64,
        retry_on: &[u8],
    ) -> PyResult<Self> {
        let session = &client.get().session;
        session.channel.check_open()?;
        let stream = (num_returns < 0).then_some(StreamOptions { backpressure });
        let (num_returns, has_retries) = (num_returns.try_into().unwrap_or(1), max_retries != 0);
        let code = postcard::to_stdvec(&Method { name, num_returns, retry_on, has_retries })
            .expect("a Vec takes any method");
        let (function, label) = (FunctionId(xxh3_64(label.as_bytes())), crate::text::short_name(label));
        let mut template = Template {
            code: code.into(),
            returns: num_returns.max(1),
            stream,
            needs: Resources::default(),
            max_retries: max_retries.try_into().ok(),
            backup: BackupRule::Never,
            role: Role::Method,
            ..Template::new(TemplateId(0), function, Arc::clone(&session.job), label)
        };
        template.id =
            TemplateId(xxh3_128(&postcard::to_stdvec(&template).expect("a Vec takes any template")));
        Ok(Self { defined: session.templates.define(template), client, num_returns })
    }

    /// Calls it on the actor that has this life. Returns `None`, a handle or a list of them, as `num_returns` asks.
    pub fn submit<'py>(
        &self,
        life: &ObjectRef,
        args: &Bound<'py, PyTuple>,
        kwargs: &Bound<'py, PyDict>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, template) = (args.py(), &self.defined.template);
        let Client { session, activity, .. } = self.client.get();
        super::note_use_of_actor();
        session.channel.await_leave_to_submit(py)?;
        let Mention::Live(actor) = life.mention()? else {
            return Err(errors::failed(
                py,
                &Failure::of(life.id(), Cause::ActorDied(ActorEnd::Unreferenced)),
            ));
        };
        let caller = activity.caller();
        let arguments::Encoded { args, inputs, mut carried, handles, .. } =
            arguments::encode(session, &template.name, args, kwargs, || Ok(None))?;
        carried.insert(0, actor);
        let site = session.sites.current(py, Some(&template.name), &session.channel)?;
        let seq = TaskSeq::of_first_output(session.number(template.numbers()));
        let call = Call { seq, template: template.id, site, args, inputs, carried };
        session.channel.post_paced(py, Request::Submit(call, caller));
        drop(handles);
        let output = |index| session.first_handle(seq.output(index)).of_call();
        if let Some(options) = template.stream {
            return StreamReader::generator(py, session, output(0), options);
        }
        match self.num_returns as usize {
            0 => {
                drop(output(0));
                Ok(py.None().into_bound(py))
            }
            1 => Ok(output(0).into_python(py)?.into_bound(py).into_any()),
            count => {
                Ok(PyList::new(py, holds::into_python(py, (0..count).map(output).collect())?)?.into_any())
            }
        }
    }
}
