"""A worker's import must not remove rows from a SQLite database that the driver's command line names.

The source cannot show that it would, since a helper or a library may hold the statement. So SQLite is made to
ask, until the import ends.
"""

import contextlib
import gc
import importlib
import os
import re
import sys
import threading
import weakref
from collections.abc import Callable
from types import ModuleType
from typing import Any

from tenure import _command_line

_DELETE, _DROP_TABLE, _DROP_VIEW, _DROP_VIRTUAL_TABLE = 9, 11, 17, 30
_URI = re.compile(r"(?:sqlite[+\w]*:///(?:file:)?|file:)([^?]+)")
_OF_AN_INDEX = ("_node", "_parent", "_rowid")
"""An R-tree prepares a `delete` for each of these tables, even if it is only read."""

_of_earlier_imports: dict[int, bool] = {}
"""Connections by their ids, since they cannot be held weakly, each with whether threads may share it."""


def _is_named(path: str) -> bool:
    """An argument may also be a URI, such as `file:risk.db?mode=rwc` or `sqlite:///risk.db`."""
    named = {os.path.realpath(it) for it in _command_line.named_paths()}
    for word in map(str, sys.argv[1:]):
        if uri := _URI.search(word):
            named.add(os.path.realpath(uri[1]))
    return bool(path) and os.path.realpath(path) in named


class Guard:
    """For one import, with those within it. `is_the_drivers` is asked only before rows would be removed."""

    def __init__(self, is_the_drivers: Callable[[str], bool]) -> None:
        self._is_the_drivers, self._refused = is_the_drivers, ""
        self._watched: list[tuple[Any, weakref.ref[Any]]] = []
        kind = getattr(sys.modules.get("sqlite3"), "Connection", ())
        for it in gc.get_objects() if _of_earlier_imports else ():
            if id(it) in _of_earlier_imports and issubclass(type(it), kind):
                self._watch(it, _of_earlier_imports.get(id(it), True))

    def stand_ins(self) -> dict[tuple[Any, str], Any]:
        with contextlib.suppress(ImportError):  # Python may be built without it.
            importlib.import_module("sqlite3")
        methods: dict[tuple[Any, str], Any] = {
            (sys.modules.get(it), "connect"): self._connect for it in ("sqlite3", "sqlite3.dbapi2")
        }
        methods |= {(threading, it): self._start for it in ("_start_new_thread", "_start_joinable_thread")}
        return {at: it for at, it in methods.items() if at[1] in getattr(at[0], "__dict__", ())}

    def _connect(self, real: Any, /, *args: Any, **options: Any) -> Any:
        is_shared = not options.get("check_same_thread", all(args[4:5]))
        self._watch(connection := real(*args, **options), is_shared)
        return connection

    def _start(self, real: Any, /, *args: Any, **options: Any) -> Any:
        for connection, authorize in self._watched:
            if _of_earlier_imports.get(id(connection)) and authorize() is not None:
                with contextlib.suppress(Exception):
                    connection.set_authorizer(None)
                    if self._refused:
                        connection.rollback()
        return real(*args, **options)

    def _watch(self, connection: Any, is_shared: bool) -> None:
        """Threads that share an authorizer deadlock: one has SQLite's lock, and another the interpreter's."""
        if is_shared and threading.active_count() > 1:
            return
        # It refers to its module only through a callback. That may be an authorizer, which we cannot restore.
        if any(type(it) is ModuleType for it in gc.get_referents(connection)):
            return
        views: set[str] = set()  # SQLite also asks for a `delete` from each that is dropped.

        def authorize(action: int, table: str, _: object, database: str, trigger: str | None) -> bool:
            """True denies it. After that all is denied, or the import might catch the error and add rows."""
            if action == _DROP_VIEW:
                views.add(table)
            removes = action in (_DROP_TABLE, _DROP_VIRTUAL_TABLE) or (
                action == _DELETE and not table.startswith("sqlite_") and not table.endswith(_OF_AN_INDEX)
            )
            is_allowed = database != "main" or trigger is not None or table in views
            if removes and not is_allowed and self._is_the_drivers(path):
                self._refused = path
            return bool(self._refused)

        with contextlib.suppress(Exception):  # It is closed, or another thread's.
            cursor = sys.modules["sqlite3"].Cursor(connection)
            path = os.fsdecode(cursor.execute("pragma database_list").fetchall()[0][2])
            if _is_named(path):
                connection.set_authorizer(authorize)
                self._watched.append((connection, weakref.ref(authorize)))
                _of_earlier_imports[id(connection)] = is_shared

    def stop(self) -> str:
        """Returns the database from which it has refused to remove rows, if any."""
        while self._watched:
            connection, authorize = self._watched.pop()
            if authorize() is None:  # It is closed, or shared, or has the import's own authorizer.
                _of_earlier_imports.pop(id(connection), None)
                continue
            with contextlib.suppress(Exception):
                connection.set_authorizer(None)
                if self._refused:  # It must not keep the driver's database locked.
                    connection.rollback()
        return self._refused

    def finish(self) -> None:
        if self.stop():
            raise ImportError(
                f"This import would remove rows from {self._refused}, which the driver uses. Reset the "
                "database in a function, and not at import."
            )
