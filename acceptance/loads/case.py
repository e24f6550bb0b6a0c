"""What a case is given, and how its figures are judged."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from cluster import LOOPBACK

Figures = dict[str, float]


@dataclass(frozen=True)
class Options:
    scale: float = 1.0
    seed: int = 0
    nodes: int = 2
    cpus: int = 2
    host: str = LOOPBACK
    plot: Path | None = None

    def scaled(self, amount: int, least: int = 1) -> int:
        return max(least, round(amount * self.scale))


@dataclass(frozen=True)
class Case:
    run: Callable[[Options], Figures]
    at_most: Figures
    at_least: Figures

    @property
    def summary(self) -> str:
        return self.run.__doc__.splitlines()[0]

    def misses(self, figures: Figures) -> list[str]:
        over = [f"{name} > {limit}" for name, limit in self.at_most.items() if figures[name] > limit]
        return over + [f"{name} < {limit}" for name, limit in self.at_least.items() if figures[name] < limit]


CASES: dict[str, Case] = {}


def case(at_most: Figures | None = None, at_least: Figures | None = None):
    """Registers a case, with the targets for its figures."""

    def register(run):
        CASES[run.__name__] = Case(run, at_most or {}, at_least or {})
        return run

    return register
