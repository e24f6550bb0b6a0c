"""A class that a task first meets after its start, as in a queue's items, follows the driver.

A newer pickle replaces it until the task has changed it, as by filling a memo. From then on **each global of
its methods that only the driver has changed gets the newer value.**
"""

from typing import Any

from tenure._inspection import reach
from tenure._values import class_digests
from tenure._values.assignments import Reporting


class LateClass:
    def __init__(self, cls: type, body: dict[str, Any]) -> None:
        """The class has just been given these attributes."""
        self._sent, self._as_set = class_digests.of(body), class_digests.of(dict(vars(cls)))
        self._globals = _globals_of(body)
        self._digests = {name: _digest_of(it) for name, it in _data_in(self._globals).items()}

    def gives_way_to(self, cls: type, body: dict[str, Any]) -> bool:
        """Whether these newer attributes are to replace the class's. If not, it takes what it can of them."""
        if class_digests.of(body) == self._sent:
            return False
        if class_digests.of(dict(vars(cls))) == self._as_set:
            return True
        if isinstance(self._globals, Reporting):  # Others may be the task's own, which stay as at its call.
            for name, value in _data_in(_globals_of(body)).items():
                known, digest = self._digests.get(name), _digest_of(value)
                if known != digest and known == _digest_of(self._globals.get(name)):
                    self._globals.set(name, value)
                    self._digests[name] = digest
            self._sent = class_digests.of(body)
        return False


def _globals_of(body: dict[str, Any]) -> dict[str, Any]:
    """The script's functions in one pickle have one dict."""
    functions = reach.functions_among(reach.objects_in(body.values()))
    return next((it.__globals__ for it in functions if it.__globals__.get("__name__") == "__main__"), {})


def _data_in(namespace: dict[str, Any]) -> dict[str, object]:
    return {
        name: it for name, it in namespace.copy().items() if name[:2] != "__" and not reach.is_code(type(it))
    }


def _digest_of(value: object) -> str:
    return class_digests.of({"value": value})
