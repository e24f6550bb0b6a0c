"""`tenure.output`, which makes a file appear whole or not at all.

Each attempt of a task writes a draft of its own, and renames it when it is whole. Attempts need no agreement
on which of them may do that, because every whole file of a deterministic task is as good as any other.

The draft of `FOLDER/NAME` is `FOLDER/.tenure-draft-HASH/JOB-TASK-RANDOM/NAME`. Some readers search hidden
folders too, so no lost draft may stay. A node removes those of its dead workers, and whoever next publishes
the file removes those of a dead node's.
"""

import contextlib
import dataclasses
import errno
import fcntl
import filecmp
import functools
import os
import re
import shutil
import stat
import sys
import threading
import warnings
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path, PosixPath
from types import FrameType
from typing import Any, Self

from tenure._native import DRAFT_PREFIX, Worker, add_audit_hook, checksum

_LOCK = f"{DRAFT_PREFIX}lock"
"""An empty file beside each draft, which is locked for as long as its writer lives."""

_ACL = "system.posix_acl_access"

_own_folders: set[Path] = set()


@dataclasses.dataclass
class _Block:
    draft: str
    has_read_name: bool = False
    """Until it has, no name that it gives is made from the draft's, however like that it looks."""
    others: set[str] = dataclasses.field(default_factory=set)
    """The names that are known to be of files in their own right."""

    def may_be_scratch(self, name: str) -> bool:
        stem = self.draft.lstrip(".").partition(".")[0]
        is_alike = re.match(rf"\.?{re.escape(stem)}([\W_]|$)", name)
        return name == self.draft or (bool(is_alike) and name not in self.others)


_blocks: dict[Path, _Block] = {}
"""Those that are running, by the folders of their drafts."""


class _Listings(threading.local):
    def __init__(self) -> None:
        self.are_own = False
        self.from_above: set[Path] = set()
        """The drafts' folders that this thread may come to in a walk from their outputs' folders."""


_listings = _Listings()


@contextlib.contextmanager
def _listing_freely() -> Iterator[None]:
    outer, _listings.are_own = _listings.are_own, True
    try:
        yield
    finally:
        _listings.are_own = outer


@functools.cache
def _watch_listings() -> None:
    add_audit_hook(["os.listdir", "os.scandir"], _check_listing)


def _check_listing(_event: str, args: tuple[Any, ...]) -> None:
    """A block that merged what it finds in its draft's folder would publish a file with nothing in it."""
    if not _blocks or _listings.are_own or isinstance(args[0], int):
        return
    if sys._getframe(1).f_code.co_filename.startswith("<frozen importlib."):
        return
    try:
        folder = Path(os.path.abspath(os.fsdecode(args[0] or ".")))
    except OSError:  # The working directory has been removed.
        return
    walked = _listings.from_above
    _listings.from_above = {it for it in [*_blocks] if it in walked or it.parent == folder}
    if (block := _blocks.get(folder)) and folder not in walked:
        with os.scandir(around := folder.parents[1]) as entries:
            if any(it.name != block.draft and not it.name.startswith(DRAFT_PREFIX) for it in entries):
                raise RuntimeError(
                    f"tenure.output has the draft of {block.draft} in a folder of its own, so a listing "
                    f"of that would miss the files beside the output. List {around} instead."
                )


class _DraftPath(PosixPath):
    """It leads to the files that are beside the final one already, so that a block can change them."""

    @property
    def name(self) -> str:
        self._note_reader(sys._getframe(1))
        return super().name

    @property
    def stem(self) -> str:
        self._note_reader(sys._getframe(1))
        return super().stem

    @property
    def parent(self) -> Self:
        """The draft's folder stands for the output's, so the two have one parent."""
        return self.parents[1].parent if self in _blocks else super().parent

    def _note_reader(self, frame: FrameType) -> None:
        is_own = str(frame.f_globals.get("__name__")).startswith(("pathlib", __name__))
        if not is_own and (block := _blocks.get(self.parent)) and block.may_be_scratch(self.parts[-1]):
            block.has_read_name = True

    def joinpath(self, *other: str | os.PathLike[str]) -> Self:
        return super().joinpath(*other)._placed()

    def with_name(self, name: str) -> Self:
        return super().with_name(name)._placed()

    def with_suffix(self, suffix: str) -> Self:
        return type(self)(Path(self).with_suffix(suffix))  # Since Python 3.13 it would call `with_name`.

    def __truediv__(self, key: str | os.PathLike[str]) -> Self:
        return super().__truediv__(key)._placed()

    def iterdir(self) -> Any:
        return self._with_neighbours(Path.iterdir)

    def glob(self, *args: Any, **kwargs: Any) -> Any:
        return self._with_neighbours(lambda folder: folder.glob(*args, **kwargs))

    def rglob(self, *args: Any, **kwargs: Any) -> Any:
        return self._with_neighbours(lambda folder: folder.rglob(*args, **kwargs))

    def _with_neighbours(self, search: Callable[[Path], Iterable[Path]]) -> Iterator[Path]:
        with _listing_freely():
            own = [it for it in search(Path(self)) if it.name != _LOCK]
        yield from own
        if self in _blocks:
            found = search(Path(self.parents[1]))
            yield from (it for it in found if not any(part.startswith(DRAFT_PREFIX) for part in it.parts))

    def __reduce__(self) -> tuple[Any, ...]:
        return Path, (str(self),)

    def _placed(self) -> Self:
        if (block := _blocks.get(self.parent)) is None or self.name == "..":
            return self
        if not block.has_read_name:
            block.others.add(self.name)
        if block.may_be_scratch(self.name) or os.path.lexists(self):
            return self
        other, is_pattern = self.parents[2] / self.name, "*" in self.name or "?" in self.name
        return other if is_pattern or os.path.lexists(other) else self


@contextlib.contextmanager
def output(path: str | os.PathLike[str]) -> Iterator[Path]:
    """Gives a new path to write a file at, and renames that file to `path` when the block ends.

    with tenure.output("prices.parquet") as draft:
        table.to_parquet(draft)

    The draft has the same name, in a hidden folder beside the file. Close it within the block. If the block
    raises, the draft is removed and `path` is left as it was.
    """
    target = Path(os.path.realpath(path))  # A link is written through, as it is by `open`.
    _check_target(target)
    if outer := _blocks.get(Path(path).parent):
        outer.others.add(target.name)
    job, task = Worker.task_across_attempts() or (os.urandom(8).hex(), "0")
    folder = _make_folder(target, f"{job}-{task}-{os.urandom(8).hex()}")
    draft = folder / Path(path).name
    try:
        with open(folder / _LOCK, "xb") as lock:
            with contextlib.suppress(OSError):  # Where nobody can lock it, nobody takes it for lost.
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            try:
                _share_as_the_target(folder, target)
                with _lending(draft) as block:
                    yield _DraftPath(draft)
                _publish(draft, target, block)
            except BaseException:
                if not folder.exists():  # Another attempt has removed it, and the task must not see that.
                    Worker.end_if_confined()
                raise
    finally:
        if not os.path.isdir(draft):
            _remove(folder)
        _note(folder, is_unfinished=False)


@contextlib.contextmanager
def _lending(draft: Path) -> Iterator[_Block]:
    _watch_listings()
    _blocks[draft.parent] = block = _Block(draft.name)
    try:
        yield block
    finally:
        del _blocks[draft.parent]


def _check_target(target: Path) -> None:
    if not target.parent.is_dir():
        raise FileNotFoundError(errno.ENOENT, "tenure.output needs an existing folder", str(target.parent))
    if target.exists() and not target.is_file():
        raise OSError(errno.EINVAL, "tenure.output can replace only a regular file", str(target))


def _make_folder(target: Path, name: str) -> Path:
    """One user's drafts of one file share a parent, so they are found without listing a large folder."""
    key = checksum(b"%d/%s" % (os.geteuid(), os.fsencode(target.name)))
    while True:
        folder = target.with_name(DRAFT_PREFIX + key) / name
        with contextlib.ExitStack() as unless_made:
            _note(folder, is_unfinished=True)
            unless_made.callback(_note, folder, is_unfinished=False)
            try:
                os.mkdir(folder.parent, 0o700)
                is_new = True
            except FileExistsError:
                is_new = False
            try:
                if is_new or _is_own_folder(folder.parent):
                    os.mkdir(folder, 0o700)
                    unless_made.pop_all()
                    return folder
                key = os.urandom(8).hex()
            except OSError as error:  # Another writer may have just removed the parent.
                if error.errno not in (errno.ENOENT, errno.ESTALE):
                    raise


def _share_as_the_target(folder: Path, target: Path) -> None:
    """A command may run as another user. The outer folder hides this one's name from all who are not told."""
    with contextlib.suppress(OSError):  # Some file systems have no modes.
        around = target.parent.stat()
        mode = stat.S_IMODE(around.st_mode) | stat.S_IRWXU
        if target.exists():
            old = target.stat()
            if _acl_of(target) or not old.st_mode & stat.S_IRGRP:
                return
            if not old.st_mode & stat.S_IROTH:
                mode &= ~(stat.S_IRWXO | (0 if old.st_gid == around.st_gid else stat.S_IRWXG))
        if mode & (stat.S_IWGRP | stat.S_IWOTH):
            if mode & 0o777 != 0o777 and folder.stat().st_gid != around.st_gid:
                os.chown(folder, -1, around.st_gid)
            folder.chmod(mode)
            folder.parent.chmod(0o711 | (mode & stat.S_ISGID))


def _is_own_folder(path: Path) -> bool:
    status = path.lstat()
    return stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid()


def _note(folder: Path, *, is_unfinished: bool) -> None:
    (_own_folders.add if is_unfinished else _own_folders.discard)(folder)
    Worker.note_draft(folder, is_unfinished)


def _remove(folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    with contextlib.suppress(OSError):
        folder.parent.rmdir()


def _publish(draft: Path, target: Path, block: _Block) -> None:
    try:
        lost = list(_lost_drafts(draft.parent))
        _move_into_place(draft, target, block)
    except FileNotFoundError:
        if draft.parent.exists() or not target.is_file():
            raise
        return  # Another attempt of this task has published the file, and removed this draft.
    for folder in lost:
        with contextlib.suppress(OSError):  # Its writer, if that lives, finds all of it or none.
            _remove(folder.rename(draft.with_name(DRAFT_PREFIX + folder.name)))


def _move_into_place(draft: Path, target: Path, block: _Block) -> None:
    if draft.is_dir():
        message = "tenure.output is for one file, but a folder was made at its draft, and is left there"
        raise IsADirectoryError(errno.EISDIR, message, str(draft))
    if not draft.exists():
        message = f"nothing was written at the draft that tenure.output gave for {target}"
        raise FileNotFoundError(errno.ENOENT, message, str(draft))
    if os.path.exists(log := f"{draft}-wal") and os.path.getsize(log):
        message = "a database's last rows are still in its log. Close it within the block of tenure.output"
        raise OSError(errno.EBUSY, message, str(target))
    for name in sorted({*os.listdir(draft.parent)} - {_LOCK, draft.name}):
        # One that is named after the draft may be a scratch file, and must not replace a file of the user's.
        if block.may_be_scratch(name):
            message = f"tenure.output drops {name!r}, which was left beside the draft of {target}. "
            warnings.warn(message + "Give it a tenure.output of its own, or remove it.", stacklevel=5)
        elif _would_lose(other := target.with_name(name), draft.with_name(name)):
            message = "a file beside the draft of tenure.output may not replace this; use its own path"
            raise FileExistsError(errno.EEXIST, message, str(other))
        else:
            _replace(draft.with_name(name), target.with_name(name))
    _replace(draft, target)
    try:
        _sync(target.parent)
    except OSError as error:
        # This user may be unable to read the folder, and some file systems cannot sync one.
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def _would_lose(old: Path, new: Path) -> bool:
    """The block could not see the old file, and may have meant to add to it."""
    is_repeat = old.is_file() and new.is_file() and filecmp.cmp(old, new, shallow=False)
    return os.path.lexists(old) and not is_repeat


def _lost_drafts(own: Path) -> Iterator[Path]:
    job, task, _ = own.name.split("-")
    for other in {*own.parent.iterdir()} - _own_folders:
        with contextlib.suppress(OSError):
            if not {*os.listdir(other)} - {_LOCK}:
                continue
            if other.name.startswith(f"{job}-{task}-"):
                # An ordinary attempt knows that the other is dead or confined. A confined one must wait.
                Worker.end_if_confined()
                yield other
            else:
                with open(other / _LOCK, "r+b") as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                yield other


def _replace(draft: Path, target: Path) -> None:
    if draft.is_file():
        with contextlib.suppress(FileNotFoundError):
            _keep_private(draft, target)
        # Without this, a power cut could leave the new name on a file whose bytes never reached the disk.
        _sync(draft)
    os.replace(draft, target)


def _keep_private(draft: Path, target: Path) -> None:
    """Gives nobody but its writer any access that they lack to the file which is being replaced."""
    old, new = target.stat(), draft.stat()
    allowed = old.st_mode
    try:
        if new.st_gid != old.st_gid:
            os.chown(draft, -1, old.st_gid)
        if (acl := _acl_of(target)) != _acl_of(draft):
            os.setxattr(draft, _ACL, acl) if acl else os.removexattr(draft, _ACL)
    except OSError:  # The bits now stand for other people, so only what everybody had is safe.
        common = 0 if _acl_of(target) else old.st_mode >> 3 & old.st_mode & stat.S_IRWXO
        allowed = common << 3 | common
    mode = new.st_mode & (allowed | ~(stat.S_IRWXG | stat.S_IRWXO))
    if mode != draft.stat().st_mode:
        draft.chmod(stat.S_IMODE(mode))


def _acl_of(path: Path) -> bytes:
    try:
        return os.getxattr(path, _ACL)
    except OSError:
        return b""


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
