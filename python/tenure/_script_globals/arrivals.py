"""One load of a value that has the script's code. **That code is bound to the task's own namespace.**

The value has copies of the variables that its code mentions. The task takes a copy only if it lacks that
variable, or if the copy is more recent than one that another value has brought. The load raises `StateError`
if neither value would be right for all the code that uses it. `_takes` is that rule, for tasks, actors and
pools alike. A driver has no such namespace, so there a value's functions keep their copies.
"""

import functools
from collections.abc import Mapping
from types import CodeType, FunctionType
from typing import Any, NoReturn, cast

from cloudpickle import cloudpickle

from tenure._inspection import declarations, reach
from tenure._inspection.modules import ABSENT
from tenure._native import clear_cache
from tenure._script_globals import scripts, shared_parts, variables
from tenure._script_globals.namespaces import Namespace
from tenure._script_globals.scripts import Change, Script, State, differences
from tenure._script_globals.shared_parts import Place, Tie
from tenure._script_globals.variables import Variable, name_of
from tenure._values import classes, shared_generators

_KEEP_IT = "Keep the value in the object, or pass it as an argument."
_PUT_AGAIN = "Pass the value itself as the argument, or put it after the last change."
_READ_TWICE = (
    "This task has read one value twice, and has changed {}. Both reads hold parts of that variable, so the "
    "change reaches both. Read the value once, and change a copy.deepcopy() of it."
)
_EXCUSED = (
    "This task has changed {}, and has read a value whose constructor ran with another version of it. Keep "
    "counts and lists of instances out of the script's variables."
)
_OVERLAPS = (
    "This task has changed {}, and has read a value with an array that overlaps it. That array is a copy "
    "here, and would miss the change. Make the view inside the task."
)
_ALL_LOADED = 2
"""The `loaded_stages` of an actor's call whose method has started."""

Whereabouts = tuple[int, Mapping[str, int], list[tuple[tuple[Any, Any], Tie]], bool]
"""The pickle's time, the authors of changes, a part's places, and whether the value has it."""

Summary = tuple[int, Mapping[str, int], Mapping[str, int], list[str], object]
"""The pickle's time. The tasks that had changed its variables. How often the driver had cleared its cached
functions. The classes of which it has instances, and no code that names them. A stamp, if it holds parts."""


class Arrival:
    """The pickle makes one, calls `join` and `note_class` on the way, and `finish` at its end."""

    def __init__(self, script: Script | None) -> None:
        self.script = script
        self._time = 0
        """That of the pickle."""
        self._copies: dict[Variable, Any] = {}
        """The value of each global, and the `classes.Sent` of each class."""
        self._functions: list[FunctionType] = []
        self._joined: dict[Variable, bool] = {}
        """For each variable that the value holds parts of, whether it was given the task's own."""
        self._parted: dict[Variable, object] = {}
        """The copies that it has kept because it seemed to bring a newer value of their variable."""
        self._is_unchanged: dict[Variable, bool] = {}
        self._constructed: list[str] = []
        self._call = call = scripts.actor_call.get()
        is_starting = scripts.current is not None and scripts.current.is_loading_arguments
        self._is_argument = is_starting if call is None else call.loaded_stages == 0
        """Whether the caller has pickled it for this very call."""
        self._is_of_a_new_call = call is not None and call.loaded_stages < _ALL_LOADED

    # The steps of the load

    def note_function(self, function: FunctionType, copies: Namespace) -> None:
        """The load itself may run the function, as when it hashes a key, so it needs its globals at once."""
        script = self.script
        assert script is not None
        self._functions.append(function)
        self._copies.update(copies.items())
        script.functions.add(function)
        with script.lock:
            script.add_user(function, copies)
            script.namespace.update({name: it for name, it in copies.items() if not script.state_of(name)})

    def note_class(self, cls: type, sent: classes.Sent) -> bool:
        """Returns whether the class is to have these attributes at once."""
        if self.script is None:
            return not classes.is_settled(cls)
        self._copies[cls] = sent
        return self.script.state_of(cls) is None

    def join(self, copy: object, whereabouts: Whereabouts) -> object:
        """Returns what the value is to hold in place of this copy of a part of some variables."""
        if (script := self.script) is None:
            return copy
        time, authors, sent, is_held = whereabouts
        self._set_time(time)
        places = [(Place(*place), tie) for place, tie in sent if place[0] is not None]
        states = [script.state_of(place.variable) for place, _ in places]
        has_all = len(places) == len(sent) and None not in states
        if not is_held and has_all and len({it.is_own for it in states if it}) == 1:
            return copy  # The task keeps all those variables, or replaces them all.
        found = [
            (place.variable, tie, self._own_part(script, copy, place, tie, authors, is_held))
            for place, tie in places
        ]
        part = next((own for *_, own in found if own is not ABSENT), copy)
        script.joined[id(part)] = part
        script.joined_variables.update(place.variable for place, _ in places)
        for variable, tie, own in found:
            has_copy = own is ABSENT and variable in self._copies and not script.state_of(variable)
            if tie != "constructor" and (
                part is not copy if has_copy else own is not ABSENT and own is not part
            ):
                self._refuse_part(copy, variable, "It has come apart from another variable with that object")
            if tie != "closure" or own is not ABSENT:
                self._joined[variable] = self._joined.get(variable, True) and own is not ABSENT
        return part

    def finish(self, summary: Summary) -> None:
        """All the copies are whole."""
        time, authors, clearings, self._constructed, stamp = summary
        self._set_time(time)
        if (script := self.script) is None:
            return
        assert classes.running is not None
        with script.lock:
            taken = [it for it in self._copies if self._takes(script, it, authors)]
            if replaced := [it for it in taken if script.state_of(it)]:
                taken = self._taken_together(script, taken)
            if self._joined:
                self._check_joins(script, taken, stamp)
            for variable in taken:
                self._adopt(script, variable, authors.get(name_of(variable)))
            self._clear_caches(script, clearings, bool(replaced))
            if self._is_argument:
                script.ancestors.update(authors.values())
            script.stored.update(map(name_of, self._copies))
            if script.kept_for_good is not None:
                self._note_in_actor(script, taken)
        if script is scripts.current:
            classes.running.time = max(classes.running.time, self._time)
            if taken and classes.has_started():
                scripts.note_arrival(taken)
        self._copies, self._functions = {}, []  # A traceback may keep this object.

    def _set_time(self, time: int) -> None:
        """The items of a batch are stored with no time, and are arguments all the same."""
        self._time, self._is_argument = time, self._is_argument or time == 0

    # The rule

    def _takes(self, script: Script, variable: Variable, authors: Mapping[str, int]) -> bool:
        """Whether the task is to have this value's copy of the variable."""
        state, name = script.state_of(variable), name_of(variable)
        if variables.is_exempt(name):
            return state is None or self._is_newer_input(script, state)
        if (change := self._change_since(script, name)) is not None:
            if state is None or change.has_stored_object or (self._call and state.time < change.since):
                self._refuse_outdated(script, variable, change)
            return state is None
        if self._is_foreign(script, name, authors):
            self._refuse_change_by_producer(script, variable, state, authors)
        if state is None:
            return True
        if name in authors and not self._is_argument:
            return False
        if not self._is_later(state):
            return isinstance(variable, type) and self._is_newer_input(script, state)
        return self._takes_later(script, variable, state)

    def _is_later(self, state: State) -> bool:
        """Whether the value may stem from a later state of the caller than the task's own variable does."""
        return self._is_of_a_new_call or (self._time > state.time and classes.has_started())

    def _is_newer_input(self, script: Script, state: State) -> bool:
        """A task's inputs differ only in what is `local`. The newest counts, unless a part is held."""
        may_differ = bool(declarations.in_force.local) and not classes.has_started() and not state.is_own
        return may_differ and self._time > state.time and not script.joined

    def _is_foreign(self, script: Script, name: str, authors: Mapping[str, int]) -> bool:
        """Whether it has a change by a task that is neither this one nor one of its callers."""
        return name in authors and not self._is_argument and authors[name] not in script.ancestors

    def _takes_later(self, script: Script, variable: Variable, state: State) -> bool:
        """The value was pickled after the call that gave the task its own."""
        as_sent = script.digest_of(variable) if state.digest is None else state.digest
        by_sender = differences(variable, as_sent, self._digest_of(variable))
        is_actor = self._call is not None
        # Setting a variable back leaves no trace, so an actor cannot tell that its caller has not.
        by_reader = script.changes_in(variable) if by_sender or is_actor else []
        if is_actor and self._is_a_plain_memo(script, variable, by_sender + by_reader):
            return True
        reader = "actor" if is_actor else "task"
        for name in self._in_use(variable, by_reader):
            self._refuse(
                f"This {reader} has changed {name}, and has now been given code that mentions its sender's. "
                f"It has only one such variable. {_KEEP_IT}",
                name,
            )
        is_shared = any(it.is_running and it is not self._call for it in state.calls)
        for name in self._in_use(variable, by_sender) if state.is_own or is_shared else ():
            user = "a call that it is still running" if is_shared else "its own code"
            self._refuse(
                f"This {reader} has been given code whose sender has another {name} than {user} has. It has "
                f"only one such variable. {_KEEP_IT}",
                name,
            )
        if not by_sender:
            state.time = max(state.time, self._time)
        return bool(by_sender) and not (by_reader or state.is_own or is_shared)

    def _is_a_plain_memo(self, script: Script, variable: Variable, differing: list[str]) -> bool:
        """If its entries cannot have been edited, an actor loses only time by taking its sender's."""
        if not differing or not isinstance(variable, str):
            return False
        memo = script.memos_among(differing, variable).get(differing[0])
        if memo is None or memo.shape.kind != "keyed":
            return False
        is_idle = not scripts.running_calls - {self._call}  # Another may be between its test and its read.
        return is_idle and scripts.has_only_constants(memo)

    def _taken_together(self, script: Script, taken: list[Variable]) -> list[Variable]:
        """A variable is being replaced. Those that came with it may share its objects, so they follow."""

        def may_follow(variable: Variable) -> bool:
            state = script.state_of(variable)
            if state is None or state.is_own or self._joined.get(variable):
                return False
            is_free = not any(it.is_running and it is not self._call for it in state.calls)
            is_ours = not variables.is_exempt(name_of(variable)) and not script.changes_in(variable)
            return is_free and is_ours and not differences(variable, state.digest, self._digest_of(variable))

        return [it for it in self._copies if it in taken or may_follow(it)]

    def _change_since(self, script: Script, name: str) -> Change | None:
        """The caller's change to the variable, if this value was pickled before that."""
        change = (script.briefing if self._call is None else self._call).changes.get(name)
        is_outdated = change is not None and self._time < change.since and not self._is_argument
        return change if is_outdated and script is scripts.current else None

    def _in_use(self, variable: Variable, names: list[str]) -> list[str]:
        """Leaves out what only the value's constructors use, such as a count of instances."""
        if not names:
            return names
        if not isinstance(variable, str):
            is_constructed = variable.__qualname__ in self._constructed
            counts = variables.assigned_by_constructors(self._copies[variable].body) if is_constructed else ()
            return [it for it in names if it.rpartition(".")[2] not in counts]
        finished = {f"{cls}.{it}" for cls in self._constructed for it in variables.CONSTRUCTORS}
        constructors = [it for it in self._functions if it.__qualname__ in finished]
        of_constructors = self._reached_from(constructors)
        others = self._reached_from([it for it in self._functions if it not in of_constructors])
        return (
            names if any(variable in cloudpickle._extract_code_globals(it.__code__) for it in others) else []
        )

    def _reached_from(self, functions: list[FunctionType]) -> set[FunctionType]:
        """With the value's functions that they call or keep. A class leads to none."""
        found, waiting = set[FunctionType](), list[object](functions)
        while new := set(reach.functions_among(reach.with_closures(waiting))) - found:
            found |= new
            names = (it for function in new for it in cloudpickle._extract_code_globals(function.__code__))
            waiting = [
                it.__wrapped__ if type(it) is reach.Cached else it for it in map(self._copies.get, names)
            ]
        return found

    def _digest_of(self, variable: Variable) -> object:
        if isinstance(variable, str):
            return variables.digest_of(self._copies[variable])
        return variables.digests_of_attributes(variable, self._copies[variable].body)

    def _adopt(self, script: Script, variable: Variable, author: int | None) -> None:
        if isinstance(variable, str):
            script.namespace[variable] = self._copies[variable]
        else:
            self._copies[variable].apply()
        contents = shared_parts.contents_of(variable, script.namespace)
        if not reach.ATOMS.issuperset(map(type, contents)):
            shared_generators.note_variable(contents)
        digest = script.digest_of(variable)
        script.set_state(variable, State(script.value_of(variable), digest, self._time, author, is_own=False))

    def _clear_caches(self, script: Script, clearings: Mapping[str, int], has_replaced: bool) -> None:
        """A cached result may stem from a replaced variable, or the driver may have cleared it."""
        for name in list(script.brought_by_values()) if has_replaced else ():
            if isinstance(name, str) and type(cached := script.namespace.get(name)) is reach.Cached:
                clear_cache(cached)
        for name, count in clearings.items():
            if (state := script.state_of(name)) is not None and count > state.clearings:
                if type(cached := script.namespace.get(name)) is reach.Cached:
                    clear_cache(cached)
                state.clearings = count

    def _note_in_actor(self, script: Script, taken: list[Variable]) -> None:
        assert script.kept_for_good is not None
        for variable in self._copies if self._call is not None else ():
            if (state := script.state_of(variable)) is not None and not state.is_own:
                state.calls = [*(it for it in state.calls if it.is_running), self._call]  # type: ignore[list-item]
        if taken:
            contents = (it for each in taken for it in shared_parts.contents_of(each, script.namespace))
            kinds = set(map(type, shared_parts.objects_of(contents).values()))
            has_handles = any(reach.package_of(it) == "tenure" and not reach.is_remote(it) for it in kinds)
            lasting = (it for it in taken if isinstance(it, str) or classes.is_the_scripts(it))
            script.kept_for_good.difference_update(taken)
            script.kept_for_good.update(() if has_handles else lasting)

    # The parts of variables that the value holds

    def _own_part(
        self, script: Script, copy: object, place: Place, tie: Tie, authors: Mapping[str, int], is_held: bool
    ) -> object:
        """`ABSENT` if the value is to keep its copy."""
        (variable, path), name = place, name_of(place.variable)
        if (state := script.state_of(variable)) is None:
            return ABSENT
        is_exempt, is_outdated = variables.is_exempt(name), self._change_since(script, name) is not None
        root = (
            variable
            if isinstance(variable, type)
            else script.value_of(variable)
            if is_exempt
            else state.value
        )
        part = ABSENT if path is None else shared_parts.follow(root, path)
        part = part if type(part) is type(copy) else ABSENT
        if is_exempt:  # No call says whether it has changed since a value was stored.
            return part if self._is_argument else ABSENT
        if part is ABSENT and shared_parts.is_a_view(path) and not is_outdated:
            # No view of the task's array has all of it, so the two agree only while neither is written to.
            script.must_not_change[variable], cast(Any, copy).flags.writeable = _OVERLAPS, False
            return ABSENT
        if is_outdated or self._is_foreign(script, name, authors):
            if tie == "closure" and not _are_equal(part, copy):
                return ABSENT
            return self._part_from(script, copy, variable, tie, "That has changed since the value was stored")
        if part is not ABSENT and self._has_same_history(script, variable, state, authors):
            return part
        is_newer = variable in self._copies and self._digest_of(variable) != state.digest
        may_replace = tie == "method" and not state.is_own and self._is_later(state)
        if _are_equal(part, copy) and not (is_newer and may_replace):
            return part
        if part is not ABSENT and not path and not self._is_later(state):  # Only a task has changed it.
            return part
        if may_replace:
            self._parted[variable] = copy
            return ABSENT
        if tie == "closure" and is_held and path is not None and not script.changes_in(variable):
            return ABSENT
        return self._part_from(script, copy, variable, tie, "The reader has no such part, or has changed it")

    def _has_same_history(
        self, script: Script, variable: Variable, state: State, authors: Mapping[str, int]
    ) -> bool:
        """If so, a path leads to the very object that it led to in the sender."""
        if self._is_argument and self._call is None:
            return True
        if variable not in self._is_unchanged:
            has_author = state.author is not None or name_of(variable) in authors
            self._is_unchanged[variable] = not (
                has_author
                or (classes.has_started() and (self._is_later(state) or script.changes_in(variable)))
            )
        return self._is_unchanged[variable]

    def _part_from(self, script: Script, copy: object, variable: Variable, tie: Tie, why: str) -> object:
        """The value cannot have the task's own object. That matters if any code uses both."""
        if tie == "constructor":
            self._excuse(variable)
        else:
            self._refuse_part(copy, variable, why)
        return ABSENT

    def _check_joins(self, script: Script, taken: list[Variable], stamp: object) -> None:
        for variable in self._parted.keys() - taken:
            self._refuse_part(self._parted[variable], variable, "The reader's own has other contents")
        if stamp in script.reads and classes.has_started() and self._call is None:
            twice = (it for it, is_joined in self._joined.items() if is_joined)
            script.must_not_change |= dict.fromkeys(twice, _READ_TWICE)
        if self._call is None:
            script.reads.add(stamp)

    def _refuse_part(self, copy: object, variable: Variable, why: str) -> None:
        """An equal copy will do for an object that cannot change."""
        if reach.mutable_among(reach.objects_in([copy])):
            name = name_of(variable)
            self._refuse(
                f"A value holds a {type(copy).__name__} that is also a part of {name}. {why}. {_PUT_AGAIN}",
                name,
            )

    # The other refusals

    def _refuse_outdated(self, script: Script, variable: Variable, change: Change) -> None:
        if not variables.is_exempt(change.culprit):
            self._excuse(variable)
            for name in self._in_use(variable, [change.culprit]):
                self._refuse(
                    f"This call has read a stored value whose code mentions {name}. That has changed since "
                    f"the value was stored. {change.obstacle or 'The call does not bring it'}. {_PUT_AGAIN}",
                    name,
                )

    def _refuse_change_by_producer(
        self, script: Script, variable: Variable, state: State | None, authors: Mapping[str, int]
    ) -> None:
        prefix = f"{name_of(variable)}."
        changed = [it for it in authors if it.startswith(prefix)] or [name_of(variable)]
        if state is not None:
            changed = differences(variable, script.digest_of(variable), self._digest_of(variable))
        if changed := [it for it in changed if not variables.is_exempt(it)]:
            self._excuse(variable)
        for name in self._in_use(variable, changed):
            self._refuse(
                f"This value's code mentions {name}, which the task that made the value had changed. Such a "
                f"change ends with its task, so the code would miss it here. {_KEEP_IT}",
                name,
            )

    def _excuse(self, variable: Variable) -> None:
        """What only constructors use may differ, unless the task goes on counting from it."""
        assert self.script is not None
        if self._call is None:
            self.script.must_not_change[variable] = _EXCUSED

    def _refuse(self, text: str, name: str) -> NoReturn:
        assert self.script is not None
        self.script.refuse(text, name)


def _are_equal(one: object, other: object) -> bool:
    return one is not ABSENT and variables.digest_of(one) == variables.digest_of(other)


# What the pickles call


_globals_of = functools.lru_cache(maxsize=1024)(cloudpickle._extract_code_globals)
"""Cloudpickle forgets a code object's names when that is freed, and each load makes a new, equal one."""


def arrive(script_id: int) -> Arrival:
    return Arrival(scripts.current and scripts.current.of_job(script_id))


def make_function(arrival: Arrival, code: CodeType, copy: Namespace, *rest: Any) -> Any:
    """`copy` is the dict that the pickle gives to each of its functions."""
    if (script := arrival.script) is None:
        return classes.function_of_a_result(code, copy, *rest)
    classes.note_loaded(_globals_of(code))
    script.namespace.update({name: it for name, it in copy.items() if name not in script.namespace})
    return cloudpickle._make_function(code, script.namespace, *rest)


def set_state(function: FunctionType, state: tuple[Arrival, Any]) -> None:
    arrival, (attributes, slots) = state
    if (task := classes.running) is not None:
        task.functions.setdefault(slots["__qualname__"], function)
    if arrival.script is not None:
        arrival.note_function(function, slots["__globals__"])
        slots["__globals__"] = {}
    cloudpickle._function_setstate(function, (attributes, slots))
