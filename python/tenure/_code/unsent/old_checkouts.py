"""A node may have another checkout at the driver's paths. A task may not read a file there that differs."""

import os

from tenure._code import cache, outputs, questions, writes
from tenure._code.unsent import native_reads, places
from tenure._code.unsent.places import UnsentDataError
from tenure._native import Client

_MAKING = {"open", "os.mkdir", "os.rename", "os.symlink", "os.truncate"}
_compared: set[str] = set()
"""The files of a checkout that the running task may read."""


def watch() -> None:
    native_reads.watch_checkouts()
    real_checkouts = list(map(os.path.realpath, places.checkouts))

    def note(path: str, event: str) -> None:
        is_judged = event in _MAKING and any(places.is_within(path, it) for it in real_checkouts)
        if places.driver and is_judged and not path.startswith(("/dev/", "/proc/", *cache.roots())):
            is_new_folder = event == "os.mkdir" and not os.path.lexists(path)
            outputs.report(places.driver, path + "/" * is_new_folder)

    writes.watch_all(note)


def is_output_folder(path: str) -> bool:
    """One within a checkout in which the job's tasks have written."""
    assert places.driver is not None
    if (
        path in places.checkouts
        or not any(places.is_within(path, it) for it in places.checkouts)
        or not os.path.isdir(path)
    ):
        return False
    native_reads.take_events()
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
    _compared.add(path)
    native_reads.stamps.setdefault(path, outputs.stamp_of(path))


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
    native_reads.take_events()
    if (drivers := questions.ask(client, "content", drivers_path)) is None or outputs.has(client, path):
        return False
    return questions.content_of(path) not in (drivers, None)


def begin_task() -> None:
    _compared.clear()
