//! A [`wire::Fence`] for the process that launches submitted scripts.

use std::io;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::process::Pid;
use tenure_node::wire;

use super::group_timer::GroupTimer;
use super::group_watch::GroupWatch;
use super::{die_with_node, lifeline};

#[pyclass(frozen, module = "tenure._native")]
pub struct Fence {
    fence: wire::Fence,
    watcher: Mutex<Option<JoinHandle<()>>>,
}

#[pymethods]
impl Fence {
    #[new]
    fn new() -> io::Result<Self> {
        Ok(Self { fence: wire::Fence::new()?, watcher: Mutex::default() })
    }

    /// For the script's process, before its `exec`.
    fn enter(&self) -> io::Result<()> {
        die_with_node()?;
        self.fence.enter::<GroupWatch>()
    }

    /// The script is killed if this process cannot run for `lease_s`.
    fn watch(&self, script: i32, lease_s: Option<f64>) -> io::Result<()> {
        let script = Pid::from_raw(script).ok_or(io::ErrorKind::InvalidInput)?;
        let lease = lease_s.map(Duration::from_secs_f64);
        *self.watcher.lock() =
            Some(self.fence.watch::<GroupTimer, GroupWatch>(script, lease, lifeline::tie)?);
        Ok(())
    }

    /// Call it when the script has exited. It returns once the script's processes have.
    fn close(&self, py: Python<'_>, has_succeeded: bool) {
        self.fence.close(has_succeeded);
        py.detach(|| drop(self.watcher.lock().take().map(JoinHandle::join)));
    }
}
