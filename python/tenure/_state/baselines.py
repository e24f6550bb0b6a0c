"""The digests of a large package are sent to each worker once, and not with every function.

The driver offers them to its job as a *baseline*, as it does its code. A snapshot then names that, and has
only the modules that differ from it.
"""

import functools
import pickle
import zlib
from typing import NamedTuple

from tenure._code import sender
from tenure._code.unsent import places
from tenure._inspection.digests import ModuleDigest
from tenure._native import checksum

Digests = dict[str, ModuleDigest]

_MOST_INLINE_VARIABLES = 200
_MOST_OFFERED_BYTES = 16 << 20
"""A rebuild may need any earlier baseline, so the driver keeps them all. Past this, it makes no more."""


class Baseline(NamedTuple):
    key: str = ""
    digests: Digests = {}  # noqa: RUF012  # It is never changed.


class Difference(NamedTuple):
    key: str
    modules: dict[str, ModuleDigest | None]
    """`None` for one that is as in the baseline. The others have only the variables that differ."""
    removed: list[tuple[str, str]]

    @property
    def variable_count(self) -> int:
        return sum(len(it.variables) for it in self.modules.values() if it is not None)


_latest = Baseline()


def shorten(digests: Digests) -> Difference:
    global _latest
    if (code := sender.current) is None:
        return _difference(digests, Baseline() if places.driver is None else _latest)
    found = _difference(digests, latest if (latest := _latest).key in code.baselines else Baseline())
    has_room = sum(map(len, code.baselines.copy().values())) < _MOST_OFFERED_BYTES
    if found.variable_count <= _MOST_INLINE_VARIABLES or not has_room:
        return found
    packed = zlib.compress(pickle.dumps(digests, protocol=5), 1)
    code.offer_baseline(key := f"baseline/{checksum(packed)}", packed)
    _latest = Baseline(key, digests)
    return Difference(key, dict.fromkeys(digests), [])


def restore(difference: Difference) -> Digests:
    global _latest
    _latest = baseline = _fetch(difference.key) if difference.key else Baseline()
    digests, removed = Digests(), set(difference.removed)
    for name, module in difference.modules.items():
        if module is None or name not in baseline.digests:
            digests[name] = module or baseline.digests[name]
        else:
            variables = {**baseline.digests[name].variables, **module.variables}.items()
            digests[name] = module._replace(
                variables={at: it for at, it in variables if (name, at) not in removed}
            )
    return digests


def _difference(digests: Digests, baseline: Baseline) -> Difference:
    found = Difference(baseline.key, {}, [])
    for name, module in digests.items():
        if (known := baseline.digests.get(name)) is None or known == module:
            found.modules[name] = module if known is None else None
        else:
            changed = {path: it for path, it in module.variables.items() if known.variables.get(path) != it}
            found.modules[name] = module._replace(variables=changed)
            found.removed.extend((name, it) for it in known.variables if it not in module.variables)
    return found


@functools.lru_cache(maxsize=4)
def _fetch(key: str) -> Baseline:
    if (code := sender.current) is not None:  # It is replaying a task.
        packed = code.baselines[key]
    else:
        assert places.driver is not None
        packed = places.driver.want(key)
    return Baseline(key, pickle.loads(zlib.decompress(packed)))
