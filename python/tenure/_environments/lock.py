"""The driver's side: requirements become a `pylock.toml`, which travels compressed with the job."""

import base64
import os
import re
import sys
import tomllib
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from tenure._environments import settings, uv_command
from tenure.exceptions import RuntimeEnvSetupError

_RUNTIMES_OWN = ("cloudpickle", "tblib", "tenure")
"""A worker keeps its node's versions of these, which must match the driver's."""

_LIMIT_BYTES = 100_000
"""A node hands the lock to its fork server in an environment variable, which holds 128 KiB."""


def of(runtime_env: Mapping[str, object]) -> str:
    """The encoded lock, or nothing if the job asks for no packages."""
    fields = [field for field in ("pip", "uv") if runtime_env.get(field) is not None]
    if len(fields) > 1:
        raise ValueError("runtime_env takes either 'pip' or 'uv', and not both. They mean the same.")
    if not fields:
        return ""
    text = _resolve(f"runtime_env[{fields[0]!r}]", runtime_env[fields[0]])
    encoded = base64.b85encode(zlib.compress(text.encode(), 9)).decode()
    if len(encoded) > _LIMIT_BYTES:
        raise RuntimeEnvSetupError(
            f"The lock of runtime_env[{fields[0]!r}] takes {len(encoded):,} bytes when compressed, and the "
            f"limit is {_LIMIT_BYTES:,}. Leave out the packages that tasks do not use."
        )
    return encoded


def decode(encoded: str) -> bytes:
    return zlib.decompress(base64.b85decode(encoded))


def _resolve(field: str, wanted: object) -> str:
    if isinstance(wanted, Mapping):
        if unknown := sorted(map(repr, wanted.keys() - {"packages"})):
            raise ValueError(f"{field} has no key {unknown[0]}. Its only key is 'packages'.")
        wanted = wanted.get("packages")
    if isinstance(wanted, list | tuple) and all(isinstance(line, str) for line in wanted):
        return _compile(field, "-", "\n".join(wanted))
    if not isinstance(wanted, str | os.PathLike):
        raise TypeError(f"{field} must be a list of requirements, or a file's path, not {wanted!r}.")
    if not (path := Path(wanted).absolute()).is_file():
        raise ValueError(f"{field} names {path}, which is not a file. Give requirements as a list.")
    if path.name == "uv.lock":
        export = ("export", "--frozen", "--no-dev", "--no-emit-workspace")
        settings.check_project(path.parent.resolve())
        text = uv_command.run(f"read {path}", *export, project=path.parent, folder=str(path.parent))
        return _compile(field, "-", text, path.parent)
    # uv reads the file itself, in any encoding. Only its hashes are needed here, and those are ASCII.
    return _compile(field, str(path), path.read_bytes().replace(b"\0", b"").decode("ascii", "ignore"))


def _compile(field: str, source: str, text: str, folder: Path | None = None) -> str:
    lock = uv_command.run(
        f"resolve {field}",
        *("pip", "compile", "--format=pylock.toml", "--no-header", f"--python={sys.executable}"),
        # A node may have an earlier patch release than the driver.
        f"--python-version={sys.version_info.major}.{sys.version_info.minor}.0",
        *(f"--no-emit-package={name}" for name in _RUNTIMES_OWN),
        source,
        project=settings.project_of((folder or Path.cwd()).resolve()),
        given=text,
        folder=None if folder is None else str(folder),
    )
    hashes = _hashes_by_package(text)
    for package in tomllib.loads(lock).get("packages", ()):
        _check(field, package, hashes.get(package["name"]))
    return lock


def _hashes_by_package(requirements: str) -> dict[str, set[str]]:
    """uv ignores the hashes of the requirements that it resolves."""
    found: dict[str, set[str]] = {}
    for name, rest in re.findall(r"^\s*(\w[\w.-]*)(.*)", re.sub(r"\\\r?\n", " ", requirements), re.MULTILINE):
        normalized = re.sub(r"[-_.]+", "-", name).lower()
        found.setdefault(normalized, set()).update(re.findall(r"--hash[= ]sha256:(\w+)", rest))
    return found


def _check(field: str, package: dict[str, Any], allowed_hashes: set[str] | None) -> None:
    name = package["name"]
    if "directory" in package or "path" in package.get("archive", ()):
        raise RuntimeEnvSetupError(
            f"{field} takes {name} from a path on this machine, which other machines do not have. "
            "Send its wheel or its folder in runtime_env['py_modules']."
        )
    for file in package.get("wheels") or [package.get("sdist") or package.get("archive") or {}]:
        if allowed_hashes and (found := file.get("hashes", {}).get("sha256")) not in allowed_hashes:
            raise RuntimeEnvSetupError(
                f"The index has a file of {name} with the SHA-256 hash {found}, which {field} does not list."
            )
