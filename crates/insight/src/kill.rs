//! `tenure kill`: ends a job, through the head.

use tenure_core::{JobId, ToLedger, Verdict};

use crate::{Error, Survey};

/// Fewer digits of an id could be a slip, and still match somebody's job.
const FEWEST_DIGITS: usize = 4;

impl Survey {
    /// Kills the one running job that has this name, or an id that starts so. `by` is shown to its driver.
    pub fn kill(&self, text: &str, by: String) -> Result<JobId, Error> {
        let job = self.find_running_job(text)?;
        let driver = self.member(job.driver()).expect("it was found in the roster").peer.incarnation;
        let is_killed: bool = self.ask_ledger(ToLedger::Kill { driver, by })?;
        is_killed.then_some(job).ok_or_else(|| Error::NoRunningJob(text.to_owned()))
    }

    fn find_running_job(&self, text: &str) -> Result<JobId, Error> {
        let is_running =
            |job: JobId| self.member(job.driver()).is_some_and(|it| it.verdict != Some(Verdict::Gone));
        let has_id = |job: JobId| text.len() >= FEWEST_DIGITS && job.to_string().starts_with(text);
        let called = self.drivers().filter(|(job, profile)| profile.program == text || has_id(*job));
        match called.map(|(job, _)| job).filter(|&job| is_running(job)).collect::<Vec<_>>()[..] {
            [] => Err(Error::NoRunningJob(text.to_owned())),
            [job] => Ok(job),
            ref jobs => {
                Err(Error::SeveralRunningJobs(text.to_owned(), jobs.iter().map(JobId::to_string).collect()))
            }
        }
    }
}
