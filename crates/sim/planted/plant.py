"""Shows that the simulator's checks can fail.

Plants each bug of `bugs.toml` in a temporary copy of the core, one at a time, and prints how many seeds
the simulator took to find it. Fails if a bug is not found, or if the text that it replaces is gone.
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


def first_failure(tree: Path, seeds: int, threads: int) -> tuple[int, str] | None:
    """The lowest seed that fails in this tree, and the rule that it breaks."""
    env = os.environ | {"CARGO_TARGET_DIR": str(tree / "target"), "CARGO_PROFILE_RELEASE_LTO": "off"}
    build = ["cargo", "build", "--quiet", "--release", "--package", "tenure-sim", f"--jobs={threads}"]
    built = subprocess.run(build, cwd=tree, env=env, capture_output=True, text=True, check=False)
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
    parser.add_argument("--seeds", type=int, default=50_000, help="give up on a bug after this many")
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
            failure = first_failure(tree, args.seeds, args.threads)
            path.write_text(sound)
            missed += failure is None
            found = f"{failure[0] + 1} | {failure[1]}" if failure else f"not in {args.seeds} | "
            print(f"| {bug['name']} | {found} |", flush=True)
    sys.exit(missed > 0)


if __name__ == "__main__":
    main()
