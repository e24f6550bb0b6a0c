"""Follows a read that a fault has failed into the calls that its reader wakes, and into the actor.

`actors/disturbances.rs` records such reads, and refuses the answers that they may have decided.
"""

import sys
from collections.abc import Callable
from contextvars import Context
from typing import Any

from tenure import _state
from tenure._api import cluster
from tenure._inspection import digests
from tenure._native import ActorServer
from tenure._script_globals import namespaces

_HANDING_OVER = "Lock._wake_up_first", "Semaphore._wake_up_next"
"""These wake another call, and tell it nothing."""

loop: Any = None
"""An async actor's."""


def watch_actor() -> Callable[[], bool]:
    """It comes before the method sees the error. Returns what tells whether the actor has changed since."""
    before = _digests()
    return lambda: before != _digests()


def follow_wakings() -> bool:
    """Returns whether it can. It begins at the first such read, since it slows every step of the loop."""
    if loop is not None:
        loop.call_soon = _call_soon
    return loop is not None


def _call_soon(callback: Callable[..., object], *args: object, context: Context | None = None) -> Any:
    if context is not None and sys._getframe(1).f_code.co_qualname not in _HANDING_OVER:
        ActorServer.share_failed_reads(context)
    return type(loop).call_soon(loop, callback, *args, context=context)


def _digests() -> object:
    actor: Any = cluster.running_actor
    script = {name: it for name, it in namespaces.of_the_running_task.copy().items() if name[:2] != "__"}
    try:
        own = digests.digest_of((actor.instance, script), _state.caller.scope())
        return own.digest, _state.current().facts.digests
    except Exception:  # It then counts as changed.
        return object()
