"""What the processes of a script tell `tenure adopt`, which runs them all on its own machine.

Under that command, a worker records a difference from its caller and goes on, where it would raise.
"""

import json
import os
from typing import Literal, NamedTuple

VARIABLE = "TENURE_ADOPT"
FILE = "sightings"

folder = os.environ.get(VARIABLE)
"""It has the record, and a `tenure.toml` with the lines that are on trial. `None` outside that command."""

Kind = Literal[
    "differs",
    "cannot be sent",
    "unreadable",
    "changed",
    "fresh start",
    "slow",
    "refused",
    "unseeded",
    "used",
    "overwritten",
    "set",
]
CODE = "code"
"""The detail of a variable that has been "set", if it is a function."""


class Sighting(NamedTuple):
    kind: Kind
    name: str
    detail: str


_recorded = set[Sighting]()


def record(kind: Kind, name: str, detail: str = "") -> None:
    """Each fresh start is recorded, since their count is the cost. Anything else is recorded once."""
    sighting = Sighting(kind, name, detail)
    if folder is not None and (kind == "fresh start" or sighting not in _recorded):
        _recorded.add(sighting)
        descriptor = os.open(os.path.join(folder, FILE), os.O_WRONLY | os.O_APPEND)
        try:
            os.write(descriptor, json.dumps(sighting).encode() + b"\n")
        finally:
            os.close(descriptor)


def read(folder: str) -> list[Sighting]:
    """It leaves out a line that is still being written."""
    with open(os.path.join(folder, FILE)) as file:
        return [Sighting(*json.loads(line)) for line in file if line.endswith("\n")]
