"""Values that differ from one import of a module to the next, and that need no declaration all the same.

A worker that finds a difference in one of these asks the driver about it:

- A string, a number or a time that no function mentions, such as a run's id, gets the driver's value.
- A flat list that has the driver's items in another order, as one made from a set has, is reordered.
- An `itertools.count` that code only passes to `next` is not compared, and a task that advances it raises.
- A random generator with no seed is not compared, since each task gets a stream of its own from it.

The first two do not apply if an import has read the variable, since that has seen the worker's own value.
"""

import collections
import datetime
import functools
import gc
import itertools
import pickle
import sys
import threading
import traceback
import uuid
from collections.abc import Iterable, Iterator, Mapping
from inspect import CO_OPTIMIZED
from types import CodeType, FunctionType
from typing import Any

from tenure._code import questions
from tenure._code.unsent import places
from tenure._inspection import declarations, digests, history, modules, refusal
from tenure._inspection.modules import Place
from tenure._interpreter import bytecode
from tenure._interpreter.main_module import script_globals
from tenure._state.draws import watched
from tenure._values import streams

_SCALARS = str, bytes, int, float, datetime.date, datetime.datetime, datetime.time, uuid.UUID
_WAYS_TO_SEED = {"bit_generator", "seed", "set_state", "setstate", "state"}


def _is_scalar(value: object) -> bool:
    return any(type(value) is kind for kind in _SCALARS)


def _is_flat(value: Any) -> bool:
    return (type(value) is list or type(value) is tuple) and all(map(_is_scalar, value))


def _is_counter(value: object) -> bool:
    return type(value) is itertools.count


# The driver's side


class Answers:
    """An answer stands for the whole job, so that a rebuild gets it after the variable has changed."""

    def __init__(self) -> None:
        self._given: dict[tuple[Place, int], str] = {}

    def value(self, module: str, path: str, digest: int) -> str | None:
        """The pickle of the variable, if it has this digest and a worker may take it."""
        if (key := ((module, path), digest)) not in self._given:
            value, name = modules.read((module, path)), path.rpartition(".")[2]
            may_be_taken = _is_flat(value) or (_is_scalar(value) and not _functions_that_mention(name))
            may_be_taken &= history.is_as_imported((module, path), value)
            if not may_be_taken or _is_read_by_an_import(name) or _digest_of(value) != digest:
                return None
            self._given[key] = pickle.dumps(value).hex()
        return self._given[key]

    def is_only_advanced(self, module: str, path: str) -> bool:
        name = path.rpartition(".")[2]
        codes = _functions_that_mention(name)
        return _is_counter(modules.read((module, path))) and all(
            bytecode.only_advances(it, name) for it in codes
        )

    def is_unseeded(self, module: str, path: str) -> bool:
        """The worker's import gave it no seed. This says that the driver has not given it one since."""
        generator, name = modules.read((module, path)), path.rpartition(".")[2]
        if not history.is_as_imported((module, path), generator) or not streams.is_generator(type(generator)):
            return False
        codes = [*_functions_that_mention(name), *(it for it in _running_code() if name in it.co_names)]
        return all(_WAYS_TO_SEED.isdisjoint(bytecode.attributes_of(it, name)) for it in codes)


def _digest_of(value: object) -> int:
    return digests.digest_of(
        value, declarations.scope(declarations.in_force, modules.roots(modules.job_modules()))
    ).digest


@functools.cache
def _code_of(module: str) -> CodeType:
    code: CodeType = modules.namespace_of(sys.modules[module])["__spec__"].loader.get_code(module)
    return code


def _is_read_by_an_import(name: str) -> bool:
    return any(name in bytecode.names_read_at_top_level(_code_of(it)) for it in modules.job_modules())


def _functions_that_mention(name: str) -> list[CodeType]:
    of_modules = (code for it in modules.job_modules() for code in [*bytecode.with_inner(_code_of(it))][1:])
    codes = itertools.chain(of_modules, _functions_of_the_script())
    return [it for it in codes if name in it.co_names and it.co_flags & CO_OPTIMIZED]


def _running_code() -> list[CodeType]:
    """The script's, on the stack of its main thread."""
    stack = traceback.walk_stack(sys._current_frames()[threading.main_thread().ident or 0])
    return [frame.f_code for frame, _ in stack if frame.f_globals is script_globals()]


def _functions_of_the_script() -> Iterator[CodeType]:
    """One that the main thread is running, such as `main`, is the program and not a task."""
    script, running = script_globals(), _running_code()
    defined = (
        it.__code__ for it in gc.get_objects() if type(it) is FunctionType and it.__globals__ is script
    )
    return (it for code in (*running, *defined) for it in bytecode.with_inner(code) if it not in running)


# The worker's side

uncompared_counters: dict[str, tuple[object, str]] = {}
"""By name, those that are not compared, each with its `repr` as the import has left it."""


def adopt(callers: Mapping[str, digests.ModuleDigest], imported: Mapping[str, digests.ModuleDigest]) -> bool:
    """`imported` has the modules that this worker has just loaded. Returns whether it has changed any."""
    has_changed = False
    for module in imported.keys() & callers.keys() if places.driver is not None else ():
        for path, own in imported[module].variables.items():
            expected = callers[module].variables.get(path, own)
            if expected.digest != own.digest:
                has_changed |= _adopt((module, path), expected.digest)
    return has_changed


def _adopt(place: Place, digest: int) -> bool:
    assert places.driver is not None
    own = modules.read(place)
    if not _is_scalar(own) and not _is_flat(own):
        return False
    if (answer := questions.ask(places.driver, "value_of_import", *place, digest)) is None:
        return False
    value = pickle.loads(bytes.fromhex(answer))
    if type(value) is not type(own) or (
        _is_flat(own) and collections.Counter(own) != collections.Counter(value)
    ):
        return False
    if type(own) is list:
        own[:] = value
    else:
        modules.write(place, value)
    return True


def without_excused(differences: Iterable[digests.Difference]) -> list[digests.Difference]:
    return [
        it
        for it in differences
        if it.kind != "value" or not (_excuse_counter(it.name) or _excuse_generator(it.name))
    ]


def _excuse_counter(name: str) -> bool:
    counter = modules.read(place := modules.split(name))
    is_new = _is_counter(counter) and name not in uncompared_counters
    if is_new and places.driver is not None and questions.ask(places.driver, "is_only_advanced", *place):
        uncompared_counters[name] = counter, repr(counter)
    return name in uncompared_counters


def _excuse_generator(name: str) -> bool:
    generator = modules.read(place := modules.split(name))
    is_unseeded = id(generator) in watched.unseeded.keys() | watched.own.keys() or (
        streams.among([generator]) and streams.is_unseeded(generator)
    )
    return bool(
        is_unseeded and places.driver is not None and questions.ask(places.driver, "is_unseeded", *place)
    )


def confirm() -> None:
    """Raises if a task has taken a number from a counter that is not where its caller's is."""
    for name, (counter, start) in uncompared_counters.items():
        if repr(counter) != start:
            refusal.refuse(
                f"This task has advanced {name}, which its caller has advanced too, so both would have the "
                "same numbers. Take the number in the caller, and pass it to the task. If each process may "
                f'count for itself, add tenure.local("{name}").',
                [name],
            )
