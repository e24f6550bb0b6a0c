"""The scheduler behind `tenure.dask.get`.

Each node of the graph is a task, whose result stays in the cluster as a handle until its readers are done.
So a machine's death costs only a rebuild. As with Dask's own schedulers, tasks and the caller get arrays that
they may write to.
"""

import contextlib
import functools
import operator
from collections.abc import Callable, Hashable, Iterator, Mapping
from typing import Any

import dask.config
from dask._task_spec import Alias, DataNode, convert_legacy_graph, cull
from dask.core import flatten
from dask.local import nested_get
from dask.order import order
from dask.utils import key_split

from tenure._api import results, session
from tenure._api.options import TaskOptions
from tenure._connectors import dask_operations, dask_targets, executor, pool_worker
from tenure._connectors.pool import Pool, Variants, as_raised, variants_of
from tenure._connectors.script.parcels import State
from tenure._decorator import remote
from tenure._native import Completions, ObjectRef
from tenure._values.writable import guarded, writable
from tenure.exceptions import TaskError, TenureError

if dask.config.get("dataframe.shuffle.method", None) is None:
    dask.config.set({"dataframe.shuffle.method": "tasks"})
    dask_operations.let_bags_group_by_keys()

_Graph = dict[Any, Any]

_Receipt = int | None
"""The task's node if its worker has threads to wait for."""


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
    for node in nodes.values():
        dask_operations.refuse_appends(node)
    task = _task.options(**{name: options[name] for name in options.keys() & TaskOptions.__optional_keys__})
    initializer = options.get("initializer") or dask.config.get("multiprocessing.initializer", None)
    pool = Pool("fork", initializer)
    unfinished = session.client().completions(False)
    receipts: set[_Receipt] = set()
    check_finished = functools.partial(_check_finished, unfinished, receipts)
    try:
        outputs = _submit(nodes, wanted, variants_of(task), pool, unfinished, check_finished)
        check_finished(None)
        values = writable(results.get(list(outputs.values())))
        if receipts == {None}:
            pool.leave_workers()
        pool.end()
        pool.await_workers(session.client(), {node for node in receipts if node is not None})
        return nested_get(keys, dict(zip(outputs, values, strict=True)))
    except BaseException as error:
        with contextlib.suppress(TenureError):  # If the session has ended, so have its tasks.
            for receipt in unfinished.remaining():
                results.cancel(receipt)
        if not isinstance(error, TaskError):
            raise
        failure = as_raised(error)
    finally:
        pool.end()
    try:
        raise failure
    finally:
        del failure  # Its traceback would keep it in a cycle with this frame's handles.


def _run(
    start: pool_worker.Start | bytes,
    state: State | bytes | None,
    load: Callable[[], Any] | bytes,
    seed: bytes | None,
    folders: dict[str, str | None],
    keys: list[Hashable],
    /,
    *inputs: Callable[[], object],
) -> tuple[object, _Receipt]:
    """The second result is a receipt. It shows how the task ended, and neither holds nor moves the first.

    It is read at once, and so is never rebuilt.
    """

    def load_all() -> tuple[Any, tuple[object, ...]]:
        return pool_worker.load_call(load), writable(tuple(map(operator.call, inputs)))

    try:
        with (
            pool_worker.running(start, state, load_all) as (node, values),
            dask_operations.seeded(seed),
        ):
            for folder, identity in folders.items():
                dask_targets.check_shared(folder, identity)
            value = node(dict(zip(keys, values, strict=True)))
        return guarded(value), executor.node_if_unfinished()
    finally:
        inputs = (
            values
        ) = ()  # A module that is imported meanwhile may keep a traceback, and with that this frame.


_task = remote(num_returns=2)(_run)


def _submit(
    nodes: _Graph,
    wanted: set[Hashable],
    tasks: Variants,
    pool: Pool,
    unfinished: Completions,
    check_finished: Callable[[float], None],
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
            handles[key] = results.put(guarded(node.value))
        else:
            reducer = dask_operations.Reducer()
            handles[key], receipt = pool.pack(node, reducer, [handles[it] for it in inputs]).submit(
                tasks,
                key_split(key),
                reducer.seed,
                reducer.folders,
                inputs,
                *(handles[read] for read in inputs),
            )
            unfinished.add(receipt)
        for read in inputs:
            readers[read] -= 1
            if readers[read] == 0 and read not in wanted:
                del handles[read]
        check_finished(0)
    return handles


def _check_finished(unfinished: Completions, receipts: set[_Receipt], timeout: float | None) -> None:
    while (receipt := unfinished.take(timeout)) is not None:
        receipts.add(results.get(receipt))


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
