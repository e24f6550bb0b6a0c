"""The segment that a submitted script leaves to its supervisor, since its files are not saved yet.

A name must not be saved before the files that its call wrote, and a driver that is leaving cannot wait for
good. It is safe to write the segment late, or twice: a later launch reads only those that its claim lists.
"""

import contextlib
import json
from pathlib import Path
from typing import Any, NamedTuple

from tenure._resume import documents
from tenure._resume.index import copy_path, segment_path
from tenure._resume.run import Run
from tenure._storage import open_address

_PREFIX = "segment-"


class LastSegment(NamedTuple):
    address: str
    folder: str
    number: int
    fields: dict[str, Any]
    pid: int
    checkpoints: int
    """How many the run has with it."""

    def leave_in(self, folder_of_notes: Path) -> None:
        with contextlib.suppress(OSError):
            (folder_of_notes / f"{_PREFIX}{self.folder}").write_text(json.dumps(self))

    def write(self) -> None:
        last = (run := Run(open_address(self.address))).last_claim()
        if last is not None and last.folder == self.folder and not last.is_end:
            for path in segment_path, copy_path:
                documents.create(run.storage, path(self.folder, self.number), self.fields)
            run.write_lease(self.folder, self.pid, self.checkpoints, is_released=True)


def left_in(folder_of_notes: Path) -> list[LastSegment]:
    found = []
    for path in folder_of_notes.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError, ValueError):  # Its driver was killed as it wrote.
            found.append(LastSegment(*json.loads(path.read_text())))
    return found


def withdraw(folder_of_notes: Path, folder: str) -> None:
    """The driver has written it after all."""
    with contextlib.suppress(OSError):
        (folder_of_notes / f"{_PREFIX}{folder}").unlink()
