"""An audit of the promises for many jobs and sick machines. journal/audit.md lists them.

    python audit_jobs.py --theme THEME [--seed N] [--seconds 70] [--without NAME ...]
    python audit_jobs.py --judge FOLDER

Four jobs keep eight nodes full, on default settings, while the faults of one theme strike. Every attempt,
answer and fault is recorded and then judged. Each run first shows that the judge can fail. A failed run keeps
its record and logs. It needs root.
"""

import argparse
import os
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from auditing import record
from auditing.jobs import client, forgeries, judge, nemesis
from harness import sandbox

AFTERMATH_S = 300
SHOWN = 8


def report(folder: Path) -> bool:
    events = record.load(folder)
    print(judge.summary(events))
    counts = Counter()
    for finding in judge.findings(events):
        counts[finding.promise] += 1
        if counts[finding.promise] <= SHOWN:
            print(f"BROKEN {finding.promise}: {finding.detail}")
    print(f"{counts.total()} findings", dict(counts) or "")
    return not counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--theme", choices=nemesis.THEMES, default="everything")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=70, help="of faults")
    names = [*(work.__name__ for work in client.WORK), *nemesis.FAULTS]
    parser.add_argument("--without", nargs="+", default=[], choices=names, metavar="NAME")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="judge a record that was kept")
    options = parser.parse_args()
    print(f"the judge caught all {forgeries.try_all()} forgeries")
    if options.judge:
        return not report(options.judge)

    folder = Path(tempfile.mkdtemp(prefix="audit"))
    os.environ["AUDIT_FOLDER"] = str(folder)
    arguments = [options.seed, options.seconds, options.without, options.theme]
    ending = sandbox.run("auditing.jobs.site:run", arguments, "tenure", options.seconds + AFTERMATH_S)
    print(f"{options.theme}, seed {options.seed}: {ending.detail}")
    if report(folder) and ending.passed:
        shutil.rmtree(folder)
        return 0
    print(f"the record and the logs are in {folder}")
    return 1


if __name__ == "__main__":
    sys.exit(main())
