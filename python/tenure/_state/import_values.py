"""What a worker does about a variable that differs from its caller's, before it refuses the task.

- It takes the caller's value of one of the `by_products`.
- An `itertools.count` that code only passes to `next` is not compared, and a task that advances it raises.
- A random generator with no seed is not compared, since each task gets a stream of its own from it.
"""

import collections
import contextlib
import datetime
import functools
import gc
import itertools
import os
import pathlib
import sys
import uuid
from collections.abc import Callable, Iterable, Mapping
from types import CodeType, FunctionType
from typing import Any

from tenure._code import questions
from tenure._code.unsent import places
from tenure._inspection import digests, history, modules, reach, refusal, sightings
from tenure._inspection.modules import Place
from tenure._inspection.uses import Data
from tenure._interpreter import bytecode
from tenure._state import accidents, copies, filling
from tenure._state.draws import watched
from tenure._state.snapshot import Facts, Snapshot
from tenure._state.surroundings import leftovers
from tenure._values import references, streams

_LABELS = str, bytes, int, float, datetime.date, datetime.time, pathlib.PurePath, uuid.UUID
_LARGEST_COUNT, _MOST_BY_PRODUCTS = 1000, 100
_WAYS_TO_SEED = {"bit_generator", "seed", "set_state", "setstate", "state"}


def _is_counter(value: object) -> bool:
    return type(value) is itertools.count


# The driver's side


def is_only_advanced(module: str, path: str) -> bool:
    name = path.rpartition(".")[2]
    codes = _functions_that_mention(name)
    return _is_counter(modules.read((module, path))) and all(bytecode.only_advances(it, name) for it in codes)


def is_unseeded(module: str, path: str) -> bool:
    """The worker's import gave it no seed. This says that the driver has not given it one since."""
    generator, name = modules.read((module, path)), path.rpartition(".")[2]
    if not history.is_as_imported((module, path), generator) or not streams.is_generator(type(generator)):
        return False
    codes = [*_functions_that_mention(name), *accidents.running_code()]
    return all(_WAYS_TO_SEED.isdisjoint(bytecode.attributes_of(it, name)) for it in codes)


def _functions_that_mention(name: str) -> list[CodeType]:
    return [it for it in accidents.JobCode(accidents.running_code()).users_of([name]) if name in it.co_names]


# The worker's side

uncompared_counters: dict[str, tuple[object, str]] = {}
"""By name, those that are not compared, each with its `repr` as the import has left it."""
with_shared_parts = set[Place]()
"""A function or a value has objects from inside these variables, which a copy would not replace."""
_imported_labels: dict[Place, set[object]] = {}


def differing(snapshot: Snapshot, own: Mapping[str, digests.ModuleDigest]) -> dict[Place, int]:
    """The variables that may be by-products, with the caller's digests. A singleton is built, not copied."""
    facts = snapshot.facts
    found = {
        (module, path): it.digest
        for module in own.keys() & facts.digests.keys()
        if (variables := own[module].variables) != facts.digests[module].variables
        for path, it in facts.digests[module].variables.items()
        if (path not in variables or variables[path].digest != it.digest)
        and (module, path) not in snapshot.values
    }
    return {it: found[it] for it in sorted(found) if facts.memos.keys.get(".".join(it)) != (None,)}


def changes_for(found: Mapping[Place, int], facts: Facts, *, is_first: bool) -> list[Callable[[], object]]:
    """Those that give the by-products their caller's values. `is_first` if their modules are new here."""
    changes = list[Callable[[], object]]()
    if len(found) > _MOST_BY_PRODUCTS:  # Each verdict reads the job's code.
        found = dict.fromkeys(found if sightings.folder is not None else (), 0)  # No copy has that digest.
    for place in (it for it in found if it not in with_shared_parts and places.driver is not None):
        with contextlib.suppress(Exception):  # The comparison then names the variable.
            changes += _changes_for(place, found[place], facts, is_first)
    return changes


def make(changes: list[Callable[[], object]]) -> None:
    for change in changes:
        with contextlib.suppress(Exception):  # The comparison then names the variable.
            change()


def _changes_for(place: Place, digest: int, facts: Facts, is_first: bool) -> list[Callable[[], object]]:
    assert places.driver is not None
    if (
        not facts.digests[place[0]].needs <= sys.modules.keys()
    ):  # Loading the copy could run the program again.
        return []
    copy = facts.by_products.get((place, digest))
    if (answer := questions.ask(places.driver, "by_product", *place, digest, bool(copy))) is None:
        return []
    fields, drivers = answer
    copy = copy or (drivers and (bytes.fromhex(drivers[0]), *drivers[1:]))
    if (verdict := accidents.Verdict(*fields)).is_read_by_an_import or not copy:
        return []
    pickled, is_as_imported, entropies = copy
    own, slots = modules.read(place), accidents.slots_of(place)
    loaded = copies.Copy(pickled, (), "", has_script_code=False).load(_find_loaded)
    values = loaded if type(own) is FunctionType else [loaded]
    is_steered = leftovers.may_have_steered_imports()
    is_a_constant = is_as_imported and (own is None or issubclass(type(own), _LABELS))
    if verdict.is_read and (is_steered or is_a_constant) and not _is_reordered(own, loaded):
        return []
    if (is_steered or not verdict.is_accidental) and not (is_a_constant or _is_reordered(own, loaded)):
        return []
    labels = _imported_labels.setdefault(place, _labels_in([it for it, _ in slots]))
    if verdict.is_read and not labels <= _labels_in(values):
        return []
    streams.entropies.update(entropies)
    if type(own) is not FunctionType and any(map(references.has_identity, (own, loaded))):
        if is_as_imported:  # Functions and values refer to that very object, by the variable's name.
            return [functools.partial(filling.fill, own, loaded)] if filling.can_fill(own, loaded) else []
        if not is_first:
            return []
        with_shared_parts.add(place)
    return [functools.partial(assign, it) for (_, assign), it in zip(slots, values, strict=True)]


def _is_reordered(own: Any, callers: Any) -> bool:
    """Whether both are flat lists with the same items, as two that were made from a set are."""
    is_flat = type(own) in (list, tuple) and all(issubclass(type(it), _LABELS) for it in own)
    return is_flat and type(own) is type(callers) and collections.Counter(own) == collections.Counter(callers)


def _find_loaded(module: str, path: str) -> object:
    return references.value_at(sys.modules[module].__name__, path)


def _labels_in(values: list[object]) -> set[object]:
    """The texts and numbers that may be this process's own, as a run's id or a scratch file's name is."""
    generators = streams.among(reach.objects_in(values, (), Data()).values())
    objects = reach.objects_in(values, {*map(id, generators)}, Data()).values()
    holders = [it for it in objects if Data()[type(it)] and not streams.is_generator(type(it))]
    keys = (
        key for it in holders if issubclass(type(it), dict) for key in dict.keys(it)
    )  # `gc` skips strings.
    found = {
        it
        for it in (*values, *keys, *gc.get_referents(*holders))
        if issubclass(type(it), _LABELS) and it and it == it
    }
    return {it for it in found if not isinstance(it, int) or abs(it) > _LARGEST_COUNT or it == os.getpid()}


def without_excused(differences: Iterable[digests.Difference]) -> list[digests.Difference]:
    return [
        it
        for it in differences
        if it.kind != "value" or not (_excuse_counter(it.name) or _excuse_generator(it.name))
    ]


def _excuse_counter(name: str) -> bool:
    counter = modules.read(place := modules.split(name))
    is_new = _is_counter(counter) and name not in uncompared_counters
    if is_new and places.driver is not None and questions.ask(places.driver, "is_only_advanced", *place):
        uncompared_counters[name] = counter, repr(counter)
    return name in uncompared_counters


def _excuse_generator(name: str) -> bool:
    generator = modules.read(place := modules.split(name))
    is_unseeded = id(generator) in watched.unseeded.keys() | watched.own.keys() or (
        streams.among([generator]) and streams.is_unseeded(generator)
    )
    return bool(
        is_unseeded and places.driver is not None and questions.ask(places.driver, "is_unseeded", *place)
    )


def confirm() -> None:
    """Raises if a task has taken a number from a counter that is not where its caller's is."""
    for name, (counter, start) in uncompared_counters.items():
        if repr(counter) != start:
            refusal.refuse(
                f"This task has advanced {name}, which its caller has advanced too, so both would have the "
                "same numbers. Take the number in the caller, and pass it to the task. If each process may "
                f'count for itself, add tenure.local("{name}").',
                [name],
            )
