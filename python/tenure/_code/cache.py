"""The parcels on a node's disk, which its workers share. The node removes them when it stops.

Each has a slot, `DIGEST-SIZE/`, and is whole once `files/` is in it. **A worker holds a shared lock on every
slot that it uses until it dies**, and only a slot that can be locked alone is ever removed.
"""

import contextlib
import fcntl
import os

from tenure._code import parcels
from tenure._code.parcels import Parcel
from tenure._native import Client

_LIMIT_BYTES = 2 << 30
# So that the limit also bounds the number of slots.
_LEAST_SLOT_BYTES = 1 << 20


def folder_of(parcel: Parcel, client: Client) -> str:
    """Where the parcel's files are, from now until this process ends."""
    root = os.environ["TENURE_CODE_FOLDER"]
    slot = os.path.join(root, f"{parcel.digest}-{max(parcel.unpacked_bytes, _LEAST_SLOT_BYTES)}")
    files = os.path.join(slot, "files")
    _make_private(root)
    _occupy(slot)
    if not os.path.isdir(files):
        with open(os.path.join(slot, "filling"), "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not os.path.isdir(files):
                evict(root, _LIMIT_BYTES)
                _fill(files, parcel.fetch(client))
    return files


def import_path_of(parcel: Parcel, client: Client) -> str:
    """An entry for `sys.path`. A full disk must fail no task, so then it is the archive, in memory."""
    try:
        return folder_of(parcel, client)
    except OSError:
        with open(os.memfd_create("tenure-parcel"), "wb", closefd=False) as archive:
            archive.write(parcel.fetch(client))
            return f"/proc/{os.getpid()}/fd/{archive.fileno()}"


def evict(root: str, limit_bytes: int) -> None:
    """Removes the slots that have been unused for longest, until the rest fit or are all in use."""
    slots = []
    for entry in os.scandir(root):
        with contextlib.suppress(FileNotFoundError):
            slots.append((entry.stat().st_mtime_ns, int(entry.name.partition("-")[2]), entry.path))
    excess = sum(size for _, size, _ in slots) - limit_bytes
    for _, size, slot in sorted(slots):
        if excess > 0 and _remove_if_unused(slot):
            excess -= size


def _make_private(root: str) -> None:
    """The node's folder may be open to other users, who must neither read code here nor plant any."""
    os.makedirs(root, mode=0o700, exist_ok=True)
    if os.lstat(root).st_uid != os.geteuid():
        raise PermissionError(f"{root} is another user's; give the node a --dir that only its user can write")


def _occupy(slot: str) -> None:
    while True:
        os.makedirs(slot, exist_ok=True)
        with contextlib.ExitStack() as on_failure, contextlib.suppress(FileNotFoundError):
            lock = os.open(slot, os.O_RDONLY)
            on_failure.callback(os.close, lock)
            fcntl.flock(lock, fcntl.LOCK_SH)
            if os.path.samestat(os.fstat(lock), os.stat(slot)):  # Otherwise it has just been removed.
                os.utime(slot)
                on_failure.pop_all()
                return


def _fill(files: str, data: bytes) -> None:
    draft = f"{files}.draft"
    _remove(draft)  # A worker may have died while it wrote one.
    try:
        parcels.unpack(data, draft)
        os.rename(draft, files)
    finally:
        _remove(draft)


def _remove_if_unused(slot: str) -> bool:
    with contextlib.ExitStack() as stack, contextlib.suppress(BlockingIOError, FileNotFoundError):
        lock = os.open(slot, os.O_RDONLY)
        stack.callback(os.close, lock)
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.path.samestat(os.fstat(lock), os.stat(slot)):
            # If this worker dies part-way, what is left must not look whole.
            with contextlib.suppress(OSError):
                os.rename(os.path.join(slot, "files"), os.path.join(slot, "files.draft"))
            _remove(slot)
            return True
    return False


def _remove(folder: str) -> None:
    import shutil  # It is slow to import, and most workers never get here.

    shutil.rmtree(folder, ignore_errors=True)
