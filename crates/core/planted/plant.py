"""Shows that the simulator and the model check can fail.

Plants each bug of `bugs.toml` in a temporary copy of the core, one at a time, and prints what found it.
Fails if one is missed.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
CORE = "crates/core/src"
MISSED = "MISSED"


class Model(TypedDict):
    scenario: str
    faults: list[str]


@dataclass(frozen=True)
class Bug:
    name: str
    file: str
    find: str
    replace: str
    case: str | None = None
    model: Model | None = None

    def has_its_place(self) -> bool:
        path = ROOT / CORE / self.file
        return path.exists() and path.read_text().count(self.find) == 1


class Tree:
    """A copy of the workspace."""

    def __init__(self, path: Path, threads: int, seeds: int) -> None:
        self.path, self.threads, self.seeds = path, threads, seeds
        shutil.copytree(ROOT / "crates", path / "crates")
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(ROOT / name, path)

    @contextmanager
    def planted(self, bug: Bug) -> Iterator[None]:
        path = self.path / CORE / bug.file
        sound = path.read_text()
        path.write_text(sound.replace(bug.find, bug.replace))
        yield
        path.write_text(sound)

    def failing_seed(self) -> tuple[int, str] | None:
        """The lowest, and the rule that it breaks."""
        options = f"--seeds={self.seeds} --threads={self.threads} --failures=1"
        failure = self._search(r"^seed (\d+): (\w+)", f"run --package=tenure-sim -- run {options}")
        return (int(failure[1]), failure[2]) if failure else None

    def failing_case(self, among: str = "") -> str | None:
        failure = self._search(
            r"^test (\S+) \.\.\. FAILED", f"test --package=tenure-sim --test=cases --test=election -- {among}"
        )
        return failure[1] if failure else None

    def broken_property(self, model: Model) -> str | None:
        faults = " ".join(f"--faults={fault}" for fault in model["faults"])
        broken = self._search(r"^broken: (.*)", f"run --package=tenure-model -- {model['scenario']} {faults}")
        return broken[1] if broken else None

    def _search(self, pattern: str, cargo: str) -> re.Match[str] | None:
        verb, *args = cargo.split()
        command = ["cargo", verb, "--release", f"--jobs={self.threads}", *args]
        quickly = {"CARGO_PROFILE_RELEASE_LTO": "off", "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": "16"}
        env = os.environ | quickly | {"CARGO_TARGET_DIR": str(self.path / "target")}
        ran = subprocess.run(command, cwd=self.path, env=env, capture_output=True, text=True, check=False)
        if not ran.stdout:
            sys.exit(ran.stderr)
        return re.search(pattern, ran.stdout, re.MULTILINE)


def simulate(bugs: list[Bug], tree: Tree) -> Iterator[list[str]]:
    if failure := tree.failing_seed() or tree.failing_case():
        sys.exit(f"{failure} fails with nothing planted. Fix that first.")
    print("| Planted bug | Seeds to find it | Found by |\n|---|---|---|")
    for bug in bugs:
        with tree.planted(bug):
            if not bug.case and (seed := tree.failing_seed()):
                yield [bug.name, str(seed[0] + 1), seed[1]]
            else:
                case, seeds = tree.failing_case(bug.case or ""), "" if bug.case else f"not in {tree.seeds}"
                yield [bug.name, seeds, f"`{case}`" if case else MISSED]


def explore(bugs: list[Bug], tree: Tree) -> Iterator[list[str]]:
    print("| Planted bug | Scenario | Faults | Property broken |\n|---|---|---|---|")
    for bug in bugs:
        if bug.model:
            with tree.planted(bug):
                broken = tree.broken_property(bug.model) or MISSED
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
    bugs = [Bug(**bug) for bug in tomllib.loads((HERE / "bugs.toml").read_text())["bug"]]
    bugs = [bug for bug in bugs if re.search(args.only, bug.name)]
    if misplaced := [f"{bug.name}: {bug.file}" for bug in bugs if not bug.has_its_place()]:
        sys.exit("\n".join(["The text of each of these must appear once. Update bugs.toml.", *misplaced]))
    if args.check == "text":
        return

    missed = 0
    with tempfile.TemporaryDirectory() as folder:
        for row in finders[args.check](bugs, Tree(Path(folder), args.threads, args.seeds)):
            print(f"| {' | '.join(row)} |", flush=True)
            missed += MISSED in row
    sys.exit(missed > 0)


if __name__ == "__main__":
    main()
