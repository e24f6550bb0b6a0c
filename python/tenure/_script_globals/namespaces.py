"""The script's globals. In a worker, each task's function has a copy of those that it mentions.

An object that the script has taken from a job's module is not copied. The task gets the worker's own.
"""

import collections
import contextlib
from collections.abc import Callable, Iterator
from types import BuiltinFunctionType, FunctionType, SimpleNamespace
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure._inspection import reach, refusal
from tenure._interpreter import singletons
from tenure._interpreter.main_module import script_globals
from tenure._values import classes, references
from tenure._values.stand_ins import Loads

Namespace = dict[str, Any]

GIVEN = "__tenure_given__"
"""In a task's copy, what has come with its function for the sake of `put` values."""

OUTDATED = " was another before "
"""Joins a global's name and a time. Among what is given, that stands for a change that could not be sent."""


def is_of_the_script(function: FunctionType) -> bool:
    return function.__globals__.get("__name__") == "__main__"


def is_code(value: object) -> bool:
    return reach.is_code(type(value)) or type(value) is BuiltinFunctionType


def fingerprint_of(value: object) -> object:
    from tenure._values.digests import fingerprint  # That module needs this one.

    with contextlib.suppress(Exception):
        return fingerprint(value)
    return None


def entries_of(value: Any) -> list[tuple[str, object]]:
    """Its items or attributes, each with the text that selects it, if its pickle plainly has them all."""
    kind = type(value)
    if kind in (dict, collections.OrderedDict, collections.defaultdict):
        return [(f"[{key!r}]", it) for key, it in list(value.items())]
    if kind in (list, tuple):
        return [(f"[{at}]", it) for at, it in enumerate(value)]
    if kind is not SimpleNamespace and (kind in reach.ATOMS or not _is_plain(kind)):
        return []
    return [(f".{name}", it) for name, it in vars(value).copy().items()]


def _is_plain(kind: type) -> bool:
    bases = (it for it in kind.__mro__[:-1] if reach.package_of(it) not in ("abc", "typing"))
    is_plain = all(reach.is_jobs(it) and reach.PICKLING_METHODS.isdisjoint(vars(it)) for it in bases)
    return is_plain and bool(kind.__dictoffset__) and not reach.is_code(kind)


def parts_by_path(value: object) -> Iterator[tuple[str, object]]:
    """The value and all that its entries lead to. A part that occurs again is not entered again."""
    waiting, seen = [("", value)], set[int]()
    while waiting:
        path, part = waiting.pop()
        yield path, part
        if id(part) not in seen:
            seen.add(id(part))
            waiting += ((path + step, it) for step, it in entries_of(part))


# Sending


class Later(NamedTuple):
    """Stands for a module's object until a function reads it. The module may not have its values yet."""

    module: str
    path: str


def to_send(values: Namespace, find: Callable[[str, str], object] | None = None) -> Namespace:
    """A pickler is not asked about lists and dicts, so those that the reader has are replaced beforehand."""
    places = {name: references.place_of(it, name) for name, it in values.items()}
    return {
        name: singletons.to_send(values[name])
        if place is None
        else Loads(find or references.value_at, *place)
        for name, place in places.items()
    }


# Loading

loading: list[FunctionType] | None = None
"""While a task's function is loaded, the script's functions that have come with it."""

of_the_running_task: Namespace = {}
"""Its copy of the script's globals."""


def of_the_caller() -> Namespace:
    return script_globals() if classes.running is None else of_the_running_task


def set_state_of_copy(function: FunctionType, state: Any) -> None:
    cloudpickle._function_setstate(function, state)
    if loading is not None:
        loading.append(function)


class Following(dict[str, Any]):
    """The globals of a `put` value's code in a pool's worker. They read those that the call was given."""

    _KEY = "__tenure_following__"
    _pools: Namespace
    _as_loaded: Namespace

    @classmethod
    def of(cls, copy: Namespace, pools: Namespace) -> Namespace:
        """`copy` is the dict that the value's pickle gives to each of its functions."""
        if cls._KEY not in copy:
            new = copy[cls._KEY] = cls(copy)
            new._pools, new._as_loaded = pools, {it: pools[it] for it in pools[GIVEN] if it in pools}
        return copy[cls._KEY]  # type: ignore[no-any-return]

    def __getitem__(self, name: str) -> Any:
        own = super().__getitem__(name)
        return self._pools.get(name, own) if own is self._as_loaded.get(name, self) else own

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.items())


class _Borrowing(dict[str, Any]):
    """The globals of the script's functions that modules hold. They read the running task's, if it has any.

    Otherwise one would miss a rate that the task sets, or keep a cache that the task clears. Python does not
    tell this class of an assignment, so the task would not see one. `confirm` refuses such a task.
    """

    def __init__(self) -> None:
        super().__init__(__name__="__main__")
        self._before = dict(self)

    def update(self, sent: Namespace) -> None:  # type: ignore[override]
        super().update(sent)
        self._before.update(sent)

    def __getitem__(self, name: str) -> Any:
        if type(own := super().__getitem__(name)) is Later:
            self.update({name: (own := references.value_at(*own))})
        is_data = own is self._before.get(name) and not is_code(own)
        return of_the_running_task.get(name, own) if is_data else own

    def __reduce__(self) -> str:
        return "of_held_functions"

    def start_task(self) -> None:
        before = self._before
        if len(self) != len(before) or any(before.get(name, before) is not it for name, it in self.items()):
            self._before = dict(self.items())

    def confirm(self) -> None:
        assigned = (name for name, it in self.items() if it is not self._before.get(name))
        for name in assigned:
            if name in of_the_running_task and name != "__builtins__":
                refusal.refuse(
                    f"A function of the script, which a module holds, has assigned the global {name}. "
                    "The task has its own copy of that, and would not see the change. Move the variable and "
                    "the function to a module.",
                    [f"__main__.{name}"],
                )


of_held_functions = _Borrowing()
