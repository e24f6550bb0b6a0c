"""What each name's tasks have left outside their results. Workers report it before those results are ready.

A relaunch does not run a saved task. So **a saved value stands only while its tasks' files are still there**,
whoever has removed or replaced them, and only if those tasks have looked up no actor.

A file that several names have written is as the last of those left it, and that one may have been lost before
it could report. Such a file counts as lost only if it is missing, lacks what was appended, or has been
rewritten by this launch before its first name came up.
"""

import collections
import contextlib
import functools
import os
import threading
from collections.abc import Iterator
from typing import Any

from tenure._api import runs
from tenure._code import folders
from tenure._code.file_states import APPENDED, CONTAINER, FileState
from tenure._native import Client
from tenure._resume.digests import with_root, without_root
from tenure._resume.index import Files, Found, Index


class Outputs:
    def __init__(self, client: Client, index: Index, root: str, began: float) -> None:
        """`began` is the start of this launch, in seconds since 1970."""
        self._client, self._index, self._root, self._began = client, index, root, began
        self._names: list[tuple[str, ...]] = [()]
        """By the number that tasks carry, a name with those that it is nested in."""
        self._lock = threading.Lock()
        self._new: dict[str, Files] = {}
        self.writers = set[str]()
        """The names that have written something in this launch, other than by appending to a file."""
        self._written: Files = {}
        """Of the files of earlier launches, those that this launch's tasks have reported."""
        self._shared: dict[str, bool] = {}
        """Whether each is kept. That is decided once, since this launch's tasks go on to write it."""

    @contextlib.contextmanager
    def working_for(self, name: str) -> Iterator[None]:
        with self._lock:
            outer = self._client.work_for(len(self._names))
            self._names.append((*self._names[outer], name))
        try:
            yield
        finally:
            self._client.work_for(outer)

    def note(self, number: int, files: list[tuple[str, str | None, Any]], effects: list[str]) -> None:
        """A file that the driver cannot see is some node's own, and is not expected to last."""
        seen: Files = {runs.ACTOR: None} if runs.ACTOR in effects else {}
        for path, folder, state in files:
            if state is None or folders.is_same(os.path.dirname(path), folder):
                seen[without_root(path, self._root)] = state
        with self._lock:
            self._written.update({key: it for key, it in seen.items() if key in self._records})
            if effects or any(state is None or state[0] != APPENDED for *_, state in files):
                self.writers.update(self._names[number])
            for name in self._names[number] if seen else ():
                self._new.setdefault(name, {}).update(seen)

    def take_new(self) -> dict[str, Files]:
        with self._lock:
            new, self._new = self._new, {}
        return new

    def loss_for(self, saved: list[Found]) -> str | None:
        """Why these values of one name cannot be used."""
        name = saved[0].entry.name.rpartition("\0")[0] or saved[0].entry.name
        for launch in {it.stamp.launch for it in saved}:
            for key, state in self._index.outputs.get((launch, name), {}).items():
                if key == runs.ACTOR:
                    return "its tasks have looked up an actor, whose state is not saved"
                if state is not None and not self._is_kept(key, FileState(*state)):
                    return f"its tasks have written {with_root(key, self._root)}, which has changed or gone"
        return None

    def rewritten_by(self, name: str) -> str | None:
        """A file that its tasks wrote in an earlier launch, and may now have given other contents."""
        for launch in self._index.segments:
            for key, then in self._index.outputs.get((launch, name), {}).items():
                if then and (now := self._written.get(key)) and FileState(*now).may_replace(FileState(*then)):
                    return key
        return None

    def _is_kept(self, key: str, state: FileState) -> bool:
        path, records = with_root(key, self._root), self._records[key]
        if key not in self._shared:
            if all(it == state for _, it in records):
                return state.is_kept_at(path)
            self._shared[key] = self._is_shared_kept(key, path, records)
        return self._shared[key]

    def _is_shared_kept(self, key: str, path: str, records: list[tuple[bool, FileState | None]]) -> bool:
        if (True, None) in records and not os.path.lexists(path):
            return True  # A saved task has consumed it.
        states = [it for is_saved, it in records if it is not None and is_saved] or [
            it for _, it in records if it is not None
        ]
        if all(it.kind in (APPENDED, CONTAINER) for it in states):
            return max(states, key=lambda it: it.size).is_kept_at(path)
        with contextlib.suppress(OSError):
            return os.path.getmtime(path) < self._began or key in self._written
        return False

    @functools.cached_property
    def _records(self) -> dict[str, list[tuple[bool, FileState | None]]]:
        """By file, how each name has last left it, and whether that name's value is saved."""
        latest = collections.defaultdict[str, dict[str, tuple[bool, FileState | None]]](dict)
        for (launch, name), files in self._index.outputs.items():
            is_saved = any(it.stamp.launch == launch for it in self._index.latest(name))
            for key, state in files.items():
                latest[key][name] = is_saved, state and FileState(*state)
        return {key: list(it.values()) for key, it in latest.items()}
