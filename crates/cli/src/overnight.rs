//! The commands for unattended jobs. They read and write folders and buckets, so Python carries them out.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, anyhow};
use clap::{Args, Subcommand};
use serde::Serialize;

#[derive(Debug, Subcommand)]
pub(crate) enum Overnight {
    /// List the runs that jobs have saved checkpoints in, or delete those that have no driver
    Runs(Runs),
}

#[derive(Debug, Args, Serialize)]
pub(crate) struct Runs {
    /// A run, or a folder or s3://bucket/prefix with runs up to three levels below it
    address: String,
    /// Delete the runs that have no live driver, with their checkpoints
    #[arg(long)]
    prune: bool,
    /// Prune only those that have been idle for this long
    #[arg(long, value_name = "DAYS", default_value_t = 0, requires = "prune")]
    older_than: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(command: Overnight, interpreter: &Path) -> Result<()> {
    match command {
        Overnight::Runs(options) => hand_over(interpreter, "tenure._resume.command", &options),
    }
}

/// Replaces this process with the Python module, so it returns only if that fails.
fn hand_over(interpreter: &Path, module: &str, options: &impl Serialize) -> Result<()> {
    let error = Command::new(interpreter).args(["-P", "-m", module, &serde_json::to_string(options)?]).exec();
    Err(anyhow!("cannot start {}: {error}", interpreter.display()))
}
