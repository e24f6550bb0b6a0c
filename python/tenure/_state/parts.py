"""What a task's function takes from the worker's own modules, where its pickle would otherwise have a copy.

After `rates = market.USD.rates`, a task that bumps `rates` must bump the curve that `market` prices with. The
comparison proves that the worker's variable equals the caller's, so the same positions lead to the same part.
"""

import collections
import importlib
from collections.abc import Callable, Container, Iterator
from types import CodeType, FunctionType
from typing import Any, NamedTuple, NoReturn

from tenure._inspection import refusal
from tenure._inspection.digests import definitions, digest_of
from tenure._inspection.digests.contents import Contents, hold_nothing
from tenure._inspection.modules import Place
from tenure._interpreter.bytecode import names_in
from tenure._state import array_views, caller
from tenure._state.proof import worker
from tenure._state.snapshot import Snapshot
from tenure._state.surroundings import library_variables
from tenure._values import references
from tenure.exceptions import StateError

Step = tuple[Callable[..., object], *tuple[Any, ...]]
"""A function and its arguments."""

_Position = int | tuple[int, int]
_Path = tuple[_Position, ...]


class Part(NamedTuple):
    """Where a worker finds an object that is inside a module's variable."""

    place: Place
    path: _Path
    view: array_views.View | None = None
    """For a slice that the script has taken of the array at that path."""


def steps(pickled: list[object], snapshot: Snapshot) -> Iterator[tuple[object, Step]]:
    """Those of a pickle's objects that a worker has, each with the call that gives the worker's own."""
    began = snapshot.facts.began
    loaded = {it for it in pickled if type(it) is str and it in began}
    loaded.update(*(names_in(it) & began.keys() for it in pickled if type(it) is CodeType))
    for name in sorted(_looked_up(pickled, snapshot), key=began.__getitem__):
        yield object(), (importlib.import_module, name)
    functions = [it for it in pickled if type(it) is FunctionType and it.__module__ == "__main__"]
    if changed := library_variables.changed_beside_flags(functions):
        yield object(), (library_variables.expect, changed)
    homes = references.homes()
    for it in pickled if homes else ():
        if id(it) in homes and (place := references.place_of(it)):
            loaded.add(place[0])
            yield it, (references.value_at, *place)
    yield from (
        (it, (share, part)) for it, part in among(pickled, snapshot.needs(*loaded), enters_script=True)
    )


def among(
    objects: list[object], loaded: list[str], enters_script: bool = False
) -> Iterator[tuple[object, Part]]:
    """Those that the `loaded` modules have. Any other module could only cause a needless refusal."""
    views = array_views.among(objects, caller.arrays_over) if loaded else {}
    own = set(map(id, objects))
    for place, found in caller.holders_of(
        [*objects, *(it for it, _ in views.values())], loaded, enters_script
    ).items():
        found = [it for it in found if references.has_identity(it)]
        found = [it for it in found if id(it) in views or not references.place_of(it)]
        paths = _paths_in(references.value_at(*place), set(map(id, found)))
        for it in found:
            if id(it) not in paths:
                _refuse_copy(it, place)
            if id(it) in own and not references.place_of(it):
                yield it, Part(place, paths[id(it)])
            for view in views[id(it)][1] if id(it) in views else ():
                if id(view) in own:
                    own.remove(id(view))  # It may overlap several arrays.
                    yield view, Part(place, paths[id(it)], array_views.describe(view, it))


def left_as_copies(
    objects: list[object], snapshot: Snapshot, shared: Container[int]
) -> dict[Place, list[object]]:
    """Those that any other module has. `shared` has the `id`s of those that are not copied."""
    views = array_views.among(objects, caller.arrays_over)
    own = {id(it) for it in objects if id(it) not in shared}
    holders = caller.holders_of([*objects, *(it for it, _ in views.values())], [*snapshot.facts.began])
    found: dict[Place, list[object]] = {}
    for place, held in holders.items():
        held += [view for it in held if id(it) in views for view in views[id(it)][1]]
        if copied := [it for it in held if id(it) in own and references.has_identity(it)]:
            found[place] = copied
    return found


def _refuse_copy(part: object, place: Place) -> NoReturn:
    name = ".".join(place)
    raise StateError._about(
        f"The script has a {type(part).__name__} that is also a part of {name}, and a worker cannot tell "
        f"which of its own parts that is. Reach it through {name} in the function, or keep a copy of it.",
        name,
    )


def _looked_up(pickled: list[object], snapshot: Snapshot) -> set[str]:
    """The modules that this code may look for in `sys.modules`, and so must find there."""
    code = (it for it in pickled if type(it) is CodeType)
    return {name for it in code for name in definitions.looked_up_by(it) if name in snapshot.facts.began}


def _children_of(value: object, contents: Contents, with_members: bool) -> dict[_Position, object]:
    """The members of a set have the same position, so they are told apart by their digests."""
    children: list[tuple[Any, object]] = contents.of_node(value, hold_nothing).children
    counts = collections.Counter(position for position, _ in children)
    if with_members and len(counts) < len(children):
        children = [
            (at if counts[at] == 1 else (at, digest_of(it, contents.scope).digest), it) for at, it in children
        ]
        counts = collections.Counter(position for position, _ in children)
    return {position: it for position, it in children if counts[position] == 1}


def _paths_in(value: object, wanted: set[int], with_members: bool = False) -> dict[int, _Path]:
    contents, pending, paths = _new_contents(), [value], dict[int, _Path]({id(value): ()})
    missing = wanted - {id(value)}
    for holder in pending:
        if not missing:
            break
        for position, it in _children_of(holder, contents, with_members).items():
            if id(it) not in paths:
                paths[id(it)] = *paths[id(holder)], position
                pending.append(it)
                missing.discard(id(it))
    return _paths_in(value, wanted, with_members=True) if missing and not with_members else paths


def _new_contents() -> Contents:
    return Contents(caller.scope())


_read: dict[tuple[Place, _Path, bool], dict[_Position, object]] = {}
"""While a function is loaded, the children of each holder. A list may have thousands that it shares."""


def share(part: Part) -> object:
    """Returns this worker's own."""
    place, path, view = part
    value = references.value_at(*place)
    for depth, position in enumerate(path):
        if (key := (place, path[:depth], type(position) is tuple)) not in _read:
            _read[key] = _children_of(value, _new_contents(), with_members=key[2])
        if position not in _read[key]:
            refuse_changed(place)
        value = _read[key][position]
    if view is not None and (value := array_views.make(view, value)) is None:
        refuse_changed(place)
    return value


def refuse_changed(place: Place) -> NoReturn:
    worker.check()
    name = ".".join(place)
    refusal.refuse(
        f"The script has a part of {name}, and that part is not the same in this worker. Reach it through "
        f"{name} in the function, or keep a copy of it.",
        [name],
    )


def finish_loading() -> None:
    _read.clear()
