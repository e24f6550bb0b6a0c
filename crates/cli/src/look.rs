//! The commands that look at a cluster, and change nothing.

use std::fmt::Display;
use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use tenure_core::{JobId, TaskQuery};
use tenure_insight::{ALL_TASK_LISTS, Cluster, Dashboard, Survey, previewer_in};
use tenure_link::Credentials;

use crate::arguments::{Asking, Look, OfJob, Target};
use crate::{local, overnight};

pub(crate) fn run(look: Look, credentials: Credentials, interpreter: &Path) -> Result<()> {
    match look {
        Look::Status(Asking { target, json }) => show(&target.observed(credentials)?.status()?, json),
        Look::Jobs { asking: Asking { target, json }, past, job, count } => {
            let mut survey = target.observed(credentials)?.survey()?;
            if past { show(&survey.past(job, count)?, json) } else { show(&survey.jobs()?, json) }
        }
        Look::Usage { asking: Asking { target, json }, since, until, by, csv } => {
            ensure!(
                since.zip(until).is_none_or(|(since, until)| since < until),
                "--until must be after --since"
            );
            let bill = target.cluster(credentials)?.survey()?.usage(by, since, until)?;
            if csv {
                write!(io::stdout(), "{}", bill.csv())?
            } else {
                show(&bill, json)?
            }
            ensure!(bill.troubles.is_empty(), "these sums may be too low.\n{}", bill.troubles.join("\n"));
            Ok(())
        }
        Look::Tasks { asking: Asking { target, json }, lists, job, task, count } => {
            let (mut survey, job) = survey_of(target, job, credentials)?;
            let query = TaskQuery { job, task: task.as_deref().map(Into::into), count, with_arguments: true };
            let tasks = survey.tasks(if lists.is_empty() { &ALL_TASK_LISTS } else { &lists }, &query);
            show(&tasks.with_arguments(previewer_in(interpreter)), json)
        }
        Look::Stack { asking: Asking { target, json }, job, task } => {
            let (mut survey, job) = survey_of(target, job, credentials)?;
            show(&survey.stack(job, &task)?, json)
        }
        Look::Profile { asking: Asking { target, json }, job, seconds, output } => {
            let (mut survey, job) = survey_of(target, OfJob { job }, credentials)?;
            let profile = survey.sample(job, seconds)?;
            show(&profile, json)?;
            fs::write(&output, profile.flame_graph())
                .with_context(|| format!("cannot write {}", output.display()))?;
            eprintln!("The flame graph is in {}.", output.display());
            Ok(())
        }
        Look::Memory { asking: Asking { target, json }, job } => {
            let (mut survey, job) = survey_of(target, job, credentials)?;
            show(&survey.memory(job), json)
        }
        Look::Explain { asking: Asking { target, json }, handle } => show(
            &target
                .observed(credentials)?
                .survey()?
                .explain(handle)
                .with_arguments(previewer_in(interpreter)),
            json,
        ),
        Look::Logs { asking: Asking { target, .. }, follow: Some(job), run, .. } => {
            overnight::follow(&target.observed(credentials)?, interpreter, &job, run.as_deref())
        }
        Look::Logs { asking: Asking { target, json }, job, task, lines, follow: None, .. } => {
            show(&target.observed(credentials)?.survey()?.logs(job.job.as_deref(), task, lines)?, json)
        }
        Look::Timeline { asking: Asking { target, .. }, job } => {
            let (mut survey, job) = survey_of(target, job, credentials)?;
            show_json(&survey.timeline(job))
        }
        Look::Dashboard { asking: Asking { target, json }, serve } => {
            dashboard(target.observed(credentials)?, serve, json)
        }
    }
}

impl Target {
    pub(crate) fn cluster(self, credentials: Credentials) -> Result<Cluster> {
        Ok(Cluster { heads: local::or_this_machine(self.address)?, credentials })
    }

    /// A cluster that ends with its driver is no place for a submitted job, so only these commands find one.
    fn observed(self, credentials: Credentials) -> Result<Cluster> {
        Ok(Cluster { heads: local::or_any_here(self.address)?, credentials })
    }
}

fn survey_of(
    target: Target,
    OfJob { job }: OfJob,
    credentials: Credentials,
) -> Result<(Survey, Option<JobId>)> {
    let survey = target.observed(credentials)?.survey()?;
    let job = job.map(|job| survey.find_job(&job)).transpose()?;
    Ok((survey, job))
}

#[derive(Serialize)]
struct Addresses {
    urls: Vec<String>,
    key: String,
}

impl Display for Addresses {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.urls.join("\n"))
    }
}

fn dashboard(cluster: Cluster, port: Option<u16>, json: bool) -> Result<()> {
    let credentials = &cluster.credentials;
    // A wrong address or secret is better found out here than in a browser.
    cluster.survey()?;
    let announce = |urls| show(&Addresses { urls, key: credentials.viewing_key().reveal().to_owned() }, json);
    let port = match (port, Dashboard::urls_of_heads(&cluster)) {
        (Some(port), _) => port,
        (None, Some(urls)) => return announce(urls),
        (None, None) if json => return announce(Vec::new()),
        (None, None) => {
            eprintln!(
                "A head is on another machine or has a certificate, so this command serves the dashboard until you stop it."
            );
            0
        }
    };
    let Err(error) = Dashboard::new(cluster.clone()).serve_at(port, |address| {
        // It is still of use when nobody reads its output.
        let _ = announce(vec![Dashboard::url(address, credentials)]);
    });
    Err(anyhow!("cannot serve on port {port}: {error}; choose another"))
}

fn show(answer: &(impl Serialize + Display), json: bool) -> Result<()> {
    if json {
        return show_json(answer);
    }
    // Any part of an answer may be a user's text, which must not act on the terminal.
    let text = answer.to_string().replace(|it: char| it.is_control() && !"\n\t".contains(it), " ");
    Ok(writeln!(io::stdout(), "{text}")?)
}

fn show_json(answer: &impl Serialize) -> Result<()> {
    let mut out = BufWriter::new(io::stdout());
    serde_json::to_writer(&mut out, answer).map_err(io::Error::from)?;
    writeln!(out)?;
    Ok(out.flush()?)
}
