"""Looking at the cluster from a program: `explain`, `timeline` and `dashboard_url`."""

import json
import os
from typing import Any, overload

from tenure._api import session
from tenure._native import ObjectRef


class Explanation(dict[str, Any]):
    """The fields of `tenure explain --json`. It prints as `tenure explain` does."""

    def __init__(self, fields: dict[str, Any], text: str) -> None:
        super().__init__(fields)
        self._text = text

    def __repr__(self) -> str:
        return self._text


def explain(ref: ObjectRef[Any] | str, /) -> Explanation:
    """Says who owns a result, who holds it and why, where its copies are, and what it waits for.

    It takes a handle or its `hex()`. It reads no value, rebuilds nothing, and waits for no task.
    """
    if not isinstance(ref, ObjectRef | str):
        raise TypeError(f"explain() takes an ObjectRef or its hex(), not {type(ref).__name__}.")
    if isinstance(ref, ObjectRef):
        ref._check_usable()
    fields, text = session.client().explain(ref if isinstance(ref, str) else ref.hex())
    return Explanation(json.loads(fields), text)


@overload
def timeline(filename: None = None) -> list[dict[str, Any]]: ...
@overload
def timeline(filename: str | os.PathLike[str]) -> None: ...
def timeline(filename: str | os.PathLike[str] | None = None) -> list[dict[str, Any]] | None:
    """This job's recent tasks, as trace events. With a `filename`, it writes them for Perfetto to open."""
    events: list[dict[str, Any]] = json.loads(session.client().timeline())["traceEvents"]
    if filename is None:
        return events
    with open(filename, "w", encoding="utf-8") as file:
        file.write(json.dumps(events))
    return None


def dashboard_url() -> str:
    """Where a browser can see this cluster. Whoever has the address can look, so treat it as private."""
    return session.client().dashboard_url()
