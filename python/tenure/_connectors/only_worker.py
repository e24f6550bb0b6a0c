"""An `Executor(1)` is one process to its program, so a later call may rely on all that earlier ones left.

**Each call therefore names the worker of the call before, and any other worker refuses it**, before it has
run the initializer or imported anything. The pool is then broken, as the standard one is without its worker.
The first call names no worker, so it is tried again like any task.

**Nothing but the worker's loss breaks the pool.** A later call's result waits for room and for a silent node,
as an actor's answer does. If it is lost even so, that call alone raises, and is not run again.
"""

import contextlib
import os
from collections.abc import Iterator
from typing import NamedTuple

from tenure._api.results import put
from tenure.exceptions import ObjectLostError

_LOST = (
    "This executor's only worker was lost, and with it whatever earlier calls had left there. Make a new "
    "executor. If the calls do not depend on each other, give it more than one worker: they are then retried."
)
_OUTCOME_LOST = (
    "This call has run, but its outcome could not be delivered, as when the object store stays full. It is "
    "not run again, since it may have changed the executor's only worker. That worker still takes calls."
)


class WorkerLostError(Exception):
    """A call has reached another worker than the call before."""


class Turn(NamedTuple):
    number: int
    """Counts from 1."""
    worker: bytes | None
    """`None` until a call has reported its worker."""
    may_repeat: bool
    """The program has asked for retries of exceptions, which go on from what the failed attempt left."""


class Record:
    """What the caller knows of the worker."""

    def __init__(self) -> None:
        self.node: int | None = None
        self._worker: bytes | None = None
        self.calls_ended = 0
        self.why_lost = _LOST
        """What to say if the next call finds the worker gone."""

    def next_turn(self, may_repeat: bool) -> Turn:
        return Turn(self.calls_ended + 1, self._worker, may_repeat)

    def note(self, worker: bytes | None, node: int | None) -> None:
        """A call has ended. If its report was lost, it may still have run."""
        self.calls_ended += 1
        self._worker = worker or self._worker
        self.node = self.node if node is None else node
        self.why_lost = _LOST

    def note_refusal(self, error: BaseException) -> None:
        """A worker whose modules differ from the caller's is retired."""
        self.why_lost = f"This executor's only worker has ended, after a call raised StateError: {error}"


class _ThisWorker:
    def __init__(self) -> None:
        self.id = os.urandom(16)
        self.turn = 0
        self.has_returned = False
        self._owned = put(None)
        """A node never asks an owner to retire. This worker would decline, but a call that came before it had
        done so would be given a new worker."""


_this: _ThisWorker | None = None


@contextlib.contextmanager
def taking(turn: Turn | None) -> Iterator[bytes | None]:
    """Yields this worker's id, if the call may run here. Calls of a pool of several workers have no turn."""
    global _this
    if turn is None:
        yield None
        return
    if _this is None and turn.number == 1:
        _this = _ThisWorker()
    if _this is None or turn.worker not in (None, _this.id):
        raise WorkerLostError
    if turn.number <= _this.turn and (_this.has_returned or not turn.may_repeat):
        # The outcome of its first run here was lost, and what that run changed cannot be undone.
        if turn.number == 1:
            os._exit(1)  # A fresh worker can run it.
        raise ObjectLostError(_OUTCOME_LOST)
    _this.turn, _this.has_returned = turn.number, False
    yield _this.id
    _this.has_returned = True
