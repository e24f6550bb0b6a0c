//! Opens a path that no other user of the machine controls.
//!
//! **Each part is opened from the descriptor of the folder above it, and is refused if another user could have
//! placed it or could replace it.** Callers then use the descriptor and not the path, since a cleaner may remove a
//! folder from a shared place at any time, and anybody may then take its name.

use std::ffi::{CStr, OsStr, OsString};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::ptr;

use rustix::fs::{Mode, OFlags, PROC_SUPER_MAGIC, fchmod, fstatfs, getxattr, mkdirat, openat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

/// The kernel's own limit.
const MOST_LINKS: usize = 40;
const PRIVATE_FILE: Mode = Mode::RUSR.union(Mode::WUSR);

/// The operator has said that every user of this machine is trusted, as in a container.
pub fn trusts_local_users() -> bool {
    std::env::var_os("TENURE_TRUST_LOCAL_USERS").is_some_and(|it| it == "1")
}

/// Who does not count as another user, besides root and this process's own.
#[derive(Clone, Copy, Debug, Default)]
pub struct Team {
    pub user: Option<u32>,
    pub group: Option<u32>,
}

/// A file or folder that has passed. If it is a sticky folder, others may still add to it: see [`Self::closed`].
#[derive(Debug)]
pub struct Trusted {
    /// Opened with `O_PATH`, so a pipe does not block, and a folder need not be readable.
    handle: File,
    status: Metadata,
    /// Only for messages.
    path: PathBuf,
    team: Team,
}

#[derive(Clone, Copy, PartialEq)]
enum Missing {
    Fail,
    MakeFolder,
    /// Also refuses a sticky folder to which other users can add, before it makes anything there.
    MakeClosedFolder,
}

impl Trusted {
    pub fn open(path: &Path, team: Team) -> io::Result<Self> {
        Self::root(team)?.walk(&std::path::absolute(path)?, Missing::Fail)
    }

    /// Makes the folders that are missing, for this user alone.
    pub fn make_folder(path: &Path) -> io::Result<Self> {
        Self::root(Team::default())?.walk(&std::path::absolute(path)?, Missing::MakeFolder)
    }

    /// As [`Self::make_folder`], but every folder on the way must be [closed](Self::closed). No other user can then
    /// take this path, whatever is removed, so it is safe to use by name.
    pub fn make_closed_folder(path: &Path) -> io::Result<Self> {
        Self::root(Team::default())?.walk(&std::path::absolute(path)?, Missing::MakeClosedFolder)
    }

    /// Judges a folder but not the way to it, which is for a caller whose user has chosen to work below it.
    pub fn start_at(folder: &Path, team: Team) -> io::Result<Self> {
        let handle = rustix::fs::open(folder, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let start = Self::new(handle, folder.to_owned(), team)?;
        start.check(None).map(|()| start)
    }

    /// Opens what is in this folder.
    pub fn child(&self, name: &str) -> io::Result<Self> {
        self.try_clone()?.walk(name.as_ref(), Missing::Fail)
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        Self::new(self.handle.try_clone()?.into(), self.path.clone(), self.team)
    }

    /// Opens or makes a file in this folder. Others cannot open it, so they cannot lock it either.
    pub fn private_file(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        match openat(&self.handle, name, flags, PRIVATE_FILE) {
            Err(Errno::EXIST) => {
                let file = File::options().read(true).write(true).open(self.child(name)?.by_descriptor())?;
                // Some file systems have no modes.
                let _ = fchmod(&file, PRIVATE_FILE);
                Ok(file)
            }
            made => Ok(made?.into()),
        }
    }

    /// Refuses a folder to which other users can add.
    pub fn closed(self) -> io::Result<Self> {
        if self.is_writable_by_others() { Err(self.refusal("other users can write to it")) } else { Ok(self) }
    }

    /// A path that leads to this very file or folder for as long as `self` lives, whatever becomes of its name.
    pub fn by_descriptor(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.handle.as_raw_fd()).into()
    }

    pub fn status(&self) -> &Metadata {
        &self.status
    }

    fn new(handle: OwnedFd, path: PathBuf, team: Team) -> io::Result<Self> {
        let handle = File::from(handle);
        Ok(Self { status: handle.metadata()?, handle, path, team })
    }

    /// Whoever can write to `/` can replace the runtime itself, so it is not judged.
    fn root(team: Team) -> io::Result<Self> {
        Self::new(rustix::fs::open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?, "/".into(), team)
    }

    fn walk(mut self, path: &Path, missing: Missing) -> io::Result<Self> {
        let parts_of = |path: &Path| path.iter().rev().map(OsStr::to_owned).collect::<Vec<_>>();
        let (mut parts, mut links) = (parts_of(path), 0);
        while let Some(name) = parts.pop() {
            if name == "/" {
                self = Self::root(self.team)?;
                continue;
            }
            let part = Self::new(self.open_part(&name, missing)?, self.path.join(&name), self.team)?;
            part.check(Some(&self))?;
            if !part.status.is_symlink() {
                self = if missing == Missing::MakeClosedFolder { part.closed()? } else { part };
                continue;
            }
            links += 1;
            if links > MOST_LINKS {
                return Err(Errno::LOOP.into());
            }
            let target = readlinkat(&part.handle, "", Vec::new())?.into_bytes();
            parts.extend(parts_of(OsString::from_vec(target).as_ref()));
        }
        Ok(self)
    }

    fn open_part(&self, name: &OsStr, missing: Missing) -> Result<OwnedFd, Errno> {
        let open = |flags| openat(&self.handle, name, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        // An automounter acts only for a caller that asks for a folder.
        match open(OFlags::NOFOLLOW | OFlags::DIRECTORY) {
            // The kernel makes the links in /proc, and their text may not say where they lead.
            Err(Errno::NOTDIR) if fstatfs(&self.handle)?.f_type == PROC_SUPER_MAGIC => open(OFlags::empty()),
            Err(Errno::NOTDIR) => open(OFlags::NOFOLLOW),
            Err(Errno::NOENT) if missing != Missing::Fail => match mkdirat(&self.handle, name, Mode::RWXU) {
                Ok(()) | Err(Errno::EXIST) => open(OFlags::NOFOLLOW),
                Err(error) => Err(error),
            },
            opened => opened,
        }
    }

    fn check(&self, above: Option<&Self>) -> io::Result<()> {
        let Self { status, team, .. } = self;
        let anybody_could_add_it = above.is_some_and(|it| it.is_sticky() && it.is_writable_by_others());
        let is_own = [Some(0), Some(geteuid().as_raw()), team.user].contains(&Some(status.uid()));
        // In a user namespace, root's folders have the owner that `/` has, as do those of all unmapped users.
        let is_admitted = || {
            team.group == Some(status.gid())
                || Path::new("/").metadata().is_ok_and(|it| it.uid() == status.uid())
        };
        if !is_own && (anybody_could_add_it || !is_admitted()) {
            Err(self.refusal(&format!("it belongs to another user (uid {})", status.uid())))
        } else if anybody_could_add_it && !status.is_dir() && status.nlink() > 1 {
            Err(self.refusal("it is a hard link, which another user could have made"))
        } else if status.is_dir() && !self.is_sticky() && self.is_writable_by_others() {
            // A container's volume is root's, so its user can change neither its mode nor its owner.
            let why = "other users can replace what is in it (see `chmod go-w`, or `chmod +t`; in a container, \
                       set TENURE_TRUST_LOCAL_USERS=1)";
            if status.uid() == 0 && trusts_local_users() { Ok(()) } else { Err(self.refusal(why)) }
        } else if status.is_file() && self.is_writable_by_others() {
            Err(self.refusal("other users can write to it (see `chmod go-w`)"))
        } else {
            Ok(())
        }
    }

    fn is_sticky(&self) -> bool {
        Mode::from_raw_mode(self.status.mode()).contains(Mode::SVTX)
    }

    fn is_writable_by_others(&self) -> bool {
        let (mode, group) = (Mode::from_raw_mode(self.status.mode()), self.status.gid());
        // With an access control list, the group's bits are the most that any user on the list may do.
        let has_list = || getxattr(self.by_descriptor(), "system.posix_acl_access", &mut [0u8; 0]).is_ok();
        // Anybody in the group of a sticky folder may add to it, which makes them no member of one team.
        let is_teams = self.team.group == Some(group) && !self.is_sticky();
        mode.contains(Mode::WOTH)
            || mode.contains(Mode::WGRP)
                && !is_teams
                && (has_list() || !is_personal_group(group, self.status.uid()))
    }

    fn refusal(&self, why: &str) -> io::Error {
        io::Error::new(
            ErrorKind::PermissionDenied,
            format!("{} is not safe to use: {why}", self.path.display()),
        )
    }
}

impl From<Trusted> for OwnedFd {
    fn from(trusted: Trusted) -> Self {
        trusted.handle.into()
    }
}

/// Whether the group is named after the user, and lists nobody else. Such systems make folders with mode 775.
#[allow(unsafe_code)]
fn is_personal_group(group: u32, user: u32) -> bool {
    let (mut account, mut account_text) = (MaybeUninit::uninit(), [0; 4096]);
    let (mut entry, mut entry_text) = (MaybeUninit::uninit(), [0; 4096]);
    let (mut found_account, mut found_entry) = (ptr::null_mut(), ptr::null_mut());
    // SAFETY: each call is given a buffer with its length. A result that is not null points to the filled
    // struct, whose strings, and whose list that ends in a null, are in that buffer. All outlive this block.
    unsafe {
        let (text, len) = (account_text.as_mut_ptr(), account_text.len());
        libc::getpwuid_r(user, account.as_mut_ptr(), text, len, &mut found_account);
        let (text, len) = (entry_text.as_mut_ptr(), entry_text.len());
        libc::getgrgid_r(group, entry.as_mut_ptr(), text, len, &mut found_entry);
        let (Some(account), Some(entry)) = (found_account.as_ref(), found_entry.as_ref()) else {
            return false;
        };
        let members = (0..).map(|index| *entry.gr_mem.add(index)).take_while(|member| !member.is_null());
        members.chain([entry.gr_name]).all(|name| CStr::from_ptr(name) == CStr::from_ptr(account.pw_name))
    }
}
