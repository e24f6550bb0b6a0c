"""What a task's function takes from the worker's own modules, where its pickle would otherwise have a copy.

After `rates = market.USD.rates`, a task that bumps `rates` must bump the curve that `market` prices with. The
comparison proves that the worker's variable equals the caller's, so the same positions lead to the same part.
"""

import collections
import dis
import importlib
from collections.abc import Callable, Container, Iterator
from types import CodeType, FunctionType
from typing import Any

from tenure._state import caller, history, references, refusal
from tenure._state.digests import definitions
from tenure._state.digests.contents import Contents, hold_nothing
from tenure._state.modules import Place
from tenure._state.proof import worker
from tenure._state.snapshot import Snapshot
from tenure._state.surroundings import library_variables
from tenure._state.surroundings.script_assignments import MUTATORS

Step = tuple[Callable[..., object], *tuple[Any, ...]]
"""A function and its arguments."""

_Path = tuple[int, ...]
_STORES = {it for name, it in dis.opmap.items() if name in ("STORE_ATTR", "STORE_SLICE", "STORE_SUBSCR")}


def steps(pickled: list[object], snapshot: Snapshot, views: Container[int]) -> Iterator[tuple[object, Step]]:
    """Those of a pickle's objects that a worker has, each with the call that gives the worker's own.

    `views` has the `id`s of the arrays whose copies must share memory with each other.
    """
    began = snapshot.facts.began
    loaded = {it for it in pickled if type(it) is str and it in began}
    for name in sorted(_looked_up(pickled, snapshot), key=began.__getitem__):
        yield object(), (importlib.import_module, name)
    functions = [it for it in pickled if type(it) is FunctionType and it.__module__ == "__main__"]
    if changed := library_variables.changed_beside_flags(functions):
        yield object(), (library_variables.expect, changed)
    if places := sorted({place for it in functions for place in _changed_through_modules(it)}):
        yield object(), (_note_shared, places)
    homes = references.homes()
    for it in pickled if homes else ():
        if id(it) in homes and (place := references.place_of(it)):
            loaded.add(place[0])
            yield it, (references.share, *place)
    # A module that the task does not load anyway could only cause a needless refusal.
    for place, parts in caller.holders_of(pickled, snapshot.needs(*loaded)).items():
        parts = [it for it in parts if references.has_identity(it) and not references.place_of(it)]
        paths = _paths_in(references.value_at(*place), {id(it) for it in parts})
        if all(id(it) in paths and id(it) not in views for it in parts):  # Otherwise all stay copies.
            yield from ((it, (_share, place, paths[id(it)])) for it in parts)


def _looked_up(pickled: list[object], snapshot: Snapshot) -> set[str]:
    """The modules that this code may look for in `sys.modules`, and so must find there."""
    code = (it for it in pickled if type(it) is CodeType)
    return {name for it in code for name in definitions.looked_up_by(it) if name in snapshot.facts.began}


def _changed_through_modules(function: FunctionType) -> Iterator[Place]:
    """The objects that it may change, as with `market.USD.rates += 0.01`. A wrong guess costs a worker."""
    names, operations = set(function.__code__.co_names), function.__code__.co_code[::2]
    if _STORES.isdisjoint(operations) and MUTATORS.isdisjoint(names):
        return
    named = {it.__name__ for it in map(function.__globals__.get, names) if type(it) is history.Watched}
    for module, path in references.homes().values():
        is_named = module in named or module in names or module.rpartition(".")[2] in names
        if is_named and names.issuperset(path.split(".")):
            yield module, path


def _note_shared(places: list[Place]) -> None:
    references.shared.update(places)


def _children_of(value: object, contents: Contents) -> dict[int, object]:
    """The members of a set have the same position, and are left out."""
    children = contents.of_node(value, hold_nothing).children
    counts = collections.Counter(position for position, _ in children)
    return {position: it for position, it in children if counts[position] == 1}


def _paths_in(value: object, wanted: set[int]) -> dict[int, _Path]:
    contents, pending, paths = _new_contents(), [value], dict[int, _Path]({id(value): ()})
    for holder in pending:
        if not wanted:
            break
        for position, it in _children_of(holder, contents).items():
            if id(it) not in paths:
                paths[id(it)] = *paths[id(holder)], position
                pending.append(it)
                wanted.discard(id(it))
    return paths


def _new_contents() -> Contents:
    return Contents(caller.scope())


_read: dict[tuple[Place, _Path], dict[int, object]] = {}
"""While a function is loaded, the children of each holder. A list may have thousands that it shares."""


def _share(place: Place, path: _Path) -> object:
    value = references.share(*place)
    references.shared_in_part.add(place)
    for depth, position in enumerate(path):
        if (place, path[:depth]) not in _read:
            _read[place, path[:depth]] = _children_of(value, _new_contents())
        if position not in _read[place, path[:depth]]:
            worker.check()
            refusal.refuse(f"An earlier task has changed {'.'.join(place)} in this worker.")
        value = _read[place, path[:depth]][position]
    return value


def finish_loading() -> None:
    _read.clear()
