"""PROTOTYPE. A worker imports the job's modules afresh, and proves that they equal its caller's."""

import collections
import contextlib
import importlib
import importlib._bootstrap as bootstrap
import io
import itertools
import os
import pickle
import sys
import threading
from types import FunctionType, ModuleType, SimpleNamespace
from typing import NamedTuple

from tenure import _cache_entries, _carried, _fingerprint
from tenure._code import local as local_code
from tenure._native import add_audit_hook, checksum, unpickle
from tenure.exceptions import StateError

_TRIAL = set(os.environ.get("TENURE_TRIAL", "").split(","))
"""Variants to measure: `amortised`, `datamodules`, `sendall`, `bytype`."""
_ABSENT = "<absent>"
_sent: set[str] = set()
_local: set[str] = set()
_setups: list[tuple] = []
_assigned: dict[tuple[str, str], tuple] = {}
"""The value, the module whose code assigned it, and the job's modules that had been imported by then."""
mentioned: set[str] = set()
_lock = threading.RLock()


def is_job(name) -> bool:
    if (known := _is_job.get(name)) is None:
        if not issubclass(type(module := sys.modules.get(name)), ModuleType):
            return False
        own = ModuleType.__getattribute__(module, "__dict__")
        file, spec = own.get("__file__"), own.get("__spec__")
        known = isinstance(file, str) and file.endswith((".py", ".pyc")) and spec is not None and spec.name == name
        known = _is_job[name] = known and name.partition(".")[0] not in local_code.NEVER_SENT and local_code.is_local(file)
    return known


_is_job: dict = {}


def _jobs() -> dict[str, ModuleType]:
    """In the order in which their imports ended. One that is still being imported is the program."""
    found = {name: it for name, it in sys.modules.copy().items() if is_job(name) and issubclass(type(it), ModuleType)}
    return {name: it for name, it in found.items() if not getattr(it.__spec__, "_initializing", False)}


# The declarations


def send(*names: str) -> None:
    _sent.update(names)
    _caller.forget()


def local(*names: str) -> None:
    with _changes.repeated(resets=True):
        _local.update(names)
    _caller.forget()


def setup(function, /, *args, **kwargs):
    _caller.current()
    step = _caller.values, _caller.carried, _dump((function, args, kwargs))
    with _changes.repeated():
        result = function(*args, **kwargs)
    _setups.append(step)
    _caller.forget()
    return result


def _declared(names, dunder, modules):
    return {*names, *(f"{name}.{it}" for name, module in modules.items() for it in vars(module).get(dunder, ()))}


def _split(path, modules):
    parts = path.split(".")
    at = next((it for it in range(len(parts), 0, -1) if ".".join(parts[:it]) in modules), 0)
    return ".".join(parts[:at]), parts[at:]


def _context(modules):
    ids, attributes = {}, set()
    for path in _declared(_local, "__tenure_local__", modules):
        module, rest = _split(path, modules)
        if not module:
            continue
        owner = modules[module]
        for name in rest[:-1]:
            owner = getattr(owner, "__dict__", {}).get(name)
        for name in rest[-1:] or list(vars(owner)):
            attributes.add((id(owner), name))
            value = getattr(owner, "__dict__", {}).get(name)
            if _is_mutable(value) and not callable(value) and type(value).__module__ not in ("datetime", "pathlib", "uuid"):
                ids[id(value)] = value
    tops = (modules.get(name.partition(".")[0], it) for name, it in modules.items())
    roots = {os.path.dirname(it.__file__[: -len("/__init__.py")] if hasattr(it, "__path__") else it.__file__) for it in tops}
    return _fingerprint.Context(is_job, sorted(roots - {"", "/"}, key=len, reverse=True), (ids, attributes))


def _is_mutable(value):
    return type(value) not in _fingerprint._ATOMS and not issubclass(type(value), str | bytes | tuple | frozenset | ModuleType)


# The exact signal of an assignment from outside


class Watched(ModuleType):
    def __setattr__(self, name, value):
        ModuleType.__setattr__(self, name, value)
        if not (issubclass(type(value), ModuleType) and value.__name__ == f"{self.__name__}.{name}") and name not in _fingerprint._BOOKKEEPING:
            _note_assignment(self, name, value)

    def __delattr__(self, name):
        ModuleType.__delattr__(self, name)
        _note_assignment(self, name, _ABSENT)

    def __reduce__(self):
        return importlib.import_module, (self.__name__,)


def _note_assignment(module, name, value):
    by = sys._getframe(2).f_globals.get("__name__")
    _assigned[module.__name__, name] = value, by if is_job(by) else None, frozenset(_jobs())


def watch():
    load = bootstrap._load_unlocked

    def load_and_note(spec):
        _is_job.pop(spec.name, None)
        is_local = bool(spec.origin and spec.has_location and local_code.is_local(spec.origin))
        if _worker.state is None or not is_local:
            with _changes.repeated(is_local and spec.name.partition(".")[0] not in local_code.NEVER_SENT):
                module = load(spec)
        else:
            module = _worker.load(load, spec)
        _watch(spec.name)
        return module

    bootstrap._load_unlocked = load_and_note
    for name in list(sys.modules):
        _watch(name)
    with _changes.repeated():
        pass


def _watch(name):
    if is_job(name) and type(sys.modules[name]) is ModuleType:
        sys.modules[name].__class__ = Watched


# The caller's side


class State(NamedTuple):
    digests: dict
    """By module, in the order of their imports."""
    entries: dict
    needs: dict
    links: dict
    """For each two variables that share an object, its place in both."""
    values: dict
    setups: list
    local: frozenset
    group: int
    linked_modules: frozenset = frozenset()
    carried: dict = {}
    """Values that are sent with no declaration. A worker takes one only if its own differs."""


def _dump(value):
    from tenure import _pickling

    class Pickler(_pickling.FunctionPickler):
        def reducer_override(self, obj):
            if type(obj).__module__ == "_thread" and type(obj).__name__ in ("lock", "RLock"):
                return threading.Lock if type(obj).__name__ == "lock" else threading.RLock, ()
            return super().reducer_override(obj)

    before = set(mentioned)
    try:
        handles = _pickling.dump(Pickler(file := io.BytesIO(), protocol=5), value)
    finally:
        mentioned.intersection_update(before)
    return file.getvalue(), handles


class Caller:
    def __init__(self):
        self.watch, self.version, self.carried = None, 0, {}
        self.forget()

    def forget(self):
        self.prints, self.state, self.count, self.homes, self.values, self.is_due = {}, None, 0, {}, {}, True

    def current(self) -> State:
        """Every call asks."""
        if _carried.STOPS:
            _changes.at_call()
        if self.state is not None and self.count == len(sys.modules):
            if "amortised" in _TRIAL and not self.is_due:
                return self.state
            self.is_due = False
            if self.watch is not None and self.watch.has_changed():
                self.version += 1
            elif not any(it.has_changed(self.context) for it in self.prints.values()):
                return self.state
        with _lock:
            return self._read()

    def _read(self):
        if _changes.is_on():
            _changes.notice(_changes.author())
        self.count, modules = len(sys.modules), _jobs()
        self.context = context = _context(modules)
        old, self.prints = self.prints, {}
        for name, module in modules.items():
            known = old.get(name)
            self.prints[name] = known if known and old.keys() == modules.keys() and not known.has_changed(context) else _fingerprint.ModulePrint(module, context)
        context.known.clear()
        self.homes = {}
        for name, module in modules.items():
            for variable, value in vars(module).copy().items():
                if variable in self.prints[name].digests or (id(module), variable) in context.local_attributes:
                    if _is_mutable(value) and not issubclass(type(value), type | FunctionType) and type(value).__module__ != "tenure._remote":
                        self.homes.setdefault(id(value), (name, variable))
        base = _worker.state or State({}, {}, {}, {}, {}, [], frozenset(), 0)
        digests = base.digests | {name: it.digests for name, it in self.prints.items()}
        entries = base.entries | {name: it.entries for name, it in self.prints.items()}
        needs = base.needs | {name: it.needs for name, it in self.prints.items()}
        self.values = values = base.values | self._values(modules, context)
        self.carried = carried = base.carried | self.carried
        setups = base.setups + _setups
        key = [(path, digests.get(path[0], {}).get(path[1])) for path in sorted({*values, *carried})], len(setups), [it[2][0] for it in setups]
        key += self.version, sorted(_local), sorted(base.digests.keys() | modules.keys()) if _worker.state is None else base.group
        group = int(checksum(repr(key).encode())[:16], 16) if digests or setups else 0
        links = _links({(name, path): it for name, each in self.prints.items() for path, it in each.linked.items()})
        state = State(digests, entries, needs, links, values, setups, frozenset(_local), group, frozenset(modules), carried)
        if self.state is None or self.state[:4] != state[:4] or self.state.group != group:
            self.state = state
        return self.state

    def _values(self, modules, context):
        chosen = {}
        for (name, variable), (value, by, before) in _assigned.copy().items():
            if name in modules and vars(modules[name]).get(variable, _ABSENT) is value:
                chosen[name, variable] = value, by, before, False
        paths = _declared(_sent, "__tenure_send__", modules)
        if "sendall" in _TRIAL:
            paths |= set(modules)
        if "datamodules" in _TRIAL:
            paths |= {name for name, it in modules.items() if _has_no_code(it)}
        for path in paths:
            name, rest = _split(path, modules)
            for variable in [".".join(rest)] if rest else self.prints[name].digests if name else ():
                owner, last = _owner(modules[name], variable)
                value = vars(owner).get(last, _ABSENT)
                if rest or not (last[:2] == "__" == last[-2:] or _is_definition(value)):
                    chosen.setdefault((name, variable), (value, None, None, True))
        values, dumped, self.watch, self.carried, scripts = {}, {}, None, {}, []
        for name, path, value, change, is_in_place in _changes.to_send(modules):
            if (name, path) not in chosen:
                with contextlib.suppress(Exception):  # Then the proof names it, where it matters.
                    pickled = dumped.get(id(value)) or dumped.setdefault(id(value), _dump(value))
                    self.carried[name, path] = pickled, change.origin, self.prints[name].digests.get(path), change.before, is_in_place
                    scripts += [value] * (b"__main__" in pickled[0])
        if chosen or scripts:
            from tenure._contents import PickleWatch

            self.watch = PickleWatch(follows_code=True)
            self.watch.begin(*(it[0] for it in chosen.values()), *scripts)
            if self.watch.has_changed():  # It cannot be pickled.
                self.watch = None
        for (name, variable), (value, *how) in chosen.items():
            if (id(modules[name]), variable) not in context.local_attributes:
                with contextlib.suppress(Exception):  # Then the proof names it, where it matters.
                    values[name, variable] = dumped.get(id(value)) or dumped.setdefault(id(value), _dump(value)), *how
        return values


def _links(linked):
    """For each two variables that share objects, a digest of their places in both."""
    places, pairs = {}, {}
    for variable in sorted(linked):
        for at, it in enumerate(linked[variable]):
            places.setdefault(id(it), []).append((variable, at))
    for shared in places.values():
        for (first, here), (second, there) in itertools.combinations(shared, 2):
            pairs[first, second] = pairs.get((first, second), 0) ^ hash((here, there))
    return pairs


def _has_no_code(module):
    members = [it for value in vars(module).values() for it in (vars(value).values() if isinstance(value, type) else [value])]
    return not any(getattr(getattr(it, "__code__", 0), "co_filename", 0) == module.__file__ for it in members)


def _is_definition(value):
    kinds = ModuleType | FunctionType | type | property | classmethod | staticmethod | _fingerprint.Cached
    return issubclass(type(value), kinds) or type(value).__module__ in ("tenure._remote", "logging", "typing", "__future__")


def _owner(module, path):
    *parents, last = path.split(".")
    for name in parents:
        module = vars(module)[name]
    return module, last


def value_at(module, path):
    try:
        owner, last = _owner(module, path)
        return vars(owner).get(last, _ABSENT)
    except (KeyError, TypeError):
        return _ABSENT


def variable(module, name):
    return vars(importlib.import_module(module))[name]


def function_of_module(code, module, name, closure):
    return FunctionType(code, vars(importlib.import_module(module)), name, None, closure)


def decorated(module, name):
    return variable(module, name)._function.function


_caller, _changes = Caller(), _carried.Changes(sys.modules[__name__])
current = _caller.current


def before_results():
    """The variant that checks only at the first call after a `get`, and at `get`. It is unsound."""
    if (known := _caller.state) is not None and not _caller.is_due:
        _caller.is_due = True
        if _caller.current() is not known:
            raise StateError("A module has changed while calls were being made.")
    _caller.is_due = True


def closure(names, state):
    found, todo = set(), list(names)
    while todo:
        if (name := todo.pop()) not in found and name in state.digests:
            found.add(name)
            todo += state.needs[name]
    return [it for it in state.digests if it in found]


# The worker's side


def _update(own, new):
    """In place, so that whatever else has the object follows. False if that cannot be done."""
    kind = type(own)
    if kind is not type(new) or own is new or issubclass(kind, type | FunctionType) or not _is_mutable(own):
        return False
    if kind in (list, bytearray) or kind.__name__ == "ndarray" and own.shape == new.shape and own.dtype == new.dtype:
        own[:] = new
    elif kind in (dict, set, collections.OrderedDict, collections.defaultdict, collections.Counter):
        own.clear(), own.update(new)
    elif kind is collections.deque:
        own.clear(), own.extend(new)
    elif kind.__dictoffset__ and all(it in (object, SimpleNamespace) or _fingerprint._is_python(it) and not vars(it).get("__slots__") for it in kind.__mro__):
        vars(own).clear(), vars(own).update(vars(new))
    else:
        return False
    return True


class Worker:
    def __init__(self):
        self.state, self.loading, self.values, self.carried, self.taken = None, None, {}, {}, {}
        self.proven, self.originals, self.applied, self.copies, self.linked, self.prints = {}, {}, {}, {}, {}, {}
        self.problems, self.pending, self.compared = {}, [], set()
        self.depth, self.is_guarded, self.refused = threading.local(), False, None

    def enter(self, state, first):
        self.loading = state
        if state is self.state:
            return
        is_new, self.state = self.state is None, state
        _local.update(state.local)
        if is_new:
            with self.outermost(is_first=True):
                for self.values, self.carried, (data, handles) in state.setups:
                    self.apply_all()
                    function, args, kwargs = unpickle(data, None, handles)
                    self.carry()
                    function(*args, **kwargs)
                self.values, self.carried = state.values, state.carried
                self.apply_all()
                self.fetch(first)
        else:
            self.fetch(first)
            self.compare()

    def fetch(self, names):
        for name in closure(names, self.state):
            if name not in sys.modules:
                with contextlib.suppress(ImportError):  # The proof shows whether that matters.
                    importlib.import_module(name)

    @contextlib.contextmanager
    def outermost(self, is_first=False):
        before = {} if is_first else self.read()
        self.depth.is_inside, self.depth.made = True, set()
        if not self.is_guarded:
            self.is_guarded = add_audit_hook(["open", "os.remove", "os.rename", "os.truncate"], self.guard) or True
        folder = os.open(".", os.O_PATH)
        try:
            yield
            for _ in range(2):  # A value may lead to more modules.
                while not (loaded := _jobs().keys() - before.keys()) <= (done := vars(self.depth).setdefault("done", set())):
                    done |= loaded
                    self.fetch(loaded)
                self.apply_all()
                self.carry()
        finally:
            self.depth.is_inside = False
            os.fchdir(folder), os.close(folder)
            for name, digests in self.read().items():
                if name not in before:
                    self.proven[name] = digests
                    self.linked |= {(name, path): it for path, it in self.prints[name].linked.items()}
                else:  # What this import has changed in earlier modules. What tasks have changed is their own.
                    for path in (it for it in {*digests, *before[name]} if digests.get(it) != before[name].get(it)):
                        self.proven.setdefault(name, dict(digests))[path] = digests.get(path)
                        self.linked[name, path] = self.prints[name].linked.get(path, ())
            self.compare()

    def guard(self, event, args):
        """The caller has run this import, so a file that it would destroy is the caller's."""
        if not (names := getattr(self.depth, "names", ())) or not isinstance(path := args[event == "os.rename"], str | os.PathLike):
            return
        if "__pycache__" in (path := os.path.abspath(path)) or path in self.depth.made:
            return
        frame = sys._getframe(1)
        while frame and not is_job(name := frame.f_globals.get("__name__")) and not str(name).startswith("tenure."):
            frame = frame.f_back
        if not os.path.lexists(path):
            self.depth.made.add(path)
        elif os.path.isfile(path) and (event != "open" or args[2] & os.O_TRUNC) and is_job(name) and names[-1] not in _local:
            self.refused = f"The import of {names[-1]} would destroy {path} in a worker. Write it in a function."
            raise StateError(self.refused)

    def read(self):
        modules = _jobs()
        self.context = _context(modules)
        self.prints = {name: _fingerprint.ModulePrint(it, self.context, False) for name, it in modules.items()}
        return {name: dict(it.digests) for name, it in self.prints.items()}

    def load(self, load, spec):
        name, is_inside = spec.name, getattr(self.depth, "is_inside", False)
        if name not in self.state.digests and not is_inside:
            module = load(spec)  # Only tasks import it, so what that does is their own.
            if is_job(name):
                self.proven[name] = dict(_fingerprint.ModulePrint(sys.modules[name], _context(_jobs()), False).digests)
            return module
        with contextlib.nullcontext() if is_inside else self.outermost():
            # It is to see the assignments that came before the caller's import of it, and no others.
            later = [path for path in self.applied if (before := self.values.get(path, [0] * 4)[2]) and name in before]
            now = {path: self.applied[path][2]() for path in later}
            for path in later:
                self.put(path, self.originals[path])
            self.carry(name)
            outer = getattr(self.depth, "names", ())
            self.depth.names = (*outer, name)
            try:
                module = load(spec)
            finally:
                self.depth.names = outer
                for path, value in now.items():  # A task may have changed it.
                    self.put(path, value)
            self.apply_all(outer[-1:])
            if outer:
                self.carry(outer[-1])
        if not is_inside:
            self.check()
        return module

    def apply_all(self, importers=()):
        for path, (pickled, by, before, in_place) in self.values.items():
            module = sys.modules.get(path[0])
            if module is None or getattr(module.__spec__, "_initializing", False) or by in sys.modules:
                continue
            if importers and (before is None or importers[0] in before):
                continue
            if (known := self.applied.get(path)) is not None and known[0] == pickled[0]:
                if known[2]() is self.originals[path] is not known[1] and not in_place:
                    self.put(path, known[1])
                continue
            with contextlib.suppress(Exception):  # Then the proof names it.
                owner, last = _owner(module, path[1])
                own = self.originals.setdefault(path, vars(owner).get(last, _ABSENT))
                self.applied[path] = pickled[0], own, lambda owner=owner, last=last: vars(owner).get(last, _ABSENT)
                if id(pickled) in self.copies:  # One object in two variables.
                    self.applied[path] = pickled[0], self.copies[id(pickled)], self.applied[path][2]
                    self.put(path, self.copies[id(pickled)])
                    continue
                value = unpickle(pickled[0], None, pickled[1])
                self.applied[path] = pickled[0], value, self.applied[path][2]
                if not (in_place and _update(vars(owner).get(last), value)):
                    self.put(path, value)
                self.copies[id(pickled)] = vars(owner).get(last, _ABSENT)

    def carry(self, next_import=None):
        """Takes the caller's value where this worker's is still what the caller's import gave."""
        modules = _jobs() if self.carried else {}
        due = {
            path: it for path, it in self.carried.items()
            if path[0] in modules and self.taken.get(path, _ABSENT) != it[2] and next_import not in it[3]
        }  # fmt: skip
        context = due and _context(modules)
        first = {(name, place): it for name in {it[0] for it in due} for place, it in _fingerprint.ModulePrint(modules[name], context, False).digests.items()}
        own, was, self.taken = {}, self.taken, self.taken | {path: it[2] for path, it in due.items()}
        for path, (pickled, origin, wanted, _, is_in_place) in due.items():
            if path[0] not in own or own[path[0]].has_changed(context):  # An earlier value may have set it right.
                context.known.clear()
                own[path[0]] = _fingerprint.ModulePrint(modules[path[0]], context, False)
            if own[path[0]].digests.get(path[1]) != wanted and first.get(path) in (origin, was.get(path, origin)):
                with contextlib.suppress(Exception):  # Then the proof names it.
                    value = self.copies[id(pickled)] if id(pickled) in self.copies else unpickle(pickled[0], None, pickled[1])
                    if not is_in_place:
                        self.put(path, value)
                    elif not _update(value_at(modules[path[0]], path[1]), value):
                        continue  # A library may have the object too, so a new one would not do.
                    self.copies[id(pickled)] = value_at(modules[path[0]], path[1])

    def put(self, path, value):
        owner, last = _owner(sys.modules[path[0]], path[1])
        is_absent = type(value) is str and value == _ABSENT
        if isinstance(owner, type):
            type.__delattr__(owner, last) if is_absent else type.__setattr__(owner, last, value)
        else:
            vars(owner).pop(last, None) if is_absent else vars(owner).update({last: value})

    def compare(self):
        state, self.problems, self.pending = self.state, {}, []
        for name, own in self.proven.items():
            theirs = state.digests.get(name)
            for path in {*own, *theirs} if theirs is not None and own != theirs else ():
                if own.get(path) != theirs.get(path):
                    self.problems[f"{name}.{path}"] = None
            if "bytype" not in _TRIAL and theirs is not None and name in self.prints:
                for path, kinds in self.prints[name].opaque.items():
                    if kinds - {"_thread.lock", "_thread.RLock", "_abc._abc_data"}:
                        self.problems[f"{name}.{path}"] = None
            for place, entries in state.entries.get(name, {}).items():
                if name in self.prints and (cache := self.prints[name].caches.get(place)):
                    self.pending.append([f"{name}.{place[0]}", cache, entries, None])
        if not self.problems:
            own = _links({place: it for place, it in self.linked.items() if place[0] in state.linked_modules})
            for pair in own.keys() | state.links.keys():
                if own.get(pair) != state.links.get(pair) and all(it in self.linked and it[1] in state.digests[it[0]] for it in pair):
                    self.problems.update(dict.fromkeys(map(".".join, pair)))
        for (name, path), (_, by, *_) in state.values.items():
            if by in sys.modules and (name, path) in self.applied and name in self.proven:
                if _fingerprint.Walk(self.context).add(self.originals[name, path]).digest() != state.digests[name].get(path):
                    self.problems[f"{name}.{path}"] = None  # The code that assigned it can run here too.

    def confirm(self):
        """A result that both processes have cached must be equal."""
        for item in self.pending:
            name, (holder, names), theirs, seen = item
            item[3] = holder.cache_info().misses if names is None else len(getattr(holder, "__dict__", ()))
            if item[3] != seen:
                for key, walk in _fingerprint.entries_of((holder, names), self.context).items():
                    if theirs.get(key, (own := walk.digest())) != own:
                        self.problems[name] = None
        self.check()

    def check(self):
        if self.refused:
            raise StateError(self.refused)
        if self.problems:
            names = sorted(self.problems)
            shown = ", ".join(names[:8]) + f" and {len(names) - 8} more" * (len(names) > 8)
            error = StateError(
                f"A fresh import does not give the caller's {shown}. If a function set it up, call that with "
                f'tenure.setup(function, ...). If it is data that tasks need, add tenure.send("{names[0]}"). '
                f'If each process may have its own, as with a cache, add tenure.local("{names[0]}").'
            )
            error.variables = names
            raise error


_worker = Worker()


def enter(state, first):
    _worker.enter(state, first)
