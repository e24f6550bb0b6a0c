"""The code, the arguments and the packages of a run. A launch that has others is refused.

Each key is a kind, or a kind and a name, such as `module pricing`. A job learns of some only as it runs.
"""

import contextlib
import functools
import importlib.util
import json
import os
import sys
import threading
from collections.abc import Collection, Mapping
from zipimport import zipimporter

from tenure._code import local, packages, sender
from tenure._code.runtime_env import RuntimeEnv
from tenure._environments import lock
from tenure._interpreter.main_module import script_globals
from tenure._native import checksum, file_checksum
from tenure._resume import task_imports
from tenure._resume.digests import root_of, without_root
from tenure._resume.run import Run
from tenure.exceptions import ResumeError

_KNOWN_AT_THE_START = ("script", "arguments", "python", "working_dir", "py_modules", "env_vars")
"""The kinds in which a name that is new or gone is a difference too."""
_WITH_VERSIONS = ("python", "package", "worker_package")


@functools.cache
def packages_here() -> dict[str, str]:
    found = packages.Inventory.of_this_process().distributions
    return {name: it.version for name, it in found.items() if name != "tenure"}


def _locked_builds() -> dict[str, str]:
    """A package may be built again with no new version. A wheel for another platform is no difference."""
    builds = {}
    for it in lock.current:
        files = it.get("wheels") or [it.get("sdist") or it.get("archive") or {}]
        hashes = sorted(each[:16] for file in files for each in file.get("hashes", {}).values())
        if build := it.get("vcs", {}).get("commit-id") or " or ".join(hashes):
            builds[f"locked_package {it['name']}"] = build
    return builds


def refusal(run: Run, problem: str, names: Collection[str]) -> ResumeError:
    error = ResumeError(
        f"{problem} Resuming would mix old results with new ones. If the saved values are still right, pass "
        f"resume_despite={json.dumps(sorted(names))} to init(). {run.how_to_start_afresh()}"
    )
    error.differences = sorted(names)
    return error


class Manifest:
    def __init__(self, run: Run, env: RuntimeEnv, despite: Collection[str]) -> None:
        self._run, self._despite, self._lock = run, despite, threading.Lock()
        self.entries = {
            "script": _script_checksum(),
            "arguments": _checksums_of(json.dumps(list(map(str, sys.argv[1:])))),
            "python": "{}.{}".format(*sys.version_info),
            **{f"env_vars {name}": _checksums_of(it) for name, it in env.env_vars.items()},
            **{f"package {name}": it for name, it in packages_here().items()},
            **_locked_builds(),
        }
        for archive in env.archives():
            kind = "working_dir" if archive is env.working_dir else "py_modules"
            files = (it for it in archive.checksums if not self._is_of_the_run(archive.sources.get(it, "")))
            self.entries |= {f"{kind} {it}": archive.checksums[it] for it in files if not it.endswith("/")}
        self._additions: dict[str, str] = {}
        self._sent_modules = set[str]()
        self._unchecked_modules = set[str]()
        self._late_files: dict[str, str] = {}
        self.saved_versions: dict[str, list[str]] = {}
        """Those that the workers of earlier launches had, of the packages that must stay the same."""
        self._searched: object = None
        self._imports_of_tasks = task_imports.TaskImports(os.path.dirname(script_path()))

    def inherit(self, old: Mapping[str, str]) -> None:
        """Raises if this launch differs from the run."""
        keys = {*old, *self.entries}
        compared = (
            it for it in keys if _kind(it) in _KNOWN_AT_THE_START or (it in old and it in self.entries)
        )
        self._compare({key: (old.get(key), self.entries.get(key)) for key in compared})
        of_tasks = {key: it for key, it in old.items() if _kind(key) in task_imports.KINDS}
        if "module" not in self._despite:
            self._compare({key: (it, self._imports_of_tasks.now(key, old)) for key, it in of_tasks.items()})
        self.entries |= of_tasks
        self.entries |= {key: it for key, it in old.items() if _kind(key) in ("module", "worker_package")}
        # A package may be missing for one launch, as during its upgrade.
        self.entries = {key: it for key, it in old.items() if _kind(key) == "package"} | self.entries
        self._late_files = {
            key: it
            for key, it in of_tasks.items()
            if _kind(key) == task_imports.LATE_FILE and "module" not in self._despite
        }
        self.saved_versions = {
            _name(key): it.split(" or ")
            for key, it in old.items()
            if _kind(key) == "worker_package" and {_kind(key), _name(key)}.isdisjoint(self._despite)
        }
        self._unchecked_modules = {_name(it) for it in old if _kind(it) == "module"}
        self.check_modules()

    def allows_other_code(self) -> bool:
        """Whether `resume_despite` names something that the code of the job's functions depends on."""
        kinds = "script", "python", "module", "working_dir", "py_modules"
        return any(
            it in kinds or f"module {it}" in self.entries or it.endswith(".py") for it in self._despite
        )

    def check_modules(self) -> None:
        """A skipped call imports nothing. A module's folder may join `sys.path` long after `init`, though."""
        if self._unchecked_modules and self._searched != (now := (sys.path.copy(), len(sys.modules))):
            self._unchecked_modules -= self._note_modules(self._unchecked_modules.copy())
            self._searched = now
        if self._late_files:
            self._compare(
                {
                    key: (it, self._imports_of_tasks.now(key, self._late_files))
                    for key, it in self._late_files.items()
                }
            )

    def check_found_files(self) -> None:
        """A task is about to import one, whether or not this launch has written it. Or it is a package."""
        if (code := sender.current) is not None and code.imported_by_workers:
            self.check_worker(code.imported_by_workers.copy())
        if self._late_files and (code := sender.current) is not None:
            found = {_name(key): it for key, it in self._imports_of_tasks.files(code).items()}
            self._compare({key: (it, found.get(_name(key), it)) for key, it in self._late_files.items()})

    def note_sent_modules(self) -> None:
        if (code := sender.current) is not None and len(code.frozen) != len(self._sent_modules):
            self._note_modules(new := code.frozen.copy() - self._sent_modules)
            self._sent_modules |= new

    def note_worker(self, versions: Mapping[str, str]) -> None:
        """Nodes may differ, so a run has all the versions of the launch that first met a package."""
        new = versions.keys() - self.saved_versions.keys()
        self._add({f"worker_package {it}": self._with_version(it, versions[it]) for it in new})

    def check_worker(self, versions: Mapping[str, str]) -> None:
        saved = {it: " or ".join(self.saved_versions[it]) for it in versions.keys() & self.saved_versions}
        self._compare({f"worker_package {name}": (it, versions[name]) for name, it in saved.items()})
        self.note_worker(versions)

    def take_additions(self) -> dict[str, str]:
        self.note_sent_modules()
        if (code := sender.current) is not None:
            self._add(self._imports_of_tasks.entries(code))
            while code.versions_of_workers:
                self.note_worker(code.versions_of_workers.pop())
        with self._lock:
            additions, self._additions = self._additions, {}
        return additions

    def _with_version(self, package: str, version: str) -> str:
        known = self.entries.get(f"worker_package {package}", version)
        return " or ".join(sorted({version, *known.split(" or ")}))

    def _note_modules(self, names: Collection[str]) -> set[str]:
        """Returns those that it has found."""
        found = {f"module {name}": it for name in names if (it := self._module_checksum(name))}
        self._compare({key: (self.entries.get(key, it), it) for key, it in found.items()})
        self._add(found)
        return set(map(_name, found))

    def _add(self, entries: Mapping[str, str]) -> None:
        with self._lock:
            self._additions.update(entries.items() - self.entries.items())
            self.entries.update(entries)

    def _module_checksum(self, name: str) -> str | None:
        """It covers all the files that travel with a top-level module, and imports nothing."""
        spec = None
        with contextlib.suppress(Exception):  # Whatever a finder raises.
            spec = local.spec_of_replaced(name) or local.spec_of(name) or importlib.util.find_spec(name)
        if spec is None:
            return None
        if isinstance(spec.loader, zipimporter):
            return file_checksum(spec.loader.archive)
        files = local.files_of(name, local.locations(spec))
        for part, folder in local.editable_parts(name).items():
            files = local.files_of(part, [folder]) | files
        each = {member: file_checksum(it) for member, it in files.items() if not self._is_of_the_run(it)}
        return checksum(json.dumps(each, sort_keys=True).encode())

    def _is_of_the_run(self, path: str) -> bool:
        return path.startswith(f"{self._run.storage.address}/")

    def _compare(self, pairs: Mapping[str, tuple[str | None, str | None]]) -> None:
        differing = {
            key: (old, new)
            for key, (old, new) in sorted(pairs.items())
            if not _are_alike(old, new)
            and _kind(key).replace("locked_", "worker_") not in self._despite
            and _name(key) not in self._despite
        }
        if differing:
            what = ", ".join(_describe(key, *pair) for key, pair in differing.items())
            problem = f"This launch differs from the run at {self._run.storage.address} in: {what}."
            raise refusal(self._run, problem, set(map(_name, differing)))


def _checksums_of(text: str) -> str:
    """The second is without the script's folder, since each launch of a submitted job has its own."""
    root = root_of(script_path())
    texts = text, without_root(text, root) if len(root) > 1 else text
    return " or ".join(checksum(os.fsencode(it)) for it in dict.fromkeys(texts))


def _are_alike(old: str | None, new: str | None) -> bool:
    return old == new or bool(old and new and {*old.split(" or ")} & {*new.split(" or ")})


def _kind(key: str) -> str:
    return key.partition(" ")[0]


def _name(key: str) -> str:
    return key.partition(" ")[2] or key


def _describe(key: str, old: str | None, new: str | None) -> str:
    if old is None or new is None:
        return f"{key} ({'new' if old is None else 'gone'})"
    return f"{key} (was {old}, is {new})" if _kind(key) in _WITH_VERSIONS else key


def script_path() -> str:
    """Of a zipped application, it is the archive."""
    namespace = script_globals()
    path: str = getattr(namespace.get("__loader__"), "archive", namespace.get("__file__", ""))
    return os.path.abspath(path)


def _script_checksum() -> str:
    if (found := file_checksum(script_path())) is None:
        raise ValueError(
            "resume needs a script in a file, since a later launch must prove that it is the same."
        )
    return found
