"""Which cases a run has, and in what order. Both depend only on the cases' names and on the record of durations."""

import zlib
from collections.abc import Callable, Sequence

import pytest

# A case of this length starts at once. A shorter one may start later, in proportion.
STARTS_AT_ONCE_S = 120


def draw(case: pytest.Item, seed: str = "") -> float:
    """A number from 0 to 1. It does not change when the case's file moves, or other cases come and go."""
    return zlib.crc32(f"{seed} {case.name}".encode()) / 2**32


def is_in_sample(case: pytest.Item, parts: int, part: int) -> bool:
    """Each case is in one of the parts, but one that may be skipped or is expected to fail is in all."""
    return int(draw(case) * parts) == part or any(map(case.get_closest_marker, ("skipif", "xfail")))


def in_order(
    cases: Sequence[pytest.Item], seconds_of: Callable[[pytest.Item], int], workers: int
) -> list[pytest.Item]:
    """Long cases mostly sleep, and short ones compute. So they are mixed, but no long one is left for the end."""

    def position(case: pytest.Item) -> tuple[float, int]:
        return draw(case, "order") * max(0, 1 - seconds_of(case) / STARTS_AT_ONCE_S), -seconds_of(case)

    ordered = sorted(cases, key=position)
    if len(ordered) < 2 * workers:
        return ordered
    # xdist begins by giving each worker two neighbours, so the longest cases would run one after another.
    pairs = zip(ordered[:workers], ordered[-workers:], strict=True)
    return [case for pair in pairs for case in pair] + ordered[workers:-workers]
