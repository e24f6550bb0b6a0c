//! The steps that drivers, tasks and actors take, at random.

use std::sync::Arc;

use tenure_core::*;

use crate::history::{Actor, Call as Recorded};
use crate::process::{Process, Question, Scene};

const MOST_HANDLES: usize = 4;

impl Process {
    pub fn take_step(&mut self, scene: &mut Scene) {
        let actor = scene.rng.choice(&self.actors).map(|&it| ActorId::of_first_output(it));
        match (scene.rng.u8(..40), actor) {
            (0..2, _) => {
                let question = Box::new((any_name(scene), None));
                self.ask(Question::Name(None), |it| Request::Actor(ActorRequest::Name(it, question)), scene);
            }
            (2..5, _) | (_, None) => self.create_actor(scene),
            (5..12, _) => self.submit_task(scene),
            (12, Some(actor)) if scene.may_kill => {
                let how = if scene.rng.bool() { Killing::ForGood } else { Killing::AllowingRestart };
                self.requests.push(Request::Actor(ActorRequest::Kill(actor, how)));
            }
            (_, Some(actor)) => (0..scene.rng.u8(1..6)).for_each(|_| self.call(actor, scene)),
        }
        for handles in [&mut self.actors, &mut self.values] {
            while handles.len() > MOST_HANDLES {
                self.requests
                    .push(Request::Release(vec![handles.swap_remove(scene.rng.usize(..handles.len()))]));
            }
        }
    }

    fn create_actor(&mut self, scene: &mut Scene) {
        let (name, max_restarts) = (scene.rng.bool().then(|| any_name(scene)), any_limit(scene));
        // If every CPU could go to actors, no task would run.
        let cpu = if scene.rng.bool() { 0 } else { UNIT / 20 };
        let template = Template {
            needs: Resources { cpu, ..Resources::default() },
            spread: cpu == 0,
            ..self.template(Role::Actor { is_named: name.is_some() }, max_restarts)
        };
        let actor = self.submit(template, self.any_input(scene), Vec::new(), None, scene);
        let (process, processes, servers, down_since) = Default::default();
        let record = Actor {
            job: self.job.id,
            name: name.clone(),
            max_restarts,
            process,
            processes,
            servers,
            down_since,
        };
        scene.history.actors.insert(actor, record);
        let Some(name) = name else { return self.actors.push(actor.first_output()) };
        let question = Box::new((name, Some(NamedActor { actor, description: Blob::default() })));
        self.ask(Question::Name(Some(actor)), |it| Request::Actor(ActorRequest::Name(it, question)), scene);
    }

    fn submit_task(&mut self, scene: &mut Scene) {
        let template =
            Template { backup: BackupRule::IfStuck, spread: true, ..self.template(Role::Task, None) };
        let carried = self.any_handle(2, scene);
        // A call that waited for a task which calls the same actor could wait for ever, through calls that wait behind it.
        let is_plain = carried.is_empty();
        let result = self.submit(template, Vec::new(), carried, None, scene).first_output();
        if is_plain { self.values.push(result) } else { self.requests.push(Request::Release(vec![result])) }
    }

    fn call(&mut self, actor: ActorId, scene: &mut Scene) {
        let (max_retries, carried) = (any_limit(scene), self.any_handle(12, scene));
        let template = self.template(Role::Method, max_retries);
        let call = self.submit(template, self.any_input(scene), carried, Some(actor), scene);
        scene
            .history
            .calls
            .insert(call, Recorded { actor, max_retries, callers_turn: self.claims, runs: Vec::new() });
        // A task may end with its calls unfinished.
        if scene.rng.u8(..3) == 0 {
            return self.requests.push(Request::Release(vec![call.first_output()]));
        }
        scene.history.unanswered.insert(call, scene.now);
        self.read_answer(call, scene);
        if scene.rng.u8(..30) == 0 {
            self.requests
                .push(Request::Cancel(call.first_output(), Cancellation { force: false, recursive: true }));
        }
    }

    fn any_input(&self, scene: &mut Scene) -> Vec<ResultId> {
        Vec::from_iter(scene.rng.choice(&self.values).copied().filter(|_| scene.rng.u8(..4) == 0))
    }

    fn any_handle(&self, one_time_in: u8, scene: &mut Scene) -> Vec<ResultId> {
        Vec::from_iter(scene.rng.choice(&self.actors).copied().filter(|_| scene.rng.u8(..one_time_in) == 0))
    }

    fn template(&self, role: Role, max_retries: Option<u32>) -> Template {
        let plain = Template::new(TemplateId(0), FunctionId(0), self.job.clone(), "any");
        Template { role, max_retries, backup: BackupRule::Never, ..plain }
    }

    fn submit(
        &mut self,
        template: Template,
        inputs: Vec<ResultId>,
        carried: Vec<ResultId>,
        actor: Option<ActorId>,
        scene: &mut Scene,
    ) -> TaskId {
        let hash = xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&template).expect("it is plain data"));
        let (id, seq) = (TemplateId(hash.into()), TaskSeq::of_first_output(Seq(self.numbers)));
        self.numbers += 1;
        scene.history.origins.insert(
            self.id.task(seq),
            if self.life.is_some() && template.role == Role::Task { Vec::new() } else { self.origin.clone() },
        );
        scene.history.carried.insert(self.id.task(seq), carried.clone());
        let carried = actor.map(ActorId::first_output).into_iter().chain(carried).collect();
        let call =
            Call { seq, template: id, site: SiteId::default(), args: Blob::default(), inputs, carried };
        let caller = if self.id.process == ProcessId::DRIVER { Caller::Idle } else { Caller::Task };
        let template = Arc::new(Template { id, function: FunctionId(hash), ..template });
        self.requests.extend([Request::Define(template), Request::Submit(call, caller)]);
        self.id.task(seq)
    }
}

fn any_limit(scene: &mut Scene) -> Option<u32> {
    [Some(0), Some(0), Some(1), Some(2), None][scene.rng.usize(..5)]
}

fn any_name(scene: &mut Scene) -> ActorName {
    ActorName { namespace: scene.rng.bool().then(String::new), name: scene.rng.u8(..2).to_string() }
}
