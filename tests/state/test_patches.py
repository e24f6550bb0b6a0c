"""Every change to a job's modules reaches its tasks, or a task that uses the variable raises."""

import pytest

from support.remedies import edit, local, send, setup

pytestmark = pytest.mark.by_version

# Each has the source of `case`, and what the driver does. Then `case.read` gives the same in a task.
PROGRAMS = {
    "a new dict has the address of one that was left to the worker": (
        """
        import socket
        LINK, OPTIONS = {"is_open": False}, None
        def link():
            global LINK
            if not LINK["is_open"]: LINK = {"is_open": True, "socket": socket.socket()}
            return LINK["socket"].fileno() > 0
        def read(): return [link(), OPTIONS]
        """,
        "old = id(case.LINK); case.link()\n"
        "case.OPTIONS = next((it for it in [{} for _ in range(1000)] if id(it) == old), {})\n"
        "case.OPTIONS['rate'] = 5",
    ),
    "a later import makes a dict at the address of a freed one": (
        "TABLES = [{} for _ in range(300)]\ndef read():\n import later\n return later.ALL",
        "case.TABLES = None\nimport later\nfor it in later.ALL.values(): it['rate'] = 5",
    ),
    "a module is imported afresh": (
        "import config\nRATE = config.RATE\ndef read(): return [RATE, config.RATE]",
        "import config; config.RATE = 1; import later\n"
        "del sys.modules['config'], sys.modules['case']\nimport case",
    ),
    "an object moves to another variable": (
        "import threading\nTABLES, NOW = {'a': {'lock': threading.Lock(), 'rate': 1}}, None\n"
        "def read(): return [list(TABLES), NOW['rate'], NOW['lock'].locked()]",
        "case.NOW = case.TABLES.pop('a')",
    ),
    "generators stay with their models, in whichever order a list has them": (
        """
        import random
        class Model:
            def __init__(self, name): self.name, self.scale, self.dice = name, 1, random.Random(name)
        MODELS = [Model(it) for it in set("abcdefgh")]
        def read(): return [[it.name, it.scale, it.dice.getstate()[1][5]] for it in MODELS]
        """,
        "case.MODELS[3].scale = 2",
    ),
    "libraries' objects have been used": (
        """
        import numpy, pandas, scipy.interpolate, scipy.stats
        twice, LAW = numpy.vectorize(lambda x: 2 * x), scipy.stats.norm(1, 2)
        curve, FRAME = scipy.interpolate.interp1d([0, 1], [0, 2]), pandas.DataFrame({"a": [1, 2]})
        def read(): return repr([twice([1]), LAW.rvs() < 99, curve(0.5), FRAME.a.sum()])
        """,
        "case.read(); case.FRAME['a'] = [3, 4]",
    ),
    "a pool of idle connections has been used": (
        """
        import sqlite3
        IDLE = []
        def read():
            connection = IDLE.pop() if IDLE else sqlite3.connect(":memory:")
            IDLE.append(connection)
            return list(connection.execute("select 1").fetchone())
        """,
        "case.read()",
    ),
    "two closures share a cell, and one is in a list that has changed": (
        """
        def make(rate=0):
            def put(new):
                nonlocal rate
                rate = new
            return put, [lambda: rate]
        put, READERS = make()
        def read(): return put(7) or [it() for it in READERS]
        """,
        "case.READERS.append(int)",
    ),
    "a patch refers to a module that was imported under another": (
        "import config\ndef read(): return [config.HOOK(), config.RATE]",
        "import config; config.RATE = 1; import later; config.RATE, config.HOOK = 2, later.seen",
    ),
    "an import reads a variable that is later refused": (
        "import config\nSIZE = len(config.DONE)\ndef read(): return SIZE",
        "import config; config.DONE.append(tenure.put(1))",
    ),
    "set-ups have been noted in functions": (
        """
        import mimetypes
        def register(name): mimetypes.add_type("text/curve", name)
        def once(name, is_done=False):
            def set_up():
                nonlocal is_done
                if not is_done: register(name); is_done = True
            return set_up
        def in_a_default(done=[]): done or done.append(register(".b1"))
        def in_an_attribute():
            if not hasattr(in_an_attribute, "done"): register(".c1"); in_an_attribute.done = True
        SET_UPS = once(".a1"), in_a_default, in_an_attribute
        def read(): return [it() for it in SET_UPS] + [f".{it}1" in mimetypes.types_map for it in "abc"]
        """,
        "case.read()",
    ),
    "connections have been made under computed names": (
        """
        import sqlite3
        def read():
            if "LINK" not in globals(): globals()["LINK"] = sqlite3.connect(":memory:")
            return list(LINK.execute("select 1").fetchone())
        """,
        "case.read()",
    ),
    "a module with a connection has been reloaded": (
        "from link import LINK\ndef read(): return list(LINK['sql'].execute('select 1').fetchone())",
        "import importlib, link; importlib.reload(link)",
    ),
    "an import has taken a client that is made on first use": (
        """
        import sqlite3, types
        CLIENT = None
        def client():
            global CLIENT
            if CLIENT is None: CLIENT = types.SimpleNamespace(link=sqlite3.connect(":memory:"))
            return CLIENT
        def read():
            import taker
            return [taker.CLIENT is client(), *client().link.execute("select 1").fetchone()]
        """,
        "case.client(); import taker",
    ),
    "new objects have locks": (
        "import threading\nclass Trade:\n def __init__(self): self.lock, self.size = threading.Lock(), 5\n"
        "BOOK = []\ndef read(): return [[it.size, it.lock.locked()] for it in BOOK]",
        "case.BOOK.append(case.Trade())",
    ),
    "a value cannot be loaded, and the task does not use it": (
        "class Broken:\n def __reduce__(self): return int, ('x',)\n"
        "STATE, RATE = {}, 0\ndef read(): return RATE",
        "case.STATE['a'], case.RATE = case.Broken(), 1",
    ),
}


def start(site, program: str, **modules: str):
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    site.add_nodes()
    return site.start(program)


@pytest.mark.parametrize("what", PROGRAMS)
def test_a_task_has_what_the_driver_has_if(site, what):
    case, change = PROGRAMS[what]
    later = "from config import RATE\nALL = {str(it): {} for it in range(300)}\ndef seen(): return RATE"
    link = "import sqlite3\nLINK = {'sql': sqlite3.connect(':memory:')}"
    program = f"import case\n{change}\nreport([case.read(), run(case.read, timeout=80)])"
    taker = "import case\nCLIENT = case.client()"
    driver = start(site, program, taker=taker, case=case, config="RATE, DONE = 0, []", later=later, link=link)
    own, tasks = driver.read(180)
    assert tasks == own, driver.output()


@pytest.mark.parametrize(
    "change",
    [
        "case.SETTINGS[:] = [5, socket.socket()]",
        "case.SETTINGS = [5, socket.socket()]",
        "case.SETTINGS[0] = case.Broken()",
    ],
)
def test_a_task_that_uses_a_change_which_cannot_travel_raises_and_names_the_variable(site, change):
    case = """
        class Broken:
            def __reduce__(self): return int, ("x",)
        SETTINGS = [1]
        first = SETTINGS.__getitem__
        def read(): return SETTINGS[0]
        """
    driver = start(site, f"import case, socket\n{change}\nreport(run(case.read))", case=case)
    assert driver.read() == "error" and "the caller's case.SETTINGS" in driver.finish()


def test_a_variable_that_no_code_mentions_is_never_stale(site):
    program = 'import case\nreport([run(case.look_up, "COUNT") for case.COUNT in range(1, 13)])'
    case = "import operator\nCOUNT = 0\n"
    case += "def look_up(name): return operator.attrgetter(name)(__import__('case'))"
    driver = start(site, program, case=case)
    assert driver.read(180) == list(range(1, 13)), driver.output()


@pytest.mark.parametrize("later", ["", "config.OPTIONS['rate'] = 2"])
def test_a_worker_does_not_import_a_module_that_has_only_taken_a_changed_value(site, later):
    program = f"""
        import config
        config.OPTIONS = {{"rate": 1}}
        import writer, taker
        {later}
        report([run(taker.read), config.OPTIONS["rate"]])
        """
    taker = """
        import config, os
        from config import OPTIONS
        def read(): return [OPTIONS is config.OPTIONS, hasattr(os, "HAS_WRITER"), OPTIONS["rate"]]
        """
    writer = "import os\nfrom config import OPTIONS\nos.HAS_WRITER = True"
    driver = start(site, program, config="OPTIONS = None", taker=taker, writer=writer)
    tasks, rate = driver.read()
    assert tasks == [True, False, rate], driver.output()


def test_a_task_has_data_from_a_module_that_only_the_driver_can_import(site):
    program = """
        import os
        os.IS_DRIVER = True
        import loader, config
        config.OPTIONS = loader.OPTIONS
        report(run(lambda: config.OPTIONS))
        """
    loader = "import os\nOPTIONS = {'rates': [os.IS_DRIVER]}"
    driver = start(site, program, config="OPTIONS = None", loader=loader)
    assert driver.read() == {"rates": [True]}, driver.output()


def test_a_child_has_its_parents_changes_on_top_of_the_drivers(site):
    case = """
        import tenure
        RATES = {"a": 0}
        def read(): return RATES
        def parent(rate):
            RATES["b"].append(rate)
            answer = tenure.get(tenure.remote(read).remote())
            RATES["b"].pop()
            return answer
        """
    program = "import case\ncase.RATES.update(a=1, b=[2])\nreport([run(case.parent, it) for it in (3, 4)])"
    driver = start(site, program, case=case)
    assert driver.read() == [{"a": 1, "b": [2, it]} for it in (3, 4)], driver.output()


NEEDED = {
    "a new dict has the address of one that was left to the worker": local("case.LINK"),
    "a later import makes a dict at the address of a freed one": send("later.ALL"),
    "an object moves to another variable": send("case.TABLES"),
    "generators stay with their models, in whichever order a list has them": send("case.MODELS"),
    "libraries' objects have been used": send("case.FRAME"),
    "a pool of idle connections has been used": local("case.IDLE"),
    "two closures share a cell, and one is in a list that has changed": setup(
        "case.READERS.append(int)", "case.READERS"
    )
    + edit("[case.read(),", "[tenure.setup(case.read),"),
    "an import reads a variable that is later refused": local("config.DONE"),
    "set-ups have been noted in functions": local(
        "case.SET_UPS", "case.in_a_default", "case.in_an_attribute"
    ),
    "connections have been made under computed names": local("case.LINK"),
    "a module with a connection has been reloaded": local("case.LINK", "link.LINK"),
    "an import has taken a client that is made on first use": local("case.CLIENT", "taker.CLIENT").naming(
        "case.CLIENT"
    ),
    "new objects have locks": send("case.BOOK"),
    "a value cannot be loaded, and the task does not use it": local("case.STATE"),
}
REMEDIES = {
    **{f"test_a_task_has_what_the_driver_has_if[{name}]": it for name, it in NEEDED.items()},
    "test_a_child_has_its_parents_changes_on_top_of_the_drivers": send("case.RATES"),
}
