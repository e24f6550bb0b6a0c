"""**A worker whose task has left the job's modules or the process's settings changed runs no other task.**

Every interface's calls run as tasks, so all pass this check. Nothing is set back instead: to reset a flag
would repeat a set-up whose other effects remain, and to reset only those effects would lose them.
"""

import collections
import contextlib
import os
import threading
import warnings
from collections.abc import Iterator

from tenure._code import questions
from tenure._code.unsent import places
from tenure._inspection import declarations, digests, modules, refusal
from tenure._native import Parts, Signs, has_cut_code_short
from tenure._state.surroundings import inherited, moment, options, quantlib, variables

_WARNING_COUNT = 32


class Replacements:
    """The driver's count of the workers that each variable has cost."""

    def __init__(self) -> None:
        self._counts = collections.Counter[str]()

    def note(self, what: str, name: str) -> None:
        self._counts[name] += 1
        if self._counts[name] == _WARNING_COUNT:
            warnings.warn(
                f"{_WARNING_COUNT} tasks have left {what} changed. No later task may see that, so each has "
                "cost a fresh start, which is slow. Undo the change in the task. If it is only a cache, or "
                f'every task sets it for itself, add tenure.local("{name}").',
                stacklevel=1,
            )


class _Baseline:
    """The modules and settings as imports, set-ups, an initializer and builders have left them."""

    def __init__(self, reader: digests.Reader) -> None:
        self.reader, self._job = reader, modules.job_modules()
        declared = declarations.with_those_of(self._job).joined(declarations.Declared(local=frozenset(_own)))
        self._scope = declarations.scope(declared, ())._replace(is_for_calls=False)
        self._signs: Signs | None = None
        self._check_count = 0
        self.values, self._umask = self._read(), inherited.umask()
        self._assignments = reader.watch_properties()

    def _read(self) -> dict[str, object]:
        if self.reader.has_changed() or not self._check_count:
            self._variables = {
                f"{name}.{path}": (it.digest, it.shares)
                for name, module in self.reader.read(self._job, self._scope).items()
                for path, it in module.variables.items()
            }
        return self._variables | dict(_settings())

    def is_at_rest(self) -> bool:
        return self._signs is not None and self._signs.hold()

    def changes(self) -> list[str]:
        self._signs, self._check_count = None, self._check_count + 1
        found = self._differences(self._read()) + self._assignments.found()
        found += ["os.umask"] * (self._has_other_umask() and not declarations.is_local("os.umask"))
        if not found and digests.are_signs_due(self._check_count):
            self.reader.note_signs(signs := Signs())
            moment.note_signs(signs)
            signs.add_variables(vars(quantlib), "version")
            signs.add_parts(Parts(tuple(signs.add_variables(vars(warnings), "filters"))))
            signs.add_call(False, self._has_other_umask)
            self._signs = signs
        return found

    def _has_other_umask(self) -> bool:
        """Only setting it is quick. To set the expected one changes nothing for another thread."""
        if self._umask is None or (now := os.umask(self._umask)) == self._umask:
            return False
        os.umask(now)
        return True

    def _differences(self, now: dict[str, object]) -> list[str]:
        if now == (then := self.values):
            return []
        names = (it for it in now.keys() | then.keys() if now.get(it, ...) != then.get(it, ...))
        return sorted(it for it in names if not declarations.is_local(it))


def _settings() -> Iterator[tuple[str, object]]:
    now = moment.now()
    yield "sys.argv", now.command_line
    yield "warnings.filters", inherited.filters_apart_from_imports()
    for name, value in variables.changed_outside_imports().items():
        yield f"os.environ.{os.fsdecode(name)}", value
    for library, values in options.without_defaults(now.options).items():
        yield "QuantLib.Settings" if library == "QuantLib" else f"{library}.options", values
    yield from ((f"QuantLib.{kind}", it) for kind, it in quantlib.shared_tables().items())


_lock = threading.RLock()
_baseline: _Baseline | None = None
_is_loading = False
_unconfirmed: list[str] = []
"""What the running task has changed."""
_is_over = False
"""Whether no other task will get this worker, or every one is meant to see what the last has left."""
_accepted: list[str] | None = None
_own = set[str]()
"""The variables that a pool's initializer has set. They are each worker's own, as if they were local."""


def before_loading() -> None:
    """Imports or set-ups are about to run. What they change is no task's doing."""
    global _is_loading
    with _lock:
        check()
        _is_loading = True


def after_loading() -> None:
    global _baseline, _is_loading
    if (_is_loading or _baseline is None) and not _is_over:
        with _lock, _spoiling_on_error():
            _baseline = _Baseline(digests.Reader() if _baseline is None else _baseline.reader)
            _is_loading = False


@contextlib.contextmanager
def _spoiling_on_error() -> Iterator[None]:
    with contextlib.suppress(Exception), contextlib.ExitStack() as unless_finished:
        unless_finished.callback(_spoil)
        yield
        unless_finished.pop_all()


@contextlib.contextmanager
def accepting(*, as_own: bool = False) -> Iterator[list[str]]:
    """What the block changes is meant to stay. The names of those variables end up in the list."""
    global _accepted
    check()
    outer, _accepted = _accepted, (names := list[str]())
    before = _variables_of_modules() if as_own else {}
    try:
        yield names
        before_loading()
        if as_own:  # After `CACHE = {}`, the variable has another object with the same digest.
            _own.update(
                names, (at for at, it in _variables_of_modules().items() if before.get(at, it) is not it)
            )
        after_loading()
    finally:
        _accepted = outer


def _variables_of_modules() -> dict[str, object]:
    job = modules.job_modules().items()
    return {
        f"{name}.{at}": it for name, module in job for at, it in dict(modules.namespace_of(module)).items()
    }


def check() -> list[str]:
    """Returns the names of what the running task has changed, the first time that it finds any."""
    found: list[str] = []
    if _baseline is not None and not _is_loading and not _baseline.is_at_rest():
        with _lock, _spoiling_on_error():
            found = _baseline.changes()
        if _accepted is not None:
            _accepted.extend(found)
        elif found:
            _unconfirmed[:] = found
            _spoil()
    return found


def confirm() -> list[str]:
    """A task has returned. Returns the names of what it has left changed."""
    global _unconfirmed
    if found := check():
        report(found[0], found[0])
    changed, _unconfirmed = _unconfirmed, []
    return changed


def report(what: str, name: str) -> None:
    """`name` is the one to declare local."""
    if places.driver is not None:
        questions.ask(places.driver, "left_changed", what, name)


def end_task() -> None:
    """An error of the runtime may have left a local variable or a global of the script half filled."""
    if has_cut_code_short():
        refusal.spoil_if_replaceable()
    check()


def _spoil() -> None:
    refusal.spoil()
    stop()


def stop() -> None:
    """It lets go of the objects that it has watched."""
    global _baseline, _is_over
    _baseline, _is_over = None, True


def _after_fork_in_child() -> None:
    global _lock
    _lock = threading.RLock()  # Whichever thread held it did not come along.


os.register_at_fork(after_in_child=_after_fork_in_child)
