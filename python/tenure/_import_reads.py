"""What an import may read, judged by the names in its statements and in the functions that they call."""

import ast
import contextlib
import functools
import inspect
from collections.abc import Iterator
from itertools import pairwise
from types import CodeType, FunctionType

from tenure import _modules, _reach
from tenure._bytecode import steps_of

_MOST_DECORATORS = 8
_CHECKING = {"abs", "all", "any", "isinstance", "len", "max", "min", "sum"}
_HARMLESS = {
    *("Counter", "OrderedDict", "defaultdict", "deque", "dict", "float", "frozenset", "int", "list", "set"),
    *("TypeVar", "auto", "dataclass", "field", "getLogger", "getenv", "lru_cache", "namedtuple", "object"),
    *("Decimal", "Path", "arange", "array", "date", "get", "len", "ones", "range", "tuple", "zeros"),
}


def names_read_by(module: str) -> set[str]:
    """It works before the import has run."""
    with contextlib.suppress(SyntaxError, ValueError):
        code = compile(_modules.records[module].source(), "<import>", "exec", dont_inherit=True)
        return _follow(_reach._names_loaded_at_once(code), _links_of(module, code))
    return set()


def source_run_by(module: str) -> bytes:
    """Its source without comments, and without the functions that its import does not name."""
    with contextlib.suppress(SyntaxError, ValueError, RecursionError):
        tree, names = ast.parse(_modules.records[module].source()), names_read_by(module)
        for node in ast.walk(tree):
            if type(node) is ast.FunctionDef and node.name not in names and node.name[:2] != "__":
                node.body = [ast.Pass()]
        return ast.unparse(tree).encode()
    return b""


def statements_of(module: str) -> Iterator[tuple[set[str], set[str]]]:
    """For each of the module's own, the names that it may read, and those that it assigns to."""
    with contextlib.suppress(SyntaxError, ValueError):
        tree = ast.parse(_modules.records[module].source())
        links = _links_of(module, compile(tree, "<import>", "exec", dont_inherit=True))
        for statement in tree.body:
            nodes = list(_run_at_once(statement))
            stored = {it.id for it in nodes if type(it) is ast.Name and type(it.ctx) is ast.Store}
            names = {it.id for it in nodes if type(it) is ast.Name} - stored
            loops = (it.target for it in nodes if isinstance(it, ast.For | ast.comprehension))
            stored -= {it.id for target in loops for it in ast.walk(target) if type(it) is ast.Name}
            names |= {it.attr for it in nodes if type(it) is ast.Attribute}
            if type(statement) is ast.ImportFrom:
                yield from (({it.name}, {it.asname or it.name}) for it in statement.names)
            else:
                yield _follow(names, links), stored


@functools.lru_cache(maxsize=4096)
def only_defines(record: _modules.Record) -> bool:
    """Whether its own statements call nothing with an effect, and set no environment variable."""
    with contextlib.suppress(SyntaxError, ValueError):
        nodes = list(_run_at_once(ast.parse(record.source())))
        stores = (it.value for it in nodes if type(it) is ast.Subscript and type(it.ctx) is not ast.Load)
        if any(ast.unparse(it).endswith("environ") for it in stores):
            return False
        called = (it.func for it in nodes if type(it) is ast.Call)
        return all((getattr(it, "attr", None) or getattr(it, "id", "")) in _HARMLESS for it in called)
    return False


def without_checks(source: bytes) -> bytes:
    """An `assert`, or an `if` that only raises, leaves nothing behind once it has passed."""
    with contextlib.suppress(RecursionError, SyntaxError, ValueError):
        tree = ast.parse(source)
        tree.body = [it for it in tree.body if not _is_a_check(it)]
        return ast.unparse(tree).encode()
    return source


def _is_a_check(statement: ast.stmt) -> bool:
    match statement:
        case ast.Assert(test) | ast.If(test, [ast.Raise()], []):
            calls = {ast.unparse(it.func) for it in ast.walk(test) if type(it) is ast.Call}
            return calls <= _CHECKING and not any(type(it) is ast.NamedExpr for it in ast.walk(test))
    return False


def _run_at_once(node: ast.AST) -> Iterator[ast.AST]:
    """It leaves out the bodies of functions, and what only a script runs."""
    yield node
    is_for_a_script = type(node) is ast.If and ast.unparse(node.test) == "__name__ == '__main__'"
    is_function = type(node) in (ast.FunctionDef, ast.AsyncFunctionDef)
    left_out = set(map(id, getattr(node, "body", ()))) if is_for_a_script or is_function else set()
    for child in (it for it in ast.iter_child_nodes(node) if id(it) not in left_out):
        yield from _run_at_once(child)


def _links_of(module: str, code: CodeType) -> list[dict[str, set[str]]]:
    """The names to which each name leads, in it and in the modules that it uses."""
    own: dict[str, set[str]] = {}
    for name, inner in _definitions_in(code):
        own.setdefault(name, set()).update(_names_in(inner))
    for step, after in pairwise(steps_of(code)):
        if (step.opname, after.opname) == ("IMPORT_FROM", "STORE_NAME"):
            own.setdefault(after.argval, set()).add(step.argval)
    used = [(it, _modules.records[it]) for it in _modules._all_used_by(module)]
    return [own, *(_definitions_of(name, it, it.marks is None) for name, it in used)]


def _follow(start: set[str], links: list[dict[str, set[str]]]) -> set[str]:
    found, seen = list(start), set(start)
    for name in found:
        found += (new := set().union(*(it[name] for it in links if name in it)) - seen)
        seen |= new
    return seen


def _definitions_in(code: CodeType) -> Iterator[tuple[str, CodeType]]:
    """Naming a class may run its `__init__`."""
    for inner in (it for it in code.co_consts if type(it) is CodeType):
        if inner.co_flags & inspect.CO_OPTIMIZED and not inner.co_name.startswith("<generic "):
            yield code.co_name if inner.co_name[:2] == "__" else inner.co_name, inner
        else:
            yield from _definitions_in(inner)


@functools.lru_cache(maxsize=4096)
def _definitions_of(module: str, *version: object) -> dict[str, set[str]]:
    """The names in its functions, by the names of those. `version` only keys the cache."""
    found: dict[str, set[str]] = {}
    for path, value in _modules.variables_of(module):
        is_class = issubclass(type(value), type)
        for each in _functions_in(_modules._namespace(value).get("__init__") if is_class else value):
            found.setdefault(path[-1], set()).update(_names_in(each.__code__))
    return found


def _functions_in(value: object) -> Iterator[FunctionType]:
    """Itself, and what it decorates."""
    for _ in range(_MOST_DECORATORS):
        if type(value) is FunctionType:
            yield value
        elif not any(type(value) is it for it in (classmethod, staticmethod, functools._lru_cache_wrapper)):
            return
        value = getattr(value, "__wrapped__", None)


def _names_in(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(_names_in(it) for it in code.co_consts if type(it) is CodeType))
