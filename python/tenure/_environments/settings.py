"""Which folder uv may take its settings from. They choose the index, and so the code that a job runs.

Left to itself, uv reads those of any folder above the working one, even of a shared one such as `/tmp`.
"""

import contextlib
import os
import stat
import tomllib
from pathlib import Path

from tenure.exceptions import RuntimeEnvSetupError


def project_of(start: Path) -> Path:
    """The nearest folder with settings, apart from those that a stranger has left in a shared folder."""
    for folder in start, *start.parents:
        files = [it for it in (folder / "uv.toml", folder / "pyproject.toml") if _has_settings(it)]
        if any(not _is_a_strangers(it) or not folder.stat().st_mode & stat.S_ISVTX for it in files):
            check_project(folder)
            return folder
    return Path("/")


def check_project(folder: Path) -> None:
    """uv also looks above a project, for a workspace that has it as a member."""
    for file in folder / "uv.toml", *(it / "pyproject.toml" for it in (folder, *folder.parents)):
        if _has_settings(file) and (_is_a_strangers(file) or file.stat().st_mode & stat.S_IWOTH):
            raise RuntimeEnvSetupError(
                f"uv would take settings from {file}, which another user could have written. Remove that "
                "file, or make it your own and run `chmod o-w` on it."
            )


def _is_a_strangers(file: Path) -> bool:
    mode = file.parent.stat().st_mode
    is_shared = mode & stat.S_IWOTH or (mode & stat.S_ISVTX and mode & stat.S_IWGRP)
    return bool(is_shared) and file.lstat().st_uid not in (0, os.geteuid())


def _has_settings(file: Path) -> bool:
    if not os.path.isfile(file):
        return False
    with contextlib.suppress(OSError, ValueError, TypeError):
        return file.name == "uv.toml" or "uv" in tomllib.loads(file.read_text("utf-8")).get("tool", ())
    return True
