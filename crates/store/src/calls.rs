//! The system calls of this process that are waiting for the disk, so that another thread can see one hang.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

#[derive(Debug, Default)]
pub(crate) struct Calls(Mutex<Numbers>);

#[derive(Debug, Default)]
struct Numbers {
    next: u64,
    running: BTreeSet<u64>,
}

impl Calls {
    pub(crate) fn track<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = {
            let mut numbers = self.numbers();
            let number = numbers.next;
            numbers.next += 1;
            numbers.running.insert(number);
            number
        };
        let outcome = call();
        self.numbers().running.remove(&number);
        outcome
    }

    pub(crate) fn oldest(&self) -> Option<u64> {
        self.numbers().running.first().copied()
    }

    fn numbers(&self) -> MutexGuard<'_, Numbers> {
        self.0.lock().expect("nothing panics while it counts")
    }
}
