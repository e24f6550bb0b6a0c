"""The `__init_subclass__` and metaclass of a script's class, while a process makes its copy of that class.

They ran when the original was defined, and what they did to the script travels with the class and the
globals. A second run would list the class twice in a registry, so the copy is made without them.

What they did to a library does not travel. So a hook that can reach a library is repeated once the class is
whole. **If that raises, or changes anything of the script's, the task raises `StateError`.**
"""

import contextlib
import inspect
import sys
import threading
from collections.abc import Container, Iterator
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NoReturn

from tenure._inspection import reach, refusal
from tenure._inspection.declarations import is_local
from tenure._interpreter.bytecode import imports_in
from tenure.exceptions import StateError

Hook = tuple[type, str]
"""The class that has it, and its name there."""

_WITH_REGISTRIES = {"atexit", "codecs", "csv", "mimetypes", "multiprocessing", "sqlite3"}
"""The rest of the standard library keeps nothing of a class, but for `abc` and `copyreg`, which travel."""
_WITHOUT_REGISTRIES = {"attr", "attrs", "numpy", "scipy", "tenure", "typing_extensions"}


class _Skipped:
    """Stands in for a hook. Other threads still get it, since they may be defining classes of their own."""

    def __init__(self, holder: type, name: str) -> None:
        self._holder, self._name, self._thread = holder, name, threading.get_ident()
        self._hook = vars(holder)[name]

    def __get__(self, instance: object, owner: type) -> Any:
        if threading.get_ident() == self._thread:
            return getattr(super(self._holder, owner if instance is None else instance), self._name)
        return self._hook.__get__(instance, owner) if hasattr(self._hook, "__get__") else self._hook


def of(metaclass: type, bases: tuple[object, ...]) -> list[Hook]:
    """Those that a new class would run."""
    hooks = [(it, "__init_subclass__") for base in bases if isinstance(base, type) for it in base.__mro__]
    hooks += ((it, name) for it in metaclass.__mro__ for name in ("__new__", "__init__"))
    return [(holder, name) for holder, name in dict.fromkeys(hooks) if name in vars(holder)]


@contextlib.contextmanager
def skipping(hooks: list[Hook]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for holder, name in hooks:
            stack.callback(type.__setattr__, holder, name, vars(holder)[name])
            type.__setattr__(holder, name, _Skipped(holder, name))
        yield


def module_among(objects: reach.Objects, with_jobs: bool) -> str | None:
    """One that these objects belong to, and that may keep something of a class or an instance."""
    for it in objects.values():
        if reach.is_pickled_by_value(it):
            names = imports_in(it.__code__) if type(it) is FunctionType else []
        elif issubclass(type(it), ModuleType):
            names = [it.__name__]
        else:
            is_named = issubclass(type(it), type | FunctionType | BuiltinFunctionType)
            names = [str(getattr(it if is_named else type(it), "__module__", None) or "builtins")]
        for name in names:
            package = name.partition(".")[0]
            if package in sys.stdlib_module_names:
                is_harmless = package.lstrip("_") not in _WITH_REGISTRIES
            else:
                is_harmless = package in ("__main__", *_WITHOUT_REGISTRIES)
            if not is_harmless and (with_jobs or not reach.is_job_module(name)):
                return package
    return None


def repeat(cls: type, copies: Container[type]) -> None:
    """The class, its bases and its metaclass are whole. The caller is to restore the class's attributes."""
    from tenure._values.watch import Watch  # That module needs this one.

    hooks = of(type(cls), cls.__bases__)
    own = [it for it in hooks if it[0] in copies]
    for holder, name in own:
        hook, dotted = vars(holder)[name], f"{holder.__module__}.{holder.__qualname__}.{name}"
        # What it has done to one of the job's modules shows when those are compared.
        library = module_among(
            reach.mentioned_by(hook, cls, type(cls), needs_instances=True), with_jobs=False
        )
        if library is None or is_local(dotted):
            continue
        others = {it.__module__ for it, its_name in hooks if its_name == name and it not in copies}
        parameters = inspect.signature(getattr(hook, "__func__", hook)).parameters.values()
        named_count = sum(it.kind not in (it.VAR_KEYWORD, it.VAR_POSITIONAL) for it in parameters)
        if name == "__new__" or others - {"abc", "builtins", "typing"}:
            _refuse(dotted, library, "it is part of making the class")
        if named_count > (4 if name == "__init__" else 1):
            _refuse(dotted, library, "the keywords of the class statement are not known")
        watch = Watch(follows_code=True)
        watch.begin(hook, holder, *reach.kept_by(cls), apart_from=[cls])
        try:
            with skipping([it for it in own if it != (holder, name)]):
                if name == "__init__":
                    hook(cls, cls.__name__, cls.__bases__, dict(vars(cls)))
                else:
                    hook.__get__(None, cls)()
        except Exception as error:
            _refuse(dotted, library, f"it raises {error!r}")
        if watch.has_changed():
            _refuse(dotted, library, "it also changes the script's variables")


def _refuse(hook: str, library: str, why: str) -> NoReturn:
    """A worker takes no more tasks, since the next would find the class and go on without the hook."""
    text = (
        f"{hook} uses {library}, and cannot be repeated for a copy of a class, since {why}. Define the "
        f'classes in a module. If it changes nothing in {library}, add tenure.local("{hook}").'
    )
    if not refusal.has_begun_a_task:
        raise StateError._about(text, hook)
    refusal.refuse(text, [hook])
