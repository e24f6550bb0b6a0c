"""The record of how long each test takes. As a program, it rewrites the record from JUnit files.

The record has the seconds of each test function's longest case. It names only the function, so an entry
stays true when its file is moved or renamed. A wrong or missing entry changes only the order of a run.
"""

import sys
from pathlib import Path
from xml.etree import ElementTree

RECORD = Path(__file__).with_name("durations.txt")


def function_of(case: str) -> str:
    return case.partition("[")[0]


def read_record() -> dict[str, int]:
    return {name: int(seconds) for name, seconds in map(str.split, RECORD.read_text().splitlines())}


def measure(reports: list[Path]) -> dict[str, int]:
    longest: dict[str, int] = {}
    for report in reports:
        for case in ElementTree.parse(report).iter("testcase"):
            if (name := function_of(case.get("name", ""))).startswith("test"):
                longest[name] = max(longest.get(name, 0), int(float(case.get("time", 0))))
    return longest


if __name__ == "__main__":
    if not (measured := measure([Path(it) for it in sys.argv[1:]])):
        sys.exit("There are no results to record. Run `make test` first.")
    RECORD.write_text("".join(f"{name} {seconds}\n" for name, seconds in sorted(measured.items())))
