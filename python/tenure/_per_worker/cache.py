"""The objects that this worker has built.

**A task is given a cached object only if building it now would start from the same state**: the same set-ups,
sent values, settings and environment, and the same values of the script's globals that the builder mentions.
Otherwise a result would depend on which worker ran its task.
"""

import contextlib
import dataclasses
import gc
import os
import time
from collections.abc import Callable, Mapping
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from tenure._api import session
from tenure._functions import loaded
from tenure._inspection import refusal
from tenure._native import ObjectRef, checksum, digest_pickle
from tenure._per_worker.recipe import Call, Recipe
from tenure._state.surroundings import moment, quantlib
from tenure._values import pickling

K = TypeVar("K")

_MOST_OBJECTS = 16
_MOST_BYTES = 1 << 30
"""Before a build, the least recently used objects go until the rest are within both limits."""

_Key = tuple[bytes, object]
"""The name of the result that has the builder, and all else that the object may depend on."""


@dataclasses.dataclass
class Built:
    value: object
    seconds: float
    resident_bytes: int
    """By how much the process grew while it was built."""


_objects: dict[_Key, Built] = {}
"""The least recently used is first. It holds no recipe's handle, or that could never be freed."""

_keys = WeakKeyDictionary[object, dict[bytes, _Key]]()
"""For each loaded function, the keys of the recipes that its tasks were given. A caller pickles a function
again whenever any of the state in a key has changed."""


def call(function: Callable[..., object], args: tuple[Any, ...], kwargs: dict[str, Any] | None) -> object:
    """Native code calls this for a task that has a recipe among its arguments."""
    given = _by_place(args, kwargs or {})
    return _apply(function, given | {place: it.value for place, it in build_among(given).items()})


def build_among(arguments: Mapping[K, object], in_use: set[_Key] | None = None) -> dict[K, Built]:
    """The objects for those of the running task's arguments that are recipes."""
    recipes = {place: (it, _key_of(it)) for place, it in arguments.items() if type(it) is Recipe}
    in_use = {key for _, key in recipes.values()} | (in_use or set())
    found = {}
    for place, (recipe, key) in recipes.items():
        found[place] = _objects[key] = _objects.pop(key) if key in _objects else _build(recipe, in_use)
    return found


def drop_freed() -> None:
    """Native code calls this between tasks, every few seconds, for as long as there are any objects."""
    client = session.client()
    if freed := {name for name, _ in _objects if client.is_freed(name)}:
        _drop([key for key in _objects if key[0] in freed])


def _key_of(recipe: Recipe) -> _Key:
    function, state = loaded.running_function()
    known, name = _keys.setdefault(function, {}), recipe._call.binary()
    if name not in known:
        # The builder shares this task's globals, so its pickle shows their values.
        [builder, args, kwargs] = _load(recipe)
        given = _by_place(args, kwargs)
        data, buffers, _ = pickling.dump_value((builder, given), _KeyPickler)
        digest = digest_pickle(data, [0] * len(buffers)) or checksum(data)
        inner = tuple(_key_of(it) for it in given.values() if type(it) is Recipe)
        known[name] = name, (state, digest, inner)
    return known[name]


class _KeyPickler(pickling.ValuePickler):
    dates_classes = False


def _load(recipe: Recipe) -> Call:
    return session.client().get([recipe._call], None)[0]


def _build(recipe: Recipe, in_use: set[_Key]) -> Built:
    builder, args, kwargs = _load(recipe)
    given = _by_place(args, kwargs)
    if handles := {place: it for place, it in given.items() if type(it) is ObjectRef}:
        given |= zip(handles, session.client().get(list(handles.values()), None), strict=True)
    in_use = in_use | {_key_of(it) for it in given.values() if type(it) is Recipe}
    given |= {place: it.value for place, it in build_among(given, in_use).items()}
    _make_room(in_use)
    settings, size_before, began = moment.now().options, _resident_bytes(), time.perf_counter()
    value = _apply(builder, given)
    if moment.now().options != settings:
        refusal.refuse(
            f"{recipe._name}, given to tenure.per_worker, has changed a library's settings, such as "
            "QuantLib's evaluation date. A task that found the object already built would run under other "
            "settings. Change them in the caller, or restore them before the builder returns."
        )
    return Built(value, time.perf_counter() - began, max(_resident_bytes() - size_before, 0))


def _make_room(in_use: set[_Key]) -> None:
    count, size, evicted = len(_objects), sum(it.resident_bytes for it in _objects.values()), []
    for key, built in _objects.items():
        if key not in in_use and (count >= _MOST_OBJECTS or size > _MOST_BYTES):
            count, size = count - 1, size - built.resident_bytes
            evicted.append(key)
    _drop(evicted)


def _drop(keys: list[_Key]) -> None:
    size = sum(_objects.pop(key).resident_bytes for key in keys)
    for known in _keys.values():
        for name, _ in keys:
            known.pop(name, None)
    if size > _MOST_BYTES // 64:  # A large object may be part of a cycle.
        gc.collect()


def _by_place(args: tuple[Any, ...], kwargs: dict[str, Any]) -> dict[Any, Any]:
    return {**dict(enumerate(args)), **kwargs}


def _apply(function: Callable[..., object], given: dict[Any, Any]) -> object:
    args = [it for place, it in given.items() if type(place) is int]
    return function(*args, **{place: it for place, it in given.items() if type(place) is not int})


def _resident_bytes() -> int:
    """Without shared memory, which the store accounts for."""
    with contextlib.suppress(OSError), open("/proc/self/statm", "rb") as file:
        _, resident, shared, *_ = map(int, file.read().split())
        return (resident - shared) * os.sysconf("SC_PAGE_SIZE")
    return 0


# A late import is repeated with the evaluation date of its own time. A curve that lived through that would be
# bootstrapped again, and could differ in its last bits from one that had not.
quantlib.before_writing.append(lambda: _drop(list(_objects)))
