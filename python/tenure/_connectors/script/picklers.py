"""The picklers of a pool's calls, and of the pieces of the script's state. Both only refer to holders."""

import enum
import functools
import logging
import pickle
import sys
from types import BuiltinFunctionType, CellType, FunctionType, ModuleType
from typing import TYPE_CHECKING, Any, NamedTuple

from cloudpickle import cloudpickle

from tenure._connectors.script import worker
from tenure._connectors.script.parcels import ModulesObject, ModulesPart
from tenure._connectors.script.variables import DEFINITIONS, globals_of, is_by_value
from tenure._inspection import modules
from tenure._inspection.digests.libraries import copy_of_frame, has_registered_reducer
from tenure._inspection.reach import ATOMS, module_name_of, package_of
from tenure._interpreter import lazy_annotations, singletons
from tenure._script_globals import keys
from tenure._values import classes, own_new, references, stand_ins, wrappers
from tenure._values.pickling import Reducer
from tenure._values.shared_memory import writes_to_shared_memory
from tenure._values.writable import CallPickler, has_shared_memory

if TYPE_CHECKING:
    from tenure._connectors.script.caller import Piece, Script

CONSTANTS = (*DEFINITIONS, BuiltinFunctionType, ModuleType, classmethod, staticmethod, property)

_LARGEST_BASE_BYTES = 16 << 20
_MODULE_ATTRIBUTES = ("__package__", "__name__", "__path__", "__file__")
_WITHOUT_IDENTITY = (*CONSTANTS, tuple, enum.Enum, logging.Logger, pickle.PickleBuffer)
_WITH_IMMUTABLE_VALUES = (sys.stdlib_module_names - {"unittest"}) | {"numpy", "pandas", "tenure"}


class _Reference(NamedTuple):
    """Is loaded as the worker's copy of a holder."""

    holder: object


class Recipe:
    """Is loaded as a new holder that has no variables yet."""

    def __init__(self, holder: Any) -> None:
        self._holder = holder

    def __reduce__(self) -> tuple[Any, ...]:
        holder = self._holder
        if isinstance(holder, enum.Enum):
            return classes.member_of, (type(holder), holder._name_)
        if isinstance(holder, dict):
            return worker.make_namespace, ({it: holder[it] for it in _MODULE_ATTRIBUTES if it in holder},)
        if isinstance(holder, CellType):
            return worker.make_cell, ()
        if isinstance(holder, type):
            return worker.make_class, classes.reduce(holder)[:2]
        if wrappers.is_wrapper(holder):
            return wrappers.recipe_for(holder, is_kept=True)
        cells = tuple(map(_Reference, holder.__closure__ or ()))
        names = {
            name: getattr(holder, name) for name in ("__name__", "__qualname__", "__module__", "__doc__")
        }
        submodules = cloudpickle._function_getstate(lazy_annotations.readable(holder))[1][
            "_cloudpickle_submodules"
        ]
        namespace = references.module_of(holder) or _Reference(holder.__globals__)
        return worker.make_function, (
            holder.__code__,
            namespace,
            cells,
            names,
            submodules,
        )


class _HolderPickler(CallPickler):
    """Pickles holders as references, and notes them."""

    mentions: dict[int, object]
    modules: set[str]

    def reducer_override(self, obj: Any) -> Any:
        if issubclass(type(obj), type | FunctionType):
            self.modules.add(str(module_name_of(obj)))
        elif issubclass(type(obj), ModuleType):
            self.modules.add(str(modules.namespace_of(obj).get("__name__")))
        if type(obj) is _Reference:
            return self._refer_to(obj.holder)
        if isinstance(obj, enum.Enum) and _goes_by_name(obj):
            return classes.member_of, (type(obj), obj._name_)
        if isinstance(obj, DEFINITIONS) and (id(obj) in self.mentions or is_by_value(obj)):
            return self._refer_to(obj)
        return super().reducer_override(obj)

    def _refer_to(self, holder: object) -> Any:
        self.mentions[id(holder)] = holder
        return worker.find_holder, (id(holder),)


def _goes_by_name(member: enum.Enum) -> bool:
    """Its value is a variable of its own, or an object that the class's piece must not need another for."""
    kind = type(member)
    is_named = type(member._value_) not in ATOMS and kind.__members__.get(member._name_) is member
    return classes.is_made_of_attributes(kind) or (is_named and module_name_of(kind) == "__main__")


class Mentions(NamedTuple):
    """The holders that a call refers to, its lambdas and closures, and the globals that those use."""

    holders: dict[int, object]
    functions: list[FunctionType]
    globals_: list[tuple[Any, str]]
    modules: set[str]
    by_identity: list[object]
    """Its objects that equal only themselves."""


class ArgumentPickler(_HolderPickler):
    """For a call. Its arguments are copies, as in a process pool, and so are its lambdas and closures."""

    def __init__(self, script: "Script", mentions: Mentions, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._script, self.mentions, self._globals = script, mentions.holders, mentions.globals_
        self._functions, self.modules = mentions.functions, mentions.modules
        self._by_identity = mentions.by_identity
        self._is_by_identity = dict[type, bool]()

    def reducer_override(self, obj: Any) -> Any:
        if obj is worker.find_holder or obj is functools.partial:  # Every call has these two.
            return NotImplemented
        if id(obj) in self.mentions and isinstance(obj, DEFINITIONS):
            return self._refer_to(obj)
        if (kind := type(obj)) not in self._is_by_identity:
            self._is_by_identity[kind] = keys.is_found_only_by_identity(kind)
        if self._is_by_identity[kind]:
            self._by_identity.append(obj)
        if not isinstance(obj, FunctionType) or not is_by_value(obj) or self._script.is_kept(obj):
            return super().reducer_override(obj)
        if references.module_of(obj) is not None:
            return CallPickler.reducer_override(self, obj)
        make, (code, _, *rest), (attributes, slots), *setter = CallPickler.reducer_override(self, obj)
        self._functions.append(obj)
        self._globals += ((obj.__globals__, name) for name in globals_of(obj))
        state = attributes, {**slots, "__globals__": {}}
        return make, (code, _Reference(obj.__globals__), *rest), state, *setter


class PiecePickler(_HolderPickler):
    skips_new = follows_generators = is_for_variables = True

    def __init__(self, script: "Script", piece: "Piece", *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._script, self._piece, self.mentions = script, piece, piece.mentions
        self.modules = piece.modules

    def reducer_override(self, obj: Any) -> Any:
        if (of_the_process := singletons.reduce(obj)) is not None:
            return of_the_process
        if has_registered_reducer(type(obj)):
            return super().reducer_override(obj)
        numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
        if pandas is not None and isinstance(obj, pandas.DataFrame | pandas.Series):
            # Two frames may share arrays until either is written to, and loaded ones would not know that.
            copy = copy_of_frame(obj, deep=not has_shared_memory(obj))  # A deep one would take a write there.
            if type(copy) is not type(obj):  # Its class has no `_constructor` of its own.
                object.__setattr__(copy, "__class__", type(obj))
                copy.__finalize__(obj)
            of_pandas = obj._internal_names_set | vars(copy).keys()
            vars(copy).update({name: it for name, it in vars(obj).items() if name not in of_pandas})
            reduced = super().reducer_override(copy)
            return copy.__reduce_ex__(pickle.HIGHEST_PROTOCOL) if reduced is NotImplemented else reduced
        if numpy is not None and type(obj) is numpy.ndarray and (view := self._reduce_view(obj)) is not None:
            return view
        return super().reducer_override(obj)

    def reducer_without_new(self, kind: type) -> Reducer:
        """A fork would not run it, and a singleton's reads an attribute that is yet to be loaded."""
        return lambda _, obj: own_new.reduce_without_new(obj)

    def _reduce_view(self, view: Any) -> Any:
        """A slice stays a view of its array. A large array is not sent only for the sake of a slice."""
        base = view.base
        if type(base) is not type(view) or not base.flags.forc or base.dtype.hasobject:
            return None
        if writes_to_shared_memory(base) or not view.size:
            return None
        if base.dtype.kind in "mM" and view.dtype.kind == "i":  # The base itself is pickled as such a view.
            return None
        if id(base) not in self._piece.positions and self._script.in_a_module(base, self._piece) is None:
            owner = self._script.owner_of(base)
            is_named = view is self._piece.value or id(base) in self._ids_of_globals
            if owner is None and (not is_named or base.nbytes > _LARGEST_BASE_BYTES):
                self._piece.parted_slices.append(view)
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

    def persistent_id(self, obj: object) -> tuple[int, int] | ModulesObject | ModulesPart | str | None:
        """Unlike `reducer_override`, this is shown dicts, lists and floats too."""
        if type(obj) is float and obj != obj:
            return stand_ins.home_of_nan(obj)
        piece, key = self._piece, id(obj)
        if type(obj) in ATOMS or key in piece.positions or obj is piece.objects or not _has_identity(obj):
            return None
        if (modules_object := self._script.in_a_module(obj, piece)) is not None:
            return modules_object
        if (owner := self._script.owner_of(obj)) is not None:
            if self._script.is_current(owner):
                piece.needs[owner.number] = owner
                return owner.number, owner.positions[key]
            piece.origins |= owner.parcel.origins
        piece.positions[key] = len(piece.objects)
        piece.objects.append(obj)
        return None


def _has_identity(obj: object) -> bool:
    """Whether it can matter that two names refer to it. Unrelated values often share a dtype or a logger."""
    kind = type(obj)
    if issubclass(kind, _WITHOUT_IDENTITY):
        return False
    may_be_immutable = package_of(kind) in _WITH_IMMUTABLE_VALUES
    return not may_be_immutable or kind.__hash__ in (None, object.__hash__)  # A mock must not be asked.
