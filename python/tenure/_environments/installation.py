"""A node's side: the virtual environment that it builds from a lock, on top of its own packages.

The environment's own fork server builds it, before any worker exists, so no task's time limit counts the
build. Each worker then checks it again, and builds it if it has failed or been damaged.
"""

import contextlib
import json
import os
import site
import sys
import time
import tomllib
from pathlib import Path

from tenure._code import cache, packages, precedence
from tenure._environments import lock, uv_command
from tenure._native import checksum, die_with_node
from tenure.exceptions import RuntimeEnvSetupError

_DEFAULT_LIMIT_GIB = 10
_RETRY_AFTER_S = 10
"""A failure stands for this long, so that a job's workers do not each repeat the build."""


class Installation:
    def __init__(self, encoded_lock: str) -> None:
        self._lock = lock.decode(encoded_lock)
        # After an `exec`, this process already runs in the environment.
        packages_of_node = [it for it in sys.path if it.endswith(("site-packages", "dist-packages"))]
        of_node = os.environ.setdefault("TENURE_NODE_PYTHON", json.dumps([sys.executable, packages_of_node]))
        self._node_python, self._node_packages = json.loads(of_node)
        self._slot: cache.Slot | None = None
        self.failure: str | None = None
        self.hides_loaded_modules = False
        """Whether this process had imported the node's version of one of its packages."""

    @classmethod
    def of_this_process(cls) -> "Installation | None":
        encoded_lock = os.environ.get("TENURE_ENVIRONMENT")
        return cls(encoded_lock) if encoded_lock else None

    def enter(self) -> None:
        """Builds it if need be, and has this process use it. Otherwise it sets `failure`."""
        try:
            slot = self._slot = self._slot or cache.Slot(cache.environments(), checksum(self._lock), 0)
            if not _is_whole(slot):
                with slot.filling():
                    if not _is_whole(slot):
                        self._build_unless_just_failed(slot)
            self._activate(_prefix(slot))
            self.failure = None
        except (RuntimeEnvSetupError, OSError, ValueError) as error:
            self.failure = f"The node on {os.uname().nodename} could not build the job's environment. {error}"

    def _build_unless_just_failed(self, slot: cache.Slot) -> None:
        with contextlib.suppress(FileNotFoundError):
            if time.time() - os.path.getmtime(os.path.join(slot.path, "failure")) < _RETRY_AFTER_S:
                raise RuntimeEnvSetupError(slot.read("failure").decode())
        try:
            self._build(slot)
        except RuntimeEnvSetupError as error:
            cache.remove(_prefix(slot))
            slot.write("failure", str(error).encode())
            raise

    def _build(self, slot: cache.Slot) -> None:
        prefix = _prefix(slot)
        slot.write("built", b"")
        cache.remove(prefix)
        limit_gib = float(os.environ.get("TENURE_ENVIRONMENTS_GIB") or _DEFAULT_LIMIT_GIB)
        cache.evict(slot.root, int(limit_gib * (1 << 30)))
        slot.write("pylock.toml", self._lock)
        create = ("venv", "--no-project", f"--python={self._node_python}", prefix)
        install = ("pip", "install", f"--python={prefix}", "--requirements=pylock.toml")
        for arguments in (create, (*install, "--compile-bytecode", "--verify-hashes")):
            # uv's own cache would grow without a limit.
            uv_command.run(
                "install its packages",
                "--no-cache",
                *arguments,
                project=Path("/"),
                scratch=slot.path,
                folder=slot.path,
                in_child=die_with_node,
            )
        folder = precedence.site_packages(prefix)
        _check_installed(self._lock, folder)
        lines = (f"import site; site.addsitedir({path!a})\n" for path in self._node_packages)
        Path(folder, "zz-tenure-node.pth").write_text("".join(lines) + precedence.add_finder(folder))
        _let_numpy_1_read_arrays(folder)
        tops = [str(path) for pattern in ("*", "*/__init__.py") for path in Path(folder).glob(pattern)]
        slot.write("built", json.dumps([_boot_id(), tops]).encode())

    def _activate(self, prefix: str) -> None:
        """Leaves this process as if the environment's interpreter had started it."""
        if sys.prefix == prefix:
            return
        folder, programs = precedence.site_packages(prefix), os.path.join(prefix, "bin")
        self.hides_loaded_modules = not packages.modules_installed_in(folder).isdisjoint(sys.modules)
        sys.path.insert(min(map(sys.path.index, self._node_packages), default=len(sys.path)), folder)
        site.addsitedir(folder)
        sys.prefix = sys.exec_prefix = os.environ["VIRTUAL_ENV"] = prefix
        sys.executable = os.path.join(programs, "python")
        os.environ["PATH"] = os.pathsep.join([programs, *os.get_exec_path()])
        precedence.establish()


def _check_installed(locked: bytes, folder: str) -> None:
    """A task would import the node's version of a missing one. Only older Pythons need one with a marker."""
    installed = {it.name for it in packages.distributions_in(folder)}
    for package in tomllib.loads(locked.decode())["packages"]:
        if "marker" not in package and package["name"].replace("-", "_") not in installed:
            raise RuntimeEnvSetupError(
                f"uv did not install {package['name']} in {folder}. Remove any setting such as `target` from "
                "the node's uv.toml."
            )


def _let_numpy_1_read_arrays(folder: str) -> None:
    """NumPy 1.26 has aliases for the modules that NumPy 2's pickles name, but lacks that of protocol 5."""
    alias = Path(folder, "numpy/_core/numeric.py")
    if alias.parent.is_dir() and not alias.exists():
        alias.write_text("from numpy.core.numeric import _frombuffer\n")


def _is_whole(slot: cache.Slot) -> bool:
    """Without one of its packages, a task would get the node's version of it.

    Nothing in it has been synced, so it is not trusted after the machine has restarted.
    """
    with contextlib.suppress(OSError, ValueError):
        boot_id, tops = json.loads(slot.read("built"))
        return boot_id == _boot_id() and all(map(os.path.exists, tops))
    return False


def _prefix(slot: cache.Slot) -> str:
    return os.path.join(slot.path, "venv")


def _boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text()
