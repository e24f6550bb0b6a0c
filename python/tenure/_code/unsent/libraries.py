"""Arrow and Polars list folders in native code, and take one that lacks its files for an empty table."""

import os
import sys
from typing import Any

from tenure._code.stand_ins import StandIn
from tenure._code.unsent import missing, places

_READERS = {
    "polars": [f"{verb}_{it}" for verb in ("read", "scan") for it in ("csv", "ipc", "ndjson", "parquet")],
    "pyarrow.dataset": ["dataset"],  # pandas reads a folder through this.
}
_is_watching = False


def watch() -> None:
    global _is_watching
    _is_watching = True
    for name in _READERS:
        note_import(name)


def note_import(name: str) -> None:
    if not _is_watching or name not in _READERS or (module := sys.modules.get(name)) is None:
        return
    for reader in filter(None, map(vars(module).get, _READERS[name])):
        if not isinstance(reader, _Reader):
            checked = _Reader(reader, reader.__module__)
            for home in module, sys.modules[reader.__module__]:
                vars(home)[reader.__name__] = checked


class _Reader(StandIn):
    def __call__(self, *args: Any, **options: Any) -> object:
        source = args[0] if args else options.get("source")
        is_local = type(options.get("filesystem")).__name__ in ("LocalFileSystem", "NoneType")
        for path in map(places.text_of, source if isinstance(source, list | tuple) else [source]):
            if is_local and path and "://" not in path:
                if os.path.isdir(path):
                    missing.check_listing(path, "**/[!_]*")
                elif set(path) & set("*?["):
                    missing.check_listing(*missing.pattern_of("glob.glob/2", (path, True, None, None)))
        return self.__wrapped__(*args, **options)
