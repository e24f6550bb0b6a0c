"""The settings that travel with a call: the decimal context, NumPy's, and a task's environment variables.

**Tasks with different settings never share a worker.** A worker could not take one back after a task, since a
set-up that runs only once may have made the same setting meanwhile.
"""

import importlib
import operator
import os
import sys
import time
from typing import Any, NamedTuple

from tenure import _classes
from tenure._import_context import _DECIMAL_FIELDS, _DEFAULT_DECIMAL
from tenure._native import checksum
from tenure._settings import _DEFAULT_PRINTING, DEFAULT_ERROR_MODES

_PRINTING = _DEFAULT_PRINTING | {
    "edgeitems": 3,
    "floatmode": "maxprec",
    "infstr": "inf",
    "nanstr": "nan",
    "sign": "-",
}
_fields_of = operator.attrgetter(*_DECIMAL_FIELDS)

_base: dict[bytes, bytes] = {}
"""A worker's variables as its start and its imports have set them. Those may be for this machine only."""
_variables: dict[bytes, bytes | None] = {}
"""Those that its tasks have changed. `None` stands for a deleted one."""
_has_differed = False
"""From then on a worker's calls say so even if they have the defaults, and so avoid workers such as it."""


class Settings(NamedTuple):
    """Each has only what differs from the default."""

    decimal: dict[str, Any]
    error_modes: dict[str, str]
    printing: dict[str, object]
    variables: dict[bytes, bytes | None]
    is_from_a_task: bool

    def group(self) -> int:
        """Tasks that only pass on the driver's share its workers."""
        parts = [sorted(it.items()) for it in (self.decimal, self.error_modes, self.printing, self.variables)]
        return int(checksum(repr(parts).encode())[:16], 16)

    def apply(self) -> None:
        global _has_differed
        _has_differed = True
        for name, value in self.decimal.items():
            context = importlib.import_module("decimal").getcontext()
            if name == "traps":
                value = {kind: kind.__name__ in value for kind in context.traps}
            setattr(context, name, value)
        if self.error_modes or self.printing:
            numpy = importlib.import_module("numpy")
            numpy.seterr(**self.error_modes)
            numpy.set_printoptions(**self.printing, formatter=numpy.get_printoptions()["formatter"])
        for variable, text in self.variables.items():
            os.environb.pop(variable, None) if text is None else os.environb.update({variable: text})
        if b"TZ" in self.variables:
            time.tzset()


loading: Settings | None = None
"""Those that the task's function is being loaded with."""


def note_loaded(settings: Settings) -> None:
    global loading
    loading = settings


# Reading


class Reading(NamedTuple):
    """What this thread has now. Every call takes one, so it is only compared until it has changed."""

    decimal: Any
    numpy: Any
    variables: dict[bytes, bytes | None]
    context: object
    """The decimal context whose traps those are. They must not outlive it."""

    def settings(self) -> Settings | None:
        global _has_differed
        decimal: dict[str, Any] = {}
        if self.decimal is not None:
            defaults = dict(zip(_DECIMAL_FIELDS, _DEFAULT_DECIMAL[0], strict=True), traps=_DEFAULT_DECIMAL[1])
            traps = sorted(kind.__name__ for kind, is_set in self.decimal[1].items() if is_set)
            decimal = _unlike(defaults, dict(zip(defaults, (*self.decimal[0], traps), strict=True)))
        modes, printing = self.numpy or ({}, {})
        modes = {error: mode for error, mode in modes.items() if mode not in ("call", "log")}
        found = decimal, _unlike(DEFAULT_ERROR_MODES, modes), _unlike(_PRINTING, printing), self.variables
        is_task = _classes.running is not None
        _has_differed |= is_task and any(found)
        return Settings(*found, is_task) if any(found) or _has_differed else None


def read() -> Reading:
    decimal, numpy = _read()
    if decimal is not None:  # Its traps are a live view. Those of a copy compare faster than a dict would.
        decimal = decimal[0], (context := sys.modules["decimal"].getcontext().copy()).traps
        return Reading(decimal, numpy, _variables.copy(), context)
    return Reading(None, numpy, _variables.copy(), None)


def _read() -> tuple[Any, Any]:
    decimal = numpy = None
    if (getcontext := getattr(sys.modules.get("decimal"), "getcontext", None)) is not None:
        decimal = _fields_of(context := getcontext()), context.traps
    library: Any = sys.modules.get("numpy")
    if hasattr(library, "get_printoptions") and hasattr(library, "geterr"):
        numpy = library.geterr(), library.get_printoptions()
    return decimal, numpy


def is_current(reading: Reading) -> bool:
    return (reading.decimal, reading.numpy) == _read() and reading.variables == _variables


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
    frame: Any = sys._getframe()
    while frame is not None and not frame.f_code.co_filename.startswith("<frozen importlib."):
        frame = frame.f_back
    if frame is None:
        _has_differed = True
    elif name not in _variables:
        _base.update({name: data[name]}) if name in data else _base.pop(name, None)
    if data.get(name) == _base.get(name):
        _variables.pop(name, None)
    else:
        _variables[name] = data.get(name)
