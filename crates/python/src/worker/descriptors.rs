//! Forwards what is written straight to descriptors 1 and 2, by native code or by a task's subprocesses.
//!
//! Python's own streams do not come this way: they are sent at once, in order with the task's `Done`.

use std::io::{self, ErrorKind, PipeReader, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::stdio::{dup2_stderr, dup2_stdout};
use tenure_core::Request;

use super::{Activity, process};
use crate::channel::Channel;
use crate::output::Lines;

/// A pipe holds this much, so one read takes all that was written before it.
const PIPE_BYTES: usize = 64 << 10;

const AT_ONCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

pub struct Pipes {
    /// Standard output, and standard error.
    readers: [PipeReader; 2],
    /// Locked from a read until its lines are posted, which keeps them in order.
    data: Mutex<Box<[u8]>>,
    lines: Lines,
    channel: Arc<Channel>,
    activity: Arc<Activity>,
}

impl Pipes {
    pub fn open(channel: &Arc<Channel>, activity: &Arc<Activity>) -> io::Result<Arc<Self>> {
        let ((stdout, to_stdout), (stderr, to_stderr)) = (io::pipe()?, io::pipe()?);
        let pipes = Arc::new(Self {
            readers: [stdout, stderr],
            data: Mutex::new(vec![0; PIPE_BYTES].into()),
            lines: Lines::default(),
            channel: Arc::clone(channel),
            activity: Arc::clone(activity),
        });
        for stream in 0..2 {
            let pipes = Arc::clone(&pipes);
            thread::Builder::new().name("tenure-output".into()).spawn(move || pipes.pump(stream))?;
        }
        dup2_stdout(to_stdout)?;
        dup2_stderr(to_stderr)?;
        process::buffer_c_output_by_line();
        Ok(pipes)
    }

    pub fn readers(&self) -> [RawFd; 2] {
        self.readers.each_ref().map(AsRawFd::as_raw_fd)
    }

    /// Sends all that the running task has written, also a last line that it did not end.
    pub fn finish(&self) {
        process::flush_c_output();
        let mut data = self.data.lock();
        let mut both = self.readers.each_ref().map(|reader| PollFd::new(reader, PollFlags::IN));
        let has_more = poll(&mut both, Some(&AT_ONCE)) != Ok(0);
        for stream in 0..2 {
            if has_more {
                self.forward(stream, &mut data);
            }
            self.send(self.lines.finish(stream == 1), stream);
        }
    }

    fn pump(&self, stream: usize) {
        while !self.is_readable(stream, None) || self.forward(stream, &mut self.data.lock()) {}
    }

    /// Returns whether the pipe is still open.
    fn forward(&self, stream: usize, data: &mut [u8]) -> bool {
        if !self.is_readable(stream, Some(&AT_ONCE)) {
            return true;
        }
        match (&self.readers[stream]).read(data) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Ok(0) | Err(_) => return false,
            Ok(count) => {
                super::confinement::end_if(|it| !it.may_write);
                self.send(self.lines.write(&data[..count], stream == 1), stream);
            }
        }
        self.lines.show_progress(stream == 1, || self.activity.printer(stream == 1, &self.channel));
        true
    }

    fn is_readable(&self, stream: usize, timeout: Option<&Timespec>) -> bool {
        poll(&mut [PollFd::new(&self.readers[stream], PollFlags::IN)], timeout) == Ok(1)
    }

    fn send(&self, text: Option<String>, stream: usize) {
        let Some(text) = text else { return };
        // How the pipe happened to group the lines must not hide that one is a repeat.
        self.channel.cork();
        for line in text.split_inclusive('\n') {
            self.channel.post(Request::Print(self.activity.label(line.to_owned(), stream == 1)));
        }
        self.channel.flush();
    }
}
