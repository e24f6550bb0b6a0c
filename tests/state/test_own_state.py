"""A worker makes for itself the caches, connections and set-ups that are declared local."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit, local

pytestmark = REPRODUCTION

MEMO = """
import mimetypes, sqlite3, time
def memo(function):
    results = {}
    def wrapper(*arguments):
        if arguments not in results: results[arguments] = function(*arguments)
        return results[arguments]
    return wrapper
"""
SINGLETON = """
import logging, mimetypes, threading
def singleton(cls):
    made = {}
    def get():
        if cls not in made: made[cls] = cls()
        return made[cls]
    return get
@singleton
"""
SHARDS = """
import functools, sqlite3
class Shard:
    def __init__(self): self.link, self.is_open = None, False
    def ask(self):
        if not self.is_open: self.link, self.is_open = sqlite3.connect(":memory:"), True
        return self.link.execute("select 1").fetchone()[0]
    @functools.cached_property
    def cursor(self): return sqlite3.connect(":memory:").cursor()
SHARDS = [Shard(), Shard()]
"""
# Each has the source of `case`, and what the driver does before it calls `case.read` itself.
USED = {
    "memo": (
        MEMO + "@memo\ndef set_up(name): mimetypes.add_type('text/curve', name); return name\n"
        "def read(): return set_up('.c1') in mimetypes.types_map",
        "",
    ),
    "logger": (
        SINGLETON
        + "class Log:\n def __init__(self): self.log = logging.getLogger('a'); self.log.setLevel(10)\n"
        "def read(): return Log().log.level",
        "",
    ),
    "set_up_beside_data": (
        SINGLETON + "class Types:\n def __init__(self): self.end = '.c1'; mimetypes.add_type('a/b', '.c1')\n"
        "def read(): return Types().end in mimetypes.types_map",
        "",
    ),
    "control_settings": (
        SINGLETON + "class Settings:\n def __init__(self): self.rate, self.lock = 0, threading.Lock()\n"
        "def read(): return Settings().rate",
        "case.Settings().rate = 5",
    ),
    "expiring_connection": (
        """
        import sqlite3, time
        def expiring(function):
            value, made = None, 0
            def wrapper():
                nonlocal value, made
                if time.time() - made > 600: value, made = function(), time.time()
                return value
            return wrapper
        @expiring
        def link(): return sqlite3.connect(":memory:")
        def read(): return link().execute("select 1").fetchone()[0]
        """,
        "",
    ),
    "shards": (SHARDS + "def read(): return SHARDS[1].ask()", ""),
    "cursors": (SHARDS + "def read(): return SHARDS[1].cursor.execute('select 1').fetchone()[0]", ""),
}


def start(site, program: str, **modules: str):
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    site.add_nodes()
    return site.start(program)


@pytest.mark.parametrize("what", USED)
def test_a_task_can_use_what_the_driver_has_used_first(site, what):
    case, change = USED[what]
    driver = start(
        site, f"import case\n{change}\nreport([case.read(), run(case.read, timeout=80)])", case=case
    )
    own, tasks = driver.read(180)
    assert tasks == own, driver.output()


NOTING = {
    "memo": MEMO + "@memo\ndef square(x): return x * x",
    "default": "def square(x, known={}): return known.setdefault(x, x * x)",
    "attribute": "def square(x):\n square.calls += 1\n return x * x\nsquare.calls = 0",
    "ids": "import itertools\nIDS = itertools.count()\ndef square(x): next(IDS); return x * x",
    "control": "import functools\n@functools.cache\ndef square(x): return x * x",
}


@pytest.mark.parametrize("what", NOTING)
def test_a_function_that_the_driver_calls_too_costs_no_worker_for_each_call(site, what):
    program = """
        import case, os
        def work(x): return case.square(x) and os.getpid()
        report([case.square(it) and run(work, it, timeout=80) for it in range(1, 17)])
        """
    workers = set(start(site, program, case=NOTING[what]).read(180))
    assert "error" not in workers and len(workers) < 14


@pytest.mark.parametrize(
    ("when", "declared"),
    [
        *((it, ["registry.ROUTES"]) for it in ("after", "during")),
        ("control", []),
    ],
    ids=["after, local", "during, local", "control"],
)
def test_a_worker_does_not_import_a_module_for_a_registry_that_no_task_reads(site, when, declared):
    registry = """
        import os
        ROUTES = {}
        def route(function): ROUTES[function.__name__] = function; return function
        def has_started(): return hasattr(os, "HAS_STARTED")
        """
    server = f"""
        import os, registry, tenure
        os.HAS_STARTED = True
        {"" if when == "control" else "@registry.route"}
        def index(): pass
        SEEN = False
        if {when == "during"} and hasattr(os, "IS_DRIVER"):
            SEEN = tenure.get(tenure.remote(registry.has_started).remote(), timeout=80)
        """
    program = f"""
        import os, registry
        tenure.local(*{declared})
        os.IS_DRIVER = run(int) == 0
        import server
        report([server.SEEN, run(registry.has_started, timeout=80)])
        """
    assert start(site, program, registry=registry, server=server).read(180) == [False, False]


@pytest.mark.parametrize("what", ["large", "control"])
def test_a_task_that_is_found_by_its_name_loads_its_table(site, what):
    case = f"""
        TABLE = None
        def size():
            global TABLE
            if TABLE is None: TABLE = bytes({70 << 20 if what == "large" else 70})
            return len(TABLE)
        """
    program = """
        import case, importlib
        def call(module, name): return getattr(importlib.import_module(module), name)()
        report([case.size(), run(call, "case", "size", timeout=80)])
        """
    own, tasks = start(site, program, case=case).read(180)
    assert tasks == own


FIRST_USE = "test_a_task_can_use_what_the_driver_has_used_first"
CALLED_TOO = "test_a_function_that_the_driver_calls_too_costs_no_worker_for_each_call"
REMEDIES = {
    f"{FIRST_USE}[logger]": local("case.Log"),
    f"{FIRST_USE}[set_up_beside_data]": local("case.Types"),
    f"{FIRST_USE}[control_settings]": edit(
        "case.Settings().rate = 5",
        "tenure.setup(lambda: setattr(case.Settings(), 'rate', 5))",
        "case.Settings",
    ),
    f"{FIRST_USE}[expiring_connection]": local("case.link"),
    f"{FIRST_USE}[shards]": local("case.SHARDS"),
    f"{FIRST_USE}[cursors]": local("case.SHARDS"),
    **{f"{CALLED_TOO}[{it}]": local("case.square") for it in ("default", "attribute")},
    f"{CALLED_TOO}[ids]": local("case.IDS"),
}
