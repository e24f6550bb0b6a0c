"""Whether an import that did not find one of the driver's files has given its module other values.

Many such files matter to no task, so only the variables that the job's tasks can reach are compared.
"""

import contextlib
import functools
import os
import sys
from types import SimpleNamespace
from typing import Any, cast

from tenure import _changes, _decorated, _globals, _modules, _pickling
from tenure._reach import Variable

_MOST_SETTINGS = 1000

Digests = list[tuple[str, tuple[str, ...], str]]
"""Each variable's module and path, and the digest of its value."""


def of_the_driver(module: str) -> Digests:
    """Those of the module and of its users, except what travels with a call anyway."""
    if (caller := _changes.caller) is None:
        return []
    with caller._lock:
        reached = list(caller.reach.variables)
    modules = _modules.with_dependents({module})
    wanted = (it for it in reached if it.module in modules and _is_as_imported(it) and not _is_sent(it))
    return [(*it, digest) for it in wanted if (digest := _digest_of(it, id(it.read()))) is not None]


def first_difference(drivers: Digests) -> str | None:
    """The worker's side."""
    for module, path, digest in drivers:
        if module not in sys.modules or not _is_as_imported(variable := Variable(module, tuple(path))):
            continue
        if _digest_of(variable, id(variable.read())) not in (digest, None):
            return ".".join([module, *path])
    return None


def _is_as_imported(variable: Variable) -> bool:
    try:
        return not _changes._is_changed(variable, is_thorough=True)
    except AttributeError:  # Its class is missing.
        return False


def _is_sent(variable: Variable) -> bool:
    """The copy of a module's remote function has the globals that it mentions."""
    remotes = filter(_globals.is_remote, vars(sys.modules[variable.module]).copy().values())
    functions = (it._function.function for it in remotes)
    users = [it for it in functions if hasattr(it, "__code__") and variable.path[0] in it.__code__.co_names]
    return bool(users) and all(_decorated.copy_of(it) is not None for it in users)


@functools.lru_cache(maxsize=4096)
def _digest_of(variable: Variable, identity: int) -> str | None:
    """`None` for what differs between processes anyway."""
    value = variable.read()
    if _is_each_processes_own(value) or _globals.is_code(value) or _changes._is_definition(value):
        return None
    fingerprint = _globals.fingerprint_of(_shared_part(value, _modules.records.get(variable.module)))
    return str(fingerprint[0]) if isinstance(fingerprint, tuple) else None


def _is_each_processes_own(value: object) -> bool:
    return (isinstance(value, str | os.PathLike) and os.path.isabs(value)) or _pickling.is_generator(value)


def _is_time_of(record: _modules.Record | None, value: object) -> bool:
    """A date that one process read from the file, and another took from the clock, still differs."""
    if type(value) is getattr(sys.modules.get("datetime"), "datetime", None):
        with contextlib.suppress(OverflowError, ValueError):
            value = cast(Any, value).timestamp()
    if record is None or record.start_time is None or type(value) is not float:
        return False
    return record.start_time <= value <= record.end_time


def _shared_part(value: object, record: _modules.Record | None, depth: int = 3) -> object:
    """Settings often hold paths that were made from `__file__`, or the time of their import."""
    if _is_each_processes_own(value):
        return None
    if _is_time_of(record, value):
        return "the time of the import"
    if depth and (type(value) is SimpleNamespace or type(value).__module__ in _modules.records):
        value = value if isinstance(value, dict | list | tuple) else getattr(value, "__dict__", value)
    if not depth or not isinstance(value, dict | list | tuple) or len(value) > _MOST_SETTINGS:
        return value
    if isinstance(value, dict):
        return {key: _shared_part(it, record, depth - 1) for key, it in value.items()}
    return [_shared_part(it, record, depth - 1) for it in value]
