"""What each local source file contained when this process imported it.

Python keeps no record of that but its bytecode files, which are often turned off. So this keeps one, from the
moment that tenure is imported, since a driver may import and edit a module long before `init`.
"""

import contextlib
import os
import struct
import sys
from collections.abc import Iterable
from importlib.machinery import ModuleSpec

from tenure._code import local
from tenure._native import file_checksum

_checksums: dict[str, str] = {}


class _Recorder:
    """A finder that leaves the finding to the others. `importlib.reload` calls it too."""

    def find_spec(self, name: str, path: Iterable[object] | None, target: object = None) -> None:
        for folder in sys.path if path is None else path:
            with contextlib.suppress(OSError):  # The current directory may have been removed.
                if isinstance(folder, str) and local.is_local(folder := os.path.abspath(folder)):
                    stem = os.path.join(folder, name.rpartition(".")[2])
                    record(f"{stem}.py")
                    record(f"{stem}/__init__.py")


_recorder = _Recorder()


def start_recording() -> None:
    for spec in map(local.spec_of, list(sys.modules)):
        origin = (spec and spec.origin) or ""
        if origin.endswith(".py") and local.is_local(os.path.dirname(origin)):
            record(origin)
    sys.meta_path.insert(0, _recorder)


def stop_recording() -> None:
    with contextlib.suppress(ValueError):
        sys.meta_path.remove(_recorder)


def record(path: str) -> None:
    if (checksum := file_checksum(path)) is not None:
        _checksums[path] = checksum


def was_surely_edited(spec: ModuleSpec, checksum_now: str) -> bool:
    return _checksums.get(spec.origin or "", checksum_now) != checksum_now


def was_edited_since_import(spec: ModuleSpec, checksum_now: str) -> bool:
    return was_surely_edited(spec, checksum_now) or _has_stale_bytecode(spec)


def _has_stale_bytecode(spec: ModuleSpec) -> bool:
    """This also covers a module that was imported before tenure, or loaded without a search."""
    if spec.origin is None or spec.cached is None or sys.dont_write_bytecode:
        return False
    with contextlib.suppress(OSError, struct.error), open(spec.cached, "rb") as bytecode:
        flags, *compiled_from = struct.unpack("<4x3I", bytecode.read(16))
        source = os.stat(spec.origin)
        is_current = compiled_from == [int(source.st_mtime) & 0xFFFFFFFF, source.st_size & 0xFFFFFFFF]
        return flags == 0 and not is_current and os.access(os.path.dirname(spec.cached), os.W_OK)
    return False
