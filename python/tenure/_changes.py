"""A caller's changes to its modules, such as `config.RATE = 0.05`, travel with its functions, as `_patches`.

Every change travels, except those that `_first_use` leaves to the worker. A variable that no task's code
mentions travels until it has cost many workers or much memory. From then on a task that reads it raises.

**Tasks with different changes never share a worker.** Otherwise what a module has worked out and cached in a
base run would be there in the stressed one.
"""

import contextlib
import functools
import importlib
import math
import re
import sys
import threading
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import islice
from types import CellType, ModuleType
from typing import Any, NamedTuple

from tenure import (
    _expiry,
    _first_use,
    _globals,
    _heap,
    _modules,
    _patches,
    _patching,
    _pickling,
    _reach,
    _task_imports,
)
from tenure._edits import Heap, Left, Place, Watch, is_definition
from tenure._native import checksum
from tenure._patches import Name, Patch, Refusal
from tenure._patching import Patches
from tenure._reach import Variable
from tenure._summaries import summary_of

_MANY_VERSIONS = 100
_UNMENTIONED_VERSIONS = 8
_UNMENTIONED_BYTES = 64 << 20
"""What all the values of a variable that no task's code mentions may cost."""
_LONGEST_NAME = 300
_MOST_PARTS = 100
_UNMENTIONED = "it is large or keeps changing, and the code of no task mentions it by name"


class Changes(NamedTuple):
    group: int
    """The workers that have them. It is the same for equal changes."""
    final: Patches
    earlier: dict[str, Patches]
    draws: dict[str, dict[str, object]]
    first: dict[str, bool]
    """The modules to import before a task can start threads, and whether each had followed a change."""
    spared: tuple[str, ...] = ()
    """The modules that a worker does not import for the sake of a patch."""


inherited: Changes | None = None
"""Those of this worker's group."""
_versions = Counter[Name]()
_bytes = defaultdict[Name, float](float)
_last_keys: dict[Name, str] = {}
_unchanged: tuple[Watch, set[str] | None] | None = None
"""A worker keeps its watch from task to task, as long as they have nothing to send. One that leaves
anything out serves only the calls that reach the same names."""


class Caller:
    """A driver, or one task."""

    def __init__(self, is_task: bool) -> None:
        self.reach = _reach.Reach()
        self.changes = inherited
        self._is_task = is_task
        self._lock = threading.RLock()
        self._explored = -1
        """How many names had been reached when `changes` was worked out."""
        self._watch: Watch | None = None
        self._is_partial = False
        """Whether the watch leaves anything out, which the code of a later call may need."""
        self._compared_for: dict[Variable, bool] = {}
        """The variables that had been reached by then, and whether the code only added to each."""
        self._own: dict[Name, Patch] = {}
        self._left: set[Name] = set()
        self._refused: set[Name] = set()
        self._unmentioned: set[Name] = set()
        self._is_holding_back = False
        """Whether workers get stand-ins for anything that no code mentions."""
        self.unsaid: set[str] = set()
        """While anything is held back, the names of modules and of variables that no call has been given."""
        self._said: set[str] = set()
        self._logs = _first_use.Logs()
        self._is_in_use = False
        self._calling: set[int] = set()
        """The threads that are making a call. It would start again if the changes expired meanwhile."""

    def is_explored(self) -> bool:
        return len(self.reach.names) == self._explored

    def note_arguments(self, values: Iterable[object]) -> bool:
        """True if they name more code, which a task may look up. What that uses is sent in full."""
        if not self.reach.may_import_any():
            return False
        parts: list[Any] = list(values)
        for part in parts:  # The name may be in a job's description, but not in a large table.
            if type(part) in (dict, list, tuple):
                parts += islice(
                    part.values() if type(part) is dict else part, max(0, _MOST_PARTS - len(parts))
                )
            elif (
                len(parts) < _MOST_PARTS
                and not is_definition(part)
                and _heap.form_of(part) is _heap.Form.OPEN
            ):
                parts += [_heap.namespace_of(part)]
        texts = (it for it in parts if type(it) is str and len(it) < _LONGEST_NAME)
        if words := self.unsaid.intersection(word for it in texts for word in re.findall(r"\w+", it)):
            with self._lock:
                self._said, self.unsaid, self._watch = self._said | words, self.unsaid - words, None
        return bool(words)

    def update(self) -> None:
        """Sets `changes`, which last until this thread's `end_call`."""
        self._calling.add(threading.get_ident())
        _modules.note_unwatched()
        watch, self._is_in_use = self._watch, True
        is_stale = watch is None or watch.has_changed()
        if not is_stale and self.is_explored() and watch is self._watch:
            return
        with self._lock:
            if watch is not self._watch:  # Another thread has been here.
                is_stale = (watch := self._watch) is None or watch.has_changed()
            count = self._explored
            while is_stale or count != len(self.reach.names):  # Pickling a changed value may add names.
                self.reach.explore()
                count = len(self.reach.names)
                reached = {it: self.reach.is_only_added_to(it) for it in self.reach.variables}
                is_stale |= self._is_holding_back and bool(self._said)
                if is_stale or ((self._own or self._is_partial) and reached != self._compared_for):
                    watch, is_stale, self._compared_for = self._compare(), False, reached
                self._publish()
            # Only now, or another thread would take the old changes for current.
            self._watch, self._explored = watch, count

    def end_call(self) -> None:
        self._calling.discard(threading.get_ident())

    def published(self) -> Changes | None:
        with self._lock:
            if self._explored < 0 and self.changes is not inherited:  # They have expired.
                self.update()
            return self.changes

    def _has_handles(self) -> bool:
        return any(it.handles for it in self._own.values())

    def expire(self) -> bool:
        """The watch and the patches refer to the variables' values, and must not keep a dropped one."""
        with self._lock:
            if self._calling:
                return True
            was_in_use, self._is_in_use = self._is_in_use, False
            if self._watch is None:
                return False
            has_handles = self._has_handles()
            if not self._watch.has_other_parts() and (was_in_use or not has_handles):
                return True
            if has_handles:
                # No function has been pickled with these changes, so none can be taken for current.
                self._explored, self._own, self.changes = -1, {}, Changes(0, (), {}, {}, {})
            self._watch = None
            return False

    @_pickling.despite_threads
    @_heap.without_collections()
    def _compare(self) -> Watch:
        global _unchanged
        if _unchanged and _unchanged[1] in (None, self.reach.names) and not _unchanged[0].has_changed():
            self._own, self._is_partial = {}, _unchanged[1] is not None
            return _unchanged[0]
        _unchanged = None
        _patching.compare_with_sources()
        heap = Heap(_heap.loaded_roots().values())
        left, logs = _first_use.left_to_the_worker(heap, self.reach, self._is_task)
        own, refused = self._affordable(heap, left)
        self._own = own | ({} if self._is_task else self._logs.patches(logs))
        objects, places = (
            {it for it in refused if isinstance(it, int)},
            {it for it in refused if isinstance(it, tuple)},
        )
        self._left, self._refused = _names_of(left), _names_of(Left(frozenset(objects), frozenset(places)))
        self.unsaid = _names_in(heap) - self._said if self._is_holding_back else set()
        left = Left(left.objects | objects, left.places | places)
        self._is_partial = any(left)
        watch = Watch(heap, left, [] if self._is_task else [it.read() for it in logs])
        if self._is_task and not self._own:
            _unchanged = watch, self.reach.names.copy() if self._is_partial else None
        if self._has_handles() or (heap.modules and not self._is_task):
            _expiry.expire_soon(self)
        return watch

    def _affordable(self, heap: Heap, left: Left) -> tuple[dict[Name, Patch], dict[int | Place, Refusal]]:
        """The patches, and what is refused in them."""
        refused, unmentioned = dict[int | Place, Refusal](), set[Name]()
        is_mentioned, self._is_holding_back = self._reader(heap), False

        def room_for(name: Name, objects: list[int]) -> float:
            if is_mentioned(name, objects):
                return math.inf
            unmentioned.add(name)
            return 0 if _is_too_costly(name) else _UNMENTIONED_BYTES

        def refuse(name: Name, key: int, attributes: list[str]) -> None:
            refusal = Refusal(".".join(name), _UNMENTIONED)
            refused.update(dict.fromkeys(_to_refuse(heap, key, attributes), refusal))
            unmentioned.discard(name)
            self._is_holding_back = True

        while True:
            patches = _patches.patches_of(heap, left, refused, room_for, refuse, len(_patching.final))
            new = [it for it in patches.values() if _last_keys.get(it.name) != it.key]
            for patch in new:
                _count_version(patch)
            if not any(it.name in unmentioned and _is_too_costly(it.name) for it in new):
                self._unmentioned = unmentioned
                return patches, refused

    def _reader(self, heap: Heap) -> Callable[[Name, list[int]], bool]:
        """Tells whether the code, or any that an argument names, mentions a variable or its objects."""
        variables = self.reach.variables
        if self._said:  # They only have more sent. They must not make `_first_use` leave more behind.
            wider = _reach.Reach()
            wider.names = self.reach.names | self._said
            wider.explore()
            variables = variables | {it: None for it in wider.variables if type(it.read()) is not ModuleType}
        held = functools.cache(lambda: heap.led_to(it.read() for it in variables))
        return lambda name, keys: Variable(name[0], name[1:]) in variables or any(it in held() for it in keys)

    def _earlier(self, before: Changes, keys: set[str]) -> dict[str, Patches]:
        """What the imports found, if those were other patches than the ones with these keys."""
        if self._is_task and not self._own:
            return before.earlier
        earlier = dict.fromkeys(_heap.loaded_roots(), before.final)
        for module in earlier:
            patches = _patching.found.get(module, {})
            current = self._left | {name for name, it in patches.items() if not it.data}
            current |= set() if self.reach.may_import(module) else self._refused & patches.keys()
            earlier[module] += tuple(it for name, it in patches.items() if name not in current)
            earlier[module] += tuple(it for name, it in self._own.items() if name in current)
        return {name: it for name, it in (earlier | before.earlier).items() if _patching.keys_of(it) != keys}

    def _spared(self) -> set[str]:
        """The modules that only variables which no code mentions refer to, such as a registry's plugins."""
        unread, read = set[str](), set[str]()
        for name, patch in self._own.items():
            if name in self._unmentioned:
                unread |= patch.modules - {name[0]}
            else:
                read.update(patch.modules, *(it.modules for it in patch.needs))
        return {it for it in unread - read if not self.reach.may_import(it)}

    def _publish(self) -> None:
        before, records = inherited or Changes(0, (), {}, {}, {}), _modules.records.copy()
        final = (*before.final, *self._own.values())
        earlier, draws = self._earlier(before, keys := _patching.keys_of(final)), before.draws
        if not self._is_task:
            draws = _task_imports.draws_of(filter(self.reach.may_import, records))
        changed = {it.name[0] for patches in (final, *earlier.values()) for it in patches}
        users = _modules.with_dependents(changed) if changed else ()
        reached = (it for it in _heap.roots.copy() if it in users and self.reach.is_reached(it))
        first = {name: records[name].follows_a_change for name in reached}
        spared = tuple(sorted({*before.spared, *self._spared()}))
        if (final, earlier, draws) == (before.final, before.earlier, before.draws):
            group = before.group
        else:
            of_imports = sorted((name, sorted(it.key for it in each)) for name, each in earlier.items())
            group = int(checksum(repr((sorted(keys), of_imports, draws, spared)).encode())[:16], 16)
        if not group:
            self.changes = None
        elif self.changes is None or (self.changes.group, self.changes.first) != (group, first):
            self.changes = Changes(group, final, earlier, draws, first, spared)


caller: Caller | None = None
"""A task has one from its first call on, if its worker has any of the job's modules."""


def _names_in(heap: Heap) -> set[str]:
    """Those of the modules, and of their functions and classes."""
    found = {word for name in _heap.loaded_roots() for word in name.split(".")}
    for module in heap.modules:
        found.update(name for name, it in heap.objects[id(module)][1].attributes.items() if callable(it))
    return found


def _is_too_costly(name: Name) -> bool:
    return _versions[name] > _UNMENTIONED_VERSIONS or _bytes[name] > _UNMENTIONED_BYTES


def _count_version(patch: Patch) -> None:
    _last_keys[patch.name] = patch.key
    _versions[patch.name] += 1
    _bytes[patch.name] += math.inf if patch.handles else len(patch.data)  # Workers would hold their values.
    if _versions[patch.name] == _MANY_VERSIONS:
        warnings.warn(
            f"This program keeps changing {'.'.join(patch.name)}, which its tasks' code mentions. "
            "Each new value needs new workers, which is slow. Pass it as an argument instead.",
            stacklevel=1,
        )


def _to_refuse(heap: Heap, key: int, attributes: list[str]) -> list[int | Place]:
    """The outermost data that has this object, so that further changes in it need no new workers."""
    value = heap.objects[key][0]
    if is_definition(value) or type(value) is CellType:
        return [(key, name) for name in attributes]
    while True:
        parent = _heap.originals[key].parent
        outer = next(
            (it for it in heap.holders.get(key, ()) if _heap.originals.get(it, False) is parent), None
        )
        if outer is None or is_definition(holder := heap.objects[outer][0]) or type(holder) is CellType:
            return [key]
        key = outer


def _names_of(left: Left) -> set[Name]:
    places = [*left.places, *((key, "") for key in left.objects)]
    lines = ((_heap.originals[key].line(), name) for key, name in places if key in _heap.originals)
    return {(line[0].module, line[1].step[1] if line[1:] else name) for line, name in lines}


def set_caller(new: Caller | None) -> None:
    global caller
    if new is not None and not new._is_task:
        for counts in (_versions, _bytes, _last_keys):
            counts.clear()
    caller, _pickling.reach = new, None if new is None else new.reach


def current() -> Changes | None:
    return inherited if caller is None else caller.published()


def _is_changed(variable: Variable, is_thorough: bool) -> bool:
    """By the summaries that `_modules` has, which also serve while an import is under way."""
    record = _modules.records.get(variable.module)
    if record is None or record.marks is None or not _modules.is_loaded(variable.module):
        return False
    if record.predates_tenure:
        _modules.compare_with_source(variable.module)
    if variable.path in record.changes or (mark := record.marks.get(variable.path)) is None:
        return variable.path in record.changes or variable.exists()
    if not mark.is_of(variable.read()):
        return _modules.mark_now(*variable) != mark
    is_read = is_thorough or mark.summary.is_small
    return is_read and summary_of(variable.read(), _modules.records) != mark.summary


def _is_definition(value: object) -> bool:
    kinds = classmethod, functools.cached_property, property, staticmethod
    return (
        is_definition(value) or issubclass(type(value), kinds) or type(value).__module__ == "tenure._remote"
    )


# The worker's side


def enter_group(*fields: object) -> None:
    """It comes first in a function's pickle. A worker serves one group, so only its first task has work."""
    global inherited
    changes = Changes(*fields)  # type: ignore[arg-type]
    if inherited is None:
        for name in filter(changes.first.get, changes.first.keys() & sys.modules.keys()):
            raise RuntimeError(
                f"This node preloads {name}, which the caller imported after it had changed a module that "
                f"{name} uses. Do not preload it, or import it before that change."
            )
        _modules.watch()
        _task_imports.Drawing(changes.draws).go_first()
        _patching.enter(changes.final, changes.earlier, changes.spared)
        _globals.forget_imports()
        inherited = changes
    for name in changes.first:
        with contextlib.suppress(Exception, SystemExit):  # Then no code here can read its variables either.
            importlib.import_module(name)


def start_afresh() -> None:
    """This worker's modules count as unchanged from now on."""
    _modules.watch()
    _heap.unwatched.clear()
    for record in list(_modules.records.values()):
        record.changes.clear()
        record.predates_tenure = record.follows_a_change = False
    for name in list(_modules.records):
        _modules._note_end(name)
