"""An actor has its creator's state as a task would have, and may find late that it lacks some of that."""

from tenure._actors import call_classes
from tenure._code.unsent import missing
from tenure._functions import loaded
from tenure._inspection import refusal
from tenure._state import turns
from tenure._values import classes


def begin_serving() -> None:
    """Raises if the constructor's work must not count."""
    loaded.running_function()[0].confirm_so_far()
    assert classes.running is not None
    classes.running.is_serving, classes.running.may_set = True, call_classes.may_set
    classes.running.hold_classes_weakly()
    classes.running.globals_for = None  # Code that arrives from now on keeps its sender's globals.


def confirm() -> None:
    """Raises if an answer or an item must not count. Unlike a task's check, it is safe on any thread."""
    turns.wait_for_changes()
    refusal.raise_if_refused()
    if missing.missed:
        missing.check_missed(missing.missed.copy())
