"""The script's folder. Each launch runs in a fresh copy of it."""

import contextlib
import gzip
import io
import json
import os
import tarfile
from pathlib import Path

from tenure._code import cache, local, parcels
from tenure._code.secret import Secrets
from tenure._resume.contents import Contents, submissions_of
from tenure._resume.run import CLAIM_NAME, SUBMISSION_NAME, Run, claim_path
from tenure._storage import open_address

_LIMIT_BYTES = 100 << 20
_LINKS = "TENURE.links"
"""A header of the archive. For each link to data outside the folder, it has the target and its inode."""


def pack(script: str, run: str | None) -> bytes:
    """It has what a package's folder would send: all code, and the other files that git does not ignore."""
    folder, name = os.path.split(os.path.realpath(script))
    if not os.path.isfile(script):
        raise ValueError(f"there is no script {script}")
    found = (secrets := Secrets()).leave_out(local.files_of("", [folder]))
    of_run = _names_of_runs(folder, found)
    if run is not None and run.startswith("/"):
        of_run.add(os.path.relpath(os.path.realpath(run), folder))
    files = {it: path for it, path in found.items() if of_run.isdisjoint(parcels.with_folders(it))}
    if parcels.exceeds(files := files | {name: script}, _LIMIT_BYTES):
        raise ValueError(
            f"{folder} takes more than {_LIMIT_BYTES >> 20} MiB, and its largest file is "
            f"{max(files.values(), key=os.path.getsize)}; leave data out with .gitignore"
        )
    data, headers = io.BytesIO(), {_LINKS: json.dumps(_links_to_data(folder, files))}
    with tarfile.open(
        fileobj=data, mode="w:gz", compresslevel=1, dereference=True, pax_headers=headers
    ) as archive:
        for member, path in sorted(files.items()):
            if os.path.isfile(path):
                secrets.refuse_in(path, Path(path).read_bytes())
            archive.add(path, member, recursive=False)
    return data.getvalue()


def _names_of_runs(folder: str, files: dict[str, str]) -> set[str]:
    """What earlier jobs have stored in the folder. Each job would otherwise carry all those before it."""
    paths = {os.path.split(it) for name in files for it in parcels.with_folders(name)}
    names = set[str]()
    for place in {place for place, it in paths if CLAIM_NAME.fullmatch(it) or SUBMISSION_NAME.fullmatch(it)}:
        own = Contents.of(Run(open_address(os.path.join(folder, place))))
        submissions = (os.path.basename(it.run.storage.address) for it in submissions_of(own.run))
        names.update(
            os.path.join(place, it) for it in (*map(claim_path, own.claims), *own.folders, *submissions)
        )
    return names


def _links_to_data(folder: str, files: dict[str, str]) -> dict[str, tuple[str, int]]:
    """A link that leads to code is always a copy, so that every launch runs what was submitted."""
    names = {it for name in files for it in parcels.with_folders(name)}
    names -= {it for name in files if name.endswith(local.CODE_SUFFIXES) for it in parcels.with_folders(name)}
    targets = {it: Path(folder, it).resolve() for it in sorted(names) if Path(folder, it).is_symlink()}
    return {
        name: (str(it), it.stat().st_ino) for name, it in targets.items() if not it.is_relative_to(folder)
    }


def unpack(packed: bytes, path: Path) -> dict[str, str]:
    """Returns the links that have become copies, with their targets, since this machine lacks those."""
    # tarfile alone stops before the checksum at the end, so it would unpack a damaged script.
    with tarfile.open(fileobj=io.BytesIO(gzip.decompress(packed))) as archive:
        archive.extraction_filter = _as_this_user
        archive.extractall(path)
        links = json.loads(archive.pax_headers.get(_LINKS, "{}"))
    restored, copied = set[str](), {}
    for name, (target, inode) in links.items():
        if not restored.isdisjoint(parcels.with_folders(name)):
            continue  # This path now leads out of the copy.
        if _inode_of(target) == inode:
            cache.remove(str(path / name))
            (path / name).symlink_to(target)
            restored.add(name)
        else:
            copied[name] = target
    return copied


def _inode_of(path: str) -> int | None:
    with contextlib.suppress(OSError):
        return os.stat(path).st_ino if os.access(path, os.R_OK) else None
    return None


def _as_this_user(member: tarfile.TarInfo, folder: str) -> tarfile.TarInfo:
    """Nothing else needs filtering, since whoever can submit a script can run any code here."""
    member.uid, member.gid, member.uname, member.gname = os.getuid(), os.getgid(), "", ""
    return member
