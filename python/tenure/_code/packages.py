"""Installed packages do not travel, so the user is told when a node has other versions than the driver.

Versions are read from the names of metadata folders, since `importlib.metadata` is too slow for the start of
every worker. A worker whose packages are the driver's sends nothing, unless its job has a run.
"""

import contextlib
import functools
import json
import os
import re
import sys
from collections.abc import Callable
from typing import NamedTuple

from tenure._code import cache
from tenure._native import Client, checksum

REPORT_PREFIX = "report/"
"""A worker tells its driver something by asking for a key with this prefix. It is answered at once."""
VERSIONS_PREFIX = REPORT_PREFIX + "versions/"
IMPORT_PREFIX = "import/"
SAVED_KEY = "saved_packages"
"""For a job with a run, the versions of each package that the workers of its earlier launches had."""
_PACKAGES_PER_REPORT = 200

_METADATA_FOLDER = re.compile(r"([^-]+)-([^-]+)(-.*)?\.(dist|egg)-info")


class Distribution(NamedTuple):
    name: str
    version: str
    metadata: str

    def read(self, name: str) -> str:
        with contextlib.suppress(OSError), open(os.path.join(self.metadata, name), errors="replace") as file:
            return file.read()
        return ""

    def recorded_modules(self) -> set[str]:
        """The top-level modules that its installer wrote."""
        return set(re.findall(r"^(\w+)(?:/|\.py,|\.[^/,]*so,)", self.read("RECORD"), re.MULTILINE))

    def modules(self) -> set[str]:
        """Its top-level modules. The record may be long, so it is the last resort."""
        path = os.path.join(os.path.dirname(self.metadata), self.name)
        named_alike = {self.name} if os.path.exists(path) or os.path.exists(f"{path}.py") else set()
        found = named_alike.union(self.read("top_level.txt").split()) or self.recorded_modules()
        return found - {"__pycache__"}


def distributions_in(folder: str) -> list[Distribution]:
    try:
        matches = [_METADATA_FOLDER.fullmatch(name) for name in os.listdir(folder) if name.endswith("-info")]
    except OSError:
        return []
    return [
        Distribution(match[1].lower().replace(".", "_"), match[2], os.path.join(folder, match[0]))
        for match in matches
        if match
    ]


def modules_installed_in(folder: str) -> frozenset[str]:
    return _recorded_modules(tuple(distributions_in(folder)))


@functools.lru_cache(maxsize=64)
def _recorded_modules(distributions: tuple[Distribution, ...]) -> frozenset[str]:
    return frozenset().union(*(distribution.recorded_modules() for distribution in distributions))


class Inventory(NamedTuple):
    distributions: dict[str, Distribution]

    @classmethod
    def of_this_process(cls) -> "Inventory":
        folders = [folder or "." for folder in reversed(sys.path) if isinstance(folder, str)]
        return cls({found.name: found for folder in folders for found in distributions_in(folder)})

    def encode(self) -> bytes:
        versions = {name: found.version for name, found in self.distributions.items()}
        return json.dumps(versions, sort_keys=True).encode()

    def checksum(self) -> str:
        return checksum(self.encode())


class Differences:
    """The worker's side. It reports all differences at its start, and one again if a task imports it."""

    def __init__(self, client: Client, drivers_checksum: str, has_a_run: bool) -> None:
        self._client = client
        self._unlike_the_run: dict[str, tuple[str, str]] = {}
        self._by_module: dict[str, tuple[str, str]] = {}
        if (here := Inventory.of_this_process()).checksum() != drivers_checksum:
            drivers = json.loads(client.want("packages"))
            for name, found in here.distributions.items():
                is_jobs_own = found.metadata.startswith(cache.environments())
                if drivers.get(name, found.version) != found.version and not is_jobs_own:
                    self._by_module |= dict.fromkeys(found.modules(), (name, found.version))
        if self._by_module:
            self._report(self._by_module, imported=sorted(self._by_module.keys() & sys.modules.keys()))
        if has_a_run:
            self._compare_with_the_run(here)

    def _compare_with_the_run(self, here: Inventory) -> None:
        """Every worker does, since nodes may differ. Only a package that it imports can change a result."""
        versions = sorted((name, it.version) for name, it in here.distributions.items() if name != "tenure")
        for at in range(0, len(versions), _PACKAGES_PER_REPORT):
            self._client.want(VERSIONS_PREFIX + json.dumps(dict(versions[at : at + _PACKAGES_PER_REPORT])))
        saved = json.loads(self._client.want(SAVED_KEY)) or {}  # A submitted job may have been given no run.
        for name, version in versions:
            if version not in saved.get(name, [version]):
                self._unlike_the_run |= dict.fromkeys(here.distributions[name].modules(), (name, version))
        for module in self._unlike_the_run.keys() & sys.modules.keys():
            self._ask_to_use(module)

    def _ask_to_use(self, module: str) -> None:
        """The driver ends its session before it answers."""
        if (unlike := self._unlike_the_run.get(module)) is not None:
            self._client.want(IMPORT_PREFIX + json.dumps(dict([unlike])))

    def note_import(self, module: str) -> None:
        self._ask_to_use(module)
        if (difference := self._by_module.pop(module, None)) is not None:
            self._report({module: difference}, imported=[module])

    def _report(self, differences: dict[str, tuple[str, str]], imported: list[str]) -> None:
        report = [os.uname().nodename, sys.executable, differences, imported]
        self._client.want(REPORT_PREFIX + json.dumps(report, sort_keys=True))


class Mismatches:
    """The driver's side. It mentions each version of a package once, however many nodes have it."""

    def __init__(self, installed: Inventory) -> None:
        self._installed = installed.distributions
        self._mentioned: set[tuple[str, str]] = set()

    def warning_for(self, key: str, is_sent: Callable[[str], bool]) -> str | None:
        host, interpreter, differences, imported = json.loads(key.removeprefix(REPORT_PREFIX))
        in_use = {
            (name, version)
            for module, (name, version) in differences.items()
            if (module in imported or module in sys.modules) and not is_sent(module)
        }
        if not (new := sorted(in_use - self._mentioned)):
            return None
        self._mentioned.update(new)
        versions = ", ".join(f"{name} {there} ({self._installed[name].version} here)" for name, there in new)
        return (
            f"The node on {host} has other versions of packages than this driver: {versions}. Tasks there "
            f"may compute other results. Install the same versions for its interpreter, {interpreter}, or "
            "ask for them in runtime_env['uv']. Other nodes with these versions are not reported."
        )
