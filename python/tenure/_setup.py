"""What a driver tells the workers of its job, so that its tasks run as they would beside it.

It travels with every function, so it names parcels rather than carrying them.
"""

import contextlib
import json
import os
import re
import sys
from typing import NamedTuple

from tenure._code import cache, local
from tenure._code.importer import Importer
from tenure._code.parcels import Parcel
from tenure._native import Client
from tenure._runtime_env import RuntimeEnv


class Setup(NamedTuple):
    folder: str | None
    import_paths: list[str]
    """Those that are relative are within the working directory."""
    working_dir: Parcel | None
    py_modules: list[Parcel]
    env_vars: dict[str, str]
    log_to_driver: bool
    logging_level: int | None = None
    logging_format: str | None = None

    @classmethod
    def of_this_process(cls, env: RuntimeEnv, log_to_driver: bool) -> "Setup":
        folder = None
        with contextlib.suppress(FileNotFoundError):
            folder = os.getcwd()
        # A worker has its own interpreter, whose libraries must not be hidden by this one's.
        paths = [env.within_working_dir(path) or path for path in local.import_paths()]
        working_dir = None if env.working_dir is None else env.working_dir.parcel
        py_modules = [archive.parcel for archive in env.py_modules]
        return cls(folder, paths, working_dir, py_modules, env.env_vars, log_to_driver)

    @classmethod
    def decode(cls, data: bytes) -> "Setup":
        folder, paths, working_dir, py_modules, *rest = json.loads(data)
        py_modules = [Parcel(*parcel) for parcel in py_modules]
        return cls(folder, paths, working_dir and Parcel(*working_dir), py_modules, *rest)

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def environment(self) -> dict[str, str]:
        """This process's variables with the job's, in which `${NAME}` stands for what was there before."""

        def expand(value: str) -> str:
            return re.sub(r"\$\{(\w+)\}", lambda match: os.environ.get(match[1], ""), value)

        return {**os.environ, **{name: expand(value) for name, value in self.env_vars.items()}}

    def apply(self, client: Client) -> None:
        """Prepares a worker. On another machine than the driver's, the driver's own paths need not exist."""
        sent = [cache.folder_of(parcel, client) for parcel in self.py_modules]
        if self.working_dir is not None:
            sent.insert(0, cache.folder_of(self.working_dir, client))
            os.chdir(sent[0])
        elif self.folder is not None:
            with contextlib.suppress(OSError):
                os.chdir(self.folder)
        if sent:
            os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [*sent, os.environ.get("PYTHONPATH")]))
        paths = [*sent, *(os.path.abspath(path) for path in self.import_paths if os.path.exists(path))]
        sys.path[:] = dict.fromkeys([*paths, *sys.path])
        Importer(client).install()
