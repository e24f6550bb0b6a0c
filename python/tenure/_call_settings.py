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


class Reading:
    """What this thread has now. Every call asks whether that has changed, so asking must be cheap."""

    def __init__(self) -> None:
        global _has_differed
        getcontext = getattr(sys.modules.get("decimal"), "getcontext", None)
        self._context = getcontext and getcontext().copy()  # Its traps must not outlive it.
        self._decimal = self._context and (_fields_of(self._context), self._context.traps)
        self._numpy, self._variables = _state_of_numpy(), _variables.copy()
        self._options = _options_of_numpy()
        modes, printing = self._options or ({}, {})
        modes = {error: mode for error, mode in modes.items() if mode not in ("call", "log")}
        numpy = _unlike(DEFAULT_ERROR_MODES, modes), _unlike(_PRINTING, printing)
        found = _unlike_default_context(self._context), *numpy, self._variables
        is_task = _classes.running is not None
        _has_differed |= is_task and any(found)
        self.settings = Settings(*found, is_task) if any(found) or _has_differed else None

    def is_current(self) -> bool:
        if (getcontext := getattr(sys.modules.get("decimal"), "getcontext", None)) is not None:
            context = getcontext()
            if (_fields_of(context), context.traps) != self._decimal:
                return False
        if (numpy := _state_of_numpy()) != self._numpy:
            if _options_of_numpy() != self._options:
                return False
            self._numpy = numpy
        return _variables == self._variables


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
