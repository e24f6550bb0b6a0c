"""Which cases a run has, and in what order. Both depend only on the cases' names and on the record of durations."""

import zlib
from collections import defaultdict
from collections.abc import Callable, Sequence

import pytest

# A case of this length starts at once. A shorter one may start later, in proportion.
STARTS_AT_ONCE_S = 120


def draw(case: pytest.Item, seed: str = "") -> float:
    """A number from 0 to 1. It does not change when the case's file moves, or other cases come and go."""
    return zlib.crc32(f"{seed} {case.name}".encode()) / 2**32


def left_out_of_sample(cases: Sequence[pytest.Item], one_in: int, part: int) -> set[pytest.Item]:
    """Divides each test's cases into `one_in` parts, and keeps that one, or one case if that part is empty.

    A case that is expected to fail is always kept.
    """
    by_test: dict[str, list[pytest.Item]] = defaultdict(list)
    for case in cases:
        if not case.get_closest_marker("xfail"):
            by_test[case.nodeid.partition("[")[0]].append(case)
    left_out = set()
    for siblings in by_test.values():
        # The part's own cases come first.
        siblings.sort(key=lambda case: (draw(case) - part / one_in) % 1)
        in_part = sum(int(draw(case) * one_in) == part for case in siblings)
        left_out.update(siblings[max(1, in_part) :])
    return left_out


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
