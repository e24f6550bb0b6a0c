//! A control group with the least CPU weight, for pre-empted workers. It is made only inside a group that has been
//! delegated to the node, as by systemd's `Delegate=cpu`.
//!
//! Unlike the idle class, it needs no privilege to leave, and it gives way only to the node's own processes.

use std::path::{Path, PathBuf};
use std::{fs, io, process};

use crate::control_groups::{MOUNT, memberships, own_group};

/// Dropping it removes the group.
pub struct LightGroup {
    parent: PathBuf,
    path: PathBuf,
}

impl LightGroup {
    /// `None` if the node has no delegated group with the CPU controller.
    pub fn create() -> Option<Self> {
        let memberships = memberships();
        let find =
            |controller| Some(Path::new(MOUNT).join(controller).join(own_group(&memberships, controller)?));
        let parent = find("cpu").or_else(|| find("")).filter(|it| is_delegated(it))?;
        let group = Self { path: parent.join(format!("tenure-yielding-{}", process::id())), parent };
        let made = fs::create_dir_all(&group.path).and_then(|()| group.set_least_weight());
        made.inspect_err(|error| tracing::debug!(%error, "cannot make a control group")).ok().map(|()| group)
    }

    /// Moves a process in or out, with all its threads. The kernel may take tens of milliseconds.
    pub fn set(&self, pid: u32, yields: bool) {
        let group = if yields { &self.path } else { &self.parent };
        // It fails if the process has ended.
        let _ = fs::write(group.join("cgroup.procs"), pid.to_string());
    }

    fn set_least_weight(&self) -> io::Result<()> {
        let of_version_1 = self.path.join("cpu.shares");
        if of_version_1.exists() {
            return fs::write(of_version_1, "2");
        }
        // Only a threaded group may compete with its parent's own processes. Its memory still counts as the parent's.
        fs::write(self.path.join("cgroup.type"), "threaded")?;
        fs::write(self.parent.join("cgroup.subtree_control"), "+cpu")?;
        fs::write(self.path.join("cpu.weight"), "1")
    }
}

impl Drop for LightGroup {
    fn drop(&mut self) {
        // It fails if a process is left. Whoever delegated the parent then removes both.
        let _ = fs::remove_dir(&self.path);
    }
}

/// It goes by the mark that systemd sets. Being able to write to a group does not make it the node's to change.
fn is_delegated(group: &Path) -> bool {
    let mut mark = [0];
    rustix::fs::getxattr(group, "user.delegate", &mut mark[..]).is_ok() && mark == *b"1"
}
