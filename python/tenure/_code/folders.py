"""Whether a path on a node is the very folder that the driver has there.

An equal path proves nothing. On another machine it may be an old checkout, or another user's folder.

The very same folder is used whoever can write to it, since the driver's user has chosen it. Any other must
pass `open_trusted_folder`. Either is judged and used by one descriptor, so it cannot be swapped in between.
"""

import contextlib
import errno
import functools
import os
import stat
import sys
from collections.abc import Iterator

from tenure._native import open_trusted_folder

_NETWORK_FILE_SYSTEMS = {"beegfs", "ceph", "cifs", "gpfs", "lustre", "nfs", "nfs4", "smb3", "wekafs"}


Current = tuple[str, int, str | None, int | None]
"""A driver's current directory: its path, owner and `identity`, and its group if that can write to it."""


def current() -> Current | None:
    with contextlib.suppress(OSError):
        status = os.stat(".")
        return os.getcwd(), status.st_uid, identity("."), _team_of(status)
    return None


def _team_of(status: os.stat_result) -> int | None:
    return status.st_gid if status.st_mode & (stat.S_IWGRP | stat.S_IWOTH) == stat.S_IWGRP else None


def by_descriptor(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"


@contextlib.contextmanager
def held(descriptor: int) -> Iterator[str]:
    """Yields a path that leads to this very folder, whatever becomes of its name. Then it closes it."""
    try:
        yield by_descriptor(descriptor)
    finally:
        os.close(descriptor)


def enter(drivers: Current | None) -> None:
    """Moves to the driver's directory if this machine has it, but never into another checkout.

    A task's subprocesses look for modules and scripts in the current directory first.
    """
    if drivers is not None:
        path, owner, drivers_identity, _ = drivers
        try:
            with held(_open_again(drivers)) as folder:
                is_owners = os.stat(folder).st_uid == owner
                if is_owners and (is_same(folder, drivers_identity) or not has_code(folder)):
                    os.chdir(folder)
                    return
        except OSError as error:
            if error.errno == errno.EPERM:
                print(f"tenure: tasks do not run in {path} here: {error.strerror}", file=sys.stderr)
    with contextlib.suppress(OSError), held(open_trusted_folder(".")) as folder:
        if not has_code(folder):
            return
    os.chdir("/")


def return_to(earlier: Current) -> None:
    """Raises `OSError` if the folder has gone, or another user has made one in its place."""
    with held(_open_again(earlier)) as folder:
        os.chdir(folder)


def _open_again(known: Current) -> int:
    path, owner, known_identity, team = known
    with held(descriptor := os.open(path, os.O_PATH)) as folder:
        # A new folder may have the inode of one that was removed.
        if os.stat(folder).st_uid == owner and is_same(folder, known_identity):
            return os.dup(descriptor)
    return open_trusted_folder(path, owner, team)


def enter_copy(working_dir: str, within: str = "") -> None:
    """Moves to the node's copy of a working directory, whose own modes are for the job's tasks to choose."""
    slot, name = os.path.split(working_dir)
    with held(open_trusted_folder(slot)) as folder:
        os.chdir(os.path.join(folder, name, within))


def shared_path(path: str, drivers_identity: str | None) -> str | None:
    """A path to import from, if this is the driver's very own folder or zip file.

    Another user's link may lead there now, and elsewhere a moment later, so the real path replaces it.
    """
    with contextlib.suppress(OSError), held(os.open(path, os.O_PATH)) as folder:
        if is_same(folder, drivers_identity):
            real, status = os.readlink(folder), os.stat(folder)
            with contextlib.suppress(OSError, RecursionError):
                return path if _through_own_links(path, real, status) == real else real
            return real
    return None


def _through_own_links(path: str, goal: str, folder: os.stat_result) -> str:
    """As `realpath`, but it raises at a link that is not of root, this user, or the folder's owner or team.

    It also raises at a folder where others could replace a link, unless the real path, `goal`, has it too.
    """
    real = "/"
    for name in path.split("/"):
        above, real = real, os.path.normpath(os.path.join(real, name))
        part = os.lstat(real)
        is_own = part.st_uid in (0, os.geteuid(), folder.st_uid)
        if stat.S_ISLNK(part.st_mode):
            if not is_own and part.st_gid != _team_of(folder):
                raise PermissionError(real)
            real = _through_own_links(os.path.join(above, os.readlink(real)), goal, folder)
        elif os.path.commonpath([real, goal]) != real and not (is_own and part.st_mode & stat.S_ISVTX):
            with held(os.open(real, os.O_PATH)) as detour:  # By its descriptor, only that folder is judged.
                os.close(open_trusted_folder(detour, folder.st_uid, _team_of(folder)))
    return real


def has_code(folder: str) -> bool:
    """Whether it has modules, or packages. It looks no deeper."""
    names = _names_in(folder)
    packages = (os.path.join(folder, name) for name in names if name.isidentifier())
    return any(name.endswith(".py") for each in (names, *map(_names_in, packages)) for name in each)


def _names_in(folder: str) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listdir(folder)
    return []


def identity(path: str) -> str | None:
    """Equal for two processes that see the same folder at this path. `None` if there is none."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return f"{_volume(status.st_dev)}/{status.st_ino}"
    return None


def is_same(path: str, drivers_identity: str | None) -> bool:
    return drivers_identity is not None and identity(path) == drivers_identity


@functools.cache
def _volume(device: int) -> str:
    """Each machine gives a network file system a device number of its own, but they agree on its export."""
    if os.major(device) == 0:
        with open("/proc/self/mountinfo", errors="replace") as mounts:
            for mount in mounts:
                if mount.split()[2] == f"0:{os.minor(device)}" and (export := _export_of(mount)):
                    return export
    return f"{machine()}/{device}"


@functools.cache
def machine() -> str:
    with open("/proc/sys/kernel/random/boot_id") as boot:
        return boot.read().strip()


def may_be_seen_from(other_machine: str, path: str) -> bool:
    return (identity(path) or "").startswith(("network/", f"{other_machine}/"))


def _export_of(mount: str) -> str | None:
    """The server and export in a line of `mountinfo`, if it is that of a network file system."""
    kind, source, *_ = mount.partition(" - ")[2].split(" ")
    return f"network/{source.rstrip('/')}" if kind in _NETWORK_FILE_SYSTEMS else None
