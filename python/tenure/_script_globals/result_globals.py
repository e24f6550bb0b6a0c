"""The globals of the script's functions and methods in another task's result.

They have the values that that task had, where one process would have one variable for both tasks. If such a
value equals the reading task's, and nothing else in the result refers to it, the two become one variable.
Otherwise the result keeps its own, and **reading that after the task has changed its variable raises.**
A variable that the task lacks, and that one result's code changes, is lent by that result to the others.
"""

import builtins
import contextlib
import functools
import inspect
from collections import Counter
from collections.abc import Callable, Iterable
from types import CodeType, FunctionType
from typing import Any, NamedTuple, NoReturn

from cloudpickle import cloudpickle

from tenure._inspection import declarations, reach, refusal
from tenure._inspection.modules import ABSENT
from tenure._interpreter.bytecode import globals_assigned_by, globals_changed_by, names_in
from tenure._script_globals import namespaces
from tenure._script_globals.namespaces import Namespace, fingerprint_of, is_code
from tenure._values import assignments, classes
from tenure._values.watch import Watch
from tenure.exceptions import StateError

_OWN = "__tenure_globals__"
_LINKS = "__tenure_links__"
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
        self.results = _Results()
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
        if self.results.all:
            self.results.release()
            self.results = _Results()
        for baseline in self._baselines.values():
            baseline.watch.expire()
        if len(self.code) > len(self._own_code):
            self.code = self._own_code.copy()

    def _globals_for(self, copy: Namespace, code: CodeType) -> Namespace:
        """`copy` is the dict that the result's pickle gives to each of its functions."""
        if _OWN not in copy:
            self.results.all.append(copy.setdefault(_OWN, _Globals(copy, self)))
        own: _Globals = copy[_OWN]
        for name in self.results.add(own, code):
            for result in self.results.all:
                if name in result.names:
                    self._expect(result, name)
        for name in cloudpickle._extract_code_globals(code):
            self._expect(own, name)
        for name in (links := self.namespace.get(_LINKS, {})).keys() & cloudpickle._extract_code_globals(
            code
        ):
            if name not in own.checks and not _is_local(name):
                own.checks[name], own.__class__ = (
                    functools.partial(self._check_parts, name, links[name]),
                    _Checked,
                )
        return own

    def _expect(self, result: "_Globals", name: str) -> None:
        if name in result.expected or name in result.checks:
            return
        if name not in self.namespace:
            if name in self.results.lenders:
                result.expect(name, None)
        elif type(value := self.namespace[name]) is reach.Cached and not self.assigns(name):
            result.expect(name, _Cache(name, result, self))
        elif not (reach.is_constant(type(value)) or is_code(value)) or self.may_be_assigned(name):
            result.expect(name, _Variable(name, result, self))

    def _check_parts(self, holder: str, names: list[str]) -> None:
        for name in names:
            if self.baseline_of(name).fingerprint != self._earliest[name] and not _is_local(name):
                _refuse(name, f"that task's {holder}, with another copy of it")

    def assigns(self, name: str) -> bool:
        return name in self._assigned or name in _union(globals_assigned_by, self.code - self._own_code)

    def may_be_assigned(self, name: str) -> bool:
        return name in self.results.assigned or self.assigns(name)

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
            mentioned = map(self.namespace.get, cloudpickle._extract_code_globals(code))
            values = (it.__wrapped__ if type(it) is reach.Cached else it for it in mentioned)
            found += {it.__code__ for it in values if type(it) is FunctionType} & of_a_result - {*found}
        return set(found)


class _Lender(TasksGlobals):
    """The first result whose code changes a variable that the task lacks. The others share its copy."""

    def __init__(self, result: "_Globals", results: "_Results") -> None:
        super().__init__({}, set())
        self.namespace, self.code, self.results, self.result = result, result.code, results, result

    def baseline_of(self, name: str) -> _Baseline:
        self.result.settle()
        return super().baseline_of(name)

    def code_apart_from(self, of_a_result: set[CodeType]) -> set[CodeType]:
        return self.code - of_a_result


class _Results:
    """Those that the running task has loaded."""

    def __init__(self) -> None:
        self.all: list[_Globals] = []
        self.assigned = set[str]()
        self.lenders: dict[str, _Lender] = {}
        self.first_baselines: dict[str, _Baseline] = {}
        """Of what is lent, before its lender's code ran."""
        self._with_code, self._with_name = Counter[CodeType](), Counter[str]()

    def add(self, result: "_Globals", code: CodeType) -> set[str]:
        """Returns the globals that this code is the first to assign, or to change."""
        if code in result.code:
            return set()
        names = cloudpickle._extract_code_globals(code).keys()
        self._with_code[code] += 1
        self._with_name.update(names - result.names)
        result.code.add(code)
        result.names.update(names)
        assigned = globals_assigned_by(code) - self.assigned
        self.assigned |= assigned
        changed = names - _BUILTINS.keys() if "cache_clear" in names_in(code) else globals_changed_by(code)
        changed -= self.lenders.keys()
        self.lenders.update((name, _Lender(result, self)) for name in changed)
        return {*changed, *assigned}

    def is_between_results(self, name: str) -> bool:
        """Not if each has the same code for it, as for a memo. That may stem from each one's own settings."""
        counts = self._with_code.copy().items()
        return name in self.lenders and any(
            count < self._with_name[name] and name in cloudpickle._extract_code_globals(code)
            for code, count in counts
        )

    def borrow(self, result: "_Globals", name: str) -> "_Variable | _Cache | None":
        lender, value = self.lenders[name], result.get(name)
        if name not in lender.namespace or _is_local(name):
            return None
        if type(value) is reach.Cached:
            is_wanted = result is not lender.result and self.is_between_results(name)
            return _Cache(name, result, lender) if is_wanted else None
        if is_code(value) and name not in self.assigned:
            return None
        lender.result.settle()
        if name not in self.first_baselines:
            self.first_baselines[name] = lender.baseline_of(name)
        if result is lender.result or not self.is_between_results(name):
            return None
        return _Variable(name, result, lender, self.first_baselines[name])

    def release(self) -> None:
        while self.all:
            self.all.pop().release()
        self.lenders.clear()
        self.first_baselines.clear()


class _Globals(assignments.Reporting):
    """Those of one result. It becomes a `_Checked`, which is slower, only while a read needs a check."""

    def __init__(self, copy: Namespace, task: TasksGlobals) -> None:
        super().__init__(copy)
        self.code, self.names = set[CodeType](), set[str]()
        self.expected: dict[str, _Variable | _Cache | None] = {}
        """What is to be compared once its code runs. `None` stands for a variable that a result lends."""
        self.checks: dict[str, Callable[[], None]] = {}
        self.common: dict[str, _Variable] = {}
        """The variables that other code mentions too."""
        self._results: _Results | None = task.results

    def expect(self, name: str, variable: "_Variable | _Cache | None") -> None:
        self.expected[name], self.__class__ = variable, _Checked

    def update(self, sent: Namespace) -> None:  # type: ignore[override]
        """Its pickle does this for each function. The first use of a global may be an assignment."""
        for name in self.watched.keys() & sent.keys():
            self.unwatch(name)
        super().update(sent)
        if self._results is not None and (
            names := self._results.assigned & sent.keys() & self.expected.keys()
        ):
            self._watch(names & _union(globals_assigned_by, self.code))

    def _watch(self, names: Iterable[str]) -> None:
        for name in names:
            if (
                name in self
                and not _is_local(name)
                and not any(map(assignments.reads_entries_directly, self.code))
            ):
                self.watch(name, self._on_assignment)
                self.__class__ = _Checked

    def _on_assignment(self, name: str, value: object) -> None:
        self.settle()
        self.set(name, value)
        if (variable := self.common.get(name)) is not None:
            with contextlib.suppress(StateError):  # A callback cannot raise, but the refusal stands.
                variable.pass_on(value, all(it.is_shared for it in self.common.values()))
        if name in self.expected or name in self.common:
            self._watch([name])

    def settle(self) -> None:
        results, task = self._results, classes.running
        if not self.expected or results is None or task is None or not task.has_started:
            return
        expected = {name: self.expected.pop(name, None) for name in list(self.expected) if name in self}
        if not expected:
            return
        for name in expected:
            self.unwatch(name)
        found = [
            it or (name in results.lenders and results.borrow(self, name)) for name, it in expected.items()
        ]
        apart = functools.cache(lambda other: other.code_apart_from(self.code))
        for variable in (it for it in found if isinstance(it, _Variable)):
            name, others_code = variable.name, apart(variable.task)
            if name in _union(cloudpickle._extract_code_globals, others_code) or results.is_between_results(
                name
            ):
                self.common[name] = variable
                if (check := variable.settle(others_code)) is not None:
                    self.checks[name] = check
        for cache in (it for it in found if isinstance(it, _Cache)):
            if (check := cache.settle()) is not None:
                self.checks[cache.name] = check
        self._watch(self.common.keys() & _union(globals_assigned_by, self.code))
        if not self.expected and not self.checks and not self.watched:
            self.__class__ = _Globals

    def release(self) -> None:
        for name in list(self.watched):
            self.unwatch(name)
        self.expected, self.checks, self.common, self._results, self.__class__ = {}, {}, {}, None, _Globals


class _Checked(_Globals):
    def __getitem__(self, name: str) -> Any:
        if self.expected:
            self.settle()
        if (check := self.checks.get(name)) is not None:
            check()
        return _BUILTINS[name] if (value := self.get(name, ABSENT)) is ABSENT else value


class _Cache:
    """A cached function that both have. The result uses the task's, or it would miss a `cache_clear`.

    That function reads the task's variables. So the result goes back to its own function once it has changed
    a variable that the two do not share.
    """

    def __init__(self, name: str, result: _Globals, task: TasksGlobals) -> None:
        self.name, self._result, self._task = name, result, task
        self._watch = Watch()

    def settle(self) -> Callable[[], None] | None:
        """Returns what to call before each read."""
        result, task = self._result, self._task
        both: list[Any] = [result.get(self.name), task.namespace.get(self.name)]
        self._own, tasks = both
        code = [getattr(inspect.unwrap(it), "__code__", it) for it in both]
        if code[0] != code[1] or self._own is tasks:
            return None
        functions = reach.functions_among(reach.mentioned_by(self._own))
        read = _union(cloudpickle._extract_code_globals, (it.__code__ for it in functions)) & result.keys()
        read -= {name for name, it in result.common.items() if it.is_shared}
        names = [it for it in read if not is_code(result.get(it)) and not _is_local(it)]
        if any(map(self._may_have_been_changed, names)):
            return None
        self._apart = {name: result.get(name) for name in names}
        self._watch.begin(*self._apart.values())
        result.set(self.name, tasks)
        return self._check if names else None

    def _may_have_been_changed(self, name: str) -> bool:
        """A change through another name comes before any read. And a lender's settings may be the older."""
        if type(self._task) is not _Lender and not reach.held_elsewhere([self._result.get(name)]):
            return False
        return not self._task.has_had(
            name, fingerprint_of(self._result.get(name)), self._task.baseline_of(name)
        )

    def _check(self) -> None:
        if self._watch.has_changed() or any(
            self._result.get(name) is not it for name, it in self._apart.items()
        ):
            self._result.set(self.name, self._own)
            self._result.checks.pop(self.name, None)


class _Variable:
    """A global that both the task and a result have."""

    def __init__(
        self, name: str, result: _Globals, task: TasksGlobals, first: _Baseline | None = None
    ) -> None:
        """`first` is from before any change, if that is known."""
        self.name, self.task, self._result = name, task, result
        self.is_shared = self._is_only_read = False
        self._baseline = first or task.baseline_of(name)
        self._is_late = first is None and classes.running is not None and classes.running.has_started
        self._fingerprint: object = None
        self._last: object = None

    def settle(self, tasks_code: set[CodeType]) -> Callable[[], None] | None:
        """Returns what to call before each read."""
        name, result, task = self.name, self._result, self.task
        setters = task.code if type(task) is _Lender else tasks_code
        self._is_only_read = name not in _union(globals_assigned_by, setters)
        is_apart = not reach.held_elsewhere([result.get(name)])
        self._fingerprint = fingerprint_of(result.get(name))
        is_same = result.get(name) is task.namespace.get(name, ABSENT)
        if is_same or (is_apart and task.has_had(name, self._fingerprint, self._baseline)):
            self._last, self.is_shared = result.get(name), True
            self._follow()
            return self._follow if task.may_be_assigned(name) else None
        # What the result's own code changes is its own, such as a cache.
        if name in _union(globals_changed_by, result.code) or _is_local(name):
            return None
        may_have_changed = self._is_late and name in _union(globals_changed_by, tasks_code)
        return (
            self._refuse
            if may_have_changed and self._fingerprint != self._baseline.fingerprint
            else self._check
        )

    def _follow(self) -> None:
        if self._result.get(self.name) is self._last:  # Otherwise the result's code has assigned its own.
            self._last = self.task.namespace.get(self.name, self._last)
            self._result.set(self.name, self._last)

    def pass_on(self, value: object, is_all_shared: bool) -> None:
        """The result's code has assigned it. A flag must not reach the task without its table."""
        name, namespace = self.name, self.task.namespace
        if self.is_shared and (is_all_shared or self._is_only_read) and value is not ABSENT:
            self._last = namespace[name] = value
        elif self._is_only_read and fingerprint_of(value) != fingerprint_of(namespace.get(name)):
            refusal.refuse(
                f"Code that came with another task's result has assigned __main__.{name}. The rest of this "
                "task has another copy of that, and would not see the change. Pass the value itself as the "
                f'argument, or put it. If each may have its own, add tenure.local("__main__.{name}").',
                [f"__main__.{name}"],
            )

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


def _is_local(name: str) -> bool:
    return declarations.is_local(f"__main__.{name}")


def _union(names_of: Callable[[CodeType], Iterable[str]], code: Iterable[CodeType]) -> set[str]:
    return set[str]().union(*map(names_of, code))
