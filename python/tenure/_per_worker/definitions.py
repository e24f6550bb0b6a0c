"""The script's classes and globals that a built object relies on.

A stored value brings them each time that it is loaded. A built object is not loaded again, and other tasks
replace them meanwhile. So they are noted as they arrive, and put back for each task that is given the object.
"""

import contextlib
import weakref
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any

from tenure._functions import loaded
from tenure._native import checksum, digest_pickle, hash_pieces
from tenure._script_globals import scripts
from tenure._script_globals.variables import Variable
from tenure._values import classes, pickling


@contextlib.contextmanager
def listening(note: Callable[[Variable], None]) -> Iterator[None]:
    """`note` is told of each that the block's loads bring or mention."""
    task = classes.running
    assert task is not None
    outer, task.listeners = task.listeners, (*task.listeners, note)
    try:
        yield
    finally:
        task.listeners = outer


class Definitions:
    def __init__(self) -> None:
        self.variables = set[Variable]()
        self._script = None if scripts.current is None else weakref.ref(scripts.current)
        self._globals: dict[Variable, scripts.State] = {}
        self._classes: dict[type, classes.Saved] = {}

    def note(self, variable: Variable) -> None:
        self.variables.add(variable)

    def save(self) -> None:
        own = (it for it in self.variables if isinstance(it, type) and not classes.is_of_a_module(it))
        self._classes = {cls: classes.Saved(cls) for cls in own}
        if (script := scripts.current) is not None:
            self._globals = script.keep_for(self, self.variables)

    def put_back(self) -> None:
        """What the running task has brought itself stays."""
        task = classes.running
        assert task is not None
        for cls, saved in self._classes.items():
            if cls not in task.settled:
                saved.restore()
                task.settled[cls] = False
        if self._script is not None and (script := self._script()) is not None:
            script.put_back(self._globals)
        classes.note_loaded(self.variables)


class Premises(Definitions):
    """Those that a builder's handles have brought. Only a build shows which they are."""

    def __init__(self, known: set[Variable]) -> None:
        """`known` are compared in another way."""
        super().__init__()
        self.variables |= known
        self._digests: dict[Variable, object] = {}
        self._changes: list[object] = []

    def note(self, variable: Variable) -> None:
        if variable not in self.variables:
            self._digests[variable] = digest_of(loaded.own_value_of(variable))
        super().note(variable)

    def note_changes(self, changes: dict[object, set[Variable]]) -> None:
        """Those of the task's earlier builders, each with its variables."""
        self._changes = self._relevant(changes)

    def _relevant(self, changes: dict[object, set[Variable]]) -> list[object]:
        return [it for it, variables in changes.items() if not variables.isdisjoint(self._digests)]

    def hold(self, changes: dict[object, set[Variable]]) -> bool:
        """Whether the running task would give that code the same values."""
        if self._relevant(changes) != self._changes:
            return False
        return all(digest_of(loaded.own_value_of(it)) == digest for it, digest in self._digests.items())


def digest_of(value: object) -> object:
    """Of all its pickle, with its buffers and handles. If it has no pickle, this equals no other."""
    try:
        data, buffers, handles = pickling.dump_value(value, _UndatedPickler)
    except Exception:
        return object()
    hashes = [hash_pieces([it]) for it in buffers]
    return digest_pickle(data, hashes) or (checksum(data), *hashes), *(it.binary() for it in handles)


class _UndatedPickler(pickling.ValuePickler):
    def _dynamic_function_reduce(self, function: FunctionType) -> Any:
        """Which submodules are loaded is no part of a function, and its first call may add one."""
        reduced = super()._dynamic_function_reduce(function)
        reduced[2][1]["_cloudpickle_submodules"] = []
        return reduced
