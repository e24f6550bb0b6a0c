"""Instances whose class assigns their `__dict__`, so that several may have the same one.

Pickle would give each copy a dict of its own. Here a copy is given the dict itself, as the original was.
"""

from types import FunctionType
from typing import Any

from tenure._inspection import declarations, modules, reach
from tenure._interpreter.bytecode import assigns_attribute
from tenure._interpreter.reducers import REGISTERED
from tenure._values.stand_ins import Loads


def applies_to(kind: type) -> bool:
    if not reach.is_jobs(kind) or kind in REGISTERED:
        return False
    classes = kind.__mro__[:-1]
    initializers = (vars(it).get("__init__") for it in classes)
    if not any(
        type(it) is FunctionType and assigns_attribute(it.__code__, "__dict__") for it in initializers
    ):
        return False
    own_ways = {*reach.PICKLING_METHODS, "__getstate__", "__setstate__"}
    return all(own_ways.isdisjoint(vars(it)) for it in classes)


def reduce(obj: object, refers_to_modules: bool) -> Any:
    reduced: Any = obj.__reduce_ex__(5)
    if type(reduced[2]) is tuple:  # It has slots too.
        return None
    state: object = vars(obj)
    for cls in type(obj).__mro__ if refers_to_modules else ():
        for name in [name for name, it in vars(cls).items() if it is state]:
            dotted = f"{cls.__module__}.{cls.__qualname__}.{name}"
            if modules.is_job(cls.__module__) and "<" not in dotted and not declarations.is_local(dotted):
                state = Loads(getattr, cls, name)
    return *reduced[:2], state, *reduced[3:], _set_dict


def _set_dict(obj: object, state: object) -> None:
    object.__setattr__(obj, "__dict__", state)
