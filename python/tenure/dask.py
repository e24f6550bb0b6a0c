"""A Dask scheduler: `collection.compute(scheduler=tenure.dask.get)`.

Each node of the graph is a task, whose result stays in the cluster as a handle until its readers are done.
So a machine's death costs only a rebuild. As with Dask's own schedulers, tasks and the caller get arrays that
they may write to.

Importing this makes Dask shuffle with tasks by default. Its own default shuffles through one machine's disk.
"""

import contextlib
import operator
from collections.abc import Callable, Hashable, Iterator, Mapping
from typing import Any

import dask.config
from dask._task_spec import Alias, DataNode, Task, convert_legacy_graph, cull
from dask.core import flatten
from dask.local import nested_get
from dask.order import order
from dask.utils import SerializableLock, key_split

from tenure import _pool, _results, _session, _task_errors
from tenure._native import Completions, ObjectRef
from tenure._options import TaskOptions
from tenure._remote import RemoteFunction, remote
from tenure._script_copy import State
from tenure._writable import writable, writes_to_shared_memory
from tenure.exceptions import TaskError, TenureError

__all__ = ["get"]

if dask.config.get("dataframe.shuffle.method", None) is None:
    dask.config.set({"dataframe.shuffle.method": "tasks"})

_Graph = dict[Any, Any]

_LOCKED_WRITERS = {"load_store_chunk", "_pd_to_hdf"}
"""The tasks of `dask.array.store` and of `to_hdf`."""


def get(graph: Any, keys: Any, /, **options: Any) -> Any:
    """Computes a key, or nested lists of keys. If one fails, or on Ctrl-C, the rest is cancelled.

    Args:
        options: Those of `tenure.remote` apply to every task. `initializer` is as for Dask's process
            scheduler. The rest, which are meant for other schedulers, are ignored.
    """
    wanted = set(flatten(keys)) if isinstance(keys, list) else {keys}
    nodes = convert_legacy_graph(graph if isinstance(graph, Mapping) else graph.__dask_graph__())
    nodes = cull(nodes, wanted)
    _refuse_disk_shuffles(nodes)
    task = _run.options(**{name: options[name] for name in options.keys() & TaskOptions.__optional_keys__})
    initializer = options.get("initializer") or dask.config.get("multiprocessing.initializer", None)
    pool = _pool.Pool(initializer, inherits=True)
    unfinished = _session.client().completions(False)
    try:
        outputs = _submit(nodes, wanted, task, pool, unfinished)
        _check_finished(unfinished, timeout=None)
        values = writable(_results.get(list(outputs.values())))
        return nested_get(keys, dict(zip(outputs, values, strict=True)))
    except BaseException as error:
        with contextlib.suppress(TenureError):  # If the session has ended, so have its tasks.
            for receipt in unfinished.remaining():
                _results.cancel(receipt)
        if not isinstance(error, TaskError):
            raise
        failure = _task_errors.as_raised(error)
    finally:
        pool.end()
    raise failure


@remote(num_returns=2)
def _run(
    start: _pool.Start,
    state: State | None,
    load: Callable[[], Any],
    keys: list[Hashable],
    /,
    *inputs: Callable[[], object],
) -> tuple[object, None]:
    """The second result is a receipt. It shows how the task ended, and neither holds nor moves the first."""
    try:
        _pool.prepare(start, state)
        node, mapped = load()
        return node(dict(zip(keys, writable(tuple(map(operator.call, inputs))), strict=True)) | mapped), None
    finally:
        del inputs  # A module that is imported meanwhile may keep a traceback, and with that this frame.


def _submit(
    nodes: _Graph, wanted: set[Hashable], task: RemoteFunction[Any], pool: _pool.Pool, unfinished: Completions
) -> dict[Hashable, ObjectRef[Any]]:
    """Submits every node, and keeps no handle but the wanted ones once its last reader is submitted."""
    readers = dict.fromkeys(nodes, 0)
    for node in nodes.values():
        for key in node.dependencies:
            readers[key] += 1
    handles: dict[Hashable, ObjectRef[Any]] = {}
    for key in _in_order(nodes):
        node = nodes[key]
        inputs = list(node.dependencies)
        if isinstance(node, Alias):
            handles[key] = handles[node.target]
        elif isinstance(node, DataNode):
            handles[key] = _results.put(node.value)
        else:
            mapped = _mapped_inputs(nodes, inputs)
            stored = [read for read in inputs if read not in mapped]
            handles[key], receipt = pool.pack((node, mapped), _refuse_locked_writes).submit(
                task.options(name=key_split(key)), stored, *(handles[read] for read in stored)
            )
            unfinished.add(receipt)
        for read in inputs:
            readers[read] -= 1
            if readers[read] == 0 and read not in wanted:
                del handles[read]
        _check_finished(unfinished, timeout=0)
    return handles


def _mapped_inputs(nodes: _Graph, inputs: list[Hashable]) -> dict[Hashable, object]:
    """Arrays over a mapped file travel with the call and not by handle, so that they arrive read-only."""
    values = {read: nodes[read].value for read in inputs if isinstance(nodes[read], DataNode)}
    return {read: value for read, value in values.items() if writes_to_shared_memory(value)}


def _check_finished(unfinished: Completions, timeout: float | None) -> None:
    while (receipt := unfinished.take(timeout)) is not None:
        _results.get(receipt)


def _in_order(nodes: _Graph) -> Iterator[Hashable]:
    """Dask's order, which keeps few results alive at once, with every node after its inputs."""
    priorities, done = order(nodes), set()
    stack = sorted(nodes, key=priorities.__getitem__, reverse=True)
    while stack:
        key = stack[-1]
        if missing := [read for read in nodes[key].dependencies if read not in done]:
            stack += missing
        elif stack.pop() not in done:
            done.add(key)
            yield key


def _refuse_disk_shuffles(nodes: _Graph) -> None:
    """Their tasks talk through files, so on several machines they would silently lose rows."""
    names = (key[0] for key in nodes if isinstance(key, tuple) and len(key) == 1)
    if any(isinstance(name, str) and name.startswith(("partd-", "zpartd-")) for name in names):
        raise ValueError(
            "This graph shuffles through one machine's disk, which cannot work on a cluster. Import "
            "tenure.dask before building it, or ask for the shuffle method 'tasks'."
        )


def _refuse_locked_writes(part: object) -> None:
    """Dask gives a scheduler that it does not know a lock that holds only within one process."""
    if isinstance(part, Task) and getattr(part.func, "__name__", None) in _LOCKED_WRITERS:
        arguments = (*part.args, *part.kwargs.values())
        if any(
            isinstance(it.value if isinstance(it, DataNode) else it, SerializableLock) for it in arguments
        ):
            raise ValueError(
                "This graph writes under a lock that holds only within one process, so on a cluster its "
                "writes could overwrite each other. If no two chunks share a block of the target, pass "
                "lock=False. Otherwise pass a lock that holds between machines, or use another scheduler."
            )
