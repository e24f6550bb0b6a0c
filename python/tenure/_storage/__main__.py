"""Serves one address to the head, which keeps its history there. It ends when its input does.

Each request is a line of JSON, `[OPERATION, ARGUMENT, ...]`.
So is each answer: `{"Ok": VALUE}` or `{"Err": WHY}`.
"""

import errno
import functools
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from tenure._storage import Storage, mounts, open_address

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
        case ["write", path, text]:
            storage.write(path, text.encode())
            _remember_mounts(storage.address, storage.identity())
        case ["remove", path]:
            storage.remove(path)
    return None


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
