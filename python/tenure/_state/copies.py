"""The pickles of what travels with a snapshot: assigned values, sent values and the calls of set-ups.

A part that is itself a variable of a job's module travels as that variable's name, so it stays shared.
"""

import gc
import io
import pickle
import sys
import threading
from collections.abc import Callable, Mapping
from types import CellType, FunctionType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure._inspection import history
from tenure._inspection.modules import Place
from tenure._interpreter import singletons
from tenure._native import ObjectRef, checksum, unpickle
from tenure._script_globals import namespaces
from tenure._values import pickling, references, slices, wrappers
from tenure._values.stand_ins import Loads

_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
_PLAIN_TYPES = frozenset({type(None), bool, int, float, str, bytes, tuple})

COMMON = ""
"""In place of a module's name, it refers to an item of `Copy.common`."""

Finder = Callable[[str, str], object]
ScriptGlobals = dict[str, namespaces.Namespace]
"""The names that a value's script functions mention, each with the namespace that has it."""


class Copy(NamedTuple):
    data: bytes
    handles: tuple[ObjectRef[Any], ...]
    key: str
    """Equal for equal pickles with equal handles."""
    has_script_code: bool
    common: "Copy | None" = None
    """A tuple of the parts that this value shares with others."""

    def beside(self, common: "Copy") -> "Copy":
        has_script_code = self.has_script_code or common.has_script_code
        return Copy(self.data, self.handles + common.handles, self.key + common.key, has_script_code, common)

    def load(self, find: Finder = references.value_at) -> Any:
        _loading.finders.append(find)
        try:
            return unpickle(self.data, None, list(self.handles))
        finally:
            _loading.finders.pop()


class _Loading(threading.local):
    def __init__(self) -> None:
        self.finders: list[Finder] = []


_loading = _Loading()


def dump(value: object, places: Mapping[int, Place | None] = {}) -> Copy:
    """`places` overrides, by their `id`, where some objects are to be found. With `None` one is copied.

    A place for the value itself is only where its own parts find it.
    """
    return dump_with_globals(value, places, is_copied=True)[0]


def dump_alias(value: object, home: Place) -> Copy:
    """It names the variable. A small value comes along too, in case only the caller can import that."""
    try:
        spare = dump_with_globals(value, {id(value): None}, open_file=references.SmallFile)[0]
    except Exception:
        spare = None
    alias = dump(Loads(_load_alias, home, spare))
    return alias._replace(has_script_code=spare is not None and spare.has_script_code)


def _load_alias(home: Place, spare: Copy | None) -> object:
    find = _loading.finders[-1]
    try:
        return find(*home)
    except (Exception, SystemExit):
        if spare is None or home[0] in sys.modules:
            raise
    return spare.load(find)


@pickling.despite_threads
def dump_with_globals(
    value: object,
    places: Mapping[int, Place | None],
    is_copied: bool = False,
    open_file: Callable[[], io.BytesIO] = io.BytesIO,
) -> tuple[Copy, ScriptGlobals]:
    views: slices.Slices = {}
    for _ in range(2):  # Only the first pickle shows whether some of its arrays share memory.
        pickler = _Pickler(file := open_file(), places)
        pickler.to_copy, pickler.slices = id(value) if is_copied and id(value) in places else None, views
        handles = tuple(pickling.dump(pickler, value))
        if views or not (views := slices.in_a_sent_value(value, pickler.arrays)):
            break
    data = pickle.dumps(Loads(_load_nested, file.getvalue()), protocol=5)
    key = checksum(data) + "".join(it.hex() for it in handles)
    return Copy(data, handles, key, pickler.has_script_code), pickler.script_globals


class _Pickler(pickling.FunctionPickler):
    skips_new = is_for_variables = True
    guarded_arrays = "memmap", "ndarray"

    def __init__(self, file: io.BytesIO, places: Mapping[int, Place | None]) -> None:
        super().__init__(file, protocol=5)
        self._places = places
        self.to_copy: int | None = None
        """The `id` of an object that is copied where it is first met, whatever its place."""
        self.arrays: list[object] = []
        self.has_script_code = False
        self.script_globals: ScriptGlobals = {}

    def persistent_id(self, obj: object) -> Place | None:
        if type(obj) in _PLAIN_TYPES:
            return None
        if id(obj) == self.to_copy:
            self.to_copy = None
            return None
        return self._places[id(obj)] if id(obj) in self._places else references.place_of(obj)

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) in _LOCKS:
            return _LOCKS[type(obj)], ()
        if (reduced := singletons.reduce(obj)) is not None:
            return reduced
        if type(obj) is CellType:
            return cloudpickle._make_empty_cell, (), gc.get_referents(obj) or None, None, None, _fill_cell
        if type(obj) is not FunctionType or wrappers.is_wrapper(obj):
            reduced = super().reducer_override(obj)
            if id(obj) in self._places and type(reduced) is tuple and reduced[5:]:
                # Pickle names the object again for the function that sets its state, and means the copy.
                self._places = {**self._places, id(obj): None}
            return reduced
        reduced = self._reduce_function(obj)
        if reduced is NotImplemented or reduced[-1] is not cloudpickle._function_setstate:
            return reduced
        # Cloudpickle gives each function cells of its own, so two would no longer share a `nonlocal`.
        make, arguments, (attributes, slots), *rest = reduced
        return make, (*arguments[:-1], obj.__closure__), (attributes, slots | {"__closure__": None}), *rest

    def _reduce_function(self, obj: FunctionType) -> Any:
        if namespaces.is_of_the_script(obj):
            return self._reduce_scripts(obj)
        # After `rates.rate = wraps(rates.rate)(other)`, the name leads to another function in a worker.
        if (cloudpickle._whichmodule(obj, obj.__qualname__), obj.__qualname__) not in history.assigned:
            return super().reducer_override(obj)
        if (home := references.module_of(obj)) is not None:
            return references.reduce_with_module(obj, home)
        return self._dynamic_function_reduce(obj)

    def _reduce_scripts(self, obj: FunctionType) -> Any:
        reduced = self._dynamic_function_reduce(obj)
        self.has_script_code = True
        make, (code, _, *others), (attributes, slots), *rest = reduced
        self.script_globals.update(dict.fromkeys(slots["__globals__"], obj.__globals__))
        slots["__globals__"] = namespaces.to_send(slots["__globals__"], namespaces.Later)
        return make, (code, namespaces.of_held_functions, *others), (attributes, slots), *rest


def _fill_cell(cell: CellType, contents: list[object]) -> None:
    cell.cell_contents = contents[0]


@pickling.despite_threads
def parts_of(value: object) -> dict[int, object]:
    """By `id`, the objects with an identity that a copy of this variable's value would duplicate."""
    pickling.dump(pickler := _PartsPickler(io.BytesIO(), {id(value): None}), value)
    return pickler.parts


class _PartsPickler(_Pickler):
    def __init__(self, file: io.BytesIO, places: Mapping[int, Place | None]) -> None:
        super().__init__(file, places)
        self.parts: dict[int, object] = {}

    def persistent_id(self, obj: object) -> Place | None:
        place = super().persistent_id(obj)
        if place is None and type(obj) not in _PLAIN_TYPES and references.has_identity(obj):
            self.parts[id(obj)] = obj
        return place


def _load_nested(data: bytes) -> object:
    """The native loader has the handles at hand, but takes no `persistent_load`."""
    return _Unpickler(io.BytesIO(data)).load()


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, place: Place) -> object:
        return _loading.finders[-1](*place)
