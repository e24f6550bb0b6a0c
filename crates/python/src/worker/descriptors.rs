//! Forwards what is written straight to descriptors 1 and 2, by native code or by a task's subprocesses.
//!
//! Python's own streams do not come this way: they are sent at once, in order with the task's `Done`.

use std::io::{self, ErrorKind, PipeReader, Read};
use std::sync::Arc;
use std::thread;

use rustix::stdio::{dup2_stderr, dup2_stdout};
use tenure_core::Request;

use super::Activity;
use crate::channel::Channel;
use crate::output::Lines;

pub fn forward(channel: &Arc<Channel>, activity: &Arc<Activity>) -> io::Result<()> {
    for to_stderr in [false, true] {
        let (reader, writer) = io::pipe()?;
        let (channel, activity) = (Arc::clone(channel), Arc::clone(activity));
        thread::Builder::new()
            .name("tenure-output".into())
            .spawn(move || pump(reader, to_stderr, &channel, &activity))?;
        if to_stderr { dup2_stderr(writer)? } else { dup2_stdout(writer)? }
    }
    Ok(())
}

fn pump(mut pipe: PipeReader, to_stderr: bool, channel: &Channel, activity: &Activity) {
    let (lines, mut data) = (Lines::default(), [0; 8192]);
    loop {
        let count = match pipe.read(&mut data) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            Ok(0) | Err(_) => return,
            Ok(count) => count,
        };
        if let Some(text) = lines.write(&data[..count], to_stderr) {
            // How the pipe happened to group the lines must not hide that one is a repeat.
            channel.cork();
            for line in text.split_inclusive('\n') {
                channel.post(Request::Print(activity.label(line.to_owned(), to_stderr)));
            }
            channel.flush();
        }
    }
}
