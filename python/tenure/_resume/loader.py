"""Gives handles on saved values.

Each value is unpickled by a task of its own, which is submitted as its name comes up. So it has the classes,
the globals and the search path of that moment. One task reads the bytes of small neighbours together, since a
request to the storage for each of a million numbers would take far longer than the script's own loop.
"""

import contextlib
import datetime
import functools
import numbers
import sys
import threading
from typing import Any, cast

from tenure._api.results import put
from tenure._decorator import remote
from tenure._native import ObjectRef
from tenure._resume import paths, values
from tenure._resume.index import Entry, File, Found
from tenure._resume.saver import script_class
from tenure.exceptions import ResumeError

_GROUP_NAMES, _GROUP_BYTES = 128, 1 << 20
_INSPECTED_BYTES, _INSPECTED_OPCODES = 64 << 20, 1_000_000


class Loader:
    def __init__(self, folder: values.Folder) -> None:
        self._folder, self._lock = folder, threading.Lock()
        # Unlike tenure's own function, a partial one carries the caller's state, which an import may need.
        self._load, self._fetch, self._unpickle = (
            remote(name="load_checkpoints")(functools.partial[Any](it))
            for it in (values.load, values.fetch, values.unpickle)
        )
        self._unclaimed: dict[tuple[str, int], ObjectRef[bytes]] = {}

    def handle(self, found: Found) -> ObjectRef[Any]:
        (file, position, _), entry = found, found.entry
        names = file.classes if entry.classes is None else entry.classes
        classes = {it: cls for it in names if (cls := script_class(it)) is not None}
        arguments = self._folder, entry.name, file.path, entry.place, entry.items is not None, classes
        if entry.kind == "put":  # A task's result would have fixed globals, and copies of sentinels.
            return put(values.load(*arguments))
        with self._lock:
            if (file.path, position) not in self._unclaimed:
                first, group = _group_of(file, position)
                if len(group) == 1:
                    return self._load.remote(*arguments)
                fetch: Any = self._fetch.options(num_returns=len(group))
                pickles = fetch.remote(self._folder, entry.name, file.path, [it.place for it in group])
                self._unclaimed |= {(file.path, at): it for at, it in enumerate(pickles, first)}
            data = self._unclaimed.pop((file.path, position))
        return self._unpickle.remote(data, entry.items is not None, classes)

    def has_paths(self, found: Found) -> bool:
        """A value that the driver cannot look at may have anything."""
        if (known := found.entry.has_paths) is None and (data := self._pickle_of(found)) is not None:
            known = paths.are_in_pickle(data, _INSPECTED_OPCODES)
        return known is not False

    def has_only_numbers(self, found: Found) -> bool:
        """Dates count as numbers."""
        with contextlib.suppress(Exception):  # Whatever loading it in the driver raises.
            if not found.entry.has_paths and (data := self._pickle_of(found)) is not None:
                return _has_only_numbers(values.unpickle(data, False, {}))
        return False

    def _pickle_of(self, found: Found) -> bytes | None:
        with contextlib.suppress(ResumeError):
            if (entry := found.entry).size <= _INSPECTED_BYTES:
                return cast(bytes, values.fetch(self._folder, entry.name, found.file.path, [entry.place]))
        return None

    def parts(self, saved: list[Found]) -> dict[range, ObjectRef[Any]]:
        """Those of a batch, in order, by their items."""
        found = {range(*items[:2]): self.handle(it) for it in saved if (items := it.entry.items)}
        return dict(sorted(found.items(), key=lambda it: it[0].start))


def _has_only_numbers(value: Any) -> bool:
    if type(value) is dict:
        value = [*value.items()]
    if type(value) in (list, tuple):
        return all(map(_has_only_numbers, value))
    if type(value) is getattr(sys.modules.get("numpy"), "ndarray", None):
        return value.dtype.kind in "biufcmM"
    return isinstance(value, numbers.Number | datetime.date)


def _group_of(file: File, position: int) -> tuple[int, list[Entry]]:
    """Groups are made by halving, so they never overlap, in whatever order their names come up."""
    length = _GROUP_NAMES
    while True:
        first = position - position % length
        group = file.entries[first : first + length]
        if length == 1 or sum(it.size for it in group) <= _GROUP_BYTES:
            return first, group
        length //= 2
