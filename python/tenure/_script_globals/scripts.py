"""A task's one namespace for the script, and what is known of each variable in it."""

import contextvars
import math
import os
import threading
import weakref
from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping, MutableMapping
from types import FunctionType
from typing import Any, NamedTuple, NoReturn

from cloudpickle import cloudpickle

from tenure._inspection import declarations, memos, reach, refusal
from tenure._inspection.digests.built_in_types import MemoTable
from tenure._inspection.modules import ABSENT
from tenure._interpreter.bytecode import globals_assigned_by
from tenure._interpreter.main_module import script_globals
from tenure._script_globals import variables
from tenure._script_globals.namespaces import Namespace
from tenure._script_globals.variables import Variable, name_of
from tenure._values import cached_results, classes, quoted
from tenure._values.pickling import failure_to_pickle
from tenure._values.watch import Watch
from tenure.exceptions import StateError

MARK = "__tenure_script__"
"""In a function's pickle, this key marks the globals that stand for its caller's own."""


class Change(NamedTuple):
    """The caller has changed a variable that the code behind one of its handles may mention."""

    since: float
    """A value that was pickled before this time has an outdated copy."""
    culprit: str
    """The variable, or the attribute of a class."""
    obstacle: str = ""
    """Why the call could not bring the new value, if it has not."""
    has_stored_object: bool = False
    """Whether the variable now has an object of a `put` value, so that no copy of it will do."""


class Briefing(NamedTuple):
    """What a call says about the script's variables, besides their values. It has them by `name_of`."""

    script_id: int
    time: int = 0
    changes: Mapping[str, Change] = {}
    behind_handles: frozenset[str] = frozenset()
    """Those of the function's own that stored code may mention. Children must hear of a change to one."""
    authors: Mapping[str, int] = {}
    """For those that a task has changed, the lineage of the last such task."""
    ancestors: frozenset[int] = frozenset()
    """The tasks above this one that have changed any. The call is more recent than whatever they stored."""


class State:
    """What is known of one variable."""

    __slots__ = "_known", "author", "calls", "clearings", "digest", "is_own", "time", "value"

    def __init__(self, value: object, digest: object, time: int, author: int | None, is_own: bool) -> None:
        self.value, self.digest = value, digest
        """As it arrived. A pool's call has no digest, since its worker's changes are the pool's concern."""
        self.time, self.author = time, author
        self.is_own = is_own
        """Whether it came with the function, or with an actor's creation, so that nothing may replace it."""
        self.calls: list[ActorCall] = []
        """Those that have brought it, and may still be running."""
        self.clearings = 0
        self._known: tuple[Watch | None, object] | None = None

    def present_digest(self, namespace: Namespace, name: str) -> object:
        """A watch saves reading a large value again. It is made only once a second digest is needed."""
        if type(value := namespace.get(name, ABSENT)) in reach.ATOMS:
            return variables.digest_of(value)
        if (known := self._known) is None or known[0] is None or known[0].has_changed():
            watch = None if known is None or reach.is_code(type(value)) else Watch()
            if watch is not None:
                watch.add_variables(namespace, [name])
                watch.begin()
            known = self._known = watch, variables.digest_of(value)
        return known[1]


class ActorCall:
    """One try of a call that this process serves."""

    __slots__ = "changes", "loaded_stages", "refusal"

    def __init__(self) -> None:
        self.loaded_stages = 0
        """It loads its own arguments, and then the values of its handles."""
        self.changes: Mapping[str, Change] = {}
        self.refusal: tuple[str, str] | None = None
        """It stands even if the method has caught it."""
        actor_call.set(self)
        running_calls.add(self)

    @property
    def is_running(self) -> bool:
        return self in running_calls

    def end(self) -> None:
        running_calls.discard(self)


running_calls = set[ActorCall]()
actor_call = contextvars.ContextVar[ActorCall | None]("tenure_actor_call", default=None)


class Script:
    """The namespace of a loaded function, in which its tasks run one after another."""

    def __init__(self, namespace: Namespace, briefing: Briefing, is_for_a_pool: bool = False) -> None:
        self.namespace, self.briefing, self.is_for_a_pool = namespace, briefing, is_for_a_pool
        self.names = set[str]()
        """The globals that the function mentions, whether or not its caller had them."""
        self.only_stores_values = False
        """Whether its function is one with which a saved run writes or compares values."""
        self.copied_parts: dict[int, tuple[object, tuple[str, str], Any]] = {}
        """By `id`, the copies that such a function has of modules' parts, with their variables and paths."""
        self.own_keys: dict[int, str] = {}
        """See `keys.note_own`."""
        self.lock = threading.RLock()
        self._own_functions: list[FunctionType] = []
        self._own: dict[Variable, State] = {}
        self._users = Counter[str]()
        """How many living functions mention each global that a value has brought."""
        self._is_entered = False
        """Unlike `current`, it stays true while the task builds a per-worker object."""
        self._start_task()

    @classmethod
    def of(
        cls,
        functions: list[FunctionType],
        own_classes: Iterable[type],
        briefing: Briefing,
        is_for_a_pool: bool = False,
    ) -> "Script":
        """`functions` and `own_classes` have just been loaded, and no code has run yet."""
        namespaces = [it.__globals__ for it in functions if MARK in it.__globals__]
        script = cls(namespaces[-1] if namespaces else {"__name__": "__main__"}, briefing, is_for_a_pool)
        for function in functions:
            quoted.note(function)
        script._own_functions = [it for it in functions if it.__globals__ is script.namespace]
        script.names.update(*(cloudpickle._extract_code_globals(it.__code__) for it in script._own_functions))
        own: list[Variable] = [*script.names, *own_classes]
        for variable in own:
            digest = None if is_for_a_pool else script.digest_of(variable)
            value, author = script.value_of(variable), briefing.authors.get(name_of(variable))
            script._own[variable] = State(value, digest, briefing.time, author, is_own=True)
        return script

    def own_definitions(self) -> list[Any]:
        """The functions and classes that came with the task's function."""
        return [*self._own_functions, *(it for it in self._own if not isinstance(it, str))]

    def adopt_from(self, outer: "Script") -> None:
        """For a call that was pickled apart from the variables that its pool has sent for stored values."""
        for variable, state in outer._own.items():
            if variable not in self._own:
                self._own[variable] = state
                if isinstance(variable, str) and state.value is not ABSENT:
                    self.namespace[variable] = state.value

    def _start_task(self) -> None:
        self._globals: dict[str, State] = {}
        self._classes: MutableMapping[type, State] = {}
        self.is_loading_arguments = True
        self.functions = weakref.WeakSet[FunctionType]()
        """Those that the running task's values have brought."""
        self.ancestors = set(self.briefing.ancestors)
        self.stored = set[str]()
        """The names of the variables that are mentioned by code which the task has stored or read."""
        self.exported = set[str]()
        """Those that it had changed by then."""
        self.joined: dict[int, object] = {}
        """By `id`, the parts of variables that its values hold."""
        self.joined_variables = set[Variable]()
        self.reads = set[object]()
        self.must_not_change: dict[Variable, str] = {}
        """With the error for each, which has a place for its name."""
        self.others: dict[int, Script] = {}
        """By their ids, the scripts of other jobs whose code it has loaded."""
        self.cache: dict[object, Any] = {}
        self.kept_for_good: set[Variable] | None = None
        """In an actor, what stays although no function that mentions it is left, since it has no handles."""

    def enter(self, time: int) -> None:
        global current, script_id
        assert classes.running is not None
        current, script_id, self._is_entered = self, self.briefing.script_id, True
        if time > self.briefing.time:
            self.briefing = self.briefing._replace(time=time)
            for state in self._own.values():
                state.time = time
        classes.running.time = self.briefing.time

    def leave(self) -> None:
        global current
        current, self._is_entered = None, False
        for name, state in self._globals.items():  # The undoing of the task's changes may have removed it.
            self.namespace.setdefault(name, state.value)
        if (
            self.functions
            or self._classes
            or self._globals
            or self.stored
            or self.joined
            or self.others
            or self.cache
            or self.must_not_change
        ):
            self._start_task()
        self.is_loading_arguments = True
        if self._users:
            self._drop_unused()

    def has_brought_globals(self) -> bool:
        """Whether an earlier task's values have left any, which `leave` must look at each time."""
        return bool(self._users)

    def become_an_actor(self) -> None:
        """What the constructor's arguments have brought is the actor's own, like the globals of its class."""
        for variable, state in self.brought_by_values().items():
            self._own[variable], state.is_own = state, True
        self._globals, self._classes, self.kept_for_good = {}, weakref.WeakKeyDictionary(), set()

    # The variables

    def state_of(self, variable: Variable) -> State | None:
        """`None` if the task has no value of its own for it."""
        if (state := self._own.get(variable)) is not None:
            return state
        if not isinstance(variable, str):
            return self._classes.get(variable)
        if (state := self._globals.get(variable)) is None and self._is_unlisted(variable):
            digest = None if self.is_for_a_pool else variables.digest_of(ABSENT)
            return State(self.namespace[variable], digest, self.briefing.time, None, is_own=True)
        return state

    def _is_unlisted(self, name: str) -> bool:
        """The task has defined it, or a pool has sent it."""
        return name in self.namespace and name not in self._users

    def set_state(self, variable: Variable, state: State) -> None:
        if variable in self._own:
            self._own[variable], state.is_own = state, True
        elif isinstance(variable, str):
            self._globals[variable] = state
        else:
            self._classes[variable] = state

    def brought_by_values(self) -> dict[Variable, State]:
        return dict([*self._globals.items(), *self._classes.items()])

    def states(self) -> dict[Variable, State]:
        return self._own | self.brought_by_values()

    def value_of(self, variable: Variable) -> object:
        """`None` for a class, which a state must not keep alive."""
        return self.namespace.get(variable, ABSENT) if isinstance(variable, str) else None

    def digest_of(self, variable: Variable) -> object:
        if not isinstance(variable, str):
            return variables.digests_of_attributes(variable, vars(variable).copy())
        return (
            None if variables.is_exempt(name_of(variable)) else variables.digest_of(self.value_of(variable))
        )

    def differences_in(self, variable: Variable) -> list[str]:
        """The names of the global, or of the class's attributes, that are no longer as they arrived."""
        state = self.state_of(variable)
        if state is None or state.digest is None or variables.is_exempt(name_of(variable)):
            return []
        if isinstance(variable, str):
            return differences(variable, state.digest, state.present_digest(self.namespace, variable))
        return differences(variable, state.digest, self.digest_of(variable))

    def changes_in(self, variable: Variable) -> list[str]:
        """The same, but for the memos that the task has only filled. To edit an entry is a change."""
        if not (changed := self.differences_in(variable)) or self.kept_for_good is not None:
            return changed
        filled = self.memos_among(changed, variable)
        if filled and (
            variable in self._own or all(issubclass(type(it.read()), MemoTable) for it in filled.values())
        ):
            caches = filled.keys() - cached_results.changes_of_the_task()
        else:  # Nothing has seen these fills.
            caches = {name for name, it in filled.items() if has_only_constants(it)}
        return [it for it in changed if it not in caches]

    def memos_among(self, names: list[str], variable: Variable) -> dict[str, memos.Memo]:
        """Those of these names that are memos. They belong to this variable."""
        functions = [*self._own_functions, *self.functions]
        roots = functions if isinstance(variable, str) else [variable]
        found = memos.memos_in(((name_of(variable), it) for it in roots), "__main__".__eq__)
        found = [
            it for it in found if it.name in names and (it.holder is self.namespace or it.holder is variable)
        ]
        return {it.name: it for it in found if not memos.is_mentioned_elsewhere(it, functions)}

    def authors_of(
        self, mentioned: Iterable[Variable], storable: Container[Variable] | None = None
    ) -> dict[str, int]:
        """The task is pickling code that mentions these. Returns who has changed each, if any task has.

        With `storable`, the code that mentions any other cannot end up in a stored value.
        """
        assert classes.running is not None
        found: dict[str, int] = {}
        for variable in mentioned:
            if storable is not None and variable not in storable:
                continue
            self.stored.add(name := name_of(variable))
            if changed := self.changes_in(variable):
                found |= dict.fromkeys([name, *changed], classes.running.lineage)
                self.exported.add(name)
                self.ancestors.add(classes.running.lineage)
            elif (state := self.state_of(variable)) is not None and state.author is not None:
                found[name] = state.author
        return found

    def assigns(self, name: str) -> bool:
        """Whether the running task has any code that assigns this global."""
        return any(name in globals_assigned_by(it.__code__) for it in (*self._own_functions, *self.functions))

    def confirm(self) -> None:
        """Raises if the task's result must not count."""
        for variable, text in self.must_not_change.items():
            for name in self.changes_in(variable):
                self.refuse(text.format(name), name)

    def sendable(self, values: Namespace) -> Namespace:
        """Once the task has made a `local` variable a connection, it sends all such as they came."""
        if not declarations.in_force.local:
            return values
        own = {
            name: state.value
            for name, state in self.states().items()
            if isinstance(name, str)
            and state.value is not self.value_of(name)
            and variables.is_exempt(name_of(name))
        }
        if own.keys().isdisjoint(values) or not any(failure_to_pickle(self.namespace.get(it)) for it in own):
            return values
        return {name: sent for name, it in values.items() if (sent := own.get(name, it)) is not ABSENT}

    def refuse(self, text: str, name: str) -> NoReturn:
        text = f'{text} If each process may have its own, as with a cache, add tenure.local("{name}").'
        if (call := actor_call.get()) is not None:
            call.refusal = text, name
        if self.kept_for_good is not None or self.is_for_a_pool:  # Its worker must go on.
            raise StateError._about(text, name)
        refusal.report_here()  # It does not depend on what this worker has run before.
        refusal.refuse(text, [name])

    def of_job(self, other_id: int) -> "Script":
        if other_id == self.briefing.script_id:
            return self
        with self.lock:
            if other_id not in self.others:
                other = self.others[other_id] = Script({"__name__": "__main__"}, Briefing(other_id))
                if self.kept_for_good is not None:
                    other.become_an_actor()
            return self.others[other_id]

    # The lives of the globals that values have brought

    def add_user(self, user: object, names: Iterable[str]) -> None:
        """Those globals stay for as long as the user does, since a cache may keep it for a later task."""
        if others := [it for it in names if it not in self._own and not self._is_unlisted(it)]:
            self._users.update(others)
            weakref.finalize(user, Script._release, weakref.ref(self), others).atexit = False

    @staticmethod
    def _release(reference: "weakref.ref[Script]", names: list[str]) -> None:
        if (script := reference()) is not None:
            script._users.subtract(names)
            # A running task may still have a copy of the function, or a closure from it. Its undo would also
            # put a dropped global back, which later tasks would then take for one that they had defined.
            is_idle = not (script._globals or script._is_entered or script is current)
            if script.kept_for_good is not None or is_idle:
                script._drop_unused()

    def _drop_unused(self) -> None:
        """Their handles and views must be let go."""
        if self.lock.acquire(blocking=False):  # The collector calls this, so it must not wait.
            try:
                for name in [name for name, count in list(self._users.items()) if count <= 0]:
                    if name not in (self.kept_for_good or ()) and name not in self._own:
                        self.forget(name)
            finally:
                self.lock.release()

    def forget(self, name: str) -> None:
        """A value has brought this global, and the task is not to have it any longer."""
        if self._users.pop(name, None) is not None:
            self._globals.pop(name, None)
            self.namespace.pop(name, None)

    def keep_for(self, user: object, wanted: Iterable[Variable]) -> dict[Variable, State]:
        """Those that values have brought, for `put_back`."""
        states = self.brought_by_values()
        kept = {it: states[it] for it in wanted if it in states and self.value_of(it) is not ABSENT}
        self.add_user(user, [it for it in kept if isinstance(it, str)])
        return {it: State(self.value_of(it), s.digest, s.time, s.author, False) for it, s in kept.items()}

    def put_back(self, kept: dict[Variable, State]) -> None:
        """What the running task has brought itself stays. The caller sees to the attributes of classes."""
        for variable, state in kept.items():
            if variable not in self._own and variable not in self._globals and variable not in self._classes:
                if self is current:  # An object may have the globals of another task's function.
                    self.set_state(variable, state)
                if isinstance(variable, str):
                    self.namespace[variable] = state.value

    def replace_own(self, values: Mapping[str, object]) -> None:
        """As if the function had been loaded with these equal objects."""
        for name, value in values.items():
            self.namespace[name] = self._own[name].value = value


def has_only_constants(memo: memos.Memo) -> bool:
    """If so, none of its entries can have been edited."""
    table = memo.read()
    entries = table.values() if memo.shape.kind == "keyed" and isinstance(table, dict) else [table]
    return not reach.mutable_among(reach.objects_in(entries))


def differences(variable: Variable, one: Any, other: Any) -> list[str]:
    """The names of the global, or of the class's attributes, for which two digests differ."""
    if one == other:
        return []
    if isinstance(variable, str):
        return [name_of(variable)]
    keys = sorted(it for it in one.keys() | other.keys() if one.get(it, ABSENT) != other.get(it, ABSENT))
    return [name for key in keys if not variables.is_exempt(name := f"{name_of(variable)}.{key}")]


NEVER_CURRENT = math.inf
"""The `since` of a change after which no stored copy will do."""

current: Script | None = None
"""That of the running task."""

script_id = int.from_bytes(os.urandom(8))
"""Stands for this driver's script, or for that of the job that this worker serves."""

note_arrival: Callable[[list[Variable]], object] = len
"""It is told what a value has brought to a task that has started. `_functions.loaded` sets it."""

loading: Briefing | None = None
"""That of the function that is being loaded."""


def receive_briefing(*fields: Any) -> None:
    """The first step in the pickle of a task's function."""
    global loading
    loading = Briefing(*fields)


def receive_changes(changes: Mapping[str, Change]) -> None:
    """A step in the pickle of the arguments of an actor's call."""
    if (call := actor_call.get()) is not None:
        call.changes = changes


def callers_namespace() -> Namespace:
    """The script's own, and not a copy that came with a result."""
    return script_globals() if current is None else current.namespace
