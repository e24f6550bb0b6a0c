"""Ends each item's changes with that item, as a task's end with the task.

A check follows each item. If that is slow, and no item has changed anything yet, the large variables are
checked only after each slice of items, which takes a few times as long as the check does. A slice that fails
it is run again, item by item.
"""

import time

from tenure._native import Signs
from tenure._state import draws
from tenure._state.surroundings import leftovers

_QUICK_S = 100e-6
"""A check that takes less always follows each item."""
_CHECKS_PER_SLICE = 8
"""A slice lasts as long as this many checks."""


class Isolation:
    def __init__(self) -> None:
        self.may_go_on = True
        """False once a change could not be undone, so that no other item may run in this task."""
        self.spent_s = 0.0
        """On checks of slices. A larger part would spend no more on those."""
        self._has_found_changes, self._slow_count = False, 0
        self._signs, self._is_stale = Signs(), False
        """Whether the last item may have found an outdated entry in a cache, which has been emptied since."""
        self._slice_s: float | None = None
        """`None` while each item is checked."""
        leftovers.start_items()
        leftovers.signs_of_rest().hold()  # The first check prepares the quick one.
        began, is_at_rest = time.thread_time(), leftovers.is_at_rest()
        if (check_s := time.thread_time() - began) > _QUICK_S or not is_at_rest:
            self._slice_s, self.spent_s = 0.0, 2 * check_s

    def slice_s(self, longest_s: float) -> float:
        return longest_s if self._slice_s is None else min(self._slice_s, longest_s)

    def signs(self) -> Signs:
        """While these hold, `end_item` has nothing to do."""
        self._signs = leftovers.signs_of_rest() if self._slice_s is None else leftovers.quick_signs()
        return self._signs

    def end_item(self) -> bool:
        """It raises if the item's value must not count. Returns whether the slice must end."""
        if self._slice_s is not None:
            return self._signs.have_changed()
        if leftovers.is_at_rest():
            return False
        began = time.thread_time()
        has_changed = self._undo(may_raise=True)
        # Items that only add to a cache are slow to check once that has grown large.
        self._slow_count += not has_changed and time.thread_time() - began > _QUICK_S
        return self._is_stale or not self.may_go_on or self._slow_count > _CHECKS_PER_SLICE

    def end_slice(self, item_count: int) -> int:
        """Returns how many of its last items must run again."""
        repeated_count = 0
        if self._slice_s is not None:
            began = time.thread_time()
            has_changed = self._undo(may_raise=item_count == 1)
            repeated_count = item_count if self._is_stale or (has_changed and item_count > 1) else 0
            self.spent_s += (check_s := time.thread_time() - began)
            is_exact = self._has_found_changes or check_s < _QUICK_S
            self._slice_s = None if is_exact else _CHECKS_PER_SLICE * check_s
        elif self._slow_count > _CHECKS_PER_SLICE:
            self._slice_s, self._slow_count = None if self._has_found_changes else 0.0, 0
        is_stale, self._is_stale = self._is_stale, False
        return max(repeated_count, is_stale)

    def _undo(self, may_raise: bool) -> bool:
        """Returns whether any item so far has changed anything."""
        changes = leftovers.changes()
        self._has_found_changes |= leftovers.has_final_changes()
        self._is_stale = leftovers.has_outdated_caches()
        try:
            if changes and may_raise:
                draws.confirm(changes, leftovers.functions)
        finally:
            self.may_go_on = leftovers.end_item()
        return self._has_found_changes
