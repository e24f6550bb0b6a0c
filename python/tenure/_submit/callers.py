"""What each caller may ask of an agent, in a cluster whose members have certificates.

A script runs in the name that its submission's files give, and a user may be able to edit those. So an agent
takes a submission up only for the user whom it names, or for another agent that already has it in that name.
"""

_LOOKING = {"check", "find", "running"}
_SUBMITTING = {"upload", "announce"}
_FOR_OWN_JOBS = {"store", "start", "stand_by", "read"}
_KILLING = {"kill", "kill_stored"}


class NotAllowedError(Exception):
    def __str__(self) -> str:
        """`tenure kill` knows it by these first words."""
        return f"not allowed: {self.args[0]}"


def vet(caller: str, request: str, arguments: dict[str, object]) -> dict[str, object]:
    """The arguments to call that method of `Agent` with. Its `user` is the only one whose jobs it acts on.

    The node has written `caller`. It is `user/NAME`, `admin/NAME`, `task/NODE`, or `member` for one that may
    speak for anybody, as all may in a cluster with a secret.
    """
    rank, _, name = caller.partition("/")
    if rank == "member" or request in _LOOKING:
        return arguments
    if rank == "task":
        if request == "read":
            return arguments | {"user": caller}  # No user has such a name.
        raise NotAllowedError("a task may look at the cluster, and may not change it")
    if request in _SUBMITTING:
        return arguments
    if request in _FOR_OWN_JOBS:
        return arguments | {"user": name}
    if request in _KILLING:
        return arguments | {"by": name, "user": None if rank == "admin" else name}
    raise NotAllowedError(f"only another agent may ask for {request}")
