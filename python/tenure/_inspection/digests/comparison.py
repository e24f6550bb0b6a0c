"""The digests that travel with a call, and which variables differ between two processes."""

from collections.abc import Mapping
from typing import Literal, NamedTuple

from tenure._inspection.digests.descriptions import Outline

Place = tuple[str, str]
"""A module, and the path of a variable or a class attribute in it."""
CacheKey = tuple[str, int]
"""The variable that leads to a cache, and the cache's place in that variable."""
KeyDigest = tuple[int, int]
"""Of an entry's key: a quick checksum of its numbers and strings, and the digest of all that it leads to."""


class Variable(NamedTuple):
    digest: int
    """It covers all that the variable leads to, and which of those objects are the same one."""
    outline: Outline
    unreadable: str | None = None
    """The class of an object in it that cannot be read, and why."""
    shares: tuple[tuple[Place, int], ...] = ()
    """The variables with which it shares objects, each with a hash of their places in both."""


class ModuleDigest(NamedTuple):
    variables: Mapping[str, Variable]
    needs: frozenset[str]
    """The other modules of the job that its variables refer to."""
    beside: frozenset[str]
    """The modules that were read with it. What it shares with any other is unknown."""
    results: Mapping[CacheKey, Mapping[KeyDigest, Variable]]
    """Each result in its caches, by the digest of the key."""

    def updated(self, before: "ModuleDigest", after: "ModuleDigest") -> "ModuleDigest":
        """With what has changed between two later readings, but not what had changed before them."""
        variables = dict(self.variables)
        for path in before.variables.keys() | after.variables.keys():
            old, new = before.variables.get(path), after.variables.get(path)
            if new is None:
                variables.pop(path, None)
            elif (
                old is None
                or old.digest != new.digest
                or _shares(old, self.beside) != _shares(new, self.beside)
            ):
                variables[path] = new
        return self._replace(variables=variables, needs=self.needs | (after.needs - before.needs))


class Difference(NamedTuple):
    name: str
    how: str
    """The rest of a sentence that starts with the name."""
    kind: Literal["value", "missing", "sharing", "unreadable", "cache"]


def differences(callers: Mapping[str, ModuleDigest], own: Mapping[str, ModuleDigest]) -> list[Difference]:
    """Among the modules that both have."""
    found: dict[Place, Difference] = {}
    modules = [it for it in own if it in callers]
    for module in modules:
        theirs, ours = callers[module].variables, own[module].variables
        for path in {**theirs, **ours}:
            if difference := _difference(f"{module}.{path}", theirs.get(path), ours.get(path)):
                found[module, path] = difference

    # The places in a variable mean nothing unless the variable itself is equal.
    unequal = set(found)
    for module in modules:
        known = callers[module].beside & own[module].beside & set(modules)
        for path, variable in own[module].variables.items():
            if (module, path) in unequal or variable.shares == callers[module].variables[path].shares:
                continue
            there, here = _shares(callers[module].variables[path], known), _shares(variable, known)
            others = sorted(it for it in there.keys() | here.keys() if there.get(it) != here.get(it))
            if not unequal.isdisjoint(others):  # Then another variable may stand for the shared object.
                continue
            for other in others:
                for first, second in ((module, path), other), (other, (module, path)):
                    how = _how_shared(".".join(second), other in there, other in here)
                    found.setdefault(first, Difference(".".join(first), how, "sharing"))
    return sorted(found.values()) or _plugins_of_the_worker(callers, own)


def _plugins_of_the_worker(
    callers: Mapping[str, ModuleDigest], own: Mapping[str, ModuleDigest]
) -> list[Difference]:
    """No variable shows a subclass, and a rebuild must not find one that a later call has brought."""
    later = own.keys() - callers.keys()
    return [
        Difference(name, f"has a subclass in {min(extra)} in the worker, but not in the caller", "missing")
        for name, it in own.items()
        if name in callers and (extra := later & (it.needs - callers[name].needs))
    ]


def _shares(variable: Variable, modules: frozenset[str]) -> dict[Place, int]:
    return {place: it for place, it in variable.shares if place[0] in modules}


def _difference(name: str, callers: Variable | None, own: Variable | None) -> Difference | None:
    if callers is None:
        return own and Difference(
            name, f"is {own.outline[0][1]} in the worker, and the caller has none", "missing"
        )
    if own is None:
        return Difference(
            name, f"is {callers.outline[0][1]} in the caller, and the worker has none", "missing"
        )
    if callers.unreadable or own.unreadable:
        return Difference(name, describe(callers, own), "unreadable")
    return None if callers.digest == own.digest else Difference(name, describe(callers, own), "value")


def describe(callers: Variable, own: Variable) -> str:
    """The rest of a sentence whose subject is the variable."""
    theirs, ours = dict(callers.outline), dict(own.outline)
    if theirs[""] != ours[""]:
        return f"is {theirs['']} in the caller and {ours['']} in the worker"
    if unreadable := callers.unreadable or own.unreadable:
        return f"is {theirs['']}, and cannot be compared because of a {unreadable}"
    for path in theirs:
        if path in ours and theirs[path] != ours[path]:
            return f"has {path} = {theirs[path]} in the caller and {ours[path]} in the worker"
    for path, other in zip(theirs, ours, strict=False):
        if path != other and (path not in ours or other not in theirs):
            extra, side = (other, "worker") if path in ours else (path, "caller")
            return f"has {extra} only in the {side}"
        if path != other:
            return f"has {path} and {other} in another order"
    return f"is {theirs['']} in both, with other contents"


def _how_shared(other: str, in_caller: bool, in_worker: bool) -> str:
    if in_caller and in_worker:
        return f"shares other objects with {other} in the caller than in the worker"
    sharing, apart = ("caller", "worker") if in_caller else ("worker", "caller")
    return f"shares an object with {other} in the {sharing}, but not in the {apart}"
