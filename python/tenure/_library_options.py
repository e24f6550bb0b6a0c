"""The options of pandas and scikit-learn that travel with a call. Numbers, strings, functions and `None` do.

A worker makes them when it imports the library, since most tasks may never need that.
"""

import contextlib
import pickle
import sys
import threading
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import cloudpickle

from tenure import _settings
from tenure._environment import wrap_imports

Options = dict[tuple[str, str], object]
"""By library and name. It has only those that differ from the default. A function is there as its pickle."""

_PLAIN = (bool, int, float, str, type(None))
_waiting: Options = {}
_has_applied = False
_importing = threading.local()
"""Its `later` has the options that wait for the end of this thread's outermost import."""


def state() -> tuple[Any, Any]:
    """The libraries' own tables, which are cheap to compare with `copy_of_state`."""
    pandas, sklearn = sys.modules.get("pandas._config.config"), sys.modules.get("sklearn._config")
    if sklearn is not None:
        own = getattr(getattr(sklearn, "_threadlocal", None), "global_config", None)
        sklearn = own or getattr(sklearn, "_global_config", None)
    return pandas and getattr(pandas, "_global_config", None), sklearn


def copy_of_state() -> tuple[Any, ...]:
    return tuple(map(_copy, state()))


def _copy(table: Any) -> object:
    return {name: _copy(it) for name, it in table.copy().items()} if type(table) is dict else table


def of_this_thread() -> Options:
    found = _waiting.copy()
    if "pandas" in sys.modules:
        with contextlib.suppress(Exception):  # It is being imported, or keeps them elsewhere.
            options = _settings._options_of(sys.modules["pandas"])
            found |= {("pandas", name): it for name, it, default in options if _is_set(it, default)}
            for name, function, default in options:
                if callable(function) and function is not default:
                    with contextlib.suppress(Exception):  # Most tasks format nothing.
                        found["pandas", name] = cloudpickle.dumps(function)
    if (config := state()[1]) is not None:
        defaults = getattr(sys.modules["sklearn._config"], "_global_config", config)
        found |= {("sklearn", name): it for name, it in config.items() if _is_set(it, defaults.get(name))}
    return found


def _is_set(value: object, default: object) -> bool:
    return type(value) in _PLAIN and value != default


def apply(options: Options) -> None:
    """Once in a worker, which serves one group. It follows the imports of the first function."""
    global _has_applied
    if not _has_applied:
        _has_applied = True
        _waiting.update(options)
        wrap_imports(_load)
        for library in {library for library, _ in options} & sys.modules.keys():
            _make(library)


def _load(load: Callable[[Any], object], spec: Any) -> object:
    is_outermost = "later" not in vars(_importing)
    later = vars(_importing).setdefault("later", [])
    try:
        module = load(spec)
        if spec.name in ("pandas", "sklearn"):
            _make(spec.name)
    finally:
        if is_outermost:
            del _importing.later
    for name, function, before in later if is_outermost else ():
        with _if_possible():
            if sys.modules["pandas"].get_option(name) is before:  # Otherwise the import has set it.
                sys.modules["pandas"].set_option(name, pickle.loads(function))
    return module


@contextlib.contextmanager
def _if_possible() -> Iterator[None]:
    """The node's version may lack the option. The driver has been told of a deprecated one."""
    missing = AttributeError, ImportError, KeyError, TypeError
    with contextlib.suppress(*missing), warnings.catch_warnings(action="ignore"):
        yield


def _make(library: str) -> None:
    module = sys.modules[library]
    for key in [it for it in _waiting.copy() if it[0] == library]:
        name, value = key[1], _waiting.pop(key)
        with _if_possible():
            try:
                value = pickle.loads(value) if type(value) is bytes else value
            except AttributeError:  # The function may be in the very module that is importing the library.
                _importing.later.append((name, value, module.get_option(name)))
                continue
            module.set_option(name, value) if library == "pandas" else module.set_config(**{name: value})
