"""Finds the random sequences that one process starts once, and that each task or worker starts again.

A module may count out its seeds, or seed a global generator behind a flag. A module or the script may make a
generator on first use. Only one task may do any of these with the same seed.
"""

import ast
import dis
import functools
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType
from typing import Any

from tenure._inspection import declarations, modules, reach, seeding
from tenure._inspection.digests.caches import Cache
from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._interpreter import bytecode
from tenure._state.proof import worker
from tenure._state.surroundings import seeds
from tenure._values import classes, copied_generators, streams

_WAYS_TO_START_AGAIN = {"advance", "cache_clear", "reset", "seed", "set_state", "setstate", "state"}

_has_confirmed = False


class Check:
    """For the tasks of one loaded function."""

    def __init__(self, functions: list[FunctionType]) -> None:
        """They are those of the script."""
        self._codes = [it.__code__ for it in functions]
        self._globals = functions[-1].__globals__ if functions else {}
        self._unmade = [
            name for name, it in self._globals.copy().items() if name[:2] != "__" and _is_unmade(it)
        ]

    def confirm(self, changed: list[str]) -> None:
        """`changed` names what the task has left changed."""
        global _has_confirmed
        if seeds.is_only_worker or seeds.has_initializer:
            return
        changed = changed + seeds.newly_filled_caches()
        if changed or not _has_confirmed:
            _has_confirmed = True
            if made := dict(seeds.made_by_tasks()):
                self._confirm_made(made)
        for name in changed:
            if (variable := _Variable.named(name, self._codes)) is not None:
                variable.confirm()
        for name in [it for it in self._unmade if not _is_unmade(self._globals.get(it))]:
            self._unmade.remove(name)
            if not declarations.is_local(f"__main__.{name}"):
                self._confirm_global(name)

    def _confirm_made(self, made: dict[str, object]) -> None:
        """`made` has the modules' new generators by their places."""
        attributes = _only_attributes(made.values())
        named = functools.cache(lambda name: _Variable.named(name, self._codes))
        for place, generator in made.items():
            if (names := attributes.get(id(generator))) and all(map(self._is_for_constructors, names)):
                _watch_later_draws(place, generator)
                continue
            variable = named(name := place.partition(" ")[0])
            if variable is not None and variable.is_made_once:
                _use_made(place, [streams.trace_of_seed(generator), *streams.traces_of_seed(generator)], name)
            elif variable is None or not variable.is_made_at_each_call():
                _use_made(place, [streams.trace_of_seed(generator)], name)

    def _is_for_constructors(self, attribute: str) -> bool:
        """Then every process has made the same object, and no task has drawn for itself."""
        of_arguments = classes.running.functions.values() if classes.running else ()
        script = _names_in([*self._codes, *(it.__code__ for it in of_arguments)])
        names = seeding.names_for_constructors(attribute, _files_of_modules())
        return names is not None and script.isdisjoint(names)

    def _confirm_global(self, name: str) -> None:
        """A generator inside another object may have served only to build that, so only later draws count."""
        value, variable = self._globals[name], f"__main__.{name}"
        setters = [it for it in self._codes if name in bytecode.globals_assigned_by(it)]
        if type(value) is reach.Cached:
            entries, is_made_once = Cache(value, frozenset()).entries(), True
        else:
            entries = [((), value)]
            is_made_once = bool(setters) and not any(_assigns_before_reading(it, name) for it in setters)
        is_made_once &= _WAYS_TO_START_AGAIN.isdisjoint(_names_in(self._codes))
        for key, made in entries:
            for number, it in enumerate(copied_generators.among(reach.objects_in([made]).values())):
                if id(it) not in copied_generators.known and not seeds.is_watched(it):
                    place = f"{variable} {key!r} {number}"
                    if is_made_once and it is made and not _is_unused(it):
                        _use_made(place, streams.traces_of_seed(it), variable)
                    _watch_later_draws(place, it)


def _only_attributes(generators: Iterable[object]) -> dict[int, list[str]]:
    """By their `id`s, the names of those that nothing holds but one instance of the job's own classes."""
    values = [it for _, it in seeds.data_of_modules()]
    wanted, holders = {*map(id, generators)} - {*map(id, values)}, dict[int, list[object]]()
    for holder in reach.with_closures(values).values() if wanted else ():
        own = namespace_of(holder).values() if _is_plain(type(holder)) else ()
        for key in wanted.intersection(map(id, [*reach.parts_of(holder), *own])):
            holders.setdefault(key, []).append(holder)
    return {
        key: [name for name, it in vars(owner).items() if id(it) == key]
        for key, each in holders.items()
        for owner in each
        if _is_plain(type(owner)) and all(it is owner or it is vars(owner) for it in each)
    }


def _is_plain(kind: type) -> bool:
    """A library's method could draw from any attribute."""
    bases = peek(kind, "__mro__")[:-1]
    return bool(peek(kind, "__dictoffset__")) and all(modules.is_job(module_of(it)) for it in bases)


def _files_of_modules() -> tuple[str, ...]:
    return tuple(str(modules.namespace_of(it).get("__file__")) for it in modules.job_modules().values())


def _watch_later_draws(place: str, generator: object) -> None:
    copied_generators.receive([(generator, f"{seeds.MADE_LATE}{place} {streams.state_of(generator)}")])


def _use_made(place: str, traces: list[str], name: str) -> None:
    seeds.use_once((f"{place} {it}" for it in traces), f"{name}, which is seeded as it is first used", name)


def _is_unused(generator: object) -> bool:
    """Tasks may only copy it, or jump from it."""
    if (bits := streams.bits_of(generator)) is None or streams.has_been_seeded(bits):
        return getattr(generator, "n_children_spawned", None) == 0
    is_at_start = streams.state_of(type(bits)(bits.seed_seq)) == streams.state_of(bits)
    return is_at_start and not bits.seed_seq.n_children_spawned


def _is_unmade(value: Any) -> bool:
    return value is None or (type(value) is reach.Cached and not value.cache_info().currsize)


def _assigns_before_reading(code: CodeType, name: str) -> bool:
    uses = (it.opname for it in dis.get_instructions(code) if it.argval == name)
    return name in code.co_names and next(uses, "") == "STORE_GLOBAL"


def _names_in(codes: list[CodeType]) -> frozenset[str]:
    return frozenset[str]().union(*map(bytecode.names_in, codes))


class _Variable:
    """One of a module's."""

    def __init__(self, module: str, path: str, value: object, script: list[CodeType]) -> None:
        self._module, self._path, self._value, self._script = module, path, value, script
        self._name, self._namespace = f"{module}.{path}", modules.namespace_of(modules.job_modules()[module])
        self._file = str(self._namespace.get("__file__"))

    @classmethod
    def named(cls, name: str, script: list[CodeType]) -> "_Variable | None":
        for prefix, module in modules.job_modules().items():
            path = name.removeprefix(f"{prefix}.")
            if path != name and path in (values := dict(modules.variables_of(module))):
                return cls(prefix, path, values[path], script)
        return None

    @functools.cached_property
    def _source(self) -> seeding.Variable:
        kind = type(self._value)
        name = peek(kind, "__name__") if module_of(kind) == self._module else None
        return seeding.Variable(self._file, self._path, name)

    def _is_used_outside(self, name: str) -> bool:
        """Other code that names the variable or its setter may start the sequence again for each task."""
        others = (it for it in _files_of_modules() if it != self._file)
        return name in _names_in(self._script) or seeding.is_borrowed(name, others)

    def _own_code(self) -> list[CodeType]:
        variables = modules.variables_of(modules.job_modules()[self._module])
        return [it.__code__ for _, it in variables if type(it) is FunctionType]

    @functools.cached_property
    def is_made_once(self) -> bool:
        may_be_seeded = not _WAYS_TO_START_AGAIN.isdisjoint(_names_in(self._own_code() + self._script))
        return not may_be_seeded and any(self._guards())

    def is_made_at_each_call(self) -> bool:
        """Such a function seeds the generator at each call, in one process too."""
        return any(_assigns_before_reading(it, self._path) for it in self._own_code())

    def _guards(self) -> Iterator[seeding.Guard]:
        if type(self._value) is reach.Cached:
            yield from (it for it in self._source.as_cache() if not self._is_used_outside("cache_clear"))
        for guard in self._source.guards():
            names = self._path.rpartition(".")[2], *(it.name for it in guard.callees[1:])
            if not any(map(self._is_used_outside, names)):
                yield guard

    def _counts_out_seeds(self) -> bool:
        last = self._path.rpartition(".")[2]
        if "seed" in last.lower() and modules.special_method(type(self._value), "__next__") is not None:
            codes = (it for code in self._script for it in bytecode.with_inner(code))
            if not self._source.is_ever_assigned() and not any(
                bytecode.assigns_attribute(it, last) for it in codes
            ):
                return True
        return self._source.counts_out_seeds() and not self._is_used_outside(last)

    def confirm(self) -> None:
        """A caller that assigns it, or that runs another set-up, may mean the sequence to start again."""
        snapshot, name = worker.snapshot, self._name
        if snapshot is None or seeds.is_declared(name) or (self._module, self._path) in snapshot.values:
            return
        if not seeding.mentions(self._file, "(?i)seed|rng|random"):
            return
        origin = f"{name} {len(snapshot.set_ups)}"
        if self._counts_out_seeds():
            seeds.use_once([origin], f"generators whose seeds {name} counts out", name)
        given = {self._value_of(it) for guard in self._guards() for it in seeding.last_seeds(guard)}
        for seed in (it for it in given if it is not None):
            for used in _drawn_since(seed):
                seeds.use_once([f"{origin} {used} {seed}"], f"{used}, which is seeded once for {name}", used)

    def _value_of(self, seed: ast.expr) -> int | None:
        """That of a number, or of a name such as `config.SEED`."""
        namespace, value = self._namespace, seed.value if type(seed) is ast.Constant else None
        for name in filter(None, seeding.dotted(seed).split(".")):
            namespace = getattr(value := namespace.get(name), "__dict__", {})
        return value if type(value) is int and 0 <= value < 1 << 32 else None


def _drawn_since(seed: int) -> Iterator[str]:
    """The global generators that the task has drawn from since it gave them this seed."""
    for name, it in streams.global_generators().items():
        is_seeded = (
            streams.is_global_seeded if name == "random" else streams.has_been_seeded(streams.bits_of(it))
        )
        is_watched = is_seeded and streams.is_twister(it) and not seeds.is_declared(name)
        if is_watched and streams.has_drawn_since(it, seed):
            yield name
