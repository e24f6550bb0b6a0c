"""Finds another version of Python. As a program, it prints the path of the one that it is given, or fails."""

import shutil
import subprocess
import sys
from pathlib import Path


def find_python(version: str) -> str | None:
    """This one, one that is installed beside it, or one on the `PATH`."""
    beside = sorted(Path(sys.base_prefix).parent.glob(f"{version}*/bin/python3"))
    for python in filter(None, [sys.executable, *beside, shutil.which(f"python{version}")]):
        name = subprocess.run([python, "-V"], capture_output=True, text=True).stdout
        if name.startswith(f"Python {version}."):
            return str(python)
    return None


if __name__ == "__main__":
    print(find_python(sys.argv[1]) or sys.exit(f"Python {sys.argv[1]} is not installed."))
