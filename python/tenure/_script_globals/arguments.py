"""The script's globals, for the functions and methods that a task is given.

A task's function and its arguments are separate pickles, each with a copy of the globals that it mentions. In
one process they have one namespace. So the functions of the call's own arguments, and of what the driver has
`put`, get that of the task's function. Another task's result keeps the globals that that task had,
apart from objects that equal the task's own, and that the task may change.
"""

import builtins
import enum
import functools
import gc
import itertools
import math
import sys
import weakref
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from tenure._interpreter.bytecode import defined_in, steps_of, uses_in
from tenure._interpreter.main_module import script_globals
from tenure._script_globals import namespaces, quoted
from tenure._script_globals import twins as _twins
from tenure._script_globals.namespaces import has_identity
from tenure._values import classes as _classes
from tenure.exceptions import StateError

_MOST_PARTS = 10_000


class Script:
    """A loaded function's copy of the script's globals."""

    def __init__(self, namespace: namespaces.Namespace, names: set[str], assigned: set[str]) -> None:
        """`names` are those that the function mentions, and `assigned` those that it assigns to."""
        self.namespace = namespace
        self._names, self._assigned = names, assigned
        self.is_loading_arguments = False
        self._as_sent: dict[str, object] = {}
        """Fingerprints, which are taken only if they are needed."""
        self._before_changes: dict[_twins.Path, object] = {}
        """Likewise, of the globals that the function's code changes."""
        self._has_run = False
        self._covered: namespaces.Namespace = {}
        """The function's own values, while an argument has newer ones."""
        self._times: dict[str, float] = {}
        """For the other names, the time of the value that the running task has been given."""
        self._users = Counter[str]()
        """How many functions mention each of those. Without any, its handles and views must be let go."""
        self._admitted: list[FunctionType] = []
        self._links: list[tuple[_twins.Path, object, bool]] = []
        """What those and their classes keep of the globals, and whether each is as new as the call."""
        self._linked: dict[_twins.Path, object] = {}
        """The function's objects that have taken the place of such copies."""

    @classmethod
    def of(cls, functions: list[FunctionType]) -> "Script | None":
        """`None` if they mention only code, so that there is nothing to share."""
        namespace = functions[-1].__globals__ if functions else {}
        for function in functions:
            quoted.note(function)
        codes = (each.__code__ for each in functions if each.__globals__ is namespace)
        mentioned = set[str]().union(*map(cloudpickle._extract_code_globals, codes))
        names = {name for name in mentioned if name in namespace or name not in vars(builtins)}
        if namespaces.GIVEN not in namespace and all(
            namespaces.is_code(namespace.get(name)) for name in names
        ):
            return None
        return cls(namespace, names, set[str]().union(*(uses_in(it.__code__).assigned for it in functions)))

    def enter(self) -> None:
        global current
        current, self.is_loading_arguments = self, True
        self._times.clear()

    def note_links(self, links: list[tuple[_twins.Path, object]]) -> None:
        if _classes.running is not None and not _classes.running.has_started:
            self._links += ((path, copy, self.is_loading_arguments) for path, copy in links)

    def unite(self, classes: Iterable[type]) -> None:
        """The task's inputs have been loaded, with these classes."""
        links, admitted, self._links, self._admitted = self._links, self._admitted, [], []
        twins = _twins.Twins()
        # A global that came with an argument may be a part of one of the function's, which then counts.
        for path, copy, is_new in sorted(links, key=lambda it: it[0][0] in self._names):
            if (own := self._own_for(path, copy, is_new)) is not None and own is not copy:
                twins[id(copy)] = own
        if twins:
            others = self._times.keys() & self.namespace.keys()
            _twins.replace([*admitted, *classes], [self.namespace[it] for it in others], twins)
            self.namespace.update({it: _twins.twin_of(self.namespace[it], twins) for it in others})

    def _own_for(self, path: _twins.Path, copy: object, is_new: bool) -> object:
        """`None` if the task has no such object. An earlier task may have put another in its place."""
        name, own = path[0], _twins.find(self.namespace, path)
        if name not in self._names or name in self._covered:
            is_given = (name in self._times or name in self._covered) and type(own) is type(copy)
            return own if is_given and (own is copy or namespaces.are_equal(own, copy)) else None
        if path not in self._linked:
            is_in_place = name not in self._assigned and _twins.stays_in_place(self.namespace, path)
            is_sure = not self._has_run or is_in_place
            if type(own) is not type(copy) or not (is_sure or namespaces.are_equal(own, copy)):
                return None
            self._linked[path] = own
        own = self._linked[path]
        return own if type(own) is type(copy) and (is_new or self._was_equal(path, own, copy)) else None

    def _was_equal(self, path: _twins.Path, own: object, copy: object) -> bool:
        """Now, or before the function's tasks changed its own."""
        theirs, now = map(namespaces.fingerprint_of, (copy, own))
        as_sent = self._before_changes.setdefault(path, None if self._has_run else now)
        return theirs is not None and theirs in (now, as_sent)

    def leave(self) -> None:
        global current
        for loaded in (self._admitted, self._links):
            loaded.clear()
        current, self._has_run = None, True
        while self._covered:
            name, value = self._covered.popitem()
            self.namespace[name] = value

    def confirm(self, classes: Iterable[type], own_code: set[CodeType]) -> None:
        """Raises if the task may have called a result's method, which did not see what it set."""
        methods, callers = self._methods_and_callers(classes, own_code)
        if not (changed := set[str]().union(*map(globals_changed_by, callers))):
            return
        called = _with_helpers(methods, {"__call__"}.union(*map(self._attributes_in, callers)))
        # What they change themselves is their own, such as a table that they load on first use.
        changed.difference_update(*(globals_changed_by(it.__code__) for it in called))
        for function in called:
            for name in changed.intersection(cloudpickle._extract_code_globals(function.__code__)):
                keys = _keys_read(function.__code__, name)
                own, theirs = (_parts(it.get(name), keys) for it in (self.namespace, function.__globals__))
                if namespaces.fingerprint_of(own) != namespaces.fingerprint_of(theirs):
                    error = StateError(
                        f"This task changes the script's {name!r}, but {function.__qualname__} came with "
                        "another task's result, and has that task's value. Pass it as an argument, or put it "
                        "in a module with the class."
                    )
                    error.variables = [f"__main__.{name}"]
                    raise error

    def prefer_own_methods(self, bodies: Iterable[tuple[type, _classes.Attributes]]) -> None:
        """A class came with a `put` and with a newer result. The methods of the `put` have these globals."""
        for cls, body in bodies:
            present = dict(_methods_in(vars(cls)))
            for name, method in _methods_in(body):
                is_same = name in present and present[name].__code__ == method.__code__
                if is_same and method.__globals__ is self.namespace is not present[name].__globals__:
                    _classes.assign(cls, name, body[name])

    def share(self, classes: Iterable[type], own_code: set[CodeType]) -> None:
        """Gives results' methods the objects that the task may change, in place of their equal copies."""
        methods, callers = self._methods_and_callers(classes, own_code)
        changed = self.namespace.keys() & set[str]().union(*map(globals_changed_by, callers))
        for namespace in {id(it.__globals__): it.__globals__ for _, it in methods}.values():
            for name in changed & namespace.keys():
                is_data = has_identity(namespace[name]) and not namespaces.is_code(namespace[name])
                is_apart = is_data and _is_only_in(namespace, name)
                if is_apart and self._was_equal((name,), self.namespace[name], namespace[name]):
                    namespace[name] = self.namespace[name]

    def _methods_and_callers(
        self, classes: Iterable[type], own_code: set[CodeType]
    ) -> tuple[list[tuple[str, FunctionType]], set[CodeType]]:
        methods = [
            (name, it)
            for cls in classes
            for name, it in _methods_in(vars(cls))
            if it.__globals__ is not self.namespace and namespaces.is_of_the_script(it)
        ]
        # The task's function may have been sent with the same methods.
        return methods, own_code - {it.__code__ for _, it in methods} if methods else set()

    def _attributes_in(self, code: CodeType) -> set[str]:
        """Not those of modules, since `statistics.mean` calls no result's `mean`."""
        names = set[str]().union(*(self._attributes_in(it) for it in code.co_consts if type(it) is CodeType))
        for last, step in itertools.pairwise(steps_of(code)):
            is_global = last.opname == "LOAD_GLOBAL" and not step.is_jump_target
            is_module = is_global and type(self.namespace.get(last.argval)) is ModuleType
            if step.opname in ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR") and not is_module:
                names.add(step.argval)
        return names

    def admit(self, function: FunctionType, values: namespaces.Namespace, time: int) -> None:
        if others := values.keys() - self._names:
            self._users.update(others)
            weakref.finalize(function, Script._release, weakref.ref(self), others).atexit = False
        if _classes.running is not None and not _classes.running.has_started:
            self._admitted.append(function)
        for name, value in values.items():
            if name in others:
                self._add(name, value, math.inf if self.is_loading_arguments else time)
            elif name not in self.namespace:  # Only the function's code defines it.
                self.namespace[name] = value
            # An input's value is older than the call, at which the function's was checked.
            elif self.is_loading_arguments and name not in self._covered and self._differs(name, value):
                self._covered[name], self.namespace[name] = self.namespace[name], value

    def _add(self, name: str, value: object, time: float) -> None:
        """As with a class's attributes, the newest counts, and nothing changes once the task has started."""
        is_running = _classes.running is None or _classes.running.has_started
        is_given = name in self._times and name in self.namespace
        if not is_given or (time > self._times[name] and not is_running):
            self.namespace[name], self._times[name] = value, time

    def _differs(self, name: str, value: object) -> bool:
        """The caller pickles the function again after an assignment, but cannot see inside every object."""
        if value is self.namespace[name] or not has_identity(value) or namespaces.is_code(value):
            return False
        fingerprint = namespaces.fingerprint_of(value)
        if name not in self._as_sent:
            is_used = self._has_run or _classes.running is None or _classes.running.has_started
            self._as_sent[name] = fingerprint if is_used else namespaces.fingerprint_of(self.namespace[name])
        return fingerprint != self._as_sent[name]

    @staticmethod
    def _release(reference: "weakref.ref[Script]", names: Iterable[str]) -> None:
        if (script := reference()) is not None:
            for name in names:
                script._users[name] -= 1
                if not script._users[name]:
                    script.namespace.pop(name, None)


current: Script | None = None
"""That of the running task."""


@functools.lru_cache(maxsize=4096)
def globals_changed_by(code: CodeType) -> frozenset[str]:
    """By an assignment to one, to its attribute or to its item, or by a method such as `append`."""
    uses, steps = uses_in(code), steps_of(code)
    stores = {it.start for it in steps if it.opname == "STORE_ATTR"}
    holders = (it.argval for it in steps if it.opname == "LOAD_GLOBAL" and it.start in stores)
    inner = (globals_changed_by(it) for it in code.co_consts if type(it) is CodeType)
    return frozenset(uses.assigned).union(uses.filled, holders, *inner)


@functools.lru_cache(maxsize=4096)
def _keys_read(code: CodeType, name: str) -> tuple[object, ...] | None:
    """`None` unless the code uses that global only as in `MARKET["rate"]` or `MARKET.rate`."""
    if any(name in names_in(it) for it in defined_in(code)):
        return None
    steps, keys = steps_of(code), []
    for step, key, last in zip(steps, steps[1:], [*steps[2:], steps[-1]], strict=False):
        if (step.opname, step.argval) == ("LOAD_GLOBAL", name):
            if key.opname != "LOAD_ATTR" and (key.opname, last.opname) != ("LOAD_CONST", "BINARY_SUBSCR"):
                return None
            keys.append(key.argval)
    return tuple(keys)


def _is_only_in(namespace: namespaces.Namespace, *names: str) -> bool:
    """Whether nothing else refers to those values or to their parts, as an attribute of the result may."""
    parts, references = [namespace[it] for it in names], Counter(id(namespace[it]) for it in names)
    for at in range(_MOST_PARTS):
        if at == len(parts):
            # The list and the call's argument are the other two.
            return all(sys.getrefcount(parts[it]) == references[id(parts[it])] + 2 for it in range(at))
        parts += _new_parts_of(parts[at], references)
    return False


def _new_parts_of(value: object, references: Counter[int]) -> Iterator[object]:
    for part in gc.get_referents(value):
        is_constant = type(part).__hash__ not in (None, vars(object)["__hash__"]) and not gc.is_tracked(part)
        if (
            part is not None
            and not is_constant
            and not namespaces.is_code(part)
            and not isinstance(part, enum.Enum)
        ):
            references[id(part)] += 1
            yield from [part] if references[id(part)] == 1 else ()


def _parts(value: object, keys: tuple[object, ...] | None) -> object:
    table = value if type(value) is dict else getattr(value, "__dict__", {})
    return (
        [table[key] for key in keys]
        if keys and all(type(it) is str and it in table for it in keys)
        else value
    )


def _methods_in(attributes: Mapping[str, Any]) -> Iterator[tuple[str, FunctionType]]:
    for name, value in dict(attributes).items():
        function = getattr(value, "__func__", None) if type(value) in (classmethod, staticmethod) else value
        if type(function := value.fget if type(value) is property else function) is FunctionType:
            yield name, function


def names_in(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(names_in(it) for it in code.co_consts if type(it) is CodeType))


def _with_helpers(methods: list[tuple[str, FunctionType]], names: set[str]) -> list[FunctionType]:
    """Those that code with these names may call, and the functions that they call."""
    found: dict[FunctionType, None] = {}
    while new := [it for name, it in methods if name in names and it not in found]:
        found |= dict.fromkeys(new)
        for function in new:
            names |= (mentioned := names_in(function.__code__))
            values = ((name, function.__globals__.get(name)) for name in mentioned)
            methods += (
                (name, it)
                for name, it in values
                if type(it) is FunctionType and namespaces.is_of_the_script(it)
            )
    return list(found)


def is_callers(function: FunctionType) -> bool:
    """Whether it has the caller's own script, and not a copy that came with a result."""
    own = script_globals() if current is None else current.namespace
    return function.__globals__ is own


def reduce(reduced: Any) -> Any:
    """Takes what cloudpickle makes of one of the script's functions."""
    _, arguments, state, *_ = reduced
    is_drivers = _classes.running is None
    return make_function, (is_drivers, *arguments), (state, _classes.now()), None, None, set_state


def new_search(value: object) -> _twins.Search:
    return _twins.Search(namespaces.of_the_caller(), value)


def with_links(code: Any, reduced: Any, search: _twins.Search) -> Any:
    """Takes the reduction of one of the script's functions or classes. See `twins`."""
    if type(reduced) is not tuple or len(reduced) < 6:
        return reduced
    make, arguments, state, *_, setter = reduced
    if type(code) is FunctionType:
        values = state[0][1]["__globals__"]
        links = search.links_of([*_twins.kept_by(code), *values.values()])
    else:
        links = search.links_of([it for name, it in state[1].items() if name[:2] != "__"])
    if not links:
        return reduced
    return make, arguments, (setter, state, links, _classes.running is None), None, None, set_state_and_links


def set_state_and_links(code: Any, whole: tuple[Any, Any, list[tuple[_twins.Path, object]], bool]) -> None:
    setter, state, links, is_drivers = whole
    setter(code, state)
    if current is not None and (is_drivers or current.is_loading_arguments):
        current.note_links(links)


def make_function(is_drivers: bool, code: Any, copy: namespaces.Namespace, *rest: Any) -> Any:
    is_shared = current is not None and (is_drivers or current.is_loading_arguments)
    return cloudpickle._make_function(code, current.namespace if current and is_shared else copy, *rest)


def set_state(function: FunctionType, dated: tuple[Any, int]) -> None:
    state, time = dated
    if (task := _classes.running) is not None:
        task.functions.setdefault(state[1]["__qualname__"], function)
    if current is not None and function.__globals__ is current.namespace:
        current.admit(function, state[1]["__globals__"], time)
        state[1]["__globals__"] = {}
    cloudpickle._function_setstate(function, state)
