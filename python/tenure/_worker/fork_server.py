"""The process that a node forks its workers from, run as `python -m tenure._worker.fork_server`.

It imports what workers usually need, once, and starts no thread, so that it is always safe to fork. What
`--preload` adds to that is checked by `preload`.
"""

import contextlib
import fcntl
import functools
import gc
import os
import sys
import termios

from tenure import _native
from tenure._code import parcels
from tenure._environments.installation import Installation
from tenure._functions import loaded
from tenure._interpreter import none_hash, signals
from tenure._worker import life, preload


def main() -> None:
    for number in life.SURVIVED_SIGNALS:
        signals.survive(number)
    signals.survive_shutdown()
    signals.reset_inherited()
    none_hash.fix()
    if descriptors := [int(argument) for argument in sys.argv[1:]]:  # This is a worker that has restarted.
        del sys.argv[1:]
        life.run(_native.Newborn.inherit(descriptors))
    _leave_terminal()
    # A node runs a task on each core, so a pool of threads in each would only get in the way.
    for variable in ("OMP_NUM_THREADS", "POLARS_MAX_THREADS"):
        os.environ.setdefault(variable, "1")
    modules = os.environ.pop(preload.VARIABLE, "")
    if (installation := Installation.of_this_process()) is not None:
        return _serve_environment(installation)
    preloaded = preload.Preloaded(modules.split(",")) if modules else None
    newborn = _native.fork_workers(_fork)
    if newborn is not None:
        life.restart_if_needed(newborn, preloaded, _warm_up())
        life.run(newborn)


def _leave_terminal() -> None:
    """A worker would be a background job of the node's terminal, and a shell in a task would stop it."""
    with contextlib.suppress(OSError), open("/dev/tty", "rb", 0) as terminal:
        fcntl.ioctl(terminal, termios.TIOCNOTTY)


def _serve_environment(installation: Installation) -> None:
    """Forks the workers of the jobs that ask for these packages. `--preload` does not apply to them."""
    _native.die_with_node()
    installation.enter()
    has_failed = installation.failure is not None
    if (newborn := _native.fork_workers(preload.fork if has_failed else _fork)) is None:
        return
    installation.enter()
    loaded.environment_failure = installation.failure
    if installation.failure is None:
        if has_failed or installation.hides_loaded_modules:
            life.restart(newborn)
        life.restart_if_needed(newborn, None, _warm_up())
    life.run(newborn)


def _fork() -> int:
    _warm_up()
    return preload.fork()


@functools.cache
def _warm_up() -> preload.LoadedFiles:
    """NumPy is a quarter of an idle node's memory, so it waits until a worker is first ordered."""
    with contextlib.suppress(Exception):  # If it is broken, the task that imports it will say so.
        import numpy  # noqa: F401
    parcels.load_unpacker()
    files = preload.LoadedFiles()
    # The collector writes to each object that it visits, which would copy these pages into every worker.
    gc.freeze()
    return files


if __name__ == "__main__":
    main()
