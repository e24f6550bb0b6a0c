"""A task's changes are undone in place, unless something that lasts may depend on them.

Each case's tasks run one after another on one CPU. Each must give what it gives in a fork of the caller.
"""

import textwrap

import pytest

from support.forks import fills_in_workers

CONTAINERS = """
import collections, dataclasses, functools, types
import numpy as np

@dataclasses.dataclass(slots=True)
class Quote:
    bid: float
    ask: float

class Book(list):
    desk = "rates"

class Market:
    def __init__(self):
        self.spot, self.points = 1.0, [1, 2]

    @functools.cached_property
    def forward(self):
        return [self.spot * 2]

def counter():
    count = 0
    def bump():
        nonlocal count
        count += 1
        return count
    return bump

RATE, NAME, FX, ROWS = 1, "base", {"EUR": 1, "USD": {"bid": 2}}, [1, 2, 3]
TAGS, QUEUE, SPENT = {1, 2}, collections.deque([1]), collections.defaultdict(float)
ORDERED, OPTIONS = collections.OrderedDict(a=1, b=2), types.SimpleNamespace(paths=1)
QUOTE, BOOK, MARKET, CURVE, BUMP = Quote(1, 2), Book([1]), Market(), np.ones(4), counter()

def work(number, seen=[]):
    global RATE, NAME
    found = repr((RATE, NAME, FX, ROWS, TAGS, QUEUE, SPENT, ORDERED, OPTIONS, QUOTE, BOOK, Book.desk, seen))
    found += repr((MARKET.spot, MARKET.points, MARKET.forward, CURVE, BUMP(), hasattr(Book, "limit")))
    RATE, NAME = RATE + 1, "up"
    FX["USD"]["bid"] += 1
    FX[number] = FX.pop("EUR")
    ROWS.reverse(), ROWS.pop(), TAGS.add(3), QUEUE.appendleft(0), BOOK.append(2), seen.append(number)
    SPENT["work"] += 1
    ORDERED["c"] = OPTIONS.paths = QUOTE.ask = Book.desk = Book.limit = MARKET.spot = CURVE[1] = 7
    MARKET.points.append(3)
    MARKET.forward.append(3)
    return found
"""


@pytest.mark.by_version
def test_changes_to_plain_data_cost_no_worker(count_workers):
    assert count_workers(CONTAINERS) == 1


SHIFT = "import calendar\ndef shift(): calendar.setfirstweekday(calendar.firstweekday() + 1)\n"
GUARDS = {
    "a flag": "READY = False\ndef prepare(_):\n global READY\n if not READY: shift(); READY = True",
    "a count": "USES = 0\ndef prepare(_):\n global USES\n if USES == 0: shift()\n USES += 1",
    "a set": "DONE = set()\ndef prepare(_):\n if 1 in DONE: return\n shift(); DONE.add(1)",
    "a look-up": "DONE = {}\ndef prepare(_):\n it = DONE.get(1)\n if it is None: shift(); DONE[1] = 1",
    "an error": "DONE = {}\ndef prepare(_):\n try: DONE[1]\n except KeyError: shift(); DONE[1] = 1",
    "a key": "STATE = {'lib': {'on': 0}}\ndef prepare(_):\n it = STATE['lib']\n if not it['on']: shift(); it['on'] = 1",
    "an attribute": "def prepare(_):\n if not hasattr(prepare, 'done'): shift(); prepare.done = 1",
    "a default": "def prepare(_, done=[]):\n if not done: shift(); done.append(1)",
    "two functions": """
        class Engine:
            def __init__(self): self._mode = "off"
            def is_on(self): return self._mode == "on"
            def start(self): shift(); self._mode = "on"
        ENGINE = Engine()
        def prepare(_):
            if not ENGINE.is_on(): ENGINE.start()
        """,
}


@pytest.mark.by_version
@pytest.mark.parametrize("guard", GUARDS)
def test_a_variable_that_guards_a_set_up_is_never_undone(count_workers, guard):
    work = "\ndef work(number): return prepare(number), calendar.firstweekday()"
    assert count_workers(SHIFT + textwrap.dedent(GUARDS[guard]) + work) == 6


def test_a_variable_that_is_tested_and_filled_is_undone_if_no_library_could_be_set_up(count_workers):
    source = """
        import numpy as np
        TOTALS, BEST = {}, 0
        def work(number):
            global BEST
            if "sum" not in TOTALS: TOTALS["sum"] = 0
            TOTALS["sum"] += np.sqrt(number)
            if number > BEST: BEST = number
            return TOTALS, BEST
        """
    assert count_workers(source) == 1


def test_a_frames_new_column_and_a_cached_objects_count_cost_no_worker_and_no_fill(count_workers):
    source = """
        import functools, pandas as pd
        PRICES = pd.DataFrame({"bid": [1.0, 2.0]})
        @functools.cache
        def model(): return {"uses": []}
        def work(number):
            PRICES[f"mid {number}"], PRICES["bid"] = PRICES.bid + number, PRICES.bid * 2
            model()["uses"].append(number)
            is_kept = model.cache_info().currsize and (number < 2 or model.cache_info().misses <= 2)
            return PRICES.to_dict(), model()["uses"], is_kept
        """
    assert count_workers(source) == 1


@pytest.mark.parametrize(
    "bystander",
    ["atexit.register(OTHERS.clear)", "threading.Thread(target=threading.Event().wait, daemon=True).start()"],
    ids=["an exit handler", "a thread"],
)
def test_a_change_that_nothing_left_behind_can_read_costs_no_worker(count_workers, bystander):
    start = f"import atexit, functools, threading\nROWS, OTHERS = [], []\n@functools.cache\ndef start(): {bystander}"
    assert count_workers(f"{start}\ndef work(number): return start(), ROWS.append(number), ROWS") == 1


def test_a_count_that_names_files_beside_the_process_id_is_not_undone(count_workers, tmp_path):
    source = f"""
        PART = 0
        def work(number):
            global PART
            PART += 1
            open(f"{tmp_path}/part-{{os.getpid()}}-{{PART}}", "x").close()
        """
    count_workers(source)


def test_a_file_that_an_import_has_closed_costs_no_worker(count_workers):
    source = (
        "with open(os.devnull) as FILE: ROWS = [FILE.read()]\ndef work(number): return ROWS.append(1), ROWS"
    )
    assert count_workers(source) == 1


def test_nothing_is_undone_beside_a_flag_that_lasts(count_workers):
    source = """
        READY, TABLE = False, {}
        def work(number):
            global READY
            if not READY:
                TABLE.update(rate=5)
                READY = True
            return TABLE["rate"]
        """
    count_workers(source, "tenure.local('HOME.READY')")


def test_a_local_variable_lasts_beside_one_that_is_undone(script):
    script("""
        import tenure
        class Pricer:
            def __init__(self): self.calls, self.rate = [], 1
        CALLS, RATE, PRICER = 0, 1, Pricer()
        tenure.local("__main__.CALLS", "__main__.Pricer.calls")

        @tenure.remote
        def work():
            global CALLS, RATE
            CALLS, RATE, PRICER.rate = CALLS + 1, RATE + 1, PRICER.rate + 1
            PRICER.calls.append(0)
            return CALLS, len(PRICER.calls), RATE, PRICER.rate

        tenure.init(num_cpus=1)
        assert [tenure.get(work.remote()) for _ in range(3)] == [(1, 1, 2, 2), (2, 2, 2, 2), (3, 3, 2, 2)]
        """).succeed()


def test_a_change_that_cannot_be_undone_reaches_no_later_task(count_workers):
    source = """
        import numpy as np, pandas as pd
        FRAME, LARGE, TAGS = pd.DataFrame({"x": [1.0]}), np.zeros(2_000_000), set([8, 16, 1])
        def work(number):
            found = FRAME.x.sum(), LARGE.sum(), list(TAGS)
            if number == 0: FRAME.loc[0, "x"] = 5
            if number == 2: LARGE[5] = 1
            if number == 4: TAGS.update(range(100))
            return found
        """
    assert count_workers(source) <= (4 if count_workers.home == "module" else 1)


CACHED = """
import functools
RATE, LOG = 1, []

@functools.{decorator}
def curve(name):
    with open(f"fills-{{os.getppid()}}", "a") as log:
        print(name, file=log)
    return [RATE]

def work(number):
    global RATE
    {work}
"""


@pytest.mark.by_version
@pytest.mark.parametrize("decorator", ["cache", "lru_cache(2)"])
@pytest.mark.parametrize(
    ("work", "fills"),
    [
        pytest.param("return curve('EUR')[0]", 1, id="it is read"),
        pytest.param("found = curve('EUR')[0]; RATE = 5; return found", 6, id="a change follows"),
        pytest.param("LOG.append(1); return curve('EUR')[0]", 1, id="it cannot see the change"),
        pytest.param(
            "RATE += number < 2; found = curve(1)[0]; RATE = 1; return found", 6, id="it is put back"
        ),
        pytest.param("RATE += number < 2; return curve('EUR')[0] * (number < 3)", 6, id="a change precedes"),
        pytest.param("curve('EUR')[0] += number > 0; return curve('EUR')[0]", 1, id="later tasks change it"),
        pytest.param("curve('EUR')[0] += number == 0; return curve('EUR')[0]", 2, id="its task changes it"),
    ],
)
def test_a_cached_result_lasts_as_it_was_returned(count_workers, tmp_path, decorator, work, fills):
    assert (
        count_workers(
            CACHED.format(decorator=decorator, work=work), f"import os; os.chdir({str(tmp_path)!r})"
        )
        == 1
    )
    assert fills_in_workers(tmp_path) == fills


def test_a_cached_function_recurses_as_deeply_as_in_its_caller(count_workers):
    source = """
        import functools
        @functools.cache
        def depth(n): return depth(n - 1) + 1 if n else 0
        def work(number): return depth(400)
        """
    assert count_workers(source) == 1


def test_a_cached_set_up_does_not_run_twice_in_a_worker(count_workers):
    source = """
        import functools
        TABLE = {}
        @functools.cache
        def prepare():
            shift()
            TABLE.update(rate=5)
        def work(number): return prepare(), calendar.firstweekday(), TABLE["rate"]
        """
    count_workers(SHIFT + textwrap.dedent(source))


SETTINGS = {
    "decimal": ("import decimal", "decimal.getcontext().prec", "decimal.getcontext().prec = 5"),
    "numpy": ("import numpy as np", "np.geterr()", "np.seterr(all='ignore')"),
    "pandas": ("import pandas as pd", "pd.options.display.precision", "pd.options.display.precision = 2"),
    "filters": ("import warnings", "warnings.filters[0][0] == 'error'", "warnings.simplefilter('error')"),
    "threads": ("", "os.environ.get('BLIS_NUM_THREADS')", "os.environ['BLIS_NUM_THREADS'] = '3'"),
    "QuantLib": (
        "import QuantLib as ql",
        "ql.Settings.instance().evaluationDate.ISO()",
        "ql.Settings.instance().evaluationDate = ql.Date(8, 1, 2020)",
    ),
}


@pytest.mark.parametrize("setting", SETTINGS)
def test_a_setting_is_put_back_in_place(count_workers, setting):
    imports, read, write = SETTINGS[setting]
    assert (
        count_workers(f"{imports}\ndef work(number):\n found = {read}\n {write}\n return found, {read}") == 1
    )


def test_a_variable_that_a_library_may_have_read_once_costs_the_worker(count_workers):
    source = """
        import time
        def work(number):
            if number < 2:
                os.environ["TZ"] = "JST-9"
                time.tzset()
            return time.localtime(0).tm_hour
        """
    assert count_workers(source) == 3


@pytest.mark.parametrize(
    "saver",
    [
        "atexit.register(save)",
        "threading.Thread(target=lambda: (time.sleep(0.3), save())).start()",
    ],
    ids=["an exit handler", "a thread"],
)
def test_rows_that_something_has_yet_to_save_are_not_undone(script, tmp_path, saver):
    (tmp_path / "rows.py").write_text(f"""
import atexit, threading, time
ROWS = []
def save():
    with open({str(tmp_path / "saved")!r}, "a") as file:
        print(*ROWS, file=file)
def add(row):
    ROWS.append(row)
    {saver}
""")
    script("""
        import tenure, rows
        tenure.init(num_cpus=1)
        for row in range(3):
            tenure.get(tenure.remote(rows.add).remote(row))
        """).succeed()
    assert sorted((tmp_path / "saved").read_text().split()) == ["0", "1", "2"]


def test_a_per_worker_object_is_undone_and_not_built_again(script):
    script("""
        import os, tenure
        tenure.init(num_cpus=1)
        market = tenure.per_worker(lambda: {"rates": [1], "build": os.urandom(8)})

        @tenure.remote
        def bump(market):
            market["rates"][0] += 1
            return market["rates"][0], market["build"]

        [(rate, _)] = {tenure.get(bump.remote(market)) for _ in range(4)}
        assert rate == 2
        """).succeed()


@pytest.mark.parametrize("call", ["hooks.run", "lambda it: hooks.run(it) + (hooks.NOTE is not note)"])
def test_a_function_of_the_script_that_a_module_holds_keeps_no_change(script, tmp_path, call):
    (tmp_path / "hooks.py").write_text("NOTE = None\ndef run(row): return NOTE(row)")
    script(f"""
        import tenure, hooks
        ROWS = []
        def note(row):
            ROWS.append(row)
            return len(ROWS)
        hooks.NOTE = note
        tenure.init(num_cpus=1)
        task = tenure.remote({call})
        assert [tenure.get(task.remote(it)) for it in range(4)] == [1] * 4
        assert set(tenure.get(task.map(range(1000)))) == {{1}}
        """).succeed()


def test_a_flag_in_the_class_of_an_argument_guards_its_set_up(script):
    script("""
        import calendar, tenure
        class Trade:
            is_ready = False
            def first_day(self):
                if not Trade.is_ready:
                    calendar.setfirstweekday(calendar.firstweekday() + 1)
                    Trade.is_ready = True
                return calendar.firstweekday()

        tenure.init(num_cpus=1)
        task = tenure.remote(lambda it: it.first_day())
        assert [tenure.get(task.remote(Trade())) for _ in range(3)] == [1, 1, 1]
        """).succeed()
