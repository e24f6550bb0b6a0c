"""A `put` value that holds a global which its own methods read, as after `self.market = FX`.

Each of a task's values brings a copy of that global, and the task keeps one. **It keeps the holder's**, so
that `self.market` is still `FX`, unless the other copy differs or is held too.
"""

from collections.abc import Iterable
from types import FunctionType

from cloudpickle import cloudpickle

from tenure._inspection import declarations, reach
from tenure._script_globals.namespaces import Namespace, fingerprint_of

CONSTRUCTORS = {"__init__", "__init_subclass__", "__new__", "__post_init__"}


def names_held_by(value: object, definitions: Iterable[object], namespace: Namespace) -> list[str]:
    code = (it.__code__ for it in definitions if type(it) is FunctionType and it.__globals__ is namespace)
    read = (cloudpickle._extract_code_globals(it) for it in code if it.co_name not in CONSTRUCTORS)
    names = namespace.keys() & set[str]().union(*read)
    parts = {name: reach.mutable_among(reach.objects_in([namespace.get(name)])).keys() for name in names}
    own = reach.objects_in([value]) if any(parts.values()) else {}
    return sorted(name for name, it in parts.items() if not it.isdisjoint(own))


class Held:
    """The running task's globals whose present copies are holders'."""

    def __init__(self, namespace: Namespace) -> None:
        self._namespace = namespace
        self.newer: Namespace = {}
        """For each, a newer copy that has been passed over, or else the present one."""

    def note(self, name: str, copy: object) -> None:
        """A value that holds `copy` has been loaded. Of two holders the newer counts, as its methods do."""
        namespace = self._namespace
        if declarations.is_local(f"__main__.{name}"):
            return
        if namespace[name] is copy or self.newer.get(name) is copy or self._can_stand_in(name, copy):
            namespace[name] = self.newer[name] = copy

    def _can_stand_in(self, name: str, copy: object) -> bool:
        if name in self.newer or reach.held_elsewhere([self._namespace[name]]):
            return False
        present = fingerprint_of(self._namespace[name])
        return present is not None and present == fingerprint_of(copy)
