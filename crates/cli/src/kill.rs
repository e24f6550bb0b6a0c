//! `tenure kill`.

use std::{env, path};

use anyhow::Result;
use tenure_link::Credentials;

use crate::arguments::Kill;

pub(crate) fn run(Kill { job, run, target }: Kill, credentials: Credentials) -> Result<()> {
    let absolute = |it: String| {
        if it.contains("://") { Ok(it) } else { path::absolute(it).map(|it| it.display().to_string()) }
    };
    let run = run.map(absolute).transpose()?;
    let job = target.cluster(credentials)?.survey()?.kill(&job, run.as_deref(), &this_user())?;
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
