"""A worker imports the job's version of each of its packages, whatever else its node or its driver has."""

import os
import shutil
import sys
import sysconfig
from collections.abc import Callable
from importlib.machinery import PathFinder

from tenure._code import cache, package_finder, packages


def establish(is_sent: Callable[[str], bool] = lambda _: False) -> None:
    """Puts the job's packages ahead of any folder that would hide one, unless the job has sent it."""
    if "TENURE_ENVIRONMENT" not in os.environ or not sys.prefix.startswith(cache.environments()):
        return
    folder = site_packages(sys.prefix)
    names = _names(folder)

    def reordered(path: list[str]) -> list[str]:
        for place, entry in enumerate(path):
            if not is_sent(entry) and any(PathFinder.find_spec(it, [entry]) for it in names):
                return list(dict.fromkeys([*path[:place], folder, *path[place:]]))
        return path

    sys.path[:] = reordered(sys.path)
    if for_commands := os.environ.get("PYTHONPATH"):
        os.environ["PYTHONPATH"] = os.pathsep.join(reordered(for_commands.split(os.pathsep)))
    package_finder.install(folder, names)


def add_finder(folder: str) -> str:
    """Copies it into an environment, and returns the line of a `.pth` file that starts it."""
    shutil.copyfile(package_finder.__file__, os.path.join(folder, "_tenure_finder.py"))
    return f"import _tenure_finder; _tenure_finder.install({folder!a}, {_names(folder)!a})\n"


def _names(folder: str) -> frozenset[str]:
    return packages.modules_installed_in(folder) - sys.stdlib_module_names - {"__pycache__"}


def site_packages(prefix: str) -> str:
    return sysconfig.get_path("purelib", "venv", {"base": prefix})
