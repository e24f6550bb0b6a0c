"""SQLAlchemy's objects. **Every attribute is compared, unless it is known here to be a cache.**

They decide which database a task writes to, and what a query returns. Merely using one adds attributes to it,
in any order. `layouts` lists the classes that are made from others.
"""

import enum
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from types import FunctionType
from typing import Any

from tenure._inspection.digests.built_in_types import NATIVE_BASES
from tenure._inspection.digests.layouts import package_of
from tenure._inspection.digests.scope import namespace_of, peek

Attributes = Iterable[tuple[Any, object]]

_CACHES = {
    "object": "dispatch echo logger _creation_order _echo _memoized_keys",
    "AliasedReturnsRows": "_columns primary_key foreign_keys",
    "Annotated": "_hash",
    "AssociationProxy": "key",
    "BinaryExpression": "_orig",
    "BindParameter": "_anon_map_key",
    "ColumnCollection": "_proxy_index",
    "Connection": "_dbapi_connection _transaction _nested_transaction _Connection__savepoint_seq",
    "Engine": "_compiled_cache",
    "Executable": "_compile_options",
    "Inspector": "info_cache",
    "Join": "_columns primary_key foreign_keys",
    "Pool": "_all_conns _conn _fairy _invalidate_time _invoke_creator _overflow _pool",
    "Session": "hash_key identity_map _transaction _nested_transaction _trans_context_manager",
    "scoped_session": "registry",
    "_ColumnMetrics": "_expanded_proxy_set",
}
"""By the name of a class or of its base. They are counters, addresses, and what belongs to a connection."""

_ADDRESS = re.compile(r"(?<=%\()[0-9a-f]+")


def applies_to(kind: type) -> bool:
    """Not to a model, whose instances are the job's own data."""
    if "sqlalchemy" not in sys.modules:
        return False
    bases = peek(kind, "__mro__")
    if "sqlalchemy" not in map(package_of, bases) or issubclass(kind, enum.Enum | int | type):
        return False
    return not any("_sa_registry" in namespace_of(it) for it in bases)


def parts_of_name(name: Any) -> list[object]:
    """An anonymous label has the address of its object."""
    return [type(name), _ADDRESS.sub("", str.__str__(name)), getattr(name, "quote", None)]


def parts_of(obj: Any, read: Callable[[], Attributes], hold: Callable[[object], None]) -> list[object]:
    bases = peek(type(obj), "__mro__")
    names = [peek(it, "__name__") for it in bases]
    # These two are made as they are first read, unless they were given.
    own_type = obj.type if "ColumnElement" in names else None
    listeners = [*_listeners(obj.dispatch, hold)] if "Engine" in names or "Pool" in names else []
    hold(namespace_of(obj))
    hold(obj)
    items = next(NATIVE_BASES[it] for it in bases if it in NATIVE_BASES)(obj)
    attributes = [(name, _programs_own(it, hold) if name == "info" else it) for name, it in read()]
    return [type(obj), own_type, tuple(listeners), len(items), *items, *chain(*compared(obj, attributes))]


def _programs_own(info: Any, hold: Callable[[object], None]) -> object:
    """The library notes in a column's `info` that it has set up its listeners."""
    if type(info) is not dict:
        return info
    hold(info)
    return tuple(it for it in info.copy().items() if not str(it[0]).startswith("_ext_mutable_listener"))


def compared(obj: object, attributes: Attributes) -> Attributes:
    bases = peek(type(obj), "__mro__")
    caches = " ".join(_CACHES.get(peek(it, "__name__"), "") for it in bases).split()
    kept = (
        (name, it)
        for name, it in attributes
        if name not in caches and (it if name == "info" else not _is_memoized(bases, name))
    )
    return sorted(kept, key=lambda it: str(it[0]))


def _is_memoized(bases: tuple[type, ...], name: str) -> bool:
    for members in map(namespace_of, bases):
        if f"_memoized_attr_{name}" in members or f"_memoized_method_{name}" in members:
            return True
        member = members.get(name)
        maker = (
            member.__code__.co_qualname if type(member) is FunctionType else peek(type(member), "__name__")
        )
        if "memoized" in maker:
            return True
    return False


def _listeners(dispatch: Any, hold: Callable[[object], None]) -> Iterator[tuple[str, object]]:
    """The program's own, such as one that chooses each connection's schema. The library may wrap them."""
    dispatch = getattr(dispatch, "local", dispatch)  # The rest are those of the engine that it was made from.
    events = [(name, getattr(dispatch, name).listeners) for name in dispatch._event_names]
    hold(namespace_of(dispatch))
    hold(dispatch)
    for name, listeners in events:
        hold(listeners)
        for listener in (pending := list(listeners)):
            if type(listener) is not FunctionType or not listener.__module__.startswith("sqlalchemy."):
                yield name, listener
            else:
                cells = zip(listener.__code__.co_freevars, listener.__closure__ or (), strict=True)
                pending += (it.cell_contents for variable, it in cells if variable == "orig_fn")
