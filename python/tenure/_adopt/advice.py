"""Chooses the declaration for each variable.

A wrong `local` gives wrong answers, so a variable that looks like data never gets one: the driver sets it and
tasks only read it, or the script itself changes it, or the driver overwrites it through a function, or it
accumulates, or it cannot be read and the driver has used it.
"""

import collections
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

from tenure._adopt import sources
from tenure._inspection.drivers_uses import ANY
from tenure._inspection.sightings import CODE, Kind, Sighting

_MOST_VALUES_TO_SEND = 2
"""Each value of a sent variable has workers of its own."""
_FEWEST_LINES_OF_A_LIBRARY = 4
_MOST_SETTINGS = 100
"""If more variables differ, no two imports of the package are alike, as when hashes order its tables."""

_MOST_NAMES = 12


class Advice(NamedTuple):
    name: str
    declaration: Literal["send", "local"] | None
    """`None` if a person must choose, or change the program."""
    reason: str
    may_hide_others: bool = False
    """A task that costs a worker reports only one of its changes."""
    ends_the_run: bool = False
    """Without this line, the script may take hours."""
    inside: "dict[str, Advice] | None" = None
    """For a library's checkout, what each of its variables would get."""


def for_all(sightings: Iterable[Sighting], script: Path) -> list[Advice]:
    details = collections.defaultdict[str, dict[Kind, list[str]]](dict)
    mentions = collections.defaultdict[tuple[Kind, str], set[str]](set)
    for kind, name, detail in sightings:
        if kind in ("used", "overwritten"):
            mentions[kind, name].update(detail.split())
        elif kind != "set":
            details[name].setdefault(kind, []).append(detail)
    for name in details:
        for (kind, importer), words in mentions.items():
            if not name.startswith(f"{importer}.") and (ANY in words or name.rpartition(".")[2] in words):
                details[name][kind] = []
    found = (_for_variable(name, details[name], sources.uses_of(name, script)) for name in sorted(details))
    return _with_whole_packages([it for it in found if it is not None], script)


def _with_whole_packages(found: list[Advice], script: Path) -> list[Advice]:
    """A library's checkout gets one line, which treats it as installed. `for_library` completes that."""
    counts = collections.Counter(it.name.partition(".")[0] for it in found)
    for package, count in counts.items():
        if count >= _FEWEST_LINES_OF_A_LIBRARY and sources.is_a_library(package, script):
            inside = {it.name: it for it in found if it.name.startswith(f"{package}.")}
            reason = f"It looks like a library's checkout, and {count} of its variables differ or change."
            whole = Advice(package, "local", reason, True, count > _MOST_SETTINGS, inside)
            found = [*(it for it in found if it.name not in inside), whole]
    return found


def for_library(whole: Advice, sightings: Iterable[Sighting] | None) -> list[Advice]:
    """`sightings` are those of a run with the package's line on trial, if there has been one.

    That line would hide the driver's changes. So it stands only if each of those has a line of its own.
    """
    assert whole.inside is not None
    prefix = f"{whole.name}."
    changed = {
        it.name: it.detail for it in sightings or () if it.kind == "set" and f"{it.name}.".startswith(prefix)
    }
    own = {name: it for name, it in whole.inside.items() if name in changed and it.declaration is not None}
    unclear = [name for name, detail in changed.items() if name not in own or detail == CODE]
    if sightings is not None and not unclear and len(changed) <= _MOST_SETTINGS:
        return [whole, *(it for it in own.values() if it.declaration == "send")]
    if sightings is None or whole.name in changed:
        finding = (
            "It is not known whether the driver changes any. That takes a script that imports tenure first."
        )
    else:
        names = sorted(changed, key=lambda it: (it.count("."), it))
        rest = f", and {len(names) - _MOST_NAMES} more" if len(names) > _MOST_NAMES else ""
        finding = f"The driver has changed {', '.join(names[:_MOST_NAMES])}{rest}."
    choice = (
        "If the driver only uses the library, which fills its caches, add "
        f'tenure.local("{whole.name}"). Tasks would then lack any setting that you do not make with '
        "tenure.setup."
    )
    return [Advice(whole.name, None, f"{whole.reason} {finding} {choice}")]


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
    is_overwritten = bool(differences) and "overwritten" in details
    if case is not None and not is_data and not is_overwritten:
        return Advice(name, "local", raises + case + where, may_hide_others="fresh start" in details)
    may_be_a_flag = is_overwritten and not is_data and "fresh start" in details
    if unsendable or may_be_a_flag or (differences and "unseeded" in details):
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
