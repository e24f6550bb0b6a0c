"""What the Executor, joblib and Dask share in the caller: what a call carries, and which workers run it.

**A pool takes its caller's state once, at its first call, as a fork would.** That is the same snapshot of
the job's modules, and the same surroundings, that a task carries.

An Executor's workers keep a copy of the script's globals from call to call, as a `ProcessPoolExecutor`'s do,
and so do those of any pool that has an initializer. Otherwise each call brings its own globals, as with loky
and Dask's processes. joblib's then go to workers that are shared by all pools that would start them alike.
Every other pool has workers of its own, which end with it.
"""

import contextlib
import functools
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from tenure import _native, _state
from tenure._api import session, waiting
from tenure._api.cluster import cluster_resources
from tenure._api.options import Options
from tenure._api.remote import RemoteFunction
from tenure._api.results import put
from tenure._connectors import backlog, late_changes
from tenure._connectors.pool_worker import ExitError, Inheritance, Start
from tenure._connectors.script.caller import Script
from tenure._connectors.script.parcels import State
from tenure._connectors.script.picklers import ArgumentPickler, Mentions
from tenure._native import Client, ObjectRef
from tenure._state import surroundings
from tenure._values import task_errors
from tenure._values.writable import CallPickler, Deferred, Reducer
from tenure.exceptions import ClusterConnectionError, ObjectStoreFullError

_HEAD_PATIENCE_S = 10.0
_HEAD_POLL_S = 0.25
_INLINE_START_BYTES = 8 << 10


class Apart(NamedTuple):
    """A part of a call that shares no object with the rest. It arrives as a function that loads it."""

    value: object


class Pool:
    def __init__(
        self,
        kind: surroundings.Kind,
        initializer: Callable[..., object] | None = None,
        initargs: Iterable[Any] = (),
        *,
        is_fork: bool = False,
    ) -> None:
        """`is_fork` says that the pool which it stands for would fork its workers, and not spawn them."""
        if initializer is not None and not callable(initializer):
            raise TypeError("initializer must be a callable")
        self._kind, self._is_fork = kind, is_fork
        self._initializer = None if initializer is None else functools.partial(initializer, *initargs)
        self._script = Script(is_fork) if is_fork or initializer is not None else None
        self.has_initializer = initializer is not None
        self._lock = threading.RLock()
        self._end: Callable[[], object] = lambda: None
        self._late_changes: late_changes.Watch | None = None
        self.start: Start | ObjectRef[Start] | None = None
        self.group: tuple[int, bool] | None = None
        """The id of its group of workers, and whether those are its own."""

    def pack(self, call: object, reducer: Reducer | None = None) -> "Call":
        with self._lock:
            if self.start is None:
                return self._pack_first(call, reducer)
            return Call(self, *self._pickle(call, reducer))

    def warn_of_late_changes(self) -> None:
        if (watch := self._late_changes) is not None:
            watch.warn_once()

    def end(self) -> None:
        """Its workers go once they are idle, and their nodes keep the results that they own."""
        self._end()
        self._initializer = self._script = self._late_changes = self.start = None

    def _pickle(self, value: object, reducer: Reducer | None = None) -> tuple[State | None, Deferred]:
        """Also returns what the value can reach of the script's state."""

        def reduce(obj: Any) -> Any:
            if type(obj) is Apart:
                return Deferred(obj.value, pickler).__reduce__()
            return reducer and reducer(obj)

        script, mentions = self._script, Mentions({}, [], [], set())
        if script is None:
            pickler: Callable[..., CallPickler] = functools.partial(CallPickler, reducer=reduce)
        else:
            pickler = functools.partial(ArgumentPickler, script, mentions, reducer=reduce)
        packed = Deferred(value, pickler)
        return None if script is None else script.describe(mentions), packed

    def _pack_first(self, call: object, reducer: Reducer | None) -> "Call":
        snapshot, initializer = _state.current(), None
        if self._script is not None:
            self._script.note_inherited(snapshot)
        if self._script is not None and self._initializer is not None:
            # It comes first, so that the closures that share its cells are known.
            initializer = self._script.describe_initializer(self._initializer)
        state, packed = self._pickle(call, reducer)
        inheritance = Inheritance(
            snapshot,
            surroundings.current(self._kind),
            self._pickle_subclasses(),
            None if initializer is None else state,
            initializer,
        )
        self._begin(inheritance)
        self._late_changes = late_changes.Watch(snapshot)
        return Call(self, state, packed)

    def _pickle_subclasses(self) -> tuple[State | None, Deferred]:
        try:
            return self._pickle(_state.subclasses.of_the_script())
        except Exception as error:
            error.add_note("The job's code uses __subclasses__(), so workers need the script's subclasses.")
            raise

    def _begin(self, inheritance: Inheritance) -> None:
        pool, packed = int.from_bytes(os.urandom(8)), Deferred(inheritance)
        start = Start(
            pool, self._kind, self._is_fork, self._kind != "spawn" or self._script is not None, packed
        )
        # Dask submits a whole graph at once, so all its calls would hold a large start at the same time.
        self.start = start if packed.detach_if_small(_INLINE_START_BYTES) else put(start)
        if start.has_own_workers:
            self.group, self._end = (pool, True), weakref.finalize(self, _end_group, pool)
        else:
            shared = self._kind, inheritance.snapshot.group, inheritance.surroundings.group
            self.group = int(_native.checksum(repr(shared).encode())[:16], 16), False


def await_workers(client: Client, group: int, nodes: set[int]) -> None:
    """Until a pool that has ended has no worker on those nodes."""
    # A task lends out its CPU meanwhile, since those workers' threads may wait for tasks.
    with waiting.blocked(client, lambda: not nodes):
        client.await_group(group, list(nodes))
        nodes.clear()


def _end_group(group: int) -> None:
    if (client := session.current) is not None:
        client.end_group(group)


class _GroupedOptions(Options):
    group: tuple[int, bool] | None = None
    home: int | None = None
    deferred_from = 3
    """All but the arguments of `running`, none of which imports anything as it arrives."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Options) and (*self, self.group, self.home) == (
            *other,
            other.group,
            other.home,
        )

    def __hash__(self) -> int:
        return hash((*self, self.group, self.home))


class Call:
    """A packed call, with the script's state as it was then."""

    def __init__(self, pool: Pool, state: State | None, packed: Deferred) -> None:
        self._start, self._group, self._state = pool.start, pool.group, state
        self._packed: Deferred | ObjectRef[Deferred] | backlog.Queued = packed

    def hold(self, is_next: bool) -> None:
        """Copies a call that is submitted later. Until then its buffers are the program's own arrays."""
        packed = self._packed
        assert isinstance(packed, Deferred)
        if packed.detach_if_small():
            return
        if is_next:
            with contextlib.suppress(ObjectStoreFullError):
                self._packed = put(packed)
                return
        self._packed = backlog.Queued(packed)

    def submit(self, task: RemoteFunction[Any], *args: object, home: int | None = None) -> Any:
        """The task is given the arguments of `running`, and `args`.

        A handle among those also arrives as a function that loads its value. That may import modules, which
        must see the worker as `running` prepares it.
        """
        if isinstance(self._packed, backlog.Queued):
            self._packed = self._packed.load()  # That frees its chunks.
        options = _GroupedOptions(*task._options)
        options.group, options.home = self._group, home
        return RemoteFunction(task._function, options).remote(self._start, self._state, self._packed, *args)


_cpus: dict[str, int] = {}
"""The last count, by job."""


def count_cpus() -> int:
    """The cluster's. Only the head knows, and a pool must not fail because that is restarting."""
    job, deadline = session.client().job_id, time.monotonic() + _HEAD_PATIENCE_S
    while True:
        try:
            _cpus[job] = int(cluster_resources().get("CPU", 0))
        except ClusterConnectionError:
            if job not in _cpus and time.monotonic() < deadline:
                time.sleep(_HEAD_POLL_S)
                continue
        return _cpus.setdefault(job, os.cpu_count() or 1)


def as_raised(error: BaseException) -> BaseException:
    """What the caller of a standard pool would get."""
    if not isinstance(error, ExitError):
        return task_errors.as_raised(error)
    plain = SystemExit(*error.args)
    request: SystemExit = vars(error).get("request", plain)
    request.code = plain.code  # Its pickle may have left that out.
    return request
