"""A task has the plain values that the script has assigned in installed packages.

`_library_values` finds them. Each set of values has its own workers, which make it once. **A module of the
job's is imported with the values that the driver had at its import.**
"""

import contextlib
import sys
import threading
from collections.abc import Callable
from typing import Any

from tenure import _environment, _library_values, _modules
from tenure._library_values import Place, Values

_sent: Values = {}
_at_import: dict[str, Values] = {}
_defaults: Values = {}
"""What this worker's libraries had at first."""
_made: set[Place] = set()
_importing = threading.local()


def now() -> Values:
    """A task passes on its driver's."""
    return _sent or _library_values.now()


def to_send(values: Values) -> Values:
    """The script's cached functions take theirs along. `_call_settings` has the decimal context."""
    return {place: it for place, it in values.items() if place[0] not in ("__main__", "decimal")}


def at_imports(values: Values) -> dict[str, Values]:
    if _sent:
        return _at_import.copy()
    found = {name: to_send(it.assigned) for name, it in _modules.records.copy().items()}
    return {name: it for name, it in found.items() if it != values}


# The worker's side


def expect(values: Values, at_import: dict[str, Values]) -> None:
    """It comes before the imports of a function's pickle."""
    _at_import.update(at_import)
    if not _sent:
        _sent.update(values)
        _environment.wrap_imports(_load)
        for module in {module for module, _ in values} & sys.modules.keys():
            _note_defaults(module)
        _catch_up()


def _load(load: Callable[[Any], object], spec: Any) -> object:
    outer = getattr(_importing, "values", None)
    then = _at_import.get(spec.name)
    _importing.values = outer if then is None else then
    try:
        with contextlib.ExitStack() as stack:
            for place in _defaults.keys() | _made if then is not None else ():
                with contextlib.suppress(Exception):  # It does not exist here.
                    own, wanted = _library_values.read(place), (_defaults | (then or {}))[place]
                    if own != wanted:
                        stack.callback(_write, place, own)
                        _write(place, wanted)
            module = load(spec)
        _note_defaults(spec.name)
        for place in (it for it in outer or () if it[0] == spec.name):
            _write(place, (outer or {})[place])
    finally:
        _importing.values = outer
    if outer is None:
        _catch_up()
    return module


def _note_defaults(module: str) -> None:
    for place in (it for it in _sent if it[0] == module):
        with contextlib.suppress(Exception):  # The script has added it.
            _defaults[place] = _library_values.read(place)


def _catch_up() -> None:
    for place in (it for it in _sent if it not in _made and _is_imported(it[0])):
        _made.add(place)
        _write(place, _sent[place])


def _is_imported(module: str) -> bool:
    spec = getattr(sys.modules.get(module), "__spec__", None)
    return module in sys.modules and not getattr(spec, "_initializing", False)


def _write(place: Place, value: object) -> None:
    _library_values.write(sys.modules[place[0]], [(place[1], value)])
