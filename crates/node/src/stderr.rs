//! A standard error that never makes its writer wait.
//!
//! A pipe that nobody reads blocks its writer for ever, so only a thread of its own writes there. What does not
//! fit in its queue, or cannot be written, is dropped and counted, and the count is written once it can be.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

const QUEUE_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be written.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Each write is queued or dropped whole. Dropping this ends its thread, once the queue is written.
pub struct QueuedStderr(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    texts: VecDeque<Vec<u8>>,
    /// Of those, and of the one that is being written.
    bytes: usize,
    dropped_lines: usize,
    is_closed: bool,
}

impl QueuedStderr {
    pub fn start() -> io::Result<Self> {
        Self::writing_to(io::stderr())
    }

    fn writing_to(destination: impl AsFd + Send + 'static) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let queued = Self(Arc::clone(&shared));
        thread::Builder::new()
            .name("tenure-stderr".into())
            .spawn(move || shared.serve(destination.as_fd()))?;
        Ok(queued)
    }

    /// Waits until all that is queued has been written, but only briefly.
    pub fn drain(&self) {
        self.0.changed.wait_while_for(&mut self.0.queue.lock(), |queue| queue.bytes > 0, DRAIN_TIMEOUT);
    }

    /// Copies from a child's pipe until it ends, so that the child never waits for this process's stderr either.
    pub(crate) fn copy_from(self, mut pipe: impl Read + Send + 'static) -> io::Result<()> {
        thread::Builder::new().name("tenure-stderr".into()).spawn(move || io::copy(&mut pipe, &mut &self))?;
        Ok(())
    }
}

impl Write for &QueuedStderr {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        let mut queue = self.0.queue.lock();
        if queue.bytes < QUEUE_BYTES {
            queue.bytes += text.len();
            queue.texts.push_back(text.to_vec());
            self.0.changed.notify_all();
        } else {
            queue.dropped_lines += count_lines(text);
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for QueuedStderr {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.changed.notify_all();
    }
}

impl Shared {
    fn serve(&self, destination: BorrowedFd) {
        while let Some(text) = self.next() {
            let mut dropped = 0;
            if write_all(destination, &text).is_err() {
                dropped = count_lines(&text);
            } else if let lines @ 1.. = self.take_dropped_if_caught_up() {
                let notice =
                    format!("tenure: dropped {lines} lines of this log, which could not be written\n");
                dropped = write_all(destination, notice.as_bytes()).map_or(lines, |()| 0);
            }
            let mut queue = self.queue.lock();
            queue.bytes -= text.len();
            queue.dropped_lines += dropped;
            self.changed.notify_all();
        }
    }

    fn next(&self) -> Option<Vec<u8>> {
        let mut queue = self.queue.lock();
        self.changed.wait_while(&mut queue, |queue| queue.texts.is_empty() && !queue.is_closed);
        queue.texts.pop_front()
    }

    fn take_dropped_if_caught_up(&self) -> usize {
        let mut queue = self.queue.lock();
        if queue.texts.is_empty() { mem::take(&mut queue.dropped_lines) } else { 0 }
    }
}

/// It does not use `io::Stderr`, whose lock a blocked write would keep from every other thread.
fn write_all(destination: BorrowedFd, mut text: &[u8]) -> io::Result<()> {
    while !text.is_empty() {
        match rustix::io::write(destination, text) {
            Ok(count) => text = &text[count..],
            // Whoever shares the pipe may have made it non-blocking.
            Err(Errno::INTR | Errno::AGAIN) => {
                let _ = poll(&mut [PollFd::new(&destination, PollFlags::OUT)], None);
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn count_lines(text: &[u8]) -> usize {
    text.iter().filter(|&&byte| byte == b'\n').count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_is_written_or_counted_though_the_reader_is_late() {
        let (reader, writer) = io::pipe().unwrap();
        let log = QueuedStderr::writing_to(writer).unwrap();
        let line = format!("{:99}\n", "");
        (0..100_000).for_each(|_| (&log).write_all(line.as_bytes()).unwrap());
        assert!(log.0.queue.lock().bytes < QUEUE_BYTES + line.len());
        drop(log);

        let text = io::read_to_string(reader).unwrap();
        let (counts, written): (Vec<_>, Vec<_>) = text.lines().partition(|line| line.starts_with("tenure:"));
        let dropped: usize =
            counts.iter().map(|count| count.split(' ').nth(2).unwrap().parse::<usize>().unwrap()).sum();
        assert!(dropped > 0);
        assert_eq!(written.len() + dropped, 100_000);
    }
}
