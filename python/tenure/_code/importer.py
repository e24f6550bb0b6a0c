"""The worker's side: the driver's local modules come from their parcels, whatever else this machine has.

One that has no parcel comes from the driver's own files, or its import fails. It never comes from the node.

Python holds its global import lock while it calls `find_spec`, so nothing here may import a new module.
"""

import contextlib
import itertools
import json
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any, NamedTuple

from tenure._code import first_texts, folders, local, pins, questions, unsent
from tenure._code.guard import Guard
from tenure._code.packages import Differences
from tenure._code.parcels import Parcel
from tenure._code.sources import FOLDER_PREFIX, LOADED_PREFIX, MADE_BY_HAND, Source
from tenure._code.unsent import missing, old_checkouts
from tenure._native import Client, file_checksum


class _Place(NamedTuple):
    import_path: str
    original: str | None
    """The driver's own file or folder, if this worker sees the very same one, and may read all of it."""
    source: Source


class Importer:
    def __init__(
        self, client: Client, guard: Guard, differences: Differences, check_stub: Callable[[str], None]
    ) -> None:
        """`check_stub` raises unless tasks may import the real module in place of the driver's stub."""
        self._check_stub = check_stub
        self._client = client
        self._guard = guard
        self._differences = differences
        self._is_listed = dict.fromkeys(json.loads(client.want(pins.MISSED_KEY)), False)
        self._found_by_itself: set[str] = set()
        self._places: dict[str, _Place] = {}
        self._unsent: dict[str, Source] = {}
        self._py_module_names: set[str] = set()
        self._first_path: frozenset[str] = frozenset()
        self._parcel_paths: set[str] = set()
        self._names_in_folders: dict[str, list[str]] = {}
        pins.fetch_again = self._fetch

    def add_py_module(self, parcel: Parcel) -> str:
        """Returns the entry that the caller must put on `sys.path`."""
        copy = self._guard.add(parcel)
        self._py_module_names |= local.module_names(name for name in copy.manifest if name.endswith(".py"))
        return copy.folder

    def prefer_drivers(self, name: str, drivers_identity: str | None) -> None:
        """Fetches a module now if the node has another copy, which a subprocess would otherwise import."""
        folder = local.folder_of_importable(name)
        if folder is not None and not folders.is_same(folder, drivers_identity):
            self._fetch(name)

    def drivers_among(self, names: set[str]) -> set[str]:
        """Those of these loaded modules of which the driver has its own. It can add none later."""
        if not names:
            return set()
        self._client.want(LOADED_PREFIX + json.dumps(sorted(names)))
        listed = json.loads(self._client.want("names"))
        for name in sorted(names.intersection(listed) - self._places.keys()):
            self._fetch(name)
        sent = [entry for entry in sys.path if self._guard.is_sent(entry)]
        specs = (PathFinder.find_spec(name, sent) for name in names)
        return names & {*self._places, *self._unsent} | {spec.name for spec in specs if spec and spec.loader}

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        top = name.partition(".")[0]
        if name == top and top not in self._places and self._client.is_open:
            if top in sys.builtin_module_names:
                return None
            if self._may_be_local(top) and self._find_tasks_own(top) is None:
                self._fetch_from_added_folder(top)
                if top not in self._places and top not in self._unsent:
                    self._fetch(top)
            if top not in self._places and top not in self._unsent:
                self._differences.note_import(top)
        if top in self._unsent:
            return self._find_unsent(name, list(sys.path if path is None else path), target)
        if top not in self._places and top not in self._py_module_names:
            return self._find_edited(name, path)
        if name != top and top in self._places and (own := self._find_tasks_own(name)) is not None:
            return self._freeze(own) or own
        spec = self._find_in_parcels(name, list(sys.path if path is None else path), target)
        if spec is not None and (place := self._places.get(top)) is not None:
            _point_at_original(spec, place)
        return spec

    def _find_edited(self, name: str, path: Sequence[str] | None) -> ModuleSpec | None:
        """See `first_texts`."""
        if path is None:
            entries = (it for it in sys.path if isinstance(it, str) and it not in self._first_path)
            added = [it for it in entries if not self._guard.is_sent(it) and local.is_local(it)]
            for entry in added if self._first_path else ():
                first_texts.note_search(self._client, entry)
            own = PathFinder.find_spec(name, added) if added and self._first_path else None
            if own is None or (spec := PathFinder.find_spec(name)) is None or spec.origin != own.origin:
                return None
            self._found_by_itself.add(name)
        elif name.partition(".")[0] in self._found_by_itself:
            spec = PathFinder.find_spec(name, path)
        else:
            return None
        is_local = spec and spec.origin and local.is_local(os.path.dirname(spec.origin))
        return self._freeze(spec) if spec and is_local else None

    def _freeze(self, spec: ModuleSpec) -> ModuleSpec | None:
        old_checkouts.check_code(spec.origin or "")
        return first_texts.freeze(self._client, spec)

    def _find_unsent(self, name: str, path: list[str], target: ModuleType | None) -> ModuleSpec | None:
        source = self._unsent[top := name.partition(".")[0]]
        if (spec := self._find_in_parcels(name, path, target)) is not None:  # `runtime_env` has it.
            return spec
        if source.why_not_sent == MADE_BY_HAND:
            self._check_stub(top)
            return None
        stem = name.replace(".", "/")
        checksum = source.checksums.get(f"{stem}/__init__.py", source.checksums.get(f"{stem}.py"))
        location = source.shared_location() or ""
        if (name == top or checksum is not None) and not location:
            raise ModuleNotFoundError(f"The driver's module {name} was not sent: {source.why_not_sent}")
        if name == top:
            # A zip file is on the path itself. Anything else is found in the folder above it.
            zipped = [entry for entry in path if f"{entry}/".startswith(f"{location}/")]
            is_zipped = os.path.isfile(location) and zipped
            path = zipped if is_zipped else [os.path.dirname(location)]
        spec = PathFinder.find_spec(name, path, target)
        if spec is not None and checksum is not None and file_checksum(spec.origin or "") != checksum:
            raise ImportError(
                f"The module {name} has been edited since this job began to use it. Tasks import it from the "
                f"driver's folder, because {source.why_not_sent}"
            )
        return spec

    def _find_in_parcels(self, name: str, path: list[str], target: ModuleType | None) -> ModuleSpec | None:
        """Looks there first, or a package of the node's would hide a namespace package of the job's."""
        sent = [entry for entry in path if self._guard.is_sent(entry)]
        if (place := self._places.get(name)) is not None:
            sent.insert(0, place.import_path)
        spec = PathFinder.find_spec(name, list(dict.fromkeys(sent)), target)
        if spec is not None and spec.loader is None:
            # A namespace package may have installed parts too, which come from the node.
            parts: Any = spec.submodule_search_locations
            for entry in path:
                part = os.path.join(entry, name.rpartition(".")[2])
                if entry not in sent and os.path.isdir(part):
                    parts.append(part)
        return spec

    def iter_modules(self, prefix: str = "") -> list[tuple[str, bool]]:
        """For `pkgutil`, which cannot see the modules that have yet to be fetched."""
        found = missing.drivers_modules()
        return [(prefix + name, is_package) for name, is_package in found if self._may_be_local(name)]

    def note_start(self) -> None:
        self._first_path = frozenset(sys.path)
        first_texts.watch_writes(self._client)

    def _added_entries(self) -> list[str]:
        """Those that a task has put first on `sys.path`. Python ignores one that is no string."""
        ahead = itertools.takewhile(lambda entry: entry not in self._first_path, sys.path)
        return [
            it for it in ahead if self._first_path and isinstance(it, str) and it not in self._parcel_paths
        ]

    def _fetch_from_added_folder(self, name: str) -> None:
        """If a task has put one first that only the driver has. It wins over the driver's other module."""
        for entry in self._added_entries():
            if (spec := PathFinder.find_spec(name, [entry])) is not None and spec.origin is not None:
                break
            if (folder := unsent.drivers_folder_for(entry)) is not None:
                if folder not in self._names_in_folders:
                    names = self._client.want(FOLDER_PREFIX + json.dumps([folder, None]))
                    self._names_in_folders[folder] = json.loads(names) or []
                if name in self._names_in_folders[folder]:
                    return self._fetch(name, FOLDER_PREFIX + json.dumps([folder, name]))
        return None

    def _find_tasks_own(self, name: str) -> ModuleSpec | None:
        """The module in a folder that a task has put first, unless the driver had imported its own."""
        *parents, _ = parts = name.split(".")
        added = [os.path.join(entry, *parents) for entry in self._added_entries()]
        # Only a namespace package takes its modules from several folders.
        above = (local.spec_of(".".join(parts[:end])) for end in range(1, len(parts)))
        if not added or any(it is None or it.origin for it in above):
            return None
        if (spec := PathFinder.find_spec(name, added)) is None or spec.origin is None:
            return None
        place = self._places.get(parts[0])  # A forked child cannot ask the driver.
        source = place.source if place else Source.decode(self._client.want(f"module/{name}"))
        # The same path as the driver's is an old checkout, if it is not the very same folder.
        if source is None or spec.origin.startswith(source.location):
            return None
        is_imported = source.is_imported
        if is_imported and parents:  # That may have been for another part of the namespace package.
            is_imported = questions.ask(self._client, "has_imported", name) is not False
        return None if is_imported else spec

    def _may_be_local(self, name: str) -> bool:
        if name not in self._is_listed:
            self._is_listed[name] = bool(self._client.want(pins.LISTED_PREFIX + name))
        return self._is_listed[name] or name in pins.now().late_names

    def _fetch(self, name: str, key: str = "") -> None:
        if (source := Source.decode(self._client.want(key or pins.known().key_of(name)))) is None:
            return
        pins.fetched.update({} if key else {name: pins.known().key_of(name)})
        self._unsent.pop(name, None)
        if source.parcel is None:
            self._unsent[name] = source
            return
        copy = self._guard.add(source.parcel)
        here, original = copy.folder, source.shared_location()
        if original is not None and not _may_read_all(original, copy.manifest):
            _link_data_beside(original, here)
            original = None
        self._places[name] = _Place(here, original, source)
        if source.location and original is None:
            unsent.note_module(here, source.location)
        # Namespace packages look there for their parts, and so do the children of `multiprocessing`.
        sys.path.insert(0, here)
        self._parcel_paths.add(here)
        add_to_python_path([here])


def add_to_python_path(entries: list[str]) -> None:
    """So that a task's subprocesses find these first. An entry with a colon needs another path."""
    entries = [f"/proc/{os.getpid()}/fd/{os.open(it, os.O_PATH)}" if ":" in it else it for it in entries]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [*entries, os.environ.get("PYTHONPATH")]))


def _may_read_all(original: str, members: Iterable[str]) -> bool:
    """A node may run as another user. To `glob` or `configparser`, what is closed to it seems absent."""
    paths = {original}
    for member in members:
        parts = member.rstrip("/").split("/")[1:]
        paths.update(itertools.accumulate(parts, os.path.join, initial=original))
    # What a closed folder hides does not seem to exist, but that folder is among the paths too.
    return all(
        os.access(path, os.R_OK | os.X_OK if os.path.isdir(path) else os.R_OK) or not os.path.exists(path)
        for path in paths
    )


def _link_data_beside(original: str, copy: str) -> None:
    """`__file__` will be in the copy. What lies beside the driver's package must still be found."""
    with contextlib.suppress(OSError), os.scandir(os.path.dirname(original)) as entries:
        for entry in entries:
            if not entry.name.endswith((*local.CODE_SUFFIXES, ".pyc")) and not folders.has_code(entry.path):
                with contextlib.suppress(FileExistsError):  # It is the package, or another worker was first.
                    os.symlink(entry.path, os.path.join(copy, entry.name))


def _point_at_original(spec: ModuleSpec, place: _Place) -> None:
    """The code is the parcel's. But where the driver's files are at hand, `__file__` leads to them."""
    origin = spec.origin or ""
    if place.original is not None and origin.startswith(place.import_path) and origin.endswith(".py"):
        _, slash, within = os.path.relpath(origin, place.import_path).partition("/")
        if os.path.exists(original := place.original + slash + within):
            spec.origin = original
