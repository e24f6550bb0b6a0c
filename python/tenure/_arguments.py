"""The script's globals, for the functions and methods that a task is given.

A task's function and its arguments are separate pickles, each with a copy of the globals that it mentions. In
one process they have one namespace. So the functions of the call's own arguments, and of what the driver has
`put`, get that of the task's function. Another task's result keeps the globals that that task had.
"""

import builtins
import math
import sys
import weakref
from collections import Counter
from collections.abc import Iterable
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _classes, _globals, _put_globals, _quoted
from tenure._reach import has_identity


class Script:
    """A loaded function's copy of the script's globals."""

    def __init__(self, namespace: _globals.Namespace, names: set[str]) -> None:
        """`names` are those that the function mentions."""
        self.namespace = namespace
        self._names = names
        self.is_loading_arguments = False
        self._as_sent: dict[str, object] = {}
        """Fingerprints, which are taken only if they are needed."""
        self._has_run = False
        self._time = 0
        self._covered: _globals.Namespace = {}
        """The function's own values, while an argument has newer ones."""
        self._times: dict[str, float] = {}
        """For the other names, the time of the value that the running task has been given."""
        self._users = Counter[str]()
        """How many functions mention each of those. Without any, its handles and views must be let go."""

    @classmethod
    def of(cls, functions: list[FunctionType]) -> "Script | None":
        """`None` if they mention only code, so that there is nothing to share."""
        namespace = functions[-1].__globals__ if functions else {}
        for function in functions:
            _quoted.note(function)
        codes = (each.__code__ for each in functions if each.__globals__ is namespace)
        mentioned = set[str]().union(*map(cloudpickle._extract_code_globals, codes))
        names = {name for name in mentioned if name in namespace or name not in vars(builtins)}
        return None if all(_globals.is_code(namespace.get(name)) for name in names) else cls(namespace, names)

    def enter(self, time: int) -> None:
        global current
        current, self._time, self.is_loading_arguments = self, time, True
        self._times.clear()

    def leave(self) -> None:
        global current
        current, self._has_run = None, True
        while self._covered:
            name, value = self._covered.popitem()
            self.namespace[name] = value

    def admit(self, function: FunctionType, values: _globals.Namespace, time: int) -> None:
        if others := values.keys() - self._names:
            self._users.update(others)
            weakref.finalize(function, Script._release, weakref.ref(self), others).atexit = False
        for name, value in values.items():
            if name in others:
                self._add(name, value, math.inf if self.is_loading_arguments else time)
            elif name not in self.namespace:  # Only the function's code defines it.
                self.namespace[name] = value
            elif time > self._time and name not in self._covered and self._differs(name, value):
                self._replace(name, value)

    def _add(self, name: str, value: object, time: float) -> None:
        """As with a class's attributes, the newest counts, and nothing changes once the task has started."""
        is_running = _classes.running is None or _classes.running.has_started
        is_given = name in self._times and name in self.namespace
        if not is_given or (time > self._times[name] and not is_running):
            self.namespace[name], self._times[name] = value, time

    def _differs(self, name: str, value: object) -> bool:
        """The caller pickles the function again after an assignment, but cannot see inside every object."""
        if value is self.namespace[name] or not has_identity(value) or _globals.is_code(value):
            return False
        fingerprint = _globals.fingerprint_of(value)
        if name not in self._as_sent:
            is_used = self._has_run or _classes.running is None or _classes.running.has_started
            self._as_sent[name] = fingerprint if is_used else _globals.fingerprint_of(self.namespace[name])
        return fingerprint != self._as_sent[name]

    def _replace(self, name: str, value: object) -> None:
        if not self.is_loading_arguments:
            raise RuntimeError(
                f"This task's function and a value that was given to put() were sent with different values "
                f"of the script's {name!r}. Pass that as an argument, or call remote() on the function again."
            )
        self._covered[name], self.namespace[name] = self.namespace[name], value

    @staticmethod
    def _release(reference: "weakref.ref[Script]", names: Iterable[str]) -> None:
        if (script := reference()) is not None:
            for name in names:
                script._users[name] -= 1
                if not script._users[name]:
                    script.namespace.pop(name, None)


current: Script | None = None
"""That of the running task."""


def is_callers(function: FunctionType) -> bool:
    """Whether it has the caller's own script, and not a copy that came with a result."""
    own = getattr(sys.modules.get("__main__"), "__dict__", None) if current is None else current.namespace
    return function.__globals__ is own


def reduce(reduced: Any) -> Any:
    """Takes what cloudpickle makes of one of the script's functions."""
    _, arguments, state, *_ = reduced
    _put_globals.note(state[1]["__globals__"])
    is_drivers = _classes.running is None
    return make_function, (is_drivers, *arguments), (state, _classes.now()), None, None, set_state


def make_function(is_drivers: bool, code: Any, copy: _globals.Namespace, *rest: Any) -> Any:
    is_shared = current is not None and (is_drivers or current.is_loading_arguments)
    return cloudpickle._make_function(code, current.namespace if current and is_shared else copy, *rest)


def set_state(function: FunctionType, dated: tuple[Any, int]) -> None:
    state, time = dated
    if current is not None and function.__globals__ is current.namespace:
        current.admit(function, state[1]["__globals__"], time)
        state[1]["__globals__"] = {}
    cloudpickle._function_setstate(function, state)
