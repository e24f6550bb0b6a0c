"""A module that a worker finds by itself, in a folder that a task has put on `sys.path`.

If the file is the driver's very own and in the job's folders, the job has the text that its first import had,
unless a task writes it. Nothing keeps any other from changing before a rebuild, nor such a folder from
gaining or losing modules, so those cause doubt.
"""

import contextlib
import functools
import json
import os
import sys
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import CodeType

from tenure._code import cache, folders, local, outputs, questions, writes
from tenure._native import Client, note_doubt

PREFIX = "text/"
_FOUND = b"+"


def answer(key: str) -> bytes:
    """The driver's side. It is asked once."""
    with contextlib.suppress(OSError, ValueError):
        folder, path = json.loads(key.removeprefix(PREFIX))
        roots = tuple(os.path.join(os.path.realpath(it), "") for it in local.import_paths())
        if path.startswith(roots) and folders.is_same(os.path.dirname(path), folder):
            with open(path, "rb") as file:
                return _FOUND + file.read()
    return b""


class _FirstText(SourceFileLoader):
    def __init__(self, name: str, path: str, text: bytes) -> None:
        super().__init__(name, path)
        self._text = text

    def get_data(self, path: str) -> bytes:
        return self._text if path == self.path else super().get_data(path)

    def get_code(self, fullname: str) -> CodeType:
        return self.source_to_code(self._text, self.path)


@functools.cache
def watch_writes(client: Client) -> None:
    def note(path: str, _event: str) -> None:
        # Each report waits for the driver, and the first worker on a node unpacks every module there.
        if path.endswith(".py") and not _is_a_nodes_copy(path):
            outputs.report(client, path)

    writes.watch_all(note)


def _is_a_nodes_copy(real_path: str) -> bool:
    return any(real_path.startswith(os.path.join(os.path.realpath(it), "")) for it in cache.roots())


@functools.cache
def note_search(client: Client, folder: str) -> None:
    """One beside the node's copy of a module gains and loses nothing."""
    path = os.path.realpath(folder)
    if not _is_a_nodes_copy(path) and not questions.ask(client, "is_on_path", path):
        note_doubt("its worker has looked for a module in a folder that the driver has not on its path")


def freeze(client: Client, spec: ModuleSpec) -> ModuleSpec | None:
    """What to load in its place, if it has been edited."""
    path, reply = os.path.realpath(spec.origin or ""), b""
    if client.is_open and type(spec.loader) is SourceFileLoader:
        reply = client.want(PREFIX + json.dumps([folders.identity(os.path.dirname(path)), path]))
    with contextlib.suppress(OSError), open(path, "rb") as file:
        if reply and _FOUND + file.read() == reply:
            return None
    if not reply or outputs.has(client, path):
        note_doubt("its worker has imported a module that the job has no copy of")
        return None
    print(f"tenure: {path} has changed, but this job keeps the text of its first import.", file=sys.stderr)
    spec.loader = _FirstText(spec.name, spec.origin or "", reply.removeprefix(_FOUND))
    return spec
