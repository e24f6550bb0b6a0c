"""The script's variables that both an actor and its argument's code have, where one process would have one.

Such a variable has three values: that of the actor's creation, the actor's own, and the caller's.
**If the caller has changed none of them, the argument's code has the very objects that the actor's code
changes.** A change by the caller rules out all, since one may be a cache of what was computed from another.
Of any other variable it reads whichever value has changed, and raises if both have.
"""

import builtins
import functools
import sys
from collections import ChainMap
from collections.abc import Callable, ItemsView, Iterator, ValuesView
from types import CodeType
from typing import Any

from tenure._actors import uses
from tenure._inspection import declarations, digests, modules, reach
from tenure._interpreter.bytecode import globals_assigned_by, globals_changed_by, names_in
from tenure._script_globals.namespaces import Namespace
from tenure._values.watch import Watch

_JOINED = "__tenure_globals__"


class Variable:
    """A global that the actor has had since its creation."""

    def __init__(self, namespace: Namespace, name: str) -> None:
        self._namespace, self._name = namespace, name
        self.at_creation = digest_of(namespace.get(name, modules.ABSENT))
        self.definitions = _definitions_in(namespace.get(name))
        self.at_assignment: int | None = None
        """The actor's digest when the caller last assigned it, which undid the actor's changes until then."""
        self._known: tuple[Watch, int] | None = None

    def digest(self) -> int:
        if (known := self._known) is None or known[0].has_changed():
            (watch := Watch()).add_variables(self._namespace, [self._name])
            watch.begin()
            known = self._known = watch, digest_of(self._namespace.get(self._name, modules.ABSENT))
        return known[1]

    def lacks_change(self, callers: object) -> bool:
        """Whether the caller has changed it, and the actor's own code would not see that."""
        return (digest := digest_of(callers)) != self.at_creation and digest != self.digest()

    def began_as(self, callers: object) -> bool:
        return digest_of(callers) == self.at_creation and _definitions_in(callers) == self.definitions


_own: Namespace = {}
_variables: dict[tuple[int, str], Variable] = {}
"""By namespace and name. A constructor's argument that is a task's result has a namespace of its own."""
_code = set[CodeType]()
"""That of the actor's class, and of its constructor's arguments."""


def note_creation(namespace: Namespace, code: set[CodeType]) -> None:
    global _own, _code
    _own, _code = namespace, code
    for name in namespace.copy():
        if name[:2] != "__" and not is_exempt(name):
            variable(namespace, name)


def note_assigned(names: list[str], argument: object) -> object:
    """A step in the pickle of a call's argument. See `new_globals`."""
    for each in filter(None, map(_own_variable, names)):
        each.at_assignment = each.digest()
    return argument


def note_method(name: str) -> None:
    """It may repeat a change that the caller's assignment has undone, which no digest would show."""
    if assigned := {key: it for (_, key), it in _variables.copy().items() if it.at_assignment is not None}:
        names = {name}
        while more := set[str]().union(*(names_in(it) for it in _code if it.co_name in names)) - names:
            names |= more
        for key in names & assigned.keys():
            assigned[key].at_assignment = None


def variable(namespace: Namespace, name: str) -> Variable:
    if (key := (id(namespace), name)) not in _variables:
        _variables[key] = Variable(namespace, name)
    return _variables[key]


def _own_variable(name: str) -> Variable | None:
    if name not in _own:
        return None
    if (key := (id(_own), name)) not in _variables and not is_exempt(name):
        new = Variable(_own, name)
        new.at_creation, _variables[key] = digest_of(modules.ABSENT), new  # The actor has defined it since.
    return _variables.get(key)


def is_exempt(name: str) -> bool:
    return declarations.is_local(full := f"__main__.{name}") or full in declarations.in_force.constant


def digest_of(value: object) -> int:
    if value is modules.ABSENT:
        return 0
    scope = declarations.scope(declarations.in_force, ())
    return digests.digest_of(value, scope._replace(names_the_script=True)).digest


def _definitions_in(value: Any) -> object:
    """A digest has only the names of the script's functions, which the caller may have defined again."""
    inner = [value.__wrapped__] if type(value) is reach.Cached else []
    functions = reach.functions_among(reach.with_closures(inner or [value]))
    return {it.__code__ for it in functions}, digest_of([*inner, *map(reach.kept_by, functions)])


def _changed_apart_from(arguments_code: set[CodeType]) -> set[str]:
    """By the actor's other code. A caller's `MEMO.clear()` cannot be seen, so no other global is shared."""
    code = _code - arguments_code
    clears = any("cache_clear" in names_in(it) for it in code)
    cached = {name for name, it in _own.copy().items() if clears and type(it) is reach.Cached}
    return cached.union(*map(globals_changed_by, code))


def _has_state(value: object) -> bool:
    return type(value) is reach.Cached or bool(reach.mutable_among(reach.objects_in([value])))


class _Globals(dict[str, Any]):
    """Those of one argument. Every read is checked, since an actor may undo a change between two."""

    def __init__(self, copy: Namespace) -> None:
        super().__init__(dict.items(copy))
        self.code = set[CodeType]()
        self.assigned_here, self.changed_here = set[str](), set[str]()
        """Unless it is shared, what the argument's code changes is its own, such as a cache."""
        self._shared: set[str] | None = None
        self._is_comparing = False
        self._as_sent: dict[str, int] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(super().items())

    def copy(self) -> "_Globals":
        """Pandas looks up a query's variables in a copy."""
        shared, other = self._shared_names(), _Globals(self)
        other.changed_here, other._shared = self.changed_here.copy(), shared
        return other

    def __iter__(self) -> Iterator[str]:
        """Unless this is overridden, `dict(...)`, `**` and `update` copy the entries unchecked."""
        return super().__iter__()

    def items(self) -> Any:
        return ItemsView(self)

    def values(self) -> Any:
        return ValuesView(self)

    def get(self, name: str, default: Any = None, /) -> Any:
        if name in self._shared_names():
            return _own.get(name, default)
        value = super().get(name, modules.ABSENT)
        if name not in self.changed_here and (own := _own_variable(name)) is not None:
            value = self._latest(name, value, own)
        return default if value is modules.ABSENT else value

    def __getitem__(self, name: str) -> Any:
        if (value := self.get(name, modules.ABSENT)) is not modules.ABSENT:
            return value
        builtin = vars(builtins)[name]
        return functools.partial(_run_text, builtin) if name in ("eval", "exec") else builtin

    def _shared_names(self) -> set[str]:
        if self._shared is None:
            if (use := uses.current.get()) is not None and use.stage < uses.RUNNING:
                return set()  # The pickle may be only half loaded.
            with uses.lock:
                if self._shared is None:
                    if self._is_comparing:  # Taking a digest may read these globals.
                        return set()
                    self._is_comparing = True
                    self._shared = self._find_shared()
        return self._shared

    def _find_shared(self) -> set[str]:
        sent = super().__getitem__
        common = {name: it for name in self if name[:2] != "__" and (it := _own_variable(name))}
        # Python does not tell this class of an assignment. And a flag must stay with its table.
        if self.assigned_here or not self.changed_here <= common.keys():
            return set()
        if not all(it.began_as(sent(name)) for name, it in common.items()):
            return set()
        if reach.held_elsewhere(list(map(sent, common))):  # The argument has another way to reach its copy.
            return set()
        moved = {name for name, it in common.items() if it.digest() != it.at_creation}
        moved = moved.difference(*map(globals_changed_by, _code & self.code))
        names = (_changed_apart_from(self.code) | moved) & common.keys()
        return {name for name in names if common[name].at_assignment is None and _has_state(sent(name))}

    def _latest(self, name: str, sent: object, variable: Variable) -> object:
        if (own := variable.digest()) == (first := variable.at_creation):
            return sent
        if name not in self._as_sent:
            self._as_sent[name] = digest_of(sent)
        if self._as_sent[name] not in (first, own):
            uses.refuse(
                f"The actor and its caller have both changed {name}, and code that came with an argument has "
                "read it. Pass the value in the call, or keep it in the object.",
                f"__main__.{name}",
            )
        return _own[name] if self._as_sent[name] == first and own != variable.at_assignment else sent


def _run_text(
    run: Callable[..., Any], source: Any, /, globals: Any = None, locals: Any = None, **options: Any
) -> Any:
    """`eval` and `exec` read their globals' entries directly, but use `__getitem__` of their locals."""
    if globals is None:
        frame = sys._getframe(1)
        globals, locals = frame.f_globals, frame.f_locals if locals is None else locals
    if isinstance(globals, _Globals) and locals is not None:
        locals = ChainMap(locals, globals)
    return run(source, globals, locals, **options)


def for_an_argument(copy: Namespace, code: CodeType) -> Namespace:
    """`copy` is the dict that a pickle gives to each of its functions."""
    joined: _Globals = copy.get(_JOINED) or copy.setdefault(_JOINED, _Globals(copy))
    joined.code.add(code)
    joined.assigned_here.update(globals_assigned_by(code))
    joined.changed_here.update(globals_changed_by(code))
    return joined
