"""Digests of arguments and variables, which two launches of a script compare.

They are part of the stored format, so a value must have the same digest in every release. That is why they
are not the runtime's other digests, which are compared only within one job and are free to change.
"""

import contextlib
import copyreg
import io
import marshal
import pickle
import random
import socket
import sys
import threading
from collections.abc import Iterable
from itertools import chain
from pathlib import PurePath
from types import FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any

from tenure._api.results import get
from tenure._batches.batch import Batch
from tenure._decorator import RemoteFunction
from tenure._inspection import modules
from tenure._native import ObjectRef, checksum
from tenure._per_worker.recipe import Recipe

Handle = ObjectRef[Any] | Batch[Any]
Mark = str | ObjectRef[str]
"""What stands for the values behind some handles. See `handles`."""

ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes})
_OF_ONE_PROCESS = (
    io.IOBase,
    socket.socket,
    threading.Thread,
    type(threading.Lock()),
    type(threading.RLock()),
)
_VIEWS = tuple(map(type, ({}.keys(), {}.values(), {}.items())))
_PIECE_BYTES = 1 << 20


def is_own(module: object) -> bool:
    return module == "__main__" or (isinstance(module, str) and modules.is_job(module))


def _is_generator(kind: type) -> bool:
    numpy = sys.modules.get("numpy.random")
    kinds = random.Random, getattr(numpy, "RandomState", ()), getattr(numpy, "BitGenerator", ())
    return issubclass(kind, kinds) and not issubclass(kind, random.SystemRandom)


class Digester:
    """Reads one value, or several that may share parts."""

    def __init__(self, root: str, reads_generators: bool = True) -> None:
        """`root` is the script's folder. Paths count as relative to it, since it may differ by launch."""
        self.definitions: list[Any] = []
        """The job's own functions, classes and modules that it has met. They count only by their names."""
        self.generators: list[Any] = []
        self.handles: list[Handle | str] = []
        """In the order in which it has met them. A text says which ones it met again at that point."""
        self._meetings = 0
        self._root, self._reads_generators = root, reads_generators
        self._known: dict[int, tuple[object, object]] = {}
        self._meetings_in: dict[int, range] = {}
        """By `id`, for each value that has handles, the numbers of its meetings with those."""
        self._resources = 0

    def digest(self, value: object) -> str:
        return self._hash([value])

    def _hash(self, parts: Iterable[object]) -> str:
        tokens = [it if type(type(it)) is type and type(it) in ATOMS else self._token(it) for it in parts]
        data = marshal.dumps(tokens, 2)  # Later versions also record which objects are shared.
        if self._root.encode(errors="surrogatepass") in data and len(self._root) > 1:
            data = marshal.dumps(
                [it.replace(self._root, "\0") if type(it) is str else it for it in tokens], 2
            )
        return checksum(data)[:16]

    def _token(self, value: object) -> object:
        if (known := self._known.get(id(value))) is None:
            self._known[id(value)] = value, ()  # This stands for it inside itself.
            resources, meetings, kind = self._resources, self._meetings, type(value)
            token = self._hash(self._parts(value))
            # A progress bar or a connection has times and ids that differ by launch, and mean nothing.
            if self._resources > resources and not _is_data(kind):
                token = kind.__name__
            known = self._known[id(value)] = value, (token,)
            if self._meetings > meetings:
                self._meetings_in[id(value)] = range(meetings, self._meetings)
        elif id(value) in self._meetings_in:
            self._note_repeat(self._meetings_in[id(value)])
        return known[1]

    def _note_repeat(self, meetings: range) -> None:
        """All handles have the same token, so only this tells `[a, b, a]` from `[a, b, b]`."""
        earlier = self.handles.pop() if isinstance(self.handles[-1], str) else ""
        self.handles.append(checksum(f"{earlier} {meetings.start} {meetings.stop}".encode())[:16])
        self._meetings += 1

    def _parts(self, value: Any) -> Iterable[object]:
        kind = type(value)
        if kind is tuple or kind is list or kind in _VIEWS:
            return [kind.__name__, *value]
        if kind is dict or kind is MappingProxyType:
            return ["dict", *chain.from_iterable(list(value.items()))]
        if issubclass(kind, set | frozenset):
            return [kind.__name__, *sorted(map(self.digest, list(value)))]
        if kind is pickle.PickleBuffer or kind is bytearray or kind is memoryview:
            data = pickle.PickleBuffer(value).raw() if kind is not memoryview else memoryview(bytes(value))
            return [checksum(bytes(data[at : at + _PIECE_BYTES])) for at in range(0, len(data), _PIECE_BYTES)]
        if kind is FunctionType or issubclass(kind, type | ModuleType):
            return self._name_of(value)
        if issubclass(kind, PurePath):
            return ["path", str(value)]
        if kind is MethodType:
            return ["method", value.__func__, value.__self__]
        if kind is RemoteFunction:
            return ["remote", value._function.function]
        if str(kind.__module__).partition(".")[0] == "tenure":
            self._note_handle(value)
            return ["tenure"]  # Each launch has its own handles.
        if issubclass(kind, _OF_ONE_PROCESS):
            self._resources += 1
            return ["resource"]
        if _is_generator(kind):
            self.generators.append(value)
            if not self._reads_generators:
                return ["generator"]
        return self._reduction(value)

    def _note_handle(self, value: Any) -> None:
        if type(value) is ObjectRef and value._is_recipe():
            value = get(value)  # A task would be given the built object, which may be unreadable.
        if type(value) in (ObjectRef, Batch, Recipe):
            self.handles.append(value._call if type(value) is Recipe else value)
            self._meetings += 1

    def _name_of(self, definition: Any) -> list[object]:
        is_module = issubclass(type(definition), ModuleType)
        module = modules.namespace_of(definition).get("__name__") if is_module else definition.__module__
        if str(module).partition(".")[0] == "tenure":
            return ["tenure", definition.__name__]
        # A library's wrapper has the job's function in its closure.
        if is_own(module) or (type(definition) is FunctionType and definition.__closure__):
            self.definitions.append(definition)
        return ["name", module, None if is_module else definition.__qualname__]

    def _reduction(self, value: Any) -> list[object]:
        kind = type(value)
        if kind.__name__ == "_Environ":  # Each machine has its own. What the program sets in it is compared.
            return ["environment"]
        with contextlib.suppress(Exception):
            reduced = (copyreg.dispatch_table.get(kind) or (lambda it: it.__reduce_ex__(5)))(value)
            if isinstance(reduced, str):
                return ["global", reduced, getattr(value, "__wrapped__", None)]
            return ["object", *reduced[:3], *(list(it or ()) for it in reduced[3:5])]
        # A native object, such as a date of QuantLib's, may show its value only in its text.
        with contextlib.suppress(Exception):
            if not (text := repr(value)).startswith("<"):
                return ["text", text]
        return ["unreadable", kind.__name__]


def _is_data(kind: type) -> bool:
    return kind.__module__ in ("builtins", "collections", "functools", "types", "argparse") or is_own(
        kind.__module__
    )
