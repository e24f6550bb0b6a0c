//! When a node with `--idle-exit` is to leave.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

pub struct IdleWatch {
    patience: Duration,
    /// It has something in it while a submitted script runs here, or a job that has no run keeps its output here.
    scripts: PathBuf,
    last_busy: Instant,
}

impl IdleWatch {
    pub fn new(patience: Duration, scripts: PathBuf) -> Self {
        Self { patience, scripts, last_busy: Instant::now() }
    }

    pub fn restart(&mut self) {
        self.last_busy = Instant::now();
    }

    /// Call it after each turn of the loop.
    pub fn is_over(&mut self, has_work: bool) -> bool {
        let is_due = self.last_busy.elapsed() >= self.patience;
        if has_work || (is_due && fs::read_dir(&self.scripts).is_ok_and(|mut it| it.next().is_some())) {
            self.restart();
            return false;
        }
        is_due
    }
}
