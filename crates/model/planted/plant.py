"""Shows that the model check can fail.

Plants each bug of `bugs.toml` in a temporary copy of the core, one at a time, and prints the property that
it breaks. Fails if a bug breaks none, or if the text that it replaces is gone.
"""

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


def broken_property(tree: Path, scenario: str, faults: list[str]) -> str | None:
    env = os.environ | {"CARGO_TARGET_DIR": str(tree / "target"), "CARGO_PROFILE_RELEASE_LTO": "off"}
    command = ["cargo", "run", "--quiet", "--release", "--package=tenure-model", "--", scenario]
    command += [f"--faults={fault}" for fault in faults]
    ran = subprocess.run(command, cwd=tree, env=env, capture_output=True, text=True, check=False)
    if not ran.stdout:
        sys.exit(ran.stderr)
    broken = re.search(r"^broken: (.*)", ran.stdout, re.MULTILINE)
    return broken[1] if broken else None


def main() -> None:
    missed = 0
    print("| Planted bug | Scenario | Faults | Property broken |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as folder:
        tree = Path(folder)
        shutil.copytree(ROOT / "crates", tree / "crates")
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(ROOT / name, tree)
        for bug in tomllib.loads((HERE / "bugs.toml").read_text())["bug"]:
            path = tree / "crates/core/src" / bug["file"]
            sound = path.read_text()
            if sound.count(bug["find"]) != 1:
                sys.exit(f"{bug['name']}: its text must appear once in {bug['file']}. Update bugs.toml.")
            path.write_text(sound.replace(bug["find"], bug["replace"]))
            broken = broken_property(tree, bug["scenario"], bug["faults"])
            path.write_text(sound)
            missed += broken is None
            row = [bug["name"], bug["scenario"], ", ".join(bug["faults"]) or "none", broken or "NOT FOUND"]
            print(f"| {' | '.join(row)} |", flush=True)
    sys.exit(missed > 0)


if __name__ == "__main__":
    main()
