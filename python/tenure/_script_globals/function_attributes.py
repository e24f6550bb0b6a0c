"""The attributes in which a function of the script keeps its lock or its process id.

If the driver calls such a function after sending it, that is no cause to send it again. A worker would get
the driver's process id, and a lock cannot be pickled.
"""

import ast
import linecache
import os
import threading
from collections.abc import Sized
from operator import is_
from types import FunctionType

from tenure._interpreter.bytecode import uses_in
from tenure._values import classes

_LOCKS = type(threading.Lock()), type(threading.RLock())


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
    if vars(function) or classes.running is not None or not uses_in(function.__code__).attributes:
        return vars(function)
    return _NewAttributes(function)


def _are_of_one_process(function: FunctionType, attributes: dict[str, object]) -> bool:
    """An argument, or what other code assigns, may be a setting."""
    if not all(type(it) in _LOCKS or (type(it) is int and it == os.getpid()) for it in attributes.values()):
        return False
    code = function.__code__
    try:
        tree = ast.parse("".join(linecache.getlines(code.co_filename)))
    except SyntaxError:
        return False
    for node in ast.walk(tree):
        if type(node) is ast.FunctionDef and (node.lineno, node.name) == (
            code.co_firstlineno,
            code.co_qualname,
        ):
            is_its_own = all(0 < _stores_in(node, name) == _stores_in(tree, name) for name in attributes)
            return is_its_own and not ast.unparse(node.args)
    return False


def _stores_in(tree: ast.AST, name: str) -> int:
    return sum(
        type(it) is ast.Attribute and it.attr == name and type(it.ctx) is ast.Store for it in ast.walk(tree)
    )
