"""Which modules are the job's, and so are compared between a caller and its workers.

They are the modules that are not installed, and the installed ones that the program wants checked.
"""

import os
import sys
import threading
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from enum import EnumType
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure._code import local, packages

Place = tuple[str, str]
"""A module's name, and the dotted path of a variable or an attribute in it."""

ABSENT: Any = object()
"""The value of a place that does not exist."""

version = 0
"""It grows whenever the set of the job's modules may have changed."""

lazy: list[ModuleType] = []
"""Those that `importlib.util.LazyLoader` has yet to run. They become the job's with no import."""

held: dict[int, set[threading.Thread]] = {}
"""By `id`, the modules whose repeated import has yet to end, each with the only threads that may use it."""

covered: dict[int, dict[str, Any]] = {}
"""By `id`, the classes of such modules, each with its own attributes that are replaced meanwhile."""

_checked_packages: set[str] = set()
_checked_modules: set[str] = set()
_verdicts: dict[str, tuple[int, bool]] = {}
"""By name, the `id` of the module that was judged, and whether it is the job's."""


def check_packages(names: Iterable[str]) -> None:
    _add(_checked_packages, names)


def check_modules(names: Iterable[str]) -> None:
    """Unlike `check_packages`, this does not cover their submodules."""
    _add(_checked_modules, names)


def _add(checked: set[str], names: Iterable[str]) -> None:
    global version
    if new := set(names) - checked:
        checked |= new
        _verdicts.clear()
        version += 1


def note_import(name: str) -> None:
    global version
    _verdicts.pop(name, None)
    version += 1


def is_job(name: str) -> bool:
    """False for a module that this process has not imported."""
    if (module := sys.modules.get(name)) is None:
        return False
    known = _verdicts.get(name)
    if known is None or known[0] != id(module):
        spec = namespace_of(module).get("__spec__")
        is_its_own = isinstance(spec, ModuleSpec) and spec.name == name
        known = _verdicts[name] = id(module), is_its_own and is_job_spec(spec)  # type: ignore[arg-type]
    return known[1]


def is_job_spec(spec: ModuleSpec) -> bool:
    name, file = spec.name, spec.origin
    top_level = name.partition(".")[0]
    if top_level in local.NEVER_SENT or not isinstance(file, str) or not file.endswith((".py", ".pyc")):
        return False
    if name in _checked_modules or not _checked_packages.isdisjoint(prefixes(name)):
        return True
    # `pip install --target` can put packages in any folder.
    return local.is_local(file) and top_level not in packages.modules_installed_in(_root_of(name, file))


def job_modules() -> dict[str, ModuleType]:
    """Those that a worker can import, in the order in which their imports ended.

    One that is still being imported may be the program itself, whose definitions are sent as a script's are.
    """
    found = {name: it for name, it in sys.modules.copy().items() if is_job(name)}
    lazy[:] = filter(is_lazy, found.values())
    return {name: it for name, it in found.items() if is_ready(it)}


def is_lazy(module: ModuleType) -> bool:
    return type(module).__name__ == "_LazyModule"


def is_held(module: object) -> bool:
    threads = held.get(id(module))
    return threads is not None and threading.current_thread() not in threads


def is_ready(module: ModuleType) -> bool:
    """Whether its import has ended, and other processes are to import it too."""
    if is_lazy(module) or getattr(namespace_of(module).get("__spec__"), "_initializing", False):
        return False
    return not is_held(module) and not cloudpickle._is_registered_pickle_by_value(module)


def namespace_of(module: object) -> dict[str, Any]:
    """Unlike `vars`, it does not load a lazy module. It is empty for an object that is no module."""
    if not issubclass(type(module), ModuleType):
        return {}
    return ModuleType.__getattribute__(module, "__dict__")  # type: ignore[no-any-return]


def roots(modules: dict[str, ModuleType]) -> frozenset[str]:
    """The folders that they were imported from. A worker has its copies in other ones."""
    found = set[str]()
    for name, module in modules.items():
        spec = namespace_of(module)["__spec__"]
        # A package's `__file__` may be the driver's, while `importlib.resources` gives the node's copy.
        folders = (
            it for it in spec.submodule_search_locations or () if it.endswith(f"/{name}".replace(".", "/"))
        )
        found |= {root_of(module), *(_root_of(name, f"{it}/__init__.py") for it in folders)}
    return frozenset(found - {"", "/"})


def root_of(module: ModuleType) -> str:
    """The folder that its `__file__` was imported from."""
    spec = namespace_of(module)["__spec__"]
    return _root_of(spec.name, spec.origin)


def _root_of(name: str, file: str) -> str:
    is_package = os.path.basename(file).startswith("__init__.")
    return file.rsplit("/", name.count(".") + is_package + 1)[0]


def prefixes(dotted: str) -> Iterator[str]:
    """The name itself, and then each shorter one that leads to it."""
    while dotted:
        yield dotted
        dotted = dotted.rpartition(".")[0]


def split(dotted: str) -> Place:
    """At the last module that has been imported. The path is empty if the name is that module's."""
    module = next((it for it in prefixes(dotted) if it in sys.modules), "")
    return module, dotted[len(module) + 1 :] if module else dotted


def owner_of(place: Place) -> tuple[Any, str]:
    """The module, class or object that has the place, or `ABSENT`, and its name there."""
    parent, _, name = place[1].rpartition(".")
    return read((place[0], parent)) if parent else sys.modules.get(place[0], ABSENT), name


def read(place: Place) -> Any:
    """It sees only what the owner itself has, and not what that inherits."""
    owner, name = owner_of(place)
    if issubclass(type(owner), ModuleType):
        return namespace_of(owner).get(name, ABSENT)
    if issubclass(type(owner), EnumType) and name in owner._member_map_:
        return owner._member_map_[name]
    if issubclass(type(owner), type):
        return _attributes_of(owner).get(name, ABSENT)
    if type(owner) is ContextVar and name == "value":
        return owner.get(ABSENT)
    if name in (own := getattr(owner, "__dict__", {})) or not hasattr(
        getattr(type(owner), name, 0), "__set__"
    ):
        return own.get(name, ABSENT)
    return getattr(owner, name, ABSENT)


def write(place: Place, value: object) -> None:
    """It passes by the owner's own `__setattr__`, which the caller has run already."""
    owner, name = owner_of(place)
    base: Any = type if isinstance(owner, type) else ModuleType if isinstance(owner, ModuleType) else object
    base = threading.local if isinstance(owner, threading.local) else base
    if type(owner) is ContextVar:  # Once it is set, it cannot be unset.
        owner.set(value) if value is not ABSENT else None
    elif value is not ABSENT:
        base.__setattr__(owner, name, value)
    elif read(place) is not ABSENT:
        base.__delattr__(owner, name)


def variables_of(module: ModuleType) -> list[tuple[str, Any]]:
    """By their paths, its own variables and then the attributes of its classes."""
    name = namespace_of(module)["__name__"]
    found = [it for it in namespace_of(module).copy().items() if not _is_pythons(it[0])]
    for path, value in found:
        if not issubclass(type(value), type) or issubclass(type(value), EnumType):
            continue
        attributes = _attributes_of(value).copy()
        if attributes.get("__module__") == name and vars(type)["__qualname__"].__get__(value) == path:
            found += ((f"{path}.{key}", it) for key, it in attributes.items() if not _is_pythons(key))
    return found


def _attributes_of(cls: type) -> Any:
    """Unlike `vars`, it does not run a metaclass's `__getattribute__`."""
    return vars(type)["__dict__"].__get__(cls)


def special_method(cls: type, name: str) -> object:
    """It runs no descriptor. Those of a `MagicMock` would make more mocks."""
    namespaces = map(_attributes_of, vars(type)["__mro__"].__get__(cls))
    return next((it[name] for it in namespaces if name in it), None)


def _is_pythons(name: object) -> bool:
    return not isinstance(name, str) or name[:2] == "__" == name[-2:] or name == "_abc_impl"
