"""Chooses the declaration for each variable. One that the driver sets and tasks only read is never local."""

import collections
from collections.abc import Iterable
from typing import Literal, NamedTuple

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


def for_all(sightings: Iterable[Sighting]) -> list[Advice]:
    details = collections.defaultdict[str, dict[Kind, list[str]]](dict)
    for kind, name, detail in sightings:
        details[name].setdefault(kind, []).append(detail)
    return [advice for name in sorted(details) if (advice := _for_variable(name, details[name])) is not None]


def _for_variable(name: str, details: dict[Kind, list[str]]) -> Advice | None:
    differences = [
        *details.get("differs", ()),
        *details.get("cannot be sent", ()),
        *details.get("unreadable", ()),
    ]
    raises = f"It would raise, since it {differences[0]}. " if differences else ""
    if "refused" in details:
        return Advice(name, None, details["refused"][0])
    if count := len(details.get("fresh start", ())):
        cost = "one fresh start" if count == 1 else f"{count} fresh starts"
        return Advice(
            name,
            "local",
            f"{raises}Tasks change it, which has cost {cost}. Check that it is a cache or a flag.",
            may_hide_others=True,
        )
    if "unreadable" in details:
        return Advice(name, "local", f"{raises}Check that the driver does not change it after the import.")
    if "changed" in details and ("cannot be sent" in details or len(set(differences)) > _MOST_VALUES_TO_SEND):
        return Advice(name, "local", f"{raises}Tasks change it too. Check that it is a cache or a counter.")
    if "cannot be sent" in details:
        return Advice(name, None, f"{raises}Call the function that sets it with tenure.setup.")
    if differences:
        return Advice(
            name, "send", f"{raises}If a function that sets up a library fills it, use tenure.setup instead."
        )
    if "slow" in details:
        cost = f"Each call takes {details['slow'][0]} microseconds to check it."
        return Advice(name, "local", f"{cost} Check that the driver never changes it after the import.")
    return None
