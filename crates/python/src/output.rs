//! What tasks print, gathered into lines in the worker.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A line longer than this is sent in parts.
const MAX_LINE_BYTES: usize = 64 * 1024;
/// An unfinished line, such as a progress bar, is shown this long after it has changed.
const PROGRESS_AFTER: Duration = Duration::from_secs(1);

/// The unfinished lines of a worker's two streams.
#[derive(Default)]
pub struct Lines(Arc<Mutex<[Unfinished; 2]>>);

#[derive(Default)]
struct Unfinished {
    bytes: Vec<u8>,
    /// When it first changed, since it was last shown.
    changed: Option<Instant>,
    has_timer: bool,
}

impl Lines {
    /// Adds to a stream, and returns the lines that this finishes.
    pub fn write(&self, data: &[u8], to_stderr: bool) -> Option<String> {
        let Unfinished { bytes: unfinished, changed, .. } = &mut self.0.lock()[usize::from(to_stderr)];
        unfinished.extend_from_slice(data);
        if data.contains(&b'\n') {
            *changed = None;
        }
        if data.last().is_some_and(|&last| last != b'\n') {
            changed.get_or_insert_with(Instant::now);
        }
        let end = match data.iter().rposition(|&byte| byte == b'\n') {
            Some(newline) => unfinished.len() - data.len() + newline + 1,
            None if unfinished.len() > MAX_LINE_BYTES => unfinished.len(),
            None => return None,
        };
        Some(String::from_utf8_lossy(unfinished.drain(..end).as_slice()).into_owned())
    }

    /// Call it after `write`. If the line is still unfinished a while later, the function that `show` makes is given it.
    ///
    /// The thread lasts only while there is something to show, since a worker whose threads keep waking is never judged hung.
    pub fn show_progress<Show: Fn(String) + Send + 'static>(
        &self,
        to_stderr: bool,
        show: impl FnOnce() -> Show,
    ) {
        let stream = usize::from(to_stderr);
        let line = &mut self.0.lock()[stream];
        if line.changed.is_some() && !line.has_timer {
            let (lines, show) = (Arc::clone(&self.0), show());
            let time = move || loop {
                let next = lines.lock()[stream].next_step();
                match next {
                    Step::Wait(span) => thread::sleep(span),
                    Step::Show(text) => show(text),
                    Step::End => return,
                }
            };
            line.has_timer = thread::Builder::new().name("tenure-progress".into()).spawn(time).is_ok();
        }
    }

    /// Ends a stream's unfinished line, if it has one.
    pub fn finish(&self, to_stderr: bool) -> Option<String> {
        let is_unfinished = !self.0.lock()[usize::from(to_stderr)].bytes.is_empty();
        is_unfinished.then(|| self.write(b"\n", to_stderr)).flatten()
    }
}

enum Step {
    Wait(Duration),
    Show(String),
    End,
}

impl Unfinished {
    fn next_step(&mut self) -> Step {
        if let Some(wait) = self.changed.and_then(|at| PROGRESS_AFTER.checked_sub(at.elapsed())) {
            return Step::Wait(wait);
        }
        let visible = self.bytes.trim_ascii_end();
        if self.changed.take().is_none() || visible.is_empty() {
            self.has_timer = false;
            return Step::End;
        }
        // A terminal would have overwritten all that is before the last carriage return.
        let start = visible.iter().rposition(|&byte| byte == b'\r').map_or(0, |at| at + 1);
        let text = String::from_utf8_lossy(&visible[start..]).into_owned() + "\n";
        self.bytes.drain(..start);
        Step::Show(text)
    }
}
