"""Which pickle gives its attributes to a class of the script's, in an actor that is serving calls.

A process has one copy of each class. A call's own arguments set it, whoever the caller is. Any other value
does so only if it stems from a later state of the driver's. No class changes under a call that is running.
"""

import dis
import functools
import itertools
from types import FunctionType
from typing import NamedTuple

from tenure._actors import uses
from tenure._actors.uses import Use
from tenure._inspection import declarations
from tenure._values import class_digests, classes
from tenure.exceptions import StateError

_CONSTRUCTORS = "__init__", "__new__", "__post_init__"
_REMEDY = "Keep what differs in the objects themselves, or wait for the earlier call."


class _InUse(NamedTuple):
    digest: str
    of_making: dict[str, str]
    """The digests of the constructors, and of what they assign in the class, such as a count."""
    users: set[Use]


_in_use: dict[type, _InUse] = {}
"""The classes that running calls have brought, as they were sent."""


def may_set(cls: type, body: classes.Attributes, newer_by: float) -> bool:
    """Whether a class is to have the attributes that a pickle has brought.

    Raises:
        StateError: They are an argument's, and a running call has brought others.
    """
    if (use := uses.current.get()) is None or use.stage > uses.INPUTS:
        return newer_by > 0 and cls not in _in_use
    sent = _as_sent(body) if use.may_overlap else _InUse("", {}, set())
    with uses.lock:
        # Two tasks that were sent the same state may have changed it in different ways, at the same time.
        is_first = cls not in use.brought and (use.stage == uses.OWN_ARGUMENTS or newer_by == 0)
        if not is_first and newer_by <= 0:
            return False
        present = _in_use.get(cls, sent)
        if is_shared := len(present.users) > (use in present.users):
            _share(use, cls, sent, present)
        else:
            present = _in_use[cls] = sent
        present.users.add(use)
        if cls not in use.brought:
            use.brought.add(cls)
            use.at_end.append(lambda: _leave(use, cls))
        return not is_shared


def _share(use: Use, cls: type, sent: _InUse, present: _InUse) -> None:
    text = (
        f"This call's class {cls.__qualname__} has other attributes or globals than that of a call which the "
        f"actor is still running, and an actor has one copy of each class. {_REMEDY}"
    )
    if sent.digest != present.digest:
        raise StateError(text)
    for name in {name for name, _ in sent.of_making.items() ^ present.of_making.items()}:
        if not declarations.is_local(variable := f"__main__.{cls.__qualname__}.{name}"):
            use.after_loading.append(functools.partial(use.forbid, cls, name, text, variable))


def _leave(use: Use, cls: type) -> None:
    use.brought.discard(cls)
    _in_use[cls].users.discard(use)
    if not _in_use[cls].users:
        del _in_use[cls]


def assigned_by_constructors(body: classes.Attributes) -> set[str]:
    assigned = set[str]()
    for method in filter(None, map(body.get, _CONSTRUCTORS)):
        function = getattr(method, "__func__", method)
        if type(function) is FunctionType and not body.keys().isdisjoint(function.__code__.co_names):
            steps = itertools.pairwise(dis.get_instructions(function))
            assigned |= {it.argval for of, it in steps if it.opname == "STORE_ATTR" and not _is_self(of)}
    return assigned


def _is_self(step: dis.Instruction) -> bool:
    """Python 3.13 may load two variables in one step."""
    return step.argrepr.rpartition(" ")[2] == "self"


def _as_sent(body: classes.Attributes) -> _InUse:
    making = body.keys() & {*_CONSTRUCTORS, *assigned_by_constructors(body)}
    rest = {name: it for name, it in sorted(body.items()) if name not in making}
    return _InUse(
        class_digests.of(rest), {name: class_digests.of({name: body[name]}) for name in making}, set()
    )
