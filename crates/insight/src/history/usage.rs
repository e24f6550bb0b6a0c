//! `tenure usage`: what the jobs in the history have used, by account, user or name.
//!
//! A period is a whole number of hours, and `metering` puts each second of a job in one hour.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tenure_core::ToLedger;

use super::metering::Seconds;
use super::record::Record;
use crate::words::{self, table};
use crate::{Error, Survey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Grouping {
    Account,
    User,
    Name,
}

#[derive(Debug, Serialize)]
pub struct Bill {
    by: Grouping,
    /// Times are seconds since 1970. The hour that starts at `until` is not included.
    since: Option<f64>,
    until: Option<f64>,
    rows: BTreeMap<String, Sum>,
    /// Why the sums may be too low.
    pub troubles: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
struct Sum {
    jobs: u64,
    cpu_seconds: f64,
    gpu_seconds: f64,
    /// Those of `jobs` that a release which did not measure CPU seconds has recorded.
    unmetered_jobs: u64,
}

/// A part of the history, small enough for the head to read while a command waits.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Charges {
    pub charges: Vec<Charge>,
    pub troubles: Vec<String>,
    /// What to ask for next. `None` on the last page.
    pub next: Option<String>,
    /// Jobs that ended before this may have been removed.
    pub kept_since: f64,
}

/// One job.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Charge {
    account: String,
    user: String,
    name: String,
    /// What counts at each time. An unmetered job has only the time of its last save.
    seconds: Vec<(f64, Option<Seconds>)>,
}

impl Survey {
    pub fn usage(&self, by: Grouping, since: Option<f64>, until: Option<f64>) -> Result<Bill, Error> {
        let mut bill = Bill { by, since, until, rows: BTreeMap::new(), troubles: Vec::new() };
        let mut after = None;
        loop {
            let page: Result<Charges, String> = self.ask_ledger(ToLedger::Charges { after })?;
            let Charges { charges, troubles, next, kept_since } = page.map_err(Error::History)?;
            charges.into_iter().for_each(|charge| bill.add(charge));
            bill.troubles.extend(troubles);
            after = next;
            if after.is_none() {
                bill.troubles.extend(since.filter(|&since| since < kept_since).map(|_| {
                    format!(
                        "The head removes the jobs that ended before {}. Give a later --since, and give the head \
                         more --history-days for the next time.",
                        words::date(kept_since)
                    )
                }));
                return Ok(bill);
            }
        }
    }
}

impl TryFrom<Record> for Charge {
    type Error = String;

    fn try_from(record: Record) -> Result<Self, String> {
        let seconds = match (record.is_metered(), record.billed.is_empty()) {
            (true, true) => return Err(format!("Job {} is left out: its record lacks `billed`.", record.id)),
            (true, false) => record.billed.by_hour().map(|(hour, used)| (hour as f64, Some(used))).collect(),
            (false, _) => vec![(record.until, None)],
        };
        Ok(Self { account: record.account, user: record.user, name: record.name, seconds })
    }
}

impl Bill {
    /// As RFC 4180 has it, but with plain line ends.
    pub fn csv(&self) -> String {
        let line = |[payer, rest @ ..]: [String; 5]| {
            // A spreadsheet would run a name that starts like a formula.
            let guard = if payer.starts_with(['=', '+', '-', '@']) { "'" } else { "" };
            format!("\"{guard}{}\",{}\n", words::printable(&payer).replace('"', "\"\""), rest.join(","))
        };
        self.headings().join(",") + "\n" + &String::from_iter(self.cells().map(line))
    }

    fn add(&mut self, Charge { account, user, name, mut seconds }: Charge) {
        let period = self.since.unwrap_or(f64::MIN)..self.until.unwrap_or(f64::MAX);
        seconds.retain(|(at, _)| period.contains(at));
        if seconds.is_empty() {
            return;
        }
        let payer = match self.by {
            Grouping::Account => account,
            Grouping::User => user,
            Grouping::Name => name,
        };
        let used = seconds.iter().filter_map(|&(_, used)| used).reduce(Seconds::plus);
        let (sum, Seconds { cpu, gpu }) = (self.rows.entry(payer).or_default(), used.unwrap_or_default());
        sum.jobs += 1;
        sum.cpu_seconds += cpu;
        sum.gpu_seconds += gpu;
        sum.unmetered_jobs += u64::from(used.is_none());
    }

    fn headings(&self) -> [String; 5] {
        [&format!("{:?}", self.by), "jobs", "cpu_seconds", "gpu_seconds", "unmetered_jobs"]
            .map(str::to_lowercase)
    }

    fn cells(&self) -> impl Iterator<Item = [String; 5]> {
        self.rows.iter().map(|(payer, Sum { jobs, cpu_seconds, gpu_seconds, unmetered_jobs })| {
            let [cpu_seconds, gpu_seconds] = [cpu_seconds, gpu_seconds].map(|it| format!("{it:.3}"));
            [payer.clone(), jobs.to_string(), cpu_seconds, gpu_seconds, unmetered_jobs.to_string()]
        })
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.rows.is_empty() {
            return f.write_str("The history has nothing to bill in that time.");
        }
        let headings = self.headings().map(|it| it.to_uppercase().replace('_', " "));
        f.write_str(&table(headings.each_ref().map(String::as_str), self.cells()))
    }
}
