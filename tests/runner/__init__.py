"""Decides what `make test` runs when, and on which cores. docs/design/testing.md describes it."""

from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RESULTS = ROOT / "target/test-results"
LOCK_FILE = RESULTS / "cores.lock"
