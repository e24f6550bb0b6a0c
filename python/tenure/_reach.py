"""The variables of the job's modules that some code can reach, judged by the names in it.

It errs towards more. Every pickle notes its code here, and the search goes on through the modules' own.
"""

import enum
import functools
import gc
import inspect
import io
import keyword
import operator
import re
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice, pairwise
from types import CodeType, FunctionType, MappingProxyType, ModuleType, NoneType
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from tenure import _caches, _classes, _modules, _unimported
from tenure._bytecode import Step, has_import, may_add_in_place, steps_of
from tenure._summaries import _attribute_of
from tenure._wrappers import Cached

_MOST_PARTS = 1000
"""How far into one value the search for code goes."""
_EVALUATORS = {"eval", "query"}
_IMPORTERS = {"__import__", "importlib", "lazy_loader", "modules", "pkgutil", "pydoc", "runpy"}
_LOOKUPS = {"__dict__", "getattr", "globals", "vars"}
_PICKLERS = {"_pickle", "cloudpickle", "dill", "joblib", "pickle", "torch"}
_COMMON_ATTRIBUTES = {name for kind in (dict, list, set, str, io.BufferedReader) for name in dir(kind)}
"""Nearly all code mentions some of these, so they tell nothing about its pickles."""
_UNPICKLING = {"Unpickler", "load", "loads"}
_READS_PICKLES = "read_pickle"
"""Among the names, it says that some code does. It is also that of pandas' function."""
_MUTATORS = ("add", "append", "appendleft", "clear", "extend", "pop", "setdefault", "update")


class Variable(NamedTuple):
    module: str
    path: tuple[str, ...]
    """A global, or a class and its attribute."""

    def holder(self) -> Any:
        return functools.reduce(getattr, self.path[:-1], sys.modules[self.module])

    def exists(self) -> bool:
        return self.path[-1] in vars(self.holder())

    def read(self) -> Any:
        return vars(self.holder()).get(self.path[-1])


class Reach:
    """It only grows."""

    def __init__(self, has_run: bool = False) -> None:
        self._has_run = has_run
        """Code that has run already did not use the modules that are still not imported."""
        self.names: set[str] = set()
        """Of modules and of variables. A global that some code only adds to has a `+` before its name, and a
        module that a worker may need has `import ` before it."""
        self._importable: set[str] | None = set()
        """Those modules and all that they import. `None` if some code may import a module by any name."""
        self.variables: dict[Variable, None] = {}
        self.functions: dict[int, FunctionType] = {}
        """The modules' own."""
        self._whole_modules: set[str] = set()
        """Those whose variables may be looked up by a name that is not in the code."""
        self._classes: WeakValueDictionary[int, type] = WeakValueDictionary()

    def note(self, code: Any, is_by_value: bool, is_needed: bool = True) -> None:
        """A module, a class or a function has been pickled, or found in a variable."""
        is_module = issubclass(type(code), ModuleType)
        home = object.__getattribute__(code, "__dict__").get("__name__") if is_module else code.__module__
        if is_needed and (_is_users(home) or str(home) in _IMPORTERS):
            self.names.add(f"import {home}")
        if issubclass(type(code), type) and _is_users(code.__module__):
            self._classes[id(code)] = code
        if issubclass(type(code), ModuleType):
            self.names.update(filter(_is_users, [object.__getattribute__(code, "__dict__").get("__name__")]))
        elif not is_by_value:
            if _classes.is_of_the_job(module := str(code.__module__)):
                self.names.update((module, code.__qualname__.partition(".")[0]))
        elif type(code) is FunctionType:
            self._note_names(code, is_needed)

    def subclasses(self) -> list[type]:
        """Those that `__subclasses__` would find, if any code calls it. Nothing else may refer to them."""
        found = list(self._classes.values()) if "__subclasses__" in self.names else []
        count = len(found)
        for cls in found:
            found += type.__subclasses__(cls)
        return found[count:]

    def _note_names(self, function: FunctionType, is_needed: bool) -> None:
        names, namespace = _names_in(function.__code__), function.__globals__
        self.names |= names
        self.names.update(it for it in _defaults(function) if type(it) is str and len(it) < 100)
        self.names.add(str(namespace.get("__name__")))
        if not _LOOKUPS.isdisjoint(names):
            modules = [it.__name__ for it in map(namespace.get, names) if type(it) is ModuleType]
            self._whole_modules.update(
                modules, [namespace["__name__"]] if names & {"globals", "modules"} else []
            )
        if _UNPICKLING & names and _PICKLERS & {*names, *(_package_of(namespace.get(it)) for it in names)}:
            self.names.add(_READS_PICKLES)
        if not _EVALUATORS.isdisjoint(names):  # As in `frame.query("price > @LIMIT")`.
            self.names.update(_words_in(function.__code__))
        if is_needed:
            imports = _imports_in(function.__code__, namespace.get("__package__") or "")
            self.names.update(f"import {it}" for it in (namespace.get("__name__"), *imports))

    def explore(self) -> None:
        """Works out `variables` and `functions`."""
        self.variables, self.functions = {}, {}
        loaded = (name for name in list(_modules.records) if type(sys.modules.get(name)) is ModuleType)
        modules = [name for name in loaded if _classes.is_importable(sys.modules[name])]
        visited: dict[int, object] = {}
        unnamed = {name: _names_of_variables(name) for name in modules}
        unread: dict[str, Sequence[_unimported.Statement]] = {}
        # A library may import a module from a string, so the changes of one that is only named travel too.
        for is_wanted in (self.is_reached, self._is_named):
            count, new = None, list[Variable]()
            while new or count != len(self.names):
                count, new = len(self.names), list(self._take_named(unnamed, is_wanted))
                known = len(self.functions)
                self.variables |= dict.fromkeys(new)
                for variable in new:
                    self._find_code(variable.read(), visited, self.is_reached(variable.module))
                self._name_defaults(islice(self.functions.values(), known, None), modules)
                self._name_held(visited.values(), modules)
                if "import_module" in self.names:
                    self._name_by_prefix(modules)
                if not self._has_run:
                    self._note_unimported(unread)
                if is_wanted == self._is_named and _READS_PICKLES in self.names:
                    self._name_pickled_classes(modules)
        for variable in list(self.variables):
            if not issubclass(type(variable.read()), enum.EnumType):
                self._add_attributes(variable)

    def _note_unimported(self, unread: dict[str, Sequence[_unimported.Statement]]) -> None:
        """A task may import a module inside a function. `unread` has its statements that are not noted."""
        imported = [it[7:].split(".") for it in self.names.copy() if it.startswith("import ")]
        for module in {".".join(it[: end + 1]) for it in imported for end in range(len(it))}:
            statements = unread[module] if module in unread else _unimported.statements_of(module)
            unread[module] = rest = []
            for it in statements:
                if is_named := not it.defines or not it.defines.isdisjoint(self.names):
                    self.names |= _names_in(it.code)
                else:
                    rest.append(it)
                if is_named or it.is_import:
                    self.names.update(f"import {name}" for name in _imports_in(it.code, it.package))

    def _add_attributes(self, variable: Variable) -> None:
        """Those that a class of the module has, or had when it was imported."""
        if not issubclass(type(cls := variable.read()), type) or cls.__module__ != variable.module:
            return
        attributes = dict(_modules._attributes_of(cls, variable.path))
        marks = _modules.records[variable.module].marks or {}
        deleted = (path for path in marks if path[:-1] == variable.path)
        self.variables |= {Variable(variable.module, path): None for path in (*attributes, *deleted)}

    def is_reached(self, module: str) -> bool:
        """A key may merely share its name. A worker that imported it for that could empty a report."""
        return self._is_named(module) and (self._importable is None or module in self._importable)

    def may_import_any(self) -> bool:
        return self._importable is None

    def may_import(self, module: str) -> bool:
        return self._importable is None or module in self._importable or self._is_named(module)

    def _is_named(self, module: str) -> bool:
        return module in self.names or module.rpartition(".")[2] in self.names

    def _find_importable(self) -> set[str] | None:
        found, waiting = set(), [it[7:] for it in self.names.copy() if it.startswith("import ")]
        while waiting:
            if (module := waiting.pop()) not in found:
                found.add(module)
                waiting.append(module.rpartition(".")[0])
                waiting += record.imported_names() if (record := _modules.records.get(module)) else ()
        return found if found.isdisjoint(_IMPORTERS) and self.names.isdisjoint(_IMPORTERS) else None

    def is_only_added_to(self, variable: Variable) -> bool:
        is_named = variable.path[0] in self.names or variable.module in self._whole_modules
        return not is_named and len(variable.path) == 1

    def _take_named(
        self, unnamed: dict[str, set[str]], is_wanted: Callable[[str], bool]
    ) -> Iterator[Variable]:
        self._importable = self._find_importable()
        for module in filter(is_wanted, unnamed):
            if _modules.records[module].follows_a_change:  # It may have made a default or a closure of one.
                for used in _modules.uses_of(module) & _modules.records.keys():
                    self.names.update([used], (path[0] for path in _modules.records[used].changes))
                for used, path in _modules.records[module].changes_found:
                    self.names.update((used, path[0]))
            named = {it for it in unnamed[module] if it in self.names or f"+{it}" in self.names}
            named = set(unnamed[module]) if module in self._whole_modules else named
            unnamed[module] -= named
            yield from (Variable(module, (name,)) for name in sorted(named) if name[:2] != "__")

    def _name_defaults(self, functions: Iterable[FunctionType], modules: list[str]) -> None:
        """After `def price(curve=CURVE)`, the function reads that variable without its name."""
        defaults = {id(it) for each in functions for it in _defaults(each) if has_identity(it)}
        for module in modules if defaults else ():
            names = {name for name, it in vars(sys.modules[module]).copy().items() if id(it) in defaults}
            self.names.update(names, [module] if names else [])

    def _name_held(self, holders: Iterable[object], modules: list[str]) -> None:
        """After `price = partial(value, curve=CURVE)`, that reads the variable without its name."""
        held = {id(it) for each in holders for it in _read_through(each) if _is_table(it)}
        for module in filter(self.may_import, modules) if held else ():
            names = {name for name, it in vars(sys.modules[module]).copy().items() if id(it) in held}
            self.names.update(names, [module] if names else [])

    def _name_by_prefix(self, modules: list[str]) -> None:
        """`import_module("models." + name)` may give any module of that package."""
        inside = (it for it in modules if "." in it and f"{it.rpartition('.')[0]}." in self.names)
        for module in inside:
            if not self._is_named(module) and _keeps_nothing(module) and self._is_harmless_to_import(module):
                self.names.add(module)

    def _name_pickled_classes(self, modules: list[str]) -> None:
        """In `pickle.load(file).price()`, only the attribute tells which classes the file may have."""
        for module in modules:
            for name, cls in _modules._entries(sys.modules[module]):
                if not issubclass(type(cls), type) or _modules._namespace(cls).get("__module__") != module:
                    continue
                bases = (
                    it
                    for it in _attribute_of(cls, "__mro__")
                    if _is_users(_modules._namespace(it).get("__module__"))
                )
                own = {key for base in bases for key, _ in _modules._entries(base)} - _COMMON_ATTRIBUTES
                if not own.isdisjoint(self.names) and self._is_harmless_to_import(module):
                    self.names.update((module, name))

    def _is_harmless_to_import(self, module: str) -> bool:
        """A worker imports it to change it, perhaps for nothing, which must not clear a folder."""
        from tenure._import_reads import only_defines  # That module needs this one.

        new = (it for it in (module, *_modules._all_used_by(module)) if not self.is_reached(it))
        return all(only_defines(_modules.records[it]) for it in new)

    def _find_code(self, value: object, visited: dict[int, object], is_needed: bool = True) -> None:
        waiting, room = deque[Any]([value]), _MOST_PARTS
        while waiting:
            if id(part := waiting.popleft()) in visited:
                continue
            visited[id(part)] = part
            if type(part) is Cached:
                _caches.watch(part)
            if issubclass(kind := type(part), ModuleType):
                self.note(part, False, is_needed)
            elif kind is FunctionType:
                if _is_users(part.__globals__.get("__name__")):
                    self.functions[id(part)] = part
                    self._note_names(part, is_needed)
                waiting += part.__closure__, part.__defaults__, part.__kwdefaults__, vars(part)
            elif issubclass(kind, type):
                if _is_users(part.__module__):
                    self.note(part, False, is_needed)
                    waiting += *list(vars(part).values()), *part.__bases__
            elif room > 0 and (kind not in (dict, list, set, tuple) or len(part) <= _MOST_PARTS):
                parts = [it for it in gc.get_referents(part) if gc.is_tracked(it)]
                waiting += kind, *parts
                room -= len(parts)
            else:
                waiting += _classes_of(part)


def _classes_of(value: Any) -> list[type]:
    """Its own and its items'. A book of trades is too large to search, but tasks call their methods."""
    items = gc.get_referents(value) if issubclass(type(value), dict | list | set | tuple) else []
    kinds = list(map(type, filter(gc.is_tracked, items)))
    return [type(value), *dict(zip(map(id, kinds), kinds, strict=True)).values()]


def _read_through(holder: Any) -> list[object]:
    """What a view, a `partial` or a closure holds. One that writes may hold a log, which must not travel."""
    if type(holder) is MappingProxyType:
        return gc.get_referents(holder)
    if type(holder) is functools.partial:
        function, held = holder.func, [*holder.args, *holder.keywords.values()]
    elif type(holder) is FunctionType and holder.__closure__:
        function, held = holder, gc.get_referents(*holder.__closure__)
    else:
        return []
    return held if _only_reads(function) and not any(map(callable, held)) else []


def _only_reads(function: Any) -> bool:
    """It stores nothing, and names none of the job's code, which might."""
    if type(function) is not FunctionType:
        return function is operator.getitem
    namespace = function.__globals__
    homes = {_package_of(namespace.get(it)) for it in _names_in(function.__code__)}
    is_own = _is_users(namespace.get("__name__"))
    return is_own and not _may_write(function.__code__) and not any(map(_is_users, homes))


@functools.lru_cache(maxsize=4096)
def _may_write(code: CodeType) -> bool:
    stores = any(it.opname in ("STORE_ATTR", "STORE_SUBSCR") for it in steps_of(code))
    inner = (_may_write(it) for it in code.co_consts if type(it) is CodeType)
    return stores or any(it in code.co_names for it in _MUTATORS) or any(inner)


def _keeps_nothing(module: str) -> bool:
    """Otherwise it may have a cache or the note of a set-up, which are better left to each process."""
    uses = (uses_in(it.__code__) for _, it in _modules.variables_of(module) if type(it) is FunctionType)
    return not any(it.assigned or it.filled for it in uses)


def _is_table(value: object) -> bool:
    """An object of the job's own might change itself in a method."""
    return type(value) is dict or _attribute_of(type(value), "__name__") in ("DataFrame", "Series", "ndarray")


def variables_read_by_import(source: bytes, namespace: dict[str, Any]) -> set[Variable]:
    """Those of other modules. Defining a function reads nothing, and nor does adding to a log."""
    reach, visited, count = Reach(has_run=True), dict[int, object](), None
    reach.names |= _names_loaded_at_once(compile(source, "<import>", "exec", dont_inherit=True))
    while count != len(reach.names):
        count = len(reach.names)
        for name in reach.names & namespace.keys():
            reach._find_code(namespace[name], visited)
        reach.explore()
    return {it for it in reach.variables if not reach.is_only_added_to(it)}


def _names_loaded_at_once(code: CodeType) -> set[str]:
    """By a module's statements, with its classes' bodies, its comprehensions and its lambdas."""
    loads = (it for it in steps_of(code) if it.has_name and "LOAD" in it.opname)
    inner = (it for it in code.co_consts if type(it) is CodeType)
    at_once = (it for it in inner if it.co_name[0] == "<" or not it.co_flags & inspect.CO_OPTIMIZED)
    return {it.argval for it in loads if it.argval[:2] != "__"}.union(*map(_names_loaded_at_once, at_once))


def has_identity(value: object) -> bool:
    """Equal numbers and strings may be one object by chance."""
    return not issubclass(type(value), int | float | str | bytes | tuple | NoneType)


def _names_of_variables(module: str) -> set[str]:
    """They include those that have been deleted."""
    return {*vars(sys.modules[module]), *(path[0] for path in _modules.records[module].marks or ())}


def _package_of(value: object) -> str:
    if type(value) is ModuleType:
        return value.__name__.partition(".")[0]
    return str(value.__module__).partition(".")[0] if type(value) in (FunctionType, type(len)) else ""


def _defaults(function: FunctionType) -> list[object]:
    return [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]


def _is_users(module: object) -> bool:
    return module == "__main__" or (isinstance(module, str) and _classes.is_of_the_job(module))


@functools.lru_cache(maxsize=4096)
def _names_in(code: CodeType) -> frozenset[str]:
    """Its globals, attributes and imports, and the strings that it may give to `getattr`."""
    inner = (_names_in(each) for each in code.co_consts if type(each) is CodeType)
    strings = (each for each in code.co_consts if type(each) is str and len(each) < 100)
    logs = _logs_of(code)
    return frozenset(f"+{it}" if it in logs else it for it in code.co_names).union(strings, *inner)


@functools.lru_cache(maxsize=4096)
def _words_in(code: CodeType) -> frozenset[str]:
    """Those of its strings, but not of prose or SQL, where a word may be a variable's name by chance."""
    inner = (_words_in(each) for each in code.co_consts if type(each) is CodeType)
    strings = (each for each in code.co_consts if type(each) is str)
    words = (re.findall(r"@(\w+)" if _is_prose(each) else r"\w+", each) for each in strings)
    return frozenset().union(*words, *inner)


def _is_prose(text: str) -> bool:
    """In an expression, one of two adjacent words is a keyword, unless they are in quotes."""
    pairs = re.findall(r"\b(\w+) +(?=(\w+))", re.sub(r"'[^']*'|\"[^\"]*\"|`[^`]*`", "()", text))
    return any(not any(map(keyword.iskeyword, pair)) for pair in pairs)


@functools.lru_cache(maxsize=4096)
def _imports_in(code: CodeType, package: str) -> frozenset[str]:
    """What its import statements may name, if they are relative or not. Some are no modules."""
    found, module = set[str](), ""
    for step in steps_of(code) if has_import(code) else ():
        if step.opname == "IMPORT_NAME":
            found.add(module := step.argval)
        elif step.opname == "IMPORT_FROM":
            found.add(f"{module}.{step.argval}".lstrip("."))
    parents = [package.rsplit(".", up)[0] for up in range(package.count(".") + 1)] if package else []
    inner = (_imports_in(it, package) for it in code.co_consts if type(it) is CodeType)
    return frozenset(found).union((f"{parent}.{it}" for parent in parents for it in found), *inner)


def _logs_of(code: CodeType) -> set[str]:
    """The globals that it mentions only as in `LOG.append(x)`, `TOTAL += x` or `COUNTS[key] += x`."""
    if "append" not in code.co_names and not may_add_in_place(code):
        return set()
    steps = steps_of(code)
    starts = {step.start for step in steps if step.is_sign("+=") or step.argval == "append"} - {None}
    added, others = set[str](), set[str]()
    for step, following in pairwise(steps):
        if step.opname == "LOAD_GLOBAL":
            is_attribute = following.opname in ("LOAD_ATTR", "LOAD_METHOD") and following.argval != "append"
            (added if step.start in starts and not is_attribute else others).add(step.argval)
        elif step.has_name and step.opname != "STORE_GLOBAL":
            others.add(step.argval)
    return added - others


class Uses(NamedTuple):
    """What a function does with names that outlast its call."""

    read: set[str]
    assigned: set[str]
    filled: set[str]
    """The globals that it changes as `CACHE[key] = value` does."""
    attributes: set[str]
    """Those of `self`, or of a global, that it assigns to or fills."""
    attributes_read: set[str]
    counted: set[str]
    """The globals that it counts in with `+= 1`."""
    searched: set[str]
    """The globals that it looks into with `in`."""


@functools.lru_cache(maxsize=4096)
def uses_in(code: CodeType) -> Uses:
    steps = steps_of(code)
    reads = [step for step in steps if step.opname == "LOAD_GLOBAL"]
    instance = code.co_varnames[:1] if code.co_argcount and "." in code.co_qualname else ()
    own = (step for step in steps if step.opname in ("LOAD_DEREF", "LOAD_FAST") and step.argval in instance)
    roots = {step.start for step in (*reads, *own)}
    fills = {step.start for step in steps if step.opname == "STORE_SUBSCR" or step.argval in _MUTATORS}
    places = {"STORE_ATTR": roots, "LOAD_ATTR": roots & fills}
    return Uses(
        {step.argval for step in reads},
        {step.argval for step in steps if step.opname == "STORE_GLOBAL"},
        {step.argval for step in reads if step.start in fills},
        {step.argval for step in steps if step.start in places.get(step.opname, ())},
        {step.argval for step in steps if step.opname == "LOAD_ATTR"},
        {
            step.argval
            for amount, sign, step in zip(steps, steps[1:], steps[2:], strict=False)
            if sign.is_sign("+=") and step.opname == "STORE_GLOBAL" and _is_one(amount)
        },
        {
            it.argval
            for it, test in pairwise(steps)
            if (it.opname, test.opname) == ("LOAD_GLOBAL", "CONTAINS_OP")
        },
    )


def _is_one(step: Step) -> bool:
    return step.opname == "LOAD_CONST" and type(step.argval) is int and step.argval == 1
