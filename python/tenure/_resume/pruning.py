"""Deletes a run. It deletes only what it had listed before it found that nobody was using the run."""

import errno
import time

from tenure._resume.contents import Contents, start_of_claim, submissions_of, submitted_at
from tenure._resume.run import claim_path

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
