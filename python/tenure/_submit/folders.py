"""The script's folder. Each launch runs in a fresh copy of it."""

import gzip
import io
import os
import tarfile
from pathlib import Path

from tenure._code import local, parcels
from tenure._storage import Storage

_LIMIT_BYTES = 100 << 20


def pack(script: str, run: str | None) -> bytes:
    """It has what a package's folder would send: all code, and the other files that git does not ignore."""
    folder, name = os.path.split(os.path.realpath(script))
    if not os.path.isfile(script):
        raise ValueError(f"there is no script {script}")
    found = local.files_of("", [folder]) | {name: script}
    files = {member: path for member, path in found.items() if not path.startswith(f"{run}/")}
    if parcels.exceeds(files, _LIMIT_BYTES):
        raise ValueError(
            f"{folder} takes more than {_LIMIT_BYTES >> 20} MiB, and its largest file is "
            f"{max(files.values(), key=os.path.getsize)}; leave data out with .gitignore"
        )
    with tarfile.open(
        fileobj=(data := io.BytesIO()), mode="w:gz", compresslevel=1, dereference=True
    ) as archive:
        for member, path in sorted(files.items()):
            archive.add(path, member)
    return data.getvalue()


class Copy:
    def __init__(self, packed: bytes, path: Path) -> None:
        self.path = path
        # tarfile alone stops before the checksum at the end, so it would unpack a damaged script.
        with tarfile.open(fileobj=io.BytesIO(gzip.decompress(packed))) as archive:
            archive.extraction_filter = _as_this_user
            archive.extractall(path)
        self._as_sent = self._stamps()

    def save_changes(self, storage: Storage) -> int:
        """Saves the files that the script has written here, and returns how many there are."""
        changed = [path for path, stamp in self._stamps().items() if stamp != self._as_sent.get(path)]
        for path in changed:
            storage.write(str(path.relative_to(self.path)), path.read_bytes())
        return len(changed)

    def _stamps(self) -> dict[Path, tuple[int, int, int]]:
        files = {
            it: it.stat() for it in self.path.rglob("*") if it.is_file() and it.parent.name != "__pycache__"
        }
        return {path: (it.st_ino, it.st_size, it.st_mtime_ns) for path, it in files.items()}


def _as_this_user(member: tarfile.TarInfo, folder: str) -> tarfile.TarInfo:
    """Nothing else needs filtering, since whoever can submit a script can run any code here."""
    member.uid, member.gid, member.uname, member.gname = os.getuid(), os.getgid(), "", ""
    return member
