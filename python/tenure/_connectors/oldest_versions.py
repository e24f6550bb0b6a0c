"""The oldest versions of joblib and Dask that tenure works with. pyproject.toml declares the same."""

import re
from types import ModuleType

OLDEST = {"joblib": "1.5.0", "dask": "2025.4.0"}


def is_too_old(library: ModuleType) -> bool:
    """A build from a checkout with no tags calls itself `0+unknown`, and gets the benefit of the doubt."""
    found = _numbers(library.__version__)
    return len(found) > 1 and found < _numbers(OLDEST[library.__name__])


def require(library: ModuleType) -> None:
    if is_too_old(library):
        name = library.__name__
        raise ImportError(
            f"tenure needs {name} {OLDEST[name]} or later, and this is {name} {library.__version__}. "
            f"Upgrade it here and on the nodes: pip install --upgrade '{name}>={OLDEST[name]}'"
        )


def _numbers(version: str) -> list[int]:
    release = re.match(r"\d+(\.\d+)*", version)
    return [int(it) for it in release[0].split(".")] if release else []
