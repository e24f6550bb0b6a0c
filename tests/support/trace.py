"""What tasks really did, and gates that hold them up. Both go through files, out of the runtime's sight."""

import os
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

from support import PATIENCE_S

T = TypeVar("T")


def eventually(condition: Callable[[], T], what: str, within_s: float = PATIENCE_S) -> T:
    """Poll until the condition gives something true, and return that."""
    deadline = time.monotonic() + within_s
    while not (outcome := condition()):
        assert time.monotonic() < deadline, f"waited {within_s} s for {what}"
        time.sleep(0.02)
    return outcome


def this_node() -> str:
    """The name of the node whose worker this is."""
    return os.environ.get("ACCEPTANCE_NODE", "driver")


class Note(NamedTuple):
    node: str
    pid: int


@dataclass(frozen=True)
class Trace:
    folder: Path

    def note(self, event: str) -> int:
        """Record that this process got here, and return how often any has."""
        with open(self.folder / f"{event}.notes", "a") as notes:
            notes.write(f"{this_node()} {os.getpid()}\n")
        return self.count(event)

    def notes(self, event: str) -> list[Note]:
        path = self.folder / f"{event}.notes"
        # A line that is being appended across the end of a page can be seen in part.
        *lines, _unfinished = (path.read_text() if path.exists() else "").split("\n")
        return [Note(node, int(pid)) for node, pid in map(str.split, lines)]

    def count(self, event: str) -> int:
        return len(self.notes(event))

    def wait_for(self, event: str, times: int = 1) -> Note:
        eventually(lambda: self.count(event) >= times, f"{event!r} to happen {times} times")
        return self.notes(event)[times - 1]

    def stop_at(self, gate: str) -> None:
        """Note the arrival under the gate's name, and stay until it opens."""
        self.note(gate)
        while not (self.folder / f"{gate}.open").exists():
            time.sleep(0.01)

    def open(self, gate: str) -> None:
        (self.folder / f"{gate}.open").touch()
