"""The attributes in which a function that is sent by value keeps what belongs to one process.

If the driver calls such a function after sending it, that is no cause to send it again. A worker would get
the driver's process id, or a flag that says that a library is set up.
"""

import ast
import linecache
from collections.abc import Sized
from operator import is_
from types import FunctionType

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


def _are_of_one_process(function: FunctionType, attributes: dict[str, object]) -> bool:
    code = function.__code__
    tree = _sources.parse("".join(linecache.getlines(code.co_filename)))
    node = _once.functions_in(tree).get((code.co_firstlineno, code.co_name))
    # An argument may be a setting, and so may what any other code assigns.
    if node is None or node.args.args or node.args.kwonlyargs or node.args.vararg or node.args.kwarg:
        return False
    if not all(0 < _stores_in(node, name) == _stores_in(tree, name) for name in attributes):
        return False
    values = list(attributes.values())
    if all(type(it) in (bool, int) for it in values) and _once.only_sets_up(node, tree):
        return True
    if all(type(it) is bool for it in values):
        return False  # It may have begun a file.
    are_locks = all(type(it).__module__ == "_thread" for it in values)
    return are_locks or _loaders._is_for_one_process(function, values)


def _stores_in(tree: ast.AST, name: str) -> int:
    return sum(
        type(it) is ast.Attribute and it.attr == name and type(it.ctx) is ast.Store for it in ast.walk(tree)
    )
