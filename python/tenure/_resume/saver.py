"""The thread that has named results saved as they become ready.

It works in rounds. A round takes the results that have become ready, in that order, and gives those on each
node to tasks that need no CPU, and so do not wait behind the job's work. Only when all of them are on the
storage do their names go to the index, in one segment. No name can therefore overtake an earlier one.
"""

import contextlib
import functools
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tenure._decorator import RemoteFunction, remote
from tenure._interpreter.main_module import script_globals
from tenure._native import Client, ObjectRef
from tenure._resume import values
from tenure._resume.index import Entry, File, Items, Segment
from tenure._resume.inputs import Inputs
from tenure._resume.manifest import Manifest
from tenure._resume.notices import warn
from tenure.exceptions import ObjectLostError, TenureError

_POLL_S = 0.05
_SHORTEST_ROUND_S, _LONGEST_ROUND_S = 0.2, 4.0
"""Rounds grow further apart with the launch's age, since a later launch must read each one's segment."""
_ROUND_NAMES = 50_000
_FILE_NAMES, _FILE_BYTES = 1000, 32 << 20
_SAVES_PER_NODE = 2
_MOST_WARNINGS = 10


class Named(NamedTuple):
    name: str
    handle: ObjectRef[Any]
    inputs: Inputs
    draws: dict[str, list[str]] | None
    items: Items | None = None


class _StopSavingError(Exception):
    pass


def script_class(qualified_name: str) -> Any:
    outermost, *inner = qualified_name.split(".")
    return functools.reduce(lambda it, name: getattr(it, name, None), inner, script_globals().get(outermost))


class Saver:
    def __init__(
        self,
        client: Client,
        folder: values.Folder,
        manifest: Manifest,
        append: Callable[[Segment], None],
        each_poll: Callable[[], None],
    ) -> None:
        self._client, self._folder, self._manifest = client, folder, manifest
        self._append, self._each_poll = append, each_poll
        self._new = deque[Named]()
        self._ready = deque[Named]()
        self._common_inputs = set[str]()
        self._reasons_given = set[str]()
        # A partial function carries the driver's state, and one of tenure's own does not. Set-ups cost each
        # saving worker time, but a bucket's credentials, or the import of a value's class, may need them.
        with_state, without = _as_task(functools.partial(values.save)), _as_task(values.save)
        order = (with_state, without) if "://" in folder.address else (without, with_state)
        self._tasks = deque(order)
        self._is_leaving = self._is_stopped = False
        self._submitting = threading.Lock()
        self._thread = threading.Thread(target=self._serve, name="tenure-saver", daemon=True)
        self._thread.start()

    def add(self, named: Named) -> None:
        self._new.append(named)

    def stop(self, patience_s: float) -> None:
        """First saves what is ready, for that long."""
        self._is_leaving = True
        try:
            self._thread.join(patience_s)
        finally:
            with self._submitting:  # A call after `shutdown` would start a new session.
                self._is_stopped = True

    def _serve(self) -> None:
        try:
            self._save_in_rounds()
        except Exception as error:
            if self._client.is_open and not self._is_stopped:
                warn(f"No more checkpoints will be saved, and the job goes on: {error}")
        while self._client.is_open and not self._is_leaving:
            self._ready.clear()
            self._new.clear()
            self._each_poll()
            time.sleep(_POLL_S)
        self._ready.clear()

    def _save_in_rounds(self) -> None:
        completions = self._client.completions(fetch=False)
        waiting: dict[ObjectRef[Any], list[Named]] = {}

        def collect() -> None:
            for _ in range(len(self._new)):
                if (named := self._new.popleft()).handle not in waiting:
                    completions.add(named.handle)
                waiting.setdefault(named.handle, []).append(named)
            if is_last:
                self._client.whereabouts([])  # Its answer comes after word of all that is ready by now.
            while (handle := completions.take(0)) is not None:
                self._ready += waiting.pop(handle)

        start = due = time.monotonic()
        is_last = False
        while not is_last:
            time.sleep(_POLL_S)
            is_last = self._is_leaving
            self._each_poll()
            collect()
            while self._ready and (is_last or len(self._ready) >= _ROUND_NAMES or time.monotonic() >= due):
                now = time.monotonic()
                due = now + min(max((now - start) / 10, _SHORTEST_ROUND_S), _LONGEST_ROUND_S)
                self._save_round([self._ready.popleft() for _ in range(min(len(self._ready), _ROUND_NAMES))])

    def _save_round(self, unsaved: list[Named]) -> None:
        segment, last_success, has_warned = Segment(), time.monotonic(), False
        while unsaved:
            failed: list[Named] = []
            for group, outcome in self._save(unsaved):
                if isinstance(outcome, values.Saved):
                    self._enter(group, outcome, segment)
                    last_success = time.monotonic()
                    continue
                failed += group
                if time.monotonic() - last_success > values.PATIENCE_S:
                    raise _StopSavingError(f"saving has failed for {values.PATIENCE_S:.0f} s: {outcome}")
                if not has_warned:
                    has_warned = True
                    warn(f"Cannot save checkpoints at {self._folder.address}, and will try again: {outcome}")
            time.sleep(values.RETRY_S if failed else 0)
            unsaved = failed
        if segment.files:
            segment.manifest = self._manifest.take_additions()
            self._append(segment)

    def _save(self, unsaved: list[Named]) -> Iterator[tuple[list[Named], values.Saved | str]]:
        """Each saving task takes a worker and pins its values, so a node gets only a few at a time."""
        task, queues, completions = (
            self._tasks[0],
            self._groups_by_node(unsaved),
            self._client.completions(True),
        )
        running: dict[ObjectRef[Any], tuple[int | None, list[Named]]] = {}

        def submit_next(node: int | None) -> None:
            with self._submitting:
                if self._is_stopped:
                    raise _StopSavingError
                if queues[node]:
                    group = queues[node].pop()
                    parts = {position for position, it in enumerate(group) if it.items}
                    running[save := task.remote(self._folder, parts, *(it.handle for it in group))] = (
                        node,
                        group,
                    )
                    completions.add(save)

        for node in [*queues] * _SAVES_PER_NODE:
            submit_next(node)
        while (done := completions.take(None)) is not None:
            node, group = running.pop(done)
            submit_next(node)
            try:
                [outcome] = self._client.get([done], None)
            except TenureError as error:
                outcome = str(error)
                self._tasks.rotate(self._tasks[0] is task)
            yield group, outcome

    def _groups_by_node(self, unsaved: list[Named]) -> dict[int | None, list[list[Named]]]:
        groups = defaultdict[int | None, list[list[Named]]](list)
        room: dict[int | None, int] = {}
        for named, place in zip(
            unsaved, self._client.whereabouts([it.handle for it in unsaved]), strict=True
        ):
            if place is None:
                self._check_was_never_ready(named)
                continue
            node, size = place
            size = _FILE_BYTES if node is None else size  # It is being rebuilt, and may be large.
            if size > room.get(node, -1) or len(groups[node][-1]) == _FILE_NAMES:
                groups[node].append([])
                room[node] = _FILE_BYTES
            groups[node][-1].append(named)
            room[node] -= size
        return groups

    def _check_was_never_ready(self, failed: Named) -> None:
        """An error is not saved. But later names may stem from a value that was lost after it was read."""
        with contextlib.suppress(TenureError):
            try:
                self._client.get([failed.handle], 0)
            except ObjectLostError as error:
                raise _StopSavingError(f"{failed.name!r} was lost before it was saved. {error}") from None

    def _enter(self, group: list[Named], saved: values.Saved, segment: Segment) -> None:
        self._manifest.note_worker(saved.packages)
        entries, classes = [], set[str]()
        for position, (named, place) in enumerate(zip(group, saved.places, strict=True)):
            needed = saved.classes.get(position, {})
            for name in (name for name, it in needed.items() if script_class(name) is not it):
                place = f"it contains a class {name} that the script does not have under that name"
            own, pending = named.inputs.own, named.inputs.pending
            if pending and isinstance(place, tuple):
                try:
                    own = own | dict(zip(pending, self._client.get([*pending.values()], None), strict=True))
                except TenureError:
                    place = "a handle among its inputs has failed, so no later launch could compare it"
            if isinstance(place, str):
                self._warn_of_unsavable(named.name, place)
            if not isinstance(place, tuple):
                continue
            classes.update(needed)
            entries.append(Entry(named.name, *place, named.inputs.key, own, named.draws, named.items))
            if named.inputs.key not in self._common_inputs:
                self._common_inputs.add(named.inputs.key)
                segment.common_inputs[named.inputs.key] = named.inputs.common
        segment.files += [File(saved.path, sorted(classes), entries)] if entries else []

    def _warn_of_unsavable(self, name: str, reason: str) -> None:
        if reason not in self._reasons_given and len(self._reasons_given) < _MOST_WARNINGS:
            self._reasons_given.add(reason)
            warn(f"The checkpoint {name!r} is not saved, so each launch computes it again: {reason}.")


def _as_task(save: Callable[..., values.Saved | str]) -> RemoteFunction[ObjectRef[values.Saved | str]]:
    """Each attempt writes a file of its own, so attempts may overlap and their results differ."""
    return remote(
        num_cpus=0,
        backup=True,
        verify=False,
        max_retries=0,
        timeout=values.PATIENCE_S,
        name="save_checkpoints",
    )(save)
