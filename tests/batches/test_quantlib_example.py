"""The example that prices a book with the real QuantLib."""

import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from support.processes import Program

EXAMPLE = Path(__file__).parents[2] / "examples/quantlib_book.py"


@pytest.mark.cores(4)
def test_the_quantlib_book_survives_a_killed_node(tmp_path):
    command = [sys.executable, EXAMPLE, tmp_path / "book", "--trades=60", "--scenarios=10"]
    output = Program(command, tmp_path / "example").succeed(within_s=150)
    assert "Killed a node" in output
    assert "equals a serial run" in output
    files = [tmp_path / f"book/prices{it:+}bp.parquet" for it in range(-50, 50, 10)]
    prices = [pq.read_table(it)["price"].to_pylist() for it in files]
    assert set(map(len, prices)) == {60}
    values = list(map(sum, prices))
    assert values == sorted(set(values))  # The options are to pay a fixed rate, so they gain as rates rise.
