"""Serves one address to the head, which keeps its history there. It ends when its input does.

Each request is a line of JSON, `[OPERATION, ARGUMENT, ...]`.
So is each answer: `{"Ok": VALUE}` or `{"Err": WHY}`.
"""

import contextlib
import errno
import functools
import json
import os
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from tenure._storage import Storage, mounts, open_address
from tenure._storage.folder import Folder

_READS_AT_ONCE = 16


def _perform(storage: Storage, request: list[str]) -> object:
    match request:
        case ["address"]:
            return storage.address
        case ["identity"]:
            if why := mounts.why_absent(storage.address, is_done_with=os.path.exists):
                raise OSError(why)
            return storage.identity()
        case ["names", folder]:
            return [name for name in storage.names(folder) if name.isascii()]
        case ["read", *paths]:
            with ThreadPoolExecutor(_READS_AT_ONCE) as readers:
                return list(readers.map(lambda path: _read_text(storage, path), paths))
        case ["write", path, text, identity]:
            with _held(storage, identity) as held:
                held.write(path, text.encode())
            _remember_mounts(storage.address, storage.identity())
        case ["remove", path]:
            storage.remove(path)
    return None


@contextlib.contextmanager
def _held(storage: Storage, identity: str) -> Iterator[Storage]:
    """The folder that the head last saw. A write by its path would make another if it had gone meanwhile."""
    if not identity or not isinstance(storage, Folder):
        yield storage
        return
    descriptor = os.open(storage.address, os.O_PATH | os.O_DIRECTORY)
    try:
        if (held := Folder(f"/proc/self/fd/{descriptor}")).identity() != identity:
            raise OSError("its folder has been replaced")
        yield held
    finally:
        os.close(descriptor)


@functools.lru_cache(maxsize=1)
def _remember_mounts(address: str, identity: str | None) -> None:
    """Once for each folder that the address leads to."""
    mounts.remember(address, is_lasting=True)


def _read_text(storage: Storage, path: str) -> str | None:
    try:
        return storage.read(path).decode("utf-8-sig", "replace")
    except FileNotFoundError:
        return None
    except OSError as error:
        if error.errno not in (errno.EIO, errno.EISDIR, errno.EACCES):
            raise
        return str(error)  # The head finds it damaged, and reads the other files.


def main() -> None:
    for line in sys.stdin.buffer:
        try:
            answer = {"Ok": _perform(open_address(sys.argv[1]), json.loads(line))}
        except (OSError, ValueError, ImportError) as error:
            answer = {"Err": str(error).rstrip(".")}
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    main()
