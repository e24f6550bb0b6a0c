"""Keeps a process on one build of tenure, though an upgrade replaces or removes the package's files under it.

Many modules are imported on first use. **Each runs the text that it had when the package was imported.**
"""

import contextlib
import importlib.util
import os
import sys
from importlib import machinery
from importlib.machinery import FileFinder, ModuleSpec, SourceFileLoader
from types import CodeType, ModuleType

_texts: dict[str, dict[str, bytes]] = {}
"""By folder, and then by the name of the file."""


def keep() -> None:
    """Call it as the package is imported."""
    _keep_texts(os.path.dirname(os.path.dirname(__file__)))
    sys.path_hooks.insert(0, _Finder)
    for folder in _texts:
        sys.path_importer_cache.pop(folder, None)


def _keep_texts(folder: str) -> None:
    texts = _texts[folder] = {}
    for name in os.listdir(folder):
        path = os.path.join(folder, name)
        if name.endswith(".py") and name.removesuffix(".py").isidentifier():
            with open(path, "rb") as file:
                texts[name] = file.read()
        elif os.path.isfile(os.path.join(path, "__init__.py")):
            _keep_texts(path)


class _Finder(FileFinder):
    """Its class is a hook for `sys.path_hooks`."""

    def __init__(self, path: str) -> None:
        if path not in _texts:
            raise ImportError(f"{path} is not a folder of tenure's")
        super().__init__(
            path,
            (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
            (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
        )

    def find_spec(self, fullname: str, target: ModuleType | None = None) -> ModuleSpec | None:
        stem = os.path.join(self.path, fullname.rpartition(".")[2])
        for path in (os.path.join(stem, "__init__.py"), f"{stem}.py"):
            folder, name = os.path.split(path)
            if (text := _texts.get(folder, {}).get(name)) is not None:
                loader = _Loader(fullname, path, text)
                return importlib.util.spec_from_file_location(fullname, path, loader=loader)
        return super().find_spec(fullname, target)


class _Loader(SourceFileLoader):
    def __init__(self, fullname: str, path: str, text: bytes) -> None:
        super().__init__(fullname, path)
        self._text = text

    def get_code(self, fullname: str) -> CodeType | None:
        """Cached bytecode is far quicker. The file is compared afterwards, in case it changes meanwhile."""
        with contextlib.suppress(OSError, SyntaxError):
            code = super().get_code(fullname)
            if self.get_data(self.path) == self._text:
                return code
        return self.source_to_code(self._text, self.path)
