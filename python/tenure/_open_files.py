"""A worker that imports one of the caller's modules again must not empty a file of the caller's.

That is one that it shares with the driver, or one that a pool's caller is writing or its imports have
written. No clock decides that. A forked worker would not run the module at all. So what
the import does to such a file happens to a scratch file, since the caller has done it already, and later
writes begin at the real file's end. Until then the import can read back what it wrote.
"""

import builtins
import contextlib
import errno
import fcntl
import functools
import glob
import io
import json
import os
import re
import shutil
import stat
import sys
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import IO, Any, NamedTuple

from tenure import _command_line, _databases
from tenure._code import cache, folders, questions, writes
from tenure._native import Client

File = tuple[str, int]
"""Its name and inode. That only finds a candidate: see `questions.is_same_file`."""

KEY = "work_folders"

MAY_EMPTY_A_FILE = re.compile(rb"""["'][bt]?w[bt+]?["']|\.(write_text|write_bytes|to_csv)\b""")
NATIVE_WRITERS = {
    "OSFile",
    "Popen",
    "check_call",
    "duckdb",
    "executescript",
    "popen",
    "sqlite3",
    "subprocess",
    "system",
}
"""With these an import may go on to fill the real file, which must then be empty, or it has all twice."""

_REBUILDERS = {"create_engine", "partition_cols", "write_dataset", "write_to_dataset"}
"""These add to what is there, so what an import has removed before must really be gone."""
_LOCKS = {"FileLock", "InterProcessLock", "SoftFileLock", "filelock", "flock", "lockf", "portalocker"}
"""An import that takes one expects other processes to run it too, and to see what it writes."""
_NOT_DATA = re.compile(r"^/(proc|sys)/|/(__pycache__|\.cache)/|[./](lock|lck)$")
"""A library's cache may have an index, which would be wrong if only some of its writes were dropped."""
_MAY_REMOVE = re.compile(rb"\b(os\.(remove|replace)|unlink|rename|rmtree|shutil\.move)\(")
_QUOTED = re.compile(rb"""["']([\w./-]+)""")
_OPEN_FOR_OTHERS = (__name__, "pathlib", "pathlib._abc", "pathlib._local")
written_by_imports: set[str] = set()
_changed: dict[str, bool] = {}
"""What this process's Python code has written, made or removed since it first imported a local module.

Each is with whether it is an output: the last change came outside any import, and was no removal.
"""
_work_folders: set[str] = set()
"""Those in which its imports have removed or renamed something, which may have been a temporary file."""


class _Claim(NamedTuple):
    """Why the caller wants a file left alone."""

    path: str
    identity: str | None
    """These two are the caller's."""
    is_still_open: bool = False
    is_output: bool = True
    """Otherwise it may be a temporary file of this import's, which must be removed."""
    is_named: bool = False
    """By the command line."""
    is_seen: bool = True
    """Otherwise the caller was never seen to touch it, and it may be left over from an earlier worker."""


Files = dict[File, _Claim]


# The caller's side


def of_this_process() -> Files:
    """They are regular files, and none of its standard streams."""
    found = {}
    for path in written_by_imports.copy():
        with contextlib.suppress(OSError):  # It has been removed.
            if stat.S_ISREG((status := os.stat(path)).st_mode):
                found[os.path.basename(path), status.st_ino] = _Claim(path, folders.identity(path))
    for file, mode, number in _descriptors():
        if mode == os.O_WRONLY or (mode == os.O_RDWR and file in found):
            with contextlib.suppress(OSError):  # It has been closed.
                found[file] = _Claim(os.readlink(link := _path_of(number)), folders.identity(link), True)
    return found


def _descriptors() -> Iterator[tuple[File, int, int]]:
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # It has been closed.
            status, mode = os.fstat(number), fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE
            if number > 2 and stat.S_ISREG(status.st_mode) and status.st_nlink:
                yield (os.path.basename(os.readlink(_path_of(number))), status.st_ino), mode, number


def claim_on(path: str, inode: int, was_watched: bool, names: set[str]) -> _Claim | None:
    """The driver's answer to a worker whose import is about to empty or remove this file or folder.

    `was_watched` is false if the driver's import came before tenure's. `names` are those that it may read.
    """
    known = of_this_process().get((os.path.basename(path), inode))
    if known is None and names & (_LOCKS | _REBUILDERS):
        return None
    if names & _LOCKS and not sys.argv[1:]:  # With arguments, it may be the output that they name.
        return None
    if (status := _status_of(path)) is None or status.st_ino != inode:
        return known  # It may be mounted elsewhere.
    named = set(map(os.path.realpath, _command_line.named_paths()))
    is_within = any(f"{path}/".startswith(f"{it}/") for it in named)
    is_named = path in named
    if names & NATIVE_WRITERS and known is None and not is_named:
        is_filled = not was_watched or _command_line.was_given_to_native_code(path)
        if is_filled or not is_within:
            return None
    is_seen = known is not None or is_named or os.path.realpath(path) in _changed or not was_watched
    is_still_open = known is not None and known.is_still_open
    is_output = known is not None or is_within or _changed.get(os.path.realpath(path), False)
    return _Claim(path, folders.identity(path), is_still_open, is_output, is_named, is_seen)


@functools.cache
def _watch_changes() -> None:
    def note(path: str, event: str) -> None:
        is_importing = getattr(_importing, "names", None)
        _changed[path] = not is_importing and event not in ("os.remove", "os.rmdir")
        if event in ("os.remove", "os.rename") and is_importing:
            _work_folders.add(os.path.dirname(path))

    writes.watch_all(note)


def note_earlier_import(source: bytes, variables: Iterable[object]) -> None:
    """Nobody saw where it removed files, so each folder that it names counts. A wrong one is harmless."""
    if _MAY_REMOVE.search(source):
        _watch_changes()
        paths = {str(it) for it in variables if type(it) is str or type(it).__name__ == "PosixPath"}
        paths.update(map(os.fsdecode, _QUOTED.findall(source)))
        named = (folder for it in paths for folder in (it, os.path.dirname(it)))
        for folder in filter(os.path.isdir, {".", os.environ.get("TMPDIR", "/tmp"), *named}):
            _work_folders.add(_real_path(folder))


def work_folders() -> bytes:
    return json.dumps(sorted(it for it in _work_folders.copy() if not _NOT_DATA.search(f"{it}/"))).encode()


def noting() -> contextlib.AbstractContextManager[None]:
    """For an import of the caller's."""
    return _standing_in(_Opened(written_by_imports, lambda path, status: None))


# The worker's side

_client: Client | None = None
_importing = threading.local()


def follow_driver(client: Client) -> None:
    global _client
    _client = client


@contextlib.contextmanager
def protecting_the_drivers(module: str) -> Iterator[None]:
    """The driver is asked only if the import is about to destroy something."""
    names, before = vars(_importing).setdefault("names", []), dict[str, set[str]]()
    if _client is None:
        _watch_changes()
    elif not names and _client.is_open:
        for folder in json.loads(_client.want(KEY)):
            with contextlib.suppress(OSError):
                before[folder] = set(os.listdir(folder))

    def ask(path: str, status: os.stat_result) -> _Claim | None:
        is_sent = any(path.startswith(os.path.realpath(it) + "/") for it in cache.roots())
        if is_sent or _client is None or _NOT_DATA.search(path):
            return None
        if not (answer := questions.ask(_client, "claim", names[-1], path, status.st_ino)):
            return None
        if not questions.is_same_file(_client, path, (claim := _Claim(*answer)).path, claim.identity):
            return None
        folder, name = os.path.split(path)
        is_new = folder in before and name not in before[folder]
        return claim._replace(is_output=claim.is_output or not is_new)

    def is_the_drivers(path: str) -> bool:
        if _client is None or not names or (status := _status_of(path)) is None:
            return False
        identity = questions.ask(_client, "shares", names[-1], path, status.st_ino)
        return identity is not None and questions.is_same_file(_client, path, path, identity)

    with contextlib.ExitStack() as stack:
        if _client and not names:
            stack.enter_context(_standing_in(opened := _Opened(set(), ask)))
            if sys.argv[1:]:
                stack.callback((guard := _databases.Guard(is_the_drivers)).finish)
                opened.stand_in_for(guard.stand_ins())
        names.append(module)
        try:
            yield
        finally:
            names.pop()


def protecting(files: Files) -> contextlib.AbstractContextManager[None]:
    def look_up(path: str, status: os.stat_result) -> _Claim | None:
        if (known := files.get((os.path.basename(path), status.st_ino))) is None or _client is None:
            return None
        return known if questions.is_same_file(_client, path, known.path, known.identity) else None

    return _standing_in(_Opened(set(), look_up))


@contextlib.contextmanager
def _standing_in(opened: "_Opened") -> Iterator[None]:
    methods: dict[tuple[Any, str], Any] = {(builtins, "open"): opened.open, (io, "open"): opened.open}
    methods |= {(os, name): opened.rename for name in ("rename", "replace")}
    if _client is not None:
        methods |= {(os, name): opened.remove for name in ("remove", "rmdir", "unlink")}
        methods |= {(os, "mkdir"): opened.make_folder, (os, "open"): opened.open_descriptor}
        methods[os, "lstat"] = opened.look  # Python 3.13's `rmtree` fails if this is replaced while it runs.
    stand_ins = opened.stand_ins
    opened.stand_in_for(methods)
    try:
        yield
    finally:
        for (module, name), stand_in in stand_ins.items():
            # Another thread's import may have begun before this one, and ended.
            while type(it := vars(module)[name]) is _StandIn and (it is stand_in or it._opened.has_ended):
                vars(module)[name] = it.__wrapped__
        opened.finish()


def _keep_glob_up_to_date() -> None:
    """Python 3.13's `Path.glob` has the functions that `os` had when `glob` was imported."""
    if (globber := getattr(glob, "_StringGlobber", None)) is not None:
        globber.lstat = staticmethod(lambda path: os.lstat(path))
        if type(globber.scandir) is not FunctionType:  # Later versions look it up at each call.
            globber.scandir = staticmethod(lambda path: os.scandir(path))


def _move_to(path: str, scratch: int, is_readable: bool, is_still_open: bool) -> None:
    """It does not add `O_APPEND`, with which a write after a `seek` would go to the wrong place."""
    flags = os.O_CREAT | (os.O_RDWR if is_readable else os.O_WRONLY)
    with os.fdopen(os.open(path, flags, 0o666), "wb") as file, open(_path_of(scratch), "rb") as written:
        end, position = file.seek(0, os.SEEK_END), os.lseek(scratch, 0, os.SEEK_CUR)
        appends = fcntl.fcntl(scratch, fcntl.F_GETFL) & os.O_APPEND
        if is_still_open and not appends:
            # The caller may still have its heading in a buffer, and will write that over whatever is there.
            written.seek(end)
            file.write(written.read())
        if is_readable and position < os.fstat(scratch).st_size:  # The import has gone back, to read it.
            file.seek(position)
        file.flush()
        fcntl.fcntl(file, fcntl.F_SETFL, appends)
        os.dup2(file.fileno(), scratch, inheritable=False)


def _replace_unless_begun_alike(path: str, scratch: int) -> None:
    """The driver's import did not write this file, so tasks may need what the worker's has put there.

    If the file begins with that, as with a heading or with nothing, the rest is what the job has added since.
    """
    with (
        contextlib.suppress(FileNotFoundError),
        open(_path_of(scratch), "rb") as new,
        open(path, "r+b") as file,
    ):
        if (content := new.read()) != file.read(len(content)):
            file.seek(0)
            file.write(content)
            file.truncate()


def _read_on_from(path: str, scratch: int) -> None:
    """A reader that the import keeps must see later writes, and its locks must be on the real file."""
    with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
        file.seek(os.lseek(scratch, 0, os.SEEK_CUR))
        os.dup2(file.fileno(), scratch, inheritable=False)


def _path_of(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"


def _status_of(path: str) -> os.stat_result | None:
    with contextlib.suppress(OSError):
        return os.lstat(path)
    return None


def _real_path(file: Any, dir_fd: int | None = None, *, follows_link: bool = True) -> str:
    """Empty for a descriptor, and for what the real function has a better error for."""
    with contextlib.suppress(OSError, TypeError, ValueError):
        path = os.path.join("" if dir_fd is None else _path_of(dir_fd), os.fsdecode(file))
        if path.startswith(("/dev/std", "/dev/fd/")):
            return ""
        return os.path.realpath(path) if follows_link or not os.path.islink(path) else ""
    return ""


def _is_a_database(path: str) -> bool:
    with contextlib.suppress(OSError), io.FileIO(path) as file:
        return file.read(15) == b"SQLite format 3"
    return False


def _is_for_a_map() -> bool:
    """Whether the code that is opening a file maps files. A map cannot be moved to the real file later."""
    frame: Any = sys._getframe(1)
    while frame.f_back is not None and frame.f_globals.get("__name__") in _OPEN_FOR_OTHERS:
        frame = frame.f_back
    return "mmap" in frame.f_code.co_names


class _Opened:
    """The files that one import opens. Each method stands for the function that it is given first."""

    def __init__(self, emptied: set[str], claim_on: Callable[[str, os.stat_result], _Claim | None]) -> None:
        self._emptied, self._find_claim = emptied, claim_on
        self.thread: int | None = threading.get_ident()
        self.has_ended = False
        self._claims: dict[str, _Claim | None] = {"": None}
        self._scratch_files: dict[str, IO[bytes]] = {}
        self._removed: set[str] = set()
        self._own_folders: set[str] = set()
        """Those that the import has made. Native code may have filled them."""
        self._gone: dict[str, int] = {}
        """Those that the import has removed and not made again, with the times when they were modified."""
        self._held_back: list[tuple[weakref.ref[Any], str]] = []
        """Weak, since `open(path, "w").write(text)` counts on the file being closed."""
        self.stand_ins: dict[tuple[Any, str], _StandIn] = {}

    def stand_in_for(self, methods: dict[tuple[Any, str], Any]) -> None:
        for module, name in methods.keys() - self.stand_ins.keys():
            stand_in = _StandIn(module, name, methods[module, name], self)
            vars(module)[name] = self.stand_ins[module, name] = stand_in

    def open(self, real: Any, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        is_reading = not set(mode) & set("awx")
        if (
            (is_reading and not self._scratch_files)
            or options.get("opener")
            or not (path := _real_path(file))
        ):
            return real(file, mode, *args, **options)
        if not is_reading:
            self._note_made(path)
        elif path in self._gone and "+" not in mode:
            self._check_not_gone(path, file)
            return real(file, mode, *args, **options)
        self._note_if_new(path)
        if {"b", "+"} <= set(mode):  # Processes may share that kind with `mmap`, so it must be the real file.
            if "w" in mode:
                self._check_not_named(path)
            if path in self._scratch_files:
                self._scratch_files.pop(path).close()
        elif "w" in mode:
            self._emptied.add(path)
            if path not in self._scratch_files and self._claim_on(path):
                self._begin_scratch_file(path)
        scratch = None if mode == "rb" and _is_for_a_map() else self._scratch_files.get(path)
        if scratch is not None:
            kept = ~os.O_EXCL if path in self._removed else -1
            options["opener"] = lambda _, flags: os.open(_path_of(scratch.fileno()), flags & kept)
        opened = real(file, mode, *args, **options)
        self._held_back += [] if scratch is None else [(weakref.ref(opened), path)]
        return opened

    def open_descriptor(self, real: Any, path: Any, flags: int, *args: Any, **options: Any) -> Any:
        if flags & (os.O_CREAT | os.O_TRUNC):
            self._note_if_new(real_path := _real_path(path, options.get("dir_fd")))
            self._note_made(real_path)
            if flags & os.O_TRUNC:
                self._check_not_named(real_path)
            if flags & os.O_EXCL and real_path in self._removed:  # It is a lock that the import has broken.
                self._removed.remove(real_path)
                os.unlink(real_path)
        return real(path, flags, *args, **options)

    def remove(self, real: Any, path: Any, *, dir_fd: int | None = None) -> None:
        real_path = _real_path(path, dir_fd, follows_link=False)
        if not self._must_stay(real_path):
            real(path, dir_fd=dir_fd)
            self._claims[real_path] = None
        else:
            if _is_a_database(real_path):  # The import would go on to add its rows to the driver's.
                self._check_not_named(real_path)
            elif status := _status_of(real_path):
                self._gone[real_path] = status.st_mtime_ns
            self._removed.add(real_path)
            _keep_glob_up_to_date()
            self.stand_in_for({(os, "listdir"): self.list_names, (os, "scandir"): self.list_entries})
            self.stand_in_for({(os, "stat"): self.look, (os, "utime"): self.set_times})
        self._begin_scratch_file(real_path)

    def make_folder(self, real: Any, path: Any, *args: Any, **options: Any) -> None:
        self._note_if_new(real_path := _real_path(path, options.get("dir_fd")))
        self._note_made(real_path)
        if real_path not in self._removed:
            real(path, *args, **options)
            self._own_folders.add(f"{real_path}/")

    def look(self, real: Any, path: Any, **options: Any) -> Any:
        if self._gone:
            self._check_not_gone(_real_path(path, options.get("dir_fd"), follows_link=False), path)
        return real(path, **options)

    def list_names(self, real: Any, path: Any = None) -> Any:
        gone = self._gone_from(path)
        return [it for it in real(path) if os.fsdecode(it) not in gone] if gone else real(path)

    def list_entries(self, real: Any, path: Any = None) -> Any:
        if not (gone := self._gone_from(path)):
            return real(path)
        with real(path) as entries:
            return _Entries([it for it in entries if os.fsdecode(it.name) not in gone])

    def set_times(self, real: Any, path: Any, *args: Any, **options: Any) -> None:
        """`Path.touch` tries this first. A new time would make the caller's file pass for a new one."""
        self._check_not_gone(_real_path(path, options.get("dir_fd"), follows_link=False), path)
        real(path, *args, **options)

    def rename(self, real: Any, src: Any, dst: Any, **options: Any) -> None:
        old = _real_path(src, options.get("src_dir_fd"), follows_link=False)
        new = _real_path(dst, options.get("dst_dir_fd"), follows_link=False)
        if old in self._emptied:
            self._emptied.add(new)
        replaces_a_file = self._claim_on(old) is None and self._claim_on(new) is not None
        if old == new or not os.path.isfile(old) or not (self._must_stay(old) or replaces_a_file):
            self._note_if_new(new)
            real(src, dst, **options)
            if new in self._scratch_files:
                self._scratch_files.pop(new).close()
            return
        scratch = self._scratch_files.get(old)
        with open(old if scratch is None else _path_of(scratch.fileno()), "rb") as source:
            if self._claim_on(new):
                self._begin_scratch_file(new)
            with self.open(open, new, "wb") as target:
                shutil.copyfileobj(source, target)
        self.remove(os.unlink, old)

    def finish(self) -> None:
        held_back, self._held_back, self.thread, self.has_ended = self._held_back, [], None, True
        for path, scratch in self._scratch_files.items():
            if (claim := self._claims.get(path)) and not claim.is_seen:
                _replace_unless_begun_alike(path, scratch.fileno())
        for reference, path in held_back:
            if (opened := reference()) is None:
                continue
            with contextlib.suppress(ValueError):  # It is closed.
                opened.flush()
                if opened.writable():
                    is_still_open = bool((claim := self._claims[path]) and claim.is_still_open)
                    _move_to(path, opened.fileno(), opened.readable(), is_still_open)
                else:
                    _read_on_from(path, opened.fileno())
        for scratch in self._scratch_files.values():
            scratch.close()

    def _begin_scratch_file(self, path: str) -> None:
        """An empty one, unless the real file is gone."""
        if path in self._scratch_files:
            self._scratch_files.pop(path).close()
        if os.path.isfile(path):
            self._scratch_files[path] = tempfile.TemporaryFile()  # noqa: SIM115

    def _note_made(self, path: str) -> None:
        """`mkdir(parents=True)` does not go on to the folders above."""
        while self._gone and path not in ("", "/"):
            self._gone.pop(path, None)
            path = os.path.dirname(path)

    def _is_gone(self, path: str) -> bool:
        """Native code may have written it again."""
        status = _status_of(path) if path in self._gone else None
        return status is not None and status.st_mtime_ns == self._gone[path]

    def _check_not_gone(self, path: str, given: Any) -> None:
        if self._is_gone(path):
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), os.fspath(given))

    def _gone_from(self, given: Any) -> set[str]:
        folder = _real_path(_path_of(given) if type(given) is int else given or ".")
        inside = (it for it in self._gone if os.path.dirname(it) == folder)
        return {os.path.basename(it) for it in inside if self._is_gone(it)}

    def _note_if_new(self, path: str) -> None:
        """What the import itself makes is nobody else's."""
        if path not in self._claims and _status_of(path) is None:
            self._claims[path] = None

    def _claim_on(self, path: str) -> _Claim | None:
        if path not in self._claims and (status := _status_of(path)) is not None:
            is_plain = stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode)
            is_own = path.startswith(tuple(self._own_folders))
            self._claims[path] = self._find_claim(path, status) if is_plain and not is_own else None
        return self._claims.get(path)

    def _must_stay(self, path: str) -> bool:
        return path in self._scratch_files or bool((claim := self._claim_on(path)) and claim.is_output)

    def _check_not_named(self, path: str) -> None:
        if (status := _status_of(path)) and status.st_size and (it := self._claim_on(path)) and it.is_named:
            raise ImportError(
                f"This import would empty {path}, which the driver has written. Open the file in a function, "
                "and not at import."
            )


class _Entries(contextlib.AbstractContextManager["_Entries"]):
    """As `os.scandir` returns them."""

    def __init__(self, entries: list[Any]) -> None:
        self._left = iter(entries)

    def __iter__(self) -> "_Entries":
        return self

    def __next__(self) -> Any:
        return next(self._left)

    def __exit__(self, *error: object) -> None:
        self.close()

    def close(self) -> None:
        self._left = iter(())


class _StandIn:
    """For a function such as `open`. A module may keep it, so after the import it only passes calls on."""

    def __init__(self, module: Any, name: str, method: Any, opened: _Opened) -> None:
        self.__wrapped__, self._home = vars(module)[name], f"{module.__name__}:{name}"
        self._method, self._opened = method, opened

    def __call__(self, *args: Any, **options: Any) -> Any:
        if (thread := threading.get_ident()) != self._opened.thread:
            return self.__wrapped__(*args, **options)
        self._opened.thread = None  # The method's own calls are real.
        try:
            return self._method(self.__wrapped__, *args, **options)
        finally:
            self._opened.thread = thread

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "__wrapped__"), name)

    def __eq__(self, other: object) -> bool:
        """For `os.open in os.supports_dir_fd`."""
        return other is self or bool(self.__wrapped__ == other)

    def __hash__(self) -> int:
        return hash(self.__wrapped__)

    def __reduce__(self) -> tuple[Any, ...]:
        import pkgutil

        return pkgutil.resolve_name, (self._home,)
