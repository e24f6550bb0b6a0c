"""Pickles the objects of `unittest.mock` by their attributes.

A mock claims the class of its spec, and records every question that a pickler asks it. A recorded call
answers to `__setstate__`.
"""

import sys
from typing import Any


def is_mock(kind: type) -> bool:
    mock = sys.modules.get("unittest.mock")
    return mock is not None and (issubclass(kind, mock.NonCallableMock) or kind is type(mock.call))


def reduce(obj: Any) -> Any:
    if issubclass(type(obj), tuple):
        return tuple.__new__, (type(obj), obj[:]), vars(obj), None, None, _fill
    return object.__new__, (type(obj),), vars(obj), None, None, _fill


def _fill(mock: object, state: dict[str, object]) -> None:
    object.__getattribute__(mock, "__dict__").update(state)
