"""The changes that a worker makes for itself: logs, large caches, and the notes that a set-up has run.

These are guesses. A flag that says "set up" may stand for an effect in a library, which the worker must have
too, or for one that it must not repeat. Nothing that the runtime can see tells the two apart.
"""

import contextlib
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from types import CellType, FunctionType, NoneType
from typing import Any

from tenure import _heap, _loaders, _patches, _pickling
from tenure._edits import Difference, Edit, Heap, Left, is_definition
from tenure._patches import Name, Patch
from tenure._reach import Reach, Variable, uses_in
from tenure._wrappers import Cached

_LARGEST_LOADED_BYTES = 16 << 20
"""A larger value is left to the worker if the task's code would load it, unless the script has set it."""
_MOST_RESULTS = 8
_HEAVIEST_RESULTS = _LARGEST_LOADED_BYTES >> 16
_WITH_NUMBERS = {"datetime", "decimal", "fractions"}


def left_to_the_worker(heap: Heap, reach: Reach, is_task: bool) -> tuple[Left, list[Variable]]:
    """Also returns the logs among them that are dicts."""
    difference = heap.difference
    if not difference.edits:
        return Left(), []
    changed = _changed_among(heap, difference, reach)
    logs = {it for it in changed if _is_log(heap, it, reach)}
    if logs:  # Tasks may read one through another variable.
        held = heap.led_to(it.read() for it in reach.variables if not reach.is_only_added_to(it))
        logs = {it for it in logs if id(it.read()) not in held}
    left = set(logs)
    for loader in list(_loaders.among(reach, changed - logs)):
        if is_task:
            left |= loader.written | loader.given
        else:
            sizes = {it: _patches.size_of(heap, it.module, it.read()) for it in loader.written | loader.given}
            left |= _left_by(loader, sizes, changed) or set()
    filled, attributes = _caches(reach)
    caches = (it for it in changed if id(it.read()) in filled or it.path[-1] in attributes)
    # The handles in a driver's own registry would be held for as long as the workers live.
    left.update(it for it in caches if is_task or _may_have_handles(it.read()))
    objects = {id(it) for it in _heap.objects_among(it.read() for it in left) if _is_data(heap, it)}
    places = {(id(it.holder()), it.path[-1]) for it in left}
    for key, edit in difference.edits.items() if is_task else ():
        own = heap.objects[key][1].attributes
        places.update(
            (key, name) for name in attributes & {*own, *edit.deleted} if not is_definition(own.get(name))
        )
    objects.update(_notes_of_set_ups(heap, difference), _notes_of_wrappers(heap, difference, is_task))
    places.update(_patches.own_places_in_copies(heap))
    tables = sorted(it for it in logs if type(it.read()) is dict)
    return Left(frozenset(objects), frozenset(places)), tables


def _is_data(heap: Heap, value: object) -> bool:
    return not is_definition(value) and id(value) in heap.originals


def _changed_among(heap: Heap, difference: Difference, reach: Reach) -> set[Variable]:
    touched, waiting = set[int](), list(difference.edits)
    while waiting:
        if (key := waiting.pop()) not in touched and not is_definition(heap.objects[key][0]):
            touched.add(key)
            waiting += heap.holders.get(key, ())
    places = {(key, name) for key, it in difference.edits.items() for name in (*it.attributes, *it.deleted)}
    return {
        it for it in reach.variables if id(it.read()) in touched or (id(it.holder()), it.path[-1]) in places
    }


def _notes_of_set_ups(heap: Heap, difference: Difference) -> Iterator[int]:
    """Flags that only one function has, as under a `once` decorator, and singletons that have no data."""
    for key, edit in difference.seen.items():
        value, state = heap.objects[key]
        if state.keys and state.items and edit.items and all(map(_is_bare, state.keys, state.items)):
            yield key
        elif (function := _only_holder_of(heap, key)) is not None and _is_a_flag(value, edit, function):
            yield from (key, *_closure_of(heap, function, most_holders=1))
        elif type(value) is CellType and _patches.is_of_a_process(edit.attributes.get("cell_contents")):
            for holder in heap.holders[key]:  # A flag that says "connected" must stay behind too.
                cells = getattr(heap.objects[holder][0], "__closure__", None) or ()
                yield from (id(it) for it in cells if type(_contents_of(heap, it)) is bool)
    for value, state in heap.objects.values():  # A worker's cache is empty, so it runs the function again.
        function = state.attributes.get("__wrapped__") if type(value) is Cached else None
        if (
            type(function) is FunctionType
            and not function.__code__.co_argcount
            and value.cache_info().currsize
        ):
            is_filling = not {"add", "append", "extend"}.isdisjoint(function.__code__.co_names)
            yield from _closure_of(heap, function, math.inf) if is_filling else ()


def _notes_of_wrappers(heap: Heap, difference: Difference, is_task: bool) -> Iterator[int]:
    """What only a decorator's wrapper has is the worker's to make, as a `functools.cache`'s results are.

    A few small results that can be changed do travel from a driver, since a singleton may have settings.
    """
    for function in {_only_holder_of(heap, key) for key in difference.seen}:
        if function is None or not _is_a_decorators(heap, function):
            continue
        notes = set(_closure_of(heap, function, most_holders=1))
        changed = (heap.objects[key][1] for key in notes & difference.seen.keys())
        parts = _heap.objects_among(it for state in changed for it in state.parts())
        results = [it for it in parts if id(it) not in notes and not is_definition(it)]
        is_shared = any(id(it) in heap.originals or not notes >= {*heap.holders[id(it)]} for it in results)
        if not is_shared and (is_task or not _may_have_settings(heap, results)):
            yield from notes


def _is_a_decorators(heap: Heap, function: FunctionType) -> bool:
    """Its closure has a function or a class of the job's that was defined elsewhere."""
    maker = function.__code__.co_qualname.rpartition(".")[0]
    given = (_contents_of(heap, it) for it in function.__closure__ or ())
    names = (
        it.__code__.co_qualname if type(it) is FunctionType else getattr(it, "__qualname__", maker)
        for it in given
        if id(it) in heap.objects and (is_definition(it) or type(it) is Cached)
    )
    return any(not it.startswith(maker) for it in names)


def _may_have_settings(heap: Heap, results: list[Any]) -> bool:
    """One with a logger or a connection stands for a set-up."""
    if not 0 < len(results) <= _MOST_RESULTS:
        return False
    inside = _heap.walk(results, lambda it: () if id(it) in heap.originals else heap.parts_of(it, Left()))
    new = [heap.objects[key] for key in inside if key not in heap.originals]
    is_set_up = any(_heap.is_own(*it) and not _patches.is_a_lock(it[0]) for it in new)
    return not is_set_up and sum(state.weight() for _, state in new) <= _HEAVIEST_RESULTS


def _contents_of(heap: Heap, cell: CellType) -> object:
    return heap.objects[id(cell)][1].attributes.get("cell_contents") if id(cell) in heap.objects else None


def _closure_of(heap: Heap, function: FunctionType, most_holders: float) -> Iterator[int]:
    """The cells that a set-up will fill again, and the data that only they have."""
    for cell in function.__closure__ or ():
        if 0 < len(heap.holders.get(id(cell), ())) <= most_holders:
            yield id(cell)
            if _is_data(heap, value := _contents_of(heap, cell)) and len(heap.holders[id(value)]) == 1:
                yield id(value)


def _only_holder_of(heap: Heap, key: int) -> FunctionType | None:
    """The function itself, or one that has it in its closure or as a default."""
    for _ in range(3):
        if type(value := heap.objects[key][0]) is FunctionType:
            return value
        if len(holders := heap.holders.get(key, [])) != 1:
            break
        key = holders[0]
    return None


def _is_a_flag(value: object, edit: Edit, function: FunctionType) -> bool:
    code, new = function.__code__, [*edit.attributes.values(), *edit.entries.values(), *(edit.items or ())]
    if type(value) is set:
        return "add" in code.co_names and all(type(it) is str for it in new)
    if type(value) is list:
        return "append" in code.co_names and bool(new) and all(it is None or it is True for it in new)
    is_named = type(value) in (CellType, dict) or set(code.co_names).issuperset(edit.attributes)
    return (
        is_named
        and bool(new)
        and all(type(it) is bool and any(it is each for each in code.co_consts) for it in new)
    )


def _is_bare(kind: object, instance: object) -> bool:
    return type(instance) is kind and _heap.state_of(instance) == _heap.State({}, fixed=(kind,))


def _is_log(heap: Heap, variable: Variable, reach: Reach) -> bool:
    """The tasks only add to it, so no result depends on it. Sending it would take a worker per call."""
    if not reach.is_only_added_to(variable):
        return False
    if type(log := variable.read()) in (int, float):
        return True
    if type(log) not in (list, dict, deque, Counter, defaultdict):
        return False
    # In `TABLES[key].append(x)`, the method of any other class may return something that depends on it.
    kinds = set(map(type, log.values() if isinstance(log, dict) else log)) - {list, deque}
    return id(log) in heap.originals and not any(hasattr(it, "append") for it in kinds)


def _caches(reach: Reach) -> tuple[set[int], set[str]]:
    """The objects and the attributes that the reached code writes to.

    They differ after every task, so a parent that passed them on would always need new workers.
    """
    objects, attributes = set[int](), set[str]()
    for function in reach.functions.values():
        namespace, uses = function.__globals__, uses_in(function.__code__)
        objects.update(id(namespace[name]) for name in uses.filled if name in namespace)
        if function.__name__ in reach.names and function.__name__[:2] != "__":
            attributes |= uses.attributes
    return objects, attributes


def _left_by(
    loader: _loaders.Loader, sizes: dict[Variable, float], changed: set[Variable]
) -> set[Variable] | None:
    """The variables that a worker is to load for itself, or `None` if all the loader's travel together."""
    size = sum(sizes.values())
    if not loader.is_for_one_process and size <= _LARGEST_LOADED_BYTES:
        return None
    left = loader.written | {it for it in loader.given if _LARGEST_LOADED_BYTES < sizes[it] < math.inf}
    # A flag or a set may stand for an effect that the script has had by itself.
    data = (it for it in left & changed if size < math.inf and type(it.read()) not in (bool, set))
    chosen = set(filter(_loaders.is_set_by_the_script, data))
    return left - chosen if loader.is_for_one_process or not chosen else None


def _may_have_handles(value: object) -> bool:
    with contextlib.suppress(Exception):
        return bool(_pickling.dump_value(value, _pickling.FunctionPickler)[2])
    return True


class Logs:
    """Tasks that only add to a dict, as `COUNTS[key] += 1` does, need its keys but not its values."""

    def __init__(self) -> None:
        self._known: dict[Variable, tuple[object, Patch]] = {}

    def patches(self, logs: list[Variable]) -> dict[Name, Patch]:
        """Each is the same until a key is added."""
        known, self._known = self._known, {}
        for log in logs:
            with contextlib.suppress(Exception):  # It contains itself, or cannot be pickled.
                _, keys = _pickling.measure(_emptied(log.read(), lambda it: None), with_generators=False)
                if log not in known or known[log][0] != keys:
                    known[log] = (
                        keys,
                        _patches.adding_keys((log.module, *log.path), _emptied(log.read(), _to_add_to)),
                    )
                self._known[log] = known[log]
        return {patch.name: patch for _, patch in self._known.values()}


def _emptied(table: dict[Any, Any], empty: Callable[[Any], object]) -> dict[Any, object]:
    """It has no object of the job's, for which a worker would import a module that no task needs."""
    entries = ((key, it) for key, it in table.copy().items() if _is_of_a_library(key) and _is_addable(it))
    return {key: _emptied(it, empty) if type(it) is dict else empty(it) for key, it in entries}


def _is_of_a_library(value: Any) -> bool:
    if type(value) in (tuple, frozenset):
        return all(map(_is_of_a_library, value))
    if (module := str(type(value).__module__)) == "numpy":  # Like a frame, an array can hold any object.
        return hasattr(value, "dtype") and not value.dtype.hasobject
    if module.partition(".")[0] == "pandas":
        return type(value).__name__ in ("Period", "Timedelta", "Timestamp")
    return type(value) in (str, bytes, bool, int, float, complex, NoneType) or module in _WITH_NUMBERS


def _is_addable(value: Any) -> bool:
    if type(value) is defaultdict:
        return value.default_factory in (int, float, list)
    return type(value) in (dict, list, deque, Counter) or _is_of_a_library(value)


def _to_add_to(value: Any) -> object:
    """A handle would be held for as long as the workers live."""
    if type(value) is defaultdict:
        return defaultdict(value.default_factory)
    if type(value) in (str, list, tuple, deque, Counter):
        return type(value)()
    return value if type(value) in (int, float) or not _may_have_handles(value) else None
