//! Runs a pool's two commands. An error completes a sentence that starts with the command's name.

use std::io::{self, Seek};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process_group};
use tenure_link::Heads;

use super::pools::Pool;

const PATIENCE: Duration = Duration::from_secs(120);
const POLL_EVERY: Duration = Duration::from_millis(20);
const QUOTED_CHARS: usize = 80;

pub(super) fn count(pool: &Pool, heads: &Heads) -> Result<u64, String> {
    // A pipe would stay open for as long as any process that the command leaves.
    let mut output = tempfile::tempfile().map_err(cannot_run)?;
    finish(shell(&pool.count, pool, heads).stdout(output.try_clone().map_err(cannot_run)?))?;
    let text = output.rewind().and_then(|()| io::read_to_string(output)).map_err(cannot_run)?;
    let start = || String::from_iter(text.chars().take(QUOTED_CHARS));
    text.trim()
        .parse::<u32>()
        .map(u64::from)
        .map_err(|_| format!("must print one whole number, and printed {:?}", start()))
}

pub(super) fn start(pool: &Pool, machines: u64, heads: &Heads) -> Result<(), String> {
    finish(shell(&pool.start, pool, heads).env("TENURE_MACHINES", machines.to_string()))
}

/// Without `pipefail`, `squeue | wc -l` would print 0 whenever `squeue` failed, and the whole pool would be started again.
fn shell(script: &str, pool: &Pool, heads: &Heads) -> Command {
    let mut command = Command::new("bash");
    command.args(["-e", "-o", "pipefail", "-c", script]).stdin(Stdio::null()).process_group(0);
    command.env("TENURE_POOL", &pool.name).env("TENURE_ADDRESS", heads.to_string());
    command
}

fn finish(command: &mut Command) -> Result<(), String> {
    let (mut process, began) = (command.spawn().map_err(cannot_run)?, Instant::now());
    while began.elapsed() < PATIENCE {
        match process.try_wait().map_err(cannot_run)? {
            Some(status) if status.success() => return Ok(()),
            Some(status) => return Err(format!("has failed ({status})")),
            None => thread::sleep(POLL_EVERY),
        }
    }
    let _ = kill_process_group(Pid::from_child(&process), Signal::KILL);
    let _ = process.wait();
    Err(format!("was killed after {PATIENCE:?}"))
}

fn cannot_run(error: io::Error) -> String {
    format!("cannot be run: {error}")
}
