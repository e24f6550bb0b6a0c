"""A small disk and a small machine for a node, so that it can run out of either and harm nothing. Both need root."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from cluster import wait_until

CGROUPS = Path("/sys/fs/cgroup")


class CannotConfine(Exception):
    """This machine does not let the process make a control group with a memory limit."""


def small_disk(folder: Path, size: int) -> list[str]:
    """A command prefix that puts a file system of this size on the folder, for that command alone."""
    return ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size={size} disk {folder} && exec "$@"', "sh"]


@contextlib.contextmanager
def small_machine(size: int) -> Iterator[list[str]]:
    """A command prefix that limits memory. The group is inside this process's own, whose limits still apply."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    controller, limit = ("memory", "memory.limit_in_bytes") if "memory" in paths else ("", "memory.max")
    group = CGROUPS / controller / paths[controller].lstrip("/") / f"small-machine-{os.getpid()}"
    with contextlib.ExitStack() as stack:
        try:
            group.mkdir()
            stack.callback(_remove, group)
            with (group / limit).open("r+") as file:
                file.write(str(size))
        except OSError as error:
            raise CannotConfine(f"cannot limit memory in {group}: {error}") from error
        yield ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]


def _remove(group: Path) -> None:
    def is_removed() -> bool:
        with contextlib.suppress(OSError):  # its last processes are still dying
            group.rmdir()
        return not group.exists()

    wait_until(is_removed, 60, f"{group} to empty")
