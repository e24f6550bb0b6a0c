"""What a driver has done to its modules reaches its tasks, and what belongs to one process does not."""

import pytest

from support.remedies import local, send, setup

pytestmark = pytest.mark.by_version

EFFECT = """
    import mimetypes
    def register(): mimetypes.add_type("text/curve", ".curve")
    def is_registered(): return mimetypes.guess_type("a.curve")[0] == "text/curve"
"""

# The driver runs `check` of each module, after its `change` if it has one, and then a task does.
MODULES = {
    "a table of another module is filled once": """
        import registry
        IS_LOADED = False
        def check():
            global IS_LOADED
            if not IS_LOADED:
                registry.enter(7)
                IS_LOADED = True
            return registry.ITEMS == [7]
    """,
    "a setting beside a counter travels": """
        import sys
        CALLS, IS_ANTITHETIC = 0, False
        def change(): sys.modules[__name__].IS_ANTITHETIC = True
        def check():
            global CALLS
            CALLS += 1
            return IS_ANTITHETIC and CALLS > 0
    """,
    "a setting of a connection travels": """
        import socket, sys
        URL, CONNECTION = "test", None
        def change(): sys.modules[__name__].URL = "live"
        def check():
            global CONNECTION
            if CONNECTION is None: CONNECTION = URL, socket.socket()
            return CONNECTION[0] == "live"
    """,
    "a number that is added to is no counter": """
        RATE = 0
        def shift(by):
            global RATE
            RATE += by
        def change(): shift(5)
        def check(): return shift(0) or RATE == 5
    """,
    "settings that are loaded under a lock travel": """
        import threading
        LOCK, SETTINGS = threading.Lock(), None
        def settings():
            global SETTINGS
            with LOCK:
                if SETTINGS is None: SETTINGS = {"rate": 0}
            return SETTINGS
        def change(): settings()["rate"] = 5
        def check(): return settings()["rate"] == 5
    """,
    "a flag stays with its connection": """
        import socket
        class Database:
            def __init__(self): self.socket, self.is_open = None, False
            def number(self):
                if not self.is_open: self.socket, self.is_open = socket.socket(), True
                return self.socket.fileno()
        class Shared:
            socket, is_open = None, False
            @classmethod
            def number(cls):
                if not cls.is_open: cls.socket, cls.is_open = socket.socket(), True
                return cls.socket.fileno()
        DATABASE = Database()
        def check(): return DATABASE.number() > 0 and Shared.number() > 0
    """,
    "a loader may be two functions": """
        import effect, socket
        UNSET = object()
        IS_SET_UP, SOCKET = False, UNSET
        def set_up():
            global IS_SET_UP
            effect.register()
            IS_SET_UP = True
        def connect():
            global SOCKET
            SOCKET = socket.socket()
        def number():
            if SOCKET is UNSET: connect()
            return SOCKET.fileno()
        def ensure(): IS_SET_UP or set_up()
        def check(): return ensure() or effect.is_registered() and number() > 0
    """,
    "a worker makes its own loggers and opens its own files": """
        import logging
        LOG, LOGS, FILE = None, {}, None
        def make(name): return logging.getLogger(name).setLevel(5) or logging.getLogger(name)
        def log():
            global LOG
            LOG = LOG or make("one")
            return LOG
        def file():
            global FILE
            FILE = FILE or open(__file__)
            return FILE
        def check():
            if "two" not in LOGS: LOGS["two"] = make("two")
            return log().level == LOGS["two"].level == 5 and file().fileno() > 0
    """,
    "a worker makes its own name": """
        import os
        NAME = None
        def name():
            global NAME
            NAME = NAME or f"scratch-{os.getpid()}"
            return NAME
        def check(): return name() == f"scratch-{os.getpid()}"
    """,
    "a worker makes its own generator": """
        import os, random
        class Dice:
            only = None
            def __init__(self): self.maker, self.generator = os.getpid(), random.Random()
        def dice():
            if Dice.only is None: Dice.only = Dice()
            return Dice.only
        def check(): return dice().maker == os.getpid()
    """,
    "a pool of threads is the worker's own": """
        import concurrent.futures, time, types
        ENGINE = types.SimpleNamespace(pool=concurrent.futures.ThreadPoolExecutor(1), paths=0)
        def change(): ENGINE.paths = 5
        def check():
            is_right = ENGINE.paths == 5 and ENGINE.pool.submit(bool, 1).result(10)
            time.sleep(0.1)  # Its thread becomes idle.
            return is_right
    """,
    "a choice between sentinels travels": """
        SLOW = MODE = object()
        FAST = object()
        def change():
            global MODE
            MODE = FAST
        def check(): return MODE is FAST
    """,
    "an object with slots is changed in place": """
        import dataclasses
        @dataclasses.dataclass(slots=True)
        class Settings: rate: int = 0
        SETTINGS = Settings()
        def change(): SETTINGS.rate = 5
        def check(settings=SETTINGS): return settings.rate == 5
    """,
    "a switch that a task could also turn on travels": """
        IS_ANTITHETIC = False
        def turn_on():
            global IS_ANTITHETIC
            IS_ANTITHETIC = True
        change = turn_on
        def check(is_forced=False): return is_forced and turn_on() or IS_ANTITHETIC
    """,
    "a copy does not clean up the driver's file": """
        import os
        class Scratch:
            uses = 0
            def __del__(self): os.environ["ENDED"] = "1"
        SCRATCH = Scratch()
        def change(): SCRATCH.uses = 1
        def check(): return SCRATCH.uses == 1 and "ENDED" not in os.environ
    """,
    "a set of what is loaded travels with its table": """
        LOADED, ROWS = set(), []
        def check():
            if "swaps" not in LOADED: LOADED.add("swaps"), ROWS.append(7)
            return ROWS == [7]
    """,
    "a sentinel in a changed value is itself": """
        class Currency: pass
        UNSET, USD = object(), Currency()
        RATES = {"default": UNSET}
        def change(): RATES[USD] = 5
        def check(): return RATES["default"] is UNSET and RATES.get(USD) == 5
    """,
}

# The driver runs each of these set-ups, and a task that ran it again would undo what came after.
SET_UPS = {
    "that begins a file": """
        import os
        STATE, PATH = {"is_begun": False}, None
        def add(row):
            if not STATE["is_begun"]:
                open(PATH, "w").close()
                STATE["is_begun"] = True
            with open(PATH, "a") as file: file.write(row)
        def change(): globals().update(PATH=os.path.abspath("../../rows.csv")), add("a")
        def check(): return add("b") or open(PATH).read().startswith("ab")
    """,
    "whose result the driver has reset": """
        class Model:
            def __init__(self): self.is_calibrated, self.spread = False, 0
            def price(self):
                if not self.is_calibrated: self.spread, self.is_calibrated = 5, True
                return 100 + self.spread
        MODEL = Model()
        def change(): MODEL.price(), setattr(MODEL, "spread", 0)
        def check(): return MODEL.price() == 100
    """,
    "whose flag is a setting": """
        class Options:
            def __init__(self): self.is_antithetic = False
            def enable(self):
                if not self.is_antithetic: self.is_antithetic = True
        OPTIONS = Options()
        def change(): OPTIONS.enable()
        def check(): return all(vars(OPTIONS).values())
    """,
}

REGISTER = """
        import mimetypes
        NAME = f".{__name__}"
        def register(name=NAME): mimetypes.add_type("text/curve", name)
        def is_registered(name=NAME): return name in mimetypes.types_map"""


def start(site, program: str, **modules: str):
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    site.add_nodes()
    return site.start(program)


CHECK = """
    import case
    vars(case).get("change", int)()
    report([case.check(), run(case.check)])
    """


@pytest.mark.parametrize("name", MODULES)
def test_a_task_finds_in_a_module_what_the_driver_does(site, name):
    registry = "ITEMS = []\ndef enter(item): ITEMS.append(item)"
    driver = start(site, CHECK, effect=EFFECT, registry=registry, case=MODULES[name])
    assert driver.read() == [True, True], driver.output()


@pytest.mark.parametrize("name", SET_UPS)
def test_a_task_does_not_repeat_a_set_up_whose_effect_it_has(site, name):
    driver = start(site, CHECK, case=SET_UPS[name])
    assert driver.read() == [True, True], driver.output()


def test_a_dict_that_grows_while_it_is_pickled_is_sent_all_the_same(site):
    """The first pickle of a `Feed` does what another thread might."""
    case = """
        class Feed:
            def __init__(self, quotes): self.quotes = quotes
            def __reduce__(self): return self.quotes.setdefault("late", 0) or (int, ())
        QUOTES = {}
        def fill(quotes): quotes.update({("feed",): Feed(quotes), ("usd",): 5, ("eur",): 3})
        """
    program = """
        import case, sys
        interval_s, quotes = sys.getswitchinterval(), {}
        case.fill(quotes), case.fill(case.QUOTES)
        rates = [run(lambda: quotes["usd",]), run(lambda: case.QUOTES.get(("usd",)))]
        report([*rates, sys.getswitchinterval() == interval_s])
        """
    driver = start(site, program, case=case)
    assert driver.read() == [5, 5, True], driver.output()


def test_a_script_that_only_seems_to_set_a_variable_leaves_it_to_the_worker(site):
    case = """
        import os
        table, USES = None, 0
        def load():
            global table
            if table is None: table = [os.getpid(), bytes(17 << 20)]
            return table[0] == os.getpid()
        def start(uses):
            global USES
            USES = uses
        def use():
            global USES
            if USES == 0: register()
            USES += 1
            return is_registered()
        """
    program = """
        import case
        table = {}
        table["is_loaded"] = case.load()
        case.start(0), case.use()
        report([run(case.load), run(case.use)])
        """
    driver = start(site, program, case=REGISTER + case)
    assert driver.read() == [True, True], driver.output()


def test_a_module_that_is_imported_after_a_change_keeps_the_values_of_its_own_process(site):
    model = (
        "import config, os\nPID, RATE = os.getpid(), config.RATE\ndef read(): return RATE, PID == os.getpid()"
    )
    program = """
        import config
        config.RATE = 1
        import model
        first = run(model.read)
        config.RATE = 2
        report([first, run(model.read)[0]])
        """
    driver = start(site, program, config="RATE = 0", model=model)
    assert driver.read() == [[1, True], 1], driver.output()


def test_a_plugin_that_is_imported_after_a_change_registers_once(site):
    plugin = "import config, shocks\nshocks.ALL.append(config.RATE)\ndef read(): return shocks.ALL"
    program = """
        import config, shocks
        config.RATE = 1
        import plugin
        report(run(plugin.read))
        """
    driver = start(site, program, config="RATE = 0", shocks="ALL = []", plugin=plugin)
    assert driver.read() == [1], driver.output()


def test_a_thread_does_not_send_old_values_while_another_works_out_the_new(site):
    config = """
        import threading, time
        PICKLING = threading.Event()
        class Slow:
            def __reduce__(self): return PICKLING.set() or time.sleep(0.2) or Slow, ()
        RATE = 0
        def rate(): return RATE and 1
        """
    program = """
        import config, threading
        rate = tenure.remote(config.rate)
        tenure.get(rate.remote())
        config.RATE = config.Slow()
        threading.Thread(target=rate.remote).start()
        config.PICKLING.wait()
        report(tenure.get(rate.remote(), timeout=30))
        """
    driver = start(site, program, config=config)
    assert driver.read() == 1, driver.output()


def test_logs_that_the_driver_and_its_tasks_only_add_to_need_no_new_workers(site):
    stats = """
        import os
        LOG, COUNTS, SECONDS = [], {"calls": 0}, 0.0
        def note():
            global SECONDS
            LOG.append(1)
            COUNTS["calls"] += 1
            SECONDS += 0.5
            return os.getpid()
        def read(): return len(LOG), COUNTS["calls"], SECONDS
        """
    program = """
        import stats
        workers = {stats.note() and run(stats.note) for _ in range(10)}
        report([len(workers) <= 3, run(stats.read)])
        """
    driver = start(site, program, stats=stats)
    assert driver.read() == [True, [10, 10, 5]], driver.output()


def test_a_task_does_not_pass_over_added_objects_that_cannot_be_sent(site):
    book = """
        import socket
        class Trade:
            def __init__(self): self.socket, self.size = socket.socket(), 5
        LISTED, NAMED, PAIRED = [], {}, {}
        def listed(): return sum(it.size for it in LISTED)
        def named(): return sum(it.size for it in NAMED.values())
        def paired(): return sum(it.size for it in PAIRED.values())
        """
    program = """
        import book
        book.LISTED.append(book.Trade())
        book.NAMED["swap"] = book.Trade()
        book.PAIRED["rates", "swap"] = book.Trade()
        report([run(book.listed), run(book.named), run(book.paired)])
        """
    driver = start(site, program, book=book)
    assert driver.read() == ["error"] * 3, driver.output()
    assert "book.LISTED, book.NAMED and book.PAIRED" in driver.finish()


def test_a_view_that_a_function_was_sent_with_is_let_go_when_the_script_drops_it(site):
    program = """
        import numpy, weakref
        PRICES = tenure.get(tenure.put(numpy.ones(100_000)))
        total, alive = tenure.remote(lambda: float(sum(PRICES))), weakref.ref(PRICES)
        first, PRICES = tenure.get(total.remote()), [2]
        deadline = time.monotonic() + 30
        while alive() is not None and time.monotonic() < deadline: time.sleep(0.1)
        report([first, alive() is None, tenure.get(total.remote())])
        """
    driver = start(site, program)
    assert driver.read() == [100_000, True, 2], driver.output()


READER = "import config\ndef rate(): return config.RATE\ndef days(): return 360"


@pytest.mark.parametrize(
    "case",
    [
        "import reader\nRATE = reader.rate()",
        "from reader import rate as read\ndef first(): return read()\nclass A: rate = first()\nRATE = A.rate",
    ],
)
def test_an_import_has_the_change_that_it_read_through_another_module(site, case):
    program = """
        import config, reader
        config.RATE = 1
        import case
        first = run(case.read_rate)
        config.RATE = 2
        report([first, run(case.read_rate)])
        """
    driver = start(
        site, program, case=f"{case}\ndef read_rate(): return RATE", config="RATE = 0", reader=READER
    )
    assert driver.read() == [1, 1], driver.output()


def test_an_import_that_has_not_read_a_change_is_not_sent_whole(site):
    case = """
        import os, reader
        PID, DAYS = os.getpid(), reader.days()
        def read(): return reader.rate(), PID == os.getpid()
        """
    program = """
        import config, reader
        config.RATE = 1
        import case
        config.RATE = 2
        report(run(case.read))
        """
    driver = start(site, program, case=case, config="RATE = 0", reader=READER)
    assert driver.read() == [2, True], driver.output()


@pytest.mark.parametrize(
    "use",
    ["DAYS.append(day)", "day in DAYS or DAYS.append(day)"],
    ids=["a log", "a cache"],
)
def test_an_import_that_adds_to_what_the_driver_does_keeps_the_values_of_its_own_process(site, use):
    case = "import os, reader\nPID = reader.note(2)\ndef check(): return PID == os.getpid()"
    program = "import reader; reader.note(1); import case; reader.note(3); report(run(case.check))"
    notes = f"DAYS = []\ndef add(day): {use}"
    reader = "import notes, os\ndef note(day): return notes.add(day) or os.getpid()"
    driver = start(site, program, case=case, notes=notes, reader=reader)
    assert driver.read() is True, driver.output()


@pytest.mark.parametrize(
    "case",
    [
        """
        class Formats:
            def __init__(self): self.is_ready = False
            def check(self):
                if not self.is_ready: self.is_ready = not register()
                return is_registered()
        FORMATS = Formats()
        def check(): return FORMATS.check()
        """,
        """
        RATES = None
        def check():
            global RATES
            if RATES is None: RATES = register() or [0.05]
            return is_registered()
        """,
    ],
    ids=["a flag in an instance", "beside data"],
)
def test_a_task_runs_a_set_up_that_the_driver_has_run(site, case):
    driver = start(site, "import case; case.check(); report(run(case.check))", case=REGISTER + case)
    assert driver.read() is True, driver.output()


def changed(names):
    return setup('vars(case).get("change", int)()', names)


FOUND = {
    "a table of another module is filled once": local("case.IS_LOADED", "registry.ITEMS"),
    "a setting beside a counter travels": send("case.IS_ANTITHETIC") + local("case.CALLS"),
    "a setting of a connection travels": send("case.URL") + local("case.CONNECTION"),
    "a number that is added to is no counter": send("case.RATE"),
    "settings that are loaded under a lock travel": send("case.SETTINGS"),
    "a flag stays with its connection": local("case.DATABASE", "case.Shared.is_open", "case.Shared.socket"),
    "a loader may be two functions": local("case.IS_SET_UP", "case.SOCKET"),
    "a worker makes its own name": local("case.NAME"),
    "a worker makes its own generator": local("case.Dice.only"),
    "a pool of threads is the worker's own": send("case.ENGINE.paths").naming("case.ENGINE"),
    "a choice between sentinels travels": changed("case.MODE"),
    "an object with slots is changed in place": changed("case.SETTINGS"),
    "a switch that a task could also turn on travels": send("case.IS_ANTITHETIC"),
    "a copy does not clean up the driver's file": changed("case.SCRATCH"),
    "a set of what is loaded travels with its table": send("case.LOADED", "case.ROWS"),
    "a sentinel in a changed value is itself": changed("case.RATES"),
}
NOT_REPEATED = {
    "that begins a file": send("case.PATH", "case.STATE"),
    "whose result the driver has reset": send("case.MODEL"),
    "whose flag is a setting": send("case.OPTIONS"),
}
REMEDIES = {
    **{f"test_a_task_finds_in_a_module_what_the_driver_does[{it}]": FOUND[it] for it in FOUND},
    **{f"test_a_task_does_not_repeat_a_set_up_whose_effect_it_has[{it}]": NOT_REPEATED[it] for it in SET_UPS},
    "test_a_dict_that_grows_while_it_is_pickled_is_sent_all_the_same": setup(
        "case.fill(case.QUOTES)", "case.QUOTES"
    ),
    "test_a_script_that_only_seems_to_set_a_variable_leaves_it_to_the_worker": local(
        "case.USES", "case.table"
    ),
    "test_a_module_that_is_imported_after_a_change_keeps_the_values_of_its_own_process": local("model.PID"),
    "test_a_thread_does_not_send_old_values_while_another_works_out_the_new": local("config.PICKLING"),
    "test_logs_that_the_driver_and_its_tasks_only_add_to_need_no_new_workers": local(
        "stats.COUNTS", "stats.LOG", "stats.SECONDS"
    ),
    "test_an_import_that_has_not_read_a_change_is_not_sent_whole": local("case.PID"),
    "test_an_import_that_adds_to_what_the_driver_does_keeps_the_values_of_its_own_process": local(
        "case.PID", "notes.DAYS"
    ),
    "test_a_task_runs_a_set_up_that_the_driver_has_run[a flag in an instance]": setup(
        "case.check()", "case.FORMATS"
    ),
}
