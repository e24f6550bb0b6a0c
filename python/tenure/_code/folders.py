"""Whether a path on a node is the very folder that the driver has there.

An equal path proves nothing. On another machine it may be an old checkout, or another user's folder.
"""

import contextlib
import functools
import os

_NETWORK_FILE_SYSTEMS = {"beegfs", "ceph", "cifs", "gpfs", "lustre", "nfs", "nfs4", "smb3", "wekafs"}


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
