"""Tells whether a module's functions are those of its file, whichever tool has reloaded or patched them."""

import bisect
import dis
import gc
import warnings
from importlib.machinery import ModuleSpec
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tenure._interpreter import bytecode

_WITHOUT_MEANING = "EXTENDED_ARG", "NOP", "NOT_TAKEN", "PUSH_NULL"


def is_loaded(spec: ModuleSpec, module: ModuleType) -> bool:
    """Its variables are left out, since each worker compares those. So is a function that the file lacks.

    `%autoreload` compiles a function apart from its file, and leaves the others with their old lines. Each
    gets the file's equal code, so that it has the same digest as in a worker.
    """
    try:
        with open(spec.origin or "", "rb") as file, warnings.catch_warnings(action="ignore"):
            compiled = compile(file.read(), spec.origin or "", "exec", dont_inherit=True)
    except (OSError, SyntaxError, ValueError):
        return False
    in_file: dict[str, list[CodeType]] = {}
    for code in bytecode.with_inner(compiled):
        in_file.setdefault(code.co_name, []).append(code)
    matches = list[tuple[FunctionType, CodeType]]()
    for function in _functions_in(module):
        code, meaning = function.__code__, _meaning_of(function.__code__)
        alike = in_file.get(code.co_name, [])
        named = [it for it in alike if it.co_qualname in (function.__qualname__, code.co_qualname)]
        if equal := [it for it in named if _meaning_of(it) == meaning]:
            matches.append(
                (function, min(equal, key=lambda it: abs(it.co_firstlineno - code.co_firstlineno)))
            )
        elif named:
            return False
    for function, code in matches:
        if function.__code__ != code or function.__code__.co_filename != code.co_filename:
            function.__code__ = code
    return True


def _functions_in(module: ModuleType) -> list[FunctionType]:
    """Those with its globals that its variables lead to."""
    namespace = vars(module)
    # In IPython the built-in names lead to the whole notebook, which may keep an older version's functions.
    seen, waiting = {id(namespace), id(namespace.get("__builtins__"))}, list[Any](namespace.values())
    for value in waiting:
        kind = type(value)
        is_anothers = issubclass(kind, type) and getattr(value, "__module__", "") != module.__name__
        if id(value) in seen or is_anothers or issubclass(kind, ModuleType | ModuleSpec):
            continue
        seen.add(id(value))
        if kind is FunctionType:
            waiting += value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)
        elif str(getattr(kind, "__module__", "")).partition(".")[0] not in ("logging", "tenure"):
            waiting += filter(gc.is_tracked, gc.get_referents(value))
        else:
            waiting.append(getattr(getattr(value, "__dict__", {}).get("_function"), "function", None))
    return [it for it in waiting if type(it) is FunctionType and it.__globals__ is namespace]


def _meaning_of(code: CodeType) -> object:
    """It leaves out lines, and the choice of instructions, which depends on the text around a function."""
    steps = [it for it in dis.get_instructions(code) if it.opname not in _WITHOUT_MEANING]
    offsets = [it.offset for it in steps]

    def argument_of(step: dis.Instruction) -> object:
        if step.opcode in dis.hasjrel:
            return bisect.bisect_left(offsets, step.argval)
        value = code.co_consts[step.arg or 0] if step.opcode in dis.hasconst else step.argval
        return _meaning_of(value) if type(value) is CodeType else repr(value)  # That tells 1 from 1.0.

    operations = [(it.opname.replace("LOAD_METHOD", "LOAD_ATTR"), argument_of(it)) for it in steps]
    entries = vars(dis.Bytecode(code))["exception_entries"]
    handlers = [[bisect.bisect_left(offsets, at) for at in (it.start, it.end, it.target)] for it in entries]
    return bytecode.parameters_of(code), code.co_freevars, operations, handlers
