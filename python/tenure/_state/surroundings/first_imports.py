"""The modules that only tasks import. One process imports each once, and keeps what that import computed.

**A worker's import gives the variables of the job's first one, or its task raises**, if the two had different
settings. The driver keeps the record. Only where a task has changed its own environment, and the first
import was an earlier task's, is it certain what one process has. Then the import gets that environment.
"""

import contextlib
import dis
import importlib
import os
import sys
import threading
from collections.abc import Iterator
from importlib.machinery import ModuleSpec
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from tenure._code import questions
from tenure._code.unsent import places
from tenure._inspection import declarations, digests, modules
from tenure._interpreter.bytecode import imports_in, names_in, strings_in, with_inner
from tenure._native import checksum
from tenure._script_globals import namespaces
from tenure._state.surroundings import moment, variables
from tenure._values import classes

Checksums = dict[str, str]
Environment = dict[str, list[str | None]]
"""Each variable that an import has read, with its value if the task itself had changed that."""

_OF_ONE_PROCESS = frozenset(
    "Random RandomState NamedTemporaryFile TemporaryDirectory cpu_count default_rng gethostname getpid "  # noqa: SIM905
    "mkdtemp monotonic now perf_counter time time_ns urandom utcnow uuid4".split()
)
_SEQUENCE_DIGITS = 16
"""A task's id ends with its number among those of its caller."""


class Import(NamedTuple):
    task: str
    group: int
    """That of the task's surroundings."""
    environment: Environment
    settings: Checksums
    """Those that it may have read."""
    variables: Checksums


class FirstImports:
    """The driver's record."""

    def __init__(self) -> None:
        self._first: dict[str, Import] = {}

    def environment_for(self, module: str, task: str, group: int) -> Environment:
        if (first := self._first.get(module)) is None or first.group != group:
            return {}
        is_earlier = first.task[:-_SEQUENCE_DIGITS] == task[:-_SEQUENCE_DIGITS] and first.task < task
        return first.environment if is_earlier else {}

    def differing(self, imports: dict[str, list[Any]]) -> list[str]:
        return [name for module, it in imports.items() for name in self._differing(module, Import(*it))]

    def _differing(self, module: str, own: Import) -> list[str]:
        first = self._first.setdefault(module, own)
        names = _unequal(first.variables, own.variables)
        return [f"{module}.{it}" for it in names] if _unequal(first.settings, own.settings) else []


def _unequal(one: Checksums, other: Checksums) -> list[str]:
    return [name for name, it in one.items() if other.get(name, it) != it]


# The worker's side

state_of_modules = 0
"""Stands for the set-ups and the sent values of this worker's tasks."""


class _Outermost(threading.local):
    """What is known of the outermost such import on this thread, with those inside it."""

    def __init__(self) -> None:
        self.code: dict[str, CodeType] = {}
        self.reads: dict[str, variables.Values] = {}
        """The environment variables that each has read. One that nobody has changed is `_INHERITED`."""


_INHERITED = b"\0"
_thread = _Outermost()


@contextlib.contextmanager
def importing(
    spec: ModuleSpec, is_job: bool, callers: variables.Values, group: int, refused: list[tuple[str, str]]
) -> Iterator[None]:
    """The variables that differ end up in `refused`, each with its explanation."""
    name, driver, is_outermost = spec.name, places.driver, not _thread.code
    if driver is None or not driver.is_open or not (running := driver.running_task()) or _is_own(name):
        yield
        return
    task, found = running[0], dict[str, Import]()
    if not is_job:
        yield
        if numbers := _decimals_of(name):
            found[name] = Import(task, group, {}, _settings({"decimal"}, set()), numbers)
    else:
        code = _thread.code[name] = _code_of(spec)
        first: Environment = {}
        if variables.changed_outside_imports() or not names_in(code).isdisjoint({"environ", "getenv"}):
            first = questions.ask(driver, "first_environment", name, task, group) or {}
        try:
            with _reading_environment(name, {} if first and _may_import_anew() else first, callers):
                yield
            found = dict(_describe(task, group, callers)) if is_outermost else {}
        finally:
            if is_outermost:
                _thread.code, _thread.reads = {}, {}
    if found and (names := questions.ask(driver, "first_import", found)) and not _may_import_anew():
        refused += ((it, _explanation(it, name)) for it in names)


def _is_own(module: str) -> bool:
    """An actor is a process of its own, and so is a task that asks for one and changes its environment."""
    is_constructor = any(it.f_globals.get("__package__") == "tenure._actors" for it in variables.stack())
    if (
        classes.running is None
        or classes.running.is_serving
        or is_constructor
        or declarations.is_local(module)
    ):
        return True
    assert places.driver is not None
    return bool(variables.changed_outside_imports()) and places.driver.is_last_of_its_worker()


def _may_import_anew() -> bool:
    """One process too has a new import after `reload`, or once the module has left `sys.modules`."""
    values = [it for module in modules.job_modules().values() for _, it in modules.variables_of(module)]
    values += namespaces.of_the_running_task.copy().values()
    if (task := classes.running) is not None:
        values += *task.settled, *task.functions.values()
    values += [it for cls in values if issubclass(type(cls), type) for it in vars(cls).copy().values()]
    values += [it.__func__ for it in values if issubclass(type(it), classmethod | staticmethod)]
    values += [vars(it).get("__wrapped__") for it in values if type(it) is FunctionType]
    functions = [(it.__globals__, it.__code__) for it in values if type(it) is FunctionType]
    functions += ((it.f_globals, it.f_code) for it in variables.stack())
    homes = ((str(it[0].get("__name__")), it) for it in functions)
    return any(_imports_anew(*it) for home, it in homes if home == "__main__" or modules.is_job(home))


def _imports_anew(namespace: dict[str, Any], code: CodeType) -> bool:
    names = names_in(code)
    if "reload" in names:  # A cache may have a method of that name.
        named = {id(namespace.get(it)) for it in names}
        if "importlib" in names or not named.isdisjoint(map(id, (importlib, importlib.reload))):
            return True
    return {"sys", "modules"} <= names or "sys.modules" in strings_in(code)


def _code_of(spec: Any) -> CodeType:
    with contextlib.suppress(Exception):  # The import itself reports that.
        if isinstance(code := spec.loader.get_code(spec.name), CodeType):
            return code
    return compile("", "", "exec")


@contextlib.contextmanager
def _reading_environment(module: str, first: Environment, callers: variables.Values) -> Iterator[None]:
    values = variables.read()
    for name, own in ((os.fsencode(name), it) for name, it in first.items()):
        if own or name in callers:
            values[name] = callers[name] if not own else None if own[0] is None else os.fsencode(own[0])
        elif name in variables.changed_outside_imports():
            values.pop(name, None)
    with contextlib.ExitStack() as stack:
        if values != variables.read():
            stack.enter_context(variables.seen_by_this_thread(values))
        reads = stack.enter_context(variables.noting_reads())
        yield
    _thread.reads[module] = {
        name: _INHERITED if name not in callers and variables.is_inherited(name, it) else it
        for name, it in reads.items()
        if variables.travels(name, to_a_pool=False)
    }


def _describe(task: str, group: int, callers: variables.Values) -> Iterator[tuple[str, Import]]:
    job = modules.job_modules()
    names = set[str]().union(*map(names_in, _thread.code.values()))
    imported = {part for it in _thread.code.values() for name in imports_in(it) for part in name.split(".")}
    others = {it.rpartition(".")[2] for it in job.keys() - _thread.code.keys()}
    if not (common := _settings(names | imported, others)) and not any(_thread.reads.values()):
        return
    scope = declarations.scope(declarations.with_those_of(job), modules.roots(job))
    read = digests.Reader(watches=False).read(job, scope._replace(is_for_calls=False))
    changed = variables.changed_outside_imports()
    for module in _thread.reads.keys() & read.keys():
        environment, settings = Environment(), common.copy()
        for name, it in _thread.reads[module].items():
            is_own = name in changed and it not in (_INHERITED, callers.get(name, _INHERITED))
            environment[os.fsdecode(name)] = [None if it is None else os.fsdecode(it)] if is_own else []
            settings[f"os.environ.{os.fsdecode(name)}"] = checksum(repr(it).encode())
        skipped = set(_of_one_process(_thread.code[module]))
        values = {
            path: str(it.digest)
            for path, it in read[module].variables.items()
            # An earlier module's object follows the caller's changes, as it does in one process.
            if path.rpartition(".")[2] not in skipped and all(at[0] in _thread.code for at, _ in it.shares)
        }
        yield module, Import(task, group, environment, settings, values)


def _settings(names: set[str], earlier_modules: set[str]) -> Checksums:
    """Those that code with these names may read."""
    now = moment.now()
    found: dict[str, object] = {it: now.options.get(it) for it in names & {"decimal", "QuantLib"}}
    if not names.isdisjoint({"argparse", "argv"}):
        found["sys.argv"] = sys.argv[1:]
    if not names.isdisjoint(earlier_modules):
        found["modules"] = state_of_modules
    return {name: checksum(repr(it).encode()) for name, it in found.items()}


def _of_one_process(code: CodeType) -> Iterator[str]:
    """The variables that are taken from a clock or the like, and so differ under any settings."""
    steps = [
        (it, it.positions.lineno)
        for each in with_inner(code)
        for it in dis.get_instructions(each)
        if it.positions
    ]
    lines = {line for it, line in steps if it.opcode in dis.hasname and it.argval in _OF_ONE_PROCESS}
    return (it.argval for it, line in steps if it.opname == "STORE_NAME" and line in lines)


def _decimals_of(library: str) -> Checksums:
    kind = getattr(sys.modules.get("decimal"), "Decimal", None)
    values = modules.namespace_of(sys.modules.get(library)).copy().items() if kind else ()
    numbers = ((name, it) for name, it in values if type(it) is kind)
    return {name: str(it) for name, it in numbers if not declarations.is_local(f"{library}.{name}")}


def _explanation(variable: str, module: str) -> str:
    return (
        f"Only tasks import {module}. Another task has imported it under other settings, and got another "
        f"{variable}, which one process would keep. Import {module} in the driver too, or read the setting "
        f'at each use. If each worker is to compute its own, add tenure.local("{variable}").'
    )
