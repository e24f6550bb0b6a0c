"""Runs every expected failure on broken copies of tenure. It fails if any still counts as expected.

The arguments choose among the ways to break it, and the default is all of them.
"""

import shutil
import subprocess
import sys
import sysconfig
import tempfile
import venv
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

import tenure

FAILS = "\n\ndef {}(*args, **options):\n    raise RuntimeError('broken on purpose')\n"

# The text that is added to each of the package's files.
BREAKAGES = {
    "init": {"_api/session.py": FAILS.format("init")},
    "tasks": {"_functions/loaded.py": FAILS.format("begin")},
    "everything": {"_api/session.py": FAILS.format("init"), "__main__.py": FAILS.format("main")},
}


def install_broken_copy(folder: Path, additions: dict[str, str]) -> Path:
    """Makes an environment that has this one's libraries, and returns its Python."""
    venv.create(folder, symlinks=True)
    packages, python = next(folder.glob("lib/*/site-packages")), folder / "bin/python"
    (packages / "libraries.pth").write_text(sysconfig.get_path("purelib"))
    shutil.copytree(Path(tenure.__file__).parent, packages / "tenure")
    for name, text in additions.items():
        file = packages / "tenure" / name
        file.write_text(file.read_text() + text)
    command = folder / "bin/tenure"
    command.write_text(f"#!{python}\nfrom tenure.__main__ import main\nraise SystemExit(main())\n")
    command.chmod(0o755)
    return python


def outcome_of(case: ElementTree.Element) -> str:
    if (skipped := case.find("skipped")) is not None:
        return "expected" if skipped.get("type") == "pytest.xfail" else "skipped"
    problem = next((it for it in case if it.tag in ("failure", "error")), None)
    return "passed" if problem is None or "[XPASS(strict)]" in problem.get("message", "") else "failed"


def none_counts(breakage: str) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        python, report = (
            install_broken_copy(Path(folder, "venv"), BREAKAGES[breakage]),
            Path(folder, "report"),
        )
        options = ["-m", "xfail", "--numprocesses=5", f"--junitxml={report}", "-p", "no:cacheprovider"]
        subprocess.run([python, "-m", "pytest", Path(__file__).parent, *options], stdout=subprocess.DEVNULL)
        cases = [(outcome_of(it), it) for it in ElementTree.parse(report).iter("testcase")]
    counts = Counter(outcome for outcome, _ in cases)
    print(f"With {breakage} broken, of {len(cases)} cases: {dict(counts)}", flush=True)
    for outcome, case in cases:
        if outcome in ("expected", "passed"):
            print(f"    {outcome}: {case.get('classname')}::{case.get('name')}", flush=True)
    return counts["failed"] > 1 and not counts["expected"]


if __name__ == "__main__":
    results = [none_counts(breakage) for breakage in sys.argv[1:] or BREAKAGES]
    sys.exit(not all(results))
