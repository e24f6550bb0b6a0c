"""Shows that the simulator's checks can fail.

Plants each bug of `bugs.toml` in a temporary copy of the core, one at a time, and prints how many seeds
the simulator took to find it. If none does, it tries the scripted cases. It fails if a bug is missed, or
if the text that a bug replaces is gone.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]


def cargo(tree: Path, threads: int, *args: str) -> subprocess.CompletedProcess[str]:
    env = os.environ | {"CARGO_TARGET_DIR": str(tree / "target"), "CARGO_PROFILE_RELEASE_LTO": "off"}
    command = ["cargo", *args, "--release", "--package=tenure-sim", f"--jobs={threads}"]
    return subprocess.run(command, cwd=tree, env=env, capture_output=True, text=True, check=False)


def failing_case(tree: Path, threads: int) -> str | None:
    """One of the scripted cases that fail in this tree."""
    failure = re.search(r"^test (\S+) \.\.\. FAILED", cargo(tree, threads, "test").stdout, re.MULTILINE)
    return failure[1] if failure else None


def first_failure(tree: Path, seeds: int, threads: int) -> tuple[int, str] | None:
    """The lowest seed that fails in this tree, and the rule that it breaks."""
    built = cargo(tree, threads, "build")
    if built.returncode != 0:
        sys.exit(built.stderr)
    simulator = tree / "target/release/tenure-sim"
    run = [simulator, "run", f"--seeds={seeds}", f"--threads={threads}", "--failures=1"]
    output = subprocess.run(run, capture_output=True, text=True, check=False).stdout
    failure = re.search(r"^seed (\d+): (\w+)", output, re.MULTILINE)
    return (int(failure[1]), failure[2]) if failure else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="?", default="", help="plant only the bugs whose names contain this")
    parser.add_argument("--seeds", type=int, default=20_000, help="give up on a bug after this many")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    args = parser.parse_args()
    bugs = [bug for bug in tomllib.loads((HERE / "bugs.toml").read_text())["bug"] if args.only in bug["name"]]

    missed = 0
    print("| Planted bug | Seeds to find it | Rule broken |\n|---|---|---|")
    with tempfile.TemporaryDirectory() as folder:
        tree = Path(folder)
        shutil.copytree(ROOT / "crates", tree / "crates")
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(ROOT / name, tree)
        if failure := first_failure(tree, args.seeds, args.threads):
            sys.exit(f"Seed {failure[0]} fails with nothing planted. Fix that first.")
        for bug in bugs:
            path = tree / "crates/core/src" / bug["file"]
            sound = path.read_text()
            if sound.count(bug["find"]) != 1:
                sys.exit(f"{bug['name']}: its text must appear once in {bug['file']}. Update bugs.toml.")
            path.write_text(sound.replace(bug["find"], bug["replace"]))
            if failure := first_failure(tree, args.seeds, args.threads):
                found = f"{failure[0] + 1} | {failure[1]}"
            else:
                case = failing_case(tree, args.threads)
                found = f"not in {args.seeds} | " + (f"the case `{case}`" if case else "MISSED")
                missed += case is None
            path.write_text(sound)
            print(f"| {bug['name']} | {found} |", flush=True)
    sys.exit(missed > 0)


if __name__ == "__main__":
    main()
