"""Actors, with Ray's API. `docs/actors.md` has the rules, and `docs/design/actors.md` the protocol.

An actor's life is a task whose function is its class: `classes` submits it, and `serving` runs it.
"""

from tenure._actors.classes import ActorClass
from tenure._actors.handles import ActorHandle, ActorMethod, kill
from tenure._actors.interface import method
from tenure._actors.names import get_actor
from tenure._actors.serving import exit_actor

__all__ = ["ActorClass", "ActorHandle", "ActorMethod", "exit_actor", "get_actor", "kill", "method"]
