"""The conditions that decide whether a job may have the modules that a node has preloaded."""

import os
import pickle
import random
import sys
from collections.abc import Iterable

from tenure._native import checksum
from tenure._state.surroundings import imports, inherited, moment, options, variables


def variables_at_imports(names: Iterable[str]) -> list[tuple[str, str | None]] | None:
    """Those that this process had changed, with checksums. `None` if it had set a library's options."""
    found = set()
    for start in imports.settings_at(names):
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
