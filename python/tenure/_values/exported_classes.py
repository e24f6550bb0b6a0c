"""A library's classes that name a submodule which is not loaded, as `numpy.recarray` names `numpy.rec`.

Cloudpickle would copy them. They are sent by the name under which a loaded module of the library has them.
Nothing is imported, since a saved run's digests depend on which modules are loaded.
"""

import importlib.util
import pkgutil
import sys
from typing import Any

from tenure._inspection import modules
from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._values.classes import is_importable


def reduce(cls: type) -> Any:
    """`None` for any other class."""
    home, name = module_of(cls), peek(cls, "__qualname__")
    library = home.partition(".")[0]
    if home in sys.modules or library not in sys.modules or not _is_installed(home):
        return None
    loaded = {key: it for key, it in sys.modules.copy().items() if key.partition(".")[0] == library}
    for key in sorted(loaded):
        if namespace_of(loaded[key]).get(name) is cls and is_importable(loaded[key]):
            return pkgutil.resolve_name, (f"{key}:{name}",)
    return None


def _is_installed(module: str) -> bool:
    """It looks only for the first part that is not loaded, since a search imports the parents."""
    while (parent := module.rpartition(".")[0]) not in sys.modules:
        module = parent
    if not {"__path__", "__spec__"} <= namespace_of(sys.modules[parent]).keys() or modules.is_job(parent):
        return False
    spec = importlib.util.find_spec(module)
    return spec is not None and not modules.is_job_spec(spec)
