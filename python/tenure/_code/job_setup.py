"""What a driver tells the workers of its job, so that its tasks run as they would beside it.

It travels with every function, so it names parcels rather than carrying them.
"""

import json
import logging
import os
import re
import sys
from collections.abc import Callable
from importlib.machinery import PathFinder
from typing import NamedTuple

from tenure._code import folders, imports, left_out, local, packages, parcels, precedence, unsent
from tenure._code.guard import Guard
from tenure._code.importer import Importer, add_to_python_path
from tenure._code.parcels import Parcel
from tenure._code.runtime_env import RuntimeEnv
from tenure._code.unsent import submitted
from tenure._interpreter import worker_environment
from tenure._native import Client, FolderWatch

# What a worker may have imported before it learns of its job.
_PRELOADED = sys.stdlib_module_names | {"cloudpickle", "numpy", "tblib"}


class Setup(NamedTuple):
    working_dir: Parcel | None
    py_modules: list[Parcel]
    job_key: str
    """Names the job's own copies of its parcels on a node."""
    folder: folders.Current | None
    import_paths: list[tuple[str, str | None]]
    """Each with its `folders.identity`. Those that are relative are within the working directory."""
    replaced_modules: list[str]
    """Modules that a worker may have preloaded, and of which the job has its own."""
    editable_modules: dict[str, str | None]
    """The driver's editable installs, each with the `folders.identity` of its source."""
    packages_checksum: str
    env_vars: dict[str, str]
    command_line: list[str]
    """`sys.argv`, which a module may read as it is imported."""
    log_to_driver: bool
    logging_level: int | None = None
    logging_format: str | None = None
    drivers_logging_level: int = logging.WARNING
    driver_has_log_handler: bool = False
    keep: bool | None = None
    namespace: str | None = None
    optimize: int = sys.flags.optimize
    """How often the driver was given `-O`, which turns assertions off."""
    has_a_run: bool = False
    """Whether it saves checkpoints."""
    launch_folder: tuple[str, str | None] | None = None
    """That of a submitted script, with its `folders.identity`."""

    @classmethod
    def of_this_process(cls, env: RuntimeEnv, installed: packages.Inventory, log_to_driver: bool) -> "Setup":
        # A worker has its own interpreter, whose libraries must not be hidden by this one's.
        paths = local.import_paths()
        return cls(
            working_dir=None if env.working_dir is None else env.working_dir.parcel,
            py_modules=[archive.parcel for archive in env.py_modules],
            job_key=os.urandom(8).hex(),
            folder=folders.current(),
            import_paths=[(env.within_working_dir(path) or path, folders.identity(path)) for path in paths],
            replaced_modules=_replaced_modules(env),
            editable_modules=_editable_modules(env),
            packages_checksum=installed.checksum(),
            env_vars=env.env_vars,
            command_line=list(map(str, sys.argv)),
            log_to_driver=log_to_driver,
            launch_folder=left_out.launch_folder(),
        )

    @classmethod
    def decode(cls, data: bytes) -> "Setup":
        working_dir, py_modules, *rest = json.loads(data)
        return cls(working_dir and Parcel(*working_dir), [Parcel(*parcel) for parcel in py_modules], *rest)

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def environment(self, tasks_own: dict[str, str], gpus: list[int]) -> dict[str, str]:
        """This process's variables with the job's and the task's, where `${NAME}` is what was there."""

        def expand(value: str) -> str:
            return re.sub(r"\$\{(\w+)\}", lambda match: os.environ.get(match[1], ""), value)

        added = worker_environment.settable(self.env_vars | tasks_own, gpus)
        if self.optimize != sys.flags.optimize:
            added.setdefault("PYTHONOPTIMIZE", str(self.optimize or ""))
        return {**os.environ, **{name: expand(value) for name, value in added.items()}}

    def apply(
        self, client: Client, pack_error: Callable[[OSError], bytes], check_stub: Callable[[str], None]
    ) -> FolderWatch:
        """Prepares a worker, and returns the watch on its files."""
        imports.stop_recording()
        worker_environment.of_the_job = self.env_vars
        sys.argv[:] = self.command_line or sys.argv
        parcels.load_unpacker()
        differences = packages.Differences(client, self.packages_checksum, self.has_a_run)
        guard = Guard(client, self.job_key, pack_error)
        importer = Importer(client, guard, differences, check_stub)
        sent = [importer.add_py_module(parcel) for parcel in self.py_modules]
        if self.working_dir is not None:
            sent.insert(0, guard.enter_working_dir(self.working_dir))
        else:
            folders.enter(self.folder)
        if sent:
            add_to_python_path(sent)
        # Before the driver's paths are added, since a subprocess does not have those.
        for name, identity in self.editable_modules.items():
            importer.prefer_drivers(name, identity)
        fetched = [entry for entry in sys.path if guard.is_sent(entry)]
        paths = [
            folders.shared_path(path, identity) if os.path.isabs(path) else os.path.abspath(path)
            for path, identity in self.import_paths
        ]
        sys.path[:] = dict.fromkeys([*fetched, *sent, *filter(None, paths), *sys.path])
        precedence.establish(guard.is_sent)
        _forget({*self.replaced_modules, *_stale_startup_modules(importer)})
        sys.meta_path.insert(0, importer)
        importer.note_start()
        unsent.watch(client, self.folder, self.import_paths, self.working_dir is not None)
        if self.launch_folder is not None and submitted.watch_worker(client, *self.launch_folder):
            unsent.watch_directory()
        return guard.watch


def _stale_startup_modules(importer: Importer) -> set[str]:
    """What the node's `sitecustomize` or `.pth` files have imported, if the job has its own of any of it."""
    loaded = {name.partition(".")[0] for name in sys.modules} - _PRELOADED - local.NEVER_SENT
    if not (replaced := importer.drivers_among(loaded)):
        return set()
    # The others may have imported those. They are loaded again too, unless native code rules that out.
    specs = filter(None, map(local.spec_of, list(sys.modules)))
    native = {spec.name.partition(".")[0] for spec in specs if (spec.origin or "").endswith(".so")}
    return replaced | loaded - native


def _forget(top_level: set[str]) -> None:
    for name in [name for name in sys.modules if name.partition(".")[0] in top_level]:
        del sys.modules[name]


def _editable_modules(env: RuntimeEnv) -> dict[str, str | None]:
    names = set().union(*map(local.editable_names, local.search_path())) - env.module_names() - {"tenure"}
    found = {name: local.folder_of_importable(name) for name in sorted(names)}
    return {name: folders.identity(path) for name, path in found.items() if path and local.is_local(path)}


def _replaced_modules(env: RuntimeEnv) -> list[str]:
    candidates = set().union(*map(local.candidates_in, local.search_path())) & _PRELOADED
    specs = (local.spec_of(name) or PathFinder.find_spec(name) for name in candidates)
    own = {spec.name for spec in specs if spec is not None and local.locations(spec)}
    return sorted(own | env.module_names() & _PRELOADED)
