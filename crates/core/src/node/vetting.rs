//! Whether a worker's request is one that this project's client could have made, and what happens if it is not.
//!
//! A task runs in its worker's process, so it can write to the socket, corrupt the client, or load a forged name. Each
//! request is checked just before it is served, so the parts behind this file may assert what it requires. A worker
//! that fails a check is killed, which counts as a crash of its task. A driver's node ends with it, and checks nothing.

use super::Node;
use crate::signal::{KillReason, ReadId};
use crate::wire::require;
use crate::{
    Effect, Ending, INPUTS_LIMIT, OwnerId, Payload, Printed, ProcessId, Request, ResultId, Sealed, Seq, Set,
    SiteId, Violation,
};

impl Node {
    pub(super) fn vet(&mut self, process: ProcessId, request: &Request) -> Result<(), Violation> {
        if process == ProcessId::DRIVER {
            return Ok(());
        }
        let worker = OwnerId { node: self.services.cx.me.node, process };
        match request {
            Request::Define(template) => {
                require(self.runner.job_of(process) == Some(template.job.id), "a template of another job")?;
                template.check_options()
            }
            Request::Submit(call, _) => {
                let template = self.services.processes.account(process).templates.get(&call.template);
                let template = template.ok_or(Violation("a call of a template that is not defined"))?;
                let numbers = template.numbers();
                require(
                    template.role != crate::Role::Method || !call.carried.is_empty(),
                    "a call of no actor",
                )?;
                require(call.inputs.len() <= INPUTS_LIMIT, "too many inputs")?;
                self.vet_names(worker, call.inputs.iter().chain(&call.carried))?;
                self.vet_new_results(worker, call.seq.first_output(), numbers, call.site)
            }
            Request::Put { seq, site, value } => {
                self.vet_values(worker, std::slice::from_ref(value))?;
                self.vet_new_results(worker, *seq, 1, *site)
            }
            Request::ConfirmPut(_, seq) => {
                let is_held = self.owners.of(process).is_some_and(|owner| owner.is_held(*seq));
                require(is_held, "a put that it does not hold")
            }
            Request::Create { size, .. } | Request::CreateSpares { size, .. } => {
                require(*size > 0, "room for nothing")
            }
            Request::Hold { results, .. } => self.vet_names(worker, results),
            Request::Get { request, .. }
            | Request::Wait { request, .. }
            | Request::Watch { request, .. }
            | Request::Block(request) => {
                let is_open = self.reads.is_open(ReadId { process, request: *request });
                require(!is_open, "a read that is open already")
            }
            Request::Stream(request) => self.vet_stream(worker, request),
            Request::Done(ending) => self.vet_ending(worker, self.runner.returns_of_running(process), ending),
            Request::Actor(crate::ActorRequest::Done(turn, ending)) => {
                let is_answer =
                    matches!(ending, Ending::Returned { .. } | Ending::Raised { .. } | Ending::NoRoom(_));
                require(is_answer, "an ending that no call has")?;
                self.vet_ending(worker, self.runner.returns_of_call(process, *turn), ending)
            }
            Request::Enrol(_)
            | Request::Supply(..)
            | Request::Dormant(_)
            | Request::CollectUnread(_)
            | Request::FinishRepeats(_) => Err(Violation("a request that only a driver makes")),
            _ => Ok(()),
        }
    }

    /// Kills a worker, and tells its driver why.
    pub(super) fn expel(&mut self, process: ProcessId, why: Violation) {
        let job = self.runner.job_of(process).unwrap_or_else(|| panic!("the driver has sent {why}"));
        let text = format!("tenure: this worker was killed, because it sent its node {why}\n");
        let printed =
            Printed { pid: 0, task: "worker".into(), id: None, to_stderr: true, to_driver: true, text };
        self.services.cx.effects.push(Effect::Log(job, Box::new(printed.clone())));
        self.services.prints.relay(job, printed, &mut self.services.cx);
        self.kill(process, KillReason::Corrupt);
    }

    fn vet_ending(
        &mut self,
        worker: OwnerId,
        returns: Option<usize>,
        ending: &Ending,
    ) -> Result<(), Violation> {
        let returns = returns.ok_or(Violation("the end of a task that it was not given"))?;
        match ending {
            Ending::Returned { outputs, .. } => {
                require(outputs.len() == returns, "the wrong number of outputs")?;
                self.vet_values(worker, outputs)
            }
            Ending::Raised { exception, .. } => self.vet_values(worker, exception.as_slice()),
            Ending::NoRoom(_) | Ending::Abandoned | Ending::Unconfinable | Ending::FilesChanged(_) => Ok(()),
        }
    }

    pub(super) fn vet_values(&mut self, worker: OwnerId, values: &[Sealed]) -> Result<(), Violation> {
        let mut written = Set::default();
        for value in values {
            self.vet_names(worker, &value.inner)?;
            if let Payload::Written(extent) = value.payload {
                let is_draft = self.services.processes.account(worker.process).drafts.contains(&extent);
                require(is_draft && written.insert(extent), "a value in room that it was not given")?;
            }
        }
        Ok(())
    }

    fn vet_new_results(
        &mut self,
        worker: OwnerId,
        first: Seq,
        count: u32,
        site: SiteId,
    ) -> Result<(), Violation> {
        require(self.owners.get(worker).is_some_and(|it| it.has_site(site)), "a site that it has not named")?;
        let is_unused = self.services.processes.account(worker.process).numbers.take(first, count);
        require(is_unused, "a result whose number is not free")
    }

    /// A result that is named before it is made would be counted as borrowed at first, and as the worker's own later.
    fn vet_names<'a>(
        &mut self,
        worker: OwnerId,
        results: impl IntoIterator<Item = &'a ResultId>,
    ) -> Result<(), Violation> {
        let numbers = &self.services.processes.account(worker.process).numbers;
        let twins = Seq::FIRST_TWIN..self.owners.get(worker).expect("it is alive").next_twin();
        let is_made =
            |it: &ResultId| it.owner != worker || numbers.is_used(it.seq) || twins.contains(&it.seq);
        require(results.into_iter().all(is_made), "a handle of its own that it has not made")
    }
}
