"""Keeps a worker's unpacked parcels right for as long as it lives.

**A task starts with the files that the driver sent, and its outcome counts only if they stayed so**, apart
from those in the working directory that the job's own tasks have written (`writes`). The kernel says when to
look (`FolderWatch`). Source and bytecode are also verified each time that they are read, and
any other file once it has been read from the disk again.

The files are always in a real folder, on the node's disk or else in its memory. A worker that can have
neither gives up its task, whatever the task has made of the error.
"""

import contextlib
import errno
import functools
import importlib
import importlib.machinery as machinery
import importlib.util
import marshal
import os
import sys
from collections.abc import Callable
from types import CodeType, ModuleType
from typing import Any, NamedTuple, TypeVar

from tenure._code import cache, folders, parcels, unsent, writes
from tenure._code.parcels import Parcel
from tenure._code.unpacked import Unpacked, WorkingDir
from tenure._native import Client, FolderWatch, add_audit_hook, call_unconfined, checksum

T = TypeVar("T")
Copy = TypeVar("Copy", bound=Unpacked)

_RETRIES = 10
_DELETED = " (deleted)"
_ODD_PATH = "its path has one of `:*?[`, so give the node another --dir"
_STARTS_OF_PROGRAMS = ["os.exec", "os.posix_spawn", "os.system", "subprocess.Popen"]


class _Setback(NamedTuple):
    """Why a run does not count. These are the fields of the core's `FilesChanged`."""

    summary: bytes
    is_suspect: bool = False
    is_node_at_fault: bool = False


class Guard:
    def __init__(self, client: Client, job_key: str, pack_error: Callable[[OSError], bytes]) -> None:
        self._client, self._job_key, self._pack_error = client, job_key, pack_error
        self._copies: list[Unpacked] = []
        self._working_dir: str | None = None
        self._write_activity: object = None
        """As it was when the files were last found right."""
        self._failure: OSError | None = None
        """Why this worker cannot have its job's files."""
        self.watch = FolderWatch(self._on_change)
        sys.path_hooks.insert(0, self._finder_for)

    def add(self, parcel: Parcel) -> Unpacked:
        copy = self._unpack(Unpacked, parcel)
        withheld = [name for name, entry in copy.manifest.items() if entry[0] == parcels.WITHHELD]
        unsent.refuse_to_open(copy.folder, withheld)
        return copy

    def enter_working_dir(self, parcel: Parcel) -> str:
        copy = self._unpack(WorkingDir, parcel)
        self._working_dir = copy.folder
        writes.watch(copy.folder, copy.release)
        folders.enter_copy(self._working_dir)
        return self._working_dir

    def is_sent(self, path: str) -> bool:
        return self._copy_at(path) is not None

    def _copy_at(self, path: str) -> Unpacked | None:
        return next((copy for copy in self._copies if f"{path}/".startswith(f"{copy.folder}/")), None)

    def _unpack(self, kind: type[Copy], parcel: Parcel) -> Copy:
        name = f"{parcel.digest}_{kind.__name__}_{self._job_key}"

        def unpack(root: str) -> Copy:
            if not (cache.has_plain_path(root) or cache.is_best_for_execution(root)):
                raise OSError(errno.EINVAL, _ODD_PATH)
            return kind(parcel, self._client, cache.Slot(root, name, parcel.unpacked_bytes))

        errors: list[str] = []
        for root in cache.roots_for(name, parcel.unpacked_bytes):
            try:
                copy = _with_retries(functools.partial(unpack, root))
                _with_retries(functools.partial(self._watch, copy))
            except OSError as error:
                errors.append(f"{root}: {error.strerror or error}")
                continue
            if errors:
                print(f"tenure: the job's files are in {root}, and not in {errors[0]}", file=sys.stderr)
            if not self._copies:  # They look for modules there, by `PYTHONPATH`.
                add_audit_hook(_STARTS_OF_PROGRAMS, lambda event, args: self._keep_in_place(self._copies))
            if not cache.has_plain_path(root):
                self._refuse_patterns(root)
            if copy.unrunnable:
                self._give_up_on_execution(copy)
            self._copies.append(copy)
            self._write_activity = self._write_activity or writes.write_activity()
            return copy
        raise self._give_up(OSError("; ".join(errors)))

    def _give_up_on_execution(self, copy: Unpacked) -> None:
        """Most tasks never run these files. One that does might catch the error, and go on in another way."""
        paths = {os.path.realpath(os.path.join(copy.folder, name)) for name in copy.unrunnable}

        def check(event: str, args: tuple[Any, ...]) -> None:
            file = args[1] if event == "import" else args[0]
            if isinstance(file, str | bytes | os.PathLike) and os.path.realpath(os.fsdecode(file)) in paths:
                raise self._give_up(OSError(f"{copy.slot.root} is mounted with noexec"))

        add_audit_hook(["import", "ctypes.dlopen", *_STARTS_OF_PROGRAMS], check)

    def _refuse_patterns(self, root: str) -> None:
        """One that a task makes from `__file__` would take the folder's brackets for its own."""

        def check(event: str, args: tuple[Any, ...]) -> None:
            if any("[" in it and it in os.fsdecode(args[0]) for it in (root, os.path.realpath(root))):
                raise RuntimeError(f"A pattern cannot find the job's files in {root}: {_ODD_PATH}.")

        add_audit_hook(["glob.glob"], check)

    def _keep_in_place(self, copies: list[Unpacked]) -> None:
        """Comes before code is loaded by its path, which may be another user's if a cleaner has just been."""
        try:
            for copy in copies:
                if copy.slot.may_have_gone():
                    _with_retries(copy.slot.keep_in_place)
        except OSError as error:
            raise self._give_up(error) from None

    def _give_up(self, cause: OSError) -> OSError:
        self._failure = OSError(f"The node on {os.uname().nodename} cannot keep the job's files: {cause}")
        self.watch.check_always()
        return self._failure

    def _watch(self, copy: Unpacked) -> None:
        """Leaves the copy right and watched, with no changes on record."""
        copy.repair()
        copy.changed.clear()
        for folder in copy.folders:
            if os.path.isdir(path := os.path.join(copy.folder, folder)):  # A task may have removed it.
                self.watch.add(path)
        copy.repair()  # The kernel does not report what happened before the watch began.
        if copy.changed:  # A repair may have made new folders, which are not watched.
            raise OSError(f"Something keeps changing the files in {copy.folder}.")

    def _on_change(self, task_was_running: bool, has_changed: bool, opened: set[str]) -> _Setback | None:
        if self._failure is None:
            try:
                return self._check(task_was_running, has_changed, opened)
            except OSError as error:
                self._give_up(error)
        return _Setback(self._report(str(self._failure)), is_node_at_fault=True)

    def _report(self, text: str) -> bytes:
        """Prints what happened, and returns it as the summary of an exception."""
        print(f"tenure: {text}", file=sys.stderr)
        return self._pack_error(OSError(text))

    def _check(self, task_was_running: bool, has_changed: bool, opened: set[str]) -> _Setback | None:
        are_right = [it.is_unchanged(opened, self.watch.has_stayed_in_memory) for it in self._copies]
        if all(are_right) and not has_changed:
            return None
        is_suspect = writes.write_activity() != self._write_activity
        changed = self._repair()
        if changed and task_was_running:
            return _Setback(self._report(_describe_change(changed[0])), is_suspect)
        if changed and (stale := self._open_and_replaced().intersection(changed)):
            return _Setback(self._report(f"A worker ends, since it has a damaged copy of {min(stale)} open."))
        if changed:
            importlib.invalidate_caches()
            if self._working_dir is not None and not _has_cwd():
                folders.enter_copy(self._working_dir)
        self._write_activity = writes.write_activity()
        return None

    def _open_and_replaced(self) -> set[str]:
        """A repair makes a new file, so an earlier task's descriptor or mapping still reads the damage."""
        paths = [*_mapped_and_changed(range(*self.watch.own_addresses()))]
        for descriptor in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError):  # It has been closed.
                paths.append(os.readlink(f"/proc/self/fd/{descriptor}"))
        gone = [it.removesuffix(_DELETED) for it in paths if it.endswith(_DELETED)]
        return {os.path.relpath(it, os.path.realpath(copy.folder)) for it in gone for copy in self._copies}

    def _repair(self) -> list[str]:
        """Returns the files that have not been right all along."""
        changed: list[str] = []
        for copy in self._copies:
            _with_retries(copy.repair)
            if copy.changed:
                changed += copy.changed
                _with_retries(functools.partial(self._watch, copy))
        return sorted(changed)

    def _finder_for(self, path: str) -> machinery.FileFinder:
        """A hook for `sys.path_hooks`."""
        if (copy := self._copy_at(path)) is not None:
            self._keep_in_place([copy])  # The next hook would take another user's zip file.
        if copy is None or not os.path.isdir(path):
            raise ImportError(f"{path} is not a folder of a parcel")
        return _Finder(path, copy, lambda: self._keep_in_place([copy]))


def _mapped_and_changed(own_addresses: range) -> set[str]:
    """The replaced files that a task has mapped, unless the watch's own mapping shows that one is intact.

    So a cleaner that removes a loaded library does not end an actor.
    """
    mapped, intact = set(), set()
    with open("/proc/self/maps", errors="surrogateescape") as lines:
        for line in (it for it in lines.read().splitlines() if it.endswith(_DELETED)):
            start, path = int(line.partition("-")[0], 16), line.split(maxsplit=5)[5]
            if start not in own_addresses:
                mapped.add(path)
            elif _has_contents_of(path.removesuffix(_DELETED), start):
                intact.add(path)
    return mapped - intact


def _has_contents_of(path: str, address: int) -> bool:
    """Reading the address directly would crash the worker if the mapped file has been truncated."""
    with contextlib.suppress(OSError), open(path, "rb") as file, open("/proc/self/mem", "rb", 0) as memory:
        contents = file.read()
        return os.pread(memory.fileno(), len(contents), address) == contents
    return False


def _describe_change(name: str) -> str:
    return (
        f"The job's file {name} was changed or deleted on {os.uname().nodename} while this task ran, so the "
        "run does not count. The file has been restored. If tasks write to it, have them write elsewhere, or "
        "leave it out with .gitignore or runtime_env['excludes']. Native code or a subprocess may change a "
        "file in working_dir if the task first calls open(path, 'a').close()."
    )


def _with_retries(action: Callable[[], T]) -> T:
    """A cleaner may be at work during a repair. A disk that is full or closed will stay so."""
    for _ in range(_RETRIES):
        try:
            return call_unconfined(action)
        except OSError as error:
            if error.errno not in (None, errno.ENOENT, errno.EEXIST):
                raise
    return call_unconfined(action)


def _has_cwd() -> bool:
    with contextlib.suppress(FileNotFoundError):
        return bool(os.getcwd())
    return False


class _Finder(machinery.FileFinder):
    def __init__(self, path: str, copy: Unpacked, check_path: Callable[[], None]) -> None:
        source_loader: Any = lambda module, file: _VerifyingLoader(module, file, copy)  # noqa: E731
        super().__init__(
            path,
            (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
            (source_loader, machinery.SOURCE_SUFFIXES),
            (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
        )
        self._check_path = check_path

    def find_spec(self, fullname: str, target: ModuleType | None = None) -> machinery.ModuleSpec | None:
        if (spec := super().find_spec(fullname, target)) is not None:
            self._check_path()
        return spec


class _VerifyingLoader(machinery.SourceFileLoader):
    """Python's own bytecode files have no checksum, so this keeps its own, beside the parcel's files."""

    def __init__(self, module: str, file: str, copy: Unpacked) -> None:
        super().__init__(module, file)
        self._copy = copy

    def get_data(self, path: str) -> bytes:
        name = os.path.normpath(path).removeprefix(os.path.normpath(self._copy.folder) + "/")
        return self._copy.read(name) if name in self._copy.manifest else super().get_data(path)

    def get_code(self, fullname: str | None) -> CodeType:
        source = self.get_data(self.path)
        inputs = repr((importlib.util.MAGIC_NUMBER, sys.flags.optimize, self.path)).encode() + source
        key = checksum(inputs)
        stored = self._copy.slot.read(f"bytecode/{key}")
        expected, _, bytecode = stored.partition(b"\n")
        if expected == checksum(key.encode() + bytecode).encode():
            code: CodeType = marshal.loads(bytecode)
            return code
        code = self.source_to_code(source, self.path)
        bytecode = marshal.dumps(code)
        with contextlib.suppress(OSError):
            stored = checksum(key.encode() + bytecode).encode() + b"\n" + bytecode
            call_unconfined(lambda: self._copy.slot.write(f"bytecode/{key}", stored))
        return code
