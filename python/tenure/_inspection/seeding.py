"""Reads in a module's source whether one of its variables makes a random sequence go on from call to call.

A task's change to such a variable ends with the task, so the next task would start the sequence again. What
this finds is a guess, which may only cause an error. A variable that any function sets back is passed over,
since the program may mean to start again.
"""

import ast
import contextlib
import functools
import re
import warnings
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

_TAKES_A_SEED = re.compile(r"(manual_)?seed|default_rng|Random(State)?|SeedSequence|PCG64\w*|MT19937|Philox")
_REFILLS = "append", "clear", "extend", "update"
_CONSTRUCTORS = {"__init__", "__post_init__"}
_ANY_ITEM = "[?]"
_Definition = ast.FunctionDef | ast.AsyncFunctionDef


class _Function(NamedTuple):
    node: _Definition
    owner: str
    """The name of its class, if it has one."""


class Guard(NamedTuple):
    """Code that runs only once in a process, since it changes what decides whether it runs."""

    statements: list[ast.stmt]
    """A call of one of the module's functions is followed by that function's own."""
    callees: list[_Definition]
    """Those functions, after the one that has the guard."""


def mentions(file: str, pattern: str) -> bool:
    """It is far quicker than parsing."""
    with contextlib.suppress(OSError):
        return re.search(pattern.encode(), Path(file).read_bytes()) is not None
    return False


@functools.lru_cache(maxsize=64)
def _parse(file: str) -> ast.AST:
    with contextlib.suppress(OSError, SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        return ast.parse(Path(file).read_bytes())
    return ast.Pass()


def _functions_in(scope: ast.AST, owner: str = "") -> Iterator[_Function]:
    for node in ast.iter_child_nodes(scope):
        if isinstance(node, _Definition):
            yield _Function(node, owner)
        elif not isinstance(node, ast.expr):
            yield from _functions_in(node, node.name if type(node) is ast.ClassDef else owner)


def is_borrowed(name: str, files: Iterable[str]) -> bool:
    """Whether one of these modules imports the name, or looks it up in anything but `self`."""
    return any(
        (type(it) is ast.Attribute and it.attr == name and dotted(it.value) != "self")
        or (type(it) is ast.alias and it.name == name)
        for tree in _trees_with(name, files)
        for it in ast.walk(tree)
    )


def _trees_with(name: str, files: Iterable[str]) -> Iterator[ast.AST]:
    return (_parse(it) for it in files if mentions(it, re.escape(name)))


@functools.lru_cache(maxsize=64)
def names_for_constructors(attribute: str, files: tuple[str, ...]) -> set[str] | None:
    """It and the methods that use it, unless these modules use any of them on a finished object."""
    names, pending = set[str](), [attribute]
    while pending:
        names.add(name := pending.pop())
        trees = [*_trees_with(name, files)]
        methods = (it.node for tree in trees for it in _functions_in(tree) if it.owner and it.node.args.args)
        own = {use: method.name for method in methods for use in _attributes_of_self(method)}
        nodes = (it for tree in trees for it in ast.walk(tree))
        uses = [
            it for it in nodes if name in (getattr(it, "attr", None), type(it) is ast.Constant and it.value)
        ]
        if not uses or not all(it in own for it in uses):
            return None
        pending += {own[it] for it in uses} - names - _CONSTRUCTORS
    return names


def _attributes_of_self(method: _Definition) -> Iterator[ast.AST]:
    """None if it makes a function or a generator, which may run later."""
    nodes = [it for statement in method.body for it in ast.walk(statement)]
    if not any(isinstance(it, _Definition | ast.Lambda | ast.GeneratorExp | ast.Yield) for it in nodes):
        yield from (
            it for it in nodes if type(it) is ast.Attribute and dotted(it.value) == method.args.args[0].arg
        )


class Variable:
    def __init__(self, file: str, path: str, kind: str | None) -> None:
        """`path` is a global's name, or a class's and its attribute's. `kind` names the value's class."""
        self._functions, self._path, self._kind = [*_functions_in(_parse(file))], path, kind

    def _part(self, node: ast.AST, owner: str) -> str | None:
        """Such as `.count` or `['rng']` for a part of the variable, and empty for the whole."""
        text, (holder, _, attribute) = dotted(node), self._path.rpartition(".")
        names = [self._path, *(["self"] if owner == self._kind else [])]
        names += [f"cls.{attribute}", f"self.{attribute}"] if holder and owner == holder else []
        rests = (text[len(it) :] for it in names if text.startswith(it))
        return next((it for it in rests if it[:1] in ".["), None)

    @functools.cached_property
    def _assignments(self) -> list[tuple[str, ast.AST]]:
        return [*self._find_assignments()]

    def _find_assignments(self) -> Iterator[tuple[str, ast.AST]]:
        """Each part that a function replaces, with the target. A constructor makes another object."""
        for function, owner in self._functions:
            for node in ast.walk(function) if function.name != "__init__" else ():
                target: ast.AST | None = None
                match node:
                    case ast.Call(func=ast.Attribute(value=value, attr=method)) if method in _REFILLS:
                        target = value
                    case ast.Name() | ast.Attribute() | ast.Subscript() if type(node.ctx) is not ast.Load:
                        target = node
                if target is not None and (part := self._part(target, owner)) is not None:
                    yield part, target

    def _is_only_set_in(self, nodes: Iterable[ast.AST]) -> bool:
        inner, assignments = {it for node in nodes for it in ast.walk(node)}, self._assignments
        parts = {part for part, target in assignments if target in inner}
        others = (part for part, target in assignments if target not in inner)
        return not any(it.startswith(other) for other in others for it in parts)

    def guards(self) -> Iterator[Guard]:
        by_name = {it.node.name: it.node for it in self._functions}
        targets = {target for part, target in self._assignments if _ANY_ITEM not in part}
        for function, owner in self._functions:
            for test, branch in _branches(function):
                if any(self._part(it, owner) is not None for it in ast.walk(test)):
                    statements, callees = list[ast.stmt](), [function]
                    for statement in branch:
                        callee = by_name.get(_name_of(_call_in(statement)))
                        statements += [statement] if callee is None else callee.body
                        callees += [] if callee is None else [callee]
                    is_set = any(it in targets for each in statements for it in ast.walk(each))
                    if (
                        is_set
                        and self._is_only_set_in(statements)
                        and self._only_calls(function, callees[1:])
                    ):
                        yield Guard(statements, callees)

    def _only_calls(self, caller: _Definition, callees: list[_Definition]) -> bool:
        """Any other caller may call one of them for each task."""
        others = (
            it for function, _ in self._functions if function is not caller for it in ast.walk(function)
        )
        return {it.name for it in callees}.isdisjoint(dotted(it).rpartition(".")[2] for it in others)

    def as_cache(self) -> Iterator[Guard]:
        """The whole body of a cached function runs once, if that has no parameters."""
        for function, owner in self._functions:
            if function.name == self._path and not owner and not ast.unparse(function.args):
                yield Guard(function.body, [function])

    def is_ever_assigned(self) -> bool:
        return bool(self._assignments)

    def counts_out_seeds(self) -> bool:
        steps = [(it, part) for each in self._functions for it, part in self._steps(each)]
        parts, nodes = {part for _, part in steps}, {it for step, _ in steps for it in ast.walk(step)}
        others = (part for part, target in self._assignments if target not in nodes)
        if not steps or any(it.startswith(other) for other in others for it in parts):
            return False
        givers = set[str]()
        for _ in range(2):  # A function may come before the one that it calls.
            for function, owner in self._functions:
                counted = set[str]()
                for node in ast.walk(function):
                    is_count = functools.partial(self._is_count, owner, parts, counted | givers)
                    match node:
                        case ast.Assign(targets=[ast.Name(id=name)], value=value) if is_count(value):
                            counted.add(name)
                        case ast.Return(value=ast.expr() as value) if is_count(value):
                            givers.add(function.name)
                        case ast.Call() if any(map(is_count, _seeds_of(node))):
                            return True
        return any("seed" in it.lower() for it in givers)

    def _steps(self, function: _Function) -> Iterator[tuple[ast.AST, str]]:
        """The places at which a part moves on from its last value."""
        for node in ast.walk(function.node):
            match node:
                case ast.AugAssign(target=target) | ast.Call(func=ast.Name(id="next"), args=[target, *_]):
                    pass
                case ast.Call(
                    func=ast.Attribute(value=target, attr="pop" | "popleft"), args=[] | [ast.Constant(0)]
                ):
                    pass
                case ast.Assign(targets=[target], value=ast.BinOp(left=old)) if dotted(target) == dotted(old):
                    pass
                case _:
                    continue
            if (part := self._part(target, function.owner)) is not None and _ANY_ITEM not in part:
                yield node, part

    def _is_count(self, owner: str, parts: set[str], names: set[str], value: ast.expr) -> bool:
        """Not if another call, such as `os.getpid()`, has a share in it."""
        nodes = [*ast.walk(value)]
        calls = {_name_of(it) for it in nodes if type(it) is ast.Call}
        return calls <= {*names, "int", "next", "pop", "popleft"} and any(
            self._part(it, owner) in parts or dotted(it).rpartition(".")[2] in names for it in nodes
        )


def last_seeds(guard: Guard) -> Iterator[ast.expr]:
    """The seeds after which it calls nothing, so that they are for draws outside it."""
    defaults = {
        name.arg: value
        for it in guard.callees
        for name, value in zip(it.args.args[::-1], it.args.defaults[::-1], strict=False)
    }
    for statement in reversed(guard.statements):
        if (call := _call_in(statement)) and _name_of(call).endswith("seed"):
            yield from (defaults.get(dotted(it), it) for it in _seeds_of(call))
        elif any(type(it) is ast.Call for it in ast.walk(statement)):
            return


def _branches(function: _Definition) -> Iterator[tuple[ast.expr, list[ast.stmt]]]:
    for node in ast.walk(function):
        match node:
            case ast.If():
                yield from ((node.test, it) for it in (node.body, node.orelse))
            case ast.Assign(value=ast.BoolOp(op=ast.Or(), values=[first, *_]) | ast.IfExp(test=first)):
                yield first, [node]
    for at, node in enumerate(function.body):
        if type(node) is ast.If and type(node.body[-1]) is ast.Return:
            yield node.test, function.body[at + 1 :]


def _seeds_of(call: ast.Call) -> list[ast.expr]:
    first = call.args[:1] if _TAKES_A_SEED.fullmatch(_name_of(call)) else []
    return first + [it.value for it in call.keywords if it.arg in ("random_state", "seed")]


def _call_in(statement: ast.stmt) -> ast.Call | None:
    return statement.value if type(statement) is ast.Expr and type(statement.value) is ast.Call else None


def _name_of(call: ast.Call | None) -> str:
    return "" if call is None else str(getattr(call.func, "attr", None) or getattr(call.func, "id", ""))


def dotted(node: ast.AST) -> str:
    """Empty unless it is a name, or an attribute or an item of one."""
    match node:
        case ast.Name():
            return node.id
        case ast.Attribute() if holder := dotted(node.value):
            return f"{holder}.{node.attr}"
        case ast.Subscript() if holder := dotted(node.value):
            return holder + (f"[{node.slice.value!r}]" if type(node.slice) is ast.Constant else _ANY_ITEM)
    return ""
