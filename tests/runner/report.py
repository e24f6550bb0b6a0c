"""The end of a run's output: what the failed stages printed, each stage's time, and every failure."""

import re
from collections import Counter
from collections.abc import Sequence
from xml.etree import ElementTree

from runner.stages import Outcome

LOG_LINES = 300
# These match what cargo and the scenarios print.
TOTALS = re.compile(r"^(?:test result: \w+\. )?(\d+) passed[;,] (\d+) failed", re.MULTILINE)
FAILURE = re.compile(r"^(?:test .* \.\.\. FAILED|FAIL .*)$", re.MULTILINE)
FAILED_TARGET = re.compile(r"^make(?:\[\d+\])?: \*\*\* .*$", re.MULTILINE)


def results_of(outcome: Outcome) -> tuple[Counter[str], list[str]]:
    """The stage's counts and its failures. A stage that reports no cases counts as one."""
    counts: Counter[str] = Counter()
    log, junit = outcome.log.read_text(errors="replace"), outcome.log.with_suffix(".xml")
    if junit.exists():
        failures = []
        for case in ElementTree.parse(junit).iter("testcase"):
            if problems := [it for it in case if it.tag in ("failure", "error")]:
                reason = problems[0].get("message", "").partition("\n")[0]
                failures.append(f"{case.get('classname')}::{case.get('name')}: {reason[:160]}")
            else:
                counts["passed" if case.find("skipped") is None else "skipped"] += 1
    else:
        failures = [] if outcome.passed else FAILURE.findall(log)
        totals = TOTALS.findall(log)
        counts["passed"] = sum(int(passed) for passed, _ in totals) if totals else int(outcome.passed)
    if not outcome.passed and not failures:
        failures = FAILED_TARGET.findall(log) or [log.strip().rpartition("\n")[2]]
    counts["failed"] = len(failures)
    return counts, failures


def report(outcomes: Sequence[Outcome]) -> bool:
    """Prints the report, and returns whether everything passed."""
    for outcome in outcomes:
        if not outcome.passed:
            lines = outcome.log.read_text(errors="replace").splitlines()[-LOG_LINES:]
            print(f"\n===== The end of {outcome.log}", *lines, sep="\n")
    print("\n===== Stages")
    total: Counter[str] = Counter()
    failures = []
    for outcome in outcomes:
        counts, own_failures = results_of(outcome)
        total += counts
        failures += [f"{outcome.target}: {it}" for it in own_failures]
        print(f"{outcome}   {counts['passed']} passed, {counts['failed']} failed")
    if failures:
        print("\n===== Failures", *failures, sep="\n")
    print(f"\n{total['skipped']} cases were skipped, or failed as expected for a known issue.")
    print(f"{total['passed']} passed, {total['failed']} failed")
    return not failures
