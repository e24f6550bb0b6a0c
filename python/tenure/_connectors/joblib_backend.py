"""The joblib backend "tenure". This module imports joblib, so nothing imports it before the user has."""

import contextlib
import copy
import functools
import sys
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from typing import Any

import joblib
from joblib.parallel import ParallelBackendBase

from tenure._api.options import Options
from tenure._api.results import cancel, get, put
from tenure._batches import sizes
from tenure._connectors import pool_worker
from tenure._connectors.executor import Executor
from tenure._connectors.lost_calls import CallFuture
from tenure._connectors.pool import Call, Calls, Pool, count_cpus
from tenure._native import ObjectRef
from tenure._values.shared_memory import read_only, writes_to_shared_memory
from tenure.exceptions import TenureError

_SHARED_FROM_BYTES = 1 << 20
_ABORT_GRACE_S = 5.0
_BATCH_S = 0.2
"""joblib's times include a batch's wait for a worker."""
_GROWTH = 4
"""A batch cannot be split, so a few quick calls must not make the next one huge."""
_PRE_DISPATCH = "2*n_jobs"
"""joblib's default. A program that has set its own means to bound its memory."""
_INITIALIZER_OPTIONS = {"initializer", "initargs"}
_TASK_OPTIONS = set(Options._fields)

_Shared = dict[int, tuple[weakref.ref[Any], ObjectRef[Any]]]
"""The large arrays that have been put, by `id`. An entry goes with its array."""


class _SharedInBatchError(Exception):
    """The calls of a batch would get one copy of a large array, and see each other's writes to it."""


def _reduce_large_array(shared: _Shared, is_for_one_call: bool, obj: Any) -> Any:
    """A search gives one training set to every fit. It is stored once, and sent once to each node."""
    numpy = sys.modules.get("numpy")
    if numpy is None or not issubclass(type(obj), numpy.ndarray) or obj.nbytes < _SHARED_FROM_BYTES:
        return None
    if not is_for_one_call and not writes_to_shared_memory(obj):
        raise _SharedInBatchError
    # A subclass has more than its cells, and a copy of an array of objects would have the stored ones.
    if type(obj) not in (numpy.ndarray, numpy.memmap) or obj.dtype.hasobject:
        return None
    if (key := id(obj)) not in shared:
        shared[key] = weakref.ref(obj, lambda _: shared.pop(key, None)), put(numpy.asarray(obj))
    return _view_of if writes_to_shared_memory(obj) else _copy_of, (shared[key][1],)


def _view_of(array: ObjectRef[Any]) -> Any:
    return read_only(get(array))


def _copy_of(array: ObjectRef[Any]) -> Any:
    return get(array).copy(order="K")


def _run_batch(batch: Any) -> list[object]:
    """It may stop early. The batch itself makes the call, since it sets joblib's configuration for that."""
    calls = [functools.partial(function, *args, **kwargs) for function, args, kwargs in batch.items]
    batch.items = [(pool_worker.call_each, (calls,), {})]
    values: list[object] = batch()[0]
    return values


class _Batches(Executor):
    """One call of a `Parallel`. Its pool may serve the next too."""

    def __init__(self, max_workers: int | None, pool: Pool, **options: Any) -> None:
        super().__init__(max_workers, **{"name": "joblib", **options})
        self._pool = pool
        self._is_aborted = False
        self.shared: _Shared = {}
        self.on_growth: Callable[[int], None] = lambda cpus: None

    def _pack(self, call: functools.partial[Any], function: object) -> Call:
        calls: Calls = call.args[0].items
        try:
            return self._pool.pack(call, functools.partial(_reduce_large_array, self.shared, len(calls) == 1))
        except _SharedInBatchError:
            calls.separate()
        return self._pool.pack(call, functools.partial(_reduce_large_array, self.shared, True))

    def submit_batch(self, batch: Any) -> Future[Any]:
        """If its task stops early, each later call is a task of its own."""
        joined, calls = CallFuture[Any](), list(batch.items)

        def submit(calls: list[Any]) -> Future[Any]:
            (own := copy.copy(batch)).items = Calls(calls)
            return self.submit(_run_batch, own)

        def go_on(first: Future[Any]) -> None:
            try:
                rest = [submit([it]) for it in calls[len(first.result()) :]]
            except BaseException as error:
                joined.set_exception(error)
            else:
                _join(first.result(), rest, joined)

        submit(calls).add_done_callback(go_on)
        return joined

    def _start(self, future: CallFuture[Any], call: Call, name: str) -> None:
        super()._start(future, call, name)
        if self._is_aborted:
            self._cancel_running()

    def _grow_to(self, cpus: int) -> None:
        super()._grow_to(cpus)
        self.on_growth(cpus)

    def _end_pool(self) -> None:
        """The backend does."""

    def _wait_for_workers(self) -> None:
        """Nor does loky."""

    def _note_lost(self, future: CallFuture[Any], reason: BaseException) -> None:
        """`Parallel` raises the first error, and gives up the other calls."""

    def abort(self) -> None:
        self._is_aborted = True
        self.shutdown(wait=False, cancel_futures=True)
        self._cancel_running()

    def _cancel_running(self) -> None:
        """Native code may never notice the interrupt, so its worker is then killed, as loky's are at once."""
        if handles := list(self._running.values()):
            _cancel(handles, force=False)
            killer = threading.Timer(_ABORT_GRACE_S, _cancel, (handles, True))
            killer.name, killer.daemon = "tenure-abort", True
            with contextlib.suppress(RuntimeError):  # The program is exiting, which ends its tasks.
                killer.start()


def _join(values: list[Any], futures: list[Future[Any]], joined: Future[Any]) -> None:
    """Gives `joined` the values and then those of the futures, or the first error."""
    if not futures:
        joined.set_result(values)

    def note(done: Future[Any]) -> None:
        with contextlib.suppress(InvalidStateError):  # Another has settled it.
            try:
                done.result()
                if all(it.done() for it in futures):
                    joined.set_result(values + [value for it in futures for value in it.result()])
            except BaseException as error:
                joined.set_exception(error)

    for future in futures:
        future.add_done_callback(note)


def _cancel(handles: list[ObjectRef[Any]], force: bool) -> None:
    with contextlib.suppress(TenureError):  # If the session has ended, so have its tasks.
        for handle in handles:
            cancel(handle, force=force)


class TenureBackend(ParallelBackendBase):  # type: ignore[misc]
    """Takes the options of `tenure.remote`, as in `joblib.parallel_config("tenure", num_cpus=2)`."""

    default_n_jobs = -1
    supports_retrieve_callback = True

    def __init__(self, nesting_level: int | None = None, **options: Any) -> None:
        super().__init__(nesting_level=nesting_level)
        self._initializer = {name: options.pop(name) for name in options.keys() & _INITIALIZER_OPTIONS}
        self._options = options
        self._pool: Pool | None = None
        self._max_workers: int | None = None
        self._effective = self._cpus = 0
        """How many CPUs joblib was told of, and for how many it has sent batches."""
        self._batches: _Batches | None = None
        self._pace, self._batch_size = sizes.Pace(), 1

    def compute_batch_size(self) -> int:
        return self._batch_size

    def batch_completed(self, batch_size: int, duration: float) -> None:
        self._pace.note(batch_size, duration)
        limit = max(self._batch_size, _GROWTH * batch_size)
        self._batch_size = min(self._pace.items_in(_BATCH_S) or 1, limit)

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        n_jobs = self.default_n_jobs if n_jobs is None else n_jobs
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 in Parallel has no meaning")
        # With 1, joblib would run the calls in this process.
        return n_jobs if n_jobs > 0 else max(count_cpus() + 1 + n_jobs, 2)

    def configure(self, n_jobs: int | None = -1, parallel: Any = None, **options: Any) -> int:
        """The options are those of `Parallel`. The rest concern joblib's own processes."""
        given = {name: options[name] for name in options.keys() & _INITIALIZER_OPTIONS}
        effective = self.effective_n_jobs(n_jobs)
        # joblib gives one backend to every `Parallel` under a configuration, and they may run at once.
        own = parallel._backend = copy.copy(self)
        own.parallel, own._batches, own._pace, own._batch_size = parallel, None, sizes.Pace(), 1
        own._pool = Pool("spawn", **self._initializer | given)
        own._options = self._options | {name: options[name] for name in options.keys() & _TASK_OPTIONS}
        own._max_workers, own._effective = None if n_jobs in (None, -1) else effective, effective
        return effective

    def start_call(self) -> None:
        assert self._pool is not None
        # With no initializer the workers keep nothing, so each call is a pool of its own.
        if not self._pool.has_initializer:
            self._pool = Pool("spawn")
        self._pool.follow_caller()
        self._batches = _Batches(self._max_workers, self._pool, **self._options)
        if str(self.parallel.pre_dispatch).replace(" ", "") == _PRE_DISPATCH:
            self._batches.on_growth, self._cpus = self._dispatch_more, self._effective

    def _dispatch_more(self, cpus: int) -> None:
        """joblib sends two batches for each CPU at first, and then one whenever another has ended."""
        parallel, lacking = self.parallel, 2 * (cpus - self._cpus)
        self._cpus = max(self._cpus, cpus)
        with parallel._lock:
            for _ in range(lacking):
                if getattr(parallel, "_original_iterator", None) is not None:
                    parallel.dispatch_next()

    def stop_call(self) -> None:
        # The arrays may be changed before the next call.
        if self._batches is not None:
            self._batches.shared.clear()

    def submit(self, func: Callable[[], object], callback: Callable[[Future[Any]], None]) -> Future[Any]:
        assert self._batches is not None
        future = self._batches.submit_batch(func)
        future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, future: Future[Any]) -> Any:
        return future.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        if self._batches is not None:
            self._batches.abort()

    def terminate(self) -> None:
        if self._pool is not None:
            self._pool.end()


joblib.register_parallel_backend("tenure", TenureBackend)
