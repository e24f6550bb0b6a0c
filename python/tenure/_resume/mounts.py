"""Tells a new run from one whose shared folder is not mounted. Both are a path below an empty folder.

So it asks the machine's table of mounts, and a note of the mounts on which this user has had runs here.
"""

import contextlib
import os
from pathlib import Path

from tenure._native import checksum
from tenure._resume.contents import Contents
from tenure._resume.run import Run
from tenure._storage import open_address
from tenure.exceptions import ResumeError

TABLE = Path("/etc/fstab")


def remember(address: str) -> None:
    """A link counts as a mount, since it may be pointed elsewhere while its server is away."""
    for folder in _folders_of(address):
        with contextlib.suppress(OSError):
            if folder.is_symlink() or folder.is_mount():
                _note_of(folder).parent.mkdir(0o700, parents=True, exist_ok=True)
                _note_of(folder).touch(0o600)
                _note_of(folder).write_bytes(_state_of(folder) + b"\0" + bytes(Path(address).resolve()))


def check(address: str) -> None:
    """Raises if a run that seems new would be made on the disk under a mount."""
    with contextlib.suppress(OSError):
        folder = next((it for it in _folders_of(address) if it.exists()), None)
        if folder is None or folder.resolve().is_mount() or any(folder.iterdir()):
            return
        if str(folder.resolve()) in _in_the_table() or any(map(_was_another, (folder, folder.resolve()))):
            raise ResumeError(
                f"Cannot open the run at {address}: {folder} is empty, and does not seem to be mounted. "
                "Mount it. If the run is meant to start afresh there, put any file in that folder."
            )


def _was_another(folder: Path) -> bool:
    """A link may move on from a run that is closed. A note is empty while another driver writes it."""
    state, _, address = (note.read_bytes() if (note := _note_of(folder)).exists() else b"").partition(b"\0")
    if not address or state == _state_of(folder):
        return False
    last = Contents.of(Run(open_address(os.fsdecode(address)))).last
    return last is None or not last.is_end


def _folders_of(address: str) -> list[Path]:
    """Innermost first, and then those to which its links lead."""
    paths = (Path(address), Path(os.path.realpath(address))) if address.startswith("/") else ()
    return [*dict.fromkeys(it for path in paths for it in (path, *path.parents[:-1]))]


def _state_of(folder: Path) -> bytes:
    return b"%d %s" % (folder.resolve().is_mount(), bytes(folder.resolve()))


def _note_of(folder: Path) -> Path:
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state, "tenure", "mounts", checksum(bytes(folder)))


def _in_the_table() -> set[str]:
    rows = map(str.split, TABLE.read_text(errors="replace").splitlines() if TABLE.exists() else ())
    return {os.path.normpath(it[1].replace(r"\040", " ")) for it in rows if it[1:] and it[0][0] != "#"}
