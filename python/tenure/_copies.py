"""Copies a value without running the methods of the job's own collections.

`copy.deepcopy` fills such an object through its class's `append` or `__setitem__`, which may count or log.
"""

import copy
import enum
import gc
from collections import OrderedDict, defaultdict, deque
from collections.abc import Container
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any

_BASES = OrderedDict, defaultdict, dict, list, set, deque, tuple, frozenset


def copy_of(value: object, users_modules: Container[str]) -> object:
    originals = _subclassed_in(value, users_modules)
    memo: dict[int, Any] = {id(it): base.__new__(type(it)) for it, base in originals if base.__hash__ is None}
    for it, base in originals:
        if id(it) not in memo:
            memo[id(it)] = base.__new__(type(it), copy.deepcopy(list(base.__iter__(it)), memo))
        _fill(memo[id(it)], it, base, memo)
    return copy.deepcopy(value, memo)


def _subclassed_in(value: object, users_modules: Container[str]) -> list[tuple[Any, Any]]:
    """Each with its built-in base. The innermost come first."""
    found, parts, seen = list[tuple[Any, Any]](), [value], {id(value)}
    for part in parts:
        kind = type(part)
        is_users = kind.__module__ == "__main__" or kind.__module__ in users_modules
        is_users &= not issubclass(kind, enum.Enum)  # A member is its own copy.
        if is_users and (base := next((it for it in _BASES if issubclass(kind, it)), None)):
            found.append((part, base))
        if not issubclass(kind, type | FunctionType | ModuleType):
            parts += (new := {id(it): it for it in gc.get_referents(part) if id(it) not in seen}).values()
            seen.update(new)
    return found[::-1]


def _fill(blank: Any, original: Any, base: Any, memo: dict[int, Any]) -> None:
    if issubclass(base, dict):
        for key, it in copy.deepcopy(list(base.items(original)), memo):
            base.__setitem__(blank, key, it)
    elif base.__hash__ is None:
        limit = [original.maxlen] if base is deque else []
        base.__init__(blank, copy.deepcopy(list(base.__iter__(original)), memo), *limit)
    if base is defaultdict:
        vars(base)["default_factory"].__set__(blank, original.default_factory)
    if hasattr(original, "__dict__"):
        vars(blank).update(copy.deepcopy(vars(original), memo))
    slots = (it for kind in type(original).__mro__ if "__slots__" in vars(kind) for it in vars(kind).values())
    for slot in slots:
        if type(slot) is MemberDescriptorType and hasattr(original, slot.__name__):
            slot.__set__(blank, copy.deepcopy(slot.__get__(original), memo))
