"""Calls that the program has made through `tenure.setup`, and that each worker repeats before its tasks."""

import sys
from types import FunctionType
from typing import Any, NamedTuple

from tenure._inspection import history, modules
from tenure._inspection.modules import Place
from tenure._native import Signs, checksum
from tenure._state import copies, surroundings
from tenure._state.sent import Values
from tenure._values import references
from tenure._values.watch import Watch


class SetUp(NamedTuple):
    name: str
    call: copies.Copy
    values: Values
    """Those that travelled at that moment."""
    surroundings: surroundings.Surroundings
    time: int
    importer: str | None
    """The job's module whose import made the call. Importing that repeats it."""

    @property
    def key(self) -> str:
        keys = [(place, [it.key for it in versions]) for place, versions in sorted(self.values.items())]
        return checksum(repr((self.call.key, keys, self.surroundings.group)).encode())


class _Global(NamedTuple):
    namespace: dict[str, Any]
    watch: Watch | None
    """`None` if it cannot be pickled. Each worker then has what its own set-up has made."""
    is_changed: bool = False
    copy: copies.Copy | None = None

    @staticmethod
    def watching(namespace: dict[str, Any], name: str) -> "_Global":
        watch = Watch(follows_code=True)
        watch.add_variables(namespace, [name])
        watch.begin()
        return _Global(namespace, None if watch.has_changed() else watch)


class LaterGlobals:
    """A set-up may leave a function of the script in a module, and the script may then change its globals.

    A set-up's pickle has them as they were. So those that have changed since are sent as well.
    """

    def __init__(self) -> None:
        self._globals: dict[str, _Global] = {}
        """A watch is replaced only together with its copy, so an interrupt cannot lose a change."""

    def watch(self, names: copies.ScriptGlobals) -> None:
        self._globals |= {name: _Global.watching(namespace, name) for name, namespace in names.items()}

    def _watches(self) -> list[Watch]:
        return [it.watch for it in self._globals.copy().values() if it.watch is not None]

    def has_changed(self) -> bool:
        return bool(self._globals) and any(it.has_changed() for it in self._watches())

    def note_signs(self, signs: Signs) -> None:
        for watch in self._watches():
            watch.note_signs(signs)

    def changed(self) -> dict[str, copies.Copy | None]:
        """One that is gone, or cannot be pickled, is `None`. A task that reads it then gets a `NameError`."""
        for name, (namespace, watch, *_) in self._globals.copy().items():
            if watch is not None and watch.has_changed():
                renewed = _Global.watching(namespace, name)
                try:
                    copy, more = copies.dump_with_globals(namespace[name], {})
                except Exception:
                    copy, more = None, {}
                self.watch({it: more[it] for it in more if it not in self._globals})
                self._globals[name] = renewed._replace(is_changed=True, copy=copy)
        return {name: it.copy for name, it in self._globals.items() if it.is_changed}


def describe(
    function: Any, args: tuple[object, ...], kwargs: dict[str, object], values: Values
) -> tuple[SetUp, copies.ScriptGlobals]:
    name = getattr(function, "__qualname__", None) or type(function).__name__
    given = [function, getattr(function, "__self__", None), *args, *kwargs.values()]
    try:
        call, script_globals = copies.dump_with_globals((function, args, kwargs), _homes_of(given))
    except Exception as error:
        error.add_note(f"Workers repeat the call of {name}, so setup() must be able to pickle it.")
        raise
    return SetUp(name, call, values, surroundings.current(), history.time, _importer()), script_globals


def _homes_of(objects: list[object]) -> dict[int, Place | None]:
    """A set-up is there to change things. To change a copy of a module's object would do nothing.

    So here a local variable counts, and so does a library's, as in `setup(setattr, mpmath.mp, "dps", 50)`.
    """
    wanted = {id(it) for it in objects if references.has_identity(it)}
    found: dict[int, Place | None] = {}
    for key in wanted & references.homes().keys():
        place = references.homes()[key]
        if history.is_as_imported(place, modules.read(place)):
            found[key] = place
    wanted -= references.homes().keys()
    functions = {id(it) for it in objects if type(it) is FunctionType}
    for name, module in modules.job_modules().items() if functions else ():
        for path, value in modules.variables_of(module):  # As the `register` of a `singledispatch` is.
            attributes = (
                vars(value).items() if type(value) is FunctionType and value.__module__ == name else ()
            )
            found |= {
                id(it): (name, f"{path}.{key}")
                for key, it in attributes
                if key == "register" and id(it) in functions
            }
    for name, module in sorted(sys.modules.copy().items(), key=lambda it: len(it[0])) if wanted else ():
        if name.partition(".")[0] not in ("__main__", "__mp_main__", "builtins", "tenure"):
            is_importable = (
                "__spec__" in (namespace := modules.namespace_of(module)) and namespace["__spec__"]
            )
            for variable, value in (
                namespace.copy().items() if is_importable and modules.is_ready(module) else ()
            ):
                if id(value) in wanted and not variable.startswith("_"):
                    found.setdefault(id(value), (name, variable))
    return found


def _importer() -> str | None:
    frame: Any = sys._getframe()
    while frame is not None:
        name = frame.f_globals.get("__name__")
        is_importing = getattr(frame.f_globals.get("__spec__"), "_initializing", False)
        if frame.f_code.co_name == "<module>" and is_importing and modules.is_job(name):
            return str(name)
        frame = frame.f_back
    return None
