"""`tenure node --preload`: modules that the fork server imports once, for all its workers.

**A job gets the preloaded modules only if its driver has imported them all, under the node's conditions.**
Otherwise its worker restarts in a new interpreter. A module is not preloaded at all if its import depends on
the process that makes it, changes that process's settings, or leaves what forked processes cannot share.

Run as a program, this checks that the modules exist, so that a node with a misspelt one does not start.
"""

import contextlib
import functools
import importlib
import importlib.util
import json
import os
import posix
import random
import stat
import sys
import traceback
import warnings
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import PathFinder
from types import ModuleType
from typing import Any, NoReturn

from tenure._code import cache, folders, local, packages, questions
from tenure._code.job_setup import Setup
from tenure._code.sources import Source
from tenure._native import NativeFiles, add_audit_hook, checksum, die_with_node, make_private_folder
from tenure._state.surroundings import preloading
from tenure._state.surroundings.preloading import settings_of_each_job

VARIABLE = "TENURE_PRELOAD"
"""The node names the modules to its fork server in this, with commas between."""

# PyArrow starts one as it is imported. It only returns free memory to the system, and jemalloc handles forks.
_HARMLESS_THREADS = {"jemalloc_bg_thd"}
# A worker keeps the runtime of its node, and the interpreter's own library.
_NEVER_RELOADED = sys.stdlib_module_names | {"__main__", "tenure"}
_STATELESS_FILES = {"/dev/null", "/dev/random", "/dev/urandom"}
_KERNELS_FILES = ("/proc/", "/sys/", *_STATELESS_FILES)
# SciPy draws the examples in its docstrings. The others are renewed in a forked process, or meant for it.
_HARMLESS_CALLERS = {"multiprocessing.process", "scipy.stats._distribution_infrastructure", "tempfile"}
_PASS_CALLS_ON = {__name__, "posixpath", "random", "secrets", "tenure._values.streams", "uuid"}
_PASS_CALLS_ON |= {"genericpath", "pathlib", "pathlib._abc", "pathlib._local"}
_UNREPEATABLE_EVENTS = {
    "os.system": "runs a program",
    "socket.connect": "connects to a server",
    "sqlite3.connect": "opens a database",
    "subprocess.Popen": "runs a program",
    "tempfile.mkdtemp": "makes a temporary folder",
    "tempfile.mkstemp": "makes a temporary file",
}


class Preloaded:
    def __init__(self, modules: list[str]) -> None:
        """Imports them. If one cannot be preloaded, the fork server starts again without it."""
        die_with_node()
        self._modules, self._environment = modules, dict(os.environ)
        self._folder, self._umask = folders.current(), os.umask(0)
        os.umask(self._umask)
        self._packages = _installed()
        with contextlib.suppress(Exception):  # If it is broken, the module that imports it will say so.
            importlib.import_module("numpy.random")  # So that a change of its settings shows.
        before, self._inputs = set(sys.modules), _Inputs()
        for name in modules:
            if (problem := _import_for_forking(name, self._inputs)) is not None:
                print(f"tenure: warning: {name} is not preloaded, because {problem}", file=sys.stderr)
                self._start_again([other for other in modules if other != name])
        _flush()
        self._loaded = {name: preloading.constants_of(name) for name in sys.modules.keys() - before}
        self._files = LoadedFiles()
        specs = {name: local.spec_of(name) for name in _top_level(sys.modules) - _top_level(before)}
        self._origins = {name: spec and spec.origin for name, spec in specs.items()}
        self._nodes_log = os.dup(2)  # A worker's own standard error goes to its driver.

    def suits(self, setup: Setup, want: Callable[[str], bytes]) -> bool:
        """If not, the job's worker must restart. `want` asks the driver, with `_code.sender`'s keys."""
        with open(self._nodes_log, "w", errors="backslashreplace") as log:
            if (reason := self._why_unsuitable(setup, want)) is not None:
                print(f"tenure: a worker does not use the preloaded modules, because {reason}.", file=log)
        return reason is None

    def _why_unsuitable(self, setup: Setup, want: Callable[[str], bytes]) -> str | None:
        if setup.replaced_modules:
            return f"its job has its own {', '.join(sorted(setup.replaced_modules))}"
        if changed := self._files.changed() + self._inputs.changed():
            return f"{changed[0]} has changed since they were imported"
        if self._packages != _installed():
            return "the node's packages have changed since they were imported"
        if self._is_hidden_by_shared_folders(setup):
            return "a folder on its driver's path has a module with the name of one of them"
        if hidden := sorted(self._origins.keys() & json.loads(want("runtime_env_names"))):
            return f"its job's runtime_env has a module {hidden[0]}"
        for name in sorted(self._origins.keys() & json.loads(want("names"))):
            if Source.decode(want(f"module/{name}")) is not None:
                return f"its driver sends {name}"
        variables = json.loads(want(questions.key_of("import_variables", self._modules, self._loaded)))
        if variables is None:
            return "its driver has not imported them all under the node's conditions"
        if differing := [name for name, it in variables if it not in self._checksums_of(name)]:
            return f"its driver imported them with another value of ${differing[0]}"
        return None

    def restore_environment(self) -> None:
        """A module may have set variables as it was imported."""
        os.environ.clear()
        os.environ.update(self._environment)

    def _checksums_of(self, variable: str) -> list[str | None]:
        """Before the imports and after them. The driver's own imports have made the same changes."""
        values = self._environment.get(variable), os.environ.get(variable)
        return [None if it is None else checksum(os.fsencode(it)) for it in values]

    def _is_hidden_by_shared_folders(self, setup: Setup) -> bool:
        """A worker imports from a folder of the driver's that it can see, even what is never sent."""
        shared = [path for path, identity in setup.import_paths if folders.is_same(path, identity)]
        specs = (PathFinder.find_spec(name, shared) for name in self._origins)
        return any(spec and spec.loader and spec.origin != self._origins[spec.name] for spec in specs)

    def _start_again(self, modules: list[str]) -> NoReturn:
        _flush()
        os.umask(self._umask)
        if self._folder is not None:
            folders.return_to(self._folder)
        os.execve(sys.executable, sys.orig_argv, self._environment | {VARIABLE: ",".join(modules)})


class LoadedFiles:
    """The files of the modules that this process has imported. An installer may replace them at any time."""

    def __init__(self) -> None:
        names = [name for name in list(sys.modules) if name.partition(".")[0] not in _NEVER_RELOADED]
        specs = filter(None, map(local.spec_of, names))
        self._files = {spec.name: spec.origin for spec in specs if spec.has_location and spec.origin}
        self._stamps = _stamps(self._files)

    def changed(self) -> list[str]:
        return [self._files[name] for name, now in _stamps(self._files).items() if now != self._stamps[name]]


class _Inputs:
    """What imports take from outside: the files that they look at, and what differs for each process."""

    def __init__(self) -> None:
        self._stamps: dict[str, tuple[int, int] | None] = {}
        self._is_importing = False
        self.unrepeatable: set[str] = set()
        """Each completes the phrase "its import ..."."""
        add_audit_hook(["open", "os.listdir", "os.scandir", *_UNREPEATABLE_EVENTS], self._note_event)

    def import_module(self, name: str) -> None:
        def note_entropy(*_: object) -> None:
            self._note_unrepeatable("takes random numbers from the system")

        def note_seed(generator: object, a: object = None, *_: object) -> None:
            if a is None:
                note_entropy()

        def note_path(path: Any = None, *_: object) -> None:
            self._note_path(path)

        observers: list[tuple[object, str, Callable[..., None]]] = [
            (random.Random, "seed", note_seed),
            (random, "_urandom", note_entropy),  # NumPy's seeds come from this too.
            (os, "urandom", note_entropy),
            (os, "getcwd", lambda: self._note_unrepeatable("reads the current directory")),
            *((os, function, note_path) for function in ("access", "lstat", "readlink", "stat")),
        ]
        with contextlib.ExitStack() as stack:
            for owner, attribute, note in observers:
                stack.enter_context(_observing(owner, attribute, note))
            stack.enter_context(_observing_argv(lambda: self._note_unrepeatable("reads sys.argv")))
            self._is_importing = True
            NativeFiles.note_reads(True)
            try:
                importlib.import_module(name)
            finally:
                for path in NativeFiles.note_reads(False):
                    self._note_path(path)
                self._is_importing = False

    def changed(self) -> list[str]:
        now = _stamps({path: path for path in self._stamps})
        return [path for path, stamp in self._stamps.items() if now[path] != stamp]

    def _importing_caller(self) -> str | None:
        """The module that has made the observed call, if that call is part of an import.

        The runtime looks at files, the directory and the arguments around each import. Those are no inputs
        of the module, and some of them change at once, as its folder does when Python saves its bytecode.
        """
        if not self._is_importing:
            return None
        callers = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe()))
        caller = next(str(it) for it in callers if it not in _PASS_CALLS_ON)
        return None if caller.startswith("tenure.") else caller

    def _note_unrepeatable(self, what: str) -> None:
        if (caller := self._importing_caller()) is not None and caller not in _HARMLESS_CALLERS:
            self.unrepeatable.add(f"{what} (in {caller})")

    def _note_event(self, event: str, args: tuple[Any, ...]) -> None:
        if not self._is_importing:
            return
        if event in _UNREPEATABLE_EVENTS:
            self.unrepeatable.add(_UNREPEATABLE_EVENTS[event])
        elif event != "open" or args[2] & os.O_ACCMODE == os.O_RDONLY:
            # `LoadedFiles` has what Python reads to find and load modules.
            is_pythons = sys._getframe(1).f_code.co_filename.startswith("<frozen importlib.")
            if not is_pythons or (event == "open" and not str(args[0]).endswith((".py", ".pyc"))):
                self._note_path("." if args[0] is None else args[0], is_listed=event != "open")

    def _note_path(self, path: Any, is_listed: bool = False) -> None:
        if self._importing_caller() is None:
            return
        with contextlib.suppress(OSError, TypeError, ValueError):  # The call itself is about to fail.
            path = posix.readlink(f"/proc/self/fd/{path}") if isinstance(path, int) else os.fsdecode(path)
            if not os.path.isabs(path):
                self._note_unrepeatable(f"looks for {path!r} in the current directory")
            elif not path.startswith(_KERNELS_FILES):
                # A folder such as /tmp changes all the time, which matters only if it was listed.
                path = os.path.join(path, "") if is_listed else path.rstrip("/")
                self._stamps.setdefault(path, _stamps({path: path})[path])


@contextlib.contextmanager
def _observing(owner: object, name: str, observe: Callable[..., None]) -> Iterator[None]:
    function = getattr(owner, name)

    @functools.wraps(function)
    def observed(*args: Any, **options: Any) -> Any:
        observe(*args)
        return function(*args, **options)

    setattr(owner, name, observed)
    try:
        yield
    finally:
        if getattr(owner, name) is observed:
            setattr(owner, name, function)


@contextlib.contextmanager
def _observing_argv(observe: Callable[[], None]) -> Iterator[None]:
    class Observed(ModuleType):
        def __getattribute__(self, name: str) -> Any:
            if name == "argv":
                observe()
            return super().__getattribute__(name)

    kind, sys.__class__ = type(sys), Observed
    try:
        yield
    finally:
        sys.__class__ = kind


def _installed() -> dict[str, tuple[int, int] | None]:
    """Changes when a package is installed, also if its version stays the same."""
    found = packages.Inventory.of_this_process().distributions.values()
    return _stamps({each.metadata: os.path.join(each.metadata, "RECORD") for each in found})


def fork() -> int:
    """Python 3.12 warns of any other thread, but those that remain here are known to be harmless."""
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        return os.fork()


def _import_for_forking(name: str, inputs: _Inputs) -> str | None:
    """Returns what is wrong, if workers must not be forked from this process any longer."""
    before, settings = _shared_state(), settings_of_each_job()
    # If the import kills this process, the node starts another, which finds this file.
    marker = f"preloading.{name}"
    with contextlib.suppress(OSError), folders.held(make_private_folder(cache.on_disk())) as folder:
        if os.path.exists(os.path.join(folder, marker)):
            return "the process died while it was importing it."
        open(os.path.join(folder, marker), "w").close()
    try:
        inputs.import_module(name)
        # OpenBLAS ends its threads at a fork, and starts them again when it needs them.
        if (child := fork()) == 0:
            os._exit(0)
        if os.waitpid(child, 0)[1] != 0:
            return "a process that was forked after importing it died."
    except BaseException:
        return f"importing it failed:\n{traceback.format_exc()}"
    finally:
        with contextlib.suppress(OSError), folders.held(make_private_folder(cache.on_disk())) as folder:
            cache.remove(os.path.join(folder, marker))
    if left := sorted(_shared_state() - before):
        return f"forked workers could not share what importing it leaves: {', '.join(left)}."
    if inputs.unrepeatable:
        return f"its import {', and '.join(sorted(inputs.unrepeatable))}."
    if changed := sorted({name for name, _ in settings_of_each_job().items() ^ settings.items()}):
        return f"its import changes what belongs to each job: {', '.join(changed)}."
    return None


def _shared_state() -> set[str]:
    """What a fork would lose, or would share between processes that each expect their own."""
    found = set()
    for thread in os.listdir("/proc/self/task"):
        if (name := _read(f"/proc/self/task/{thread}/comm").strip()) and name not in _HARMLESS_THREADS:
            found.add(f"thread {thread} ({name})")
        found.update(f"process {child}" for child in _read(f"/proc/self/task/{thread}/children").split())
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):  # The listing's own descriptor is closed by now.
            if (path := os.readlink(f"/proc/self/fd/{descriptor}")) not in _STATELESS_FILES:
                found.add(f"open file {descriptor} ({path})")
    mappings = (line.split() for line in _read("/proc/self/maps").splitlines())
    return found | {f"shared memory at {span}" for span, access, *_ in mappings if access == "rw-s"}


def _top_level(modules: Iterable[str]) -> set[str]:
    return {name.partition(".")[0] for name in modules}


def _stamps(files: dict[str, str]) -> dict[str, tuple[int, int] | None]:
    """A folder's contents count only if its path ends with a slash."""
    stamps: dict[str, tuple[int, int] | None] = dict.fromkeys(files)
    for name, path in files.items():
        with contextlib.suppress(OSError):
            status = posix.stat(path)  # During an import, that of `os` is observed.
            is_bare_folder = stat.S_ISDIR(status.st_mode) and not path.endswith("/")
            stamps[name] = (status.st_mode, 0) if is_bare_folder else (status.st_size, status.st_ctime_ns)
    return stamps


def _read(path: str) -> str:
    with contextlib.suppress(OSError), open(path, errors="replace") as file:
        return file.read()
    return ""


def _flush() -> None:
    sys.stdout.flush()
    sys.stderr.flush()


if __name__ == "__main__":
    if missing := [name for name in sys.argv[1:] if not importlib.util.find_spec(name.partition(".")[0])]:
        sys.exit(f"{sys.executable} has no module named {', '.join(missing)}")
