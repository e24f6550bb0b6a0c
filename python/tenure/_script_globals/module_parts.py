"""The objects that a value shares with the variables of the job's modules, as after `self.fx = market.FX`.

**A value that holds a part of a variable which its own code mentions holds the task's own**, as with the
script's variables. So does an instance in an argument, if the task's function mentions the variable. A stored
value whose part has changed since raises if its methods use that variable.
"""

import functools
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any
from weakref import WeakKeyDictionary

from tenure._inspection import declarations, digests, modules, reach
from tenure._inspection.digests.built_in_types import MemoTable
from tenure._inspection.digests.libraries import Memory
from tenure._inspection.modules import ABSENT, Place
from tenure._interpreter.bytecode import names_in
from tenure._script_globals import scripts, shared_parts, variables
from tenure._script_globals.shared_parts import Path
from tenure._values import classes, references
from tenure._values.digests import Uncompared
from tenure._values.stand_ins import Loads

Mentions = dict[Place, bool]
"""The variables that some code mentions, each with whether any but a constructor does."""

_MOST_SEARCHED_VARIABLES = 16
"""With more, it is quicker to list a value's objects than to look for each in every variable."""


class _Index:
    """The objects of one variable, which it does not keep alive. A later change may make it miss a part."""

    def __init__(self, place: Place) -> None:
        self._place, root = place, modules.read(place)
        objects = shared_parts.objects_of([root])
        self.root_id, self.ids = id(root), shared_parts.ids_of(objects)
        self.has_arrays = len(self.ids) > len(objects)

    @functools.cached_property
    def paths(self) -> shared_parts.Paths:
        return shared_parts.Paths(modules.read(self._place)).finish()


_indexes: dict[Place, _Index] = {}
_mentions = WeakKeyDictionary[Any, Mentions]()
_known_at: tuple[object, int] = None, -1
"""Those two hold until the next import, or the next snapshot, which replaces `references.homes`."""


# The sender's side


def steps_for(
    value: object, definitions: list[Any], held_by_code: list[object], of_the_call: list[Any] | None
) -> list[tuple[object, Loads]]:
    """Each object for which a reader may take its module's own, with the step that chooses.

    `definitions` are the value's classes and functions, and `held_by_code` the script's globals that it has.
    `of_the_call` has the task's own code if the value is an argument. That is loaded only with the modules
    of its call, so its parts need not be compared.
    """
    global _known_at
    if _known_at[1] != modules.version and classes.running is not None:  # A worker takes few snapshots.
        references.forget_places()
    if _known_at[0] is not references.homes() or _known_at[1] != modules.version:
        _known_at = references.homes(), modules.version
        _indexes.clear()
        _mentions.clear()
    mentions = _joined(map(_mentions_of, definitions)) if references.homes() else {}
    has_instances = references.homes() and any(
        type(it) is not FunctionType and reach.is_jobs(it) for it in definitions
    )
    by_the_call = _joined(map(_mentions_of, of_the_call or ())).keys() - mentions if has_instances else set()
    if not (mentions := dict.fromkeys(by_the_call, False) | mentions):
        return []
    roots, has_closures = [value, *held_by_code], FunctionType in map(type, definitions)
    walk = shared_parts.objects_of if has_closures else shared_parts.data_in
    places = sorted(mentions, key=lambda it: (it not in by_the_call, mentions[it], it))
    indexes = {it: _index_of(it) for it in places if not declarations.is_local(".".join(it))}
    ids = [it.ids for it in indexes.values()]
    is_quick = len(ids) <= _MOST_SEARCHED_VARIABLES and not has_closures
    owners = _owners_of(shared_parts.data_among(roots, ids) if is_quick else walk(roots), indexes)
    for place in by_the_call.intersection(owners.values()):
        held = shared_parts.held_by_instances(value, indexes[place].ids)
        owners = {key: it for key, it in owners.items() if it != place or key in held}
    outermost = [it for key, it in walk(roots, owners).items() if key in owners] if owners else []
    steps = []
    for part, place in ((it, owners[id(it)]) for it in outermost):
        if (path := _index_of(place).paths.to(part)) is not None and _leads_to(part, place, path):
            digest = None if of_the_call is not None else _digest_of(part)
            steps.append((part, Loads(join, part, Uncompared((place, path, digest, mentions[place])))))
    return steps


def _owners_of(objects: reach.Objects, indexes: dict[Place, _Index]) -> dict[int, Place]:
    """By `id`, the last of these variables that has each object, or the memory under it."""
    has_arrays = any(it.has_arrays for it in indexes.values())
    arrays, owners = shared_parts.arrays_among(objects) if has_arrays else [], dict[int, Place]()
    for place, ids in ((place, it.ids) for place, it in indexes.items()):
        keys = ids.intersection(objects) if len(objects) < len(ids) else filter(objects.__contains__, ids)
        shared = {key: objects[key] for key in keys} | {id(it): it for it in arrays if Memory(it).key in ids}
        owners |= dict.fromkeys(shared_parts.with_identity(shared) if shared else (), place)
    return owners


def _index_of(place: Place) -> _Index:
    if (index := _indexes.get(place)) is None or index.root_id != id(modules.read(place)):
        index = _indexes[place] = _Index(place)
    return index


def _leads_to(part: object, place: Place, path: Path) -> bool:
    return shared_parts.is_a_view(path) or shared_parts.follow(modules.read(place), path) is part


def _joined(several: Iterable[Mentions]) -> Mentions:
    found = Mentions()
    for place, is_used in (it for each in several for it in each.items()):
        found[place] = is_used or found.get(place, False)
    return found


def _mentions_of(definition: Any) -> Mentions:
    """`arrivals` judges a change for the script's own code, so that never counts as a use here."""
    if type(definition) is FunctionType and references.module_of(definition) is None:
        named = [*_named_by(definition)]
        called = (_mentions_of(it) for _, it in named if _is_of_a_module(it))
        return dict.fromkeys([*_with_data(named), *_joined(called)], False)
    if (found := _mentions.get(definition)) is None:
        members = [definition]
        if isinstance(definition, type):
            bases = (
                it
                for it in definition.__mro__
                if reach.is_jobs(it) or modules.is_job(str(reach.module_name_of(it)))
            )
            members = [it for base in bases for it in _members_of(base)]
        functions = [*filter(_is_of_a_module, members)]
        methods = [it for it in functions if it.__name__ not in variables.CONSTRUCTORS]
        found = dict.fromkeys(_reached_from(functions), False) | dict.fromkeys(_reached_from(methods), True)
        of_script = (it for it in members if type(it) is FunctionType and it not in functions)
        found = _mentions[definition] = _joined([found, *map(_mentions_of, of_script)])
    return found


def _members_of(cls: type) -> list[object]:
    """With the functions inside its properties and the like."""
    descriptors = [it for it in vars(cls).copy().values() if hasattr(type(it), "__get__")]
    return [*reach.objects_in(descriptors).values()]


def _is_of_a_module(value: Any) -> bool:
    return type(value) is FunctionType and references.module_of(value) is not None


def _with_data(named: list[tuple[Place | None, object]]) -> list[Place]:
    return [place for place, it in named if place is not None and references.has_identity(it)]


def _reached_from(functions: list[Any]) -> Iterator[Place]:
    """The variables that these mention, also through the functions of modules that they call."""
    seen = set(functions)
    for function in (waiting := functions.copy()):
        yield from _with_data(named := [*_named_by(function)])
        waiting += (called := {it for _, it in named if _is_of_a_module(it)} - seen)
        seen |= called


def _named_by(function: FunctionType) -> Iterator[tuple[Place | None, object]]:
    """Its globals, and the attributes of those that are the job's modules or their classes."""
    names, home = names_in(function.__code__), references.module_of(function)
    found: list[tuple[Place | None, Any]] = [
        ((home, name) if home else references.place_of(it), it)
        for name in sorted(names)
        if (it := function.__globals__.get(name)) is not None
    ]
    seen = set[int]()
    for place, value in found:
        yield place, value
        if issubclass(type(value), ModuleType | type) and id(value) not in seen:
            seen.add(id(value))
            is_module = issubclass(type(value), ModuleType)
            module = str(
                modules.namespace_of(value).get("__name__") if is_module else reach.module_name_of(value)
            )
            if modules.is_job(module) and modules.is_ready(sys.modules[module]):
                prefix = "" if is_module else f"{value.__qualname__}."
                inner = ((module, prefix + it) for it in sorted(names) if it[:2] != "__")
                found += ((at, it) for at in inner if (it := modules.read(at)) is not ABSENT)


def _digest_of(part: object) -> int:
    scope = declarations.scope(declarations.in_force, ())._replace(names_the_script=True)
    return digests.digest_of(part, scope).digest


# The reader's side

_compared: dict[tuple[Place, int], int] = {}
"""By a variable and a digest, the `id` of this worker's part that has had that digest."""
_MOST_COMPARED = 1 << 16


def join(copy: object, whereabouts: tuple[Place, Path, int | None, bool]) -> object:
    """Returns what the value is to hold. A driver keeps the copy, as does a task that lacks that part."""
    (place, path, digest, is_used), name = whereabouts, ".".join(whereabouts[0])
    if (script := scripts.current) is None or declarations.is_local(name):
        return copy
    if script.only_stores_values:
        script.copied_parts[id(copy)] = copy, place, path
        return copy
    try:
        root = references.value_at(*place)
    except AttributeError:  # The value's own task had made that variable.
        return copy
    if type(part := shared_parts.follow(root, path)) is not type(copy):
        return copy
    if digest is not None and _compared.get((place, digest)) != id(part):
        if _digest_of(part) != digest:
            if is_used and not issubclass(
                type(root), MemoTable
            ):  # A memo's entries may be in another order here.
                script.refuse(
                    f"A value holds a {type(copy).__name__} that is also a part of {name}. That has changed "
                    "since the value was stored. Pass the value itself as the argument, or put it after the "
                    "last change.",
                    name,
                )
            return copy
        if len(_compared) >= _MOST_COMPARED:
            _compared.clear()
        if not shared_parts.is_a_view(path):
            _compared[place, digest] = id(part)
    script.joined[id(part)] = part
    return part
