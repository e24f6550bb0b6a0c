"""A compressed file or an archive of the standard library's, which is whole only once it has been closed."""

import contextlib
import fcntl
import io
import os
import weakref
from typing import Any, Self


def expose_descriptor(archive: Any) -> None:
    """Gives a file object to a tar stream, as of the mode "w|gz", which writes to a bare descriptor."""
    below: Any = getattr(getattr(archive, "fileobj", None), "fileobj", None)
    if type(below).__name__ == "_LowLevelFile" and archive.mode == "w" and not archive.closed:
        archive.fileobj.fileobj = io.FileIO(below.fd, "w")


class Archive:
    def __init__(self, layers: list[Any]) -> None:
        """`layers` are the archive and all that it writes through, down to the file on the disk."""
        self.descriptor: int = layers[-1].fileno()
        self.path = os.path.realpath(f"/proc/self/fd/{self.descriptor}")
        self.is_disconnected = False
        self._amount_of_import: int | None = None
        self.with_layers(layers)

    def with_layers(self, layers: list[Any]) -> Self:
        self.layers = [weakref.ref(it) for it in layers]
        return self

    def note_rows_so_far(self) -> None:
        """For one that an import has opened. Tasks that add nothing to it lose nothing."""
        self._amount_of_import = self._amount()

    def has_new_rows(self) -> bool:
        if (raw := self.layers[-1]()) is None or raw.closed:
            return self.is_disconnected and self._amount() not in (self._amount_of_import, None)
        return self._amount_of_import is None or self._amount() != self._amount_of_import

    def disconnect(self) -> None:
        """What is written to it afterwards goes nowhere."""
        if not self.is_disconnected:
            self.is_disconnected = True
            with open(os.devnull, "r+b", 0) as nowhere:
                os.dup2(nowhere.fileno(), self.descriptor, inheritable=False)

    def close(self) -> None:
        """A job's workers end together, and one's stream must not land inside another's."""
        if self.is_disconnected or (raw := self.layers[-1]()) is None or raw.closed:
            return
        with open(os.dup(self.descriptor), "wb", 0) as lock:
            with contextlib.suppress(OSError):  # Some file systems have no locks.
                fcntl.flock(lock, fcntl.LOCK_EX)
            for layer in [it() for it in self.layers]:
                if layer is not None:
                    layer.close()

    def _amount(self) -> int | None:
        """A number that grows as the program adds to it."""
        top, below = (it() for it in self.layers[:2])
        if top is None:
            return None
        try:
            if (members := vars(top).get("members", vars(top).get("filelist"))) is not None:
                return len(members)
            compressor: Any = below if isinstance(top, io.TextIOWrapper | io.BufferedWriter) else top
            compressor.flush = int  # A real flush would write a header, and end a block.
            try:
                top.flush()
                return int(compressor.tell())
            finally:
                del compressor.flush
        except (OSError, ValueError, AttributeError, RuntimeError):  # It is closed, or in use.
            return None
