//! What tasks print, gathered into lines in the worker.

use parking_lot::Mutex;

/// A line longer than this is sent in parts.
const MAX_LINE_BYTES: usize = 64 * 1024;

/// The unfinished lines of a worker's two streams.
#[derive(Default)]
pub struct Lines(Mutex<[Vec<u8>; 2]>);

impl Lines {
    /// Adds to a stream, and returns the lines that this finishes.
    pub fn write(&self, data: &[u8], to_stderr: bool) -> Option<String> {
        let unfinished = &mut self.0.lock()[usize::from(to_stderr)];
        unfinished.extend_from_slice(data);
        let end = match data.iter().rposition(|&byte| byte == b'\n') {
            Some(newline) => unfinished.len() - data.len() + newline + 1,
            None if unfinished.len() > MAX_LINE_BYTES => unfinished.len(),
            None => return None,
        };
        Some(String::from_utf8_lossy(unfinished.drain(..end).as_slice()).into_owned())
    }

    /// Ends a stream's unfinished line, if it has one.
    pub fn finish(&self, to_stderr: bool) -> Option<String> {
        let is_unfinished = !self.0.lock()[usize::from(to_stderr)].is_empty();
        is_unfinished.then(|| self.write(b"\n", to_stderr)).flatten()
    }
}
