"""Small programs of the kind that a risk team writes give on a cluster what they give in one process.

A program is a script and its modules. It calls `each(function, items)`, which is a loop in one process.
"""

import json
import subprocess
import sys
import textwrap

import pytest

WAYS = {
    "one process": "def each(function, items): return [function(it) for it in items]",
    "tasks": """
        def each(function, items):
            return tenure.get([tenure.remote(function).remote(it) for it in items], timeout=60)
    """,
    "executor": """
        def each(function, items):
            with tenure.Executor(2) as pool: return list(pool.map(function, items))
    """,
}

BOOK = {
    "config": "RATE = 0",
    "products": """
        import config
        class Cash: pass
        class Bond:
            def __init__(self, size): self.size = size
            def price(self): return self.size / (1 + config.RATE)
    """,
}


def compare(site, way: str, script: str, modules: dict[str, str]) -> None:
    for name, source in modules.items():
        folder = site.write(f"home/job/{name}.py", source).parent
    (node,) = site.add_nodes()
    driver = site.start(program(way, script) + "report(seen)")
    alone = program("one process", script) + "import json; print(json.dumps(seen))"
    expected = json.loads(subprocess.check_output([sys.executable, "-B", "-c", alone], cwd=folder))
    assert driver.read() == expected, driver.output()


def program(way: str, script: str) -> str:
    return "\n".join(["seen = []; see = seen.append", *map(textwrap.dedent, (WAYS[way], script)), ""])


def book_of(trades: str, trade: str) -> tuple[str, dict[str, str]]:
    script = f"""
        import book, config
        config.RATE = 0.25
        see(each(lambda number: {trade}.price(), [5]))
    """
    return script, BOOK | {"book": f"from products import Bond, Cash\nTRADES = {trades}"}


@pytest.mark.parametrize(
    ("trades", "trade"),
    [
        ("[Bond(it) for it in range(2000)]", "book.TRADES[number]"),
        ("{it: Bond(it) for it in range(2000)}", "book.TRADES[number]"),
        (
            "[[Cash()] * 1000, [Bond(it) for it in range(900)], [Cash()] * 1000]",
            "book.TRADES[1][number]",
        ),
    ],
    ids=["list", "dict", "by desk"],
)
def test_the_trades_of_a_large_book_see_the_drivers_settings(site, trades, trade):
    compare(site, "tasks", *book_of(trades, trade))
