"""The directory in which each of the caller's imports began.

**A worker begins the import there too, and then returns.** It is in the caller's present directory already,
so `os.chdir("..")` in a module would otherwise move it twice, and a relative path would name another file.
That needs a machine that has the caller's directory. On any other, an import's own move must last.
"""

import contextlib
import sys
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

from tenure import _import_context, _surroundings
from tenure._code import folders
from tenure._import_context import Snapshot

Folder = folders.Current | str | None
"""A string is a path within the job's working directory."""
Imports = dict[str, list[Snapshot]]
"""The job's modules, each with its first and last snapshot."""


class _Import(NamedTuple):
    start: Folder
    goes_beside_threads: bool = False
    """They move along, so this holds only for an Executor's import that moves anyway."""
    inner: tuple[tuple[str, Folder], ...] = ()
    """The imports within it that moved, each with where it ended, in the order in which they did."""


class ImportFolders(NamedTuple):
    present: folders.Current | str
    own: dict[str, _Import]
    """By the job's module."""
    installed: list[tuple[Folder, bytes]]
    """Each with the compressed names of its modules."""


_installed: dict[folders.Current | None, set[str]] = {}
"""The installed modules that this process has imported in each directory."""
_given = ImportFolders("", {}, [])
"""What this worker's callers have told it."""
_importing = threading.local()


# The caller's side


def note_installed(name: str) -> None:
    for names in _installed.copy().values():
        names.discard(name)
    _installed.setdefault(folders.current(), set()).add(name)


def for_tasks(list_imports: Callable[[], Imports]) -> ImportFolders | None:
    """With a `working_dir`, tasks do not follow the driver."""
    if _surroundings._start.working_dir is not None or _are_all_from_here():
        return None
    imports = list_imports()
    return None if _may_move_only_once(_moving(imports)) else _of_this_process(imports, is_fork=False)


def for_a_pool(list_imports: Callable[[], Imports], *, is_fork: bool) -> ImportFolders | None:
    """As in a process that is spawned, other pools import in the present directory, unless a module moves."""
    has_working_dir = _surroundings._start.working_dir is not None
    if _are_all_from_here() or (has_working_dir and not isinstance(_surroundings.this_folder(), str)):
        return None
    moving = _moving(imports := list_imports())
    if _may_move_only_once(moving) and not (is_fork and _count_own_moves(moving) == 1):
        return None
    return _of_this_process(imports, is_fork=is_fork) if is_fork or moving else None


def _are_all_from_here() -> bool:
    return not _given.present and _import_context.folders_seen.union(_installed) <= {folders.current()}


def _folder_at(snapshot: Snapshot) -> Folder:
    return _surroundings.as_found_elsewhere(snapshot.parts.get("folder"))


def _moving(imports: Imports) -> Imports:
    """In the order in which they ended. An inner import's move counts for the outer one too."""
    found = (it for it in imports.items() if it[1][0].parts.get("folder") != it[1][1].parts.get("folder"))
    return dict(sorted(found, key=lambda it: it[1][1].number))


def _may_move_only_once(moving: Imports) -> bool:
    """A variable that such an import has set may keep it from moving in a worker, which may inherit that."""
    own = (
        [it.parts["environment"] for it in each] for name, each in moving.items() if name not in _given.own
    )
    return any(_import_context._earlier_variables(*it) for it in own)


def _count_own_moves(moving: Imports) -> int:
    by_start = sorted(moving.values(), key=lambda it: it[0].number)
    edges = (list(map(_folder_at, _import_context._edges(start, end, by_start))) for start, end in by_start)
    return sum(it[::2] != it[1::2] for it in edges)


def _of_this_process(imports: Imports, *, is_fork: bool) -> ImportFolders | None:
    if (present := _surroundings.this_folder()) is None:  # It has been removed.
        return None
    moving = _moving(imports)
    own = {name: _Import(_folder_at(start)) for name, (start, _) in imports.items()}
    for name, (start, end) in moving.items():
        inner = ((it, last) for it, (_, last) in moving.items() if start.number < last.number < end.number)
        own[name] = _Import(_folder_at(start), is_fork, tuple((it, _folder_at(last)) for it, last in inner))
    loaded = sys.modules.copy().keys()
    groups = [
        (_surroundings.as_found_elsewhere(folder), _import_context.compress(frozenset(names.copy() & loaded)))
        for folder, names in _installed.copy().items()
    ]
    return ImportFolders(present, own | _given.own, _given.installed + groups)


# The worker's side


def expect(callers: ImportFolders) -> None:
    global _given
    if _surroundings.is_here(callers.present):
        _given = callers


def _import_of(name: str) -> _Import | None:
    installed = (_Import(it) for it, names in _given.installed if name in _import_context._names_in(names))
    return _given.own.get(name) or next(installed, None)


def is_from_elsewhere(name: str) -> bool:
    return (it := _import_of(name)) is not None and it.start != _surroundings.this_folder()


@contextlib.contextmanager
def visiting(name: str) -> Iterator[bool]:
    """Yields whether the import is in its own directory."""
    if (it := _import_of(name)) is None or (threading.active_count() > 1 and not it.goes_beside_threads):
        yield False
        return
    start, to_come = it.start, set[str]()
    for inner, end in it.inner:  # One that this worker has made already will not move again.
        start, to_come = (end, set()) if inner in sys.modules else (start, to_come | {inner})
    # The outer import goes on from an inner one's move. Nobody saw whether an installed module moves.
    outer = getattr(_importing, "to_come", None)
    lasts = outer is not None and (name in outer or name not in _given.own)
    stays = lasts and start == _surroundings.this_folder()
    _importing.to_come = to_come | (outer if outer and stays else set())
    try:
        with contextlib.nullcontext() if stays else _surroundings.visiting(start):
            yield True
    finally:
        _importing.to_come = outer
