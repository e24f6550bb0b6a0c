"""`init(runtime_env=...)`: checked, and its files packed, before the job starts."""

import os
import pkgutil
from collections.abc import Callable, Mapping
from types import ModuleType
from typing import NamedTuple

from tenure import _native
from tenure._code import local
from tenure._code.parcels import Archive, exceeds
from tenure._interpreter import unsupported

_FIELDS = ("env_vars", "excludes", "pip", "py_modules", "uv", "worker_process_setup_hook", "working_dir")
_LIMIT_BYTES = 500 << 20


class RuntimeEnv(NamedTuple):
    env_vars: dict[str, str]
    working_dir: Archive | None
    working_dir_path: str | None
    py_modules: list[Archive]
    """The last may have the metadata of editable installs, which tasks need before they import any."""

    @classmethod
    def pack(cls, fields: object) -> "RuntimeEnv":
        if not isinstance(fields, Mapping):
            raise TypeError(f"runtime_env must be a dict, not {fields!r}.")
        for field in fields.keys() - _FIELDS:
            why = unsupported.RUNTIME_ENV_FIELDS.get(field, f"The fields are: {', '.join(_FIELDS)}.")
            raise ValueError(f"runtime_env has no field {field!r}. {why}")
        excludes = [str(pattern) for pattern in _list(fields, "excludes")]
        folder = None if fields.get("working_dir") is None else _path("working_dir", fields["working_dir"])
        metadata = [Archive.of_files(files)] if (files := local.editable_metadata()) else []
        return cls(
            check_env_vars(fields.get("env_vars") or {}),
            None if folder is None else _pack_working_dir(folder, excludes),
            folder,
            [_pack_module(module, excludes) for module in _list(fields, "py_modules")] + metadata,
        )

    def archives(self) -> list[Archive]:
        return [self.working_dir, *self.py_modules] if self.working_dir else self.py_modules

    def module_names(self) -> set[str]:
        """The top-level modules that tasks take from this environment, whatever else there is."""
        return local.regular_module_names(name for archive in self.archives() for name in archive.names)

    def within_working_dir(self, path: str) -> str | None:
        """The path relative to the working directory, if it is in it."""
        folder = self.working_dir_path
        is_within = folder is not None and os.path.commonpath([folder, path]) == folder
        return os.path.relpath(path, folder) if is_within else None


def setup_hook(fields: Mapping[str, object]) -> Callable[[], object] | None:
    field, hook = "runtime_env['worker_process_setup_hook']", fields.get("worker_process_setup_hook")
    if isinstance(hook, str):
        try:
            hook = pkgutil.resolve_name(hook)
        except (AttributeError, ImportError, ValueError) as error:
            raise ValueError(f"{field} names {hook!r}, which cannot be imported: {error}") from error
    if hook is not None and not callable(hook):
        raise TypeError(f"{field} must be a function, or a name such as 'module.function', not {hook!r}.")
    return hook


def _list(fields: Mapping[str, object], field: str) -> list[object]:
    items = fields.get(field) or []
    if not isinstance(items, list | tuple):
        raise TypeError(f"runtime_env[{field!r}] must be a list, not {items!r}.")
    return list(items)


def _path(field: str, value: object) -> str:
    if not isinstance(value, str | os.PathLike):
        raise TypeError(f"runtime_env[{field!r}] takes paths, not {value!r}.")
    path = os.fsdecode(value)
    if "://" in path:
        raise ValueError(f"runtime_env[{field!r}] takes no URIs. Download {path} first, and give its path.")
    if not os.path.exists(path):
        raise ValueError(f"runtime_env[{field!r}] names {path}, which does not exist.")
    return os.path.abspath(path)


def _pack_working_dir(path: str, excludes: list[str]) -> Archive:
    if os.path.isdir(path):
        return _pack_files(path, local.named(_native.list_files(path, excludes), path, ""))
    if not path.endswith(".zip"):
        raise ValueError(f"runtime_env['working_dir'] must be a folder or a .zip file, not {path}.")
    return _read_archive(path)


def _pack_module(module: object, excludes: list[str]) -> Archive:
    if isinstance(module, ModuleType):
        if "." in module.__name__:
            raise ValueError(f"runtime_env['py_modules'] takes top-level modules, not {module.__name__}.")
        module = next(iter(getattr(module, "__path__", ())), getattr(module, "__file__", module))
    path = _path("py_modules", module)
    name = os.path.basename(path)
    if os.path.isdir(path):
        return _pack_files(path, local.named(_native.list_files(path, excludes), path, name))
    return _read_archive(path) if path.endswith((".whl", ".zip")) else _pack_files(path, {name: path})


def _pack_files(path: str, files: dict[str, str]) -> Archive:
    _check_size(path, files)
    return Archive.of_files(files)


def _read_archive(path: str) -> Archive:
    _check_size(path, {"": path})
    with open(path, "rb") as file:
        return Archive(file.read())


def _check_size(path: str, files: dict[str, str]) -> None:
    if exceeds(files, _LIMIT_BYTES):
        raise ValueError(
            f"runtime_env cannot send {path}: it takes more than {_LIMIT_BYTES >> 20} MiB. Its largest file "
            f"is {max(files.values(), key=os.path.getsize)}. Leave data out with .gitignore or "
            "runtime_env['excludes'], and give it to tasks with tenure.put()."
        )


def check_env_vars(variables: object) -> dict[str, str]:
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
