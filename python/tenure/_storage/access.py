"""Who may read what is stored in a folder: its maker, and the group of a folder that is set up for sharing.

The umask has no say. A new file or folder starts private, and is opened before it gets its final name.
"""

import contextlib
import os
import stat
import struct
from typing import NamedTuple

PRIVATE_FILE, PRIVATE_FOLDER = 0o600, 0o700
_ACCESS_LIST, _DEFAULT_LIST = "system.posix_acl_access", "system.posix_acl_default"
_ENTRY, _OWNING_GROUP, _MASK = struct.Struct("<HHI"), 4, 16


class Access(NamedTuple):
    owner: int | None
    """Root gives what it makes to the folder's owner, who could not use their own run otherwise."""
    group: int
    group_bits: int

    @classmethod
    def below(cls, folder: str) -> "Access":
        status = os.stat(folder)
        only_group_writes = status.st_mode & (stat.S_ISVTX | stat.S_IWGRP | stat.S_IWOTH) == stat.S_IWGRP
        is_shared = status.st_mode & stat.S_ISGID or only_group_writes or _has_default_list(folder)
        owner = status.st_uid if os.geteuid() == 0 and status.st_uid != 0 else None
        return cls(owner, status.st_gid, status.st_mode & stat.S_IRWXG if is_shared else 0)

    @property
    def is_private(self) -> bool:
        return self.owner is None and not self.group_bits

    def grant(self, descriptor: int) -> None:
        """It stays private if its maker is not in the group and it has no list, or if it can have no mode."""
        if self.owner is not None:
            with contextlib.suppress(OSError):
                os.fchown(descriptor, self.owner, -1)
        if self.group_bits:
            status = os.fstat(descriptor)
            of_folder = stat.S_ISGID | PRIVATE_FOLDER | self.group_bits
            with contextlib.suppress(OSError):
                if status.st_gid != self.group:
                    try:
                        os.fchown(descriptor, -1, self.group)
                    except PermissionError:
                        _leave_to_its_list(descriptor)
                os.fchmod(descriptor, of_folder if stat.S_ISDIR(status.st_mode) else of_folder & 0o660)


def _leave_to_its_list(descriptor: int) -> None:
    """Its group is its maker's, which is to gain nothing. Raises unless the mode only limits a list."""
    packed = os.getxattr(descriptor, _ACCESS_LIST)
    entries = [(tag, bits * (tag != _OWNING_GROUP), id) for tag, bits, id in _ENTRY.iter_unpack(packed[4:])]
    if all(tag != _MASK for tag, _, _ in entries):
        raise PermissionError
    packed = packed[:4] + b"".join(_ENTRY.pack(*it) for it in entries)
    os.setxattr(descriptor, _ACCESS_LIST, packed)


def _has_default_list(folder: str) -> bool:
    """With an access control list, the group's bits are the most that anybody on the list may do."""
    with contextlib.suppress(OSError):
        return bool(os.getxattr(folder, _DEFAULT_LIST))
    return False
