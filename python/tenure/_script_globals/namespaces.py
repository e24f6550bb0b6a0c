"""The script's globals. In a worker, each task's function has a copy of those that it mentions.

An object that the script has taken from a job's module is not copied. The task gets the worker's own.
"""

from collections.abc import Callable
from types import BuiltinFunctionType, FunctionType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure._inspection import reach, refusal
from tenure._interpreter import singletons
from tenure._values import references
from tenure._values.stand_ins import Loads

Namespace = dict[str, Any]


def is_of_the_script(function: FunctionType) -> bool:
    return function.__globals__.get("__name__") == "__main__"


def is_code(value: object) -> bool:
    return reach.is_code(type(value)) or type(value) is BuiltinFunctionType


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


def set_state_of_copy(function: FunctionType, state: Any) -> None:
    cloudpickle._function_setstate(function, state)
    if loading is not None:
        loading.append(function)


class _Borrowing(dict[str, Any]):
    """The globals of the script's functions that modules hold. They read the running task's, if it has any.

    Otherwise one would miss a rate that the task sets, or keep a cache that the task clears. Python does not
    tell this class of an assignment, so the task would not see one. `confirm` refuses such a task.
    """

    def __init__(self) -> None:
        super().__init__(__name__="__main__")
        self._before = dict(self)
        self._found: dict[Later, object] = {}
        """To put those in the dict would look like a task's change."""

    def update(self, sent: Namespace) -> None:  # type: ignore[override]
        super().update(sent)
        self._before.update(sent)
        self._found.clear()

    def __getitem__(self, name: str) -> Any:
        is_as_sent = (own := super().__getitem__(name)) is self._before.get(name)
        if type(own) is Later:
            if own not in self._found:
                self._found[own] = references.value_at(*own)
            own = self._found[own]
        is_data = is_as_sent and not is_code(own)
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
