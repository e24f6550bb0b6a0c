"""One try of a call, and the attributes of the script's classes that it must not use.

An actor has one copy of each class. Where a call's argument has brought another value that cannot be put in,
**the call raises if it reads that attribute**, and its answer does not count even if it catches the error.
"""

import contextvars
import threading
from collections.abc import Callable
from typing import Any, NoReturn

from tenure._inspection.modules import ABSENT
from tenure.exceptions import StateError

OWN_ARGUMENTS, INPUTS, RUNNING, ENDED = range(4)

current: contextvars.ContextVar["Use | None"] = contextvars.ContextVar("tenure_classes", default=None)
lock = threading.RLock()


class Use:
    __slots__ = "after_loading", "at_end", "brought", "may_overlap", "refusal", "stage"

    def __init__(self, may_overlap: bool) -> None:
        self.stage, self.may_overlap, self.brought = OWN_ARGUMENTS, may_overlap, set[type]()
        self.after_loading: list[Callable[[], None]] = []
        self.at_end: list[Callable[[], None]] = []
        self.refusal: tuple[str, str] | None = None
        current.set(self)

    def on_loaded(self) -> None:
        self.stage += 1
        while self.stage == RUNNING and self.after_loading:
            self.after_loading.pop()()

    def confirm(self) -> None:
        if self.refusal is not None:
            raise _error(*self.refusal)

    def end(self) -> None:
        self.stage = ENDED
        self.after_loading.clear()
        while self.at_end:
            with lock:
                self.at_end.pop()()

    def forbid(self, cls: type, name: str, text: str, variable: str) -> None:
        with lock:
            if not isinstance(guard := vars(cls).get(name, ABSENT), _Guard):
                guard = (_DataGuard if hasattr(type(guard), "__set__") else _Guard)(cls, name, guard)
                type.__setattr__(cls, name, guard)
            guard.refusals[self] = text, variable
        self.at_end.append(lambda: guard.lift_for(self))


def refuse(text: str, variable: str) -> NoReturn:
    if (use := current.get()) is not None:
        use.refusal = text, variable
    raise _error(text, variable)


def _error(text: str, variable: str) -> StateError:
    return StateError._about(f'{text} If each may have its own, add tenure.local("{variable}").', variable)


def unguarded(attribute: Any) -> Any:
    return attribute.value if isinstance(attribute, _Guard) else attribute


class _Guard:
    """Stands in a class for one attribute."""

    def __init__(self, cls: Any, name: str, value: Any = ABSENT) -> None:
        self._cls, self._name, self.value = cls, name, value
        self.refusals: dict[Use, tuple[str, str]] = {}

    def lift_for(self, use: Use) -> None:
        self.refusals.pop(use, None)
        if not self.refusals and vars(self._cls).get(self._name) is self:
            if self.value is ABSENT:
                type.__delattr__(self._cls, self._name)
            else:
                type.__setattr__(self._cls, self._name, self.value)

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        self._check()
        if self.value is ABSENT:
            return getattr(super(self._cls, owner if instance is None else instance), self._name)
        bind = getattr(type(self.value), "__get__", None)
        return self.value if bind is None else bind(self.value, instance, owner)

    def __reduce__(self) -> tuple[Any, ...]:
        return (_Guard, (self._cls, self._name)) if self.value is ABSENT else (unguarded, (self.value,))

    def _check(self) -> None:
        """A thread or a task that belongs to no running call may be working for any."""
        use, refusals = current.get(), self.refusals.copy()
        refused = [it for it in refusals if it is use or use is None or use.stage == ENDED]
        for each in refused:
            each.refusal = refusals[each]
        if refused:
            raise _error(*refusals[refused[0]])


class _DataGuard(_Guard):
    def __set__(self, instance: object, value: object) -> None:
        self._check()
        self.value.__set__(instance, value)

    def __delete__(self, instance: object) -> None:
        self._check()
        self.value.__delete__(instance)
