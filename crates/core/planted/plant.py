"""Shows that the simulator and the model check can fail.

Builds a copy of the core that has every bug of `bugs.toml` behind a switch.
It then turns them on one at a time, and prints what found each. Fails if one is missed.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
CORE = "crates/core/src"
MISSED = "MISSED"
COPY = ROOT / "target/planted"

# rustfmt ends a function with a brace under its first word.
FUNCTION = re.compile(
    r"^(?P<indent> *)(?:pub(?:\(.+\))? )?fn (?P<signature>(?:.*[^;{\n]\n)*?.*)\{\n"
    r"(?P<body>(?:.*\n)*?)(?P=indent)\}$",
    re.MULTILINE,
)
SWITCH = """
fn planted() -> Option<usize> {
    static NUMBER: std::sync::LazyLock<Option<usize>> =
        std::sync::LazyLock::new(|| std::env::var("PLANTED").ok()?.parse().ok());
    *NUMBER
}
"""


class Model(TypedDict):
    scenario: str
    faults: list[str]


@dataclass(frozen=True)
class Bug:
    number: int
    name: str
    file: str
    find: str
    replace: str
    case: str | None = None
    model: Model | None = None

    def has_its_place(self) -> bool:
        path = ROOT / CORE / self.file
        text = path.read_text() if path.exists() else ""
        # Two bodies of a function that returns `impl Trait` would have different types.
        bodies = (it["body"] for it in FUNCTION.finditer(text) if "-> impl" not in it["signature"])
        return text.count(self.find) == 1 and any(self.find in body for body in bodies)


def with_switches(text: str, bugs: list[Bug]) -> str:
    """Gives each function one more body for each of its bugs."""

    def switched(function: re.Match[str]) -> str:
        sound = function["body"]
        arms = "".join(
            f"Some({bug.number}) => {{\n{sound.replace(bug.find, bug.replace)}}}\n"
            for bug in bugs
            if bug.find in sound
        )
        body = f"match crate::planted() {{\n{arms}_ => {{\n{sound}}}\n}}\n"
        return function[0].replace(sound, body) if arms else function[0]

    return FUNCTION.sub(switched, text)


class Tree:
    """A copy of the workspace with the bugs in it. Each search turns one on, or none."""

    def __init__(self, bugs: list[Bug], threads: int, seeds: int) -> None:
        self.threads, self.seeds = threads, seeds
        shutil.rmtree(COPY / "crates", ignore_errors=True)
        shutil.copytree(ROOT / "crates", COPY / "crates")
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(ROOT / name, COPY)
        for file in {bug.file for bug in bugs}:
            path = COPY / CORE / file
            path.write_text(with_switches(path.read_text(), [bug for bug in bugs if bug.file == file]))
        with (COPY / CORE / "lib.rs").open("a") as library:
            library.write(SWITCH)

    def failing_seed(self, bug: Bug | None) -> tuple[int, str] | None:
        """The lowest, and the rule that it breaks."""
        options = f"--seeds={self.seeds} --threads={self.threads} --failures=1"
        failure = self._search(bug, r"^seed (\d+): (\w+)", f"run --package=tenure-sim -- run {options}")
        return (int(failure[1]), failure[2]) if failure else None

    def failing_case(self, bug: Bug | None) -> str | None:
        among = bug.case if bug and bug.case else ""
        tests = f"test --package=tenure-sim --test=cases --test=election -- {among}"
        failure = self._search(bug, r"^test (\S+) \.\.\. FAILED", tests)
        return failure[1] if failure else None

    def broken_property(self, bug: Bug, model: Model) -> str | None:
        faults = " ".join(f"--faults={fault}" for fault in model["faults"])
        check = f"run --package=tenure-model -- {model['scenario']} {faults}"
        broken = self._search(bug, r"^broken: (.*)", check)
        return broken[1] if broken else None

    def _search(self, bug: Bug | None, pattern: str, cargo: str) -> re.Match[str] | None:
        verb, *args = cargo.split()
        command = ["cargo", verb, "--release", f"--jobs={self.threads}", *args]
        env = os.environ | {
            "CARGO_PROFILE_RELEASE_LTO": "off",
            "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": "16",
            "CARGO_PROFILE_RELEASE_DEBUG": "0",
            "CARGO_TARGET_DIR": str(COPY / "target"),
            "PLANTED": str(bug.number) if bug else "",
        }
        ran = subprocess.run(command, cwd=COPY, env=env, capture_output=True, text=True, check=False)
        if not ran.stdout:
            sys.exit(ran.stderr)
        return re.search(pattern, ran.stdout, re.MULTILINE)


def simulate(bugs: list[Bug], tree: Tree) -> Iterator[list[str]]:
    if failure := tree.failing_case(None) or tree.failing_seed(None):
        sys.exit(f"{failure} fails with nothing planted. Fix that first.")
    print("| Planted bug | Seeds to find it | Found by |\n|---|---|---|")

    def row(bug: Bug) -> list[str]:
        if not bug.case and (seed := tree.failing_seed(bug)):
            return [bug.name, str(seed[0] + 1), seed[1]]
        case, seeds = tree.failing_case(bug), "" if bug.case else f"not in {tree.seeds}"
        return [bug.name, seeds, f"`{case}`" if case else MISSED]

    # Most bugs name a single case, which takes one core.
    with ThreadPoolExecutor(2) as pool:
        yield from pool.map(row, bugs)


def explore(bugs: list[Bug], tree: Tree) -> Iterator[list[str]]:
    print("| Planted bug | Scenario | Faults | Property broken |\n|---|---|---|---|")
    for bug in bugs:
        if bug.model:
            broken = tree.broken_property(bug, bug.model) or MISSED
            yield [bug.name, bug.model["scenario"], ", ".join(bug.model["faults"]) or "none", broken]


def main() -> None:
    finders = {"simulator": simulate, "model": explore}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "check", choices=[*finders, "text"], help="`text` checks only that each can be planted"
    )
    parser.add_argument("only", nargs="?", default="", help="plant only the bugs whose names match this")
    parser.add_argument("--seeds", type=int, default=20_000, help="give up on a bug after this many")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    args = parser.parse_args()
    listed = tomllib.loads((HERE / "bugs.toml").read_text())["bug"]
    bugs = [Bug(number, **bug) for number, bug in enumerate(listed)]
    bugs = [bug for bug in bugs if re.search(args.only, bug.name)]
    if misplaced := [f"{bug.name}: {bug.file}" for bug in bugs if not bug.has_its_place()]:
        sys.exit(
            "\n".join(
                [
                    "The text of each of these must appear once, in a function's body. Update bugs.toml.",
                    *misplaced,
                ]
            )
        )
    if args.check == "text":
        return

    missed = 0
    for row in finders[args.check](bugs, Tree(bugs, args.threads, args.seeds)):
        print(f"| {' | '.join(row)} |", flush=True)
        missed += MISSED in row
    sys.exit(missed > 0)


if __name__ == "__main__":
    main()
