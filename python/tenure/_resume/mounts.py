"""Refuses a run whose shared folder is not mounted."""

from tenure._resume.contents import Contents
from tenure._resume.run import Run
from tenure._storage import open_address
from tenure._storage.mounts import remember as remember
from tenure._storage.mounts import why_absent
from tenure.exceptions import ResumeError


def check(address: str) -> None:
    if why := why_absent(address, _has_no_open_run):
        raise ResumeError(f"Cannot open the run at {address}: {why}")


def _has_no_open_run(address: str) -> bool:
    """An address that has nothing at all may only be away."""
    last = Contents.of(Run(storage := open_address(address))).last
    return last.is_end if last else bool(storage.names())
