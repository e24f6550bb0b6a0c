"""Whether tasks use up the numbers that an import has drawn, judged by the sources of the whole job.

With the same numbers, workers repeat each other if a task's choice among them depends on the tasks that its
worker ran before. That takes something which outlasts a call: a position, an iterator or a generator.
"""

import ast
import contextlib
import functools
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

from tenure import _sources

NEW_GENERATORS = {"Generator", "Random", "RandomState", "SeedSequence", "default_rng"}
_TAKING = {"__next__", "get_nowait", "pop", "popitem", "popleft"}
_ADDING = {"add", "append", "appendleft", "extend", "setdefault", "update"}
_WRITING = {"makedirs", "mkdir", "save", "to_csv", "to_parquet", "write_bytes", "write_text"}
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda

Name = str | tuple[object, ...]
"""A global, an attribute or a key goes by its bare name. A local variable or a parameter has its function."""


class _Scope(NamedTuple):
    function: str = ""
    owner: str = ""
    """The class of a method, or the function around a nested one."""
    locals: dict[str, Name] = {}  # noqa: RUF012
    is_cached: bool = False
    is_lazy: bool = False
    """Whether it may do something only on first use, as after `if DICE is None`."""

    def names(self, *nodes: ast.AST) -> set[Name]:
        """All that they mention."""
        parts: list[Any] = [it for node in nodes for it in ast.walk(node)]
        found = {self.locals.get(it.id, it.id) for it in parts if type(it) is ast.Name}
        found |= {it.attr for it in parts if type(it) is ast.Attribute}
        found |= {("len", self.place(it.args[0])) for it in parts if _called(it) == "len" and it.args}
        keys = [it.slice for it in parts if type(it) is ast.Subscript]
        keys += (key for it in parts if _called(it) in ("get", "getattr") for key in it.args[:2])
        return found | {it.value for it in keys if type(it) is ast.Constant and type(it.value) is str}

    def place(self, node: ast.AST) -> Name:
        match node:
            case ast.Name(name):
                return self.locals.get(name, name)
            case ast.Attribute(_, name) | ast.Subscript(_, ast.Constant(str(name))):
                return name
            case ast.Subscript(whole) | ast.Starred(whole):
                return self.place(whole)
        return ()

    def needs(self, node: ast.AST) -> str | None:
        """What must be kept for that place to outlast the call. It is empty for a global and its parts."""
        while isinstance(node, ast.Attribute | ast.Subscript):
            node = node.value
        if type(node) is not ast.Name:
            return None
        name = self.locals.get(node.id, node.id)
        if type(name) is str or node.id == "cls":
            return ""
        return self.owner if self.owner and (node.id == "self" or name[0] != self.function) else None


class _Move(NamedTuple):
    function: str
    place: Name
    needs: str | None
    takes: bool
    """Whether it takes values out of that place. Otherwise the place is a position."""


class _Facts:
    """Of one source."""

    def __init__(self, source: str | bytes, is_script: bool) -> None:
        self.flows: list[tuple[set[Name], Name]] = []
        self.choices: list[tuple[set[Name], set[Name]]] = []
        """A table, and its index."""
        self.moves: list[_Move] = []
        self.resets: set[tuple[str, Name]] = set()
        self.conditional: set[str] = set()
        """The functions that are called in a branch, as one is that refills a buffer, or by a constructor."""
        self.kept: list[tuple[Name, Name]] = []
        """If the first outlasts a call, so does what the second has made. An empty name always does."""
        self.seeds: set[Name] = set()
        """Those of generators that outlast a call."""
        self.iterators: set[Name] = set()
        """Those that are made outside any function."""
        self.paths: set[Name] = set()
        self.texts: set[Name] = set()
        self.written: set[Name] = set()
        self.mentions: dict[str, set[Name]] = defaultdict(set)
        self._is_script = is_script
        with contextlib.suppress(RecursionError):  # It has a very long expression.
            self._visit(_sources.parse(source), _Scope())

    def _visit(self, node: Any, scope: _Scope, owner: str = "") -> None:
        if isinstance(node, _FUNCTIONS):
            scope, owner = self._enter(node, scope, owner or scope.function), ""
        elif type(node) is ast.ClassDef:
            owner = node.name
        elif type(node) is ast.Call:
            self._note_call(node, scope)
        else:
            self._note(node, scope)
        for child in ast.iter_child_nodes(node):
            self._visit(child, scope, owner)

    def _enter(self, node: Any, outer: _Scope, owner: str) -> _Scope:
        name, nodes = getattr(node, "name", "<lambda>"), list(ast.walk(node))
        own = {it.id for it in nodes if type(it) is ast.Name and type(it.ctx) is ast.Store}
        own -= {each for it in nodes if type(it) is ast.Global for each in it.names}
        own -= {each for it in nodes if type(it) is ast.Nonlocal for each in it.names} & outer.locals.keys()
        parameters = [it.arg for it in ast.walk(node.args) if type(it) is ast.arg]
        is_cached = any("cache" in ast.unparse(it) for it in getattr(node, "decorator_list", ()))
        scope = _Scope(name, owner, outer.locals | {it: (name, it) for it in (*own, *parameters)}, is_cached)
        tests = [it.test for it in nodes if isinstance(it, ast.If | ast.IfExp)]
        tests += (it.values[0] for it in nodes if type(it) is ast.BoolOp)
        stored = (it for it in nodes if type(getattr(it, "ctx", None)) is ast.Store)
        lasting = {scope.place(it) for it in stored if scope.needs(it) is not None}
        scope = scope._replace(is_lazy=is_cached or not lasting.isdisjoint(scope.names(*tests)))
        called = owner if name == "__init__" else name
        for index, each in enumerate(it for it in parameters if it not in ("cls", "self")):
            self.flows.append(({(called, index), (called, each)}, (name, each)))
        self.mentions[name] |= scope.names(node)
        if type(node) is ast.Lambda:
            return scope
        if name == "__init__":
            self.conditional.update([name], map(_called, nodes))
        used = set[Name]()
        for statement in node.body:  # A reset comes before any use.
            match statement:
                case ast.Assign([target], value) if scope.place(target) not in used | scope.names(value):
                    self.resets.add((name, scope.place(target)))
                case ast.Expr(ast.Call(ast.Attribute(target, "clear" | "fill"))):
                    self.resets.update(
                        (name, it) for it in (scope.place(target), ("len", scope.place(target)))
                    )
            used |= scope.names(statement)
        return scope

    def _note(self, node: ast.AST, scope: _Scope) -> None:
        match node:
            case ast.Assign(targets, value):
                for target in targets:
                    self._note_assignment(target, value, scope)
            case ast.AnnAssign(target, _, ast.expr() as value) | ast.NamedExpr(target, value):
                self._note_assignment(target, value, scope)
            case ast.For(target, value) | ast.comprehension(target, value):
                self.flows += ((scope.names(value), it) for it in scope.names(target))
            case ast.AugAssign(target, _, value):
                self.flows.append((scope.names(value), scope.place(target)))
                self._note_move(target, scope, takes=False)
            case ast.Return(ast.expr() as value) | ast.Yield(ast.expr() as value) | ast.YieldFrom(value):
                is_special = scope.function[:2] == "__"
                self.flows.append((scope.names(value), scope.owner if is_special else scope.function))
                self.kept += (("" if scope.is_cached else scope.function, it) for it in _makers(value, scope))
                if scope.is_cached:
                    self._note_generators(value, scope)
            case ast.If() | ast.ExceptHandler() if scope.function:
                self.conditional.update(map(_called, ast.walk(node)))
            case ast.Subscript(table, index, ast.Load()):
                self.choices.append((scope.names(table), scope.names(index)))
            case ast.Subscript(table, ast.Slice() | ast.Constant(int()), ast.Del()):
                self._note_move(table, scope, takes=True)
            case ast.ImportFrom("random" | "numpy.random" | "scipy.stats", names):
                self.flows += (({"random"}, it.name) for it in names)
            case ast.alias(name, str(other)):
                self.flows.append(({name}, other))

    def _note_assignment(self, target: ast.expr, value: ast.expr, scope: _Scope) -> None:
        if isinstance(target, ast.Tuple | ast.List):
            values = value.elts if type(value) is ast.Tuple else []
            for index, each in enumerate(target.elts):
                self._note_assignment(
                    each, values[index] if len(values) == len(target.elts) else value, scope
                )
            return
        place, names, parts = scope.place(target), scope.names(value), list(ast.walk(value))
        self.flows.append((names, place))
        if not scope.function and (type(value) is ast.GeneratorExp or _called(value) in ("cycle", "iter")):
            self.iterators.add(place)
        is_drivers, needs = self._is_script and not scope.function, scope.needs(target)
        holder = ("script", place) if is_drivers else place if needs is None else needs
        self.kept += ((holder, it) for it in _makers(value, scope))
        if needs is not None and (scope.is_lazy or not (scope.function or self._is_script)):
            self._note_generators(value, scope)
        if any(type(it) is ast.JoinedStr or _called(it) in ("format", "join", "str") for it in parts):
            self.texts.add(place)
        if scope.function and (type(target) is not ast.Name or scope.needs(target) is not None):
            self.written.add(place)
        earlier = (it for each, to in self.flows[-50:] if to in names and type(to) is tuple for it in each)
        if place in names or place in earlier:
            if type(value) is ast.Subscript and type(value.slice) is ast.Slice and value.slice.lower:
                self._note_move(target, scope, takes=True)
            elif type(value) is ast.BinOp or (type(value) is ast.Call and place in names):
                self._note_move(target, scope, takes=False)

    def _note_generators(self, value: ast.expr, scope: _Scope) -> None:
        for each in (it for it in _alternatives(value) if _called(it) in NEW_GENERATORS):
            self._note_seed(each, scope)

    def _note_seed(self, call: ast.expr, scope: _Scope) -> None:
        """`SEEDS[scenario]` is that scenario's seed in any worker."""
        if all(type(it.slice) is ast.Constant for it in ast.walk(call) if type(it) is ast.Subscript):
            self.seeds |= scope.names(call)

    def _note_call(self, call: ast.Call, scope: _Scope) -> None:
        name, receiver = _called(call), getattr(call.func, "value", None)
        self.flows += ((scope.names(it), (name, index)) for index, it in enumerate(call.args))
        self.flows += ((scope.names(it.value), (name, it.arg)) for it in call.keywords)
        if name == "setattr" and len(call.args) == 3 and type(key := call.args[1]) is ast.Constant:
            self._note_assignment(ast.Attribute(call.args[0], str(key.value)), call.args[2], scope)
        elif name in ("item", "take") and receiver and call.args:
            self.choices.append((scope.names(receiver, *call.args[:-1]), scope.names(call.args[-1])))
        elif name == "next" and call.args:
            self._note_move(call.args[0], scope, takes=True)
        elif name in _TAKING and receiver and all(ast.unparse(it) in ("0", "-1") for it in call.args):
            self._note_move(receiver, scope, takes=True)
        elif name in _ADDING and receiver:
            self._note_move(receiver, scope, takes=False, is_length=True)
            if not scope.function or scope.needs(receiver) is None:
                self.flows.append((scope.names(*call.args), scope.place(receiver)))
        elif name == "seed" and (scope.is_lazy or not (scope.function or self._is_script)):
            self._note_seed(call, scope)
        elif name in _WRITING or (name == "open" and re.search(r"'w[b+]*'", ast.unparse(call))):
            is_of_a_path = name.startswith(("mkdir", "write_")) and receiver
            self.paths |= scope.names(*([receiver] if is_of_a_path and receiver else call.args[:1]))

    def _note_move(self, node: ast.expr, scope: _Scope, takes: bool, is_length: bool = False) -> None:
        place, needs = scope.place(node), scope.needs(node)
        if scope.function and (type(node) is not ast.Name or needs is not None):
            self.moves.append(_Move(scope.function, ("len", place) if is_length else place, needs, takes))
            self.written.add(place)


def _called(node: ast.AST) -> str:
    function = node.func if type(node) is ast.Call else None
    return str(getattr(function, "attr", None) or getattr(function, "id", ""))


def _alternatives(value: ast.expr) -> list[ast.expr]:
    """What it may be, or hold."""
    match value:
        case ast.BoolOp(values=parts) | ast.Dict(values=parts) | ast.List(parts) | ast.Tuple(parts):
            return [each for it in parts for each in _alternatives(it)]
        case ast.IfExp(_, one, other):
            return _alternatives(one) + _alternatives(other)
    return [value]


def _makers(value: ast.expr, scope: _Scope) -> Iterator[Name]:
    """The classes and the functions that it may be a result of, or the local variable that has one."""
    for each in _alternatives(value):
        if isinstance(each, ast.ListComp | ast.DictComp | ast.Attribute):
            yield from _makers(each.elt if isinstance(each, ast.ListComp) else each.value, scope)
        elif maker := _called(each) or scope.place(each):
            yield maker


def without_plain_generators(source: bytes) -> tuple[set[str], set[str]]:
    """The globals like `DICE = Random(7)`, which no draw has seeded, and the other statements' names."""
    plain, others = set[str](), set[str]()
    for statement in _sources.parse(source).body:
        parts: list[ast.AST] = [statement]
        match statement:
            case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)) if len(targets) == len(values):
                parts = [ast.Assign([target], it) for target, it in zip(targets, values, strict=True)]
            case ast.FunctionDef(decorator_list=[]):
                parts = [statement.args]
        for part in parts:
            match part:
                case ast.Assign([ast.Name(name)], ast.Call(_, [] | [ast.Constant()], []) as call) if (
                    _called(call) in NEW_GENERATORS
                ):
                    plain.add(name)
                case _:
                    others.update(map(str, _Scope().names(part)))
    return plain - others, others


_facts_of = functools.lru_cache(maxsize=4096)(_Facts)


class Job:
    """`run` has the names of the functions that tasks may run."""

    def __init__(self, script: Iterable[str | bytes], modules: Iterable[bytes], run: Collection[str]) -> None:
        self._facts = [*(_facts_of(it, True) for it in script), *(_facts_of(it, False) for it in modules)]
        self._run = run
        self._flows = _graph((it, target) for names, target in self._all("flows") if target for it in names)

    def drawn_among(self, names: Iterable[str]) -> set[str]:
        found = self._made_from(["random", "numpy.random", "rvs"])
        return {it for it in names if it in found}

    def uses_up(self, drawn: Collection[str]) -> bool:
        """A position that a task first resets, or that is in an object of its own, is that call's alone."""
        values = self._made_from(drawn)
        kept = _closure(["", *(("script", it) for it in self._run)], _graph(self._all("kept")))
        always = set(self._run).difference(self._all("conditional"))
        reset = {place for function, place in self._all("resets") if function in always}
        moves = [it for it in self._all("moves") if it.function in self._run and it.needs in kept]
        moves = [it for it in moves if it.place not in reset]
        if any(it.takes and it.place in values for it in moves) or not values.isdisjoint(self._all("seeds")):
            return True
        if values.intersection(self._all("iterators"), self._run):
            return True
        positions = self._made_from(it.place for it in moves)
        if any(table & values and index & positions for table, index in self._all("choices")):
            return True
        return not self._made_from(set(self._all("texts")) & set(drawn)).isdisjoint(self._all("paths"))

    def may_use_up(self, drawn: Collection[str]) -> bool:
        """Whether any function has to do both with these, and with something that calls write to."""
        values, written = self._made_from(drawn), self._made_from(self._all("written"))
        return any(it & values and it & written for facts in self._facts for it in facts.mentions.values())

    def _all(self, kind: str) -> Iterator[Any]:
        return (it for facts in self._facts for it in getattr(facts, kind))

    def _made_from(self, start: Iterable[Name]) -> set[Name]:
        return _closure(start, self._flows)


def _graph(edges: Iterable[tuple[Name, Name]]) -> dict[Name, set[Name]]:
    graph = defaultdict(set)
    for start, end in edges:
        graph[start].add(end)
    return graph


def _closure(start: Iterable[Name], graph: dict[Name, set[Name]]) -> set[Name]:
    found = set(waiting := list(start))
    while waiting:
        waiting += (new := graph.get(waiting.pop(), set()) - found)
        found |= new
    return found
