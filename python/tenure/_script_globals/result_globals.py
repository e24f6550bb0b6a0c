"""The globals of the script's functions and methods in another task's result.

They have the values that that task had, where one process would have one variable for both tasks. If such a
value equals the reading task's, and nothing else in the result refers to it, the two become one variable.
Otherwise the result keeps its own, and **reading that after the task has changed its variable raises.**
"""

import builtins
import functools
import inspect
from collections.abc import Callable, Iterable
from types import CodeType, FunctionType
from typing import Any, NamedTuple, NoReturn

from cloudpickle import cloudpickle

from tenure._inspection import declarations, reach, refusal
from tenure._interpreter.bytecode import globals_assigned_by, globals_changed_by
from tenure._script_globals import namespaces
from tenure._script_globals.namespaces import Namespace, fingerprint_of, is_code
from tenure._values import classes
from tenure._values.watch import Watch

_OWN = "__tenure_globals__"
_LINKS = "__tenure_links__"
_ABSENT = object()
_BUILTINS = vars(builtins)


def receive_links(links: dict[str, list[str]]) -> None:
    """A step in the pickle of a function. See `anchors.other_names`."""
    for function in namespaces.loading or ():
        function.__globals__[_LINKS] = links


class _Baseline(NamedTuple):
    """One of the task's variables, as it was when a result was loaded."""

    watch: Watch
    fingerprint: object


class TasksGlobals:
    """A loaded function's globals, as the results that its tasks read are compared with them."""

    def __init__(self, namespace: Namespace, code: set[CodeType]) -> None:
        self.namespace, self._own_code = namespace, code
        self.code = code.copy()
        """With that of the running task's arguments."""
        self._as_sent = {name: it for name, it in namespace.items() if type(it) in reach.ATOMS}
        self._earliest: dict[str, object] = {}
        self._baselines: dict[str, _Baseline] = {}
        self._results: list[_Globals] = []
        for name in set[str]().union(*namespace.get(_LINKS, {}).values()):
            self.baseline_of(name)

    def enter(self) -> None:
        assert classes.running is not None
        classes.running.globals_for = self._globals_for

    def note_argument(self, code: CodeType) -> None:
        self.code.add(code)

    def leave(self) -> None:
        """It comes before the task's own result is pickled, which reads those globals too."""
        if classes.running is not None:
            classes.running.globals_for = None
        while self._results:
            self._results.pop().release()
        for baseline in self._baselines.values():
            baseline.watch.expire()
        if len(self.code) > len(self._own_code):
            self.code = self._own_code.copy()

    def _globals_for(self, copy: Namespace, code: CodeType) -> Namespace:
        """`copy` is the dict that the result's pickle gives to each of its functions."""
        if _OWN not in copy:
            self._results.append(copy.setdefault(_OWN, _Globals(copy)))
        own: _Globals = copy[_OWN]
        own.code.add(code)
        for name in self.namespace.keys() & cloudpickle._extract_code_globals(code):
            value = self.namespace[name]
            if type(value) is reach.Cached and not self.assigns(name):
                own.checks[name], own.__class__ = functools.partial(own.share_cache, name, value), _Checked
            elif not (reach.is_constant(type(value)) or is_code(value)) or self.assigns(name):
                own.expect(name, self)
        for name in (links := self.namespace.get(_LINKS, {})).keys() & cloudpickle._extract_code_globals(
            code
        ):
            if name not in own.checks and not declarations.is_local(f"__main__.{name}"):
                own.checks[name], own.__class__ = (
                    functools.partial(self._check_parts, name, links[name]),
                    _Checked,
                )
        return own

    def _check_parts(self, holder: str, names: list[str]) -> None:
        for name in names:
            if self.baseline_of(name).fingerprint != self._earliest[name] and not declarations.is_local(
                f"__main__.{name}"
            ):
                _refuse(name, f"that task's {holder}, with another copy of it")

    def assigns(self, name: str) -> bool:
        return name in self._assigned or name in _union(globals_assigned_by, self.code - self._own_code)

    @functools.cached_property
    def _assigned(self) -> set[str]:
        return _union(globals_assigned_by, self._own_code)

    def baseline_of(self, name: str) -> _Baseline:
        if (known := self._baselines.get(name)) is None or known.watch.has_changed():
            (watch := Watch()).add_variables(self.namespace, [name])
            watch.begin()
            known = self._baselines[name] = _Baseline(watch, fingerprint_of(self.namespace.get(name)))
            if name not in self._earliest:
                is_kept = name in self._as_sent
                self._earliest[name] = fingerprint_of(self._as_sent[name]) if is_kept else known.fingerprint
        return known

    def has_had(self, name: str, fingerprint: object, baseline: _Baseline) -> bool:
        """The function's earlier tasks may have changed it since it was sent."""
        return fingerprint is not None and fingerprint in (baseline.fingerprint, self._earliest[name])

    def code_apart_from(self, of_a_result: set[CodeType]) -> set[CodeType]:
        """The function may have the same methods as the result. Helpers that the rest mentions count."""
        found = list(self.code - of_a_result)
        for code in found:
            values = map(self.namespace.get, cloudpickle._extract_code_globals(code))
            found += {it.__code__ for it in values if type(it) is FunctionType} & of_a_result - {*found}
        return set(found)


class _Globals(dict[str, Any]):
    """Those of one result. It becomes a `_Checked`, which is slower, only while a read needs a check."""

    def __init__(self, copy: Namespace) -> None:
        super().__init__(copy)
        self.code = set[CodeType]()
        self.expected: dict[str, _Variable] = {}
        self.checks: dict[str, Callable[[], None]] = {}

    def expect(self, name: str, task: TasksGlobals) -> None:
        if name not in self.expected and name not in self.checks:
            self.expected[name], self.__class__ = _Variable(name, self, task), _Checked

    def share_cache(self, name: str, tasks: Any) -> None:
        """Otherwise the result would keep what the task has cleared from that function's cache."""
        self.checks.pop(name, None)
        code = [getattr(inspect.unwrap(it), "__code__", it) for it in (self.get(name, tasks), tasks)]
        if code[0] == code[1]:
            self[name] = tasks

    def release(self) -> None:
        self.expected, self.checks, self.__class__ = {}, {}, _Globals

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.items())


class _Checked(_Globals):
    def __getitem__(self, name: str) -> Any:
        if self.expected and classes.running is not None and classes.running.has_started:
            self._settle()
        if (check := self.checks.get(name)) is not None:
            check()
        return _BUILTINS[name] if (value := self.get(name, _ABSENT)) is _ABSENT else value

    def _settle(self) -> None:
        variables = [
            it for name in list(self.expected) if name in self and (it := self.expected.pop(name, None))
        ]
        tasks_code = variables[0].task.code_apart_from(self.code) if variables else set()
        mentioned = _union(cloudpickle._extract_code_globals, tasks_code)
        for variable in variables:
            if variable.name in mentioned and (check := variable.settle(tasks_code)) is not None:
                self.checks[variable.name] = check
        if not self.expected and not self.checks:
            self.release()


class _Variable:
    """A global that both the task and a result have."""

    def __init__(self, name: str, result: _Globals, task: TasksGlobals) -> None:
        self.name, self.task, self._result = name, task, result
        self._baseline = task.baseline_of(name)
        self._is_late = classes.running is not None and classes.running.has_started
        self._fingerprint: object = None
        self._last: object = None

    def settle(self, tasks_code: set[CodeType]) -> Callable[[], None] | None:
        """Returns what to call before each read."""
        name, result, task = self.name, self._result, self.task
        is_apart = not reach.held_elsewhere([result.get(name)])
        self._fingerprint = fingerprint_of(result.get(name))
        if is_apart and task.has_had(name, self._fingerprint, self._baseline):
            self._last = result.get(name)
            self._follow()
            return self._follow if task.assigns(name) else None
        # What the result's own code changes is its own, such as a cache.
        if name in _union(globals_changed_by, result.code) or declarations.is_local(f"__main__.{name}"):
            return None
        may_have_changed = self._is_late and name in _union(globals_changed_by, tasks_code)
        return (
            self._refuse
            if may_have_changed and self._fingerprint != self._baseline.fingerprint
            else self._check
        )

    def _follow(self) -> None:
        if self._result.get(self.name) is self._last:  # Otherwise the result's code has assigned it.
            self._last = self._result[self.name] = self.task.namespace.get(self.name, self._last)

    def _check(self) -> None:
        """Every read is checked, since a task may change the variable and undo that between two reads."""
        if self._baseline.watch.has_changed():
            if (now := self.task.baseline_of(self.name)).fingerprint not in (
                self._baseline.fingerprint,
                self._fingerprint,
            ):
                self._refuse()
            self._baseline = now

    def _refuse(self) -> NoReturn:
        _refuse(self.name, "that task's value")


def _refuse(name: str, what: str) -> NoReturn:
    refusal.refuse(
        f"This task has changed __main__.{name}, and then run code that came with another task's "
        f"result, which has {what}. Pass the value as an argument, or move that code to a "
        f'module. If each may have its own, add tenure.local("__main__.{name}").',
        [f"__main__.{name}"],
    )


def _union(names_in: Callable[[CodeType], Iterable[str]], code: Iterable[CodeType]) -> set[str]:
    return set[str]().union(*map(names_in, code))
