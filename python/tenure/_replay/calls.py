"""Turns what an owner remembers of a call into a function and its arguments."""

import functools
import itertools
from collections.abc import Callable, Iterable
from types import GeneratorType
from typing import Any, NamedTuple, NoReturn, cast

from tenure._api import session
from tenure._api.remote import submitted_functions
from tenure._api.results import get
from tenure._batches import copies, one_item, parts, reduction, running
from tenure._batches.harness import Harness
from tenure._native import ObjectRef
from tenure._per_worker.recipe import Recipe
from tenure.exceptions import ObjectFreedError


class StreamedError(LookupError):
    """The record of a call does not say which of a generator's items is wanted."""


class Call(NamedTuple):
    function: Callable[..., object]
    args: list[Any]
    kwargs: dict[str, Any]
    output: int | None
    """Which of its results is wanted, if it has several."""

    @property
    def name(self) -> str:
        return getattr(self.function, "__name__", repr(self.function))

    def run(self) -> object:
        value = self.function(*self.args, **self.kwargs)
        if self.output is None and type(value) is GeneratorType:
            raise StreamedError(f"Cannot replay: {self.name} is a generator. Call its function directly.")
        return (
            value
            if self.output is None
            else next(itertools.islice(cast(Iterable[object], value), self.output, None))
        )


class _FreedError(Exception):
    """Its argument is a handle whose value must first be made here. A chain may be too long for recursion."""


class Inputs:
    def __init__(self) -> None:
        self.remade = set[str]()
        """The functions that have run here because their results had been freed."""
        self._values: dict[tuple[bytes, int | None], object] = {}

    def call_that_made(self, handle: ObjectRef[Any]) -> Call:
        wanted: list[tuple[ObjectRef[Any], int | None]] = [(handle, None)]
        while True:
            try:
                call = self._call(*wanted[-1])
            except _FreedError as freed:
                wanted.append(freed.args)
                continue
            made, item = wanted.pop()
            if not wanted:
                return call
            self._values[made.binary(), item] = call.run()
            self.remade |= {call.name} if call.function is not _same else set()

    def _call(self, handle: ObjectRef[Any], item: int | None) -> Call:
        """With `item`, the handle is a part of a batch, and the call is that of the item at that offset."""
        match session.client().provenance(handle):
            case (value,):
                return Call(_same, [value if item is None else parts.pick(_same, item, value)], {}, None)
            case (function, slots, keywords, rest, output):
                others = iter(self._fetch(rest) if type(rest) is ObjectRef else rest)
                given = [next(others) if it is ... else it for it in slots]
            case _:
                raise LookupError(
                    f"Cannot replay: this process has no call that makes {handle!r}. Either another process "
                    "submitted it, or many tasks have ended since, or it is a value that was put or a large "
                    "argument. To keep such an input, pass it with tenure.put and hold the handle."
                )
        count = len(given) - len(keywords)
        args, kwargs = given[:count], dict(zip(keywords, given[count:], strict=True))
        first = self._fetch(args[0]) if args and type(args[0]) is ObjectRef else next(iter(args), None)
        harness = first if type(first) is Harness else None
        if harness and harness.caller is parts.pick:
            return self._call(args[1], harness.settings)
        if harness and harness.caller is parts.cut and item is not None:
            return self._call(args[1], harness.settings.start + item)
        if harness and harness.caller is reduction.reduce_part:
            kinds = [*map(type, self._fetch(args[2])[0])]
            if parts.Failure in kinds:
                return self._call(args[2], kinds.index(parts.Failure))
        if harness and harness.caller is running.run_part and item is None:  # The whole part has failed.
            calls = [self._call(handle, it) for it in range(one_item.count(args[1]))]
            return calls[0] if len(calls) == 1 else Call(_run_all, [calls], {}, None)
        if (own := submitted_functions.get(function)) is None:
            raise LookupError(
                f"Cannot replay: an actor makes {handle!r}, or a function that this process no longer has."
            )
        if harness and harness.caller is running.run_part and item is not None:
            args, kwargs = one_item.arguments(item, self._fetch, harness.settings, *args[1:], **kwargs)
        elif harness:
            own, args = functools.partial(harness.caller, own, harness.settings), args[1:]
        return self._with_values(own, args, kwargs, output)

    def _with_values(
        self,
        function: Callable[..., object],
        args: list[Any],
        kwargs: dict[str, Any],
        output: int | None = None,
    ) -> Call:
        return Call(
            function, [*map(self._value, args)], {key: self._value(it) for key, it in kwargs.items()}, output
        )

    def _value(self, argument: Any) -> object:
        value = self._fetch(argument) if type(argument) is ObjectRef else argument
        return self._with_values(*self._fetch(value._call)).run() if type(value) is Recipe else value

    def _fetch(self, handle: ObjectRef[Any], item: int | None = None) -> Any:
        if (key := (handle.binary(), item)) in self._values:
            return (copier := copies.Copier()).load(
                copier.dump(self._values[key])
            )  # Its reader may change it.
        try:
            value = get(handle)
        except ObjectFreedError:
            raise _FreedError(handle, item) from None
        if item is not None and type(value[0][item]) is parts.Failure:
            raise _FreedError(handle, item)
        return value if item is None else value[0][item]


def _run_all(calls: list[Call]) -> NoReturn:
    for call in calls:
        call.run()
    raise LookupError("Cannot replay: this item's whole part failed, and none of its items raises here.")


def _same(value: object) -> object:
    return value
