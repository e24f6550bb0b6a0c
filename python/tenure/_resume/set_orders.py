"""Keeps the order of a saved value's sets.

A set's order follows from the order in which its members were added, so each copy by `pickle` may have
another. Every reader of a result adds them as the store's pickle lists them. **A saved value has that list,
and later launches' readers add the members in the same order.**
"""

import io
import os
import pickle
import sys
from collections.abc import Iterable
from typing import Any, ClassVar

from tenure import _native
from tenure._api.results import get
from tenure._values.set_orders import make

Orders = dict[int, tuple[Any, list[Any]]]
"""By its `id`, each set with its members in the order in which they were added."""

_OPCODES = b"\x8f\x94", b"\x91\x94"
"""A pickle that has a set or a frozen set has one of these."""
_STEPS: dict[int, Any] = pickle._Unpickler.dispatch


def may_be_in(data: bytes) -> bool:
    return any(it in data for it in _OPCODES)


def is_reordered_by_pickle(value: Any) -> bool:
    return has_a_fixed_order(value) and list(type(value)(members := list(value))) != members


def has_a_fixed_order(value: Any) -> bool:
    """No program can rely on the order of a set whose hashes differ between processes."""
    return (type(value) is set or type(value) is frozenset) and all(map(_has_a_fixed_hash, value))


def read(name: bytes) -> tuple[object, Orders]:
    """Reads the result of that name again. It is slow, so it is only for values that need it."""
    orders: Orders = {}
    _native.unpickle_with(lambda data, buffers: _Recording(bytes(data), buffers, orders).load())
    try:
        value = get(_native.load_name(name))
    finally:
        _native.unpickle_with(None)
    is_faithful = (it for it in orders.values() if list(type(it[0])(it[1])) == list(it[0]))
    return value, {id(it[0]): it for it in is_faithful if is_reordered_by_pickle(it[0])}


def _has_a_fixed_hash(member: Any) -> bool:
    if (kind := type(member)) is tuple:
        return all(map(_has_a_fixed_hash, member))
    if kind is str or kind is bytes:
        return not sys.flags.hash_randomization or os.environ.get("PYTHONHASHSEED", "").isdecimal()
    return kind is int or kind is float


class _Recording(pickle._Unpickler):
    dispatch: ClassVar[Any] = _STEPS.copy()
    stack: list[Any]

    def __init__(self, data: bytes, buffers: Iterable[Any] | None, orders: Orders) -> None:
        super().__init__(io.BytesIO(data), buffers=buffers)
        self._orders = orders

    def find_class(self, module: str, name: str) -> Any:
        """A batch's part makes its sets by a step of its own."""
        return self._make if (found := super().find_class(module, name)) is make else found

    def _make(self, kind: Any, order: list[Any]) -> object:
        members = make(kind, order)
        self._orders[id(members)] = members, order
        return members

    def _add_members(self) -> None:
        members = self.stack.copy()
        _STEPS[pickle.ADDITEMS[0]](self)
        self._note(members)

    def _make_frozen_set(self) -> None:
        members = self.stack.copy()
        _STEPS[pickle.FROZENSET[0]](self)
        self._note(members)

    def _note(self, members: list[Any]) -> None:
        self._orders.setdefault(id(self.stack[-1]), (self.stack[-1], []))[1].extend(members)

    dispatch[pickle.ADDITEMS[0]], dispatch[pickle.FROZENSET[0]] = _add_members, _make_frozen_set
