"""Makes `import ray` give tenure, so that libraries that were written for Ray need no edit."""

import importlib
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType

from tenure._interpreter import unsupported
from tenure._state import setup

_MODULES = {
    "ray": "tenure",
    "ray._raylet": "tenure._native",
    "ray.actor": "tenure.actor",
    "ray.exceptions": "tenure.exceptions",
    "ray.util": "tenure.util",
    "ray.util.actor_pool": "tenure.util.actor_pool",
    "ray.util.multiprocessing": "tenure.util.multiprocessing",
    "ray.util.queue": "tenure.util.queue",
    "ray.util.scheduling_strategies": "tenure.util.scheduling_strategies",
    "ray.util.serialization": "tenure.util.serialization",
}


def stand_in_for_ray() -> None:
    """Makes `import ray` give tenure, in this process and in the tasks that it submits from now on.

    Raises:
        RuntimeError: Ray itself has been imported already.
    """
    if _finder not in sys.meta_path:
        setup(_install)


class _Finder:
    """It is its modules' loader too."""

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if name in _MODULES:
            return ModuleSpec(name, self)  # type: ignore[arg-type]
        if name.startswith("ray."):
            why = unsupported.ATTRIBUTES.get(name.removeprefix("ray."), "")
            raise ModuleNotFoundError(
                f"tenure stands in for Ray, and has no {name}. {why}".strip(), name=name
            )
        return None

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        """An import gives whatever `sys.modules` has afterwards."""
        sys.modules[module.__name__] = importlib.import_module(_MODULES[module.__name__])


_finder = _Finder()


def _install() -> None:
    if _finder in sys.meta_path:
        return
    if (ray := sys.modules.get("ray")) is not None and ray.__name__ != "tenure":
        raise RuntimeError(
            "Ray has been imported already, so tenure cannot stand in for it. Call tenure.stand_in_for_ray() "
            "before importing anything that imports Ray, and do not preload such a module on the nodes."
        )
    sys.meta_path.insert(0, _finder)
