//! The process that created a table, and the handles that it has on its own results.
//!
//! A worker that its node kills leaves its table to its node. Its handles must then be released on its
//! behalf, and the table's counts do not say which holds those are.

use crate::processes::Counts;
use crate::{ProcessId, Seq};

#[derive(Clone, Debug)]
pub(super) enum Creator {
    /// Its table never outlives it, so its handles need no second count.
    Driver,
    Worker(Counts<Seq>),
    /// A worker whose table the node has inherited, with the handles that have yet to be released for it.
    Stopped(Counts<Seq>),
}

impl Creator {
    pub fn new(process: ProcessId) -> Self {
        if process == ProcessId::DRIVER { Self::Driver } else { Self::Worker(Counts::default()) }
    }

    pub fn add_handle(&mut self, seq: Seq) {
        if let Self::Worker(handles) = self {
            handles.add(seq);
        }
    }

    /// Returns whether it had one. A driver is trusted.
    pub fn remove_handle(&mut self, seq: Seq) -> bool {
        if let Self::Worker(handles) = self { handles.remove(seq) } else { true }
    }

    pub fn stop(&mut self) {
        let Self::Worker(handles) = self else { unreachable!("only a running worker is stopped") };
        *self = Self::Stopped(std::mem::take(handles));
    }

    /// Takes one of the handles that a stopped worker still had.
    pub fn next_left_handle(&mut self) -> Option<Seq> {
        if let Self::Stopped(handles) = self { handles.pop() } else { None }
    }
}
