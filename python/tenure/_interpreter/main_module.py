"""Where the script is: in a driver, and in a worker for `pickle` and `multiprocessing`.

In a worker each function has its own copy, so no module can be it. Its `__main__` looks names up instead.
"""

import sys
import threading
import traceback
from collections.abc import Callable, Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tenure._interpreter import bytecode
from tenure._interpreter.reducers import REGISTERED

_run_by_a_tool: dict[str, Any] | None = None
_sentinels: dict[tuple[type, str], object] = {}
_markers: dict[str, object] = {}
_names_of_markers: dict[int, str] = {}


def note_start_of_driver() -> None:
    """Under `python -m cProfile`, that tool is `__main__`, and the script's globals belong to no module."""
    global _run_by_a_tool
    tool = getattr(getattr(sys.modules.get("__main__"), "__spec__", None), "name", None)
    if tool in sys.stdlib_module_names:
        namespaces = (frame.f_globals for frame, _ in traceback.walk_stack(None))
        _run_by_a_tool = next((it for it in namespaces if it.get("__name__") == "__main__"), None)


def script_globals() -> dict[str, Any]:
    return _run_by_a_tool or getattr(sys.modules.get("__main__"), "__dict__", {})


def running_script() -> CodeType | None:
    top = sys._current_frames().get(threading.main_thread().ident or 0)
    frames = [it for it, _ in traceback.walk_stack(top) if it.f_globals is script_globals()] if top else []
    # It may be this very frame, and that cycle would keep the callers' handles until a collection.
    del top
    return frames[-1].f_code if frames else None


def may_bind_again(name: str) -> bool:
    """Only a driver that runs a file can rule that out. A notebook's next cell may define anything."""
    if "__file__" not in script_globals() or hasattr(sys, "ps1") or sys.flags.inspect:
        return True
    return (script := running_script()) is None or name not in bytecode.names_bound_once_by(script)


def may_be_sentinel(kind: Any) -> bool:
    is_by_name = getattr(kind, "__module__", "") == "__main__" and type(kind.__reduce__) is FunctionType
    is_plain = is_by_name and kind.__base__ is object and kind.__reduce_ex__ is object.__reduce_ex__
    return is_plain and kind not in REGISTERED


def reduce_sentinel(obj: object) -> Any:
    """A worker cannot look up the name that its `__reduce__` gives. One with attributes would lose them."""
    name = obj.__reduce__()
    is_named = type(name) is str and _sentinels.get((type(obj), name), script_globals().get(name)) is obj
    return (sentinel, (type(obj), name)) if is_named and not object.__getstate__(obj) else name


def sentinel(kind: type, name: str) -> object:
    """A process has one of each, since programs compare them by identity."""
    own = script_globals().get(name)
    return own if type(own) is kind else _sentinels.setdefault((kind, name), object.__new__(kind))


def reduce_marker(marker: object, is_driver: bool) -> Any:
    """After `MISSING = object()`, each process has one such object, whichever pickles bring it."""
    if is_driver and not is_marker(marker):
        for name in [name for name, it in script_globals().copy().items() if it is marker][:1]:
            _note_marker(f"{name} {len(_markers)}" if name in _markers else name, marker)
    return (_marker, (_names_of_markers[id(marker)],)) if is_marker(marker) else None


def is_marker(value: object) -> bool:
    return id(value) in _names_of_markers


def _marker(name: str) -> object:
    return _note_marker(name, object())


def _note_marker(name: str, new: object) -> object:
    marker = _markers.setdefault(name, new)
    _names_of_markers[id(marker)] = name
    return marker


def finder_of(definitions: Callable[[], Iterable[type | FunctionType]]) -> Callable[[str], object]:
    """Of the definitions that have one name, the first counts. So no lambda is found, as in one process."""

    def find(name: str) -> object:
        for it in definitions():
            if it.__qualname__ == name != "<lambda>" and it.__module__ == "__main__":
                return it
        raise AttributeError(f"This task's function and arguments do not mention the script's {name!r}.")

    return find


def install(definitions: Callable[[], Iterable[type | FunctionType]]) -> None:
    # The fork server's own names, such as `main`, would hide the script's.
    attributes = {name: it for name, it in vars(sys.modules["__main__"]).items() if name.startswith("__")}
    sys.modules["__main__"] = module = ModuleType("__main__")
    vars(module).update(attributes, __getattr__=finder_of(definitions))
