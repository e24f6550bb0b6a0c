"""Which names a run has saved. Each launch adds segments, in the order in which their names became ready.

Each segment has a copy. If both are damaged, a launch inherits only the segments before it, since nothing
then says what the later values stem from.
"""

import dataclasses
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Literal, NamedTuple

from tenure._code.file_states import FileState
from tenure._resume import documents, values
from tenure._resume.documents import DamagedError
from tenure._resume.run import Claim
from tenure._storage import Storage

_READERS = 8

Kind = Literal["", "put", "record"]
"""Whether a value was `put` and is more than plain data, or has no list or array in it."""

Items = tuple[int, int, int]
"""Of a part of a batch: where it starts and stops, and the batch's length."""


Written = tuple[str, int]
"""The checksum of what a function has written, and the last launch in which that differed, or 0."""

Files = dict[str, FileState | None]
"""By path. A file that a task has removed has `None`."""

Stored = dict[str, Any]
"""Digests, as JSON has them."""


class Stamp(NamedTuple):
    """Where the index has something."""

    segment: int
    """It counts those of all launches."""
    launch: str
    """That launch's folder."""
    version: int

    @property
    def number(self) -> int:
        """That of its launch."""
        return number_of(self.launch)


def number_of(launch: str) -> int:
    """It is given a launch's folder."""
    return int(launch.partition("-")[0])


class OldCall(NamedTuple):
    """What formats 1 and 2 have of a call. See `old_formats`."""

    draws: dict[str, list[str]] | None
    imports: Sequence[str] = ()
    changes: Sequence[Any] | None = None
    tallies: Sequence[str] = ()
    additions: str | None = None
    seeded: Sequence[str] | None = None


class Entry(NamedTuple):
    name: str
    start: int
    size: int
    checksum: str
    common_inputs: str
    """The key of the digests that it shares with other names."""
    own_inputs: Stored
    items: Items | None
    generation: int
    """How often a launch had set the name's saved value aside, and computed it again."""
    kind: Kind
    classes: list[str] | None
    """Those of its file's that it needs. Format 1 does not say."""
    has_ordered_sets: bool
    """See `set_orders`."""
    computation: str
    """It is the same for the values that one run of a stage has made."""
    is_skippable: bool
    """Whether its call changed nothing."""
    has_tasks: bool
    """Whether its call submitted a task or used an actor."""
    old: OldCall | None = None

    @classmethod
    def of_old_format(cls, row: list[Any]) -> "Entry":
        """An earlier release's row ends earlier."""
        defaults = [None, None, 0, (), "", None, None, (), None, True, None, None]
        rest = row[6:] + defaults[len(row) - 6 :]
        draws, items, generation, imports, kind, classes, changes, tallies, _, _, additions, seeded = rest
        old = OldCall(draws, imports, changes, tallies, additions, seeded)
        return cls._make([*row[:6], items, generation, kind, classes, False, "", False, True, old])

    @property
    def place(self) -> values.Place:
        return self.start, self.size, self.checksum


class File(NamedTuple):
    path: str
    classes: list[str]
    """The qualified names of the script's classes that its values need."""
    entries: list[Entry]


class Unsaved(NamedTuple):
    """A result that became ready and could not be saved. Later names may stem from it."""

    name: str
    generation: int
    items: Items | None
    outcome: Any
    """The digest of its value or its error, as JSON has it."""


class Found(NamedTuple):
    file: File
    position: int
    stamp: Stamp

    @property
    def entry(self) -> Entry:
        return self.file.entries[self.position]


@dataclasses.dataclass
class Segment:
    files: list[File] = dataclasses.field(default_factory=list)
    common_inputs: dict[str, Stored] = dataclasses.field(default_factory=dict)
    manifest: dict[str, str] = dataclasses.field(default_factory=dict)
    """What the launch has added to its manifest since the last segment."""
    unsaved: list[Unsaved] = dataclasses.field(default_factory=list)
    late_inputs: dict[str, Stored] = dataclasses.field(default_factory=dict)
    """By name, the digests that were not ready when this launch saved it."""
    age_s: float = 0.0
    """For how long the launch had run."""
    is_refused: bool = False
    """Whether the launch has turned out to differ from its run."""
    writes: dict[str, dict[str, Written]] = dataclasses.field(default_factory=dict)
    """By name and path. See `rewrites`."""
    outputs: dict[str, Files] = dataclasses.field(default_factory=dict)
    """By name, what its tasks have left. See `outputs`."""
    version: int = documents.VERSION

    def count(self) -> int:
        return sum(_is_the_scripts(it.name) for file in self.files for it in file.entries)

    def to_json(self) -> dict[str, Any]:
        files = [(path, classes, [it[:-1] for it in entries]) for path, classes, entries in self.files]
        return vars(self) | {"files": files}

    def extend(self, later: "Segment") -> None:
        self.files += later.files
        self.common_inputs |= later.common_inputs
        self.manifest |= later.manifest
        self.unsaved += later.unsaved
        self.late_inputs |= later.late_inputs
        self.age_s = max(self.age_s, later.age_s)
        self.is_refused |= later.is_refused
        _add_writes(self.writes, later.writes)
        add_outputs(self.outputs, later.outputs)


def _add_writes(writes: dict[str, dict[str, Written]], later: dict[str, dict[str, Written]]) -> None:
    for name, paths in later.items():
        writes.setdefault(name, {}).update(paths)


def add_outputs(outputs: dict[Any, Files], later: dict[Any, Files]) -> None:
    for name, paths in later.items():
        files = outputs.setdefault(name, {})
        files |= {path: it and it.after(files.get(path)) for path, it in paths.items()}


def _is_the_scripts(name: str) -> bool:
    """The other results that a function keeps are saved under its name, a null character and a position."""
    return "\0" not in name


def segment_path(folder: str, number: int) -> str:
    return f"{folder}/index/{number}"


def copy_path(folder: str, number: int) -> str:
    return f"{folder}/index-copy/{number}"


class Index:
    """All that a launch inherits from the one before it."""

    def __init__(self, storage: Storage, last: Claim | None) -> None:
        self.entries: dict[str, list[Found]] = {}
        """By name, oldest first. A batch has several, and so has a name that was computed again."""
        self.unsaved: dict[str, list[tuple[Unsaved, Stamp]]] = {}
        self.generations: dict[str, int] = {}
        """The latest of each name that has had more than one."""
        self.count = 0
        self.common_inputs: dict[str, Stored] = {}
        self.late_inputs: dict[tuple[str, str], Stored] = {}
        """By launch and name."""
        self.called_names = set[str]()
        """Those that have a saved value, of their own or of one of their stages."""
        self.writes: dict[str, dict[str, Written]] = {}
        self.outputs: dict[tuple[str, str], Files] = {}
        """By launch and name."""
        self.refused_launches = set[str]()
        self.longest_launch_s = 0.0
        self.ran_s: list[float] = []
        """By segment, for how long all launches together had run."""
        self._ages_s: dict[str, float] = {}
        self.versions = set[int]()
        self.has_format_1 = self.has_old_formats = False
        self.old_imports = set[str]()
        self.manifest: dict[str, str] = {} if last is None else dict(last.manifest)
        self.segments: dict[str, int] = {}
        self.damaged_files = set[str]()
        self.present_files = set[str]()
        self.warnings: list[str] = []
        self._storage = storage
        if last is not None:
            try:
                self._read(last)
            except DamagedError as error:
                self.warnings.append(f"{error}. Its checkpoints, and all later ones, will be computed again.")
            self._find_damaged_files({*self.segments, *dict(last.segments), last.folder})

    def _read(self, last: Claim) -> None:
        names = (
            it for part in ("index", "index-copy") for it in self._storage.names(f"{last.folder}/{part}")
        )
        written = [int(it) + 1 for it in names if it.isdecimal()]
        counts = [*last.segments, (last.folder, max(written, default=0))]
        wanted = [(folder, number) for folder, count in counts for number in range(count)]
        readers = ThreadPoolExecutor(_READERS)
        try:
            for at, segment in enumerate(readers.map(self._segment, wanted)):
                folder, number = wanted[at]
                self._enter(segment, Stamp(at, folder, segment.version))
                self.common_inputs |= segment.common_inputs
                self.manifest |= segment.manifest
                self.segments[folder] = number + 1
        finally:
            readers.shutdown(cancel_futures=True)

    def latest(self, name: str) -> list[Found]:
        """The name's saved value, or the saved parts of its batch."""
        found = self.entries.get(name, [])
        if generation := self.generations.get(name):
            return [it for it in found if it.entry.generation == generation]
        return found

    def intact(self, name: str) -> list[Found]:
        found = self.latest(name)
        return [it for it in found if it.file.path not in self.damaged_files] if self.damaged_files else found

    def is_settled(self, name: str) -> bool:
        """Whether it has only ever had the value that is saved."""
        return name not in self.generations and name not in self.unsaved and name not in self.writes

    def _enter(self, segment: Segment, stamp: Stamp) -> None:
        for file in segment.files:
            for position, entry in enumerate(file.entries):
                self._note_generation(entry)
                self.called_names.add(entry.name.rpartition("\0")[0] or entry.name)
                self.old_imports.update(entry.old.imports if entry.old else ())
                self.entries.setdefault(entry.name, []).append(Found(file, position, stamp))
        for unsaved in segment.unsaved:
            self._note_generation(unsaved)
            self.unsaved.setdefault(unsaved.name, []).append((unsaved, stamp))
        self.late_inputs |= {(stamp.launch, name): it for name, it in segment.late_inputs.items()}
        _add_writes(self.writes, segment.writes)
        add_outputs(self.outputs, {(stamp.launch, name): it for name, it in segment.outputs.items()})
        self.versions.add(stamp.version)
        self.has_format_1 |= stamp.version == 1
        self.has_old_formats |= stamp.version < 3
        self.refused_launches |= {stamp.launch} if segment.is_refused else set()
        self.longest_launch_s = max(self.longest_launch_s, segment.age_s)
        self._ages_s[stamp.launch] = max(self._ages_s.get(stamp.launch, 0), segment.age_s)
        self.ran_s.append(sum(self._ages_s.values()))

    def _note_generation(self, record: Entry | Unsaved) -> None:
        if record.generation > self.generations.get(record.name, 0):
            self.generations[record.name] = record.generation

    def _segment(self, place: tuple[str, int]) -> Segment:
        try:
            fields = self._document(segment_path(*place))
        except DamagedError as error:
            try:
                fields = self._document(copy_path(*place))
            except DamagedError:
                raise error from None
            self.warnings.append(f"{error}, so its copy is used.")
        version = 4 if "outputs" in fields else 3 if "writes" in fields else 2 if "unsaved" in fields else 1
        entry_of: Any = Entry.of_old_format if version < 3 else lambda row: Entry(*row)
        files = [File(path, classes, list(map(entry_of, rows))) for path, classes, rows in fields["files"]]
        unsaved = [Unsaved(*it[:4]) for it in fields.get("unsaved", ())]
        fields.pop("read_tallies", None)
        outputs = {
            name: {path: it and FileState.from_json(it) for path, it in paths.items()}
            for name, paths in fields.get("outputs", {}).items()
        }
        return Segment(
            **{"version": version} | fields | {"files": files, "unsaved": unsaved, "outputs": outputs}
        )

    def _document(self, path: str) -> Any:
        try:
            return documents.read(self._storage, path)
        except FileNotFoundError:
            raise DamagedError(f"{self._storage.address}/{path} is missing") from None

    def _find_damaged_files(self, folders: set[str]) -> None:
        reported = {name for it in folders for name in self._storage.names(f"{it}/damaged")}
        present = {f"{it}/values/{name}" for it in folders for name in self._storage.names(f"{it}/values")}
        self.present_files = present
        in_use = {it.file.path for name in self.entries for it in self.latest(name)}
        files = {it.file.path: it.file for each in self.entries.values() for it in each}
        # Once a load has met damage, every value is checked, so that this launch does not fail as well.
        checks_all = any(it.rpartition("/")[2] in reported for it in in_use)
        for path, file in files.items():
            if (
                path in present
                and path.rpartition("/")[2] not in reported
                and (not checks_all or path not in in_use or self._is_whole(file))
            ):
                continue
            self.damaged_files.add(path)
            if path in in_use:
                self.warnings.append(
                    f"{self._storage.address}/{path} is {'damaged' if path in present else 'missing'}. "
                    "Its checkpoints, and those that stem from them, will be computed again."
                )
        self.count = sum(len(self.intact(name)) for name in self.entries if _is_the_scripts(name))

    def _is_whole(self, file: File) -> bool:
        return values.intact(self._storage.read(file.path), 0, [it.place for it in file.entries]) is not None
