"""What is compared, and how the dotted names in `local` and `constant` are resolved."""

import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from types import ModuleType
from typing import Any, NamedTuple

ABSENT = object()
_OF_EVERY_CLASS = {name: it.__get__ for name, it in vars(type).items() if hasattr(it, "__get__")}
_module_of, _attributes_of = _OF_EVERY_CLASS["__module__"], _OF_EVERY_CLASS["__dict__"]


class Scope(NamedTuple):
    is_job: Callable[[str], bool]
    """Whether the module of that name is compared."""
    roots: Sequence[str] = ()
    """The folders of the job's code. A path under one of them counts as relative to it."""
    local: frozenset[str] = frozenset()
    constant: frozenset[str] = frozenset()
    sent: frozenset[str] = frozenset()
    """These are compared even inside a module or a class that is local."""
    names_the_script: bool = False
    """Whether the script's classes and functions count by name, because their copies are sent anyway."""
    is_for_calls: bool = True
    """False for the check of what a task has left, which lets the caches of `functools` grow."""

    script: object = None
    """In a worker, an object whose attributes are the running task's globals and classes of the script."""

    def is_local(self, name: str) -> bool:
        """The most specific declaration decides."""
        while self.local and name:
            if name in self.local or name in self.sent:
                return name in self.local
            name = name.rpartition(".")[0]
        return False

    def overlaps_sent(self, name: str) -> bool:
        return any(f"{name}.".startswith(f"{it}.") or it.startswith(f"{name}.") for it in self.sent)

    def is_constant(self, name: str) -> bool:
        while self.constant and name and name not in self.constant:
            name = name.rpartition(".")[0]
        return name in self.constant


class Exemptions(NamedTuple):
    """What `local` names inside objects. It exempts a place and not its value, which a setting may share."""

    attributes: Mapping[int, frozenset[str]]
    """By the `id` of an object, or of a class for itself, its subclasses and all their instances."""
    classes: frozenset[int]
    """The `id`s of the classes whose instances all count as equal."""

    @staticmethod
    def of(scope: Scope) -> "Exemptions":
        attributes: dict[int, frozenset[str]] = {}
        classes = set()
        for name in scope.local:
            owner, last, value = resolve(name, scope.script)
            if issubclass(type(value), type) and peek(value, "__name__") == last:
                classes.add(id(value))
            if owner is not ABSENT:
                attributes[id(owner)] = attributes.get(id(owner), frozenset()) | {last}
        return Exemptions(attributes, frozenset(classes))

    def names_in(self, owners: Iterable[object]) -> frozenset[str]:
        return frozenset[str]().union(*(self.attributes.get(id(it), ()) for it in owners))


def resolve(name: str, script: object = None) -> tuple[Any, str, Any]:
    """The owner of the last part, that part, and its value. It imports nothing and calls no hook."""
    parts = name.split(".")
    for length in range(len(parts) - 1, 0, -1):
        module = ".".join(parts[:length])
        owner = script if module == "__main__" and script is not None else sys.modules.get(module)
        if owner is not None and (owner is script or issubclass(type(owner), ModuleType)):
            for part in parts[length:-1]:
                owner = namespace_of(owner).get(part, ABSENT)
            return owner, parts[-1], namespace_of(owner).get(parts[-1], ABSENT)
    return ABSENT, parts[-1], ABSENT


def peek(cls: type, name: str) -> Any:
    """An attribute that every class has, such as `__mro__`. It does not call a hook of the metaclass."""
    return _OF_EVERY_CLASS[name](cls)


def module_of(cls: type) -> str:
    """A class that native code or `eval` has made may have none."""
    try:
        return str(_module_of(cls))
    except AttributeError:
        return ""


def namespace_of(owner: Any) -> Mapping[str, Any]:
    """Like `vars`, but it calls no hook, which could load a lazy module or resolve a proxy."""
    try:
        if issubclass(type(owner), type):
            return _attributes_of(owner)  # type: ignore[no-any-return]
        return object.__getattribute__(owner, "__dict__")  # type: ignore[no-any-return]
    except (AttributeError, TypeError):
        return {}
