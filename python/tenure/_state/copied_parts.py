"""A worker's copies of parts of modules that its calls did not seem to need.

A call may reach such a module all the same, as through another module's late import. **If it has also changed
the copy, which in one process would have changed the module, its result does not count.**
"""

import sys
import weakref

from tenure._inspection import refusal
from tenure._inspection.modules import Place
from tenure._native import Signs
from tenure._values.watch import Watch


class Copied:
    """It is checked for as long as it is kept."""

    def __init__(self, place: Place, objects: list[object]) -> None:
        global _count
        _count += 1
        self.place, self.watch = place, Watch()
        self.watch.begin(*objects)
        _alive.add(weakref.ref(self, _alive.discard))


_alive: set[weakref.ref[Copied]] = set()
_count = 0

loading: list[Copied] = []
"""Those of the function that is being loaded."""


def receive(copies: dict[Place, list[object]]) -> None:
    """The last step in the pickle of a task's function."""
    loading.extend(Copied(*it) for it in copies.items())


def _beside_their_modules() -> list[Copied]:
    return [it for each in _alive.copy() if (it := each()) is not None and it.place[0] in sys.modules]


def confirm() -> None:
    for copied in _beside_their_modules() if _alive else ():
        if copied.watch.has_changed():
            module, name = copied.place[0], ".".join(copied.place)
            refusal.refuse(
                f"A call has changed an object of the script's that is also a part of {name}. It has a "
                f"copy of that, since its code does not name {module}, but it has imported {module} too. "
                f"Reach the object through {name} in the function.",
                [name],
            )


def note_signs(signs: Signs) -> None:
    """While those hold, `confirm` has nothing to do, unless something is imported."""
    signs.add_variables(globals(), "_count")
    if _beside_their_modules():
        signs.spend()
