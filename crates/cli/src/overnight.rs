//! The commands for unattended jobs. They deal in folders, buckets and scripts, so Python carries them out.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Once;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;
use tenure_insight::{Cluster, Error};
use tenure_link::{Credentials, DialError};

use crate::arguments::Target;

const HEAD_PATIENCE: Duration = Duration::from_secs(300);

#[derive(Debug, Subcommand)]
pub(crate) enum Overnight {
    /// Run a script on the cluster, and again if its driver dies, and print the job's id
    Submit {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        options: Submit,
    },
    /// Wait for a submitted job, and exit with its status
    Wait {
        /// Its id, or its name for the latest that has it
        job: String,
        /// The --run that it was submitted with, in case no node remembers the job
        #[arg(long, value_name = "ADDRESS")]
        run: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// List the runs that jobs have saved checkpoints in, or delete those that have no driver
    Runs {
        #[command(flatten)]
        options: Runs,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(Debug, Args, Serialize)]
#[group(skip)]
pub(crate) struct Submit {
    /// What to call the job [default: TENURE_JOB_NAME, or the script's name]
    #[arg(long)]
    name: Option<String>,
    /// How often to start the script again after its driver or that machine has died
    #[arg(long, value_name = "K", default_value_t = 10)]
    restarts: u32,
    /// The shared folder or s3://bucket/prefix of its run [default: one under the head's --history]
    #[arg(long, value_name = "ADDRESS")]
    run: Option<String>,
    /// The script, which is sent with its folder, and then its arguments
    #[arg(value_name = "SCRIPT [ARGS]", required = true, trailing_var_arg = true)]
    script: Vec<String>,
}

#[derive(Debug, Args, Serialize)]
#[group(skip)]
pub(crate) struct Runs {
    /// A run, or a folder or s3://bucket/prefix with runs up to three levels below it [default: the history's]
    #[arg(value_name = "RUNS")]
    place: Option<String>,
    /// Delete the runs that have no live driver, with their checkpoints
    #[arg(long)]
    prune: bool,
    /// Prune only those that have been idle for this long
    #[arg(long, value_name = "DAYS", default_value_t = 0, requires = "prune")]
    older_than: u32,
    /// Open the runs again that were closed with their checkpoints kept, so that the next launch resumes
    #[arg(long, conflicts_with = "prune", requires = "place")]
    reopen: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(
    command: Overnight,
    credentials: impl FnOnce() -> Result<Credentials>,
    interpreter: &Path,
) -> Result<()> {
    match command {
        Overnight::Submit { target, options } => {
            of_submissions(&target.cluster(credentials()?)?, interpreter, "submit", json!(options))
        }
        Overnight::Wait { job, run, target } => of_submissions(
            &target.cluster(credentials()?)?,
            interpreter,
            "wait",
            json!({"job": job, "run": run}),
        ),
        Overnight::Runs { mut options, target } => {
            if options.place.is_none() {
                let runs = runs_of_history(&target.cluster(credentials()?)?)?;
                options.place = Some(runs.context("the head keeps no history; name a folder or a bucket")?);
            }
            hand_over(interpreter, "tenure._resume.command", &json!(options))
        }
    }
}

/// `tenure logs -f`.
pub(crate) fn follow(cluster: &Cluster, interpreter: &Path, job: &str, run: Option<&str>) -> Result<()> {
    of_submissions(cluster, interpreter, "follow", json!({"job": job, "run": run}))
}

fn of_submissions(
    cluster: &Cluster,
    interpreter: &Path,
    command: &str,
    options: serde_json::Value,
) -> Result<()> {
    if command != "submit" {
        await_head(cluster);
    }
    let (heads, runs) = (cluster.heads.to_string(), runs_of_history(cluster)?);
    hand_over(interpreter, "tenure._submit.command", &json!([command, heads, runs, options]))
}

/// A head that is restarting must not pass for a job that has failed.
fn await_head(cluster: &Cluster) {
    let (deadline, told) = (Instant::now() + HEAD_PATIENCE, Once::new());
    while let Err(Error::Head(error)) = cluster.status()
        && !error.cause.is_about_proof()
        && !matches!(error.cause, DialError::OtherVersions { .. } | DialError::Foreign)
        && Instant::now() < deadline
    {
        told.call_once(|| eprintln!("Waiting up to {} s, since it {error}.", HEAD_PATIENCE.as_secs()));
        thread::sleep(Duration::from_secs(1));
    }
}

fn runs_of_history(cluster: &Cluster) -> Result<Option<String>> {
    Ok(cluster.survey()?.past(None, 0)?.history.map(|address| format!("{address}/runs")))
}

/// Replaces this process with the Python module, so it returns only if that fails.
pub(crate) fn hand_over(interpreter: &Path, module: &str, options: &serde_json::Value) -> Result<()> {
    let input = tenure_link::identity_as_input()?.map_or_else(Stdio::inherit, Stdio::from);
    let error =
        Command::new(interpreter).args(["-P", "-m", module, &options.to_string()]).stdin(input).exec();
    Err(anyhow!("cannot start {}: {error}", interpreter.display()))
}
