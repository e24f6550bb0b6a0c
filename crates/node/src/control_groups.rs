//! Which control groups this process is in.

use std::fs;
use std::path::Path;

pub const MOUNT: &str = "/sys/fs/cgroup";

pub fn memberships() -> String {
    fs::read_to_string("/proc/self/cgroup").unwrap_or_default()
}

/// The group's path below the controller's folder. Version 2 has one tree for all controllers, whose name is empty.
pub fn own_group<'a>(memberships: &'a str, controller: &str) -> Option<&'a Path> {
    memberships.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        controllers.split(',').any(|it| it == controller).then(|| Path::new(path.trim_start_matches('/')))
    })
}
