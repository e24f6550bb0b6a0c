"""Classes, errors and modules on their way to and from tasks. Controls leave tenure or the trigger out."""

import textwrap

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

PRELUDE = """
import concurrent.futures, os, sys
import tenure

WAY, CASE = os.environ["WAY"], os.environ["CASE"]
Pool = concurrent.futures.ProcessPoolExecutor if WAY == "standard" else tenure.Executor

def call(function, *args):
    if WAY == "direct":
        return function(*args)
    if WAY == "remote":
        return tenure.get(tenure.remote(function).remote(*args))
    with Pool(2) as pool:
        return pool.submit(function, *args).result()

def outcome(function, *args):
    try:
        return function(*args)
    except Exception as error:
        print(error, file=sys.stderr)
        return type(error).__name__

os.chdir(os.path.dirname(__file__))
if WAY not in ("direct", "standard"):
    tenure.init(num_cpus=1, object_store_memory=64 << 20)
"""

STANDARD = pytest.param("standard", id="control")
DIRECT = pytest.param("direct", id="control")
ALL_WAYS = pytest.mark.parametrize("way", [STANDARD, "remote", "executor"])


@pytest.fixture
def printed(script):
    """Runs a program that has `call` and `outcome`, and returns the last line that it printed."""

    def run(source: str, way: str, case: str = "") -> str:
        program = script(PRELUDE + textwrap.dedent(source), WAY=way, CASE=case)
        program.succeed()
        return program.stdout.splitlines()[-1]

    return run


# Modules that put another object in their place


@pytest.mark.parametrize("form", ["control", "forwarding"])
@pytest.mark.parametrize("imports", ["nothing", "relative"])
def test_a_module_under_its_old_name_has_the_same_classes(site, form, imports):
    site.add_nodes()
    site.write("home/job/risk/__init__.py", "DAYS = 365")
    first_line = "from . import DAYS" if imports == "relative" else ""
    site.write("home/job/risk/curves.py", f"{first_line}\nclass Curve: pass")
    forwarding = "import sys, risk.curves\nsys.modules[__name__] = risk.curves"
    site.write("home/job/curves.py", "from risk.curves import *" if form == "control" else forwarding)
    site.write("home/job/model.py", "import curves\ndef is_curve(it): return isinstance(it, curves.Curve)")
    driver = site.start("""
        import model, risk.curves

        report([model.is_curve(risk.curves.Curve()), run(model.is_curve, risk.curves.Curve())])
        """)
    answers = driver.read()
    assert answers == [True, True]


@pytest.mark.parametrize("form", ["control", "replaced"])
@pytest.mark.parametrize("node_has", ["nothing", "old_copy"])
def test_a_module_that_replaces_itself_with_an_object_is_sent(site, form, node_has):
    if node_has == "old_copy":
        site.write("node/site-packages/settings.py", "RATE = 1")
    site.add_nodes()
    replaced = "import sys\nclass Settings: RATE = 5\nsys.modules[__name__] = Settings()"
    site.write("home/job/settings.py", "RATE = 5" if form == "control" else replaced)
    site.write("home/job/model.py", "import settings\ndef rate(): return settings.RATE")
    answers = site.start("import model\nreport([model.rate(), run(model.rate)])").read()
    assert answers == [5, 5]


@pytest.mark.parametrize("reader", [pytest.param("tables.reader", id="control"), "reader"])
def test_a_module_beside_a_package_reads_that_packages_data(site, reader):
    site.add_nodes()
    site.write("home/job/tables/__init__.py")
    site.write("home/job/tables/rate.txt", "5")
    site.write(
        f"home/job/{reader.replace('.', '/')}.py",
        f"""
        import pathlib
        import tables

        def rate():
            return (pathlib.Path(__file__).parents[{reader.count(".")}] / "tables/rate.txt").read_text()
        """,
    )
    answers = site.start(f"from {reader} import rate\nreport([rate(), run(rate)])").read()
    assert answers == ["5", "5"]


# Subclasses of built-in collections


@ALL_WAYS
@pytest.mark.parametrize("place", ["argument", "result"])
def test_a_deque_of_the_jobs_class_keeps_its_generator(printed, way, place):
    source = """
        import collections, random

        class Samples(collections.deque):
            def __init__(self, items=(), maxlen=None, seed=0):
                super().__init__(items, maxlen)
                self.generator = random.Random(seed)

        def make():
            return Samples(seed=7)

        def draw(samples):
            return samples.generator.random()

        print((call(draw, make()) if CASE == "argument" else draw(call(make))) == draw(make()))
    """
    answer = printed(source, way, place)
    assert answer == "True"


@ALL_WAYS
def test_a_list_of_the_jobs_class_gives_its_items_their_link_back(printed, way):
    source = """
        class Trade:
            book = None
            def __getstate__(self):
                return {name: it for name, it in vars(self).items() if name != "book"}

        class Book(list):
            def append(self, trade):
                trade.book = self
                super().append(trade)
            def extend(self, trades):
                for trade in trades:
                    self.append(trade)

        def is_linked(book):
            return book[0].book is book

        (book := Book()).append(Trade())
        print(call(is_linked, book))
    """
    answer = printed(source, way)
    assert answer == "True"


@ALL_WAYS
@pytest.mark.parametrize("kind", ["defaultdict", "fraction", "generator", "ordered"])
def test_a_global_whose_class_derives_from_a_librarys_is_like_the_original(printed, way, kind):
    source = """
        import collections, fractions, random

        class Rates(collections.defaultdict):
            def __init__(self, fallback=1):
                self.fallback = fallback
            def __missing__(self, currency):
                return self.fallback

        class Percent(fractions.Fraction):
            def __new__(cls, numerator, denominator=1):
                return super().__new__(cls, numerator, denominator * 100)

        class Shocks(random.Random):
            size = 1

        class Book(collections.OrderedDict):
            def __init__(self, limit):
                self.limit = limit

        RATES, FEE, SHOCKS, BOOK = Rates(5), Percent(500), Shocks(0), Book(5)
        SHOCKS.size = 5

        def defaultdict():
            return RATES["CHF"]

        def fraction():
            return str(FEE)

        def generator():
            return SHOCKS.size

        def ordered():
            return BOOK.limit

        print(outcome(call, globals()[CASE]))
    """
    answer = printed(source, way, kind)
    assert answer == "5"


# The script's classes


@ALL_WAYS
@pytest.mark.parametrize("case", ["empty_base", "weak_references", "slots_and_dict"])
def test_the_scripts_class_has_the_slots_that_it_was_given(printed, way, case):
    source = """
        import abc, dataclasses

        class Priced(abc.ABC):
            __slots__ = ()

        @dataclasses.dataclass(slots=True)
        class empty_base(Priced):
            rate: int = 5

        @dataclasses.dataclass(slots=True, weakref_slot=True)
        class weak_references(Priced):
            rate: int = 5

        class slots_and_dict:
            __slots__ = "cache", "__dict__"
            def __init__(self):
                self.cache, self.rate = [], 5

        def as_row(it):
            return vars(it) if hasattr(it, "__dict__") else dataclasses.asdict(it)

        print(outcome(call, as_row, globals()[CASE]()))
    """
    answer = printed(source, way, case)
    assert answer == "{'rate': 5}"


@ALL_WAYS
@pytest.mark.parametrize("case", ["other_value", "metaclass", "description"])
def test_the_scripts_enum_answers_as_in_the_script(printed, way, case):
    source = """
        import enum

        class Rating(enum.Enum):
            def __new__(cls, value, other):
                member = object.__new__(cls)
                member._value_, member.__doc__ = value, f"Also called {other}"
                cls._value2member_map_[other] = member  # From Python 3.13, `_add_value_alias_` does this.
                return member

            @classmethod
            def _missing_(cls, value):
                return cls.UNRATED

            BEST = "AAA", "Aaa"
            UNRATED = "NR", "WR"

        class OnlyLive(enum.EnumType):
            def __iter__(cls):
                return (it for it in super().__iter__() if it.value)

        class Currency(enum.Enum, metaclass=OnlyLive):
            DEM, EUR = 0, 1

        def other_value():
            return Rating("Aaa").name

        def description():
            return Rating.BEST.__doc__

        def metaclass():
            return [it.name for it in Currency]

        print(call(globals()[CASE]) == globals()[CASE]())
    """
    answer = printed(source, way, case)
    assert answer == "True"


@pytest.mark.parametrize("way", [STANDARD, "remote"])
def test_the_scripts_enum_may_have_a_property_named_value(printed, way):
    source = """
        import enum

        class Tenor(enum.Enum):
            WEEK = 5, "1W"

            @property
            def value(self):
                return self._value_[0]

        def days():
            return Tenor.WEEK.value

        print(outcome(call, days))
    """
    answer = printed(source, way)
    assert answer == "5"


@ALL_WAYS
@pytest.mark.parametrize("case", ["class_property", "sentinel", "ufunc"])
def test_a_call_may_use_what_the_script_defines(printed, way, case):
    source = """
        import numpy

        class classproperty(property):
            def __get__(self, instance, owner):
                return self.fget(owner)

        class Bond:
            @classproperty
            def rate(cls):
                return 5

        class Missing:
            def __reduce__(self):
                return "MISSING"

        MISSING = Missing()
        bump = numpy.frompyfunc(lambda it: it + 1, 1, 1)

        def class_property():
            return Bond.rate

        def sentinel(rate=MISSING):
            return 5 if rate is MISSING else rate

        def ufunc():
            return bump(4)

        print(outcome(call, globals()[CASE]))
    """
    answer = printed(source, way, case)
    assert answer == "5"


# Errors


@pytest.mark.parametrize("way", [STANDARD, "remote"])
@pytest.mark.parametrize("case", ["copy", "asdict"])
def test_a_tasks_error_can_be_copied(printed, way, case):
    source = """
        import copy, dataclasses

        @dataclasses.dataclass
        class Outcome:
            error: Exception

        def asdict(error):
            return dataclasses.asdict(Outcome(error))["error"]

        try:
            call(int, "x")
        except ValueError as error:
            print(isinstance(outcome(copy.copy if CASE == "copy" else asdict, error), ValueError))
    """
    answer = printed(source, way, case)
    assert answer == "True"


@pytest.mark.parametrize("case", ["control", "its_type"])
def test_a_childs_error_keeps_its_class_when_its_parent_gives_it_another_message(printed, case):
    source = """
        def parent():
            try:
                tenure.get(tenure.remote(int).remote("x"))
            except ValueError as error:
                raise (ValueError if CASE == "control" else type(error))("while pricing") from error

        try:
            call(parent)
        except Exception as error:
            print(isinstance(error, ValueError), error.args)
    """
    answer = printed(source, "remote", case)
    assert answer == "True ('while pricing',)"


@pytest.mark.parametrize("formula", [pytest.param("1 / 0", id="control"), pytest.param("1 +", id="syntax")])
def test_a_printed_error_says_which_task_raised_it(printed, formula):
    source = """
        import traceback

        def payoff(formula):
            return eval(formula)

        try:
            call(payoff, CASE)
        except Exception:
            print("in payoff" in traceback.format_exc())
    """
    answer = printed(source, "remote", formula)
    assert answer == "True"


# Directories and connectors


@pytest.mark.parametrize("way", [DIRECT, "remote"])
def test_a_task_starts_in_the_drivers_directory_although_an_earlier_one_has_moved(printed, way):
    source = """
        import pathlib

        def run_stress_model():
            os.chdir("stress")

        def rate():
            return pathlib.Path("rate.txt").read_text()

        home = pathlib.Path.cwd()
        (home / "stress").mkdir()
        (home / "rate.txt").write_text("base")
        (home / "stress/rate.txt").write_text("stressed")
        call(run_stress_model)
        os.chdir(home)
        print(call(rate))
    """
    answer = printed(source, way)
    assert answer == "base"


@pytest.mark.parametrize("way", [DIRECT, "dask"])
@pytest.mark.parametrize("case", ["sparse", "return_stored"])
def test_dask_stores_into_the_callers_memory_or_raises(printed, way, case):
    source = """
        import dask.array, numpy, scipy.sparse
        import tenure.dask

        target = scipy.sparse.lil_array((2, 2)) if CASE == "sparse" else numpy.zeros((2, 2))
        try:
            dask.array.store(
                dask.array.ones((2, 2), chunks=1),
                target,
                lock=False,
                return_stored=CASE == "return_stored",
                scheduler="sync" if WAY == "direct" else tenure.dask.get,
            )
            print(target.sum())
        except ValueError:
            print("refused")
    """
    answer = printed(source, way, case)
    assert answer in ("4.0", "refused")


@pytest.mark.parametrize("way", [STANDARD, "executor"])
def test_a_pool_takes_its_context_as_the_second_argument(printed, way):
    source = """
        import multiprocessing

        def use_pool():
            with Pool(2, multiprocessing.get_context("fork")) as pool:
                return pool.submit(abs, -5).result()

        print(outcome(use_pool))
    """
    answer = printed(source, way)
    assert answer == "5"


@pytest.mark.parametrize("way", [STANDARD, "executor"])
def test_a_calls_exception_has_only_its_own_details(printed, way):
    source = """
        class Breach(Exception):
            def __init__(self, details):
                vars(self).update(details)
                self.args = (sorted(details),)

            def __reduce__(self):
                return Breach, (vars(self),)

        def check():
            raise Breach({"limit": 5})

        try:
            call(check)
        except Breach as error:
            print(error)
    """
    answer = printed(source, way)
    assert answer == "['limit']"


OPEN_CASES = {
    "test_a_module_beside_a_package_reads_that_packages_data[reader]": "R173",
}


EXPECTED_ERRORS = {
    "test_a_module_beside_a_package_reads_that_packages_data[reader]": "FileNotFoundError",
}
