"""What happened, as lines of JSON. Each process appends to a file of its own, so a kill loses nothing written.

All times are of the machine's one monotonic clock.
"""

import json
import os
from pathlib import Path
from time import monotonic as now
from types import SimpleNamespace as Event


def folder() -> Path:
    return Path(os.environ["AUDIT_FOLDER"])


def note(kind: str, **fields) -> None:
    with open(f"{os.environ['AUDIT_FOLDER']}/record/{os.getpid()}", "ab", buffering=0) as file:
        file.write(json.dumps({"kind": kind, "at": now(), **fields}).encode() + b"\n")


def load(kept: Path) -> list[Event]:
    lines = [line for path in kept.glob("record/*") for line in path.read_text().split("\n")[:-1]]
    return sorted((Event(**json.loads(line)) for line in lines), key=lambda event: event.at)
