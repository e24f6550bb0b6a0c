"""A process's settings at one moment: at a call, or as an import began."""

from __future__ import annotations

import sys
from typing import Any, NamedTuple

from tenure._native import Parts, Signs
from tenure._state.surroundings import directory, options, variables

_command_line: list[str] = []
"""As the job began."""


class Moment(NamedTuple):
    """Each part has only what differs from the start of a worker."""

    variables: variables.Values = {}  # noqa: RUF012  # No part is ever changed.
    place: directory.Place = None
    command_line: tuple[str, ...] | None = None
    options: dict[str, options.Options] = {}  # noqa: RUF012

    def portable(self, *, to_a_pool: bool) -> Moment:
        """As it is sent. An import may come before `init`, so this cannot be decided when it is read."""
        sent = {
            it: self.variables[it]
            for it in sorted(self.variables)
            if variables.travels(it, to_a_pool=to_a_pool)
        }
        is_as_at_start = self.command_line is None or list(self.command_line[1:]) == _command_line[1:]
        place = directory.portable(self.place, to_a_pool=to_a_pool)
        return Moment(sent, place, None if is_as_at_start else self.command_line, self.options)

    def followed_by(self, start: Moment, end: Moment) -> Moment:
        """With the changes that lead from `start` to `end`."""
        return Moment(*map(_with_changes, self, start, end))


def _with_changes(own: Any, start: Any, end: Any) -> Any:
    if start == end or not all(type(it) is dict for it in (own, start, end)):
        return own if start == end else end
    kept = {key: it for key, it in own.items() if key in end or key not in start}
    changed = (key for key, it in end.items() if key not in start or start[key] != it)
    return kept | {key: _with_changes(own.get(key), start.get(key, ...), end[key]) for key in changed}


def note_start() -> None:
    _command_line[:] = map(str, sys.argv)


def state() -> list[object]:
    """It differs whenever the moment does. Every call compares it with a `snapshot`, so it copies nothing."""
    return [variables.version, directory.state(), getattr(sys, "argv", []), options.state()]


def note_signs(signs: Signs, with_directory: bool = True) -> None:
    """While those hold, `state` stays as it is."""
    signs.add_variables(vars(variables), "version")
    signs.add_parts(Parts(tuple(signs.add_variables(vars(sys), "argv"))))
    if with_directory:
        directory.note_signs(signs)
    options.note_signs(signs, snapshot)


def snapshot(live: Any) -> Any:
    if type(live) is dict:
        return {key: snapshot(it) for key, it in live.copy().items()}
    return type(live)(map(snapshot, live)) if type(live) in (list, tuple) else live


_last: tuple[object, Moment] = None, Moment()


def now() -> Moment:
    """The same object for as long as nothing changes."""
    global _last
    if (last := _last)[0] != (live := state()):
        seen, line = snapshot(live), tuple(map(str, getattr(sys, "argv", ())))
        last = _last = seen, Moment(variables.read(), directory.read(), line, options.read())
    return last[1]


def write_command_line(line: tuple[str, ...] | None) -> None:
    sys.argv[:] = _command_line if line is None else line
