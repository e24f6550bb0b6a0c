"""The script's folder. Each launch runs in a fresh copy of it."""

import gzip
import io
import json
import os
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from tenure._code import cache, left_out, local, parcels
from tenure._code.secret import Secrets
from tenure._resume.contents import Contents, submissions_of
from tenure._resume.run import CLAIM_NAME, SUBMISSION_NAME, Run, claim_path
from tenure._storage import open_address
from tenure._submit.outer_links import OuterLink

_LIMIT_BYTES = 100 << 20
_LINKS = "TENURE.outer-links"
"""A header of the archive. It has an `OuterLink` for each link that leads out of the folder."""
_LEFT_OUT = "TENURE.left-out"
"""Another header, with a `left_out.Tree` for the folder and for each of the next few above it."""
_LEVELS_ABOVE = 3


class Unpacked(NamedTuple):
    copied_links: dict[str, str]
    """The links that have become copies, each with the reason and the remedy."""
    left_out: list[left_out.Tree]


def pack(script: str, run: str | None) -> bytes:
    """It has what a package's folder would send: all code, and the other files that git does not ignore."""
    folder, name = os.path.split(os.path.realpath(script))
    if not os.path.isfile(script):
        raise ValueError(f"there is no script {script}")
    found = (secrets := Secrets()).leave_out(unignored := local.files_of("", [folder]))
    of_run = _names_of_runs(folder, found)
    if run is not None and run.startswith("/"):
        of_run.add(os.path.relpath(os.path.realpath(run), folder))
    files = {it: path for it, path in found.items() if of_run.isdisjoint(parcels.with_folders(it))}
    inner = _links_within(folder, files, of_run)
    files = {it: path for it, path in files.items() if inner.keys().isdisjoint(parcels.with_folders(it))}
    if parcels.exceeds(files := files | {name: script}, _LIMIT_BYTES):
        raise ValueError(
            f"{folder} takes more than {_LIMIT_BYTES >> 20} MiB, and its largest file is "
            f"{max(files.values(), key=os.path.getsize)}; leave data out with .gitignore"
        )
    data, headers = io.BytesIO(), {_LINKS: json.dumps(_outer_links(folder, files, of_run))}
    accounted = {*unignored, *files, *inner, *of_run}
    headers[_LEFT_OUT] = json.dumps(
        [left_out.within(folder, accounted), *left_out.beside(folder, _LEVELS_ABOVE)]
    )
    with tarfile.open(
        fileobj=data, mode="w:gz", compresslevel=1, dereference=True, pax_headers=headers
    ) as archive:
        for member, path in sorted(files.items()):
            if os.path.isfile(path):
                secrets.refuse_in(path, Path(path).read_bytes())
            archive.add(path, member, recursive=False)
        for member, target in inner.items():
            link = tarfile.TarInfo(member)
            link.type, link.linkname = tarfile.SYMTYPE, target
            archive.addfile(link)
    return data.getvalue()


def _links_within(folder: str, files: dict[str, str], of_run: set[str]) -> dict[str, str]:
    """The links that are second names for what is in the folder. What they bring is added under its first."""
    inner, sent = {}, {it for name in files for it in parcels.with_folders(name)} | {"."}
    for name in _links(folder, of_run):
        if (target := Path(os.path.realpath(link := Path(folder, name)))).is_relative_to(folder):
            if (needed := target if target.is_dir() else target.parent).is_dir():
                if sent.isdisjoint([name, os.path.relpath(needed, folder)]) and any(needed.iterdir()):
                    continue  # A folder whose data is left out must not arrive as an empty one.
                files[os.path.relpath(needed, folder)] = str(needed)
            inner[name] = os.path.relpath(target, link.parent)
    for name, path in list(files.items()):
        for link_name in inner.keys() & parcels.with_folders(name):
            first = os.path.join(os.path.dirname(link_name), inner[link_name] + name.removeprefix(link_name))
            files.setdefault(os.path.normpath(first), path)
    for name in inner:  # One that leads through another goes on following that, which the script may move.
        step = os.path.relpath(Path(folder, name).parent / Path(folder, name).readlink(), folder)
        is_right = os.path.realpath(Path(folder, step)) == os.path.realpath(Path(folder, name))
        if is_right and inner.keys() & parcels.with_folders(step):
            inner[name] = os.path.relpath(Path(folder, step), Path(folder, name).parent)
    return inner


def _links(folder: str, left_out: set[str]) -> Iterator[str]:
    for parent, folders, others in os.walk(folder):
        paths = {it: os.path.join(parent, it) for it in (*folders, *others)}
        yield from (os.path.relpath(it, folder) for it in filter(os.path.islink, paths.values()))
        kept = (it for it in folders if os.path.relpath(paths[it], folder) not in left_out)
        folders[:] = [it for it in kept if local.may_have_data(paths[it])]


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


def _outer_links(folder: str, files: dict[str, str], of_run: set[str]) -> dict[str, OuterLink]:
    names = {it for name in files for it in parcels.with_folders(name)}
    # No file is sent for a link that leads nowhere, to an empty folder, or only to what is left out.
    names.update(_links(folder, of_run))
    to_code = {
        it for name in files if name.endswith(local.CODE_SUFFIXES) for it in parcels.with_folders(name)
    }
    return {
        name: OuterLink.of(link, Path(folder), name in to_code)
        for name in sorted(names)
        if (link := Path(folder, name)).is_symlink()
        and not Path(os.path.realpath(link)).is_relative_to(folder)
    }


def unpack(packed: bytes, path: Path) -> Unpacked:
    # tarfile alone stops before the checksum at the end, so it would unpack a damaged script.
    with tarfile.open(fileobj=io.BytesIO(gzip.decompress(packed))) as archive:
        archive.extraction_filter = _as_this_user
        archive.extractall(path)
        links = json.loads(archive.pax_headers.get(_LINKS, "{}"))
        trees = json.loads(archive.pax_headers.get(_LEFT_OUT, "[]"))
    restored, copied = set[str](), {}
    for name, fields in links.items():
        if not restored.isdisjoint(parcels.with_folders(name)):
            continue  # This path now leads out of the copy.
        if target := (link := OuterLink(*fields)).target_here():
            cache.remove(str(path / name))
            (path / name).parent.mkdir(parents=True, exist_ok=True)
            (path / name).symlink_to(target)
            restored.add(name)
        else:
            copied[name] = link.why_copied()
    return Unpacked(copied, trees)


def _as_this_user(member: tarfile.TarInfo, folder: str) -> tarfile.TarInfo:
    """Nothing else needs filtering, since whoever can submit a script can run any code here."""
    member.uid, member.gid, member.uname, member.gname = os.getuid(), os.getgid(), "", ""
    return member
