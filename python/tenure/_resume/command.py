"""`tenure runs`, which lists the runs at an address or prunes them. It is given its options as JSON."""

import contextlib
import json
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from tenure._resume.documents import DamagedError
from tenure._resume.run import LEASE_S, Run
from tenure._storage import Storage, open_address
from tenure.exceptions import ResumeError

_DEPTH = 3
_THREADS = 32


class Summary(NamedTuple):
    address: str
    state: str
    checkpoints: int = 0
    last_active: float = 0.0
    driver: str = ""


def runs_in(storage: Storage, depth: int = _DEPTH) -> Iterator[Run]:
    if (run := Run(storage)).exists():
        yield run
    elif depth:
        for name in storage.names():
            yield from runs_in(storage.under(name), depth - 1)


def summarize(run: Run) -> Summary:
    """A submitted job may be between two drivers, or its script may save nothing."""
    own, submissions = (
        _of_claims(run),
        sorted(map(_of_claims, run.submissions()), key=lambda it: it.last_active),
    )
    if submissions and (not own.last_active or submissions[-1].state == "running"):
        own = own._replace(state=submissions[-1].state, last_active=submissions[-1].last_active)
    return own


def _of_claims(run: Run) -> Summary:
    try:
        last = run.last_claim()
    except DamagedError:
        return Summary(run.storage.address, "damaged")
    if last is None:
        return Summary(run.storage.address, "abandoned")
    state = "finished" if last.is_end else "abandoned"
    if (lease := run.lease(last)) is None:
        return Summary(run.storage.address, state, last_active=last.time)
    if not lease.has_surely_ended() and time.time() - lease.time < LEASE_S:
        state = "running"
    return Summary(run.storage.address, state, lease.checkpoints, lease.time, f"{lease.host}:{lease.pid}")


def prune(run: Run, older_than_s: float) -> Summary:
    """The listing trusts clocks, but this watches the lease. It closes the run first, which fences it."""
    if time.time() - (summary := summarize(run)).last_active < older_than_s:
        return summary
    for each in [*(submissions := run.submissions()), run]:
        with contextlib.suppress(DamagedError):
            last = each.last_claim()
            if last and (each is run or not last.is_end) and (each.live_driver(last) or not each.close(last)):
                return summary._replace(state="running")
    for each in submissions:
        for name in "job", "folder.tar.gz":
            each.storage.remove(name)
        each.delete()
    run.delete()
    return summary._replace(state="pruned")


def _table(summaries: list[Summary]) -> str:
    rows = [("RUN", "STATE", "CHECKPOINTS", "LAST ACTIVE", "DRIVER")]
    for it in summaries:
        when = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(it.last_active)) if it.last_active else ""
        rows.append((it.address, it.state, f"{it.checkpoints:,}", when, it.driver))
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def main() -> None:
    options = json.loads(sys.argv[1])
    act = (lambda run: prune(run, options["older_than"] * 24 * 3600)) if options["prune"] else summarize
    try:
        with ThreadPoolExecutor(_THREADS) as threads:
            summaries = list(threads.map(act, runs_in(open_address(options["place"]))))
    except (OSError, ValueError, ImportError, ResumeError) as error:
        sys.exit(f"error: {error}")
    if options["json"]:
        print(json.dumps({"runs": [it._asdict() for it in summaries]}))
    else:
        print(_table(summaries) if summaries else f"There are no runs at {options['place']}.")


if __name__ == "__main__":
    main()
