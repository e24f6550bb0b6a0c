"""Chooses the declaration for each variable.

A wrong `local` gives wrong answers, so a variable that looks like data never gets one: the driver sets it and
tasks only read it, or the script itself changes it, or it accumulates.
"""

import collections
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

from tenure._adopt import sources
from tenure._inspection.sightings import Kind, Sighting

_MOST_VALUES_TO_SEND = 2
"""Each value of a sent variable has workers of its own."""


class Advice(NamedTuple):
    name: str
    declaration: Literal["send", "local"] | None
    """`None` if a person must choose, or change the program."""
    reason: str
    may_hide_others: bool = False
    """A task that costs a worker reports only one of its changes."""


def for_all(sightings: Iterable[Sighting], script: Path) -> list[Advice]:
    details = collections.defaultdict[str, dict[Kind, list[str]]](dict)
    for kind, name, detail in sightings:
        details[name].setdefault(kind, []).append(detail)
    found = (_for_variable(name, details[name], sources.uses_of(name, script)) for name in sorted(details))
    return [it for it in found if it is not None]


def _for_variable(name: str, details: dict[Kind, list[str]], uses: sources.Uses) -> Advice | None:
    unsendable = [*details.get("cannot be sent", ()), *details.get("unreadable", ())]
    differences = [*details.get("differs", ()), *unsendable]
    raises = f"It would raise, since it {differences[0]}. " if differences else ""
    where = f" It is changed at {', '.join(uses.places)}." if uses.places else ""
    if "refused" in details:
        return Advice(name, None, details["refused"][0] + where)
    case = _case_for_local(details, differences)
    is_data = uses.accumulates or (uses.is_changed_by_script and bool(differences))
    if case is not None and not is_data:
        return Advice(name, "local", raises + case + where, may_hide_others="fresh start" in details)
    if unsendable or (differences and "unseeded" in details):
        return Advice(name, None, f"{raises}Call the function that sets it with tenure.setup.{where}")
    if differences:
        caution = "If a function that sets up a library fills it, use tenure.setup instead."
        return Advice(name, "send", raises + caution + where)
    if "fresh start" in details:
        cost = _cost(len(details["fresh start"]))
        return Advice(
            name, None, f"{cost} If it were local, their changes would add up. Change a copy.{where}"
        )
    return None


def _case_for_local(details: dict[Kind, list[str]], differences: list[str]) -> str | None:
    if "fresh start" in details:
        return f"{_cost(len(details['fresh start']))} Check that it is a cache or a flag."
    if "unreadable" in details or (differences and "unseeded" in details):
        return "Check that the driver does not change it after the import."
    if "changed" in details and ("cannot be sent" in details or len(set(differences)) > _MOST_VALUES_TO_SEND):
        return "Tasks change it too. Check that it is a cache or a counter."
    if "slow" in details and not differences:
        cost = f"Each call takes {details['slow'][0]} microseconds to check it."
        return f"{cost} Check that the driver never changes it after the import."
    return None


def _cost(count: int) -> str:
    return f"Tasks change it, which has cost {'one fresh start' if count == 1 else f'{count} fresh starts'}."
