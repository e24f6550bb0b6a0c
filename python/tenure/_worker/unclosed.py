"""Files that a flush does not make whole, and whether this worker may close them.

Closing one writes its last bytes. That would spoil a file which a retry or the driver has written since, or
which this worker has opened only because it repeated an import.
"""

import contextlib
import fcntl
import io
import os
import sys
import time
import weakref
from collections.abc import Iterator
from typing import Any, Self

_STREAM_FORMATS = ("gzip", "bz2", "lzma")
_LONGEST_CHECK_S = 2
_CHECKS, _BETWEEN_CHECKS_S = 3, 0.1


def is_appending(descriptor: int) -> bool:
    try:
        return bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND)
    except OSError:
        return False


def _is_whole(reader: Any, source: str | io.BytesIO) -> bool | None:
    """Whether it ends where a stream does. `None` if it cannot be read, or not in time."""
    deadline = time.monotonic() + _LONGEST_CHECK_S
    try:
        with reader(source) as it:
            while it.read(1 << 20):
                if time.monotonic() > deadline:
                    return None
    except EOFError:
        return False
    except Exception:
        return None
    return True


def _is_half_written(reader: Any, path: str) -> bool:
    """Another worker's single write may be under way, so the file is read more than once."""
    with contextlib.suppress(OSError):
        for _ in range(_CHECKS):
            if not os.path.getsize(path) or _is_whole(reader, path) is not False:
                break
            time.sleep(_BETWEEN_CHECKS_S)
        else:
            return True
    return False


def _save_beside(path: str, stream: bytes) -> None:
    mode = os.stat(path).st_mode & 0o666
    other = f"{path}.{os.urandom(4).hex()}{os.path.splitext(path)[1]}"
    with open(os.open(other, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(stream)
    print(
        f"tenure: warning: another process is half-way through a stream in {path}, so what this worker's "
        f"tasks have appended to it is in {other}. Give each process its own file.",
        file=sys.stderr,
    )


class Unclosed:
    """One that native code has open."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor, self.inode = descriptor, os.fstat(descriptor).st_ino
        self._own_stamp = self._stamp()
        self._is_of_repeat = False

    def note_opened_by_repeat(self) -> None:
        self._is_of_repeat = True

    def note_end_of_task(self) -> None:
        stamp = self._stamp()
        if stamp is not None and (not self._is_of_repeat or self._offset() == stamp[0]):
            self._own_stamp = stamp

    def is_overtaken(self) -> bool:
        return self._stamp() not in (self._own_stamp, None) and not is_appending(self.descriptor)

    def _offset(self) -> int | None:
        try:
            return os.lseek(self.descriptor, 0, os.SEEK_CUR)
        except OSError:
            return None

    def _stamp(self) -> tuple[int, int] | None:
        with contextlib.suppress(OSError):
            if (status := os.fstat(self.descriptor)).st_ino == self.inode:
                return status.st_size, status.st_mtime_ns
        return None


class Archive(Unclosed):
    """A compressed file or an archive of the standard library's, with all that it writes through."""

    def __init__(self, layers: list[Any]) -> None:
        super().__init__(layers[-1].fileno())
        self.with_layers(layers)
        self._offset_seen = self._offset()
        self._amount_of_repeat: int | None = None

    def with_layers(self, layers: list[Any]) -> Self:
        self.layers = [weakref.ref(it) for it in layers]
        return self

    def note_opened_by_repeat(self) -> None:
        self._amount_of_repeat = self._amount()

    def note_end_of_task(self) -> None:
        if (offset := self._offset()) != self._offset_seen:
            self._offset_seen, self._own_stamp = offset, self._stamp()

    def is_overtaken(self) -> bool:
        self.note_end_of_task()  # A thread of this worker may be what has written to it.
        return super().is_overtaken()

    def disconnect(self) -> None:
        """What is written to it afterwards goes nowhere."""
        with open(os.devnull, "r+b", 0) as nowhere:
            os.dup2(nowhere.fileno(), self.descriptor, inheritable=False)

    def close(self) -> None:
        if self._amount_of_repeat is None or self._amount() not in (self._amount_of_repeat, None):
            with self._appending_at_once():
                for layer in [it() for it in self.layers]:
                    if layer is not None:
                        layer.close()

    @contextlib.contextmanager
    def _appending_at_once(self) -> Iterator[None]:
        """A job's workers end together, and one's stream must not land inside another's."""
        raw, parts = self.layers[-1](), io.BytesIO()
        if raw is None or raw.closed or not is_appending(self.descriptor):
            yield
            return
        modules = (type(it()).__module__ for it in self.layers)
        reader = next((sys.modules[it].open for it in modules if it in _STREAM_FORMATS), None)
        with open(os.dup(self.descriptor), "ab") as file:
            raw.write = parts.write
            try:
                yield
            finally:
                del raw.write
                path, stream = os.path.realpath(f"/proc/self/fd/{file.fileno()}"), parts.getvalue()
                stands_alone = reader and stream and _is_whole(reader, io.BytesIO(stream))
                if stands_alone and _is_half_written(reader, path):
                    _save_beside(path, stream)
                else:
                    file.write(stream)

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
