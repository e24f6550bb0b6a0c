//! Which workers want attention, so that a turn costs nothing for those that are quiet.

use std::mem;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use parking_lot::Mutex;
use tenure_core::ProcessId;

#[derive(Default)]
pub struct Bells(Arc<Mutex<Board>>);

#[derive(Default)]
struct Board {
    rung: Vec<ProcessId>,
    listener: Option<Waker>,
}

struct Bell {
    process: ProcessId,
    board: Arc<Mutex<Board>>,
}

impl Bells {
    pub fn bell(&self, process: ProcessId) -> Waker {
        Arc::new(Bell { process, board: self.0.clone() }).into()
    }

    /// Each worker whose bell has rung since the last call, once. The next ring wakes the caller.
    pub fn take_rung(&self, cx: &Context) -> Vec<ProcessId> {
        let mut board = self.0.lock();
        board.listener.get_or_insert_with(|| cx.waker().clone());
        let mut rung = mem::take(&mut board.rung);
        rung.sort_unstable();
        rung.dedup();
        rung
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let mut board = self.board.lock();
        board.rung.push(self.process);
        if let Some(listener) = board.listener.take() {
            listener.wake();
        }
    }
}
