"""Finds what a checkpoint's function has changed in the driver's memory.

**A later launch skips the function only if this finds nothing.** A change is never saved or replayed, so a
finding that is wrong only has the function called again.
"""

import sys
import warnings
from collections.abc import Callable, Container, Sized
from typing import Any, NamedTuple

from tenure._inspection import modules
from tenure._interpreter.bytecode import names_in
from tenure._resume import generators
from tenure._resume.digests import Digest, Digester, combine, global_generators
from tenure._resume.inputs import InputReader, Reach
from tenure._resume.live_digests import is_a_connection
from tenure._resume.readings import Reading

ABSENT, SETTINGS, UNIMPORTED = "absent", "the settings", ""

_HIDDEN_CHANGES = {"add_done_callback", "atexit", "seed", "set_state", "setstate"}
"""A callback runs after the call, and a seed may bring a generator to the state that it happened to have."""


class Changed(NamedTuple):
    variables: dict[str, str]
    """The digest of each after the call."""
    additions: dict[str, Any]
    """For the variables to which its code only adds: a list's new items, or by how much a number grew."""
    generators: dict[str, tuple[str, str]]
    """The digests of each one's states before and after the call."""
    imports: list[str]
    """The job's modules that it was the first to import."""
    is_hidden: bool
    """Whether it may have changed something that has no digest."""
    handles: list[object]
    """Those that the changed variables and the additions have."""

    def __bool__(self) -> bool:
        return any(self)

    def digest(self, root: str) -> Digest:
        return Digest(Digester(root).digest([self.variables, self.additions, self.generators]).value)


class Before:
    """All that a call can reach, just before it is made."""

    def __init__(self, reach: Reach) -> None:
        self._reach, self._module_count = reach, len(sys.modules)
        self._generators = generators.states_of(reach.generators) | generators.native_states()
        self._sizes = {name: _size_of(it.read()) for name, it in reach.variables.added_to.items()}
        self._names = set[str]().union(*(names_in(it.__code__) for it in reach.variables.in_the_driver))
        self._lists = _lists_of_the_interpreter(self._names)

    def changes(self, reader: InputReader, read: Callable[[], Reach], despite: Container[str]) -> Changed:
        before, new_modules = (
            self._reach,
            [*sys.modules][self._module_count :] if self._has_imported() else [],
        )
        imports = list(filter(modules.is_job, new_modules))
        variables, handles = {}, list[object]()
        if imports or not reader.is_current(before):
            reader.note_call(imported=imports)
            then, now = states_of(before), states_of(after := read())
            for name in sorted(now):
                old, new = before.readings.get(name), after.readings.get(name)
                if then.get(name, ABSENT) != now[name] or _has_other_objects(old, new):
                    variables[name] = now[name]
                    handles += new.plain_handles() if new else ()
            reader.note_call(changed=variables)
        additions = self._additions()
        # These may differ between launches, so they get no digest. The script still needs their changes.
        left_out = [name for name in (*variables, *additions) if name in despite]
        for name in left_out:
            variables.pop(name, None)
            additions.pop(name, None)
        if additions:
            (digester := Digester("")).digest(additions)
            handles += digester.handles
        states = generators.states_of(before.generators | global_generators()) | generators.native_states()
        drawn = {
            name: (generators.digest_of(old_state) if old_state else UNIMPORTED, generators.digest_of(it))
            for name, it in states.items()
            if it != (old_state := self._generators.get(name))
        }
        in_driver = (it for it in before.readings.items() if it[0] not in before.variables.only_in_workers)
        is_hidden = (
            bool(left_out)
            or not self._names.isdisjoint(_HIDDEN_CHANGES)
            or _lists_of_the_interpreter(self._names) != self._lists
            or any(_may_change_unseen(it, name in despite) for name, it in in_driver)
        )
        return Changed(variables, additions, drawn, imports, is_hidden, handles)

    def _has_imported(self) -> bool:
        return len(sys.modules) > self._module_count

    def _additions(self) -> dict[str, Any]:
        additions = {}
        for name, place in self._reach.variables.added_to.items():
            then, value = self._sizes[name], place.read()
            if (now := _size_of(value)) != then or type(now) is not type(then):
                is_a_number = type(value) in (int, float) and type(then) in (int, float)
                additions[name] = (
                    value[then:] if type(value) is list else value - then if is_a_number else None
                )
        return additions


def states_of(now: Reach) -> dict[str, str]:
    states = {name: it.digest.value + it.digest.code for name, it in now.readings.items()}
    return dict.fromkeys(now.variables.places, ABSENT) | states | {SETTINGS: combine(now.settings).value}


def _may_change_unseen(reading: Reading, is_declared: bool) -> bool:
    """The state of a declared connection is elsewhere. `effects` watches what it has in this process."""
    if not (reading.digest.unread and is_declared):
        return bool(reading.digest.unread)
    return any(Digester("").digest(it).unread and not is_a_connection(it) for it in reading.resources)


def _size_of(value: object) -> Any:
    return len(value) if isinstance(value, Sized) else value if type(value) in (int, float) else None


def _lists_of_the_interpreter(names: set[str]) -> list[object]:
    """Only those that the driver's code names, since a library's import may change them too."""
    has_filters = not names.isdisjoint({"filterwarnings", "resetwarnings", "simplefilter"})
    paths, words = names >= {"sys", "path"} and sys.path.copy(), "argv" in names and list(sys.argv)
    return [has_filters and list(warnings.filters), paths, words]


def _has_other_objects(old: Reading | None, new: Reading | None) -> bool:
    """A digest is the same for every handle and generator, and for two equal objects."""
    if old is None or new is None or old is new:
        return False
    return (
        old.plain_handles() != new.plain_handles()
        or old.generators != new.generators
        or old.references_to(old) != new.references_to(old)
    )
