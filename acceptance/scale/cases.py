"""The command line of a benchmark whose cases each have a goal, and run in a sandbox of their own."""

import argparse
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from scale.sandbox import report, run_sandboxed


@dataclass(frozen=True)
class Options:
    seed: int
    scale: float
    control: bool

    def scaled(self, size: int, unit: int = 1) -> int:
        return max(1, round(size * self.scale / unit)) * unit


Outcome = tuple[bool, str]
"""Whether the goal is met, and the figure."""

Case = Callable[[Options], Outcome]


class Cases:
    def __init__(self) -> None:
        self._cases: dict[str, tuple[Case, str]] = {}

    def add(self, goal: str) -> Callable[[Case], Case]:
        def register(function: Case) -> Case:
            self._cases[function.__name__] = function, goal
            return function

        return register

    def run(self, description: str | None) -> int:
        """Runs the cases that the command line names, and returns the exit status."""
        cases = self._cases
        parser = argparse.ArgumentParser(
            description=description, formatter_class=argparse.RawTextHelpFormatter
        )
        parser.add_argument("names", nargs="*", metavar="NAME", help="default: all of\n" + "\n".join(cases))
        parser.add_argument("--seed", type=int, default=1, help="decides whatever a case draws at random")
        parser.add_argument("--scale", type=float, default=1.0, help="multiplies each case's size")
        parser.add_argument("--control", action="store_true", help="runs the variants that should pass")
        parser.add_argument("--inside", help=argparse.SUPPRESS)
        arguments = parser.parse_args()
        if unknown := [name for name in arguments.names if name not in cases]:
            parser.error(f"no such case: {', '.join(unknown)}")
        if arguments.scale <= 0:
            parser.error("the scale must be above 0")
        options = Options(arguments.seed, arguments.scale, arguments.control)
        if arguments.inside:
            report(*cases[arguments.inside][0](options))

        command = [str(Path(sys.argv[0]).resolve()), f"--seed={options.seed}", f"--scale={options.scale}"]
        command += ["--control"] if options.control else []
        are_all_met = True
        for name in arguments.names or cases:
            is_met, figure = run_sandboxed([*command, f"--inside={name}"], 600 * max(1, options.scale))
            label = f"{name} (control)" if options.control else name
            print(f"{'ok  ' if is_met else 'MISS'} {label}: {figure}. Goal: {cases[name][1]}.", flush=True)
            are_all_met &= is_met
        return 0 if are_all_met else 1
