"""A worker patches each module as it imports it, and gives each import the patches that the caller's had.

So `from config import RATE` gets the rate that it got in the caller. For that, the caller notes its patches
as each of its imports begins.
"""

import contextlib
import functools
import importlib
import io
import operator
import pickle
import sys
import threading
from collections.abc import Callable, Collection, Iterable
from types import FunctionType, ModuleType
from typing import Any, cast

from tenure import _edits, _globals, _heap, _late_imports, _modules, _patches, _task_imports
from tenure._edits import Edit, Heap, Left
from tenure._heap import ABSENT, Form, State
from tenure._patches import Address, Name, Patch, Refused

Patches = tuple[Patch, ...]
"""The driver's come first, and then those of each task on the way down to this call."""
Steps = list[tuple[Any, Edit]]

_LIGHT = 2000
"""Beside more weight, an import compares the originals only if it uses a module that is loaded already."""
_FREE_WEIGHT = 300_000
_FREE_LOOKS = 4
"""After this weight and so many looks, it compares them only if `_modules` has seen a change."""
_LARGEST_EARLIER_BYTES = 256 << 20

found: dict[str, dict[Name, Patch]] = {}
"""By module, this process's own patches as its import began."""
found_by_pools: dict[str, dict[Name, Patch]] = {}
"""Those that differ for a pool, whose workers also get random generators and scratch names."""
_last_found: dict[Name, Patch] = {}
_last_of_pools: dict[Name, Patch] = {}
_changes_seen = _weight_read = 0
_importing = threading.local()

is_of_a_pool = False
"""Then the patches count as this worker's own changes, since they may refer to its copy of the script."""
final: Patches = ()
earlier: dict[str, Patches] = {}
"""By module, what the caller's import found, if that differs."""
spared: set[str] = set()
"""The modules that only unread variables refer to. An import may take a lock, or submit tasks without end."""
_targets: list[Patches] = []
"""Those of the imports that are under way."""
_applied: dict[str, tuple[Patch, Steps]] = {}
"""By key, in order, with what undoes each."""
_suspended: dict[str, Steps] = {}
"""What tasks had made of a patch's objects when it was undone."""
_loaded: dict[str, tuple[Steps, dict[int, object]]] = {}
_loading: set[str] = set()
_misfits: dict[str, dict[int, object]] = {}
"""By a patch's key, the `id` of each array that has another shape here, and the caller's array."""


# Around an import


class Import:
    """The steps of one import of a module of the job's."""

    def __init__(self, name: str) -> None:
        self._name, self._module = name, sys.modules[name]
        self._before = vars(self._module).copy() if _heap.roots.get(name) is self._module else None
        self._outer = list(vars(_importing).setdefault("stack", []))
        self._has_target = False
        self._unseen: list[Name] = []

    def begin(self) -> None:
        _importing.stack = [*self._outer, self._name]
        if is_of_a_pool:
            self._go_back()
        with contextlib.suppress(Exception):  # Another thread is changing a value.
            _note_found(self._name, self._outer)
        if not is_of_a_pool:
            self._go_back()

    def _go_back(self) -> None:
        name = self._name
        target = earlier.get(name, _target() if self._outer else final)
        if name in _heap.roots or not (others := keys_of(target) ^ keys_of(_target())):
            return
        if not is_of_a_pool and _late_imports._has_other_threads():  # They would see the earlier values.
            self._unseen = [it.name for it in (*_target(), *target) if it.key in others]
            return
        self._has_target = True
        _targets.append(target)
        _catch_up()

    def note_end(self) -> None:
        if sys.modules.get(self._name) is self._module:
            _heap.note_import(self._name, self._before)
            _task_imports.refuse_if_read(self._name, self._unseen)
            package, _, child = self._name.rpartition(".")
            if final and type(sys.modules.get(package)) is ModuleType:  # A patch may import what needs this.
                setattr(sys.modules[package], child, self._module)

    def end(self) -> None:
        """Also if it has failed."""
        _importing.stack = self._outer
        if self._has_target:
            _targets.pop()
        _catch_up()


def _note_found(name: str, outer: list[str]) -> None:
    """The imports inside another share its one look."""
    global _last_found, _changes_seen, _weight_read
    has_news, _changes_seen = _changes_seen != _modules.changes_seen, _modules.changes_seen
    if not outer:
        _importing.modules, _importing.weight = _heap.loaded_roots(), _heap.weight
        _importing.has_looked = False
    modules, weight = _importing.modules, _importing.weight
    is_wanted = weight < _LIGHT or not modules.keys().isdisjoint(_modules.uses_of(name))
    is_wanted = has_news or (is_wanted and _weight_read < _FREE_WEIGHT + _FREE_LOOKS * weight)
    if is_wanted and not (_importing.has_looked or _loading or (name in earlier and not is_of_a_pool)):
        _importing.has_looked, _weight_read = True, _weight_read + weight
        known = {it.key: it for it in _last_found.values() if it.data}  # Or each import would keep a copy.
        _last_found = {key: known.get(it.key, it) for key, it in _look(modules.values()).items()}
    _last_found = {key: it for key, it in _last_found.items() if key[0] in modules and key[0] != name}
    found.update(dict.fromkeys((*outer, name), _last_found))
    of_pools = {key: it for key, it in _last_of_pools.items() if key[0] in modules and key[0] != name}
    found_by_pools.update(dict.fromkeys((*outer, name), of_pools))


@_heap.without_collections()
def _look(modules: Iterable[ModuleType]) -> dict[Name, Patch]:
    global _last_of_pools
    compare_with_sources()
    patches = _earlier_patches(heap := Heap(modules))
    others = _earlier_patches(heap) if heap.serve_a_pool() else {}
    _last_of_pools = {name: it for name, it in others.items() if it != patches.get(name)}
    return patches


def _earlier_patches(heap: Heap) -> dict[Name, Patch]:
    patches = _patches.patches_of(heap, Left(), {}, lambda *_: _LARGEST_EARLIER_BYTES, None, len(final))
    # A handle would keep its value for good. An empty patch stands for the one that is sent.
    empty = {name: Patch(name, "", b"", [], (), "") for name, it in patches.items() if _has_handles(it)}
    return patches | empty


def _has_handles(patch: Patch) -> bool:
    return bool(patch.handles) or any(map(_has_handles, patch.needs))


def compare_with_sources() -> None:
    for name in _heap.unwatched & _heap.loaded_roots().keys():
        if _modules.records[name].predates_tenure:
            _modules.compare_with_source(name)


# The worker's side


def enter(patches: Patches, of_imports: dict[str, Patches], unneeded: Iterable[str]) -> None:
    """Once for each worker, before any task has run."""
    global final
    final = patches
    earlier.update(of_imports)
    spared.update(unneeded)
    if patches or of_imports:
        _heap.kept = {key: it for key, (it, _) in _heap.read(_heap.loaded_roots().values()).items()}
    if handles := [it for each in (patches, *of_imports.values()) for patch in each for it in patch.handles]:
        from tenure import _session  # That module needs this one.

        _session.client().note_group_handles(handles)
    _catch_up()


def keys_of(patches: Patches) -> set[str]:
    return {it.key for it in patches}


def _target() -> Patches:
    return _targets[-1] if _targets else final


def _is_loadable(patch: Patch) -> bool:
    """Loading a patch may import, which comes back here before that patch is whole."""
    return patch.name[0] in _heap.roots and not _is_loading(patch)


def _is_loading(patch: Patch) -> bool:
    return bool(_loading) and (patch.key in _loading or any(map(_is_loading, patch.needs)))


def _catch_up() -> None:
    if not (final or earlier):
        return
    while unloaded := [it for it in _target() if it.key not in _loaded and _is_loadable(it)]:
        for patch in unloaded:
            _load(patch)
    wanted = [it for it in _target() if it.key in _loaded and it.name[0] in _heap.roots]
    keys = keys_of(_target())
    stale = {it.name for it, _ in _applied.values() if it.key not in keys}
    stale |= {it.name for it in wanted if it.key not in _applied}
    for patch, undo in reversed([it for it in _applied.values() if it[0].name in stale]):
        _suspended[patch.key] = _undoing(undo)
        _apply_all(_applied.pop(patch.key)[1])
    # A library's object may be a view of an array, and then needs no change.
    for patch in sorted((it for it in wanted if it.name in stale), key=_has_opaque_edits):
        steps, is_first = _suspended.get(patch.key, _loaded[patch.key][0]), patch.key not in _suspended
        undo = _undoing(steps)
        try:
            _apply_all(steps)
        except Exception as error:  # A failed import would be tried again, and then have no patches.
            steps = _refusing(patch.name, f"{type(error).__name__}: {error}")
            undo = _undoing(steps)
            _apply_all(steps)
        _applied[patch.key] = patch, undo
        if is_first and not is_of_a_pool and patch.key in keys_of(final):
            _settle(steps)
    for key in _misfits.keys() & _applied.keys():
        _replace_misfits(_applied[key][0], _misfits[key])
    if stale:
        _clear_dispatch_caches()
        _modules.look({module for module, _ in stale})
    if is_of_a_pool:
        _let_go_of_originals()


def _let_go_of_originals() -> None:
    """Those that no address is left to lead to. A file that a call drops is to be closed."""
    if _heap.kept and not _loading and not vars(_importing).get("stack"):
        waiting = (it for each in (final, *earlier.values()) for it in each if it.key not in _loaded)
        needed = _led_to(frozenset(name for it in waiting for name in it.variables if name[0] in _heap.roots))
        _heap.kept = {
            key: it for key, it in _heap.kept.copy().items() if key in needed or type(it) is FunctionType
        }


@functools.lru_cache(maxsize=1)
def _led_to(variables: frozenset[Name]) -> set[int]:
    """The ids of the kept originals that these had as their imports ended."""
    kept = _heap.kept or {}

    def among(marks: Iterable[object]) -> list[object]:
        return [kept[it] for it in marks if type(it) is _heap.Id and it in kept]

    def noted(value: object) -> State:
        return known.state if (known := _heap.original_of(value)) else State({})

    start = among(noted(_heap.roots[module]).attributes.get(name) for module, name in variables)
    return set(_heap.walk(start, lambda it: among(noted(it).parts())))


def _is_open(value: object) -> bool:
    return _heap.form_of(value) is Form.OPEN or (type(value) is ModuleType and value.__name__ in _heap.roots)


def _replacing(holders: Iterable[Any], new_for: Callable[[Any], object]) -> Steps:
    """Gives them other parts."""
    steps = []
    for holder in holders:
        state = _heap.state_of(holder)
        attributes = {name: new for name, it in state.attributes.items() if (new := new_for(it)) is not it}
        old = [*(state.keys or ()), *(state.items or ())]
        parts, count = list(map(new_for, old)), len(state.keys or ())
        items = parts if state.keys is None else list(zip(parts[:count], parts[count:], strict=True))
        edit = Edit(attributes, [], {}, [], None, None if all(map(operator.is_, old, parts)) else items)
        steps += [] if edit.is_empty() else [(holder, edit)]
    return steps


def _replace_misfits(patch: Patch, arrays: dict[int, object]) -> None:
    """Each import and each patch may have brought new holders. A view or a tuple cannot be given another."""
    objects = _heap.read(_heap.loaded_roots().values()).values()
    holders = [(it, state) for it, state in objects if not arrays.keys().isdisjoint(map(id, state.parts()))]
    if any(not _is_open(it) or arrays.keys() & map(id, each.fixed) for it, each in holders):
        refused = Refused(".".join(patch.name), "it has another shape here, and is part of a view or a tuple")
        stale = _with_fixed_holders(set(arrays), objects)
        steps = _replacing(
            (it for it, _ in objects if id(it) not in stale), lambda it: refused if id(it) in stale else it
        )
    else:
        steps = _replacing((it for it, _ in holders), lambda it: arrays.get(id(it), it))
    _applied[patch.key][1][:0] = _undoing(steps)
    _apply_all(steps)


def _with_fixed_holders(keys: set[int], objects: Collection[tuple[Any, State]]) -> set[int]:
    """These ids, and those of the objects that have one of them and cannot be given another."""

    def fixed_parts(value: Any, state: State) -> Iterable[object]:
        if type(value) is FunctionType:  # Its defaults must be a tuple.
            return value.__defaults__, *state.fixed
        return state.fixed if _is_open(value) else state.parts()

    parts = {id(it): set(map(id, fixed_parts(it, state))) for it, state in objects}
    while more := {key for key, each in parts.items() if key not in keys and not keys.isdisjoint(each)}:
        keys = keys | more
    return keys


def _has_opaque_edits(patch: Patch) -> bool:
    return any(
        it.contents is not None and _heap.form_of(own) is Form.OPAQUE for own, it in _loaded[patch.key][0]
    )


def _apply_all(steps: Steps) -> None:
    for own, edit in steps:
        _apply(own, edit)


def _settle(steps: Steps) -> None:
    """A task that makes calls passes on only what has changed since. The new objects have no address."""
    for own, edit in (it for it in steps if id(it[0]) in _heap.originals):
        old, new = (
            _heap.noted_state(_heap.originals[id(own)]),
            _heap.marked(_heap.state_of(own)),
        )
        attributes = {name: it for name, it in old.attributes.items() if name not in edit.deleted}
        attributes |= {name: new.attributes[name] for name in edit.attributes if name in new.attributes}
        _heap.settled[id(own)] = new._replace(attributes=attributes)

    def note(value: object) -> Any:
        if _heap.original_of(value) is not None:
            return ()
        state = _heap.state_of(value)
        _heap.originals[id(value)] = _heap.Original(value, state, "", None, ("item", 0))
        return state.parts()

    _heap.walk(_heap.objects_among(it for own, _ in steps for it in _heap.state_of(own).parts()), note)


def _clear_dispatch_caches() -> None:
    for own in (_heap.kept or {}).values():
        if type(own) is FunctionType and "registry" in vars(own) and "_clear_cache" in vars(own):
            vars(own)["_clear_cache"]()


def _load(patch: Patch) -> tuple[Steps, dict[int, object]]:
    if patch.key not in _loaded:
        _loading.add(patch.key)
        try:
            if absent := (spared & patch.modules) - sys.modules.keys():
                if is_of_a_pool:  # Its calls may read any variable, and `type` does not ask a stand-in.
                    raise ImportError(f"it has an object of {min(absent)}, which no worker may import")
                with contextlib.suppress(Exception):  # A copy of an instance needs its class.
                    _loaded[patch.key] = _unpickle(patch, absent)
            if patch.key not in _loaded:
                _loaded[patch.key] = _unpickle(patch, set())
        except (Exception, SystemExit) as error:
            _loaded[patch.key] = _refusing(patch.name, f"{type(error).__name__}: {error}"), {}
        finally:
            _loading.discard(patch.key)
    return _loaded[patch.key]


def _unpickle(patch: Patch, absent: set[str]) -> tuple[Steps, dict[int, object]]:
    """The objects of the `absent` modules become stand-ins."""

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, reference: bytes) -> object:
            how, what = pickle.loads(reference)
            if how == "new":
                return _load(next(it for it in patch.needs if it.key == what[0]))[1][what[1]]
            if how == "namespace":
                return vars(importlib.import_module(what))
            if how == "refused":
                return what
            if (module := what[0] if how == "named" else what[0][1]) in absent:
                why = f"it has an object of {module}, and the code of no task mentions either by name"
                return Refused(".".join(patch.name), why)
            return _resolve(what) if how == "original" else super().find_class(*what)

        def find_class(self, module: str, name: str) -> Any:
            return patch.handles.__getitem__ if name == "handle_at" else super().find_class(module, name)

    unpickler = Unpickler(io.BytesIO(patch.data))
    steps = [(own, Edit(*edit)) for own, *edit in unpickler.load()]
    for _, edit in steps:
        for values in (edit.attributes, edit.entries):
            _globals.move_paths(values, patch.callers_file, patch.name[0])
    if misfits := {id(own): edit.contents[0].copy() for own, edit in steps if _is_a_misfit(own, edit)}:
        _misfits[patch.key], steps = misfits, [it for it in steps if id(it[0]) not in misfits]
    return steps, cast(dict[int, object], unpickler.memo.copy())


def _is_a_misfit(own: Any, edit: Edit) -> bool:
    """As an array with an item for each CPU is. It cannot be filled in place."""
    if edit.contents is None or type(own) is not getattr(sys.modules.get("numpy"), "ndarray", None):
        return False
    return bool((own.shape, own.dtype) != (edit.contents[0].shape, edit.contents[0].dtype))


def _refusing(name: Name, why: str) -> Steps:
    """Every module's variable that has the same object raises when it is used."""
    refused, home = Refused(".".join(name), why), _heap.roots.get(name[0])
    if home is None:
        return []
    own = vars(home).get(name[1])
    names = [(home, name[1])]
    for module in _heap.roots.values() if _heap.objects_among([own]) else ():
        names += ((module, key) for key, it in vars(module).copy().items() if it is own)
    return [(module, Edit({key: refused}, [], {}, [])) for module, key in names]


def _resolve(address: Address) -> object:
    """It follows the parts that the objects had as this worker's import ended."""
    value: Any = importlib.import_module(address[0][1])
    for how, key, *label in address[1:]:
        holder, known = value, _heap.original_of(value)
        state = known.state if known is not None else _heap.state_of(value)  # Its import is under way.
        if how == "attribute":
            value = state.attributes[key]
        elif how == "key":
            value = _entries_of(value, state)[key]
        else:
            parts = state.fixed if how != "item" else (state.items if key >= 0 else state.keys) or ()
            value = _with_label(parts, key, label[0]) if label else parts[key]
        value = _original_in(holder, value) if type(value) is _heap.Id else value
    return value


def _original_in(holder: object, key: int) -> object:
    """A pool's worker may have let go of it before the import of a second module that has it."""
    assert _heap.kept is not None
    if key not in _heap.kept:
        _heap.kept.update((id(it), it) for it in _heap.objects_among(_heap.state_of(holder).parts()))
    return _heap.kept[key]


_entries: dict[int, tuple[State, dict[Any, Any]]] = {}


def _entries_of(value: object, state: State) -> dict[Any, Any]:
    if (known := _entries.get(id(value))) is None or known[0] is not state:
        known = _entries[id(value)] = state, dict(zip(state.keys or (), state.items or (), strict=True))
    return known[1]


def _with_label(parts: tuple[Any, ...], position: int, label: str) -> object:
    """If none has it, then it has something of this process's, such as an id."""

    def has_it(part: object) -> bool:
        return type(part) is _heap.Id and part in _heap.originals and _heap.originals[part].label() == label

    if position < len(parts) and has_it(parts[position]):
        return parts[position]
    return next(filter(has_it, parts), None) or parts[position]


# Changing an object


def _undoing(steps: Steps) -> Steps:
    """What puts back all that these steps would change."""
    undo = []
    for own, edit in steps:
        names, contents, items = (*edit.attributes, *edit.deleted), None, None
        now = _heap.state_of(own) if edit.contents is None or names else State({})
        if edit.items is not None or edit.entries or edit.deleted_keys or edit.order:
            items = (
                list(now.items or ())
                if now.keys is None
                else list(zip(now.keys, now.items or (), strict=True))
            )
        if edit.contents is not None and (contents := _edits.contents_of(own)) is not None:
            contents = (contents[0].copy(),) if _heap.form_of(own) is Form.ARRAY else contents
        attributes = {name: now.attributes[name] for name in names if name in now.attributes}
        undo.append(
            (
                own,
                Edit(attributes, [it for it in names if it not in attributes], {}, [], None, items, contents),
            )
        )
    return undo


def _apply(own: Any, edit: Edit) -> None:
    """It runs none of the job's code, such as a `__setattr__` that the caller has run already."""
    kind, slots = type(own), _heap.slots_of(own)
    for name, it in (*edit.attributes.items(), *((name, ABSENT) for name in edit.deleted)):
        with contextlib.suppress(AttributeError, KeyError) if it is ABSENT else contextlib.nullcontext():
            if issubclass(kind, type):
                type.__delattr__(own, name) if it is ABSENT else type.__setattr__(own, name, it)
            elif name in slots:
                slots[name].__delete__(own) if it is ABSENT else slots[name].__set__(own, it)
            elif (namespace := _heap.namespace_of(own)) is not None:
                namespace.pop(name) if it is ABSENT else namespace.update({name: it})
    if edit.items is not None or edit.entries or edit.deleted_keys or edit.order:
        _apply_to_collection(own, edit)
    if edit.contents is not None:
        _fill(own, edit.contents[0])


def _apply_to_collection(own: Any, edit: Edit) -> None:
    base: Any = _heap.base_of(type(own))
    if edit.items is not None:
        base.clear(own)
    if not issubclass(base, dict):
        (base.update if base is set else base.extend)(own, edit.items or ())
        return
    for key, it in edit.items or edit.entries.items():
        base.__setitem__(own, key, it)
    for key in (*edit.deleted_keys, *(edit.order or ())):
        if (it := dict.get(own, key, ABSENT)) is not ABSENT:
            base.__delitem__(own, key)
            if key not in edit.deleted_keys:
                base.__setitem__(own, key, it)


def _fill(own: Any, contents: Any) -> None:
    if _heap.form_of(own) is Form.ARRAY:
        array = sys.modules["numpy"].ndarray
        if array.view(own, array).shape != contents.shape:  # NumPy would repeat a single item.
            raise ValueError("the array has another shape here")
        was_writable = array.view(own, array).flags.writeable
        array.setflags(own, write=True)
        array.view(own, array)[...] = contents
        array.setflags(own, write=was_writable)
    elif (now := _edits.contents_of(own)) is None or not _globals.are_equal(now[0], contents):
        if hasattr(type(own), "__setstate__"):
            own.__setstate__(contents)
            getattr(own, "__dict__", {}).get("_item_cache", {}).clear()  # A frame's columns, as they were.
        else:
            vars(own).clear()
            vars(own).update(contents)
