"""Set-ups that run once, such as `if not self.is_ready: register(); self.is_ready = True`.

The flag says what one process has done to a library. That effect does not travel, so a worker keeps its own
flag. A flag may be an attribute, an entry of a dict, or a collection of names. It is told from data by its
use: the tasks' code reads it only to skip the block that sets it, and that block leaves no other trace in the
job's variables or in what its function returns. `_loaders` has the rule for a flag that is a global.
"""

import ast
import contextlib
import copy
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure import _globals, _inheritance, _loaders, _modules, _sources
from tenure._reach import Reach, Variable, names_in, uses_in
from tenure._watch import is_plain, slots_of

_DEEPEST = 4
_MOST_PARTS = 1000
_ADDERS = {"add", "append", "setdefault"}
_COLLECTIONS = dict, list, set
_BY_ANY_NAME = {"__dict__", "setattr", "vars"}
_MISSING: Any = object()


@dataclass(frozen=True)
class _Block:
    """Statements that run only until they have set the flag."""

    function: Any
    place: tuple[Any, ...]
    """The flag as the code spells it: a name, and then attributes and keys."""
    unset: bool | None
    """The value with which they run. A collection counts as `False` for each name that it lacks."""
    statements: list[ast.stmt]


class _SetUp(NamedTuple):
    """A block, and what it and all that it may call refer to."""

    block: _Block
    objects: set[int]
    """The `id` of each global's value."""
    attributes: set[str]
    assigned: set[str]


class _Part(NamedTuple):
    variable: Variable
    keys: tuple[Any, ...]
    holder: object
    value: object


class Flag(NamedTuple):
    keys: tuple[Any, ...]
    """The way to it from its variable."""
    unset: bool | None
    beside: tuple[Any, ...]
    """Its holder's parts that the set-up may fill. If the caller's differ, the flag travels with them."""


# The caller's side


def flags_in(reach: Reach, changed: Iterable[Variable]) -> dict[Variable, list[Flag]]:
    values = {it: it.read() for it in changed if it.exists()}
    parts = [part for it, value in values.items() for part in _parts_in(_Part(it, (), None, value))]
    names = {_last_name((*it.variable.path, *it.keys)) for it in parts}
    set_ups = _set_ups(reach, names) if parts else ()
    found = [(set_up, part) for set_up in set_ups for part in parts if _is_at(set_up.block, part)]
    flags: dict[Variable, list[Flag]] = {}
    for set_up, (variable, keys, holder, value) in found:
        homes = {id(values[it.variable]) for _, it in found if it.value is value and it.holder is holder}
        if any(_may_fill(set_up, it.path[-1], own) for it, own in values.items() if id(own) not in homes):
            continue
        siblings = {it.keys[-1] for _, it in found if it.keys and it.holder is holder}
        others = {key: it for key, it in _parts_of(holder).items() if key not in siblings}
        beside = tuple(key for key, it in others.items() if _may_fill_part(set_up, holder, key, it))
        flags.setdefault(variable, []).append(Flag(keys, set_up.block.unset, beside))
    return flags


def _parts_in(whole: _Part) -> list[_Part]:
    """Those nearest to the variable."""
    found = [whole]
    for variable, keys, _, holder in found:
        if len(keys) < _DEEPEST and len(found) < _MOST_PARTS:
            parts = (it for it in _parts_of(holder).items() if type(it[0]) in (str, int))
            found += (_Part(variable, (*keys, key), holder, value) for key, value in parts)
    return found if type(whole.value) in _COLLECTIONS else found[1:]


def _last_name(path: tuple[Any, ...]) -> str:
    return next(it for it in reversed(path) if type(it) is str)


def _parts_of(value: Any) -> dict[Any, Any]:
    if issubclass(type(value), dict):
        return dict.copy(value) if dict.__len__(value) <= _MOST_PARTS else {}
    if type(value) is list:
        return dict(enumerate(value)) if len(value) <= _MOST_PARTS else {}
    if not is_plain(type(value)) or _globals.is_code(value):
        return {}
    slots = {name: getattr(value, name) for name in slots_of(value)}
    return slots | (_inheritance._entries_of(value) or {})


def _is_at(block: _Block, part: _Part) -> bool:
    (variable, keys, holder, value), place = part, block.place
    if (*variable.path, *keys)[-1] != place[-1]:
        return False
    code, namespace = block.function.__code__, block.function.__globals__
    if place[0] not in code.co_varnames[:1]:
        return _read(namespace, place) is value and (not keys or _read(namespace, place[:-1]) is holder)
    path = variable.path[-1], *keys
    if len(place) == 1 or path[1 - len(place) :] != place[1:]:
        return False
    owner = _read(variable.holder(), path[: 1 - len(place)])
    classes = (owner if issubclass(type(owner), type) else type(owner)).__mro__
    return any(f"{cls.__qualname__}.{code.co_name}" == code.co_qualname for cls in classes)


def _may_fill(set_up: _SetUp, name: object, value: object) -> bool:
    is_mentioned = id(value) in set_up.objects or name in set_up.attributes
    return name in set_up.assigned or (is_mentioned and _loaders.may_be_filled(value))


def _may_fill_part(set_up: _SetUp, holder: object, key: object, value: object) -> bool:
    is_unnamed = isinstance(holder, dict | list) or not _BY_ANY_NAME.isdisjoint(set_up.attributes)
    return type(key) in (str, int) and (is_unnamed or _may_fill(set_up, key, value))


def _set_ups(reach: Reach, names: set[str]) -> Iterator[_SetUp]:
    """Those whose flags have one of these names."""
    by_name: dict[str, list[FunctionType]] = {}
    for function in reach.functions.values():
        by_name.setdefault(function.__name__, []).append(function)
    users = [it for it in reach.functions.values() if not names.isdisjoint(names_in(it.__code__))]
    blocks = [it for function in users for it in _blocks_of(function) if _last_name(it.place) in names]
    for block in blocks:
        if _sources.script_mentions(_last_name(block.place)):
            continue
        if any(_reads(it, block, blocks) for it in users if _may_be_called(it, reach)):
            continue
        called = (it for node in _nodes_in(block.statements) for it in by_name.get(str(_name_of(node)), ()))
        bodies = {it: _sources.body_of(it) for each in {*called} for it in _loaders.calls_of(each, by_name)}
        parts = [(block.function, block.statements), *bodies.items()]
        if not any(_fills_an_argument(*it) for it in parts):
            yield _with_references(block, parts)


def _may_be_called(function: FunctionType, reach: Reach) -> bool:
    """All the methods of a class are in reach, whether or not any code names them."""
    is_method = "." in function.__code__.co_qualname and "<" not in function.__code__.co_qualname
    return not is_method or function.__name__ in reach.names or function.__name__[:2] == "__"


def _with_references(block: _Block, parts: list[tuple[FunctionType, list[ast.stmt]]]) -> _SetUp:
    set_up = _SetUp(block, set(), set(), set())
    for function, statements in parts:
        namespace, uses = function.__globals__, uses_in(function.__code__)
        if statements:
            nodes = list(_nodes_in(statements))
            names = {it.id for it in nodes if type(it) is ast.Name}
            attributes = {str(_name_of(it)) for it in nodes if type(it) is not ast.Name}
            holders = {it.value for it in nodes if type(it) is ast.Attribute}
            if any(_name_of(it) == "self" and it not in holders for it in nodes):  # As in `self[key] = row`.
                attributes |= _BY_ANY_NAME
            stores = {it.attr for it in nodes if type(it) is ast.Attribute and type(it.ctx) is not ast.Load}
        else:
            names = attributes = stores = set(names_in(function.__code__))
        set_up.objects.update(id(namespace[it]) for it in names if it in namespace)
        set_up.objects.update(map(id, function.__defaults__ or ()))
        set_up.attributes.update(attributes, names & _BY_ANY_NAME)
        set_up.assigned.update(stores, uses.assigned & names)
    return set_up


def _blocks_of(function: FunctionType) -> Iterator[_Block]:
    body = _sources.body_of(function)
    for test, runs_if, statements in _guards_in(body):
        place, unset = _tested_by(test, runs_if)
        if place is not None and _sets(statements, place, function):
            inside = {*_nodes_in(statements)}
            made = {it.id for it in inside if type(it) is ast.Name and type(it.ctx) is ast.Store}
            outside = (it for it in _nodes_in(body) if it not in inside)
            if any(type(it) is ast.Name and it.id in made for it in outside):
                continue
            # What was made before the block may be a table of the job's, unless it is the name in the test.
            given = {*function.__code__.co_varnames} - made - set(map(_name_of, ast.walk(test)))
            if given.isdisjoint(_may_be_changed_by(statements)):
                yield _Block(function, place, unset, statements)


def _may_be_changed_by(statements: list[ast.stmt]) -> Iterator[object]:
    """The names in `rows.append(row)`, `rows[0] = row` and `insert(rows, row)`."""
    places = list(_writes_in(statements))
    for node in _nodes_in(statements):
        if type(node) is ast.Expr and type(node.value) is ast.Call:
            places += node.value.func, *node.value.args[:1]
    return (it[0] for it in map(_place_of, places) if it and it[0] not in ("self", "cls"))


def _nodes_in(statements: Iterable[ast.AST]) -> Iterator[ast.AST]:
    return (it for statement in statements for it in ast.walk(statement))


def _guards_in(body: list[ast.stmt], is_last: bool = True) -> Iterator[tuple[ast.expr, bool, list[ast.stmt]]]:
    """Tests, each with an outcome and the statements that only it runs. The rest is the same after both."""
    for index, statement in enumerate(body):
        rest = body[index + 1 :]
        match statement:
            case ast.If(test, [ast.Return() as early], []):
                last = rest[-1] if rest and type(rest[-1]) is ast.Return else ast.Return(None)
                if is_last and {*map(ast.dump, (last, *_exits_in(rest)))} == {ast.dump(early)}:
                    yield test, False, [it for it in rest if it is not last]
            case ast.If(test, statements, []) if not any(_exits_in(statements)):
                yield test, True, statements
        if isinstance(statement, ast.If | ast.With | ast.For | ast.Try):
            yield from _guards_in(statement.body, is_last and not rest and type(statement) is not ast.For)


def _exits_in(statements: list[ast.stmt]) -> Iterator[ast.AST]:
    exits = ast.Return, ast.Yield, ast.YieldFrom, ast.Continue, ast.Break
    return (it for it in _nodes_in(statements) if type(it) in exits)


def _tested_by(test: ast.expr, outcome: bool) -> tuple[tuple[Any, ...] | None, bool | None]:
    """The place that it reads, and the value there that gives this outcome."""
    match test:
        case ast.UnaryOp(ast.Not(), operand):
            return _tested_by(operand, not outcome)
        case ast.Compare(_, [ast.In() | ast.NotIn() as sign], [place]):
            return _place_of(place) if outcome == (type(sign) is ast.NotIn) else None, False
        case ast.Compare(place, [ast.Is() | ast.IsNot() as sign], [ast.Constant(None)]):
            return _tested_by(place, False)[0] if outcome == (type(sign) is ast.Is) else None, None
        case ast.Call(ast.Attribute(holder, "get"), [key, *_]):
            return _place_of(ast.Subscript(holder, key, ast.Load())), outcome
        case ast.Call(ast.Name("getattr"), [holder, ast.Constant() as key, *_]):
            return _place_of(ast.Subscript(holder, key, ast.Load())), outcome
    return _place_of(test), outcome


def _place_of(node: ast.AST) -> tuple[Any, ...] | None:
    """With a key that is not a constant, the whole collection is the place."""
    match node:
        case ast.Name(name):
            return (name,)
        case ast.Attribute(holder, key) | ast.Subscript(holder, ast.Constant(key)):
            return (*start, key) if (start := _place_of(holder)) else None
        case ast.Subscript(holder):
            return _place_of(holder)
    return None


def _writes_in(statements: list[ast.stmt]) -> Iterator[ast.expr]:
    for node in _nodes_in(statements):
        match node:
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                yield node
            case ast.Expr(ast.Call(ast.Attribute(place, method))) if method in _ADDERS:
                yield place


def _sets(statements: list[ast.stmt], place: tuple[Any, ...], function: FunctionType) -> bool:
    """The statements may also leave that to another method, as in `if not self.is_ready: self.set_up()`."""
    written = {_place_of(it) for it in _writes_in(statements)}
    if place in written or any(it and it[:-1] == place for it in written):
        return True
    owner = _read(function.__globals__, tuple(function.__code__.co_qualname.split(".")[:-1]))
    names = set(map(_name_of, _nodes_in(statements)))
    steps = [it for name in names if type(it := _read(owner, (name,))) is FunctionType]
    return any(_place_of(it) == place for step in steps for it in _writes_in(_sources.body_of(step)))


def _reads(function: FunctionType, block: _Block, blocks: list[_Block]) -> bool:
    """Whether it uses the block's flag other than to skip a block, or to write to it."""
    name, body = _last_name(block.place), _sources.body_of(function)
    if name not in names_in(function.__code__) or not body:
        return name in names_in(function.__code__)
    skipped = [it.statements for it in blocks if it.function is function]
    tests = [test for test, _, statements in _guards_in(body) if statements in skipped]
    counts = [it for it in _nodes_in(body) if type(it) is ast.AugAssign]
    allowed = {*_nodes_in([*tests, *_writes_in(body)])} - {*_nodes_in(counts)}
    is_same_global = function.__globals__.get(name, _MISSING) is block.function.__globals__.get(name)
    uses = (it for it in _nodes_in(body) if _name_of(it) == name and it not in allowed)
    return any(is_same_global or type(it) is not ast.Name for it in uses)


def _fills_an_argument(function: FunctionType, statements: list[ast.stmt]) -> bool:
    """Or a closure. Nothing shows which object that is."""
    code = function.__code__
    is_method = code.co_varnames[:1] in (("self",), ("cls",))
    unknown = {*code.co_varnames[is_method : code.co_argcount + code.co_kwonlyargcount], *code.co_freevars}
    nodes = list(_nodes_in(statements))
    calls = [it.value.func for it in nodes if type(it) is ast.Expr and type(it.value) is ast.Call]
    places = filter(None, map(_place_of, [*calls, *_writes_in(statements)]))
    return any(it[0] in unknown for it in places) or any(type(it) is ast.Nonlocal for it in nodes)


def _name_of(node: ast.AST) -> object:
    match node:
        case ast.Name(name) | ast.Attribute(_, name) | ast.Constant(str(name)):
            return name
    return None


def _read(start: Any, keys: tuple[Any, ...]) -> Any:
    """It runs none of the user's code."""
    for key in keys:
        if type(start) is dict:
            start = start.get(key, _MISSING)
        else:
            is_code = issubclass(type(start), type | ModuleType)
            start = (_modules._namespace(start) if is_code else _parts_of(start)).get(key, _MISSING)
    return start


# The worker's side


@contextlib.contextmanager
def keeping(variable: Variable, flags: list[Flag]) -> Iterator[None]:
    """While the variable gets the caller's value. A set-up then counts as done only if both have done it."""
    before = [_state_of(variable, flag) for flag in flags]
    yield
    for flag, (own, beside) in zip(flags, before, strict=True):
        callers, callers_beside = _state_of(variable, flag)
        if callers is _MISSING or beside != callers_beside:
            continue
        if type(callers) in _COLLECTIONS and flag.unset is False:
            own = own if type(own) is type(callers) else ()
            kept = [it for it in own if it in callers]
            collection = _read(variable.read(), flag.keys)
            _inheritance._replace_parts(
                collection, {it: own[it] for it in kept} if type(own) is dict else kept
            )
        elif flag.keys and _is_unset(own, flag) and not _is_unset(callers, flag):
            holder, key = _read(variable.read(), flag.keys[:-1]), flag.keys[-1]
            write = type(holder).__setitem__ if isinstance(holder, dict | list) else object.__setattr__
            write(holder, key, flag.unset if own is _MISSING else own)


def _is_unset(value: object, flag: Flag) -> bool:
    is_plain_value = type(value) in (bool, int, str) or value is None
    return value is _MISSING or value is flag.unset or (is_plain_value and bool(value) is flag.unset)


def _state_of(variable: Variable, flag: Flag) -> tuple[Any, list[object]]:
    own, holder = _read(variable.read(), flag.keys), _read(variable.read(), flag.keys[:-1])
    parts = (_read(holder, (key,)) for key in flag.beside)
    beside = [None if it is _MISSING else _globals.fingerprint_of(it) for it in parts]
    return copy.copy(own) if type(own) in _COLLECTIONS else own, beside
