"""Data files that the driver has, and did not send. A task must not take them for files that do not exist.

One inside a package has a placeholder. For those elsewhere the worker asks the driver, and the task fails if:

- the job's own code lists a folder that stands for one of the driver's, and the driver would find more;
- that code looks for a file that only the driver has, and the task ends without having made the same;
- it reads a file in the node's own checkout, and the driver's at that path differs;
- it uses a relative path, and its caller has moved to a folder that the node lacks;
- it reads or lists data in a package, and the driver has changed that since the package was sent.
"""

import contextlib
import errno
import fcntl
import functools
import itertools
import os
import pkgutil
import posix
import stat
import sys
import time
from collections.abc import Callable, Container, Iterable, Iterator
from types import FrameType
from typing import Any, cast

from tenure._code import cache, commands, folders, local, outputs, pins, questions, writes
from tenure._code.opens import Opens
from tenure._code.stand_ins import StandIn
from tenure._native import Client

_UNREADABLE = ("/sys/bus/clocksource/uevent", "/proc/self/clear_refs", "/proc/self/mem")
PLACEHOLDER = next(filter(os.path.exists, _UNREADABLE), _UNREADABLE[-1])
"""What a placeholder links to: a regular file that not even root can read or map. Writing data fails too.

The first is the best, since it cannot even be opened for reading, and its size is not 0.
"""

_LISTINGS = {"glob.glob/2", "os.listdir", "os.scandir", "os.walk", "pathlib.Path.glob", "pathlib.Path.rglob"}
_LISTERS = ("genericpath", "glob", "os", "pathlib")
"""The modules that list folders for their callers."""
_LOOKUPS = {
    "exists",
    "getmtime",
    "getsize",
    "is_dir",
    "is_file",
    "isdir",
    "isfile",
    "lexists",
    "lstat",
    "stat",
}
_LOOK_FOR_CODE = ("tenure", "importlib", "_frozen_importlib", "zipimport")
_READS = {"open", "read_bytes", "read_text"}
_REMOVALS = {"os.remove", "os.rename", "os.rmdir", "shutil.rmtree"}
_USES_OF_A_PATH = {"open", "os.chdir", "os.listdir", "os.mkdir", "os.scandir", "sqlite3.connect"}
_OF_TOOLS = ("/.", "/__pycache__/", ".egg-info/", ".dist-info/")
_PATHS_PER_QUESTION = 100
_MOST_WATCHED_FOLDERS = 500
_LOCK_WAIT_S = 5
_NOWHERE = "/proc/self/task"
"""Nobody can make a file here, not even root, and native code finds none."""
_MAKING = {"open", "os.mkdir", "os.rename", "os.symlink", "os.truncate"}

_client: Client | None = None
_current: tuple[str, str] | None = None
"""The folder in which this worker started and the driver's, unless they are one."""
_others: list[str] = []
"""The driver's folders of code that this machine does not have."""
_named: list[str] = []
"""The paths in the caller's environment variables that this machine does not have."""
_checkouts: list[str] = []
"""Those of the driver's folders at whose paths this machine has other folders of code."""
_modules: dict[str, str] = {}
"""The driver's location of a module, by the folder that has this worker's copy."""
_withheld: set[str] = set()
"""The base names of placeholders."""
_replaced: set[str] = set()
"""The real paths of those that an earlier worker's task has written. They may lack what the driver's have."""
_is_hooked = False
_left_behind: str | None = None
"""Where this worker is, if its caller has moved to a folder that this machine lacks."""
_rewritten: set[str] = set()
"""The files of packages that this worker's tasks have written anew."""
_opens: Opens | None = None
"""In the checkouts."""
_opened_by_python: set[str] = set()
"""The base names of the files that the audit hook has judged in the running task."""
_read_natively: dict[int, tuple[object, str]] = {}
"""By `id`, the functions that have read an old file, which they may have kept."""
_opened_natively: set[str] = set()
"""What the kernel has reported in the running task."""

_named_in_commands: dict[str, object] = {}
"""The paths in a checkout that the running task has given to commands, each with its stamp at that time."""

_compared: dict[str, object] = {}
"""The files of a checkout that the running task may read, each with its stamp at that time."""
repeated: Container[str | None] = ()
"""The modules that the caller has imported."""
missed: dict[str, str] = {}
"""The files that the running task has looked for in vain, each with the path that it has for the driver."""


class UnsentDataError(RuntimeError):
    """It is no `OSError`, since `glob` and `os.walk` ignore those."""


def watch(
    client: Client,
    current: folders.Current | None,
    paths: list[tuple[str, str | None]],
    has_working_dir: bool,
) -> None:
    """Takes the driver's directory and its import paths."""
    global _client, _current, _opens
    _client = client
    if current is not None and has_working_dir:
        paths = [*paths, (current[0], current[2])] if current[0] != "/" else paths
    elif current is not None and not folders.is_same(".", current[2]):
        with contextlib.suppress(OSError):
            _current = os.getcwd(), current[0]
        _others.append(current[0])
    _others.extend(path for path, it in paths if os.path.isabs(path) and it and not folders.is_same(path, it))
    _checkouts.extend(path for path in _others if path != "/" and folders.has_code(path))
    if _checkouts:
        _opens = Opens(itertools.islice(_folders_of_checkouts(), _MOST_WATCHED_FOLDERS))
        _watch_writes()
    if _others:
        _hook()


def note_variables(values: Iterable[bytes | None]) -> None:
    paths = (os.path.normpath(os.fsdecode(it)) for it in values if it and it.startswith(b"/"))
    if lacking := [it for it in paths if it not in _named and not os.path.lexists(it)]:
        _named.extend(lacking)
        _hook()


def leave_behind(drivers: str) -> None:
    """The caller has moved to a folder that this machine lacks, so no relative path may lead to a file."""
    global _current, _left_behind
    os.chdir(_NOWHERE)
    _current, _left_behind = (os.getcwd(), drivers), os.getcwd()
    _hook()
    if not isinstance(os.getcwd, _CurrentFolder):
        vars(os)["getcwd"] = _CurrentFolder(os.getcwd)


def _watch_writes() -> None:
    real_checkouts = list(map(os.path.realpath, _checkouts))

    def note(path: str, event: str) -> None:
        is_judged = event in _MAKING and any(_is_within(path, it) for it in real_checkouts)
        if _client and is_judged and not path.startswith(("/dev/", "/proc/", *cache.roots())):
            is_new_folder = event == "os.mkdir" and not os.path.lexists(path)
            outputs.report(_client, path + "/" * is_new_folder)

    writes.watch_all(note)


def _take_native_events() -> None:
    for path, is_written in _opens.take() if _opens else ():
        _opened_natively.add(path)
        if is_written and _client is not None:
            outputs.report(_client, path)


def _folders_of_checkouts() -> Iterator[str]:
    """The nearest come first."""
    found = list(dict.fromkeys(_checkouts))
    for folder in found:
        yield folder
        with contextlib.suppress(OSError), os.scandir(folder) as entries:
            inner = (it.path for it in entries if it.is_dir(follow_symlinks=False))
            found += (it for it in inner if it not in _checkouts and _is_data(it, folder))


def note_module(folder: str, location: str) -> None:
    _modules[folder] = location
    _hook()


def is_placeholder(path: Any) -> bool:
    with contextlib.suppress(OSError):
        return os.fsdecode(os.readlink(path)) in _UNREADABLE
    return False


def refuse_to_open(folder: str, names: list[str]) -> None:
    """Gives a better error than the kernel's. And a reader might trust a size of 0, and never try to read."""
    _withheld.update(map(os.path.basename, names))
    paths = (os.path.join(folder, name) for name in names)
    _replaced.update(_located(it) for it in paths if not is_placeholder(it))
    if _withheld:
        _hook()
        if not isinstance(os.scandir, _Scan):
            vars(os)["scandir"] = _Scan(os.scandir)


def _hook() -> None:
    global _is_hooked
    if not _is_hooked:
        _is_hooked = True
        sys.addaudithook(_on_audit_event)
        for name in ("access", "lstat", "stat"):
            setattr(os, name, _Lookup(getattr(os, name)))
        vars(pkgutil)["get_importer"] = functools.partial(_get_importer, pkgutil.get_importer)


def _get_importer(real: Callable[[Any], object], folder: Any) -> object:
    """`iter_modules` takes a missing folder for an empty one, without listing it."""
    frame = sys._getframe().f_back
    if frame is not None and frame.f_code is pkgutil.iter_modules.__code__:
        while frame is not None and frame.f_globals is vars(pkgutil):
            frame = frame.f_back
        if frame is not None and _is_of_the_job(frame) and (path := _text(folder)):
            _check_modules_in(path)
    return real(folder)


def _check_modules_in(folder: str) -> None:
    if _client is not None and (drivers := _drivers_folder(folder, "*")) is not None:
        own = {it.name for it in pkgutil.iter_modules([folder])}
        for name, _ in questions.ask(_client, "modules", drivers) or ():
            if name not in own:
                raise UnsentDataError(
                    f"This task lists the modules in {folder}, where the driver would find {name}. "
                    + _not_sent()
                )


def drivers_modules() -> Iterator[tuple[str, bool]]:
    """Those on its import paths that this machine lacks, each with whether it is a package."""
    for folder in dict.fromkeys(_others):
        assert _client is not None
        yield from questions.ask(_client, "modules", folder) or ()


class _Lookup(StandIn):
    """Stands in for `os.stat` or the like."""

    def __init__(self, function: Callable[..., object]) -> None:
        super().__init__(function, "os")
        for able in (
            os.supports_dir_fd,
            os.supports_effective_ids,
            os.supports_fd,
            os.supports_follow_symlinks,
        ):
            if function in able:
                able.add(self)

    def __call__(self, path: object, *args: object, **options: object) -> object:
        found: object = False
        try:
            found = self.__wrapped__(path, *args, **options)
            if _withheld and isinstance(found, os.stat_result) and options.get("dir_fd") is None:
                return _status_for_the_job(path, sys._getframe().f_back) or found
            return found
        finally:
            if found is False and options.get("dir_fd") is None:
                _note_if_missed(path, sys._getframe().f_back)


class _Scan(_Lookup):
    """Wraps `os.scandir`, whose entries ask the kernel for their size."""

    def __call__(self, path: object = None, *args: object, **options: object) -> object:
        entries: Any = self.__wrapped__(path, *args, **options)
        with contextlib.suppress(OSError):
            folder = os.path.abspath(_text(path) or ".")
            if not isinstance(path, int) and any(_is_within(folder, it) for it in _modules):
                return _Entries(entries)
        return entries


class _CurrentFolder(_Lookup):
    """Wraps `os.getcwd`, from which the job's code would make paths that lead nowhere."""

    def __call__(self, *args: object, **options: object) -> object:
        frame = sys._getframe().f_back
        while frame is not None and (_is_lister(frame) or frame.f_globals.get("__name__") == "posixpath"):
            frame = frame.f_back
        if frame is not None and _is_of_the_job(frame):
            _refuse_if_left_behind("asks for its directory")
        return self.__wrapped__(*args, **options)


class _Entries:
    def __init__(self, real: Any) -> None:
        self._real, self.close = real, real.close

    def __iter__(self) -> "_Entries":
        return self

    __enter__ = __iter__

    def __exit__(self, *error: object) -> None:
        self.close()

    def __next__(self) -> object:
        entry = next(self._real)
        return _Entry(entry) if os.fsdecode(entry.name) in _withheld and is_placeholder(entry.path) else entry


class _Entry:
    """That of a placeholder."""

    __class__ = os.DirEntry  # type: ignore[assignment]  # For `isinstance`.

    def __init__(self, real: Any) -> None:
        self._real = real

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_real"), name)

    def __fspath__(self) -> Any:
        return self._real.path

    def stat(self, *, follow_symlinks: bool = True) -> Any:
        status = _status_for_the_job(self._real.path, sys._getframe().f_back)
        return status or self._real.stat(follow_symlinks=follow_symlinks)


def _status_for_the_job(file: object, frame: FrameType | None) -> os.stat_result | None:
    """A placeholder has the size of the driver's file. It is no link, or `resolve` would follow it."""
    if not (path := _text(file)) or os.path.basename(path) not in _withheld or not is_placeholder(path):
        return None
    function = "stat"
    while frame is not None and (_is_lister(frame) or frame.f_globals.get("__name__") == "posixpath"):
        function, frame = frame.f_code.co_name, frame.f_back
    if frame is not None and str(frame.f_globals.get("__name__")).startswith("tenure."):
        return None
    fields, others = cast(Any, os.stat(PLACEHOLDER).__reduce__()[1])
    if (
        function in ("getsize", "lstat", "stat")
        and (size := _drivers_size(os.path.abspath(path))) is not None
    ):
        fields = (*fields[: stat.ST_SIZE], size, *fields[stat.ST_SIZE + 1 :])
    return cast(os.stat_result, cast(Any, os.stat_result)(fields, others))


@functools.cache
def _drivers_size(path: str) -> Any:
    for copy, location in _modules.items():
        if _client is not None and _is_within(path, copy):
            return questions.ask(_client, "size", _moved(path, copy, os.path.dirname(location)))
    return None


def _on_audit_event(event: str, args: tuple[Any, ...]) -> None:
    if _left_behind and event in _USES_OF_A_PATH and _is_relative(event, args):
        _refuse_if_left_behind(f"uses the relative path {_text(args[0]) or '.'}")
    if event == "open":
        if _modules and args[1] is not None and (path := _text(args[0])):
            _check_version(path, args[2], sys._getframe())
        if _opens is not None and (path := _text(args[0])):
            _opened_by_python.add(os.path.basename(path))
        if _withheld and (path := _text(args[0])) and os.path.basename(path) in _withheld:
            _check_opening(path, args[2])
        elif _withheld and path and path.endswith("/clear_refs") and args[2] & os.O_ACCMODE == os.O_RDONLY:
            raise OSError(errno.ENXIO, "A file that was not sent links here", path)  # As after `resolve()`.
        if args[2] & os.O_ACCMODE != os.O_WRONLY and not args[2] & (os.O_TRUNC | os.O_DIRECTORY):
            if _checkouts and not args[2] & os.O_APPEND:  # A log is each machine's own.
                _check_reading(args[0])
            if args[1] is not None:  # That of `os.open` may be relative to a descriptor.
                _note_if_missed(args[0], _past_wrappers(sys._getframe().f_back))
    elif event == "sqlite3.connect" and (path := _text(args[0])):
        _check_version(path, os.O_RDWR, sys._getframe())
        _check_reading(path)
    elif event in commands.EVENTS and _checkouts:
        paths = (it for it in commands.words_of(event, args) if it.startswith(tuple(_checkouts)))
        _named_in_commands.update((it, outputs.stamp_of(it)) for it in paths)
    elif event in _LISTINGS and _is_called_by_the_job(_past_wrappers(sys._getframe().f_back)):
        _check_listing(*_pattern_of(event, args))
    elif missed and event in _REMOVALS and (path := _text(args[0])):
        with contextlib.suppress(OSError):
            missed.pop(os.path.abspath(path), None)  # It was a scratch file.


def _is_relative(event: str, args: tuple[Any, ...]) -> bool:
    """That of `os.open`, or of a call with a `dir_fd`, may be relative to a descriptor."""
    has_descriptor = args[1] is None if event == "open" else event == "os.mkdir" and args[2] != -1
    path = "." if args[0] is None else _text(args[0])
    return not has_descriptor and path not in (None, "", ":memory:") and not os.path.isabs(str(path))


def _refuse_if_left_behind(what: str) -> None:
    if _current is not None and posix.getcwd() == _left_behind:
        raise UnsentDataError(f"This task {what}, but its caller has moved to {_current[1]}. {_not_sent()}")


def _check_version(path: str, flags: int, frame: FrameType) -> None:
    if not (path := os.path.abspath(path)).startswith(tuple(_modules)) or path.endswith((".py", ".pyc")):
        return
    if flags & os.O_TRUNC:
        _rewritten.add(path)
    if flags & os.O_ACCMODE == os.O_WRONLY or path in _rewritten or not (changed := pins.now().changed_data):
        return
    drivers = _in_the_drivers_package(path)
    if any(_is_within(drivers, it) for it in changed if it[-1] != "/") and _is_for_a_task(frame):
        raise UnsentDataError(f"This task reads {path}, but {_has_changed(drivers)}")


def _is_for_a_task(frame: FrameType) -> bool:
    """The comparison of modules judges what a repeated import has read."""
    caller = frame.f_back.f_globals.get("__name__") if frame.f_back else None
    return _importing_module(frame) not in repeated and not str(caller).startswith("tenure._code.")


def _in_the_drivers_package(path: str) -> str:
    copy = next((it for it in _modules if _is_within(path, it)), None)
    return path if copy is None else _moved(path, copy, os.path.dirname(_modules[copy]))


def _has_changed(drivers: str) -> str:
    return (
        f"the driver has changed {drivers} since its package was sent to {os.uname().nodename}. Give the "
        "data to the task as an argument, or call tenure.shutdown() and tenure.init() to send it again."
    )


def _past_wrappers(frame: FrameType | None) -> FrameType | None:
    """`os.scandir` may be wrapped."""
    while frame is not None and frame.f_code is _Scan.__call__.__code__:
        frame = frame.f_back
    return frame


def _text(path: object) -> str | None:
    return os.fsdecode(path) if isinstance(path, str | bytes | os.PathLike) else None


def _located(path: str) -> str:
    """`realpath` would follow a placeholder, and raise if another thread replaced that meanwhile."""
    folder, name = os.path.split(path)
    return os.path.join(os.path.realpath(folder), name)


def _check_opening(path: str, flags: int) -> None:
    """A task may write such a file anew, or add to it, as with a log. That needs none of the driver's."""
    if not is_placeholder(path) and not (_replaced and _located(path) in _replaced):
        return
    if flags & os.O_TRUNC or (flags & os.O_APPEND and flags & os.O_ACCMODE == os.O_WRONLY):
        _replaced.discard(_located(path))
        return _replace_with_empty_file(path)
    raise OSError(errno.ENXIO, "The file was not sent", os.path.abspath(path))


def _replace_with_empty_file(path: str) -> None:
    """Under a lock, or a second writer would replace what the first has written."""
    folder = os.open(os.path.dirname(path) or ".", os.O_DIRECTORY)
    try:
        with contextlib.suppress(OSError):  # Some network file systems cannot lock a folder.
            _lock(folder)
        if is_placeholder(path):
            os.close(os.open(empty := f"{path}.{os.urandom(8).hex()}", os.O_CREAT | os.O_WRONLY, 0o644))
            os.replace(empty, path)
    finally:
        with contextlib.suppress(OSError):  # A child that was forked meanwhile would keep the lock.
            fcntl.flock(folder, fcntl.LOCK_UN)
        os.close(folder)


def _lock(folder: int) -> None:
    """It gives up, since the task's own code may hold that lock."""
    deadline = time.monotonic() + _LOCK_WAIT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(0.001)


def _is_called_by_the_job(frame: FrameType | None) -> bool:
    """Libraries look through `sys.path`, and a pattern's search lists more than what matches it."""
    if frame is not None and _is_lister(frame) and frame.f_code.co_name == "_scandir":
        frame = frame.f_back  # Python 3.12's `Path.walk` lists through this.
    if frame is not None and _is_lister(frame):
        if frame.f_code.co_name not in ("glob", "iglob", "iterdir", "rglob", "walk"):
            return False
        while frame is not None and _is_lister(frame):
            frame = frame.f_back
    return frame is not None and _is_of_the_job(frame)


def _is_of_the_job(frame: FrameType) -> bool:
    name, file = str(frame.f_globals.get("__name__")), frame.f_code.co_filename
    return name == "__main__" or (not name.startswith("tenure") and file[:1] != "<" and local.is_local(file))


def _is_lister(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).partition(".")[0] in _LISTERS


def _pattern_of(event: str, args: tuple[Any, ...]) -> tuple[str | None, str]:
    """A folder, and a pattern within it."""
    if event == "glob.glob/2":
        pattern = os.fsdecode(args[0]) if args[1] else os.fsdecode(args[0]).replace("**", "*")
        parts = pattern.split("/")
        first = next((index for index, it in enumerate(parts) if set(it) & set("*?[")), len(parts) - 1)
        folder = os.path.join(_text(args[2]) or ".", "".join(f"{it}/" for it in parts[:first]))
        return None if args[3] is not None else folder, "/".join(parts[first:])
    if event.startswith("pathlib"):
        return _text(args[0]), f"**/{args[1]}" if event.endswith("rglob") else str(args[1])
    return "." if args[0] is None else _text(args[0]), "*"


def _check_listing(folder: str | None, pattern: str) -> None:
    if folder is None or _client is None:
        return
    if (drivers := _drivers_folder(folder, pattern)) is None:
        return
    is_in_a_package = any(_is_within(os.path.abspath(folder), it) for it in _modules)
    changed = [it for it in _changes_around(drivers) if it[-1] != "/"] if is_in_a_package else []
    if is_in_a_package and _changes_around(drivers) and _importing_module(sys._getframe()) in repeated:
        return  # The driver's import may have come before the change.
    kept = changed and questions.ask(_client, "files", changed)
    for path in (it for it in changed if it not in (kept or ())):
        raise UnsentDataError(f"This task lists {folder}, but {_has_changed(path)}")
    for name in questions.ask(_client, "listing", drivers, pattern) or ():
        if not os.path.lexists(os.path.join(folder, name)):
            if os.path.abspath(folder) == drivers and _is_output_folder(drivers):
                return
            raise UnsentDataError(
                f"This task lists {os.path.join(folder, pattern)}, where the driver would find "
                f"{os.path.join(drivers, name)}. {_not_sent()}"
            )


def _is_output_folder(path: str) -> bool:
    """One within a checkout in which the job's tasks have written."""
    assert _client is not None
    if path in _checkouts or not any(_is_within(path, it) for it in _checkouts) or not os.path.isdir(path):
        return False
    _take_native_events()
    return outputs.has_any_in(_client, path)


def _not_sent() -> str:
    return (
        f"That was not sent to {os.uname().nodename}, since only files inside a package travel with it. "
        "Send it with runtime_env['working_dir'] and use a relative path, keep it on a shared file system, "
        "or give its content to the task."
    )


def _is_data(path: str, folder: str) -> bool:
    """Hidden files are taken to be those of tools, or each machine's own."""
    is_code = path.endswith((*local.CODE_SUFFIXES, ".pyc"))
    is_of_a_tool = any(it in f"{path.removeprefix(folder)}/" for it in _OF_TOOLS)
    return not is_code and not is_of_a_tool and local.is_local(os.path.dirname(path))


def _check_reading(file: object) -> None:
    """A path of the driver's may be anywhere in what it sends, so not all lead to the worker's copy."""
    if _client is None or not (path := _text(file)) or not os.path.isabs(path):
        return
    path = os.path.normpath(path)
    if path in _compared or not any(_is_within(path, it) and _is_data(path, it) for it in _checkouts):
        return
    if any(_is_within(path, it) for it in cache.roots()) or not os.path.isfile(path):
        return
    if _differs(_client, path, path):
        raise UnsentDataError(
            f"This task reads {path}, but {os.uname().nodename} has another checkout there, whose file "
            "differs from the driver's. Make the path in the task, from the __file__ of a package that has "
            "the file. Or send it with runtime_env['working_dir'] and use a relative path, or give its "
            "content to the task. If each machine has its own, keep it in a hidden folder such as .cache."
        )
    _compared[path] = outputs.stamp_of(path)


def check_code(path: str) -> None:
    """For a module in a folder that a task has put on `sys.path`."""
    path = os.path.normpath(path)
    is_in_a_checkout = any(_is_within(path, it) and _is_data(os.path.dirname(path), it) for it in _checkouts)
    is_sent = is_in_a_checkout and any(_is_within(path, it) for it in cache.roots())
    if _client is not None and is_in_a_checkout and not is_sent and _differs(_client, path, path):
        raise UnsentDataError(
            f"This task imports {path}, but {os.uname().nodename} has another checkout there, whose file "
            "differs from the driver's. Put that folder on sys.path in the driver."
        )


def _differs(client: Client, path: str, drivers_path: str) -> bool:
    """Whether the driver has a file with other content, and this one is no output of the job's."""
    _take_native_events()
    if (drivers := questions.ask(client, "content", drivers_path)) is None or outputs.has(client, path):
        return False
    return questions.content_of(path) not in (drivers, None)


def with_paths_checked(function: Callable[..., object]) -> Callable[..., object]:
    """Native code raises no audit event. So a task's argument counts as read, unless it was written.

    So does a path in one of its commands, and any file that the kernel says it has opened.
    """

    if not _checkouts:
        return function

    def call(*args: object, **kwargs: object) -> object:
        given = [
            it for it in (*args, *kwargs.values()) if type(it) is str or type(it).__name__ == "PosixPath"
        ]
        paths = [os.path.normpath(it) for it in map(str, given) if it.startswith("/")]
        stamps = {it: outputs.stamp_of(it) for it in paths if it.startswith(tuple(_checkouts))}
        try:
            result = function(*args, **kwargs)
        finally:
            for path, stamp in (_compared | _named_in_commands | stamps).items():
                if _client is not None and outputs.stamp_of(path) != stamp and os.path.isfile(path):
                    outputs.report(_client, path)
        for path in (*paths, *_named_in_commands):
            _check_reading(path)
        _check_native_reads(function)
        return result

    return call


def _check_native_reads(function: object) -> None:
    _take_native_events()
    paths = [it for it in _opened_natively if os.path.basename(it) not in _opened_by_python]
    for path in (*_read_natively.get(id(function), ())[1:], *sorted(paths)):
        try:
            _check_reading(path)
        except UnsentDataError:
            _read_natively[id(function)] = function, str(path)
            raise


def _note_if_missed(file: object, frame: FrameType | None) -> None:
    """It does not raise, since a task also looks for an output or a cache that it is about to make."""
    if (frame := _asking_frame(frame)) is None or not (path := _text(file)) or os.path.exists(path):
        return
    if (drivers := _drivers_file(path)) is None:
        return
    # What the lack of a file does to a repeated import shows when its module is compared with the caller's.
    if (module := _importing_module(frame)) is None or (module not in repeated and _is_of_the_job(frame)):
        missed[os.path.abspath(path)] = drivers


def _asking_frame(frame: FrameType | None) -> FrameType | None:
    """That of the job's code or of a library, unless it only asks in passing, as by `resolve`."""
    function = "stat"
    while frame is not None and (_is_lister(frame) or frame.f_globals.get("__name__") == "posixpath"):
        function, frame = frame.f_code.co_name, frame.f_back
    is_the_runtimes = frame is None or str(frame.f_globals.get("__name__")).startswith(_LOOK_FOR_CODE)
    return None if is_the_runtimes or function not in _LOOKUPS | _READS else frame


def _importing_module(asking: FrameType) -> str | None:
    frame: FrameType | None = asking
    while frame is not None and not frame.f_code.co_filename.startswith("<frozen importlib."):
        is_imported = frame.f_back and frame.f_back.f_code.co_filename.startswith("<frozen importlib.")
        if frame.f_code.co_name == "<module>" and (is_imported or frame is asking):
            return str(frame.f_globals.get("__name__"))
        frame = frame.f_back
    return None if frame is None else ""


def _drivers_file(path: str) -> str | None:
    if (drivers := _drivers_folder(path, "")) is None:
        return None
    if os.path.isabs(path):  # That it is within the root says nothing: it may well mean this machine's file.
        heres = (*_others, *_named, *map(os.path.dirname, _modules), *(_current or ()))
        if not any(_is_within(os.path.normpath(path), it) for it in heres if it != "/"):
            return None
    theres = (*_others, *_named, *_named, *map(os.path.dirname, _modules.values()))
    common = max((os.path.commonpath([drivers, it]) for it in theres), key=len, default="")
    folder, name = os.path.split(drivers)  # A hidden file counts, but nothing inside a hidden folder does.
    return drivers if _is_data(os.path.join(folder, name.lstrip(".")), common) else None


def begin_task() -> None:
    missed.clear()
    _compared.clear()
    _named_in_commands.clear()
    _opened_by_python.clear()
    _take_native_events()
    _opened_natively.clear()


def _keep_only_the_drivers(files: dict[str, str]) -> None:
    """Those that the driver has, unless the task has since made the same here."""
    assert _client is not None
    paths = [drivers for path, drivers in files.items() if not os.path.isdir(path)]
    batches = (paths[at : at + _PATHS_PER_QUESTION] for at in range(0, len(paths), _PATHS_PER_QUESTION))
    existing = {path for batch in batches for path in questions.ask(_client, "existing", batch) or ()}
    for path, drivers in list(files.items()):
        own = questions.content_of(path) if drivers in existing else None
        if drivers not in existing or (own is not None and own == questions.ask(_client, "content", drivers)):
            del files[path]


def check_missed(files: dict[str, str]) -> None:
    """Raises if the driver has any of these, and this node has not. Removes the others."""
    _keep_only_the_drivers(files)
    for path, drivers in files.items():
        raise UnsentDataError(
            f"This task, or an earlier call of its function in this worker, went on without {path}, where "
            f"the driver would find {drivers}. {_not_sent()} If tasks can do without it, as with a saved "
            "result, look for it in the driver, or keep it in a hidden folder such as .cache."
        )


def drivers_folder_for(entry: str) -> str | None:
    """What an entry of `sys.path` stands for on the driver's machine, unless it means this one's."""
    return _drivers_folder(entry, "")


def _drivers_folder(folder: str, pattern: str) -> str | None:
    try:
        path, current = os.path.abspath(folder), os.getcwd()
    except OSError:
        return None
    for copy, location in _modules.items():
        if _is_within(path, os.path.dirname(copy)):
            inside = os.path.join(copy, os.path.basename(location))
            drivers = _moved(path, copy, os.path.dirname(location))
            is_sent = _is_within(os.path.join(path, pattern), inside) and not _changes_around(drivers)
            return None if is_sent else drivers
    if _current is not None and not os.path.isabs(folder) and current == _current[0]:
        return os.path.normpath(os.path.join(_current[1], folder))
    if _current is not None and path == _current[0]:
        return _current[1]
    if any(_is_within(path, each) and _is_data(path, each) for each in _checkouts):
        return path
    if os.path.exists(path):  # Any other absolute path means this machine's folder, if it has one.
        return None
    if any(_is_within(path, each) for each in (*_others, *_named)):
        return path
    return _moved(path, *_current) if _current is not None and _is_within(path, _current[0]) else None


def _changes_around(drivers: str) -> list[str]:
    """What the driver has changed in a package, at this path, above it or below it."""
    return [it for it in pins.now().changed_data if _is_within(drivers, it) or _is_within(it, drivers)]


def _is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(os.path.join(folder, ""))


def _moved(path: str, old: str, new: str) -> str:
    return os.path.normpath(os.path.join(new, os.path.relpath(path, old)))
