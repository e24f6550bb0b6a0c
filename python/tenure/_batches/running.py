"""Runs one part's items in a worker.

Each item must get what a task of its own would get, or its value would depend on the size of its part. So it
shares no object with another item, and nor does its value (`copies`). The fixed arguments are checked after
each item. Once one has changed, as a random generator does, each later item is given a fresh copy.
"""

import functools
import itertools
import marshal
import os
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from tenure import _per_worker
from tenure._api import session
from tenure._batches import copies, sizes, splitting
from tenure._batches.fixed import FixedArguments
from tenure._batches.isolation import Isolation
from tenure._batches.loading import load_items
from tenure._batches.parts import ERRORS_OF_THE_TASK, Failure, Part, Timing, name_item
from tenure._batches.plan import Fixed, Handles, Source, Submitter
from tenure._functions import loaded
from tenure._inspection import refusal
from tenure._native import Drain, ObjectRef, Repeatability, is_disrupted, unpickle
from tenure._state import call_record, draws
from tenure._state.surroundings import directory
from tenure._state.surroundings.cached_entries import StaleEntryError
from tenure._values import set_orders
from tenure.exceptions import GetTimeoutError

_PAUSES_IN_A_REBUILD_S = 0.1, 0.3, 0.9


def run_part(
    function: Callable[..., object],
    fixed: Fixed,
    order: bytes,
    handles: Handles | None,
    /,
    *arguments: Any,
    **inputs: object,
) -> Part:
    splitting.cost_of_a_worker_s()
    run = _Run(function, fixed, order, arguments, inputs, handles is None)
    return run.one_item() if handles is None else run.all_items(handles)


class _Run:
    def __init__(
        self,
        function: Callable[..., object],
        fixed: Fixed,
        order: bytes,
        arguments: Sequence[Any],
        inputs: dict[str, object],
        is_one_item: bool,
    ) -> None:
        start, stop, self._first, sources, seed = marshal.loads(order)
        self._seed: int = draws.seed_of_task() if seed is None else seed
        if seed is not None:
            Repeatability.note_given_seed()
        self._items, self._sources = range(start, stop), list[Source](sources)
        self._client, self._fixed, self._arguments = session.client(), fixed, arguments
        running = self._client.running_task()
        assert running is not None
        self._name = running[1]
        # Its keys are positions and keywords.
        given: dict[Any, Any] = {**dict(enumerate(arguments)), **fixed.keywords, **inputs}
        load = unpickle if is_one_item else load_items
        given |= {at: load(given[at], [], []) for at, it in enumerate(sources) if it == "pickled items"}
        given |= {
            at: [fixed.columns[at][given[at]]] for at, it in enumerate(sources) if it == "in the harness"
        }
        self._built = _per_worker.build_among(given)
        self._given = given | {key: it.value for key, it in self._built.items()}
        self._has_failures = any(type(it) is int and given[at][1] for at, it in enumerate(sources))
        lists = (given[at] for at, it in enumerate(sources) if it in ("items", "pickled items"))
        self._has_failures |= any(type(it) is list and Failure in map(type, it) for it in lists)
        self._function = functools.partial(_unless_failed, function) if self._has_failures else function
        self._sharing, self._values = copies.sharing(), list[Any]()
        self._own = len(self._items)
        """How many of the items, from the first on, this task is to run itself."""
        self._children: list[ObjectRef[Part]] = []
        self._handles: Handles | None = None
        self._has_sets: dict[int, bool] = {}
        """By position, whether the items have a set whose copy would have another order."""
        self._has_timed_out = False
        self._stream_offset = 0
        """The item whose numbers the generators give. They start again only after one has used them."""
        self._starts_every_stream = self._must_draw_again = False
        self._has_raised, self._directory = False, directory.path()

    def one_item(self) -> Part:
        began = time.perf_counter()
        self._start_item(0)
        try:
            self._values.append(self._with_keywords()(*[next(it) for it, _ in self._columns()]))
        except Exception as error:
            name_item(error, self._name, self._items[0])
            raise
        return self._result(time.perf_counter() - began)

    def all_items(self, handles: Handles) -> Part:
        began, self._handles, self._isolation = time.perf_counter(), handles, Isolation()
        shared = [*filter(self._sharing.may_change, map(self._given.get, self._shared_keys()))]
        fixed = FixedArguments(shared) if shared else None
        if fixed:
            call_record.watch_effects()
        has_moved = directory.has_task_moved
        self._run(
            self._with_keywords(), has_moved if fixed is None else lambda: has_moved() or fixed.have_changed()
        )
        if fixed and fixed.were_written_unseen():
            if call_record.has_had_effect(in_any_item=True):
                refusal.report_here()
                refusal.refuse(
                    f"Native code in {self._name} has written to a read-only fixed argument, "
                    "so later items may have seen that. Copy the array in the function."
                )
            self._start_again()
        self._run(self._call_with_copies, None)
        if loaded.attempt.is_rebuild:
            self._retry_failures()
        seconds = time.perf_counter() - began
        for values, has_failures, timing in self._client.get(self._children, None) if self._children else ():
            self._values += values
            self._has_failures |= has_failures
            seconds += timing.seconds if timing else 0
        return self._result(seconds)

    def _retry_failures(self) -> None:
        """A task's rebuild is tried again if it raises. An item's error would instead lose its whole part."""

        def call(earlier: list[Any], *row: object) -> object:
            value = earlier[len(self._values)]
            return self._call_with_copies(*row) if type(value) is Failure else value

        for pause_s in _PAUSES_IN_A_REBUILD_S:
            if self._has_raised:
                time.sleep(pause_s)
                self._has_raised, earlier = False, self._values.copy()
                self._start_again()
                self._run(functools.partial(call, earlier), None)

    def _start_again(self, kept_count: int = 0) -> None:
        """Each call has been given its own item to keep, so the items are loaded again."""
        del self._values[kept_count:]
        self._given |= {at: self._load(at) for at, it in enumerate(self._sources) if it != "one value"}

    def _load(self, at: int) -> Any:
        assert self._handles is not None
        by_position = self._handles[1]
        [fresh] = self._client.get([by_position[at]], None) if at in by_position else [self._arguments[at]]
        return load_items(fresh, [], []) if self._sources[at] == "pickled items" else fresh

    def _shared_keys(self) -> list[Any]:
        """Those of the arguments that all the items share, apart from per-worker objects."""
        keys = (it for it in self._given if type(it) is str or self._sources[it] == "one value")
        return [it for it in keys if it not in self._built]

    def _result(self, seconds: float) -> Part:
        set_orders.note(self._values)
        return self._values, self._has_failures and Failure in map(type, self._values), Timing(seconds)

    def _run(self, call: Callable[..., object], should_stop: Callable[[], bool] | None) -> None:
        """Until all the items have their values, or the rest have been handed to children."""
        values, columns = self._values, self._columns()
        checked_at, done_by_then = time.perf_counter(), len(values)
        self._start_item(len(values))
        is_stopped = False
        while len(values) < self._own and not is_stopped:
            # A read that has timed out may have left a cache here half filled.
            if self._has_timed_out or not self._isolation.may_go_on:
                return self._hand_over(sizes.pieces(self._items[len(values) : self._own], len(self._items)))
            try:
                is_stopped = self._run_slice(call, columns, should_stop)
            except BaseException as error:
                self._note_failure(error)
                columns, is_stopped = self._columns(), should_stop is not None and should_stop()
            if self._isolation.take_repeat() or self._must_draw_again:
                self._must_draw_again = False
                self._start_again(len(values) - 1)
                self._start_item(len(values))
                columns, done_by_then = self._columns(), min(done_by_then, len(values))
            elapsed_s = time.perf_counter() - checked_at
            if elapsed_s >= splitting.CHECK_EVERY_S and len(values) > done_by_then and not is_stopped:
                left_s = (self._own - len(values)) * elapsed_s / (len(values) - done_by_then)
                build_s = sum(it.seconds for it in self._built.values())
                if self._fixed.may_split and splitting.is_worthwhile(
                    self._client, left_s, elapsed_s, build_s
                ):
                    self._hand_over(sizes.pieces(self._items[len(values) : self._own], left_s)[1:])
                    columns = self._columns()
                checked_at, done_by_then = time.perf_counter(), len(values)

    def _run_slice(
        self,
        call: Callable[..., object],
        columns: list[tuple[Iterator[object], bool]],
        should_stop: Callable[[], bool] | None,
    ) -> bool:
        """Returns whether `should_stop` has ended it."""
        signs = self._isolation.signs()
        if self._starts_every_stream:
            signs.spend()
        is_stopped = self._sharing.run_for(
            splitting.CHECK_EVERY_S, call, columns, self._values, should_stop, (signs, self._end_item)
        )
        return is_stopped and self._isolation.may_go_on and should_stop is not None and should_stop()

    def _note_failure(self, error: BaseException) -> None:
        """It raises the error again if that is the whole task's."""
        name_item(error, self._name, self._items[len(self._values)])
        # A confined attempt's error may be the doing of the attempt that it overlaps.
        is_timeout = isinstance(error, GetTimeoutError)
        is_the_items = is_timeout or isinstance(error, StaleEntryError)
        is_the_tasks = isinstance(error, ERRORS_OF_THE_TASK) and not is_the_items
        if is_the_tasks or is_disrupted() or loaded.attempt.is_confined:
            raise error
        self._end_item()
        self._values.append(Failure.of(error))
        self._has_failures = self._has_raised = True
        self._has_timed_out |= is_timeout

    def _end_item(self) -> bool:
        """What it has done is checked as a task's doing is, and ends with it. Returns whether to stop."""
        Repeatability.check_draws()
        if self._stream_offset != len(self._values) and draws.may_have_drawn():
            self._note_draw_from_an_earlier_stream()
        self._stream_offset = len(self._values) + 1
        return self._isolation.end_item(self._seed_of(self._stream_offset)) or self._must_draw_again

    def _note_draw_from_an_earlier_stream(self) -> None:
        """Those numbers depend on where the part begins, so another split of it would give others.

        A first run is therefore kept. One that is rebuilt had each item's own numbers, and needs them again.
        """
        if loaded.attempt.is_rebuild:
            self._starts_every_stream = self._must_draw_again = True
        else:
            Repeatability.note_doubt("only some of its items have drawn random numbers")

    def _start_item(self, offset: int) -> None:
        self._stream_offset = offset
        draws.start_item(self._seed_of(offset))

    def _seed_of(self, offset: int) -> int:
        """An item's streams depend on its index, so a rebuild repeats them however the part is split."""
        return self._seed ^ (self._items.start + offset + 1)

    def _columns(self) -> list[tuple[Iterator[object], bool]]:
        """The positional arguments of the items that have no value yet."""
        skipped = self._items.start - self._first
        span = range(skipped + len(self._values), skipped + self._own)
        return [self._column(at, it, span) for at, it in enumerate(self._sources)]

    def _column(self, at: int, source: Source, span: range) -> tuple[Iterator[object], bool]:
        """Also says whether its items may share objects that are not watched."""
        if source == "one value":
            return itertools.repeat(self._given[at], len(span)), False

        def items_in(argument: Any) -> Any:
            return argument[0] if isinstance(source, int) else argument

        values, offset = items_in(self._given[at]), source if isinstance(source, int) else 0
        start, stop = offset + span.start, offset + span.stop
        if type(values) is not list:
            return iter(values[start:stop]), False
        if at not in self._has_sets:
            self._has_sets[at] = self._handles is not None and copies.would_reorder(values[start:stop])
        if self._has_sets[at]:
            return copies.keeping_orders(values, range(start, stop), lambda: items_in(self._load(at))), False
        if copies.do_values_hold_variables():
            return copies.keeping_variables(values, range(start, stop)), False
        return Drain(values, start, stop), True

    def _with_keywords(self) -> Callable[..., object]:
        keywords = {key: it for key, it in self._given.items() if type(key) is str}
        return functools.partial(self._function, **keywords) if keywords else self._function

    def _call_with_copies(self, *row: object) -> object:
        assert self._handles is not None
        if self._directory is not None and directory.has_task_moved() and directory.path() != self._directory:
            os.chdir(self._directory)
        harness, by_position = self._handles
        handles: dict[Any, Any] = {**by_position, **self._fixed.inputs()}
        keys = [it for it in self._shared_keys() if it in handles]
        copy, *inputs = self._client.get([harness, *(handles[it] for it in keys)], None)
        given: dict[Any, Any] = self._given | dict(enumerate(row)) | copy.settings.keywords
        given |= zip(keys, inputs, strict=True)
        given |= {key: it.value for key, it in self._built.items()}
        args = [given.pop(at) for at in range(len(row))]
        return self._function(*args, **given)

    def _hand_over(self, pieces: list[range]) -> None:
        """The children run the caller's own pickle of the function, so they have the caller's state."""
        client, fixed = self._client, self._fixed
        Repeatability.note_use_of_seed()
        assert self._handles is not None and fixed.code is not None
        (harness, by_position), [code] = self._handles, client.get([fixed.code], None)
        submitter = Submitter(client, client.define(code, self._name, fixed.options), harness, fixed.inputs())
        columns = [(it, by_position.get(at, self._arguments[at])) for at, it in enumerate(self._sources)]
        self._children[:0] = [submitter.submit(it, columns, self._first, self._seed) for it in pieces]
        self._own -= sum(map(len, pieces))


def _unless_failed(function: Callable[..., object], /, *row: object, **keywords: object) -> object:
    """An item whose input has failed has the same error."""
    for value in row:
        if type(value) is Failure:
            return value
    return function(*row, **keywords)
