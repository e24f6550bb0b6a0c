"""Data files that the driver has, and did not send. A task must not take them for files that do not exist.

One inside a package has a placeholder. For those elsewhere the worker asks the driver, and the task fails if:

- the job's own code lists a folder that stands for one of the driver's, and the driver would find more;
- that code looks for a file that only the driver has, and the task ends without having made the same;
- it reads a file in the node's own checkout, and the driver's at that path differs;
- it uses a relative path, and its caller has moved to a folder that the node lacks;
- it reads or lists data in a package, and the driver has changed that since the package was sent.

`submitted` has two more rules, for the jobs of `tenure submit`.
"""

import contextlib
import functools
import os
import pkgutil
import posix
import sys
from collections.abc import Callable, Iterable
from types import FrameType
from typing import Any

from tenure._code import commands, folders, pins
from tenure._code.stand_ins import StandIn
from tenure._code.unsent import (
    callers,
    libraries,
    missing,
    native_reads,
    old_checkouts,
    placeholders,
    places,
    submitted,
)
from tenure._code.unsent.places import UnsentDataError
from tenure._native import Client, Signs

_REMOVALS = {"os.remove", "os.rename", "os.rmdir", "shutil.rmtree"}
_USES_OF_A_PATH = {"open", "os.chdir", "os.listdir", "os.mkdir", "os.scandir", "sqlite3.connect"}
_NOWHERE = "/proc/self/task"
"""Nobody can make a file here, not even root, and native code finds none."""
_is_hooked = False
_left_behind: str | None = None
"""Where this worker is, if its caller has moved to a folder that this machine lacks."""


def watch(
    client: Client,
    current: folders.Current | None,
    paths: list[tuple[str, str | None]],
    has_working_dir: bool,
) -> None:
    """Takes the driver's directory and its import paths."""
    places.driver = client
    if current is not None and has_working_dir:
        paths = [*paths, (current[0], current[2])] if current[0] != "/" else paths
    elif current is not None and not folders.is_same(".", current[2]):
        with contextlib.suppress(OSError):
            places.start = os.getcwd(), current[0]
        places.others.append(current[0])
    places.others.extend(
        path for path, it in paths if os.path.isabs(path) and it and not folders.is_same(path, it)
    )
    places.checkouts.extend(path for path in places.others if path != "/" and folders.has_code(path))
    if places.checkouts:
        old_checkouts.watch()
    if places.others:
        _hook()


def note_variables(values: Iterable[bytes | None]) -> None:
    paths = (os.path.normpath(os.fsdecode(it)) for it in values if it and it.startswith(b"/"))
    if lacking := [it for it in paths if it not in places.of_variables and not os.path.lexists(it)]:
        places.of_variables.extend(lacking)
        _hook()


def leave_behind(drivers: str) -> None:
    """The caller has moved to a folder that this machine lacks, so no relative path may lead to a file."""
    global _left_behind
    os.chdir(_NOWHERE)
    places.start, _left_behind = (os.getcwd(), drivers), os.getcwd()
    _hook()
    watch_directory()


def watch_directory() -> None:
    if not isinstance(os.getcwd, _CurrentFolder):
        vars(os)["getcwd"] = _CurrentFolder(os.getcwd)


def note_module(folder: str, location: str) -> None:
    places.copies[folder] = location
    native_reads.watch_changed_data()
    _hook()


def refuse_to_open(folder: str, names: list[str]) -> None:
    """Gives a better error than the kernel's. And a reader might trust a size of 0, and never try to read."""
    placeholders.names.update(map(os.path.basename, names))
    paths = (os.path.join(folder, name) for name in names)
    placeholders.replaced.update(
        placeholders.located(it) for it in paths if not placeholders.is_placeholder(it)
    )
    if placeholders.names:
        _hook()
        if not isinstance(os.scandir, _Scan):
            vars(os)["scandir"] = _Scan(os.scandir)
            placeholders.check_native_code()


def _hook() -> None:
    global _is_hooked
    if not _is_hooked:
        _is_hooked = True
        sys.addaudithook(_on_audit_event)
        libraries.watch()
        for name in ("access", "lstat", "stat"):
            setattr(os, name, _Lookup(getattr(os, name)))
        vars(pkgutil)["get_importer"] = functools.partial(_get_importer, pkgutil.get_importer)


def _get_importer(real: Callable[[Any], object], folder: Any) -> object:
    """`iter_modules` takes a missing folder for an empty one, without listing it."""
    frame = sys._getframe().f_back
    if frame is not None and frame.f_code is pkgutil.iter_modules.__code__:
        while frame is not None and frame.f_globals is vars(pkgutil):
            frame = frame.f_back
        if frame is not None and callers.is_of_the_job(frame) and (path := places.text_of(folder)):
            missing.check_modules_in(path)
    return real(folder)


class _Lookup(StandIn):
    """Stands in for `os.stat` or the like."""

    def __init__(self, function: Callable[..., object]) -> None:
        super().__init__(function, "os")
        for able in (
            os.supports_dir_fd,
            os.supports_effective_ids,
            os.supports_fd,
            os.supports_follow_symlinks,
        ):
            if function in able:
                able.add(self)

    def __call__(self, path: object, *args: object, **options: object) -> object:
        found: object = False
        try:
            found = self.__wrapped__(path, *args, **options)
            if placeholders.names and isinstance(found, os.stat_result) and options.get("dir_fd") is None:
                return placeholders.status_for_the_job(path, sys._getframe().f_back) or found
            return found
        finally:
            if found is False and options.get("dir_fd") is None:
                missing.note_if_missed(path, sys._getframe().f_back)


class _Scan(_Lookup):
    """Wraps `os.scandir`, whose entries ask the kernel for their size."""

    def __call__(self, path: object = None, *args: object, **options: object) -> object:
        entries: Any = self.__wrapped__(path, *args, **options)
        with contextlib.suppress(OSError):
            folder = os.path.abspath(places.text_of(path) or ".")
            if not isinstance(path, int) and any(places.is_within(folder, it) for it in places.copies):
                return placeholders.Entries(entries)
        return entries


class _CurrentFolder(_Lookup):
    """Wraps `os.getcwd`, from which the job's code would make paths that lead nowhere."""

    def __call__(self, *args: object, **options: object) -> object:
        _, frame = callers.past_helpers(sys._getframe().f_back)
        if frame is not None and callers.is_of_the_job(frame):
            _refuse_if_left_behind("asks for its directory")
            submitted.note_asking_for_directory()
        return self.__wrapped__(*args, **options)


def _on_audit_event(event: str, args: tuple[Any, ...]) -> None:
    if _left_behind and event in _USES_OF_A_PATH and _is_relative(event, args):
        _refuse_if_left_behind(f"uses the relative path {places.text_of(args[0]) or '.'}")
    if event == "open" and (path := places.text_of(args[0])):
        _on_open(path, args[2], sys._getframe(), is_of_os_open=args[1] is None)
    elif event == "sqlite3.connect" and (path := places.text_of(args[0])):
        path = path.removeprefix("file:").partition("?")[0] if path.startswith("file:") else path
        missing.check_version(path, os.O_RDWR, sys._getframe())
        if path != ":memory:":
            missing.note_if_missed(path, callers.past_wrappers(sys._getframe().f_back))
        old_checkouts.check_reading(path)
        native_reads.opened_by_python.add(os.path.basename(path))
    elif event in commands.EVENTS:
        placeholders.check_command(words := commands.words_of(event, args))
        native_reads.note_named(words)
    elif event in callers.LISTINGS and callers.is_called_by_the_job(
        callers.past_wrappers(sys._getframe().f_back)
    ):
        missing.check_listing(*callers.pattern_of(event, args))
    elif missing.missed and event in _REMOVALS and (path := places.text_of(args[0])):
        with contextlib.suppress(OSError):
            missing.missed.pop(os.path.abspath(path), None)  # It was a scratch file.


def _on_open(path: str, flags: int, hook: FrameType, *, is_of_os_open: bool) -> None:
    """The path of `os.open` may be relative to a descriptor."""
    if places.copies and not is_of_os_open:
        missing.check_version(path, flags, hook)
    if places.checkouts or pins.known().changed_data:
        native_reads.opened_by_python.add(os.path.basename(path))
    if placeholders.names:
        placeholders.check_opening(path, flags)
    if flags & os.O_ACCMODE != os.O_WRONLY and not flags & (os.O_TRUNC | os.O_DIRECTORY):
        if places.checkouts and not flags & os.O_APPEND:  # A log is each machine's own.
            old_checkouts.check_reading(path)
        if not is_of_os_open:
            missing.note_if_missed(path, callers.past_wrappers(hook.f_back))


def _is_relative(event: str, args: tuple[Any, ...]) -> bool:
    """That of `os.open`, or of a call with a `dir_fd`, may be relative to a descriptor."""
    has_descriptor = args[1] is None if event == "open" else event == "os.mkdir" and args[2] != -1
    path = "." if args[0] is None else places.text_of(args[0])
    return not has_descriptor and path not in (None, "", ":memory:") and not os.path.isabs(str(path))


def _refuse_if_left_behind(what: str) -> None:
    try:
        current = posix.getcwd()
    except FileNotFoundError:
        raise UnsentDataError(
            f"This task {what}, and that directory has been removed since the call. Wait for the task before "
            "you remove it, or use absolute paths."
        ) from None
    if places.start is not None and current == _left_behind:
        raise UnsentDataError(
            f"This task {what}, but its caller has moved to {places.start[1]}. {places.not_sent()}"
        )


def begin_task() -> None:
    missing.missed.clear()
    submitted.begin_task()
    old_checkouts.begin_task()
    native_reads.begin_task()


def step_before_each_task(signs: Signs) -> Callable[[], None] | None:
    """`begin_task`, unless that has nothing to do while the signs hold. `with_paths_checked` stands too."""
    for table in places.checkouts, places.others:
        signs.add_length(table, len(table))
    return begin_task if native_reads.is_watching(signs) else None


def with_paths_checked(function: Callable[..., object]) -> Callable[..., object]:
    return native_reads.checked(function, _check_native_read)


def check_native_reads() -> None:
    """For a pool's call, which may learn that data has changed only after its task has started."""
    native_reads.check_reads(None, _check_native_read)


def _check_native_read(path: str) -> None:
    missing.check_version(path, os.O_RDONLY, None)
    old_checkouts.check_reading(path)


def drivers_folder_for(entry: str) -> str | None:
    """What an entry of `sys.path` stands for on the driver's machine, unless it means this one's."""
    return places.drivers_folder(entry, "")
