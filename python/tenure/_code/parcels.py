"""A parcel is a zip archive, named by its hash. A driver offers it in pieces, and workers ask for them.

Its manifest has a checksum of each file, against which a node's unpacked copy is verified.

What takes long to import is imported where it is used, since a driver with no code to send needs none of it.
"""

import io
import json
import os
import re
from collections.abc import Collection, Container, Iterator, Mapping
from typing import Any, NamedTuple

from tenure._code.secret import Secrets
from tenure._native import Client, checksum

# Pieces share a link with outcomes and holds, which must not wait long behind one.
_PIECE_BYTES = 256 << 10

Manifest = dict[str, tuple[str, bool]]
"""For each file: its checksum, and whether it is executable. A name that ends in a slash is a folder."""

WITHHELD = "withheld"
"""In place of a checksum: the driver has this file, and git ignores it, so only its name is sent."""

# The member of an archive that lists those.
_WITHHELD_LIST = ".tenure-withheld"

LINK = "link:"
"""In place of a checksum, before the target of a link to other data in the parcel."""

# The members that have those links' targets, and the time at which each file and folder was modified.
_LINKS, _TIMES = ".tenure-links", ".tenure-times"

_ESCAPED = ".tenure-escaped-"


class Parcel(NamedTuple):
    digest: str
    pieces: int
    unpacked_bytes: int
    manifest_checksum: str

    def fetch(self, client: Client) -> bytes:
        return b"".join(client.want(f"piece/{self.digest}/{index}") for index in range(self.pieces))


class Archive:
    """A parcel with its bytes."""

    def __init__(self, data: bytes, sources: Mapping[str, str] = {}) -> None:
        """`sources` has the path that each member was read from."""
        self._data = data
        manifest, unpacked_bytes = describe(data, Secrets())
        self.names = list(manifest)
        self.sources = sources
        self.checksums = {name: checksum for name, (checksum, _) in manifest.items()}
        self.parcel = Parcel(
            digest_of(data),
            -(-len(data) // _PIECE_BYTES),
            unpacked_bytes,
            checksum(encode(manifest)),
        )

    @classmethod
    def of_files(cls, files: Mapping[str, str], withheld: Collection[str] = ()) -> "Archive":
        """Packs each path under its name, with its time, inner links and the right to execute."""
        import zipfile

        files = Secrets().leave_out(files)
        data, links = io.BytesIO(), _inner_links(files)
        own = {name: path for name, path in files.items() if links.keys().isdisjoint(with_folders(name))}
        withheld = [name for name in withheld if links.keys().isdisjoint(with_folders(name))]
        with zipfile.ZipFile(data, "w") as archive:
            for name, path in sorted(own.items()):
                member = zipfile.ZipInfo(_member_name(name))
                member.external_attr = (0o755 if os.stat(path).st_mode & 0o100 else 0o644) << 16
                archive.writestr(member, _content(path), zipfile.ZIP_DEFLATED, compresslevel=1)
            if withheld:
                archive.writestr(zipfile.ZipInfo(_WITHHELD_LIST), json.dumps(sorted(withheld)))
            times = {name: os.stat(path).st_mtime_ns for name, path in _with_their_folders(own).items()}
            for name, table in ((_LINKS, links), (_TIMES, times)):
                archive.writestr(zipfile.ZipInfo(name), json.dumps(table, sort_keys=True))
        return cls(data.getvalue(), own)

    def offer(self, client: Client) -> None:
        for index in range(self.parcel.pieces):
            piece = self._data[index * _PIECE_BYTES : (index + 1) * _PIECE_BYTES]
            client.offer(f"piece/{self.parcel.digest}/{index}", piece)


def with_folders(name: str) -> Iterator[str]:
    """The name, and each folder above it."""
    name = name.rstrip("/")
    while name:
        yield name
        name = os.path.dirname(name)


def _with_their_folders(files: Mapping[str, str]) -> dict[str, str]:
    """The path of each file and folder, by its name. A folder's has no slash."""
    found: dict[str, str] = {}
    for name, path in files.items():
        for part, part_path in zip(with_folders(name), with_folders(path.lstrip("/")), strict=False):
            if part in found:
                break
            found[part] = f"/{part_path}" if os.path.isabs(path) else part_path
    return found


def folders_among(files: Mapping[str, str]) -> set[str]:
    """The paths of the folders in which these named files are, at any depth."""
    return {path for name, path in _with_their_folders(files).items() if name not in files}


def _inner_links(files: Mapping[str, str]) -> dict[str, str]:
    """The links to other data among these files, each with its target. Other links are sent as copies."""
    paths = _with_their_folders(files)
    if not (candidates := {name for name, path in paths.items() if os.path.islink(path)}):
        return {}
    plain = {os.path.realpath(paths[it]): it for it in paths if candidates.isdisjoint(with_folders(it))}
    targets = {name: plain.get(os.path.realpath(paths[name])) for name in candidates}
    for name in files:
        for link in candidates.intersection(with_folders(name)):
            # The importer verifies code by its own name. And the rules for ignoring may differ at the target.
            if name.endswith((".py", ".so")) or f"{targets[link]}{name.removeprefix(link)}" not in files:
                targets[link] = None
    links = {name: os.path.relpath(it, os.path.dirname(name) or ".") for name, it in targets.items() if it}
    return {
        name: it for name, it in links.items() if links.keys().isdisjoint(with_folders(os.path.dirname(name)))
    }


def _member_name(name: str) -> str:
    """A zip file's names are UTF-8, and a file's need not be."""
    try:
        name.encode()
    except UnicodeEncodeError:
        return _ESCAPED + os.fsencode(name).hex()
    return name


def _content(path: str) -> bytes:
    if path.endswith("/"):
        return b""
    with open(path, "rb") as file:
        return file.read()


def load_unpacker() -> None:
    """Imports all that unpacking needs.

    A worker unpacks while it holds Python's global import lock. Importing then could deadlock with a thread
    that has begun to import the same module.
    """
    import encodings.cp437  # noqa: F401
    import shutil  # noqa: F401
    import zipfile  # noqa: F401


def digest_of(data: bytes) -> str:
    import hashlib

    return hashlib.sha256(data).hexdigest()[:32]


def describe(data: bytes, secrets: Secrets | None = None) -> tuple[Manifest, int]:
    """An archive's manifest, and the total size of its files. It raises if one has any of these secrets."""
    manifest, size = {}, 0
    for name, content, is_executable in members(data):
        if secrets and content:
            secrets.refuse_in(name, content)
        manifest[name] = WITHHELD if content is None else checksum(content), is_executable
        size += len(content or b"")
    manifest |= {name: (LINK + target, False) for name, target in _table(data, _LINKS).items()}
    return manifest, size


def times_in(data: bytes) -> dict[str, int]:
    """They are not in the manifest, so that equal checkouts have equal manifests."""
    return dict(_table(data, _TIMES))


def _table(data: bytes, member: str) -> Any:
    import zipfile

    archive = zipfile.ZipFile(io.BytesIO(data))
    return json.loads(archive.read(member)) if member in archive.namelist() else {}


def encode(manifest: Manifest) -> bytes:
    return json.dumps(manifest).encode()


def members(data: bytes, only: Container[str] | None = None) -> Iterator[tuple[str, bytes | None, bool]]:
    """The name of each member, its content unless that is withheld, and whether it is executable."""
    import zipfile

    archive = zipfile.ZipFile(io.BytesIO(data))
    is_wheel = any(name.endswith(".dist-info/WHEEL") for name in archive.namelist())
    for member in archive.infolist():
        if (path := member.filename).startswith(_ESCAPED):
            path = os.fsdecode(bytes.fromhex(path.removeprefix(_ESCAPED)))
        name = "/".join(part for part in path.split("/") if part not in ("", ".", ".."))
        name += "/" * path.endswith("/")
        if is_wheel:  # An installer moves these to the top.
            name = re.sub(r"^[^/]+\.data/(purelib|platlib)/", "", name)
        if name == _WITHHELD_LIST:
            withheld = json.loads(archive.read(member))
            yield from ((each, None, False) for each in withheld if only is None or each in only)
        elif name.strip("/") not in ("", _LINKS, _TIMES) and (only is None or name in only):
            yield name, archive.read(member), bool(member.external_attr >> 16 & 0o100)


def exceeds(files: Mapping[str, str], limit_bytes: int) -> bool:
    """Whether these files take more than that. It stops as soon as it knows."""
    for path in files.values():
        limit_bytes -= os.path.getsize(path)
        if limit_bytes < 0:
            return True
    return False
