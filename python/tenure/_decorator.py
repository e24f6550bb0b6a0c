"""`tenure.remote`, which makes a remote function or an actor's class."""

import inspect
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any, Literal, Protocol, TypeAlias, TypeVar, Unpack, overload

from tenure._actors import ActorClass
from tenure._actors import classes as actors
from tenure._api import autoreload
from tenure._api.options import STREAMING, ActorOptions, Options, TaskOptions
from tenure._api.remote import Handles_co, TaskFunction
from tenure._batches import Batch, submit_map
from tenure._interpreter import unsupported
from tenure._native import ObjectRef
from tenure._streams import ObjectRefGenerator

R = TypeVar("R")


class RemoteFunction(TaskFunction[Handles_co]):
    """A function that runs as a task. The type parameter is what `remote` returns."""

    def map(
        self: "RemoteFunction[ObjectRef[R]]",
        /,
        *iterables: Iterable[Any],
        chunksize: int | None = None,
        **fixed: Any,
    ) -> Batch[R]:
        """Calls the function for each item, many in each task, and returns without waiting for any.

        Iterables go by position, as for the built-in `map`, and arguments that all items share by keyword.
        Handles among either arrive as their values, and so do the items of another batch. `chunksize` is
        how many items each task runs. By default the runtime chooses that.
        """
        if self._function.settle(self._options).num_returns == STREAMING:
            raise TypeError(f"map() takes no generator. Have {self._function.name} return a list.")
        return submit_map(self, iterables, fixed, chunksize)

    @overload
    def options(self, **options: Unpack[TaskOptions]) -> "RemoteFunction[Handles_co]": ...
    @overload
    def options(
        self, *, num_returns: int | Literal["streaming"] | None, **options: Unpack[TaskOptions]
    ) -> "RemoteFunction[Any]": ...
    def options(self, **options: object) -> "RemoteFunction[Any]":
        """The same function with some options changed. This one is left as it is."""
        return self._with_options(**options)

    if not TYPE_CHECKING:

        def bind(self, /, *args, **kwargs):
            raise NotImplementedError(unsupported.GRAPHS)


_Streamed: TypeAlias = RemoteFunction[ObjectRefGenerator[R]]


class _Decorator(Protocol):
    @overload
    def __call__(self, function: Callable[..., Iterator[R]], /) -> _Streamed[R]: ...  # type: ignore[overload-overlap]
    @overload
    def __call__(self, cls: type[R], /) -> ActorClass[R]: ...  # type: ignore[overload-overlap]
    @overload
    def __call__(self, function: Callable[..., R], /) -> RemoteFunction[ObjectRef[R]]: ...


@overload
def remote(function: Callable[..., Iterator[R]], /) -> _Streamed[R]: ...  # type: ignore[overload-overlap]
@overload
def remote(cls: type[R], /) -> ActorClass[R]: ...  # type: ignore[overload-overlap]
@overload
def remote(function: Callable[..., R], /) -> RemoteFunction[ObjectRef[R]]: ...
@overload
def remote(**options: Unpack[TaskOptions]) -> _Decorator: ...
@overload
def remote(
    *, num_returns: int | Literal["streaming"] | None, **options: Unpack[TaskOptions]
) -> Callable[[Callable[..., object]], RemoteFunction[Any]]: ...
@overload
def remote(**options: Unpack[ActorOptions]) -> Callable[[type[R]], ActorClass[R]]: ...
def remote(function: Callable[..., object] | None = None, /, **options: object) -> object:
    """Makes a remote function of any picklable callable: `remote(f)`, or `remote(**options)(f)`.

    Of a class it makes an actor's class, whose options are in `docs/actors.md`.

    Options:
        num_returns: How many results the task has (1). With 0, `remote` returns `None`.
            A function that yields is `"streaming"`, and `remote` returns an `ObjectRefGenerator`.
        backpressure: A generator waits while it is this many items ahead of its reader.
        num_cpus: The CPUs that it takes while it runs (1). Fractions and 0 are allowed.
        num_gpus: The GPUs that it takes (0): whole ones, or a fraction of one. It sees no others.
        memory: The bytes of memory to set aside for it.
        resources: How much it takes of other resources that nodes offer, by name.
        name: What to call it in errors and output.
        max_retries: How often it may run again after its worker dies under it (3). -1 is no limit.
        retry_exceptions: `True` or a list of classes, for exceptions to use those retries too.
        scheduling_strategy: `"SPREAD"` deals its calls out over the nodes, and a
            `NodeAffinitySchedulingStrategy` names one.
        verify: Whether a rebuilt result must equal the one that was handed out (`True`).
        keep: With `True` each result has a second copy before it is ready. With `False` you vouch that a
            rebuild gives the same value. By default, results that might be rebuilt differently are kept.
        hand_over: With `True` the handles that it makes and returns become its caller's, and so outlive its
            worker. By default it does if its parent or its job does, or its node has `--spot`.
        backup: By default a confined second attempt races one that is late on a slow node, and one that
            hangs is started again. With `True` the race may start on any node. `False` turns both off.
        timeout: The seconds that it may run for, after which its worker is killed. That uses a retry.
        max_calls: A worker exits after this many calls of it. 0 is no limit, the default without `num_gpus`.
        runtime_env: `{"env_vars": {...}}`, for it and the tasks that it submits.
    """

    def wrap(target: object) -> object:
        autoreload.add_rule()
        if inspect.isclass(target) and target.__module__ != "builtins":
            return actors.wrap(target, options)
        return RemoteFunction._wrap(target, Options().updated(options))

    if function is not None:
        return wrap(function)
    (Options().updated if options.keys().isdisjoint(actors.OWN_OPTIONS) else actors.check_options)(options)
    return wrap
