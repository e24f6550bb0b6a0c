"""The random generators that an import or a set-up has seeded, and that every worker therefore starts alike.

**Only one task of a job may draw from such a generator without seeding it.** That task has the numbers that
one process would give it. Any other would repeat them, or go on from whichever task its worker had run.
"""

import contextlib
import functools
import random
import sys
from collections.abc import Iterator
from types import BuiltinMethodType, CellType, FunctionType, MethodType, SimpleNamespace
from typing import Any

from tenure._code import questions
from tenure._code.unsent import places
from tenure._inspection import declarations, modules, reach, refusal
from tenure._inspection.digests.definitions import is_definition
from tenure._inspection.digests.scope import module_of
from tenure._state.surroundings import streams
from tenure._state.surroundings.streams import Stream
from tenure._values import classes

_CONTAINERS = dict, list, tuple, functools.partial, BuiltinMethodType, CellType, MethodType, SimpleNamespace


class FirstDraws:
    """The driver's record of which task has drawn from each."""

    def __init__(self) -> None:
        self._first: dict[tuple[str, int], tuple[str, int, Stream | None]] = {}

    def answer(self, name: str, group: int, state: str, task: int, is_workers_first: bool) -> str:
        """If the driver has seeded its own again, it means another task to have the same numbers."""
        first_state, first_task, own = self._first.get((name, group), (state, task, None))
        if state != first_state:
            return "unlike"
        if not is_workers_first or (task != first_task and not (own and own.is_seeded_again())):
            return "repeated"
        streams.count_seeds()
        generator = (dict(_in_modules()) | _globals()).get(name)
        self._first[name, group] = state, task, None if generator is None else Stream(generator)
        return "first"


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
_global_streams: dict[str, Stream] = {}
_group: int | None = None
_is_loading = False
is_only_worker = False
"""Such a worker runs all of a pool's calls in their order, as one process would."""


def _numpy() -> Any:
    """Before NumPy 2, a generator cannot be given a seed sequence."""
    is_new = hasattr(sys.modules.get("numpy"), "isdtype")
    return sys.modules.get("numpy.random") if is_new else None


def _globals() -> dict[str, Any]:
    numpys = getattr(getattr(_numpy(), "mtrand", None), "_rand", None)
    return {"random": vars(random)["_inst"]} | ({} if numpys is None else {"numpy.random": numpys})


class _Holders(reach.OpenClasses):
    def __missing__(self, kind: type) -> bool:
        """It calls no hook of a metaclass."""
        is_container = issubclass(kind, _CONTAINERS) or module_of(kind).startswith("scipy.stats")
        return self.setdefault(
            kind, is_container or (modules.is_job(module_of(kind)) and not is_definition(kind))
        )


def _in_modules() -> Iterator[tuple[str, Any]]:
    numpy, seen, is_open = _numpy(), reach.Objects(), _Holders()
    kinds = random.Random, *(getattr(numpy, it, ()) for it in ("Generator", "RandomState", "SeedSequence"))
    seen |= {id(it): it for it in _globals().values()}
    variables = {
        f"{name}.{path}": reach.kept_by(value) if type(value) is FunctionType else value
        for name, module in modules.job_modules().items()
        for path, value in modules.variables_of(module)
    }
    for name in sorted(variables, key=_is_declared, reverse=True):  # A declaration covers its other names.
        objects = reach.Objects()
        with contextlib.suppress(TypeError):  # One of its classes cannot be hashed.
            objects = reach.objects_in([variables[name]], seen, is_open)
        objects = {key: it for key, it in objects.items() if key not in seen}
        seen |= objects
        found = (it for it in objects.values() if issubclass(type(it), kinds))
        for number, it in enumerate(() if _is_declared(name) else found):
            if not isinstance(it, random.SystemRandom):
                yield f"{name} {number}", it


def _is_declared(name: str) -> bool:
    return declarations.is_local(name) or not declarations.in_force.send.isdisjoint(modules.prefixes(name))


def before_loading() -> None:
    """Imports or set-ups are about to run. What they draw or seed is no task's doing."""
    global _is_loading
    if not _is_loading:
        streams.count_seeds()
        _note_draws()
        _global_streams.update((name, Stream(it)) for name, it in _globals().items())
        _is_loading = True


def after_loading(group: int | None = None) -> None:
    """`group` stands for the caller's set-ups and sent values."""
    global _is_loading, _group
    _group = _group if group is None else group
    if _is_loading and not is_only_worker:
        for name, it in _globals().items():
            known = _global_streams.get(name)
            is_seeded = known.is_seeded_again() if known else it._bit_generator.seed_seq is None
            if (is_seeded or name in watched) and not _is_declared(name):
                watched[name] = Stream(it)
        watched.update((name, Stream(it)) for name, it in _found(_group, len(modules.job_modules())).items())
    _is_loading = False


@functools.lru_cache(maxsize=1)
def _found(*stamp: object) -> dict[str, Any]:
    """The arguments only key the cache."""
    return {name: it for name, it in _in_modules() if name not in _of_tasks}


def _release(name: str) -> None:
    watched.pop(name, None)
    _of_tasks.add(name)
    _found.cache_clear()


def _note_draws() -> None:
    for name, generator in list(watched.items()):
        if name not in _granted and generator.has_moved():
            if generator.has_left():
                _release(name)
            else:
                _drawn.setdefault(name, name not in _first_states)
                watched[name] = Stream(generator.generator)
                _first_states.setdefault(name, generator.state)
        elif name not in _granted and generator.is_seeded_again():  # The task has set it back.
            watched[name] = Stream(generator.generator)


def confirm() -> None:
    _note_draws()
    while _drawn and classes.running is not None and places.driver is not None:
        (name, is_first), task = _drawn.popitem(), classes.running.lineage
        answer = questions.ask(places.driver, "first_draw", name, _group, _first_states[name], task, is_first)
        if answer == "first":
            _granted.add(name)
        elif answer == "unlike":
            _release(name)
        elif answer == "repeated":
            variable = name.partition(" ")[0]
            refusal.refuse(
                f"This task and another have drawn from {variable}, which an import or a set-up has seeded. "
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
