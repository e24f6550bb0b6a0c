"""What a name was computed from: its arguments, its function's variables, and the state that calls carry.

A later launch that has other inputs at that name is refused. Otherwise a restart after midnight would mix
two valuation dates.
"""

import json
import os
import threading
import time
from collections.abc import Mapping
from types import MappingProxyType
from typing import Any, NamedTuple

from tenure import _state
from tenure._inspection import declarations, modules
from tenure._native import ObjectRef, checksum
from tenure._resume.digests import Digester, Mark
from tenure._resume.handles import Marks
from tenure._resume.variables import Readings, Variables
from tenure._state import surroundings
from tenure._state.surroundings import library_values

Digests = dict[str, str]

_MOST_OWN = 4
"""With more variables that differ from the common ones, a name starts a new set of those."""
_LET_GO_S = 1.0
_STATE = "="
"""Starts the digest of a set-up, a sent value or a setting. For those, absence is a difference too."""


class Inputs(NamedTuple):
    key: str
    common: Digests
    """Many names share these, and the index has them once, under the key."""
    own: Digests
    pending: Mapping[str, ObjectRef[str]] = MappingProxyType({})
    """More of its own digests, which tasks are making."""

    def differences(self, key: str, common: Digests, own: Digests) -> list[str]:
        if key == self.key and own == self.own:
            return []
        then, now = common | own, self.common | self.own
        # A variable may be missing only because a skipped call would have imported its module.
        unlike = {
            name
            for name, it in then.items() ^ now.items()
            if it.startswith(_STATE) or (name in then and name in now)
        }
        return sorted(it for it in unlike if not declarations.is_local(it))


class _Context(NamedTuple):
    """All of a call's inputs but its arguments. The next call can use it if nothing has changed."""

    function: object
    definitions: list[Any]
    state: Digests
    variables: Variables
    generators: dict[str, Any]
    inputs: Inputs
    marks: dict[str, Mark]


class InputReader:
    def __init__(self, root: str, marks: Marks) -> None:
        self._root, self._mark, self._lock = root, marks.of, threading.RLock()
        self._readings = Readings(root, marks.of)
        self._last: _Context | None = None
        self._common: dict[frozenset[str], Inputs] = {}
        self._state: tuple[object, object, Digests] = None, None, {}
        self._set_ups: list[Digests] = []
        self._sent: dict[tuple[str, str], tuple[object, str]] = {}
        self._let_go_at = 0.0

    def read(
        self, function: object, args: tuple[object, ...], kwargs: Mapping[str, object]
    ) -> tuple[Inputs, dict[str, Any]]:
        """Also returns the random generators that the call can reach."""
        digester = Digester(self._root)
        own = {f"argument {position}": digester.digest(it) for position, it in enumerate(args, 1)}
        for keyword, value in kwargs.items():
            own[f"argument {keyword}"] = digester.digest(value)
        with self._lock:
            context = self._context(function, digester.definitions)
        key, common, others, _ = context.inputs
        generators = context.generators
        if digester.generators:
            generators = generators | {f"argument {at}": it for at, it in enumerate(digester.generators)}
        own |= others
        marks = (
            context.marks | {"the arguments": self._mark(digester.handles)}
            if digester.handles
            else context.marks
        )
        pending = {}
        for name, mark in marks.items():
            if isinstance(mark, str):
                own[f"handles in {name}"] = mark
            else:
                pending[f"handles in {name}"] = mark
        return Inputs(key, common, own, pending), generators

    def let_go(self) -> None:
        """Keeps nothing alive for long that the program has dropped, since that may have handles."""
        if time.monotonic() >= self._let_go_at:
            with self._lock:
                self._last, self._state, self._let_go_at = (
                    None,
                    (None, None, {}),
                    time.monotonic() + _LET_GO_S,
                )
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
        digests = {"function": of_function.digest + method.digest} | variables.digests | state
        marks = variables.marks | ({} if of_function.mark is None else {"the function": of_function.mark})
        self._last = _Context(
            function, definitions, state, variables, generators, self._divide(digests), marks
        )
        return self._last

    def _divide(self, digests: Digests) -> Inputs:
        """A lambda in a loop has a variable that differs at each call. The others are not repeated for it."""
        if (known := self._common.get(names := frozenset(digests))) is not None:
            own = dict(digests.items() - known.common.items())
            if len(own) <= _MOST_OWN:
                return known._replace(own=own)
        self._common[names] = Inputs(checksum(json.dumps(digests, sort_keys=True).encode())[:16], digests, {})
        return self._common[names]

    def _read_state(self) -> Digests:
        """The set-ups, the sent values and the settings."""
        snapshot, around = _state.current(), surroundings.current()
        if self._state[0] is not snapshot or self._state[1] is not around:
            digests = self._of_snapshot(snapshot) | self._of_surroundings(around)
            self._state = snapshot, around, {name: _STATE + it for name, it in digests.items()}
        return self._state[2]

    def _of_snapshot(self, snapshot: _state.Snapshot) -> Digests:
        for set_up in snapshot.set_ups[len(self._set_ups) :]:
            digester = Digester(self._root)
            call = digester.digest(set_up.call.load())
            of_script = Variables(digester.definitions, Readings(self._root, self._mark)).of_script()
            self._set_ups.append(
                {f"setup {len(self._set_ups) + 1}, {set_up.name}": self._digest((call, of_script))}
            )
        digests = {name: it for each in self._set_ups for name, it in each.items()}
        for place, versions in snapshot.values.items():
            if (key := versions[-1].key) is not None:
                if self._sent.get(place, (None,))[0] != key:
                    self._sent[place] = key, self._digest(modules.read(place))
                digests[".".join(place)] = self._sent[place][1]
        return digests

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
        # The runtime's own digests of these may change with a release. An object that is not sent, such as a
        # client, may change with each use, so it is read once, as a variable is.
        for place, it in around.values.items():
            name, value = ".".join(map(str, (place[0], *place[1]))), library_values._value_at(place)
            settings[name] = value if it.pickled else self._readings.of(name, value).digest
        return {
            name: self._digest(it) for name, it in settings.items() if not name.startswith("os.environ.AWS_")
        }

    def _digest(self, value: object) -> str:
        return Digester(self._root).digest(value)
