"""Finds the blocks of the job's code that run once and set up a library, as `if not IS_READY: ...` does.

Each is cut down to that set-up, so that `_set_ups` can repeat it without loading a table a second time or
emptying a file. Nothing but its name tells `register(x)` from `create(x)`, so other calls are never repeated.
"""

import ast
import contextlib
import copy
import functools
import itertools
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import NamedTuple

from tenure import _modules, _sources

CALL = "__tenure_set_up_of__"
"""In what is cut down, this turns a function of the job's into its own set-up."""

_SETS_UP = re.compile(
    r"""(\w+\.)+((un)?register\w*|(add|set|enable|disable|install|use)(_\w+|[A-Z]\w*)|configure|enable|disable
    |config\.set|use|install|init|seterr|set(context|locale|recursionlimit|firstweekday|defaulttimeout)
    |field_size_limit|tzset)\(
    |(\w+\.){2,}(add|append|extend|insert|setdefault|update)\(
    |copyreg\.pickle\(|warnings\.(simplefilter|filterwarnings)\('error'""",
    re.VERBOSE,
)
_NOT_REPEATED = re.compile(
    r"(atexit|faulthandler|logging|os|signal|tenure)\b|sys\.(path|std)|[\w.]*(random|rng|seed)", re.IGNORECASE
)
"""Equal seeds would give equal draws. The rest travels in another way, or is the caller's own."""
_MUTATORS = {"add", "append", "appendleft", "extend", "insert", "setdefault", "update"}
_LOOKS = {"all", "any", "bool", "get", "getattr", "hasattr", "isinstance", "issubset", "keys", "len", "str"}
_UNREPEATABLE = ast.parse("raise NotImplementedError('It depends on the rest of its block.')").body[0]
_IMPORTS = ast.Import, ast.ImportFrom
_MOST_CALLS = 5
"""How many calls deep a set-up is looked for."""


class Block(NamedTuple):
    module: str
    function: str
    """Its qualified name."""
    flags: tuple[str, ...]
    """The globals, attributes and keys that its guard reads and it writes."""
    guard: str
    """An expression that is true until it has run."""
    compared: str
    """An expression for the flags that hold the last setting, as in `if APPLIED != WANTED`."""
    instance: str
    """The guard's name for an object, such as `self`, if it has one."""
    key: str
    """The guard's name for what is set up, as in `name not in DONE`, if it has one."""
    set_up: str
    callees: tuple[tuple[str, str, str], ...]
    """The module, the qualified name and the set-up of each function that its own may call."""


class _Function(NamedTuple):
    module: str
    name: str
    node: ast.FunctionDef
    imports: dict[str, str]
    """The full names of what it and its module import."""


class Search:
    """Among the functions that a caller's tasks can reach. Calls are judged by their names."""

    def __init__(self, functions: Iterable[FunctionType]) -> None:
        self._by_name: dict[str, list[FunctionType]] = {}
        self._classes: set[str] = set()
        self._blocks: dict[FunctionType, list[Block]] = {}
        for function in functions:
            *owners, name = function.__code__.co_qualname.split(".")
            self._classes.update(owners)
            self._by_name.setdefault(owners[-1] if owners and name == "__init__" else name, []).append(
                function
            )
        self._set_ups: dict[tuple[str, str], str] = {}

    def blocks(self, modules: set[str], names: set[str]) -> Iterator[Block]:
        """Those in these modules, and in the functions that mention these names."""
        for function in itertools.chain(*self._by_name.values()):
            code = function.__code__
            if function.__globals__["__name__"] in modules or not names.isdisjoint(code.co_names):
                if function not in self._blocks:
                    self._blocks[function] = []
                    with contextlib.suppress(
                        RecursionError, SyntaxError
                    ):  # The program's call must not fail.
                        self._blocks[function] += self._blocks_in(it) if (it := _parsed(function)) else ()
                yield from self._blocks[function]

    def _blocks_in(self, function: _Function) -> Iterator[Block]:
        counted = {_place(it.target) for it in ast.walk(function.node) if type(it) is ast.AugAssign}
        for test, body, before in _guarded(function.node.body, []):
            if not (set_up := self._cut_down(function, body, before, _MOST_CALLS)):
                continue
            written = counted.union(*map(_written_by, self._with_callees(body)))
            written -= _locals_of(function.node)
            test = _Spelled(before, _locals_of(function.node)).visit(copy.deepcopy(test))
            terms = {it: read for it in _terms_of(test) if (read := self._read_by(it, written))}
            guard = ast.BoolOp(ast.And(), [ast.Constant(True), *terms])
            free = _names_in([guard]) & _locals_of(function.node)
            instances = free & {"self", "cls", *(_root(it) for it in ast.walk(guard) if _is_part(it))}
            if not terms or len(instances) > 1 or len(free - instances) > 1:
                continue
            flags, source = set[str]().union(*terms.values()), _source_of(set_up)
            yield Block(
                function.module,
                function.name,
                tuple(sorted(flags)),
                guard=ast.unparse(guard),
                compared=ast.unparse(ast.List([it for it in _compared_in(guard) if _place(it) in flags])),
                instance="".join(instances),
                key="".join(free - instances),
                set_up=source,
                callees=tuple(self._callees_of(source, {}).values()),
            )

    def _called_by(self, nodes: Iterable[ast.AST]) -> Iterator[_Function]:
        names = {_place(it.func) for node in nodes for it in ast.walk(node) if type(it) is ast.Call}
        return filter(None, (_parsed(it) for name in sorted(names) for it in self._by_name.get(name, ())))

    def _with_callees(self, nodes: Iterable[ast.AST]) -> list[ast.AST]:
        found = level = dict.fromkeys(nodes)
        for _ in range(_MOST_CALLS):
            level = {it.node: None for it in self._called_by(level) if it.node not in found}
            found = found | level
        return list(found)

    def _read_by(self, term: ast.expr, written: set[str]) -> set[str]:
        """Those of `written`. None, if evaluating it might have an effect."""
        is_lookup = all(_is_lookup(it, written) for it in ast.walk(term) if type(it) is ast.Call)
        nodes = [term] if is_lookup else self._with_callees([term])
        parts = [it for node in nodes for it in ast.walk(node)]
        calls = {_place(it.func) for it in parts if type(it) is ast.Call}
        if calls - _LOOKS - self._by_name.keys() or any(map(_written_by, nodes)):
            return set()
        return written.intersection(map(_place, parts))

    def _callees_of(
        self, source: str, found: dict[tuple[str, str], tuple[str, str, str]]
    ) -> dict[tuple[str, str], tuple[str, str, str]]:
        calls = [it for it in ast.walk(ast.parse(source)) if type(it) is ast.Call and _place(it.func) == CALL]
        for it in self._called_by(ast.Call(each.args[0], [], []) for each in calls):
            if (key := (it.module, it.name)) not in found and (set_up := self._set_ups.get(key)):
                found[key] = (*key, set_up)
                self._callees_of(set_up, found)
        return found

    def _has_set_up(self, function: _Function, depth: int) -> bool:
        if (key := (function.module, function.name)) not in self._set_ups and depth:
            self._set_ups[key] = ""  # It may call itself.
            if body := self._cut_down(function, function.node.body, [], depth - 1):
                arguments = copy.deepcopy(function.node.args)
                for each in ast.walk(arguments):
                    if type(each) is ast.arg:
                        each.annotation = None
                arguments.defaults, arguments.kw_defaults = [], [None] * len(arguments.kwonlyargs)
                lines = _source_of(body).replace("\n", "\n ")
                self._set_ups[key] = f"def set_up({ast.unparse(arguments)}):\n {lines}"
        return bool(self._set_ups.get(key))

    def _cut_down(
        self, function: _Function, body: list[ast.stmt], before: list[ast.stmt], depth: int
    ) -> list[ast.stmt]:
        """Its set-up, after the statements that make the locals for it."""

        # Finding out what `rows.update` is must not repeat `rows = load()`.
        results = {_place(it) for it in _results_in(function.node, self._classes)}

        def has_set_up(call: ast.Call) -> bool:
            callees = self._called_by([ast.Call(call.func, [], [])])
            is_jobs = not _library_name(call.func, function.imports) and _root(call) not in results
            return is_jobs and any([self._has_set_up(it, depth) for it in callees])  # noqa: C419

        own, needed = _locals_of(function.node), dict[str, bool]()
        if not _kept(body, function.imports, needed, has_set_up):
            return []
        while True:
            kept = _kept(before, {}, needed, lambda _: False) + _kept(
                body, function.imports, needed, has_set_up
            )
            if not (new := _names_in(kept) & own - needed.keys()):
                return kept
            needed |= {it: it in _built_in(function.node) for it in new}


def _calls_in(node: ast.AST, has_set_up: Callable[[ast.Call], bool]) -> list[ast.stmt]:
    """Those in a simple statement that lead to a set-up, as statements."""
    inner = functools.partial(_calls_in, has_set_up=has_set_up)
    match node:
        case ast.Lambda() | ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef():
            return []
        case ast.Call(callee, args, keywords) if has_set_up(node):
            set_up = ast.Call(ast.Name(CALL), [callee], [])  # It is `None` if only the name is the same.
            return [ast.If(set_up, [ast.Expr(ast.Call(set_up, args, keywords))], [])]
        case ast.ListComp(item, [ast.comprehension(target, items, tests)]) if body := inner(item):
            return [
                ast.For(
                    target, items, [ast.If(ast.BoolOp(ast.And(), [ast.Constant(True), *tests]), body, [])], []
                )
            ]
        case ast.IfExp(test, then, otherwise):
            parts = inner(then), inner(otherwise)
        case ast.BoolOp(operator, [test, *rest]) if rest:
            later = inner(ast.BoolOp(operator, rest))
            parts = (later, []) if type(operator) is ast.And else ([], later)
        case _:
            return [it for child in ast.iter_child_nodes(node) for it in inner(child)]
    if not any(parts):
        return inner(test)
    return [_UNREPEATABLE if inner(test) else ast.If(test, parts[0] or [ast.Pass()], parts[1])]


def _results_in(node: ast.FunctionDef, classes: set[str]) -> Iterator[ast.expr]:
    """The locals that it gets from a call of anything but these classes."""
    for part in ast.walk(node):
        match part:
            case ast.Assign([ast.Name() as name], ast.Call(callee)) if _place(callee) not in classes:
                yield name
            case ast.withitem(_, ast.Name() as name):
                yield name


@functools.lru_cache(maxsize=4096)
def _built_in(node: ast.FunctionDef) -> set[str]:
    """The locals that begin as a display. Any other may be an object that the caller has filled already."""
    found = set[str]()
    for part in ast.walk(node):
        match part:
            case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), _, value):
                found.update([name] * isinstance(value, ast.Dict | ast.List | ast.Set | ast.Constant))
    return found


def _kept(
    body: list[ast.stmt],
    imports: dict[str, str],
    needed: dict[str, bool],
    has_set_up: Callable[[ast.Call], bool],
) -> list[ast.stmt]:
    """The set-ups, and what makes the `needed` locals, inside their conditions and loops.

    Args:
        needed: With whether each is new, so that it may be filled.
    """
    kept: list[ast.stmt] = []
    for index, statement in enumerate(body):
        inner = functools.partial(_kept, imports=imports, needed=needed, has_set_up=has_set_up)
        if _sets_up(statement, imports) or _makes(statement, needed):
            kept.append(statement)
        elif isinstance(statement, ast.If) and _leaves(statement.body):
            parts = inner(statement.body), inner([*statement.orelse, *body[index + 1 :]])
            return kept + ([ast.If(statement.test, parts[0] or [ast.Pass()], parts[1])] if any(parts) else [])
        elif isinstance(statement, ast.With):  # What is set inside a library's own context ends with that.
            scoped = {_library_name(it.context_expr, imports).partition(".")[0] for it in statement.items}
            others = {name: it for name, it in imports.items() if it.partition(".")[0] not in scoped}
            kept += inner(statement.body, imports=others)
        elif isinstance(statement, ast.If | ast.For | ast.While | ast.Try | ast.Match):
            cut = copy.copy(statement)
            clauses = {name: [*map(copy.copy, getattr(cut, name, ()))] for name in ("handlers", "cases")}
            vars(cut).update(clauses)
            holders = [cut, *clauses["handlers"], *clauses["cases"]]
            lists = [
                (it, name)
                for it in holders
                for name in ("body", "orelse", "finalbody")
                if getattr(it, name, 0)
            ]
            if any(bodies := [inner(getattr(*it)) for it in lists]):
                for (holder, name), each in zip(lists, bodies, strict=True):
                    setattr(holder, name, each or [ast.Pass()])
                if type(statement) is ast.Try:  # A missing library may choose the handler.
                    vars(cut)["body"][:0] = [it for it in statement.body if type(it) in _IMPORTS]
                # Without the rest of its body, a `while` might never end.
                kept.append(_UNREPEATABLE if type(cut) is ast.While else cut)
        else:
            kept += _calls_in(statement, has_set_up)
    return kept


def _sets_up(statement: ast.stmt, imports: dict[str, str]) -> bool:
    match statement:
        case ast.Expr(ast.Call() as call):
            names = [_library_name(call, imports)]
        case ast.FunctionDef() | ast.ClassDef():
            names = [_library_name(it, imports) + "(" for it in statement.decorator_list]
        case ast.Assign([ast.Attribute() | ast.Subscript() as target]):
            name = _library_name(target, imports)
            return bool(name) and not _NOT_REPEATED.match(name)
        case _:
            return False
    return any(_SETS_UP.match(it) and not _NOT_REPEATED.match(it) and _is_of_the_process(it) for it in names)


def _is_of_the_process(call: str) -> bool:
    """A library's object may stand for a server, where `client.add_row(row)` has happened already."""
    package, *path, _ = call.partition("(")[0].split(".")
    with contextlib.suppress(Exception):
        holder = functools.reduce(getattr, path, sys.modules[package])
        is_settings = re.search("config|option|regist|setting", f"{path[-1:]} {type(holder)}".lower())
        return bool(is_settings) or issubclass(type(holder), ModuleType | type | dict | list | set)
    return False


def _makes(statement: ast.stmt, needed: dict[str, bool]) -> bool:
    match statement:
        case ast.Import(names) | ast.ImportFrom(_, names):
            return any((it.asname or it.name).partition(".")[0] in needed for it in names)
        case ast.FunctionDef(name) | ast.ClassDef(name):
            return name in needed
        case ast.Assign([ast.Name(name)]) | ast.AnnAssign(ast.Name(name)):
            return name in needed
        case ast.Assign([ast.Tuple(parts)]) if all(type(it) is ast.Name for it in parts):
            return not needed.keys().isdisjoint(_names_in(parts))
        case ast.Assign([target]) | ast.AugAssign(target):
            return needed.get(_root(target), False)
        case ast.Expr(ast.Call(ast.Attribute(ast.Name(name), method))):
            return needed.get(name, False) and method in _MUTATORS
    return False


def _guarded(
    body: list[ast.stmt], before: list[ast.stmt]
) -> Iterator[tuple[ast.expr, list[ast.stmt], list[ast.stmt]]]:
    """Each condition, the statements that run only under it, and those that have run before them."""
    for index, statement in enumerate(body):
        earlier = before + body[:index]
        match statement:
            case ast.If(test, then, otherwise):
                yield test, then, earlier
                yield ast.UnaryOp(ast.Not(), test), otherwise + body[index + 1 :] * _leaves(then), earlier
            case ast.Expr(ast.BoolOp(operator, [test, *rest])) | ast.Assign(
                _, ast.BoolOp(operator, [test, *rest])
            ):
                step = copy.copy(statement)
                step.value = ast.BoolOp(operator, rest) if rest[1:] else rest[0]
                yield ast.UnaryOp(ast.Not(), test) if type(operator) is ast.Or else test, [step], earlier
        if not isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            for name in ("body", "orelse", "finalbody"):
                yield from _guarded(getattr(statement, name, []), earlier)


class _Spelled(ast.NodeTransformer):
    """After `found = CACHE.get(key)`, a guard that reads `found` is about that cache."""

    def __init__(self, before: list[ast.stmt], own: set[str]) -> None:
        values = {_place(it.targets[0]): it for it in before if type(it) is ast.Assign}
        self._values = {
            name: it.value
            for name, it in values.items()
            if type(it.targets[0]) is ast.Name and name in own
            if _root(it.value) not in {"", *own} - {"self", "cls"}
            if type(it.value) is not ast.Call or _place(it.value.func) in ("get", "getattr")
        }

    def visit_Name(self, node: ast.Name) -> ast.expr:
        return self._values.get(node.id, node)


def _leaves(body: list[ast.stmt]) -> bool:
    return isinstance(body[-1], ast.Return | ast.Continue | ast.Break)


def _terms_of(test: ast.expr) -> list[ast.expr]:
    """Those that `and` and `or` join."""
    match test:
        case ast.BoolOp(_, values):
            return [it for value in values for it in _terms_of(value)]
        case ast.UnaryOp(ast.Not(), operand):
            return [ast.UnaryOp(ast.Not(), it) for it in _terms_of(operand)]
    return [test]


def _compared_in(guard: ast.expr) -> Iterator[ast.expr]:
    for node in ast.walk(guard):
        match node:
            case ast.Compare(left, [ast.Eq() | ast.NotEq()], [right]) if type(right) is not ast.Constant:
                yield from (left, right)


def _written_by(node: ast.AST) -> set[str]:
    """A function's own locals do not count."""
    found = set[str]()
    for part in ast.walk(node):
        match part:
            case ast.Name(ctx=ast.Store()) | ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                found.add(_place(part))
            case ast.Call(ast.Attribute(holder, method)) if method in _MUTATORS:
                found.add(_place(holder))
            case ast.Call(ast.Name("setattr"), [_, name, _]):
                found.add(_place(name))
    attributes = {it.attr for it in ast.walk(node) if type(it) is ast.Attribute}
    return found - (_locals_of(node) - attributes if type(node) is ast.FunctionDef else set()) - {""}


def _place(node: ast.AST) -> str:
    """The last name or key in `config.STATE["is_ready"]`."""
    match node:
        case ast.Name(name) | ast.Attribute(_, name) | ast.Constant(str(name)):
            return name
        case ast.Subscript(holder, key):
            return (type(key) is ast.Constant and _place(key)) or _place(holder)
    return ""


def _root(node: ast.AST) -> str:
    while isinstance(node, ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node.id if isinstance(node, ast.Name) else ""


def _is_part(node: ast.AST) -> bool:
    return isinstance(node, ast.Attribute | ast.Subscript)


def _is_lookup(call: ast.Call, written: set[str]) -> bool:
    """Some function of the job's may be called `get` too."""
    match call:
        case ast.Call(ast.Attribute(table, "get"), [key, *_]):
            return not written.isdisjoint((_place(table), _place(key)))
    return False


def _names_in(nodes: Iterable[ast.AST]) -> set[str]:
    return {it.id for node in nodes for it in ast.walk(node) if type(it) is ast.Name}


@functools.lru_cache(maxsize=4096)
def _locals_of(node: ast.FunctionDef) -> set[str]:
    code = compile(ast.Module([node], []), "<function>", "exec", dont_inherit=True)
    own = next(it for it in reversed(code.co_consts) if type(it) is CodeType and it.co_name == node.name)
    return {*own.co_varnames, *own.co_cellvars}


def _library_name(node: ast.expr, imports: dict[str, str]) -> str:
    """`np.seterr(...)` with that module's full name, or nothing if it does not begin with a library's."""
    root = _root(node)
    return imports[root] + ast.unparse(node).removeprefix(root) if root in imports else ""


def _source_of(body: list[ast.stmt]) -> str:
    return ast.unparse(ast.fix_missing_locations(ast.Module(body, [])))


def _parsed(function: FunctionType) -> _Function | None:
    module, code = function.__globals__["__name__"], function.__code__
    if (record := _modules.records.get(module)) is None or "<" in code.co_qualname:
        return None
    nodes, imports = _definitions_in(record)
    if (node := nodes.get((code.co_firstlineno, code.co_name))) is None:
        return None
    node = _outside_its_class(node, code.co_qualname.rpartition(".")[0])
    return _Function(module, code.co_qualname, node, _imports_of(node, imports))


@functools.lru_cache(maxsize=4096)
def _outside_its_class(method: ast.FunctionDef, owner: str) -> ast.FunctionDef:
    """Spells out `super()` and private attributes."""
    for node in ast.walk(method):
        match node:
            case ast.Attribute(_, name) if owner and name[:2] == "__" != name[-2:]:
                node.attr = f"_{owner.rpartition('.')[2].lstrip('_')}{name}"
            case ast.Call(ast.Name("super"), []) if owner and method.args.args:
                node.args = [ast.parse(it, mode="eval").body for it in (owner, method.args.args[0].arg)]
    return method


@functools.lru_cache(maxsize=256)
def _definitions_in(record: _modules.Record) -> tuple[dict[tuple[int, str], ast.FunctionDef], ast.Module]:
    return functions_in(tree := _sources.parse(record.source())), tree


def functions_in(tree: ast.Module) -> dict[tuple[int, str], ast.FunctionDef]:
    """By their first lines and names."""
    functions = (it for it in ast.walk(tree) if type(it) is ast.FunctionDef)
    return {(min([it.lineno, *(each.lineno for each in it.decorator_list)]), it.name): it for it in functions}


def flags_of_a_mere_set_up(function: ast.FunctionDef, module: ast.Module) -> set[str]:
    """All that it writes, if it only sets up libraries that nothing else here does. Then it may run again."""
    imports, own = _imports_of(function, module), {*ast.walk(function)}
    set_ups = {it for it in ast.walk(module) if isinstance(it, ast.stmt) and _sets_up(it, imports)}
    inside, outside = (
        {imports.get(it, it) for it in _names_in(each)} for each in (set_ups & own, set_ups - own)
    )
    libraries = {it.partition(".")[0] for it in inside & {*imports.values()}}
    calls = {_place(it.func) for it in own.difference(*map(ast.walk, set_ups)) if type(it) is ast.Call}
    if not libraries or not calls <= _LOOKS or libraries & {it.partition(".")[0] for it in outside}:
        return set()
    return _written_by(function).difference(*map(_written_by, set_ups & own))


@functools.lru_cache(maxsize=4096)
def _imports_of(node: ast.FunctionDef, module: ast.Module) -> dict[str, str]:
    """A local such as `context = decimal.getcontext()` is the library's too."""
    own = _locals_of(node)
    found = {name: it for name, it in _libraries_in(module).items() if name not in own} | _libraries_in(node)
    saved, changed = dict[str, ast.expr](), {_root(it) for it in ast.walk(node) if _is_stored_part(it)}
    for part in ast.walk(node):
        match part:
            case ast.Assign([ast.Name(name)], ast.Call(callee) as call) if _library_name(callee, found):
                is_getter = _place(callee).startswith("get")
                if is_getter and name in changed and not call.args:
                    found[name] = _library_name(callee, found)
                elif (is_getter or _SETS_UP.match(_library_name(call, found))) and name not in changed:
                    saved[name] = callee
    # After `old = np.seterr(...)`, `np.seterr(**old)` leaves that library as it was.
    calls = (it.value for it in ast.walk(node) if type(it) is ast.Expr and type(it.value) is ast.Call)
    undone = {
        _root(call)
        for call in calls
        for it in (*call.args, *(each.value for each in call.keywords))
        if type(it) is ast.Name and it.id in saved and _root(saved[it.id]) == _root(call)
    }
    return {name: it for name, it in found.items() if name not in undone}


def _is_stored_part(node: ast.AST) -> bool:
    return isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is ast.Store


@functools.lru_cache(maxsize=4096)
def _libraries_in(tree: ast.AST) -> dict[str, str]:
    found = dict[str, str]()
    for node in ast.walk(tree):
        match node:
            case ast.Import(names):
                found |= {
                    it.asname or it.name.partition(".")[0]: it.name
                    if it.asname
                    else it.name.partition(".")[0]
                    for it in names
                }
            case ast.ImportFrom(str(module), names, 0):
                found |= {it.asname or it.name: f"{module}.{it.name}" for it in names}
    return {name: it for name, it in found.items() if _is_a_library(it)}


def _is_a_library(name: str) -> bool:
    """A package of the job's may have no file of its own."""
    package = name.partition(".")[0]
    return not any(it.partition(".")[0] == package for it in list(_modules.records))
