"""Judges from the job's code whether a variable differs by accident, so that a worker may take its value.

The value itself is compared, so only two things can go wrong. The variable may say that a set-up has run,
which the worker would then skip, or that a `local` variable has been filled. Or it may name something that
only one process has, such as a scratch file or an address. One that the program sets on purpose is refused
too, so that it gets `setup` or `send`.
"""

import collections
import contextlib
import functools
import gc
import sys
import threading
import traceback
import warnings
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from inspect import CO_GENERATOR, CO_OPTIMIZED
from types import CellType, CodeType, FunctionType
from typing import NamedTuple

from tenure._inspection import declarations, modules, reach
from tenure._inspection.digests.built_in_declarations import FOR_ONE_PROCESS
from tenure._inspection.digests.scope import namespace_of
from tenure._inspection.memo_shapes import only_logs
from tenure._inspection.modules import Place
from tenure._inspection.uses import Data, Uses
from tenure._interpreter import bytecode, data_flow
from tenure._interpreter.main_module import script_globals
from tenure._values import references

_MOST_KEYS = 100
"""A larger dict is data, whose keys no code names."""
_MOST_FUNCTIONS = 1000
"""Reading one takes about a millisecond. A variable with more code around it counts as a flag."""


class Verdict(NamedTuple):
    is_accidental: bool
    """Whether a change to the variable can be neither on purpose nor the sign of a set-up."""
    is_read: bool
    """Whether a function reads it, other than to log it."""
    is_read_by_an_import: bool
    """That may have given the worker's own value to a library."""


def slots_of(place: Place) -> list[tuple[object, Callable[[object], object]]]:
    """The variable's value, with what assigns it. A function stands for the data that it keeps."""
    value = modules.read(place)
    if type(value) is not FunctionType:
        return [(value, partial(modules.write, place))]
    slots, functions = list[tuple[object, Callable[[object], object]]](), [value]
    for function in functions:
        kept = [(it, "cell_contents") for it in function.__closure__ or () if gc.get_referents(it)]
        for owner, name in (
            *kept,
            *((function, it) for it in ("__defaults__", "__kwdefaults__", *vars(function))),
        ):
            if type(it := getattr(owner, name)) is FunctionType:
                functions += [it] if it not in functions and references.module_of(it) else []
            elif not references.is_definition(it):
                slots.append((it, partial(setattr, owner, name)))
    return slots


def running_code() -> list[CodeType]:
    """The script's, on the stack of its main thread."""
    stack = traceback.walk_stack(sys._current_frames()[threading.main_thread().ident or 0])
    return [frame.f_code for frame, _ in stack if frame.f_globals is script_globals()]


class JobCode:
    """All the functions that a task may run, with the script's that are yet to be defined, or have gone."""

    def __init__(self, running: Iterable[CodeType], cells: Iterable[str] = ()) -> None:
        """`running` is the script's code that makes the calls, and `cells` are a notebook's sources."""
        self._running, script = {*running, *_compiled(cells)}, script_globals()
        alive = (it for it in gc.get_objects() if type(it) is FunctionType)
        functions = [it for it in alive if it.__globals__ is script or references.module_of(it)]
        self._aliases = collections.defaultdict[CodeType, set[str]](set)
        """The other words that stand for a call of each code, such as the names that decorators give it."""
        for function in functions:
            self._aliases[function.__code__].add(function.__name__)
        found = {it.__code__: it.__globals__ for it in functions}
        found |= {it: script for each in self._running for it in bytecode.with_inner(each)}
        self._users = collections.defaultdict[str, list[tuple[CodeType, dict[str, object]]]](list)
        """By word, the code that mentions it, with its globals. It keeps no function's data alive."""
        for outer, namespace in found.items():
            for code in bytecode.with_inner(outer) if outer not in self._running else ():
                # A function may call any code inside it, though it has no name for a lambda.
                inner = (it.co_qualname for it in code.co_consts if type(it) is CodeType)
                self._aliases[code].add(code.co_qualname)
                for word in (*data_flow.words_in(code), *inner) if code.co_flags & CO_OPTIMIZED else ():
                    self._users[word].append((code, namespace))
        self._verdicts: dict[Place, Verdict] = {}

    def users_of(self, words: Iterable[str]) -> dict[CodeType, dict[str, object]]:
        return dict(it for word in words for it in self._users.get(word, ()))

    def verdict_on(self, place: Place) -> Verdict:
        if place not in self._verdicts:
            self._verdicts[place] = self._judge(place)
        return self._verdicts[place]

    def _judge(self, place: Place) -> Verdict:
        value, data = modules.read(place), [it for it, _ in slots_of(place)]
        names = {place[1].rpartition(".")[2]}
        for module in modules.job_modules().values() if references.has_identity(value) else ():
            names.update(name for name, it in modules.namespace_of(module).copy().items() if it is value)
        words = names | _words_inside(value, data)
        if len(users := self.users_of(words)) > _MOST_FUNCTIONS:
            return Verdict(is_accidental=False, is_read=True, is_read_by_an_import=True)
        readers = {it for it in users if not words.isdisjoint(data_flow.words_read_by(it))}
        named = self.users_of(names) | dict.fromkeys(self._running, script_globals())
        setters = {
            it for it, home in named.items() if _sets(it, names, is_of_script=home is script_globals())
        }
        by_name = (it for it in readers if not names.isdisjoint(it.co_names))
        is_read = type(value) is FunctionType or not all(only_logs(it, names) for it in by_name)
        is_accidental = not (setters and readers - setters) and not self._may_guard([value, *data], words)
        return Verdict(is_accidental, is_read, is_read and not names.isdisjoint(self._read_by_imports))

    def _may_guard(self, data: list[object], words: set[str]) -> bool:
        """It looks at the functions that mention these words, and at all that call one which reads them."""
        direct, found, new = self.users_of(words), dict[CodeType, dict[str, object]](), words
        while users := self.users_of(new):
            if len(found := found | users) > _MOST_FUNCTIONS:
                return True
            readers = (
                it for it in users if not (new & data_flow.words_in(it)) or new & data_flow.words_read_by(it)
            )
            new = {
                name for it in readers for name in (data_flow.name_in_calls(it), *self._aliases[it])
            } - words
            words = words | new
        steered = {it: found[it] for it in found if not words.isdisjoint(data_flow.words_tested_by(it))}
        try:
            uses = Uses([*data, *_functions_of(found)], most_functions=_MOST_FUNCTIONS)
        except OverflowError:
            return True
        # A worker's own value of a local variable would not be in step with the one that it takes.
        if uses.covers((it, id(modules.read(modules.split(it)))) for it in declarations.in_force.local):
            return True
        uses.words -= FOR_ONE_PROCESS
        if uses.may_set_up or Uses(_functions_of(steered)).calls_for_effect:
            return True
        return Uses([*data, *_functions_of(direct | steered)]).depends_on_its_process

    @functools.cached_property
    def _read_by_imports(self) -> frozenset[str]:
        specs = (modules.namespace_of(it)["__spec__"] for it in modules.job_modules().values())
        codes = (it.loader.get_code(it.name) for it in specs)
        return frozenset[str]().union(*map(bytecode.names_read_at_top_level, codes))


def _functions_of(codes: dict[CodeType, dict[str, object]]) -> list[FunctionType]:
    """The living functions with this code, whose closures lead further, and stand-ins for the rest."""
    alive = (
        [it for it in gc.get_objects() if type(it) is FunctionType and it.__code__ in codes] if codes else []
    )
    others = codes.keys() - {it.__code__ for it in alive}
    cells = (tuple(CellType() for _ in it.co_freevars) for it in others)
    return alive + [FunctionType(it, codes[it], closure=each) for it, each in zip(others, cells, strict=True)]


def _compiled(cells: Iterable[str]) -> Iterator[CodeType]:
    for cell in [*cells]:
        with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
            yield compile(cell, "<cell>", "exec")


def _sets(code: CodeType, names: set[str], *, is_of_script: bool) -> bool:
    """Whether it changes the variable on purpose. A module's function does if it is called just for that."""
    if names.isdisjoint(data_flow.names_changed_by(code)):
        return False
    is_implicit = code.co_name[:2] == "__" or code.co_flags & CO_GENERATOR
    only_adds = not names.isdisjoint(data_flow.names_advanced_by(code))
    return is_of_script or not (is_implicit or only_adds or data_flow.returns_a_value(code))


def _words_inside(value: object, data: list[object]) -> set[str]:
    """Those by which code that is handed the value, or a part of it, may refer to its contents."""
    objects = reach.objects_in(data, (), Data()).values()
    tables = (it if issubclass(type(it), dict) else namespace_of(it) for it in objects)
    words = {key for it in tables if len(it) <= _MOST_KEYS for key in [*it] if type(key) is str}
    return words.union(value.__code__.co_freevars if type(value) is FunctionType else ())
