"""Files in a folder. fsspec's local files are not used, because it neither syncs them nor their folders."""

import contextlib
import errno
import functools
import os
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import BinaryIO

from tenure._native import DRAFT_PREFIX
from tenure._storage.access import PRIVATE_FILE, PRIVATE_FOLDER, Access
from tenure._storage.base import Bytes, Storage

# A confined attempt may rename only a draft with the first prefix. Saved runs may have some with the second.
_DRAFT_PREFIXES = (DRAFT_PREFIX, ".draft-")
_PIECE_BYTES = 1 << 20


class Folder(Storage):
    def identity(self) -> str | None:
        with contextlib.suppress(FileNotFoundError):
            status = os.stat(self.address)
            return f"{status.st_dev} {status.st_ino}"
        return None

    def read(self, path: str, start: int = 0, size: int | None = None) -> bytes:
        with open(os.path.join(self.address, path), "rb") as file:
            file.seek(start)
            return file.read(size)

    def write(self, path: str, *pieces: Bytes) -> None:
        self._publish(path, pieces, os.replace)

    def upload(self, path: str, source: BinaryIO) -> None:
        _make_folder(self.address)
        size, disk = os.fstat(source.fileno()).st_size, shutil.disk_usage(self.address)
        if disk.total and size > disk.free:  # Trying would fill the disk for every other job.
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self._publish(path, (source.read(_PIECE_BYTES) for _ in range(0, size, _PIECE_BYTES)), os.replace)

    def create(self, path: str, data: bytes) -> None:
        self._publish(path, [data], os.link)

    def names(self, folder: str = "") -> Sequence[str]:
        try:
            found = os.listdir(os.path.join(self.address, folder))
        except (FileNotFoundError, NotADirectoryError):
            return []
        return sorted(name for name in found if not name.startswith(_DRAFT_PREFIXES))

    def remove(self, path: str) -> None:
        target = os.path.join(self.address, path)
        while os.path.lexists(target):
            with contextlib.suppress(FileNotFoundError):  # Another process is removing it too.
                is_folder = os.path.isdir(target) and not os.path.islink(target)
                (shutil.rmtree if is_folder else os.remove)(target)

    def _publish(self, path: str, pieces: Iterable[Bytes], move: Callable[[str, str], None]) -> None:
        target = os.path.join(self.address, path)
        folder = os.path.dirname(target)
        draft, opened = _new_draft(folder)
        try:
            with opened as file:
                Access.below(folder).grant(file.fileno())
                file.writelines(pieces)
                file.flush()
                os.fsync(file)
            move(draft, target)
        finally:
            with contextlib.suppress(FileNotFoundError):
                os.remove(draft)
        _sync(folder)


def _new_draft(folder: str, tries: int = 16) -> tuple[str, BinaryIO]:
    try:
        _make_folder(folder)
        return (draft := _draft_in(folder)), open(
            draft, "xb", opener=functools.partial(os.open, mode=PRIVATE_FILE)
        )
    except OSError as error:
        # Another writer's new shared folder can replace this one for as long as it is empty.
        if error.errno not in (errno.ENOENT, errno.ESTALE) or tries == 1:
            raise
        return _new_draft(folder, tries - 1)


def _make_folder(folder: str) -> None:
    """A new folder is lost in a power cut unless its parent is synced, so `os.makedirs` is not enough."""
    if not os.path.isdir(folder):
        _make_folder(parent := os.path.dirname(folder))
        if (access := Access.below(parent)).is_private:
            with contextlib.suppress(FileExistsError):
                os.mkdir(folder, PRIVATE_FOLDER)
        else:
            _make_shared_folder(folder, access)
        _sync(parent)


def _make_shared_folder(folder: str, access: Access) -> None:
    """Another user must never find it closed, even if this process dies."""
    os.mkdir(draft := _draft_in(os.path.dirname(folder)), PRIVATE_FOLDER)
    try:
        with _opened(draft, os.O_NOFOLLOW) as descriptor:
            access.grant(descriptor)
        os.rename(draft, folder)
    except OSError:
        os.rmdir(draft)
        if not os.path.isdir(folder):
            raise


def _draft_in(folder: str) -> str:
    return os.path.join(folder, DRAFT_PREFIX + os.urandom(8).hex())


def _sync(folder: str) -> None:
    with _opened(folder) as descriptor:
        os.fsync(descriptor)


@contextlib.contextmanager
def _opened(folder: str, flags: int = 0) -> Iterator[int]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
