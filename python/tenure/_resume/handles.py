"""Compares the values behind the handles among a checkpoint's inputs, which may not be ready yet.

A checkpoint's own handle counts by its name. Any other counts by a digest of its value, which a task makes.
As a rule the driver waits for neither. A saved value is delivered by a task that follows the comparison, and
so are the saved values that stem from it.
"""

import functools
import threading
import time
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Any, cast

from tenure._api.results import get
from tenure._batches.batch import Batch
from tenure._batches.parts import Failure
from tenure._decorator import RemoteFunction, remote
from tenure._native import ObjectRef
from tenure._resume.digests import Bundle, Digest, Digester, Handle, Mark, Marked, combine, joined
from tenure._resume.live_digests import Marker
from tenure._resume.readings import Readings
from tenure._resume.variables import Variables
from tenure._script_globals import puts
from tenure.exceptions import ResumeError, TaskError, TenureError

NOT_READY = Digest("", unread="a handle whose result was not ready")
FAILED = Digest("", unread="a handle whose result has failed")

_MOST_REMEMBERED = 10_000


class Marks:
    def __init__(self, root: str, names_stages: bool = True) -> None:
        """In a run that began in format 1 or 2, the other results of a function count by their values."""
        self.root, self._names_stages = root, names_stages
        self._digest = _as_task(functools.partial(_digest_of, root, None))
        self._outcome = _as_task(functools.partial(outcome_of, root))
        self._named: dict[Hashable, tuple[str, Mark]] = {}
        self._plain: dict[Hashable, Mark] = {}
        self._lock = threading.Lock()

    def name(self, handle: Handle, name: str, verdict: ObjectRef[Digest] | None) -> None:
        """A handle that was known before stays what it was in a launch that skips this name's call."""
        if "\0" in name and not self._names_stages:
            return
        was_known = (key := key_of(handle)) in self._named or key in self._plain
        self._named[key] = name, Digest(name, is_unstable=was_known) if verdict is None else verdict

    def of(self, handles: Sequence[Handle | Bundle | Marked | str]) -> Marked:
        return merge([Marked(Digest(it)) if isinstance(it, str) else self._of_one(it) for it in handles])

    def outcome(self, handle: ObjectRef[Any], is_part: bool) -> ObjectRef[Digest]:
        """The digest that the index has for a result that cannot be saved."""
        digest: ObjectRef[Digest] = self._outcome.remote(is_part, handle)
        return digest

    def _of_one(self, handle: Handle | Bundle | Marked) -> Marked:
        if isinstance(handle, Marked):
            return handle
        if isinstance(handle, Bundle):
            handle.marked = handle.marked or self.of(handle.handles)
            return handle.marked
        if not (key := key_of(handle)):
            return Marked(Digest("empty batch"))
        parts = handle._parts if isinstance(handle, Batch) else [handle]
        behind = frozenset(puts.variables_behind(map(hash, parts)) if puts.are_records_kept() else ())
        if (named := self._named.get(key)) is not None:
            return Marked(named[1], frozenset(named[:1]), behind)
        with self._lock:
            if (mark := self._plain.pop(key, None)) is None:
                mark = self._submit(handle)
            self._plain[key] = mark
            if len(self._plain) > _MOST_REMEMBERED:
                del self._plain[next(iter(self._plain))]
        return Marked(mark, behind=behind)

    def _submit(self, handle: Handle) -> ObjectRef[Digest]:
        if isinstance(handle, Batch):
            return self._digest.map(handle).reduce(_combining)
        digest: ObjectRef[Digest] = self._digest.remote(handle)
        return digest


def merge(each: Sequence[Marked]) -> Marked:
    if len(each) == 1:
        return each[0]
    known = [it.mark for it in each if isinstance(it.mark, Digest)]
    mark = combine(*known) if len(known) == len(each) else _combining.remote(*(it.mark for it in each))
    return Marked(mark, frozenset[str]().union(*(it.sources for it in each)), behind_all(each))


def behind_all(each: Iterable[Marked]) -> frozenset[str | type]:
    return frozenset[str | type]().union(*(it.behind for it in each))


def compare(
    name: str, saved: Sequence[tuple[Digest, ResumeError]], marks: Sequence[Mark], compares_code: bool
) -> ObjectRef[Digest]:
    """A handle on the name, which raises if a mark differs. Each saved mark comes with its error."""
    verdict: ObjectRef[Digest] = _comparing.remote(name, saved, compares_code, *marks)
    return verdict


def after(verdict: ObjectRef[Digest] | None, loaded: ObjectRef[Any]) -> ObjectRef[Any]:
    return loaded if verdict is None else _delivering.remote(verdict, loaded)


def with_variables(root: str, value: object, mark: Marker, apart_from: Variables | None = None) -> Digest:
    """It also covers the script's variables that a function in the value mentions, as a builder may.

    `mark` must give digests, and not handles on them.
    """
    readings = Readings(root, mark)
    reading = readings.of("", value)
    variables = Variables(reading.definitions, readings, apart_from)
    marks = {name: cast(Digest, it.mark) for name, it in variables.marks.items()}
    whole = combine(
        reading.digest, cast(Digest, (reading.marked or mark([])).mark), variables.of_script(), marks
    )
    return whole._replace(code=joined([whole.code, combine(variables.code()).code]), order="")


def outcome_of(root: str, is_part: bool, value: Any, deadline: float | None = None) -> Digest:
    if is_part:
        value = [of_error(it.error()).value if type(it) is Failure else [it] for it in value[0]]
    try:
        return _digest_of(root, deadline, value)
    except TenureError:
        return NOT_READY


def of_error(error: TenureError) -> Digest:
    if not isinstance(error, TaskError) or error.cause is None:
        return FAILED
    return Digester("").digest(("error", error.function_name, type(error.cause), error.cause.args))


def key_of(handle: Handle) -> Hashable:
    return tuple(it.binary() for it in handle._parts) if isinstance(handle, Batch) else handle.binary()


def _digest_of(root: str, deadline: float | None, value: object) -> Digest:
    def of_handle(handle: Any) -> Digest:
        if isinstance(handle, str):
            return Digest(handle)
        timeout = None if deadline is None else max(deadline - time.monotonic(), 0)
        return _digest_of(root, deadline, get(handle, timeout=timeout))

    return with_variables(root, value, lambda handles: Marked(combine(*map(of_handle, handles))))


def _compare(
    name: str, saved: Sequence[tuple[Digest, ResumeError]], compares_code: bool, *marks: Digest
) -> Digest:
    for (then, refusal), now in zip(saved, marks, strict=True):
        if not now.equals(then, compares_code):
            raise refusal
    return Digest(name)


def _second(_verdict: Digest, value: object) -> object:
    return value


def _as_task(function: Callable[..., Any]) -> RemoteFunction[Any]:
    return remote(name="compare_inputs")(function)


_combining, _comparing = _as_task(combine), _as_task(_compare)
# Unlike tenure's own function, a partial one carries the caller's state, which loading the value may need.
_delivering = _as_task(functools.partial(_second))
