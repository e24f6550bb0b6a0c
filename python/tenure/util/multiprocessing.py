"""The cluster behind `multiprocessing.Pool`. An `Executor` takes the place of its processes and pipes.

The standard library's own classes cut the chunks, gather the values and choose the callbacks. As there, one
thread feeds the calls in their order, and another delivers all the results.
"""

import collections
import functools
import io
import logging
import sys
import threading
import weakref
from _queue import SimpleQueue  # gevent replaces the one in `queue` with one that is not for threads.
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import CancelledError
from multiprocessing import TimeoutError
from multiprocessing import pool as _standard
from multiprocessing.pool import AsyncResult, IMapIterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure._api import futures, session
from tenure._connectors import chunks
from tenure._connectors.executor import Executor
from tenure._connectors.pool import Calls
from tenure._inspection.reach import ATOMS
from tenure._values import shared_memory

__all__ = ["AsyncResult", "IMapIterator", "Pool", "TimeoutError"]

Callback = Callable[[Any], object] | None

_internals: Any = _standard
_FEEDER = "tenure-pool-feeder"
_LARGEST_COPIED_ARRAY_BYTES = 64 << 20
_COLLECTIONS = (
    collections.deque,
    dict,
    frozenset,
    list,
    set,
    tuple,
    *map(type, ({}.keys(), {}.values(), {}.items())),
)
_ITERATORS_OF_COLLECTIONS = {
    type(iter(it))
    for it in list[Any]([collections.deque(), {}, {}.values(), {}.items(), [], set(), (), reversed([])])
}
_SequenceIterator = type(iter(type("", (), {"__getitem__": None})()))
"""What `iter` gives for an array, and for anything else that can only be indexed."""
_SOURCES_OF_ATOMS = io.BufferedReader, io.TextIOWrapper, type(iter(range(0)))
"""Their items have no code, which might use the script's variables."""


class _Function(NamedTuple):
    """What the standard methods are given in a function's place."""

    function: Callable[..., Any]
    name: str
    site: int
    """The line of the program that has submitted it."""


class _Job(NamedTuple):
    """One call of a pool's method."""

    result: Any
    chunks: Iterator[chunks.Packed | Exception] | chunks.Singles
    function: _Function | None


class _Workers(Executor):
    """It gives each outcome to the standard pool's result object."""

    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self._pool.pack_initializer()
        self.results: dict[int, Any] = {}
        """Those that are not ready, by job. They add and remove themselves."""
        self._jobs = collections.deque[_Job]()
        """Those that have chunks left to feed. The first is being fed."""
        self._feeder = futures.OnDemandThread(_FEEDER)
        self._deliveries: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        self._deliverer = threading.Thread(
            target=_deliver, args=(self._deliveries,), name="tenure-pool-results", daemon=True
        )
        self._deliverer.start()
        self._end_deliveries = weakref.finalize(self, self._deliveries.put, None)
        self._end_deliveries.atexit = False
        self._settled = threading.Condition()

    def label(self, function: Callable[..., Any]) -> Any:
        name = self._name_of(function)
        return _Function(function, name, self._client.site(name) if self._client.is_open else 0)

    def put(self, tasks_and_length: tuple[Iterable[Any], None]) -> None:
        """The standard `apply_async` and `map_async` call this. All their calls are copied at once."""
        packed, result, labelled = collections.deque[Any](), None, None
        try:
            for number, _, mapper, args, kwargs in tasks_and_length[0]:
                result = self.results.get(number)
                if mapper is _internals._helper_reraises_exception:
                    packed.append(args[0])
                else:
                    labelled, calls = _calls_of(mapper, args, kwargs)
                    packed.append(chunks.pack(self, labelled.function, calls, self.is_idle(len(packed))))
        except BaseException:  # After Ctrl-C nobody has the result, and `join` must not wait for it.
            self.results.pop(getattr(result, "_job", -1), None)
            raise
        if result is not None:
            self.add(_Job(result, _draining(packed), labelled), is_at_hand=True)

    def can_group(self, count: int) -> bool:
        """Whether so many chunks of one call each may share tasks, and would gain by it."""
        is_sound = self._client.is_open and self._broken is None
        return is_sound and count > 4 * self._max_workers and not self._has_limits_for_each_call()

    def add_singles(self, result: Any, function: Callable[..., Any], rows: list[tuple[Any, ...]]) -> None:
        def settle(index: int, outcome: list[Any] | BaseException) -> None:
            entry = not isinstance(outcome, BaseException), outcome
            self._deliveries.put(functools.partial(self._set, result, result._set, index, entry))

        try:
            (singles := chunks.Singles(self, function, settle)).submit(rows)
        except BaseException:  # As in `put`.
            del self.results[result._job]
            raise
        self.add(_Job(result, singles, None), is_at_hand=True)

    def is_idle(self, waiting_count: int = 0) -> bool:
        return not self._jobs and waiting_count < self._max_workers

    def add(self, job: _Job, *, is_at_hand: bool) -> None:
        """With several workers, an iterator that waits or never ends holds up no other job."""
        if not is_at_hand and self._max_workers > 1:
            threading.Thread(target=self._feed_in_turn, args=(job,), name=_FEEDER, daemon=True).start()
        elif not self._jobs and not isinstance(job.result, IMapIterator):
            self._feed(job)
        else:
            self._jobs.append(job)
            self._feeder.start(self._feed_next, self._jobs.__len__)

    def join(self) -> None:
        with self._settled:
            self._settled.wait_for(lambda: not self.results)
        self._end_deliveries()
        self._deliverer.join()
        self.shutdown()

    def terminate(self) -> None:
        """The results that are not ready then raise, and call no callback."""
        self.terminate_workers()
        if self._end_deliveries.alive:
            self._deliveries.put(self._fail_the_rest)
            self._end_deliveries()
        if not self._is_in_callback():
            self._deliverer.join()

    def _feed_next(self) -> None:
        try:
            self._feed(self._jobs[0])
        finally:
            self._jobs.popleft()

    def _feed_in_turn(self, job: _Job) -> None:
        self._feeder.wait()
        self._feed(job)

    def _feed(self, job: _Job) -> None:
        """An `imap` reads only a few chunks ahead of the workers, since its items may be endless."""
        if isinstance(job.chunks, chunks.Singles):
            return job.chunks.feed()
        is_imap = isinstance(job.result, IMapIterator)
        room, count = threading.Semaphore(2 * self._max_workers if is_imap else sys.maxsize), 0
        for count, packed in enumerate(job.chunks, 1):
            room.acquire()
            if self._is_terminated:
                return
            settle = functools.partial(self._settle, job.result, count - 1, room)
            if isinstance(packed, Exception):
                settle(packed)
                continue
            assert job.function is not None
            (chunk := chunks.Chunk(self, packed, job.function.name, job.function.site)).add_done_callback(
                settle
            )
            try:
                chunk.enqueue()
            except Exception as error:  # The pool is broken, say.
                settle(error)
        if is_imap:
            self._deliveries.put(functools.partial(self._set, job.result, job.result._set_length, count))

    def _settle(self, result: Any, index: int, room: threading.Semaphore, outcome: Any) -> None:
        room.release()
        if self._is_terminated or (isinstance(outcome, chunks.Chunk) and outcome.cancelled()):
            return
        if (error := outcome if isinstance(outcome, Exception) else outcome.exception()) is not None:
            entry = False, error
        else:
            entry = True, outcome.result() if _takes_lists(result) else outcome.result()[0]
        self._deliveries.put(functools.partial(self._set, result, result._set, index, entry))

    # The rest runs on the thread that delivers.

    def _set(self, result: Any, method: Callable[..., None], *args: object) -> None:
        if result._job in self.results and not self._is_terminated:
            method(*args)
            self._note_if_settled()

    def _note_if_settled(self) -> None:
        if not self.results:
            with self._settled:
                self._settled.notify_all()

    def _fail_the_rest(self) -> None:
        for result in [*self.results.values()]:
            failure = False, CancelledError("The pool was terminated before this call had finished.")
            if isinstance(result, IMapIterator):
                unfinished: Any = result
                unfinished._unsorted.clear()
                unfinished._length = unfinished._index + 1
                unfinished._set(unfinished._index, failure)
            else:
                result._callback = result._error_callback = None
                _internals.ApplyResult._set(result, 0, failure)
        self._note_if_settled()

    # What an executor does differently.

    def _is_in_callback(self) -> bool:
        return threading.current_thread() is self._deliverer or super()._is_in_callback()

    def _wait_for_calls_so_far(self) -> None:
        """The standard pool lasts through the program's exit handlers, and is then terminated."""

    _finish_before_exit_handlers = _wait_for_calls_so_far

    def _finish_at_exit(self) -> None:
        self.terminate_workers()

    def _note_lost(self, future: object, reason: BaseException) -> None:
        """The exit of a program that has not waited for its calls is no error."""


class Pool(_standard.Pool):
    """Runs calls as tasks, in workers of its own. As in the standard pool, arguments and results are copies.

    Args:
        processes: How many calls may be in the cluster at once. The default grows with its CPUs.
        initializer: Is called with `initargs` in each worker, before this pool's first call there.
        maxtasksperchild: After this many tasks a worker is replaced.
        context: Is ignored. Nodes start the workers.
        ray_address: The cluster to join, unless this process has a session already.
        ray_remote_args: The options of `tenure.remote`, for every call.
    """

    _state = _internals.INIT
    _check_running: Callable[[], None]
    _map_async: Callable[..., Any]

    def __init__(
        self,
        processes: int | None = None,
        initializer: Callable[..., object] | None = None,
        initargs: Iterable[Any] | None = None,
        maxtasksperchild: int | None = None,
        context: object = None,
        ray_address: str | None = None,
        ray_remote_args: Mapping[str, Any] | None = None,
    ) -> None:
        if processes is not None and processes < 1:
            raise ValueError("A pool needs at least one process.")
        if maxtasksperchild is not None and not (isinstance(maxtasksperchild, int) and maxtasksperchild > 0):
            raise ValueError("maxtasksperchild must be a positive int or None.")
        if ray_address is not None:
            session.init(ray_address, ignore_reinit_error=True)
        options = dict(ray_remote_args or {})
        if maxtasksperchild is not None:
            options["max_calls"] = maxtasksperchild
        self._workers = _Workers(processes, initializer, initargs or (), **options)
        self._taskqueue, self._cache, self._state = self._workers, self._workers.results, _internals.RUN

    @property
    def _processes(self) -> int:
        return self._workers._max_workers

    @property
    def _pool(self) -> range:
        """The standard methods ask only for its length."""
        return range(self._processes)

    def apply(
        self, func: Callable[..., Any], args: Any = None, kwds: Any = None, *, kwargs: Any = None
    ) -> Any:
        return self.apply_async(func, args, kwds, kwargs=kwargs).get()

    def apply_async(
        self,
        func: Callable[..., Any],
        args: Any = None,
        kwds: Any = None,
        callback: Callback = None,
        error_callback: Callback = None,
        *,
        kwargs: Any = None,
    ) -> AsyncResult[Any]:
        """`kwargs` is Ray's name for `kwds`."""
        if kwds is not None and kwargs is not None:
            raise TypeError("Give kwds or kwargs, but not both.")
        args, kwds = () if args is None else tuple(args), dict(kwds or kwargs or {})
        callbacks = _logging_errors(callback), _logging_errors(error_callback)
        return super().apply_async(self._workers.label(func), args, kwds, *callbacks)

    # Through the standard ones, an error would name a line of that library as the place of the call.

    def map(self, func: Callable[[Any], Any], iterable: Iterable[Any], chunksize: int | None = None) -> Any:
        return self.map_async(func, iterable, chunksize).get()

    def starmap(self, func: Callable[..., Any], iterable: Iterable[Any], chunksize: int | None = None) -> Any:
        return self.starmap_async(func, iterable, chunksize).get()

    def map_async(
        self,
        func: Callable[[Any], Any],
        iterable: Iterable[Any],
        chunksize: int | None = None,
        callback: Callback = None,
        error_callback: Callback = None,
    ) -> Any:
        return self._map(func, iterable, _internals.mapstar, chunksize, callback, error_callback)

    def starmap_async(
        self,
        func: Callable[..., Any],
        iterable: Iterable[Any],
        chunksize: int | None = None,
        callback: Callback = None,
        error_callback: Callback = None,
    ) -> Any:
        return self._map(func, iterable, _internals.starmapstar, chunksize, callback, error_callback)

    def imap(self, func: Callable[[Any], Any], iterable: Iterable[Any], chunksize: Any = 1) -> Any:
        return self._imap(IMapIterator, func, iterable, chunksize)

    def imap_unordered(self, func: Callable[[Any], Any], iterable: Iterable[Any], chunksize: Any = 1) -> Any:
        return self._imap(_internals.IMapUnorderedIterator, func, iterable, chunksize)

    def close(self) -> None:
        """Takes no more calls. Those that it has go on."""
        if self._state == _internals.RUN:
            self._state = _internals.CLOSE

    def terminate(self) -> None:
        """Stops the calls that have not finished. Their results raise."""
        self._state = _internals.TERMINATE
        self._workers.terminate()

    def join(self) -> None:
        """Waits for the calls and the workers to end, after `close` or `terminate`."""
        if self._state == _internals.RUN:
            raise ValueError("This pool is still running. Call close() or terminate() first.")
        if self._workers._is_in_callback():
            raise RuntimeError("A callback cannot wait for its own pool.")
        self._workers.join()

    def _map(
        self, func: Any, iterable: Any, mapper: object, chunksize: int | None, *callbacks: Callback
    ) -> Any:
        _check_chunksize(1 if chunksize is None else chunksize)
        self._check_running()
        labelled, items = self._workers.label(func), [*iterable]  # A frame's length is not its items' count.
        callbacks = (*map(_logging_errors, callbacks),)
        if chunksize == 1 and self._workers.can_group(len(items)):
            is_spread = mapper is _internals.starmapstar
            if not is_spread or all(type(it) in (list, tuple) for it in items):
                result = _internals.MapResult(self, 1, len(items), *callbacks)
                self._workers.add_singles(result, func, [tuple(it) if is_spread else (it,) for it in items])
                return result
        return self._map_async(labelled, items, mapper, chunksize, *callbacks)

    def _imap(self, kind: Any, func: Callable[[Any], Any], iterable: Iterable[Any], chunksize: int) -> Any:
        """A collection is copied at once. Most other iterables are read while the earlier calls run."""
        self._check_running()
        _check_chunksize(chunksize)
        workers, plain = self._workers, _plain_copy(iterable)
        is_at_hand = plain is not None or isinstance(iterable, _COLLECTIONS)
        is_at_hand = is_at_hand or (_has_own_objects(func) and _is_at_hand(iterable))
        are_plain = plain is not None or type(iterable) in _SOURCES_OF_ATOMS
        later_items = None if is_at_hand or are_plain else iterable
        stream = chunks.Stream(workers, func, are_plain=are_plain, later_items=later_items)
        if plain is None and is_at_hand:
            packed = _draining(collections.deque(_pack_each(stream, iterable, chunksize, is_next=False)))
        else:
            packed = _pack_each(stream, iterable if plain is None else plain, chunksize, is_next=True)
        result = kind(self)
        result.takes_lists = chunksize > 1
        workers.add(_Job(result, packed, workers.label(func)), is_at_hand=is_at_hand)
        return (it for chunk in result for it in chunk) if chunksize > 1 else result


def _check_chunksize(chunksize: int) -> None:
    """With less, the standard `map` calls nothing and returns a list of `None`."""
    if chunksize < 1:
        raise ValueError(f"chunksize must be at least 1, not {chunksize}.")


def _has_own_objects(function: Callable[..., Any]) -> bool:
    """As a method or a `partial` has. Those go in one pickle with each chunk, and may change meanwhile."""
    if isinstance(function, FunctionType):
        return function.__closure__ is not None or (
            "<" in function.__qualname__ and bool(function.__defaults__)
        )
    return not isinstance(function, type) and not isinstance(getattr(function, "__self__", None), ModuleType)


def _is_at_hand(items: Any) -> bool:
    """Whether they are in a collection, so that reading them neither waits nor runs the program's code."""
    if type(items) is getattr(sys.modules.get("numpy"), "ndarray", None):
        return bool(items.nbytes <= _LARGEST_COPIED_ARRAY_BYTES)
    if type(items) in (enumerate, zip, _SequenceIterator):
        sources = items.__reduce__()[1]
        return all(map(_is_at_hand, sources[:1] if type(items) is enumerate else sources))
    return isinstance(items, _COLLECTIONS) or type(items) in _ITERATORS_OF_COLLECTIONS


def _plain_copy(items: Any) -> Iterable[Any] | None:
    """If they are numbers or text, which are cheaper to copy now and to pickle later."""
    if type(items) is getattr(sys.modules.get("numpy"), "ndarray", None):
        is_plain = not items.dtype.hasobject and not shared_memory.needs_guard(items)
        return items.copy() if is_plain and items.nbytes <= _LARGEST_COPIED_ARRAY_BYTES else None
    if type(items) in (bytes, range, str):
        return items  # type: ignore[no-any-return]
    return [*items] if type(items) in _COLLECTIONS and all(type(it) in ATOMS for it in items) else None


def _pack_each(stream: chunks.Stream, items: Iterable[Any], size: int, *, is_next: bool) -> Iterator[Any]:
    """An error of the iterable takes the place of the chunk that it has cut short."""
    try:
        for _, chunk in _internals.Pool._get_tasks(None, items, size):
            yield stream.pack(chunk, is_next)
    except Exception as error:
        yield error


def _calls_of(mapper: Any, args: Any, kwargs: Any) -> tuple[_Function, Calls]:
    """The function and the calls of one of the standard pool's tasks."""
    if type(mapper) is _Function:
        return mapper, Calls([(mapper.function, args, kwargs)])
    [(labelled, items)] = args
    if mapper is _internals.mapstar:
        return labelled, Calls((labelled.function, (it,), {}) for it in items)
    return labelled, Calls((chunks.spread, (labelled.function, it), {}) for it in items)


def _deliver(deliveries: "SimpleQueue[Callable[[], object] | None]") -> None:
    """It does not refer to the pool between deliveries, so a pool that nobody has any more can end."""
    while (deliver := deliveries.get()) is not None:
        deliver()
        del deliver


def _takes_lists(result: Any) -> bool:
    return isinstance(result, _internals.MapResult) or getattr(result, "takes_lists", False)


def _draining(items: collections.deque[Any]) -> Iterator[Any]:
    while items:
        yield items.popleft()


def _logging_errors(callback: Callback) -> Callback:
    """A callback's error would end the standard pool's thread, so that no result came any more."""

    def call(value: object) -> None:
        assert callback is not None
        try:
            callback(value)
        except BaseException:
            logging.getLogger("concurrent.futures").exception("exception calling a pool's callback")

    return None if callback is None else call
