"""A node may have another checkout at the driver's paths. A task may not read a file there that differs."""

import contextlib
import itertools
import os
from collections.abc import Callable, Iterator

from tenure._code import cache, outputs, questions, writes
from tenure._code.opens import Opens
from tenure._code.unsent import places
from tenure._code.unsent.places import UnsentDataError
from tenure._native import Client

_MOST_WATCHED_FOLDERS = 500
_MAKING = {"open", "os.mkdir", "os.rename", "os.symlink", "os.truncate"}
_native_opens: Opens | None = None
"""In the checkouts."""
opened_by_python: set[str] = set()
"""The base names of the files that the audit hook has judged in the running task."""
_read_natively: dict[int, tuple[object, str]] = {}
"""By `id`, the functions that have read an old file, which they may have kept."""
_opened_natively: set[str] = set()
"""What the kernel has reported in the running task."""
_named_in_commands: dict[str, object] = {}
"""The paths in a checkout that the running task has given to commands, each with its stamp at that time."""
_compared: dict[str, object] = {}
"""The files of a checkout that the running task may read, each with its stamp at that time."""


def watch() -> None:
    global _native_opens
    _native_opens = Opens(itertools.islice(_folders_of_checkouts(), _MOST_WATCHED_FOLDERS))
    real_checkouts = list(map(os.path.realpath, places.checkouts))

    def note(path: str, event: str) -> None:
        is_judged = event in _MAKING and any(places.is_within(path, it) for it in real_checkouts)
        if places.driver and is_judged and not path.startswith(("/dev/", "/proc/", *cache.roots())):
            is_new_folder = event == "os.mkdir" and not os.path.lexists(path)
            outputs.report(places.driver, path + "/" * is_new_folder)

    writes.watch_all(note)


def _take_native_events() -> None:
    for path, is_written in _native_opens.take() if _native_opens else ():
        _opened_natively.add(path)
        if is_written and places.driver is not None:
            outputs.report(places.driver, path)


def _folders_of_checkouts() -> Iterator[str]:
    """The nearest come first."""
    found = list(dict.fromkeys(places.checkouts))
    for folder in found:
        yield folder
        with contextlib.suppress(OSError), os.scandir(folder) as entries:
            inner = (it.path for it in entries if it.is_dir(follow_symlinks=False))
            found += (it for it in inner if it not in places.checkouts and places.is_data(it, folder))


def is_output_folder(path: str) -> bool:
    """One within a checkout in which the job's tasks have written."""
    assert places.driver is not None
    if (
        path in places.checkouts
        or not any(places.is_within(path, it) for it in places.checkouts)
        or not os.path.isdir(path)
    ):
        return False
    _take_native_events()
    return outputs.has_any_in(places.driver, path)


def check_reading(file: object) -> None:
    """A path of the driver's may be anywhere in what it sends, so not all lead to the worker's copy."""
    if places.driver is None or not (path := places.text_of(file)) or not os.path.isabs(path):
        return
    path = os.path.normpath(path)
    if path in _compared or not any(
        places.is_within(path, it) and places.is_data(path, it) for it in places.checkouts
    ):
        return
    if any(places.is_within(path, it) for it in cache.roots()) or not os.path.isfile(path):
        return
    if _differs(places.driver, path, path):
        raise UnsentDataError(
            f"This task reads {path}, but {os.uname().nodename} has another checkout there, whose file "
            "differs from the driver's. Make the path in the task, from the __file__ of a package that has "
            "the file. Or send it with runtime_env['working_dir'] and use a relative path, or give its "
            "content to the task. If each machine has its own, keep it in a hidden folder such as .cache."
        )
    _compared[path] = outputs.stamp_of(path)


def check_code(path: str) -> None:
    """For a module in a folder that a task has put on `sys.path`."""
    path = os.path.normpath(path)
    is_in_a_checkout = any(
        places.is_within(path, it) and places.is_data(os.path.dirname(path), it) for it in places.checkouts
    )
    is_sent = is_in_a_checkout and any(places.is_within(path, it) for it in cache.roots())
    if places.driver is not None and is_in_a_checkout and not is_sent and _differs(places.driver, path, path):
        raise UnsentDataError(
            f"This task imports {path}, but {os.uname().nodename} has another checkout there, whose file "
            "differs from the driver's. Put that folder on sys.path in the driver."
        )


def _differs(client: Client, path: str, drivers_path: str) -> bool:
    """Whether the driver has a file with other content, and this one is no output of the job's."""
    _take_native_events()
    if (drivers := questions.ask(client, "content", drivers_path)) is None or outputs.has(client, path):
        return False
    return questions.content_of(path) not in (drivers, None)


def with_paths_checked(function: Callable[..., object]) -> Callable[..., object]:
    """Native code raises no audit event. So a task's argument counts as read, unless it was written.

    So does a path in one of its commands, and any file that the kernel says it has opened.
    """

    if not places.checkouts:
        return function

    def call(*args: object, **kwargs: object) -> object:
        given = [
            it for it in (*args, *kwargs.values()) if type(it) is str or type(it).__name__ == "PosixPath"
        ]
        paths = [os.path.normpath(it) for it in map(str, given) if it.startswith("/")]
        stamps = {it: outputs.stamp_of(it) for it in paths if it.startswith(tuple(places.checkouts))}
        try:
            result = function(*args, **kwargs)
        finally:
            for path, stamp in (_compared | _named_in_commands | stamps).items():
                if places.driver is not None and outputs.stamp_of(path) != stamp and os.path.isfile(path):
                    outputs.report(places.driver, path)
        for path in (*paths, *_named_in_commands):
            check_reading(path)
        _check_native_reads(function)
        return result

    return call


def _check_native_reads(function: object) -> None:
    _take_native_events()
    paths = [it for it in _opened_natively if os.path.basename(it) not in opened_by_python]
    for path in (*_read_natively.get(id(function), ())[1:], *sorted(paths)):
        try:
            check_reading(path)
        except UnsentDataError:
            _read_natively[id(function)] = function, str(path)
            raise


def note_command(words: list[str]) -> None:
    paths = (it for it in words if it.startswith(tuple(places.checkouts)))
    _named_in_commands.update((it, outputs.stamp_of(it)) for it in paths)


def begin_task() -> None:
    _take_native_events()
    for table in (_compared, _named_in_commands, opened_by_python, _opened_natively):
        table.clear()
