"""The worker's side: the driver's local modules come from their parcels, whatever else this machine has."""

import json
import os
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType

from tenure._code import cache
from tenure._code.parcels import Parcel
from tenure._native import Client


class Importer:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._names: frozenset[str] = frozenset()
        self._names_asked_in: str | None = None
        self._places: dict[str, tuple[str, str]] = {}
        """For each top-level module: its import path here, and its location on the driver's machine."""

    def install(self) -> None:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        top = name.partition(".")[0]
        if name == top and top not in self._places and self._client.is_open and self._may_be_local(top):
            self._fetch(top)
        if top not in self._places:
            return None
        here, there = self._places[top]
        spec = PathFinder.find_spec(name, path or [here], target)
        if spec is not None and spec.origin and spec.origin.startswith(here) and spec.origin.endswith(".py"):
            # The code is the parcel's. But where the driver's files are at hand, `__file__` leads to them.
            _, slash, within = os.path.relpath(spec.origin, here).partition("/")
            if os.path.exists(original := there + slash + within):
                spec.origin = original
        return spec

    def _may_be_local(self, name: str) -> bool:
        # The driver lists a name before it submits a task that needs it, so once a task is often enough.
        task = self._client.running_task()
        if task is None or task[0] != self._names_asked_in:
            self._names = frozenset(json.loads(self._client.want("names")))
            self._names_asked_in = None if task is None else task[0]
        return name in self._names

    def _fetch(self, name: str) -> None:
        if (answer := json.loads(self._client.want(f"module/{name}"))) is not None:
            parcel, there = answer
            here = cache.import_path_of(Parcel(*parcel), self._client)
            self._places[name] = here, there
            # Namespace packages look there for their parts, and so do the children of `multiprocessing`.
            sys.path.insert(0, here)
