"""The contents of objects that cannot be pickled, for the checkpoints of an executor with one worker.

The initializer or an import makes such an object again in a new worker, but without what calls have put in
it. For the kinds here, that is noticed. It is then moved, or the new worker raises. `_survey` looks at
any other kind.
"""

import contextlib
import gc
import io
import itertools
import operator
import sys
from collections import deque
from collections.abc import Callable, Iterable
from types import GeneratorType
from typing import Any, cast

from tenure import _modules
from tenure._summaries import is_data_of

_READERS = io.BufferedReader, io.TextIOWrapper
_MOST_PARTS = 1000
"""They are looked at before and after every call."""
_LARGEST_DATABASE_BYTES = 16 << 20
"""It is sent to the caller after each call that changes it."""


def found_in(value: object) -> list[object]:
    """The objects of the known kinds in it, in an order that is the same in every worker."""
    found, seen, waiting = [], set(), deque([value])
    while waiting:
        if id(part := waiting.popleft()) not in seen:
            seen.add(id(part))
            if _marker_of(part) is not None:
                found.append(part)
            else:
                waiting += itertools.islice(parts_of(part), max(_MOST_PARTS - len(seen) - len(waiting), 0))
    return found


def is_known(obj: object) -> bool:
    return _marker_of(obj) is not None


def mark_of(obj: Any) -> object:
    """Changes when its contents do."""
    with contextlib.suppress(Exception):  # It is closed, or belongs to another thread.
        return marker(obj) if (marker := _marker_of(obj)) else None
    return None


def contents_of(obj: Any) -> object:
    """Raises if they cannot be moved."""
    if mark_of(obj) is None:
        return None
    if type(obj) in _READERS:
        return obj.tell()
    if _marker_of(obj) is _mark_of_database:
        return _contents_of_database(obj)
    raise TypeError(f"a call has changed a {type(obj).__name__!r} object, which cannot be pickled")


def put_contents(obj: Any, contents: Any) -> None:
    if contents is not None:
        obj.seek(contents) if type(obj) in _READERS else _fill_database(obj, *contents)


def _marker_of(obj: object) -> Callable[[Any], object] | None:
    kind = type(obj)
    if issubclass(kind, getattr(sys.modules.get("sqlite3"), "Connection", ())):
        return _mark_of_database
    if kind is GeneratorType:
        return _mark_of_generator
    if _module_of(kind) in ("_hashlib", "_blake2"):
        return lambda it: it.digest(32) if it.name.startswith("shake") else it.digest()
    if _module_of(kind) == "zlib" and hasattr(kind, "copy"):
        return lambda it: (hash(it.copy().flush()), getattr(it, "eof", None))
    if kind is io.TextIOWrapper and type(cast(Any, obj).buffer) is io.BufferedReader:
        return _mark_of_text_file
    return io.BufferedReader.tell if kind is io.BufferedReader else None


def _mark_of_text_file(file: Any) -> object:
    try:
        return file.tell()
    except OSError:  # `next` has disabled that, so only how far it has read ahead is known.
        return "iterated", file.buffer.tell()


def _module_of(kind: type) -> str:
    """A metaclass may have a `__getattribute__` of its own."""
    return str(vars(type)["__module__"].__get__(kind))


def parts_of(value: Any) -> Iterable[object]:
    kind = type(value)
    if issubclass(kind, dict):
        return dict.values(value)
    if issubclass(kind, list | tuple):
        return (list if issubclass(kind, list) else tuple).__iter__(value)
    with contextlib.suppress(AttributeError):  # It has slots.
        if is_data_of(_module_of(kind), _modules.records):
            return [object.__getattribute__(value, "__dict__")]
    return ()


def _mark_of_generator(generator: Any) -> object:
    """Where it is, its variables, and the iterators of its loops."""
    frame = generator.gi_frame  # First, since this makes the frame one of its parts.
    return frame and frame.f_lasti, [_mark_of_local(it) for it in gc.get_referents(generator)]


def _mark_of_local(value: Any) -> object:
    """It leaves out the contents, which may be large, and which change while the generator stands still."""
    kind = type(value)
    if kind is GeneratorType:
        return mark_of(value)
    if _module_of(kind) == "builtins" and kind.__name__.endswith("iterator"):
        return operator.length_hint(value)
    return repr(value) if kind is float else hash(value) if kind is int else id(value)


# SQLite


def _mark_of_database(connection: Any) -> object:
    """`None` if all is committed to a file, and so outlasts the worker."""
    if not _files_of(connection)[0]:
        return connection.total_changes, connection.in_transaction, _pragma(connection, "schema_version")
    is_always_open = getattr(connection, "autocommit", None) is False
    return (connection.total_changes or None) if connection.in_transaction and not is_always_open else None


def _contents_of_database(connection: Any) -> tuple[bytes, bool] | None:
    if connection.in_transaction and any(_files_of(connection)):
        raise TypeError("a call has left changes to a file of SQLite uncommitted")
    size = _pragma(connection, "page_count")[0][0] * _pragma(connection, "page_size")[0][0]
    if size > _LARGEST_DATABASE_BYTES:
        raise TypeError(
            f"a call has changed a database in memory of over {_LARGEST_DATABASE_BYTES >> 20} MiB"
        )
    return (connection.serialize(), connection.in_transaction) if size else None


def _fill_database(connection: Any, data: bytes, in_transaction: bool) -> None:
    """An open transaction goes on, but cannot be rolled back, since what it replaced has not been moved."""
    sqlite3 = sys.modules["sqlite3"]
    if connection.in_transaction:
        connection.execute("commit")
    with contextlib.closing(sqlite3.connect(":memory:")) as copy:
        copy.deserialize(data)
        copy.backup(connection)
    if in_transaction:
        connection.execute("begin")

        def authorize(action: int, statement: str | None, *_: object) -> int:
            nonlocal in_transaction
            in_transaction &= (action, statement) != (sqlite3.SQLITE_TRANSACTION, "COMMIT")
            is_denied = in_transaction and (action, statement) == (sqlite3.SQLITE_TRANSACTION, "ROLLBACK")
            return int(sqlite3.SQLITE_DENY if is_denied else sqlite3.SQLITE_OK)

        connection.set_authorizer(authorize)


def _files_of(connection: Any) -> list[str]:
    """That of the main database comes first. One in memory has an empty name."""
    return [file for _, _, file in _pragma(connection, "database_list")]


def _pragma(connection: Any, name: str) -> list[Any]:
    """A plain cursor has none of the program's own ways to make rows."""
    return list(sys.modules["sqlite3"].Cursor(connection).execute(f"pragma {name}"))
