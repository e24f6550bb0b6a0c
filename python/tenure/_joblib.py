"""The joblib backend "tenure". This module imports joblib, so nothing imports it before the user has."""

import contextlib
import functools
import sys
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

import joblib
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from tenure import _pool
from tenure._cluster import cluster_resources
from tenure._executor import Executor
from tenure._native import ObjectRef
from tenure._results import cancel, get, put
from tenure._writable import Deferred
from tenure.exceptions import TenureError

_SHARED_FROM_BYTES = 1 << 20
_INITIALIZER_OPTIONS = {"initializer", "initargs"}

_Shared = dict[int, tuple[weakref.ref[Any], ObjectRef[Any]]]
"""The large arrays that have been put, by `id`. An entry goes with its array."""


class _SharingPickler(_pool.CallPickler):
    """A search gives one training set to every fit. It is stored once, and sent once to each node."""

    def __init__(self, shared: _Shared, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._shared = shared

    def reducer_override(self, obj: Any) -> Any:
        numpy = sys.modules.get("numpy")
        if numpy is None or type(obj) not in (numpy.ndarray, numpy.memmap):
            return super().reducer_override(obj)
        # joblib's own backend lets calls fill in a mapped file. Writes to a copy would be lost unnoticed.
        writes_to_file = _writes_to_file(obj, numpy)
        if obj.nbytes < _SHARED_FROM_BYTES:
            return (_read_only, (numpy.array(obj),)) if writes_to_file else super().reducer_override(obj)
        shared, key = self._shared, id(obj)
        if key not in shared:
            shared[key] = weakref.ref(obj, lambda _: shared.pop(key, None)), put(numpy.asarray(obj))
        return _view_of if writes_to_file else _copy_of, (shared[key][1],)


def _writes_to_file(array: Any, numpy: Any) -> bool:
    while isinstance(array, numpy.ndarray):
        if isinstance(array, numpy.memmap) and array.mode in ("r+", "w+"):
            return True
        array = array.base
    return False


def _read_only(array: Any) -> Any:
    array.flags.writeable = False
    return array


def _view_of(array: ObjectRef[Any]) -> Any:
    return _read_only(get(array))


def _copy_of(array: ObjectRef[Any]) -> Any:
    return get(array).copy(order="K")


class _Batches(Executor):
    def __init__(self, max_workers: int | None, pool: _pool.Pool, **options: Any) -> None:
        super().__init__(max_workers, **{"name": "joblib", **options})
        self._pool = pool
        self.shared: _Shared = {}

    def _pack(self, call: Callable[[], object]) -> Deferred:
        return self._pool.pack(call, functools.partial(_SharingPickler, self.shared))

    def abort(self) -> None:
        self.shutdown(wait=False, cancel_futures=True)
        with contextlib.suppress(TenureError):  # If the session has ended, so have its tasks.
            for handle in filter(None, list(self._running.values())):
                cancel(handle)


class TenureBackend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    """Takes the options of `tenure.remote`, as in `joblib.parallel_config("tenure", num_cpus=2)`."""

    default_n_jobs = -1
    supports_retrieve_callback = True

    def __init__(self, nesting_level: int | None = None, **options: Any) -> None:
        super().__init__(nesting_level=nesting_level)
        self._initializer = {name: options.pop(name) for name in options.keys() & _INITIALIZER_OPTIONS}
        self._options = options
        self._pool: _pool.Pool | None = None
        self._max_workers: int | None = None
        self._batches: _Batches | None = None

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        n_jobs = self.default_n_jobs if n_jobs is None else n_jobs
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 in Parallel has no meaning")
        # With 1, joblib would run the calls in this process.
        return n_jobs if n_jobs > 0 else max(int(cluster_resources().get("CPU", 0)) + 1 + n_jobs, 2)

    def configure(self, n_jobs: int | None = -1, parallel: object = None, **options: Any) -> int:
        """The options are those of `Parallel`. All but the initializer concern joblib's own processes."""
        given = {name: options[name] for name in options.keys() & _INITIALIZER_OPTIONS}
        self._pool = _pool.Pool(**self._initializer | given)
        self.parallel, effective = parallel, self.effective_n_jobs(n_jobs)
        self._max_workers = None if n_jobs in (None, -1) else effective
        return effective

    def start_call(self) -> None:
        assert self._pool is not None
        self._batches = _Batches(self._max_workers, self._pool, **self._options)

    def stop_call(self) -> None:
        # The arrays may be changed before the next call.
        if self._batches is not None:
            self._batches.shared.clear()

    def submit(self, func: Callable[[], object], callback: Callable[[Future[Any]], None]) -> Future[Any]:
        assert self._batches is not None
        future = self._batches.submit(func)
        future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, future: Future[Any]) -> Any:
        return future.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        if self._batches is not None:
            self._batches.abort()

    def terminate(self) -> None:
        self.reset_batch_stats()


joblib.register_parallel_backend("tenure", TenureBackend)
