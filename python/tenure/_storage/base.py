"""What folders and buckets can both do."""

import abc
from collections.abc import Sequence
from typing import BinaryIO, Self

Bytes = bytes | bytearray | memoryview


class Storage(abc.ABC):
    """The files under one address. Paths are relative to it, with `/` between their parts."""

    def __init__(self, address: str) -> None:
        self.address = address
        """It is absolute, so another process can give it to `open_address`."""

    def under(self, path: str) -> Self:
        return type(self)(f"{self.address.rstrip('/')}/{path}")

    def identity(self) -> str | None:
        """It changes when the address leads to other files, as after a mount. `None` if it leads nowhere."""
        return self.address

    @abc.abstractmethod
    def read(self, path: str, start: int = 0, size: int | None = None) -> bytes:
        """A file, or a part of it that is shorter if the file ends first. Raises `FileNotFoundError`."""

    @abc.abstractmethod
    def write(self, path: str, *pieces: Bytes) -> None:
        """Makes or replaces a file, and any folders that it needs."""

    @abc.abstractmethod
    def upload(self, path: str, source: BinaryIO) -> None:
        """Like `write`, for an open file that may be larger than memory."""

    @abc.abstractmethod
    def create(self, path: str, data: bytes) -> None:
        """Like `write`, but raises `FileExistsError` for all except the first to try."""

    @abc.abstractmethod
    def names(self, folder: str = "") -> Sequence[str]:
        """The sorted names of the files and folders directly in a folder. An absent folder has none."""

    @abc.abstractmethod
    def remove(self, path: str) -> None:
        """Removes a file, or a folder with all that is in it. It may be absent."""
