"""The folders on a node's disk, or in its memory, in which workers keep parcels. The node removes them.

Each is a slot, `NAME-SIZE/`. **A worker holds a shared lock on every slot that it uses until it dies**, and
only a slot that can be locked alone is ever removed. Nothing in a slot is trusted: see `unpacked`.

A slot is used by its descriptor, since another user may take its name once a cleaner has removed it.
"""

import contextlib
import fcntl
import os
import re
import stat
import time
from collections.abc import Callable, Iterator

from tenure._code import folders
from tenure._native import make_private_folder, open_trusted_folder, replace_file

_DISK_LIMIT_BYTES = 2 << 30
_MEMORY_LIMIT_BYTES = 64 << 20
# So that the limit also bounds the number of slots.
_LEAST_SLOT_BYTES = 1 << 20
# A file in an unused slot that says how much the slot takes, with all that tasks have written there.
_MEASURED = "measured"


def on_disk() -> str:
    return os.environ["TENURE_CODE_FOLDER"]


def in_memory() -> str:
    return os.environ["TENURE_MEMORY_CODE_FOLDER"]


def environments() -> str:
    """Has a slot for each set of packages that a job has asked for, within a limit of its own."""
    return os.path.join(on_disk(), "environments")


def roots() -> tuple[str, ...]:
    """Empty in a process that no node has started."""
    return (on_disk(), in_memory()) if "TENURE_MEMORY_CODE_FOLDER" in os.environ else ()


def roots_for(name: str, size_bytes: int) -> list[str]:
    """In the order to try them. A copy that is in memory comes first, since tasks may have written to it."""
    is_in_memory = os.path.exists(os.path.join(_slot_path(in_memory(), name, size_bytes), "manifest"))
    return [in_memory(), on_disk()] if is_in_memory else [on_disk(), in_memory()]


def has_plain_path(root: str) -> bool:
    """A colon parts `PYTHONPATH`, and the others spoil a pattern that a task makes from `__file__`."""
    return not re.search(r"[:*?\[]", root + os.path.realpath(root))


def forbids_execution(folder: str) -> bool:
    return not os.path.isdir(folder) or bool(os.statvfs(folder).f_flag & os.ST_NOEXEC)


def is_best_for_execution(root: str) -> bool:
    """Whether this is the node's own folder, and its memory would not let programs run either."""
    return root == on_disk() and forbids_execution(os.path.dirname(in_memory()))


def _slot_path(root: str, name: str, size_bytes: int) -> str:
    return os.path.join(root, f"{name}-{max(size_bytes, _LEAST_SLOT_BYTES)}")


class Slot:
    def __init__(self, root: str, name: str, size_bytes: int) -> None:
        self.root = root
        self.path = _slot_path(root, name, size_bytes)
        """For tasks."""
        self._lock = self._occupy()
        self._status = os.fstat(self._lock)

    @property
    def by_descriptor(self) -> str:
        return folders.by_descriptor(self._lock)

    def _occupy(self) -> int:
        """Makes the slot if need be, and returns a lock that keeps it from eviction."""
        os.close(make_private_folder(self.root))  # A folder above the slot passes if it is sticky.
        while True:
            with contextlib.ExitStack() as on_failure:
                with folders.held(make_private_folder(self.path)) as slot:
                    lock = os.open(slot, os.O_RDONLY)
                on_failure.callback(os.close, lock)
                fcntl.flock(lock, fcntl.LOCK_SH)
                if self._leads_to(lock):  # Or it has just been removed.
                    remove(os.path.join(folders.by_descriptor(lock), _MEASURED))
                    os.utime(lock)
                    on_failure.pop_all()
                    return lock

    def _leads_to(self, lock: int) -> bool:
        with contextlib.suppress(FileNotFoundError), folders.held(open_trusted_folder(self.path)) as slot:
            return os.path.samestat(os.fstat(lock), os.stat(slot))
        return False

    def _is_this(self, look: Callable[[], os.stat_result]) -> bool:
        with contextlib.suppress(OSError):
            return os.path.samestat(found := look(), self._status) and found.st_uid == self._status.st_uid
        return False

    def may_have_gone(self) -> bool:
        """It needs no descriptor, since a task may have used them all up, and its child may have closed them.

        A process that has become another user can neither see the slot nor make it.
        """
        return os.geteuid() == self._status.st_uid and not self._is_this(lambda: os.lstat(self.path))

    def keep_in_place(self) -> None:
        """Makes the slot again if it has gone. Raises `PermissionError` if another user has its path now."""
        if not self._is_this(lambda: os.fstat(self._lock)):  # A forked child has closed it.
            self._lock = self._occupy()
        elif not self._leads_to(self._lock):
            os.dup2(lock := self._occupy(), self._lock, inheritable=False)
            os.close(lock)
        self._status = os.fstat(self._lock)

    @contextlib.contextmanager
    def filling(self) -> Iterator[None]:
        """Lets one worker at a time fill the slot, so that the node fetches a parcel once."""
        self.keep_in_place()
        with open(os.path.join(self.by_descriptor, "filling"), "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                yield
            finally:  # Closing is not enough if another thread has forked meanwhile.
                fcntl.flock(lock, fcntl.LOCK_UN)

    def make_room(self) -> None:
        with folders.held(open_trusted_folder(self.root)) as root:
            room = os.statvfs(root)
            memory_limit_bytes = min(_MEMORY_LIMIT_BYTES, room.f_bavail * room.f_frsize)
            evict(root, _DISK_LIMIT_BYTES if self.root == on_disk() else memory_limit_bytes)

    def read(self, name: str) -> bytes:
        """The file's content, unchecked, or nothing if it cannot be read."""
        with contextlib.suppress(OSError), open(os.path.join(self.by_descriptor, name), "rb") as file:
            return file.read()
        return b""

    def write(self, name: str, content: bytes, mode: int = 0o644, modified_ns: int | None = None) -> None:
        """Replaces a file in one step, since other workers may be reading it."""
        path, draft = f"{self.by_descriptor}/{name}", f"{self.by_descriptor}/draft-{os.urandom(8).hex()}"
        replace_file(path, draft, content, mode, modified_ns)


def set_time(path: str, modified_ns: int) -> None:
    """The time of access stays new, since cleaners go by that."""
    os.utime(path, ns=(time.time_ns(), modified_ns))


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
