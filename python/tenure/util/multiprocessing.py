"""The cluster behind the interface of `multiprocessing.Pool`. An `Executor` makes the calls."""

import functools
import itertools
import math
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future
from multiprocessing import TimeoutError
from queue import Empty, SimpleQueue
from typing import Any, Generic, Self, TypeVar

from tenure._api import session
from tenure._connectors.executor import Executor
from tenure._connectors.executor_map import Chunks

__all__ = ["AsyncResult", "IMapIterator", "Pool", "TimeoutError"]

T = TypeVar("T")
Callback = Callable[[Any], object] | None

_CHUNKS_PER_WORKER = 4
"""As in the standard pool."""


class AsyncResult(Generic[T]):
    """What `apply_async`, `map_async` and `starmap_async` return. It is ready once its callback has run."""

    def __init__(self, future: Future[T], callback: Callback, error_callback: Callback) -> None:
        self._future, self._is_ready = future, threading.Event()
        future.add_done_callback(functools.partial(self._finish, callback, error_callback))

    def ready(self) -> bool:
        return self._is_ready.is_set()

    def successful(self) -> bool:
        if not self.ready():
            raise ValueError("This call has not finished.")
        return not self._future.cancelled() and self._future.exception() is None

    def wait(self, timeout: float | None = None) -> None:
        self._is_ready.wait(timeout)

    def get(self, timeout: float | None = None) -> T:
        self.wait(timeout)
        if not self.ready():
            raise TimeoutError
        return self._future.result()

    def _finish(self, callback: Callback, error_callback: Callback, future: Future[T]) -> None:
        try:
            if not future.cancelled():
                error = future.exception()
                if (function := callback if error is None else error_callback) is not None:
                    function(future.result() if error is None else error)
        finally:
            self._is_ready.set()


class IMapIterator(Iterator[T]):
    """What `imap` and `imap_unordered` return. It raises a call's error, and can then go on."""

    def __init__(self) -> None:
        self._chunks: SimpleQueue[Future[list[T]] | None] = SimpleQueue()
        """Those that have finished, in the order in which they are to be read. `None` is the end."""
        self._values: list[T] = []

    def next(self, timeout: float | None = None) -> T:
        if not self._values:
            try:
                chunk = self._chunks.get(timeout=timeout)
            except Empty:
                raise TimeoutError from None
            if chunk is None:
                self._chunks.put(None)
                raise StopIteration
            self._values = chunk.result()[::-1]
        return self._values.pop()

    __next__ = next


class _Feeder:
    """Reads the items of an `imap` while the earlier ones run, so they may be endless or slow to come."""

    def __init__(self, results: IMapIterator[Any], is_ordered: bool, window: int) -> None:
        self._put, self._is_ordered = results._chunks.put, is_ordered
        self._room = threading.Semaphore(window)
        self._unfinished: dict[Future[Any], None] = {}
        """Oldest first. If the order counts, it also has those that wait for an older one."""
        self._changed = threading.Condition()

    def feed(self, calls: Iterator[Future[Any]]) -> None:
        try:
            for call in calls:
                self._add(call)
        except Exception as error:
            failed: Future[Any] = Future()
            failed.set_exception(error)
            self._add(failed)
        with self._changed:
            self._changed.wait_for(lambda: not self._unfinished)
        self._put(None)

    def _add(self, future: Future[Any]) -> None:
        self._room.acquire()
        with self._changed:
            self._unfinished[future] = None
        future.add_done_callback(self._pass_on)

    def _pass_on(self, future: Future[Any]) -> None:
        self._room.release()
        with self._changed:
            done = list(itertools.takewhile(Future.done, self._unfinished)) if self._is_ordered else [future]
            for each in done:
                del self._unfinished[each]
                self._put(each)
            self._changed.notify()


class Pool:
    """Runs calls as tasks, in workers of its own. As in the standard pool, arguments and results are copies.

    Args:
        processes: How many calls may be in the cluster at once. The default grows with its CPUs.
        initializer: Is called with `initargs` in each worker, before this pool's first call there.
        maxtasksperchild: After this many tasks a worker is replaced.
        context: Is ignored. Nodes start the workers.
        ray_address: The cluster to join, unless this process has a session already.
        ray_remote_args: The options of `tenure.remote`, for every call.
    """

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
        if ray_address is not None:
            session.init(ray_address, ignore_reinit_error=True)
        options = dict(ray_remote_args or {})
        if maxtasksperchild is not None:
            options["max_calls"] = maxtasksperchild
        self._executor = Executor(processes, initializer, initargs or (), **options)
        self._threads: list[threading.Thread] = []
        self._is_open = True

    def apply(
        self, func: Callable[..., T], args: Iterable[Any] | None = None, kwds: Mapping[str, Any] | None = None
    ) -> T:
        return self.apply_async(func, args, kwds).get()

    def apply_async(
        self,
        func: Callable[..., T],
        args: Iterable[Any] | None = None,
        kwds: Mapping[str, Any] | None = None,
        callback: Callback = None,
        error_callback: Callback = None,
    ) -> AsyncResult[T]:
        self._check_open()
        future = self._executor.submit(func, *() if args is None else args, **kwds or {})
        return AsyncResult(future, callback, error_callback)

    def map(self, func: Callable[[Any], T], iterable: Iterable[Any], chunksize: int | None = None) -> list[T]:
        return list(self._map(func, iterable, chunksize))

    def map_async(
        self,
        func: Callable[[Any], T],
        iterable: Iterable[Any],
        chunksize: int | None = None,
        callback: Callback = None,
        error_callback: Callback = None,
    ) -> AsyncResult[list[T]]:
        values, future = self._map(func, iterable, chunksize), Future[list[T]]()
        result = AsyncResult(future, callback, error_callback)
        self._in_background(_collect, values, future)
        return result

    def starmap(
        self, func: Callable[..., T], iterable: Iterable[Iterable[Any]], chunksize: int | None = None
    ) -> list[T]:
        return self.map(functools.partial(_spread, func), iterable, chunksize)

    def starmap_async(
        self,
        func: Callable[..., T],
        iterable: Iterable[Iterable[Any]],
        chunksize: int | None = None,
        callback: Callback = None,
        error_callback: Callback = None,
    ) -> AsyncResult[list[T]]:
        return self.map_async(functools.partial(_spread, func), iterable, chunksize, callback, error_callback)

    def imap(self, func: Callable[[Any], T], iterable: Iterable[Any], chunksize: int = 1) -> IMapIterator[T]:
        return self._imap(func, iterable, chunksize, is_ordered=True)

    def imap_unordered(
        self, func: Callable[[Any], T], iterable: Iterable[Any], chunksize: int = 1
    ) -> IMapIterator[T]:
        return self._imap(func, iterable, chunksize, is_ordered=False)

    def close(self) -> None:
        """Takes no more calls. Those that it has go on."""
        self._is_open = False

    def terminate(self) -> None:
        """Stops the calls that have not finished. Their results raise."""
        self._is_open = False
        self._executor.terminate_workers()

    def join(self) -> None:
        """Waits for the calls and the workers to end, after `close` or `terminate`."""
        if self._is_open:
            raise ValueError("This pool is still running. Call close() or terminate() first.")
        for thread in self._threads:
            thread.join()
        self._executor.shutdown()

    def __enter__(self) -> Self:
        self._check_open()
        return self

    def __exit__(self, *_: object) -> None:
        self.terminate()

    def _check_open(self) -> None:
        if not self._is_open:
            raise ValueError("This pool is not running.")

    def _map(self, func: Callable[[Any], T], iterable: Iterable[Any], chunksize: int | None) -> Iterator[T]:
        self._check_open()
        items = list(iterable)
        if chunksize is None:
            chunksize = math.ceil(len(items) / (_CHUNKS_PER_WORKER * self._executor._max_workers)) or 1
        return self._executor.map(func, items, chunksize=chunksize)

    def _imap(
        self, func: Callable[[Any], T], iterable: Iterable[Any], chunksize: int, is_ordered: bool
    ) -> IMapIterator[T]:
        self._check_open()
        if chunksize < 1:
            raise ValueError(f"chunksize must be at least 1, not {chunksize}.")
        results, calls = IMapIterator[T](), Chunks(self._executor, func).submit_each(iterable, chunksize)
        feeder = _Feeder(results, is_ordered, window=2 * self._executor._max_workers)
        self._in_background(feeder.feed, calls)
        return results

    def _in_background(self, function: Callable[..., None], *args: object) -> None:
        thread = threading.Thread(target=function, args=args, name="tenure-pool", daemon=True)
        thread.start()
        self._threads = [*filter(threading.Thread.is_alive, self._threads), thread]


def _collect(values: Iterator[T], future: Future[list[T]]) -> None:
    try:
        future.set_result(list(values))
    except BaseException as error:
        future.set_exception(error)


def _spread(func: Callable[..., T], args: Iterable[Any]) -> T:
    return func(*args)
