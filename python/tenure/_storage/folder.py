"""Files in a folder. fsspec's local files are not used, because it neither syncs them nor their folders."""

import contextlib
import os
import shutil
from collections.abc import Callable, Sequence

from tenure._native import DRAFT_PREFIX
from tenure._storage.base import Bytes, Storage

# A confined attempt may rename only a draft with the first prefix. Saved runs may have some with the second.
_DRAFT_PREFIXES = (DRAFT_PREFIX, ".draft-")


class Folder(Storage):
    def read(self, path: str, start: int = 0, size: int | None = None) -> bytes:
        with open(os.path.join(self.address, path), "rb") as file:
            file.seek(start)
            return file.read(size)

    def write(self, path: str, *pieces: Bytes) -> None:
        self._publish(path, pieces, os.replace)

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
                (shutil.rmtree if os.path.isdir(target) else os.remove)(target)

    def _publish(self, path: str, pieces: Sequence[Bytes], move: Callable[[str, str], None]) -> None:
        target = os.path.join(self.address, path)
        folder = os.path.dirname(target)
        _make_folder(folder)
        draft = os.path.join(folder, DRAFT_PREFIX + os.urandom(8).hex())
        try:
            with open(draft, "xb") as file:
                file.writelines(pieces)
                file.flush()
                os.fsync(file)
            move(draft, target)
        finally:
            with contextlib.suppress(FileNotFoundError):
                os.remove(draft)
        _sync(folder)


def _make_folder(folder: str) -> None:
    """A new folder is lost in a power cut unless its parent is synced, so `os.makedirs` is not enough."""
    if not os.path.isdir(folder):
        _make_folder(parent := os.path.dirname(folder))
        with contextlib.suppress(FileExistsError):
            os.mkdir(folder)
        _sync(parent)


def _sync(folder: str) -> None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
