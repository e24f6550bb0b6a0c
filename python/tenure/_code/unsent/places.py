"""Which path of the driver's a path on this node stands for."""

import os
from collections.abc import Container

from tenure._code import local, pins
from tenure._native import Client

_OF_TOOLS = ("/.", "/__pycache__/", ".egg-info/", ".dist-info/")
driver: Client | None = None
start: tuple[str, str] | None = None
"""The folder in which this worker started and the driver's, unless they are one."""
others: list[str] = []
"""The driver's folders of code that this machine does not have."""
of_variables: list[str] = []
"""The paths in the caller's environment variables that this machine does not have."""
checkouts: list[str] = []
"""Those of the driver's folders at whose paths this machine has other folders of code."""
copies: dict[str, str] = {}
"""The driver's location of a module, by the folder that has this worker's copy."""
repeated: Container[str | None] = ()
"""The modules that the caller has imported."""


class UnsentDataError(RuntimeError):
    """It is no `OSError`, since `glob` and `os.walk` ignore those."""


def in_the_drivers_package(path: str) -> str:
    copy = next((it for it in copies if is_within(path, it)), None)
    return path if copy is None else moved(path, copy, os.path.dirname(copies[copy]))


def text_of(path: object) -> str | None:
    return os.fsdecode(path) if isinstance(path, str | bytes | os.PathLike) else None


def not_sent() -> str:
    return (
        f"That was not sent to {os.uname().nodename}, since only files inside a package travel with it. "
        "Send it with runtime_env['working_dir'] and use a relative path, keep it on a shared file system, "
        "or give its content to the task."
    )


def is_data(path: str, folder: str) -> bool:
    """Hidden files are taken to be those of tools, or each machine's own."""
    is_code = path.endswith((*local.CODE_SUFFIXES, ".pyc"))
    is_of_a_tool = any(it in f"{path.removeprefix(folder)}/" for it in _OF_TOOLS)
    return not is_code and not is_of_a_tool and local.is_local(os.path.dirname(path))


def drivers_file(path: str) -> str | None:
    if (drivers := drivers_folder(path, "")) is None:
        return None
    if os.path.isabs(path):  # That it is within the root says nothing: it may well mean this machine's file.
        heres = (*others, *of_variables, *map(os.path.dirname, copies), *(start or ()))
        if not any(is_within(os.path.normpath(path), it) for it in heres if it != "/"):
            return None
    theres = (*others, *of_variables, *map(os.path.dirname, copies.values()))
    common = max((os.path.commonpath([drivers, it]) for it in theres), key=len, default="")
    folder, name = os.path.split(drivers)  # A hidden file counts, but nothing inside a hidden folder does.
    return drivers if is_data(os.path.join(folder, name.lstrip(".")), common) else None


def drivers_folder(folder: str, pattern: str) -> str | None:
    try:
        path, current = os.path.abspath(folder), os.getcwd()
    except OSError:
        return None
    for copy, location in copies.items():
        if is_within(path, os.path.dirname(copy)):
            inside = os.path.join(copy, os.path.basename(location))
            drivers = moved(path, copy, os.path.dirname(location))
            is_sent = is_within(os.path.join(path, pattern), inside) and not changes_around(drivers)
            return None if is_sent else drivers
    if start is not None and not os.path.isabs(folder) and current == start[0]:
        return os.path.normpath(os.path.join(start[1], folder))
    if start is not None and path == start[0]:
        return start[1]
    if any(is_within(path, each) and is_data(path, each) for each in checkouts):
        return path
    if os.path.exists(path):  # Any other absolute path means this machine's folder, if it has one.
        return None
    if any(is_within(path, each) for each in (*others, *of_variables)):
        return path
    return moved(path, *start) if start is not None and is_within(path, start[0]) else None


def changes_around(drivers: str) -> list[str]:
    """What the driver has changed in a package, at this path, above it or below it."""
    return [it for it in pins.now().changed_data if is_within(drivers, it) or is_within(it, drivers)]


def is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(os.path.join(folder, ""))


def moved(path: str, old: str, new: str) -> str:
    return os.path.normpath(os.path.join(new, os.path.relpath(path, old)))
