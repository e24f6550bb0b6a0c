//! A worker's Python stack, for `tenure stack` and `tenure profile`.
//!
//! py-spy reads it from outside. So it works on a task that is stuck in native code with the GIL, and interrupts no system call.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

use tenure_core::Report;
use tenure_link::Inquirer;

/// The worker is not paused, so a read fails if the stack changes under it.
const TRIES: usize = 3;

/// Each takes a py-spy of its own, whose CPU time the tasks would miss.
const SAMPLED_WORKERS: usize = 4;
const LONGEST_SAMPLING_S: u32 = 60;

/// It returns at once. `pid` is `None` if the worker is no longer running the task.
pub fn answer(pid: Option<u32>, interpreter: PathBuf, inquirer: Inquirer) {
    let Some(pid) = pid else { return inquirer.tell(Report::Stack(Err("the task has just ended".into()))) };
    in_background(inquirer, move || {
        let dump = || py_spy(&interpreter, &["dump", "--full-filenames"], pid);
        (1..TRIES).fold(dump(), |last, _| last.or_else(|_| dump()))
    });
}

/// It returns at once. The answer has a line for each stack: its frames, with `;` between them, and how often it was seen.
pub fn sample(mut pids: Vec<u32>, seconds: u32, interpreter: PathBuf, inquirer: Inquirer) {
    pids.truncate(SAMPLED_WORKERS);
    let seconds = seconds.min(LONGEST_SAMPLING_S).to_string();
    in_background(inquirer, move || {
        let flags =
            ["record", "--idle", "--function", "-r", "50", "-f", "raw", "-o", "/dev/stdout", "-d", &seconds];
        let (flags, interpreter) = (&flags, &interpreter);
        let records: Vec<_> = thread::scope(|scope| {
            let start =
                |&pid| thread::Builder::new().spawn_scoped(scope, move || py_spy(interpreter, flags, pid));
            let started: Vec<_> = pids.iter().flat_map(start).collect();
            started.into_iter().flat_map(|it| it.join()).collect()
        });
        // A worker may end before py-spy has found it.
        if records.iter().any(Result::is_ok) {
            Ok(records.into_iter().flatten().collect())
        } else {
            records.into_iter().collect()
        }
    });
}

fn in_background(inquirer: Inquirer, work: impl FnOnce() -> Result<String, String> + Send + 'static) {
    // With no thread to be had the inquirer is dropped, and reports this node as not answering.
    let _ = thread::Builder::new()
        .name("tenure-stack".into())
        .spawn(move || inquirer.tell(Report::Stack(work())));
}

fn py_spy(interpreter: &Path, arguments: &[&str], pid: u32) -> Result<String, String> {
    let program =
        Some(interpreter.with_file_name("py-spy")).filter(|it| it.exists()).unwrap_or("py-spy".into());
    let target = ["--nonblocking", "--pid", &pid.to_string()];
    match Command::new(program).args(arguments).args(target).stdin(Stdio::null()).output() {
        Ok(done) if done.status.success() => Ok(String::from_utf8_lossy(&done.stdout).into_owned()),
        Ok(done) => Err(format!("py-spy failed: {}", String::from_utf8_lossy(&done.stderr).trim())),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err("py-spy is not installed there; run `pip install py-spy` in the node's environment".into())
        }
        Err(error) => Err(format!("cannot start py-spy: {error}")),
    }
}
