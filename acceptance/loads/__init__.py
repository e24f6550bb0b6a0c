"""The cases of `bounds.py`. Each puts one kind of load on a cluster, asserts its answers, and returns figures."""

from loads import ownership, lineage, storms, soak, overflow, exhaustion  # noqa: F401  # isort: skip
from loads.case import CASES, Options

__all__ = ["CASES", "Options"]
