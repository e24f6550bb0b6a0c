"""A user's project: modules in a folder that is on no node's path."""

import importlib
import shutil
import sys
import textwrap
from pathlib import Path
from types import ModuleType


class Project:
    """While it is entered, it is first on this process's `sys.path`."""

    def __init__(self, folder: Path):
        self.folder = folder
        folder.mkdir()

    def __enter__(self) -> "Project":
        self._path_before = list(sys.path)
        sys.path.insert(0, str(self.folder))
        return self

    def __exit__(self, *_) -> None:
        self.forget()
        sys.path[:] = self._path_before

    def write(self, files: dict[str, str]) -> None:
        for name, text in files.items():
            (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / name).write_text(textwrap.dedent(text))
        # Python takes bytecode for current if the source has the same size and second.
        for bytecode in list(self.folder.rglob("__pycache__")):
            shutil.rmtree(bytecode)
        importlib.invalidate_caches()

    def load(self, name: str, files: dict[str, str]) -> ModuleType:
        self.write(files)
        return importlib.import_module(name)

    def erase(self) -> None:
        shutil.rmtree(self.folder)

    def forget(self) -> None:
        for name, module in list(sys.modules.items()):
            if str(self.folder) in repr(vars(module).get("__spec__") if hasattr(module, "__dict__") else ""):
                del sys.modules[name]
