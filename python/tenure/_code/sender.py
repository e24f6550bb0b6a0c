"""The driver's side: it freezes local modules, and offers them to the workers of its job.

A module that the driver has imported is frozen before anything that could name it is sent. Any other is
frozen when a task first imports it. These are the keys that workers ask for:

| Key | Answer |
|---|---|
| `names` | The top-level modules that may be local |
| `module/NAME` | Its parcel and where the driver has it, or `null` if it is not local after all |
| `piece/DIGEST/INDEX` | A piece of a parcel |
"""

import contextlib
import importlib.util
import json
import os
import sys
import threading
import warnings
from collections.abc import Set
from importlib.machinery import ModuleSpec

from tenure._code import local
from tenure._code.parcels import Archive, exceeds
from tenure._native import Client

_MODULE_LIMIT_BYTES = 64 << 20
_NEVER_SENT = frozenset({"__main__", "__mp_main__", "sitecustomize", "tenure", "usercustomize"})

current: "Sender | None" = None
"""Only a driver has one."""


class Sender:
    def __init__(self, client: Client, names_sent: Set[str], folders_sent: Set[str]) -> None:
        """The names, and the modules in the folders, are left to `runtime_env`."""
        self._client = client
        self._names_sent = names_sent | _NEVER_SENT
        self._folders_sent = folders_sent
        self._lock = threading.RLock()
        self._module_count = 0
        self._seen: set[str] = set()
        self._listed: list[tuple[str, int]] = []
        self._names: set[str] = set()
        self._frozen: set[str] = set()
        self._imported: dict[str, object] = {}
        """The spec that each frozen module had. A reload gives it another."""
        client.offer("names", b"[]")
        threading.Thread(target=self._serve, name="tenure-code", daemon=True).start()

    def note_value(self) -> None:
        """A value has been pickled. There may be a million, so this is quick."""
        if len(sys.modules) != self._module_count:
            self.note_function()

    def note_function(self) -> None:
        """A function has been pickled."""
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
            self._warn_of_reloads()

    def _list_folders(self) -> None:
        folders = []
        for folder in local.import_paths():
            with contextlib.suppress(OSError):
                folders.append((folder, os.stat(folder).st_mtime_ns))
        for folder, _ in set(folders).difference(self._listed):
            if folder not in self._folders_sent:
                self._names |= local.names_in(folder) - self._names_sent
        self._listed = folders

    def _freeze_imported(self) -> None:
        new = sys.modules.copy().keys() - self._seen
        self._seen |= new
        for name in new:
            if "." not in name and (spec := _spec_of(name)) is not None and spec.name == name:
                self._freeze(name, spec)
        for name in new:
            if name.partition(".")[0] in self._frozen:
                self._imported[name] = _spec_of(name)

    def _freeze(self, name: str, spec: ModuleSpec) -> None:
        if name in self._frozen or name in self._names_sent:
            return
        try:
            paths = local.locations(spec)
            if not paths or os.path.dirname(paths[0]) in self._folders_sent:
                return
            if not (files := local.files_of(name, paths)):
                return
            if exceeds(files, _MODULE_LIMIT_BYTES):
                raise ValueError(f"it is larger than {_MODULE_LIMIT_BYTES >> 20} MiB")
            archive = Archive.of_files(files)
        except (OSError, ValueError) as error:
            remedy = "Install it on each node, or name it in runtime_env['py_modules']."
            warnings.warn(f"tenure cannot send the module {name}: {error}. {remedy}", stacklevel=1)
            return
        archive.offer(self._client)
        self._client.offer(f"module/{name}", json.dumps([archive.parcel, paths[0]]).encode())
        self._frozen.add(name)
        self._names.add(name)

    def _warn_of_reloads(self) -> None:
        for name, before in self._imported.items():
            if (spec := _spec_of(name)) is not None and spec is not before:
                self._imported[name] = spec
                warnings.warn(
                    f"The module {name} has been reloaded, but a job's tasks keep its first version. "
                    "Call tenure.shutdown() and tenure.init() to run the new one.",
                    stacklevel=1,
                )

    def _serve(self) -> None:
        while (key := self._client.next_wanted()) is not None:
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


def _spec_of(name: str) -> ModuleSpec | None:
    """It does not go through `getattr`, which would load a lazy module."""
    try:
        spec = object.__getattribute__(sys.modules.get(name), "__spec__")
    except AttributeError:
        return None
    return spec if isinstance(spec, ModuleSpec) else None
