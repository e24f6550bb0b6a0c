"""Submits the tasks that load saved values.

One task loads a value's small neighbours too, whose handles wait here until their names come up. A task and a
request for each of a million numbers would take far longer than the script's own loop.
"""

import functools
import threading
from typing import Any

from tenure._decorator import remote
from tenure._native import ObjectRef
from tenure._resume import values
from tenure._resume.index import File
from tenure._resume.saver import script_class

_GROUP_NAMES, _GROUP_BYTES = 128, 1 << 20


class Loader:
    def __init__(self, folder: values.Folder) -> None:
        self._folder, self._lock = folder, threading.Lock()
        # Unlike tenure's own function, a partial one carries the caller's state, which an import may need.
        self._load = remote(name="load_checkpoints")(functools.partial(values.load))
        self._unclaimed: dict[tuple[str, int], ObjectRef[Any]] = {}

    def handle(self, file: File, position: int) -> ObjectRef[Any]:
        with self._lock:
            if (file.path, position) not in self._unclaimed:
                self._submit(file, position)
            return self._unclaimed.pop((file.path, position))

    def parts(self, saved: list[tuple[File, int]]) -> dict[range, ObjectRef[Any]]:
        """Those of a batch, in order, by their items."""
        found = {
            range(*items[:2]): self.handle(file, at)
            for file, at in saved
            if (items := file.entries[at].items)
        }
        return dict(sorted(found.items(), key=lambda it: it[0].start))

    def _submit(self, file: File, position: int) -> None:
        """Groups are made by halving, so they never overlap, in whatever order their names come up."""
        length = _GROUP_NAMES
        while True:
            first = position - position % length
            group = file.entries[first : first + length]
            if length == 1 or sum(it.size for it in group) <= _GROUP_BYTES:
                break
            length //= 2
        classes = {it: found for it in file.classes if (found := script_class(it)) is not None}
        load = self._load.options(num_returns=len(group))
        name, parts = file.entries[position].name, {at for at, it in enumerate(group) if it.items}
        handles = load.remote(self._folder, name, file.path, [it.place for it in group], parts, classes)
        for at, handle in enumerate(handles if group[1:] else [handles], first):
            self._unclaimed[file.path, at] = handle
