"""The driver's side: requirements become a `pylock.toml`, which travels compressed with the job."""

import base64
import contextlib
import functools
import json
import os
import subprocess
import sys
import tomllib
import zlib
from collections.abc import Callable, Mapping
from importlib.machinery import PathFinder
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

from tenure._environments import settings, uv_command
from tenure.exceptions import RuntimeEnvSetupError

_Table = dict[str, Any]

_RUNTIMES_OWN = ("cloudpickle", "tblib", "tenure")
"""A worker keeps its node's versions of these, which must match the driver's."""

_LIMIT_BYTES = 100_000
"""A node hands the lock to its fork server in an environment variable, which holds 128 KiB."""

current: list[_Table] = []
"""The packages in the lock of this driver's job, which its run compares."""


def of(runtime_env: Mapping[str, object]) -> str:
    """The encoded lock, or nothing if the job asks for no packages."""
    current.clear()
    fields = [field for field in ("pip", "uv") if runtime_env.get(field) is not None]
    if len(fields) > 1:
        raise ValueError("runtime_env takes either 'pip' or 'uv', and not both. They mean the same.")
    if not fields:
        return ""
    for tool in "uv", "pip", "packaging", "tomli_w":
        if PathFinder.find_spec(tool) is None:
            raise RuntimeEnvSetupError(f"A job's own packages need {tool}. {uv_command.NOT_INSTALLED}")
    import tomli_w

    text = tomli_w.dumps(lock := _resolve(f"runtime_env[{fields[0]!r}]", runtime_env[fields[0]]))
    current.extend(lock["packages"])
    encoded = base64.b85encode(zlib.compress(text.encode(), 9)).decode()
    if len(encoded) > _LIMIT_BYTES:
        raise RuntimeEnvSetupError(
            f"The lock of runtime_env[{fields[0]!r}] takes {len(encoded):,} bytes when compressed, and the "
            f"limit is {_LIMIT_BYTES:,}. Leave out the packages that tasks do not use."
        )
    return encoded


def decode(encoded: str) -> bytes:
    return zlib.decompress(base64.b85decode(encoded))


def _resolve(field: str, wanted: object) -> _Table:
    if isinstance(wanted, Mapping):
        if unknown := sorted(map(repr, wanted.keys() - {"packages"})):
            raise ValueError(f"{field} has no key {unknown[0]}. Its only key is 'packages'.")
        wanted = wanted.get("packages")
    if isinstance(wanted, list | tuple) and all(isinstance(line, str) for line in wanted):
        return _of_requirements(field, "-", "\n".join(wanted))
    if not isinstance(wanted, str | os.PathLike):
        raise TypeError(f"{field} must be a list of requirements, or a file's path, not {wanted!r}.")
    if not (path := Path(wanted).absolute()).is_file():
        raise ValueError(f"{field} names {path}, which is not a file. Give requirements as a list.")
    if path.name == "uv.lock":
        return _for_nodes(field, functools.partial(_export, path))
    return _of_requirements(field, str(path), "")


def _of_requirements(field: str, source: str, text: str) -> _Table:
    lock = _for_nodes(field, functools.partial(_compile, field, source, text))
    checked = subprocess.run(
        [sys.executable, "-P", str(Path(__file__).with_name("hashes.py"))],
        input=json.dumps([source, text, lock["packages"]]),
        capture_output=True,
        encoding="utf-8",
        errors="replace",
        check=False,
    )
    if checked.returncode != 0:
        raise RuntimeEnvSetupError(f"{field} failed the check of its hashes:\n{checked.stderr.strip()}")
    return lock | {"packages": json.loads(checked.stdout.splitlines()[-1])}


def _for_nodes(field: str, resolve: Callable[[str], _Table]) -> _Table:
    """Every node gets the versions that suit the driver's Python.

    A node with an earlier patch release also gets what only that needs, or fails if those do not suit it.
    """
    exact, first = "{}.{}.{}".format(*sys.version_info), "{}.{}.0".format(*sys.version_info)
    lock: _Table = resolve(exact) | {"requires-python": f">={exact}"}
    chosen = _versions(lock)
    with contextlib.suppress(RuntimeEnvSetupError):
        if chosen.items() <= _versions(wider := resolve(first)).items():
            lock = wider | {"requires-python": f">={first}"}
    for package in lock.setdefault("packages", []):
        if "directory" in package or "path" in package.get("archive", ()):
            raise RuntimeEnvSetupError(
                f"{field} takes {package['name']} from a path on this machine, which other machines do not "
                "have. Send its wheel or its folder in runtime_env['py_modules']."
            )
        if package["name"] in chosen:
            package.pop("marker", None)
        for file in _files(package):
            file.pop("upload-time", None)
    return lock


def _versions(lock: _Table) -> dict[str, str | None]:
    return {it["name"]: it.get("version") for it in lock.get("packages", ())}


def _files(package: _Table) -> list[_Table]:
    return [*package.get("wheels", ()), *(package[key] for key in ("sdist", "archive") if key in package)]


def _compile(field: str, source: str, text: str, python: str) -> _Table:
    return tomllib.loads(
        uv_command.run(
            f"resolve {field}",
            *("pip", "compile", "--format=pylock.toml", source),
            *(f"--python={sys.executable}", f"--python-version={python}"),
            project=settings.project_of(Path.cwd().resolve()),
            given=text,
            excluded=_RUNTIMES_OWN,
        )
    )


def _export(path: Path, python: str) -> _Table:
    """The very files that a `uv.lock` names. Resolving it again could choose another index or version."""
    from packaging.markers import Marker
    from packaging.specifiers import SpecifierSet
    from packaging.tags import sys_tags
    from packaging.utils import parse_wheel_filename

    def suits(wheel: _Table) -> bool:
        name = wheel.get("name") or unquote(urlsplit(wheel["url"]).path).rpartition("/")[2]
        return not tags.isdisjoint(parse_wheel_filename(name)[3])

    settings.check_project(path.parent.resolve())
    exported = uv_command.run(
        f"read {path}",
        *("export", "--format=pylock.toml", "--frozen", "--no-dev", "--no-emit-workspace"),
        *(f"--no-emit-package={name}" for name in _RUNTIMES_OWN),
        project=path.parent,
        folder=str(path.parent),
    )
    lock, tags = tomllib.loads(exported), set(sys_tags())
    if python not in SpecifierSet(needed := lock.get("requires-python", "")):
        raise RuntimeEnvSetupError(f"{path} was locked for Python {needed}, and this is {python}.")
    machine = {"python_full_version": python, "implementation_version": python}
    packages = lock.get("packages", ())
    lock["packages"] = [it for it in packages if "marker" not in it or Marker(it["marker"]).evaluate(machine)]
    for package in lock["packages"]:
        for file in _files(package) if "archive" not in package else ():
            if "path" in file:  # The index is a folder.
                file["url"] = (path.parent / file.pop("path")).resolve().as_uri()
        # The wheels for other machines would use up most of the limit.
        if wheels := list(filter(suits, package.get("wheels", ()))):
            package["wheels"] = wheels
    return lock
