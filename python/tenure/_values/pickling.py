"""The runtime's own pickler, the only one in whose output a handle is a reference rather than a name.

A handle is pickled as its position in a list that travels beside the pickle, so that a reader can take
its holds before it unpickles anything.
"""

import contextlib
import copyreg
import functools
import importlib
import io
import marshal
import pickle
import random
import sys
from collections.abc import Callable
from contextvars import ContextVar
from types import CodeType, FunctionType, ModuleType
from typing import Any, NewType, ParamSpec, TypeVar

import cloudpickle

from tenure._code import local, sender
from tenure._interpreter import lazy_annotations, main_module
from tenure._native import ObjectRef, handle_at
from tenure._script_globals import arguments as _arguments
from tenure._script_globals import quoted, twins
from tenure._state import references
from tenure._state.surroundings import torch_generator
from tenure._values import (
    builtin_values,
    circles,
    classes,
    exception_values,
    mappings,
    mocks,
    originals,
    private_memory,
    subclasses,
    ufuncs,
    wrappers,
)
from tenure._values.columns import MANAGERS, REDUCERS, reduce_manager
from tenure._values.mapped_files import check_readable

Pickled = tuple[bytes, list[memoryview], list[ObjectRef[Any]]]
"""The pickle, the buffers that were left out of it, and the handles that it mentions."""

GENERATOR_TYPES = {"Random", "RandomState", "MT19937"}

_MOST_TRIES = 4
_LONG_SWITCH_S = 0.5
_P = ParamSpec("_P")
_T = TypeVar("_T")

_CODE = (FunctionType, type, ModuleType, wrappers.Cached)
_WRAPPERS = {
    FunctionType,
    wrappers.Cached,
    *wrappers.TYPING_FORMS,
    functools.cached_property,
    functools.singledispatchmethod,
    NewType,
}

on_definition = ContextVar[Callable[[Any], None] | None]("on_definition", default=None)
"""It is told of each function, class and module in a value or an argument, before that is pickled."""


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    dispatch_table = builtin_values.DISPATCH_TABLE
    handles: dict[ObjectRef[Any], int]
    wants_private_memory = False
    """Whether it has met a class whose instances may not work with read-only arrays."""
    adds_attributes = True
    """Those that the pickles of NumPy and `defaultdict` leave out of an instance of the job's own class."""
    dates_classes = True
    skips_new = False
    """It does for arguments too. A result is new to its reader, whose `__new__` is to count it."""
    watches_torch = False
    """Arguments are watched too. Results and fingerprints are not."""
    keeps_views = False
    """Whether a view of a dict brings that dict, and follows it. It does in a variable."""
    parts_frames = False
    """Whether frames that share a column each get their own. Those among arguments do too."""
    guards_maps = False
    """Whether an array over shared memory arrives read-only. One among arguments does too."""
    refers_to_modules = True
    """Whether a job module's function gets the reader's globals. A result has those that its task left."""
    value: object = None
    """What `dump_value` has been given."""

    @functools.cached_property
    def _search(self) -> twins.Search:
        return _arguments.new_search(self.value)

    @functools.cached_property
    def _columns(self) -> set[int]:
        return set()

    @functools.cached_property
    def can_travel(self) -> Callable[[object], bool]:
        return _Trials().can_travel

    def _dynamic_function_reduce(self, function: FunctionType) -> Any:
        return super()._dynamic_function_reduce(lazy_annotations.readable(function))

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is ObjectRef:
            return handle_at, (self.handles.setdefault(obj, len(self.handles)),)
        if (self.refers_to_modules or type(obj) is not FunctionType) and (own := references.reduce(obj)):
            return own
        if (mock := mocks.reduce(obj)) is not None:
            return mock
        if type(obj) in _WRAPPERS and (wrapper := wrappers.reduce(obj)) is not None:
            return wrapper
        if type(obj) is FunctionType:
            quoted.note(obj)
        if issubclass(type(obj), _CODE):
            is_class = issubclass(type(obj), type)
            if type(self) is ValuePickler and (note := on_definition.get()) is not None:
                note(obj)
            reduced = classes.reduce(obj, self.dates_classes) if is_class else super().reducer_override(obj)
            if is_class and private_memory.is_wanted_by(obj):
                self.wants_private_memory = True
            if type(self) is ValuePickler and type(obj) is FunctionType and _arguments.is_callers(obj):
                reduced = reduced if reduced is NotImplemented else _arguments.reduce(reduced)
                return _arguments.with_links(obj, reduced, self._search)
            if type(self) is ValuePickler and is_class and obj.__module__ == "__main__":
                return _arguments.with_links(obj, reduced, self._search)
            if reduced is NotImplemented and _is_librarys_own_kind_of_module(obj):
                return importlib.import_module, (obj.__name__,)
            return reduced
        if type(obj).__name__ == "_MISSING_TYPE" and type(obj).__module__ == "dataclasses":
            return getattr, (
                sys.modules["dataclasses"],
                "MISSING",
            )  # A copy would pass for a field's default.
        if type(obj).__name__ == "ForwardRef" and type(obj).__module__ == "annotationlib":
            return lazy_annotations.reduce_forward_reference(obj)
        if issubclass(type(obj), BaseException):
            return exception_values.reduce(obj, self.can_travel if self.adds_attributes else lambda _: True)
        if is_pipe(type(obj)):
            # Its pickle is a descriptor's bare number, which in another process is some other file.
            raise TypeError("cannot pickle an end of a multiprocessing pipe")
        if issubclass(type(obj), dict) and mappings.is_converting(type(obj)):
            return mappings.reduce(obj, self.can_travel if self.adds_attributes else lambda _: False)
        if (base := subclasses.base_of(type(obj))) is not None:
            return subclasses.reduce(obj, base, self.can_travel if self.adds_attributes else lambda _: False)
        if self.keeps_views and (view := builtin_values.reduce_view(obj, self.can_travel)) is not None:
            return view
        if type(obj).__name__ in MANAGERS and (self.parts_frames or type(self) is ValuePickler):
            return reduce_manager(obj, self._columns)
        if self.wants_private_memory and private_memory.is_view_of_the_store(obj):
            return obj.copy(order="A").__reduce_ex__(5)  # Its own pickle would say that it is read-only.
        if (self.guards_maps or type(self) is ValuePickler) and _is_writable_map(obj, self.guards_maps):
            return *obj.__reduce__(), None, None, _set_state_of_map
        if self.adds_attributes and is_jobs_array(obj):
            return reduce_with_attributes(obj, self.can_travel)
        if (
            type(type(obj).__new__) is FunctionType
            and (self.skips_new or type(self) is ValuePickler)
            and (made := originals.reduce_without_new(obj)) is not None
        ):
            return made
        if circles.is_key(type(obj)):
            return circles.reduce(obj)
        if type(obj).__name__ in GENERATOR_TYPES and (shared := _reduce_global_generator(obj)) is not None:
            return shared
        if (
            type(obj).__name__ == "Generator"
            and (self.watches_torch or type(self) is ValuePickler)
            and (watched := torch_generator.reduce(obj)) is not NotImplemented
        ):
            return watched
        if classes.has_own_lookup(type(obj)):
            return classes.member_with, (type(obj), obj._value_)
        if main_module.may_be_sentinel(type(obj)) and (named := main_module.reduce_sentinel(obj)):
            return named
        if wrappers.is_derived_descriptor(type(obj)):
            return wrappers.reduce_descriptor(obj)
        if type(obj).__name__ == "ufunc" and (by_name := ufuncs.reduce(obj)) is not None:
            return by_name
        reduce = REDUCERS.get((getattr(type(obj), "__module__", ""), type(obj).__name__))
        if reduce is not None and (reduced := reduce(obj)) is not None:
            return reduced
        return super().reducer_override(obj)


def _is_writable_map(value: Any, with_plain_arrays: bool) -> bool:
    """A task's writes to its copy would be lost. A plain array among arguments is read-only anyway."""
    name = type(value).__name__
    if not (name == "memmap" or (with_plain_arrays and name == "ndarray")):
        return False
    from tenure._values import writable  # That module needs this one.

    return writable.writes_to_shared_memory(value) or writable.is_guarded(value)


def _set_state_of_map(array: Any, state: object) -> None:
    from tenure._values import writable  # That module needs this one.

    array.__setstate__(state)
    writable.read_only(array)


def is_pipe(cls: type) -> bool:
    return issubclass(cls, getattr(sys.modules.get("multiprocessing.connection"), "Connection", ()))


def _is_librarys_own_kind_of_module(value: Any) -> bool:
    """As mpmath is. The job's own still raise, since changes to their variables are not followed."""
    kind = type(value)
    if kind is ModuleType or not issubclass(kind, ModuleType) or kind in copyreg.dispatch_table:
        return False
    if kind.__reduce__ is not object.__reduce__ or kind.__reduce_ex__ is not object.__reduce_ex__:
        return False
    file = vars(value).get("__file__")
    if not isinstance(file, str) or local.is_local(file):
        return False
    return classes.is_importable(value) and sys.modules.get(value.__name__) is value


def _reduce_global_generator(generator: object) -> Any:
    """A library's global random generator belongs to the process, so the reader gets its own.

    Names such as `random.gauss` and `scipy.stats.norm` refer to it. A copy would ignore the reader's seed.
    """
    numpy = sys.modules.get("numpy.random.mtrand")
    of_numpy = getattr(numpy, "_rand", None)
    for holder, name in ((random, "_inst"), (numpy, "_rand"), (of_numpy, "_bit_generator")):
        if generator is getattr(holder, name, None):
            return getattr, (holder, name)
    return None


class FunctionPickler(ValuePickler):
    dates_classes = False  # Equal functions have equal pickles, which are stored once.

    def reducer_override(self, obj: object) -> Any:
        # Cloudpickle leaves out file names, which suits a digest but spoils a task's traceback.
        if type(obj) is CodeType:
            with contextlib.suppress(ValueError):
                return marshal.loads, (marshal.dumps(obj),)
        if type(obj).__name__ in ("ndarray", "memmap") and type(obj).__module__ == "numpy":
            check_readable(obj)
        return super().reducer_override(obj)


MakePickler = Callable[..., ValuePickler]


def dump_value(value: object, pickler: MakePickler = ValuePickler) -> Pickled:
    file = io.BytesIO()
    buffers: list[pickle.PickleBuffer] = []
    writer = pickler(file, protocol=5, buffer_callback=buffers.append)
    writer.value = value
    handles = dump(writer, value)
    if buffers and writer.wants_private_memory:
        file.write(private_memory.MARK)
    if (code := sender.current) is not None:
        code.note_value()
    return file.getvalue(), [buffer.raw() for buffer in buffers], handles


def is_generator(value: object) -> bool:
    return type(value).__name__ in ("Generator", *GENERATOR_TYPES) and _reduce_global_generator(value) is None


def reduce_with_attributes(array: Any, can_travel: Callable[[object], bool] | None = None) -> Any:
    """NumPy's pickle leaves out an array's attributes, such as its unit. `None` unless `is_jobs_array`."""
    if not is_jobs_array(array):
        return None
    make, arguments, state = array.__reduce__()
    attributes = attributes_that_travel(array, can_travel or _Trials().can_travel)
    return make, arguments, (state, attributes), None, None, _set_state_of_array


def attributes_that_travel(array: object, can_travel: Callable[[object], bool]) -> dict[str, object]:
    return {name: it for name, it in vars(array).items() if can_travel(it)}


def is_jobs_array(value: object) -> bool:
    """One with attributes, whose class leaves pickling to NumPy."""
    kind = type(value)
    array: Any = getattr(sys.modules.get("numpy"), "ndarray", ())
    if not issubclass(kind, array) or not kind.__dictoffset__ or kind in copyreg.dispatch_table:
        return False
    methods = "__reduce__", "__reduce_ex__", "__setstate__"
    is_jobs = kind.__module__ == "__main__" or classes.is_of_the_job(str(kind.__module__))
    is_mapped = issubclass(kind, sys.modules["numpy"].memmap)
    return is_jobs and not is_mapped and all(getattr(kind, it) is getattr(array, it) for it in methods)


class _Trials:
    """Tries the attributes in one value. They share a memo, so what many of them refer to is pickled once."""

    def __init__(self) -> None:
        self._pickler: ValuePickler | None = None
        self._refused: dict[int, object] = {}

    def can_travel(self, attribute: object) -> bool:
        """A lock or a generator must not hold back the numbers."""
        if id(attribute) in self._refused:
            return False
        if self._pickler is None:
            self._pickler = _PicklerWithoutGenerators(
                io.BytesIO(), protocol=5, buffer_callback=lambda _: None
            )
            self._pickler.adds_attributes = False
        try:
            dump(self._pickler, attribute)
        except Exception:
            self._pickler = None  # Its memo has objects that it did not finish.
            self._refused[id(attribute)] = attribute
        return self._pickler is not None


def _set_state_of_array(array: Any, state: tuple[object, dict[str, object]]) -> None:
    array.__setstate__(state[0])
    vars(array).update(state[1])


class _PicklerWithoutGenerators(FunctionPickler):
    """The generator that fitting has left in an estimator of scikit-learn's is only part of that model."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._of_models: set[int] = set()

    def note_model(self, obj: object) -> None:
        if str(type(obj).__module__).startswith("sklearn."):
            for name, it in getattr(obj, "__dict__", {}).items():
                # That parameter is the program's own generator. With copies, all workers would draw alike.
                if name != "random_state" and type(it).__name__ == "RandomState":
                    self._of_models.update((id(it), id(it._bit_generator)))

    def reducer_override(self, obj: object) -> Any:
        self.note_model(obj)
        if is_generator(obj) and id(obj) not in self._of_models:
            raise pickle.PicklingError("It has a random generator.")
        return super().reducer_override(obj)


def despite_threads(function: Callable[_P, _T]) -> Callable[_P, _T]:
    """Pickling fails if another thread adds to a dict. It is then repeated with fewer thread switches."""

    @functools.wraps(function)
    def attempt(*args: _P.args, **kwargs: _P.kwargs) -> _T:
        interval_s, tries_left = sys.getswitchinterval(), _MOST_TRIES
        try:
            while True:
                try:
                    return function(*args, **kwargs)
                except RuntimeError as error:
                    if (tries_left := tries_left - 1) == 0 or not str(error).endswith("during iteration"):
                        raise
                if interval_s < _LONG_SWITCH_S:  # Otherwise another attempt has set it, and will restore it.
                    sys.setswitchinterval(_LONG_SWITCH_S)
        finally:
            if tries_left < _MOST_TRIES and interval_s < _LONG_SWITCH_S:
                sys.setswitchinterval(interval_s)

    return attempt


def failure_to_pickle(value: object) -> str | None:
    """Why it cannot go with a function."""

    @despite_threads
    def attempt() -> None:
        dump(FunctionPickler(io.BytesIO(), protocol=5, buffer_callback=lambda _: None), value)

    try:
        attempt()
    except Exception as error:
        return str(error) or type(error).__name__
    return None


def dump(pickler: ValuePickler, value: object) -> list[ObjectRef[Any]]:
    pickler.handles = {}
    pickler.dump(value)
    return list(pickler.handles)
