"""The script's variables as they were when `imap` was called, for the calls whose items come later.

Nothing says which variables those items' code will use. So every variable that the script's functions and
classes mention is pickled at once, and is sent only if a call needs it. A large one is only watched, since
it is often just the source of the items, and a call that needs it raises if it has changed in place.
So is one that the job's own reducers would pickle, since those may change an object that no call uses.

To watch a large one means to read it. That is left out if the iterator has only plain data, and a call that
needs such a variable all the same then raises.
"""

import contextlib
import functools
import sys
import traceback
from collections.abc import Container, Iterable, Iterator, Sized
from types import CellType, CodeType, FrameType, FunctionType, GeneratorType
from typing import Any

from tenure._connectors.script.caller import Piece, Script, is_local
from tenure._connectors.script.variables import DEFINITIONS, is_by_value, variables_of
from tenure._inspection import reach
from tenure._inspection.digests import libraries
from tenure._interpreter.bytecode import names_in
from tenure._interpreter.main_module import script_globals
from tenure._native import ObjectRef, is_smaller_than
from tenure._values.watch import Watch, _has_hooks
from tenure.exceptions import StateError

Key = tuple[int, str]
"""The `id` of a variable's holder, and its name."""

_MOST_OBJECTS, _MOST_BYTES = 20_000, 1 << 20
_LOOK_UPS = {"__import__", "eval", "exec", "getattr", "globals", "vars"}


class EarlierVariables:
    def __init__(
        self, script: Script, of_function: Container[Key], items: object, last: "EarlierVariables | None"
    ) -> None:
        """It follows the packing of the function. `last` has watches that may serve again."""
        self._script, self._pieces = script, script.sent_among(of_function)
        self._large: dict[Key, tuple[object, Watch | None]] = {}
        self._changed, self._unwatched = set[Key](), set[Key]()
        may_yield_code = functools.cache(lambda: _may_yield_code(items))
        for holder, name, value in _mentioned_variables():
            if (key := (id(holder), name)) in self._pieces or is_local(holder, name):
                continue
            if script.has_piece_for(key, value) or (_is_small(value) and not _with_own_reducers(value)):
                with contextlib.suppress(Exception):  # A script has much that no call could carry.
                    script.recipe_for(holder)
                    self._pieces[key] = script.piece_for(holder, name, value)
                continue
            known, watch = (last._large if last else {}).get(key, (None, None))
            if not may_yield_code():
                watch = watch if known is value else None  # It may serve the next `imap`.
                self._unwatched.add(key)
            elif watch is None or known is not value or watch.has_changed():
                watch = _watch(value)
            self._large[key] = value, watch

    def piece_for(self, holder: object, name: str, value: object) -> tuple[Piece, int]:
        """As `Script.piece_for`. It raises `StateError` for a watched variable that has changed in place."""
        if (key := (id(holder), name)) not in self._pieces:
            if key not in self._large:
                return self._script.piece_for(holder, name, value)
            value, watch = self._large[key]
            if watch is None or key in self._unwatched or watch.has_changed():
                has = "may have" if key in self._unwatched else "has"
                raise StateError._about(
                    f"{name} {has} changed since imap was called, and its items' code uses it. It was not "
                    "copied in advance, since it is large or has its own way to be pickled. Pass the items "
                    "as a list, or use map_async.",
                    name,
                )
            self._pieces[key] = self._script.piece_for(holder, name, value)
        piece, assignments = self._pieces[key]
        if piece.is_stale and key not in self._changed:
            if _has_any_change(piece):
                self._changed.add(key)
            else:  # It has turned out to share objects with a module or with another variable.
                self._pieces[key] = self._script.new_piece(piece.value, name), assignments
        return self._pieces[key]


def _may_yield_code(iterator: object) -> bool:
    """False if it leads only to built-in data and iterators, and to generators that bring no code."""
    pending: list[Any] = [iterator]
    seen = set[int]()
    for it in pending:
        if id(it) in seen or (reach.is_constant(kind := type(it)) and kind is not ObjectRef):
            continue
        seen.add(id(it))
        if isinstance(it, GeneratorType) and it.gi_frame is not None:
            names, namespace = names_in(it.gi_code), it.gi_frame.f_globals
            if CodeType in map(type, it.gi_code.co_consts) or any(
                name in sys.modules or name in _LOOK_UPS for name in names
            ):
                return True
            pending += (namespace[name] for name in names if name in namespace)
            pending += it.gi_frame.f_locals.values()
            pending += (part for part in reach.parts_of(it) if type(part) not in (FunctionType, FrameType))
        elif kind is getattr(sys.modules.get("numpy"), "ndarray", None):
            if it.dtype.hasobject:
                return True
        elif kind in (CellType, dict, frozenset, list, set, tuple) or _is_a_native_iterator(kind):
            if isinstance(it, Sized) and len(it) > _MOST_OBJECTS:
                return True
            pending += reach.parts_of(it)
        else:
            return True
        if len(pending) > _MOST_OBJECTS:
            return True
    return False


def _is_a_native_iterator(kind: type) -> bool:
    return kind.__module__ in ("builtins", "itertools") and hasattr(kind, "__next__")


def _has_any_change(piece: Piece) -> bool:
    return not piece.is_constant and (piece.has_changed() or any(map(_has_any_change, piece.needs.values())))


def _with_own_reducers(value: object) -> list[object]:
    """Those of its objects whose pickling runs the job's code."""
    objects = reach.objects_in([value]).values()
    kinds = {it for it in set(map(type, objects)) if _has_own_reducer(it)}
    return [it for it in objects if type(it) in kinds] if kinds else []


def _has_own_reducer(kind: type) -> bool:
    names = reach.PICKLING_METHODS - {"__setstate__"}
    is_own = any(reach.is_jobs(it) and not names.isdisjoint(vars(it)) for it in kind.__mro__)
    return is_own and not reach.is_code(kind) and _has_hooks(kind)


def _watch(value: object) -> Watch:
    """It runs none of the job's reducers, but watches the attributes of the objects that have those."""
    watch, reduced = Watch(), _with_own_reducers(value)
    for it in reduced:
        watch.add_attributes(it)
    watch.begin(value, apart_from=reduced)
    parts = reach.parts_of(*reduced)
    tables = [it for it in parts if type(it) is dict]
    for it in tables:
        watch.add_shallow(it)
    others = [it for it in parts if type(it) is not dict]
    _watch_what_can_be_pickled(watch, others + reach.parts_of(*tables), reduced)
    return watch


def _watch_what_can_be_pickled(watch: Watch, parts: list[object], reduced: list[object]) -> None:
    """A reducer is often there to leave out a lock or a connection, which would always seem changed."""
    by_type = dict[type, list[object]]()
    for it in parts:
        by_type.setdefault(type(it), []).append(it)
    for alike in by_type.values():
        (own := Watch()).begin(*alike, apart_from=reduced)
        if not own.has_changed():
            watch.add_probe(own.has_changed)


def _is_small(value: object) -> bool:
    if reach.is_code(type(value)):
        return True
    if not is_smaller_than(value, _MOST_OBJECTS):
        return False
    parts = value, *reach.objects_in([value]).values()
    sizes = (
        len(it) if isinstance(it, str | bytes | bytearray) else libraries.size_in_bytes(it) for it in parts
    )
    return sum(sizes) <= _MOST_BYTES


def _mentioned_variables() -> Iterator[tuple[Any, str, object]]:
    """The attributes of the script's classes, and the globals that any of its inner code names."""
    namespace = script_globals()
    present = namespace.copy()
    definitions = [it for it in present.values() if issubclass(type(it), DEFINITIONS) and is_by_value(it)]
    members = [it for cls in definitions if isinstance(cls, type) for it in variables_of(cls)]
    running = (it.f_code for it, _ in traceback.walk_stack(sys._getframe()) if it.f_globals is namespace)
    codes = [it for code in running for it in code.co_consts if type(it) is CodeType]
    codes += _codes_in([*definitions, *(value for *_, value in members)])
    names = set[str]().union(*map(names_in, codes))
    yield from ((namespace, name, value) for name, value in present.items() if name in names)
    yield from members


def _codes_in(values: Iterable[object]) -> list[CodeType]:
    """It looks inside properties and decorators."""
    parts = reach.walk([it for it in values if hasattr(type(it), "__get__")], _wrapped_by)
    return [it.__code__ for it in reach.functions_among(parts)]


def _wrapped_by(objects: reach.Objects) -> list[object]:
    """Not the rest of a closure, which from Python 3.14 on may have a whole class's members."""
    cells = [cell for it in reach.functions_among(objects) for cell in it.__closure__ or ()]
    cached = [it.__wrapped__ for it in objects.values() if type(it) is reach.Cached]
    return cached + [it for it in reach.parts_of(*cells) if reach.is_code(type(it))]
