"""The conditions that decide whether a job may have the modules that a node has preloaded."""

import os
import pickle
import random
import sys

from tenure._inspection import modules
from tenure._native import checksum
from tenure._state.surroundings import (
    imports,
    inherited,
    library_values,
    library_variables,
    moment,
    options,
    variables,
)

Constants = dict[str, list[str]]
"""By variable, the checksums that it had after its own module's import and after all the others."""


def constants_of(module: str) -> Constants:
    # Every fork server has NumPy, whatever it preloads. Private modules keep names that are one process's.
    if not imports.is_watched(module) or module.startswith("numpy.") or "._" in f".{module}":
        return {}
    then, now = library_variables.as_imported(module), library_variables.now(module)
    return {name: [it, then.get(name, it)] for name, it in now.items()}


def _has_other_constants(module: str, nodes: Constants) -> bool:
    """Private variables hold a process's caches, so those count as the import left them."""
    now = {name: it for name, it in library_variables.now(module).items() if name[:1] != "_"}
    own = library_variables.as_imported(module) | now
    return any(own[name] not in nodes[name] for name in own.keys() & nodes.keys())


def variables_at_imports(
    preloaded: list[str], loaded: dict[str, Constants]
) -> list[tuple[str, str | None]] | None:
    """The variables that this process had changed as it imported any of the `loaded` modules, with checksums.

    `None` if it has not imported all the `preloaded` ones, or may have done so under other conditions. A
    constant that differs from the node's shows that, whatever the cause.
    """
    imported = sys.modules.copy().keys() & loaded
    if not all(it in sys.modules for it in preloaded) or any(map(modules.is_job, imported)):
        return None
    if any(module in imported for module, _ in library_values.read()):
        return None
    if any(loaded[it] and _has_other_constants(it, loaded[it]) for it in imported):
        return None
    found = set()
    for start in imports.settings_at(imported):
        if options.without_defaults(start.options):
            return None
        found |= {(os.fsdecode(name), it) for name, it in start.variables.items()}
    return [(name, None if it is None else checksum(it)) for name, it in found]


def settings_of_each_job() -> dict[str, str]:
    """Those that a worker takes from its caller, and the states of the global generators."""
    now, numpy = moment.now(), sys.modules.get("numpy.random")
    found: dict[str, object] = {"random": random.getstate(), "folder": now.place}
    found["numpy.random"] = numpy and pickle.dumps(numpy.get_state(legacy=False))
    found |= {f"{name} options": it for name, it in options.without_defaults(now.options).items()}
    found |= {f"{name} options": it for name, it in inherited.read().items() if name != "warnings"}
    shared = (it for it in os.environb if not variables.OF_ONE_MACHINE.fullmatch(it))
    found |= {f"${os.fsdecode(it)}": os.environb[it] for it in shared}
    return {name: repr(it) for name, it in found.items()}
