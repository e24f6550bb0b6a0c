"""A module is *local* if it is not installed: it is neither in the standard library nor among packages."""

import contextlib
import functools
import importlib.util
import json
import os
import re
import sys
from collections.abc import Iterable, Iterator
from importlib.machinery import ModuleSpec, PathFinder
from typing import Any

from tenure import _native
from tenure._code import packages

CODE_SUFFIXES = (".py", ".so")
NEVER_SENT = frozenset({"__main__", "__mp_main__", "sitecustomize", "tenure", "usercustomize"})


@functools.lru_cache(maxsize=1024)
def is_local(folder: str) -> bool:
    """Whether this folder may have local modules."""
    libraries = tuple(os.path.join(prefix, "lib", "python") for prefix in (sys.prefix, sys.base_prefix))
    if folder.startswith((*libraries, os.path.dirname(os.__file__))):
        return False
    return not {"site-packages", "dist-packages"}.intersection(folder.split(os.sep))


def search_path() -> list[str]:
    """The entries of `sys.path`, absolute and in order."""
    paths = [path for path in sys.path if isinstance(path, str)]
    try:
        return list(dict.fromkeys(map(os.path.abspath, paths)))
    except FileNotFoundError:  # The working directory has been removed.
        return list(dict.fromkeys(filter(os.path.isabs, paths)))


def import_paths() -> list[str]:
    """The local entries of `sys.path`, in order."""
    return [path for path in search_path() if is_local(path)]


def candidates_in(entry: str) -> set[str]:
    """The top-level modules that may be local because of this entry of `sys.path`. It errs towards more."""
    if not is_local(entry):
        return editable_names(entry)
    if os.path.isfile(entry):
        import zipfile

        with contextlib.suppress(OSError, zipfile.BadZipFile), zipfile.ZipFile(entry) as archive:
            return module_names(archive.namelist())
    return (_names_in(entry) - packages.modules_installed_in(entry)) | editable_names(entry)


def _names_in(folder: str) -> set[str]:
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        return module_names(entry.name + "/" * entry.is_dir() for entry in entries)
    return set()


def editable_names(folder: str) -> set[str]:
    """An editable install may use an import hook, so that its source is on no path. PEP 610 marks it."""
    names = set()
    for distribution, project in _editables_in(folder):
        names |= {distribution.name, *distribution.read("top_level.txt").split()}
        names.update(*(_names_in(os.path.join(project, part)) for part in ("", "src", "python")))
    return names


def _editables_in(folder: str) -> Iterator[tuple[packages.Distribution, str]]:
    """Each with the folder of its project."""
    for distribution in packages.distributions_in(folder):
        with contextlib.suppress(ValueError, KeyError, TypeError):
            origin = json.loads(distribution.read("direct_url.json") or "{}")
            if origin["dir_info"]["editable"]:
                from urllib.parse import unquote, urlparse

                yield distribution, unquote(urlparse(origin["url"]).path)


def editable_metadata() -> dict[str, str]:
    """The files that `importlib.metadata` reads of the editable installs, by their names in a parcel."""
    found = {it.name: it for folder in reversed(search_path()) for it, _ in _editables_in(folder)}
    files: dict[str, str] = {}
    for folder in (it.metadata for name, it in found.items() if name not in NEVER_SENT):
        paths = (os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names)
        files |= named(filter(os.path.isfile, paths), folder, os.path.basename(folder))
    return files


def module_names(paths: Iterable[str]) -> set[str]:
    """The top-level modules that these relative paths may belong to."""
    heads = (path.partition("/") for path in paths)
    names = {
        head if slash else head.partition(".")[0]
        for head, slash, _ in heads
        if slash or head.endswith(CODE_SUFFIXES)
    }
    return {name for name in names if name and "." not in name}  # `import_module` takes `fx-model` too.


def regular_module_names(paths: Iterable[str]) -> set[str]:
    """Those of `module_names` that hide any later module of their name, which a plain folder does not."""
    return module_names(path for path in paths if "/" not in path or path.partition("/")[2] == "__init__.py")


def spec_of(name: str) -> ModuleSpec | None:
    """The spec of a module that has been imported."""
    spec = _attribute(name, "__spec__")
    return spec if isinstance(spec, ModuleSpec) else None


def spec_of_replaced(name: str) -> ModuleSpec | None:
    """The spec of a local top-level module that has put another module or an object in its place."""
    if name not in sys.modules or getattr(spec_of(name), "name", None) == name:
        return None
    spec = PathFinder.find_spec(name)
    return spec if spec is not None and locations(spec) and has_replaced_itself(name, spec.origin) else None


def has_replaced_itself(name: str, path: str | None) -> bool:
    """Whether the file assigns to its own entry of `sys.modules`, and mentions any module that is there now.

    Otherwise it is the program that has changed the entry, perhaps to keep this very file out.
    """
    keys = rf"""__name__|__spec__\.name|["']{re.escape(name)}["']"""
    patterns = [rf"\bmodules\[\s*({keys})\s*\]\s*=(?!=)"]
    if (other := spec_of(name)) is not None:
        patterns.append(rf"\b{re.escape(other.name.rpartition('.')[2])}\b")
    with contextlib.suppress(OSError), open(path or "", encoding="utf-8", errors="replace") as file:
        text = file.read()
        return all(re.search(it, text) for it in patterns)
    return False


def folder_of_importable(name: str) -> str | None:
    """The folder of the file that importing this top-level module would run."""
    with contextlib.suppress(Exception):  # Whatever a finder raises.
        if (spec := importlib.util.find_spec(name)) is not None and spec.has_location and spec.origin:
            return os.path.dirname(spec.origin)
    return None


def _attribute(module: str, name: str) -> Any:
    """It does not go through `getattr`, which would load a lazy module."""
    try:
        return object.__getattribute__(sys.modules.get(module), name)
    except AttributeError:
        return None


def locations(spec: ModuleSpec) -> list[str]:
    """The file of a local top-level module, or the local folders of a package that may have others too."""
    if spec.submodule_search_locations is not None:
        is_forwarded = (spec_of(spec.name) or spec).name != spec.name
        own = None if is_forwarded else _attribute(spec.name, "__path__")
        paths = list(own or spec.submodule_search_locations)
    elif spec.has_location and spec.origin is not None and spec.origin.endswith(CODE_SUFFIXES):
        paths = [spec.origin]
    else:
        return []
    paths = [path for path in map(os.path.abspath, paths) if _is_local_module(spec.name, path)]
    # An installed package may add a local folder of plugins to its path. That folder cannot replace it.
    is_installed = spec.origin is not None and os.path.dirname(os.path.abspath(spec.origin)) not in paths
    if spec.submodule_search_locations is not None and is_installed:
        return [path for path in paths if os.path.basename(path) == spec.name and _has_init(path)]
    return paths


def _has_init(folder: str) -> bool:
    return os.path.exists(os.path.join(folder, "__init__.py"))


def _is_local_module(name: str, path: str) -> bool:
    folder = os.path.dirname(path)
    # `pip install --target` can put packages in any folder.
    return is_local(folder) and os.path.exists(path) and name not in packages.modules_installed_in(folder)


def editable_parts(namespace: str) -> dict[str, str]:
    """The folders that setuptools' import hooks map into a namespace package, by their names in a parcel."""
    parts = {}
    for finder in sys.meta_path:
        if (module := getattr(finder, "__module__", "")).startswith("__editable__"):
            for name, path in (_attribute(module, "MAPPING") or {}).items():
                if name.partition(".")[0] == namespace and os.path.isdir(path):
                    parts[name.replace(".", "/")] = path
    return parts


def files_of(name: str, paths: list[str]) -> dict[str, str]:
    """What travels of the module at these locations, by its name in the parcel.

    All code does, since generated code is often ignored by git. Other files do unless they are ignored.
    """
    data: dict[str, str] = {}
    for folder in filter(os.path.isdir, reversed(paths)):
        data |= named(_native.list_files(folder, []), folder, name)
    return data | code_of(name, paths)


def code_of(name: str, paths: list[str]) -> dict[str, str]:
    """Those of `files_of` that are code."""
    if paths and os.path.isfile(paths[0]):
        return {name + os.path.splitext(paths[0])[1]: paths[0]}
    code: dict[str, str] = {}
    for folder in reversed(paths):
        code |= named(_code_under(folder), folder, name)
    return code


def withheld_from(name: str, paths: list[str]) -> set[str]:
    """The data files of a package that git ignores. Hidden files are taken to be those of tools."""
    found: set[str] = set()
    for folder in paths:
        for parent, folders, names in os.walk(folder, followlinks=True):
            folders[:] = [each for each in folders if may_have_data(os.path.join(parent, each))]
            visible = (each for each in names if not each.startswith(".") and not each.endswith(".pyc"))
            found.update(named((os.path.join(parent, each) for each in visible), folder, name))
    return found - files_of(name, paths).keys()


def may_have_data(folder: str) -> bool:
    is_for_tools = os.path.basename(folder).startswith((".", "__pycache__"))
    return not (is_for_tools or os.path.exists(os.path.join(folder, "pyvenv.cfg")) or _is_loop(folder))


def _is_loop(folder: str) -> bool:
    """Whether it is a link to a folder that the path has already led through."""
    if not os.path.islink(folder):
        return False
    target, parts = os.path.realpath(folder), folder.split("/")
    above = (os.path.realpath("/".join(parts[:length]) or "/") for length in range(1, len(parts)))
    return any(os.path.commonpath([target, each]) == target for each in above)


def named(paths: Iterable[str], folder: str, name: str) -> dict[str, str]:
    """The paths under a folder, by the names that they have if that folder is called `name`."""
    start = len(os.path.join(folder, ""))
    return {os.path.join(name, path[start:]): path for path in paths}


def _code_under(folder: str) -> list[str]:
    found = []
    for parent, folders, names in os.walk(folder, followlinks=True):
        folders[:] = [name for name in folders if "pyvenv.cfg" not in names and _may_be_package(parent, name)]
        found += [os.path.join(parent, name) for name in names if name.endswith(CODE_SUFFIXES)]
    return [path for path in found if os.path.isfile(path)]


def _may_be_package(parent: str, name: str) -> bool:
    """A link to a folder above it would lead round in circles."""
    target = os.path.realpath(os.path.join(parent, name))
    return name.isidentifier() and os.path.commonpath([target, os.path.realpath(parent)]) != target
