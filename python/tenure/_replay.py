"""Makes the caller's changes to a module when this worker imports it, and no sooner.

Importing a module that no call needs could repeat what only the caller should do, such as opening a report
for writing. So imports come in another order than the caller's. While one runs, the changes that the caller
made after it are taken back, and it reads the values that it read there.
"""

import contextlib
import importlib
import sys
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple

from tenure import _import_context, _modules


class Change(NamedTuple):
    module: str
    make: Callable[[], object]
    save: Callable[[], Callable[[], object]]
    """Returns what puts the variable back as it is now."""


class Import(NamedTuple):
    module: str
    context: _import_context.Context
    is_dependent: bool
    """Whether it may read a variable that has been changed."""


class Replay(_modules.Finder):
    """A time is a position among the steps."""

    def __init__(self, steps: list[Change | Import]) -> None:
        self._changes = {time: it for time, it in enumerate(steps) if isinstance(it, Change)}
        self._imports = {it.module: (time, it) for time, it in enumerate(steps) if isinstance(it, Import)}
        self._unimported = {it.module for it in steps} - sys.modules.keys()
        self._times = [len(steps)]
        """The end, and those of the steps that are under way."""
        self._undo: dict[int, Callable[[], object]] = {}
        self._redo: dict[int, Callable[[], object]] = {}

    def import_in_order(self, first: list[str]) -> list[str]:
        """With no later change in between. Returns those that fail."""
        failed = []
        for name in first:
            with self._at(self._imports[name][0]):
                failed += [] if can_import(name) else [name]
        self._catch_up()
        return failed

    def adapt(self, spec: ModuleSpec) -> None:
        if spec.name in self._unimported and hasattr(spec.loader, "exec_module"):
            spec.loader = Loader(spec.loader, self.execute)  # type: ignore[assignment]

    def execute(self, loader: Any, module: ModuleType, name: str) -> None:
        if sys.modules.get(name) is not module:  # It is somebody's private copy.
            loader.exec_module(module)
            return
        time, step = self._imports.get(name, (0, None))
        with contextlib.ExitStack() as stack:
            stack.callback(self._catch_up)
            if step is not None:
                if step.is_dependent:
                    stack.enter_context(self._at(time))
                    self._catch_up()
                stack.enter_context(_import_context.within(step.context))
            loader.exec_module(module)
            self._unimported.discard(name)

    @contextlib.contextmanager
    def _at(self, time: int) -> Iterator[None]:
        self._times.append(time)
        try:
            yield
        finally:
            self._times.remove(time)

    def _catch_up(self) -> None:
        """Leaves the imported modules with the changes that came before the earliest step under way."""
        now, touched = min(self._times), set()
        for time in sorted((it for it in list(self._undo) if it >= now), reverse=True):
            if (undo := self._undo.pop(time, None)) is not None:
                self._redo[time] = self._changes[time].save()
                undo()
                touched.add(self._changes[time].module)
        for time, change in self._changes.items():
            is_due = time < min(self._times) and time not in self._undo
            if is_due and change.module not in self._unimported and change.module in sys.modules:
                with self._at(time):  # Loading a value may import.
                    undo = change.save()
                    self._redo.pop(time, change.make)()
                self._undo[time] = undo
                touched.add(change.module)
        _modules.look(touched)  # Or a pool of this worker's would take them for the work of an import.


def can_import(module: str) -> bool:
    try:
        importlib.import_module(module)
    except (Exception, SystemExit):  # Then no call can use it either.
        return False
    return True


class Loader:
    """Has `execute` run the module, with the real loader and the module's name."""

    def __init__(self, loader: Any, execute: Callable[[Any, ModuleType, str], None]) -> None:
        self._loader, self._execute = loader, execute

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_loader"), name)

    def exec_module(self, module: Any) -> None:
        module.__loader__ = module.__spec__.loader = self._loader
        self._execute(self._loader, module, module.__spec__.name)


def hide(*functions: Any) -> None:
    """`warnings` skips frames with such a name, as `_modules` explains."""
    for function in functions:
        function.__code__ = function.__code__.replace(co_filename=_modules.HIDDEN_FILE)


hide(Replay.execute, Loader.exec_module)
