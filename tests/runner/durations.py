"""The record of what each test costs. As a program, it updates the record from JUnit files, and lists the costliest.

A line has a test function's name, the seconds of its longest case, and the CPU seconds of all its cases that ran.
It names only the function, so it stays true when a file is moved or renamed. A wrong or missing line changes only
the order of a run.
"""

import re
import sys
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

from runner import ROOT

RECORD = Path(__file__).with_name("durations.txt")
CPU_PROPERTY = "cpu_s"


class Cost(NamedTuple):
    longest_s: int = 0
    cpu_s: float = 0


def function_of(case: str) -> str:
    return case.partition("[")[0]


def read_record() -> dict[str, Cost]:
    rows = map(str.split, RECORD.read_text().splitlines())
    return {name: Cost(int(longest_s), float(cpu_s)) for name, longest_s, cpu_s in rows}


def measure(reports: list[Path]) -> dict[str, Cost]:
    costs: dict[str, Cost] = {}
    for report in reports:
        for case in ElementTree.parse(report).iter("testcase"):
            if (name := function_of(case.get("name", ""))).startswith("test"):
                cost = costs.get(name, Cost())
                cpu = case.find(f"properties/property[@name='{CPU_PROPERTY}']")
                costs[name] = Cost(
                    max(cost.longest_s, int(float(case.get("time", 0)))),
                    cost.cpu_s + (0 if cpu is None else float(cpu.get("value", 0))),
                )
    return costs


def defined_functions() -> set[str]:
    texts = (path.read_text() for path in (ROOT / "tests").rglob("*.py"))
    return {name for text in texts for name in re.findall(r"\bdef (test\w+)", text)}


def main() -> None:
    if not (measured := measure([Path(argument) for argument in sys.argv[1:]])):
        sys.exit("There are no results to record. Run `make test` first.")
    defined = defined_functions()
    costs = {name: cost for name, cost in read_record().items() if name in defined} | measured
    lines = (f"{name} {cost.longest_s} {cost.cpu_s:.0f}\n" for name, cost in sorted(costs.items()))
    RECORD.write_text("".join(lines))
    print(f"The tests took {sum(cost.cpu_s for cost in costs.values()) / 60:.0f} CPU minutes. The costliest:")
    for name in sorted(costs, key=lambda name: -costs[name].cpu_s)[:20]:
        print(f"{costs[name].cpu_s:6.0f} s  {name}")


if __name__ == "__main__":
    main()
