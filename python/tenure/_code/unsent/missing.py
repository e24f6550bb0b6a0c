"""The files that a task lists, looks for or reads, and that the driver has added, changed or kept back."""

import functools
import os
import pkgutil
import sys
from collections.abc import Iterator
from types import FrameType

from tenure._code import pins, questions
from tenure._code.unsent import callers, old_checkouts, places
from tenure._code.unsent.places import UnsentDataError

_PATHS_PER_QUESTION = 100
_rewritten: set[str] = set()
"""The files of packages that this worker's tasks have written anew."""
missed: dict[str, str] = {}
"""The files that the running task has looked for in vain, each with the path that it has for the driver."""


def check_modules_in(folder: str) -> None:
    if places.driver is not None and (drivers := places.drivers_folder(folder, "*")) is not None:
        own = {it.name for it in pkgutil.iter_modules([folder])}
        for name, _ in questions.ask(places.driver, "modules", drivers) or ():
            if name not in own:
                raise UnsentDataError(
                    f"This task lists the modules in {folder}, where the driver would find {name}. "
                    + places.not_sent()
                )


def drivers_modules() -> Iterator[tuple[str, bool]]:
    """Those on its import paths that this machine lacks, each with whether it is a package."""
    for folder in dict.fromkeys(places.others):
        assert places.driver is not None
        yield from questions.ask(places.driver, "modules", folder) or ()


def check_version(path: str, flags: int, frame: FrameType | None) -> None:
    """`frame` is `None` for a read that the kernel has reported."""
    if not (path := os.path.abspath(path)).startswith(tuple(places.copies)) or path.endswith((".py", ".pyc")):
        return
    if flags & os.O_TRUNC:
        _rewritten.add(path)
    if flags & os.O_ACCMODE == os.O_WRONLY or path in _rewritten or not (changed := pins.now().changed_data):
        return
    drivers = places.in_the_drivers_package(path)
    is_changed = any(places.is_within(drivers, it) for it in changed if it[-1] != "/")
    if is_changed and (frame is None or _is_for_a_task(frame)):
        raise UnsentDataError(f"This task reads {path}, but {_has_changed(drivers)}")


def _is_for_a_task(frame: FrameType) -> bool:
    """The comparison of modules judges what a repeated import has read."""
    caller = frame.f_back.f_globals.get("__name__") if frame.f_back else None
    return callers.importing_module(frame) not in places.repeated and not str(caller).startswith(
        "tenure._code."
    )


def _has_changed(drivers: str) -> str:
    return (
        f"the driver has changed {drivers} since its package was sent to {os.uname().nodename}. Give the "
        "data to the task as an argument, or call tenure.shutdown() and tenure.init() to send it again."
    )


def check_listing(folder: str | None, pattern: str) -> None:
    if folder is None or places.driver is None:
        return
    if (drivers := places.drivers_folder(folder, pattern)) is None:
        return
    is_in_a_package = any(places.is_within(os.path.abspath(folder), it) for it in places.copies)
    changed = [it for it in places.changes_around(drivers) if it[-1] != "/"] if is_in_a_package else []
    if (
        is_in_a_package
        and places.changes_around(drivers)
        and callers.importing_module(sys._getframe()) in places.repeated
    ):
        return  # The driver's import may have come before the change.
    kept = changed and questions.ask(places.driver, "files", changed)
    for path in (it for it in changed if it not in (kept or ())):
        raise UnsentDataError(f"This task lists {folder}, but {_has_changed(path)}")
    for name in questions.ask(places.driver, "listing", drivers, pattern) or ():
        if not os.path.lexists(os.path.join(folder, name)):
            if os.path.abspath(folder) == drivers and old_checkouts.is_output_folder(drivers):
                return
            raise UnsentDataError(
                f"This task lists {os.path.join(folder, pattern)}, where the driver would find "
                f"{os.path.join(drivers, name)}. {places.not_sent()}"
            )


def note_if_missed(file: object, frame: FrameType | None) -> None:
    """It does not raise, since a task also looks for an output or a cache that it is about to make."""
    if (
        (frame := callers.asking_frame(frame)) is None
        or not (path := places.text_of(file))
        or os.path.exists(path)
    ):
        return
    if (drivers := places.drivers_file(path)) is None:
        return
    module = callers.importing_module(frame)
    if callers.is_of_the_job(frame):
        # What the lack of a file does to a repeated import shows when its module is compared.
        is_missed = module is None or module not in places.repeated
    else:
        is_missed = module is None and _has_the_driver(drivers)
    if is_missed:
        missed[os.path.abspath(path)] = drivers


@functools.lru_cache(maxsize=4096)
def _has_the_driver(path: str) -> bool:
    """Libraries often look for a file of settings that nobody has. That must not slow or doubt each task."""
    return places.driver is not None and bool(questions.ask(places.driver, "has_data", path))


def _keep_only_the_drivers(files: dict[str, str]) -> None:
    """Those that the driver has, unless the task has since made the same here."""
    assert places.driver is not None
    paths = [drivers for path, drivers in files.items() if not os.path.isdir(path)]
    batches = (paths[at : at + _PATHS_PER_QUESTION] for at in range(0, len(paths), _PATHS_PER_QUESTION))
    existing = {path for batch in batches for path in questions.ask(places.driver, "existing", batch) or ()}
    for path, drivers in list(files.items()):
        own = questions.content_of(path) if drivers in existing else None
        if drivers not in existing or (
            own is not None and own == questions.ask(places.driver, "content", drivers)
        ):
            del files[path]


def check_missed(files: dict[str, str]) -> None:
    """Raises if the driver has any of these, and this node has not. Removes the others."""
    _keep_only_the_drivers(files)
    for path, drivers in files.items():
        raise UnsentDataError(
            f"This task, or an earlier call of its function in this worker, went on without {path}, where "
            f"the driver would find {drivers}. {places.not_sent()} If tasks can do without it, as with a "
            "saved result, look for it in the driver, or keep it in a hidden folder such as .cache."
        )
