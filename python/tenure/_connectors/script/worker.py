"""A pool's worker's copy of the script's state.

**A variable here changes only if this worker changes it, or the caller has changed its own.** If both have,
neither value is right, so the worker refuses the call. A fresh one then runs it with the caller's value,
unless this is the pool's only worker. What the initializer can reach stays the worker's, as after a fork.
"""

import builtins
import contextlib
import enum
import importlib
import io
import pickle
import sys
from collections.abc import Callable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple, NoReturn, cast
from weakref import WeakValueDictionary

from tenure import _native
from tenure._api.results import get
from tenure._connectors.script.parcels import CLEARINGS, ModulesObject, ModulesPart, Parcel, State, name_of
from tenure._inspection import digests, refusal
from tenure._inspection.digests.definitions import is_dispatcher
from tenure._interpreter import main_module
from tenure._native import ObjectRef, clear_cache
from tenure._state import copied_parts, held_functions, parts, proof
from tenure._values import cached_results, classes, references, stand_ins, wrappers
from tenure._values.checksums import checksum_of
from tenure.exceptions import StateError

_MISSING: Any = object()
_REMEDY = "Pass it to the calls as an argument, or make a new pool after changing it."

_earlier: dict[tuple[str, str], object] = {}
"""See `Copy.load_initializer`."""


class Piece:
    def __init__(self, parcel: Parcel, needs: "dict[int, Piece]") -> None:
        unpickler = _Unpickler(parcel, needs)
        self.value, self.objects = unpickler.load()
        self.needs, self.origins, self._of_modules = (
            list(needs.values()),
            parcel.origins,
            unpickler.of_modules,
        )
        self.as_loaded: object = None
        self._copies = parcel.copies
        self._slices = {position: checksum_of(self.objects[position]) for position in parcel.slices}

    def finish_loading(self) -> None:
        self.as_loaded = self.fingerprint()
        self._copied = [
            copied_parts.Copied(it, [self.objects[at] for at in each]) for it, each in self._copies
        ]

    def fingerprint(self) -> object:
        """Of its own objects only."""
        with contextlib.suppress(Exception):  # It has been given a lock, say.
            borrowed = [each for piece in self.needs for each in piece.objects]
            return checksum_of(self.value, [*borrowed, *self._of_modules]) if self.objects else None
        return _MISSING

    def is_changed(self) -> bool:
        return self.as_loaded is not None and self.fingerprint() != self.as_loaded

    def check_slices(self, newest: Parcel, name: str) -> None:
        """The caller makes views of them once a call uses their arrays."""
        are_views = len(newest.slices) < len(self._slices)
        if are_views and any(checksum_of(self.objects[at]) != it for at, it in self._slices.items()):
            raise RuntimeError(
                f"A call has written to a slice in the script's {name!r}, which this worker got without its "
                "array. A later call uses that array, which lacks the write. Make the slice in the call."
            )

    def has_any_change(self) -> bool:
        return self.is_changed() or any(piece.has_any_change() for piece in self.needs)


class _Variable(NamedTuple):
    number: int
    assignments: int
    piece: Piece | None
    value: object
    """What it was last set to for the caller."""


class Copy:
    def __init__(self) -> None:
        self.is_only_worker = False
        self.main_globals: dict[str, Any] = {}
        self._holders: dict[int, Any] = {}
        self._filled: set[int] = set()
        """The holders that have been given their variables."""
        self._variables: dict[tuple[int, str], _Variable] = {}
        self._pieces: WeakValueDictionary[int, Piece] = WeakValueDictionary()
        self._of_initializer: set[tuple[int, str]] = set()
        """The variables that it can reach. Had it set one to the value that it had, that would not show."""
        self._state = State({}, {}, [], [], {})
        self._new_pieces: list[Piece] = []
        self._shared: set[tuple[int, held_functions.Held]] = set()

    def update(self, state: State, wanted: int | None = None) -> Any:
        """Brings in what a call can reach. Returns the wanted piece, which lasts while it is referred to."""
        self._state = state
        try:
            for key in state.classes:
                self.holder(key)
            for key, name in state.deleted:
                self._delete(key, name)
            for variable in state.variables:
                self._update_variable(*variable)
            for key in state.holders.keys() - self._filled:
                classes.reorder(self.holder(key), state.orders.get(key, []))
                self._filled.add(key)
            classes.repeat_hooks(with_kept=True)
            return None if wanted is None else self._piece(wanted)
        finally:
            new_pieces, self._new_pieces, self._state = self._new_pieces, [], State({}, {}, [], [], {})
            parts.finish_loading()
            for piece in new_pieces:  # Only now are their classes whole.
                piece.finish_loading()

    def load_initializer(self, state: State, number: int, earlier: dict[tuple[str, str], object]) -> Piece:
        """It is given `earlier` in place of what those variables of modules have now."""
        _earlier.update(earlier)
        try:
            piece: Piece = self.update(state, number)
        finally:
            _earlier.clear()
        self._of_initializer = {variable[:2] for variable in state.variables}
        return piece

    def share_with_modules(self, state: State) -> None:
        for key, place in set(state.held) - self._shared:
            held_functions.replace(place, self._holders[key])
        self._shared.update(state.held)

    def holder(self, key: int) -> Any:
        if key not in self._holders:
            self._holders[key] = self._piece(self._state.holders[key]).value
        return self._holders[key]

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
        own = _read(holder, name)
        if (key, name) in self._of_initializer:
            # The caller may well have run the initializer too. But a new object has nothing of its work.
            stands = own is not last.value or assignments == last.assignments or not _is_changed(last, False)
        elif own is last.value and not _is_changed(last, assignments == last.assignments):
            piece = self._piece(number, name_of(holder, name))
            _write(holder, name, piece.value)
            self._variables[key, name] = _Variable(number, assignments, piece, _read(holder, name))
            return
        else:
            # A call has made this variable before the caller first sent it, or both have loaded the same.
            stands = last.piece is None or self._has_value_of(own, number)
        if not stands:
            self._refuse(name_of(holder, name))
        self._variables[key, name] = last._replace(number=number, assignments=assignments)

    def _has_value_of(self, value: object, number: int) -> bool:
        parcel = self._state.pieces[number]
        with contextlib.suppress(Exception):  # It has been given a lock, or needs a piece that is not here.
            callers = Piece(parcel, {it: self._pieces[it] for it in parcel.needs}).value
            return checksum_of(value) == checksum_of(callers)
        return False

    def _piece(self, number: int, variable: str | None = None) -> Piece:
        if (piece := self._pieces.get(number)) is not None:
            return piece
        parcel = self._state.pieces[number]
        older = [] if number in parcel.origins else [*self._pieces.values()]
        if any(each.origins & parcel.origins and each.is_changed() for each in older):
            self._refuse(variable)
        needs = {needed: self._piece(needed, variable) for needed in parcel.needs}
        piece = self._pieces[number] = Piece(parcel, needs)
        self._new_pieces.append(piece)
        return piece

    def _refuse(self, variable: str | None) -> NoReturn:
        what = variable or "a variable of the script"
        text = f"Both this worker and the pool's caller have changed {what}, so neither has the right value. "
        text += _REMEDY
        if variable is not None:
            text += f' If each process may have its own, as with a cache, add tenure.local("{variable}").'
        if not self.is_only_worker:
            # The call will succeed, so nothing else would explain why the pool is slow.
            print(f"tenure: warning: A new worker must run this call. {text}", file=sys.stderr)
            refusal.refuse(text, filter(None, [variable]))
        raise StateError._about(text, *filter(None, [variable]))


def _is_changed(variable: _Variable, with_shared_parts: bool) -> bool:
    """Whether this worker has changed the value in place. An assignment leaves shared parts alone."""
    if variable.piece is None:
        return False
    return variable.piece.has_any_change() if with_shared_parts else variable.piece.is_changed()


def _read(holder: Any, name: str) -> object:
    if isinstance(holder, dict | type):
        return (holder if isinstance(holder, dict) else vars(holder)).get(name, _MISSING)
    with contextlib.suppress(AttributeError, ValueError):  # The latter is for an empty cell.
        return getattr(holder, name)
    return _MISSING


def _write(holder: Any, name: str, value: object) -> None:
    if isinstance(holder, enum.Enum):
        classes.set_member(holder, {name: value})
    elif isinstance(holder, dict):
        holder[name] = value
    elif isinstance(holder, type):
        classes.assign(holder, name, value)
    elif name == CLEARINGS:
        clear_cache(holder)
    elif name == cached_results.VARIABLE:
        cached_results.expect(holder, cast(Any, value))
    elif name == "registry" and type(holder) is FunctionType and is_dispatcher(holder):
        wrappers.set_registry(holder, cast(Any, value))
    else:
        setattr(holder, name, value)


class _Unpickler(pickle.Unpickler):
    def __init__(self, parcel: Parcel, needs: dict[int, Piece]) -> None:
        data, buffers = get(parcel.pickled) if isinstance(parcel.pickled, ObjectRef) else parcel.pickled
        super().__init__(io.BytesIO(data), buffers=[bytearray(buffer) for buffer in buffers])
        self._handles, self._needs = parcel.handles, needs
        self.of_modules: list[object] = []
        self._parts: dict[ModulesPart, object] = {}

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._handles.__getitem__ if found is _native.handle_at else found

    def persistent_load(self, place: tuple[int, int] | ModulesObject | ModulesPart | str) -> object:
        if isinstance(place, str):
            return stand_ins.nan_of(place)
        if isinstance(place, ModulesObject):
            if place in _earlier:
                return _earlier[place]
            self.of_modules.append(references.value_at(*place))
            return self.of_modules[-1]
        if isinstance(place, ModulesPart):
            if place not in self._parts:
                self._parts[place] = found = parts.share(place.part)
                if (
                    digests.digest_of(found, proof.worker.scope()._replace(names_the_script=True)).digest
                    != place.digest
                ):
                    parts.refuse_changed(place.part.place)
                self.of_modules.append(found)
            return self._parts[place]
        return self._needs[place[0]].objects[place[1]]


current = Copy()
"""A worker serves one pool."""


# What the pickles call


def find_holder(key: int) -> Any:
    return current.holder(key)


class _Main(ModuleType):
    def __getattr__(self, name: str) -> object:
        """`pickle` looks up the class of an argument here, which no code need have mentioned."""
        return main_module.finder_of(current.definitions)(name)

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
    sys.modules["__main__"], current.main_globals = main, vars(main)
    return vars(main)


def make_cell() -> CellType:
    return CellType()


def make_class(make: Callable[..., type], arguments: tuple[Any, ...]) -> type:
    return classes.keep(make(*arguments))


def make_function(
    code: CodeType, home: dict[str, Any] | str, cells: tuple[CellType, ...], names: dict[str, Any], _: object
) -> FunctionType:
    """`home` is its globals, or the job's module that has those. The last argument has the submodules that it
    uses, which are imported by being loaded."""
    namespace = vars(importlib.import_module(home)) if isinstance(home, str) else home
    namespace.setdefault("__builtins__", vars(builtins))
    function = FunctionType(code, namespace, None, None, cells)
    for name, value in names.items():
        setattr(function, name, value)
    return function
