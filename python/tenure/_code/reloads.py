"""Warns when the driver runs another version of a module than the one that its tasks get.

**Modules are compared by name**, since that is all that a pickle has of them. Editing a file is harmless
until the driver loads it, so a module is compared with what was sent only after it may have been loaded: when
it is new in `sys.modules`, when Python has looked for it, or when IPython's `%autoreload` has had its turn.
"""

import contextlib
import operator
import os
import sys
import time
from collections.abc import Iterator, Mapping
from importlib.machinery import ModuleSpec
from typing import Any, NamedTuple

from tenure._code import imports, local, outputs, parcels, rewrites
from tenure._code.parcels import Archive
from tenure._native import file_checksum

suspects: set[str] = set()
"""The modules to compare. Every submission asks whether there are any."""

_AUTORELOAD = "IPython.extensions.autoreload"
_RESTART = "Call tenure.shutdown() and tenure.init() to run the new one."
_NOT_DATA = (*local.CODE_SUFFIXES, ".pyc", "/")
# After a look at the data files, the next waits this many times as long as that one took.
_DATA_REST_FACTOR = 20


class _Sent(NamedTuple):
    checksum: str
    path: str | None
    """Where it was read from, unless that was an archive."""


class _Listing:
    """The names of a package's files, as it was sent."""

    def __init__(self, parts: dict[str, list[str]], archive: Archive) -> None:
        self._parts, self._sent = parts, set(archive.names)
        self._stamps: dict[str, object] = dict.fromkeys(parcels.folders_among(archive.sources))

    def difference(self) -> str | None:
        """A data file that has been added or removed. It looks only if a folder has changed."""
        if (stamps := {it: outputs.stamp_of(it) for it in self._stamps}) == self._stamps:
            return None
        self._stamps, parts = stamps, self._parts.items()
        files = [it for part in parts for it in local.files_of(*part)]
        ignored = {it for part in parts for it in local.withheld_from(*part)}
        added = (it for it in files if self._sent.isdisjoint(parcels.with_folders(it)))
        removed = self._sent - ignored - {it for name in files for it in parcels.with_folders(name)}
        return next((it for it in (*added, *removed) if not it.endswith(_NOT_DATA)), None)


class Reloads:
    def __init__(self) -> None:
        self._modules: dict[str, _Sent] = {}
        self._files: dict[str, str] = {}
        """Their checksums. A file in a folder of the working directory may be imported under any name."""
        self._compared: dict[str, object] = {}
        """The sent modules, as they were in `sys.modules` when they were last compared."""
        self._top_level: dict[str, object] = {}
        """A few of those, which are looked at for every value that is pickled."""
        self._mentioned: dict[str, tuple[str, str]] = {}
        """For each module that differs: its checksum in the driver, and what was said of it."""
        self._data: dict[str, tuple[str, object]] = {}
        """For each file of package data: its module, and its status when it was last found as it was sent."""
        self._listings: list[_Listing] = []
        """Of the packages whose lists of files have not been mentioned."""
        self._data_due = 0.0
        self._watcher: rewrites.Watcher | None = None
        self._shell: Any = sys.modules["IPython"].get_ipython() if "IPython" in sys.modules else None
        sys.meta_path.insert(0, self)
        if self._shell is not None:
            self._shell.events.register("pre_run_cell", self._before_cell)

    def stop(self) -> None:
        with contextlib.suppress(ValueError):
            sys.meta_path.remove(self)
            if self._shell is not None:
                self._shell.events.unregister("pre_run_cell", self._before_cell)
        suspects.clear()
        if self._watcher is not None:
            self._watcher.stop()

    def note_sent(self, checksums: Mapping[str, str], sources: Mapping[str, str]) -> None:
        """Tasks take a module from the last archive that has it."""
        for member, checksum in checksums.items():
            if (path := sources.get(member)) is not None:
                self._files[path] = checksum
            if member.endswith(".py"):
                name = member.removesuffix(".py").removesuffix("/__init__").replace("/", ".")
                self._modules[name] = _Sent(checksum, path)

    def watch_data(self, module: str, parts: dict[str, list[str]], archive: Archive) -> None:
        """Unlike code, data needs no reload to take effect in the driver."""
        if any(os.path.isdir(it) for places in parts.values() for it in places):
            self._listings.append(_Listing(parts, archive))
        paths = [path for path in archive.sources.values() if not path.endswith(local.CODE_SUFFIXES)]
        self._data |= dict.fromkeys(paths, (module, None))
        for path in paths:
            if not path.endswith("/"):
                self._watcher = self._watcher or rewrites.Watcher()
                self._watcher.add(path)

    def is_data_written(self) -> bool:
        """Every submission asks. If so, the next `warnings` compares it."""
        if self._watcher is None or not (paths := self._watcher.written()):
            return False
        for path in paths:
            self._data[path] = self._data[path][0], None
        self._data_due = 0.0
        return True

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        """Leaves the finding to the others. `importlib.reload` calls it too."""
        suspects.add(name)

    def _before_cell(self, *_: object) -> None:
        # `%autoreload` patches functions in place, and never imports.
        if _AUTORELOAD in sys.modules:
            suspects.update(sys.modules.copy())

    def is_any_replaced(self) -> bool:
        """A program can put another module in `sys.modules` without a search, as with `module_from_spec`."""
        compared = self._top_level
        return any(map(operator.is_not, map(sys.modules.get, compared), compared.values()))

    def warnings(self) -> Iterator[str]:
        compared = self._compared
        suspects.update(name for name, module in compared.items() if sys.modules.get(name) is not module)
        by_package: dict[str, str] = {}  # One warning at a time is enough for each.
        while suspects:
            if (spec := local.spec_of(name := suspects.pop())) is not None:
                if spec.origin in self._files:
                    self._modules.setdefault(name, _Sent(self._files[spec.origin], spec.origin))
                for warning in self.compare(name, spec):
                    by_package.setdefault(name.partition(".")[0], warning)
            if name in self._modules:
                compared[name] = sys.modules.get(name)
        # It is replaced rather than changed, since other threads read it without the sender's lock.
        self._top_level = {name: module for name, module in compared.items() if "." not in name}
        yield from by_package.values()
        yield from self._compare_listings()
        if self._data and (start := time.monotonic()) >= self._data_due:
            yield from self._compare_data()
            self._data_due = start + _DATA_REST_FACTOR * (time.monotonic() - start)

    def compare(self, name: str, spec: ModuleSpec) -> Iterator[str]:
        """A warning, if the driver has or would get other code under this name than its tasks."""
        if (sent := self._modules.get(name)) is None or (
            checksum := file_checksum(spec.origin or "")
        ) is None:
            return
        if spec.name != name and local.has_replaced_itself(name, sent.path):  # It forwards in tasks too.
            return
        mentioned = self._mentioned.pop(name, None)
        if checksum == sent.checksum:
            if name not in sys.modules or _AUTORELOAD in sys.modules:
                return
            if not imports.was_edited_since_import(spec, checksum):
                return
            what = (
                "has been edited since this driver imported it, and tasks get the edited version. Reload it, "
                "so that both run the same code."
            )
        elif spec.origin == sent.path:
            what = f"has been reloaded or changed, but a job's tasks keep its first version. {_RESTART}"
        else:
            what = (
                f"is {spec.origin} in this driver, but its tasks run {sent.path or 'the one in an archive'}, "
                "which differs. A job has one module of each name: the first that was sent, and runtime_env "
                "comes first. Give the two different names, or use a job for each."
            )
        self._mentioned[name] = checksum, what
        if mentioned != (checksum, what):
            yield f"The module {name} {what}"

    def _compare_listings(self) -> Iterator[str]:
        for listing in self._listings.copy():
            name = None
            with contextlib.suppress(OSError):  # Its folder has gone.
                name = listing.difference()
            if name is not None:
                self._listings.remove(listing)
                yield (
                    f"A package has changed since it was sent, and tasks do not know that {name} has been "
                    f"added or removed, except through __file__ on a node that shares that folder. {_RESTART}"
                )

    def _compare_data(self) -> Iterator[str]:
        mentioned = set()
        for path, (module, status) in list(self._data.items()):
            if (now := _status(path)) in (status, None):
                continue
            self._data[path] = module, now
            if file_checksum(path) in (self._files[path], None):
                continue
            if self._watcher is not None:  # A file that keeps changing must not slow every call.
                self._watcher.paths.discard(path)
            if module not in mentioned:
                mentioned.add(module)
                yield (
                    f"{path} has changed since it was sent with the module {module}. Tasks read its first "
                    f"version, except through __file__ on a node that shares that folder. {_RESTART}"
                )


def _status(path: str) -> object:
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return status.st_ino, status.st_size, status.st_ctime_ns
    return None
