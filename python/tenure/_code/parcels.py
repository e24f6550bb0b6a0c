"""A parcel is a zip archive, named by its hash. A driver offers it in pieces, and workers ask for them.

What takes long to import is imported where it is used, since a job with no code to send needs none of it.
"""

import io
import os
from collections.abc import Mapping
from typing import NamedTuple

from tenure._native import Client

# Pieces share a link with outcomes and holds, which must not wait long behind one.
_PIECE_BYTES = 256 << 10


class Parcel(NamedTuple):
    digest: str
    pieces: int
    unpacked_bytes: int

    def fetch(self, client: Client) -> bytes:
        return b"".join(client.want(f"piece/{self.digest}/{index}") for index in range(self.pieces))


class Archive:
    """A parcel with its bytes."""

    def __init__(self, data: bytes) -> None:
        import hashlib
        import zipfile

        members = zipfile.ZipFile(io.BytesIO(data)).infolist()
        self._data = data
        self.names = [member.filename for member in members]
        self.parcel = Parcel(
            hashlib.sha256(data).hexdigest()[:32],
            -(-len(data) // _PIECE_BYTES),
            sum(member.file_size for member in members),
        )

    @classmethod
    def of_files(cls, files: Mapping[str, str]) -> "Archive":
        """Packs each path under its name. Only names, contents and the right to execute count."""
        import zipfile

        data = io.BytesIO()
        with zipfile.ZipFile(data, "w") as archive:
            for name, path in sorted(files.items()):
                member = zipfile.ZipInfo(name)
                member.external_attr = (0o755 if os.stat(path).st_mode & 0o100 else 0o644) << 16
                with open(path, "rb") as file:
                    archive.writestr(member, file.read(), zipfile.ZIP_DEFLATED, compresslevel=1)
        return cls(data.getvalue())

    def offer(self, client: Client) -> None:
        for index in range(self.parcel.pieces):
            piece = self._data[index * _PIECE_BYTES : (index + 1) * _PIECE_BYTES]
            client.offer(f"piece/{self.parcel.digest}/{index}", piece)


def unpack(data: bytes, folder: str) -> None:
    import zipfile

    os.mkdir(folder)
    archive = zipfile.ZipFile(io.BytesIO(data))
    for member in archive.infolist():
        path = archive.extract(member, folder)
        if member.external_attr >> 16 & 0o100:
            os.chmod(path, 0o755)


def exceeds(files: Mapping[str, str], limit_bytes: int) -> bool:
    """Whether these files take more than that. It stops as soon as it knows."""
    for path in files.values():
        limit_bytes -= os.path.getsize(path)
        if limit_bytes < 0:
            return True
    return False
