"""The settings that travel with a call: the decimal context, NumPy's, the directory and a task's variables.

**Tasks with different settings never share a worker.** A worker makes them once. It neither takes them back
nor makes them again, since a set-up that runs only once may have changed the same setting meanwhile. A module
that the caller imported with other settings is imported with those.
"""

import contextlib
import importlib
import itertools
import operator
import os
import sys
import time
from collections.abc import Iterable, Iterator
from types import CodeType
from typing import Any, NamedTuple

from tenure import _classes, _import_context, _modules, _reach, _surroundings
from tenure._import_context import _DECIMAL_FIELDS, _DEFAULT_DECIMAL, Context
from tenure._native import checksum
from tenure._settings import _DEFAULT_PRINTING, DEFAULT_ERROR_MODES

_PRINTING = _DEFAULT_PRINTING | {
    "edgeitems": 3,
    "floatmode": "maxprec",
    "infstr": "inf",
    "nanstr": "nan",
    "sign": "-",
}
_ARITHMETIC = ("decimal", "numpy")
_MAKERS_OF_SETTINGS = {"chdir", "environ", "errstate", "getcontext", "localcontext", "setcontext", "seterr"}
_fields_of = operator.attrgetter(*_DECIMAL_FIELDS)
_first = _import_context.snapshot()
"""Stands for the imports that came before tenure's."""

_base: dict[bytes, bytes] = {}
"""A worker's variables as its start and its imports have set them. Those may be for this machine only."""
_variables: dict[bytes, bytes | None] = {}
"""Those that its tasks have changed. `None` stands for a deleted one."""
_setters: dict[bytes, CodeType] = {}
"""The code that last changed each of those."""
_of_the_driver: dict[str, Context] = {}
"""What it had imported. In one process a child's import of these would do nothing."""
_has_entered = False
_has_differed = False
"""From then on a worker's calls say so even if they have the defaults, and so avoid workers such as it."""


class Settings(NamedTuple):
    """Each has only what differs from the default."""

    decimal: dict[str, Any]
    error_modes: dict[str, str]
    printing: dict[str, object]
    variables: dict[bytes, bytes | None]
    move: _surroundings.Move | None

    def group(self) -> int:
        """Tasks that only pass on the driver's share its workers."""
        parts = [sorted(it.items()) for it in (self.decimal, self.error_modes, self.printing, self.variables)]
        return int(checksum(repr((parts, self.move)).encode())[:16], 16)

    def without_set_ups(self, code: Iterable[CodeType]) -> "Settings":
        """Leaves out the variables that this code has set. A child must not take its set-up for done."""
        codes = set(code) if self.variables else ()
        kept = {name: it for name, it in self.variables.items() if _setters.get(name) not in codes}
        return self._replace(variables=kept)

    def of_imports(self) -> dict[str, Context]:
        """What the caller's modules were imported with, where that differs from these."""
        now, found = _import_context.arithmetic(), dict[str, Context]()
        for name, (span, parts, *_) in _import_context.contexts_of(
            _imports(), lambda _: b"", is_fork=True
        ).items():
            kept: dict[str, Any] = {part: parts[part] for part in now if part in parts}
            if variables := {k: v for k, v in parts.get("environment", {}).items() if k in self.variables}:
                kept["environment"] = variables
            if self.move and "folder" in parts:
                kept["folder"] = _surroundings.unless_at_start(parts["folder"])
            if kept:
                found[name] = Context(span, kept)
        for package, names in _installed_modules().items():
            found |= self._of_package(package, names, now)
        for name, folder in _folders_of_imports() if self.move else ():
            span, parts, *_ = found.get(name) or found.get(f"{name}.*") or Context(range(0), {})
            found[name] = Context(span, parts | {"folder": _surroundings.unless_at_start(folder)})
        found |= _import_context.of_the_caller
        for name, (span, parts, *_) in _of_the_driver.copy().items():
            kept = self._unlike(now, parts, _base)
            kept |= {"folder": parts["folder"]} if self.move and "folder" in parts else {}
            if kept and name not in sys.modules:
                known = found.get(name, Context(span, {})).parts
                variables = kept.get("environment", {}) | known.get("environment", {})
                found[name] = Context(span, kept | known | ({"environment": variables} if variables else {}))
        return found

    def _of_package(self, package: str, names: list[str], now: dict[str, Any]) -> dict[str, Context]:
        """`package.*` stands for those of its modules that are like the latest. Most are."""
        found, latest, rest = dict[str, Context](), _imported_with(f"{package}.*"), dict[str, Any]()
        if package in names and (rest := self._unlike(now, latest, None)):
            # A parent does not know which of them the driver has imported.
            modules = _import_context.compress(frozenset(names)) if _classes.running is None else None
            found[f"{package}.*"] = Context(range(0), rest, modules=modules)
        usual = Context(range(0), self._unlike(now, latest, latest.get("environment")))
        for name in names:
            then = _imported_with(name)
            it = (
                usual
                if then == latest
                else Context(range(0), self._unlike(now, then, then.get("environment")))
            )
            if it.parts != rest:
                found[name] = it
        return found

    def _unlike(
        self, now: dict[str, Any], then: dict[str, Any], environment: dict[bytes, bytes] | None
    ) -> dict[str, Any]:
        kept = {it: then[it] for it in now if then[it] != now[it]}
        if environment is not None:
            variables = {k: environment.get(k) for k, v in self.variables.items() if environment.get(k) != v}
            kept |= {"environment": variables} if variables else {}
        return kept


def _installed_modules() -> dict[str, list[str]]:
    """By package, those that this process has imported with no word from a caller."""
    found: dict[str, list[str]] = {}
    for name in sys.modules.copy().keys() - _modules.records.keys():
        package = name.partition(".")[0]
        is_installed = package not in _modules._ALWAYS_IMPORTED_ALIKE and package not in _modules.records
        if is_installed and not _import_context.of_installed(name):
            found.setdefault(package, []).append(name)
    return found


def _imports() -> dict[str, list[_import_context.Snapshot]]:
    return {
        name: [_first] * 2 if record.predates_tenure or not record.snapshots else record.snapshots
        for name, record in _modules.records.copy().items()
        if len(record.snapshots) != 1
    }


def _folders_of_imports() -> Iterator[tuple[str, Any]]:
    """Where packages began that came before a move, and modules that made one, as with `chdir("..")`."""
    packages = {it for it in _import_context.of_packages.copy() if "." not in it} & sys.modules.keys()
    yield from ((it, None) for it in sorted(packages - _import_context.imported_after_a_move))
    moving = {
        name: (start, end)
        for name, (start, end) in _imports().items()
        if start.parts.get("folder") != end.parts.get("folder")
    }
    for name, (start, end) in moving.items():
        if not any(start.number < it.number < end.number for it, _ in moving.values()):
            yield name, _surroundings.as_found_elsewhere(start.parts.get("folder"))


def moving_imports() -> tuple[Any, dict[str, Any]] | None:
    """For `expect_moves`, if just one module has moved. A second may have gone on from the first."""
    imports, found = _imports(), dict[str, Any]()
    for name, (start, end) in imports.items():
        if start.parts.get("folder") != end.parts.get("folder"):
            folders = [it.parts.get("folder") for it in _import_context._edges(start, end, imports.values())]
            if folders[::2] != folders[1::2]:  # Its own statements have moved.
                found[name] = _surroundings.as_found_elsewhere(folders[0])
    here = _surroundings.this_folder() if len(found) == 1 else None
    is_left = _surroundings._start.working_dir is not None and not isinstance(here, str)
    return None if here is None or is_left else (here, found)


def expect_moves(callers: Any, moving: dict[str, Any]) -> None:
    """In a worker. If its machine lacks the caller's directory, an import's own move must last."""
    if _surroundings.is_here(callers):
        _import_context.moving.update(moving)


def _imported_with(installed: str) -> dict[str, Any]:
    return _import_context.of_packages.get(installed, _first.parts)


def variables_at_imports(installed: Iterable[str]) -> list[tuple[str, str | None]] | None:
    """Those that were not as inherited, with checksums. `None` if the arithmetic was not the default."""
    known, found = _import_context.of_packages, set[tuple[bytes, bytes | None]]()
    inherited = {
        os.fsencode(name): os.fsencode(it) for name, it in _surroundings._inherited_variables().items()
    }
    # A module that came before tenure, or is native code alone, has no record.
    unknown = [_first.parts, _first.parts | {"environment": dict(os.environb)}]
    for name in installed:
        if (package := name.partition(".")[0]) in _modules._ALWAYS_IMPORTED_ALIKE:
            continue
        recorded = known.get(name) or known.get(f"{package}.*")
        for then in [recorded] if recorded else unknown:
            if (then["decimal"], then["numpy"]) != (_DEFAULT_DECIMAL, DEFAULT_ERROR_MODES):
                return None
            found.update(
                (it, then["environment"].get(it)) for it, _ in then["environment"].items() ^ inherited.items()
            )
    return [(os.fsdecode(name), None if it is None else checksum(it)) for name, it in found]


def imported_already(reach: _reach.Reach | None, script_code: Iterable[CodeType]) -> dict[str, Context]:
    """What the driver's modules were imported with, if tasks may make a setting and import them after it."""
    if _classes.running is not None:
        return _of_the_driver.copy()
    if reach is None or _MAKERS_OF_SETTINGS.isdisjoint(reach.names):
        return {}
    codes = [(it.__code__, it.__globals__.get("__package__") or "") for it in list(reach.functions.values())]
    codes += ((it, "") for it in script_code)
    names = set[str]().union(*itertools.starmap(_reach._imports_in, codes))
    names |= reach.names if reach.names & {"__import__", "import_module"} else set()
    own = {it for name in names & _modules.records.keys() for it in (name, *_modules._all_used_by(name))}
    names |= {it for name in own for it in _modules.records[name].imported_names()}
    packages = {it.partition(".")[0] for it in names} - _modules._ALWAYS_IMPORTED_ALIKE
    found = {
        name: Context(range(0), {part: _imported_with(name)[part] for part in _ARITHMETIC})
        for name in sorted(packages & sys.modules.keys() - _modules.records.keys())
    }
    unknown = dict.fromkeys((*_ARITHMETIC, "folder"))
    contexts = (
        _import_context.contexts_of(_imports(), lambda _: b"", is_fork=False, now=unknown) if own else {}
    )
    for name in sorted(own & contexts.keys()):
        parts = found.setdefault(name, contexts[name]).parts
        parts["folder"] = _surroundings.unless_at_start(parts.get("folder"))
    return found


# The worker's side


def enter(settings: Settings, of_imports: dict[str, Context]) -> None:
    """It comes first in a function's pickle. A worker serves one group, so only its first task has work."""
    global _has_entered, _has_differed
    if not _has_entered:
        _has_entered = _has_differed = True
        _apply(settings)
    for name, (span, parts, _, modules) in of_imports.items():
        usable = {part: it for part, it in parts.items() if part != "numpy" or _has_numpy()}
        if "folder" in usable and not _surroundings.is_for_an_import(usable["folder"]):
            del usable["folder"]
        _import_context.of_the_caller[name] = Context(span, usable, modules=modules)


def note_imports_of_driver(contexts: dict[str, Context]) -> None:
    _of_the_driver.update(contexts)


def _apply(settings: Settings) -> None:
    if settings.move is not None:
        _surroundings.follow(settings.move)
    for name, value in settings.decimal.items():
        context = importlib.import_module("decimal").getcontext()
        if name == "traps":
            value = {kind: kind.__name__ in value for kind in context.traps}
        setattr(context, name, value)
    for variable, text in settings.variables.items():
        os.environb.pop(variable, None) if text is None else os.environb.update({variable: text})
    if b"TZ" in settings.variables:
        time.tzset()
    if (settings.error_modes or settings.printing) and _has_numpy():
        numpy = importlib.import_module("numpy")
        numpy.seterr(**settings.error_modes)
        numpy.set_printoptions(**settings.printing, formatter=numpy.get_printoptions()["formatter"])


def _has_numpy() -> bool:
    with contextlib.suppress(ImportError):
        return bool(importlib.import_module("numpy"))
    return False


# Reading


class Reading:
    """What this thread has now. Every call asks whether that has changed, so asking must be cheap."""

    def __init__(self) -> None:
        global _has_differed
        context = _import_context.decimal_context()
        self._context = context and context.copy()  # Its traps must not outlive it.
        self._decimal = self._context and (_fields_of(self._context), self._context.traps)
        self._numpy, self._variables = _state_of_numpy(), _variables.copy()
        self._options = _options_of_numpy()
        modes, printing = self._options or ({}, {})
        modes = {error: mode for error, mode in modes.items() if mode not in ("call", "log")}
        numpy = _unlike(DEFAULT_ERROR_MODES, modes), _unlike(_PRINTING, printing)
        self._place = _surroundings.current_place()
        found = _unlike_default_context(self._context), *numpy, self._variables, _surroundings.move()
        _has_differed |= _classes.running is not None and any(found)
        self.settings = Settings(*found) if any(found) or _has_differed else None

    def is_current(self) -> bool:
        context = _import_context.decimal_context()
        if context is not None and (_fields_of(context), context.traps) != self._decimal:
            return False
        if (numpy := _state_of_numpy()) != self._numpy:
            if _options_of_numpy() != self._options:
                return False
            self._numpy = numpy
        return _variables == self._variables and _surroundings.current_place() == self._place


def _unlike_default_context(context: Any) -> dict[str, Any]:
    if context is None:
        return {}
    defaults = dict(zip(_DECIMAL_FIELDS, _DEFAULT_DECIMAL[0], strict=True), traps=_DEFAULT_DECIMAL[1])
    traps = sorted(kind.__name__ for kind, is_set in context.traps.items() if is_set)
    return _unlike(defaults, dict(zip(defaults, (*_fields_of(context), traps), strict=True)))


def _options_of_numpy() -> tuple[dict[str, str], dict[str, object]] | None:
    numpy: Any = sys.modules.get("numpy")
    is_imported = hasattr(numpy, "get_printoptions") and hasattr(numpy, "geterr")
    return (numpy.geterr(), numpy.get_printoptions()) if is_imported else None


def _state_of_numpy() -> object:
    """Recent versions replace two objects at each change. To compare those is far faster than to ask."""
    if "numpy" not in sys.modules:
        return None
    try:
        modes = sys.modules["numpy._core.umath"]._extobj_contextvar.get()
        return modes, sys.modules["numpy._core.printoptions"].format_options.get()
    except (AttributeError, LookupError):
        return _options_of_numpy()


def _unlike(defaults: dict[str, Any], values: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in values.items() if it != defaults.get(name, it)}


def watch_variables() -> None:
    """In a worker. A driver's variables reach its tasks only by `env_vars`."""
    kind: Any = type(os.environ)
    data, assign, delete = vars(os.environ)["_data"], kind.__setitem__, kind.__delitem__
    _base.update(data)

    def assign_and_note(environment: Any, name: Any, value: Any) -> None:
        assign(environment, name, value)
        _note(os.fsencode(name), data)

    def delete_and_note(environment: Any, name: Any) -> None:
        delete(environment, name)
        _note(os.fsencode(name), data)

    kind.__setitem__, kind.__delitem__ = assign_and_note, delete_and_note


def _note(name: bytes, data: dict[bytes, bytes]) -> None:
    global _has_differed
    if name.startswith((b"TENURE_", b"PYTHONPATH")):
        return
    frame: Any = sys._getframe(2)
    while frame.f_back is not None and frame.f_globals.get("__name__") in ("os", "collections.abc"):
        frame = frame.f_back
    setter = frame.f_code
    while frame is not None and not frame.f_code.co_filename.startswith("<frozen importlib."):
        if frame.f_code is _import_context._write_environment.__code__:  # That lasts only for an import.
            return
        frame = frame.f_back
    if frame is None:
        _has_differed, _setters[name] = True, setter
    elif name not in _variables:
        _base.update({name: data[name]}) if name in data else _base.pop(name, None)
    if data.get(name) == _base.get(name):
        _variables.pop(name, None)
    else:
        _variables[name] = data.get(name)
