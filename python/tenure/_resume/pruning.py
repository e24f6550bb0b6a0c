"""Deletes a run. It deletes only what it had listed before it found that nobody was using the run."""

import errno
import time

from tenure._resume import processes
from tenure._resume.contents import Contents, start_of_claim, submissions_of, submitted_at
from tenure._resume.run import SUBMITTED_AS, Run, claim_path
from tenure._storage import open_address

_TAKEOVER_S = 40.0
"""A node that stands by has launched a job again within this time."""
_RECENT_S = 3600.0
"""It leaves room for clocks that differ."""
_NEWS_S = 3.0
"""The nodes that stand by, and so `tenure wait`, have read a job's outcome within this time."""
_POLL_S = 0.5


def prune(own: Contents, submissions: list[Contents]) -> bool:
    """False if the run is in use."""
    unfinished = [it for it in submissions if not (it.last and it.last.is_end)]
    if any(map(_has_live_process, [*submissions, own])) or any(map(_is_taken_over, unfinished)):
        return False
    if _is_of_a_running_job(own):
        return False
    if any(map(_has_just_ended, submissions)):
        time.sleep(_NEWS_S)
    known = {it.run.storage.address for it in submissions}
    if any(it.run.storage.address not in known for it in submissions_of(own.run)):
        return False
    try:
        is_closed = all(map(_close, [*unfinished, own]))
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        # Nor has a new driver had room for a claim. One that comes now finds no index, and starts afresh.
        own.run.delete_values(before=max(own.claims, default=0) + 1)
        for each in submissions:
            each.run.storage.remove("folder.tar.gz")
        is_closed = all(map(_close, [*unfinished, own]))
    if is_closed:
        for each in submissions:
            for name in "folder.tar.gz", "job":
                each.run.storage.remove(name)
            _delete(each)
        _delete(own)
    return is_closed


def may_have_a_silent_driver(own: Contents) -> bool:
    """A driver on another machine that has not said that it left may only be paused or cut off."""
    if own.last is None or own.last.is_end or (lease := own.run.lease(own.last)) is None:
        return False
    is_elsewhere = lease.processes is None or lease.processes != processes.table()
    job = _job_of(own)
    has_left = lease.is_released or bool(job and job.last and job.last.is_end)
    return is_elsewhere and not has_left


def _job_of(own: Contents) -> Contents | None:
    """The submission whose script made the run's last launch. It may be stored in another run."""
    address = own.last.manifest.get(SUBMITTED_AS) if own.last else None
    return Contents.of(Run(open_address(address))) if address else None


def _is_of_a_running_job(own: Contents) -> bool:
    """One that is stored in the run itself has been looked at already."""
    job = _job_of(own)
    if job is None or job.last is None or job.last.is_end:
        return False
    is_inside = job.run.storage.address.rpartition("/")[0] == own.run.storage.address
    return not is_inside and (_has_live_process(job) or _is_taken_over(job))


def _has_live_process(contents: Contents) -> bool:
    """It watches the lease, and so trusts no clock. The launch before an end may still be at work."""
    if (last := contents.last) is None or (last.is_end and not contents.folders):
        return False
    launch = last._replace(folder=contents.folders[-1]) if last.is_end else last
    lease = contents.run.lease(launch)
    return bool((lease and lease.is_surely_held()) or contents.run.live_driver(launch))


def _is_taken_over(submission: Contents) -> bool:
    """A submitted job has no lease between two launches, or before its first."""
    run, last = submission.run, submission.last
    active_at = (run.lease(last) or last).time if last else submitted_at(run)
    deadline = time.monotonic() + (_TAKEOVER_S if time.time() - active_at < _RECENT_S else 0)
    while start_of_claim(run, last.number + 1 if last else 1) is None:
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_S)
    return True


def _has_just_ended(submission: Contents) -> bool:
    if (last := submission.last) is None or not submission.folders:
        return False
    lease = submission.run.lease(last._replace(folder=submission.folders[-1]))
    return time.time() - max(last.time, lease.time if lease else 0) < _TAKEOVER_S


def _close(contents: Contents) -> bool:
    """That fences it. False if a launch has begun since it was listed."""
    if (last := contents.last) is None:
        return True
    if not contents.run.close(last):
        return False
    contents.claims[last.number + 1] = start_of_claim(contents.run, last.number + 1) or b""
    return True


def _delete(contents: Contents) -> None:
    """The last claim goes last, so that a prune which is cut short can be repeated."""
    for folder in contents.folders:
        contents.run.storage.remove(folder)
    for number, start in contents.claims.items():
        # Another prune may have finished first, and a new run may have this number.
        if start_of_claim(contents.run, number) == start:
            contents.run.storage.remove(claim_path(number))
