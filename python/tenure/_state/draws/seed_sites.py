"""Finds the changes of a task that would have carried a random sequence on to the next task in a plain loop.

Such a change ends with its task, so every task would start the sequence again. There are two kinds:

- A counter that a seed is computed from, as in `default_rng(next_seed())`.
- A variable that lets a seed be given only once, as in `if rng is None: rng = default_rng(42)`.

A *site* is the stack at which a task has seeded or made a generator. Bytecode shows which names its seed
comes from. That is a guess, which may only cause an error. Where it misses, the task has a fork's numbers.
"""

import functools
import sys
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType, FunctionType

from tenure._inspection import modules, reach
from tenure._inspection.digests.ledger import Change
from tenure._inspection.digests.scope import namespace_of
from tenure._interpreter import bytecode, data_flow
from tenure._values import streams

Site = tuple[tuple[CodeType, int], ...]
"""The job's frames, the innermost first, each with the offset of its running call."""

_MOST_SITES = 256

sites: dict[object, Site] = {}
"""Those of the running task, the latest last."""


def note() -> Site:
    """The running task is seeding a generator, or is making one."""
    frame: FrameType | None = sys._getframe(1)
    frames, key = list[tuple[CodeType, int]](), list[int]()
    while frame is not None:
        if _is_jobs(frame):
            frames.append((frame.f_code, frame.f_lasti))
            key += id(frame.f_code), frame.f_lasti  # To hash code takes as long as it is.
        frame = frame.f_back
    if frames and (len(sites) < _MOST_SITES or tuple(key) in sites):
        sites.pop(tuple(key), None)
        sites[tuple(key)] = tuple(frames)
    return tuple(frames)


def _is_jobs(frame: FrameType) -> bool:
    """The worker's own program is called `__main__` too, but no task runs the top level of the script."""
    if (module := frame.f_globals.get("__name__")) != "__main__":
        return modules.is_job(str(module))
    return frame.f_code.co_name != "<module>" and not str(frame.f_globals.get("__package__")).startswith(
        "tenure"
    )


def is_from_arguments(site: Site) -> bool:
    """Whether the seed depends on an argument of the task."""
    return all(data_flow.inputs_of_call(*frame).parameters for frame in site)


def _names_behind(site: Site) -> set[str]:
    """The globals, attributes and keys that the seed is computed from in these frames."""
    names = set[str]()
    for frame in site:
        names |= (inputs := data_flow.inputs_of_call(*frame)).names
        if not inputs.parameters:
            break
    return names


def _names_in(code: CodeType) -> frozenset[str]:
    return data_flow.words_in(code).difference(bytecode.parameters_of(code)).union(code.co_names)


def _tests(site: Site, change: Change) -> bool:
    """Whether the code has read the variable on its way to this seed."""
    return any(not change.words.isdisjoint(data_flow.names_read_before(*frame)) for frame in site)


class Search:
    """For a task that has both seeded a generator and changed a variable."""

    def __init__(self, functions: Callable[[], Iterable[FunctionType]]) -> None:
        """`functions` gives those of the job that the task can have run."""
        self._functions, self._sites = functions, [*sites.values()]

    @functools.cached_property
    def _code_by_name(self) -> dict[str, list[CodeType]]:
        found: dict[str, list[CodeType]] = {}
        running = (code for site in self._sites for code, _ in site)
        for outer in {id(it): it for it in (*running, *(it.__code__ for it in self._functions()))}.values():
            for code in bytecode.with_inner(outer):
                found.setdefault(data_flow.name_in_calls(code), []).append(code)
        return found

    def _code_behind(self, names: Iterable[str], other_than: Iterable[CodeType] = ()) -> list[CodeType]:
        """The functions that have these names, and those that they name in turn."""
        waiting, seen, skipped, found = list(names), set[str](), set(map(id, other_than)), list[CodeType]()
        while waiting:
            if (name := waiting.pop()) not in seen:
                seen.add(name)
                found += (codes := [it for it in self._code_by_name.get(name, ()) if id(it) not in skipped])
                waiting += (it for code in codes for it in _names_in(code))
        return found

    @functools.cached_property
    def _counters(self) -> set[str]:
        """The names that a seed comes from, and that move on from their last values."""
        names = set[str]().union(*map(_names_behind, self._sites))
        callees = self._code_behind(names)
        names = names.union(*map(data_flow.names_returned_by, callees))
        running = (code for site in self._sites for code, _ in site)
        return names & set[str]().union(*map(data_flow.names_advanced_by, (*running, *callees)))

    def counts_out_seeds(self, change: Change) -> bool:
        if not (words := change.words & self._counters):
            return False
        others = (it for each in self._code_by_name.values() for it in each if it.co_name != "__init__")
        return not any(words & data_flow.names_reset_by(it) for it in others)

    def guards_a_new_generator(self, change: Change, is_watched: Callable[[object], bool]) -> bool:
        """Whether it holds a generator that is made on first use, and that the task has drawn from."""
        for site in self._sites:
            if _tests(site, change) and not is_from_arguments(site):
                new = (it for it in self._drawn_generators_in(change.new, site) if not is_watched(it))
                if any(not streams.is_unseeded(it) and not streams.is_unused(it) for it in new):
                    return True
        return False

    def _drawn_generators_in(self, value: object, site: Site) -> Iterator[object]:
        """It leaves out one that only a constructor uses, which has given every process the same object."""
        objects = reach.objects_in([value]).values()
        if not (generators := streams.among(objects)):
            return
        constructors = [code for code, _ in site if code.co_name in ("__init__", "__post_init__")]
        others = [code for code, _ in site if code not in constructors]
        names = set[str]().union(*map(_names_in, others))
        names = names.union(*map(_names_in, self._code_behind(names, constructors)))
        attributes = (pair for it in objects for pair in dict(namespace_of(it)).items())
        unnamed = {streams.key_of(it) for name, it in attributes if name not in names and streams.among([it])}
        inner = {id(getattr(streams.bits_of(it), "_seed_seq", None)) for it in generators}
        yield from (it for it in generators if streams.key_of(it) not in unnamed and id(it) not in inner)


def guards_a_seed(change: Change, site: Site) -> bool:
    """Whether it is a flag that the task has raised after it let this seed be given."""
    is_raised = change.new is True and change.old is not True
    return is_raised and _tests(site, change) and not is_from_arguments(site)
