"""Ends each item's changes with that item, as a task's end with the task.

**A check follows each item**, so no item sees another's change, and none has to run again because of one.
The only item that is repeated is one that may have found a stale entry in a cache, and has had no effect.
"""

from tenure._inspection import refusal
from tenure._native import Signs
from tenure._state import call_record, draws, unshared
from tenure._state.surroundings import leftovers


class Isolation:
    def __init__(self) -> None:
        self.may_go_on = True
        """False once a change could not be undone, so that no other item may run in this task."""
        self._is_stale = False
        leftovers.start_items()
        call_record.begin_item()

    def signs(self) -> Signs:
        """While these hold after an item, `end_item` has nothing to do."""
        (signs := draws.signs_of_use()).include(leftovers.signs_of_rest())
        call_record.begin_when_checked(signs)
        return signs

    def end_item(self, next_seed: int) -> bool:
        """It raises if the item's value must not count. Returns whether the next item must not just start."""
        draws.confirm_so_far()
        if draws.has_seeded():
            draws.confirm(leftovers.changes_so_far(), leftovers.functions)
        if not leftovers.is_at_rest():
            self._undo()
        call_record.begin_item()
        draws.start_item(next_seed)
        return self._is_stale or not self.may_go_on

    def take_repeat(self) -> bool:
        """Whether the last item must run again. The caches that it may have relied on have been emptied."""
        is_stale, self._is_stale = self._is_stale, False
        return is_stale

    def _undo(self) -> None:
        changes = leftovers.changes()
        self._is_stale = leftovers.has_outdated_caches()
        try:
            if self._is_stale and call_record.has_had_effect(in_any_item=False):
                leftovers.check_caches()
                refusal.raise_if_refused()
            if changes:
                unshared.confirm(changes)
                draws.confirm(changes, leftovers.functions)
        finally:
            self.may_go_on = leftovers.end_item()
