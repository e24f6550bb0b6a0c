"""Checks that planted bugs can still be planted, since each names a piece of the core's text.

It runs no seeds: `plant.py` shows that the bugs are found.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
CORE = "crates/core/src"

Bug = dict[str, str]


def misplaced(bugs: list[Bug]) -> Iterator[str]:
    for bug in bugs:
        path = ROOT / CORE / bug["file"]
        if not path.exists() or path.read_text().count(bug["find"]) != 1:
            yield f"{bug['name']}: its text must appear once in {bug['file']}. Update bugs.toml."


def ill_formed(bugs: list[Bug]) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as folder:
        tree = Path(folder)
        shutil.copytree(ROOT / "crates", tree / "crates")
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(ROOT / name, tree)
        command = ["cargo", "check", "--quiet", "--package=tenure-core", "--target-dir=target"]
        for bug in bugs:
            path = tree / CORE / bug["file"]
            sound = path.read_text()
            path.write_text(sound.replace(bug["find"], bug["replace"]))
            checked = subprocess.run(command, cwd=tree, capture_output=True, text=True, check=False)
            path.write_text(sound)
            if checked.returncode != 0:
                yield f"{bug['name']}: it does not compile. Update bugs.toml.\n{checked.stderr}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lists", nargs="+", type=Path, metavar="bugs.toml")
    parser.add_argument("--compile", action="store_true", help="also compile the core with each bug")
    args = parser.parse_args()
    bugs = [bug for path in args.lists for bug in tomllib.loads(path.read_text())["bug"]]
    problems = list(misplaced(bugs))
    if args.compile and not problems:
        problems = list(ill_formed(bugs))
    if problems:
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    main()
