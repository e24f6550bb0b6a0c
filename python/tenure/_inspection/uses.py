"""The variables, objects and libraries that some of the job's code can get at, whatever its arguments are.

It follows objects, and takes from the job's modules and classes each member that the code names. Code that
looks names up, as with `getattr` or `globals`, gets them all. So it may list too much, but not too little.
"""

import gc
import itertools
import re
import sys
import threading
from collections.abc import Callable, Iterable, Mapping
from types import FrameType, FunctionType, ModuleType
from typing import Any

from tenure._inspection import modules, reach
from tenure._inspection.digests import built_in_declarations
from tenure._inspection.digests.built_in_types import MemoTable
from tenure._inspection.digests.contents import ATOMS
from tenure._inspection.digests.definitions import is_definition, is_remote
from tenure._inspection.digests.ledger import SETTING, Trace
from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._interpreter import bytecode, data_flow

_OF_ANY_ATTRIBUTE = {"__dict__", "attrgetter", "getattr", "getmembers", "methodcaller", "vars"}
_OF_ANY_VARIABLE = {"__import__", "__subclasses__", "eval", "exec", "globals", "import_module", "modules"}
_PLAIN_BASES = {"abc", "builtins", "enum", "typing"}
"""Any other library may call the methods of its subclasses."""
_ON_NUMPY = {"pandas", "scipy", "sklearn"}


def _is_job(module: object) -> bool:
    return module == "__main__" or modules.is_job(str(module))


class Data(reach.OpenClasses):
    def __getitem__(self, kind: type) -> bool:
        """It neither hashes the class nor calls a hook of its metaclass, since a module may hold anything."""
        is_closed = is_definition(kind) or issubclass(kind, FrameType | threading.local)
        return not is_closed and module_of(kind).partition(".")[0] not in reach.CLOSED_PACKAGES


def walk(
    values: Iterable[object], enter: Callable[[Any], Iterable[object]], found: reach.Objects, is_open: Data
) -> reach.Objects:
    """For the contents of modules. `enter` is given each class, function, module and cache that it meets."""

    def hidden_parts(new: reach.Objects) -> list[object]:
        kinds = {id(type(it)): type(it) for it in new.values()}
        closed = {key for key, it in kinds.items() if not is_open[it]}
        inside = (it for it in new.values() if id(type(it)) in closed)
        parts = ([it.__dict__] if issubclass(type(it), threading.local) else enter(it) for it in inside)
        return [*kinds.values(), *itertools.chain.from_iterable(parts)]

    return reach.walk(values, hidden_parts, is_open, found)


class Uses:
    def __init__(
        self, roots: Iterable[object], *, only_reads: bool = False, apart_from: Iterable[object] = ()
    ) -> None:
        """With `only_reads`, it leaves out what the code only adds to, such as a log or a count."""
        self._words_in = data_flow.words_read_by if only_reads else data_flow.words_in
        self.words, self._packages = set[str](), set[str]()
        self._patches_a_library = False
        self._called_for_effect = set[str]()
        """The packages that a statement calls and takes no result from."""
        self._owners: list[Mapping[str, Any]] = []
        """The namespaces of the job's modules and classes that it has met."""
        waiting, met = [*roots], (skipped := {id(it): it for it in apart_from}).copy()
        while waiting:
            walk(waiting, self._enter, met, Data())
            waiting = [it for it in self._members() if id(it) not in met and id(type(it)) not in ATOMS]
        self.ids = dict.fromkeys(
            key for key, it in met.items() if key not in skipped and not issubclass(type(it), type)
        )
        """Those of the objects, the nearest first."""
        self._owners = []

    def covers(self, changes: Iterable[Trace]) -> bool:
        return any(
            self._may_read_setting(name)
            if key == id(SETTING)
            else name.rpartition(".")[2] in self.words or key in self.ids
            for name, key in changes
        )

    def _may_read_setting(self, name: str) -> bool:
        """A library that is not known may use any other."""
        known = {*built_in_declarations.KEEP_NOTHING, *sys.stdlib_module_names}
        packages = self._packages | ({"numpy"} if self._packages & _ON_NUMPY else set())
        return name.partition(".")[0] in packages or not packages <= known

    @property
    def may_set_up(self) -> bool:
        """Whether it uses a library that may keep something which no check sees."""
        return self._patches_a_library or any(map(self._may_keep_something, self._packages))

    @property
    def calls_a_set_up(self) -> bool:
        """Whether it calls such a library just for the effect."""
        return self._patches_a_library or any(map(self._may_keep_something, self._called_for_effect))

    def _may_keep_something(self, package: str) -> bool:
        exceptions = built_in_declarations.KEEP_NOTHING.get(package)
        return exceptions is None or not self.words.isdisjoint(exceptions.split())

    def _members(self) -> list[object]:
        if not _OF_ANY_VARIABLE.isdisjoint(self.words):
            self._owners += map(modules.namespace_of, modules.job_modules().values())
        if not self.words.isdisjoint(_OF_ANY_ATTRIBUTE | _OF_ANY_VARIABLE):
            self.words.update(*self._owners)
        return [owner.get(name) for owner in self._owners for name in self.words.intersection(dict(owner))]

    def _enter(self, value: Any) -> list[object]:
        """The parts of an object that the walk does not enter by itself."""
        if (kind := type(value)) is FunctionType:
            return self._enter_function(value)
        if kind is reach.Cached:  # A change to one of its results is named after it.
            self.words.add(str(vars(value).get("__name__")))
            return [vars(value)]
        if is_remote(kind):
            return [value._function.function]
        if issubclass(kind, MemoTable):  # What tasks have stored comes from code that it has met.
            return [*itertools.islice(value.copy().values(), max(len(value) - len(value.of_tasks), 0))]
        if not issubclass(kind, type | ModuleType):
            return []
        members, is_class = namespace_of(value), issubclass(kind, type)
        if not _is_job(home := module_of(value) if is_class else members.get("__name__")):
            self._packages.add(_package_of(home))
            return []
        self._owners.append(members)
        bases = peek(value, "__mro__") if is_class else ()
        is_plain = all(_is_job(module_of(it)) or module_of(it) in _PLAIN_BASES for it in bases)
        unnamed = (it for name, it in dict(members).items() if str(name)[:2] == "__" or not is_plain)
        return [*bases, *unnamed] if is_class else []

    def _enter_function(self, function: FunctionType) -> list[object]:
        namespace, code = function.__globals__, function.__code__
        cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
        parts: list[object] = [function.__defaults__, function.__kwdefaults__, vars(function)]
        if not _is_job(home := namespace.get("__name__")):  # It may be a decorator's wrapper.
            self._packages.add(_package_of(home))
            return [*parts, *(it for it in gc.get_referents(*cells.values()) if callable(it))]
        codes = [*bytecode.with_inner(code)]
        self.words.update(words := set[str]().union(*map(self._words_in, codes)))
        if not words.isdisjoint(_OF_ANY_VARIABLE):
            self._owners.append(namespace)
        imported = _imported_by(function)
        self._packages.update(_package_of(it) for it in imported if not _is_job(it))

        def libraries_of(name: str) -> list[str]:
            homes = [_home_of(namespace[name])] if name in namespace else imported
            return [_package_of(it) for it in homes if not _is_job(it)]

        for each in codes:
            self._called_for_effect.update(*map(libraries_of, data_flow.called_for_effect_by(each).names))
            patched = (it for it in data_flow.patched_by(each) if is_definition(type(namespace.get(it, sys))))
            self._patches_a_library |= any(map(libraries_of, patched))
        # A library may look up a name in a string, as `frame.query("a > @LIMIT")` does.
        texts = bytecode.strings_in(code) & words - {function.__doc__}
        self.words |= (quoted := namespace.keys() & re.findall(r"\w+", " ".join(texts)))
        words |= quoted
        named = cells | {it: namespace.get(it) for it in bytecode.names_in(code) | quoted}
        return [*parts, *map(sys.modules.get, imported), *(it for name, it in named.items() if name in words)]


def _imported_by(function: FunctionType) -> set[str]:
    """The modules that its own `import` statements may name, with their packages."""
    found, homes = set[str](), [*modules.prefixes(str(function.__globals__.get("__package__") or ""))]
    for name in bytecode.imports_in(function.__code__):
        relative = [it for home in homes if modules.is_job(it := f"{home}.{name}".rstrip("."))]
        found.update(relative or modules.prefixes(name))
    return found


def _home_of(value: object) -> object:
    if issubclass(type(value), ModuleType):
        return namespace_of(value).get("__name__")
    is_named = is_definition(type(value)) or reach.is_native_function(value)
    return getattr(value, "__module__", None) if is_named else module_of(type(value))


def _package_of(module: object) -> str:
    """The native half of a standard module counts as that module, and a tool for bindings as none."""
    package = str(module).partition(".")[0].lstrip("_")
    return "builtins" if package.startswith(("cython_", "pybind11_", "swig_runtime")) else package
