"""The names of the files that `tenure submit` has not copied: those that git ignores, and those above.

A launch runs in a copy of the script's folder. Without these names, a listing there would take data that was
left out for no data.
"""

import contextlib
import fnmatch
import functools
import json
import os
from collections.abc import Container, Iterator
from itertools import islice
from pathlib import Path
from typing import Any

from tenure._code import folders, local

VARIABLE = "TENURE_LEFT_OUT"
"""A launch gives its script the file that has the names. They are relative to that file's folder."""

Tree = dict[str, Any]
"""A folder's entries by name. Each is a `Tree`, `_FILE`, `_UNREAD`, or `None` if the script removes it."""

_FILE, _UNREAD = False, True
"""The second is a folder that is not empty, and that may be too large to walk."""
_MOST_NEIGHBOURS = 10_000
_MOST_MATCHES = 1000
_file = os.environ.get(VARIABLE)


def within(folder: str, accounted: Container[str], above: str = "") -> Tree:
    """What a folder has besides the `accounted` paths, which are relative to it."""
    tree = Tree()
    for entry in _visible_entries(os.path.join(folder, above)):
        if (name := os.path.join(above, entry.name)) not in accounted:
            is_walked = entry.is_dir(follow_symlinks=False)
            if (found := within(folder, accounted, name) if is_walked else _kind_of(entry)) != {}:
                tree[entry.name] = found
    return tree


def beside(folder: str, levels: int) -> list[Tree]:
    """The entries of so many folders above this one, the nearest first."""
    listings = (islice(_visible_entries(str(it)), _MOST_NEIGHBOURS) for it in Path(folder).parents[:levels])
    return [{it.name: kind for it in entries if (kind := _kind_of(it)) != {}} for entries in listings]


def _visible_entries(folder: str) -> Iterator[os.DirEntry[str]]:
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        yield from (it for it in entries if local.may_have_data(it.path) and not it.name.endswith(".pyc"))


def _kind_of(entry: os.DirEntry[str]) -> bool | Tree:
    if not os.path.isdir(entry):
        return _FILE
    with contextlib.suppress(OSError), os.scandir(entry) as inner:
        return _UNREAD if any(inner) else {}
    return {}


def write(file: Path, copy: Path, trees: list[Tree]) -> None:
    """`trees` are those of the script's folder and of the folders above it. `copy` stands for the first."""
    names, tree = reversed(copy.relative_to(file.parent).parts), trees[0] if trees else {}
    for level, name in enumerate(names, start=1):
        tree = (trees[level] if level < len(trees) else {}) | {name: tree}
    file.write_text(json.dumps(tree))


def launch_folder() -> tuple[str, str | None] | None:
    """In a submitted script, the folder that has its copy, with its `folders.identity`."""
    return (os.path.dirname(_file), folders.identity(os.path.dirname(_file))) if _file else None


@functools.cache
def _tree() -> Tree:
    with contextlib.suppress(OSError, ValueError):  # A daemon has outlived its launch.
        return Tree(json.loads(Path(_file or "").read_bytes()))
    return {}


def forget(path: str, *, is_folder: bool) -> None:
    """The script removes this absolute path. From a shell, that would also remove what was left out."""
    if not _file or not path.startswith(top := os.path.join(os.path.dirname(_file), "")):
        return
    *above, name = path.removeprefix(top).split("/")
    tree = _tree()
    for part in above:
        tree = inner if isinstance(inner := tree.get(part), dict) else {}
    if name in tree and (tree[name] is not _FILE) == is_folder:
        tree[name] = None  # Another thread may be going through the names.


def matching(folder: str, pattern: str) -> list[str]:
    """What a search of this absolute path would have come upon, relative to it."""
    top, parts = os.path.dirname(_file or ""), [it for it in pattern.split("/") if it not in ("", ".")]
    if not _file or (start := os.path.relpath(folder, top)).partition("/")[0] == "..":
        return []
    literal = [it.replace("[", "[[]") for it in Path(start).parts]
    found = islice(_matches(_tree(), [*literal, *parts], top), _MOST_MATCHES)
    return [os.path.relpath(it, folder) for it in found]


def _matches(tree: Tree, parts: list[str], path: str) -> Iterator[str]:
    if not parts:
        return
    part, *rest = parts
    if part == "**":
        yield from _matches(tree, rest or ["*"], path)
    for name in [part] if part in tree else fnmatch.filter(tree, part):
        inner, deeper = tree[name], parts if part == "**" else rest
        if inner is None:
            continue
        if not deeper or inner is _UNREAD:
            yield os.path.join(path, name)
        elif inner is not _FILE:
            yield from _matches(inner, deeper, os.path.join(path, name))
