"""A module is *local* if it is not installed: it is neither in the standard library nor among packages."""

import contextlib
import functools
import os
import sys
from collections.abc import Iterable
from importlib.machinery import ModuleSpec

from tenure import _native
from tenure._code.parcels import exceeds

_CODE_SUFFIXES = (".py", ".so")
_DATA_LIMIT_BYTES = 16 << 20


@functools.lru_cache(maxsize=1024)
def is_local(folder: str) -> bool:
    """Whether the top-level modules in this folder are local."""
    libraries = tuple(os.path.join(prefix, "lib", "python") for prefix in (sys.prefix, sys.base_prefix))
    if folder.startswith((*libraries, os.path.dirname(os.__file__))):
        return False
    if {"site-packages", "dist-packages"}.intersection(folder.split(os.sep)):
        return False
    try:  # `pip install --target` can make any folder one of packages.
        return not any(name.endswith(".dist-info") for name in os.listdir(folder))
    except OSError:
        return True


def import_paths() -> list[str]:
    """The local entries of `sys.path`, in order."""
    try:
        paths = [os.path.abspath(path) for path in sys.path]
    except FileNotFoundError:  # The working directory has been removed.
        paths = [path for path in sys.path if os.path.isabs(path)]
    return [path for path in dict.fromkeys(paths) if is_local(path)]


def names_in(folder: str) -> set[str]:
    """The top-level modules that this folder may have."""
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        return module_names(entry.name + "/" * entry.is_dir() for entry in entries)
    return set()


def module_names(paths: Iterable[str]) -> set[str]:
    """The top-level modules that these relative paths may belong to."""
    heads = (path.partition("/") for path in paths)
    names = {
        head if slash else head.partition(".")[0]
        for head, slash, _ in heads
        if slash or head.endswith(_CODE_SUFFIXES)
    }
    return {name for name in names if name.isidentifier()}


def locations(spec: ModuleSpec) -> list[str]:
    """The file or the folders of a top-level module, or nothing unless it is local."""
    if spec.submodule_search_locations is not None:
        paths = [os.path.abspath(path) for path in spec.submodule_search_locations]
    elif spec.has_location and spec.origin is not None and spec.origin.endswith(_CODE_SUFFIXES):
        paths = [os.path.abspath(spec.origin)]
    else:
        return []
    return paths if all(is_local(os.path.dirname(path)) and os.path.exists(path) for path in paths) else []


def files_of(name: str, paths: list[str]) -> dict[str, str]:
    """What travels of the module at these locations, by its name in the parcel.

    All code does, since generated code is often ignored by git. Other files do unless they are ignored, or
    are so large that they must be a data set.
    """
    if os.path.isfile(paths[0]):
        return {name + os.path.splitext(paths[0])[1]: paths[0]}
    code: dict[str, str] = {}
    data: dict[str, str] = {}
    for folder in reversed(paths):
        code |= named(_code_under(folder), folder, name)
        data |= named(_native.list_files(folder, []), folder, name)
    data = {member: path for member, path in data.items() if member not in code}
    return code if not code or exceeds(data, _DATA_LIMIT_BYTES) else code | data


def named(paths: Iterable[str], folder: str, name: str) -> dict[str, str]:
    """The paths under a folder, by the names that they have if that folder is called `name`."""
    start = len(os.path.join(folder, ""))
    return {os.path.join(name, path[start:]): path for path in paths}


def _code_under(folder: str) -> list[str]:
    found = []
    for parent, folders, names in os.walk(folder, followlinks=True):
        folders[:] = [name for name in folders if "pyvenv.cfg" not in names and _may_be_package(parent, name)]
        found += [os.path.join(parent, name) for name in names if name.endswith(_CODE_SUFFIXES)]
    return [path for path in found if os.path.isfile(path)]


def _may_be_package(parent: str, name: str) -> bool:
    """A link to a folder above it would lead round in circles."""
    target = os.path.realpath(os.path.join(parent, name))
    return name.isidentifier() and os.path.commonpath([target, os.path.realpath(parent)]) != target
