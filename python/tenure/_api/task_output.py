"""Both ends of a task's output: the worker's streams, and the driver's thread that shows it."""

import contextlib
import functools
import importlib.util
import io
import os
import select
import signal
import sys
import threading
from types import ModuleType
from typing import TYPE_CHECKING, TextIO

from tenure._native import Client

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

_STALL_S = 5.0
"""Once the session has ended, a stream that takes nothing for this long is given up on."""

_CHUNK_BYTES = 16 << 10


class _ToNode(io.RawIOBase):
    def __init__(self, client: Client, descriptor: int) -> None:
        self._client = client
        self._descriptor = descriptor
        self._pipe = os.fstat(descriptor)
        self.name = "<stderr>" if descriptor == 2 else "<stdout>"

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor

    def close(self) -> None:
        """Stays open for the next task. A wrapper that a task puts round it closes it as it is dropped."""

    def write(self, data: "ReadableBuffer", /) -> int:
        # A forked child's output goes by way of its parent.
        if not self._client.is_open or self._is_redirected():
            return os.write(self._descriptor, data)
        data = bytes(data)
        self._client.print(data, self._descriptor == 2)
        return len(data)

    def _is_redirected(self) -> bool:
        try:
            return not os.path.samestat(os.fstat(self._descriptor), self._pipe)
        except OSError:
            return False


def forward_streams(client: Client) -> None:
    """Sends what this worker prints or logs to its node, a line at a time."""
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(_ToNode(client, descriptor), "utf-8", "backslashreplace", write_through=True)
        for descriptor in (1, 2)
    )


class Notices:
    """Shows tasks' output and the runtime's warnings on a thread, until the client closes.

    A pipe that nobody reads blocks that thread, but neither the job nor the driver's exit.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._pid = os.getpid()
        self._writes = 0
        self._current = "", False  # The notice that is being written.
        self._stalled: set[bool] = set()  # The streams that were given up on: True is stderr.
        self._lost_lines = 0
        self._start()

    def finish(self) -> None:
        """Waits for the rest to be shown, for as long as that makes progress. Close the client first."""
        if self._pid != os.getpid():  # The thread did not come along.
            return
        while self._thread.is_alive() and self._thread is not threading.current_thread():
            writes = self._writes
            self._thread.join(_STALL_S)
            if self._thread.is_alive() and self._writes == writes:
                text, to_stderr = self._current
                if to_stderr in self._stalled:
                    return
                self._stalled.add(to_stderr)
                self._lost_lines += text.count("\n")
                with contextlib.suppress(RuntimeError):  # Python 3.12 starts no thread at exit.
                    self._start()  # For what is left for the other stream.

    def _start(self) -> None:
        self._thread = threading.Thread(target=self._run, name="tenure-notices", daemon=True)
        self._thread.start()

    def _run(self) -> None:
        # A closed pipe must not kill a driver that has restored this signal's default.
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGPIPE})
        while self._thread is threading.current_thread():
            if (notice := self._client.next_notice()) is None:
                if self._lost_lines:
                    lost = f"{self._lost_lines} lines of tasks' output were dropped"
                    self._show(f"tenure: warning: {lost}, because they could not be written.\n", True)
                return
            self._show(*notice)

    def _show(self, text: str, to_stderr: bool) -> None:
        self._current = text, to_stderr
        stream = sys.stderr if to_stderr else sys.stdout
        try:
            if stream is None or to_stderr in self._stalled:
                self._lost_lines += text.count("\n")
            elif id(stream) in map(id, (sys.__stdout__, sys.__stderr__)):
                self._write_unbuffered(text, stream)
            else:
                print(text, end="", file=stream, flush=True)
        except (OSError, ValueError):
            self._lost_lines += text.count("\n")
        self._writes += 1

    def _write_unbuffered(self, text: str, stream: TextIO) -> None:
        """A thread that is blocked inside the stream has its lock, and the interpreter aborts at exit."""
        _wait_until_writable(stream)
        stream.flush()  # What the driver has printed itself comes first.
        data = memoryview(text.encode(stream.encoding, "backslashreplace"))
        while data:
            try:
                data = data[os.write(stream.fileno(), data[:_CHUNK_BYTES]) :]
                self._writes += 1
            except BlockingIOError:
                _wait_until_writable(stream)


def _wait_until_writable(stream: TextIO) -> None:
    writable = select.poll() if hasattr(select, "poll") else _unpatched_select().poll()
    writable.register(stream, select.POLLOUT)
    writable.poll()


@functools.cache
def _unpatched_select() -> ModuleType:
    """eventlet removes `poll`, and its own `select` fails on a regular file."""
    spec = select.__spec__
    assert spec is not None and spec.loader is not None
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module
