//! Clears away dead workers' [remains](super::remains) on other threads, so that it delays no heartbeat.

use std::pin::Pin;
use std::task::Context;
use std::thread;

use tenure_core::{Exit, ProcessId};
use tokio::sync::oneshot;

use super::remains::{Remains, clear_away};

/// Each receiver is ready once its sender has been dropped.
#[derive(Default)]
pub struct Burials(Vec<(ProcessId, Exit, oneshot::Receiver<()>)>);

impl Burials {
    pub fn start(&mut self, process: ProcessId, exit: Exit, remains: Remains) {
        let ((done, receiver), copy) = (oneshot::channel(), remains.clone());
        let work = move || {
            clear_away(&[copy]);
            drop(done);
        };
        // The processes that are to be killed may be what has used up the threads.
        if thread::Builder::new().name("tenure-burial".into()).spawn(work).is_err() {
            clear_away(&[remains]);
        }
        self.0.push((process, exit, receiver));
    }

    pub fn take_finished(&mut self, cx: &mut Context) -> Vec<(ProcessId, Exit)> {
        let finished = self.0.extract_if(.., |(.., receiver)| Pin::new(receiver).poll(cx).is_ready());
        finished.map(|(process, exit, _)| (process, exit)).collect()
    }
}
