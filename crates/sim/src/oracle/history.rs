//! Who has lived and died, and whom the head has declared dead.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_core::timing::VERDICT_AFTER;
use tenure_core::{Incarnation, JobId, Member, NodeId, OwnerId, ResultId, TaskId, Time, Verdict};

use super::Exemption;
use crate::env::Env;
use crate::plan::NodePlan;
use crate::shell::Machines;
use crate::troubles::{Site, Trouble};
use crate::violation::{Checked, ensure};

/// A node may be declared dead only if it and the head were apart this long, in the window before.
/// The time in which no head was listening takes up none of the window.
const LEAST_SILENCE: Duration = Duration::from_secs(3);
const SILENCE_WINDOW: Duration = Duration::from_secs(10);
/// A driver with no CPUs loses nothing in a silence of this long.
const LEAST_DRIVERS_SILENCE: Duration = Duration::from_secs(15);
const GRAIN: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct Life {
    pub job: JobId,
    pub born: Time,
    /// When it was ready for its first task.
    pub booted: Option<Time>,
    pub died: Option<Time>,
    /// Its node has decided to kill it.
    pub is_doomed: bool,
    /// It was killed to stop one task. As an owner it lives on, and `died` is when its node closed its table.
    pub is_inherited: bool,
    /// Its node has asked it to retire, and means to keep its table.
    pub leaves_its_table: bool,
    /// When its inherited table came to an end.
    pub table_closed: Option<Time>,
    /// It exited because its node had no more use for it.
    pub was_retired: bool,
    pub was_killed: bool,
    pub died_with_node: bool,
    /// It is an actor that has been told that no handle of it is left.
    pub is_retiring: bool,
    /// It has been assigned a confined attempt.
    pub is_confined: bool,
    /// It has said that its job's files changed under a task.
    pub has_changed_files: bool,
    /// It died before it ran anything. A task cannot wait for ever for a worker that starts.
    pub was_false_start: bool,
    /// When its node learnt of its death.
    pub mourned: Option<Time>,
    pub ran: Vec<TaskId>,
    /// Those, and the ones that it abandoned for want of an input.
    pub claimed: Vec<TaskId>,
    /// When it last started each task.
    pub started_at: FxHashMap<TaskId, Time>,
    /// For each `Done` that its node has yet to hear, how many of those tasks had ended when it was said.
    pub unheard_dones: VecDeque<usize>,
    /// How many of those tasks its node knows to have ended.
    pub ends_heard: usize,
    /// The owners that it was told were lost, while they lived and had had no verdict.
    pub misled_about: Vec<OwnerId>,
    /// Handles that it, or a submitter of its tasks, took out of an input whose owner had died too long before, and when.
    pub unpacked_late: FxHashMap<ResultId, Time>,
}

impl Life {
    pub fn said_done(&mut self) {
        self.unheard_dones.push_back(self.claimed.len());
    }

    pub fn heard_done(&mut self) {
        self.ends_heard = self.unheard_dones.pop_front().expect("it was said");
    }
}

#[derive(Debug)]
struct Sentence {
    incarnation: Incarnation,
    rejoined: Option<Time>,
}

#[derive(Default)]
pub struct History {
    lives: FxHashMap<OwnerId, Life>,
    /// The verdicts on nodes that were in fact alive.
    sentences: Vec<Sentence>,
    declared: FxHashMap<Incarnation, Time>,
    /// When the head last reported each live driver as silent, in its grace period.
    reported_silent: FxHashMap<NodeId, Time>,
    /// Whether there has been a fault, a death, a value with no room or a backup attempt.
    pub has_had_mishap: bool,
    /// The nodes that have a driver and no CPUs.
    pub only_drivers: FxHashSet<NodeId>,
    /// The nodes whose processes have ended, and when.
    pub stopped: FxHashMap<NodeId, Time>,
    /// The nodes that have crashed with no connection closed.
    pub died_in_silence: FxHashSet<NodeId>,
    /// When each node was first welcomed.
    admitted: FxHashMap<NodeId, Time>,
    /// When each node was told to drain.
    pub drained: FxHashMap<NodeId, Time>,
    /// When each node last went without draining, or had its connections reset.
    pub disturbed_at: FxHashMap<NodeId, Time>,
    /// How many rebuilds each node has begun.
    pub rebuilds: FxHashMap<NodeId, u64>,
    /// When each disk last refused a write.
    pub with_full_disks: FxHashMap<NodeId, Time>,
    /// How many of each job's tasks have crashed, raised or timed out on each node, and when the last did.
    pub failures: FxHashMap<(JobId, NodeId), (u32, Time)>,
    pub taken_for_silent_drivers: FxHashSet<NodeId>,
    /// Each node, with each other one whose profile it has been told, and when that first was.
    described: FxHashMap<(NodeId, NodeId), Time>,
    /// When each node was first told of each other one.
    introduced: FxHashMap<(NodeId, NodeId), Time>,
    pub store_bytes: FxHashMap<NodeId, u64>,
    pub plans: FxHashMap<NodeId, NodePlan>,
    /// The accounts of the jobs that have one.
    pub rules: FxHashMap<JobId, tenure_core::AccountRules>,
    /// Each node's place in the plan.
    pub slots: FxHashMap<NodeId, usize>,
    pub most_workers: usize,
    pub last_driver_step: Time,
    /// When the drivers came to the end of their programs.
    pub finished_at: Time,
}

impl History {
    pub fn task_failed(&mut self, worker: OwnerId, now: Time) {
        let (count, last) = self.failures.entry((self.life(worker).job, worker.node)).or_default();
        (*count, *last) = (*count + 1, now);
    }

    pub fn knows(&self, process: OwnerId) -> bool {
        self.lives.contains_key(&process)
    }

    pub fn born(&mut self, process: OwnerId, job: JobId, now: Time) {
        self.lives.insert(
            process,
            Life {
                job,
                born: now,
                booted: None,
                died: None,
                is_doomed: false,
                is_inherited: false,
                leaves_its_table: false,
                table_closed: None,
                was_retired: false,
                was_killed: false,
                died_with_node: false,
                is_retiring: false,
                is_confined: false,
                has_changed_files: false,
                was_false_start: false,
                mourned: None,
                ran: Vec::new(),
                claimed: Vec::new(),
                started_at: FxHashMap::default(),
                unheard_dones: VecDeque::new(),
                ends_heard: 0,
                misled_about: Vec::new(),
                unpacked_late: FxHashMap::default(),
            },
        );
    }

    pub fn life(&self, process: OwnerId) -> &Life {
        &self.lives[&process]
    }

    pub fn life_mut(&mut self, process: OwnerId) -> &mut Life {
        self.lives.get_mut(&process).expect("it was born")
    }

    pub fn mourned(&mut self, process: OwnerId, now: Time) {
        let life = self.life_mut(process);
        if !life.is_inherited {
            life.mourned = Some(now);
        }
    }

    pub fn is_dead(&self, process: OwnerId) -> bool {
        let life = self.life(process);
        life.died.is_some() || life.is_doomed
    }

    /// Whether it died with work that may have been pending. A worker must not be retired with any.
    pub fn is_lost(&self, process: OwnerId) -> bool {
        self.is_dead(process) && !self.life(process).was_retired
    }

    /// The node of each worker of the job that has died since then without running anything.
    pub fn false_starts(&self, job: JobId, since: Time) -> impl Iterator<Item = NodeId> {
        let is_one = move |life: &Life| life.job == job && life.was_false_start && life.died >= Some(since);
        self.lives.iter().filter(move |(_, life)| is_one(life)).map(|(worker, _)| worker.node)
    }

    /// Whether a worker of the job has been starting on the node at any time since then.
    pub fn worker_started(&self, node: NodeId, job: JobId, since: Time) -> bool {
        let mut workers = self
            .lives
            .iter()
            .filter(|(id, life)| id.node == node && life.job == job && !crate::is_driver(**id));
        workers.any(|(_, life)| life.booted.or(life.died).is_none_or(|end| end > since))
    }

    pub fn disk_was_full(&self, node: NodeId, since: Time) -> bool {
        self.with_full_disks.get(&node).is_some_and(|&at| at >= since)
    }

    /// Checks a line that the head saves: a verdict needs a death, or a silence.
    pub fn review(&mut self, member: &Member, machines: &Machines, env: &mut Env) -> Checked {
        let incarnation = member.peer.incarnation;
        let Some(verdict) = member.verdict else { return Ok(()) };
        let has_driver = self.knows(crate::driver_of(incarnation.node));
        // After a head has lost its folder, nobody may know what a node was. It is taken for a driver.
        let may_be_driver = has_driver || member.profile.is_none();
        // A node that misses a verdict later takes it to have been for silence.
        let may_be_missed = has_driver && env.troubles.end_of(|_| true) > env.now();
        // A head that has lost a verdict gives another, which may be the first that some node hears.
        let is_repeat = self.declared.contains_key(&incarnation);
        if may_be_driver && verdict == Verdict::Silent || may_be_missed && !is_repeat {
            self.taken_for_silent_drivers.insert(incarnation.node);
        }
        if is_repeat {
            return Ok(());
        }
        self.declared.insert(incarnation, env.now());
        let site = Site::Node(incarnation.node);
        env.announce(Site::Head, format_args!("verdict on {site}/{}: {verdict:?}", incarnation.number));
        // A head that has no record of a node gives the verdict its own term, so only the numbers can be compared.
        let living = machines.get(incarnation.node).map(|it| it.core.incarnation());
        let Some(incarnation) = living.filter(|it| it.number == incarnation.number) else {
            env.coverage.count(if verdict == Verdict::Gone {
                "verdict: gone"
            } else {
                "verdict: silently dead"
            });
            return Ok(());
        };
        env.coverage.count(if has_driver { "verdict: live driver" } else { "verdict: live node" });
        self.sentences.push(Sentence { incarnation, rejoined: None });

        let has_grace = member.profile.as_ref().is_some_and(|profile| profile.is_only_driver());
        let least = if has_grace { LEAST_DRIVERS_SILENCE } else { LEAST_SILENCE };
        let silence = silence_of(site, SILENCE_WINDOW + least - LEAST_SILENCE, env);
        // Only a driver is waited for behind a firewall that refuses calls.
        let is_refused =
            !has_driver && env.troubles.is_on(env.now(), |it| it == Trouble::Rejecting(incarnation.node));
        let is_fair = verdict == Verdict::Silent && (silence >= least || is_refused);
        ensure!(is_fair, NoFalseDeath, None, "{site} is declared {verdict:?} after {silence:?} of trouble");
        env.exemptions.grant(Exemption::NodeDeclaredDead, incarnation);
        Ok(())
    }

    /// Checks the head's report of a silent driver. It begins only when any other node could have had its verdict,
    /// and ends when the driver is back.
    pub fn review_grace_period(
        &mut self,
        driver: Incarnation,
        machines: &Machines,
        env: &mut Env,
    ) -> Checked {
        if machines.get(driver.node).is_none_or(|it| it.core.incarnation() != driver) {
            return Ok(());
        }
        let (site, now) = (Site::Node(driver.node), env.now());
        let last = self.reported_silent.insert(driver.node, now);
        if last.is_none_or(|last| now - last > VERDICT_AFTER) {
            env.coverage.count("head: reported a live driver as silent");
            let silence = silence_of(site, SILENCE_WINDOW, env);
            let is_fair = self.only_drivers.contains(&driver.node) && silence >= LEAST_SILENCE;
            ensure!(is_fair, NoFalseDeath, None, "{site} is reported as silent after {silence:?} of trouble");
        }
        let is_out_of_touch = env.troubles.hindered_until(&[site, Site::Head]) > env.ago(VERDICT_AFTER);
        ensure!(is_out_of_touch, NoFalseDeath, None, "{site} is back, and is still reported as silent");
        Ok(())
    }

    /// When other jobs could last be told that the node was dead while it lived.
    pub fn seemed_dead_until(&self, node: NodeId) -> Option<Time> {
        self.outlawed_until(node).max(self.reported_silent.get(&node).copied())
    }

    pub fn joined(&mut self, incarnation: Incarnation, now: Time) {
        self.admitted.entry(incarnation.node).or_insert(now);
        for sentence in &mut self.sentences {
            if sentence.incarnation.node == incarnation.node && sentence.incarnation < incarnation {
                sentence.rejoined.get_or_insert(now);
            }
        }
    }

    /// When the node last had a verdict.
    pub fn declared_at(&self, node: NodeId) -> Option<Time> {
        self.declared.iter().filter(|(incarnation, _)| incarnation.node == node).map(|(_, &at)| at).max()
    }

    pub fn last_verdict(&self) -> Option<Time> {
        self.declared.values().copied().max()
    }

    pub fn first_declared_at(&self, node: NodeId) -> Option<Time> {
        self.declared.iter().filter(|(incarnation, _)| incarnation.node == node).map(|(_, &at)| at).min()
    }

    pub fn plan_of(&self, node: NodeId) -> &NodePlan {
        &self.plans[&node]
    }

    /// Whether another node had been told this one's profile by then.
    pub fn was_described(&self, node: NodeId, to: NodeId, by: Time) -> bool {
        self.described.get(&(to, node)).is_some_and(|&at| at < by)
    }

    pub fn has_joined(&self, node: NodeId) -> bool {
        self.admitted.contains_key(&node)
    }

    pub fn joined_at(&self, node: NodeId) -> Option<Time> {
        self.admitted.get(&node).copied()
    }

    /// A head that has forgotten a dead node gives it back as silent. One who never heard what it was must take it
    /// for a driver.
    pub fn told(&mut self, node: NodeId, lines: &[Member], now: Time) {
        for Member { peer, profile, verdict } in lines {
            let pair = (node, peer.incarnation.node);
            self.introduced.entry(pair).or_insert(now);
            if profile.is_some() {
                self.described.entry(pair).or_insert(now);
            }
            if *verdict == Some(Verdict::Silent) && !self.described.contains_key(&pair) {
                self.taken_for_silent_drivers.insert(pair.1);
            }
        }
    }

    pub fn introduced(&self, node: NodeId, other: NodeId) -> Option<Time> {
        self.introduced.get(&(node, other)).copied()
    }

    /// When the node last stopped counting as dead while it lived, which may be in the future.
    pub fn outlawed_until(&self, node: NodeId) -> Option<Time> {
        let sentences = self.sentences.iter().filter(|sentence| sentence.incarnation.node == node);
        sentences.map(|sentence| sentence.rejoined.unwrap_or(Time { micros: u64::MAX / 2 })).max()
    }

    /// Whether others may rightly take the process for dead.
    pub fn has_looked_dead(&self, process: OwnerId) -> bool {
        self.is_dead(process) || self.outlawed_until(process.node).is_some()
    }
}

/// How long the node has lately been kept from the head, by troubles that were not the head's own.
fn silence_of(site: Site, span: Duration, env: &Env) -> Duration {
    let is_the_heads = |trouble| {
        matches!(trouble, Trouble::HeadDown | Trouble::Paused(Site::Head) | Trouble::Behind(Site::Head, _))
    };
    let is_its_own = |trouble| !is_the_heads(trouble) && Trouble::parts(trouble, site, Site::Head);
    let since = env.ago(span);
    let moments =
        (0..env.now().micros).rev().step_by(GRAIN.as_micros() as usize).map(|micros| Time { micros });
    let listening = moments.filter(|&at| !env.troubles.is_on(at, is_the_heads));
    let window = listening.take(span.div_duration_f64(GRAIN) as usize);
    let earlier = window.filter(|&at| at < since && env.troubles.is_on(at, is_its_own));
    env.troubles.total(since, env.now(), is_its_own) + GRAIN * earlier.count() as u32
}
