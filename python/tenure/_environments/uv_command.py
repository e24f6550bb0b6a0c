"""Runs uv."""

import contextlib
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO

from tenure.exceptions import RuntimeEnvSetupError

NOT_INSTALLED = "It is not installed. Install tenure[uv] for the driver and for each node."
_TIME_LIMIT_S = 1800
_OPTIONS = "--quiet", "--color=never", "--no-python-downloads"


def run(
    purpose: str,
    *arguments: str,
    project: Path,
    scratch: str | None = None,
    given: str = "",
    excluded: Sequence[str] = (),
    folder: str | None = None,
    in_child: Callable[[], None] | None = None,
) -> str:
    """Returns what uv prints. `purpose` completes the sentence "uv could not ...".

    uv looks for settings in `project` and above.
    Its temporary files go to a private folder in `scratch`. It resolves as if nothing needed the `excluded`.
    """
    options = [*_OPTIONS, f"--project={project}"]
    try:
        from uv import find_uv_bin

        with (
            _file_of(given) as source,
            _file_of("\n".join(excluded)) as names,
            tempfile.TemporaryDirectory(dir=scratch, ignore_cleanup_errors=True) as temporary,
            subprocess.Popen(
                [
                    find_uv_bin(),
                    *options,
                    *arguments,
                    *[f"--excludes=/dev/fd/{names.fileno()}"] * bool(excluded),
                ],
                env=os.environ | {"TMPDIR": temporary},
                pass_fds=[names.fileno()],
                stdin=source,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                cwd=folder,
                encoding="utf-8",
                errors="replace",
                preexec_fn=in_child,
            ) as process,
        ):
            try:
                printed, why = _wait(process)
            finally:
                process.kill()
        if process.returncode == 0:
            return printed
    except ImportError:
        why = NOT_INSTALLED
    except OSError as error:
        why = str(error)
    raise RuntimeEnvSetupError(f"uv could not {purpose}:\n{why.strip()}")


def _file_of(text: str) -> IO[bytes]:
    file = tempfile.TemporaryFile()  # noqa: SIM115 (the caller closes it)
    file.write(text.encode())
    file.seek(0)
    return file


def _wait(process: "subprocess.Popen[str]") -> tuple[str, str]:
    """Wakes every second, since a node replaces a fork server that does not run at all."""
    deadline = time.monotonic() + _TIME_LIMIT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(subprocess.TimeoutExpired):
            return process.communicate(timeout=1)
    raise TimeoutError(f"It had not finished after {_TIME_LIMIT_S} s.")
