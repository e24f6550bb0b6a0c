"""Which names a function reads, tests, changes and returns, as far as its `bytecode.steps_of` show.

A *name* is a global, a variable of a closure, an attribute or a constant key. Like all that is read from
bytecode, this is a guess, which may only cause an error or a delay.
"""

import functools
import itertools
from collections.abc import Iterable, Iterator
from types import CodeType
from typing import NamedTuple

from tenure._interpreter.bytecode import Step, parameters_of, steps_of, target_of

_MUTATORS = {"add", "append", "appendleft", "clear", "discard", "extend", "insert", "pop", "remove", "update"}
_MOVING_METHODS = {"append", "next", "pop", "popleft"}
_OF_A_MISS = frozenset({"AttributeError", "IndexError", "KeyError", "LookupError", "NameError"})
_LOADS = "attribute", "cell", "constant", "global", "import", "local"
_STORES = "store attribute", "store cell", "store global", "store item"


class Inputs(NamedTuple):
    names: frozenset[str]
    parameters: frozenset[str]

    @property
    def words(self) -> frozenset[str]:
        return self.names | self.parameters


def _is_load(step: Step) -> bool:
    return step.action in _LOADS and type(step.argument) is str


def _inputs_of(code: CodeType, steps: Iterable[Step]) -> Inputs:
    """A local variable stands for all that is read on the lines that assign it."""
    every, waiting, names, variables = steps_of(code), [*filter(_is_load, steps)], set[str](), set[str]()
    while waiting:
        if (step := waiting.pop()).action != "local":
            names.add(step.argument)
        elif step.argument not in variables:
            variables.add(step.argument)
            for value, store in itertools.pairwise(every):
                if store[:2] == ("store local", step.argument):
                    waiting += (
                        it for it in every if store.start[0] <= it.start[0] <= value.end[0] and _is_load(it)
                    )
    # A comprehension or a lambda finds the parameters of the function around it in its closure.
    is_inner = code.co_name.startswith("<") and "<locals>" in code.co_qualname
    outer = names.intersection(code.co_freevars if is_inner else ())
    return Inputs(frozenset(names), frozenset(outer | variables.intersection(parameters_of(code))))


@functools.lru_cache(maxsize=1024)
def inputs_of_call(code: CodeType, offset: int) -> Inputs:
    """For the call that a frame at this offset is making. They include the function, and its object."""
    steps = steps_of(code)
    # Python 3.11 may make the call in the instruction that prepares it, which is no step.
    near = [it for it in steps if it.offset <= offset][-1:] + [it for it in steps if it.offset > offset][:1]
    call = next((it for it in near if it.action == "call"), near[0])
    return _inputs_of(code, (it for it in steps if call.contains(it) and it.offset < offset))


@functools.lru_cache(maxsize=4096)
def words_passed_by(code: CodeType) -> list[tuple[object, frozenset[str]]]:
    """For each call, the last name of what it calls, and the words that its arguments come from."""
    steps, found = steps_of(code), []
    for call in (it for it in steps if it.action == "call"):
        if target := target_of(call, steps):
            arguments = (it for it in steps if call.contains(it) and it.start != call.start)
            found.append((target[-1].argument, _inputs_of(code, arguments).words))
    return found


@functools.lru_cache(maxsize=1024)
def names_read_before(code: CodeType, offset: int) -> frozenset[str]:
    steps = (it for it in steps_of(code) if it.offset < offset and it.action != "local")
    return frozenset(it.argument for it in steps if _is_load(it))


@functools.lru_cache(maxsize=1024)
def names_returned_by(code: CodeType) -> frozenset[str]:
    steps = steps_of(code)
    lines = {it.start[0] for it in steps if it.action in ("return", "yield")}
    return _inputs_of(code, (it for it in steps if it.start[0] in lines)).names


@functools.lru_cache(maxsize=4096)
def words_tested_by(code: CodeType) -> frozenset[str]:
    """Those that decide a branch or a loop. If it catches a failed look-up, that is all that it reads."""
    if not _OF_A_MISS.isdisjoint(code.co_names):
        return words_read_by(code)
    tested, statement = list[Step](), list[Step]()
    for step in steps_of(code):
        statement.append(step)
        if step.action == "branch" and step.argument[0] != "always":
            tested += (
                it for it in statement if it.start[0] >= min(step.start[0], statement[-2:][0].start[0])
            )
        if step.action in ("branch", "drop", "return", *_STORES):
            statement = []
    return _inputs_of(code, tested).words


@functools.lru_cache(maxsize=1024)
def may_skip(code: CodeType, offset: int) -> bool:
    """Whether a call may end without the step at this offset, by a branch or a caught exception."""
    steps = steps_of(code)
    target = max((at for at, it in enumerate(steps) if it.offset <= offset), default=0)
    if any(it.action == "CHECK_EXC_MATCH" for it in steps):
        return True
    waiting, seen = [0], {target}
    while waiting:
        if (at := waiting.pop()) not in seen:
            seen.add(at)
            action, argument = steps[at][:2]
            if action in ("raise", "return", "yield"):
                return True
            waiting += [argument[1]] if action == "branch" else []
            waiting += [] if action == "branch" and argument[0] == "always" else [at + 1]
    return False


def _writes_in(steps: list[Step]) -> Iterator[Step]:
    """The assignments to names and items, and the statements that call a method such as `append`."""
    for step, following in itertools.pairwise(steps):
        is_statement = (step.action, following.action) == ("call", "drop")
        if step.action in _STORES or (is_statement and _method_of(step, steps) in _MUTATORS):
            yield step


def _method_of(call: Step, steps: list[Step]) -> object:
    return next((it.argument for it in reversed(target_of(call, steps)) if it.action == "attribute"), None)


@functools.lru_cache(maxsize=4096)
def words_read_by(code: CodeType) -> frozenset[str]:
    """It leaves out a name that it only adds to, as in `CALLS += 1` or `LOG.append(row)`."""
    steps = steps_of(code)
    written = {it.start for it in _writes_in(steps)}
    loads = (it for it in steps if _is_load(it) and it.start not in written)
    return frozenset(
        it.argument for it in loads if it.action != "local" or it.argument in parameters_of(code)
    )


@functools.lru_cache(maxsize=4096)
def words_written_by(code: CodeType) -> frozenset[str]:
    steps = steps_of(code)
    writes = [*_writes_in(steps)]
    assigned = {it.argument for it in writes if type(it.argument) is str}
    return _inputs_of(code, (it for each in writes for it in target_of(each, steps))).words | assigned


@functools.lru_cache(maxsize=4096)
def called_for_effect_by(code: CodeType) -> Inputs:
    """The globals, imports and parameters that its statements call, or call a method of, and do no more."""
    steps = steps_of(code)
    calls = (it for it, then in itertools.pairwise(steps) if (it.action, then.action) == ("call", "drop"))
    return _roots_of(code, [it for it in calls if _method_of(it, steps) not in _MUTATORS])


@functools.lru_cache(maxsize=4096)
def patched_by(code: CodeType) -> frozenset[str]:
    """The globals and imports whose attributes it assigns, as in `numpy.mean = ...`."""
    steps = steps_of(code)
    calls = {it.start for it in steps if it.action == "call"}
    return _roots_of(
        code, [it for it in steps if it.action == "store attribute" and it.start not in calls]
    ).names


def _roots_of(code: CodeType, uses: list[Step]) -> Inputs:
    steps = steps_of(code)
    pairs = itertools.pairwise(steps)
    imported = {then.argument for it, then in pairs if (it.action, then.action) == ("import", "store local")}
    roots = [it for each in uses for it in target_of(each, steps)[:1]]
    names = (it.argument for it in roots if it.action == "global" or it.argument in imported)
    return Inputs(frozenset(names), frozenset(it.argument for it in roots).intersection(parameters_of(code)))


def calls_a_parameter(code: CodeType) -> bool:
    """Itself, or a method of it for that one's effect. A method's own object does not count."""
    steps, parameters = steps_of(code), {*parameters_of(code)} - {"cls", "self"}
    targets = (target_of(it, steps) for it in steps if it.action == "call")
    called = {it[0].argument for it in targets if len(it) == 1 and it[0].action == "local"}
    return not parameters.isdisjoint(called | called_for_effect_by(code).parameters)


def _lines_of(code: CodeType) -> Iterator[tuple[set[str], set[str], bool]]:
    """For each line, the names that it reads, those that it assigns, and whether it moves a value on."""
    lines: dict[int, list[Step]] = {}
    for step in steps_of(code):
        lines.setdefault(step.start[0], []).append(step)
    for steps in lines.values():
        reads = {it.argument for it in steps if _is_load(it) and it.action != "local"}
        writes = {it.argument for it in steps if it.action in _STORES and type(it.argument) is str}
        is_in_place = any(it.action == "in place" for it in steps)
        yield reads, writes, is_in_place or not reads.isdisjoint(writes | _MOVING_METHODS)


@functools.lru_cache(maxsize=1024)
def names_advanced_by(code: CodeType) -> frozenset[str]:
    """Those on a line such as `count += 1`, `count = count + 1` or `seeds.pop()`."""
    return frozenset[str]().union(*(reads for reads, _, is_moving in _lines_of(code) if is_moving))


def names_reset_by(code: CodeType) -> frozenset[str]:
    """Those that it assigns without regard to their last values."""
    return frozenset[str]().union(*(writes for _, writes, is_moving in _lines_of(code) if not is_moving))


@functools.lru_cache(maxsize=1 << 16)
def words_in(code: CodeType) -> frozenset[str]:
    """All the names that it mentions, and its parameters. It is far quicker than the other functions here."""
    strings = (it for it in code.co_consts if type(it) is str)
    return frozenset((*code.co_names, *code.co_freevars, *parameters_of(code), *strings))


def name_in_calls(code: CodeType) -> str:
    """That by which other code calls it. A constructor is called by the name of its class."""
    *owners, name = code.co_qualname.split(".")
    return owners[-1] if owners and name in ("__init__", "__new__", "__post_init__") else name
