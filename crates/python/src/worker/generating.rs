//! Runs a generator task. Each item is seen before the task ends, so it first passes the checks that a task's output does.

use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyIterator;
use tenure_core::{CARRIED_BYTES, FilesChanged, Generator, Request, StoreFull, TaskId};

use super::FolderWatch;
use super::function::Function;
use super::subprocesses::Subprocesses;
use crate::client::Client;
use crate::errors;
use crate::streams::Producer;
use crate::value::Encoded;

pub struct Generating<'a> {
    pub task: TaskId,
    pub client: &'a Client,
    pub files: &'a FolderWatch,
    pub subprocesses: &'a mut Subprocesses,
    /// What has cut the generator short, if anything. The task must then end with it.
    pub files_changed: Option<FilesChanged>,
}

impl Generating<'_> {
    /// Sends the items of what the function has returned, until it ends or no more are wanted.
    pub fn run(
        &mut self,
        function: &Function,
        loaded: &Bound<'_, PyAny>,
        returned: &Bound<'_, PyAny>,
    ) -> PyResult<Result<(), StoreFull>> {
        let (py, name) = (returned.py(), &function.template.name);
        let items = returned.try_iter().map_err(|_| {
            let class = returned.get_type();
            PyTypeError::new_err(format!(
                "{name} has num_returns=\"streaming\", but it returned one {class}."
            ))
        })?;
        let mut producer = Producer::new(Generator::Task(self.task));
        let outcome = self.send_all(&mut producer, function, loaded, items.clone());
        // Its `finally` blocks belong to this task, though something else may still refer to it.
        let closed =
            items.getattr_opt(intern!(py, "close")).and_then(|it| it.map(|close| close.call0()).transpose());
        producer.finish(py, &self.client.session)?;
        outcome.and_then(|outcome| closed.map(|_| outcome))
    }

    fn send_all(
        &mut self,
        producer: &mut Producer,
        function: &Function,
        loaded: &Bound<'_, PyAny>,
        mut items: Bound<'_, PyIterator>,
    ) -> PyResult<Result<(), StoreFull>> {
        let (py, template, Client { session, activity, .. }) = (items.py(), &function.template, self.client);
        let encode = if template.verify { Encoded::inspected } else { Encoded::unverified };
        let confirm = loaded.getattr(intern!(py, "confirm_so_far"))?;
        // A generator that has caught its interrupt gets no more credit.
        while !activity.was_interrupted() && producer.await_credit(py, session)? {
            let Some(item) = items.next().transpose()? else { break };
            session.channel.check_open()?;
            let encoded = encode(&item).map_err(|error| {
                errors::unpicklable(py, &format!("what {} yielded", template.name), error)
            })?;
            let mut unsent = match session.seal(py, encoded, CARRIED_BYTES)? {
                Ok(unsent) => unsent,
                Err(full) => return Ok(Err(full)),
            };
            crate::repeatability::Repeatability::check_draws(py)?;
            confirm.call0()?;
            unsent.judge(function.keep, template.verify);
            self.files_changed = self.files.check_after_task(py)?;
            if self.files_changed.is_some() {
                break;
            }
            if self.subprocesses.has_had_any() {
                super::await_shutdown(py, std::time::Duration::ZERO, || ());
                session.channel.post(Request::HadSubprocess);
            }
            producer.send(py, session, unsent, activity.has_loaded_names())?;
        }
        Ok(Ok(()))
    }
}
