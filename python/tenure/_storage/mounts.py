"""Tells a new address from one whose shared folder is not mounted. Both are a path below an empty folder.

So it asks the machine's table of mounts, and a note of the mounts on which this user has stored things here.
"""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from tenure._native import checksum

TABLE = Path("/etc/fstab")


def remember(address: str, is_lasting: bool = False) -> None:
    """A link counts as a mount, since it may be pointed elsewhere while its server is away.

    A lasting address, such as a history's, is never done with.
    """
    for folder in _folders_of(address):
        with contextlib.suppress(OSError):
            if folder.is_symlink() or folder.is_mount():
                (note := _note_of(folder, is_lasting)).parent.mkdir(0o700, parents=True, exist_ok=True)
                note.touch(0o600)
                note.write_bytes(_state_of(folder) + b"\0" + bytes(Path(address).resolve()))


def why_absent(address: str, is_done_with: Callable[[str], bool]) -> str | None:
    """`None` unless a write there would go to the disk under a mount.

    A link may move on from an address that is done with.
    """
    with contextlib.suppress(OSError):
        folder = next((it for it in _folders_of(address) if it.exists()), None)
        if folder is None or folder.resolve().is_mount() or any(folder.iterdir()):
            return None
        if (
            str(folder.resolve()) in _in_the_table()
            or _earlier_addresses(folder, is_lasting=True)
            or not all(map(is_done_with, _earlier_addresses(folder, is_lasting=False)))
        ):
            return (
                f"{folder} is empty, and does not seem to be mounted. "
                "Mount it. To start afresh there, put any file in that folder."
            )
    return None


def _earlier_addresses(folder: Path, is_lasting: bool) -> list[str]:
    """Those that were used while the folder was another. A note is empty while another process writes it."""
    addresses = []
    for path in folder, folder.resolve():
        note = _note_of(path, is_lasting)
        state, _, address = (note.read_bytes() if note.exists() else b"").partition(b"\0")
        if address and state != _state_of(path):
            addresses.append(os.fsdecode(address))
    return addresses


def _folders_of(address: str) -> list[Path]:
    """Innermost first, and then those to which its links lead."""
    paths = (Path(address), Path(os.path.realpath(address))) if address.startswith("/") else ()
    return [*dict.fromkeys(it for path in paths for it in (path, *path.parents[:-1]))]


def _state_of(folder: Path) -> bytes:
    return b"%d %s" % (folder.resolve().is_mount(), bytes(folder.resolve()))


def _note_of(folder: Path, is_lasting: bool) -> Path:
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state, "tenure", "mounts", checksum(bytes(folder)) + "-lasting" * is_lasting)


def _in_the_table() -> set[str]:
    rows = map(str.split, TABLE.read_text(errors="replace").splitlines() if TABLE.exists() else ())
    return {os.path.normpath(it[1].replace(r"\040", " ")) for it in rows if it[1:] and it[0][0] != "#"}
