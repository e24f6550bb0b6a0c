"""A job's own modules and data files reach its tasks, and their rebuilds, as one process would have them."""

import json
import os
import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit, send, setup

pytestmark = REPRODUCTION

CONFIG = "RATE = 0.01\n"


def write_package(site, folder="home/job", **modules):
    site.write(f"{folder}/risk/__init__.py")
    for name, source in modules.items():
        site.write(f"{folder}/risk/{name}.py", source)


def in_the_driver_and_in_a_task(site, script, call):
    """What `call` gives in the driver itself, and in a task, once the script has run."""
    site.add_nodes()
    driver = site.start(f"{textwrap.dedent(script)}\nreport([{call}(), run({call})])")
    return driver.read()


# Wrong answers, with no fault

FRAME = """
    import datetime, pandas
    DATES = [datetime.date(2030, 1, 1) + datetime.timedelta(day % 9000) for day in range({rows})]
    BOOK = pandas.DataFrame({{"maturity": DATES, "notional": 1.0}})
    del DATES
    def total(): return float(BOOK["notional"].sum())
    """
TRADES = """
    import dataclasses, datetime, decimal
    @dataclasses.dataclass
    class Trade:
        start: datetime.date
        end: datetime.date
        notional: decimal.Decimal
    BOOK = [Trade(datetime.date(2030, 1, 1), datetime.date(2031, 1, 1), decimal.Decimal(1)) for _ in range({rows})]
    def total(): return int(sum(trade.notional for trade in BOOK))
    """


@pytest.mark.parametrize(
    ("source", "change"),
    [
        pytest.param(FRAME.format(rows=70_000), "book.BOOK['notional'] *= 2", id="frame"),
        pytest.param(TRADES.format(rows=20_000), "for it in book.BOOK: it.notional *= 2", id="trades"),
        pytest.param(FRAME.format(rows=60_000), "book.BOOK['notional'] *= 2", id="control"),
    ],
)
def test_a_task_sees_a_change_to_every_row_of_a_modules_book(site, source, change):
    write_package(site, book=source)
    here, there = in_the_driver_and_in_a_task(site, f"from risk import book\n{change}", "book.total")
    assert there == here


@pytest.mark.parametrize(
    ("desks", "trades"),
    [
        pytest.param(1, 600, id="one_list"),
        pytest.param(5, 300, id="desks"),
        pytest.param(1, 400, id="control"),
    ],
)
def test_a_property_of_a_modules_trades_sees_the_drivers_setting(site, desks, trades):
    book = f"""
        from . import config
        class Trade:
            def __init__(self, notional): self.notional = notional
            @property
            def interest(self): return self.notional * config.RATE
        BOOKS = [[Trade(100) for _ in range({trades})] for _ in range({desks})]
        def total(): return round(sum(it.interest for it in BOOKS[0] if isinstance(it, Trade)))
        """
    write_package(site, config=CONFIG, book=book)
    script = "from risk import book, config\nconfig.RATE = 0.05"
    here, there = in_the_driver_and_in_a_task(site, script, "book.total")
    assert there == here


@pytest.mark.parametrize(
    ("slots", "models", "each"),
    [
        pytest.param(False, "[Model(), Model()]", "MODELS", id="list"),
        pytest.param(False, "Model(), Model()", "MODELS", id="tuple"),
        pytest.param(True, "Model()", "[MODELS]", id="slots"),
        pytest.param(
            False, "types.MappingProxyType({'fx': Model(rng=None)})", "MODELS.values()", id="read_only_view"
        ),
        pytest.param(False, "{'fx': Model(), 'rates': Model()}", "MODELS.values()", id="control"),
    ],
)
def test_a_task_sees_a_change_to_a_modules_models_that_have_a_generator_each(site, slots, models, each):
    source = f"""
        import dataclasses, types, numpy
        @dataclasses.dataclass(slots={slots})
        class Model:
            volatility: float = 0.2
            rng: object = dataclasses.field(default_factory=lambda: numpy.random.default_rng(1))
        MODELS = {models}
        def volatilities(): return [it.volatility for it in {each}]
        """
    write_package(site, models=source)
    script = f"from risk import models\nMODELS = models.MODELS\nfor it in {each}: it.volatility *= 2"
    here, there = in_the_driver_and_in_a_task(site, script, "models.volatilities")
    assert there == here


@pytest.mark.parametrize("order", ["list", pytest.param("sorted", id="control")])
def test_a_modules_list_that_was_made_from_a_set_has_the_drivers_order_in_a_task(site, order):
    factors = f"""
        TRADES = list(zip("AUD CAD CHF CNY DKK EUR GBP HKD JPY NOK SEK USD".split(), range(12)))
        CURRENCIES = {order}({{currency for currency, _ in TRADES}})
        def exposures(): return [sum(n for it, n in TRADES if it == each) for each in CURRENCIES]
        """
    write_package(site, factors=factors)
    here, there = in_the_driver_and_in_a_task(site, "from risk import factors", "factors.exposures")
    assert there == here


@pytest.mark.parametrize(
    ("runtime_env", "key"),
    [
        pytest.param({}, "os.path.getmtime", id="package"),
        pytest.param({"working_dir": "."}, "os.path.getmtime", id="working_dir"),
        pytest.param({}, "lambda it: time.strptime(it.stem, '%d%b%Y')", id="control"),
    ],
)
def test_a_task_that_takes_the_newest_data_file_takes_the_drivers_newest(site, runtime_env, key):
    """It takes the one whose name comes last, with no error. A copy's files have the time of their unpacking."""
    market = f"""
        import os, pathlib, time
        def latest(): return max((pathlib.Path(__file__).parent / "closes").iterdir(), key={key}).stem
        """
    write_package(site, market=market)
    for age, day in enumerate(["04Jan2021", "31Dec2020", "30Dec2020", "29Dec2020"]):
        file = site.write(f"home/job/risk/closes/{day}.csv", os.urandom(2 << 20).hex())
        os.utime(file, (1.6e9 - age * 86400,) * 2)
    script = f"tenure.init(runtime_env={runtime_env})\nfrom risk import market"
    here, there = in_the_driver_and_in_a_task(site, script, "market.latest")
    assert there == here == "04Jan2021"


PLAIN_READER = "from . import config\ndef rate(): return config.RATE\n"
WAYS_TO_A_SETTING = {
    "getattr_of_the_module": (
        """
        _values = {"RATE": 0.01}
        def configure(**values): _values.update(values)
        def __getattr__(name):
            if name in _values: return _values[name]
            raise AttributeError(name)
        """,
        PLAIN_READER,
        "config.configure(RATE=0.05)",
    ),
    "dotted_module_name": (
        "EUR_RATE = 0.01",
        "import risk.config\ndef rate(currency='EUR'): return getattr(risk.config, currency + '_RATE')",
        "config.EUR_RATE = 0.05",
    ),
    "bound_method_of_a_dict": (
        "RATES = {'EUR': 0.01}\nrate_of = RATES.get",
        "from .config import rate_of\ndef rate(): return rate_of('EUR')",
        "config.RATES['EUR'] = 0.05",
    ),
    "attribute_of_a_function": (
        "def current(): return current.value\ncurrent.value = 0.01",
        "from .config import current\ndef rate(): return current()",
        "config.current.value = 0.05",
    ),
    "singledispatchmethod": (
        """
        import functools
        class Rates:
            @functools.singledispatchmethod
            def of(self, key): return 0.01
        """,
        "from .config import Rates\ndef rate(): return Rates().of('EUR')",
        "config.Rates.of.register(str, lambda self, key: 0.05)",
    ),
    "control": (CONFIG, PLAIN_READER, "config.RATE = 0.05"),
}


@pytest.mark.parametrize("way", WAYS_TO_A_SETTING)
def test_a_task_sees_the_drivers_setting_whichever_way_its_module_keeps_it(site, way):
    config, pricing, change = WAYS_TO_A_SETTING[way]
    write_package(site, config=config, pricing=pricing)
    script = f"from risk import config, pricing\n{change}"
    assert in_the_driver_and_in_a_task(site, script, "pricing.rate") == [0.05, 0.05]


LOAD_BY_PATH = """
import importlib.util
spec = importlib.util.spec_from_file_location("rates", "desks/rates.py")
sys.modules["rates"] = rates = importlib.util.module_from_spec(spec)
spec.loader.exec_module(rates)
"""


@pytest.mark.parametrize(
    "loading",
    [
        pytest.param(LOAD_BY_PATH, id="by_path"),
        pytest.param("sys.path.append('desks'); import rates", id="control"),
    ],
)
def test_a_task_sees_a_change_to_a_module_that_was_loaded_by_its_path(site, loading):
    site.write("home/job/desks/rates.py", CONFIG + "def rate(): return RATE\n")
    assert in_the_driver_and_in_a_task(site, f"{loading}\nrates.RATE = 0.05", "rates.rate") == [0.05, 0.05]


@pytest.mark.parametrize(
    ("library", "head"),
    [
        pytest.param("pydantic", "class Settings(pydantic.BaseModel):", id="pydantic"),
        pytest.param("dataclasses", "class Settings(Base):", id="base_with_slots"),
        pytest.param("dataclasses", "class Settings:", id="control"),
    ],
)
def test_settings_that_are_a_default_argument_have_the_drivers_change(site, library, head):
    pytest.importorskip(library)
    base = "class Base: __slots__ = ('source',)"
    config = f"import {library}\n{base}\n{head}\n    rate: float = 0.01\nsettings = Settings()\n"
    pricing = "from .config import settings\ndef rate(settings=settings): return settings.rate\n"
    write_package(site, config=config, pricing=pricing)
    script = "from risk import config, pricing\nconfig.settings.rate = 0.05"
    assert in_the_driver_and_in_a_task(site, script, "pricing.rate") == [0.05, 0.05]


@pytest.mark.parametrize(
    "has_neighbour", [pytest.param(True, id="neighbour"), pytest.param(False, id="control")]
)
def test_a_running_task_keeps_the_file_that_it_has_made_beside_its_module(site, has_neighbour):
    """Another worker's first import of the package deletes the file. The task counts one row of two, with no error."""
    simulation = """
        import os, pathlib, time
        def add_row(file):
            with file.open("a") as rows: rows.write("row\\n")
        def simulate(signals):
            (file := pathlib.Path(__file__).with_name("paths.tmp")).write_text("")
            add_row(file)
            pathlib.Path(signals, "begun").touch()
            for _ in range(600):
                if not os.path.exists(signals + "/go_on"): time.sleep(0.05)
            add_row(file)
            return len(file.read_text().split())
        def other(): return 0
        """
    write_package(site, simulation=simulation)
    site.add_nodes(cpus=2)
    driver = site.start(f"""
        from risk import simulation
        rows = tenure.remote(simulation.simulate).remote(sys.argv[1])
        for _ in range(600):
            if not os.path.exists(sys.argv[1] + "/begun"): time.sleep(0.05)
        if {has_neighbour}: run(simulation.other)
        open(sys.argv[1] + "/go_on", "w").close()
        report(tenure.get(rows, timeout=60))
        """)
    assert driver.read() == 2


@pytest.mark.parametrize(
    "body",
    [
        pytest.param(
            "100 + sum(it.load()() for it in metadata.entry_points(group='risk.add_ons'))", id="entry_points"
        ),
        pytest.param("metadata.version('risk')", id="version"),
        pytest.param("100 + importlib.import_module('risk.fx').add_on()", id="control"),
    ],
)
def test_an_editable_install_has_its_metadata_in_a_task(site, body):
    """Its entry points are missing, so the add-on is left out with no error. Asking for its version raises."""
    capital = f"import importlib\nfrom importlib import metadata\ndef capital(): return {body}\n"
    write_package(site, "home/project/src", fx="def add_on(): return 10\n", capital=capital)
    project, installed = site.root / "home/project", "driver/site-packages/risk-1.2.dist-info"
    site.write(f"{installed}/METADATA", "Metadata-Version: 2.1\nName: risk\nVersion: 1.2\n")
    site.write(f"{installed}/entry_points.txt", "[risk.add_ons]\nfx = risk.fx:add_on\n")
    site.write(
        f"{installed}/direct_url.json", json.dumps({"url": project.as_uri(), "dir_info": {"editable": True}})
    )
    site.write("driver/site-packages/__editable__.risk-1.2.pth", f"{project}/src\n")
    script = "import site\nsite.addsitedir(os.environ['PYTHONPATH'])\nfrom risk import capital"
    here, there = in_the_driver_and_in_a_task(site, script, "capital.capital")
    assert there == here


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("open('risk/shocks/new.csv', 'w').write('10')", id="added"),
        pytest.param("os.remove('risk/shocks/old.csv')", id="removed"),
        pytest.param("open('risk/shocks/old.csv', 'w').write('10')", id="control"),
    ],
)
def test_tasks_see_a_change_to_a_packages_data_files_or_the_driver_warns(site, change):
    """Tasks sum the files that were there at first. The driver warns only of a file that was rewritten."""
    stress = """
        import pathlib
        def total(): return sum(int(it.read_text()) for it in (pathlib.Path(__file__).parent / "shocks").iterdir())
        """
    write_package(site, stress=stress)
    site.write("home/job/risk/shocks/old.csv", "1")
    script = f"from risk import stress\nrun(stress.total)\n{change}\ntime.sleep(1)"
    here, there = in_the_driver_and_in_a_task(site, script, "stress.total")
    assert there in (here, "error") or "Warning" in site.drivers[0].finish()


LATE_MODEL = """
    import os, sys
    sys.path.insert(0, os.path.join(os.path.dirname(os.path.dirname(__file__)), "lib"))
    import helpers
    """
LATE_PRICING = """
    def price():
        from . import model
        return model.helpers.FACTOR, bytes(300_000)
    """


@pytest.mark.parametrize(
    "first", [pytest.param("", id="tasks_alone"), pytest.param("import risk.model", id="control")]
)
def test_a_job_has_one_version_of_a_module_in_a_folder_that_its_code_puts_on_the_path(site, first):
    """The nodes see the driver's folder. A worker that starts after the edit runs the edited module, with no warning."""
    write_package(site, model=LATE_MODEL, pricing=LATE_PRICING)
    site.write("home/job/lib/helpers.py", "FACTOR = 1\n")
    site.cluster.add_nodes(2)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        {first}
        from risk import pricing
        before = run(pricing.price, resources={{"n0": 1}})[0]
        with open("lib/helpers.py", "w") as file: file.write("FACTOR = 20")
        report([before, run(pricing.price, resources={{"n1": 1}})[0]])
        """)
    assert driver.read() == [1, 1]


# An error in a sound program


@pytest.mark.parametrize("method", ["__getattr__", pytest.param("__getitem__", id="control")])
def test_tasks_run_after_a_change_to_settings_whose_class_looks_up_its_attributes(site, method):
    config = f"""
        class Settings:
            def __init__(self, **values): self.values = values
            def {method}(self, name):
                if name in self.values: return self.values[name]
                raise AttributeError(name)
        settings = Settings(rate=0.01)
        def rate(): return settings.{method}("rate")
        """
    write_package(site, config=config)
    site.add_nodes()
    driver = site.start("""
        from risk import config
        before = run(config.rate)
        config.settings.values["rate"] = 0.05
        report([before, run(config.rate), run(lambda: 1)])
        """)
    assert driver.read() == [0.01, 0.05, 1]


# Finished results that are lost with a node

READ_TWICE = """
from risk import pricing
result = tenure.remote(pricing.price).remote({arguments})
report(run(lambda it: len(it[1]), result))
{meanwhile}
report("ready")
pause()
report(run(lambda it: len(it[1]), result, timeout=45))
"""


def read_again(site, lose, arguments="", meanwhile=""):
    """Another task has read the result, which has 300,000 bytes. What it reads once `lose()` has been called."""
    driver = site.start(READ_TWICE.format(arguments=arguments, meanwhile=meanwhile))
    assert (driver.read(), driver.read()) == (300_000, "ready")
    lose()
    driver.go_on()
    value = driver.read()
    print(driver.output())
    return value


@pytest.mark.parametrize(
    "part",
    [
        pytest.param("SETTINGS", id="settings_with_a_data_folder"),
        pytest.param("failures([1, 0])", id="text_of_a_traceback"),
        pytest.param("SETTINGS.rate", id="control"),
    ],
)
def test_a_result_that_mentions_its_modules_file_is_rebuilt(site, part):
    """The read raises `NondeterministicTaskError`, since each node gives the module a path in its own folder."""
    pricing = f"""
        import dataclasses, pathlib, traceback
        @dataclasses.dataclass
        class Settings:
            rate: float = 0.01
            data: pathlib.Path = pathlib.Path(__file__).parent / "data"
        SETTINGS = Settings()
        def failures(spots):
            try: return [1 / it for it in spots]
            except ZeroDivisionError: return traceback.format_exc()
        def price(): return {part}, bytes(300_000)
        """
    write_package(site, pricing=pricing)
    [node] = site.add_nodes()
    assert read_again(site, lambda: (site.add_nodes(), node.kill())) == 300_000


@pytest.mark.parametrize(
    ("reads", "meanwhile"),
    [
        pytest.param(
            "open(curve).read()", "open('curve.csv', 'w').write('0.02')", id="equal_checkout_is_updated"
        ),
        pytest.param("os.path.exists('done.txt')", "open('done.txt', 'w').close()", id="file_is_added"),
        pytest.param(
            "glob.glob('extra/*.csv')", "os.mkdir('extra'); open('extra/a.csv', 'w').close()", id="listing"
        ),
        pytest.param(
            "[open(curve).read(), os.path.exists('done.txt'), glob.glob('extra/*.csv')]", "", id="control"
        ),
    ],
)
def test_a_result_is_rebuilt_after_a_change_to_files_that_only_the_driver_sees(site, reads, meanwhile):
    """The node's files are as they were, and the rebuild would give the same value.

    It is judged by the driver's files as they are now, so each try raises `UnsentDataError`.
    """
    for folder in ("home/job", "node/home/job"):
        write_package(
            site, folder, pricing=f"import glob, os\ndef price(curve): return {reads}, bytes(300_000)\n"
        )
        site.write(f"{folder}/curve.csv", "0.01")
    [node] = site.add_nodes()
    arguments = "os.path.abspath('curve.csv')"
    assert read_again(site, lambda: (node.kill(), node.start()), arguments, meanwhile) == 300_000


@pytest.mark.parametrize("name", ["overrides", pytest.param("unrelated", id="control")])
def test_a_rebuild_does_not_import_a_module_that_its_first_run_found_absent(site, name):
    """The rebuild imports the module that has been written since, and the read raises `NondeterministicTaskError`."""
    pricing = """
        try: from overrides import RATE
        except ImportError: RATE = 0.01
        def price(): return RATE, bytes(300_000)
        """
    write_package(site, pricing=pricing)
    [node] = site.add_nodes()
    meanwhile = f"with open('{name}.py', 'w') as file: file.write('RATE = 0.05')"
    assert read_again(site, lambda: (node.kill(), node.start()), meanwhile=meanwhile) == 300_000


WAY = "test_a_task_sees_the_drivers_setting_whichever_way_its_module_keeps_it"
REMEDIES = {
    "test_a_task_sees_a_change_to_every_row_of_a_modules_book": send("risk.book.BOOK"),
    "test_a_task_sees_a_change_to_a_modules_models_that_have_a_generator_each": send("risk.models.MODELS"),
    f"{WAY}[getattr_of_the_module]": setup("config.configure(RATE=0.05)", "risk.config._values"),
    f"{WAY}[bound_method_of_a_dict]": send("risk.config.RATES"),
    f"{WAY}[attribute_of_a_function]": send("risk.config.current.value").naming("risk.config.current"),
    f"{WAY}[singledispatchmethod]": edit(
        "config.Rates.of.register(str, lambda self, key: 0.05)",
        "tenure.setup(lambda: config.Rates.of.register(str, lambda self, key: 0.05))",
        "risk.config.Rates.of",
    ),
    "test_a_task_sees_a_change_to_a_module_that_was_loaded_by_its_path[by_path]": send("rates.RATE"),
    "test_settings_that_are_a_default_argument_have_the_drivers_change": send("risk.config.settings"),
    "test_tasks_run_after_a_change_to_settings_whose_class_looks_up_its_attributes": send(
        "risk.config.settings.values"
    ).naming("risk.config.settings"),
}
