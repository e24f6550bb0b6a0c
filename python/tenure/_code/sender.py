"""The driver's side: it freezes local modules, and offers them to the workers of its job.

A module that the driver has imported is frozen before anything that could name it is sent. Any other is
frozen when a task first imports it. These are the keys that workers ask for:

| Key | Answer |
|---|---|
| `names` | The top-level modules that may be local |
| `runtime_env_names` | Those that may come from `runtime_env` instead |
| `module/NAME` | A `Source`, or `null` if it is not local after all |
| `module/NAME/NUMBER` | The `Source` of a later version, which the driver has reloaded |
| `folder/...` | The modules in a folder that only a task has on its path, or the `Source` of one |
| `piece/DIGEST/INDEX` | A piece of a parcel |
| `text/...` | A file that a worker has found by itself: see `first_texts` |
| `pins`, `missed`, `first/NAME` | What has changed since earlier calls: see `pins` |
| `baseline/CHECKSUM` | The digests of the job's modules: see `_state.baselines` |
| `packages` | The versions of the driver's installed packages |
| `saved_packages` | The versions that the workers of a run's earlier launches had |
| `import/...` | Nothing, once the driver has judged the version of a package that the key names |
| `question/...` | What the driver's files are like now: see `questions` |
| `report/loaded/...` | Nothing. The key says which modules a worker began with. |
| `report/output/...` | Nothing. The key names a file that a task has written: see `outputs` |
| `report/versions/...` | Nothing. The key has the versions of a worker's packages. |
| `report/...` | Nothing. The key says which versions differ on a node. |
"""

import contextlib
import functools
import importlib.util
import json
import os
import sys
import threading
import warnings
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder
from types import FunctionType, ModuleType
from zipimport import zipimporter

from tenure._code import first_texts, local, outputs, packages, pins, questions, reloads
from tenure._code.package_data import PackageData
from tenure._code.parcels import Archive, exceeds
from tenure._code.runtime_env import RuntimeEnv
from tenure._code.sources import FOLDER_PREFIX, LOADED_PREFIX, MADE_BY_HAND, Source
from tenure._native import Client, Signs, file_checksum

_MODULE_LIMIT_BYTES = 64 << 20
_NOT_IN_WORKING_DIR = (
    "it is in runtime_env['working_dir'], which was packed without it. Either .gitignore or "
    "runtime_env['excludes'] leaves it out, or it was written after tenure.init()."
)
_NOT_DATA = "PyCapsule", "module"
# How long a driver that is leaving waits for a warning that has arrived to be shown.
_STOP_TIMEOUT_S = 1

current: "Sender | None" = None
"""Only a driver has one."""


class Sender:
    """Keep it out of reference cycles, or its client holds the store open after `shutdown`."""

    def __init__(
        self, client: Client, env: RuntimeEnv, installed: packages.Inventory, subjects: questions.Subjects
    ) -> None:
        self._client = client
        self._until_stopped = Signs()
        """Functions keep this, where a reference to the sender would keep the store open."""
        self.outputs = outputs.Outputs()
        self.searched_by_tasks = set[str]()
        """The folders that only tasks have on their path."""
        is_on_path = functools.partial(_is_on_path, self.searched_by_tasks)
        self._subjects: questions.Subjects = {
            **subjects,
            "is_output": self.outputs.has,
            "is_on_path": is_on_path,
        }
        # These names, and the modules in these folders, are left to `runtime_env`.
        self._names_sent = env.module_names() | local.NEVER_SENT
        self._folders_sent = {path for path in local.import_paths() if env.within_working_dir(path)}
        self._lock = threading.RLock()
        self._module_count = 0
        self._seen: set[str] = set()
        self._listed: list[tuple[str, int]] = []
        self._names: set[str] = set()
        self._names_offered: set[str] = set()
        self._loaded_by_workers: set[str] = set()
        self.frozen: set[str] = set()
        self.may_send_again = True
        """False if results are saved, since a saved run records one version of each module."""
        self.has_actors, self._version_count = False, 0
        self.baselines: dict[str, bytes] = {}
        self._reloads, self._data = reloads.Reloads(), PackageData()
        self._mismatches = packages.Mismatches(installed)
        for archive in reversed(env.archives()):
            self._offer(archive)
        client.offer("names", b"[]")
        client.offer(pins.MISSED_KEY, b"[]")
        self.missed: list[str] = []
        self.found_by_tasks: list[str] = []
        """The files of the modules in those folders."""
        self.on_found: Callable[[], None] = lambda: None
        """It is called for each new one, before the task gets it."""
        self.versions_of_workers: list[dict[str, str]] = []
        self.imported_by_workers: dict[str, str] = {}
        """The packages that they have imported in other versions than the run's. `on_found` is called too."""
        self._pin(pins.Pins())
        from_env = env.module_names().union(*map(local.candidates_in, self._folders_sent))
        client.offer("runtime_env_names", json.dumps(sorted(from_env)).encode())
        client.offer("packages", installed.encode())
        self._thread = threading.Thread(target=self._serve, name="tenure-code", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        """Call it once the client is closed."""
        self._until_stopped.spend()
        self._reloads.stop()
        self._data.stop()
        if self._thread is not threading.current_thread():
            self._thread.join(_STOP_TIMEOUT_S)

    def offer_baseline(self, key: str, packed: bytes) -> None:
        if self._client.is_open:
            self._client.offer(key, packed)
        self.baselines[key] = packed

    def note_value(self) -> None:
        """A value has been pickled. There may be a million, so this is quick."""
        if len(sys.modules) != self._module_count or self._reloads.is_any_replaced():
            self.note_function()

    def note_call(self) -> None:
        if self._data.is_any_written() or reloads.suspects:
            self.note_function()

    def note_function(self) -> None:
        """A function has been pickled, or modules have been loaded since the last submission."""
        if not self._client.is_open:  # In a forked child the lock may be taken for good.
            return
        with self._lock:
            # Each step notes its work only once that is done, so that the next call repeats one that
            # Ctrl-C has cut short.
            self._list_folders()
            if (count := len(sys.modules)) != self._module_count:
                self._freeze_imported()
            if len(self._names) != len(self._names_offered):
                self._offer_names(self._names - self._names_offered)
                self._names_offered = set(self._names)
            self._module_count = count  # Last, so that no other thread goes ahead of the offers.
            found = [*self._reloads.warnings(self._send_again), *self._data.warnings()]
            changed, reloaded = (tuple(sorted(it)) for it in (self._data.changed, self._reloads.reloaded))
            if (latest := pins.now()._replace(changed_data=changed, reloaded=reloaded)) != pins.now():
                self._pin(latest)
            for warning in found:
                _warn(warning)

    def _send_again(self, name: str) -> bool:
        """Earlier calls keep the key of their own version, which stays on offer for their rebuilds."""
        spec = local.spec_of(name) if self.may_send_again and name in self.frozen else None
        if spec is None or (source := self._source_of(name, spec)) is None:
            return False
        self._version_count += 1
        self._client.offer(
            key := f"module/{name}/{self._version_count}", source._replace(is_imported=True).encode()
        )
        others = (it for it in pins.now().versions if it != pins.now().key_of(name))
        self._pin(pins.now()._replace(versions=(*others, key)))
        if self.has_actors:
            _warn(f"{name} has been reloaded. The actors that exist keep its old code, so create them again.")
        return True

    def _pin(self, latest: pins.Pins) -> None:
        self._client.offer(pins.KEY, latest.encode())
        pins.enter(latest)

    def _offer_names(self, new: set[str]) -> None:
        self._check_not_too_late(new)
        if late := {it for it in new if not self._client.offer(pins.LISTED_PREFIX + it, b"listed")}:
            self._pin(pins.now()._replace(late_names=tuple(sorted(late.union(pins.now().late_names)))))
        self._client.offer("names", json.dumps(sorted(self._names)).encode())

    def _check_not_too_late(self, new_names: set[str]) -> None:
        """A worker gives up a module of its node's for the driver's only as it starts."""
        for name in sorted(new_names & self._loaded_by_workers):
            self._serve_module(f"module/{name}")
            if name in self.frozen:
                raise RuntimeError(
                    f"This job's workers have loaded their node's module {name}, and this driver has since "
                    "got its own. Call tenure.shutdown() and tenure.init(), or add its folder to sys.path "
                    "before the first task."
                )

    def _is_sent(self, name: str) -> bool:
        return name in self.frozen or name in self._names_sent

    def _offer(self, archive: Archive) -> None:
        archive.offer(self._client)
        self._reloads.note_sent(archive.checksums, archive.sources)

    def _list_folders(self) -> None:
        entries = []
        for entry in local.search_path():
            with contextlib.suppress(OSError):
                entries.append((entry, os.stat(entry).st_mtime_ns))
        for entry, _ in set(entries).difference(self._listed):
            candidates = local.candidates_in(entry)
            self._names |= candidates - self._names_sent
            if entry not in self._folders_sent:
                self._warn_if_hidden(candidates & self._names_sent - local.NEVER_SENT)
        self._listed = entries

    def _warn_if_hidden(self, names: set[str]) -> None:
        """`runtime_env` wins in tasks, even if the driver would import another module of the name."""
        for name in names - sys.modules.keys():
            if (spec := PathFinder.find_spec(name)) is not None and local.locations(spec):
                for warning in self._reloads.compare(name, spec):
                    _warn(warning)

    def _freeze_imported(self) -> None:
        new = sys.modules.copy().keys() - self._seen
        specs = {name: spec for name in new if (spec := local.spec_of(name)) is not None}
        for name in (it for it in new if "." not in it and it not in local.NEVER_SENT):
            spec = local.spec_of_replaced(name) or specs.get(name)
            if spec is not None and spec.name == name:
                self._freeze(name, spec)
            elif spec is None and not self._is_sent(name) and _is_made_by_hand(sys.modules.get(name)):
                self._offer_source(name, Source.unsent("", MADE_BY_HAND, {}))
        reloads.suspects.update(specs)
        self._seen |= new

    def _freeze(self, name: str, spec: ModuleSpec) -> None:
        if not self._is_sent(name) and (source := self._source_of(name, spec)) is not None:
            self._offer_source(name, source._replace(is_imported=name in sys.modules))

    def _offer_source(self, name: str, source: Source) -> None:
        self._client.offer(f"module/{name}", source.encode())
        self._names.add(name)
        self.frozen.add(name)

    def _source_of(self, name: str, spec: ModuleSpec) -> Source | None:
        """`None` if the module is not local. Only then may a worker import the node's own."""
        if isinstance(spec.loader, zipimporter):
            return self._pack_zipped(spec.loader)
        everywhere = local.locations(spec)
        paths = [path for path in everywhere if os.path.dirname(path) not in self._folders_sent]
        parts = {name: paths} if paths else {}
        if spec.origin is None:
            parts = {part: [folder] for part, folder in local.editable_parts(name).items()} | parts
        # A folder of data may just happen to have the name of a package that only nodes have.
        has_code = any(local.code_of(name, each) for each in (everywhere, *parts.values()))
        if not has_code and name not in sys.modules:
            return None
        if parts:
            return self._pack(name, parts, paths[0] if paths else "")
        if everywhere:  # It is left to the working directory, whose copy may lack some or all of it.
            return Source.unsent("", _NOT_IN_WORKING_DIR, dict.fromkeys(local.code_of(name, everywhere), ""))
        return None

    def _pack(self, name: str, parts: dict[str, list[str]], location: str) -> Source:
        files: dict[str, str] = {}
        withheld: set[str] = set()
        try:
            for part, paths in parts.items():
                files |= local.files_of(part, paths)
            _check_size(files)
            for part, paths in parts.items():
                withheld |= local.withheld_from(part, paths)
            archive = Archive.of_files(files, withheld - files.keys())
        except (OSError, ValueError) as error:
            return self._refuse(location, files, error)
        self._offer(archive)
        self._data.watch(name, parts, archive)
        return Source.sent(location, archive.parcel)

    def _pack_zipped(self, loader: zipimporter) -> Source | None:
        path = os.path.abspath(loader.archive)
        if not local.is_local(path) or path in self._folders_sent:
            return None
        try:
            if loader.prefix:
                raise ValueError("it is in a folder inside a zip file")
            _check_size({"": path})
            with open(path, "rb") as file:
                archive = Archive(file.read())
        except (OSError, ValueError) as error:
            return self._refuse(path, {}, error)
        self._offer(archive)
        return Source.sent(path, archive.parcel)

    def _refuse(self, location: str, files: dict[str, str], error: Exception) -> Source:
        """Nodes that see the driver's folder can import it from there, for as long as it is not edited."""
        code = {member: path for member, path in files.items() if member.endswith(local.CODE_SUFFIXES)}
        checksums = {member: file_checksum(path) or "" for member, path in code.items()}
        self._reloads.note_sent(checksums, code)
        why = f"{error}. Leave its data out with .gitignore, or name it in runtime_env['py_modules']."
        return Source.unsent(location, why, checksums)

    def _serve(self) -> None:
        while (key := self._client.next_wanted()) is not None:
            if key.startswith(packages.IMPORT_PREFIX):
                self.imported_by_workers |= json.loads(key.removeprefix(packages.IMPORT_PREFIX))
                self.on_found()
                self._client.offer(key, b"")
            elif key.startswith(packages.VERSIONS_PREFIX):
                self.versions_of_workers.append(json.loads(key.removeprefix(packages.VERSIONS_PREFIX)))
            elif key.startswith(questions.PREFIX):
                self._client.offer(key, questions.answer(key, self._subjects))
            elif key.startswith(outputs.PREFIX):
                self.outputs.note(key)
            elif key.startswith(pins.LISTED_PREFIX):
                self.missed.append(key.removeprefix(pins.LISTED_PREFIX))
                self._client.offer(pins.MISSED_KEY, json.dumps(self.missed).encode())
            elif key.startswith(first_texts.PREFIX):
                with contextlib.suppress(ValueError):
                    self.found_by_tasks += json.loads(key.removeprefix(first_texts.PREFIX))[1:]
                self.on_found()
                self._client.offer(key, first_texts.answer(key))
            elif key.startswith(FOLDER_PREFIX):
                answer = b"null"
                with contextlib.suppress(Exception):
                    answer = self._from_folder(*json.loads(key.removeprefix(FOLDER_PREFIX)))
                self._client.offer(key, answer)
            elif not key.startswith(packages.REPORT_PREFIX):
                self._serve_module(key)
            elif key.startswith(LOADED_PREFIX):
                self._loaded_by_workers.update(json.loads(key.removeprefix(LOADED_PREFIX)))
            elif (warning := self._mismatches.warning_for(key, self._is_sent)) is not None:
                _warn(warning)

    def _from_folder(self, folder: str, name: str | None) -> bytes:
        """What this process has imported wins, as it would if it ran the task itself."""
        if folder in local.search_path():
            return b"null"
        if name is None:
            self.searched_by_tasks.add(os.path.realpath(folder))
            return json.dumps(sorted(local.candidates_in(folder) - local.NEVER_SENT)).encode()
        spec = None if name in sys.modules else PathFinder.find_spec(name, [folder])
        if spec is None or spec.origin is None or not (paths := local.locations(spec)):
            return b"null"
        try:
            _check_size(files := local.files_of(name, paths))
            archive = Archive.of_files(files, local.withheld_from(name, paths))
        except (OSError, ValueError) as error:
            return Source.unsent(paths[0], f"{error}.", {}).encode()
        archive.offer(self._client)
        self.found_by_tasks += files.values()
        self.on_found()
        return Source.sent(paths[0], archive.parcel).encode()

    def _serve_module(self, key: str) -> None:
        name = key.removeprefix("module/")
        # Whatever a finder raises, the worker is answered. It then looks among its own packages.
        spec = None
        with contextlib.suppress(Exception):
            spec = local.spec_of_replaced(name) or importlib.util.find_spec(name)
        with self._lock:
            with contextlib.suppress(Exception):
                if spec is not None:
                    self._freeze(name, spec)
            if name not in self.frozen:
                self._client.offer(key, b"null")


def note_signs(signs: Signs) -> None:
    """While those hold, `note_call` has nothing to do."""
    if (sender := current) is None:
        signs.add_variables(globals(), "current")
    else:
        signs.include(sender._until_stopped)
        signs.add_length(reloads.suspects, 0)
        sender._data.note_signs(signs)


def _is_on_path(others: set[str], folder: str) -> bool:
    """If not, it adds the folder to `others`."""
    if not (is_on_path := folder in map(os.path.realpath, local.search_path())):
        others.add(folder)
    return is_on_path


def _is_made_by_hand(module: object) -> bool:
    """With data or code of its own. Cython and SWIG make modules too, with nothing but native objects."""
    if type(module) is not ModuleType or "__file__" in vars(module):
        return False
    if module is sys.modules.get("cython_runtime"):  # Cython may add a flag for its tracebacks there.
        return False
    values = (it for name, it in vars(module).copy().items() if name[:1] != "_")
    return any(
        type(it) is FunctionType or not (callable(it) or type(it).__name__ in _NOT_DATA) for it in values
    )


def _check_size(files: dict[str, str]) -> None:
    if exceeds(files, _MODULE_LIMIT_BYTES):
        largest = max(files.values(), key=os.path.getsize)
        raise ValueError(
            f"it takes more than {_MODULE_LIMIT_BYTES >> 20} MiB, and its largest file is {largest}"
        )


def _warn(text: str) -> None:
    """A filter may turn a warning into an exception, which on the sender's thread nobody would see."""
    try:
        # Unlike `warn`, this does not hide a warning because an earlier job was given the same one.
        warnings.warn_explicit(text, UserWarning, "tenure", 0, module=__name__)
    except UserWarning:
        print(text, file=sys.stderr)
