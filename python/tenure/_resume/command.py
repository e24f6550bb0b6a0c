"""`tenure runs`, which lists, prunes or reopens the runs at an address. It is given its options as JSON."""

import json
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from tenure._api.job_notes import INNER_RUNS
from tenure._resume import pruning
from tenure._resume.contents import Contents, submissions_of, submitted_at
from tenure._resume.index import Index
from tenure._resume.notices import warn
from tenure._resume.run import KEPT_VALUES, LEASE_S, SUBMITTED_AS, Claim, Run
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


def runs_in(storage: Storage, troubles: list[str], depth: int = _DEPTH) -> Iterator[Run]:
    if Contents.of(run := Run(storage)).claims or submissions_of(run):
        yield run
        yield from runs_in(storage.under(INNER_RUNS), troubles, depth=1)
        return
    for name in storage.names() if depth else ():
        try:
            yield from runs_in(storage.under(name), troubles, depth - 1)
        except PermissionError:
            warn(f"{storage.under(name).address!r} is left out, since this user may not read it.")
        except (OSError, ResumeError) as error:
            troubles.append(str(error))


def summarize(run: Run) -> Summary:
    return _summary(Contents.of(run), submissions_of(run))


def _summary(contents: Contents, submissions: list[Contents]) -> Summary:
    """A submitted job may be between two drivers, or its script may save nothing."""
    own, jobs = _of_claims(contents), list(map(_of_claims, submissions))
    latest = max(jobs, key=lambda it: (it.state == "running", it.last_active), default=own)
    state = latest.state if not contents.claims or latest.state == "running" else own.state
    return own._replace(state=state, last_active=max(it.last_active for it in (own, *jobs)))


def _of_claims(contents: Contents) -> Summary:
    run, last = contents.run, contents.last
    if last is None:
        return Summary(run.storage.address, "abandoned", last_active=submitted_at(run))
    state = "damaged" if contents.is_damaged else "finished" if last.is_end else "abandoned"
    if (lease := run.lease(last)) is None:
        return Summary(run.storage.address, state, last_active=last.time)
    if not lease.has_surely_ended() and time.time() - lease.time < LEASE_S:
        state = "running"
    return Summary(run.storage.address, state, lease.checkpoints, lease.time, f"{lease.host}:{lease.pid}")


def prune(run: Run, older_than_s: float) -> Summary:
    own, submissions = Contents.of(run), submissions_of(run)
    summary = _summary(own, submissions)
    if older_than_s and not 0 < summary.last_active <= time.time() - older_than_s:
        return summary
    if not older_than_s and pruning.may_have_a_silent_driver(own):
        if summary.state != "running":
            why = f"its driver {summary.driver} may only be paused or cut off"
            warn(printable(f"{summary.address} is spared: {why}. Prune it there, or with --older-than."))
        return summary
    return summary._replace(state="pruned" if pruning.prune(own, submissions) else "running")


def reopen(run: Run) -> Summary:
    """It adds a launch that inherits all that the run had at its end, and does nothing."""
    with run.explaining_errors("reopen"):
        if (end := run.last_claim()) is not None and end.is_end:
            if KEPT_VALUES not in end.manifest:
                raise ResumeError("it ended in a success, and its checkpoints have been deleted.")
            index = Index(run.storage, run.claim(end.number - 1))
            manifest = {key: it for key, it in index.manifest.items() if key != SUBMITTED_AS}
            claim = Claim.after(end)._replace(manifest=manifest, segments=[*index.segments.items()])
            if not run.make(claim):
                raise ResumeError("another driver has just launched it afresh.")
            run.renew(claim, index.count, is_released=True)
            run.keep_copy(claim)
    return summarize(run)


def printable(text: str) -> str:
    """Another user's text must not act on the terminal."""
    return "".join(it if it.isprintable() else ascii(it)[1:-1] for it in text)


def _table(summaries: list[Summary]) -> str:
    rows = [("RUN", "STATE", "CHECKPOINTS", "LAST ACTIVE", "DRIVER")]
    for it in summaries:
        when = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(it.last_active)) if it.last_active else ""
        rows.append((printable(it.address), it.state, f"{it.checkpoints:,}", when, printable(it.driver)))
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def main() -> None:
    options = json.loads(sys.argv[1])
    troubles: list[str] = []

    def act(run: Run) -> Summary | None:
        """One run's failure must not hide what was done to the others."""
        try:
            if options["prune"]:
                return prune(run, options["older_than"] * 24 * 3600)
            return reopen(run) if options["reopen"] else summarize(run)
        except (OSError, ResumeError) as error:
            troubles.append(f"{run.storage.address}: {error}")
            return None

    try:
        with ThreadPoolExecutor(_THREADS) as threads:
            summaries = [
                it for it in threads.map(act, runs_in(open_address(options["place"]), troubles)) if it
            ]
    except (OSError, ValueError, ImportError, ResumeError) as error:
        sys.exit(f"error: {printable(str(error))}")
    if options["json"]:
        print(json.dumps({"runs": [it._asdict() for it in summaries]}))
    elif summaries or not troubles:
        print(_table(summaries) if summaries else f"There are no runs at {options['place']}.")
    if troubles:
        sys.exit("\n".join(f"error: {printable(it)}" for it in troubles))


if __name__ == "__main__":
    main()
