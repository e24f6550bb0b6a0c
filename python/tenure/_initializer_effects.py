"""What the initializer of an executor with one worker has left, to compare with its run in the next worker.

The program counts on one run. So a second must make the same values, and may empty, replace or remove only
the files that are still as the first left them.
"""

import contextlib
import functools
import marshal
import os
import stat
import tempfile
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any, NamedTuple

from tenure import _databases, _native, _open_files, _unpicklable
from tenure._code import writes

_ATOMS = {bool, bytes, float, int, str, type(None)}

Files = dict[str, tuple[int, int] | None]
"""By path, the size and the time of the last change."""


class Effects(NamedTuple):
    variables: dict[Any, object]
    """The marks of those that it has changed, by place."""
    environment: dict[str, str | None]
    folder: Any
    """`None` unless it has moved."""
    files: Files


def mark_of(value: Any) -> object:
    """Is equal for equal values in any worker. Of a lock or a connection, it has only the class.

    One that cannot be pickled is taken apart completely, since each of its parts may lead back to the whole.
    """
    with contextlib.suppress(Exception):
        return _native.digest(value)
    marks, seen, waiting = list[object](), dict[int, tuple[object, int]](), [value]
    while waiting:
        if type(part := waiting.pop()) in _ATOMS:
            marks.append(part)
            continue
        if id(part) not in seen:
            parts = _parts_of(part)
            waiting += parts
            marks.append((type(part).__qualname__, len(parts), None if parts else _digest_of(part)))
            seen[id(part)] = part, len(seen)
        marks.append(seen[id(part)][1])
    return _native.checksum(marshal.dumps(marks, 2))


def _parts_of(value: Any) -> list[object]:
    if type(value) is FunctionType:
        return [value.__code__, value.__defaults__, *map(_contents_of, value.__closure__ or ())]
    if type(value) is tempfile._TemporaryFileWrapper:
        return [value.name]
    return [*_unpicklable.parts_of(value), *(dict.keys(value) if issubclass(type(value), dict) else ())]


def _digest_of(value: object) -> int | None:
    with contextlib.suppress(Exception):
        return _native.digest(value)
    return None


def _contents_of(cell: Any) -> object:
    with contextlib.suppress(ValueError):  # It is empty.
        return cell.cell_contents
    return None


_on_change: Callable[[str, str], None] | None = None


@contextlib.contextmanager
def watching_files(earlier: Files | None) -> Iterator[Files]:
    """Finds those that the initializer writes. `earlier` are those of its run in a lost worker."""
    global _on_change
    written, refusals = Files(), list[Exception]()

    kept = Files()  # Those that a second run opens as they are, as it found them.
    made = set[str]()  # The folders that this run has made, which hold nothing of an earlier one's.

    def on_change(path: str, event: str) -> None:
        if _open_files.is_left_to_imports(path) or path in written:
            return
        if event == "os.mkdir" and not os.path.lexists(path):
            made.add(path)
        elif event == "update" and earlier is not None:
            kept.setdefault(path, _status_of(path))
        elif event in ("open", "os.remove", "os.rename", "os.truncate"):
            is_as_left = earlier is None or _status_of(path) in (None, earlier.get(path))
            if not is_as_left or (earlier is not None and path not in made and _is_a_full_folder(path)):
                refusals.append(
                    RuntimeError(f"it would destroy {path}, which a lost worker's calls may have written")
                )
                raise refusals[-1]
            written[path] = None

    _install_hook()
    _on_change = on_change
    try:
        with contextlib.nullcontext() if earlier is None else _keeping_rows():
            yield written
    finally:
        _on_change = None
    if refusals:  # The initializer has caught it.
        raise refusals[0]
    for path, status in kept.items():  # No event comes before the `truncate` of an open file.
        if status is not None and path not in written and (_status_of(path) or (0, 0))[0] < status[0]:
            raise RuntimeError(f"it has cut {path} short, which a lost worker's calls may have written")
    written |= {path: _status_of(path) for path in written}


@contextlib.contextmanager
def _keeping_rows() -> Iterator[None]:
    """SQLite raises no audit event for its writes, and so is made to ask."""
    is_running = True
    guard = _databases.Guard(lambda _: is_running, is_watched=lambda path: is_running and bool(path))
    with contextlib.ExitStack() as stack:
        for (module, name), stand_in in guard.stand_ins().items():
            real = getattr(module, name)
            setattr(module, name, ours := functools.update_wrapper(functools.partial(stand_in, real), real))
            stack.callback(_restore, module, name, ours, real)
        try:
            yield
        finally:
            is_running = False
            if refused := guard.stop():
                raise RuntimeError(
                    f"it would remove rows from {refused}, which a lost worker's calls may have added"
                )


def _restore(module: Any, name: str, ours: object, real: object) -> None:
    if getattr(module, name) is ours:  # Otherwise the initializer has replaced it, and its calls need that.
        setattr(module, name, real)


@functools.cache
def _install_hook() -> None:
    writes.watch_all(lambda path, event: _on_change(path, event) if _on_change else None, tells_appends=True)


def _is_a_full_folder(path: str) -> bool:
    with contextlib.suppress(OSError):
        return not os.path.islink(path) and bool(os.listdir(path))
    return False


def _status_of(path: str) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.lstat(path)).st_mode):
            return status.st_size, status.st_mtime_ns
    return None
