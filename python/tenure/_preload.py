"""`tenure node --preload`: modules that the fork server imports once, for all its workers.

**A task gets a preloaded module only if importing it afresh would load the same code.** Otherwise its worker
restarts in a new interpreter. A module is not preloaded at all if its import leaves something behind that
forked processes cannot share.

Run as a program, this checks that the modules exist, so that a node with a misspelt one does not start.
"""

import contextlib
import gc
import importlib
import importlib.util
import json
import os
import random
import sys
import traceback
import warnings
from collections.abc import Callable, Iterator
from importlib.machinery import PathFinder
from typing import Any, NamedTuple, NoReturn

from tenure._code import cache, folders, local, packages
from tenure._code.parcels import Archive
from tenure._code.sources import Source
from tenure._native import add_audit_hook, die_with_node, make_private_folder
from tenure._setup import Setup

VARIABLE = "TENURE_PRELOAD"
"""The node names the modules to its fork server in this, with commas between."""

# PyArrow starts one as it is imported. It only returns free memory to the system, and jemalloc handles forks.
_HARMLESS_THREADS = {"jemalloc_bg_thd"}
# A worker keeps the runtime of its node, and the interpreter's own library.
_NEVER_RELOADED = sys.stdlib_module_names | {"__main__", "tenure"}
_STATELESS_FILES = {"/dev/null", "/dev/random", "/dev/urandom"}
_KERNELS_FILES = ("/proc/", "/sys/", *_STATELESS_FILES)


class _LocalModule(NamedTuple):
    """One that is not installed, and so may be the very module that a driver sends."""

    digest: str
    stamps: dict[str, tuple[int, int] | None]
    locations: list[str]
    has_data: bool
    """Whether it has any file but Python source, sent or not, or may look for one near its `__file__`."""

    @classmethod
    def read(cls, name: str, locations: list[str]) -> "_LocalModule":
        files = local.files_of(name, locations)
        archive = Archive.of_files(files, withheld := local.withheld_from(name, locations))
        has_data = bool(withheld) or any(
            not member.endswith((".py", "/")) or "__file__" in _read(path) for member, path in files.items()
        )
        return cls(archive.parcel.manifest_checksum, _stamps(files), locations, has_data)

    def can_stand_in_for(self, source: Source) -> bool:
        """The paths that it has made from `__file__` lead to the node's checkout, whose data may differ."""
        is_same_code = source.parcel is not None and source.parcel.manifest_checksum == self.digest
        return is_same_code and (not self.has_data or self.locations == [source.shared_location()])


class Preloaded:
    def __init__(self, modules: list[str]) -> None:
        """Imports them. If one cannot be preloaded, the fork server starts again without it."""
        die_with_node()
        self._environment = dict(os.environ)
        self._packages = _installed()
        before = _top_level_modules()
        self._inputs = _Inputs()
        with _noting_unseeded_generators() as self._unseeded:
            for name in modules:
                if (problem := _import_for_forking(name, self._inputs)) is not None:
                    print(f"tenure: warning: {name} is not preloaded, because {problem}", file=sys.stderr)
                    self._start_again([other for other in modules if other != name])
        _flush()
        loaded = {name: local.spec_of(name) for name in _top_level_modules() - before}
        specs = {name: spec for name, spec in loaded.items() if spec is not None and spec.name == name}
        found = {name: local.locations(spec) for name, spec in specs.items()}
        self._local = {name: _LocalModule.read(name, paths) for name, paths in found.items() if paths}
        self._files = LoadedFiles()
        self._origins = {name: spec and spec.origin for name, spec in loaded.items()}

    def match(self, setup: Setup, want: Callable[[str], bytes]) -> list[str] | None:
        """`None` if the job's worker must restart. Otherwise, the modules that its driver sends unchanged.

        `want` asks the driver, with the keys of `_code.sender`.
        """
        if setup.replaced_modules or not self._is_current():
            return None
        if not self._origins.keys().isdisjoint(json.loads(want("runtime_env_names"))):
            return None
        candidates = sorted(self._origins.keys() & json.loads(want("names")))
        sources = {name: Source.decode(want(f"module/{name}")) for name in candidates}
        sent = {name: it for name, it in sources.items() if it is not None}
        is_same = all(name in self._local and self._local[name].can_stand_in_for(sent[name]) for name in sent)
        return list(sent) if is_same and self._hidden_by_shared_folders(setup) <= sent.keys() else None

    def reseed(self) -> None:
        """Otherwise every worker would draw the same numbers from a generator that a module made."""
        for generator in self._unseeded:
            # Unlike a new state, initialising one of NumPy's also renews what `spawn` derives from.
            (generator.seed if isinstance(generator, random.Random) else generator.__init__)()

    def restore_environment(self) -> None:
        """A module may have set variables as it was imported."""
        os.environ.clear()
        os.environ.update(self._environment)

    def _is_current(self) -> bool:
        if self._files.have_changed() or self._inputs.have_changed():
            return False
        return self._packages == _installed() and all(
            module.stamps == _stamps(local.files_of(name, module.locations))
            for name, module in self._local.items()
        )

    def _hidden_by_shared_folders(self, setup: Setup) -> set[str]:
        """A worker imports from a folder of the driver's that it can see, even what is never sent."""
        shared = [path for path, identity in setup.import_paths if folders.is_same(path, identity)]
        specs = (PathFinder.find_spec(name, shared) for name in self._origins)
        return {
            spec.name for spec in specs if spec and spec.loader and spec.origin != self._origins[spec.name]
        }

    def _start_again(self, modules: list[str]) -> NoReturn:
        _flush()
        os.execve(sys.executable, sys.orig_argv, self._environment | {VARIABLE: ",".join(modules)})


class LoadedFiles:
    """The files of the modules that this process has imported. An installer may replace them at any time."""

    def __init__(self) -> None:
        names = [name for name in list(sys.modules) if name.partition(".")[0] not in _NEVER_RELOADED]
        specs = filter(None, map(local.spec_of, names))
        self._files = {spec.name: spec.origin for spec in specs if spec.has_location and spec.origin}
        self._stamps = _stamps(self._files)

    def have_changed(self) -> bool:
        return _stamps(self._files) != self._stamps


class _Inputs:
    """The files that imports have read or tried to read, and the folders that they have listed."""

    def __init__(self) -> None:
        self._stamps: dict[str, tuple[int, int] | None] = {}
        self._is_importing = False
        add_audit_hook(["open", "os.listdir", "os.scandir"], self._note)

    def import_module(self, name: str) -> None:
        self._is_importing = True
        try:
            importlib.import_module(name)
        finally:
            self._is_importing = False

    def have_changed(self) -> bool:
        return _stamps({path: path for path in self._stamps}) != self._stamps

    def _note(self, event: str, args: tuple[Any, ...]) -> None:
        if not self._is_importing or isinstance(args[0], int):
            return
        path = os.fsdecode(args[0] or ".")
        if event == "open" and args[2] & os.O_ACCMODE != os.O_RDONLY:
            return
        # `LoadedFiles` has what Python reads to find and load modules.
        is_pythons = sys._getframe(1).f_code.co_filename.startswith("<frozen importlib.")
        if is_pythons and (event != "open" or path.endswith((".py", ".pyc"))):
            return
        with contextlib.suppress(OSError, ValueError):  # The call itself is about to fail.
            if not (path := os.path.abspath(path)).startswith(_KERNELS_FILES):
                self._stamps.setdefault(path, _stamps({path: path})[path])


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
    before = _shared_state()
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


@contextlib.contextmanager
def _noting_unseeded_generators() -> Iterator[list[Any]]:
    """Fills a list with the random generators that get no seed, and so would differ in each import."""
    unseeded: list[Any] = []
    seeded_last_by_system: dict[int, random.Random | None] = {}
    entropies: set[int] = set()
    numpy: Any = None
    with contextlib.suppress(Exception):  # If it is broken, the module that imports it will say so.
        numpy = importlib.import_module("numpy.random.bit_generator")
    seed = random.Random.seed
    randbits: Any = getattr(numpy, "randbits", None)

    def note_seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        seed(self, a, version)
        seeded_last_by_system[id(self)] = self if a is None else None

    def note_entropy(bits: int) -> int:
        entropy: int = randbits(bits)
        entropies.add(entropy)
        return entropy

    with _replacing(random.Random, "seed", note_seed), _replacing(numpy, "randbits", note_entropy):
        yield unseeded
    unseeded += filter(None, seeded_last_by_system.values())
    for each in gc.get_objects() if entropies else ():
        sequence = each._seed_seq if issubclass(type(each), numpy.BitGenerator) else each
        entropy = sequence.entropy if type(sequence) is numpy.SeedSequence else None
        if isinstance(entropy, int) and entropy in entropies:
            unseeded.append(each)


@contextlib.contextmanager
def _replacing(owner: object, name: str, replacement: object) -> Iterator[None]:
    if (original := getattr(owner, name, None)) is not None:
        setattr(owner, name, replacement)
    yield
    if original is not None:
        setattr(owner, name, original)


def _top_level_modules() -> set[str]:
    return {name.partition(".")[0] for name in sys.modules}


def _stamps(files: dict[str, str]) -> dict[str, tuple[int, int] | None]:
    stamps: dict[str, tuple[int, int] | None] = dict.fromkeys(files)
    for name, path in files.items():
        with contextlib.suppress(OSError):
            status = os.stat(path)
            stamps[name] = status.st_size, status.st_ctime_ns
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
