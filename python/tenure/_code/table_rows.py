"""How far each table of an SQLite database has been filled. A saved run stores this."""

import contextlib
import os
import urllib.parse

ENDINGS = "-journal", "-shm", "-wal"
"""Those of the files that SQLite keeps beside a database."""
_PATIENCE_S = 0.2


def last_rows(path: str) -> dict[str, int] | None:
    """By table, the highest row id, or 1 for one that has rows with no ids. `None` if it cannot be read.

    SQLite itself opens the file, so this process keeps its locks on it. A connection that could only read
    would leave the files of a write-ahead log behind.
    """
    import sqlite3

    if not os.path.isfile(path):
        return {}
    address, found = f"file:{urllib.parse.quote(os.fsencode(path))}?mode=rw", {}
    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(sqlite3.connect(address, uri=True, timeout=_PATIENCE_S)) as database,
    ):
        database.execute("begin")
        tables = (
            "select name from sqlite_master where rootpage and type = 'table' and name not like 'sqlite%'"
        )
        for (table,) in database.execute(tables).fetchall():
            quoted = table.replace('"', '""')
            try:
                last = database.execute(f'select max(_rowid_) from "{quoted}"').fetchone()[0]
            except sqlite3.OperationalError:
                last = database.execute(f'select exists(select 1 from "{quoted}")').fetchone()[0]
            found[table] = last if isinstance(last, int) else 0
        return found
    return None


def changed_s(path: str) -> float:
    """When the database last changed, in seconds since 1970. Any reader makes an empty write-ahead log."""
    latest = 0.0
    with contextlib.suppress(OSError):
        latest = os.stat(path).st_ctime
        if (log := os.stat(f"{path}-wal")).st_size:
            latest = max(latest, log.st_mtime)
    return latest
