"""The driver's side: it freezes local modules, and offers them to the workers of its job.

A module that the driver has imported is frozen before anything that could name it is sent. Any other is
frozen when a task first imports it. These are the keys that workers ask for:

| Key | Answer |
|---|---|
| `names` | The top-level modules that may be local |
| `runtime_env_names` | Those that may come from `runtime_env` instead |
| `module/NAME` | Its parcel and its location in the driver, or `null` if it is not local after all |
| `piece/DIGEST/INDEX` | A piece of a parcel |
| `packages` | The versions of the driver's installed packages |
| `report/...` | Nothing. The key says which versions differ on a node. |
"""

import contextlib
import importlib.util
import json
import os
import sys
import threading
import warnings
from importlib.machinery import ModuleSpec, PathFinder
from zipimport import zipimporter

from tenure._code import folders, local, packages, reloads
from tenure._code.parcels import Archive, exceeds
from tenure._native import Client
from tenure._runtime_env import RuntimeEnv

_MODULE_LIMIT_BYTES = 64 << 20
_NEVER_SENT = frozenset({"__main__", "__mp_main__", "sitecustomize", "tenure", "usercustomize"})
# How long a driver that is leaving waits for a warning that has arrived to be shown.
_STOP_TIMEOUT_S = 1

current: "Sender | None" = None
"""Only a driver has one."""


class Sender:
    """Keep it out of reference cycles, or its client holds the store open after `shutdown`."""

    def __init__(self, client: Client, env: RuntimeEnv, installed: packages.Inventory) -> None:
        self._client = client
        # These names, and the modules in these folders, are left to `runtime_env`.
        self._names_sent = env.module_names() | _NEVER_SENT
        self._folders_sent = {path for path in local.import_paths() if env.within_working_dir(path)}
        self._lock = threading.RLock()
        self._module_count = 0
        self._seen: set[str] = set()
        self._listed: list[tuple[str, int]] = []
        self._names: set[str] = set()
        self._frozen: set[str] = set()
        self._reloads = reloads.Reloads()
        self._mismatches = packages.Mismatches(installed)
        for archive in reversed(env.archives()):
            self._offer(archive)
        client.offer("names", b"[]")
        from_env = env.module_names().union(*map(local.candidates_in, self._folders_sent))
        client.offer("runtime_env_names", json.dumps(sorted(from_env)).encode())
        client.offer("packages", installed.encode())
        self._thread = threading.Thread(target=self._serve, name="tenure-code", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        """Call it once the client is closed."""
        self._reloads.stop()
        if self._thread is not threading.current_thread():
            self._thread.join(_STOP_TIMEOUT_S)

    def note_value(self) -> None:
        """A value has been pickled. There may be a million, so this is quick."""
        if len(sys.modules) != self._module_count or self._reloads.is_any_replaced():
            self.note_function()

    def note_function(self) -> None:
        """A function has been pickled, or modules have been loaded since the last submission."""
        if not self._client.is_open:  # In a forked child the lock may be taken for good.
            return
        with self._lock:
            known = len(self._names)
            self._list_folders()
            if (count := len(sys.modules)) != self._module_count:
                self._freeze_imported()
            if len(self._names) != known:
                self._client.offer("names", json.dumps(sorted(self._names)).encode())
            self._module_count = count  # Last, so that no other thread goes ahead of the offers.
            for warning in self._reloads.warnings():
                _warn(warning)

    def _is_sent(self, name: str) -> bool:
        return name in self._frozen or name in self._names_sent

    def _offer(self, archive: Archive) -> None:
        archive.offer(self._client)
        self._reloads.note_sent(archive)

    def _list_folders(self) -> None:
        entries = []
        for entry in local.search_path():
            with contextlib.suppress(OSError):
                entries.append((entry, os.stat(entry).st_mtime_ns))
        for entry, _ in set(entries).difference(self._listed):
            if entry not in self._folders_sent:
                candidates = local.candidates_in(entry)
                self._names |= candidates - self._names_sent
                self._warn_if_hidden(candidates & self._names_sent - _NEVER_SENT)
        self._listed = entries

    def _warn_if_hidden(self, names: set[str]) -> None:
        """`runtime_env` wins in tasks, even if the driver would import another module of the name."""
        for name in names - sys.modules.keys():
            if (spec := PathFinder.find_spec(name)) is not None and local.locations(spec):
                for warning in self._reloads.compare(name, spec):
                    _warn(warning)

    def _freeze_imported(self) -> None:
        new = sys.modules.copy().keys() - self._seen
        self._seen |= new
        specs = {name: spec for name in new if (spec := local.spec_of(name)) is not None}
        for name, spec in specs.items():
            if "." not in name and spec.name == name:
                self._freeze(name, spec)
        reloads.suspects.update(specs)

    def _freeze(self, name: str, spec: ModuleSpec) -> None:
        if self._is_sent(name):
            return
        try:
            if (packed := self._pack(name, spec)) is None:
                return
        except (OSError, ValueError) as error:
            remedy = "Install it on each node, or name it in runtime_env['py_modules']."
            _warn(f"tenure cannot send the module {name}: {error}. {remedy}")
            return
        archive, location = packed
        self._offer(archive)
        self._reloads.watch_data(name, archive)
        answer = [archive.parcel, location, folders.identity(os.path.dirname(location))]
        self._client.offer(f"module/{name}", json.dumps(answer).encode())
        self._frozen.add(name)
        self._names.add(name)

    def _pack(self, name: str, spec: ModuleSpec) -> tuple[Archive, str] | None:
        """A module's archive and its location here, unless it is not to be sent."""
        if isinstance(loader := spec.loader, zipimporter):
            path = os.path.abspath(loader.archive)
            if loader.prefix or not local.is_local(path) or path in self._folders_sent:
                return None
            _check_size({name: path})
            with open(path, "rb") as file:
                return Archive(file.read()), path
        paths = [path for path in local.locations(spec) if os.path.dirname(path) not in self._folders_sent]
        files = local.files_of(name, paths) if paths else {}
        for part, folder in local.editable_parts(name).items() if spec.origin is None else ():
            files = local.files_of(part, [folder]) | files
        if not files:
            return None
        _check_size(files)
        return Archive.of_files(files), paths[0] if paths else ""

    def _serve(self) -> None:
        while (key := self._client.next_wanted()) is not None:
            if not key.startswith(packages.REPORT_PREFIX):
                self._serve_module(key)
            elif (warning := self._mismatches.warning_for(key, self._is_sent)) is not None:
                _warn(warning)

    def _serve_module(self, key: str) -> None:
        name = key.removeprefix("module/")
        # Whatever a finder raises, the worker is answered. It then looks among its own packages.
        spec = None
        with contextlib.suppress(Exception):
            spec = importlib.util.find_spec(name)
        with self._lock:
            with contextlib.suppress(Exception):
                if spec is not None:
                    self._freeze(name, spec)
            if name not in self._frozen:
                self._client.offer(key, b"null")


def _check_size(files: dict[str, str]) -> None:
    if exceeds(files, _MODULE_LIMIT_BYTES):
        raise ValueError(f"it is larger than {_MODULE_LIMIT_BYTES >> 20} MiB")


def _warn(text: str) -> None:
    """A filter may turn a warning into an exception, which on the sender's thread nobody would see."""
    try:
        # Unlike `warn`, this does not hide a warning because an earlier job was given the same one.
        warnings.warn_explicit(text, UserWarning, "tenure", 0, module=__name__)
    except UserWarning:
        print(text, file=sys.stderr)
