"""`tenure.output`, which makes a file appear whole or not at all.

Each attempt of a task writes a draft of its own, and renames it when it is whole. Attempts need no agreement
on which of them may do that, because every whole file of a deterministic task is as good as any other.
"""

import contextlib
import errno
import os
import stat
from collections.abc import Iterator
from pathlib import Path

from tenure._native import DRAFT_PREFIX

_KEPT_CHARACTERS = 50
"""A draft's name ends with this much of the file's, since the whole might make it too long."""


@contextlib.contextmanager
def output(path: str | os.PathLike[str]) -> Iterator[Path]:
    """Gives a new path to write a file at, and renames that file to `path` when the block ends.

    with tenure.output("prices.parquet") as draft:
        table.to_parquet(draft)

    The draft is in the same folder and has the same suffix. Close it within the block. If the block raises,
    the draft is removed and `path` is left as it was.
    """
    target = Path(os.path.realpath(path))  # A link is written through, as it is by `open`.
    _check_target(target)
    name = Path(path).name[-_KEPT_CHARACTERS:]
    draft = target.with_name(f"{DRAFT_PREFIX}{os.urandom(8).hex()}-{name}")
    try:
        yield draft
        _publish(draft, target)
    except BaseException:
        with contextlib.suppress(OSError):
            draft.unlink()
        raise


def _check_target(target: Path) -> None:
    if not target.parent.is_dir():
        raise FileNotFoundError(errno.ENOENT, "tenure.output needs an existing folder", str(target.parent))
    if target.exists() and not target.is_file():
        raise OSError(errno.EINVAL, "tenure.output can replace only a regular file", str(target))


def _publish(draft: Path, target: Path) -> None:
    if draft.is_dir():
        message = "tenure.output is for one file, but a folder was made at its draft, and is left there"
        raise IsADirectoryError(errno.EISDIR, message, str(draft))
    if not draft.exists():
        message = f"nothing was written at the draft that tenure.output gave for {target}"
        raise FileNotFoundError(errno.ENOENT, message, str(draft))
    _keep_private(draft, target)
    # Without this, a power cut could leave the new name on a file whose bytes never reached the disk.
    _sync(draft)
    os.replace(draft, target)
    try:
        _sync(target.parent)
    except OSError as error:
        # This user may be unable to read the folder, and some file systems cannot sync one.
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def _keep_private(draft: Path, target: Path) -> None:
    """Gives the group and others no access that they lack to the file which is being replaced."""
    with contextlib.suppress(FileNotFoundError):
        mode = stat.S_IMODE(draft.stat().st_mode)
        if excess := mode & ~target.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO):
            draft.chmod(mode & ~excess)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
