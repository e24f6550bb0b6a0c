"""Finds the variables with which a script only reports the calls that it has really made.

Those are the lists, sets and counts that it only adds to and prints, as in `print(len(started))`. No result
can depend on one. Any use that is not recognised makes it an ordinary variable, which is restored.
"""

import ast
import functools
import itertools
import linecache
from collections.abc import Iterator

_ADDING = {"add", "append", "clear", "extend"}
_PRINTING = {"critical", "debug", "error", "info", "pprint", "print", "warning"}
_FORMATTING = {
    "bool",
    "count",
    "dict",
    "dumps",
    "format",
    "join",
    "len",
    "list",
    "repr",
    "set",
    "sorted",
    "str",
}
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
_DECIDING = ast.BoolOp, ast.IfExp, ast.Lambda, ast.DictComp, ast.GeneratorExp, ast.ListComp, ast.SetComp


@functools.cache
def variables_in(path: str) -> set[tuple[str, bool]]:
    """Each says whether it is a global. The variables of functions count as one if they share a name."""
    try:
        nodes = list(ast.walk(ast.parse("".join(linecache.getlines(path)))))
    except (SyntaxError, RecursionError):
        return set()
    if any(map(_may_read_any_variable, nodes)):
        return set()
    parents = {child: it for it in nodes for child in ast.iter_child_nodes(it)}

    def around(node: ast.AST) -> Iterator[ast.AST]:
        while node in parents:
            yield (node := parents[node])

    bound = {it: _bound_in(it) for it in nodes if isinstance(it, _FUNCTIONS)}
    found, read = set(), {(it.arg, False) for it in nodes if isinstance(it, ast.arg)}
    # The module that a variable comes from can read it too.
    read.update((it.asname or it.name, True) for it in nodes if isinstance(it, ast.alias))
    for name in (it for it in nodes if isinstance(it, ast.Name)):
        outer = list(around(name))
        # A function's defaults and decorators are outside it.
        bodies = (it for part, it in itertools.pairwise([name, *outer]) if it in bound and _is_body(part, it))
        found.add(key := (name.id, not any(name.id in bound[it] for it in bodies)))
        statement = next(at for at, it in enumerate(outer) if isinstance(it, ast.stmt))
        read.update([] if _is_harmless(name, outer[: statement + 1]) else [key])
    return found - read


def _bound_in(function: ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda) -> set[str]:
    """Its parameters, and what its own statements assign, unless any function in it has that as a global."""
    names = {it.arg for it in ast.iter_child_nodes(function.args) if isinstance(it, ast.arg)}
    nodes: list[ast.AST] = [*ast.iter_child_nodes(function)]
    for node in nodes:
        if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
            names.add(node.id)
        elif not isinstance(node, (*_FUNCTIONS, ast.ClassDef, ast.comprehension)):
            nodes += ast.iter_child_nodes(node)
    return names.difference(*(it.names for it in ast.walk(function) if isinstance(it, ast.Global)))


def _is_body(part: ast.AST, function: ast.AST) -> bool:
    return isinstance(part, ast.stmt) or part is getattr(function, "body", None)


def _may_read_any_variable(node: ast.AST) -> bool:
    match node:
        case (
            ast.Name("eval" | "exec" | "globals" | "locals")
            | ast.Call(ast.Name("vars"), [])
            | ast.alias("__main__")
            | ast.Attribute(ast.Name("sys"), "modules")
        ):
            return True
    return False


def _is_harmless(name: ast.Name, around: list[ast.AST]) -> bool:
    """`around` has the nodes that contain it, up to its statement."""
    match around:
        case [ast.AugAssign(target, ast.Add(), ast.Constant(1) | ast.List())]:
            return target is name
        case [ast.Assign([target], value) | ast.AnnAssign(target, _, value)]:
            return target is name and _is_new(value)
        case [ast.Tuple(), ast.Assign([ast.Tuple(targets)], ast.Tuple(values))] if len(targets) == len(
            values
        ):
            return any(it is name and _is_new(value) for it, value in zip(targets, values, strict=True))
        case [ast.Attribute(_, method) as callee, ast.Call(called), ast.Expr()] if callee is called:
            return method in _ADDING
        case [*inner, ast.Call() as call, ast.Expr()] if _name_of(call) in _PRINTING:
            return not _has_a_file(call) and all(map(_only_formats, inner))
        case [*inner, ast.Assert()]:
            return all(map(_only_formats, inner))
    return False


def _has_a_file(call: ast.Call) -> bool:
    files = [it.value for it in call.keywords if it.arg in ("file", "stream", None)]
    files += call.args[1:2] if _name_of(call) == "pprint" else []
    return any(ast.unparse(it).removeprefix("sys.") not in ("stderr", "stdout") for it in files)


def _is_new(value: ast.AST | None) -> bool:
    """Nothing else has the object, so nothing else can read it."""
    is_made = isinstance(value, ast.Call) and ast.unparse(value) in ("list()", "set()")
    return is_made or isinstance(value, ast.Constant | ast.List | ast.Set)


def _only_formats(node: ast.AST) -> bool:
    parts = ast.walk(node) if isinstance(node, _DECIDING) else [node]
    return not any(
        isinstance(it, ast.NamedExpr | ast.Yield | ast.YieldFrom)
        or (isinstance(it, ast.Call) and _name_of(it) not in _FORMATTING)
        for it in parts
    )


def _name_of(call: ast.Call) -> str | None:
    return getattr(call.func, "attr", None) or getattr(call.func, "id", None)
