"""The settings of a worker's process as its tasks are to find them, and how they are put back after a task.

Only those that a library reads at each use can be put back. A library may have read any environment variable
once, and kept it. Those that set a count of threads are the exception, since no result may depend on them.
"""

import os
import warnings
from collections.abc import Iterator

from tenure._inspection import declarations, digests
from tenure._inspection.digests.ledger import SETTING, Trace
from tenure._native import Parts, Signs
from tenure._state import subclasses
from tenure._state.surroundings import (
    inherited,
    interpreter_settings,
    logs,
    moment,
    options,
    quantlib,
    registrations,
    variables,
)

_THREAD_COUNTS = "_NUM_THREADS", "_MAX_THREADS", "_MAXIMUM_THREADS"


class Settings:
    def __init__(self) -> None:
        self._values, self.umask = dict(_read()), inherited.umask()
        self._options, self._filters = options.read(), list(warnings.filters)
        self._thread_counts = {name: it for name, it in os.environ.items() if name.endswith(_THREAD_COUNTS)}
        self._signs: Signs | None = None
        self._check_count = 0

    def is_at_rest(self) -> bool:
        return self._signs is not None and self._signs.hold() and not self.has_other_umask()

    def changes(self) -> list[str]:
        """By the names under which they can be declared local."""
        if self.is_at_rest():
            return []
        self._signs, self._check_count = None, self._check_count + 1
        now, then = dict(_read()), self._values
        found = sorted(it for it in now.keys() | then.keys() if now.get(it, ...) != then.get(it, ...))
        found = [
            it for it in (*found, *["os.umask"] * self.has_other_umask()) if not declarations.is_local(it)
        ]
        if not found and digests.are_signs_due(self._check_count):
            self._renew_signs()
        return found

    def note_signs(self, signs: Signs) -> None:
        """It follows a check that has found no change. They leave out the umask, which is slow to read."""
        signs.include(self._signs if self._signs is not None and self._signs.hold() else self._renew_signs())
        signs.add_length(logs.changes, 0)
        interpreter_settings.note_signs(signs)

    def _renew_signs(self) -> Signs:
        moment.note_signs(signs := Signs(), with_directory=False)
        signs.add_variables(vars(quantlib), "version")
        signs.add_variables(vars(registrations), "count_in_tasks")
        subclasses.note_signs(signs)
        signs.add_parts(Parts(tuple(signs.add_variables(vars(warnings), "filters"))))
        self._signs = signs
        return signs

    def has_other_umask(self) -> bool:
        """Only setting it is quick. To set the expected one changes nothing for another thread."""
        if self.umask is None or (now := os.umask(self.umask)) == self.umask:
            return False
        os.umask(now)
        return True

    def put_back(self, names: list[str]) -> bool:
        """Returns whether all are now as they were."""
        libraries = [it for it in options.LIBRARIES if _name_of_options(it) in names]
        options.write(
            options.read() | {it: self._options.get(it, {}) for it in libraries}
        ) if libraries else None
        if "warnings.filters" in names:
            inherited.put_back_filters(self._filters)
        for name in (it.removeprefix("os.environ.") for it in names if it.endswith(_THREAD_COUNTS)):
            os.environ.pop(name, None)
            os.environ.update({name: self._thread_counts[name]} if name in self._thread_counts else {})
        return not self.changes()


def can_put_back(name: str) -> bool:
    is_thread_count = name.startswith("os.environ.") and name.endswith(_THREAD_COUNTS)
    return is_thread_count or name in ("warnings.filters", *map(_name_of_options, options.LIBRARIES))


def traces_of(names: list[str]) -> list[Trace]:
    return [(it, id(SETTING)) for it in names if not it.endswith(_THREAD_COUNTS)]


def _name_of_options(library: str) -> str:
    return "QuantLib.Settings" if library == "QuantLib" else f"{library}.options"


OF_LIBRARIES = traces_of([*map(_name_of_options, options.LIBRARIES)])


def of_libraries() -> dict[str, options.Options]:
    return options.without_defaults(moment.now().options)


def _read() -> Iterator[tuple[str, object]]:
    yield "sys.argv", moment.now().command_line
    yield "abc.register", registrations.count_in_tasks
    yield from ((f"{it}.__subclasses__", True) for it in subclasses.with_new_ones())
    yield "warnings.filters", inherited.filters_apart_from_imports()
    for name, value in variables.changed_outside_imports().items():
        yield f"os.environ.{os.fsdecode(name)}", value
    yield from ((_name_of_options(library), it) for library, it in of_libraries().items())
    yield from ((f"QuantLib.{kind}", it) for kind, it in quantlib.shared_tables().items())
