"""The attributes and flags in which a function of the script keeps what belongs to one process.

If the driver calls such a function after sending it, that is no cause to send it again. A worker would get
the driver's process id, or a flag that says that a library is set up.
"""

import ast
import functools
import linecache
from collections.abc import Sized
from operator import is_
from types import CodeType, FunctionType
from typing import Any

from tenure import _classes, _loaders, _once, _sources
from tenure._reach import uses_in


class _NewAttributes:
    """Its length is that of a function's attributes, or 0 while a worker would set them all for itself."""

    def __init__(self, function: FunctionType) -> None:
        self._function = function
        self._own: list[object] = []
        """Their names and values, when that was last so."""

    def __len__(self) -> int:
        attributes = vars(self._function).copy()
        now = [*attributes, *attributes.values()]
        if len(now) != len(self._own) or not all(map(is_, now, self._own)):
            if not _are_of_one_process(self._function, attributes):
                return len(attributes)
            self._own = now
        return 0


def to_watch(function: FunctionType) -> Sized:
    """Its length changes when the function has new attributes to send."""
    if vars(function) or _classes.running is not None or not uses_in(function.__code__).attributes:
        return vars(function)
    return _NewAttributes(function)


def reset_flags(function: FunctionType, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    """In a pickle's `state`, so that the worker runs a function of the script that only sets up a library."""
    names, code = state[1]["__globals__"], function.__code__
    if code.co_argcount or not (flags := uses_in(code).assigned & uses_in(code).read & names.keys()):
        return
    if all(type(names[it]) in (bool, int) for it in flags):
        names.update(_first_values(code, "".join(linecache.getlines(code.co_filename))))


@functools.lru_cache(maxsize=256)
def _first_values(code: CodeType, source: str) -> dict[str, object]:
    """Of its flags, if the script gives each a constant and mentions it nowhere else."""
    node, tree = _definition_of(code, source)
    if node is None or not (flags := _once.flags_of_a_mere_set_up(node, tree)):
        return {}
    outside = [
        it.id for it in {*ast.walk(tree)} - {*ast.walk(node)} if type(it) is ast.Name and it.id in flags
    ]
    values: dict[str, object] = {
        ast.unparse(it.targets[0]): it.value.value
        for it in tree.body
        if type(it) is ast.Assign and type(it.value) is ast.Constant and ast.unparse(it.targets[0]) in flags
    }
    returns = any(type(it) is ast.Return and it.value for it in ast.walk(node))
    return values if sorted(outside) == sorted(values) == sorted(flags) and not returns else {}


def _definition_of(code: CodeType, source: str) -> tuple[ast.FunctionDef | None, ast.Module]:
    """`None` if it has arguments, since one may be a setting."""
    tree = _sources.parse(source)
    node = _once.functions_in(tree).get((code.co_firstlineno, code.co_name))
    return node if node and "<" not in code.co_qualname and not ast.unparse(node.args) else None, tree


def _are_of_one_process(function: FunctionType, attributes: dict[str, object]) -> bool:
    node, tree = _definition_of(function.__code__, "".join(linecache.getlines(function.__code__.co_filename)))
    if node is None or not all(0 < _stores_in(node, name) == _stores_in(tree, name) for name in attributes):
        return False  # What other code assigns may be a setting.
    values = list(attributes.values())
    if all(type(it) in (bool, int) for it in values) and _once.flags_of_a_mere_set_up(node, tree):
        return True
    if all(type(it) is bool for it in values):
        return False  # It may have begun a file.
    are_locks = all(type(it).__module__ == "_thread" for it in values)
    return are_locks or _loaders._is_for_one_process(function, values)


def _stores_in(tree: ast.AST, name: str) -> int:
    return sum(
        type(it) is ast.Attribute and it.attr == name and type(it.ctx) is ast.Store for it in ast.walk(tree)
    )
