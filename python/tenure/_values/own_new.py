"""Instances of a script's class that has its own `__new__`. Pickle would run that again for each copy.

What it did to the script's variables, such as a count of instances, travels with the class. So it is not run
again, unless it has kept the instance or can reach a module. **One that has kept the instance must prove to
be a singleton's, or the load raises `StateError`.**
"""

import weakref
from types import FunctionType
from typing import Any

from tenure._inspection import reach
from tenure._interpreter.reducers import REGISTERED
from tenure._values import classes, hooks
from tenure.exceptions import StateError


def applies_to(kind: Any) -> bool:
    """Whether all its classes are the script's, and leave its pickling to Python."""
    if type(kind.__new__) is not FunctionType or kind in REGISTERED:
        return False
    bases = (it for it in kind.__mro__[:-1] if reach.module_name_of(it) not in ("abc", "typing"))
    return all(
        reach.module_name_of(it) == "__main__" and reach.PICKLING_METHODS.isdisjoint(vars(it)) for it in bases
    )


def takes_arguments(kind: Any) -> bool:
    """As `applies_to`, for one that has only said which arguments its `__new__` is to be given."""
    if type(kind.__new__) is not FunctionType or kind in REGISTERED:
        return False
    bases = [it for it in kind.__mro__[:-1] if reach.module_name_of(it) not in ("abc", "typing")]
    methods = {name for it in bases for name in reach.PICKLING_METHODS & vars(it).keys()}
    is_plain = bool(methods) and all(it.startswith("__getnewargs") for it in methods)
    return is_plain and all(reach.module_name_of(it) == "__main__" for it in bases)


def reduce_with_arguments(_: object, obj: Any) -> Any:
    make, arguments, *rest = obj.__reduce_ex__(5)
    return _new_if_loaded, (make, *arguments), *rest


def _new_if_loaded(make: Any, kind: Any, *arguments: object) -> object:
    """A class that is being loaded has no `__new__` yet, and is to keep this instance."""
    return object.__new__(kind) if any(map(classes.is_empty, kind.__mro__)) else make(kind, *arguments)


def reduce_without_new(obj: object) -> Any:
    return object.__new__, *obj.__reduce_ex__(5)[1:]


class Reducer:
    """For the instances of one class in one pickle."""

    def __init__(self, kind: type) -> None:
        self._reached = reach.mentioned_by(kind, *(vars(it).get("__new__") for it in kind.__mro__[:-1]))
        self._uses_a_module = hooks.module_among(self._reached, with_jobs=True) is not None
        self._kept_count = sum(type(it) is kind for it in self._reached.values())

    def reduce(self, obj: object) -> Any:
        if self._reached.keys().isdisjoint(map(id, [obj, *weakref.getweakrefs(obj)])):
            shares_its_dict = id(getattr(obj, "__dict__", None)) in self._reached
            return None if self._uses_a_module or shares_its_dict else reduce_without_new(obj)
        if self._kept_count > 1:
            raise _is_no_singleton(type(obj))
        return _singleton, *obj.__reduce_ex__(5)[1:]


def _singleton(kind: Any) -> object:
    if any(map(classes.is_empty, kind.__mro__)):  # The class is being loaded, and is to keep this instance.
        return object.__new__(kind)
    try:
        if (only := kind.__new__(kind)) is kind.__new__(kind):
            return only
    except TypeError as error:
        raise _is_no_singleton(kind) from error
    raise _is_no_singleton(kind)


def _is_no_singleton(kind: type) -> StateError:
    name = f"__main__.{kind.__qualname__}.__new__"
    return StateError._about(
        f"{name} keeps the instances that it makes, and would run again for each copy. Keep them in __init__ "
        "instead, or give the class a __getnewargs__ with which __new__ finds the instance.",
        name,
    )
