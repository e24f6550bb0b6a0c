//! `tenure kill`.

use std::env;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tenure_insight::Error;
use tenure_link::Credentials;

use crate::arguments::Kill;

const AGENTS_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) fn run(Kill { job, target }: Kill, credentials: Credentials) -> Result<()> {
    let mut survey = target.cluster(credentials)?.survey()?;
    let (job, had_driver) = match survey.kill(&job, this_user()) {
        Err(Error::NoRunningJob(_)) => (job, false),
        killed => (killed?.to_string(), true),
    };
    // A submitted job must not be started again, and may be between two drivers.
    let request = json!(["kill", {"job": job, "by": this_user()}]).to_string();
    let answers = survey.ask_agents(None, &[request], AGENTS_PATIENCE);
    let is_killed = |answer: &String| serde_json::from_str::<Value>(answer).is_ok_and(|it| it["Ok"] == true);
    ensure!(had_driver || answers.values().any(is_killed), Error::NoRunningJob(job));
    eprintln!("Job {job} has been killed.");
    Ok(())
}

/// As `user@host`. Like a job's user, it is only what this process reports.
fn this_user() -> String {
    let login = ["TENURE_USER", "LOGNAME", "USER"]
        .into_iter()
        .filter_map(|name| env::var(name).ok())
        .find(|it| !it.is_empty());
    let user = login.unwrap_or_else(|| format!("uid {}", rustix::process::getuid().as_raw()));
    format!("{user}@{}", rustix::system::uname().nodename().to_string_lossy())
}
