//! `tenure kill`: finds the one running job that is meant, records its end, and then stops its drivers.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tenure_core::{Incarnation, JobId, NodeId, OWNER_UNKNOWN, Profile, ToLedger, Verdict};

use crate::survey::is_a_submissions_id;
use crate::{Error, Survey};

/// Fewer digits of an id could be a slip, and still match somebody's job.
const FEWEST_DIGITS: usize = 4;
/// An agent's error starts so if the caller's certificate does not allow the request.
const DENIED: &str = "not allowed: ";
const NODES_ASKED: usize = 3;
const MEMORY_PATIENCE: Duration = Duration::from_secs(5);
const STORAGE_PATIENCE: Duration = Duration::from_secs(20);
const SILENCE_PATIENCE: Duration = Duration::from_secs(15);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// A job of `tenure submit` that has no outcome yet. The id of each of its drivers starts with its own.
struct Submission {
    id: String,
    name: String,
    supervisors: BTreeSet<NodeId>,
}

/// What one kill would end.
struct Target<'a> {
    id: String,
    submission: Option<&'a Submission>,
    drivers: Vec<JobId>,
}

impl Submission {
    fn has(&self, driver: JobId) -> bool {
        driver.to_string().starts_with(&self.id)
    }
}

impl Target<'_> {
    fn has_id(&self, text: &str) -> bool {
        let mut ids = self.drivers.iter().map(JobId::to_string).chain([self.id.clone()]);
        text.len() >= FEWEST_DIGITS && ids.any(|id| id.starts_with(text))
    }
}

impl Survey {
    /// Kills the one running job that has this name, or an id that starts so, and returns its id.
    ///
    /// With a `run`, only a submitted job of that run counts. One that no node knows of is looked for there, or else in the history's folder.
    pub fn kill(&mut self, text: &str, run: Option<&str>, by: &str) -> Result<String, Error> {
        let (mut submissions, deadline) = (self.running_submissions(run), Instant::now() + SILENCE_PATIENCE);
        // A node that does not answer may have another job of this name. Soon it answers, or is declared dead.
        while !self.targets(text, run, &submissions).iter().any(|it| it.has_id(text))
            && let Some(node) = self.silent_node()
        {
            if Instant::now() >= deadline {
                return Err(Error::UncertainName(text.into(), self.place(node)));
            }
            thread::sleep(RETRY_AFTER);
            *self = self.again()?;
            submissions = self.running_submissions(run);
        }
        let mut targets = self.targets(text, run, &submissions);
        if targets.len() > 1 {
            return Err(Error::SeveralRunningJobs(
                text.into(),
                targets.into_iter().map(|it| it.id).collect(),
            ));
        }
        let no_such_job = || Error::NoRunningJob(text.to_owned());
        let Some(Target { id, submission, mut drivers }) = targets.pop() else {
            return self.kill_stored(text, run, by)?.then(|| text.to_owned()).ok_or_else(no_such_job);
        };
        let recorded = submission.map(|it| self.record_kill(it, run, by));
        // A driver that joins after the record finds word of it, and one may have joined just before.
        if let (Some(submission), Some(Ok(true))) = (submission, &recorded)
            && let Ok(later) = self.again()
        {
            *self = later;
            drivers = self.running_drivers().map(|(job, _)| job).filter(|&job| submission.has(job)).collect();
        }
        let mut has_killed_a_driver = false;
        for job in drivers.into_iter().filter(|_| !matches!(recorded, Some(Ok(false)))) {
            let driver = self.member(job.driver()).expect("it was found in the roster").peer.incarnation;
            has_killed_a_driver |= self.kill_driver(driver, by)?;
        }
        recorded.unwrap_or(Ok(has_killed_a_driver))?.then_some(id).ok_or_else(no_such_job)
    }

    fn kill_driver(&self, driver: Incarnation, by: &str) -> Result<bool, Error> {
        let deadline = Instant::now() + MEMORY_PATIENCE;
        loop {
            match self.ask_ledger(ToLedger::Kill { driver, by: by.to_owned() }) {
                Err(why) if why.to_string().contains(OWNER_UNKNOWN) && Instant::now() < deadline => {
                    thread::sleep(RETRY_AFTER);
                }
                outcome => return outcome,
            }
        }
    }

    /// Returns false unless the storage has such a job with no outcome.
    fn kill_stored(&mut self, id: &str, run: Option<&str>, by: &str) -> Result<bool, Error> {
        let default = self.past(None, 0)?.history.map(|it| format!("{it}/runs/{id}"));
        let Some(address) = run.or(default.as_deref()).filter(|_| is_a_submissions_id(id)) else {
            return Ok(false);
        };
        let hosts = self.living().filter(|&node| self.profile(node).is_some_and(|it| !it.has_driver));
        let request = json!(["kill_stored", {"address": address, "id": id, "by": by}]);
        let hosts = hosts.take(NODES_ASKED).collect();
        Ok(self.call_agents(Some(hosts), &request, STORAGE_PATIENCE).into_values().any(|it| it == Ok(true)))
    }

    fn targets<'a>(&self, text: &str, run: Option<&str>, submissions: &'a [Submission]) -> Vec<Target<'a>> {
        let is_called =
            |id: &str, name: &str| name == text || (text.len() >= FEWEST_DIGITS && id.starts_with(text));
        let running = || self.running_drivers();
        let whole = |submission: &'a Submission| Target {
            id: submission.id.clone(),
            submission: Some(submission),
            drivers: running().map(|(job, _)| job).filter(|&job| submission.has(job)).collect(),
        };
        let mut targets: Vec<_> =
            submissions.iter().filter(|it| is_called(&it.id, &it.name)).map(whole).collect();
        for (job, _) in running().filter(|(job, profile)| is_called(&job.to_string(), &profile.program)) {
            let is_in_run = run.is_none() || submissions.iter().any(|it| it.has(job));
            if is_in_run && targets.iter().all(|it| !it.drivers.contains(&job)) {
                // A script that runs several jobs at once loses only the one that was named.
                let is_alone =
                    |it: &Target| it.drivers.iter().filter(|it| self.is_alive(it.driver())).count() <= 1;
                let submission = submissions.iter().find(|it| it.has(job)).map(whole).filter(is_alone);
                targets.push(submission.unwrap_or(Target {
                    id: job.to_string(),
                    submission: None,
                    drivers: vec![job],
                }));
            }
        }
        targets
    }

    fn running_drivers(&self) -> impl Iterator<Item = (JobId, &Profile)> {
        self.drivers()
            .filter(|(job, _)| self.member(job.driver()).is_some_and(|it| it.verdict != Some(Verdict::Gone)))
    }

    fn silent_node(&self) -> Option<NodeId> {
        self.living()
            .find(|&node| self.was_silent(node) && self.profile(node).is_some_and(|it| !it.has_driver))
    }

    fn running_submissions(&mut self, run: Option<&str>) -> Vec<Submission> {
        let mut found = BTreeMap::<_, BTreeSet<_>>::new();
        for (node, jobs) in self.call_agents::<BTreeMap<String, Option<String>>>(
            None,
            &json!(["running", {"run": run}]),
            MEMORY_PATIENCE,
        ) {
            jobs.into_iter().flatten().for_each(|job| _ = found.entry(job).or_default().insert(node));
        }
        let ended: BTreeSet<_> =
            found.keys().filter(|(_, name)| name.is_none()).map(|(id, _)| id.clone()).collect();
        let running = found.into_iter().filter(|((id, _), _)| !ended.contains(id));
        running
            .filter_map(|((id, name), supervisors)| Some(Submission { id, name: name?, supervisors }))
            .collect()
    }

    /// Returns false if the job had already ended in another way.
    fn record_kill(
        &mut self,
        Submission { id, supervisors, .. }: &Submission,
        run: Option<&str>,
        by: &str,
    ) -> Result<bool, Error> {
        let request = json!(["kill", {"id": id, "run": run, "by": by}]);
        let answers = self.call_agents(Some(supervisors.clone()), &request, STORAGE_PATIENCE).into_values();
        let answer = answers.reduce(Result::or).unwrap_or_else(|| Err("its nodes have not answered".into()));
        answer.map_err(|why| match why.strip_prefix(DENIED) {
            Some(why) => Error::Denied(why.to_owned()),
            None => Error::KillNotRecorded(id.clone(), why),
        })
    }

    fn call_agents<T: DeserializeOwned>(
        &mut self,
        nodes: Option<BTreeSet<NodeId>>,
        request: &Value,
        patience: Duration,
    ) -> BTreeMap<NodeId, Result<T, String>> {
        let parse =
            |answer: &str| serde_json::from_str(answer).unwrap_or_else(|error| Err(error.to_string()));
        let answers = self.ask_agents(nodes, &[request.to_string()], patience);
        answers.into_iter().map(|(node, answer)| (node, parse(&answer))).collect()
    }
}
