"""Pickles a task's result so that a rebuild of it can be compared with it. See journal/digesting-values.md.

The digest is normally a hash of the objects in the stored pickle, which native code takes as it stores them.
If the value contains a type that can lay out equal data in several ways, the stored pickle is loaded again,
and each object of such a type is hashed in its canonical form (`canonical.py`).
"""

import contextlib
import dataclasses
import functools
import io
import pickle
import uuid
from collections.abc import Callable
from types import FunctionType
from typing import Any, NamedTuple, NewType, TypeVar
from weakref import WeakKeyDictionary

from cloudpickle import cloudpickle

from tenure import _native
from tenure._interpreter import main_module
from tenure._native import ObjectRef
from tenure._values import canonical, circles, mappings, subclasses, trust, wrappers
from tenure._values import classes as _classes
from tenure._values.columns import MANAGERS
from tenure._values.pickling import (
    GENERATOR_TYPES,
    Pickled,
    ValuePickler,
    attributes_that_travel,
    dump_value,
    is_jobs_array,
    is_pipe,
)

T = TypeVar("T")


class DumpedResult(NamedTuple):
    pickled: Pickled
    canonical_digest: Callable[[], int | str] | None
    """Takes the digest, if the pickle's own will not do. If it cannot, it returns the name of a type."""
    opaque_type: str | None
    """A type in the value whose pickles may differ although its values are equal."""


def dump_result(value: object, finds_opaque_type: bool) -> DumpedResult:
    notes = _Notes()
    pickled = dump_value(value, functools.partial(_ResultPickler, notes))
    digest = functools.partial(_canonical_digest, pickled, notes) if notes.layout_type else None
    opaque_type = trust.untrusted_type(value) if finds_opaque_type and notes.has_objects else None
    return DumpedResult(pickled, digest, opaque_type)


def fingerprint(value: object) -> object:
    """The digest, with what it leaves out: which handles and which classes the value mentions."""
    notes = _Notes()
    *_, handles = dump_value(value, functools.partial(_ResultPickler, notes))
    return _native.digest(value), [handle.hex() for handle in handles], set(notes.classes)


def array_digester(array: object) -> Callable[[], int | None]:
    """Takes the digest of a plain array in Fortran order, which is stored without a pickle."""
    return functools.partial(_native.digest_array, array)


def uncompared(value: T) -> T:
    """The digest leaves out the argument of this function, which native code knows by its name."""
    return value


class Uncompared:
    """Is loaded as `value`, which is no part of the digest."""

    def __init__(self, value: object) -> None:
        self._value = value

    def __reduce__(self) -> tuple[Any, ...]:
        return uncompared, (self._value,)


class _Notes:
    """What a pickler has found in a value."""

    def __init__(self) -> None:
        self.layout_type: str | None = None
        """The first that has a canonical form."""
        self.has_objects = False
        """Whether it has anything but built-in scalars and containers."""
        self.classes: dict[str, type] = {}
        """Those that are pickled by value, by cloudpickle's tracking id."""


class _ResultPickler(ValuePickler):
    """Keeps out of the digest what cloudpickle records about the process rather than about the value."""

    parts_frames = True
    refers_to_modules = False

    def __init__(self, notes: _Notes, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._notes = notes

    def reducer_override(self, obj: Any) -> Any:
        self._notes.has_objects = True
        reduce = _reducer_for(type(obj))
        return NotImplemented if reduce is None else reduce(self, obj)

    def reduce_as_usual(self, obj: object) -> Any:
        return super().reducer_override(obj)

    def reduce_with_layout(self, obj: object) -> Any:
        self._notes.layout_type = self._notes.layout_type or canonical.full_name(type(obj))
        return self.reduce_as_usual(obj)

    def reduce_array(self, array: Any) -> Any:
        return self.reduce_as_usual(array) if canonical.is_dense(array) else self.reduce_with_layout(array)

    def reduce_function(self, function: FunctionType) -> Any:
        reduced = self.reduce_as_usual(function)
        if reduced is not NotImplemented and not wrappers.is_wrapper(function):
            _, (_, module_attributes, *_), (_, slots), *_ = reduced
            # These are paths on this node. A function that uses them has them among its globals as well.
            module_attributes.pop("__file__", None)
            module_attributes.pop("__path__", None)
            slots["_cloudpickle_submodules"] = Uncompared(slots["_cloudpickle_submodules"])
        return reduced

    def reduce_class(self, cls: type) -> Any:
        _classes.identify(cls, _classes.running or _classes.Task(uuid.uuid4().int))
        reduced = self.reduce_as_usual(cls)
        if reduced is NotImplemented or len(reduced) == 2:
            return reduced
        make, (*arguments, tracking_id, extra), (first, body, slots), *rest = reduced
        self._notes.classes[tracking_id] = cls
        if _classes.is_made_by_a_task(tracking_id):
            body.pop("__slotnames__", None)  # A cache, which pickling an instance fills.
            if dataclasses.is_dataclass(cls):  # Its signature, which shows the addresses of defaults.
                body["__doc__"] = Uncompared(body.get("__doc__"))
            state: object = (first, body, Uncompared(slots))
        else:
            # The class is the job's code, and its attributes are whatever earlier tasks left on this worker.
            state = Uncompared((first, body, slots))
        return make, (*arguments, Uncompared(tracking_id), extra), state, *rest

    def reduce_type_variable(self, variable: object) -> Any:
        reduced = self.dispatch_table[TypeVar](variable)
        if reduced[0] is not cloudpickle._make_typevar:
            return reduced
        make, (*arguments, tracking_id) = reduced
        return make, (*arguments, Uncompared(tracking_id))


Reducer = Callable[[_ResultPickler, Any], Any]

_reducers: WeakKeyDictionary[type, Reducer | None] = WeakKeyDictionary()
"""Weak, because a class that a task defined may hold handles and views."""


def _reducer_for(cls: type) -> Reducer | None:
    try:
        return _reducers[cls]
    except KeyError:
        return _reducers.setdefault(cls, _choose_reducer(cls))


def _choose_reducer(cls: type) -> Reducer | None:
    """`None` for a class whose instances need nothing but `pickle`'s own treatment."""
    name = canonical.name_of(cls)
    if issubclass(cls, type):
        return _ResultPickler.reduce_class
    if cls is FunctionType:
        return _ResultPickler.reduce_function
    if cls is TypeVar:
        return _ResultPickler.reduce_type_variable
    if cls in (functools.cached_property, wrappers.Cached, NewType, *wrappers.TYPING_FORMS):
        return _ResultPickler.reduce_as_usual
    if cls is ObjectRef or cls.__name__ in GENERATOR_TYPES or is_pipe(cls):
        return _ResultPickler.reduce_as_usual
    if name in ("dataclasses._MISSING_TYPE", "scipy.Normal"):
        return _ResultPickler.reduce_as_usual
    if name == "numpy.ndarray":
        return _ResultPickler.reduce_array
    if canonical.form_for(cls) is not None:
        return _ResultPickler.reduce_with_layout
    is_special = issubclass(cls, BaseException) or mappings.is_converting(cls) or circles.is_key(cls)
    is_special = is_special or subclasses.base_of(cls) is not None or cls.__name__ in MANAGERS
    is_special = is_special or wrappers.is_derived_descriptor(cls) or name == "numpy.ufunc"
    is_special = is_special or main_module.may_be_sentinel(cls) or _classes.has_own_lookup(cls)
    return _ResultPickler.reduce_as_usual if is_special else None


def _canonical_digest(pickled: Pickled, notes: _Notes) -> int | str:
    """Works from the pickle, because the original objects may have changed since it was made."""
    with contextlib.suppress(Exception):  # The value is still good. It can only be compared byte for byte.
        value = _Reloader(pickled, notes.classes).load()
        if (digest := _native.digest_array(value)) is not None:
            return digest
        file = io.BytesIO()
        pickler = _CanonicalPickler(file)
        pickler.dump(value)
        if (digest := _native.digest_pickle(file.getvalue(), pickler.buffer_hashes)) is not None:
            return digest
    return str(notes.layout_type)


class _Reloader(pickle.Unpickler):
    """Loads a pickle in the process that made it, and leaves that process's classes as they are."""

    def __init__(self, pickled: Pickled, classes: dict[str, type]) -> None:
        data, buffers, handles = pickled
        super().__init__(io.BytesIO(data), buffers=[buffer.toreadonly() for buffer in buffers])
        self._substitutes: dict[object, Callable[..., object]] = {
            _native.handle_at: handles.__getitem__,
            _classes.find_or_make: lambda *arguments: classes[arguments[-2]],
            _classes.set_state: lambda cls, state: None,
        }

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return next((new for old, new in self._substitutes.items() if found is old), found)


class _CanonicalPickler(_ResultPickler):
    """Its pickle is only hashed, never loaded."""

    def __init__(self, file: io.BytesIO) -> None:
        self.buffer_hashes: list[int] = []
        self._stand_ins: dict[pickle.PickleBuffer, int] = {}
        # The callback must not refer to `self`: the cycle would keep the reloaded value's memory in use.
        hashes, stand_ins = self.buffer_hashes, self._stand_ins

        def hash_buffer(buffer: pickle.PickleBuffer) -> None:
            hashes.append(stand_ins[buffer] if buffer in stand_ins else _native.hash_pieces([buffer.raw()]))

        super().__init__(_Notes(), file, protocol=5, buffer_callback=hash_buffer)
        self.handles = {}

    def reducer_override(self, obj: Any) -> Any:
        reduce = _reducer_for(type(obj))
        if reduce is _ResultPickler.reduce_array and not canonical.has_padding(obj.dtype):
            return self._reduce_in_c_order(obj)
        if reduce in (_ResultPickler.reduce_array, _ResultPickler.reduce_with_layout):
            form = canonical.form_for(type(obj))(obj)  # type: ignore[misc]
            # As a state rather than as arguments, so that it may refer back to the object.
            if is_jobs_array(obj):
                form = form, attributes_that_travel(obj, self.can_travel)
            return type(obj), (), form
        return super().reducer_override(obj)

    def _reduce_in_c_order(self, array: Any) -> Any:
        """What `array.copy(order="C")` reduces to, without that copy if its elements are plain bytes."""
        if array.flags.c_contiguous or (array.dtype.kind in "mM" and array.dtype.isnative):
            return self.reduce_as_usual(array)
        if array.dtype.kind not in "biufcSU":
            return array.copy(order="C").__reduce_ex__(5)
        make, (stand_in, dtype, _, order) = array.flat[:1].__reduce_ex__(5)
        self._stand_ins[stand_in] = _native.hash_pieces(canonical.c_order_pieces(array))
        return make, (stand_in, dtype, array.shape, order)
