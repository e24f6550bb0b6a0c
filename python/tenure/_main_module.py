"""Lets `pickle` and `multiprocessing` find the running task's copy of the script as `__main__`.

Each function has its own copy, so no module can be it. The worker's `__main__` looks names up instead.
"""

import sys
from collections.abc import Callable, Iterable
from types import FunctionType, ModuleType


def install(definitions: Callable[[], Iterable[type | FunctionType]]) -> None:
    """Of the definitions that have one name, the first counts. So no lambda is found, as in one process."""

    def find(name: str) -> object:
        for it in definitions():
            if it.__qualname__ == name != "<lambda>" and it.__module__ == "__main__":
                return it
        raise AttributeError(f"This task's function and arguments do not mention the script's {name!r}.")

    # The fork server's own names, such as `main`, would hide the script's.
    attributes = {name: it for name, it in vars(sys.modules["__main__"]).items() if name.startswith("__")}
    sys.modules["__main__"] = module = ModuleType("__main__")
    vars(module).update(attributes, __getattr__=find)
