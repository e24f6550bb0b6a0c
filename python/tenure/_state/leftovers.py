"""What earlier tasks have left in this worker must not reach a task that was promised the caller's value.

That promise covers a sent variable, which is put back before each task. It also covers an object that was
assigned to a module, and a module's object that the script has as a global or changes itself. A function's
own calls may build on their changes to those, as with any of its globals, but another function gets a fresh
worker.
"""

import sys
from collections.abc import Iterator

from tenure._inspection import declarations, digests, modules, refusal
from tenure._inspection.history import LAST
from tenure._inspection.modules import Place
from tenure._native import Signs
from tenure._state import parts
from tenure._state.proof import worker
from tenure._state.snapshot import Snapshot
from tenure._values import references
from tenure._values.watch import Watch

_watches: dict[Place, tuple[object, Watch]] = {}
last_function: object = None


def clear_for(function: object, snapshot: Snapshot) -> None:
    """Comes before a task's arguments are loaded. `function` stands for one pickle of a function."""
    global last_function
    last, last_function = last_function, function
    parts.finish_loading()
    if snapshot.values:
        _put_back_sent(snapshot, is_first=last is None)
    if function is not last:
        for place in [it for it in {*references.shared, *_assigned(snapshot)} if _is_promised(it, snapshot)]:
            wanted = snapshot.facts.digests[place[0]].variables[place[1]].digest
            if _may_have_changed(place) and last is not None:
                _insist(place, wanted)


def note_signs(signs: Signs, snapshot: Snapshot) -> None:
    """While those hold, `clear_for` has nothing to do for the function that has run last."""
    if any(it[-1].time == LAST for it in snapshot.values.values()):
        signs.spend()
    elif snapshot.values or references.shared:
        signs.add_variables(globals(), "last_function")
    else:
        signs.add_length(references.shared, 0)


def _assigned(snapshot: Snapshot) -> Iterator[Place]:
    """Those that still have the object which was assigned. A task may have changed that in place."""
    for place, versions in snapshot.values.items():
        is_given = versions[-1].time != LAST and worker.receiver.has_shown(place)
        if is_given and worker.receiver.is_untouched(place) and references.has_identity(modules.read(place)):
            yield place


def _put_back_sent(snapshot: Snapshot, is_first: bool) -> None:
    for place, versions in snapshot.values.items():
        if (sent := versions[-1]).time != LAST or not worker.receiver.has_shown(place):
            continue
        if _may_have_changed(place) and not is_first:
            # Others would keep the parts that they share with it.
            if place in references.shared_in_part or (sent.copy is not None and sent.copy.common is not None):
                _insist(place, sent.digest)
            changed = worker.receiver.put_back(place)
            if changed is not modules.read(place) and _has_other_holders(place, snapshot):
                _refuse(place)
            if sent.digest is not None:
                _insist(place, sent.digest)
            _may_have_changed(place)


def _has_other_holders(place: Place, snapshot: Snapshot) -> bool:
    """They would keep the object that a task has changed, if the variable got a new one."""
    variables = snapshot.facts.digests[place[0]].variables
    is_shared = any(
        place in dict(it.shares) for each in snapshot.facts.digests.values() for it in each.variables.values()
    )
    return (
        is_shared or place in references.shared or bool(place[1] in variables and variables[place[1]].shares)
    )


def _is_promised(place: Place, snapshot: Snapshot) -> bool:
    name, declared = ".".join(place), declarations.in_force
    is_compared = (
        place[0] in snapshot.facts.digests and place[1] in snapshot.facts.digests[place[0]].variables
    )
    return is_compared and place[0] in sys.modules and declared.constant.isdisjoint(modules.prefixes(name))


def _may_have_changed(place: Place) -> bool:
    """Since the last time that this was asked. It is much quicker than a digest."""
    value, known = modules.read(place), _watches.get(place)
    if known is not None and known[0] is value and not known[1].has_changed():
        return False
    watch = Watch(follows_code=False)
    watch.begin(value)
    _watches[place] = value, watch
    return True


def _insist(place: Place, digest: int | None) -> None:
    if digests.digest_of(modules.read(place), worker.scope()).digest != digest:
        _refuse(place)


def _refuse(place: Place) -> None:
    """This worker has run other tasks, so nobody sees the error, and a fresh one runs the task."""
    refusal.refuse(f"An earlier task has changed {'.'.join(place)} in this worker.", [".".join(place)])
