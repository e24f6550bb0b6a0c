"""Records what one call of a checkpoint's function submits, and cuts that into stages.

A *stage* ends whenever one of its results is about to be needed: at a wait, at a map or a `put` that is given
one of its handles, at a nested checkpoint, and as the function returns. Its *kept* results are those that the
program still holds then, and those that no other task reads. Nothing can use any other result later. So **the
kept results stand for the whole stage, and are either all loaded or all computed.**
"""

import contextlib
import dataclasses
import functools
import itertools
import sys
import time
import weakref
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from typing import Any, NamedTuple, Protocol, TypeVar

from tenure._api import runs
from tenure._api.options import STREAMING
from tenure._api.remote import TaskFunction
from tenure._batches.batch import Batch
from tenure._native import Client, ObjectRef
from tenure._resume import effects, handles, long_lists, set_orders
from tenure._resume.digests import Digest, Digester, Digests, Handle, Marked, joined
from tenure._resume.inputs import BEHIND_TASKS
from tenure._resume.task_inputs import TaskInputs, Used

T = TypeVar("T")
Position = tuple[int, int]
"""The number of a submission within its call, and that of one of its results."""

_FEW = 64
IDLE_S = 60.0
"""A function that submits nothing for so long may be waiting for the file of a dormant task."""

_WAKING_S = 0.01

_groups = itertools.count(1)


class Kept(NamedTuple):
    position: Position
    handle: Handle
    returns: int
    """How many results its task has."""


class Stage(NamedTuple):
    digest: Digest
    outside: Marked | None
    """It stands for the handles that its tasks are given and that the call has not made."""
    behind: Digests
    """The variables that the code behind those may mention, each as it was at every such submission."""
    kept: list[Kept]
    group: int | None
    """That of its tasks, if they are dormant."""
    batches: list[Batch[Any]]
    """Those whose parts have yet to be submitted."""
    has_tasks: bool
    may_be_completed: bool
    """Whether each missing part of a kept batch can be computed without any other result of the stage."""


@dataclasses.dataclass(slots=True)
class _Submission:
    number: int
    results: list[Handle]
    """Apart from the program's, these are the only references to them."""
    readers: int = 0
    is_pinned: bool = False
    """Whether a function's variable has one of its results. Caches hold those for a while too."""


class _ArgumentDigester(Digester):
    def _parts(self, value: Any) -> Iterable[object]:
        """A task gets such a set in an order that follows from the driver's, and may shard by it."""
        return (
            [type(value).__name__, *value] if set_orders.has_a_fixed_order(value) else super()._parts(value)
        )


class Listener(Protocol):
    def is_dormant(self) -> bool:
        """Whether the next stage may turn out to have been saved."""

    def on_stage(self, stage: Stage) -> None:
        """It starts the stage's tasks, or replaces them."""

    def nesting(self, name: str) -> AbstractContextManager[None]: ...


class Recorder:
    """It is `runs.recorder()` for the thread that is in the function."""

    def __init__(
        self, client: Client, marks: handles.Marks, task_inputs: TaskInputs, listener: Listener
    ) -> None:
        self._client, self._marks, self._task_inputs, self._listener = client, marks, task_inputs, listener
        self._group = next(_groups) if listener.is_dormant() else None
        self.on_map: Callable[[Batch[Any], object], None] | None = None
        self.has_waited = False
        self.must_be_called = False
        """Whether it has left a task that its result does not wait for."""
        self._count = 0
        self._positions: dict[Hashable, Position] = {}
        self._positions_of_batches = weakref.WeakKeyDictionary[Batch[Any], Position]()
        self._puts: dict[Hashable, Digest | None] = {}
        """A value that has handles has no digest here."""
        self._open: dict[int, _Submission] = {}
        self._swept_count, self._submitted_at = 0, time.monotonic()
        self._begin_stage()

    def _begin_stage(self) -> None:
        self._values, self._codes, self._unread = list[str](), list[str](), ""
        self._outside: dict[Hashable, tuple[int, Marked]] = {}
        self._behind: Digests = {}
        self._has_tasks = self._has_task_read_a_batch = False

    def run(self, function: Callable[[], T]) -> T:
        runs.set_recorder(self)
        try:
            return effects.call(function)
        finally:
            runs.set_recorder(None)

    # What the function does

    def submit(self, task: TaskFunction[Any], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        submit = functools.partial(task.remote, *args, **kwargs)
        if task._options.role != "task":
            self.note_actor()
            return self._unrecorded(submit)
        if (returns := task._function.settle(task._options).num_returns) == STREAMING:
            self.settle()  # Its items count by their values, like any handle from outside.
            return self._unrecorded(submit)
        return self._add_task(submit, task, [returns, len(args), *args, *_pairs(kwargs)])

    def derive(self, what: Sequence[object], submit: Callable[[], T]) -> T:
        """For a batch's item or reduction, whose tasks depend on how the batch happens to be cut."""
        derived: T = self._add_task(submit, None, what)
        return derived

    def put(self, value: object, store: Callable[[], ObjectRef[T]]) -> ObjectRef[T]:
        """It is made in every launch, so it belongs to no stage."""
        handle = self._unrecorded(store)
        used = self._unrecorded(lambda: self._read(None, ["put", value]))
        if any(map(self._open_submission_of, used.handles + used.in_variables)):
            self.settle()
        self._positions[handle.binary()] = self._enter(used), 0
        self._puts[handle.binary()] = None if used.handles or used.in_variables else used.digest
        return handle

    def begin_map(self, task: TaskFunction[Any], table: list[Any], keywords: Mapping[str, Any]) -> int:
        """All parts read its fixed arguments, and may run in different launches. So those get saved."""
        columns = ["a batch" if isinstance(it, Batch) else it for it in table]
        used = self._unrecorded(lambda: self._read(task, ["map", *columns, *_pairs(keywords)], False))
        if needed := list(filter(None, map(self._open_submission_of, used.handles + used.in_variables))):
            self.settle(keeps_batches_open=not any(isinstance(it.results[0], Batch) for it in needed))
        batches = [it for it in table if isinstance(it, Batch)]
        return self._enter(used._replace(handles=[*used.handles, *batches]), is_map=True)

    def end_map(self, number: int, batch: Batch[Any], given: object) -> None:
        self._positions_of_batches[batch], self._open[number] = (number, 0), _Submission(number, [batch])
        self._has_tasks = True
        if self.on_map is not None:
            self._unrecorded(functools.partial(self.on_map, batch, given))
        if self._group is None:
            self._unrecorded(batch._submit_all)

    def note_actor(self) -> None:
        effects.note_use_of_an_actor()
        self.settle()

    def note_wait(self) -> None:
        self.has_waited = True
        self.settle()

    @contextlib.contextmanager
    def nesting(self, name: str) -> Iterator[None]:
        """Around a checkpoint inside the function."""
        self.settle()
        runs.set_recorder(None)
        try:
            with self._listener.nesting(name):
                if self.has_waited:  # Its earlier stages have only now been given their names.
                    runs.note_wait()
                yield
        finally:
            runs.set_recorder(self)

    def wake_if_idle(self) -> None:
        """Another thread calls it. A wait is a use, so the stage is then not loaded."""
        if self._group is not None and time.monotonic() > self._submitted_at + IDLE_S:
            self._submitted_at = time.monotonic()
            latest = [
                it.results[0] for it in list(self._open.values()) if isinstance(it.results[0], ObjectRef)
            ][-1:]
            if latest:
                self._client.wait(latest, 1, _WAKING_S, False)

    # Stages

    def settle(self, keeps_batches_open: bool = False) -> None:
        if self._open or self._has_tasks:
            stage = self.end_stage(None, keeps_batches_open and not self._has_task_read_a_batch)
            self._unrecorded(functools.partial(self._listener.on_stage, stage))
            self._group = next(_groups) if self._listener.is_dormant() else None
            for batch in _batches_among(self._open.values()) if self._group is None else ():
                self._unrecorded(batch._submit_all)

    def end_stage(self, result: Handle | None, keeps_batches_open: bool = False) -> Stage:
        if result is not None and self._open_submission_of(result):
            self._values.append(f"returns {self.position_of(result)}")
        ending = {
            number: it
            for number, it in self._open.items()
            if not (keeps_batches_open and isinstance(it.results[0], Batch))
        }
        kept, is_separable = list[Kept](), not self._has_task_read_a_batch
        for number, submission in ending.items():
            held = _held_among(submission)
            self.must_be_called |= not held and not submission.readers
            outputs = held or ([] if submission.readers else [0])
            kept += (Kept((number, at), submission.results[at], len(submission.results)) for at in outputs)
            if isinstance(submission.results[0], Batch):
                is_separable &= submission.readers + bool(outputs) <= 1
        batches = _batches_among(ending.values())
        outside = handles.merge([it for _, it in self._outside.values()]) if self._outside else None
        digest = Digest(joined(self._values), joined(self._codes), unread=self._unread)
        stage = Stage(
            digest, outside, self._behind, kept, self._group, batches, self._has_tasks, is_separable
        )
        self._open = {number: it for number, it in self._open.items() if number not in ending}
        self._begin_stage()
        self._has_tasks = bool(self._open)
        return stage

    def position_of(self, handle: object) -> Position | None:
        if isinstance(handle, Batch):
            return self._positions_of_batches.get(handle)
        return self._positions.get(handle.binary()) if isinstance(handle, ObjectRef) else None

    def has_put(self, handle: Handle) -> bool:
        return isinstance(handle, ObjectRef) and handle.binary() in self._puts

    def digest_of_put(self, handle: Handle) -> Digest | None:
        """`None` unless the call has put that value, and it has no handles."""
        return self._puts[handles.key_of(handle)] if self.has_put(handle) else None

    def _add_task(
        self, submit: Callable[[], Any], task: TaskFunction[Any] | None, what: Sequence[object]
    ) -> Any:
        runs.set_recorder(None)
        try:
            self._client.submit_to(self._group)
            try:
                submitted = submit()
            finally:
                self._client.submit_to(None)
            number = self._enter(self._read(task, what))
        finally:
            runs.set_recorder(self)
        results: list[Any] = (
            list(submitted) if type(submitted) is list else [submitted] * (submitted is not None)
        )
        self._has_tasks = True
        if results:
            self._positions.update(((it.binary(), (number, at)) for at, it in enumerate(results)))
            self._sweep()
            self._open[number] = _Submission(number, results)
        return submitted

    def _read(
        self, task: TaskFunction[Any] | None, what: Sequence[object], is_submitted: bool = True
    ) -> Used:
        digester = _ArgumentDigester(self._marks.root)
        digest = digester.digest([long_lists.shortened(it, self._marks.root) for it in what])
        return self._task_inputs.used_by(task, is_submitted, digest, digester)

    def _enter(self, used: Used, is_map: bool = False) -> int:
        tokens = [used.digest.value]
        for at, handle in enumerate(used.handles + used.in_variables):
            if (submission := self._open_submission_of(handle)) is not None:
                submission.readers += 1
                submission.is_pinned |= at >= len(used.handles)
                self._has_task_read_a_batch |= isinstance(handle, Batch) and not is_map
            tokens.append(handle if isinstance(handle, str) else str(self._token_of(handle)))
        self._values.append(" ".join(tokens))
        self._codes += [used.digest.code] if used.digest.code not in self._codes[-1:] else []
        self._unread = self._unread or used.digest.unread
        if len(self._values) > _FEW:
            self._values, self._codes = [joined(self._values)], [joined(self._codes)]
        self._count, self._submitted_at = self._count + 1, time.monotonic()
        return self._count

    def _token_of(self, handle: Any) -> Position | int:
        if (position := self.position_of(handle)) is not None:
            return position
        marked = handle if isinstance(handle, Marked) else None
        if (key := marked or self._unrecorded(lambda: handles.key_of(handle))) not in self._outside:
            self._outside[key] = (
                len(self._outside),
                marked or self._unrecorded(lambda: self._marks.of([handle])),
            )
        number, marked = self._outside[key]
        if marked.behind:
            for name, it in self._unrecorded(lambda: self._task_inputs.behind(marked.behind)).items():
                earlier = self._behind.get(BEHIND_TASKS + name, Digest(""))
                self._behind[BEHIND_TASKS + name] = Digest(joined([earlier.value, it.value]))
        return number

    def _open_submission_of(self, handle: object) -> _Submission | None:
        position = self.position_of(handle)
        return None if position is None else self._open.get(position[0])

    def _sweep(self) -> None:
        """Lets go of the results that only later tasks need, so that a long chain is freed as it runs."""
        if len(self._open) > _FEW and len(self._open) < 2 * self._swept_count:
            return
        for submission in [it for it in self._open.values() if it.readers]:
            if isinstance(submission.results[0], ObjectRef) and not _held_among(submission):
                for it in self._open.pop(submission.number).results:
                    del self._positions[handles.key_of(it)]
        self._swept_count = len(self._open)

    def _unrecorded(self, work: Callable[[], T]) -> T:
        recorder = runs.recorder()
        runs.set_recorder(None)
        try:
            return work()
        finally:
            runs.set_recorder(recorder)


def _batches_among(submissions: Iterable[_Submission]) -> list[Batch[Any]]:
    return [it.results[0] for it in submissions if isinstance(it.results[0], Batch)]


def _pairs(keywords: Mapping[str, object]) -> Iterator[object]:
    return itertools.chain.from_iterable(keywords.items())


def _reference_counts(objects: Iterable[object]) -> list[int]:
    return list(map(sys.getrefcount, objects))


[_ONLY_HERE] = _reference_counts([object()])


def _held_among(submission: _Submission) -> list[int]:
    """The numbers of the results that the program can still use."""
    counts = _reference_counts(submission.results)
    return [at for at, it in enumerate(counts) if it > _ONLY_HERE or submission.is_pinned]
