"""The settings with which a caller imported each module, and a worker's repeat of that import.

One process would not import the module again. So **a repeated import runs with the settings of its own time,
and leaves the worker's as they were.** Otherwise a module's `prec = 9` or `chdir("..")` would overrule
whatever the program has done since.
"""

import contextlib
import functools
import os
import sys
import threading
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure._code.unsent import places
from tenure._inspection import declarations, modules, refusal
from tenure._native import add_audit_hook
from tenure._state import turns
from tenure._state.surroundings import (
    directory,
    file_guard,
    headers,
    inherited,
    library_values,
    library_variables,
    moment,
    native_writes,
    options,
    quantlib,
    script_assignments,
    variables,
)
from tenure._state.surroundings.moment import Moment
from tenure._values import classes, trust

_THE_SAME_EVERYWHERE = sys.stdlib_module_names | {"__main__", "cloudpickle", "tenure"}


class Effects(NamedTuple):
    """Of an import that has changed a setting, with the imports inside it."""

    end: Moment
    inner: tuple[str, ...]
    """Those of them that have changed one too, in the order in which they ended."""


class History(NamedTuple):
    """A caller's imports, as a call carries them."""

    batches: tuple[tuple[Moment, bytes], ...] = ()
    """Each has the compressed names of the modules whose imports began with those settings."""
    effects: dict[str, Effects] = {}  # noqa: RUF012  # No part is ever changed.
    values: dict[str, library_values.Values] = {}  # noqa: RUF012
    """The declared values of libraries, as the import of each of the job's modules began."""
    written: dict[str, native_writes.Unguarded] = {}  # noqa: RUF012
    unwitnessed: dict[str, str] = {}  # noqa: RUF012
    """The installed modules whose settings are only a guess, each with `library_variables.numbers_of` it."""


class _UnderWay(threading.local):
    def __init__(self) -> None:
        self.imports: list[tuple[str, list[str]]] = []
        """Each with the imports inside it that have changed a setting."""
        self.repeats: list[str] = []
        self.lacks_directory = False
        self.outside = Moment()
        """The settings as the outermost repeated import began."""
        self.last_set: tuple[Moment | None, Moment | None] = None, None
        """The caller's settings that were last set for an import, and this process's own just afterwards."""


_thread = _UnderWay()

# The caller's side

version = 0
_starts: dict[str, Moment] = {}
_effects: dict[str, Effects] = {}
_values: dict[str, library_values.Values] = {}
_written: dict[str, native_writes.Unguarded] = {}
_unwitnessed: dict[str, str] = {}


def is_watched(name: str) -> bool:
    return name.partition(".")[0] not in _THE_SAME_EVERYWHERE


def note_earlier_imports() -> None:
    """Those that came before tenure's are taken to have had the present settings."""
    _starts.update(dict.fromkeys(filter(is_watched, sys.modules.copy()), moment.now()))
    for name in modules.job_modules():
        script_assignments.note_module(name)
    for name in sys.modules.copy():
        library_variables.note_import(name)
    for name in _starts if "decimal" in moment.now().options else ():
        if not modules.is_job(name) and (numbers := library_variables.numbers_of(name)):
            _unwitnessed[name] = numbers


def forget() -> None:
    """A worker's own start is nothing to its children."""
    for table in (_starts, _effects, _values, _written, _unwitnessed):
        table.clear()


@contextlib.contextmanager
def recording(name: str, *, is_job: bool) -> Iterator[None]:
    global version
    start, inner = moment.now(), list[str]()
    _starts[name] = start
    if is_job:
        _values[name] = library_values.read(for_an_import=True)
    _thread.imports.append((name, inner))
    try:
        with native_writes.observing(name, _written) if is_job else contextlib.nullcontext():
            yield
    finally:
        _thread.imports.pop()
        version += 1
    if is_job:
        script_assignments.note_module(name)
    if (end := moment.now()) is not start and end != start:
        _effects[name] = Effects(end, tuple(inner))
        for _, of_outer in _thread.imports:
            of_outer.append(name)


def forget_failed(name: str) -> None:
    _repeated.discard(name)  # Otherwise a second try would run without the guard on files.
    for table in (_starts, _effects, _values, _written):
        table.pop(name, None)


def history(*, to_a_pool: bool, sent: Iterable[library_values.Place]) -> History:
    """A task passes on its caller's, with those of the modules that only it has imported."""
    headers.flush(version)
    by_start: dict[int, tuple[Moment, list[str]]] = {}
    for name, start in _starts.copy().items():
        by_start.setdefault(id(start), (start, []))[1].append(name)
    batches = [
        (it.portable(to_a_pool=to_a_pool), _compressed(tuple(names))) for it, names in by_start.values()
    ]
    effects = {
        name: Effects(it.end.portable(to_a_pool=to_a_pool), it.inner) for name, it in _effects.copy().items()
    }
    values = {name: _declared(it, sent) for name, it in _values.copy().items()} if sent else {}
    return History(
        (*_received.batches, *batches),
        _received.effects | effects,
        _received.values | values,
        _received.written | _written,
        _received.unwitnessed | _unwitnessed,
    )


def _declared(then: library_values.Values, sent: Iterable[library_values.Place]) -> library_values.Values:
    return {place: then[place] for place in sent if place in then}


@functools.lru_cache(maxsize=256)
def _compressed(names: tuple[str, ...]) -> bytes:
    return zlib.compress(" ".join(sorted(names)).encode(errors="replace"), 1)


def settings_at(names: Iterable[str]) -> list[Moment]:
    """Those that any of these imports began with."""
    return list({id(it): it for name in names if (it := _starts.get(name)) is not None}.values())


# The worker's side

_received = History()
_callers: dict[str, Moment] = {}
_callers_now = Moment()
_repeated: set[str] = set()
_compared: set[str] = set()
_learned: dict[bytes, Moment] = {}
keeps_inherited_settings = False
"""True in the worker of a pool that stands for a fork."""
_spawned_at: Moment | None = None


def show_later_changes() -> None:
    """For a pool that stands for spawned processes. There an import sees what the initializer and the calls
    have set, so it must here too. If a module of the job then differs, the check says so."""
    global _spawned_at
    _spawned_at = _spawned_at or moment.now()


def adopt(sent: History, now: Moment) -> None:
    global _received, _callers_now
    _received, _callers_now, places.repeated = sent, now, _callers
    for start, names in sent.batches:
        if _learned.get(names) != start:
            _learned[names] = start
            _callers.update(dict.fromkeys(zlib.decompress(names).decode().split(), start))


def is_repeat(name: str) -> bool:
    """A task that removes a module from `sys.modules` means it to be imported anew."""
    return name in _callers and name not in _repeated


def findings() -> Iterator[tuple[str, str]]:
    """Checks the guess that imports which came before tenure's had the decimal context of that moment."""
    for name in _received.unwitnessed.keys() & _repeated - _compared if _received.unwitnessed else ():
        _compared.add(name)
        if library_variables.numbers_of(name) != _received.unwitnessed[name] and not declarations.is_local(
            name
        ):
            explanation = (
                f"A worker's import of {name} gives other numbers than the caller's, which may have had "
                f'another decimal context. Import tenure first, or add tenure.local("{name}").'
            )
            yield name, explanation


def is_within_a_repeat() -> bool:
    return bool(_thread.repeats)


@contextlib.contextmanager
def sending_repeats_by_value() -> Iterator[None]:
    """If a task of a repeated import needed that module, its worker would submit it again, and so on."""
    with contextlib.ExitStack() as stack:
        for name in {*_thread.repeats} - cloudpickle.list_registry_pickle_by_value():
            if name in sys.modules and modules.is_job(name):
                cloudpickle.register_pickle_by_value(sys.modules[name])
                stack.callback(cloudpickle.unregister_pickle_by_value, sys.modules[name])
        yield


@contextlib.contextmanager
def repeating(name: str, *, is_job: bool) -> Iterator[None]:
    effects = _received.effects
    start = _callers[name]
    for inner in effects[name].inner if name in effects else ():
        if inner in sys.modules and inner in _callers:  # This import will not make its changes again.
            start = start.followed_by(_callers[inner], effects[inner].end)
    if _spawned_at is not None:
        _thread.outside = _thread.outside if _thread.repeats else moment.now()
        start = start.followed_by(_spawned_at, _thread.outside)
    # The caller's outer import went on from this one's changes, so the repeat of that must too.
    lasts = any(outer in effects and name in effects[outer].inner for outer in _thread.repeats)
    with contextlib.ExitStack() as stack:
        if classes.running is not None and classes.running.has_started and threading.active_count() == 1:
            stack.enter_context(quantlib.deferring_settings(name))
        if not _thread.repeats and keeps_inherited_settings:
            stack.enter_context(inherited.kept())
        if not lasts:
            stack.enter_context(_settings_kept(name))
        if name in _received.values and turns.may_set_back():
            stack.callback(library_values.write, library_values.wanted())
            library_values.write(_received.values[name])
        if not is_job and name.partition(".")[0] in trust.LIBRARIES:
            start = _with_present_quantlib(start)
        _set_for_import(start, stack)
        stack.enter_context(file_guard.guarding(name if is_job else None, _received.written.get(name)))
        _thread.repeats.append(name)
        stack.callback(_thread.repeats.pop)
        yield
    _repeated.add(name)


def _with_present_quantlib(start: Moment) -> Moment:
    """For a library that does not use QuantLib. Any change of the date makes every live curve recalculate."""
    present = moment.now().options.get("QuantLib")
    return start if present is None else start._replace(options=start.options | {"QuantLib": present})


def _set_for_import(start: Moment, stack: contextlib.ExitStack) -> None:
    """Most settings belong to the whole process, and must not change under the task's other threads."""
    own, is_alone = moment.now(), threading.active_count() == 1
    # The hundreds of imports inside a library's usually find everything as the last one left it.
    if is_alone and _thread.repeats and _thread.last_set[0] is start and _thread.last_set[1] is own:
        return
    if variables.differences(start.variables):
        if is_alone:
            variables.write(start.variables)
        else:
            stack.enter_context(variables.seen_by_this_thread(start.variables))
    if not directory.is_current(start.place):
        if is_alone:
            directory.visit(start.place)
        else:
            stack.enter_context(_refusing_relative_paths())
    if is_alone:
        moment.write_command_line(start.command_line)
    wanted = start.options if is_alone else options.for_this_thread(start.options, own.options)
    if wanted != own.options:
        options.write(options.without_functions(wanted))
    _thread.last_set = (start, moment.now()) if is_alone else (None, None)


@contextlib.contextmanager
def _settings_kept(name: str) -> Iterator[None]:
    before, line, path = moment.now(), sys.argv, directory.path()
    folder = os.open(".", os.O_PATH)
    try:
        yield
    finally:
        ends_at_the_callers = (
            name in _received.effects and _received.effects[name].end.place == _callers_now.place
        )
        try:
            if directory.path() != path and not (
                ends_at_the_callers and directory.keeps_move(name, _callers_now.place)
            ):
                os.fchdir(folder)
        finally:
            os.close(folder)
        sys.argv = line
        if (after := moment.now()) is not before:
            variables.write(before.variables)
            moment.write_command_line(before.command_line)
            if after.options != before.options:
                options.write(
                    options.without_functions(before.options) if _thread.repeats else before.options
                )


@contextlib.contextmanager
def _refusing_relative_paths() -> Iterator[None]:
    _watch_opens()
    outer, _thread.lacks_directory = _thread.lacks_directory, True
    try:
        yield
    finally:
        _thread.lacks_directory = outer


@functools.cache
def _watch_opens() -> None:
    def check(event: str, args: tuple[Any, ...]) -> None:
        is_path = _thread.lacks_directory and isinstance(args[0], str | bytes | os.PathLike)
        if is_path and _thread.repeats and not os.path.isabs(args[0]):
            refusal.refuse(
                f"The import of {_thread.repeats[-1]} uses {os.fsdecode(args[0])} in the directory that the "
                "caller was in at the time, and this worker cannot go there while its task has threads. "
                "Import that module before starting them, or use an absolute path.",
                [_thread.repeats[-1]],
            )

    add_audit_hook(["open", "os.chdir", "os.listdir", "os.scandir"], check)
