"""The code that a newcomer runs first."""

import re
import sys
from pathlib import Path

from support.processes import Program, started_by_this_test

ROOT = Path(__file__).parents[2]


def test_the_demo_rebuilds_what_it_lost_and_leaves_nothing(tmp_path):
    demo = Program([sys.executable, ROOT / "examples/value_at_risk.py", "--batches=32"], tmp_path / "demo")
    output = demo.succeed(within_s=150)
    assert "Killed a node" in output
    assert re.search(r"Rebuilt: [1-9]", output)
    assert "equals the serial run" in output
    assert b"\r" not in (tmp_path / "demo.out").read_bytes()
    assert started_by_this_test() == []
    assert [*(tmp_path / "tmp").iterdir(), *(tmp_path / "home").iterdir()] == []
