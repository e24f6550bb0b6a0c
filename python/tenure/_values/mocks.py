"""Pickles the objects of `unittest.mock` by their attributes.

A mock claims the class of its spec, and records every question that a pickler asks it. A recorded call
answers to `__setstate__`.
"""

import sys
from typing import Any


def reduce(obj: Any) -> Any:
    """`None` for anything else."""
    if (mock := sys.modules.get("unittest.mock")) is None:
        return None
    if issubclass(type(obj), mock.NonCallableMock):
        return object.__new__, (type(obj),), vars(obj), None, None, _fill
    if type(obj) is type(mock.call):
        return tuple.__new__, (type(obj), obj[:]), vars(obj), None, None, _fill
    return None


def _fill(mock: object, state: dict[str, object]) -> None:
    object.__getattribute__(mock, "__dict__").update(state)
