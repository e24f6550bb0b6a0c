"""The only reader of bytecode. What it finds is a guess, which may cause an error or a repeated load.

It relies only on instructions that every supported Python has.
"""

import bisect
import collections
import dis
import functools
import inspect
import itertools
from collections.abc import Container, Iterator
from types import CodeType
from typing import Any, NamedTuple

_MUTATORS = ("add", "append", "appendleft", "clear", "extend", "pop", "setdefault", "update")
_WRITES_TO_A_PART = ("DELETE_ATTR", "DELETE_SUBSCR", "STORE_ATTR", "STORE_SLICE", "STORE_SUBSCR")
_DELETE_ATTR = dis.opmap["DELETE_ATTR"]


def with_inner(code: CodeType) -> Iterator[CodeType]:
    """The code, and that of every function, class and generator expression inside it."""
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from with_inner(constant)


@functools.lru_cache(maxsize=4096)
def names_in(code: CodeType) -> frozenset[str]:
    """The globals, attributes and modules that it mentions."""
    return frozenset(name for it in with_inner(code) for name in it.co_names)


@functools.lru_cache(maxsize=4096)
def strings_in(code: CodeType) -> frozenset[str]:
    return frozenset(text for it in with_inner(code) for text in it.co_consts if type(text) is str)


@functools.lru_cache(maxsize=4096)
def globals_assigned_by(code: CodeType) -> frozenset[str]:
    steps = (step for it in with_inner(code) for step in dis.get_instructions(it))
    return frozenset(it.argval for it in steps if it.opname in ("DELETE_GLOBAL", "STORE_GLOBAL"))


@functools.lru_cache(maxsize=4096)
def globals_changed_by(code: CodeType) -> frozenset[str]:
    """By an assignment to one, to its attribute or to its item, or by a method such as `append`."""
    steps = [step for it in with_inner(code) for step in dis.get_instructions(it)]
    # All the instructions of `a.b[...].c()` begin at the same place in the source.
    writes = {_start_of(it) for it in steps if it.opname in _WRITES_TO_A_PART or it.argval in _MUTATORS}
    holders = (it.argval for it in steps if it.opname == "LOAD_GLOBAL" and _start_of(it) in writes)
    return globals_assigned_by(code).union(holders)


@functools.lru_cache(maxsize=4096)
def globals_handed_on_by(code: CodeType) -> frozenset[str]:
    """Those that it reads, unless it only calls one or reads its attribute."""
    found = set[str]()
    for inner in with_inner(code):
        for step, following in itertools.pairwise(dis.get_instructions(inner)):
            is_read = step.opname == "LOAD_GLOBAL" and not (step.arg or 0) & 1  # That bit prepares a call.
            if is_read and following.opname not in ("LOAD_ATTR", "LOAD_METHOD", "PUSH_NULL"):
                found.add(step.argval)
    return frozenset(found)


@functools.lru_cache(maxsize=4096)
def assigns_attribute(code: CodeType, name: str) -> bool:
    steps = dis.get_instructions(code) if name in code.co_names else ()
    return any(it.opname == "STORE_ATTR" and it.argval == name for it in steps)


@functools.lru_cache(maxsize=4096)
def attributes_dropped_by(code: CodeType) -> frozenset[str] | None:
    """Those that it may remove from an object, apart from its inner code. `None` stands for any."""
    if (
        not {"__dict__", "vars", "delattr"}.intersection(code.co_names)
        and _DELETE_ATTR not in code.co_code[::2]
    ):
        return frozenset()
    steps = [*dis.get_instructions(code)]
    deleted = frozenset(it.argval for it in steps if it.opname == "DELETE_ATTR")
    removes = any(it.opname == "DELETE_SUBSCR" or it.argval in ("pop", "clear") for it in steps)
    if "delattr" not in code.co_names and not (removes and {"__dict__", "vars"}.intersection(code.co_names)):
        return deleted
    constants = (it for each in code.co_consts for it in (each if type(each) is tuple else [each]))
    return deleted.union(it for it in constants if type(it) is str and it.isidentifier()) or None


@functools.lru_cache(maxsize=4096)
def attributes_handed_on_by(code: CodeType) -> frozenset[str]:
    """Those that it reads, unless it only compares one, indexes it, calls its method, or loops over it."""
    steps = [step for it in with_inner(code) for step in dis.get_instructions(it)]
    found = set[str]()
    for at, step in enumerate(steps):
        if step.opname == "LOAD_ATTR" and steps[at + 1].opname not in ("CONTAINS_OP", "GET_ITER"):
            users = (it.opname for it in steps[at + 1 :] if _start_of(it) == _start_of(step))
            if next(users, None) not in (
                "BINARY_OP",
                "COMPARE_OP",
                "IS_OP",
                "BINARY_SUBSCR",
                "LOAD_ATTR",
                "LOAD_METHOD",
                "STORE_SUBSCR",
            ):
                found.add(step.argval)
    return frozenset(found)


class Step(NamedTuple):
    """An instruction, in words that are the same for every version of Python."""

    action: str
    argument: Any
    """For a `branch`, its condition and the position of the step that it may jump to."""
    offset: int
    start: tuple[int, int]
    end: tuple[int, int]
    """The lines and columns of its expression. All the steps of `a.b[...].c()` have the same start."""
    is_exit: bool = False
    """Whether it is the call that ends a `with` block."""

    def contains(self, other: "Step") -> bool:
        return self.start <= other.start and other.end <= self.end


_ACTIONS = {
    **dict.fromkeys(("CALL", "CALL_FUNCTION_EX", "CALL_KW"), "call"),
    **dict.fromkeys(("LOAD_ATTR", "LOAD_METHOD"), "attribute"),
    **dict.fromkeys(("LOAD_CLOSURE", "LOAD_DEREF"), "cell"),
    **dict.fromkeys(("LOAD_CONST", "LOAD_SMALL_INT"), "constant"),
    **dict.fromkeys(("DELETE_SUBSCR", "STORE_SLICE"), "store attribute"),
    **dict.fromkeys(("DELETE_ATTR", "STORE_ATTR"), "store attribute"),
    **dict.fromkeys(("DELETE_GLOBAL", "STORE_GLOBAL"), "store global"),
    **dict.fromkeys(("IMPORT_FROM", "IMPORT_NAME"), "import"),
    **dict.fromkeys(("RAISE_VARARGS", "RERAISE"), "raise"),
    "BINARY_SUBSCR": "item",
    "BUILD_TUPLE": "tuple",
    "CONTAINS_OP": "in",
    "LOAD_GLOBAL": "global",
    "POP_TOP": "drop",
    "RETURN_VALUE": "return",
    "STORE_DEREF": "store cell",
    "STORE_SUBSCR": "store item",
    "YIELD_VALUE": "yield",
}
_WITHOUT_MEANING = ("EXTENDED_ARG", "NOP", "NOT_TAKEN", "PRECALL", "PUSH_NULL", "RESUME", "TO_BOOL")
_OF_A_TEST = frozenset(code for name, code in dis.opmap.items() if name.startswith("POP_JUMP") and code < 256)
_JUMPS = frozenset(dis.hasjrel)
_OF_A_STORE = frozenset(dis.opmap[f"STORE_{it}"] for it in ("ATTR", "DEREF", "GLOBAL", "SUBSCR"))


def may_test_and_store(code: CodeType) -> bool:
    """It is far quicker than `steps_of`."""
    operations = set(code.co_code[::2])
    return not operations.isdisjoint(_OF_A_TEST) and not operations.isdisjoint(_OF_A_STORE)


def parameters_of(code: CodeType) -> tuple[str, ...]:
    starred = bool(code.co_flags & inspect.CO_VARARGS) + bool(code.co_flags & inspect.CO_VARKEYWORDS)
    return code.co_varnames[: code.co_argcount + code.co_kwonlyargcount + starred]


@functools.lru_cache(maxsize=4096)
def steps_of(code: CodeType) -> list[Step]:
    """A variable that inner functions share counts as `local`, and only an outer function's as `cell`."""
    steps: list[Step] = []
    for it in dis.get_instructions(code):
        if it.opname not in _WITHOUT_MEANING:
            is_exit = [each[:2] for each in steps[-3:]] == [("constant", None)] * 3 and it.opname == "CALL"
            is_entry = it.opname == "CALL" and steps[-1].action == "LOAD_SPECIAL"  # Python 3.14's `with`.
            actions = [("BEFORE_WITH", None)] if is_entry else [*_actions_of(it, code)]
            steps += (
                Step(action, argument, it.offset, _start_of(it), _end_of(it), is_exit)
                for action, argument in actions
            )
    offsets = [it.offset for it in steps]
    return [
        it._replace(argument=(it.argument[0], bisect.bisect_left(offsets, it.argument[1])))
        if it.action == "branch"
        else it
        for it in steps
    ]


def _actions_of(instruction: dis.Instruction, code: CodeType) -> Iterator[tuple[str, Any]]:
    name, argument = instruction.opname, instruction.argval
    if "FAST" in name:  # From Python 3.13, one instruction may name two variables.
        verbs = [it for it in name.split("_") if it in ("DELETE", "LOAD", "STORE")]
        for verb, variable in zip(verbs, argument if len(verbs) > 1 else [argument], strict=True):
            kind = "cell" if variable in code.co_freevars else "local"
            if not name.endswith("CLEAR"):  # A comprehension puts aside any variable that it hides.
                yield kind if verb == "LOAD" else f"store {kind}", variable
    elif instruction.opcode in _JUMPS:  # A loop's condition is empty.
        is_certain = name.startswith("JUMP") and "_IF_" not in name
        yield "branch", ("always" if is_certain else name.partition("_IF_")[2].lower(), argument)
    elif name == "RETURN_CONST":
        yield from (("constant", argument), ("return", None))
    elif name == "BINARY_OP" and instruction.argrepr == "[]":
        yield "item", None
    elif name == "BINARY_OP" and instruction.argrepr.endswith("="):
        yield "in place", None
    elif (action := _ACTIONS.get(name, name)).endswith("cell") and argument not in code.co_freevars:
        yield action.replace("cell", "local"), argument
    else:
        yield action, argument


def _start_of(instruction: dis.Instruction) -> tuple[int, int]:
    place = instruction.positions or dis.Positions()
    return place.lineno or 0, place.col_offset or 0


def _end_of(instruction: dis.Instruction) -> tuple[int, int]:
    place = instruction.positions or dis.Positions()
    return place.end_lineno or 0, place.end_col_offset or 0


def target_of(step: Step, steps: list[Step]) -> list[Step]:
    """The variable and the attributes that a call or an assignment goes through, as `a`, `b` and `c`."""
    loads = "attribute", "cell", "global", "local"
    return [it for it in steps if it.start == step.start and it.action in loads and step.contains(it)]


def strings_after(functions: Container[str], code: CodeType) -> Iterator[tuple[str, str]]:
    """Each of these globals that a string follows, as in `eval("2 * LIMIT")`, with that string."""
    function = None
    for step in dis.get_instructions(code):
        if function and step.opname == "LOAD_CONST" and type(step.argval) is str:
            yield function, step.argval
        if step.opname.startswith("LOAD_") and step.opname not in ("LOAD_ATTR", "LOAD_METHOD"):
            function = step.argval if step.opname == "LOAD_GLOBAL" and step.argval in functions else None


def globals_read_by_class(body: CodeType) -> Iterator[str]:
    own = set[str]()
    for step in dis.get_instructions(body):
        if step.opname == "STORE_NAME":
            own.add(step.argval)
        elif step.opname in ("LOAD_FROM_DICT_OR_GLOBALS", "LOAD_NAME") and step.argval not in own:
            yield step.argval


def imports_in(code: CodeType) -> list[str]:
    if not any(dis.opmap["IMPORT_NAME"] in it.co_code[::2] for it in with_inner(code)):
        return []
    steps = (step for it in with_inner(code) for step in dis.get_instructions(it))
    return [it.argval for it in steps if it.opname == "IMPORT_NAME"]


@functools.lru_cache(maxsize=16)
def names_bound_once_by(module: CodeType) -> frozenset[str]:
    """At its top level and outside any loop, with no function that could bind them again."""
    steps = [*dis.get_instructions(module)]
    loops = [range(it.argval, it.offset) for it in steps if "BACKWARD" in it.opname and it.opcode in _JUMPS]
    stores = [it for it in steps if it.opname == "STORE_NAME"]
    counts = collections.Counter(it.argval for it in stores)
    once = {
        it.argval for it in stores if counts[it.argval] == 1 and not any(it.offset in each for each in loops)
    }
    is_open = not {"exec", "globals"}.isdisjoint(names_in(module))
    return frozenset() if is_open else frozenset(once - globals_assigned_by(module))


@functools.lru_cache(maxsize=4096)
def names_read_at_top_level(module: CodeType) -> frozenset[str]:
    """The variables and attributes that a module's own statements, and the bodies of its classes, read."""
    blocks = (it for it in with_inner(module) if not it.co_flags & inspect.CO_OPTIMIZED)
    steps = (step for it in blocks for step in dis.get_instructions(it))
    return frozenset(it.argval for it in steps if it.opname in ("LOAD_ATTR", "LOAD_NAME"))


def only_advances(code: CodeType, name: str) -> bool:
    """Whether it uses the global or attribute of this name only as in `next(name)` or `name.__next__`."""
    steps = list(dis.get_instructions(code))
    calls_of_next = {_start_of(it) for it in steps if it.opname == "LOAD_GLOBAL" and it.argval == "next"}
    return all(
        following.argval == "__next__"
        or ("CALL" in following.opname and _start_of(following) in calls_of_next)
        for step, following in itertools.pairwise(steps)
        if step.opcode in dis.hasname and step.argval == name
    )


def attributes_of(code: CodeType, name: str) -> set[str]:
    """Those that it looks up or assigns directly in the global or attribute of this name."""
    pairs = itertools.pairwise(dis.get_instructions(code))
    return {
        following.argval
        for step, following in pairs
        if step.argval == name and following.opcode in dis.hasname
    }
