"""The globals that a script's function names only in a string, for a library to look up in its frame.

They are `LIMIT` in `frame.query("loss > @LIMIT")`, `eval("2 * LIMIT")` and `globals()["LIMIT"]`, and `np`
in a formula such as `"y ~ np.log(x)"`. One that cannot be pickled is left out, as it may be named by chance.
"""

import inspect
import re
from collections.abc import Iterator
from contextvars import ContextVar
from types import CodeType, FunctionType
from weakref import WeakKeyDictionary

from cloudpickle import cloudpickle

from tenure._interpreter import bytecode

_VARIABLE = re.compile(r"""(?<![\w@'"])@([^\W\d]\w*)""")
_SQL = re.compile(r"(?i)\b(select|where|values|declare|exec|set)\s+[\w@*(]")
_FORMULA = re.compile(r" ~ |\w~\w")
_CALL = re.compile(r"(?<![\w.])([^\W\d]\w*)[\w.]*\(")
_WORD = re.compile(r"(?<![\w.])[^\W\d]\w*")
_LOOKUPS = {"eval", "exec", "globals"}

_mentioned = WeakKeyDictionary[CodeType, dict[str, None]]()
"""What the code of each function with such a string mentions otherwise."""
_is_trying = ContextVar("is_trying", default=False)


def note(function: FunctionType) -> None:
    """Adds them to cloudpickle's list of the code's globals, by which they are both sent and watched."""
    if function.__globals__.get("__name__") == "__main__" and not _is_trying.get():
        code = function.__code__
        if names := dict.fromkeys(_names_in(code, function)):
            mentioned = _mentioned.setdefault(code, cloudpickle._extract_code_globals(code))
            sent = (it for it in names if it not in mentioned and _can_travel(function.__globals__.get(it)))
            cloudpickle._extract_code_globals_cache[code] = mentioned | dict.fromkeys(sent)


def _can_travel(value: object) -> bool:
    from tenure._values.pickling import failure_to_pickle  # That module needs this one.

    token = _is_trying.set(True)
    try:
        return failure_to_pickle(value) is None
    finally:
        _is_trying.reset(token)


def _looked_up(code: CodeType, function: FunctionType) -> Iterator[str]:
    """A string that ends in `_` may be the start of a name, as in `globals()[f"price_{kind}"]`."""
    namespace, own = function.__globals__, {*code.co_varnames, *code.co_cellvars, *code.co_freevars}
    # The function's other strings, such as the keys of its result, would name globals by chance.
    for lookup, text in bytecode.strings_after(_LOOKUPS, code):
        words = (it for it in _WORD.findall(text) if it not in own or lookup == "globals")
        yield from (it for it in words if it in namespace and it[:2] != "__")
        if text.isidentifier() and text[0] != "_" and text[-1] == "_":
            yield from (it for it in namespace.copy() if it.startswith(text))


def _can_be_called(value: object) -> bool:
    """A module's functions can."""
    return inspect.isroutine(value) or inspect.isclass(value) or inspect.ismodule(value)


def _names_in(code: CodeType, function: FunctionType) -> Iterator[str]:
    if not code.co_flags & inspect.CO_OPTIMIZED or "__classdict__" in code.co_freevars:
        # Cloudpickle overlooks the globals in a local class's body and annotations.
        read = bytecode.globals_read_by_class(code)
        yield from (it for it in read if it in function.__globals__ and it[:2] != "__")
    if not _LOOKUPS.isdisjoint(code.co_names) and _LOOKUPS & cloudpickle._extract_code_globals(code).keys():
        yield from _looked_up(code, function)
    has_query = "query" in code.co_names or "eval" in code.co_names
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from _names_in(constant, function)
        elif type(constant) is str and (has_query or "~" in constant) and constant != function.__doc__:
            names = _VARIABLE.findall(constant) if has_query and not _SQL.search(constant) else []
            called = _CALL.findall(constant) if _FORMULA.search(constant) else []
            names += (it for it in called if _can_be_called(function.__globals__.get(it)))
            own = *code.co_varnames, *code.co_cellvars, *code.co_freevars
            yield from (it for it in names if it not in own)
