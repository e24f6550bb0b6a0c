"""A variable that the caller's use of a module has changed needs no declaration, unless a set-up may be behind it."""

import textwrap

import pytest

USED = {
    "a cache in a decorator": """
        import functools
        def memoize(function):
            cache = {}
            @functools.wraps(function)
            def wrapper(*args, **kwargs):
                key = args, tuple(sorted(kwargs.items()))
                if key not in cache: cache[key] = function(*args, **kwargs)
                return cache[key], len(cache)
            return wrapper
        @memoize
        def rate(years, *, spread): return years + spread
        def work(number): return rate(number % 2, spread=1)
        """,
    "a table of singletons": """
        class Singleton(type):
            instances = {}
            def __call__(cls):
                if cls not in cls.instances: cls.instances[cls] = super().__call__()
                return cls.instances[cls]
        class Market(metaclass=Singleton):
            def __init__(self): self.uses = []
        def work(number): return Market().uses.append(number) or Market().uses
        """,
    "a dict that fills itself": """
        class Curves(dict):
            def __missing__(self, key): return self.setdefault(key, [key])
        CURVES = Curves()
        def work(number): return CURVES[number], len(CURVES)
        """,
    "a count of instances": """
        class Trade:
            count = 0
            def __init__(self): Trade.count += 1; self.id = Trade.count
        def work(number): return Trade().id
        """,
    "the warnings given": """
        WARNED = set()
        def warn_once(text):
            if text not in WARNED: WARNED.add(text)
        def work(number): return warn_once(str(number))
        """,
    "a buffer": """
        import numpy
        BUFFER = numpy.empty(100)
        def work(number): return numpy.multiply(numpy.arange(100), number, out=BUFFER).sum()
        """,
    "an id that is only logged": """
        import logging, uuid
        RUN = uuid.uuid4().hex
        def work(number):
            logging.getLogger("risk").debug("%s %s", RUN, number)
            return number
        """,
}


@pytest.mark.by_version
@pytest.mark.parametrize("count_workers", ["module"], indirect=True)
@pytest.mark.parametrize("case", USED)
def test_a_task_has_what_the_drivers_use_has_left(count_workers, case):
    assert count_workers(USED[case], "work(1), work(7)") == 1


START = """
import os, tenure, desk
tenure.init(num_cpus=1)
get = tenure.get

def outcome(function, *args):
    try:
        return get(tenure.remote(function).remote(*args))
    except tenure.exceptions.StateError as error:
        return error.variables
"""
COUNTS = """
    import functools
    CALLS = {"price": 0}
    def price():
        CALLS["price"] += 1
        return CALLS["price"]
    def count(): return CALLS["price"]
    """


@pytest.fixture
def run(script, tmp_path):
    def run(desk, source):
        (tmp_path / "desk.py").write_text(textwrap.dedent(desk))
        script(START + textwrap.dedent(source)).succeed()

    return run


def test_each_call_has_the_value_of_its_time_in_one_worker(run):
    source = """
        task, handles = tenure.remote(lambda: (desk.count(), os.getpid())), []
        for _ in range(6):
            handles.append(task.remote())
            desk.price()
        counts, workers = zip(*get(handles))
        assert counts == (0, 1, 2, 3, 4, 5) and len(set(workers)) == 1, (counts, workers)
        """
    run(COUNTS, source)


def test_a_child_has_its_parents_value(run):
    source = """
        desk.price()
        def parent(more): return [desk.price() for _ in range(more)], outcome(desk.count)
        assert [outcome(parent, it)[1] for it in (2, 0, 1)] == [3, 1, 2]
        """
    run(COUNTS, source)


@pytest.mark.parametrize(
    "read",
    ["outcome(desk.cached)", "outcome(lambda it: it, built)", "outcome(lambda: __import__('late').COUNT)"],
)
def test_nothing_that_was_computed_from_an_earlier_value_lasts(run, tmp_path, read):
    (tmp_path / "late.py").write_text("import desk\nCOUNT = desk.count()")
    source = f"""
        built = tenure.per_worker(desk.count)
        assert [(desk.price(), {read}) for _ in range(3)] == [(1, 1), (2, 2), (3, 3)]
        """
    run(COUNTS + "cached = functools.cache(lambda: count())", source)


def test_a_part_that_the_script_holds_is_not_left_behind(run):
    desk = """
        BOOK = {"trades": []}
        def add():
            BOOK["trades"].append(1)
            return BOOK["trades"]
        """
    run(desk, "trades = desk.add(); assert outcome(lambda: desk.add() and len(trades)) in (2, ['desk.BOOK'])")


REFUSED = {
    "a flag of a library's set-up": """
        import calendar
        STATE = {}
        def is_first(): return STATE.setdefault("calls", []).append(1) or len(STATE["calls"]) == 1
        def is_due(): return is_first()
        def work(): return is_due() and calendar.setfirstweekday(6), calendar.firstweekday()
        """,
    "a flag that is handed on": """
        import calendar
        STATE = {"is_ready": False}
        def ensure(state):
            if not state["is_ready"]: calendar.setfirstweekday(6)
            state["is_ready"] = True
        def work(): return ensure(STATE), calendar.firstweekday()
        """,
    "a name that each process chooses on first use": """
        import uuid
        STATE = {}
        def work(): return STATE.setdefault("scratch", uuid.uuid4().hex)
        """,
    "a count that guards a local table": """
        STATE, TABLE, __tenure_local__ = [0], {}, ["TABLE"]
        def work():
            STATE[0] += 1
            if STATE[0] == 1: TABLE["fee"] = 5
            return TABLE.get("fee")
        """,
    "an index into a local list": """
        STATE, POOL, __tenure_local__ = {}, [], ["POOL"]
        def place(name): return STATE.setdefault(name, len(STATE))
        def work(): return POOL.insert(place("a"), "a"), len(POOL)
        """,
    "a list of the steps that have run": """
        import csv
        STEPS, STATE = [lambda: csv.register_dialect("desk")], []
        def work():
            while len(STATE) < len(STEPS): STATE.append(STEPS[len(STATE)]())
            return csv.list_dialects()
        """,
    "a key that each import chooses": "import uuid\nSTATE = {uuid.uuid4().hex: 1}\ndef work(): return [*STATE]",
    "an address": "STATE = {}\ndef work(): return STATE.setdefault(id(work), len(STATE))",
    "a hash": "STATE = {}\ndef work(): return STATE.setdefault(hash('usd'), len(STATE))",
    "a descriptor": "import os\nSTATE = {}\ndef work(): return STATE.setdefault('file', os.open(__file__, 0))",
    "a name that each import chooses": """
        import uuid
        STATE = {"scratch": uuid.uuid4().hex}
        def work(): return STATE["scratch"]
        """,
}


@pytest.mark.parametrize("case", REFUSED)
def test_what_each_process_may_need_for_itself_is_not_taken(run, case):
    run(REFUSED[case], "desk.work(); assert outcome(desk.work) == ['desk.STATE']")


UNSEEDED = {
    "in the script": ("", "rng = numpy.random.default_rng()", "rng.random()"),
    "in an object": ("ENGINE = {'rng': numpy.random.default_rng()}", "", "desk.ENGINE['rng'].random()"),
    "in a default": ("def draw(rng=numpy.random.default_rng()): return rng.random()", "", "desk.draw()"),
}


@pytest.mark.parametrize("case", UNSEEDED)
def test_each_task_has_its_own_stream_of_a_generator_with_no_seed(run, case):
    desk, script, draw = UNSEEDED[case]
    source = f"""
        import numpy
        {script}
        task = tenure.remote(lambda _: {draw})
        draws = [get(task.remote(0)) for _ in range(8)] + [outcome(lambda: {draw}) for _ in range(3)]
        draws += [{draw}, *get(task.map(range(5))), *get([task.options(max_calls=1).remote(0) for _ in range(2)])]
        assert len(set(draws)) == 19, draws
        """
    run(f"import numpy\n{desk}", source)


def test_a_large_seed_is_not_taken_for_none(run):
    source = "rng = __import__('numpy').random.default_rng(3**80); assert outcome(lambda: rng.random()) == ['__main__.rng']"
    run("", source)


@pytest.mark.parametrize(
    ("make", "take"),
    [
        ("csv.DictReader(['a', '1', '2', '3', '4', '5', '6'])", "next(source())"),
        (
            "pandas.read_csv(io.BytesIO(b'a\\n' + b'1\\n' * 3 + b'2\\n' * 9), chunksize=2)",
            "next(source()).a.sum()",
        ),
    ],
    ids=["csv", "pandas"],
)
def test_a_librarys_object_with_a_native_part_is_not_half_undone(run, make, take):
    desk = f"import csv, functools, io, pandas\nsource = functools.cache(lambda: {make})\ndef take(): return {take}"
    source = """
        outcome(lambda: desk.source() and None)
        first, *others = (outcome(desk.take) for _ in range(4))
        assert others == [first] * 3, (first, others)
        """
    run(desk, source)


def test_a_task_has_the_scripts_settings_of_polars(run):
    source = """
        import polars
        polars.Config.set_tbl_rows(2)
        def show(): return str(polars.DataFrame({"size": range(9)}))
        assert outcome(show) == show()
        """
    run("", source)
