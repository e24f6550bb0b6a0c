"""Loads the items of a part, which are one pickle. **An item that cannot be loaded fails alone.**"""

import io
import pickle
from collections.abc import Callable
from typing import Any, ClassVar

from tenure._batches.parts import ERRORS_OF_THE_TASK, Failure
from tenure._functions import loaded
from tenure._inspection import reach
from tenure._native import ObjectRef, handle_at, is_disrupted, unpickle
from tenure._values import classes


def load_items(data: bytes, buffers: list[Any], handles: list[ObjectRef[Any]]) -> Any:
    try:
        return unpickle(data, buffers.copy(), handles)
    except Exception as error:
        if not _is_an_items_own(error):
            raise
    items = (unpickler := _TolerantUnpickler(data, buffers, handles)).load()
    return [unpickler.failure_in(it) or it for it in items]


def _is_an_items_own(error: Exception) -> bool:
    is_the_tasks = isinstance(error, ERRORS_OF_THE_TASK) or is_disrupted() or loaded.attempt.is_confined
    return classes.running is not None and not is_the_tasks


def _tolerant(opcode: bytes, operand_count: int) -> Callable[[Any], None]:
    def step(unpickler: Any) -> None:
        start = len(unpickler.stack) - operand_count
        operands = unpickler.stack[start:]
        if (failure := unpickler.failure_in(operands)) is None:
            try:
                return pickle._Unpickler.dispatch[opcode[0]](unpickler)
            except Exception as error:
                if not _is_an_items_own(error):
                    raise
                failure = Failure.of(error)
        # A reducer's function that sets a state is given the object first, and its result is dropped.
        is_setter = opcode == pickle.REDUCE and unpickler.next_opcode() == pickle.POP
        for it in operands[:1] if opcode == pickle.BUILD else operands[1][:1] if is_setter else ():
            unpickler.failures[id(it)] = failure, it
        unpickler.stack[start:] = [failure]
        unpickler.failures[id(failure)] = failure, failure
        return None

    return step


class _TolerantUnpickler(pickle._Unpickler):
    """Where an object fails, so does each that would be made from it, and the load goes on."""

    _OPERANDS: ClassVar = {pickle.BUILD: 2, pickle.NEWOBJ: 2, pickle.NEWOBJ_EX: 3, pickle.REDUCE: 2}
    dispatch = pickle._Unpickler.dispatch | {it[0]: _tolerant(it, count) for it, count in _OPERANDS.items()}

    def __init__(self, data: bytes, buffers: list[Any], handles: list[ObjectRef[Any]]) -> None:
        self._file, self._handles = io.BytesIO(data), handles
        super().__init__(self._file, buffers=buffers)
        self.failures: dict[int, tuple[Failure, object]] = {}
        """By the `id` of each object that is unfit for use."""

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._handles.__getitem__ if found is handle_at else found

    def next_opcode(self) -> bytes:
        file = vars(self)["_unframer"].current_frame or self._file
        following: bytes = file.getvalue()[file.tell() : file.tell() + 1]
        rest = self._file.getvalue()[self._file.tell() : self._file.tell() + 10]
        return (
            following
            if following not in (b"", pickle.FRAME)
            else rest[9:]
            if rest[:1] == pickle.FRAME
            else rest[:1]
        )

    def failure_in(self, value: object) -> Failure | None:
        parts = reach.with_closures([value]) if self.failures else ()
        return next((self.failures[it][0] for it in parts if it in self.failures), None)
