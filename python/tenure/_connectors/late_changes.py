"""Warns a program that changes a module for an open pool, whose workers will not see that.

Only a change that a task would be sent counts: an assignment or a sent value. Any other may be a cache.
"""

import warnings

from tenure import _state
from tenure._state import declarations, history


class Watch:
    def __init__(self, inherited: _state.Snapshot) -> None:
        self._inherited, self._version = inherited, history.version
        self._has_warned = False

    def warn_once(self) -> None:
        """Unless the program sends values, it reads the modules only after an assignment."""
        if self._has_warned or (self._version == history.version and not declarations.sent_names()):
            return
        self._version, now = history.version, _state.current()
        if now is self._inherited:
            return
        places = now.values.keys() | self._inherited.values.keys()
        if names := sorted(".".join(it) for it in places if _key(now, it) != _key(self._inherited, it)):
            self._has_warned = True
            warnings.warn(
                f"The program has changed {', '.join(names)} since this pool's first call. As after a fork, "
                "its calls still see the old value. Pass it as an argument, or make a new pool.",
                RuntimeWarning,
                stacklevel=4,
            )


def _key(snapshot: _state.Snapshot, place: _state.modules.Place) -> str | None:
    return snapshot.values[place][-1].key if place in snapshot.values else None
