"""Under `tenure adopt`, tells which variables of a library's checkout the driver has changed before a call.

That command tries `local` on the whole package, so no worker compares those variables. A comparison could not
find the settings anyway, since hashes may order the package's tables differently in each import.
So the driver compares the package with what its own import has left.
"""

import contextlib
import sys
import threading
from collections.abc import Iterator
from types import FunctionType

from tenure._inspection import declarations, digests, drivers_uses, modules, sightings

packages = set[str]()
"""Those that are on trial. It is empty outside that command, and in a worker."""

_lock = threading.RLock()
_reader = digests.Reader()
_last: dict[str, digests.ModuleDigest] = {}
_pending = list[sightings.Sighting]()
"""The changes since the last call."""
_import_count = 0
"""How many imports of those packages' modules are running."""


def watch() -> None:
    """It is called as tenure is imported. A worker empties `packages`."""
    packages.update(it for it in declarations.on_trial().local if "." not in it)
    if early := packages & sys.modules.keys():
        others = (it for it in modules.job_modules() if it.partition(".")[0] not in packages)
        if any(others) or drivers_uses.has_script_acted():
            _pending.extend(sightings.Sighting("set", it, "") for it in early)
        _read()


@contextlib.contextmanager
def importing(name: str) -> Iterator[None]:
    """A worker repeats the package's own imports, so their changes are not the driver's."""
    if name.partition(".")[0] not in packages:
        yield
        return
    global _import_count
    with _lock:
        if not _import_count:
            _note_changes()
        _import_count += 1
    try:
        yield
    finally:
        with _lock:
            _import_count -= 1
            if not _import_count:
                _read()


def report() -> None:
    """The driver is making a call."""
    with _lock:
        if not _import_count:
            _note_changes()
        while _pending:
            sightings.record(*_pending.pop())


def _note_changes() -> None:
    if _last and _reader.has_changed():
        before, after = _last.copy(), _read()
        for module in before.keys() & after.keys():
            old, new = before[module].variables, after[module].variables
            for path in old.keys() | new.keys():
                if path not in old or path not in new or old[path].digest != new[path].digest:
                    is_code = type(modules.read((module, path))) is FunctionType
                    _pending.append(sightings.Sighting("set", f"{module}.{path}", sightings.CODE * is_code))


def _read() -> dict[str, digests.ModuleDigest]:
    tried = {name: it for name, it in modules.job_modules().items() if name.partition(".")[0] in packages}
    _last.clear()
    _last.update(_reader.read(tried, digests.Scope(modules.is_job, is_for_calls=False)))
    return _last
