"""Both ends of a task's output: the worker's streams, and the driver's thread that shows it."""

import contextlib
import io
import os
import sys
import threading
from typing import TYPE_CHECKING

from tenure._native import Client

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class _ToNode(io.RawIOBase):
    def __init__(self, client: Client, descriptor: int) -> None:
        self._client = client
        self._descriptor = descriptor
        self.name = "<stderr>" if descriptor == 2 else "<stdout>"

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor

    def close(self) -> None:
        """Stays open for the next task. A wrapper that a task puts round it closes it as it is dropped."""

    def write(self, data: "ReadableBuffer", /) -> int:
        if not self._client.is_open:  # A forked child's output goes by way of its parent.
            return os.write(self._descriptor, data)
        data = bytes(data)
        self._client.print(data, self._descriptor == 2)
        return len(data)


def forward_streams(client: Client) -> None:
    """Sends what this worker prints or logs to its node, a line at a time."""
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(_ToNode(client, descriptor), "utf-8", "backslashreplace", write_through=True)
        for descriptor in (1, 2)
    )


def show_notices(client: Client) -> threading.Thread:
    """Starts the thread that shows tasks' output and the runtime's warnings, until the client closes."""
    thread = threading.Thread(target=_show, args=(client,), name="tenure-notices", daemon=True)
    thread.start()
    return thread


def _show(client: Client) -> None:
    while (notice := client.next_notice()) is not None:
        text, to_stderr = notice
        # A stream that is closed or broken loses this notice only.
        with contextlib.suppress(OSError, ValueError):
            print(text, end="", file=sys.stderr if to_stderr else sys.stdout, flush=True)
