"""Compares the values behind the handles among a checkpoint's inputs, which may not be ready yet.

A checkpoint's own handle counts by its name. Any other counts by a digest of its value, which a task makes.
The driver waits for neither. A saved value is delivered by a task that follows the comparison, and so are
the saved values that stem from it.
"""

import functools
import threading
from collections.abc import Callable, Hashable, Sequence
from typing import Any

from tenure._api.results import get
from tenure._batches.batch import Batch
from tenure._decorator import RemoteFunction, remote
from tenure._native import ObjectRef
from tenure._resume.digests import Digester, Handle, Mark
from tenure._resume.variables import Readings, Variables
from tenure.exceptions import ResumeError

_MOST_REMEMBERED = 10_000


class Marks:
    def __init__(self, root: str) -> None:
        self._digest = _as_task(functools.partial(_digest_of, root))
        self._combine = _as_task(_combine)
        self._named: dict[Hashable, Mark] = {}
        self._plain: dict[Hashable, Mark] = {}
        self._lock = threading.Lock()

    def name(self, handle: Handle, mark: Mark) -> None:
        self._named[_key(handle)] = mark

    def of(self, handles: Sequence[Handle | str]) -> Mark:
        marks = [it if isinstance(it, str) else self._of_one(it) for it in handles]
        if len(marks) == 1:
            return marks[0]
        is_known = all(isinstance(it, str) for it in marks)
        mark: Mark = _combine(*marks) if is_known else self._combine.remote(*marks)
        return mark

    def _of_one(self, handle: Handle) -> Mark:
        if not (key := _key(handle)):
            return "empty batch"
        if (mark := self._named.get(key)) is not None:
            return mark
        with self._lock:
            if (mark := self._plain.pop(key, None)) is None:
                mark = self._submit(handle)
            self._plain[key] = mark
            if len(self._plain) > _MOST_REMEMBERED:
                del self._plain[next(iter(self._plain))]
        return mark

    def _submit(self, handle: Handle) -> ObjectRef[str]:
        if isinstance(handle, Batch):
            return self._digest.map(handle).reduce(self._combine)
        digest: ObjectRef[str] = self._digest.remote(handle)
        return digest


def compare(name: str, saved: Sequence[tuple[str, str]], marks: Sequence[Mark]) -> ObjectRef[str]:
    """A handle on the name, which raises if a mark differs. Each saved mark comes with its error's text."""
    verdict: ObjectRef[str] = _comparing.remote(name, saved, *marks)
    return verdict


def after(verdict: Mark, loaded: ObjectRef[Any]) -> ObjectRef[Any]:
    return loaded if isinstance(verdict, str) else _delivering.remote(verdict, loaded)


def _key(handle: Handle) -> Hashable:
    return tuple(it.binary() for it in handle._parts) if isinstance(handle, Batch) else handle.binary()


def _digest_of(root: str, value: object) -> str:
    """It also covers the script's variables that a function in the value mentions, as a builder may."""

    def mark(handles: Sequence[Any]) -> str:
        return _combine(*(it if isinstance(it, str) else _digest_of(root, get(it)) for it in handles))

    digester = Digester(root)
    digest = digester.digest(value)
    variables = Variables(digester.definitions, Readings(root, mark))
    return _combine(digest, mark(digester.handles), variables.of_script(), variables.marks)


def _combine(*marks: object) -> str:
    return Digester("").digest(marks)


def _compare(name: str, saved: Sequence[tuple[str, str]], *marks: str) -> str:
    for (then, refusal), now in zip(saved, marks, strict=True):
        if now != then:
            raise ResumeError(refusal)
    return name


def _second(_verdict: str, value: object) -> object:
    return value


def _as_task(function: Callable[..., Any]) -> RemoteFunction[Any]:
    return remote(name="compare_inputs")(function)


_comparing = _as_task(_compare)
# Unlike tenure's own function, a partial one carries the caller's state, which loading the value may need.
_delivering = _as_task(functools.partial(_second))
