"""The globals that a script's function names only in a string, for a library to look up in its frame.

They are `LIMIT` in `frame.query("loss > @LIMIT")`, and `np` in a formula such as `"y ~ np.log(x)"`.
"""

import re
from collections.abc import Iterator
from types import CodeType, FunctionType

from cloudpickle import cloudpickle

from tenure._globals import is_code

_VARIABLE = re.compile(r"""(?<![\w@'"])@([^\W\d]\w*)""")
_SQL = re.compile(r"(?i)\b(select|where|values|declare|exec|set)\s+[\w@*(]")
_FORMULA = re.compile(r" ~ |\w~\w")
_CALL = re.compile(r"(?<![\w.])([^\W\d]\w*)[\w.]*\(")


def note(function: FunctionType) -> None:
    """Adds them to cloudpickle's list of the code's globals, by which they are both sent and watched."""
    if function.__globals__.get("__name__") == "__main__":
        code = function.__code__
        if names := dict.fromkeys(_names_in(code, function)):
            cloudpickle._extract_code_globals_cache[code] = cloudpickle._extract_code_globals(code) | names


def _names_in(code: CodeType, function: FunctionType) -> Iterator[str]:
    has_query = "query" in code.co_names or "eval" in code.co_names
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from _names_in(constant, function)
        elif type(constant) is str and (has_query or "~" in constant) and constant != function.__doc__:
            names = _VARIABLE.findall(constant) if has_query and not _SQL.search(constant) else []
            called = _CALL.findall(constant) if _FORMULA.search(constant) else []
            names += (it for it in called if is_code(function.__globals__.get(it)))
            own = *code.co_varnames, *code.co_cellvars, *code.co_freevars
            yield from (it for it in names if it not in own)
