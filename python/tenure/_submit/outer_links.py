"""A link that leads out of a submitted folder. It stays a link only where its target is surely shared."""

import os
from pathlib import Path
from typing import NamedTuple

from tenure._code.folders import identity, is_same


class OuterLink(NamedTuple):
    target: str
    """Where it led when the script was submitted."""
    target_identity: str | None
    folder_identity: str | None
    """That of the target's folder, which tells if the target is made or replaced later."""
    path: str
    """The target as the link names it. It may go through other links, which may be moved later."""
    last_link_identity: str | None
    """That of the folder which has the last of those."""
    has_code: bool
    """It is then always a copy, so that every launch runs what was submitted."""

    @classmethod
    def of(cls, link: Path, folder: Path, has_code: bool) -> "OuterLink":
        target, path = os.path.realpath(link), _first_path_outside(link, folder)
        above = None if os.path.ismount(target) else identity(os.path.dirname(target))
        return cls(target, identity(target), above, path, identity(_folder_of_last_link(path)), has_code)

    def target_here(self) -> str | None:
        """`None` if it must be a copy on this machine."""
        is_path_shared = is_same(_folder_of_last_link(self.path), self.last_link_identity)
        # That link may have moved on, and its old target may be gone.
        is_on_its_volume = (
            is_path_shared and _volume_of(identity(self.path)) == _volume_of(self.target_identity) != ""
        )
        if self.has_code or not (is_on_its_volume or self._is_shared()):
            return None
        return self.path if is_path_shared or os.path.realpath(self.path) == self.target else self.target

    def why_copied(self) -> str:
        if self.has_code:
            return f"{self.target} has code, so it was copied; keep that code elsewhere"
        return f"{os.uname().nodename} does not share {self.target}; mount that there"

    def _is_shared(self) -> bool:
        if os.path.exists(target := self.target) and not os.access(target, os.R_OK):
            return False
        shares_folder = is_same(os.path.dirname(target), self.folder_identity) and not os.path.ismount(target)
        return shares_folder or is_same(target, self.target_identity)


def _first_path_outside(link: Path, folder: Path) -> str:
    """It follows only the links that are in the folder."""
    path, seen = link, set[Path]()
    while path not in seen and path.is_relative_to(folder):
        seen.add(path)
        if first := next((it for it in (*reversed(path.parents), path) if it.is_symlink()), None):
            path = Path(os.path.normpath(first.parent / first.readlink() / path.relative_to(first)))
    is_right = not path.is_relative_to(folder) and os.path.realpath(path) == os.path.realpath(link)
    return str(path) if is_right else os.path.realpath(link)


def _volume_of(its_identity: str | None) -> str:
    return (its_identity or "").rpartition("/")[0]


def _folder_of_last_link(path: str) -> str:
    return next((str(it.parent) for it in (Path(path), *Path(path).parents) if os.path.islink(it)), "")
