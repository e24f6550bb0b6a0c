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
from tenure._native import ObjectRef, checksum
from tenure._resume import draws
from tenure._resume.digests import Digest, Digester, Digests, Marked, combine, global_generators
from tenure._resume.readings import Marker, Readings
from tenure._resume.variables import Variables
from tenure._state import surroundings
from tenure._state.surroundings import library_values

STATE = "="
"""Starts the digest of a set-up, a sent value or a setting."""
ARGUMENT, GENERATOR, CODE, HANDLES = "argument ", "state of ", ".<code>", "handles in "
"""The names of inputs that are no variables, or how those start or end."""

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

    def with_those_of_imports(self, after: "Inputs") -> "Inputs":
        """Its call has imported modules, whose variables could be read only afterwards."""
        later = after.common | after.own
        added = {
            name: it for name, it in later.items() if name not in self.common and name not in self.pending
        }
        pending = {name: it for name, it in after.pending.items() if name not in self.own}
        code = {name: it for name, it in later.items() if name.endswith(CODE)}
        return self._replace(own=added | self.own | code, pending={**pending, **self.pending})


class Reach(NamedTuple):
    """What a call can reach, just before it is made."""

    inputs: Inputs
    generators: dict[str, Any]
    sources: list[frozenset[str]]
    """The checkpoints whose handles are among the inputs."""
    variables: Variables

    @property
    def functions(self) -> list[FunctionType]:
        return self.variables.functions


class _State(NamedTuple):
    digests: Digests
    marks: dict[str, Marked]


class _Context(NamedTuple):
    """All of a call's inputs but its arguments. The next call can use it if nothing has changed."""

    function: object
    definitions: list[Any]
    state: _State
    variables: Variables
    generators: dict[str, Any]
    compared_generators: dict[str, Any]
    inputs: Inputs
    marks: dict[str, Marked]


class InputReader:
    def __init__(self, root: str, mark: Marker) -> None:
        self._root, self._mark, self._lock = root, mark, threading.RLock()
        self._readings = Readings(root, mark)
        self._last: _Context | None = None
        self._common: dict[frozenset[str], Inputs] = {}
        self._state: tuple[object, object, _State] | None = None
        self._set_ups, self._set_ups_read = _State({}, {}), 0
        self._sent: dict[tuple[str, str], tuple[object, _State]] = {}
        self._assigned: dict[str, tuple[Digest, Digest | None]] = {}
        """By variable, what a call has assigned to it, and what it had before any call did."""
        self._late_modules: tuple[str, ...] = ()
        """Those that calls have imported, each with a dot. They were first read after such a call."""
        self._let_go_at = 0.0

    def read(self, function: object, args: tuple[object, ...], kwargs: Mapping[str, object]) -> Reach:
        digester = Digester(self._root)
        own = {f"{ARGUMENT}{key}": digester.digest(it) for key, it in (*enumerate(args, 1), *kwargs.items())}
        with self._lock:
            context = self._context(function, digester.definitions)
        key, common, others, _ = context.inputs
        own |= others
        for name, state in draws.digests_of(context.compared_generators).items():
            own[GENERATOR + name] = Digest(state, is_unstable=True)
        generators = context.generators | global_generators()
        generators |= {f"{ARGUMENT}{at}": it for at, it in enumerate(digester.generators)}
        marks = context.marks | ({"the arguments": self._mark(digester.handles)} if digester.handles else {})
        pending = {}
        for name, (mark, _) in marks.items():
            if isinstance(mark, Digest):
                own[HANDLES + name] = mark
            else:
                pending[HANDLES + name] = mark
        sources = [it.sources for it in marks.values() if it.sources]
        return Reach(Inputs(key, common, own, pending), generators, sources, context.variables)

    def note_call(self, before: Reach, imported: Collection[str]) -> None:
        """A call has been made, which another launch may skip. So what it changed is not the job's input."""
        if not imported and not before.variables.assigned:
            return
        with self._lock:
            for name, value in before.variables.reassigned().items():
                if name not in before.variables.assigned:
                    continue
                digest = self._readings.of(name, value).digest
                self._assigned[name] = digest, self._before_calls(name, before.variables.digests.get(name))
            if prefixes := tuple(f"{it}." for it in imported):
                self._late_modules, self._last = self._late_modules + prefixes, None
                self._readings.forget(prefixes)

    def changed_in_place(self, reach: Reach) -> set[str]:
        with self._lock:
            return reach.variables.changed_in_place()

    def _before_calls(self, name: str, now: Digest | None) -> Digest | None:
        assigned, before = self._assigned.get(name, (now, now))
        return before if assigned == now else now

    def let_go(self) -> None:
        """Keeps nothing alive for long that the program has dropped, since that may have handles."""
        if time.monotonic() >= self._let_go_at:
            with self._lock:
                self._last, self._state, self._let_go_at = None, None, time.monotonic() + _LET_GO_S
                self._readings.drop_unused()

    def _context(self, function: object, definitions: list[Any]) -> _Context:
        last, state = self._last, self._read_state()
        is_same_call = last and last.function == function and last.definitions == definitions
        if last and is_same_call and last.state is state and last.variables.are_unchanged():
            return last
        # A method's object is read like a variable, and so only once.
        of_function = self._readings.of("function", getattr(function, "__self__", function))
        method = self._readings.of("method", getattr(function, "__func__", None))
        variables = Variables([*definitions, *of_function.definitions, *method.definitions], self._readings)
        generators = variables.generators | {
            f"function {at}": it for at, it in enumerate(of_function.generators)
        }
        unseen = [*global_generators().values(), *variables.local_generators]
        compared = {name: it for name, it in generators.items() if it not in unseen}
        called = of_function.digest._replace(value=of_function.digest.value + method.digest.value)
        digests = {"function": called} | self._of_variables(variables) | state.digests
        digests |= {module + CODE: it for module, it in variables.code().items()}
        marks = state.marks | ({} if of_function.marked is None else {"the function": of_function.marked})
        marks |= {name: it for name, it in variables.marks.items() if name not in self._assigned}
        inputs = self._divide(digests)
        self._last = _Context(function, definitions, state, variables, generators, compared, inputs, marks)
        return self._last

    def _of_variables(self, variables: Variables) -> Digests:
        digests = {}
        for name, now in variables.digests.items():
            if name not in variables.assigned and not name.startswith(self._late_modules):
                digests[name] = now
            elif (before := self._before_calls(name, now) if name in variables.assigned else now) is not None:
                digests[name] = before._replace(is_unstable=True)
        return digests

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

    def _read_state(self) -> _State:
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
            self._state = snapshot, around, _State(digests, marks)
        return self._state[2]

    def _of_set_ups(self, snapshot: _state.Snapshot) -> _State:
        for set_up in snapshot.set_ups[self._set_ups_read :]:
            name, readings = f"setup {self._set_ups_read + 1}, {set_up.name}", self._new_readings()
            call = readings.of(name, set_up.call.load())
            variables = Variables(call.definitions, readings)
            self._set_ups.digests[name] = combine(call.digest, variables.of_script())
            self._set_ups.marks.update({f"{name}, {key}": it for key, it in variables.marks.items()})
            self._set_ups.marks.update({} if call.marked is None else {name: call.marked})
            self._set_ups_read += 1
        return self._set_ups

    def _of_sent_values(self, snapshot: _state.Snapshot) -> list[_State]:
        keys = {place: it[-1].key for place, it in snapshot.values.items() if it[-1].key is not None}
        for place, key in keys.items():
            if self._sent.get(place, (None,))[0] != key:
                it = self._new_readings().of(name := ".".join(place), modules.read(place))
                self._sent[place] = key, _State({name: it.digest}, {name: it.marked} if it.marked else {})
        return [self._sent[place][1] for place in keys]

    def _new_readings(self) -> Readings:
        return Readings(self._root, self._mark, reads_generators=True)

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
        # client, may change with each use, so it is read once, as a variable is.
        for place, it in around.values.items():
            name, value = ".".join(map(str, (place[0], *place[1]))), library_values._value_at(place)
            digests[name] = self._digest(value) if it.pickled else self._readings.of(name, value).digest
        return {name: it for name, it in digests.items() if not name.startswith("os.environ.AWS_")}

    def _digest(self, value: object) -> Digest:
        return Digester(self._root).digest(value)
