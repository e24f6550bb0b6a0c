"""A task has its worker's own modules, and their parts, where a copy or a default would give another answer."""

import pytest

from support.remedies import send

MARKET = """
    import sys
    class Curve:
        def __init__(self): self.points = [1]
    BOOK = {"usd": Curve(), "eur": Curve()}
    def total(): return [sum(it.points) for it in BOOK.values()]
    def spread(): return getattr(sys.modules.get("config"), "SPREAD", 0)
    """

PROGRAMS = {
    "a part inside a list of the script's": (
        "CURVES = [market.BOOK['eur']]; report(run(lambda: CURVES[0].points.append(2) or market.total()))",
        [1, 3],
    ),
    "a part and a part of that": (
        "EUR = market.BOOK['eur']; POINTS = EUR.points; report(run(lambda: market and POINTS is EUR.points))",
        True,
    ),
    "another function does not see the change": (
        "EUR = market.BOOK['eur']; run(lambda: EUR.points.append(market and 2)); report(run(market.total))",
        [1, 1],
    ),
    "a part of a sent variable": (
        """EUR = market.BOOK['eur']; EUR.points.append(1)
bump = tenure.remote(lambda: EUR.points.append(2) or market.total())
report([tenure.get(bump.remote()) for _ in range(2)])""",
        [[1, 4], [1, 4]],
    ),
    "a part of a module that the task does not load": (
        "POINTS = market.BOOK['eur'].points; POINTS.append(1); report(run(lambda: POINTS))",
        [1, 1],
    ),
    "a module looks for another by its name": ("import config; report(run(market.spread))", 1),
    "a task is given the name": (
        "import config; config.SPREAD = 2; report(run(lambda it: getattr(sys.modules.get(it), 'SPREAD', 0), 'config'))",
        2,
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_task_has_the_workers_own(site, name):
    program, expected = PROGRAMS[name]
    site.write("home/job/market.py", MARKET)
    site.write("home/job/config.py", "SPREAD = 1")
    site.add_nodes()
    driver = site.start(f"import market\n{program}")
    assert driver.read() == expected, driver.output()


REMEDIES = {"test_a_task_has_the_workers_own[a part of a sent variable]": send("market.BOOK")}
