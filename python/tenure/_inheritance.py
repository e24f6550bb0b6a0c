"""A pool's workers begin with their caller's modules as they were at its first call, as after a fork.

The changes are the `_patches` that tasks get. They are sent only once, and a later call may run any code, so
none is left out for its cost or its name. Unlike a task's worker, a pool's also gets the scratch names, and
an Executor's gets the random generators.
"""

import contextlib
import functools
import importlib
import math
import re
from collections.abc import Callable
from types import FunctionType
from typing import Any, NamedTuple

from tenure import (
    _changes,
    _first_use,
    _heap,
    _import_context,
    _modules,
    _patches,
    _patching,
    _pickling,
    _script,
    _script_copy,
)
from tenure._edits import Heap, Left
from tenure._modules import Record
from tenure._patches import Name, Patch
from tenure._patching import Patches
from tenure._reach import Reach, Variable
from tenure._script_copy import State
from tenure._writable import writes_to_shared_memory

Packed = tuple[State | None, Any]
"""What a value can reach of the script's state, and a `Deferred` of that value."""
Pack = Callable[[object], Packed]


class Inheritance(NamedTuple):
    final: Patches
    earlier: dict[str, Patches]
    contexts: dict[str, _import_context.Context]
    spared: list[str]
    """The modules that are not imported for the sake of a patch, as one whose import has used a pool."""
    first: list[str]
    """To import at once. A plugin may also have set up a library, which no patch shows."""
    parts: list[Packed | None]
    """What the patches refer to, and is packed as a call is. So the script's functions share their globals
    with the calls, and a copy of shared memory is read-only. Those of an outer pool come first, as `None`."""
    subclasses: list[Packed]
    """The script's, packed, for code that looks for them."""


class _Part(NamedTuple):
    number: int

    def __reduce__(self) -> tuple[Any, ...]:
        return _part_at, (self.number,)


# The caller's side


def of_this_process(
    pack: Pack, script: _script.Script | None = None, *, is_fork: bool = True
) -> Inheritance | None:
    """Unless `is_fork`, imports see the final environment and directory, as in a process that is spawned,
    and each worker keeps its own generators."""
    _modules.note_unwatched()
    records = {name: it for name, it in _modules.records.copy().items() if _modules.is_loaded(name)}
    _modules.look(records, is_thorough=True)
    for record in records.values():
        record.is_program |= record.marks is None
    final, earlier, parts = _patches_now(pack, script, is_fork)
    imports = {name: record.snapshots for name, record in records.items() if len(record.snapshots) == 2}
    contexts = _import_context.contexts_of(imports, lambda it: records[it].source(), is_fork=is_fork)
    subclasses = _subclasses(records)
    plugins = _plugins(records)
    if not (final or earlier or contexts or subclasses or plugins):
        return None
    bases = {base.__module__ for kind in subclasses for base in kind.__bases__} & records.keys()
    at_once = (
        plugins | _modules.with_dependents(bases) | ({*earlier, *contexts} & _imported_by_threads(records))
    )
    spared = [name for name, record in records.items() if record.is_program]
    first = [name for name in records if name in at_once and name not in spared]
    spared += sorted(_patching.spared)
    packed = [pack(it) for it in subclasses if it.__module__ == "__main__"]
    return Inheritance(final, earlier, contexts, spared, first, [*(None for _ in _parts), *parts], packed)


@_pickling.despite_threads
@_heap.without_collections()
def _patches_now(
    pack: Pack, script: _script.Script | None, is_fork: bool
) -> tuple[Patches, dict[str, Patches], list[Packed]]:
    _patching.compare_with_sources()
    heap, packed = Heap(_heap.loaded_roots().values()), list[Packed]()
    heap.serve_a_pool(is_fork)
    left = _left_to_the_worker(heap)
    known = dict[int, tuple[object, _Part]]()

    def stand_in_for(value: object) -> _Part | None:
        if id(value) not in known and (
            _is_shared_with_calls(value, script) or writes_to_shared_memory(value)
        ):
            packed.append(pack(value))
            known[id(value)] = value, _Part(len(_parts) + len(packed) - 1)
        return known[id(value)][1] if id(value) in known else None

    def patches() -> dict[Name, Patch]:
        return _patches.patches_of(heap, left, {}, lambda *_: math.inf, None, len(_patching.final))

    without_stand_ins, heap.stand_in_for = heap.stand_in_for, stand_in_for
    own = patches()
    heap.stand_in_for = without_stand_ins
    by_value = patches() if packed and any(_patching.found.values()) else own
    before = _changes.inherited or _not_yet_patched(own)
    final, earlier = (*before.final, *own.values()), dict[str, Patches]()
    never_sent = _changes._names_of(left)
    for module in _heap.loaded_roots():
        of_forks = _patching.found_by_pools.get(module, {}).items()  # These may have generators.
        usable = {name: it for name, it in of_forks if is_fork or it == by_value.get(name)}
        found = _patching.found.get(module, {}) | usable
        same = {name for name, it in found.items() if not it.data or it == by_value.get(name)}
        current = same | never_sent
        then = (own.get(name) if name in current else found.get(name) for name in found | own)
        earlier[module] = (*before.final, *filter(None, then))
    keys = _patching.keys_of(final)
    earlier = {name: it for name, it in (earlier | before.earlier).items() if _patching.keys_of(it) != keys}
    return final, earlier, packed


def _not_yet_patched(own: dict[Name, Patch]) -> _changes.Changes:
    """What a pool's worker was sent for the modules that it has not imported. Its own changes lack that."""
    imported, keys = _heap.roots.copy(), _patching.keys_of(_patching.final)

    def passed_on(patches: Patches) -> Patches:
        found = (own.get(it.name) if it.key in keys and it.name[0] in imported else it for it in patches)
        return tuple(filter(None, found))

    earlier = {name: passed_on(it) for name, it in _patching.earlier.items() if name not in imported}
    return _changes.Changes(
        0, tuple(it for it in _patching.final if it.name[0] not in imported), earlier, {}, {}
    )


def _is_shared_with_calls(value: Any, script: _script.Script | None) -> bool:
    """What another function closes over stays in the patch. Packed apart, it would be a second copy."""
    if script is None or not _script.is_a_definition(value):
        return False
    return type(value) is not FunctionType or script.is_kept(value) or not _patches.has_values(value)


def _plugins(records: dict[str, Record]) -> set[str]:
    """With the earlier users of what they change, since that cannot be taken back for a late import."""
    found = {name for name, record in records.items() if record.plugs_into}
    order = {name: number for number, name in enumerate(records)}
    for home, last in {home: name for name, it in records.items() for home in it.plugs_into}.items():
        found |= {it for it in _modules.with_dependents({home}) if order.get(it, 0) < order[last]}
    return found


def _left_to_the_worker(heap: Heap) -> Left:
    """A decorator's notes, and a plugin's changes that cannot be sent, which its import makes again.

    A flag in a variable or in a function's attribute travels, since it may as well be a setting.
    """
    left, _ = _first_use.left_to_the_worker(heap, Reach(), is_task=False)
    notes = left.objects - set(map(id, heap.functions))
    records = _modules.records.copy().items()
    changed = (Variable(name, path) for name, it in records for path in it.changes.copy() if it.changes[path])
    present = (it for it in changed if it.module in _heap.loaded_roots() and it.exists())
    own = [it for it in present if _patches.size_of(heap, it.module, it.read()) == math.inf]
    objects = {id(it.read()) for it in own} & heap.originals.keys()
    return Left(notes | objects, left.places | {(id(it.holder()), it.path[-1]) for it in own})


def _imported_by_threads(records: dict[str, Record]) -> set[str]:
    """The other threads would see earlier values meanwhile."""
    sources = (it.source() for it in (_modules.record_of_main(), *records.values()))
    threaded = b"\n".join(it for it in sources if b"Thread" in it)
    lines = b" ".join(re.findall(rb"(?m)^[ \t].*\bimport(?:_module)?\b.*", threaded))
    words = set(re.findall(r"\w+", lines.decode(errors="replace")))
    return {name for name in records if name.rpartition(".")[2] in words}


def _subclasses(records: dict[str, Record]) -> list[type]:
    """If the program uses `__subclasses__`, then to define one changes the module of its base."""
    if not any(
        b"__subclasses__" in record.source() for record in (_modules.record_of_main(), *records.values())
    ):
        return []
    owners = ["__main__", *records]
    values: list[Any] = [it for name in owners for _, it in _modules.variables_of(name)]
    bases = (it for it in values if issubclass(type(it), type) and it.__module__ in owners)
    found: dict[int, type] = {id(it): it for base in bases for it in type.__subclasses__(base)}
    return [
        kind
        for kind in found.values()
        if kind.__module__ == "__main__" or any(base.__module__ != kind.__module__ for base in kind.__bases__)
    ]


# The worker's side

_parts: list[Packed | None] = []
_subclasses_kept: list[object] = []
"""A base refers to its subclasses only weakly."""


def enter(inheritance: Inheritance) -> None:
    """From now on, imports are as the caller's were."""
    _parts.extend(it and (it[0], functools.cache(it[1])) for it in inheritance.parts)
    _import_context.of_the_caller.update(inheritance.contexts)
    _patching.is_of_a_pool = True
    _patching.enter(inheritance.final, inheritance.earlier, inheritance.spared)


def make_the_first_imports(inheritance: Inheritance) -> None:
    for name in inheritance.first:
        with contextlib.suppress(Exception, SystemExit):  # Then no call can use it either.
            importlib.import_module(name)
    _subclasses_kept.extend(_load(*it) for it in inheritance.subclasses)


@functools.cache
def _part_at(number: int) -> object:
    _patching._catch_up()  # One of its globals may be an object that another patch gives to a module.
    if (part := _parts[number]) is None:
        raise RuntimeError("it has a part of the script, and the outer pool's call did not import its module")
    return _load(*part)


def _load(state: State | None, load: Callable[[], object]) -> object:
    if state is not None:
        _script_copy.current.complete(state)
    return load()
