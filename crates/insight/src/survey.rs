//! One look at a cluster: its roster, and the inquiries that follow from it.
//!
//! A node that does not answer costs a few seconds once, and is then left out and named. People look hardest
//! when something is wrong, so no answer waits for every node.
//!
//! The head does this for its dashboard, so what nodes say is merged as it arrives, and never all kept.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{fmt, io};

use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_core::{
    Cursor, Inquiry, JobId, JobReport, JobStanding, Member, NodeId, Page, Peer, Profile, Question, Report,
    ToLedger, Usage,
};
use tenure_link::{Credentials, DialError, HeadError, Heads, Interview};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::history::{Record, State};
use crate::{Past, Status, words};

/// The most sessions of one submitted job that are looked for in the history.
const LAUNCHES: u32 = 100;
const PATIENCE: Duration = Duration::from_secs(3);
/// A driver that is cut off waits this long for the head as it ends, and as long for the nodes.
const END_PATIENCE: Duration = Duration::from_secs(2);
const KILL_PATIENCE: Duration = Duration::from_secs(5);
pub(crate) const AT_ONCE: usize = 128;
/// How many rows an answer keeps of all that the nodes report.
pub(crate) const ROWS: usize = 1 << 15;

/// Its methods block, and are not to be called from within a runtime.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub heads: Heads,
    pub credentials: Credentials,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Head(#[from] HeadError),
    #[error("cannot start to ask: {0}; check the limit on files (`ulimit -n`)")]
    System(#[from] io::Error),
    #[error("no job has the name {0:?}, or an id that starts so; `tenure jobs` lists them")]
    NoSuchJob(String),
    #[error("several jobs have an id that starts with {0:?}; give more of it")]
    SeveralJobs(String),
    #[error(
        "no running job has the name {0:?}, or an id that starts so (give 4 digits or more); `tenure jobs` lists them"
    )]
    NoRunningJob(String),
    #[error("several running jobs match {:?}; give one of their ids: {}", .0, .1.join(", "))]
    SeveralRunningJobs(String, Vec<String>),
    #[error(
        "job {0} has been told to stop, but that is not on record, so it may start again: {1}; repeat this command"
    )]
    KillNotRecorded(String, String),
    #[error("{0}")]
    Denied(String),
    #[error("{1} does not answer, and may have another job that is called {0:?}; give the job's id")]
    UncertainName(String, String),
    #[error("no running task has the name or handle {0:?}; `tenure tasks` lists them{1}")]
    NoRunningTask(String, String),
    #[error("cannot get the stack from {0}: {1}")]
    NoStack(String, String),
    #[error("no task was running, so there is nothing to profile; try again while the job runs{0}")]
    NothingToProfile(String),
    #[error("{0}")]
    History(String),
}

/// Its methods block, and are not to be called from within a runtime.
pub struct Survey {
    cluster: Cluster,
    runtime: Runtime,
    roster: BTreeMap<NodeId, (Member, Usage)>,
    silent: BTreeMap<NodeId, DialError>,
}

/// The nodes whose part of an answer is missing.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Unanswered(Vec<Silence>);

#[derive(Debug, Serialize)]
struct Silence {
    node: String,
    why: String,
}

/// A node that is being asked.
pub(crate) struct Witness {
    pub id: NodeId,
    interview: Interview,
}

impl Cluster {
    pub fn status(&self) -> Result<Status, Error> {
        Ok(runtime()?.block_on(tenure_link::roster(&self.heads, &self.credentials))?.into())
    }

    /// Asks these nodes to drain, and does not wait for them.
    pub fn drain(&self, nodes: &[NodeId]) -> Result<Status, Error> {
        Ok(runtime()?.block_on(tenure_link::drain(nodes, &self.heads, &self.credentials))?.into())
    }

    pub fn release_name(&self, name: tenure_core::ActorName) -> Result<tenure_core::NameRelease, Error> {
        Ok(runtime()?.block_on(tenure_link::release_name(name, &self.heads, &self.credentials))?)
    }

    /// Gives the head a driver's last report. If none has saved it in time, these nodes keep it until one has.
    pub fn report_end(&self, report: &JobReport, witnesses: &[Peer]) {
        let (Self { heads, credentials }, report) = (self, || Box::new(report.clone()));
        let tell = async {
            let told =
                timeout(END_PATIENCE, tenure_link::ask_ledger(ToLedger::Ended(report()), heads, credentials));
            if !matches!(told.await, Ok(Ok(is_saved)) if is_saved == "true") {
                Interview::leave_with(
                    witnesses,
                    &[Inquiry::PassOn(report())],
                    heads,
                    credentials,
                    END_PATIENCE,
                )
                .await;
            }
        };
        let _ = runtime().map(|runtime| runtime.block_on(tell));
    }

    /// Whether the head has recorded a kill of the job. `None` if no head answers in time.
    pub fn has_killed(&self, job: JobId) -> Option<bool> {
        let ask = async {
            let asking = tenure_link::ask_ledger(ToLedger::Recent, &self.heads, &self.credentials);
            serde_json::from_str::<Vec<(JobId, Record)>>(&timeout(KILL_PATIENCE, asking).await.ok()?.ok()?)
                .ok()
        };
        let records = runtime().ok().and_then(|runtime| runtime.block_on(ask))?;
        Some(records.iter().any(|(id, record)| *id == job && matches!(record.state, State::Killed)))
    }

    pub fn survey(&self) -> Result<Survey, Error> {
        let runtime = runtime()?;
        let roster = runtime.block_on(tenure_link::roster(&self.heads, &self.credentials))?;
        let described = roster.into_iter().filter(|line| line.0.profile.is_some());
        let roster = described.map(|line| (line.0.peer.incarnation.node, line)).collect();
        Ok(Survey { cluster: self.clone(), runtime, roster, silent: BTreeMap::new() })
    }
}

fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

impl Survey {
    /// The latest job of this name, or the one whose id starts so, in the roster or the history.
    ///
    /// A whole id need not be in either.
    pub fn find_job(&self, text: &str) -> Result<JobId, Error> {
        self.find_launches(text).map(|all| all[0])
    }

    /// As [`Self::find_job`], but a submitted job's id leads to all its launches, the latest first.
    pub(crate) fn find_launches(&self, text: &str) -> Result<Vec<JobId>, Error> {
        let whole_id = |id: &str| u64::from_str_radix(id, 16).ok().filter(|_| id.len() == 16).map(NodeId);
        let listed =
            self.drivers().map(|(job, it)| (job.driver(), (it.program.clone(), words::seconds(it.started))));
        let mut known: BTreeMap<_, _> = listed.collect();
        let latest = |known: &BTreeMap<NodeId, (String, f64)>| {
            let named = known.iter().filter(|(_, (name, _))| name == text);
            named.max_by(|(_, (_, a)), (_, (_, b))| a.total_cmp(b)).map(|(&driver, _)| driver)
        };
        // A roster may be old. But a job that is running is not kept waiting for the storage.
        if latest(&known).map_or(whole_id(text).is_none(), |driver| !self.is_alive(driver)) {
            let mut past =
                self.past(Some(text.to_owned()), if is_a_submissions_id(text) { LAUNCHES } else { 2 })?;
            past.jobs.append(&mut past.unreported);
            if let (None, [], [trouble, ..]) = (latest(&known), &past.jobs[..], &past.troubles[..])
                && !known.keys().any(|driver| driver.to_string().starts_with(text))
            {
                return Err(Error::History(trouble.clone()));
            }
            known.extend(
                past.jobs.into_iter().filter_map(|it| Some((whole_id(&it.id)?, (it.name, it.started)))),
            );
        }
        let mut alike =
            Vec::from_iter(known.keys().copied().filter(|driver| driver.to_string().starts_with(text)));
        alike.sort_by(|a, b| known[b].1.total_cmp(&known[a].1));
        match (latest(&known), alike.first().copied().or(whole_id(text)), alike.get(1)) {
            (Some(driver), ..) | (None, Some(driver), None) => Ok(vec![JobId::of_driver(driver)]),
            (None, Some(_), Some(_)) if is_a_submissions_id(text) => {
                Ok(alike.into_iter().map(JobId::of_driver).collect())
            }
            (None, Some(_), Some(_)) => Err(Error::SeveralJobs(text.to_owned())),
            (None, None, _) => Err(Error::NoSuchJob(text.to_owned())),
        }
    }

    /// The last `count` jobs that have ended, or only those that have this name or an id that starts so.
    pub fn past(&self, job: Option<String>, count: u32) -> Result<Past, Error> {
        self.ask_ledger(ToLedger::Past { job, count })
    }

    pub(crate) fn ask_ledger<T: DeserializeOwned>(&self, question: ToLedger) -> Result<T, Error> {
        let Cluster { heads, credentials } = &self.cluster;
        let json = self.runtime.block_on(tenure_link::ask_ledger(question, heads, credentials))?;
        serde_json::from_str(&json)
            .map_err(|error| Error::History(format!("cannot read the head's answer: {error}")))
    }

    pub(crate) fn again(&self) -> Result<Self, Error> {
        self.cluster.survey()
    }

    /// Whether the node was asked something, and did not answer.
    pub(crate) fn was_silent(&self, node: NodeId) -> bool {
        self.silent.contains_key(&node)
    }

    pub(crate) fn status(&self) -> Status {
        self.roster.values().cloned().collect::<Vec<_>>().into()
    }

    pub(crate) fn member(&self, node: NodeId) -> Option<&Member> {
        self.roster.get(&node).map(|(member, _)| member)
    }

    /// `None` unless the job is running.
    pub(crate) fn standing(&self, job: JobId) -> Option<&JobStanding> {
        self.roster.get(&job.driver())?.1.standing.as_deref().filter(|_| self.is_alive(job.driver()))
    }

    pub(crate) fn profile(&self, node: NodeId) -> Option<&Profile> {
        self.member(node)?.profile.as_deref()
    }

    /// The node, as a sentence names it.
    pub(crate) fn place(&self, node: NodeId) -> String {
        let host = self.profile(node).map(|profile| format!(" ({})", profile.hostname));
        format!("node {}{}", words::short(node), host.unwrap_or_default())
    }

    pub(crate) fn is_alive(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.verdict.is_none())
    }

    pub(crate) fn living(&self) -> impl Iterator<Item = NodeId> {
        self.roster.keys().copied().filter(|&node| self.is_alive(node))
    }

    /// Those that have lately ended too.
    pub(crate) fn drivers(&self) -> impl Iterator<Item = (JobId, &Profile)> {
        let profiles =
            self.roster.keys().filter_map(|&node| Some((JobId::of_driver(node), self.profile(node)?)));
        profiles.filter(|(_, profile)| profile.has_driver)
    }

    pub(crate) fn program(&self, job: JobId) -> Option<String> {
        Some(self.profile(job.driver())?.program.clone())
    }

    pub(crate) fn interview_all<T>(
        &mut self,
        questions: impl AsyncFn(&mut Witness) -> Result<T, DialError>,
    ) -> BTreeMap<NodeId, T> {
        self.interview(self.living().collect(), questions)
    }

    /// Puts the same questions to each of these nodes that lives, and returns what those that answered said.
    pub(crate) fn interview<T>(
        &mut self,
        nodes: BTreeSet<NodeId>,
        questions: impl AsyncFn(&mut Witness) -> Result<T, DialError>,
    ) -> BTreeMap<NodeId, T> {
        let Cluster { heads, credentials } = &self.cluster;
        let hear = async |peer: Peer| {
            let opening = timeout(PATIENCE, Interview::open(peer, heads, credentials));
            let interview = opening.await.map_err(|_| DialError::Silent)??;
            questions(&mut Witness { id: peer.incarnation.node, interview }).await
        };
        let nodes = nodes.into_iter().filter(|node| self.is_alive(*node) && !self.silent.contains_key(node));
        let hearings = stream::iter(nodes).map(async |node| (node, hear(self.roster[&node].0.peer).await));
        let heard: Vec<_> = self.runtime.block_on(hearings.buffer_unordered(AT_ONCE).collect());
        let answered = heard.into_iter().filter_map(|(node, answer)| {
            answer.map(|answer| (node, answer)).map_err(|error| self.silent.insert(node, error)).ok()
        });
        answered.collect()
    }

    pub(crate) fn unanswered(&self) -> Unanswered {
        let silence = |(node, error): (&NodeId, &DialError)| Silence {
            node: node.to_string(),
            why: if let DialError::Refused = error {
                "it has just stopped".into()
            } else {
                error.to_string()
            },
        };
        Unanswered(self.silent.iter().map(silence).collect())
    }
}

impl Witness {
    pub async fn inquire<T: TryFrom<Report>>(&mut self, inquiry: Inquiry) -> Result<T, DialError> {
        self.inquire_within(PATIENCE, inquiry).await
    }

    pub async fn inquire_within<T: TryFrom<Report>>(
        &mut self,
        patience: Duration,
        inquiry: Inquiry,
    ) -> Result<T, DialError> {
        let report =
            timeout(patience, self.interview.ask(&inquiry)).await.map_err(|_| DialError::Silent)??;
        report.try_into().map_err(|_| io::Error::other("it answered another question").into())
    }

    pub async fn ask<T: TryFrom<Report>>(&mut self, question: Question) -> Result<T, DialError> {
        self.inquire(Inquiry::Tables(question)).await
    }

    pub async fn ask_pages<T>(
        &mut self,
        question: impl Fn(Cursor) -> Question,
        mut each: impl FnMut(T),
    ) -> Result<(), DialError>
    where
        Page<T>: TryFrom<Report>,
    {
        let mut next = Some(Cursor::default());
        while let Some(from) = next {
            let page: Page<T> = self.ask(question(from)).await?;
            page.items.into_iter().for_each(&mut each);
            next = page.next;
        }
        Ok(())
    }
}

/// Each warning starts a new line.
impl fmt::Display for Unanswered {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|Silence { node, why }| write!(f, "\nNode {node} is left out: {why}."))
    }
}

/// The id of each of that job's drivers starts with it.
pub(crate) fn is_a_submissions_id(text: &str) -> bool {
    text.len() == 10 && text.bytes().all(|it| it.is_ascii_hexdigit())
}
