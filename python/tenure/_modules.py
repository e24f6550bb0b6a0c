"""What a program has done to its modules since it imported them, as in `config.RATE = 0.05`.

A forked worker would inherit that. An Executor's workers import the modules afresh, and then repeat the
changes. Only changes are sent, so what a module works out from its own machine, such as a path, stays right.
"""

import contextlib
import functools
import importlib
import itertools
import sys
import threading
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure._code import local
from tenure._writable import Deferred

_MOST_PARTS = 10_000
"""How much of one value is compared. It is done at every import of a local module."""
_LARGEST_ARRAY_BYTES = 1 << 20
_ATOMS = (str, bytes, int, bool, type(None))
_PLAIN_CLASSES = {"__main__", "argparse", "configparser", "types"}


class _Change(NamedTuple):
    module: str
    path: tuple[str, ...]
    """A global, or a class and its attribute."""
    value: Any
    is_in_place: bool


Step = str | _Change
"""A string is a module to import."""

_history: list[Step] = []
_seen: dict[str, dict[tuple[str, ...], tuple[object, int]]] = {}
"""Each module's values and their summaries, when they were last looked at."""
_importing = threading.local()


class _Watcher:
    """A finder that leaves the finding to the others, and looks at the modules around each local import."""

    _looking_for: str | None = None

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if self._looking_for == name:  # Another finder is asking all the rest too.
            return None
        outer, self._looking_for = self._looking_for, name
        try:
            spec = self._ask_the_rest(name, path, target)
        finally:
            self._looking_for = outer
        if spec is not None and isinstance(spec.loader, SourceFileLoader) and _is_users(spec):
            execute = vars(spec.loader).get("exec_module")
            vars(spec.loader)["exec_module"] = execute or functools.partial(_execute, spec.loader)
        return spec

    def _ask_the_rest(self, name: str, path: Any, target: Any) -> ModuleSpec | None:
        rest = sys.meta_path[sys.meta_path.index(self) + 1 :] if self in sys.meta_path else []
        finders = itertools.takewhile(lambda finder: hasattr(finder, "find_spec"), rest)
        return next(filter(None, (finder.find_spec(name, path, target) for finder in finders)), None)


_watcher = _Watcher()


def watch() -> None:
    """From now on. The modules that are loaded already count as unchanged."""
    with contextlib.suppress(ValueError):
        sys.meta_path.remove(_watcher)
    sys.meta_path.insert(0, _watcher)
    for name in list(sys.modules):
        if name not in _seen and (spec := local.spec_of(name)) is not None and _is_users(spec):
            _note_import(name)


def names() -> list[str]:
    return list(_seen)


def _is_users(spec: ModuleSpec) -> bool:
    origin = spec.origin or ""
    is_sent = spec.name.partition(".")[0] not in local.NEVER_SENT
    return is_sent and origin.endswith(".py") and local.is_local(str(Path(origin).parent))


def _execute(loader: SourceFileLoader, module: ModuleType) -> None:
    vars(loader).pop("exec_module", None)
    if (nested := getattr(_importing, "names", None)) is not None:
        loader.exec_module(module)
        nested.append(loader.name)
        return
    _note_changes()
    _importing.names = imported = []
    try:
        loader.exec_module(module)
        imported.append(loader.name)
    finally:
        _importing.names = None
        for name in imported:
            _note_import(name)


def _note_import(name: str) -> None:
    if name in _seen:  # A reload undoes the changes.
        _history[:] = [step for step in _history if isinstance(step, str) or step.module != name]
    _seen[name] = _look_at(name)
    _history.append(name)


def _note_changes() -> None:
    for name, before in list(_seen.items()):
        now = _seen[name] = _look_at(name)
        for path, (value, summary) in now.items():
            is_same_object = path in before and before[path][0] is value
            if not is_same_object or before[path][1] != summary:
                _note(_Change(name, path, value, is_same_object))


def _note(change: _Change) -> None:
    """Of the changes to a variable between two imports, only the last is kept."""
    for index in reversed(range(len(_history))):
        if isinstance(step := _history[index], str):
            break
        if step[:2] == change[:2]:
            _history[index] = change._replace(is_in_place=change.is_in_place and step.is_in_place)
            return
    _history.append(change)


def _look_at(name: str) -> dict[tuple[str, ...], tuple[object, int]]:
    return {path: (value, summary_of(value)) for path, value in variables_of(name)}


def variables_of(name: str) -> Iterator[tuple[tuple[str, ...], object]]:
    module = sys.modules.get(name)
    for key, value in _entries(module) if type(module) is ModuleType else ():
        yield (key,), value
        if issubclass(type(value), type) and vars(value).get("__module__") == name:
            yield from (((key, attribute), it) for attribute, it in _entries(value))


def _entries(holder: object) -> list[tuple[str, Any]]:
    entries = vars(holder).copy().items()
    return [(key, it) for key, it in entries if key[:2] != "__" and not issubclass(type(it), ModuleType)]


def summary_of(value: object) -> int:
    """Changes when plain data does. Unlike pickling, it runs none of the user's code."""
    waiting, visited, marks = deque([value]), set(), list[object]()
    while waiting and len(marks) < _MOST_PARTS:
        part = waiting.popleft()
        marks.append(part if type(part) in _ATOMS else repr(part) if _is_scalar(type(part)) else id(part))
        if type(part) not in (*_ATOMS, float) and id(part) not in visited:
            visited.add(id(part))
            with contextlib.suppress(Exception):  # Another thread is changing it, or it has no `__dict__`.
                waiting.extend(itertools.islice(_parts_of(part), _MOST_PARTS - len(waiting)))
    return hash((*marks, *(mark == -1 for mark in marks)))  # -1 and -2 have one hash.


def _is_scalar(kind: type) -> bool:
    """A new one often gets the `id` of one that has just been freed."""
    of_numpy = getattr(sys.modules.get("numpy"), "generic", ())
    return kind is float or kind.__module__ in ("datetime", "decimal") or issubclass(kind, of_numpy)


def _parts_of(value: Any) -> Iterator[object]:
    kind, numpy = type(value), sys.modules.get("numpy")
    for container in (dict, list, tuple, set, deque):
        if issubclass(kind, container):
            yield container.__len__(value)
            yield from itertools.chain.from_iterable(dict.items(value)) if container is dict else ()
            yield from () if container is dict else container.__iter__(value)
    if kind is getattr(numpy, "ndarray", None) and value.nbytes <= _LARGEST_ARRAY_BYTES:
        yield zlib.crc32(value.tobytes())
    elif _is_plain(kind):
        yield object.__getattribute__(value, "__dict__")


def _is_plain(kind: type) -> bool:
    is_code = issubclass(kind, type | FunctionType | BuiltinFunctionType | ModuleType)
    return not is_code and (kind.__module__ in _PLAIN_CLASSES or kind.__module__ in _seen)


def steps_to_repeat() -> list[Step]:
    """The changes, among the imports of the modules that may have copied or added to what was changed."""
    _note_changes()
    changes = {
        step[:2]: step for step in _history if isinstance(step, _Change) and step.module in sys.modules
    }
    changed = {module for module, _ in changes}
    steps: list[Step] = []
    # The last changes are made again, in case an import has added what their values had already.
    for step in [*_history, *(it._replace(is_in_place=True) for it in changes.values())] if changes else []:
        if isinstance(step, str):
            steps += [step] if step in changed or _mentions(step, changed) else []
        elif step.module in changed:
            # What cannot be pickled, such as a connection, is left for the worker to make.
            with contextlib.suppress(Exception):
                steps.append(step._replace(value=Deferred(step.value)))
    return steps


def _mentions(name: str, modules: set[str]) -> bool:
    with contextlib.suppress(OSError):
        source = Path(getattr(local.spec_of(name), "origin", None) or "").read_bytes()
        return any(name.startswith(f"{it}.") or it.rpartition(".")[2].encode() in source for it in modules)
    return False


def repeat(steps: list[Step]) -> None:
    """In a new worker."""
    watch()
    for step in steps:
        try:
            module = importlib.import_module(step if isinstance(step, str) else step.module)
        except (Exception, SystemExit):  # Then no call can use it either.
            continue
        if isinstance(step, _Change):
            _make(module, step.path, step.value, step.is_in_place)


def _make(module: ModuleType, path: tuple[str, ...], load: Callable[[], Any], is_in_place: bool) -> None:
    holder, value = functools.reduce(getattr, path[:-1], module), load()
    if not (is_in_place and _refill(vars(holder).get(path[-1]), value)):
        setattr(holder, path[-1], value)


def _refill(own: Any, value: Any) -> bool:
    """Changes the object itself if it can, since others may refer to it."""
    kind = type(own)
    if own is value or kind is not type(value):
        return own is value
    if isinstance(own, dict | set | list | deque):
        own.clear()
        own.extend(value) if isinstance(own, list | deque) else own.update(value)
    elif kind.__name__ == "ndarray" and (own.shape, own.dtype) == (value.shape, value.dtype):
        if not own.flags.writeable:
            return False
        own[...] = value
    elif _is_plain(kind) and hasattr(own, "__dict__"):
        return _refill(vars(own), vars(value))
    else:
        return False
    return True


def is_changed(module: str, path: tuple[str, ...]) -> bool:
    """Whether the variable may have another value here than a fresh import would give it."""
    changed: set[str] = set()
    for step in _history:
        if isinstance(step, _Change):
            if step[:2] == (module, path):
                return True
            changed.add(step.module)
        elif step == module and changed and _mentions(module, changed):
            return True
    value = vars(functools.reduce(getattr, path[:-1], sys.modules[module])).get(path[-1])
    if issubclass(type(value), ModuleType):
        return False
    before = _seen[module].get(path)
    return before is None or before[0] is not value or before[1] != summary_of(value)
