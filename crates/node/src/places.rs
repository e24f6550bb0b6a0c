//! Where jobs' code may be kept. Tasks' subprocesses reach it by its path, so no other user may be able to take that.

use std::env;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, StatVfsMountFlags, access, statfs, statvfs};
use rustix::process::geteuid;
use tenure_store::{Trusted, trusts_local_users};

/// NFS, SMB, CIFS, FUSE, Lustre, GPFS, Ceph, BeeGFS and AFS, as `statfs` names them.
const NETWORK_MAGICS: [u32; 9] = [
    0x6969,
    0xfe53_4d42,
    0xff53_4d42,
    0x6573_5546,
    0x0bd0_0bd0,
    0x4750_4653,
    0x00c3_6400,
    0x1983_0326,
    0x5346_414f,
];

/// For a node whose own folder is below a shared one, the best first.
pub fn on_disk() -> impl Iterator<Item = PathBuf> {
    let home = variable("HOME").filter(|it| it.is_dir()).map(|it| it.join(".cache"));
    let named = [variable("XDG_CACHE_HOME"), home, variable("XDG_RUNTIME_DIR")].into_iter().flatten();
    let usual = ["/var/cache".into(), users_runtime_folder()]
        .into_iter()
        .filter(|it| it.is_dir() && !trusts_local_users());
    named.chain(usual).map(|it| it.join("tenure")).filter(|root| suits_code(root))
}

/// For code that the disk does not take. The last resort is root's, so another user's tasks then move to another node.
pub fn in_memory() -> PathBuf {
    let suits = |it: &PathBuf| {
        access(it, Access::WRITE_OK).is_ok()
            && (trusts_local_users() || Trusted::make_closed_folder(it).is_ok())
    };
    let places = [Some("/dev/shm".into()), variable("XDG_RUNTIME_DIR"), Some(users_runtime_folder())];
    places.into_iter().flatten().find(suits).unwrap_or_else(|| "/run".into())
}

fn variable(name: &str) -> Option<PathBuf> {
    env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute())
}

fn users_runtime_folder() -> PathBuf {
    format!("/run/user/{}", geteuid().as_raw()).into()
}

/// Makes the folder if it is safe. A network file system would take the imports and locks of every machine.
fn suits_code(root: &Path) -> bool {
    Trusted::make_closed_folder(root).is_ok()
        && statfs(root).is_ok_and(|stats| !NETWORK_MAGICS.contains(&(stats.f_type as u32)))
        && statvfs(root).is_ok_and(|stats| !stats.f_flag.contains(StatVfsMountFlags::NOEXEC))
}
