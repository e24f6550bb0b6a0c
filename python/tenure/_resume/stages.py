"""Loads the kept results of one call's stages, or has them computed and saved.

**A stage's saved values are used only if it has submitted the same tasks as the stage that computed them**,
and every earlier stage of the call has been loaded too. Otherwise its own tasks run.
"""

import dataclasses
import functools
import os
import time
from collections.abc import Callable, Container
from typing import Any, NamedTuple

from tenure._batches import completing
from tenure._batches.batch import Batch
from tenure._native import Client, ObjectRef
from tenure._resume import handles
from tenure._resume.comparison import TASK_HANDLES, TASKS, Comparer, OutdatedError
from tenure._resume.digests import Digest, Handle, Marked, joined
from tenure._resume.index import Found, Index, Items
from tenure._resume.inputs import NO_INPUTS, Inputs
from tenure._resume.loader import Loader
from tenure._resume.outputs import Outputs
from tenure._resume.reruns import Reruns
from tenure._resume.saver import Named, Saver
from tenure._resume.submissions import Kept, Stage
from tenure.exceptions import ResumeError

_MOST_HELD_BYTES = 256 << 20
"""Until a call ends, nothing says whether its earlier stages must be saved. Past this size they are not."""
_WEIGHING_S = 1.0


@dataclasses.dataclass(frozen=True)
class Tools:
    """What all the calls of a launch share."""

    client: Client
    index: Index
    marks: handles.Marks
    comparer: Comparer
    loader: Loader
    saver: Saver
    reruns: Reruns
    outputs: Outputs
    check: Callable[[list[Found], list[frozenset[str]]], None]
    """Raises `OutdatedError` if these values cannot be used, whatever their inputs."""


class Value(NamedTuple):
    """A result that is to be saved, unless it has been loaded."""

    name: str
    handle: Handle
    inputs: Inputs
    computation: str
    """It is the same for the values that one run of a stage has made."""
    is_loaded: bool
    loaded_parts: Container[range] = ()
    """Those of a batch that it completes."""


class Stages:
    def __init__(
        self, tools: Tools, name: str, is_vouched_for: bool = False, refusal: ResumeError | None = None
    ) -> None:
        """`resume_despite` may say that the saved values are right though an input differs.

        With a `refusal` no task runs, and that is raised in its place.
        """
        self._refusal = refusal
        self.tools, self._name, self.is_vouched_for = tools, name, is_vouched_for
        self._computation = ""
        """That of the last stage, which is part of the next one's digest."""
        self._unsaved: list[Value] = []
        self._loaded_from = set[str]()
        """The launches whose values its stages have."""
        self._weighed_at = time.monotonic()
        self._is_too_large = False
        self.has_tasks = self.has_run_tasks = False
        self.unread = self.why_computed = ""

    def may_load(self) -> bool:
        """A call of an old format runs the tasks that it waits for, and its result may stand all the same."""
        saved = self.tools.index.latest(self._name)
        is_old = bool(saved) and saved[0].entry.old is not None
        return is_old or (self._name in self.tools.index.called_names and not self.has_run_tasks)

    def settle_early(self, stage: Stage) -> None:
        self.settle(stage, None)
        if time.monotonic() > self._weighed_at + _WEIGHING_S and self._unsaved:
            parts = [part for it in self._unsaved for part in _parts_of(it.handle).values()]
            places = self.tools.client.whereabouts(parts)
            self._is_too_large |= sum(it[1] for it in places if it) > _MOST_HELD_BYTES
            self._weighed_at = time.monotonic() + len(parts) / 10_000
        if self._is_too_large:
            self._unsaved.clear()

    def settle(self, stage: Stage, result: Handle | None) -> Value | None:
        """Returns the value of the function's result, if that is among the stage's."""
        digest = stage.digest._replace(value=joined([self._computation, stage.digest.value]))
        inputs = NO_INPUTS._replace(own=stage.behind | {TASKS: digest}).with_mark(TASK_HANDLES, stage.outside)
        names = [self._name if it.handle is result else self._name_of(it) for it in stage.kept]
        self.has_tasks |= stage.has_tasks
        self.unread = self.unread or digest.unread
        saved = [self.tools.index.latest(it) for it in names]
        values = None
        if stage.group is not None and any(saved) and not any(it and it[0].entry.old for it in saved):
            try:
                self._check(stage, digest, saved)
                values = self._load(stage, names, saved, inputs)
            except OutdatedError as error:
                self.why_computed = self.why_computed or str(error)
        if values is None:
            self.start(stage)
            self._computation = os.urandom(8).hex() if stage.has_tasks else digest.value
            pairs = zip(names, stage.kept, strict=True)
            values = [Value(name, it.handle, inputs, self._computation, False) for name, it in pairs]
        for it in (it for it in values if it.name != self._name):
            if it.is_loaded or it.loaded_parts:
                self.keep(it)
            else:
                self._unsaved.append(it)
        return next((it for it in values if it.name == self._name), None)

    def stand_in(self, result: Handle, digest: Digest, outside: Marked | None, is_put: bool) -> Value:
        """For a result that the last stage has not made. It is used as it is, and may equal the saved one."""
        if not is_put:
            digest = digest._replace(value=joined([self._computation, digest.value]))
        inputs = NO_INPUTS.with_mark(TASKS, Marked(digest)).with_mark(TASK_HANDLES, outside)
        self.unread = self.unread or digest.unread
        is_same = False
        if (saved := self.tools.index.intact(self._name)) and is_whole(saved):
            comparer, sources = self.tools.comparer, [outside.sources] if outside else []
            is_same = comparer.has_same_tasks(saved[0], digest, outside) and not (
                self.tools.reruns.changed_among(sources, {it.stamp for it in saved})
            )
        return Value(self._name, result, inputs, self._computation, is_same)

    def drop(self, stage: Stage) -> None:
        if stage.group is not None and stage.has_tasks:
            self.tools.client.replace(stage.group, [])

    def start(self, stage: Stage) -> None:
        if self._refusal and stage.has_tasks:
            self.drop(stage)
            raise self._refusal
        if stage.has_tasks:
            self._note_tasks()
        if stage.group is not None:
            self.tools.client.wake(stage.group)
        for it in stage.batches:
            it._submit_all()

    def replace(self, stage: Stage, saved: list[list[Found]]) -> list[Container[range]]:
        """Gives the kept handles these saved values. Returns the parts that each batch has got from them."""
        loader, tasks = self.tools.loader, dict[int, dict[int, Found]]()
        assert stage.group is not None
        for kept, found in zip(stage.kept, saved, strict=True):
            if isinstance(kept.handle, ObjectRef):
                tasks.setdefault(kept.position[0], {})[kept.position[1]] = found[0]
        originals = {it.position[0]: it for it in stage.kept if isinstance(it.handle, ObjectRef)}
        pairs: list[Any] = [
            (it.handle, loader.dormant(stage.group, tasks[number], it.returns))
            for number, it in originals.items()
        ]
        if stage.has_tasks and not self.tools.client.replace(stage.group, pairs):
            raise OutdatedError("another thread has used one of its handles before its function returned")
        loaded: list[Container[range]] = []
        for kept, found in zip(stage.kept, saved, strict=True):
            loaded.append(parts := loader.parts(found))
            if isinstance(kept.handle, Batch):
                completing.complete(kept.handle, parts)
        return loaded

    def drop_earlier_values(self) -> None:
        """A later launch is to run their tasks again."""
        self._unsaved.clear()

    def save_earlier_values(self) -> None:
        """A later launch will call the function, and needs them then."""
        unsaved, self._unsaved = self._unsaved, []
        for it in unsaved:
            self.keep(it)

    def keep(
        self,
        value: Value,
        is_skippable: bool = False,
        is_put: bool = False,
        uses_an_actor: bool = False,
        sources: list[frozenset[str]] | None = None,
    ) -> None:
        """Has the new results saved. They replace all that the name had, unless they complete it."""
        tools, name = self.tools, value.name
        if not value.is_loaded:
            saved, parts = tools.index.latest(name), _parts_of(value.handle)
            is_damaged = len(tools.index.intact(name)) < len(saved)  # Later names may stem from those parts.
            sets_aside = bool(saved) and (is_damaged or not value.loaded_parts)
            if not sets_aside:
                parts = {
                    at: it for at, it in parts.items() if not at or range(*at[:2]) not in value.loaded_parts
                }
            generation = tools.index.generations.get(name, 0) + sets_aside
            named = functools.partial(
                Named, name, value.inputs, generation, value.computation, is_skippable, self.has_tasks, is_put
            )
            for items, handle in parts.items():
                tools.saver.add(named(handle, items))
            tools.reruns.note_computed(name, parts, sets_aside)
        tools.reruns.note_name(name, value.handle, self.has_tasks, sources, uses_an_actor)
        tools.marks.name(value.handle, name, None)

    def _note_tasks(self) -> None:
        self.has_run_tasks = True
        if self._loaded_from:
            self.tools.outputs.note_continued(self._name, self._loaded_from)

    def _name_of(self, kept: Kept) -> str:
        return "{}\0{}.{}".format(self._name, *kept.position)

    def _check(self, stage: Stage, digest: Digest, saved: list[list[Found]]) -> None:
        index, comparer, is_vouched_for = self.tools.index, self.tools.comparer, self.is_vouched_for
        if digest.unread and not is_vouched_for:
            raise OutdatedError(f"its tasks are given {digest.unread}, which cannot be compared")
        if len({it[0].entry.computation for it in saved if it}) > 1 or not all(saved):
            raise OutdatedError("not all the results that its function keeps or waits for were saved")
        if not is_vouched_for and not comparer.has_same_tasks(saved[0][0], digest, stage.outside):
            raise OutdatedError("its function has not submitted the same tasks as before")
        if (variable := comparer.differing_among(saved[0][0], stage.behind)) is not None:
            raise OutdatedError(f"its tasks are given a handle whose code mentions {variable}, which differs")
        for kept, found in zip(stage.kept, saved, strict=True):
            intact = index.intact(found[0].entry.name)
            is_batch = isinstance(kept.handle, Batch) and stage.may_be_completed
            if not (is_whole(intact) or (intact and is_batch)) or not _fits(kept, found[0]):
                raise OutdatedError("not all the results that its function keeps or waits for were saved")
            self.tools.check(intact, [stage.outside.sources] if stage.outside else [])

    def _load(self, stage: Stage, names: list[str], saved: list[list[Found]], inputs: Inputs) -> list[Value]:
        intact = [self.tools.index.intact(it) for it in names]
        loaded = self.replace(stage, intact)
        self._computation = saved[0][0].entry.computation
        self._loaded_from.update(it.stamp.launch for found in intact for it in found)
        if not all(map(is_whole, intact)):
            self._note_tasks()
        return [
            Value(name, kept.handle, inputs, self._computation, is_whole(found), parts)
            for name, kept, found, parts in zip(names, stage.kept, intact, loaded, strict=True)
        ]


def is_whole(saved: list[Found]) -> bool:
    if not saved or (items := saved[0].entry.items) is None:
        return bool(saved)
    return sum(span[1] - span[0] for it in saved if (span := it.entry.items)) == items[2]


def _fits(kept: Kept, found: Found) -> bool:
    """A task with several results gets copies of the loaded values, which may reorder a set."""
    handle, items = kept.handle, found.entry.items
    if kept.returns > 1 and found.entry.has_ordered_sets:
        return False
    return (items and items[2]) == (len(handle) if isinstance(handle, Batch) else None)


def _parts_of(handle: Handle) -> dict[Items | None, ObjectRef[Any]]:
    if isinstance(handle, ObjectRef):
        return {None: handle}
    parts = zip(handle._spans(), handle._parts, strict=True)
    return {(span.start, span.stop, len(handle)): it for span, it in parts}
