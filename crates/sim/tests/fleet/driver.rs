//! A driver that submits tasks which only take time, and drops their handles at once.

use std::sync::Arc;
use std::time::Duration;

use tenure_core::{
    Call, Caller, FunctionId, Job, JobId, NodeId, OwnerId, ProcessId, Request, Seq, SiteId, TaskSeq,
    Template, TemplateId, Time, UNIT,
};

use crate::worker::{Program, Run, decode, encode};
use crate::world::World;

/// Its arguments are when it was submitted, how long it takes, and the size of its output.
pub struct Errands;

impl Program for Errands {
    const CALLS_TASKS: bool = false;

    fn new(_: OwnerId) -> Self {
        Self
    }

    fn run(&mut self, args: &[u8]) -> Run {
        let [micros, length_us, output_bytes] = decode(args);
        let length = Duration::from_micros(length_us);
        Run { submitted: Some(Time { micros }), length, output_bytes, requests: Vec::new() }
    }
}

pub struct Driver {
    pub node: NodeId,
    submitted: u64,
    /// If it is given, the first task makes a value of this size, and all the others read that.
    pub input_bytes: Option<u64>,
}

impl Driver {
    pub fn start(weight: u64, world: &mut World<Errands>) -> Self {
        Self::start_in("", weight, world)
    }

    pub fn start_in(account: &str, weight: u64, world: &mut World<Errands>) -> Self {
        let node = world.start(0);
        let job = Arc::new(Job {
            account: account.into(),
            weight: weight * UNIT,
            ..Job::new(JobId::of_driver(node))
        });
        let template = Template::new(TemplateId(node.0.into()), FunctionId(node.0), job, "errand");
        world.request(node, Request::Define(Arc::new(template)));
        Self { node, submitted: 0, input_bytes: None }
    }

    pub fn submit_up_to(
        &mut self,
        total: u64,
        mean_length: Duration,
        rng: &mut fastrand::Rng,
        world: &mut World<Errands>,
    ) {
        for seq in (self.submitted..total).map(Seq) {
            let length = mean_length.mul_f64(0.5 + rng.f64());
            let (owner, made) = (
                OwnerId { node: self.node, process: ProcessId::DRIVER },
                self.input_bytes.filter(|_| seq == Seq(0)),
            );
            let args = encode([world.now.micros, length.as_micros() as u64, made.unwrap_or(8)]).into();
            let (template, site) = (TemplateId(self.node.0.into()), SiteId::default());
            let call = Call {
                seq: TaskSeq::of_first_output(seq),
                template,
                site,
                args,
                inputs: self
                    .input_bytes
                    .filter(|_| made.is_none())
                    .map(|_| owner.result(Seq(0)))
                    .into_iter()
                    .collect(),
                carried: Vec::new(),
            };
            world.request(self.node, Request::Submit(call, Caller::Other));
            if made.is_none() {
                world.request(self.node, Request::Release(vec![owner.result(seq)]));
            }
            self.submitted += 1;
        }
    }
}
