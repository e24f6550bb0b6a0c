"""The calls that take or make handles: `get`, `put`, `wait` and `cancel`."""

from collections.abc import Sequence
from typing import Any, TypeVar, overload

from tenure._api import session
from tenure._native import Client, ObjectRef
from tenure._script_globals import puts

T = TypeVar("T")


@overload
def get(refs: ObjectRef[T], /, timeout: float | None = None) -> T: ...
@overload
def get(refs: Sequence[ObjectRef[T]], /, timeout: float | None = None) -> list[T]: ...
def get(refs: ObjectRef[Any] | Sequence[ObjectRef[Any]], /, timeout: float | None = None) -> Any:
    """Waits for a result, or for a list of them, and returns the values.

    NumPy and Arrow buffers in them are read-only views of shared memory, which stay valid for as long as
    they live. A value with another library's objects has private memory instead. A task that waits here
    gives its CPU back.

    Raises:
        GetTimeoutError: They were not all ready within `timeout` seconds.
        TenureError: One of them failed. See `tenure.exceptions`.
    """
    if isinstance(refs, ObjectRef):
        return (session.current or _client_for([refs])).get([refs], timeout)[0]
    if not isinstance(refs, list | tuple):
        raise TypeError(f"get() takes an ObjectRef or a list of them, not {type(refs).__name__}.")
    return _client_for(refs).get(refs, timeout) if refs else []


def put(value: T) -> ObjectRef[T]:
    """Stores a value, so that many tasks can read it. It lasts while it is held and this process lives."""
    return puts.put(session.client().put, value)


def wait(
    refs: Sequence[ObjectRef[T]],
    /,
    *,
    num_returns: int = 1,
    timeout: float | None = None,
    fetch_local: bool = True,
) -> tuple[list[ObjectRef[T]], list[ObjectRef[T]]]:
    """Waits until `num_returns` results are ready or have failed, or for `timeout` seconds.

    Returns at most that many ready handles, and the rest, each in the order given. With `fetch_local`, a
    result is ready only once its value is on this node.
    """
    if not isinstance(refs, list | tuple):
        raise TypeError(f"wait() takes a list of ObjectRefs, not {type(refs).__name__}.")
    if not refs:
        return [], []
    if not 0 < num_returns <= len(refs):
        raise ValueError(
            f"num_returns must be from 1 to the number of handles, {len(refs)}, not {num_returns}."
        )
    return _client_for(refs).wait(refs, num_returns, timeout, bool(fetch_local))


def cancel(ref: ObjectRef[Any], /, *, force: bool = False, recursive: bool = True) -> None:
    """Cancels a task unless it has finished. Its readers get `TaskCancelledError`.

    A running task gets a `KeyboardInterrupt`, or with `force` its worker is killed. With `recursive`, the
    tasks that it submitted are cancelled too.
    """
    if not isinstance(ref, ObjectRef):
        raise TypeError(f"cancel() takes an ObjectRef, not {type(ref).__name__}.")
    _client_for([ref]).cancel(ref, bool(force), bool(recursive))


def _client_for(refs: Sequence[object]) -> Client:
    """A handle that has outlived its session is an error, and no reason to start another."""
    if session.current is None and isinstance(refs[0], ObjectRef):
        refs[0]._check_usable()
    return session.client()
