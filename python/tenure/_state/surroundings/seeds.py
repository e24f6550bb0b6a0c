"""The random generators that every worker starts alike. **No two tasks are given the same numbers by one.**

Only one worker's tasks may draw from a generator that an import or a set-up has seeded, unless they seed it
first. The same goes for the copies of a function's generator. The driver decides which worker that is.
"""

import collections
import contextlib
import functools
import random
import sys
import threading
from collections.abc import Iterable, Iterator
from types import BuiltinMethodType, CellType, FunctionType, MethodType, SimpleNamespace
from typing import Any, NamedTuple

from tenure._code import questions
from tenure._code.unsent import places
from tenure._inspection import declarations, modules, reach, refusal
from tenure._inspection.digests.caches import Cache
from tenure._inspection.digests.definitions import is_definition
from tenure._inspection.digests.scope import module_of
from tenure._interpreter.main_module import script_globals
from tenure._values import classes, copied_generators, streams
from tenure._values.streams import Stream, global_generators

MADE_LATE = "late "
"""It comes before the variable's name in the origin of a generator that a task has made."""

_CONTAINERS = (
    dict,
    list,
    tuple,
    collections.deque,
    functools.partial,
    BuiltinMethodType,
    CellType,
    MethodType,
    SimpleNamespace,
)


class _Draws(NamedTuple):
    """Those from the copies of one generator."""

    tasks: set[int]
    end: str
    """The state that the last left. The program may hand that on to the next."""


def _name_of(generator: object) -> str | None:
    variables = {} if generator is None else script_globals().copy()
    return next(
        (f"__main__.{at}" for at, it in variables.items() if id(generator) in reach.objects_in([it])), None
    )


class FirstDraws:
    """The driver's record of which task has drawn from each."""

    def __init__(self) -> None:
        self._first: dict[tuple[str, int, str], tuple[int, Stream | None]] = {}
        self._states: dict[tuple[str, int], str] = {}
        self._of_copies: dict[str, _Draws] = {}

    def answer_for_copy(self, origin: str, kind: str, task: int, start: str, end: str) -> str | None:
        """The generator's name, if the task has repeated another's numbers."""
        draws = self._of_copies.setdefault(origin, _Draws(set(), start))
        if task in draws.tasks:
            return None
        if start != draws.end:
            copies = copied_generators.known.copy().values()
            generator = next((it.stream.generator for it in copies if it.origin == origin), None)
            return None if declarations.is_local(name := _name_of(generator) or kind) else name
        self._of_copies[origin] = _Draws(draws.tasks | {task}, end)
        return None

    def answer(self, name: str, set_up: int, state: str, task: int, is_workers_first: bool) -> str:
        """If the driver has seeded its own again, it means another task to have the same numbers."""
        first_task, own = self._first.get(key := (name, set_up, state), (task, None))
        is_renewed = own is not None and own.is_seeded_again()
        if is_workers_first:
            generator = (dict(_in_modules()) | global_generators()).get(name)
            if task != first_task and not is_renewed and generator is (own and own.generator):
                return "repeated"
            self._first[key] = task, None if generator is None else Stream(generator)
        elif is_renewed:
            return "repeated"
        return "first" if self._states.setdefault((name, set_up), state) == state else "unlike"


# The worker's side

watched: dict[str, Stream] = {}
"""By the name of the variable, followed by a number if that has several."""
_drawn: dict[str, bool] = {}
"""Those that the running task has drawn from, and whether it was this worker's first to do so."""
_granted = set[str]()
"""Those from which it was the first to draw. It may go on, even if it is a generator or an actor."""
_first_states: dict[str, str] = {}
"""As they were before this worker's first draws."""
_of_tasks = set[str]()
"""Those that a task has seeded, or that differ between workers."""
_of_imports = reach.Objects()
"""The modules' generators that no task has made, and those that this worker was the first to make."""
_empty_caches: dict[str, Any] = {}
"""The modules' cached functions that have yet to be called. One may make a generator."""
_drawn_copies = set[tuple[str, str]]()
"""The origins and first states of the copies that the running task has drawn from."""
_global_streams: dict[str, Stream] = {}
_set_ups: dict[str, int] = {}
"""For each, the number of the last set-up that has seeded it."""
_is_loading = False
is_only_worker = False
"""Such a worker runs all of a pool's calls in their order, as one process would."""
is_actor = False
"""Its constructor may seed a generator for all its calls."""
has_initializer = False
"""A pool's initializer may seed the global generators for all its calls."""


class _Holders(reach.OpenClasses):
    def __missing__(self, kind: type) -> bool:
        """It calls no hook of a metaclass."""
        if streams.is_generator(kind):
            return self.setdefault(kind, False)
        is_container = issubclass(kind, _CONTAINERS) or module_of(kind).startswith("scipy.stats")
        return self.setdefault(
            kind, is_container or (modules.is_job(module_of(kind)) and not is_definition(kind))
        )


def _data_of(value: Any) -> object:
    if type(value) is reach.Cached:
        return [result for _, result in Cache(value, frozenset()).entries()]
    if type(value) is threading.local:
        return vars(value)
    return reach.kept_by(value) if type(value) is FunctionType else value


def _in_modules() -> Iterator[tuple[str, Any]]:
    seen, is_open = reach.Objects(), _Holders()
    seen |= {id(it): it for it in global_generators().values()}
    variables = dict(data_of_modules())
    for name in sorted(variables, key=is_declared, reverse=True):  # A declaration covers its other names.
        objects = reach.Objects()
        with contextlib.suppress(TypeError):  # One of its classes cannot be hashed.
            objects = reach.objects_in([variables[name]], seen, is_open)
        objects = {key: it for key, it in objects.items() if key not in seen}
        seen |= objects
        for number, it in enumerate(() if is_declared(name) else copied_generators.among(objects.values())):
            yield f"{name} {number}", it


def data_of_modules() -> Iterator[tuple[str, object]]:
    return ((name, _data_of(value)) for name, value in _variables())


def _variables() -> Iterator[tuple[str, Any]]:
    for name, module in modules.job_modules().items():
        yield from ((f"{name}.{path}", value) for path, value in modules.variables_of(module))


def is_declared(name: str) -> bool:
    return declarations.is_local(name) or not declarations.in_force.send.isdisjoint(modules.prefixes(name))


def before_loading() -> None:
    """Imports or set-ups are about to run. What they draw or seed is no task's doing."""
    global _is_loading
    if not _is_loading:
        streams.watch_seeds()
        _note_draws(goes_on=True)
        _global_streams.update((name, Stream(it)) for name, it in global_generators().items())
        _is_loading = True


def after_loading() -> None:
    global _is_loading
    if _is_loading and not is_only_worker:
        for name, it in global_generators().items():
            is_seeded = _is_seeded_since(_global_streams.get(name), it)
            if (is_seeded or name in watched or name in _set_ups.keys() - _of_tasks) and not is_declared(
                name
            ):
                _watch(name, it)
        for name, it in _found(len(modules.job_modules())).items():
            _watch(name, it)
        _note_those_of_imports()
    _is_loading = False


@contextlib.contextmanager
def repeating_set_up(number: int) -> Iterator[None]:
    """If it seeds a generator, the calls after it may have the same numbers as those before."""
    before = {name: Stream(it) for name, it in (dict(_in_modules()) | global_generators()).items()}
    yield
    for name, it in (dict(_in_modules()) | global_generators()).items():
        if name not in before or before[name].generator is not it or before[name].is_seeded_again():
            _set_ups[name] = number


@functools.lru_cache(maxsize=1)
def _found(*stamp: object) -> dict[str, Any]:
    """The arguments only key the cache."""
    return {name: it for name, it in _in_modules() if name not in _of_tasks}


def is_watched(generator: object) -> bool:
    return any(it.generator is generator for it in watched.values())


@functools.cache
def _screen() -> streams.Screen[str]:
    return streams.Screen(watched)


def _watch(name: str, generator: object) -> None:
    watched[name] = Stream(generator)
    _screen.cache_clear()


def _release(name: str) -> None:
    _screen.cache_clear()
    watched.pop(name, None)
    _of_tasks.add(name)
    _found.cache_clear()


def _note_draws(*, goes_on: bool = False) -> None:
    """If the task `goes_on`, the same seed as the import's is for the draws that are to come."""
    for name in _screen().candidates():
        generator = watched[name]
        if name not in _granted and generator.has_moved():
            if not generator.has_drawn():
                _release(name)
            else:
                _drawn.setdefault(name, name not in _first_states)
                _watch(name, generator.generator)
                _first_states.setdefault(name, generator.state)
        elif name not in _granted and generator.is_seeded_again():
            if goes_on and not generator.has_drawn():
                _release(name)
            else:
                _watch(name, generator.generator)


@contextlib.contextmanager
def building(recipe: int) -> Iterator[None]:
    """Each build of a per-worker object is meant to draw the same numbers, as each run of one task is."""
    confirm()
    _watch_anew()
    before, others = (
        set(watched),
        {name: Stream(it) for name, it in global_generators().items() if name not in watched},
    )
    undrawn = copied_generators.undrawn.copy()
    yield
    confirm(recipe)
    _watch_anew()
    copied_generators.watch_again(undrawn)
    _note_those_of_imports()
    _drawn_copies.clear()
    for name, it in global_generators().items():
        if name not in before and _is_seeded_since(others.get(name), it) and not is_declared(name):
            _watch(name, it)


def _is_seeded_since(earlier: Stream | None, generator: Any) -> bool:
    """With no earlier stream, NumPy's global generator has only just been loaded."""
    return earlier.is_seeded_again() if earlier else generator._bit_generator.seed_seq is None


def _watch_anew() -> None:
    for name in _granted & watched.keys():
        _watch(name, watched[name].generator)
        del _first_states[name]
    _granted.clear()


def confirm(recipe: int | None = None) -> None:
    if classes.running is None or places.driver is None:
        return
    task = recipe or classes.running.lineage
    for origin, stream in copied_generators.newly_drawn():
        kind = f"{type(stream.generator).__module__}.{type(stream.generator).__name__}"
        if is_late := origin.startswith(MADE_LATE):
            kind = origin.split()[1]
        # One task may have two copies, or an actor a new one with each call. The second counts as another's.
        drawer = -task if (origin, stream.state) in _drawn_copies else task
        _drawn_copies.add((origin, stream.state))
        if name := questions.ask(
            places.driver, "copied_draw", origin, kind, drawer, stream.state, stream.state_now()
        ):
            if is_late:  # A fresh worker would make it again, and its first task would pass.
                refusal.report_here()
            _refuse(f"copies of {name}", name)
    _note_draws(goes_on=is_actor)
    while _drawn:
        name, is_first = _drawn.popitem()
        answer = questions.ask(
            places.driver, "first_draw", name, _set_ups.get(name, 0), _first_states[name], task, is_first
        )
        if answer == "first":
            _granted.add(name)
        elif answer == "unlike":
            _release(name)
        elif answer == "repeated":
            variable = name.partition(" ")[0]
            _refuse(f"{variable}, which an import or a set-up has seeded", variable)


def newly_filled_caches() -> list[str]:
    names = [name for name, it in _empty_caches.items() if it.cache_info().currsize]
    for name in names:
        del _empty_caches[name]
    return names


def made_by_tasks() -> Iterator[tuple[str, Any]]:
    """The modules' generators that are new, by their places. None is given twice."""
    for place, generator in _in_modules():
        is_known = id(generator) in _of_imports or is_watched(generator)
        if not is_known and getattr(generator, "n_children_spawned", None) != 0:
            _of_imports[id(generator)] = generator
            yield place, generator


def use_once(origins: Iterable[str], what: str, variable: str) -> None:
    """Raises if another task has used one of them."""
    if (task := classes.running) is not None and places.driver is not None:
        for origin in origins:
            if questions.ask(places.driver, "copied_draw", origin, variable, task.lineage, "", "used"):
                _refuse(what, variable)


def _note_those_of_imports() -> None:
    _of_imports.update({id(it): it for _, it in _in_modules()})
    _empty_caches.clear()
    caches = ((name, it) for name, it in _variables() if type(it) is reach.Cached)
    _empty_caches.update((name, it) for name, it in caches if not it.cache_info().currsize)


def _refuse(what: str, variable: str) -> None:
    refusal.refuse(
        f"This task and another have drawn from {what}. "
        "Every worker starts it alike, so tasks would repeat each other's numbers. Give each task a "
        f'seed of its own. If the numbers do not matter, add tenure.local("{variable}").',
        [variable],
    )


def end_task() -> None:
    """Its last draws must not be taken for the next task's."""
    if watched:
        _granted.clear()
        _note_draws()
        _drawn.clear()
    if copied_generators.known:
        _drawn_copies.clear()
        copied_generators.end_task()
    if not (is_only_worker or has_initializer or _is_loading):
        _forget_seeds()


def _forget_seeds() -> None:
    """If tasks on two workers have set the same seed, the tasks after those would draw the same numbers."""
    if streams.is_global_seeded:
        if "random" not in watched and not is_declared("random"):
            random.seed()
        streams.is_global_seeded = False
    numpy = sys.modules.get("numpy.random.mtrand")
    is_seeded = numpy is not None and getattr(numpy._rand._bit_generator, "seed_seq", numpy) is None
    if numpy and is_seeded and "numpy.random" not in watched and not is_declared("numpy.random"):
        numpy.set_bit_generator(sys.modules["numpy.random"].MT19937())
