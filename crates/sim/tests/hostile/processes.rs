//! What a node's own driver and workers could say to it. A driver's node is part of its process, so it is trusted.
//!
//! A process repeats its recorded requests for as long as it has been told just what it was told in the recording.
//! After that they might be wrong, so a worker only ends its tasks in made-up ways, and a driver is silent.
//! But a *corrupt* worker may say anything, since its task can write to its socket.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use fastrand::Rng;
use tenure_core::{
    Checksum, Digest, Effect, Ending, Event, Exit, Payload, ProcessId, Reply, Request, Sealed, TemplateId,
};

/// A hash of all that each process has been told.
#[derive(Clone, Default)]
pub struct Transcripts(BTreeMap<ProcessId, DefaultHasher>);

impl Transcripts {
    pub fn note(&mut self, effect: &Effect) {
        if let Effect::Reply(process, _) | Effect::Spawn(process, _) | Effect::Revoke { process, .. } = effect
        {
            effect.hash(self.0.entry(*process).or_default());
        }
    }

    fn of(&self, process: ProcessId) -> Option<u64> {
        self.0.get(&process).map(Hasher::finish)
    }
}

#[derive(Clone, Default)]
pub struct Processes {
    pub told: Transcripts,
    pub told_in_recording: Transcripts,
    diverged: BTreeSet<ProcessId>,
    workers: BTreeMap<ProcessId, Worker>,
}

#[derive(Clone, Default)]
struct Worker {
    has_started: bool,
    is_killed: bool,
    is_corrupt: bool,
    is_revoking: bool,
    returns: BTreeMap<TemplateId, u32>,
    /// Each assignment's turn, and its number of outputs.
    line: VecDeque<(u64, u32)>,
}

impl Processes {
    pub fn start(&mut self, effect: &Effect) {
        self.told.note(effect);
        match *effect {
            Effect::Spawn(process, ..) => _ = self.workers.insert(process, Worker::default()),
            Effect::Kill(process) => {
                assert_ne!(process, ProcessId::DRIVER, "a node kills its driver");
                self.update(process, |worker| worker.is_killed = true);
            }
            Effect::Revoke { process, .. } => self.update(process, |worker| worker.is_revoking = true),
            Effect::Reply(process, Reply::Define(ref template)) => {
                self.update(process, |worker| _ = worker.returns.insert(template.id, template.returns));
            }
            Effect::Reply(process, Reply::Run(ref run)) => {
                self.update(process, |worker| {
                    worker.line.push_back((run.turn, worker.returns[&run.template]))
                });
            }
            _ => {}
        }
    }

    /// Whether a recorded event could still happen.
    pub fn could_repeat(&mut self, event: &Event) -> bool {
        let worker = |process| self.workers.get(&process);
        match *event {
            Event::Spawned(process) => worker(process).is_some_and(|it| !it.has_started),
            Event::Exited { process, .. } => worker(process).is_some_and(|it| !it.is_revoking),
            Event::Request(process, _) if worker(process).is_some_and(|it| it.is_corrupt) => true,
            Event::Request(process, _) | Event::Revoked { process, .. } => self.follows_recording(process),
            _ => true,
        }
    }

    pub fn note(&mut self, event: &Event) {
        match *event {
            Event::Spawned(process) => self.update(process, |worker| worker.has_started = true),
            Event::Request(process, Request::Done(_)) => self.update(process, |it| _ = it.line.pop_front()),
            Event::Revoked { process, claimed } => self.update(process, |worker| {
                worker.is_revoking = false;
                worker.line.retain(|&(turn, _)| turn < claimed);
            }),
            Event::Exited { process, .. } => {
                self.workers.remove(&process);
                self.diverged.insert(process);
            }
            _ => {}
        }
    }

    /// The next thing that each worker does, if the recording no longer says.
    pub fn answers(&mut self, rng: &mut Rng) -> Vec<Event> {
        let mut workers: Vec<_> = self.workers.keys().copied().collect();
        workers.retain(|&process| !self.follows_recording(process));
        workers.into_iter().filter_map(|process| self.workers[&process].next(process, rng)).collect()
    }

    /// A worker that is running a task, and that leaves the recording from now on.
    pub fn take_over_one(&mut self, rng: &mut Rng) -> Option<ProcessId> {
        let running = self.workers.iter().filter(|(_, it)| !it.line.is_empty() && !it.is_revoking);
        let process = rng.choice(running.map(|(&process, _)| process).collect::<Vec<_>>())?;
        self.diverged.insert(process);
        Some(process)
    }

    /// Returns whether the process is a worker that has started.
    pub fn corrupt(&mut self, process: ProcessId) -> bool {
        let Some(worker) = self.workers.get_mut(&process).filter(|it| it.has_started) else { return false };
        worker.is_corrupt = true;
        self.diverged.insert(process);
        true
    }

    pub fn corrupt_one(&mut self, rng: &mut Rng) -> Option<ProcessId> {
        rng.choice(self.workers.keys()).copied().filter(|&process| self.corrupt(process))
    }

    pub fn take_over_all(&mut self) {
        self.diverged.extend(self.workers.keys());
    }

    pub fn kill_workers(&mut self) {
        self.workers.values_mut().for_each(|worker| worker.is_killed = true);
    }

    fn follows_recording(&mut self, process: ProcessId) -> bool {
        if self.told.of(process) != self.told_in_recording.of(process) {
            self.diverged.insert(process);
        }
        !self.diverged.contains(&process)
    }

    fn update(&mut self, process: ProcessId, change: impl FnOnce(&mut Worker)) {
        self.workers.entry(process).and_modify(change);
    }
}

impl Worker {
    fn next(&self, process: ProcessId, rng: &mut Rng) -> Option<Event> {
        let claimed = self.line.front().map_or(0, |(turn, _)| turn + rng.u64(..3));
        Some(if self.is_revoking {
            Event::Revoked { process, claimed }
        } else if self.is_killed {
            Event::Exited { process, exit: Exit::Unknown, claimed }
        } else if !self.has_started {
            Event::Spawned(process)
        } else {
            Event::Request(process, Request::Done(ending(self.line.front()?.1, rng)))
        })
    }
}

fn ending(returns: u32, rng: &mut Rng) -> Ending {
    let (is_raised, retry) = (returns > 1000 || rng.u8(..5) == 0, rng.bool());
    let is_value = rng.bool();
    let mut output = |_| Sealed {
        payload: Payload::Bytes(vec![0; if rng.bool() { 1 } else { 2000 }].into()),
        checksum: Checksum(rng.u64(..2)),
        digest: Digest(rng.u64(..2)),
        opaque_type: None,
        doubt: None,
        inner: Vec::new(),
    };
    if is_raised {
        return Ending::Raised { summary: [].into(), exception: is_value.then(|| output(0)), retry };
    }
    Ending::Returned {
        outputs: (0..returns).map(output).collect(),
        loaded_names: false,
        variation: Default::default(),
        ran_us: 1,
        build_us: 0,
    }
}
