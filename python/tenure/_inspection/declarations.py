"""The names that a program has declared as sent, local or constant.

They come from calls, from a module's `__tenure_send__` and `__tenure_local__`, and from `tenure.toml`.
A worker also has its caller's.
"""

import functools
import os
import sys
import tomllib
from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import NamedTuple

from tenure._inspection import digests, memos, modules, sightings
from tenure._interpreter.main_module import script_globals

FILE = "tenure.toml"


class Declared(NamedTuple):
    send: frozenset[str] = frozenset()
    local: frozenset[str] = frozenset()
    constant: frozenset[str] = frozenset()

    def joined(self, *others: "Declared") -> "Declared":
        return Declared(*(frozenset[str]().union(*each) for each in zip(self, *others, strict=True)))


version = 0
"""It grows with each change to `in_force`."""

called = Declared()
"""What this process has declared by calling `send`, `local` and `constant`."""

in_force = Declared()
"""All that this process knows of, as of the last `gather`."""

_inherited = Declared()


def send(*names: str) -> None:
    """Has tasks get a copy of these variables, as they are at each call.

    Use it for data that the program changes in place, such as a dict of settings. Each distinct value gets
    workers of its own. Do not send a flag that says that a set-up has run, or workers will skip that set-up.

    Args:
        names: Dotted names, each of a module, a variable, or an attribute of a class or an object.
    """
    _declare(Declared(send=_checked(names, "send")))


def local(*names: str | type) -> None:
    """Lets each process have its own value of these variables. They are neither sent nor compared.

    Use it for a cache, a counter, a connection, a random generator, or a flag that says that a set-up has
    run. A task does not see what the driver has done to them.

    Args:
        names: Dotted names, each of a package, a module, a variable, or an attribute of a class or an
            object. An attribute of a class covers that of every instance. A class, or its name, covers all
            its instances.
    """
    _declare(Declared(local=_checked(map(_name_of_class, names), "local")))


def constant(*names: str) -> None:
    """Has the read-only NumPy arrays in these variables read once, and not at each call.

    Workers still compare them, and any other part of such a variable is checked as usual.

    Args:
        names: Dotted names, each of a module, a variable, or an attribute of a class or an object.
    """
    _declare(Declared(constant=_checked(names, "constant")))


def check(packages: Iterable[str]) -> None:
    """For the option of `init`."""
    modules.check_packages(_listed(packages, "check"))


def is_local(dotted: str) -> bool:
    """The longest name that covers it decides, so a variable of a local package can be sent."""
    return digests.Scope(modules.is_job, local=in_force.local, sent=in_force.send).is_local(dotted)


def sent_names() -> frozenset[str]:
    return in_force.send


def scope(declared: Declared, roots: Iterable[str]) -> digests.Scope:
    longest_first = tuple(sorted(set(roots), key=lambda it: (-len(it), it)))
    return digests.Scope(modules.is_job, longest_first, declared.local, declared.constant, declared.send)


def inherit(callers: Declared) -> None:
    global _inherited
    _inherited = callers if sightings.folder is None else callers.joined(_read_file(sightings.folder))
    _put_in_force(_inherited.joined(called))


def on_trial() -> Declared:
    """The lines that `tenure adopt` is trying. A fork server must not cache them, since they grow."""
    return Declared() if sightings.folder is None else _read_file.__wrapped__(sightings.folder)


def gather(job: dict[str, ModuleType]) -> Declared:
    _put_in_force(with_those_of(job))
    return in_force


def with_those_of(job: dict[str, ModuleType]) -> Declared:
    """Adds what these modules, and the files beside them and the script, declare."""
    declared = _inherited.joined(called, *map(_read_file, _folders(job)), *map(_of_module, job.values()))
    compared = (it for name, it in job.items() if declared.local.isdisjoint(modules.prefixes(name)))
    return declared.joined(Declared(local=frozenset[str]().union(*map(memos.flags_of, compared))))


def _declare(new: Declared) -> None:
    global called
    called = called.joined(new)
    _put_in_force(in_force.joined(new))


def _put_in_force(declared: Declared) -> None:
    global in_force, version
    if declared != in_force:
        in_force, version = declared, version + 1


def _name_of_class(name: object) -> object:
    if not isinstance(name, type):
        return name
    if "<locals>" in name.__qualname__:
        raise ValueError(f"local() needs a class that has a name in its module, and {name!r} has none.")
    return f"{name.__module__}.{name.__qualname__}"


def _checked(names: Iterable[object], source: str) -> frozenset[str]:
    found = set()
    for name in names:
        if not isinstance(name, str):
            what = type(name).__name__
            raise TypeError(f"{source} takes dotted names in quotes, as in 'config.SETTINGS', not a {what}.")
        # `import_module` takes `fx-model` and `2024_curves` too.
        if not all(f"_{part}".replace("-", "_").isidentifier() and part for part in name.split(".")):
            raise ValueError(f"{source} takes dotted names, as in 'config.SETTINGS', not {name!r}.")
        found.add(name)
    return frozenset(found)


def _listed(names: object, source: str) -> frozenset[str]:
    if not isinstance(names, list | tuple | set | frozenset):
        raise TypeError(f"{source} must be a list of names, not {names!r}.")
    return _checked(names, source)


def _of_module(module: ModuleType) -> Declared:
    namespace = modules.namespace_of(module)

    def names(variable: str) -> frozenset[str]:
        listed = _listed(namespace.get(variable, ()), f"{namespace['__name__']}.{variable}")
        return frozenset(f"{namespace['__name__']}.{it}" for it in listed)

    return Declared(send=names("__tenure_send__"), local=names("__tenure_local__"))


def _folders(job: dict[str, ModuleType]) -> set[str]:
    """The script's, and each module's up to the one that it was imported from."""
    script = script_globals().get("__file__")
    found = {os.path.dirname(os.path.abspath(script))} if isinstance(script, str) else set()
    if not found and "" in sys.path and os.path.isdir("."):  # A notebook's folder is its directory.
        found.add(os.path.abspath("."))
    found.update(filter(None, [sightings.folder]))
    for module in job.values():
        spec = modules.namespace_of(module)["__spec__"]
        found.update(_ancestors(spec.origin, spec.name.count(".") + 1 + (spec.parent == spec.name)))
    return found


def _ancestors(path: str, count: int) -> Iterator[str]:
    for _ in range(count):
        yield (path := os.path.dirname(path))


@functools.cache
def _read_file(folder: str) -> Declared:
    """It is read once, as the code beside it is."""
    if not os.path.isfile(path := os.path.join(folder, FILE)):
        return Declared()
    try:
        # The codec "utf-8-sig" would be imported here, and a worker reads its modules after any import.
        with open(path, encoding="utf-8") as file:
            table = tomllib.loads(file.read().removeprefix("\ufeff"))
    except ValueError as error:
        raise ValueError(f"{path} is not TOML in UTF-8: {error}") from None
    if unknown := sorted(table.keys() - set(Declared._fields)):
        raise ValueError(
            f"{path} has {unknown[0]!r}, but may only list `local`, `send` and `constant` names."
        )
    return Declared(**{key: _listed(names, f"`{key}` in {path}") for key, names in table.items()})
