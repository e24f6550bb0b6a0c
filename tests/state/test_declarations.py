"""`setup`, `send`, `local`, `constant` and `check`, and the `StateError` that asks for them."""

import gc
import importlib
import os
import pickle
import textwrap
import threading
import warnings
from unittest import mock

import pytest

import tenure
from support import RECLAIM_LIMIT_S
from support.trace import eventually
from tenure.exceptions import StateError

pytestmark = pytest.mark.by_version

CONFIG = """
    SETTINGS, RATE, _memo = {"paths": 100}, 0.01, {}
    def load(paths): SETTINGS["paths"] = paths
    def paths(): return SETTINGS["paths"]
    def read(name): return globals()[name]
    def square(x): return _memo.setdefault(x, x * x)
"""


@pytest.fixture
def one_worker():
    tenure.init(num_cpus=1, object_store_memory=64 << 20)


@pytest.fixture
def config(project, one_worker):
    return project.load("config", {"config.py": CONFIG})


def call(function, *args, **options):
    return tenure.get(tenure.remote(function).options(**options).remote(*args), timeout=60)


def refused(function, *args, **options) -> StateError:
    with pytest.raises(StateError) as raised:
        call(function, *args, **options)
    return raised.value


def output_of(script, tmp_path, source: str, **modules: str) -> str:
    """For programs whose functions must be the script's."""
    for name, text in modules.items():
        (tmp_path / f"{name}.py").write_text(text)
    start = "import tenure\ntenure.init(num_cpus=1)\n"
    start += "def call(f, *args): return tenure.get(tenure.remote(f).remote(*args), timeout=60)\n"
    start += (
        "def names(f):\n try: return call(f)\n except tenure.exceptions.StateError as e: return e.variables\n"
    )
    return script(start + textwrap.dedent(source)).succeed().strip()


# The error


def test_one_error_names_every_variable_says_how_it_differs_and_gives_lines_that_work(config, project):
    rates = project.load("rates", {"rates.py": "SEEN = []"})
    config.load(500), config.square(3), rates.SEEN.append(1)
    read = lambda: (config.paths(), rates.SEEN)  # noqa: E731
    error = refused(read)
    assert error.variables == ["config.SETTINGS", "config._memo", "rates.SEEN"]
    assert "config.SETTINGS has ['paths'] = 500 in the caller and 100 in the worker." in str(error)
    assert (
        "tenure.setup(" in str(error) and "tenure.local(" in str(error) and "site-packages" not in str(error)
    )
    exec(next(it.strip() for it in str(error).splitlines() if "tenure.send(" in it))
    assert call(read) == (500, [1])


def test_a_refusal_is_not_retried_and_the_task_does_not_run(config, tmp_path):
    module = f"open('{tmp_path}/imports', 'a').write('x')\nLOG = []\ndef work(): open('{tmp_path}/ran', 'w')"
    (tmp_path / "project/counted.py").write_text(module)
    counted = importlib.import_module("counted")
    counted.LOG.append(1)
    refused(counted.work, retry_exceptions=True, max_retries=5)
    assert (tmp_path / "imports").read_text() == "xx" and not (tmp_path / "ran").exists()


def test_a_refusal_stands_if_the_task_catches_it(config):
    def swallow():
        try:
            return importlib.import_module("config").paths()
        except Exception:
            return 0

    config.load(500)
    assert refused(swallow).variables == ["config.SETTINGS"]


def test_a_refusal_replaces_an_error_that_the_difference_has_caused(config):
    config.SETTINGS["seed"] = 1
    assert refused(lambda: config.SETTINGS["seed"]).variables == ["config.SETTINGS"]


def test_a_task_is_not_refused_for_a_module_that_only_earlier_tasks_have_loaded(config):
    first = call(lambda: config.paths() and os.getpid())
    config.load(500)
    assert call(os.getpid, max_retries=0) != first
    refused(config.paths)
    assert call(abs, -1, max_retries=0) == 1


def test_a_refusal_loses_nothing_that_its_worker_owns(config):
    [kept] = call(lambda: config.paths() and [tenure.put(bytes(200_000))])
    config.load(500)
    refused(config.paths), call(int)
    assert len(tenure.get(kept, timeout=60)) == 200_000


def test_a_child_is_not_refused_for_what_an_earlier_task_left_in_its_parents_worker(config):
    assert call(config.square, 3) == 9
    assert call(lambda: tenure.get(tenure.remote(config.paths).remote()), max_retries=0) == 100


def test_a_child_is_refused_for_its_parents_own_change(config):
    parent = lambda: config.load(5) or tenure.get(tenure.remote(config.paths).remote())  # noqa: E731
    assert refused(parent).variables == ["config.SETTINGS"]
    tenure.send("config.SETTINGS")
    assert call(parent) == 5


def test_a_change_that_is_undone_before_get_is_still_refused(config):
    task = tenure.remote(config.paths)
    base = task.remote()
    config.load(500)
    bumped = task.remote()
    config.load(100)
    assert tenure.get([base, task.remote()], timeout=60) == [100, 100]
    with pytest.raises(StateError):
        tenure.get(bumped, timeout=60)


def test_a_plugin_that_a_worker_cannot_import_is_not_left_out(project, one_worker):
    base = project.load(
        "base", {"base.py": "class Model: pass\ndef count(): return len(Model.__subclasses__())"}
    )
    plugin = f"import base, os\nassert os.getpid() == {os.getpid()}, 'no screen'\nclass Cap(base.Model): pass"
    project.load("cap", {"cap.py": plugin})
    error = refused(base.count)
    assert error.variables == ["cap"] and "no screen" in str(error)


@pytest.mark.parametrize("start", ["import tenure, config", "import config"], ids=["after", "before"])
def test_a_change_is_seen_though_it_came_before_tenure_was_imported(script, tmp_path, start):
    (tmp_path / "config.py").write_text(textwrap.dedent(CONFIG))
    source = f"""
        {start}
        config.SETTINGS["paths"], config.RATE = 500, 0.05
        import tenure
        try: tenure.get(tenure.remote(config.paths).remote())
        except tenure.exceptions.StateError as error: print(*error.variables)
        tenure.send("config.SETTINGS")
        print(tenure.get(tenure.remote(lambda: vars(config)["RATE"]).remote()))
        """
    assert script(source).succeed().split() == ["config.SETTINGS", "0.05"]


def test_a_module_may_hold_an_object_whose_class_has_no_module(project, one_worker):
    """`from QuantLib import *` can give one: SWIG's `cvar`."""
    source = "cvar = eval(\"type('swigvarlink', (), {})()\", {})\ndef year(): return 2020"
    assert call(project.load("wrapper", {"wrapper.py": source}).year) == 2020


@pytest.mark.parametrize("path", ["'{}/report'", "os.path.join('{}', 'report')"], ids=["literal", "computed"])
def test_a_plugin_does_not_begin_its_report_again_in_native_code(script, tmp_path, path):
    plugin = f"import os, pyarrow, registry\nOUT = {path.format(tmp_path)}\n"
    plugin += "with pyarrow.OSFile(OUT, 'wb') as file: file.write(b'head ')\ndel file\n"
    plugin += "def export(): pass\nregistry.PLUGINS.append(export)"
    source = """
        import registry, plugin
        with open(plugin.OUT, "a") as file: file.write("row")
        refused = names(registry.work)
        tenure.local("registry.PLUGINS")
        print("plugin" in refused, call(registry.work), open(plugin.OUT).read())
        """
    registry = "PLUGINS = []\ndef work(): return 1"
    assert output_of(script, tmp_path, source, plugin=plugin, registry=registry) == "True 1 head row"


def test_the_hook_on_imports_shows_in_no_traceback_or_warning(project):
    project.write({"broken.py": "1 / 0", "old.py": "import warnings; warnings.warn('old', stacklevel=2)"})
    with pytest.raises(ZeroDivisionError) as raised:
        import broken  # noqa: F401
    assert [it.path.name for it in raised.traceback] == ["test_declarations.py", "broken.py"]
    with warnings.catch_warnings(record=True, action="always") as caught:
        import old  # noqa: F401
    assert caught[0].filename == __file__


# setup


def test_set_ups_run_in_their_order_and_only_before_later_tasks(config):
    task = tenure.remote(config.paths)
    handles = [task.remote()]
    for paths in (200, 300):
        assert tenure.setup(config.load, paths=paths) is None
        handles.append(task.remote())
    assert tenure.get(handles, timeout=60) == [100, 200, 300]
    assert tenure.setup(config.square, 4) == 16


def test_a_set_up_that_raises_is_not_recorded(config):
    with pytest.raises(KeyError):
        tenure.setup(config.read, "absent")
    assert call(config.paths) == 100


def test_a_set_up_that_cannot_be_pickled_does_not_run(config):
    with pytest.raises(TypeError) as raised:
        tenure.setup(config.load, (it for it in ()))
    assert "setup()" in raised.value.__notes__[-1] and config.paths() == 100


def test_a_set_up_that_raises_in_a_worker_fails_every_task_with_its_own_error(config):
    driver = os.getpid()
    tenure.setup(lambda: config.load(1 // (os.getpid() == driver)))
    for _ in range(2):
        with pytest.raises(ZeroDivisionError, match=r"repeating tenure\.setup"):
            call(config.paths)


def test_a_set_up_that_gives_a_worker_other_values_is_refused(config):
    tenure.setup(lambda: config.load(os.getpid()))
    assert refused(config.paths).variables == ["config.SETTINGS"]


def test_a_set_up_has_the_assignments_and_the_variables_of_its_time(config):
    with mock.patch.object(config, "RATE", 7), mock.patch.dict(os.environ, SCALE="3"):
        tenure.setup(lambda: config.load(config.RATE * int(os.environ["SCALE"])))
    assert call(lambda: (config.paths(), config.RATE, os.getenv("SCALE"))) == (21, 0.01, None)


def test_a_set_up_changes_the_workers_own_object_and_not_a_copy(config, monkeypatch):
    import mimetypes

    monkeypatch.setattr(mimetypes, "knownfiles", list(mimetypes.knownfiles))
    tenure.setup(config.SETTINGS.update, paths=5)
    tenure.setup(mimetypes.knownfiles.append, "/trades.types")
    assert call(lambda: (config.paths(), mimetypes.knownfiles[-1])) == (5, "/trades.types")


def test_a_set_up_that_an_import_or_another_set_up_makes_runs_once(project, one_worker):
    source = "import tenure\nRUNS = []\ndef add(): RUNS.append(1)\ndef outer(): tenure.setup(add)\n"
    once = project.load("once", {"once.py": source})
    project.load("boot", {"boot.py": "import once, tenure\ntenure.setup(once.add)"})
    tenure.setup(once.outer)
    assert call(lambda: once.RUNS) == [1, 1]


def test_a_set_up_may_register_the_scripts_subclass_of_a_modules_dataclass(script, tmp_path):
    source = """
        import dataclasses, products
        @dataclasses.dataclass
        class Callable(products.Bond): strike: int = 2
        tenure.setup(products.value.register, Callable, lambda it: it.face + it.strike)
        print(call(products.value, Callable()))
        """
    products = "import dataclasses, functools\n@dataclasses.dataclass\nclass Bond: face: int = 100\n"
    products += "@functools.singledispatch\ndef value(it): return 0"
    assert output_of(script, tmp_path, source, products=products) == "102"


def test_a_function_that_a_set_up_has_registered_has_the_scripts_globals_of_the_call(script, tmp_path):
    source = """
        import engine
        RATE = 1
        tenure.setup(engine.MODELS.append, lambda: RATE)
        for RATE in (1, 2, 3): print(call(engine.price))
        """
    engine = "MODELS = []\ndef price(): return MODELS[0]()"
    assert output_of(script, tmp_path, source, engine=engine).split() == ["1", "2", "3"]


# send and assignments


def test_a_sent_value_is_changed_in_place_and_imports_do_not_see_the_change(config, project):
    source = (
        "from config import SETTINGS\nFIRST = SETTINGS['paths']\ndef read(): return FIRST, SETTINGS['paths']"
    )
    pricer = project.load("pricer", {"pricer.py": source})
    tenure.send("config.SETTINGS")
    config.load(500)

    def late():
        return config.paths(), importlib.import_module("pricer").read()

    assert call(late) == (500, (100, 500))
    config.load(7)
    assert call(pricer.read) == (100, 7)


@pytest.mark.parametrize("name", ["book", "book.Trade", "book.Trade.fee", "book.DESK", "book.DESK.limit"])
def test_send_takes_a_module_a_class_an_object_or_an_attribute(project, one_worker, name):
    source = "import threading, types\nclass Trade: fee = 0\nDESK = types.SimpleNamespace(limit=0, lock=threading.Lock())"
    book = project.load("book", {"book.py": source})
    tenure.send(name)
    book.Trade.fee, book.DESK.limit = int("DESK" not in name), int("Trade" not in name)
    assert call(lambda: (book.Trade.fee, book.DESK.limit)) == (book.Trade.fee, book.DESK.limit)


@pytest.mark.parametrize(
    "head",
    [
        "@dataclasses.dataclass(slots=True)\nclass Settings:",
        "class Settings(pydantic.BaseModel):",
        "class Settings(dict):",
        "class Settings(collections.OrderedDict):",
        "class Settings(list):",
    ],
    ids=["slots", "pydantic", "dict", "OrderedDict", "list"],
)
def test_an_importer_of_a_sent_object_follows_it(project, one_worker, head):
    project.write(
        {"conf.py": f"import collections, dataclasses, pydantic\n{head} rate: int = 1\nNOW = Settings()"}
    )
    pricer = project.load("pricer", {"pricer.py": "from conf import NOW\ndef rate(it=NOW): return it.rate"})
    tenure.send("conf.NOW")
    pricer.NOW.rate = 5
    assert call(pricer.rate) == 5


@pytest.mark.parametrize(
    ("name", "source", "change", "read"),
    [
        (
            "Rating.BB",
            "class Rating(enum.Enum): BB = 1\nRating.BB.loss = 0",
            "Rating.BB.loss = it",
            "Rating.BB.loss",
        ),
        ("DATE", "DATE = contextvars.ContextVar('date', default=0)", "DATE.set(it)", "DATE.get()"),
        ("NOW", "NOW = threading.local()", "NOW.shock = it", "getattr(NOW, 'shock', 0)"),
        ("rate", "def rate(): pass\nrate.value = 0", "rate.value = it", "rate.value"),
    ],
    ids=["an enum's member", "a context variable", "a thread's own", "a function"],
)
def test_send_takes_an_object_that_pickle_does_not_copy(project, one_worker, name, source, change, read):
    source = (
        f"import contextvars, enum, threading\n{source}\ndef change(it): {change}\ndef read(): return {read}"
    )
    desk = project.load("desk", {"desk.py": source})
    desk.change(1)
    assert f"desk.{name}" in refused(desk.read).variables
    tenure.send(f"desk.{name}")
    assert [desk.change(it) or call(desk.read) for it in (1, 2)] == [1, 2]


def test_a_sent_value_that_cannot_be_pickled_is_refused_and_says_why(config):
    tenure.send("config.SETTINGS")
    config.SETTINGS["paths"] = (it for it in ())
    error = refused(config.paths)
    assert "cannot be sent (TypeError" in str(error) and "tenure.send(" not in str(error)


def test_a_sent_frame_is_not_parted_from_the_array_under_it(project, one_worker):
    source = "import numpy, pandas\nA = numpy.zeros((1, 1))\nX = pandas.DataFrame(A, copy=False)"
    table = project.load("table", {"table.py": source})
    tenure.send("table.A", "table.X")
    table.A[0] = 1
    try:
        assert call(lambda: table.A.fill(2) or float(table.X.iloc[0, 0])) == 2
    except StateError as error:
        assert "table.X" in error.variables


def test_an_assignment_keeps_what_it_shares_with_a_module(config, project):
    curves = project.load("curves", {"curves.py": "USD, EUR = [1], [2]"})
    with mock.patch.multiple(config, RATE=curves.USD, SETTINGS={"curve": curves.EUR}):
        assert call(lambda: (config.RATE is curves.USD, config.SETTINGS["curve"] is curves.EUR)) == (
            True,
            True,
        )


def test_an_assignment_by_a_module_that_the_task_loads_may_be_a_flag(config, project):
    boot = project.load("boot", {"boot.py": "import config\ndef start(): config.RATE = 5"})
    boot.start()
    assert call(config.read, "RATE") == 5
    for task in lambda: boot and config.RATE, lambda: config.RATE and importlib.import_module("boot") and 1:
        assert "boot assigned it" in str(refused(task))


@pytest.mark.parametrize("options", [{}, {"autospec": True}], ids=["plain", "autospec"])
def test_a_mock_travels(config, options):
    with mock.patch.object(config, "paths", return_value=7, **options):
        assert call(lambda: config.paths()) == config.paths() == call(lambda: config.paths()) == 7


def test_calls_go_on_while_another_thread_keeps_changing_a_module(config, project):
    ticker = project.load("ticker", {"ticker.py": "TICKS = [0]"})
    is_done = threading.Event()

    def tick():
        while not is_done.is_set():
            ticker.TICKS[0] += 1

    ticker.TICKS.extend([it] for it in range(20_000))
    (thread := threading.Thread(target=tick)).start()
    try:
        assert call(config.paths) == 100
    finally:
        is_done.set(), thread.join()


def test_a_patch_that_has_ended_needs_no_new_worker(config):
    first = call(lambda: config.RATE and os.getpid())
    with mock.patch.object(config, "RATE", 5):
        pass
    assert call(lambda: config.RATE and os.getpid()) == first


def test_a_handle_in_a_sent_value_is_freed_when_the_program_drops_it(config):
    tenure.send("config.SETTINGS")
    config.SETTINGS["paths"] = tenure.put(bytes(1 << 20))
    task = tenure.remote(lambda: len(tenure.get(config.paths())))
    assert tenure.get(task.remote(), timeout=60) == 1 << 20
    name = pickle.dumps(config.SETTINGS["paths"])
    config.load(0), gc.collect()

    def is_freed():
        try:
            return not tenure.get(pickle.loads(name), timeout=60)
        except tenure.exceptions.ObjectFreedError:
            return True

    eventually(is_freed, "the value to be freed", RECLAIM_LIMIT_S)


def test_a_scripts_function_in_a_module_shares_the_tasks_globals_or_raises(script, tmp_path):
    source = """
        import engine
        tenure.send("engine.MODELS")
        RATE, LOG, COUNT = 1, [], 0
        def model(): return LOG.append(RATE)
        def count():
            global COUNT
            COUNT += 1
        def stress():
            global RATE
            RATE = 2
            return engine.MODELS[0]() or LOG
        engine.MODELS += [model, count]
        print(call(stress), names(lambda: engine.MODELS[1]() or COUNT))
        """
    assert output_of(script, tmp_path, source, engine="MODELS = []") == "[2] ['__main__.COUNT']"


def test_a_modules_object_inside_a_scripts_global_is_the_workers_own(script, tmp_path):
    source = """
        import market
        from market import rng
        tenure.local("market.rng", "market.last")
        BOOK, last = {"curves": [market.CURVE]}, market.look_up(5)
        print(call(lambda: (BOOK["curves"][0] is market.CURVE, rng is market.rng, last)))
        """
    market = "import random\nCURVE, rng, last = {}, random.Random(), [0]\n"
    market += "def look_up(it):\n global last\n last = [it]\n return last"
    assert output_of(script, tmp_path, source, market=market) == "(True, True, [5])"


def test_a_function_does_not_have_what_another_has_done_to_an_imported_object(script, tmp_path):
    source = """
        import quotes
        from quotes import SPOTS
        def crash():
            SPOTS["IBM"] /= 2
            return SPOTS["IBM"]
        print(call(crash), call(lambda: SPOTS["IBM"]), call(quotes.halve), call(lambda: SPOTS["IBM"]))
        print(call(crash), call(quotes.read))
        """
    quotes = "SPOTS = {'IBM': 100}\ndef halve(): SPOTS['IBM'] /= 2\ndef read(): return SPOTS['IBM']"
    assert output_of(script, tmp_path, source, quotes=quotes).split() == [
        "50.0",
        "100",
        "None",
        "100",
        "50.0",
        "100",
    ]


@pytest.mark.parametrize("draw", ["lambda: RNG.random()", "paths.draw"], ids=["script", "module"])
def test_an_importer_does_not_keep_a_sent_generator_that_a_task_has_advanced(script, tmp_path, draw):
    source = f"""
        import dice, paths
        from dice import RNG
        tenure.send("dice.RNG")
        print(len({{call({draw}) for _ in range(3)}} | {{paths.draw()}}))
        """
    paths = "from dice import RNG\ndef draw(): return RNG.random()"
    assert (
        output_of(script, tmp_path, source, dice="import random\nRNG = random.Random(1)", paths=paths) == "1"
    )


def test_each_task_has_a_sent_value_as_it_is_at_the_call(project, one_worker):
    source = """
        import random
        RNG, COUNT = random.Random(), 0
        def draw():
            global COUNT
            COUNT += 1
            return RNG.random(), COUNT
        """
    dice = project.load("dice", {"dice.py": source})
    tenure.send("dice.RNG", "dice.COUNT")
    task = tenure.remote(dice.draw)
    [drawn] = {tenure.get(task.remote(), timeout=60) for _ in range(3)}
    assert drawn == dice.draw()


def test_a_modules_class_has_the_scripts_subclasses_as_they_are_at_the_call(script, tmp_path):
    source = """
        import base
        task = tenure.remote(base.kinds)
        class Cap(base.Model): pass
        first = task.remote()
        class Floor(base.Model): pass
        print(tenure.get([first, task.remote()]))
        """
    base = "class Model: pass\ndef kinds(): return [it.__name__ for it in Model.__subclasses__()]"
    assert output_of(script, tmp_path, source, base=base) == "[['Cap'], ['Cap', 'Floor']]"


# local and constant


def test_local_covers_a_later_import_of_the_variable_but_not_the_setting_behind_an_alias(config, project):
    pricer = project.load("pricer", {"pricer.py": "from config import SETTINGS, _memo, paths"})
    tenure.local("config._memo", "pricer.SETTINGS")
    config.square(3)
    assert call(lambda: pricer.paths()) == 100
    config.load(500)
    assert refused(lambda: pricer.paths()).variables == ["config.SETTINGS"]


def test_a_local_package_is_left_to_each_process_apart_from_what_is_sent(project, one_worker):
    project.write({"quant/__init__.py": "import time\nSTARTED = time.time()", "quant/config.py": CONFIG})
    config = importlib.import_module("quant.config")
    tenure.local("quant")
    config.load(500), config.square(3)
    assert call(config.paths) == 100
    tenure.send("quant.config.SETTINGS")
    assert call(lambda: (config.paths(), config._memo)) == (500, {})


def test_local_takes_a_class_or_an_attribute_of_all_its_instances(project, one_worker):
    source = """
        import sqlite3
        class Curve:
            def __init__(self): self.rate, self._cache, self.link = 1, {}, sqlite3.connect(":memory:")
        CURVES = [Curve(), Curve()]
        def rate(): return CURVES[1].rate
        """
    curves = project.load("curves", {"curves.py": source})
    curves.CURVES[1]._cache[0] = 1
    tenure.local("curves.Curve._cache")
    assert "cannot be compared" in str(refused(curves.rate))
    tenure.local(curves.sqlite3.Connection)
    assert call(curves.rate) == 1
    curves.CURVES[1].rate = 2
    assert refused(curves.rate).variables == ["curves.CURVES"]


def test_a_constant_is_compared_once(config):
    tenure.constant("config.SETTINGS")
    config.load(500)
    assert refused(config.paths).variables == ["config.SETTINGS"]


def test_a_change_to_a_constant_is_noticed(config):
    tenure.constant("config.SETTINGS")
    assert call(config.paths) == 100
    config.load(500)
    assert refused(config.paths).variables == ["config.SETTINGS"]


@pytest.mark.parametrize(
    "files",
    [
        {"config.py": CONFIG + "    __tenure_send__, __tenure_local__ = ['SETTINGS'], ('_memo',)"},
        {"config.py": CONFIG, "tenure.toml": 'send = ["config.SETTINGS"]\nlocal = ["config._memo"]'},
        {
            "config.py": CONFIG,
            "tenure.toml": '\ufeffsend = ["config.SETTINGS"]\r\nlocal = ["config._memo"]\r\n',
        },
    ],
    ids=["in the module", "in a file", "in a file from Windows"],
)
def test_names_can_be_declared_without_a_call(project, one_worker, files):
    config = project.load("config", files)
    config.load(500), config.square(3)
    assert call(lambda: (config.paths(), config._memo)) == (500, {})


@pytest.mark.parametrize(
    ("files", "message"),
    [
        ({"tenure.toml": "local = ["}, "tenure.toml is not TOML"),
        ({"tenure.toml": "locals = []"}, "tenure.toml has 'locals'"),
        ({"tenure.toml": "local = 'config._memo'"}, "tenure.toml must be a list"),
        ({"tenure.toml": "local = ['config._memo[0]']"}, "takes dotted names"),
        ({"config.py": "__tenure_local__ = ('_memo')"}, r"config.__tenure_local__ must be a list"),
    ],
)
def test_a_bad_declaration_in_a_file_raises_at_the_call(project, one_worker, files, message):
    project.load("config", {"config.py": ""} | files)
    with pytest.raises((TypeError, ValueError), match=message):
        call(int)


@pytest.mark.parametrize("declare", [tenure.send, tenure.local, tenure.constant])
@pytest.mark.parametrize("name", [{}, ["config.RATE"], "", "config.", "config.SETTINGS['rate']"])
def test_a_declaration_takes_only_dotted_names(declare, name):
    with pytest.raises((TypeError, ValueError), match="dotted names"):
        declare(name)


# Installed packages


@pytest.mark.privileged
@pytest.mark.parametrize(
    ("start", "more", "expected"),
    [
        ("tenure.init()", "", [100, 100, 0.01]),
        ("tenure.init(check=['fernlib'])", "", ["error", 500, 5]),
        ("tenure.init()", "import tenure\ntask = tenure.remote(lambda: paths())", ["error", 500, 5]),
    ],
    ids=["unchecked", "checked", "defines a task"],
)
def test_an_installed_package_can_be_checked(site, start, more, expected):
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/fernlib/__init__.py")
        site.write(f"{machine}/site-packages/fernlib/config.py", textwrap.dedent(CONFIG) + more)
    site.add_nodes()
    driver = site.start(f"""
        from fernlib import config
        {start}
        config.load(500)
        seen = [run(config.paths)]
        if seen == ["error"]:
            tenure.setup(config.load, 500)
            config.RATE = 5
        report([*seen, run(config.paths), run(config.read, "RATE")])
        """)
    assert driver.read() == expected, driver.output()
