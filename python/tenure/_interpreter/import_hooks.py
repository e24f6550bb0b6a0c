"""Acts on a module as soon as it has been imported, without the cost of importing it."""

import importlib.util
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import FrameType, ModuleType


class _Watcher:
    """A finder that leaves the finding to the others."""

    def __init__(self) -> None:
        self.actions: dict[str, Callable[[], object]] = {}
        self._looking_for = set[str]()

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if name not in self.actions or name in self._looking_for:
            return None
        self._looking_for.add(name)
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._looking_for.discard(name)
        if spec is not None and spec.loader is not None:
            execute = spec.loader.exec_module

            def execute_then_act(module: ModuleType) -> None:
                execute(module)
                if module.__name__ == name:  # An archive has one loader for all its modules.
                    self.actions[name]()

            spec.loader.exec_module = execute_then_act  # type: ignore[method-assign]
        return spec


_watcher = _Watcher()


def after_import(name: str, action: Callable[[], object]) -> None:
    """Calls `action` now if the module has been imported, and otherwise whenever it is."""
    if name in sys.modules:
        action()
        return
    if name not in _watcher.actions or _watcher not in sys.meta_path:
        sys.meta_path[:] = [_watcher, *(it for it in sys.meta_path if it is not _watcher)]
    _watcher.actions[name] = action


def is_importing(frame: FrameType | None) -> bool:
    while frame is not None and not frame.f_code.co_filename.startswith("<frozen importlib."):
        frame = frame.f_back
    return frame is not None
