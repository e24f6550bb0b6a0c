"""What a name was computed from: its arguments, its function's variables, and the state that calls carry.

`comparison` says what follows if a later launch has others.
"""

import json
import os
import threading
import time
from collections.abc import Collection, Mapping
from types import FunctionType
from typing import Any, NamedTuple

from tenure import _state
from tenure._inspection import declarations, modules
from tenure._inspection.reach import module_name_of
from tenure._native import ObjectRef, checksum
from tenure._resume.digests import (
    Digest,
    Digester,
    Digests,
    Marked,
    OnlyInWorkers,
    combine,
    global_generators,
    joined,
)
from tenure._resume.generators import digests_of
from tenure._resume.handles import behind_all
from tenure._resume.live_digests import LiveDigester, Marker
from tenure._resume.readings import LiveReadings, Reading, Readings
from tenure._resume.variables import Variables
from tenure._script_globals import puts
from tenure._state import surroundings
from tenure._state.surroundings import library_values

STATE = "="
"""Starts the digest of a set-up, a sent value or a setting."""
ARGUMENT, GENERATOR, CODE, HANDLES = "argument ", "state of ", ".<code>", "handles in "
"""The names of inputs that are no variables, or how those start or end."""
DRAWS = "draws from "
"""Starts the input that stands for a local variable which cannot be read."""
BEHIND, BEHIND_TASKS = "behind its handles: ", "behind its tasks' handles: "
"""These start the variables that the code in a handle's value may mention, before the call and in a stage.

A task has them as they are at its call. Only a loaded value shows which code it has, so the first launch has
more of them, and only those that both launches have are compared.
"""

ARGUMENTS, FUNCTION = "the arguments", "function"

_MOST_OWN = 4
"""With more variables that differ from the common ones, a name starts a new set of those."""
_LET_GO_S = 1.0


class Inputs(NamedTuple):
    key: str
    common: Digests
    """Many names share these, and the index has them once, under the key."""
    own: Digests
    pending: Mapping[str, ObjectRef[Digest]]
    """More of its own digests, which tasks are making."""

    def with_mark(self, name: str, marked: Marked | None) -> "Inputs":
        if marked is None:
            return self
        if isinstance(marked.mark, Digest):
            return self._replace(own=self.own | {name: marked.mark})
        return self._replace(pending={**self.pending, name: marked.mark})


NO_INPUTS = Inputs("", {}, {}, {})


class Reach(NamedTuple):
    """What a call can reach, just before it is made."""

    inputs: Inputs
    generators: dict[str, Any]
    sources: list[frozenset[str]]
    """The checkpoints whose handles are among the inputs."""
    variables: Variables
    readings: dict[str, Reading]
    """Those of the variables, the arguments and the function."""
    settings: Digests
    basic: set[str]
    """The inputs that have only numbers, strings, dates and built-in containers."""
    arguments: dict[str, object]
    """By the names that they have as inputs."""

    @property
    def functions(self) -> list[FunctionType]:
        return self.variables.functions


class State(NamedTuple):
    digests: Digests
    marks: dict[str, Marked]


class _Context(NamedTuple):
    """All of a call's inputs but its arguments. The next call can use it if nothing has changed."""

    function: object
    of_function: Reading
    definitions: list[Any]
    state: State
    variables: Variables
    generators: dict[str, Any]
    compared_generators: dict[str, Any]
    inputs: Inputs


class InputReader:
    def __init__(self, root: str, mark: Marker, has_format_1: bool) -> None:
        self._root, self._mark, self._lock = root, mark, threading.RLock()
        self._readings = LiveReadings(root, mark, not has_format_1)
        self._last: _Context | None = None
        self._common: dict[frozenset[str], Inputs] = {}
        self._state: tuple[object, object, State] | None = None
        self._set_ups, self._set_ups_read = State({}, {}), 0
        self._sent: dict[tuple[str, str], tuple[object, State]] = {}
        self._unsent: dict[str, tuple[object, Digest]] = {}
        self._late_modules: tuple[str, ...] = ()
        """Those that calls have imported, each with a dot. They were first read after such a call."""
        self._behind: dict[frozenset[str | type], Variables] = {}
        self._let_go_at = 0.0

    def read(
        self, function: object, args: tuple[object, ...], kwargs: Mapping[str, object], has_marks: bool = True
    ) -> Reach:
        """Without marks, the inputs leave out what is behind handles, and no handle is used."""
        given = {f"{ARGUMENT}{key}": it for key, it in (*enumerate(args, 1), *kwargs.items())}
        digester = LiveDigester(self._root, reads_generators=True)
        own = {name: digester.digest(it) for name, it in given.items()}
        whole = Digest(" ".join(it.value for it in own.values()), "".join(it.code for it in own.values()))
        arguments = Reading((*args, *kwargs.values()), whole, digester, self._mark)
        with self._lock:
            context = self._context(function, digester.definitions)
        basic = {name for name, it in context.variables.readings.items() if it.is_basic}
        basic.update(
            own if arguments.is_basic else (), (it for it in context.state.digests if "os.environ." in it)
        )
        key, common, others, _ = context.inputs
        own |= others
        for name, state in digests_of(context.compared_generators).items():
            own[GENERATOR + name] = Digest(state, is_unstable=True)
        generators = context.generators | global_generators()
        generators |= {f"{ARGUMENT}{at}": it for at, it in enumerate(digester.generators)}
        marks = _marks_of(context, arguments) if has_marks else {}
        pending = {}
        for name, (mark, *_) in marks.items():
            if isinstance(mark, Digest):
                own[HANDLES + name] = mark
            else:
                pending[HANDLES + name] = mark
        behind = self.behind(behind_all(marks.values())) if marks else {}
        own |= {BEHIND + name: it for name, it in behind.items() if name not in context.variables.digests}
        sources = [it.sources for it in marks.values() if it.sources]
        return Reach(
            Inputs(key, common, own, pending),
            generators,
            sources,
            context.variables,
            context.variables.readings | {ARGUMENTS: arguments, FUNCTION: context.of_function},
            context.state.digests,
            basic,
            given,
        )

    def variables_of(self, definitions: list[Any]) -> Variables:
        with self._lock:
            return Variables(definitions, self._readings)

    def behind(self, mentioned: frozenset[str | type]) -> Digests:
        """Those of the script's globals and classes that are given, with all that they lead to."""
        if not mentioned:
            return {}
        if (variables := self._behind.get(mentioned)) is None or not variables.are_unchanged():
            mentioning = puts.function_that_mentions([it for it in mentioned if isinstance(it, str)])
            definitions = [mentioning, *sorted((it for it in mentioned if isinstance(it, type)), key=repr)]
            variables = self.variables_of([*map(OnlyInWorkers, definitions), *definitions])
            self._behind[mentioned] = variables
        values = {name: "" for name, (_, it) in variables.places.items() if it is modules.ABSENT}
        values |= {name: it.value for name, it in variables.of_script().items()}
        for own in (f"{module_name_of(it)}.{it.__qualname__}" for it in variables.classes):
            # It shows an attribute that only one launch has.
            values[own] = joined(sorted(it for it in variables.digests if it.rpartition(".")[0] == own))
        return {name: Digest(it, is_unstable=True) for name, it in values.items()}

    def state(self) -> State:
        with self._lock:
            return self._read_state()

    def is_current(self, reach: Reach) -> bool:
        with self._lock:
            return (
                reach.variables.are_unchanged()
                and not any(reach.readings[it].has_changed() for it in (ARGUMENTS, FUNCTION))
                and self._read_state().digests == reach.settings
            )

    def note_call(self, changed: Collection[str] = (), imported: Collection[str] = ()) -> None:
        """These depend on the calls that came before, so a difference in one is no reason to refuse."""
        with self._lock:
            self._readings.changing.update(changed)
            self._late_modules, self._last = self._late_modules + tuple(f"{it}." for it in imported), None

    def let_go(self) -> None:
        """Keeps nothing alive for long that the program has dropped, since that may have handles."""
        if time.monotonic() >= self._let_go_at:
            with self._lock:
                self._last, self._state, self._let_go_at = None, None, time.monotonic() + _LET_GO_S
                self._behind = {}
                self._readings.drop_unused()

    def _context(self, function: object, definitions: list[Any]) -> _Context:
        last, state = self._last, self._read_state()
        is_same_call = last and last.function == function and last.definitions == definitions
        is_same_call = last and is_same_call and not last.of_function.has_changed()
        if last and is_same_call and last.state is state and last.variables.are_unchanged():
            return last
        # A method's object is read like a variable, and so only once.
        of_function = self._readings.of(FUNCTION, getattr(function, "__self__", function))
        method = self._readings.of("method", getattr(function, "__func__", None))
        variables = Variables([*definitions, *of_function.definitions, *method.definitions], self._readings)
        generators = variables.generators | {
            f"function {at}": it for at, it in enumerate(of_function.generators)
        }
        unseen = [*global_generators().values(), *variables.local_generators]
        compared = {name: it for name, it in generators.items() if it not in unseen}
        called = of_function.digest._replace(value=of_function.digest.value + method.digest.value)
        digests = self._with_stability({FUNCTION: called} | variables.digests) | state.digests
        digests |= {module + CODE: it for module, it in variables.code().items()}
        digests |= {DRAWS + name: it for name, it in variables.unreadable.items()}
        inputs = self._divide(digests)
        self._last = _Context(
            function, of_function, definitions, state, variables, generators, compared, inputs
        )
        return self._last

    def _with_stability(self, digests: Digests) -> Digests:
        unstable = (
            it for it in digests if it in self._readings.changing or it.startswith(self._late_modules)
        )
        return digests | {it: digests[it]._replace(is_unstable=True) for it in unstable}

    def _divide(self, digests: Digests) -> Inputs:
        """A lambda in a loop has a variable that differs at each call. The others are not repeated for it."""
        if (known := self._common.get(names := frozenset(digests))) is not None:
            own = dict(digests.items() - known.common.items())
            if len(own) <= _MOST_OWN:
                return known._replace(own=own)
        self._common[names] = Inputs(
            checksum(json.dumps(digests, sort_keys=True).encode())[:16], digests, {}, {}
        )
        return self._common[names]

    def _read_state(self) -> State:
        """The set-ups, the sent values and the settings."""
        snapshot, around = _state.current(), surroundings.current()
        if self._state is None or self._state[0] is not snapshot or self._state[1] is not around:
            parts = self._of_set_ups(snapshot), *self._of_sent_values(snapshot)
            digests = {name: it for each in parts for name, it in each.digests.items()}
            digests |= self._of_surroundings(around)
            digests = {
                name: it._replace(value=STATE + it.value, order="")
                for name, it in digests.items()
                if not declarations.is_local(name)
            }
            marks = {name: it for each in parts for name, it in each.marks.items()}
            self._state = snapshot, around, State(digests, marks)
        return self._state[2]

    def _of_set_ups(self, snapshot: _state.Snapshot) -> State:
        for set_up in snapshot.set_ups[self._set_ups_read :]:
            name, readings = f"setup {self._set_ups_read + 1}, {set_up.name}", self._new_readings()
            call = readings.of(name, set_up.call.load())
            variables = Variables(call.definitions, readings)
            self._set_ups.digests[name] = combine(call.digest, variables.of_script())
            self._set_ups.marks.update({f"{name}, {key}": it for key, it in variables.marks.items()})
            self._set_ups.marks.update({} if call.marked is None else {name: call.marked})
            self._set_ups_read += 1
        return self._set_ups

    def _of_sent_values(self, snapshot: _state.Snapshot) -> list[State]:
        keys = {place: it[-1].key for place, it in snapshot.values.items() if it[-1].key is not None}
        for place, key in keys.items():
            if self._sent.get(place, (None,))[0] != key:
                it = self._new_readings().of(name := ".".join(place), modules.read(place))
                self._sent[place] = key, State({name: it.digest}, {name: it.marked} if it.marked else {})
        return [self._sent[place][1] for place in keys]

    def _new_readings(self) -> Readings:
        return Readings(self._root, self._mark)

    def _of_surroundings(self, around: surroundings.Surroundings) -> Digests:
        settings: dict[str, object] = {
            **{
                f"os.environ.{os.fsdecode(name)}": it and os.fsdecode(it)
                for name, it in around.now.variables.items()
            },
            **{
                f"{library}.{name}": it
                for library, each in around.now.options.items()
                for name, it in each.items()
            },
            **{f"QuantLib.{kind}": it for kind, it in (around.tables or {}).items() if it},
        }
        digests = {name: self._digest(it) for name, it in settings.items()}
        if (directory := around.now.portable(to_a_pool=False).place) is not None:
            path = directory if isinstance(directory, str) else directory[0]
            digests["the working directory"] = self._digest(path)._replace(is_unstable=True)
        # The runtime's own digests of these may change with a release. An object that is not sent, such as a
        # client, may change with each use, so it is read once.
        for place, it in around.values.items():
            name, value = ".".join(map(str, (place[0], *place[1]))), library_values._value_at(place)
            if not it.pickled and self._unsent.get(name, (modules.ABSENT,))[0] is not value:
                self._unsent[name] = value, Digester(self._root, reads_generators=False).digest(value)
            digests[name] = self._digest(value) if it.pickled else self._unsent[name][1]
        return {name: it for name, it in digests.items() if not name.startswith("os.environ.AWS_")}

    def _digest(self, value: object) -> Digest:
        return Digester(self._root).digest(value)


def _marks_of(context: _Context, arguments: Reading) -> dict[str, Marked]:
    own = {"the function": context.of_function.marked, ARGUMENTS: arguments.marked}
    return context.state.marks | context.variables.marks | {name: it for name, it in own.items() if it}
