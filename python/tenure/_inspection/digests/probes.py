"""Quick tests that a library's object is unchanged, for those that only a reducer can read.

**A probe may report a change where there is none, but never the reverse.** The object is then read in full.
A probe is made before a reading that finds no change, so that no change can fall in between.
"""

import gc
import pickle
from collections.abc import Callable, Collection, Container
from types import FunctionType, MethodType
from typing import Any

from tenure._inspection import reach
from tenure._inspection.digests import footprints, libraries
from tenure._inspection.digests.built_in_types import NATIVE_BASES
from tenure._inspection.digests.contents import Contents
from tenure._inspection.digests.layouts import name_of_class, package_of
from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._native import ObjectRef, Parts, hash_pieces

Probe = Callable[[], bool]
"""It returns whether the object may have changed."""

_MOST_PARTS = 100_000
_NEVER_SHARED = "Boolean", "String"
"""Polars has its own layout for these."""
_OF_ARROW = {f"pyarrow.lib.{it}" for it in ("Array", "ChunkedArray", "RecordBatch", "Table")}


def probe_for(obj: Any, children: Collection[int], contents: Contents) -> Probe | None:
    """`children` has the `id`s of the objects in its content, which are watched apart from it."""
    kind = type(obj)
    # Arrow's tables may lie in an array's memory, but a task can write there only through a watched variable.
    if not contents.scope.is_for_calls and not _OF_ARROW.isdisjoint(
        map(name_of_class, peek(kind, "__mro__"))
    ):
        return bool
    if package_of(kind) == "polars" and peek(kind, "__name__") == "DataFrame" and (probe := _of_polars(obj)):
        return probe
    if not contents.scope.is_for_calls and libraries.is_frame(kind):  # It has a column with no footprint.
        return _of_pickle(obj)
    # The job's own reducer may read anything, such as a global.
    if module_of(kind) == "__main__" or contents.scope.is_job(module_of(kind)) or libraries.reader_for(kind):
        return None
    if (parts := _parts_under(obj, children, contents)) is not None:
        return parts.have_changed
    return None if children else _of_pickle(obj)


def _of_pickle(obj: object) -> Probe | None:
    if (first := _checksum_of_pickle(obj)) is None:
        return None
    return lambda: _checksum_of_pickle(obj) != first


def _of_polars(frame: Any) -> Probe | None:
    """Polars copies a buffer that the clone shares before writing to it. NumPy may write in place."""
    clone, memory = frame.clone(), Parts(())
    views = [None if str(it.dtype) in _NEVER_SHARED else _view_of(it) for it in clone]
    if any(
        view is None and str(it.dtype) not in _NEVER_SHARED for it, view in zip(clone, views, strict=True)
    ):
        return None
    for view in (it for it in views if it is not None):
        memory.add_array(0, view)

    def is_same(column: Any, original: Any, view: Any) -> bool:
        if view is None:
            return bool(column.equals(original))
        return (now := _view_of(column)) is not None and now.__array_interface__ == view.__array_interface__

    return lambda: (
        frame.schema != clone.schema or memory.have_changed() or not all(map(is_same, frame, clone, views))
    )


def _view_of(column: Any) -> Any:
    try:
        return column.to_numpy(allow_copy=False)
    except (
        ImportError,
        RuntimeError,
        TypeError,
    ):  # It has nulls or several chunks, or this is an old version.
        return None


def _parts_under(obj: object, children: Container[int], contents: Contents) -> Parts | None:
    """`None` unless all that it refers to is written in Python, or has a footprint."""
    parts, pending, seen = Parts(()), [obj], set[int]()
    for it in pending:
        kind = type(it)
        if kind is ObjectRef or len(seen) > _MOST_PARTS:
            return None
        if id(it) in seen or reach.is_constant(kind):
            continue
        if id(it) in children and it is not obj:
            if contents.can_read(it):
                continue
            return None  # The reducer may read the native state behind it.
        seen.add(id(it))
        if issubclass(kind, type) or (kind is FunctionType and not it.__closure__):  # type: ignore[attr-defined]
            continue
        if footprints.may_have_one(kind):
            if not footprints.add(parts, 0, it):
                return None
            continue
        has_finalizer = any("__del__" in namespace_of(each) for each in peek(kind, "__mro__"))
        if has_finalizer or (
            kind is not MethodType and contents.layout(kind).native_base not in NATIVE_BASES
        ):
            return None
        pending += [namespace_of(it)] if peek(kind, "__dictoffset__") else []
        parts.add(0, it)
        pending += [*dict.keys(it), *dict.values(it)] if isinstance(it, dict) else []
        pending += gc.get_referents(it)
    return parts


def _checksum_of_pickle(obj: object) -> int | None:
    try:
        return hash_pieces([pickle.dumps(obj, protocol=5)])
    except Exception:
        return None
