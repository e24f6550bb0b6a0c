"""Serves one address to the head, which keeps its history there. It ends when its input does.

Each request is a line of JSON, `[OPERATION, ARGUMENT, ...]`.
So is each answer: `{"Ok": VALUE}` or `{"Err": WHY}`.
"""

import errno
import json
import sys
from concurrent.futures import ThreadPoolExecutor

from tenure._storage import Storage, open_address

_READS_AT_ONCE = 16


def _perform(storage: Storage, request: list[str]) -> object:
    match request:
        case ["address"]:
            return storage.address
        case ["identity"]:
            return storage.identity()
        case ["names", folder]:
            return [name for name in storage.names(folder) if name.isascii()]
        case ["read", *paths]:
            with ThreadPoolExecutor(_READS_AT_ONCE) as readers:
                return list(readers.map(lambda path: _read_text(storage, path), paths))
        case ["write", path, text]:
            storage.write(path, text.encode())
        case ["remove", path]:
            storage.remove(path)
    return None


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
