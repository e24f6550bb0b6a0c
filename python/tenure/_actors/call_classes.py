"""Which pickle gives its attributes to a class of the script's, in an actor that is serving calls.

A process has one copy of each class. A call's own arguments set it, whoever the caller is. Any other value
does so only if it stems from a later state of the driver's. No class changes under a call that is running.
"""

import contextlib
import contextvars
import dis
import io
import marshal
import threading
from types import CodeType, FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _native
from tenure._inspection import reach
from tenure._values import classes
from tenure.exceptions import StateError

_OWN_ARGUMENTS, _INPUTS = range(2)
_CONSTRUCTORS = "__init__", "__new__", "__post_init__"

_current: contextvars.ContextVar["Use | None"] = contextvars.ContextVar("tenure_classes", default=None)
_lock = threading.RLock()

_in_use: dict[type, tuple[str, set["Use"]]] = {}
"""For each class that running calls have brought: its digest as it was sent, and those calls."""


class Use:
    """One try's use of the classes that it brings. It lasts until `end`."""

    __slots__ = "brought", "may_overlap", "stage"

    def __init__(self, may_overlap: bool) -> None:
        self.stage, self.may_overlap, self.brought = _OWN_ARGUMENTS, may_overlap, set[type]()
        _current.set(self)

    def on_loaded(self) -> None:
        self.stage += 1

    def end(self) -> None:
        self.stage = _INPUTS + 1
        while self.brought:
            with _lock:
                _, users = _in_use[cls := self.brought.pop()]
                users.discard(self)
                if not users:
                    del _in_use[cls]


def may_set(cls: type, body: classes.Attributes, newer_by: float) -> bool:
    """Whether a class is to have the attributes that a pickle has brought.

    Raises:
        StateError: They are an argument's, and a running call has brought others.
    """
    if (use := _current.get()) is None or use.stage > _INPUTS:
        return newer_by > 0 and cls not in _in_use
    digest = _digest(body) if use.may_overlap else ""
    with _lock:
        # Two tasks that were sent the same state may have changed it in different ways, at the same time.
        is_first = cls not in use.brought and (use.stage == _OWN_ARGUMENTS or newer_by == 0)
        is_wanted = is_first or newer_by > 0
        present, users = _in_use.get(cls, (digest, set()))
        is_shared = len(users) > (use in users)
        if is_wanted and is_shared and digest != present:
            raise StateError(
                f"This call's class {cls.__qualname__} has other attributes or globals than that of a call "
                "which the actor is still running, and an actor has one copy of each class. Keep what "
                "differs in the objects themselves, or wait for the earlier call."
            )
        if is_wanted:
            users.add(use)
            use.brought.add(cls)
            _in_use[cls] = digest, users
        return is_wanted and not is_shared


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Its pickles are only compared. They do not depend on which processes a class has come through."""

    def persistent_id(self, obj: Any) -> object:
        if isinstance(obj, type):  # Each class is compared by itself.
            return id(obj)
        if type(obj) is _native.ObjectRef:
            return obj.binary()
        if type(obj) in (str, bytes, tuple, set, frozenset, CodeType):
            with contextlib.suppress(ValueError):  # This version says nothing of which parts are shared.
                return marshal.dumps(obj, 2)
        return None

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is not FunctionType or not reach.is_pickled_by_value(obj):
            return super().reducer_override(obj)
        names = sorted(cloudpickle._extract_code_globals(obj.__code__))
        return list, (), None, iter([obj.__code__, *map(obj.__globals__.get, names), *reach.kept_by(obj)])


def _digest(body: classes.Attributes) -> str:
    """It leaves out the constructors, and what they assign in the class, such as a count of its objects."""
    left_out = set(_CONSTRUCTORS)
    for method in filter(None, map(body.get, _CONSTRUCTORS)):
        function = getattr(method, "__func__", method)
        if type(function) is FunctionType and not body.keys().isdisjoint(function.__code__.co_names):
            left_out |= {it.argval for it in dis.get_instructions(function) if it.opname == "STORE_ATTR"}
    compared = {name: it for name, it in sorted(body.items()) if name not in left_out}
    pickler = _Pickler(file := io.BytesIO(), protocol=4)
    # A part that leads back to the class may be only half loaded. What comes before it still counts.
    for name, value in compared.items():
        if name[:2] != "__" or callable(value):
            with contextlib.suppress(Exception):
                pickler.dump((name, value))
    return _native.checksum(file.getvalue())
