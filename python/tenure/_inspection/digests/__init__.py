"""Digests of the variables of a job's modules, so that two processes can prove that theirs are equal.

Equal digests must mean equal state. So whatever cannot be read is reported as a difference, and a guess may
only make two equal values look different.

- `scope`: which modules are the job's, and what the user has declared `local` or `constant`.
- `contents`: what one object consists of, with `built_in_types`, `definitions`, `annotations`, `layouts`,
  `libraries` and `sql`. `built_in_declarations` lists the classes of libraries that need special treatment.
- `objects`: the graph of those objects, and the exact check that none of them has changed.
- `footprints` and `probes`: how that check avoids reading arrays, frames and libraries' objects.
- `variables` and `reader`: a module's variables, and a digest for each, from that graph.
- `ledger` and `restoring`: what a task has changed in that graph, and how it is undone.
- `commands`: what a task has done to an object that no ledger can read.
- `slow_checks`: the warning that names a variable which slows every call.
- `comparison` and `descriptions`: which variables differ between two processes, and how.
- `properties`: assignments to the cached properties, which the digests leave out.
- `caches` and `results`: the caches of `functools`, which may differ in their keys but not in their results.
"""

from tenure._inspection.digests.caches import clearings, repeat_clearings, watch_clearings
from tenure._inspection.digests.comparison import Difference, ModuleDigest, Variable, describe, differences
from tenure._inspection.digests.definitions import BOOKKEEPING
from tenure._inspection.digests.reader import (
    Reader,
    are_signs_due,
    mutable_objects_in,
)
from tenure._inspection.digests.results import CallersEntry, digest_of
from tenure._inspection.digests.scope import Scope

__all__ = [
    "BOOKKEEPING",
    "CallersEntry",
    "Difference",
    "ModuleDigest",
    "Reader",
    "Scope",
    "Variable",
    "are_signs_due",
    "clearings",
    "describe",
    "differences",
    "digest_of",
    "mutable_objects_in",
    "repeat_clearings",
    "watch_clearings",
]
