"""An audit of the promises, written apart from the code and from chaos.py. journal/audit.md lists them.

    python audit.py [--seed N] [--seconds 75] [--standbys] [--crowd] [--without NAME ...]
    python audit.py --judge FOLDER

Drivers on hosts of their own lend to each other, while drivers, nodes, workers, disks and the head fail
independently, and a stranger tries every door. All that clients send and get back is recorded and then judged.
Each run first shows that the judge can fail. A failed run keeps its record and logs. It needs root.
"""

import argparse
import os
import shutil
import sys
import tempfile
from pathlib import Path

from auditing import client, forgeries, judge, nemesis, record
from harness import sandbox

AFTERMATH_S = 300


def report(folder: Path) -> bool:
    events = record.load(folder)
    print(judge.summary(events))
    findings = judge.findings(events)
    for finding in findings[:20]:
        print(f"BROKEN {finding.promise}: {finding.detail}")
    print(f"{len(findings)} findings")
    return not findings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--seconds", type=float, default=75, help="of faults; the ending takes up to a minute"
    )
    parser.add_argument("--standbys", action="store_true", help="three heads, and three members of etcd")
    parser.add_argument("--crowd", action="store_true", help="24 more nodes, so that there are hubs")
    parser.add_argument(
        "--without", nargs="+", default=[], choices=[*client.MOVES, *nemesis.FAULTS], metavar="NAME"
    )
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="judge a record that was kept")
    options = parser.parse_args()
    print(f"the judge caught all {forgeries.try_all()} forgeries")
    if options.judge:
        return not report(options.judge)

    folder = Path(tempfile.mkdtemp(prefix="audit"))
    os.environ["AUDIT_FOLDER"] = str(folder)
    arguments = [options.seed, options.seconds, options.without, options.standbys, options.crowd]
    ending = sandbox.run("auditing.site:run", arguments, "tenure", options.seconds + AFTERMATH_S)
    print(f"seed {options.seed}: {ending.detail}")
    if report(folder) and ending.passed:
        shutil.rmtree(folder)
        return 0
    print(f"the record and the logs are in {folder}")
    return 1


if __name__ == "__main__":
    sys.exit(main())
