"""Values that arrived whole before their attributes, slots and items were sent, and what private memory misses."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.value_routes import ROUTES

pytestmark = REPRODUCTION

DICTS = {
    "several-values": """
        class Fills(dict):
            def __setitem__(self, order, amount):
                self.setdefault(order, []).append(amount)

            def items(self):
                return [(order, amounts[-1]) for order, amounts in super().items()]

        def make():
            fills = Fills()
            fills["a"] = 5
            fills["a"] = 7
            return fills

        def look(fills):
            return sum(fills["a"])
        """,
    "hidden-keys": """
        class Settings(dict):
            def __setitem__(self, name, value):
                super().__setitem__(name.lower(), value)

            def items(self):
                return [it for it in super().items() if not it[0].startswith("_")]

        def make():
            return Settings(rate=5, _fee=7)

        def look(settings):
            return settings["rate"] + settings.get("_fee", 0)
        """,
    "frozen": """
        class Frozen(dict):
            def __setitem__(self, name, value):
                raise TypeError("it is frozen")

            def items(self):
                return [(name, list(value)) for name, value in super().items()]

        def make():
            return Frozen(a=[5, 7])

        def look(frozen):
            return sum(frozen["a"])
        """,
    "control": """
        class Fills(dict):
            def __setitem__(self, order, amount):
                self.setdefault(order, []).append(amount)

        def make():
            return Fills(a=[5, 7])

        def look(fills):
            return sum(fills["a"])
        """,
}
THREE_ROUTES = """
        tenure.init()
        report([outcome(lambda: ROUTES[it](make, look)) for it in ("put", "argument", "result")])
"""


@pytest.mark.parametrize("kind", DICTS)
def test_a_dict_keeps_what_its_items_do_not_show(site, kind):
    """It gives 7 or 5 and not 12, or can never be loaded, if it is filled again from its `items`."""
    site.add_nodes()
    driver = site.start(ROUTES + DICTS[kind] + THREE_ROUTES)
    assert driver.read() == [12, 12, 12]


SHARERS = {
    "arrays": "Row((1,))",
    "defaultdicts": "Book()",
    "control": "Plain()",
}


@pytest.mark.parametrize("kind", SHARERS)
def test_what_many_containers_share_is_not_pickled_once_for_each(site, kind):
    """The time grows with the square: a tree of 1,000 dicts that know their parent takes 12 s."""
    site.add_nodes()
    driver = site.start(f"""
        import collections
        import numpy as np

        class Row(np.ndarray):
            pass

        class Book(collections.defaultdict):
            def __setitem__(self, name, amount):
                super().__setitem__(name, float(amount))

        class Plain:
            pass

        class Grid:
            def __getstate__(self):
                os.environ["TIMES_PICKLED"] += "."

        grid, parts = Grid(), [{SHARERS[kind]} for _ in range(200)]
        for part in parts:
            part.about = {{"grid": grid}}
        tenure.init()
        os.environ["TIMES_PICKLED"] = ""
        tenure.put(parts)
        report(len(os.environ["TIMES_PICKLED"]))
        """)
    assert driver.read() < 5


@pytest.mark.parametrize("make", ["Logger", pytest.param("getLogger", id="control")])
def test_a_task_can_mention_a_logger_that_the_script_made_itself(site, make):
    """The call raises `TypeError`, if the logger is left to `pickle`."""
    site.add_nodes()
    driver = site.start(f"""
        import logging
        log = logging.{make}("risk")

        def total():
            log.info("adding up")
            return 12

        tenure.init()
        report(run(total))
        """)
    assert driver.read() == 12


@pytest.mark.parametrize("part", ["threading.Lock()", pytest.param("[]", id="control")])
def test_an_exception_whose_init_fills_a_slot_with_a_lock_is_a_value(site, part):
    """The call raises `TypeError`, where `pickle` has `__init__` make a new lock."""
    site.add_nodes()
    driver = site.start(f"""
        import threading
        {ROUTES}
        class Refusal(Exception):
            __slots__ = ("guard",)

            def __init__(self, amount):
                super().__init__(amount)
                self.guard = {part}

        def make():
            return Refusal(12)

        def look(refusal):
            return hasattr(refusal, "guard") and refusal.args[0]
        {THREE_ROUTES}
        """)
    assert driver.read() == [12, 12, 12]


@pytest.mark.parametrize("copies", [False, True], ids=["arguments", "control"])
def test_a_sparse_matrix_that_a_task_built_from_its_arguments_can_be_summed(site, copies):
    """It raises `ValueError`. The task's arrays were read-only views, and `pickle` keeps that flag."""
    site.add_nodes()
    driver = site.start(f"""
        import numpy as np
        from scipy import sparse

        def build(*parts):
            return sparse.csr_array(parts, copy={copies})

        parts = np.array([3.0, 4.0, 5.0]), np.array([2, 0, 1], "i4"), np.array([0, 3], "i4")
        tenure.init()
        matrix = run(build, *parts)
        report([build(*parts).sum(), outcome(matrix.sum)])
        """)
    assert driver.read() == [12, 12]


@pytest.mark.parametrize("read", ["next(FILE)", pytest.param("FILE.readline()", id="control")])
def test_an_executor_with_one_worker_reads_no_line_of_a_text_file_twice(site, read):
    """After its node is lost, it starts again at the first line, with no error. `next` disables `tell`."""
    amounts = site.write("amounts.csv", "1\n2\n3\n")
    site.write(
        "home/job/feed.py",
        f"""
        FILE = open("{amounts}")

        def amount():
            return int({read})
        """,
    )
    (node,) = site.add_nodes(cpus=2)
    driver = site.start("""
        import feed
        from concurrent.futures.process import BrokenProcessPool
        tenure.init()
        pool = tenure.Executor(max_workers=1)
        report([pool.submit(feed.amount).result(60) for _ in range(2)])
        pause()
        try:
            report(pool.submit(feed.amount).result(60))
        except BrokenProcessPool:
            report("refused")
        """)
    first = driver.read()
    site.add_nodes()
    node.kill()
    driver.go_on()
    assert [*first, driver.read()] in ([1, 2, 3], [1, 2, "refused"])


EXPECTED_ERRORS = {
    "test_a_sparse_matrix_that_a_task_built_from_its_arguments_can_be_summed": "is read-only",
}
