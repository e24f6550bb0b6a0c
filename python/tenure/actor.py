"""The classes of actors and of their handles, and `exit_actor`, where Ray has them."""

from tenure._actors import ActorClass, ActorHandle, ActorMethod, exit_actor, method

__all__ = ["ActorClass", "ActorHandle", "ActorMethod", "exit_actor", "method"]
