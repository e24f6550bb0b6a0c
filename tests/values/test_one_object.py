"""One object stays one, and what is a process's own stays its own (R142 to R148)."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit, local, send
from support.scenes.identity import PRELUDE

pytestmark = REPRODUCTION


@pytest.fixture
def run(script, tmp_path):
    """The program asserts what it expects."""

    def run(source: str, cpus: int = 1, **modules: str) -> str:
        for name, text in modules.items():
            (tmp_path / f"{name}.py").write_text(textwrap.dedent(text))
        (program := script(PRELUDE + textwrap.dedent(source), CPUS=str(cpus))).succeed()
        return program.stdout

    return run


SIMULATION = """
    import functools, os, pathlib, random, time
    import tenure

    GENERATOR = random.Random()

    def meet(own, other):
        pathlib.Path(own).touch()
        while not os.path.exists(other):  # So each has a worker of its own.
            time.sleep(0.02)

    def logged(function):
        @functools.wraps(function)
        def wrapper(*args):
            return function(*args)
        return wrapper

    @tenure.remote
    @logged
    def wrapped(*files):
        return meet(*files) or GENERATOR.random()

    @tenure.remote
    def default(own, other, generator=random.Random()):
        return meet(own, other) or generator.random()

    @tenure.remote
    def plain(*files):
        return meet(*files) or GENERATOR.random()

    def closure():
        return tenure.remote(lambda *files: meet(*files) or GENERATOR.random())
"""


def test_each_worker_has_what_its_own_import_has_made(run):
    source = """
        import simulation
        from simulation import GENERATOR, meet

        imported = tenure.remote(lambda *files: meet(*files) or GENERATOR.random())
        tasks = simulation.wrapped, simulation.default, simulation.closure(), imported
        for number, task in enumerate(tasks):
            one, other = os.path.abspath(f"one{number}"), os.path.abspath(f"other{number}")
            assert len(set(tenure.get([task.remote(one, other), task.remote(other, one)]))) == 2, number
    """
    run(source, cpus=2, simulation=SIMULATION)


def test_a_decorated_task_in_an_argument_has_the_workers_generator(run):
    source = """
        import simulation

        parent = tenure.remote(lambda task, *files: tenure.get(task.remote(*files)))
        files = os.path.abspath("one"), os.path.abspath("other")
        draws = [parent.remote(simulation.plain, *it) for it in (files, files[::-1])]
        assert len(set(tenure.get(draws))) == 2
    """
    run(source, cpus=2, simulation=SIMULATION)


def test_the_drivers_changes_reach_a_decorated_task_by_every_route(run):
    pricing = """
        import functools, threading
        import tenure

        RATE, CURVE, LOCK, SETTERS = 1, {"usd": 1}, threading.Lock(), []

        def scaled(function):
            scale = 1
            def set_scale(new):
                nonlocal scale
                scale = new
            @functools.wraps(function)
            def wrapper():
                return scale, *function()
            SETTERS.append(set_scale)
            return wrapper

        @tenure.remote
        @scaled
        def price(curve=CURVE):
            with LOCK:
                return RATE, curve["usd"], curve is CURVE

        @tenure.remote
        def parent():
            return RATE, tenure.get(price.remote())
    """
    source = """
        import pricing
        from pricing import price

        for number in (1, 2, 3):
            pricing.RATE = pricing.CURVE["usd"] = number
            pricing.SETTERS[0](number)
            expected = number, number, number, True
            assert tenure.get(price.remote()) == expected
            assert tenure.get(pricing.parent.remote()) == (number, expected)
            assert call(lambda: tenure.get(price.remote())) == expected
            assert call(lambda task: tenure.get(task.remote()), price) == expected
    """
    run(source, pricing=pricing)


def test_an_arguments_code_keeps_the_tasks_objects_from_call_to_call(run):
    run("""
        from decimal import Decimal

        MISSING, MARKET = object(), {"curves": [{"rate": 1}]}
        TOTAL = ZERO = Decimal(0)
        NAMES = {MISSING: "none"}

        class Bond:
            curves = [MARKET["curves"][0]]
            def read(self, *, start=ZERO, key=MISSING):
                return self.curves[0]["rate"], start, NAMES.get(key), key is MISSING

        @tenure.remote
        def bump(bond, _=MISSING):
            global TOTAL
            TOTAL += 1
            MARKET["curves"][0]["rate"] += 1
            return MISSING and (MARKET["curves"][0]["rate"], 0, "none", True) == bond.read()

        assert all(tenure.get(bump.remote(Bond())) for _ in range(3))
    """)


def test_a_global_has_the_workers_path_but_an_argument_is_a_copy(run):
    run("""
        from os import environ
        from sys import path

        read = environ.get

        def extend():
            path.append("/plugins")
            os.environ["BOOK"] = "swaps"
            return sys.path[-1], read("BOOK")

        assert call(extend) == in_a_pool(extend) == ("/plugins", "swaps")
        assert call(lambda given: given is not os.environ, os.environ)
    """)


def test_frames_that_share_a_column_are_apart_in_arguments_and_results(run):
    run("""
        import pandas

        def make():
            base = pandas.DataFrame({"day": pandas.to_datetime(["2030", "2040"]), "size": [1.0, 2.0]})
            base["count"] = pandas.array([1, 2], dtype="Int64")
            return base, base.assign(shock=0.1), base["count"]

        def is_apart(base, stressed, column):
            stressed.loc[0, "day"], column[0] = stressed.loc[1, "day"], 2
            return base.equals(make()[0])

        assert in_a_pool(is_apart, *make())
        assert is_apart(*in_a_pool(make))
    """)


def test_subclasses_of_built_in_types_are_like_the_originals(run):
    run("""
        import collections, datetime, threading

        class Doubled(collections.deque):
            def append(self, item):
                super().append(2 * item)

        class Upper(set):
            def __init__(self, names=()):
                super().__init__(f"{it}!" for it in names)

        class Pair(tuple):
            def __new__(cls, first, second):
                return super().__new__(cls, (first, second))

        class Quote(collections.namedtuple("Quote", "bid ask")):
            def __new__(cls, bid, ask):
                return super().__new__(cls, bid / 2, ask / 2)

        class Currency(str):
            def __new__(cls, code):
                return KNOWN.setdefault(code, super().__new__(cls, code))

        class Fixing(datetime.datetime):
            pass

        class Tally(collections.Counter):
            def __init__(self, *args):
                super().__init__(*args)
                self.lock = threading.Lock()

        KNOWN = {}
        queue, fixing, tally = Doubled(maxlen=3), Fixing(2030, 1, 1, fold=1), Tally("aab")
        queue.append(1)
        fixing.city = tally.city = "Oslo"
        VALUES = [queue, Upper(["a"]), Pair(1, 2), Quote(2, 4), Currency("usd"), fixing, tally]

        def show(values):
            return repr(values), values[5].city, values[6].city, values[6].lock.locked()

        assert call(lambda: show(VALUES)) == in_a_pool(lambda: show(VALUES)) == show(VALUES)
        assert call(show, VALUES) == show(call(lambda: VALUES)) == show(VALUES)
    """)


def test_an_arguments_class_keeps_a_late_entry_of_a_large_global(run):
    source = """
        CURVES = {number: {"rate": 1} for number in range(5000)}

        class Bond:
            curve = CURVES[4999]

        def bump(bond):
            CURVES[4999]["rate"] += 1
            return bond.curve["rate"]

        print(call(bump, Bond()))
    """
    assert run(source).split() == ["2"]


def test_an_arguments_data_is_still_in_the_table_that_came_with_it(run):
    run("""
        class Desk:
            def is_known(self):
                return self.limits is BY_NAME["rates"]

        desk = Desk()
        LIMITS = desk.limits = [1]
        BY_NAME = {"rates": LIMITS}
        assert call(lambda desk: LIMITS and desk.is_known(), desk)
    """)


def test_an_installed_packages_task_draws_from_the_workers_generator(site):
    module = """
        import random, tenure
        GENERATOR = random.Random()
        @tenure.remote
        def draw(): return GENERATOR.random()
    """
    site.write("driver/site-packages/paths.py", module)
    site.write("node/site-packages/paths.py", module)
    site.add_nodes()
    driver = site.start("import paths; report(tenure.get(paths.draw.remote()) != paths.GENERATOR.random())")
    assert driver.read() is True, driver.output()


def test_an_installed_packages_task_has_its_sentinel_for_a_default(site):
    module = """
        import tenure
        MISSING = object()
        def is_missing(value): return value is MISSING
        @tenure.remote
        def price(spread=MISSING): return is_missing(spread)
    """
    site.write("driver/site-packages/pricing.py", module)
    site.write("node/site-packages/pricing.py", module)
    site.add_nodes()
    driver = site.start("import pricing; report(tenure.get(pricing.price.remote()))")
    assert driver.read() is True, driver.output()


REMEDIES = {
    "test_each_worker_has_what_its_own_import_has_made": local(
        "simulation.GENERATOR", "simulation.default"
    ).naming("simulation.default"),
    "test_a_decorated_task_in_an_argument_has_the_workers_generator": local(
        "simulation.GENERATOR", "simulation.default"
    ).naming("simulation.default"),
    "test_the_drivers_changes_reach_a_decorated_task_by_every_route": send("pricing.CURVE").naming(
        "pricing.CURVE", "pricing.price"
    )
    + edit("pricing.SETTERS[0](number)", "tenure.setup(lambda it: pricing.SETTERS[0](it), number)"),
}
