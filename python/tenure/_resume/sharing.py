"""Finds out at `init` whether nodes that run as another user could save anything in this launch's folder."""

import contextlib
import os

from tenure._decorator import remote
from tenure._native import Client
from tenure._resume.run import Claim, Run
from tenure.exceptions import ResumeError, TenureError

_PATIENCE_S = 5.0
"""`init` does not wait longer for a worker. The saver warns if it cannot save."""


def check_nodes_may_write(client: Client, run: Run, claim: Claim) -> None:
    has_nodes = any(it["alive"] and it["id"] != client.node_id for it in client.nodes())
    if not (address := run.storage.address).startswith("/") or not has_nodes:
        return
    asking, user = remote(num_cpus=0, verify=False, name="check_access")(_user_shut_out_of), None
    with contextlib.suppress(TenureError):
        [user] = client.get([asking.remote(f"{address}/{claim.folder}", os.geteuid())], _PATIENCE_S)
    if user is not None:
        run.renew(claim, lease.checkpoints if (lease := run.lease(claim)) else 0, is_released=True)
        raise ResumeError(
            f"The nodes run as user {user}, who may not write to the run at {address}, so nothing could be "
            "saved. Keep runs in a folder of a group that has both users: install -d -g GROUP -m 2770 FOLDER"
        )


def _user_shut_out_of(folder: str, drivers_user: int) -> int | None:
    try:
        os.stat(folder)
    except OSError as error:
        if not isinstance(error, PermissionError):  # Such as a mount that is away, which may pass.
            return None
    return None if os.geteuid() == drivers_user or os.access(folder, os.W_OK) else os.geteuid()
