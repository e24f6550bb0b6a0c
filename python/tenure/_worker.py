"""A worker's life, from the fork to its exit. The loop over tasks is in Rust."""

import contextlib
import faulthandler
import os
import signal
import sys
import threading
import traceback
from typing import NoReturn

from tenure import _output, _pickling, _session  # noqa: F401 (the template loads the pickler for all)
from tenure._native import Worker
from tenure._setup import Setup


def run(worker: Worker) -> NoReturn:
    code = 1
    # A dying worker cannot forward its last words, so they go where the node's own do.
    node_log = os.fdopen(os.dup(2), "w", buffering=1)
    faulthandler.enable(node_log, all_threads=False)
    try:
        _prepare(worker)
        worker.serve(_has_user_threads)
        code = 0
    except SystemExit as request:
        code = request.code if isinstance(request.code, int) else int(request.code is not None)
    except BaseException:
        traceback.print_exc(file=node_log)
    finally:
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(Exception):
                stream.flush()
        # An orderly exit would wait for the user's threads, while the node waits for this task.
        os._exit(code & 0xFF)


def _prepare(worker: Worker) -> None:
    setup = Setup.decode(worker.setup)
    setup.apply()
    _session.current = worker.client
    if setup.log_to_driver:
        worker.forward_descriptors()
        _output.forward_streams(worker.client)
    # `random` reseeds itself after a fork, but NumPy does not.
    if (numpy_random := sys.modules.get("numpy.random")) is not None:
        numpy_random.seed()

    def interrupt(number: int, frame: object) -> None:
        if worker.take_interrupt():
            raise KeyboardInterrupt

    signal.signal(signal.SIGINT, interrupt)


def _has_user_threads() -> bool:
    return any(
        thread is not threading.main_thread() and not thread.name.startswith("tenure-")
        for thread in threading.enumerate()
    )
