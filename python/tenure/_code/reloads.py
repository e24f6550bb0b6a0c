"""Warns when the driver runs another version of a module than the one that its tasks get.

Editing a file is harmless until the driver loads it. So a module is compared with what was sent only after
it may have been loaded: when Python has looked for it, or when IPython's `%autoreload` has had its turn.
"""

import contextlib
import os
import struct
import sys
from collections.abc import Iterator, Mapping
from importlib.machinery import ModuleSpec
from typing import Any

from tenure._code import local
from tenure._native import file_checksum

suspects: set[str] = set()
"""The modules to compare. Every submission asks whether there are any."""

_AUTORELOAD = "IPython.extensions.autoreload"


class Reloads:
    def __init__(self) -> None:
        self._sent: dict[str, str] = {}
        """The checksum that each file was sent with, until the user has been warned of it."""
        self._shell: Any = sys.modules["IPython"].get_ipython() if "IPython" in sys.modules else None
        sys.meta_path.insert(0, self)
        if self._shell is not None:
            self._shell.events.register("pre_run_cell", self._before_cell)

    def stop(self) -> None:
        with contextlib.suppress(ValueError):
            sys.meta_path.remove(self)
            if self._shell is not None:
                self._shell.events.unregister("pre_run_cell", self._before_cell)
        suspects.clear()

    def note_sent(self, checksums: Mapping[str, str]) -> None:
        self._sent |= checksums

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        """Leaves the finding to the others. `importlib.reload` calls it too."""
        suspects.add(name)

    def _before_cell(self, *_: object) -> None:
        # `%autoreload` patches functions in place, and never imports.
        if _AUTORELOAD in sys.modules:
            suspects.update(sys.modules.copy())

    def warnings(self) -> Iterator[str]:
        """Compares the suspects."""
        while suspects:
            spec = local.spec_of(name := suspects.pop())
            path = None if spec is None else spec.origin
            if path in self._sent and file_checksum(path) not in (self._sent[path], None):
                del self._sent[path]
                yield (
                    f"The module {name} has been reloaded or changed, but a job's tasks keep its first "
                    "version. Call tenure.shutdown() and tenure.init() to run the new one."
                )

    def is_newer_than_loaded(self, spec: ModuleSpec) -> bool:
        """Whether this module's file was sent, and had been edited since the driver imported it."""
        return spec.origin in self._sent and _was_edited_since_import(spec)


def _was_edited_since_import(spec: ModuleSpec) -> bool:
    """Whether the source no longer matches the bytecode that Python wrote or checked at the import."""
    if spec.origin is None or spec.cached is None or sys.dont_write_bytecode or _AUTORELOAD in sys.modules:
        return False
    with contextlib.suppress(OSError, struct.error), open(spec.cached, "rb") as bytecode:
        flags, *compiled_from = struct.unpack("<4x3I", bytecode.read(16))
        source = os.stat(spec.origin)
        is_current = compiled_from == [int(source.st_mtime) & 0xFFFFFFFF, source.st_size & 0xFFFFFFFF]
        return flags == 0 and not is_current and os.access(os.path.dirname(spec.cached), os.W_OK)
    return False
