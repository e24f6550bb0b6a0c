"""What a worker asks its driver about the driver's files, as they are now. No answer is kept."""

import contextlib
import functools
import io
import json
import os
import pkgutil
import posix
import stat
import sys
from collections.abc import Callable, Iterator
from itertools import islice
from typing import Any

from tenure._code import folders, local
from tenure._native import Client, file_checksum, note_doubt

PREFIX = "question/"

_MOST_NAMES = 1000

_SAFE_SUBJECTS = {"claim", "has_imported", "import_variables", "imported", "is_on_path", "sees", "shares"}
"""Any other answer, such as a listing or a checksum, changes with the driver's files, so it causes doubt."""


def ask(client: Client, subject: str, *arguments: object) -> Any:
    """`None` if the driver cannot tell."""
    if not client.is_open:
        return None
    if subject not in _SAFE_SUBJECTS:
        note_doubt("its worker has looked at the driver's folders")
    return json.loads(client.want(key_of(subject, *arguments)))


def key_of(subject: str, *arguments: object) -> str:
    """Each is unique, so that no old answer is given."""
    return PREFIX + json.dumps([os.urandom(8).hex(), subject, arguments])


def answer(key: str, is_output: Callable[..., bool]) -> bytes:
    """The driver's side."""
    subjects: dict[str, Callable[..., object]] = {
        "listing": lambda folder, pattern: list(islice(_data_in(folder, pattern), _MOST_NAMES)),
        "modules": lambda folder: [(it.name, it.ispkg) for it in pkgutil.iter_modules([folder])],
        "existing": lambda paths: list(filter(os.path.exists, paths)),
        "imported": _imported,
        "is_on_path": lambda folder: folder in map(os.path.realpath, local.search_path()),
        "has_imported": lambda name: name in sys.modules,
        "import_variables": _import_variables,
        "claim": _claim,
        "shares": _shares,
        "size": os.path.getsize,
        "sees": os.path.lexists,
        "content": content_of,
        "is_output": is_output,
    }
    with contextlib.suppress(Exception):
        _, subject, arguments = json.loads(key.removeprefix(PREFIX))
        return json.dumps(subjects[subject](*arguments)).encode()
    return b"null"


def is_same_file(client: Client, path: str, drivers_path: str, drivers_identity: str | None) -> bool:
    """For a file with the inode of the driver's, as each one has on a machine cloned from the same image.

    Identities also differ on a shared file system that `folders` does not know, or that has two names. So the
    driver is asked whether it sees a new file beside this one, or else has the same content.
    """
    if folders.is_same(path, drivers_identity):
        return True
    name = f".tenure-probe-{os.urandom(8).hex()}"
    try:
        io.FileIO(probe := os.path.join(os.path.dirname(path), name), "x").close()
    except OSError:
        return (content := content_of(path)) is not None and content == ask(client, "content", drivers_path)
    try:
        return bool(ask(client, "sees", os.path.join(os.path.dirname(drivers_path), name)))
    finally:
        with contextlib.suppress(OSError):
            posix.unlink(probe)  # During an import, that of `os` is a stand-in.


def _imported(module: str) -> object:
    from tenure._code import import_results  # That module needs this one.

    return import_results.of_the_driver(module)


def _import_variables(
    preloaded: list[str], loaded: dict[str, dict[str, str]]
) -> list[tuple[str, str | None]] | None:
    """The variables that this process had changed as it imported any of the `loaded` modules, with checksums.

    `None` if it has not imported all the `preloaded` ones, or may have done so under other conditions. A
    constant that differs from the node's shows that, whatever the cause. `loaded` has those, by module.
    """
    from tenure import _call_settings, _library_options, _modules, _preload  # Those modules need this one.

    modules = sys.modules.copy().keys()
    if not modules >= set(preloaded) or _library_options.of_this_thread():
        return None
    if (imported := modules & loaded) & _modules.records.copy().keys():
        return None  # The program may have changed what its own modules import.
    for module in imported:
        own = _preload.constants_of(module)
        if any(own.get(name, it) != it for name, it in loaded[module].items()):
            return None
    return _call_settings.variables_at_imports(imported)


def _claim(module: str, path: str, inode: int) -> object:
    from tenure import _import_reads, _modules, _open_files  # Those modules need this one.

    if (record := _modules.records.get(module)) is None:
        return None
    names = _import_reads.names_read_by(module)
    if b"partition_cols" in record.source():  # A keyword is not among the names.
        names.add("partition_cols")
    return _open_files.claim_on(path, inode, record.start_time is not None, names)


def _shares(module: str, path: str, inode: int) -> str | None:
    """The file's identity, if the driver has imported that module and its file has that inode."""
    from tenure import _modules  # That module needs this one.

    return folders.identity(path) if module in _modules.records and os.stat(path).st_ino == inode else None


def _data_in(folder: str, pattern: str) -> Iterator[str]:
    import glob

    for name in glob.iglob(pattern, root_dir=folder, recursive=True):
        if "__pycache__" not in name and (pattern.endswith(".py") or not name.endswith(local.CODE_SUFFIXES)):
            yield name


def content_of(path: str) -> str | None:
    """Equal for equal files, and `None` for anything else."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return _checksum(path, status.st_size, status.st_ctime_ns)
    return None


@functools.lru_cache(maxsize=4096)
def _checksum(path: str, size: int, change_time_ns: int) -> str | None:
    return file_checksum(path)
