"""The folders on a node's disk in which its workers keep parcels. The node removes them when it stops.

Each is a slot, `NAME-SIZE/`. **A worker holds a shared lock on every slot that it uses until it dies**, and
only a slot that can be locked alone is ever removed. Nothing in a slot is trusted: see `unpacked`.
"""

import contextlib
import errno
import fcntl
import os
import re
import stat
from collections.abc import Iterator

_LIMIT_BYTES = 2 << 30
# So that the limit also bounds the number of slots.
_LEAST_SLOT_BYTES = 1 << 20
# A file in an unused slot that says how much the slot takes, with all that tasks have written there.
_MEASURED = "measured"


class Slot:
    def __init__(self, name: str, size_bytes: int) -> None:
        self._root = os.environ["TENURE_CODE_FOLDER"]
        self.path = os.path.join(self._root, f"{name}-{max(size_bytes, _LEAST_SLOT_BYTES)}")
        self._lock: int | None = None
        self._occupy()

    def _occupy(self) -> None:
        """Keeps the slot from eviction until this process ends. Makes it again if it has been deleted."""
        make_private(self._root)
        while True:
            os.makedirs(self.path, exist_ok=True)
            with contextlib.ExitStack() as on_failure, contextlib.suppress(FileNotFoundError):
                lock = os.open(self.path, os.O_RDONLY)
                on_failure.callback(os.close, lock)
                fcntl.flock(lock, fcntl.LOCK_SH)
                if os.path.samestat(os.fstat(lock), os.stat(self.path)):  # Or it has just been removed.
                    remove(os.path.join(self.path, _MEASURED))
                    os.utime(self.path)
                    on_failure.pop_all()
                    previous, self._lock = self._lock, lock
                    if previous is not None:
                        os.close(previous)
                    return

    @contextlib.contextmanager
    def filling(self) -> Iterator[None]:
        """Lets one worker at a time fill the slot, so that the node fetches a parcel once."""
        self._occupy()
        with open(os.path.join(self.path, "filling"), "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                yield
            finally:  # Closing is not enough if another thread has forked meanwhile.
                fcntl.flock(lock, fcntl.LOCK_UN)

    def make_room(self) -> None:
        evict(self._root, _LIMIT_BYTES)

    def read(self, name: str) -> bytes:
        """The file's content, unchecked, or nothing if it cannot be read."""
        with contextlib.suppress(OSError), open(os.path.join(self.path, name), "rb") as file:
            return file.read()
        return b""

    def write(self, name: str, content: bytes, mode: int = 0o644) -> None:
        """Replaces a file in one step, since other workers may be reading it."""
        path, draft = os.path.join(self.path, name), os.path.join(self.path, f"draft-{os.urandom(8).hex()}")
        os.makedirs(os.path.dirname(path), exist_ok=True)
        try:
            with open(draft, "wb") as file:
                file.write(content)
                os.fchmod(file.fileno(), mode)
            os.replace(draft, path)
        except BaseException:
            remove(draft)
            raise


def evict(root: str, limit_bytes: int) -> None:
    """Removes the slots that have been unused for longest, until the rest fit or are all in use."""
    slots = []
    for entry in os.scandir(root):
        # A task can leave anything here.
        if (name := re.fullmatch(r"\w+-([0-9]+)", entry.name)) and entry.is_dir():
            with contextlib.suppress(FileNotFoundError):
                slots.append((entry.stat().st_mtime_ns, max(int(name[1]), _measure(entry.path)), entry.path))
    excess = sum(size for _, size, _ in slots) - limit_bytes
    for _, size, slot in sorted(slots):
        if excess > 0 and _remove_if_unused(slot):
            excess -= size


def make_private(root: str) -> None:
    """The node's folder may be open to other users, who must neither read code here nor plant any."""
    os.makedirs(root, mode=0o700, exist_ok=True)
    if os.lstat(root).st_uid != os.geteuid():
        remedy = "give the node a --dir that only its user can write"
        raise PermissionError(errno.EPERM, f"{root} is another user's; {remedy}")


def _measure(slot: str) -> int:
    """What a slot takes on the disk, or 0 while it is in use."""
    record = os.path.join(slot, _MEASURED)
    with contextlib.suppress(OSError, ValueError), open(record) as file:
        return int(file.read())
    size_bytes = 0
    with contextlib.suppress(OSError), _locked_alone(slot) as status:
        for parent, _, names in os.walk(slot):
            size_bytes += sum(512 * os.lstat(os.path.join(parent, name)).st_blocks for name in names)
        with open(record, "w") as file:
            file.write(str(size_bytes))
        os.utime(slot, ns=(status.st_atime_ns, status.st_mtime_ns))  # That is when it was last used.
    return size_bytes


def _remove_if_unused(slot: str) -> bool:
    with contextlib.suppress(OSError), _locked_alone(slot):
        remove(slot)
        return True
    return False


@contextlib.contextmanager
def _locked_alone(slot: str) -> Iterator[os.stat_result]:
    """Raises `OSError` if the slot is in use, or has just been removed."""
    lock = os.open(slot, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if not os.path.samestat(status := os.fstat(lock), os.stat(slot)):
            raise FileNotFoundError(slot)
        yield status
    finally:
        os.close(lock)


def remove(path: str) -> None:
    """Removes a file or a folder, if it can."""
    import shutil

    try:
        os.unlink(path)
    except FileNotFoundError:
        pass
    except OSError:
        _make_writable(path)
        shutil.rmtree(path, ignore_errors=True)


def _make_writable(folder: str) -> None:
    """A task may leave a read-only folder, from which nothing can be removed."""
    with contextlib.suppress(OSError):
        if stat.S_ISDIR(os.lstat(folder).st_mode):
            os.chmod(folder, 0o700)
            for name in os.listdir(folder):
                _make_writable(os.path.join(folder, name))
