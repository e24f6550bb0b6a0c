"""A pool's worker's copy of the script's state. `_script` explains holders, variables and pieces.

**A variable here changes only if this worker changes it, or the caller has changed its own.** If both have,
the worker's stands, as in a process pool. Where that would hide an assignment of the caller's, split one
object in two, or keep only some of the caller's changes to a part that the worker has left alone, the
call raises. `_script_settings` has the one exception.
"""

from __future__ import annotations

import builtins
import contextlib
import enum
import functools
import importlib
import io
import itertools
import pickle
import sys
import zlib
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple, cast
from weakref import WeakValueDictionary

from tenure import (
    _classes,
    _main_module,
    _native,
    _pickling,
    _script_settings,
    _summaries,
    _wrappers,
)
from tenure._native import ObjectRef
from tenure._results import get

_MISSING: Any = object()
_ATOMS = {str, bytes, int, float, bool, type(None)}


class Parcel(NamedTuple):
    """What a worker needs to load a piece."""

    pickled: Any
    """The pickle and its buffers, or a handle to them."""
    handles: list[ObjectRef[Any]]
    needs: list[int]
    """The pieces that it refers to."""
    origins: frozenset[int]
    """The first pieces to have had its objects: itself, or those that the caller's changes made stale."""
    homes: list[tuple[str, str]]
    """The importable modules that have its value too, each with its name there."""
    slices: tuple[int, ...] = ()
    """The positions of the objects that are copies of slices, since their arrays were not sent."""


class State(NamedTuple):
    """What a call can reach. Holders are named by their `id` in the caller, and pieces by number."""

    pieces: dict[int, Parcel]
    holders: dict[int, int]
    """The piece that makes each."""
    classes: list[int]
    """The holders to make first, while no base has an `__init_subclass__` to run a second time."""
    variables: list[tuple[int, str, int, int]]
    """Holder, name, piece, and how often the caller has assigned to it. In the order to set them in."""
    orders: dict[int, list[str]]
    """The order that each class's attributes are to have once they are set."""
    deleted: tuple[tuple[int, str], ...] = ()
    """Those of its holders' variables that earlier calls had, and that the caller has no longer."""


class _Piece:
    def __init__(self, value: Any, objects: list[object], needs: "list[_Piece]", origins: frozenset[int]):
        self.value, self.objects, self.needs, self.origins = value, objects, needs, origins
        self.as_loaded: object = None
        self.reload: Callable[[], object] = lambda: _MISSING
        self.is_original = True
        """Otherwise the caller had changed it since the pool first sent it."""
        self.slices: dict[int, object] = {}
        """By position, their fingerprints as they were loaded."""

    def fingerprint(self) -> object:
        """Of its own objects only."""
        with contextlib.suppress(Exception):  # It has been given a lock, say.
            borrowed = {id(each) for piece in self.needs for each in piece.objects}
            return fingerprint(self.value, borrowed) if self.objects else None
        return _MISSING

    def is_changed(self) -> bool:
        return self.as_loaded is not None and self.fingerprint() != self.as_loaded

    def check_slices(self, newest: Parcel, name: str) -> None:
        """The caller makes views of them once a call uses their arrays."""
        are_views = len(newest.slices) < len(self.slices)
        if are_views and any(fingerprint(self.objects[at]) != it for at, it in self.slices.items()):
            raise RuntimeError(
                f"A call has written to a slice in the script's {name!r}, which this worker got without its "
                "array. A later call uses that array, which lacks the write. Make the slice in the call."
            )

    def has_any_change(self) -> bool:
        return self.is_changed() or any(piece.has_any_change() for piece in self.needs)


class _Variable(NamedTuple):
    number: int
    assignments: int
    piece: _Piece | None
    value: object
    """What it was last set to for the caller."""
    merged: Callable[[], object] | None = None
    """Loads the caller's version whose settings this worker has taken, if that is not the piece."""


class Copy:
    def __init__(self) -> None:
        self.has_run_code = False
        self.has_callers_modules = False
        """Whether the modules began with the caller's changes."""
        self.is_only_worker = False
        """Then no other worker can disagree with its values."""
        self._holders: dict[int, Any] = {}
        self._filled: set[int] = set()
        """The holders that have been given their variables."""
        self._variables: dict[tuple[int, str], _Variable] = {}
        self._pieces: WeakValueDictionary[int, _Piece] = WeakValueDictionary()
        self._of_initializer: set[tuple[int, str]] = set()
        """The variables that it can reach. Had it set one to the value that it had, that would not show."""
        self._state = State({}, {}, [], [], {})
        self._new_pieces: list[_Piece] = []
        self._used_modules: Container[str] = ()
        self._changed_by_calls: set[int] = set()
        """The values of modules that differed from the script's when a call first used its name for them."""

    def update(self, state: State, wanted: int | None = None) -> Any:
        """Brings in what a call can reach. Returns the wanted piece, which lasts while it is referred to."""
        outer = self._state, self._used_modules, self._new_pieces  # An import may lead here again.
        self._state, self._new_pieces = state, []
        self._used_modules = set(sys.modules) if self.has_run_code and self._has_new_homes() else ()
        try:
            for key in state.classes:
                self.holder(key)
            for key, name in state.deleted:
                self._delete(key, name)
            for variable in state.variables:
                self._update_variable(*variable)
            for key in state.holders.keys() - self._filled:
                _classes.reorder(self.holder(key), state.orders.get(key, []))
                self._filled.add(key)
            return None if wanted is None else self._piece(wanted)
        finally:
            new_pieces = self._new_pieces
            self._state, self._used_modules, self._new_pieces = outer
            for piece in new_pieces:  # Only now are their classes whole.
                piece.as_loaded = () if id(piece.value) in self._changed_by_calls else piece.fingerprint()

    def complete(self, state: State) -> None:
        """Takes only the variables that are missing. Calls may have brought later values of the others."""
        missing = [it for it in state.variables if it[:2] not in self._variables]
        self.update(state._replace(variables=missing, deleted=()))

    def holder(self, key: int) -> Any:
        if key not in self._holders:
            self._holders[key] = self._piece(self._state.holders[key]).value
        return self._holders[key]

    def note_initializer(self, state: State) -> None:
        self._of_initializer = {variable[:2] for variable in state.variables}

    def definitions(self) -> list[type | FunctionType]:
        """The latest come first, since a notebook may have defined a name again."""
        return [it for it in reversed(self._holders.copy().values()) if isinstance(it, type | FunctionType)]

    def keys_by_id(self) -> dict[int, int]:
        return {id(holder): key for key, holder in self._holders.items()}

    def _delete(self, key: int, name: str) -> None:
        """Unless this worker's calls or initializer have made it their own."""
        last, holder = self._variables.get((key, name)), self._holders.get(key)
        is_callers = last and last.piece and (key, name) not in self._of_initializer
        if last and is_callers and _read(holder, name) is last.value:
            del self._variables[key, name]
            if isinstance(holder, dict):
                del holder[name]
            else:
                type.__delattr__(cast(type, holder), name)

    def _update_variable(self, key: int, name: str, number: int, assignments: int) -> None:
        last = self._variables.get((key, name))
        if last is not None and last.piece is not None and last.assignments == assignments:
            last.piece.check_slices(self._state.pieces[number], name)
        if last is not None and last.number == number:
            return
        holder = self.holder(key)
        if last is None:
            last = _Variable(
                number, assignments, None, _MISSING if key in self._filled else _read(holder, name)
            )
        if not self.is_only_worker and (key, name) not in self._of_initializer:
            last = self._with_settings(holder, name, last, number, assignments)
        is_overruled = functools.partial(self._is_overruled, last.piece, number)
        if _is_workers(holder, name, last, assignments, is_overruled) or (key, name) in self._of_initializer:
            self._variables[key, name] = last._replace(number=number, assignments=assignments)
        else:
            piece = self._piece(number)
            _write(holder, name, piece.value)
            self._variables[key, name] = _Variable(number, assignments, piece, _read(holder, name))

    def _with_settings(
        self, holder: object, name: str, last: _Variable, number: int, assignments: int
    ) -> _Variable:
        """Takes the caller's new settings into an object in which this worker has only counted."""
        own = last.piece
        if own is None or _read(holder, name) is not last.value or not assignments == last.assignments == 1:
            return last
        if not _script_settings.has_named_parts(own.value) or not own.has_any_change():
            return last
        try:
            load = self._loader_of(number)
        except RuntimeError:  # Both have changed another variable that is inside it, and that one decides.
            return last
        names = functools.cache(lambda: _script_settings.names_in(itertools.chain(*self._codes())))
        both = _script_settings.Comparison(name, own.value, load(), (last.merged or own.reload)(), _is_same)
        if not (settings := list(both.settings(names, are_named=False))):
            return last
        if not both.has_only_counted(names()):
            used = _script_settings.names_in(_script_settings.reachable(*self._codes()))
            read = used.read - used.filled  # Calls that set a part themselves do not rely on the caller's.
            if any(both.settings(lambda: names()._replace(read=read, unpacked=used.unpacked))):
                raise _conflict(f"the script's {name!r}")
            return last
        for part in settings:
            part.take()
        return last._replace(merged=load)

    def _codes(self) -> list[list[CodeType]]:
        """Of the script's functions that are here or on their way, and of those of the program's modules."""
        for key in self._state.holders:
            self.holder(key)
        values = (it for name in list(_modules.records) for _, it in _modules.variables_of(name))
        groups = self._holders.values(), values
        return [[it.__code__ for it in group if type(it) is FunctionType] for group in groups]

    def _loader_of(self, number: int) -> Callable[[], Any]:
        parcel = self._state.pieces[number]
        needs = {needed: self._piece(needed) for needed in parcel.needs}
        return lambda: _Unpickler(parcel, needs).load()[0]

    def _is_overruled(self, own: _Piece | None, number: int) -> bool:
        """Whether this worker too has changed every part that the caller has, as when both fill a cache."""
        assert own is not None
        return _overrules(own.value, self._loader_of(number)(), own.reload(), set())

    def _piece(self, number: int) -> _Piece:
        if (piece := self._pieces.get(number)) is not None:
            return piece
        parcel = self._state.pieces[number]
        older = [] if number in parcel.origins else [*self._pieces.values()]
        older = [each for each in older if each.origins & parcel.origins]
        if any(each.is_changed() for each in older):
            raise _conflict("an object that several of the script's variables share")
        needs = {needed: self._piece(needed) for needed in parcel.needs}
        value, objects = _Unpickler(parcel, needs).load()
        if parcel.homes:
            value = objects[0] = self._unite(value, parcel.homes, is_newer=bool(older))
        if (piece := self._pieces.get(number)) is not None:  # An import has loaded it meanwhile.
            return piece
        piece = self._pieces[number] = _Piece(value, objects, list(needs.values()), parcel.origins)
        piece.is_original = number in parcel.origins
        piece.slices = {position: fingerprint(objects[position]) for position in parcel.slices}
        piece.reload = lambda: _Unpickler(parcel, needs).load()[0]
        self._new_pieces.append(piece)
        return piece

    def _has_new_homes(self) -> bool:
        return any(it.homes and number not in self._pieces for number, it in self._state.pieces.items())

    def _unite(self, value: object, homes: list[tuple[str, str]], is_newer: bool) -> object:
        """The script and its modules must have one object, or what either does to it is lost on the other."""
        modules = []
        for home, name in homes:
            with contextlib.suppress(ImportError, AttributeError):  # Then no call can use it either.
                *classes, last = name.split(".")
                modules.append((functools.reduce(getattr, classes, importlib.import_module(home)), last))
        theirs = [getattr(module, name) for module, name in modules if hasattr(module, name)]
        if theirs and not is_newer:
            if _native.digest(theirs[0]) == _native.digest(value):
                return theirs[0]
            if any(module in self._used_modules for module, _ in homes):
                if self.has_callers_modules and _summaries.summary_of(value, _modules.records).is_data:
                    self._changed_by_calls.add(id(theirs[0]))
                    return theirs[0]
                raise RuntimeError(
                    f"The script has its own name for {'.'.join(homes[0])}, which this worker's copy of that "
                    "module no longer agrees with. Refer to it through the module, and set it up in the "
                    "pool's initializer."
                )
        for module, name in modules:
            setattr(module, name, value)
        return value


def _is_workers(
    holder: object, name: str, last: _Variable, assignments: int, is_overruled: Callable[[], bool]
) -> bool:
    """Whether this worker's value stands, though the caller has another."""
    if _read(holder, name) is not last.value:
        return True
    if last.piece is None:
        return False
    is_in_place = assignments == last.assignments
    if not (last.piece.has_any_change() if is_in_place else last.piece.is_changed()):
        return False
    if is_in_place and assignments == 1 and (last.piece.is_original or is_overruled()):
        return True
    raise _conflict(f"the script's {name!r}")


def _overrules(own: Any, callers: Any, base: Any, seen: set[int]) -> bool:
    """Both began as `base`. Adding or removing an entry changes a dict. Assigning changes the entry."""
    if id(base) in seen or callers is base or _is_same(callers, base):
        return True
    if not type(own) is type(callers) is type(base) or type(base) in _ATOMS:
        return not _is_same(own, base)
    seen.add(id(base))
    if isinstance(base, dict) and _is_tally(callers):
        return not _is_same(own, base)
    if isinstance(base, dict):
        shared = base.keys() & callers.keys() & own.keys()
        are_keys_overruled = callers.keys() == base.keys() or own.keys() != base.keys()
        return are_keys_overruled and all(_overrules(own[it], callers[it], base[it], seen) for it in shared)
    if isinstance(base, list | tuple) and len(own) == len(callers) == len(base):
        return all(_overrules(*parts, seen) for parts in zip(own, callers, base, strict=True))
    if isinstance(base, list | set | deque) and not len(own) == len(callers) == len(base):
        return len(own) != len(base) != len(callers)
    if (attributes := _modules.entries_of(base)) is not None:
        parts = (
            [vars(it).get(name, _MISSING) for it in (own, callers, base)]
            for name in attributes | vars(callers)
        )
        return all(_overrules(mine, theirs, first, seen) for mine, theirs, first in parts)
    return not hasattr(base, "__len__") and not _is_same(own, base)  # A generator is one part, an array many.


def _is_tally(entries: dict[Any, Any]) -> bool:
    """Such as hits and misses. It counts as one part."""
    return isinstance(entries, Counter | defaultdict) or all(type(it) is int for it in entries.values())


def _is_same(one: object, other: object) -> bool:
    if type(one) in _ATOMS and one == other:
        return True
    with contextlib.suppress(Exception):  # It has been given a lock, say.
        return fingerprint(one) == fingerprint(other)
    return False


def _conflict(what: str) -> RuntimeError:
    return RuntimeError(
        f"Both this worker and the pool's caller have changed {what}, so neither has the right value. "
        "Pass it to the calls as an argument, or make a new pool after changing it."
    )


def _read(holder: Any, name: str) -> object:
    if isinstance(holder, dict | type):
        return (holder if isinstance(holder, dict) else vars(holder)).get(name, _MISSING)
    with contextlib.suppress(AttributeError, ValueError):  # The latter is for an empty cell.
        return getattr(holder, name)
    return _MISSING


def _write(holder: Any, name: str, value: object) -> None:
    if isinstance(holder, enum.Enum):
        _classes.set_member(holder, {name: value})
    elif isinstance(holder, dict):
        holder[name] = value
    elif isinstance(holder, type):
        _classes.assign(holder, name, value)
    else:
        setattr(holder, name, value)


class _Unpickler(pickle.Unpickler):
    def __init__(self, parcel: Parcel, needs: dict[int, _Piece]) -> None:
        data, buffers = get(parcel.pickled) if isinstance(parcel.pickled, ObjectRef) else parcel.pickled
        super().__init__(io.BytesIO(data), buffers=[bytearray(buffer) for buffer in buffers])
        self._handles, self._needs = parcel.handles, needs

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._handles.__getitem__ if found is _native.handle_at else found

    def persistent_load(self, place: tuple[int, int] | str) -> object:
        if isinstance(place, str):  # See `home_of_nan`.
            return importlib.import_module(place).nan
        return self._needs[place[0]].objects[place[1]]


class FingerprintPickler(_pickling.ValuePickler):
    keeps_views = True

    def __init__(self, left_out: Container[int], *args: Any, **kwargs: Any) -> None:
        if left_out:  # It is called for every object, which is slow.
            self.persistent_id = lambda obj: id(obj) if id(obj) in left_out else None
        super().__init__(*args, **kwargs)

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, type | FunctionType | _wrappers.Cached):
            return id, (id(obj),)
        reduced = _wrappers.reduce(obj) or super().reducer_override(obj)
        if reduced is NotImplemented and str(type(obj).__module__).startswith("pandas"):
            return _summaries.reduce_without_caches(obj)
        return reduced


def fingerprint(value: object, left_out: Container[int] = ()) -> object:
    """Changes when the value does, apart from its functions and classes. It means nothing elsewhere."""
    data, buffers, handles = _pickling.dump_value(value, functools.partial(FingerprintPickler, left_out))
    return _native.checksum(data), [zlib.crc32(each) for each in buffers], [each.hex() for each in handles]


current = Copy()
"""A worker serves one pool."""


# What the pickles call


def find_holder(key: int) -> Any:
    return current.holder(key)


def set_state_and_attributes(obj: Any, state: tuple[object, dict[str, object]]) -> None:
    obj.__setstate__(state[0])
    vars(obj).update(state[1])


class _Main(ModuleType):
    def __getattr__(self, name: str) -> object:
        """`pickle` looks up the class of an argument here, which no code need have mentioned."""
        return _main_module.finder_of(current.definitions)(name)

    def __reduce__(self) -> tuple[Any, ...]:
        """Picklers know a module only by its exact type."""
        return __import__, ("__main__",)


def make_namespace(attributes: dict[str, Any]) -> dict[str, Any]:
    """The script's is that of `__main__`, so that `sys.modules[__name__]` leads to it."""
    if attributes.get("__name__") != "__main__":
        return attributes
    main = _Main("__main__")
    # With this process's own spec, a child that is spawned does not run the script.
    vars(main).update(attributes, __spec__=sys.modules["__main__"].__spec__)
    sys.modules["__main__"] = main
    return vars(main)


def make_cell() -> CellType:
    return CellType()


def make_class(make: Callable[..., type], arguments: tuple[Any, ...]) -> type:
    return _classes.keep(make(*arguments))


def make_function(
    code: CodeType, namespace: dict[str, Any], cells: tuple[CellType, ...], names: dict[str, Any], _: object
) -> FunctionType:
    """The last argument has the submodules that it uses, which are imported by being loaded."""
    namespace.setdefault("__builtins__", vars(builtins))
    function = FunctionType(code, namespace, None, None, cells)
    for name, value in names.items():
        setattr(function, name, value)
    return function
