"""Finds out whether the nodes have this launch's folder, and whether their user could save anything in it."""

import contextlib
import os

from tenure._decorator import remote
from tenure._native import Client, ObjectRef
from tenure._resume.run import CLAIM_NAME
from tenure.exceptions import ResumeError, TenureError

_PATIENCE_S = 5.0
"""`init` does not wait longer for a worker. A later answer stops the launch."""


class Sharing:
    def __init__(self, client: Client, address: str, folder: str) -> None:
        self._client, self._address, self._folder = client, address, folder
        self._answer: ObjectRef[str | None] | None = None
        self._has_asked = not address.startswith("/")

    def check_at_the_start(self) -> None:
        """With no node, the first checkpoint asks."""
        nodes = {it["id"] for it in self._client.nodes() if it["alive"]}
        self._has_asked |= nodes == {self._client.node_id}
        if nodes:
            self.ask()
            self.check(_PATIENCE_S)

    def ask(self) -> None:
        if not self._has_asked:
            self._has_asked = True
            asking = remote(num_cpus=0, verify=False, name="check_access")(_problem_with)
            self._answer = asking.remote(self._address, self._folder, os.geteuid())

    def check(self, patience_s: float) -> None:
        """Raises if a worker has found a problem by then."""
        if (answer := self._answer) is None:
            return
        try:
            [problem] = self._client.get([answer], patience_s)
        except TenureError:
            return
        self._answer = None
        if problem is not None:
            raise ResumeError(problem)


def _problem_with(address: str, folder: str, drivers_user: int) -> str | None:
    has_a_run = False
    with contextlib.suppress(OSError):
        has_a_run = any(map(CLAIM_NAME.fullmatch, os.listdir(address)))
    try:
        os.stat(path := f"{address}/{folder}")
    except OSError as error:
        if has_a_run and isinstance(error, FileNotFoundError):
            return (
                f"The node {os.uname().nodename} has a run at {address}, which is not the same folder as the "
                "driver's. Mount the shared folder on both machines."
            )
        if not isinstance(error, PermissionError):  # Such as a mount that is away, which may pass.
            return None
    if os.geteuid() == drivers_user or os.access(path, os.W_OK):
        return None
    return (
        f"The nodes run as user {os.geteuid()}, who may not write to the run at {address}, so nothing could "
        "be saved. Keep runs in a folder of a group that has both users: install -d -g GROUP -m 2770 FOLDER"
    )
