"""Finds the random sequences that one process starts once, and that each task or worker starts again.

A module may count out its seeds, or seed a global generator behind a flag. A module or the script may make a
generator on first use. Only one task may do any of these with the same seed.
"""

import ast
import dis
import functools
from collections.abc import Iterator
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
            for place, generator in seeds.made_by_tasks():
                self._confirm_made(place, generator)
        for name in changed:
            if (variable := _Variable.named(name, self._codes)) is not None:
                variable.confirm()
        for name in [it for it in self._unmade if not _is_unmade(self._globals.get(it))]:
            self._unmade.remove(name)
            if not declarations.is_local(f"__main__.{name}"):
                self._confirm_global(name)

    def _confirm_made(self, place: str, generator: object) -> None:
        if self._has_only_served_a_constructor(generator):
            return _watch_later_draws(place, generator)
        variable = _Variable.named(name := place.partition(" ")[0], self._codes)
        is_made_once = variable is not None and any(variable.guards()) and not variable.may_be_seeded_again()
        if is_made_once or variable is None or not variable.is_made_at_each_call():
            traces = [
                streams.trace_of_seed(generator),
                *(streams.traces_of_seed(generator) if is_made_once else ()),
            ]
            _use_made(place, traces, name)

    def _has_only_served_a_constructor(self, generator: object) -> bool:
        """Then every process has made the same object, and no task has drawn for itself."""
        values = [it for _, it in seeds.data_of_modules()]
        objects = reach.with_closures(values)
        holders = [it for it in objects.values() if any(part is generator for part in reach.parts_of(it))]
        owners = [it for it in objects.values() if _attributes_with(generator, it)]
        if len(owners) != 1 or any(it is generator for it in values):
            return False
        [owner], files = (
            owners,
            [str(modules.namespace_of(it).get("__file__")) for it in modules.job_modules().values()],
        )
        if any(it is not owner and it is not vars(owner) for it in holders):
            return False
        of_arguments = classes.running.functions.values() if classes.running else ()
        script = _names_in([*self._codes, *(it.__code__ for it in of_arguments)])
        found = [seeding.names_for_constructors(it, files) for it in _attributes_with(generator, owner)]
        return all(it is not None and script.isdisjoint(it) for it in found)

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
                    if is_made_once and it is made and getattr(it, "n_children_spawned", None) != 0:
                        _use_made(place, streams.traces_of_seed(it), variable)
                    _watch_later_draws(place, it)


def _attributes_with(generator: object, owner: object) -> list[str]:
    """It passes over an object that a library's method could draw for."""
    bases = peek(type(owner), "__mro__")[:-1]
    is_plain = bool(bases) and all(modules.is_job(module_of(it)) for it in bases)
    return [name for name, it in dict(namespace_of(owner)).items() if it is generator] if is_plain else []


def _watch_later_draws(place: str, generator: object) -> None:
    copied_generators.receive([(generator, f"{seeds.MADE_LATE}{place} {streams.state_of(generator)}")])


def _use_made(place: str, traces: list[str], name: str) -> None:
    seeds.use_once((f"{place} {it}" for it in traces), f"{name}, which is seeded as it is first used", name)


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
        kind = peek(type(value), "__name__") if module_of(type(value)) == module else None
        self._source = seeding.Variable(str(self._namespace.get("__file__")), path, kind)

    @classmethod
    def named(cls, name: str, script: list[CodeType]) -> "_Variable | None":
        for prefix, module in modules.job_modules().items():
            path = name.removeprefix(f"{prefix}.")
            if path != name and path in (values := dict(modules.variables_of(module))):
                return cls(prefix, path, values[path], script)
        return None

    @functools.cached_property
    def _used_outside(self) -> frozenset[str]:
        """Other code that names the variable or its setter may start the sequence again for each task."""
        others = (modules.namespace_of(it) for it in modules.job_modules().values())
        files = (str(it.get("__file__")) for it in others if it is not self._namespace)
        return _names_in(self._script).union(*map(seeding.borrowed_by, files))

    def _own_code(self) -> list[CodeType]:
        variables = modules.variables_of(modules.job_modules()[self._module])
        return [it.__code__ for _, it in variables if type(it) is FunctionType]

    def may_be_seeded_again(self) -> bool:
        return not _WAYS_TO_START_AGAIN.isdisjoint(_names_in(self._own_code() + self._script))

    def is_made_at_each_call(self) -> bool:
        """Such a function seeds the generator at each call, in one process too."""
        return any(_assigns_before_reading(it, self._path) for it in self._own_code())

    def guards(self) -> Iterator[seeding.Guard]:
        if type(self._value) is reach.Cached:
            yield from (it for it in self._source.as_cache() if "cache_clear" not in self._used_outside)
        for guard in self._source.guards():
            names = self._path.rpartition(".")[2], *(it.name for it in guard.callees[1:])
            if self._used_outside.isdisjoint(names):
                yield guard

    def _counts_out_seeds(self) -> bool:
        last = self._path.rpartition(".")[2]
        if "seed" in last.lower() and modules.special_method(type(self._value), "__next__") is not None:
            codes = (it for code in self._script for it in bytecode.with_inner(code))
            if not self._source.is_ever_assigned() and not any(
                bytecode.assigns_attribute(it, last) for it in codes
            ):
                return True
        return self._source.counts_out_seeds() and last not in self._used_outside

    def confirm(self) -> None:
        """A caller that assigns it, or that runs another set-up, may mean the sequence to start again."""
        snapshot, name = worker.snapshot, self._name
        if snapshot is None or seeds.is_declared(name) or (self._module, self._path) in snapshot.values:
            return
        origin = f"{name} {len(snapshot.set_ups)}"
        if self._counts_out_seeds():
            seeds.use_once([origin], f"generators whose seeds {name} counts out", name)
        given = {self._value_of(it) for guard in self.guards() for it in seeding.last_seeds(guard)}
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
