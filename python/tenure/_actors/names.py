"""Finding an actor by its name, and giving a new one its name."""

import shlex
import time
from typing import Any

from tenure import _native
from tenure._actors.handles import ActorHandle
from tenure._api import runs, session
from tenure._api.options import check_name
from tenure.exceptions import ActorUnavailableError

_PATIENCE_S = 60
"""It outlasts the verdict on a silent node, and the lease of an actor that may still be running there."""
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.002, 0.5


def get_actor(name: str, namespace: str | None = None) -> ActorHandle[Any]:
    """A handle of the live actor that has this name. The default namespace is the one that `init` was given.

    Raises:
        ValueError: There is no such actor.
        ActorUnavailableError: The head, or a job that might have it, has not answered for a minute.
    """
    if (found := settle(check_name("name", name), namespace, None)) is None:
        raise ValueError(
            f"Failed to look up actor with name {name!r} in {where(namespace)}. It has not been created, has "
            "died, or is in another namespace. An actor dies when its last handle is dropped."
        )
    runs.note_effect(runs.ACTOR)
    return found


def where(namespace: str | None) -> str:
    namespace = namespace or session.job_namespace
    return "this job's own namespace" if namespace is None else f"the namespace {namespace!r}"


def settle(name: str, namespace: str | None, new: ActorHandle[Any] | None) -> ActorHandle[Any] | None:
    """Returns the actor that has the name. If it was free, that is `new`, which then starts."""
    client, claim = session.client(), None if new is None else (new._tenure_life, new._tenure_description)
    namespace = session.job_namespace if namespace is None else check_name("namespace", namespace)
    deadline, pause = time.monotonic() + _PATIENCE_S, _FIRST_PAUSE_S
    while True:
        is_last_try = time.monotonic() > deadline
        holder = _native.holder_of_name(client, namespace, name, claim)
        if not isinstance(holder, str):
            life, description = holder
            if new is not None and life == new._tenure_life.binary():
                return new
            # Its last handle may have been dropped since the answer. The name is then about to be free.
            if not _native.is_dead_handle(found := client.load_name(life)):
                return ActorHandle(found, description)
        elif new is None and holder != "unknown":
            return None
        if is_last_try:
            raise ActorUnavailableError(_why_unsettled(name, namespace, holder == "stranded"))
        time.sleep(pause)
        pause = min(2 * pause, _LONGEST_PAUSE_S)


def _why_unsettled(name: str, namespace: str | None, is_stranded: bool) -> str:
    if is_stranded:
        command = shlex.join(["tenure", "release", name, "--namespace", str(namespace)])
        return (
            f"The name {name!r} in {where(namespace)} belongs to an actor that may still be running, since "
            "its node and its creator's have both fallen silent. Once you know that they have stopped, "
            f"run: {command}"
        )
    return (
        f"It is not known which actor has the name {name!r} in {where(namespace)}, because the head or "
        "a node that might know does not answer. A shared name is given out only by a head. Try again."
    )
