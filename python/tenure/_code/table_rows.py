"""How far each table of an SQLite database has been filled. A saved run stores this."""

import contextlib
import os
import urllib.parse
from collections.abc import Collection, Iterator
from typing import TYPE_CHECKING

from tenure._native import checksum

if TYPE_CHECKING:
    import sqlite3

ENDINGS = "-journal", "-shm", "-wal"
"""Those of the files that SQLite keeps beside a database."""
_PATIENCE_S = 0.2

_unreadable = set[str]()
"""Those that could not be read last time. A connection may keep its lock for good, so a caller that
`is_hurried` does not wait again.
"""


def _connect(path: str, patience_s: float = _PATIENCE_S) -> contextlib.closing["sqlite3.Connection"]:
    """SQLite itself opens the file, so this process keeps its locks on it. A connection that could only read
    would leave the files of a write-ahead log behind.
    """
    import sqlite3

    address = f"file:{urllib.parse.quote(os.fsencode(path))}?mode=rw"
    return contextlib.closing(sqlite3.connect(address, uri=True, timeout=patience_s))


def _quoted(table: str) -> str:
    return '"' + table.replace('"', '""') + '"'


def last_rows(path: str, is_hurried: bool = False) -> dict[str, int] | None:
    """By table, the highest row id, or 1 for one that has rows with no ids. `None` if it cannot be read."""
    import sqlite3

    if not os.path.isfile(path):
        return {}
    found, patience_s = {}, 0 if is_hurried and path in _unreadable else _PATIENCE_S
    with contextlib.suppress(sqlite3.Error), _connect(path, patience_s) as database:
        database.execute("begin")
        tables = (
            "select name from sqlite_master where rootpage and type = 'table' and name not like 'sqlite%'"
        )
        for (table,) in database.execute(tables).fetchall():
            try:
                last = database.execute(f"select max(_rowid_) from {_quoted(table)}").fetchone()[0]
            except sqlite3.OperationalError:
                last = database.execute(f"select exists(select 1 from {_quoted(table)})").fetchone()[0]
            found[table] = last if isinstance(last, int) else 0
        _unreadable.discard(path)
        return found
    _unreadable.add(path)
    return None


def mark_of(path: str, table: str, row_id: int) -> str:
    """The version of the schema, and a checksum of that row. It is empty if there is no such row."""
    return "".join(_marks(path, f"{_quoted(table)} where _rowid_ = {row_id}"))


def are_renumbered(path: str, table: str, marks: Collection[str]) -> bool:
    """Whether all those rows are there, perhaps with other ids. `VACUUM` changes the version."""
    versions, missing = {it.partition(" ")[0] for it in marks}, {it.partition(" ")[2] for it in marks}
    for mark in _marks(path, _quoted(table)) if all(marks) else ():
        version, _, row = mark.partition(" ")
        missing.discard(row)
        if versions == {version} or not missing:
            return versions != {version}
    return False


def _marks(path: str, rows: str) -> Iterator[str]:
    import sqlite3

    with contextlib.suppress(sqlite3.Error), _connect(path) as database:
        database.text_factory = bytes
        (version,) = database.execute("pragma schema_version").fetchone()
        for row in database.execute(f"select * from {rows}"):
            yield f"{version} {checksum(ascii(row).encode())[:16]}"


def changed_s(path: str) -> float:
    """When the database last changed, in seconds since 1970. Any reader makes an empty write-ahead log."""
    latest = 0.0
    with contextlib.suppress(OSError):
        latest = os.stat(path).st_ctime
        if (log := os.stat(f"{path}-wal")).st_size:
            latest = max(latest, log.st_mtime)
    return latest
