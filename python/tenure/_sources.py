"""What the program's source shows about its variables, where their values cannot."""

import ast
import contextlib
import functools
from collections.abc import Iterable, Iterator
from typing import Any

from tenure import _modules
from tenure._main_module import script_globals
from tenure._reach import Variable, has_identity

_EMPTY = {"None", "0", "[]", "{}", "dict()", "list()", "set()"}


def parse(source: str | bytes) -> ast.Module:
    with contextlib.suppress(Exception):
        return ast.parse(source)
    return ast.Module([], [])


def script_sets(variable: Variable, getters: Iterable[str] = ()) -> bool:
    """As in `config.CURVE = curve` or `config.curve()[0] = 1`. A reset or a `+=` does not count."""
    namespace, holder, name = script_globals(), variable.holder(), variable.path[-1]
    names = {key for key, it in namespace.copy().items() if it is holder}
    names.add(holder.__name__.rpartition(".")[2])
    spellings = {(it, name) for it in names}
    value: Any = variable.read()
    # A copy would not write to the file. What `astype` makes of a map has that type too, but no mode.
    is_a_file = type(value).__name__ == "memmap" and value.mode not in ("c", None)
    for getter in () if is_a_file else getters:
        spellings.update((it, f"{getter}()") for it in names)
        if namespace.get(getter) is vars(holder).get(getter):
            spellings.add(("", f"{getter}()"))
    # Any other name means something of the script's own.
    aliases = namespace.copy() if has_identity(value) and not is_a_file else namespace.keys() & {name}
    spellings.update(("", it) for it in aliases if namespace.get(it) is value)
    return any(not spellings.isdisjoint(_set_in(source)) for source in sources_of_the_script())


@functools.lru_cache(maxsize=256)
def getters_of(name: str, module: _modules.Record) -> set[str]:
    """The functions that return that global itself."""
    functions = (it for it in parse(module.source()).body if type(it) is ast.FunctionDef)
    returns = ((each.name, it.value) for each in functions for it in ast.walk(each) if type(it) is ast.Return)
    return {function for function, it in returns if type(it) is ast.Name and it.id == name}


def script_calls(name: str) -> bool:
    """A reset, as in `start(0)`, does not count."""
    return any(name in _called_in(source) for source in sources_of_the_script())


def sources_of_the_script() -> list[str | bytes]:
    """A notebook has one for each cell that has run. IPython may also be running a file beside them."""
    namespace = script_globals()
    cells = namespace.get("_ih")
    return [*(cells if type(cells) is list else ()), _source_at(str(namespace.get("__file__")))]


@functools.cache
def _source_at(path: str) -> bytes:
    return _modules.Record(path).source()


@functools.lru_cache(maxsize=4096)
def _called_in(source: str | bytes) -> set[str]:
    calls = (it for it in ast.walk(parse(source)) if type(it) is ast.Call)
    return {_spelling_of(it.func)[1] for it in calls if not _is_reset(it)}


def _is_reset(call: ast.Call) -> bool:
    return _EMPTY.issuperset(map(ast.unparse, [*call.args, *(it.value for it in call.keywords)]))


@functools.lru_cache(maxsize=4096)
def _set_in(source: str | bytes) -> set[tuple[str, str]]:
    found = set[tuple[str, str]]()
    for node in ast.walk(parse(source)):
        match node:
            case ast.Assign(_, value) if (
                ast.unparse(value) in _EMPTY and type(node.targets[0]) is ast.Attribute
            ):
                pass
            case ast.Assign(targets):
                found.update(it for target in targets for it in _places_in(target))
            case ast.For(target) | ast.AugAssign(ast.Subscript() as target):
                found.update(_places_in(target))
            case ast.Call(ast.Attribute(place, "append" | "extend" | "fill" | "update")):
                found.add(_spelling_of(place))
    return found


def _places_in(target: ast.expr) -> Iterator[tuple[str, str]]:
    """What is assigned to, and all that it is a part of. A plain name is only the script's own."""
    for each in target.elts if isinstance(target, ast.Tuple | ast.List) else ():
        yield from _places_in(each)
    if isinstance(target, ast.Attribute):
        yield _spelling_of(target)
    while isinstance(target, ast.Attribute | ast.Subscript):
        yield _spelling_of(target := target.value)


def _spelling_of(node: ast.expr) -> tuple[str, str]:
    """The last two names of `package.config.CURVE`."""
    match node:
        case ast.Attribute(holder, name):
            return _spelling_of(holder)[1] or "?", name
        case ast.Name(name):
            return "", name
        case ast.Call(function):
            holder_name, name = _spelling_of(function)
            return holder_name, f"{name}()"
    return "", ""
