"""Stand-ins for a patch's objects whose modules this worker has not imported, such as a registry's plugins.

An import may empty a report, take a lock or submit tasks, so only a task's use of the object may cause one.
A stand-in then imports its module and passes the operation on. Once that module has been imported, for
whatever reason, `_patching` puts the object itself wherever the patch had put the stand-in.
"""

import contextlib
import copy
import functools
import importlib
import io
import math
import operator
import pickle
import threading
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any, ClassVar, NamedTuple

from cloudpickle import cloudpickle

from tenure._summaries import _attribute_of

_UNSET: Any = object()
_BINARY = "add and floordiv lshift matmul mod mul or pow rshift sub truediv xor"
_OPERATORS = "abs call contains delitem ge getitem gt index invert le lt neg pos setitem"
_METHODS = "aenter aexit aiter anext await enter exit fspath get instancecheck subclasscheck"


def _reflected(name: str) -> Callable[..., Any]:
    return lambda own, other: vars(operator)[name](other, own)


def _method(name: str) -> Callable[..., Any]:
    return lambda own, *arguments: getattr(type(own), name)(own, *arguments)


_OPERATIONS: dict[str, Callable[..., Any]] = {
    **{f"__{it.__name__}__": it for it in (bool, bytes, complex, dir, float, format, int, iter, len, next)},
    **{f"__{it.__name__}__": it for it in (repr, reversed, round, str, math.ceil, math.floor, math.trunc)},
    **{f"__{it}__": vars(operator)[f"__{it}__"] for it in f"{_BINARY} {_OPERATORS}".split()},
    **{f"__i{it}__": vars(operator)[f"__i{it}__"] for it in _BINARY.split()},
    **{f"__r{it}__": _reflected(f"__{it}__") for it in _BINARY.split()},
    **{f"__{it}__": _method(f"__{it}__") for it in _METHODS.split()},
}
"""Python looks these up in the class. A stand-in has only its object's, since `callable` and others ask."""


class Shape(NamedTuple):
    """What can be seen of an object's class without asking the object."""

    name: str
    operations: int
    """A bit for each of `_OPERATIONS`."""


def shape_of(kind: type) -> Shape:
    names = set[str]().union(*(_attribute_of(it, "__dict__") for it in _attribute_of(kind, "__mro__")))
    names |= {"__getitem__"} if issubclass(kind, type) else set()  # As in `Model[float]`.
    bits = sum(1 << number for number, it in enumerate(_OPERATIONS) if it in names)
    return Shape(_attribute_of(kind, "__name__"), bits)


class Promise:
    """How to get a stand-in's object."""

    def __init__(self, module: str, make: Callable[[], Any], instances: Shape | None = None) -> None:
        self.module, self._make = module, make
        self.instances = instances
        """Their shape, if the object is a class."""
        self.steps: list[Callable[[Any], object]] = []
        """What a pickle does to a new object."""
        self.value = _UNSET
        self.is_kept = False

    def keep(self) -> Any:
        if not self.is_kept:
            importlib.import_module(self.module)  # This may well come back here.
            with _lock:
                if self.value is _UNSET:
                    self._build()
        return self.value

    def _build(self) -> None:
        self.value = self._make()  # Its state may refer to it.
        try:
            for step in self.steps:
                step(self.value)
        except BaseException:
            self.value = _UNSET
            raise
        self.is_kept = True


class StandIn:
    __slots__ = ("promise",)

    def __getattribute__(self, name: str) -> Any:
        if name == "__reduce_ex__":
            return lambda _: (operator.getitem, ([real(self)], 0))
        if name == "__mro_entries__":
            return lambda _: (real(self),)
        return getattr(real(self), name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(real(self), name, value)

    def __delattr__(self, name: str) -> None:
        delattr(real(self), name)

    def __hash__(self) -> int:
        return id(self) if _is_being_stored(self) else hash(real(self))

    def __eq__(self, other: object) -> Any:
        return self is other if _is_being_stored(self) else real(self) == real(other)

    def __ne__(self, other: object) -> Any:
        return real(self) != real(other)

    def __copy__(self) -> Any:
        return copy.copy(real(self))

    def __deepcopy__(self, memo: dict[int, Any]) -> Any:
        return copy.deepcopy(real(self), memo)


promises: list[Promise] = []
"""Those that are not known to be kept."""
_lock = threading.RLock()
_storing = threading.local()
_SLOT = vars(StandIn)["promise"]


def stand_in(shape: Shape, promise: Promise) -> Any:
    _SLOT.__set__(new := _class_with(shape)(), promise)
    promises.append(promise)
    return new


@functools.cache
def _class_with(shape: Shape) -> type:
    def passing_on(operation: Callable[..., Any]) -> Callable[..., Any]:
        return lambda own, /, *arguments, **options: operation(real(own), *arguments, **options)

    chosen = (it for number, it in enumerate(_OPERATIONS.items()) if shape.operations >> number & 1)
    methods = {name: passing_on(it) for name, it in chosen}
    return type(shape.name, (StandIn,), {"__slots__": (), "__module__": __name__, **methods})


def promise_of(value: object) -> Promise | None:
    return _SLOT.__get__(value) if issubclass(type(value), StandIn) else None


def real(value: Any) -> Any:
    return value if (promise := promise_of(value)) is None else promise.keep()


def arrived(value: Any) -> Any:
    """The value without the stand-ins that are no longer needed. It imports nothing."""
    if type(value) is tuple or type(value) is frozenset:
        parts = list(map(arrived, value))
        with storing():
            return value if all(map(operator.is_, parts, value)) else type(value)(parts)
    return promise.value if (promise := promise_of(value)) is not None and promise.is_kept else value


@contextlib.contextmanager
def storing() -> Iterator[None]:
    """Making a stand-in the key of a dict is no use of it. It gets its object's hash when it is replaced."""
    outer, _storing.is_on = getattr(_storing, "is_on", False), True
    try:
        yield
    finally:
        _storing.is_on = outer


def _is_being_stored(value: StandIn) -> bool:
    return getattr(_storing, "is_on", False) and not _SLOT.__get__(value).is_kept


def make_function(code: Any, namespace: dict[str, Any], closure: Any) -> Any:
    if (promise := promise_of(namespace)) is None:
        return FunctionType(code, namespace, None, None, closure)
    later = Promise(promise.module, lambda: make_function(code, real(namespace), closure))
    return stand_in(shape_of(FunctionType), later)


class Unpickler(pickle._Unpickler):
    """An instance of a class that is a stand-in is a stand-in too. The native unpickler has no such hooks."""

    stack: list[Any]
    dispatch: ClassVar[dict[int, Any]] = dict(pickle._Unpickler.dispatch)

    def _load_call(self, code: int) -> None:
        function, arguments = self.stack[-2:]
        if (promise := promise_of(function)) is not None and promise.instances is not None:
            later = Promise(promise.module, lambda: _run(code, real(function), arguments))
            self.stack[-2:] = [stand_in(promise.instances, later)]
        elif function is cloudpickle._function_setstate and (promise := promise_of(arguments[0])):
            promise.steps.append(lambda it: function(it, arguments[1]))
            self.stack[-2:] = [None]
        else:
            self.stack[-2:] = [_run(code, real(function), arguments)]

    def _load_state(self) -> None:
        state, promise = self.stack.pop(), promise_of(self.stack[-1])
        if promise is None or promise.is_kept:
            _run(pickle.BUILD[0], real(self.stack[-1]), state)
        else:
            promise.steps.append(lambda it: _run(pickle.BUILD[0], it, state))

    dispatch[pickle.NEWOBJ[0]] = functools.partial(_load_call, code=pickle.NEWOBJ[0])
    dispatch[pickle.REDUCE[0]] = functools.partial(_load_call, code=pickle.REDUCE[0])
    dispatch[pickle.BUILD[0]] = _load_state


def _run(code: int, *stack: object) -> Any:
    """One instruction of a pickle."""
    machine: Any = pickle._Unpickler(io.BytesIO())
    machine.stack = list(stack)
    machine.append = machine.stack.append
    machine.dispatch[code](machine)
    return machine.stack[-1]
