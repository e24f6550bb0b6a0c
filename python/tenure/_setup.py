"""What a driver tells the workers of its job, so that its tasks run as they would beside it."""

import contextlib
import json
import os
import sys
from collections.abc import Mapping
from typing import NamedTuple


class Setup(NamedTuple):
    folder: str | None
    import_paths: list[str]
    env_vars: dict[str, str]
    log_to_driver: bool

    @classmethod
    def of_this_process(cls, runtime_env: Mapping[str, object] | None, log_to_driver: bool) -> "Setup":
        folder, paths = None, []
        with contextlib.suppress(FileNotFoundError):
            folder = os.getcwd()
            paths = [os.path.abspath(path) for path in sys.path]
        # A worker has its own interpreter, whose libraries must not be hidden by this one's.
        libraries = tuple(os.path.join(prefix, "lib") for prefix in (sys.prefix, sys.base_prefix))
        paths = [path for path in paths if not path.startswith(libraries)]
        return cls(folder, paths, _env_vars({} if runtime_env is None else runtime_env), log_to_driver)

    @classmethod
    def decode(cls, data: bytes) -> "Setup":
        return cls(*json.loads(data))

    def encode(self) -> bytes:
        return json.dumps(self).encode()

    def apply(self) -> None:
        """Prepares a worker. On another machine than the driver's, the paths need not exist."""
        os.environ.update(self.env_vars)
        sys.path[:0] = [path for path in self.import_paths if path not in sys.path and os.path.exists(path)]
        if self.folder is not None:
            with contextlib.suppress(OSError):
                os.chdir(self.folder)


def _env_vars(runtime_env: Mapping[str, object]) -> dict[str, str]:
    if not isinstance(runtime_env, Mapping):
        raise TypeError(f"runtime_env must be a dict, not {runtime_env!r}.")
    if unsupported := sorted(set(runtime_env) - {"env_vars"}):
        raise ValueError(
            f"runtime_env supports only 'env_vars', not {', '.join(map(repr, unsupported))}. "
            "Install code and packages in each node's own environment."
        )
    variables = runtime_env.get("env_vars", {})
    if not isinstance(variables, Mapping):
        raise TypeError(f"runtime_env['env_vars'] must be a dict, not {variables!r}.")
    for name, value in variables.items():
        if not isinstance(name, str) or not isinstance(value, str):
            raise TypeError(
                f"runtime_env['env_vars'] must map strings to strings, not {name!r} to {value!r}."
            )
        if not name or "=" in name or "\0" in name + value:
            raise ValueError(f"runtime_env['env_vars'] cannot set {name!r}: no environment can hold it.")
    return dict(variables)
