"""A Dask scheduler: `collection.compute(scheduler=tenure.dask.get)`.

Each node of the graph is a task, whose result stays in the cluster as a handle until its readers are done.
So a machine's death costs only a rebuild. As with Dask's own schedulers, tasks and the caller get arrays that
they may write to.

Importing this makes Dask shuffle with tasks by default. Its own default shuffles through one machine's disk.
"""

import contextlib
from collections.abc import Callable, Hashable, Iterator, Mapping
from typing import Any

import dask.config
from dask._task_spec import Alias, DataNode, convert_legacy_graph, cull
from dask.core import flatten
from dask.local import nested_get
from dask.order import order
from dask.utils import key_split

from tenure import _pool, _results, _session, _task_errors
from tenure._native import Completions, ObjectRef
from tenure._options import TaskOptions
from tenure._remote import RemoteFunction, remote
from tenure._writable import writable
from tenure.exceptions import TaskError, TenureError

__all__ = ["get"]

if dask.config.get("dataframe.shuffle.method", None) is None:
    dask.config.set({"dataframe.shuffle.method": "tasks"})

_Graph = dict[Any, Any]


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
    pool = _pool.Pool(options.get("initializer") or dask.config.get("multiprocessing.initializer", None))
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
    raise failure


@remote(num_returns=2)
def _run(
    initializer: _pool.PackedInitializer | None,
    load: Callable[[], Any],
    keys: list[Hashable],
    /,
    *values: object,
) -> tuple[object, None]:
    """The second result is a receipt. It shows how the task ended, and neither holds nor moves the first."""
    try:
        with _pool.calling(initializer):
            return load()(dict(zip(keys, writable(values), strict=True))), None
    finally:
        del values  # A module that is imported meanwhile may keep a traceback, and with that this frame.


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
            named = task.options(name=key_split(key))
            handles[key], receipt = named.remote(
                pool.initializer, pool.pack(node), inputs, *(handles[read] for read in inputs)
            )
            unfinished.add(receipt)
        for read in inputs:
            readers[read] -= 1
            if readers[read] == 0 and read not in wanted:
                del handles[read]
        _check_finished(unfinished, timeout=0)
    return handles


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
