"""Whether a path on a node is the very folder that the driver has there.

An equal path proves nothing. On another machine it may be an old checkout, or another user's folder.
"""

import contextlib
import functools
import os

_NETWORK_FILE_SYSTEMS = {"beegfs", "ceph", "cifs", "gpfs", "lustre", "nfs", "nfs4", "smb3", "wekafs"}


Current = tuple[str, int, str | None]
"""A driver's current directory: its path, its owner and its `identity`."""


def current() -> Current | None:
    with contextlib.suppress(OSError):
        return os.getcwd(), os.stat(".").st_uid, identity(".")
    return None


def enter(drivers: Current | None) -> None:
    """Moves to the driver's directory if this machine has it, but never into another checkout.

    A task's subprocesses look for modules and scripts in the current directory first.
    """
    if drivers is not None:
        path, owner, drivers_identity = drivers
        with contextlib.suppress(OSError):
            # Anybody might have made it here.
            if os.stat(path).st_uid == owner and (is_same(path, drivers_identity) or not has_code(path)):
                os.chdir(path)
                return
    if has_code("."):
        os.chdir("/")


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
    """Each machine gives a network file system a device number of its own, but they agree on its inodes."""
    if os.major(device) == 0:
        with open("/proc/self/mountinfo", errors="replace") as mounts:
            for mount in mounts:
                kind = mount.partition(" - ")[2].partition(" ")[0]
                if kind in _NETWORK_FILE_SYSTEMS and mount.split()[2] == f"0:{os.minor(device)}":
                    return "network"
    with open("/proc/sys/kernel/random/boot_id") as boot:
        return f"{boot.read().strip()}/{device}"
