"""Chooses the declaration for each variable.

A wrong `local` gives wrong answers, so a variable that looks like data never gets one: the driver sets it and
tasks only read it, or the script itself changes it, or it accumulates, or it cannot be read and the driver
has used it.
"""

import collections
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

from tenure._adopt import sources
from tenure._inspection.drivers_uses import ANY
from tenure._inspection.sightings import Kind, Sighting

_MOST_VALUES_TO_SEND = 2
"""Each value of a sent variable has workers of its own."""
_FEWEST_LINES_OF_A_LIBRARY = 4
_MOST_SETTINGS = 100
"""If more variables differ, no two imports of the package are alike, as when hashes order its tables."""


class Advice(NamedTuple):
    name: str
    declaration: Literal["send", "local"] | None
    """`None` if a person must choose, or change the program."""
    reason: str
    may_hide_others: bool = False
    """A task that costs a worker reports only one of its changes."""
    ends_the_run: bool = False
    """Without this line, the script may take hours."""


def for_all(sightings: Iterable[Sighting], script: Path) -> list[Advice]:
    details = collections.defaultdict[str, dict[Kind, list[str]]](dict)
    used = collections.defaultdict[str, set[str]](set)
    for kind, name, detail in sightings:
        if kind == "used":
            used[name].update(detail.split())
        else:
            details[name].setdefault(kind, []).append(detail)
    for name in details:
        others = (words for importer, words in used.items() if not name.startswith(f"{importer}."))
        if any(ANY in it or name.rpartition(".")[2] in it for it in others):
            details[name]["used"] = []
    found = (_for_variable(name, details[name], sources.uses_of(name, script)) for name in sorted(details))
    return _with_whole_packages([it for it in found if it is not None], details, script)


def _with_whole_packages(
    found: list[Advice], details: dict[str, dict[Kind, list[str]]], script: Path
) -> list[Advice]:
    """A library's checkout gets one line, which treats it as installed. Its settings keep their lines."""
    counts = collections.Counter(it.name.partition(".")[0] for it in found)
    for package, count in counts.items():
        if count >= _FEWEST_LINES_OF_A_LIBRARY and sources.is_a_library(package, script):
            inside = [it for it in found if it.name.startswith(f"{package}.")]
            settings = [it for it in inside if _is_a_setting(it, details[it.name])]
            reason = (
                f"It looks like a library's checkout, and {count} of its variables differ or change. Check "
                "that the driver sets nothing in it, or else do that with tenure.setup."
            )
            is_hopeless = len(settings) > _MOST_SETTINGS
            whole = Advice(package, "local", reason, may_hide_others=True, ends_the_run=is_hopeless)
            settings = [
                it
                for it in settings
                if not is_hopeless or sources.uses_of(it.name, script).is_changed_by_script
            ]
            found = [*(it for it in found if not it.name.startswith(f"{package}.")), whole, *settings]
    return found


def _is_a_setting(advice: Advice, details: dict[Kind, list[str]]) -> bool:
    """Whether it is data that the driver has changed, and that tasks only read."""
    return advice.declaration != "local" and details.keys().isdisjoint(["changed", "fresh start", "has code"])


def _for_variable(name: str, details: dict[Kind, list[str]], uses: sources.Uses) -> Advice | None:
    unsendable = [*details.get("cannot be sent", ()), *details.get("unreadable", ())]
    differences = [*details.get("differs", ()), *unsendable]
    raises = f"It would raise, since it {differences[0]}. " if differences else ""
    where = f" It is changed at {', '.join(uses.places)}." if uses.places else ""
    if "refused" in details:
        return Advice(name, None, details["refused"][0] + where)
    case = _case_for_local(details, differences)
    is_data = uses.accumulates or (uses.is_changed_by_script and bool(differences))
    is_data |= "unreadable" in details and "used" in details
    if case is not None and not is_data:
        return Advice(name, "local", raises + case + where, may_hide_others="fresh start" in details)
    if unsendable or (differences and "unseeded" in details):
        choice = "Call the function that sets it with tenure.setup. If the driver only reads it, add local."
        return Advice(name, None, raises + choice + where)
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
    if "unreadable" in details:
        return "The driver has not used it since the import."
    if differences and "unseeded" in details:
        return "Check that the driver does not change it after the import."
    if "changed" in details and ("cannot be sent" in details or len(set(differences)) > _MOST_VALUES_TO_SEND):
        return "Tasks change it too. Check that it is a cache or a counter."
    if "slow" in details and not differences:
        cost = f"Each call takes {details['slow'][0]} microseconds to check it."
        return f"{cost} Check that the driver never changes it after the import."
    return None


def _cost(count: int) -> str:
    return f"Tasks change it, which has cost {'one fresh start' if count == 1 else f'{count} fresh starts'}."
