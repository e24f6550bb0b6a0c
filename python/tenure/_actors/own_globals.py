"""The script's variables that both an actor and its argument's code have, where one process would have one.

Such a variable has three values: that of the actor's creation, the actor's own, and the caller's.
**The argument's code reads whichever has changed, and raises if both have.**
"""

import builtins
import functools
import sys
from collections import ChainMap
from collections.abc import Callable
from types import CodeType
from typing import Any

from tenure._actors import uses
from tenure._inspection import declarations, digests, modules
from tenure._interpreter.bytecode import globals_changed_by
from tenure._script_globals.namespaces import Namespace
from tenure._values.watch import Watch

_JOINED = "__tenure_globals__"

_own: Namespace = {}
_at_creation: dict[str, int] = {}
_present: dict[str, tuple[Watch, int]] = {}


def note_creation(namespace: Namespace) -> None:
    global _own
    _own = namespace
    for name, value in namespace.copy().items():
        if name[:2] != "__" and not is_exempt(name):
            _at_creation[name] = digest_of(value)


def is_exempt(name: str) -> bool:
    return declarations.is_local(full := f"__main__.{name}") or full in declarations.in_force.constant


def digest_of(value: object) -> int:
    if value is modules.ABSENT:
        return 0
    scope = declarations.scope(declarations.in_force, ())
    return digests.digest_of(value, scope._replace(names_the_script=True)).digest


def lacks_change(name: str, callers: object) -> bool:
    """Whether the caller has changed the variable, and the actor's own code would not see that."""
    if name not in _at_creation or (digest := digest_of(callers)) == _at_creation[name]:
        return False
    return digest != _digest_of_own(name)


def _digest_of_own(name: str) -> int:
    if (known := _present.get(name)) is None or known[0].has_changed():
        (watch := Watch()).add_variables(_own, [name])
        watch.begin()
        known = _present[name] = watch, digest_of(_own.get(name, modules.ABSENT))
    return known[1]


class _Globals(dict[str, Any]):
    """Those of one argument. Every read is checked, since an actor may undo a change between two."""

    def __init__(self, copy: Namespace) -> None:
        super().__init__(copy)
        self.changed_here: set[str] = set()
        """What the argument's code changes is its own, such as a cache."""
        self._as_sent: dict[str, int] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.items())

    def copy(self) -> "_Globals":
        """Pandas looks up a query's variables in a copy."""
        other = _Globals(self)
        other.changed_here = self.changed_here.copy()
        return other

    def __getitem__(self, name: str) -> Any:
        value = self.get(name, modules.ABSENT)
        if name in _own and name not in self.changed_here and (name in _at_creation or not is_exempt(name)):
            value = self._latest(name, value)
        if value is not modules.ABSENT:
            return value
        builtin = vars(builtins)[name]
        return functools.partial(_run_text, builtin) if name in ("eval", "exec") else builtin

    def _latest(self, name: str, sent: object) -> object:
        if (own := _digest_of_own(name)) == (first := _at_creation.get(name, 0)):
            return sent
        if name not in self._as_sent:
            self._as_sent[name] = digest_of(sent)
        if self._as_sent[name] not in (first, own):
            uses.refuse(
                f"The actor and its caller have both changed {name}, and code that came with an argument has "
                "read it. Pass the value in the call, or keep it in the object.",
                f"__main__.{name}",
            )
        return _own[name] if self._as_sent[name] == first else sent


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
    joined.changed_here.update(globals_changed_by(code))
    return joined
