//! What is known of one job. It is a stored format, which `docs/history.md` describes.
//!
//! Every later release must open it. So a field may be added, with a default, and none may be removed or given another meaning.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tenure_core::{FunctionCounts, JobDescription, JobId, Progress};

use super::metering::{Metering, Seconds};
use crate::words;

const FORMAT: u32 = 4;
const FIRST_METERED_FORMAT: u32 = 3;
/// Tasks of any more names count as `OTHER_TASKS`.
pub(super) const FUNCTIONS: usize = 256;

pub(super) type Functions = BTreeMap<String, Totals>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub format: u32,
    pub id: String,
    pub name: String,
    pub user: String,
    pub account: String,
    pub hostname: String,
    pub pid: u32,
    /// Times are seconds since 1970.
    pub started: f64,
    /// When it ended. For a job that is running or lost, when it was last known to be running.
    pub until: f64,
    pub state: State,
    /// The error of a job that has failed, who killed one, or how one was lost.
    pub reason: Option<String>,
    pub functions: BTreeMap<String, Totals>,
    /// It is empty in earlier formats, and until the record has been saved.
    #[serde(default, skip_serializing_if = "Metering::is_empty")]
    pub billed: Metering,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum State {
    Running,
    /// Its driver was declared dead for its silence, and may yet come back.
    Silent,
    Succeeded,
    Failed,
    Killed,
    /// Its driver has ended without telling the head how.
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub submitted: u64,
    pub succeeded: u64,
    pub failed: u64,
    pub rebuilt: u64,
    pub runs: u64,
    pub busy_seconds: f64,
    /// These two are `None` in earlier formats, which did not measure them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_seconds: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gpu_seconds: Option<f64>,
}

impl Record {
    /// It has no tasks yet.
    pub fn new(job: JobId, description: JobDescription, state: State) -> Self {
        let JobDescription { name, user, account, hostname, pid, started } = description;
        let (id, started, until) = (job.to_string(), words::seconds(started), words::now());
        let (reason, functions, billed) = Default::default();
        Self {
            format: FORMAT,
            id,
            name,
            user,
            account,
            hostname,
            pid,
            started,
            until,
            state,
            reason,
            functions,
            billed,
        }
    }

    /// An error says why it cannot be read.
    pub fn parse(text: &str) -> Result<Self, String> {
        let damaged = |error| format!("it is damaged ({error})");
        let value: serde_json::Value = serde_json::from_str(text).map_err(damaged)?;
        match value["format"].as_u64() {
            Some(format) if format > FORMAT.into() => {
                Err(format!("it has format {format}, which needs a later release"))
            }
            _ => serde_json::from_value(value).map_err(damaged),
        }
    }

    pub fn is_metered(&self) -> bool {
        self.format >= FIRST_METERED_FORMAT
    }

    /// Call it just before a save.
    pub fn bill(&mut self) {
        if self.is_metered() {
            self.billed.count(self.totals().billable(), words::now());
        }
    }

    /// Joins what two heads have recorded of one job. This is the one that the history has, so its account stands.
    pub fn joined_with(mut self, other: Self) -> Self {
        let is_later = match (self.state.is_final(), other.state.is_final()) {
            (false, is_final) => is_final || other.until > self.until,
            // A head that hears of an end only from the nodes takes that time for it.
            (true, is_final) => is_final && other.state == self.state && other.until < self.until,
        };
        if is_later {
            (self.state, self.reason, self.until) = (other.state, other.reason, other.until);
        }
        raise(&mut self.functions, other.functions);
        self.billed.merge(other.billed);
        Self { format: self.format.max(other.format), ..self }
    }

    pub fn totals(&self) -> Totals {
        sum(&self.functions)
    }

    pub fn seconds(&self) -> f64 {
        (self.until - self.started).max(0.0)
    }

    /// Whether `text` is its name or the start of its id.
    pub fn is_called(&self, text: &str) -> bool {
        self.name == text || self.id.starts_with(text)
    }
}

/// Joins two tables of one job's counts, each of which may lack some of the other's.
pub(super) fn raise(functions: &mut Functions, other: Functions) {
    // A table that is full may have a name's tasks among its `OTHER_TASKS`, and they must not count twice.
    let may_hide = |full: &Functions, other: &Functions| {
        full.len() >= FUNCTIONS && other.keys().any(|name| !full.contains_key(name))
    };
    if !may_hide(functions, &other) && !may_hide(&other, functions) {
        for (name, totals) in other {
            let kept = functions.entry(name).or_default();
            *kept = kept.at_least(totals);
        }
    } else if sum(&other).busy_seconds > sum(functions).busy_seconds + 1e-6 {
        *functions = other;
    }
}

fn sum(functions: &Functions) -> Totals {
    functions.values().fold(Totals::default(), |sum, each| sum.plus(*each))
}

impl State {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Running | Self::Silent)
    }

    /// Whether its driver or a person has said how it ended. Any other state is only what a head has inferred.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Succeeded | Self::Failed | Self::Killed)
    }

    pub fn word(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    /// A sentence for a job that did not succeed. Of an error it has the first line, which names the exception.
    pub fn explain(self, id: &str, reason: &str) -> String {
        let reason = words::printable(reason.lines().next().unwrap_or_default());
        match self {
            Self::Killed => format!("Job {id} was killed by {reason}."),
            Self::Failed => format!("Job {id} failed: {reason}"),
            _ => format!("Job {id} is {}: {reason}", self.word()),
        }
    }
}

impl Totals {
    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add, |a, b| a + b)
    }

    pub fn minus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub, |a, b| a - b)
    }

    pub fn at_least(self, other: Self) -> Self {
        self.combine(other, u64::max, f64::max)
    }

    pub fn billable(self) -> Seconds {
        Seconds { cpu: self.cpu_seconds.unwrap_or(0.0), gpu: self.gpu_seconds.unwrap_or(0.0) }
    }

    pub fn progress(self) -> Progress {
        let Self { submitted, succeeded, failed, rebuilt, .. } = self;
        Progress { submitted, succeeded, failed, rebuilt }
    }

    fn combine(self, other: Self, by: fn(u64, u64) -> u64, seconds_by: fn(f64, f64) -> f64) -> Self {
        let if_measured =
            |a: Option<f64>, b: Option<f64>| a.or(b).map(|_| seconds_by(a.unwrap_or(0.0), b.unwrap_or(0.0)));
        Self {
            submitted: by(self.submitted, other.submitted),
            succeeded: by(self.succeeded, other.succeeded),
            failed: by(self.failed, other.failed),
            rebuilt: by(self.rebuilt, other.rebuilt),
            runs: by(self.runs, other.runs),
            busy_seconds: seconds_by(self.busy_seconds, other.busy_seconds),
            cpu_seconds: if_measured(self.cpu_seconds, other.cpu_seconds),
            gpu_seconds: if_measured(self.gpu_seconds, other.gpu_seconds),
        }
    }
}

impl From<FunctionCounts> for Totals {
    fn from(FunctionCounts { progress, effort }: FunctionCounts) -> Self {
        let Progress { submitted, succeeded, failed, rebuilt } = progress;
        Self {
            submitted,
            succeeded,
            failed,
            rebuilt,
            runs: effort.runs,
            busy_seconds: effort.busy_us as f64 / 1e6,
            cpu_seconds: Some(effort.cpu_us as f64 / 1e6),
            gpu_seconds: Some(effort.gpu_us as f64 / 1e6),
        }
    }
}
