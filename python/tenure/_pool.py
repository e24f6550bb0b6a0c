"""What a process pool's workers keep between calls: the globals and class attributes that an initializer set.

A script's functions and classes are pickled by value. Each copy of a function comes with its own globals, and
each copy of a class overwrites that class's attributes. So that a call still sees what the initializer did,
each module of the initializer's has one namespace in a worker, and no call overwrites its classes.
"""

import contextlib
import functools
import os
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import Any, NamedTuple
from weakref import WeakSet

from tenure._results import put
from tenure._writable import Deferred, Writable, WritablePickler

_Namespace = dict[str, Any]
_Setter = Callable[[Any, Any], object]


class InitializerError(Exception):
    """Its cause is what the initializer raised."""


class PackedInitializer(NamedTuple):
    token: bytes
    load: Any
    """A `Deferred`, and so a function once it has arrived."""


class Pool:
    """The caller's side. Give each task `initializer` and a packed call, to load inside `calling`."""

    def __init__(
        self, initializer: Callable[..., object] | None = None, initargs: Iterable[Any] = ()
    ) -> None:
        if initializer is not None and not callable(initializer):
            raise TypeError("initializer must be a callable")
        initargs = tuple(initargs)
        # The classes that were sent by value. Results refer to them, so they must stay alive.
        self.classes: set[type] = set()
        # The globals of the initializer's functions, by `id`.
        self.namespaces: dict[int, _Namespace] = {}
        self.initializer = None
        if initializer is not None:
            call = self.pack(functools.partial(initializer, *initargs), _InitializerPickler)
            self.initializer = put(PackedInitializer(os.urandom(16), call))

    def pack(self, call: object, pickler: Callable[..., "CallPickler"] | None = None) -> Deferred:
        return Deferred(call, functools.partial(pickler or CallPickler, self))


class CallPickler(WritablePickler):
    """Changes how cloudpickle's functions and classes are loaded, but not what is sent of them."""

    def __init__(self, pool: Pool, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.pool = pool

    def reducer_override(self, obj: Any) -> Any:
        reduced = super().reducer_override(obj)
        if not _is_by_value(obj, reduced):
            return reduced
        make, args, *state, set_state = reduced
        if isinstance(obj, type):
            self.pool.classes.add(obj)
            return make, args, *state, functools.partial(_set_class_state, set_state)
        if self.is_shared(obj.__globals__):
            make = functools.partial(_make_function, make, id(obj.__globals__))
            return make, args, *state, functools.partial(_set_function_state, set_state)
        return reduced

    def is_shared(self, namespace: _Namespace) -> bool:
        return id(namespace) in self.pool.namespaces


class _InitializerPickler(CallPickler):
    def is_shared(self, namespace: _Namespace) -> bool:
        self.pool.namespaces[id(namespace)] = namespace
        return True


def _is_by_value(obj: object, reduced: Any) -> bool:
    """Only then does cloudpickle add the sixth item, a function that sets the state."""
    return isinstance(obj, type | FunctionType) and isinstance(reduced, tuple) and len(reduced) == 6


class _WorkerState:
    """What a worker keeps for one pool. Without an initializer, it lasts for one call."""

    def __init__(self, token: bytes | None = None) -> None:
        self.token = token
        self.namespaces: dict[int, _Namespace] = {}
        # The globals that calls have brought, by namespace and name. Until this worker assigns to one, the
        # next call may replace it.
        self.brought: dict[tuple[int, str], object] = {}
        self.loaded_classes: WeakSet[type] = WeakSet()
        # The initializer's classes, with their attributes as of the last call.
        self.kept_classes: dict[type, _Namespace] = {}

    def keep_classes(self, classes: Iterable[type]) -> None:
        self.kept_classes = {kind: dict(vars(kind)) for kind in classes}

    def restore_classes(self) -> None:
        """Any other task that was sent one of them has overwritten it."""
        for kind, attributes in self.kept_classes.items():
            for name, value in attributes.items():
                if vars(kind).get(name) is not value:
                    setattr(kind, name, value)


_current = _WorkerState()
_initialized = _WorkerState()  # Of the last initializer to run here. Several pools may share a worker.


@contextlib.contextmanager
def calling(initializer: PackedInitializer | None) -> Iterator[None]:
    """The worker's side: the context in which to load a pool's call, run it, and pack its result."""
    global _current, _initialized
    if initializer is None:
        _current = _WorkerState()
    elif initializer.token == _initialized.token:
        _current = _initialized
        _current.restore_classes()
    else:
        _current, _initialized = _WorkerState(initializer.token), _WorkerState()
        try:
            initializer.load()()
        except (Exception, SystemExit) as error:
            raise InitializerError from error
        _current.brought.clear()
        _current.keep_classes(_current.loaded_classes)
        _initialized = _current
    try:
        yield
    finally:
        _current.keep_classes(_current.kept_classes)


def pack_result(value: object) -> Writable:
    return Writable(value, _ResultPickler)


class _ResultPickler(WritablePickler):
    """Sends the caller's own classes back without their state, which would overwrite the caller's."""

    def reducer_override(self, obj: Any) -> Any:
        reduced = super().reducer_override(obj)
        return reduced[:2] if _is_by_value(obj, reduced) and obj in _current.loaded_classes else reduced


def _make_function(
    make: Callable[..., object], key: int, code: object, own: _Namespace, *rest: object
) -> object:
    return make(code, _current.namespaces.setdefault(key, own), *rest)


def _set_function_state(set_state: _Setter, function: FunctionType, state: Any) -> None:
    namespace, carried, brought = function.__globals__, state[1]["__globals__"], _current.brought
    for name in list(carried):
        key = id(namespace), name
        if name not in namespace or (key in brought and brought[key] is namespace[name]):
            brought[key] = carried[name]
        else:
            del carried[name]
    set_state(function, state)


def _set_class_state(set_state: _Setter, kind: type, state: Any) -> None:
    if kind not in _current.kept_classes:
        _current.loaded_classes.add(kind)
        set_state(kind, state)
