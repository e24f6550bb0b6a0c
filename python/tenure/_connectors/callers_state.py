"""The state that a pool's calls carry, and which changes to it the pool's present workers cannot follow."""

from typing import NamedTuple

from tenure import _state
from tenure._code import sender
from tenure._inspection import declarations
from tenure._state import surroundings
from tenure._state.surroundings import inherited, moment
from tenure._state.surroundings.options import lending_to_this_thread, without_defaults
from tenure._values import script_reducers

OPTIONS = "the options of "
"""Starts the name of a library's options among the settings."""

_INHERITED_OPTIONS = "locale", "scipy.special"
"""Importing a library often changes the other settings that a fork inherits."""


class CallersState(NamedTuple):
    snapshot: _state.Snapshot
    surroundings: surroundings.Surroundings
    reducers: script_reducers.Reducers
    signs: tuple[object, object, dict[str, object]]
    """They are cheap to read, and are equal for as long as the surroundings are."""
    settings: dict[str, object]
    """By name, the parts of the surroundings that a worker has only if it has started with them."""

    def fixed_differences(self, other: "CallersState") -> list[str]:
        """The names of what a worker cannot change once it has started."""
        own, others = self._fixed(), other._fixed()
        names = sorted(it for it in own.keys() | others.keys() if own.get(it, ...) != others.get(it, ...))
        return names or ["its set-ups or declarations"] * (self.snapshot.group != other.snapshot.group)

    def _fixed(self) -> dict[str, object]:
        return self.settings | {".".join(place): it[-1].key for place, it in self.snapshot.values.items()}


def current(kind: surroundings.Kind, last: CallersState | None, is_callback: bool = False) -> CallersState:
    """`last` itself if nothing has changed. A callback's thread lacks the program's decimal context and the
    like, so it is given the last call's."""
    if last is None or not is_callback:
        return _current(kind, last, {})
    with lending_to_this_thread(last.surroundings.now.options):
        return _current(kind, last, {name: it for name, it in last.signs[2].items() if name != "locale"})


def _current(kind: surroundings.Kind, last: CallersState | None, lent: dict[str, object]) -> CallersState:
    if (code := sender.current) is not None:
        code.note_call()
    snapshot, reducers = _state.current(), script_reducers.current()
    of_a_task = surroundings.current()
    options = inherited.read(_INHERITED_OPTIONS) | lent if kind != "spawn" else {}
    signs = of_a_task, moment.now(), options
    if last is not None and signs == last.signs:
        is_same = snapshot is last.snapshot and reducers is last.reducers
        return last if is_same else last._replace(snapshot=snapshot, reducers=reducers)
    around = surroundings.current(kind)
    return CallersState(snapshot, around, reducers, signs, settings_of(around, options))


def settings_of(around: surroundings.Surroundings, options: dict[str, object]) -> dict[str, object]:
    of_a_task = surroundings.current()
    chosen = without_defaults(around.now.options) | options
    tables = {name: it for name, it in (around.tables or {}).items() if it}
    return {
        # A pool's own variables include those that libraries set as they are imported, which is no change.
        **{f"os.environ.{name.decode(errors='replace')}": it for name, it in of_a_task.now.variables.items()},
        **{OPTIONS + name: it for name, it in chosen.items() if not declarations.is_local(name)},
        "the working directory": around.now.place,
        "sys.argv": around.now.command_line,
        "a library's values": (around.values, tables, around.registered),
    }
