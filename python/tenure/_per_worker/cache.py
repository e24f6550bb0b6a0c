"""The objects that this worker has built.

**A task is given a cached object only if building it now would start from the same state**: the same set-ups,
sent values, settings and environment, and the same values of the script's globals that the build mentions.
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
from tenure._inspection import declarations, digests, reach, refusal
from tenure._native import ObjectRef
from tenure._per_worker.definitions import Definitions, Premises, digest_of
from tenure._per_worker.recipe import Call, Recipe
from tenure._state.surroundings import leftovers, options, quantlib, seeds
from tenure._values import copied_generators, streams

K = TypeVar("K")

_MOST_OBJECTS = 16
_MOST_BYTES = 1 << 30
"""Before a build, the least recently used objects go until the rest are within both limits."""
_GENERATORS = frozenset(
    {
        "random.Random",
        "numpy.random.BitGenerator",
        "numpy.random.Generator",
        "numpy.random.RandomState",
        "numpy.random.SeedSequence",
    }
)
"""A draw is no reason to build again, which would only repeat it."""

_Key = tuple[bytes, object]
"""The name of the result that has the builder, and the state that the builder starts with."""


@dataclasses.dataclass(eq=False)
class Built:
    key: _Key
    premises: Premises
    value: object
    seconds: float
    resident_bytes: int
    """By how much the process grew while it was built."""
    additions: quantlib.Additions
    """What it, and the objects that it was built from, have added to QuantLib's tables."""
    inner: list["Built"]
    """All that it was built from. A task may be given one of those too, and must get the same object."""
    is_for_any_function: bool
    """Not if the builder has changed its function's globals or classes, since another's would lack that."""
    builder: str
    watched: digests.WatchedValue | None = None

    def watch(self) -> None:
        if not declarations.is_local(self.builder):
            scope = declarations.scope(declarations.in_force, ())
            scope = scope._replace(local=scope.local | _GENERATORS, names_the_script=True, is_for_calls=False)
            self.watched = digests.WatchedValue(self.value, scope)


@dataclasses.dataclass
class _Use:
    """A recipe as one loaded function sees it. A caller sends a function again whenever its state changes."""

    key: _Key
    definitions: Definitions
    built: Built | None
    beside: frozenset[bytes] = frozenset()
    """The recipes whose builders had made their changes when the definitions were saved."""


_objects: dict[Built, None] = {}
"""The least recently used is first. It holds no recipe's handle, or that could never be freed."""

_uses = WeakKeyDictionary[object, dict[bytes, _Use]]()
"""For each loaded function, by the recipe's name."""

_changers = set[_Key]()
"""Those whose builders have changed a module or the environment."""

_of_the_task: list[Built] = []

_lent: set[Built] = set()
"""Those that a task may have changed."""


def call(function: Callable[..., object], args: tuple[Any, ...], kwargs: dict[str, Any] | None) -> object:
    """Native code calls this for a task that has a recipe among its arguments."""
    given = _by_place(args, kwargs or {})
    return _apply(function, given | {place: it.value for place, it in build_among(given).items()})


def build_among(arguments: Mapping[K, object]) -> dict[K, Built]:
    """The objects for those of the running task's arguments that are recipes."""
    _drop_changed()
    found = _objects_for(arguments, set())
    _lent.update(each for it in found.values() for each in (it, *it.inner))
    if found and loaded.around_calls is not None:
        _of_the_task.extend(found.values())
        loaded.at_end.append(_of_the_task.clear)
    return found


def _drop_changed() -> None:
    changed = [it for it in _lent if it.watched is not None and it.watched.has_changed()]
    builders = [it.builder for it in changed]
    if changed:
        _drop(changed)
    _lent.clear()
    for name in builders:
        leftovers.report(f"the per-worker object of {name}", name)


def _call_unless_changed(function: Callable[..., object], /, *args: object, **kwargs: object) -> object:
    """What a builder has changed in this worker is only for the tasks that are given its object."""
    quantlib.worker.check_additions(frozenset[int]().union(*(it.additions for it in _of_the_task)))
    if not _changers <= {each.key for it in _of_the_task for each in (it, *it.inner)}:
        refusal.refuse("The builder of another task's per-worker object has changed this worker's modules.")
    return function(*args, **kwargs)


def drop_freed() -> None:
    """Native code calls this between tasks, every few seconds, for as long as there are any objects."""
    client = session.client()
    if freed := set(filter(client.is_freed, {it.key[0] for it in _objects})):
        _drop([it for it in _objects if it.key[0] in freed])


def _objects_for(arguments: Mapping[K, object], in_use: set[_Key]) -> dict[K, Built]:
    uses = _uses.setdefault(loaded.running_function()[0], {})
    given = {place: it for place, it in arguments.items() if type(it) is Recipe}
    names = [it._call.binary() for it in given.values()]
    if len(names) > 1 and (apart := _built_apart([uses[it] for it in names if it in uses])):
        _drop(apart)
    known = [*map(uses.get, names)]
    for use in filter(None, known):  # Loading another recipe first would undo what their builders have set.
        use.definitions.put_back()
    recipes = {place: (it, _use_of(it)) for place, it in given.items()}
    in_use = in_use | {use.key for _, use in recipes.values()}
    found = {}
    for place, (recipe, use) in recipes.items():
        if (built := use.built) is None:
            alike = (it for it in _objects if it.key == use.key and it.is_for_any_function)
            built = next((it for it in alike if it.premises.hold()), None)
            built = use.built = built or _build(recipe, use, in_use)
            use.definitions.save()
            uses[use.key[0]] = use
        built.premises.put_back()
        for each in built, *built.inner:
            _objects[each] = _objects.pop(each, None)
        found[place] = built
    for _, use in () if all(known) else recipes.values():  # A builder may have added to another's classes.
        use.definitions.save()
        use.beside = frozenset(names)
    return found


def _built_apart(uses: list[_Use]) -> list[Built]:
    """The objects whose builders must run again, since another's definitions lack what they have changed."""
    changers = {it.built: it for it in uses if it.built and not it.built.is_for_any_function}
    pairs = ((one, other) for one in changers.values() for other in uses if one.key[0] not in other.beside)
    is_any_lost = any(one.definitions.variables & other.definitions.variables for one, other in pairs)
    return [*changers] if is_any_lost else []


def _use_of(recipe: Recipe) -> _Use:
    (function, state), name = loaded.running_function(), recipe._call.binary()
    if (known := _uses.get(function, {}).get(name)) is not None:
        return known
    with (definitions := Definitions()).noting_loads():
        call = _load(recipe)
    # The builder shares this task's globals, so its pickle shows their values.
    return _Use((name, (state, digest_of(call))), definitions, None)


def _load(recipe: Recipe) -> Call:
    return session.client().get([recipe._call], None)[0]


def _build(recipe: Recipe, use: _Use, in_use: set[_Key]) -> Built:
    builder, args, kwargs = _load(recipe)
    given = _by_place(args, kwargs)
    with (premises := Premises(use.definitions.variables)).noting_loads():
        if handles := {place: it for place, it in given.items() if type(it) is ObjectRef}:
            given |= zip(handles, session.client().get(list(handles.values()), None), strict=True)
        inner = _objects_for(given, in_use)
        given |= {place: it.value for place, it in inner.items()}
        _drop(_surplus(in_use))
        with leftovers.accepting() as changed, quantlib.worker.building() as added:
            digest = use.definitions.digest()
            settings, size_before, began = options.read(), _resident_bytes(), time.perf_counter()
            with seeds.building(int.from_bytes(use.key[0])):
                value = _apply(builder, given)
            seconds, size = time.perf_counter() - began, max(_resident_bytes() - size_before, 0)
            if options.without_defaults(options.read()) != options.without_defaults(settings):
                refusal.refuse(
                    f"{recipe._name}, given to tenure.per_worker, has changed a library's settings, such as "
                    "QuantLib's evaluation date. A task that found the object already built would run under "
                    "other settings. Change them in the caller, or restore them before the builder returns."
                )
    premises.save()
    if any(not it.startswith("QuantLib.") for it in changed):
        _changers.add(use.key)
    if changed:
        loaded.around_calls = _call_unless_changed
    additions = frozenset(added).union(*(it.additions for it in inner.values()))
    parts = [*dict.fromkeys(each for it in inner.values() for each in (it, *it.inner))]
    named = builder if hasattr(builder, "__qualname__") else getattr(builder, "func", type(builder))
    name = f"{getattr(named, '__module__', None)}.{getattr(named, '__name__', '').strip('<>')}"
    is_for_any = use.definitions.digest() == digest
    built = Built(use.key, premises, value, seconds, size, additions, parts, is_for_any, name)
    generators = copied_generators.among(reach.with_closures([value]).values())
    copied_generators.receive(
        (it, f"{use.key} {streams.state_of(it)}") for it in generators if not seeds.is_watched(it)
    )
    for each in built, *parts:  # The builder may have added itself to those, as an observer does.
        each.watch()
    return built


def _surplus(in_use: set[_Key]) -> list[Built]:
    count, size, evicted = len(_objects), sum(it.resident_bytes for it in _objects), []
    in_use = in_use | {each.key for it in _objects if it.key in in_use for each in it.inner}
    for built in _objects:
        if built.key not in in_use and (count >= _MOST_OBJECTS or size > _MOST_BYTES):
            count, size = count - 1, size - built.resident_bytes
            evicted.append(built)
    return evicted


def _drop(dropped: list[Built]) -> None:
    """It empties that list, so that the objects are freed here."""
    dropped += [it for it in _objects if it not in dropped and any(each in dropped for each in it.inner)]
    size = sum(it.resident_bytes for it in dropped)
    for known in _uses.values():
        for name in [name for name, use in known.items() if use.built in dropped]:
            del known[name]
    _lent.difference_update(dropped)
    while dropped:
        del _objects[dropped.pop()]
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
