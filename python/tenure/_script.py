"""A copy of a script's state in each of a pool's workers, which lasts from call to call.

A script's functions and classes are pickled by value, so ordinarily each call would come with new copies of
them and of all that they refer to. Here each is made once in a worker, as are its namespace and its closure's
cells. These are the *holders*, and each has *variables*: globals, attributes, defaults or contents.

The value of a variable is pickled once, as a *piece*. An object that an earlier piece has is pickled as a
reference to it, so that it is one object in the worker too, by whichever name it is reached. A call carries
every variable that it can reach, and a worker loads only the pieces that are new to it.

This is the caller's side, and `_script_copy` is the worker's.
"""

import contextlib
import copyreg
import enum
import functools
import itertools
import logging
import pickle
import sys
from collections.abc import Iterator
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from cloudpickle import cloudpickle

from tenure import (
    _arguments,
    _classes,
    _globals,
    _originals,
    _pickling,
    _process,
    _quoted,
    _script_copy,
    _twins,
    _wrappers,
)
from tenure._code import local
from tenure._results import put
from tenure._script_copy import Parcel, State, fingerprint
from tenure._writable import SMALL_BYTES, CallPickler, has_shared_memory, read_only, writes_to_shared_memory

_LARGEST_BASE_BYTES = 16 << 20

_DEFINITIONS = (type, FunctionType, _wrappers.Cached)
_ATOMS = {str, bytes, int, float, complex, bool, type(None)}
_CONSTANTS = (*_DEFINITIONS, BuiltinFunctionType, ModuleType, classmethod, staticmethod, property)
_OF_ENUMS = (enum.EnumType, enum.Enum)
_PICKLING = {"__getnewargs__", "__getnewargs_ex__", "__getstate__", "__reduce__", "__reduce_ex__"}
_FUNCTION_SLOTS = ("__defaults__", "__kwdefaults__", "__annotations__")
_MODULE_ATTRIBUTES = ("__package__", "__name__", "__path__", "__file__")
_WAYS_TO_ALL_GLOBALS = {
    "__globals__",
    "__main__",
    "__subclasses__",
    "f_globals",
    "get_type_hints",
    "getmodule",
}
_WAYS_TO_A_MODULE = {"__import__", "import_module", "modules"}
_WITHOUT_IDENTITY = (*_CONSTANTS, tuple, enum.Enum, logging.Logger, pickle.PickleBuffer)
_WITH_IMMUTABLE_VALUES = (sys.stdlib_module_names - {"unittest"}) | {"numpy", "pandas", "tenure"}


class _Piece:
    def __init__(self, script: "Script", number: int, value: object) -> None:
        self.number, self.value = number, value
        self.mentions: dict[int, object] = {}
        """The holders that it refers to."""
        self.needs: dict[int, _Piece] = {}
        self.objects: list[object] = []
        """Those that later pieces may refer to."""
        self.positions: dict[int, int] = {}
        self.origins: set[int] = set()
        self.bases_left_out: list[object] = []
        """The arrays of the slices that it has as copies."""
        self.slices: list[int] = []
        """The positions of those slices."""
        self.is_stale = False
        sent = _process.to_send(value)
        self.is_constant = type(value) in _ATOMS or (
            isinstance(sent, (*_CONSTANTS, _Recipe, _process.Own)) and not _is_bound(value)
        )
        self.fingerprint = None if self.is_constant else fingerprint(value)
        # The list is filled while the value is pickled, and is pickled after it.
        pickler = functools.partial(_PiecePickler, script, self)
        data, buffers, handles = _pickling.dump_value((sent, self.objects), pickler)
        pickled: object = data, [bytes(buffer) for buffer in buffers]
        if len(data) + sum(map(len, buffers)) > SMALL_BYTES:
            pickled = put(pickled)
        homes = script.homes_of(value) if not self.is_constant and id(value) in self.positions else []
        origins = frozenset(self.origins or [number])
        self.parcel = Parcel(pickled, handles, list(self.needs), origins, homes, tuple(self.slices))


functions: WeakValueDictionary[int, object] = WeakValueDictionary()
"""Those that are holders of any pool in this process, by `id`."""


def find_function(key: int) -> object:
    return functions[key]


class Script:
    """What one pool has sent. Only one thread may use it at a time."""

    def __init__(self) -> None:
        self._numbers = itertools.count()
        self._holders: dict[int, tuple[object, _Piece]] = {}
        self._variables: dict[tuple[int, str], tuple[_Piece, int]] = {}
        self._owners: WeakValueDictionary[int, _Piece] = WeakValueDictionary()
        self._sliced: dict[tuple[int, str], list[object]] = {}
        """The arrays of which a variable's slices were sent as copies."""
        self._initializer: list[_Piece] = []
        self._checked: set[int] = set()
        """The pieces that have been compared with their values for this call."""
        self._homes: dict[int, list[tuple[str, str]]] | None = None
        """By `id`. They are looked for once in each call that makes a piece."""
        self._unfinished: list[int] = []
        """The ids of the values that are being pickled."""

    def describe(self, mentions: "Mentions") -> State:
        """The state now of what a call mentions, and of all that it leads to."""
        self._checked, self._homes, first = set(), None, next(self._numbers)
        walk = self._walk(mentions)
        # A slice that came before its array is pickled again, as a view.
        if parted := [it for it in walk.pieces if any(map(self.owner_of, it.bases_left_out))]:
            for piece in parted:
                piece.is_stale = True
                if piece.number > first:  # No worker has had it, so it is the origin of nothing.
                    piece.parcel = piece.parcel._replace(origins=frozenset(piece.origins))
            self._checked = set()
            walk = self._walk(mentions)
        state = walk.state()
        absent = self._variables.keys() - {it[:2] for it in state.variables}
        deleted = (it for it in absent if it[0] in state.holders and self._is_deleted(*it, walk.functions))
        return state._replace(deleted=tuple(sorted(deleted)))

    def _is_deleted(self, key: int, name: str, functions: list[FunctionType]) -> bool:
        """A global only if the call's code may read it. A function that a worker has kept may need it."""
        holder = self._holders[key][0]
        if not isinstance(holder, dict):
            return isinstance(holder, type) and name not in vars(holder)
        return name not in holder and any(_may_read(it.__code__, name) for it in functions)

    def _walk(self, mentions: "Mentions") -> "_Walk":
        walk = _Walk(self)
        walk.functions += mentions.functions
        for holder in mentions.holders.values():
            walk.visit_holder(holder)
        for namespace, name in mentions.globals_:
            walk.visit_variable(namespace, name, namespace[name])
        # A worker may have written to its copy of a slice, and the call would miss that in the array.
        for (key, name), bases in list(self._sliced.items()):
            if any(self.owner_of(it) in walk.pieces for it in bases):
                walk.visit_variable(self._holders[key][0], name, self._variables[key, name][0].value)
        return walk

    def describe_initializer(self, call: functools.partial[Any]) -> tuple[State, int]:
        """Also returns its piece. As after a fork, an argument that is a global too is one object."""
        self._checked, self._homes = set(), None
        self._initializer = [self.new_piece(value) for value in (*call.args, call)]
        walk = _Walk(self)
        walk.visit_piece(self._initializer[-1])
        return walk.state(), self._initializer[-1].number

    def is_kept(self, function: FunctionType) -> bool:
        """Otherwise it is a lambda or a closure, which a program may make anew for every call."""
        holders = function, *(function.__closure__ or ())
        if _wrappers.is_wrapper(function) or any(id(holder) in self._holders for holder in holders):
            return True
        first, *rest = function.__qualname__.split(".")
        found = function.__globals__.get(first)
        return functools.reduce(lambda it, name: getattr(it, name, None), rest, found) is function

    def recipe_for(self, holder: object) -> _Piece:
        if id(holder) not in self._holders:
            self._holders[id(holder)] = holder, _Piece(self, next(self._numbers), _Recipe(holder))
            if isinstance(holder, FunctionType | _wrappers.Cached):
                functions[id(holder)] = holder
        return self._holders[id(holder)][1]

    def piece_for(self, holder: object, name: str, value: object) -> tuple[_Piece, int]:
        piece, assignments = self._variables.get((id(holder), name), (None, 0))
        if piece is None or piece.value is not value:
            piece, assignments = self.new_piece(value), assignments + 1
            self._sliced.pop((id(holder), name), None)
        elif not self.is_current(piece):
            piece = self.new_piece(value)
        self._variables[id(holder), name] = piece, assignments
        if piece.bases_left_out:
            self._sliced[id(holder), name] = piece.bases_left_out
        return piece, assignments

    def owner_of(self, value: object) -> _Piece | None:
        return self._owners.get(id(value))

    def homes_of(self, value: object) -> list[tuple[str, str]]:
        """The names that it has in the user's own modules, as after `from market import RATES`."""
        if self._homes is None:
            self._homes = _homes()
        homes = self._homes.get(id(value), [])
        return [] if homes and _is_a_librarys(value) else homes

    def needs_a_piece(self, part: object) -> bool:
        """A module's object inside a value does, since only a whole piece gives way to the worker's own."""
        if id(part) in self._unfinished or not self.homes_of(part) or _process.reduce(part) is not None:
            return False
        # A module's value comes with its parts. One that leads back to the outer value would get a copy.
        if any(it in (self._homes or ()) for it in self._unfinished):
            return False
        return not _twins.leads_to(part, self._unfinished)

    def is_current(self, piece: _Piece) -> bool:
        if not piece.is_stale and not piece.is_constant and piece.number not in self._checked:
            is_same = fingerprint(piece.value) == piece.fingerprint
            piece.is_stale = not (is_same and all(map(self.is_current, piece.needs.values())))
            self._checked.add(piece.number)
        return not piece.is_stale

    def new_piece(self, value: object) -> _Piece:
        self._unfinished.append(id(value))
        try:
            piece = _Piece(self, next(self._numbers), value)
        finally:
            self._unfinished.pop()
        self._checked.add(piece.number)
        if not piece.is_constant:
            self._owners.update(dict.fromkeys(piece.positions, piece))
        return piece


class _Walk:
    """Lists variables depth first, so that a class is whole before an instance of it is loaded."""

    def __init__(self, script: Script) -> None:
        self._script = script
        self.pieces: list[_Piece] = []
        self.functions: list[FunctionType] = []
        self._state = State({}, {}, [], [], {})
        self._seen: set[tuple[int, str]] = set()
        self._constants: list[tuple[int, str, int, int]] = []
        self._members: list[tuple[int, str, int, int]] = []
        """Of enums whose members cannot be looked up or hashed without them."""

    def state(self) -> State:
        # Code comes before all data, because data and code may refer to each other.
        return self._state._replace(variables=self._constants + self._members + self._state.variables)

    def visit_holder(self, holder: object) -> None:
        if id(holder) not in self._state.holders:
            recipe = self._script.recipe_for(holder)
            self._state.holders[id(holder)] = recipe.number
            self.visit_piece(recipe)
            if isinstance(holder, FunctionType):
                self.functions.append(holder)
            if isinstance(holder, type) and not isinstance(holder, enum.EnumType):
                self._state.classes.append(id(holder))
            if isinstance(holder, type):
                self._state.orders[id(holder)] = [it for it in list(vars(holder)) if it[:2] != "__"]
            for variable in list(_variables_of(holder)):
                self.visit_variable(*variable)

    def visit_variable(self, holder: object, name: str, value: object) -> None:
        if (id(holder), name) not in self._seen:
            self._seen.add((id(holder), name))
            self.visit_holder(holder)
            piece, assignments = self._script.piece_for(holder, name, value)
            self.visit_piece(piece)
            # An enum is made with its members, whose values are data.
            is_code = piece.is_constant and not any(isinstance(it, _OF_ENUMS) for it in (holder, value))
            variable = id(holder), name, piece.number, assignments
            is_early = isinstance(holder, enum.Enum) and _classes.is_made_of_attributes(type(holder))
            (self._constants if is_code else self._members if is_early else self._state.variables).append(
                variable
            )

    def visit_piece(self, piece: _Piece) -> None:
        if piece.number not in self._state.pieces:
            self._state.pieces[piece.number] = piece.parcel
            self.pieces.append(piece)
            for needed in piece.needs.values():
                self.visit_piece(needed)
            for holder in piece.mentions.values():
                self.visit_holder(holder)


def _is_bound(value: object) -> bool:
    """As `rows.append` is. Its pickle has that object."""
    return isinstance(value, BuiltinFunctionType) and not isinstance(value.__self__, ModuleType | type | None)


def _variables_of(holder: Any) -> Iterator[tuple[object, str, object]]:
    """Those that code can reach through it. A namespace leads to none, since most of its names are unused."""
    if _wrappers.is_wrapper(holder):
        yield from ((holder, name, value) for name, value in _wrappers.attributes_of(holder).items())
    elif isinstance(holder, FunctionType):
        yield from ((holder.__globals__, name, holder.__globals__[name]) for name in _globals_of(holder))
        yield from ((holder, name, value) for name in _FUNCTION_SLOTS if (value := getattr(holder, name)))
        yield from ((holder, name, value) for name, value in vars(holder).items())
    elif isinstance(holder, CellType):
        with contextlib.suppress(ValueError):  # It is empty.
            yield holder, "cell_contents", holder.cell_contents
    elif isinstance(holder, type):
        if issubclass(holder, enum.Enum):  # First, since a method may lead to a dict that hashes them.
            yield from _variables_of_members(holder)
        attributes = _classes.reduce(holder, False)[2][1]
        # Constants, special methods and private helpers sort before the methods that may lead to an instance.
        yield from (
            (holder, name, attributes[name]) for name in sorted(attributes) if name != "__slotnames__"
        )


def _variables_of_members(cls: type[enum.Enum]) -> Iterator[tuple[object, str, object]]:
    """A member is a holder only if it has more than what it is made from."""
    for name, content in _classes.contents_of(cls).items():
        own = _classes.own_attributes(member := _classes.member_of(cls, name))
        if content is member._value_ or content == member._value_:
            del own["_value_"]
        yield from ((member, key, it) for key, it in own.items() if _can_be_pickled(it))


def _can_be_pickled(value: object) -> bool:
    """A member may have a lock that no call uses. Unlike `_can_be_sent`, this does not go into classes."""
    if type(value) is FunctionType:
        return _can_be_sent(value)
    with contextlib.suppress(Exception):
        return type(value) in _ATOMS or bool(fingerprint(value))
    return False


def _globals_of(function: FunctionType) -> list[str]:
    _quoted.note(function)
    namespace, names = function.__globals__, list(cloudpickle._extract_code_globals(function.__code__))
    if namespace.get("__name__") == "__main__" and _looks_names_up(function.__code__):
        others = [name for name in namespace.copy() if not name.startswith("__") and name not in names]
        names += [name for name in others if _can_be_sent(namespace.get(name))]
    return [name for name in names if name in namespace]


@functools.lru_cache(maxsize=4096)
def _may_read(code: CodeType, name: str) -> bool:
    return name in _arguments.names_in(code) or _looks_names_up(code)


def _looks_names_up(code: CodeType) -> bool:
    """Whether it may use globals that it does not mention, as in `globals().get(f"price_{kind}")`."""
    if {"globals", "eval", "exec"}.intersection(cloudpickle._extract_code_globals(code)):
        return True
    names, texts = set(code.co_names), [it for it in code.co_consts if isinstance(it, str)]
    if names & _WAYS_TO_ALL_GLOBALS or (names & _WAYS_TO_A_MODULE and "__main__" in texts):
        return True
    if names & _WAYS_TO_A_MODULE and "__name__" in cloudpickle._extract_code_globals(code):
        return True
    if names & {"eval", "query"} and any("@" in text for text in texts):  # As pandas names a variable.
        return True
    return any(_looks_names_up(it) for it in code.co_consts if isinstance(it, CodeType))


def _can_be_sent(value: object) -> bool:
    """A script has much that no call could use, such as the pool itself."""
    with contextlib.suppress(Exception):
        _pickling.dump_value(value, CallPickler)
        return True
    return False


def is_a_definition(value: object) -> bool:
    """Whether it is a function or a class of the script's."""
    if type(value) is FunctionType and not _wrappers.is_wrapper(value):
        return value.__globals__.get("__name__") == "__main__" and _is_by_value(value)
    return issubclass(type(value), _DEFINITIONS) and value.__module__ == "__main__" and _is_by_value(value)


def _is_by_value(obj: object) -> bool:
    if isinstance(obj, type):
        reduced = _classes.reduce(obj, False)
        return isinstance(reduced, tuple) and len(reduced) > 2 and not _classes.is_of_a_module(obj)
    if isinstance(obj, FunctionType):
        return not cloudpickle._should_pickle_by_reference(obj)
    return _wrappers.is_wrapper(obj)


class _Reference(NamedTuple):
    """Is loaded as the worker's copy of a holder."""

    holder: object


class _Recipe:
    """Is loaded as a new holder that has no variables yet."""

    def __init__(self, holder: Any) -> None:
        self._holder = holder

    def __reduce__(self) -> tuple[Any, ...]:
        holder = self._holder
        if isinstance(holder, enum.Enum):
            return _classes.member_of, (type(holder), holder._name_)
        if isinstance(holder, dict):
            return _script_copy.make_namespace, (
                {it: holder[it] for it in _MODULE_ATTRIBUTES if it in holder},
            )
        if isinstance(holder, CellType):
            return _script_copy.make_cell, ()
        if isinstance(holder, type):
            return _script_copy.make_class, _classes.reduce(holder, False)[:2]
        if _wrappers.is_wrapper(holder):
            return _wrappers.recipe_for(holder)
        cells = tuple(map(_Reference, holder.__closure__ or ()))
        names = {
            name: getattr(holder, name) for name in ("__name__", "__qualname__", "__module__", "__doc__")
        }
        submodules = cloudpickle._function_getstate(holder)[1]["_cloudpickle_submodules"]
        return _script_copy.make_function, (
            holder.__code__,
            _Reference(holder.__globals__),
            cells,
            names,
            submodules,
        )


class _HolderPickler(CallPickler):
    """Pickles holders as references, and notes them."""

    mentions: dict[int, object]

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is _Reference:
            return self._refer_to(obj.holder)
        if isinstance(obj, enum.Enum) and _goes_by_name(obj):
            return _classes.member_of, (type(obj), obj._name_)
        if isinstance(obj, _DEFINITIONS) and _is_by_value(obj):
            return self._refer_to(obj)
        return super().reducer_override(obj)

    def _refer_to(self, holder: object) -> Any:
        self.mentions[id(holder)] = holder
        return _script_copy.find_holder, (id(holder),)


def _goes_by_name(member: enum.Enum) -> bool:
    """Its value is a variable of its own, or an object that the class's piece must not need another for."""
    kind = type(member)
    is_named = type(member._value_) not in _ATOMS and kind.__members__.get(member._name_) is member
    return _classes.is_made_of_attributes(kind) or (is_named and kind.__module__ == "__main__")


class Mentions(NamedTuple):
    """The holders that a call refers to, its lambdas and closures, and the globals that those use."""

    holders: dict[int, object]
    functions: list[FunctionType]
    globals_: list[tuple[Any, str]]


class ArgumentPickler(_HolderPickler):
    """For a call. Its arguments are copies, as in a process pool, and so are its lambdas and closures."""

    def __init__(self, script: Script, mentions: Mentions, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._script, self.mentions, self._globals = script, mentions.holders, mentions.globals_
        self._functions = mentions.functions

    def reducer_override(self, obj: Any) -> Any:
        if not isinstance(obj, FunctionType) or not _is_by_value(obj) or self._script.is_kept(obj):
            return super().reducer_override(obj)
        make, (code, _, *rest), (attributes, slots), *setter = CallPickler.reducer_override(self, obj)
        self._functions.append(obj)
        self._globals += ((obj.__globals__, name) for name in _globals_of(obj))
        state = attributes, {**slots, "__globals__": {}}
        return make, (code, _Reference(obj.__globals__), *rest), state, *setter


class _PiecePickler(_HolderPickler):
    keeps_views = True

    def __init__(self, script: Script, piece: _Piece, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._script, self._piece, self.mentions = script, piece, piece.mentions

    def reducer_override(self, obj: Any) -> Any:
        if (of_the_process := _process.reduce(obj)) is not None:
            return of_the_process
        numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
        if pandas is not None and isinstance(obj, pandas.DataFrame | pandas.Series):
            # Two frames may share arrays until either is written to, and loaded ones would not know that.
            own = {name: it for name, it in vars(obj).items() if name[:1] != "_"}
            copy = obj.copy(deep=not has_shared_memory(obj))  # A deep copy would take a write to that.
            if type(copy) is not type(obj):  # Its class has no `_constructor` of its own.
                object.__setattr__(copy, "__class__", type(obj))
                copy.__finalize__(obj)
            return _with_attributes(copy.__reduce_ex__(pickle.HIGHEST_PROTOCOL), own)
        if numpy is not None and _is_array_with_attributes(obj, numpy.ndarray):
            if writes_to_shared_memory(obj):
                vars(copy := obj.copy(order="K")).update(vars(obj))
                return read_only, (copy,)
            return _with_attributes(obj.__reduce__(), vars(obj))
        if type(type(obj).__new__) is FunctionType and _is_made_of_its_attributes(type(obj)):
            # A fork would not run it, and a singleton's reads an attribute that is yet to be loaded.
            return object.__new__, *obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)[1:]
        if numpy is not None and type(obj) is numpy.ndarray and (view := self._reduce_view(obj)) is not None:
            return view
        return super().reducer_override(obj)

    def _reduce_view(self, view: Any) -> Any:
        """A slice stays a view of its array. A large array is not sent only for the sake of a slice."""
        base = view.base
        if type(base) is not type(view) or not base.flags.forc or base.dtype.hasobject:
            return None
        if writes_to_shared_memory(base) or not view.size:
            return None
        if base.dtype.kind in "mM" and view.dtype.kind == "i":  # The base itself is pickled as such a view.
            return None
        if id(base) not in self._piece.positions:
            owner = self._script.owner_of(base)
            is_named = view is self._piece.value or id(base) in self._ids_of_globals
            if owner is None and (not is_named or base.nbytes > _LARGEST_BASE_BYTES):
                self._piece.bases_left_out.append(base)
                if (position := self._piece.positions.get(id(view))) is not None:
                    self._piece.slices.append(position)
                return None
            if owner is None or not self._script.is_current(owner):
                owner = self._script.new_piece(base)
            self._piece.needs[owner.number] = owner
        offset = view.ctypes.data - base.ctypes.data
        return type(view), (view.shape, view.dtype, base, offset, view.strides)

    @functools.cached_property
    def _ids_of_globals(self) -> set[int]:
        """A later call may use any of them."""
        return set(map(id, vars(sys.modules["__main__"]).copy().values()))

    def persistent_id(self, obj: object) -> tuple[int, int] | str | None:
        """Unlike `reducer_override`, this is shown dicts, lists and floats too."""
        if type(obj) is float and obj != obj:
            return _originals.home_of_nan(obj)
        piece, key = self._piece, id(obj)
        if type(obj) in _ATOMS or key in piece.positions or obj is piece.objects or not _has_identity(obj):
            return None
        owner = self._script.owner_of(obj)
        if (owner is None or not self._script.is_current(owner)) and self._script.needs_a_piece(obj):
            owner = self._script.new_piece(obj)
        if owner is not None:
            if self._script.is_current(owner):
                piece.needs[owner.number] = owner
                return owner.number, owner.positions[key]
            piece.origins |= owner.parcel.origins
        piece.positions[key] = len(piece.objects)
        piece.objects.append(obj)
        return None


def _is_made_of_its_attributes(kind: type) -> bool:
    """Whether it is the script's class, on no built-in but `object`, and leaves its pickling to Python."""
    bases = [it for it in kind.__mro__[:-1] if it.__module__ not in ("abc", "typing")]
    is_plain = all(it.__module__ == "__main__" and _PICKLING.isdisjoint(vars(it)) for it in bases)
    return is_plain and kind not in copyreg.dispatch_table


def _is_array_with_attributes(obj: Any, array: Any) -> bool:
    kind = type(obj)
    is_plain = issubclass(kind, array) and all(
        getattr(kind, name) is getattr(array, name) for name in ("__reduce__", "__reduce_ex__")
    )
    return is_plain and kind.__name__ != "memmap" and bool(getattr(obj, "__dict__", None))


def _with_attributes(reduced: Any, attributes: dict[str, object]) -> Any:
    """NumPy and pandas leave out those that a program has added, such as a unit. A fork has them."""
    if not attributes or len(reduced) < 3:
        return reduced
    return *reduced[:2], (reduced[2], attributes), None, None, _script_copy.set_state_and_attributes


def _has_identity(obj: object) -> bool:
    """Whether it can matter that two names refer to it. Unrelated values often share a dtype or a logger."""
    kind = type(obj)
    if issubclass(kind, _WITHOUT_IDENTITY):
        return False
    may_be_immutable = str(kind.__module__).partition(".")[0] in _WITH_IMMUTABLE_VALUES
    return not may_be_immutable or kind.__hash__ in (None, object.__hash__)  # A mock must not be asked.


def _homes() -> dict[int, list[tuple[str, str]]]:
    found: dict[int, list[tuple[str, str]]] = {}
    for name, module in sys.modules.copy().items():
        for path, value in _globals.variables_of(module) if _is_users(name) else ():
            found.setdefault(id(value), []).append((name, ".".join(path)))
    return found


def _is_a_librarys(value: object) -> bool:
    """As `scipy.stats.norm` is."""
    maker = type(value).__module__
    beside_its_class = list(getattr(sys.modules.get(maker), "__dict__", {}).values())
    return any(it is value for it in beside_its_class) and maker != "__main__" and not _is_users(maker)


@functools.cache
def _is_users(name: str) -> bool:
    spec = local.spec_of(name)
    is_local = spec is not None and bool(local.locations(spec))
    return is_local and name.partition(".")[0] != "tenure" and _classes.is_importable(sys.modules[name])
