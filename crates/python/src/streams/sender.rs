//! The items of one try of an actor's generator method. `tenure._streams.methods` runs the generator.

use pyo3::prelude::*;
use tenure_core::Generator;

use super::Producer;
use crate::actors::answers;
use crate::client::Client;
use crate::errors;
use crate::value::Encoded;

#[pyclass(module = "tenure._native")]
pub struct ItemSender {
    client: Py<Client>,
    method: String,
    /// Whether the call has retries, whose items are compared with these by their digests.
    may_repeat: bool,
    producer: Producer,
}

impl ItemSender {
    pub fn new(client: Py<Client>, method: &str, may_repeat: bool, turn: u64) -> Self {
        Self { client, method: method.to_owned(), may_repeat, producer: Producer::new(Generator::Call(turn)) }
    }
}

#[pymethods]
impl ItemSender {
    /// Whether `await_credit` would return true at once.
    fn has_credit(&self) -> bool {
        self.producer.has_credit()
    }

    /// Waits until the generator may make its next item. False if no more are wanted.
    fn await_credit(&mut self, py: Python<'_>) -> PyResult<bool> {
        self.producer.await_credit(py, &self.client.get().session)
    }

    fn send(&mut self, item: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, session, method) = (item.py(), &self.client.get().session, &self.method);
        session.channel.check_open()?;
        let encode = if self.may_repeat { Encoded::inspected } else { Encoded::unverified };
        let unpicklable = |error| errors::unpicklable(py, &format!("what {method} yielded"), error);
        let unsent = answers::seal(py, session, || encode(item).map_err(unpicklable))?
            .map_err(|full| errors::store_full(&format!("Could not store what {method} yielded"), &full))?;
        crate::worker::await_shutdown(py, std::time::Duration::ZERO, || ());
        answers::report_subprocesses(session);
        self.producer.send(py, session, unsent, false)
    }

    /// Waits until the caller's node needs nothing more of this one for the items so far.
    fn finish(&mut self, py: Python<'_>) -> PyResult<()> {
        self.producer.finish(py, &self.client.get().session)
    }
}
