"""Which names a run has saved. Each launch adds segments, in the order in which their names became ready.

A launch inherits the segments only up to the first that has any damage. The later ones may have values that
stem from a lost one, which might come out differently when it is computed again.
"""

import dataclasses
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from tenure._resume import documents, values
from tenure._resume.documents import DamagedError
from tenure._resume.inputs import Digests
from tenure._resume.run import Claim
from tenure._storage import Storage

_READERS = 8

Items = tuple[int, int, int]
"""Of a part of a batch: where it starts and stops, and the batch's length."""


class Entry(NamedTuple):
    name: str
    start: int
    size: int
    checksum: str
    common_inputs: str
    """The key of the digests that it shares with other names."""
    own_inputs: Digests
    draws: dict[str, list[str]] | None
    items: Items | None = None

    @property
    def place(self) -> values.Place:
        return self.start, self.size, self.checksum


class File(NamedTuple):
    path: str
    classes: list[str]
    """The qualified names of the script's classes that its values need."""
    entries: list[Entry]


@dataclasses.dataclass
class Segment:
    files: list[File] = dataclasses.field(default_factory=list)
    common_inputs: dict[str, Digests] = dataclasses.field(default_factory=dict)
    manifest: dict[str, str] = dataclasses.field(default_factory=dict)
    """What the launch has added to its manifest since the last segment."""

    def extend(self, later: "Segment") -> None:
        self.files += later.files
        self.common_inputs |= later.common_inputs
        self.manifest |= later.manifest


def segment_path(folder: str, number: int) -> str:
    return f"{folder}/index/{number}"


class Index:
    """All that a launch inherits from the one before it."""

    def __init__(self, storage: Storage, last: Claim | None) -> None:
        self.entries: dict[str, list[tuple[File, int]]] = {}
        """By name, a file and a position among its entries. Only a batch has several."""
        self.count = 0
        self.common_inputs: dict[str, Digests] = {}
        self.manifest: dict[str, str] = {} if last is None else dict(last.manifest)
        self.segments: dict[str, int] = {}
        self.damage: str | None = None
        """Why it ends early."""
        self._storage = storage
        if last is not None:
            try:
                self._read(last)
            except DamagedError as error:
                self.damage = str(error)

    def _read(self, last: Claim) -> None:
        written = [int(it) + 1 for it in self._storage.names(f"{last.folder}/index") if it.isdecimal()]
        counts = [*last.segments, (last.folder, max(written, default=0))]
        self._reported = set(self._storage.names(f"{last.folder}/damaged"))
        self._present = {
            f"{it}/values/{name}" for it, _ in counts for name in self._storage.names(f"{it}/values")
        }
        wanted = [(folder, number) for folder, count in counts for number in range(count)]
        readers = ThreadPoolExecutor(_READERS)
        try:
            for (folder, number), segment in zip(wanted, readers.map(self._segment, wanted), strict=True):
                for file in segment.files:
                    self._enter(file)
                self.common_inputs |= segment.common_inputs
                self.manifest |= segment.manifest
                self.segments[folder] = number + 1
        finally:
            readers.shutdown(cancel_futures=True)

    def _enter(self, file: File) -> None:
        self.count += len(file.entries)
        for position, entry in enumerate(file.entries):
            self.entries.setdefault(entry.name, []).append((file, position))

    def _segment(self, place: tuple[str, int]) -> Segment:
        try:
            fields = documents.read(self._storage, path := segment_path(*place))
        except FileNotFoundError:
            raise DamagedError(f"{self._storage.address}/{path} is missing") from None
        return Segment(**fields | {"files": [self._file(*it) for it in fields["files"]]})

    def _file(self, path: str, classes: list[str], rows: list[Any]) -> File:
        file = File(path, classes, [Entry(*it) for it in rows])
        if path not in self._present:
            raise DamagedError(f"{self._storage.address}/{path} is missing")
        # Once a load has met damage, every value is checked, so that this launch does not fail as well.
        if self._reported and (path.rpartition("/")[2] in self._reported or not self._is_whole(file)):
            raise DamagedError(f"{self._storage.address}/{path} is damaged")
        return file

    def _is_whole(self, file: File) -> bool:
        return values.intact(self._storage.read(file.path), 0, [it.place for it in file.entries]) is not None
