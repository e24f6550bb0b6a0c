"""What the pickle of a value records about the script's variables. `arrivals` is the reader's side."""

import builtins
import functools
import io
import itertools
from collections.abc import Callable, Iterable, Set
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import reach
from tenure._inspection.digests import caches
from tenure._inspection.digests.libraries import Memory
from tenure._interpreter.bytecode import names_in
from tenure._script_globals import (
    arrivals,
    keys,
    manifest,
    module_parts,
    scripts,
    shared_parts,
    variables,
    versions,
)
from tenure._script_globals.arrivals import Arrival
from tenure._script_globals.namespaces import is_code
from tenure._script_globals.shared_parts import Part, Place, Tie
from tenure._script_globals.variables import Variable
from tenure._values import classes, set_orders, stand_ins
from tenure._values.digests import Uncompared
from tenure._values.stand_ins import Loads

_BUILT_INS = vars(builtins)


class Departure:
    """It stands in the pickle for the `Arrival`."""

    def __init__(self, is_dated: bool = True, is_result: bool = False) -> None:
        """An undated value is loaded only by the call that it is pickled for."""
        self._is_dated, self._is_result = is_dated, is_result
        self._manifest = None if is_result else manifest.current.get()
        self._brought = None if self._manifest is None else self._manifest.brought
        self.namespace = scripts.callers_namespace()
        self.mentioned: dict[Variable, None] = {}
        """The variables of the value's code, in the order in which they were met."""
        self._unpacked: list[type] = []
        self._functions: list[FunctionType] = []
        self._parts: list[list[Part]] = []
        self._stand_ins: list[tuple[object, Loads]] = []
        self._kinds: Iterable[type] = ()
        """The classes whose instances the pickler has met."""
        self._is_in_pickle, self._time_of_parts = False, 0
        self._authors: dict[str, int] = {}
        self._arrays, self._searched_count = set[int](), 0

    @property
    def definitions(self) -> list[Any]:
        """The script's functions and classes that it has met."""
        return [*self._functions, *(it for it in self.mentioned if not isinstance(it, str))]

    def __reduce__(self) -> tuple[Any, ...]:
        return arrivals.arrive, (self._uncompared(scripts.script_id),)

    def reduce_function(self, function: FunctionType, reduced: Any) -> Any:
        """`reduced` is cloudpickle's reduction."""
        _, arguments, (attributes, slots), *rest = reduced
        if function.__globals__ is not self.namespace:
            return classes.function_of_a_result, arguments, (attributes, slots), *rest
        names = cloudpickle._extract_code_globals(function.__code__)
        self._note([it for it in names if it in self.namespace or it not in _BUILT_INS])
        slots["__globals__"] = {
            name: self.namespace.get(name, it) for name, it in slots["__globals__"].items()
        }
        self._functions.append(function)
        self._is_in_pickle = True
        if scripts.current is not None:
            slots["__globals__"] = scripts.current.sendable(slots["__globals__"])
        if self._brought is not None and self._brought.namespace is self.namespace:
            omitted = self._brought.names
            slots["__globals__"] = {
                name: it for name, it in slots["__globals__"].items() if name not in omitted
            }
        return (
            arrivals.make_function,
            (self, *arguments),
            (self, (attributes, slots)),
            None,
            None,
            arrivals.set_state,
        )

    def reduce_class(self, cls: type, reduced: Any, is_packed: bool) -> Any:
        """`reduced` is that of `classes` or `packed_classes`."""
        if type(reduced) is tuple and reduced[-1] is classes.set_state and not classes.is_of_a_module(cls):
            reduced[2][-1][classes.ARRIVAL] = self
            self._note([cls])
            self._is_in_pickle = True
            self._unpacked += () if is_packed else (cls,)
        return reduced

    def _note(self, mentioned: list[Variable]) -> None:
        """It comes before their values are pickled, since a reducer or a thread may change one meanwhile."""
        new = [it for it in mentioned if it not in self.mentioned]
        self.mentioned |= dict.fromkeys(new)
        if new and scripts.current is None:
            found = versions.of(new, self.namespace)
            if self._manifest is not None:
                self._manifest.versions.update(found)

    def is_in_a_variable(self, array: object) -> bool:
        """Whether one of the variables that the pickle has met so far has this array."""
        omitted = () if self._brought is None else self._brought.names
        for variable in [*self.mentioned][self._searched_count :]:
            if variable not in omitted:
                contents = shared_parts.contents_of(variable, self.namespace)
                self._arrays.update(map(id, shared_parts.arrays_among(shared_parts.objects_of(contents))))
        self._searched_count = len(self.mentioned)
        return id(array) in self._arrays

    def write(self, pickler: Any, file: io.BytesIO, dump: Callable[[object], None], value: object) -> None:
        """Writes the whole pickle. `dump` is the pickler's plain method."""
        self._is_in_pickle, self._kinds = bool(self._parts), pickler.reducers
        stand_ins.write(pickler, file, self._stand_ins, dump)
        for group in self._parts:
            stand_ins.write(pickler, file, [(it.value, self._step_for(it)) for it in group], dump)
        dump(value)
        if self._is_in_pickle:
            stand_ins.write_last_step(
                pickler,
                file,
                Loads(Arrival.finish, self, self._uncompared(self._summary(pickler.reducers))),
                dump,
            )

    def _step_for(self, part: Part) -> Loads:
        places = [(_by_id(it), self._tie_to(it)) for it in part.places]
        return Loads(
            Arrival.join,
            self,
            part.value,
            Uncompared((self._time_of_parts, self._authors, places, part.is_held)),
        )

    def _tie_to(self, place: Place) -> Tie:
        variable, path = place
        if variable not in self.mentioned:
            return "closure"
        name = variable if isinstance(variable, str) else path and path[0][1]
        return "method" if name in self._used or name not in self._named else "constructor"

    @functools.cached_property
    def _used(self) -> set[str]:
        """The names in its code, apart from constructors."""
        code = (it.__code__ for it in self._functions)
        return set[str]().union(*(names_in(it) for it in code if it.co_name not in variables.CONSTRUCTORS))

    @functools.cached_property
    def _named(self) -> set[str]:
        return set[str]().union(*(names_in(it.__code__) for it in self._functions))

    def _uncompared(self, value: object) -> object:
        """Only a result has a digest."""
        return Uncompared(value) if self._is_result else value

    def _now(self) -> int:
        return classes.now() if self._is_dated else 0

    def _summary(self, kinds: Iterable[type]) -> arrivals.Summary:
        """`kinds` are the classes whose instances the pickler has met."""
        authors, clearings = dict[str, int](), dict[str, int]()
        if scripts.current is not None:
            authors = scripts.current.authors_of(self.mentioned)
        else:
            for name in (it for it in self.mentioned if isinstance(it, str)):
                if type(cached := self.namespace.get(name)) is reach.Cached:
                    clearings[name] = caches.count_clearings(cached)
        if self._manifest is not None:
            self._manifest.variables.update(self.mentioned)
        constructed: set[str] = set()
        if self._functions:
            bases = (it for kind in kinds for it in kind.__mro__ if it in self.mentioned)
            constructed = {it.__qualname__ for it in bases if it.__name__ not in self._used}
        return self._now(), authors, clearings, sorted(constructed), self._stamp() if self._parts else None

    def _stamp(self) -> object:
        """Tells two reads of one value from reads of two. It is the same in a task's second run."""
        if (task := classes.running) is None:
            return self._now()
        task.pickle_count += 1
        return task.lineage, task.pickle_count

    def finds_stand_ins(self, value: object) -> bool:
        """Call it after a first pickle. If it is true, the value is to be pickled again.

        They are the parts of modules that it holds, and its sets whose order has been noted.
        """
        self._stand_ins = set_orders.steps_for(value)
        if self._kinds:
            omitted = () if self._brought is None else self._brought.names
            sent = [
                self.namespace.get(it) for it in self.mentioned if isinstance(it, str) and it not in omitted
            ]
            self._stand_ins += module_parts.steps_for(
                value,
                [*self._kinds, *self._functions],
                sent,
                None if self._brought is None else [*self._brought.code],
            )
        return bool(self._stand_ins)

    def finds_shared_parts(self, value: object) -> bool:
        """The same for the script's variables."""
        of_the_function = self._held_of_the_function(value)
        if not self._functions and not self._unpacked and not of_the_function:
            return False
        own: list[Variable] = [*(it for it in self.mentioned if isinstance(it, str)), *self._unpacked]
        if self._unpacked:  # The collector does not see the cells of an array.
            value = [value, keys.instances_in_cells([value])]
        brought = self._brought or manifest.Brought()
        parts_of = {it: parts for it in own if it not in brought.names and (parts := self._parts_of(it))}
        if omitted := [it for it in own if it in brought.names]:  # They may be far larger than the value.
            sent = shared_parts.objects_of(
                [value, *(it for each in parts_of.values() for it in each.values())]
            )
            for name in omitted:
                shared = {key: sent[key] for key in brought.parts[str(name)].intersection(sent)}
                parts_of |= {name: shared} if shared else {}
        parts_of = of_the_function | parts_of
        kept = self._kept_by_closures(value)
        # An actor's call brings no variable apart from its arguments.
        if self._manifest is None and not self._is_result and (manifest.of_actors or scripts.current):
            kept |= reach.mutable_among({key: it for parts in parts_of.values() for key, it in parts.items()})
        for name, ids in self._possible_holders() if kept else ():
            if name not in parts_of and (parts := {key: kept[key] for key in ids & kept.keys()}):
                parts_of[name] = parts
        if self._manifest is None and not self._is_result and scripts.current is None:
            manifest.of_actors.update(it for it in own if isinstance(it, str) and it in parts_of)
        paths_in = functools.cache(self._paths_in)
        memory = {
            it: shared_parts.ids_of(each) for it, each in parts_of.items() if shared_parts.arrays_among(each)
        }
        memory |= (
            {it: brought.parts[it] for it in brought.with_arrays.intersection(omitted)} if omitted else {}
        )
        arrays = shared_parts.arrays_among(shared_parts.objects_of([value])) if memory else []
        for view, (variable, ids) in itertools.product(arrays, memory.items()):
            if Memory(view).key in ids and paths_in(variable).overlapping(view):
                parts_of.setdefault(variable, {})[id(view)] = view
        if parts_of:
            left_out = () if self._brought is None else self._brought.variables
            self._parts = shared_parts.find(value, parts_of, self.namespace, left_out, paths_in)
        if not self._parts:
            return False
        sharers = {it.variable: None for group in self._parts for part in group for it in part.places}
        if scripts.current is not None:
            self._authors = scripts.current.authors_of(sharers)
        if self._manifest is not None:
            self._manifest.variables.update(sharers)
            shared = reach.objects_in(it.value for group in self._parts for it in group)
            self._manifest.shared = {*self._manifest.shared, *shared}
            self._manifest.held = {*self._manifest.held, *(it for it in sharers if isinstance(it, str))}
            if scripts.current is None:
                self._manifest.versions.update(versions.of(sharers, self.namespace))
        self._time_of_parts = self._now()
        return True

    def _held_of_the_function(self, value: object) -> dict[Variable, reach.Objects]:
        """An argument's parts of the globals that the task's function mentions, and may change."""
        if self._brought is None or not any(map(reach.is_jobs, self._kinds)):
            return {}
        wanted = {name: it for name, it in self._brought.parts.items() if it and name not in self.mentioned}
        met = shared_parts.data_among([value], [*wanted.values()]) if wanted else {}
        found = (
            (name, shared_parts.held_by_instances(value, ids))
            for name, ids in wanted.items()
            if not ids.isdisjoint(met) and not variables.is_exempt(variables.name_of(name))
        )
        return {name: it for name, it in found if shared_parts.with_identity(it)}

    def _paths_in(self, variable: Variable) -> shared_parts.Paths:
        if self._brought is not None and isinstance(variable, str) and variable in self._brought.names:
            return self._brought.paths_in(variable)
        return shared_parts.Paths(self.namespace[variable] if isinstance(variable, str) else variable)

    def _parts_of(self, variable: Variable) -> reach.Objects:
        """What a cache has depends on earlier tasks, and must not show in the digest of a result."""
        contents = shared_parts.contents_of(variable, self.namespace)
        if reach.ATOMS.issuperset(map(type, contents)):
            return {}
        is_left_out = self._is_result and variables.is_exempt(variables.name_of(variable))
        return {} if is_left_out else shared_parts.objects_of(contents)

    def _kept_by_closures(self, value: object) -> reach.Objects:
        """The mutable objects that the value's own functions keep, and that its data has not got."""
        kept = [it for function in self._functions for it in reach.kept_by(function)]
        if not kept or not reach.mutable_among(reach.objects_in(kept)):
            return {}
        data = shared_parts.data_in([value])
        return {
            key: it
            for key, it in reach.mutable_among(shared_parts.objects_of([value])).items()
            if key not in data
        }

    def _possible_holders(self) -> Iterable[tuple[str, Set[int]]]:
        """The globals that the reader may have, each with the `id`s of its objects."""
        if self._brought is not None:
            return self._brought.parts.items()
        if self._manifest is None and scripts.current is None:
            return ((it, versions.of_a_global(self.namespace, it).parts) for it in sorted(manifest.of_actors))
        data = (name for name, it in self.namespace.copy().items() if name[:2] != "__" and not is_code(it))
        return ((it, self._parts_of(it).keys()) for it in data)


def _by_id(place: Place) -> Any:
    """A class must not be loaded yet, since its attributes are to have the part that the reader chooses."""
    variable, path = place
    return (
        place
        if isinstance(variable, str)
        else (Loads(classes.find_if_present, classes.id_of(variable)), path)
    )
