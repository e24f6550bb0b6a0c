"""The process that a node forks its workers from, run as `python -m tenure._fork_server`.

It imports what workers usually need, once, and starts no thread, so that it is always safe to fork. What
`--preload` adds to that is checked by `_preload`.
"""

import contextlib
import functools
import gc
import os
import sys

from tenure import _native, _none_hash, _preload, _signals, _worker
from tenure._code import parcels


def main() -> None:
    for number in _worker.SURVIVED_SIGNALS:
        _signals.survive(number)
    _signals.survive_shutdown()
    _signals.reset_inherited()
    _none_hash.fix()
    if descriptors := [int(argument) for argument in sys.argv[1:]]:  # This is a worker that has restarted.
        del sys.argv[1:]
        _worker.run(_native.Newborn.inherit(descriptors))
    # A node runs a task on each core, so a pool of threads in each would only get in the way.
    for variable in ("OMP_NUM_THREADS", "POLARS_MAX_THREADS"):
        os.environ.setdefault(variable, "1")
    modules = os.environ.pop(_preload.VARIABLE, "")
    preloaded = _preload.Preloaded(modules.split(",")) if modules else None
    newborn = _native.fork_workers(_fork)
    if newborn is not None:
        _worker.restart_if_needed(newborn, preloaded, _warm_up())
        _worker.run(newborn)


def _fork() -> int:
    _warm_up()
    return _preload.fork()


@functools.cache
def _warm_up() -> _preload.LoadedFiles:
    """NumPy is a quarter of an idle node's memory, so it waits until a worker is first ordered."""
    with contextlib.suppress(Exception):  # If it is broken, the task that imports it will say so.
        import numpy  # noqa: F401
    parcels.load_unpacker()
    loaded = _preload.LoadedFiles()
    # The collector writes to each object that it visits, which would copy these pages into every worker.
    gc.freeze()
    return loaded


if __name__ == "__main__":
    main()
