//! A worker's Python stack, for `tenure stack`.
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

/// It returns at once. `pid` is `None` if the worker is no longer running the task.
pub fn answer(pid: Option<u32>, interpreter: PathBuf, inquirer: Inquirer) {
    let Some(pid) = pid else { return inquirer.tell(Report::Stack(Err("the task has just ended".into()))) };
    let work = move || {
        let first = dump(pid, &interpreter);
        inquirer
            .tell(Report::Stack((1..TRIES).fold(first, |last, _| last.or_else(|_| dump(pid, &interpreter)))));
    };
    // With no thread to be had the inquirer is dropped, and reports this node as not answering.
    let _ = thread::Builder::new().name("tenure-stack".into()).spawn(work);
}

fn dump(pid: u32, interpreter: &Path) -> Result<String, String> {
    let program =
        Some(interpreter.with_file_name("py-spy")).filter(|it| it.exists()).unwrap_or("py-spy".into());
    let arguments = ["dump", "--nonblocking", "--full-filenames", "--pid", &pid.to_string()];
    match Command::new(program).args(arguments).stdin(Stdio::null()).output() {
        Ok(done) if done.status.success() => Ok(String::from_utf8_lossy(&done.stdout).into_owned()),
        Ok(done) => Err(format!("py-spy failed: {}", String::from_utf8_lossy(&done.stderr).trim())),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err("py-spy is not installed there; run `pip install py-spy` in the node's environment".into())
        }
        Err(error) => Err(format!("cannot start py-spy: {error}")),
    }
}
