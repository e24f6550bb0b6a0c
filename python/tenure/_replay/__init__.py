"""`tenure.replay`, which runs one task in its caller's process. `calls` finds the function and its inputs."""

import warnings
from typing import TypeVar, cast

from tenure._api.results import get, wait
from tenure._native import ObjectRef, digest
from tenure._replay.calls import Call, Inputs, StreamedError
from tenure.exceptions import TaskError, TenureError

T = TypeVar("T")

_CAUSES = "So it uses state that did not travel, or a file, the clock or a random number."


def replay(handle: ObjectRef[T], /) -> T:
    """Runs the task that makes this result here, with its real inputs, and returns what it returns.

    A debugger or a profiler sees an ordinary call. It warns if the outcome differs from the worker's.
    If the result has failed because an input did, it runs the task in which that failure began.

    Raises:
        LookupError: This process did not submit the task, or no longer has the call or one of its inputs.
            Nor can a generator or an actor's call be replayed.
    """
    if type(handle) is not ObjectRef:
        raise TypeError(f"replay() takes one handle, such as batch[7], not {handle!r}.")
    handle._check_usable()
    call = (inputs := Inputs()).call_that_made(handle)
    try:
        value = call.run()
    except StreamedError:
        raise
    except Exception:
        if _digest_of_workers(handle) not in (None, TaskError):
            _warn(call, "raised here, and returned on its worker", inputs)
        raise
    if (workers := _digest_of_workers(handle)) is TaskError:
        _warn(call, "returned here, and raised on its worker", inputs)
    elif workers is not None and workers != digest(value):
        _warn(call, "returned another value here than on its worker", inputs)
    return cast(T, value)


def _digest_of_workers(handle: ObjectRef[object]) -> object:
    """It is `TaskError` if the task raised, and `None` if it has neither raised nor returned."""
    try:
        return digest(get(handle)) if wait([handle], timeout=0, fetch_local=False)[0] else None
    except TenureError as error:
        return TaskError if isinstance(error, TaskError) else None


def _warn(call: Call, what: str, inputs: Inputs) -> None:
    remade = (
        f" So may {', '.join(sorted(inputs.remade))}, which ran here to make its inputs."
        if inputs.remade
        else ""
    )
    warnings.warn(f"{call.name} {what}. {_CAUSES}{remade}", RuntimeWarning, stacklevel=3)
