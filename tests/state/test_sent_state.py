"""More of what travels with a task or a pool's call, in programs that use real libraries."""

import re

import pytest

from support.remedies import as_set_up, cases, local, send, setup

pytestmark = pytest.mark.by_version

EFFECT = """
    import mimetypes
    def register(): mimetypes.add_type("text/curve", ".curve")
    def is_registered(): return mimetypes.guess_type("a.curve")[0] == "text/curve"
"""


def start(site, program: str, **modules: str):
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    site.add_nodes()
    return site.start(program)


def test_a_task_has_the_models_that_the_driver_has_fitted_in_a_module(site):
    models = """
        import numpy as np
        from sklearn.ensemble import GradientBoostingRegressor
        X = np.arange(20.0).reshape(10, 2)
        def fit(): return GradientBoostingRegressor(n_estimators=3, random_state=0).fit(X, X[:, 0])
        MODEL, OTHERS = fit(), {}
        def predict(): return [float(it.predict(X)[2]) for it in (MODEL, *OTHERS.values())]
        """
    program = """
        import models
        models.MODEL.fit(models.X, -models.X[:, 0])
        models.OTHERS["base"] = models.fit()
        report([models.predict(), run(models.predict, timeout=80)])
        """
    driver = start(site, program, models=models)
    own, tasks = driver.read(180)
    assert tasks == own, driver.output()


def test_a_task_has_the_drivers_objects_in_a_modules_collections(site):
    book = """
        import collections, random
        SET, QUEUE, PAIRS = set(), collections.deque(), []
        class Trade:
            made = []
            def __init__(self): self.dice = random.Random(0); Trade.made.append(self)
        READERS = lambda: len(SET), lambda: len(QUEUE), lambda: len(PAIRS), lambda: bool(Trade())
        """
    program = """
        import book
        book.SET.add(book.Trade()), book.QUEUE.append(book.Trade()), book.PAIRS.append((1, book.Trade()))
        report([run(lambda: book.READERS[index]()) for index in range(4)])
        """
    driver = start(site, program, book=book)
    assert driver.read() == [1, 1, 1, True], driver.output()


def test_a_worker_does_not_import_a_module_because_a_key_or_an_attribute_has_its_name(site, tmp_path):
    writer = f"""
        import config
        FILE = open("{tmp_path}/" + __name__, "w")
        def write(row): print(row, file=FILE, flush=True)
        """
    model = """
        import config, types
        def price(): return {"summary": types.SimpleNamespace(output=config.RATE).output}["summary"]
        """
    program = """
        import config, model, summary
        config.RATE = 1
        import output
        summary.write("rate"), output.write("rate")
        report(run(model.price))
        """
    driver = start(site, program, config="RATE = 0", model=model, summary=writer, output=writer)
    assert driver.read() == 1, driver.output()
    assert [(tmp_path / it).read_text() for it in ("summary", "output")] == ["rate\n"] * 2


IMPORTS = {
    "a statement": "from package import config; return config.RATE",
    "another module": "import package.reader; return package.reader.read()",
    "a string": "return load('package.config').RATE",
    "a lazy package": "import lazy; return lazy.config.RATE",
}


@pytest.mark.parametrize("how", IMPORTS)
def test_a_change_reaches_a_module_that_only_the_task_imports(site, how):
    modules = {
        "package/__init__": "",
        "package/config": "RATE = 0",
        "package/reader": "def read():\n from . import config\n return config.RATE",
        "lazy/__init__": """
            import importlib
            def __getattr__(name):
                if name != "config": raise AttributeError(name)
                return importlib.import_module(f"{__name__}.{name}")
            """,
        "lazy/config": "RATE = 0",
    }
    program = f"""
        from importlib import import_module as load
        import package.config, package.reader, lazy.config
        package.config.RATE = lazy.config.RATE = 1
        def read(): {IMPORTS[how]}
        report(run(read))
        """
    driver = start(site, program, **modules)
    assert driver.read() == 1, driver.output()


def test_a_task_has_its_own_descriptors_folders_and_prefixes(site):
    lazy = """
        import os, tempfile, uuid
        DESCRIPTOR, FOLDER, PREFIX, COUNT = None, None, None, 0
        def descriptor():
            global DESCRIPTOR
            if DESCRIPTOR is None: DESCRIPTOR = os.open("/dev/zero", os.O_RDONLY)
            return os.readlink(f"/proc/self/fd/{DESCRIPTOR}")
        def folder():
            global FOLDER
            if FOLDER is None: FOLDER = tempfile.TemporaryDirectory()
            with FOLDER: return FOLDER.name
        def name():
            global PREFIX, COUNT
            if PREFIX is None: PREFIX = uuid.uuid4()
            COUNT += 1
            return f"{PREFIX}-{COUNT}"
        """
    later = """
        import lazy, os
        PID = os.getpid()
        LABEL = f"worker {PID}"
        def is_own(): return [PID, LABEL] == [os.getpid(), f"worker {os.getpid()}"]
        """
    program = """
        import lazy
        lazy.descriptor(), lazy.name()
        import later
        report([run(lazy.descriptor), lazy.folder() != run(lazy.folder), run(lazy.name) != lazy.name()])
        report(run(later.is_own))
        """
    driver = start(site, program, lazy=lazy, later=later)
    assert [driver.read(), driver.read()] == [["/dev/zero", True, True], True], driver.output()


def test_a_task_has_the_variables_that_a_query_names_and_the_tables_that_it_appends_to(site):
    tables = """
        import pandas as pd
        LIMIT, COLUMNS = 0, {"base": pd.Index(["old"])}
        def count(): return len(pd.DataFrame({"price": range(10)}).query("price > @LIMIT"))
        def columns(): return list(COLUMNS["base"].append(pd.Index(["total"])))
        """
    program = """
        import tables
        tables.LIMIT, tables.COLUMNS["base"] = 5, tables.pd.Index(["new"])
        report([run(tables.count), run(tables.columns)])
        """
    driver = start(site, program, tables=tables)
    assert driver.read() == [4, ["new", "total"]], driver.output()


def test_an_import_sees_what_was_changed_inside_a_large_value_before_it(site):
    program = """
        import data
        data.PRICES += 1
        import model
        with tenure.Executor(2) as pool: report([run(model.read), pool.submit(model.read).result()])
        """
    data = "import numpy\nPRICES = numpy.zeros(100_000)"
    model = "import data\nTOTAL = float(data.PRICES.sum())\ndef read(): return TOTAL"
    driver = start(site, program, data=data, model=model)
    assert driver.read() == [100_000] * 2, driver.output()


def test_an_import_that_read_a_large_value_between_two_changes_keeps_what_it_made_of_it(site):
    program = """
        import data, helper
        data.PRICES += 1
        import outer, summed, listed
        data.PRICES += 1
        def read(): return [summed.TOTAL, listed.FIRST, listed.PRICES is data.PRICES, listed.is_own()]
        with tenure.Executor(2) as pool: report([run(read), pool.submit(read).result()])
        """
    data = "import numpy\nPRICES = numpy.zeros(100_000)"
    helper = "import data\ndef total(): return float(data.PRICES.sum())"
    listed = """
        import os
        from data import PRICES
        FIRST, PID = [float(PRICES[it]) for it in range(2)], os.getpid()
        def is_own(): return PID == os.getpid()
        """
    outer = "import data, summed, listed"
    summed = "import helper\nTOTAL = helper.total()"
    driver = start(site, program, data=data, helper=helper, summed=summed, listed=listed, outer=outer)
    assert driver.read() == [[100_000, [1, 1], True, True]] * 2, driver.output()


def test_a_modules_seed_does_not_undo_that_of_a_dask_task(site):
    program = """
        import dask, numpy as np, seeded, tenure.dask
        def draw():
            np.random.seed(7)
            import seeded
            return np.random.rand()
        report(dask.delayed(draw)().compute(scheduler=tenure.dask.get) == draw())
        """
    driver = start(site, program, seeded="import numpy\nnumpy.random.seed(0)")
    assert driver.read() is True, driver.output()


def test_a_tasks_import_draws_what_the_drivers_did_and_leaves_the_tasks_seed(site):
    program = """
        import numpy as np, random
        random.seed(3), np.random.seed(4)
        import shocks
        def read():
            random.seed(5)
            import shocks
            return [shocks.SHOCKS, shocks.inner.SHOCK, random.random()]
        report([run(read), read()])
        """
    inner = "import random\nSHOCK = random.random()"
    shocks = "import inner, numpy, random\nSHOCKS = [random.random(), numpy.random.rand()]"
    driver = start(site, program, shocks=shocks, inner=inner)
    tasks, own = driver.read()
    assert tasks == own, driver.output()


def test_workers_do_not_share_a_seed_a_name_or_a_stream_that_an_import_draws(site):
    sources = {
        "seed": "SEED = random.getrandbits(32)\ndef draw(): return SEED",
        "name": "NAME = f'scratch-{random.random()}'\ndef draw(): return NAME",
        "dice": "DICE = np.random.Generator(np.random.PCG64(random.getrandbits(32)))\ndraw = DICE.random",
        "stack": "LEFT = [random.random()]\ndef draw(): return LEFT.pop()",
        "rest": "REST = [random.random()] * 2\ndef draw():\n global REST\n REST = REST[1:]\n return REST",
        "walk": "AT = np.random.rand(1)\ndef draw():\n AT[:] = 4 * AT * (1 - AT)\n return float(AT[0])",
        "paths": "PATHS = {'scratch': str(random.random())}\ndef draw(): return PATHS",
        "lent": "LENT = [random.random()]",
        "cursor": "ALL, AT = [random.random()], -1\ndef draw():\n global AT\n AT += 1\n return ALL[AT]",
    }
    program = """
        import random
        random.seed(3)
        import seed, name, dice, stack, cursor, rest, walk, paths, lent
        def read():
            first = [seed.draw(), name.draw(), dice.draw(), stack.draw(), cursor.draw()]
            return [*first, rest.draw(), walk.draw(), paths.draw(), lent.LENT.pop()]
        report([tasks == own for tasks, own in zip(run(read), read(), strict=True)])
        """
    driver = start(
        site, program, **{name: "import numpy as np, random\n" + it for name, it in sources.items()}
    )
    assert driver.read() == [False] * 9, driver.output()


def test_a_task_that_loads_a_pickle_needs_no_module_that_only_shares_a_name_with_it(site, tmp_path):
    output = f"""
        import os, shutil
        shutil.rmtree(FOLDER := "{tmp_path}/results", ignore_errors=True), os.mkdir(FOLDER)
        class Row: real = 0
        """
    program = """
        import os, output, pickle, progress
        output.Row.real, progress.Bar.get, SAVED = 1, 1, pickle.dumps({"a": 1})
        open(output.FOLDER + "/losses", "x").close()
        def read(): return [pickle.loads(SAVED).get("a").real, hasattr(os, "HAS_PROGRESS")]
        report([*run(read), os.listdir(output.FOLDER)])
        """
    driver = start(
        site, program, output=output, progress="import os\nos.HAS_PROGRESS = 1\nclass Bar: get = 0"
    )
    assert driver.read() == [1, False, ["losses"]], driver.output()


def test_a_task_that_loads_a_pickle_needs_no_module_that_sets_a_variable(site):
    program = """
        import os, output, pickle
        del os.environ["MODE"]
        output.Row.real, SAVED = 1, pickle.dumps(1)
        report(run(lambda: [pickle.loads(SAVED).real, os.getenv("MODE")]))
        """
    driver = start(site, program, output="import os\nos.environ['MODE'] = 'report'\nclass Row: real = 0")
    assert driver.read() == [1, None], driver.output()


def with_ignored_files(site, source: str, names: list[str]):
    site.write("home/job/.gitignore", "*.out")
    for name in names:
        site.write(f"home/job/package/{name}.out")
    program = """
        import package, subprocess
        subprocess.run(["git", "init", "--quiet"], check=True)
        report(run(package.write))
        """
    return start(site, program, **{"package/__init__": source})


def test_threads_may_append_to_a_file_that_git_ignores_at_once(site):
    source = """
        import concurrent.futures, pathlib
        def append(path):
            with open(path, "a") as file: file.write("x")
        def write():
            paths = [pathlib.Path(__file__).parent / f"{number}.out" for number in range(100)]
            with concurrent.futures.ThreadPoolExecutor(8) as pool:
                list(pool.map(append, [it for it in paths for _ in range(8)]))
            return sorted({it.read_text() for it in paths})
        """
    driver = with_ignored_files(site, source, list(map(str, range(100))))
    assert driver.read() == ["x" * 8], driver.output()


@pytest.mark.xfail(reason="W108", raises=AssertionError, strict=True)
def test_native_code_may_write_a_file_that_git_ignores(site):
    source = """
        import os, sqlite3
        def write():
            database = sqlite3.connect(os.path.dirname(__file__) + "/scratch.out")
            return bool(database.execute("create table trades(size)"))
        """
    driver = with_ignored_files(site, source, ["scratch"])
    assert driver.read() is True, driver.output()


def test_a_task_may_write_a_file_that_git_ignores_by_its_resolved_path(site):
    source = """
        import pathlib
        def write():
            path = pathlib.Path(__file__).with_name("scratch.out").resolve()
            path.write_text("own")
            return path.name, path.read_text(), path.stat().st_size
        """
    driver = with_ignored_files(site, source, ["scratch"])
    assert driver.read() == ["scratch.out", "own", 3], driver.output()


@pytest.mark.xfail(reason="W15", raises=AssertionError, strict=True)
def test_a_task_may_pack_its_package_beside_a_file_that_git_ignores(site):
    source = """
        import io, os, tarfile
        def write():
            with tarfile.open(fileobj=io.BytesIO(), mode="w") as archive:
                archive.add(os.path.dirname(__file__), "package")
                return "package/__init__.py" in archive.getnames()
        """
    driver = with_ignored_files(site, source, ["scratch"])
    assert driver.read() is True, driver.output()


def test_a_listing_does_not_give_a_wrong_size_for_a_file_that_git_ignores(site):
    source = """
        import os
        def write():
            return [it.stat().st_size for it in os.scandir(os.path.dirname(__file__)) if ".out" in it.name]
        """
    site.write("home/job/package/prices.out", "1,2,3")
    assert with_ignored_files(site, source, []).read() in ("error", [5])


def test_a_task_may_walk_and_list_a_package_with_a_file_that_git_ignores(site):
    source = """
        import glob, os, pathlib
        def write():
            with os.scandir(here := os.path.dirname(__file__)) as entries:
                files = {os.path.basename(it): isinstance(it, os.DirEntry) and it.is_file() for it in entries}
            walked = [name for _, _, names in os.walk(here) for name in names]
            found = [*glob.glob(here + "/*.out"), *pathlib.Path(here).rglob("*.out")]
            return [files["scratch.out"], "scratch.out" in walked, len(found)]
        """
    driver = with_ignored_files(site, source, ["scratch"])
    assert driver.read() == [True, True, 2], driver.output()


@pytest.mark.parametrize(
    "size",
    [
        "int(os.popen('stat -Lc %s ' + FILE).read())",
        "__import__('pyarrow.fs').fs.LocalFileSystem().get_file_info(FILE).size",
    ],
    ids=["a command", "a library"],
)
def test_native_code_does_not_get_a_wrong_size_for_a_file_that_git_ignores(site, size):
    source = f"""
        import os
        FILE = os.path.dirname(__file__) + "/prices.out"
        def write(): return {size}
        """
    site.write("home/job/package/prices.out", "1,2,3")
    assert with_ignored_files(site, source, []).read() in ("error", 5)


def test_a_task_does_not_get_a_wrong_size_for_a_file_that_git_ignores(site):
    source = """
        import os
        def write():
            return os.path.getsize(os.path.dirname(__file__) + "/prices.out")
        """
    site.write("home/job/package/prices.out", "1,2,3")
    assert with_ignored_files(site, source, []).read() in ("error", 5)


SET_UP = "import case; case.check(); report(run(case.check))"
IN_A_POOL = "\nwith tenure.Executor(2) as pool: report(pool.submit(case.check).result())"
A_FILE = "import os, tempfile; FOLDER = tempfile.TemporaryDirectory(); os.environ['OUT'] = FOLDER.name\n"
WITH_A_FILE = "import os\nPATH = os.environ['OUT'] + '/out'\n"

# Each has the source of `case`, and the program.
STILL_DIFFERENT = {
    "W82": (
        "import data, os\ndef label(): return f'{data.PRICES} {os.getpid()}'\nLABEL = label()\n"
        "def check(): return LABEL == f'1 {os.getpid()}'",
        "import data; data.PRICES = 1; import case; data.PRICES = 2; report(run(case.check))",
    ),
    "W104": (
        "import data\ndef check(total=data.PRICES.sum()): return bool(total)",
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES = numpy.zeros(1)"
        + IN_A_POOL,
    ),
    "W105": (
        "import random\nSHOCK, DICE = random.random(), random.Random()\n"
        "def check(): return SHOCK == random.Random(3).random()",
        "import random; random.seed(3); import case; report(run(case.check))",
    ),
    "W106-number": (
        """
        import effect
        IS_READY = 0
        def check():
            global IS_READY
            if not IS_READY: effect.register(); IS_READY = 1
            return effect.is_registered()
        """,
        SET_UP,
    ),
    "W106-helpers": (
        """
        import effect
        DONE = set()
        def is_done(name): return name in DONE
        def note(name): DONE.add(name)
        def check():
            if not is_done("formats"): effect.register(); note("formats")
            return effect.is_registered()
        """,
        SET_UP,
    ),
    "W106-settings": (
        """
        import effect
        IS_READY, SETTINGS = False, {"formats": None}
        def check():
            global IS_READY
            if not IS_READY and SETTINGS["formats"]: effect.register(); IS_READY = True
            return effect.is_registered()
        """,
        "import case; case.SETTINGS['formats'] = 'all'; " + SET_UP,
    ),
    "W86-pool": (
        """
        import effect
        STATE = {"is_ready": False}
        def check():
            if not STATE["is_ready"]: effect.register(); STATE["is_ready"] = True
            return effect.is_registered()
        """,
        "import case; case.check()" + IN_A_POOL,
    ),
    "W181": (
        "CURVE = {'rate': 0}\nBOOK = {(1, 2): CURVE}\ndef check(): return BOOK[1, 2] is CURVE",
        "import case; case.CURVE['rate'] = 1" + IN_A_POOL,
    ),
    "W131": (
        "import random\nNUMBERS = [random.random() for _ in range(9)]",
        "import random; random.seed(3); import case, data\n"
        "def draw(): data.AT = getattr(data, 'AT', -1) + 1; return [case.NUMBERS[data.AT], data.PRICES]\n"
        "first = run(draw); data.PRICES = 1; report(run(draw)[0] != first[0])",
    ),
    "W133-harmless": (
        "",
        "STATE = dict(verbosity=0, cache={})\n"
        "def price(): return STATE['verbosity'] > 9 and print() or STATE['cache'].setdefault(0, 1)\n"
        "with tenure.Executor(2) as pool:\n"
        "    prices = [outcome(pool.submit(price).result) for STATE['verbosity'] in range(4)]\n"
        "report(prices == [1] * 4)",
    ),
    "W133": (
        "",
        "import types; RUN = types.SimpleNamespace(curve=None, values=[])\n"
        "def price(): RUN.curve = RUN.curve or types.SimpleNamespace(values=1); return RUN.curve.values\n"
        "with tenure.Executor(2) as pool:\n"
        "    for _ in range(4): RUN.values.append(outcome(pool.submit(price).result))\n"
        "report(RUN.values == [1] * 4)",
    ),
    "W107-key": (
        "",
        "STATE = dict(rate=0, cache={})\n"
        "def price(): return STATE['cache'].setdefault(0, 1) * STATE['RATE'.lower()]\n"
        "with tenure.Executor(2) as pool:\n"
        "    report([outcome(pool.submit(price).result) for STATE['rate'] in range(4)] == [0, 1, 2, 3])",
    ),
    "W107": (
        "",
        "STATE = [1, 0]\ndef price(): STATE[1] += 1; return STATE[0]\n"
        "with tenure.Executor(2) as pool:\n"
        "    report([outcome(pool.submit(price).result) for STATE[0] in range(4)] == [0, 1, 2, 3])",
    ),
    "W134-append": (
        WITH_A_FILE + "import ctypes\nopen(PATH, 'w').close(); libc = ctypes.CDLL(None)\n"
        "libc.write(libc.open(PATH.encode(), os.O_WRONLY | os.O_APPEND), b'row', 3)\n"
        "def check(): return open(PATH).read() == 'row'",
        A_FILE + "import case" + IN_A_POOL,
    ),
    "W134-own": (
        WITH_A_FILE + "with open(PATH, 'w') as file: file.write(OWNER := str(os.getpid()))\n"
        "def check(): return open(PATH).read() == OWNER",
        A_FILE + "import case" + IN_A_POOL,
    ),
    "W135": (
        "import data\nIS_SET = data.PRICES != 0",
        "import concurrent.futures as cf, case, data; from logging.config import _resolve; data.PRICES = 1\n"
        "def read():\n"
        "    with cf.ThreadPoolExecutor() as threads: threads.submit(_resolve, 'CASE'.lower()).result()\n"
        "    return data.PRICES == 1\n"
        "report(run(read))",
    ),
    "W136": (
        "import os\nos.HAS_PROGRESS = 1\nclass Progress: done = 0",
        "import case, os, pickle, types; SAVED = pickle.dumps(types.SimpleNamespace(done=True))\n"
        "def read(): return pickle.loads(SAVED).done and not hasattr(os, 'HAS_PROGRESS')\n"
        "case.Progress.done = 1; report(run(read))",
    ),
    "W82-error": (
        "import data\nTERM = 1 / data.PRICES\ndef check(): return TERM == 1",
        "import data; data.PRICES = 1; import case; data.PRICES = 0; report(run(case.check))",
    ),
    "W82-run": (
        "import data, os\ndef name(): return data.PRICES and os.getpid()\nRUN = name()\n"
        "def read(): return RUN",
        "import data; data.PRICES = 1; import case; data.PRICES = 2; report(run(case.read) == case.RUN)",
    ),
}


@pytest.mark.parametrize("bug", STILL_DIFFERENT)
def test_a_known_difference_in_what_travels_is_gone(site, bug):
    case, program = STILL_DIFFERENT[bug]
    driver = start(site, program, case=case, effect=EFFECT, data="PRICES = None")
    assert driver.read() is True, driver.output()


ONCE_DIFFERENT = {
    "a variable that it only checks, beside a thread": (
        "import data\nassert data.PRICES != 0",
        "import concurrent.futures as cf, case, data; from logging.config import _resolve; data.PRICES = 1\n"
        "def read():\n"
        "    with cf.ThreadPoolExecutor() as threads: threads.submit(_resolve, 'CASE'.lower()).result()\n"
        "    return data.PRICES == 1\n"
        "report(run(read))",
    ),
    "a set-up of the decimal context": (
        """
        import decimal
        STATE = {"is_ready": False}
        def check():
            if not STATE["is_ready"]: decimal.getcontext().prec = 5; STATE["is_ready"] = True
            return str(decimal.Decimal(1) / 3) == "0.33333"
        """,
        SET_UP,
    ),
    "draws that a class counts through": (
        "import random\nclass Stream: numbers, used = [random.random() for _ in range(9)], 0\n"
        "def draw(): Stream.used += 1; return Stream.numbers[Stream.used]",
        "import random; random.seed(3); import case, data; first = run(lambda: [case.draw(), data.PRICES])\n"
        "data.PRICES = 1; report(run(lambda: [case.draw(), data.PRICES])[0] != first[0])",
    ),
    "an array that is also inside a dict": (
        "import numpy\nclass Curve(numpy.ndarray): pass\nCURVE = numpy.zeros(3).view(Curve)\n"
        "BOOK = {'curve': CURVE}\ndef check(): return BOOK['curve'] is CURVE",
        "import case; case.CURVE[0] = 1" + IN_A_POOL,
    ),
    "an object that a partial has too": (
        "import data, functools, time\nBOOK = dict(size=len(data.PRICES), made=time.time())\n"
        "check = functools.partial(lambda book: book is BOOK, BOOK)\ndef read(): return check()",
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES += 1\n"
        "with tenure.Executor(2) as pool: report(pool.submit(case.read).result())",
    ),
    "an object that closures and methods have too": (
        """
        import data, time
        BOOK = dict(size=float(data.PRICES.sum()), made=time.time())
        same = (lambda book: lambda: book)(BOOK)
        class Desk:
            def __init__(self, book=BOOK): self.book = book
            @staticmethod
            def find(*, book=BOOK): return book
        def check(): return same() is Desk().book is Desk.find() is BOOK and BOOK["size"] == 100_000
        """,
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES += 1" + IN_A_POOL,
    ),
    "an entry that it picks from a table by a large value": (
        "import data\nTABLE = {1: {'fee': 1}, 2: {'fee': 2}}\nFEES = TABLE[int(data.PRICES[0])]\n"
        "def check(): return FEES == {'fee': 1} and TABLE == {1: {'fee': 1}, 2: {'fee': 2}}",
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES += 1" + IN_A_POOL,
    ),
    "dicts and arrays that other variables hold": (
        """
        import data, numpy
        class Book: pass
        BOOK, CURVE, FEES = Book(), numpy.zeros(3), {}
        BOOK.parts, data.PRICES = (CURVE, [FEES]), [1]
        ALL = {"prices": data.PRICES}
        def check():
            is_shared = BOOK.parts[0] is CURVE and BOOK.parts[1][0] is FEES and ALL["prices"] is data.PRICES
            return is_shared and [CURVE[0], FEES, data.PRICES] == [1, {"swap": 2}, [1, 2]]
        """,
        "import case, data; case.CURVE[0], case.FEES['swap'] = 1, 2; data.PRICES.append(2)" + IN_A_POOL,
    ),
    "a curve that thousands of trades have": (
        "CURVE = {'rate': 0}\nTRADES = [{'size': 1, 'curve': CURVE} for _ in range(4000)]\n"
        "def check(): return len({id(it['curve']) for it in TRADES}) == 1",
        "import case; case.CURVE['rate'] = 1" + IN_A_POOL,
    ),
    "a curve and a piece of it in one dict": (
        "CURVE = {'points': []}\nBOOK = {'curve': CURVE, 'points': CURVE['points']}\n"
        "def check(): return BOOK['curve']['points'] is BOOK['points']",
        "import case; case.CURVE['points'].append(1)" + IN_A_POOL,
    ),
    "a variable that the script has parted from its holder": (
        "FEES = {}\nBOOK = {'fees': FEES}\ndef check(): return BOOK == {'fees': {1: 1}} and FEES == {2: 2}",
        "import case; case.FEES[1] = 1; case.FEES = {2: 2}" + IN_A_POOL,
    ),
    "a column of the job's class of array": (
        "import numpy\nclass Curve(numpy.ndarray): pass\nGRID = numpy.zeros((3, 2)).view(Curve)\n"
        "FIRST = GRID[:, 0]\ndef check():\n GRID[1] = 2\n return FIRST.tolist() == [1, 2, 0]",
        "import case; case.FIRST[0] = 1" + IN_A_POOL,
    ),
    "a window on such an array": (
        "import numpy\nclass Curve(numpy.ndarray): pass\nGRID = numpy.zeros(3).view(Curve)\n"
        "ALL = numpy.broadcast_to(GRID, (2, 3), subok=True)\ndef check():\n GRID[1] = 2\n"
        " return ALL[1].tolist() == [1, 2, 0]",
        "import case; case.GRID[0] = 1" + IN_A_POOL,
    ),
    "an object that is also a default": (
        "import data, time\nBOOK = dict(size=len(data.PRICES), made=time.time())\n"
        "def check(book=BOOK): return book is BOOK",
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES += 1" + IN_A_POOL,
    ),
    "a large value, where it also draws": (
        "import data, numpy\nSHOCKS = numpy.random.default_rng().random(len(data.PRICES))",
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES += 1\n"
        "def first(): return float(case.SHOCKS[0])\n"
        "with tenure.Executor(2) as pool: report(pool.submit(first).result() != first())",
    ),
    "a file that it removes and writes again": (
        WITH_A_FILE + "open(PATH, 'w').close(), os.remove(PATH)\n"
        "with open(PATH, 'w') as file: file.write('head')\ndef check(): return os.path.exists(PATH)",
        A_FILE + "import case" + IN_A_POOL,
    ),
    "a file that Arrow adds to": (
        WITH_A_FILE + "import pyarrow\nopen(PATH, 'w').close()\n"
        "with pyarrow.OSFile(PATH, 'ab') as file: file.write(b'row')\n"
        "def check(): return open(PATH).read() == 'row'",
        A_FILE + "import case" + IN_A_POOL,
    ),
    "a file that it maps": (
        WITH_A_FILE + "import numpy\nwith open(PATH, 'wb') as file: file.write(b'0')\n"
        "SEEN = numpy.memmap(PATH, 'S1', 'r')\n"
        "def check(): numpy.memmap(PATH, 'S1', 'r+')[0] = b'1'; return SEEN[0] == b'1'",
        A_FILE + "import case" + IN_A_POOL,
    ),
    "a file that it renames": (
        WITH_A_FILE + "with open(PATH, 'w') as file: file.write('old')\nos.replace(PATH, PATH + '.1')\n"
        "with open(PATH, 'w') as file: file.write('new')\n"
        "def check(): return open(PATH + '.1').read() == 'old'",
        A_FILE + "import case" + IN_A_POOL,
    ),
    "a file that it goes on reading": (
        WITH_A_FILE + "open(PATH, 'w').close()\nREADER = open(PATH)\ndef check():\n"
        " with open(PATH, 'a') as file: file.write('row')\n return READER.read() == 'row'",
        A_FILE + "import case" + IN_A_POOL,
    ),
    "a large value that is replaced": (
        "import data\nTOTAL = data.PRICES.sum()\ndef check(): return bool(TOTAL)",
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES = numpy.zeros(1)"
        + IN_A_POOL,
    ),
    "a variable that it adds to": (
        "import os\nos.environ['FLAGS'] = os.getenv('FLAGS', '') + '-v'\n"
        "def check(): return os.environ['FLAGS'] == '-v'",
        "import case" + IN_A_POOL,
    ),
    "a seeded generator": (
        "import random\nSHOCK = random.random()\ndef check(): return SHOCK == random.Random(3).random()",
        "import random; random.seed(3); import case; report(run(case.check))",
    ),
}


@pytest.mark.parametrize("what", ONCE_DIFFERENT)
def test_a_workers_import_makes_what_the_callers_did_of(site, what):
    case, program = ONCE_DIFFERENT[what]
    driver = start(site, program, case=case, data="PRICES = None")
    assert driver.read() is True, driver.output()


def test_a_pools_worker_does_not_drop_its_results_when_the_script_changes_a_setting(site):
    program = """
        import os
        STATE = dict(rate=1, results={})
        def price(day):
            STATE["results"][day] = STATE["rate"]
            return os.getpid(), len(STATE["results"])
        with tenure.Executor(2) as pool:
            seen = [outcome(pool.submit(price, STATE["rate"]).result) for STATE["rate"] in range(4)]
        report(all(it == "error" or seen.count(it) == 1 for it in seen))
        """
    driver = start(site, program)
    assert driver.read() is True, driver.output()


@pytest.mark.parametrize("key", ['"paths"', '"PATHS".lower()'])
def test_a_pools_workers_agree_on_a_setting_beside_a_count(site, key):
    program = f"""
        SETTINGS = {{"paths": 1, "calls": 0}}
        def price():
            SETTINGS["calls"] += 1
            return SETTINGS[{key}]
        with tenure.Executor(2) as pool:
            pool.submit(price).result()
            SETTINGS["paths"] = 2
            report(outcome(pool.submit(price).result))
            pause()
            report(outcome(pool.submit(price).result))
        """
    (node,) = site.add_nodes()
    driver = site.start(program)
    before = driver.read()
    node.kill()
    site.add_nodes()
    driver.go_on()
    assert driver.read() in (before, "error"), driver.output()


def test_a_worker_follows_a_setting_unless_it_may_have_kept_what_it_made_of_the_old_one(site):
    program = """
        class Model:
            def __init__(self): self.rate, self.table, self.log, self.done = 1, None, [], 0
        LOGGED, CACHED, UNREAD = Model(), Model(), Model()
        def logged(): return LOGGED.log.append(0) or LOGGED.rate
        def table_of(model):
            if model.table is None: model.table = [model.rate]
            return model.table[0]
        with tenure.Executor(2) as pool:
            rates = [pool.submit(logged).result() for LOGGED.rate in (1, 2, 3, 1)]
            cached = [outcome(pool.submit(lambda: table_of(CACHED)).result) for CACHED.rate in (1, 2)]
            unread = [pool.submit(lambda: table_of(UNREAD)).result() for UNREAD.done in range(2)]
        report([rates, cached[1] in (2, "error"), unread])
        """
    driver = start(site, program)
    assert driver.read() == [[1, 2, 3, 1], True, [1, 1]], driver.output()


READ = "\nreport(run(read))"
CHANGED = "import package.config, case\npackage.config.RATE = 1\n"
LATE = "import package.config as config\nconfig.RATE = 1\nimport case\nconfig.RATE = 2\nread = case.read"
BY_A_LIBRARY = "from dask.utils import import_required\ndef load(name): return import_required(name, '')\n"
BESIDE_A_THREAD = (
    "from concurrent.futures import ThreadPoolExecutor\n"
    "def beside(call):\n with ThreadPoolExecutor() as pool: return pool.submit(call).result()\n"
)

# Each has the source of `case`, and a program in which `read` must return 1.
CURVE_CLASS = """import numpy, threading
class Curve(numpy.ndarray): unit = 0
CURVE = numpy.zeros(3).view(Curve)
CURVE.unit = 1
"""

LARGE_CURVE = """
    import os
    CURVE = None
    def curve():
        global CURVE
        if CURVE is None: CURVE = [0, bytes(17 << 20), os.getpid()]
        return CURVE
    def copy(): return list(curve())
    def read(): return curve()[0]
    def is_own(): return int(curve()[2] == os.getpid())
"""
AS_IN_ONE_PROCESS = {
    "a large table that is changed through its loader": (
        LARGE_CURVE,
        "import case; from case import read; case.curve()[0] = 1",
    ),
    "or under the script's own name": (
        LARGE_CURVE,
        "from case import curve, read; mine = curve(); mine[0] = 1",
    ),
    "but not one that it only reads, or changes a copy of": (
        LARGE_CURVE,
        "from case import copy, curve, is_own as read\n"
        "mine, other = curve(), copy(); other[0] = mine[0]; copy()[0] = 1; curve().copy().append(1)",
    ),
    "a library's import": (
        "from dask.utils import import_required",
        CHANGED + "def read(): return case.import_required('package.config', '').RATE",
    ),
    "an import in a string": (
        "",
        CHANGED + "def read():\n exec('from package import config', it := {})\n return it['config'].RATE",
    ),
    "a relative import in the script": (
        "",
        "import package.config, package.early\npackage.config.RATE, __package__ = 1, 'package'\n"
        "def read():\n from . import config, early\n return config.RATE - early.RATE",
    ),
    "an import after a comment": (
        "# Avoid a circular import\nfrom package import config\nSEEN = config.RATE\ndef read(): return SEEN",
        LATE,
    ),
    "a setting beside a host's name": (
        "import package.config, socket\nTAG = f'{package.config.RATE} {socket.gethostname()}'\n"
        "def read(): return int(TAG[0])",
        LATE,
    ),
    "a module's folder": (
        "import os, package.config\nHERE = os.path.dirname(__file__)\n"
        "def read(): return int(HERE == os.path.dirname(__file__))",
        LATE,
    ),
    "a run's id": (
        """
        import uuid
        ID, COUNT = None, 0
        class Run:
            def start():
                global ID, COUNT
                COUNT += 1
                ID = uuid.uuid4().hex
        def read(): return COUNT if Run and ID else 0
        """,
        "from case import Run, read; Run.start()",
    ),
    "a number from a descriptor": (
        """
        import os
        SIZE = 0
        def read(path=None):
            global SIZE
            if path:
                with os.fdopen(os.open(path, os.O_RDONLY), "rb") as file: SIZE = len(file.read(1))
            return SIZE
        """,
        "from case import read; read('/dev/zero')",
    ),
    "a word in prose": (
        "import os\nresults = []\ndef work(model):\n 'Make the results.'\n"
        " return model.eval() if model else os.getpid()",
        "import case\nworkers = {case.results.append(0) or tenure.get(tenure.remote(lambda: case.work(None)).remote()) for _ in range(20)}\n"
        "is_reused = len(workers) < 15\ndef read(): return int(is_reused)",
    ),
    "a splitter's generator": (
        """
        import numpy, sklearn.model_selection
        SPLITS = sklearn.model_selection.ShuffleSplit(random_state=numpy.random.RandomState())
        def draw(): return SPLITS.random_state.rand()
        """,
        "import case; case.SPLITS.n_splits = 3; is_own = run(case.draw, timeout=80) not in (case.draw(), 'error')\n"
        "def read(): return int(is_own)",
    ),
    "a key that the task only adds to": (
        "COUNTS = {}\ndef read():\n COUNTS['calls'] += 1\n return 1",
        "from case import COUNTS, read; COUNTS['calls'] = 0",
    ),
    "a log that is unchanged, inside a dict that is not": (
        "LOG = []\nBOOK = {'rows': LOG}\ndef read():\n LOG.append(2)\n return int(2 in BOOK['rows'])",
        "from case import BOOK, read; BOOK['name'] = 'rates'",
    ),
    "a list under a key that the task only adds to": (
        "ROWS = {'desks': {}}\ndef read():\n ROWS['desks']['rates'].append(1)\n return 1",
        "from case import ROWS, read; ROWS['desks']['rates'] = []",
    ),
    "a log that the task reads through a dict": (
        "LOG = []\nBOOK = {'rows': LOG}\ndef read():\n LOG.append(2)\n return int(2 in BOOK['rows'])",
        "from case import LOG, read; LOG.append(1)",
    ),
    "a part that is a copy again, after it was the list itself": (
        "LOG, BOOK = [1], {}\ndef read():\n LOG.append(2)\n return len(BOOK['rows'])",
        "from case import BOOK, LOG, read; BOOK['rows'] = LOG; run(read); BOOK['rows'] = LOG.copy()",
    ),
    "a part that is a variable's copy of the defaults": (
        "DEFAULT = {'n': 1}\nNOW, BOOK = DEFAULT, {}\n"
        "def read():\n BOOK['now']['n'] = 2\n return NOW and DEFAULT['n']",
        "import case; case.BOOK['now'] = case.NOW = dict(case.DEFAULT); read = case.read",
    ),
    "the driver's own objects in a dict that the task only adds to": (
        """
        COUNTS = {"calls": 0}
        class Failure(Exception):
            def __init__(self, what, where): super().__init__(what)
        def read(): COUNTS["calls"] += 1; return 1
        """,
        "from case import COUNTS, Failure, read; COUNTS['last'] = Failure(1, 2); COUNTS[Failure(1, 2)] = 0",
    ),
    "a key whose copy is another key, beside a lock": (
        """
        import dataclasses, threading
        class Desk: pass
        @dataclasses.dataclass(frozen=True)
        class Key: desk: Desk
        BOOK = {"lock": threading.Lock(), Key(Desk()): 1, float("nan"): 1, "rate": 0}
        def read(): return BOOK["rate"] * len(BOOK) - 3
        """,
        "from case import BOOK, read; BOOK['rate'] = 1",
    ),
    "a new type, where the module's own default cannot be pickled": (
        """
        import functools, threading
        value = functools.singledispatch(lambda of: 0)
        value.register(object, lambda of, lock=threading.Lock(): 0)
        def read(): return value("")
        """,
        "from case import read, value; value.register(str, lambda of: 1)",
    ),
    "an array of the job's own class that is resized": (
        "import numpy\nclass Grid(numpy.ndarray): pass\nGRID = Grid(3)\ndef read(): return GRID.ndim",
        "import case; run(case.read); case.GRID.resize(5, refcheck=False); read = case.read",
    ),
    "the numbers of such an array": (
        "import numpy\nclass Curve(numpy.ndarray): pass\nCURVE = numpy.zeros(3).view(Curve)\nCURVE.unit = 1\n"
        "def read(): return int(CURVE[0]) * CURVE.unit",
        "from case import CURVE, read; run(read); CURVE[:] = 1",
    ),
    "its attribute": (
        "import numpy\nclass Curve(numpy.ndarray): unit = 0\nCURVE = numpy.zeros(3).view(Curve)\n"
        "def read(): return CURVE.unit",
        "from case import CURVE, read; CURVE.unit = 1",
    ),
    "such an array inside a dict": (
        CURVE_CLASS
        + "BOOK = {'curve': CURVE}\ndef read(): return int(BOOK['curve'][0]) * BOOK['curve'].unit",
        "from case import BOOK, read; BOOK['curve'][:] = 1",
    ),
    "its attribute there": (
        CURVE_CLASS + "BOOK = {'curve': CURVE}\ndef read(): return BOOK['curve'].unit - 1",
        "from case import BOOK, read; BOOK['curve'].unit = 2",
    ),
    "such an array with a lock, a cycle and a view": (
        CURVE_CLASS + "CURVE.lock, CURVE.me, FRONT = threading.Lock(), CURVE, CURVE[:1]\n"
        "def read():\n with CURVE.lock: return int(FRONT[0]) * int(CURVE[2]) * CURVE.unit",
        "from case import CURVE, read; CURVE[:] = 1",
    ),
    "such an array that replaces another": (
        CURVE_CLASS + "def read(): return len(CURVE) * CURVE.unit // 10",
        "import case; from case import read; case.CURVE = case.Curve(5); case.CURVE.unit = 2",
    ),
    "a column of a plain array, seen as the job's class": (
        CURVE_CLASS + "GRID = numpy.zeros((3, 2))\nFIRST = GRID[:, 0].view(Curve)\n"
        "def read():\n FIRST[1] = 7\n return int(FIRST[0] * (GRID[1, 0] == 7))",
        "from case import FIRST, read; FIRST[0] = 1",
    ),
    "such a column that is changed only through its array": (
        CURVE_CLASS + "GRID = Curve((3, 2))\nFIRST = GRID[:, 0]\ndef read(): return int(FIRST[0])",
        "import case; from case import read; case.GRID[:] = 1",
    ),
    "such a slice that cannot be written to": (
        CURVE_CLASS
        + "ALL = numpy.broadcast_to(CURVE, (2, 3), subok=True)\ndef read(): return int(ALL[1, 0])",
        "from case import CURVE, read; CURVE[:] = 1",
    ),
    "such an array that has gaps": (
        CURVE_CLASS + "EVERY = CURVE.copy()[::2]\ndef read(): return int(EVERY[0])",
        "from case import EVERY, read; EVERY[:] = 1",
    ),
    "an array with permuted axes": (
        "import numpy\nCUBE = numpy.zeros((2, 3, 4)).transpose(1, 0, 2) * 2\ndef read(): return CUBE.sum()",
        "import case; run(lambda: int(case.read())); case.CUBE[0, 0, 0] = 1\n"
        "def read(): return int(case.read())",
    ),
    "a slice of one with permuted axes": (
        "import numpy\nROW = (numpy.zeros((2, 3, 4)).transpose(1, 0, 2) * 2)[2]\n"
        "def read(): return int(ROW.sum())",
        "from case import ROW, read; ROW[1, 3] = 1",
    ),
    "one of the job's class with permuted axes": (
        CURVE_CLASS + "CUBE = Curve((2, 3, 4)).transpose(1, 0, 2) * 0\ndef read(): return int(CUBE[2, 1, 3])",
        "from case import CUBE, read; CUBE[2, 1, 3] = 1",
    ),
    "W109-index": (
        "TOTALS = []\ndef read():\n TOTALS[0] += 1\n return 1",
        "from case import TOTALS, read; TOTALS.append(0)",
    ),
    "a list with a method of its own": (
        """
        ADDED = []
        class Rows(list):
            def append(self, row): ADDED.append(row); super().append(row)
        ROWS = Rows()
        """,
        "import case; case.ROWS.append(1); import later; count = len(case.ADDED)\ndef read(): return count",
    ),
    "a dict with a method of its own": (
        """
        import collections
        SET = []
        class Rates(collections.OrderedDict):
            def __setitem__(self, key, it): SET.append(key); super().__setitem__(key, it)
        MARKET = {"rates": Rates()}
        """,
        "import case; case.MARKET['rates'][1] = 1; import later; n = len(case.SET)\nread = lambda: n",
    ),
    "a named tuple with a constructor of its own": (
        """
        import collections
        MADE, ROWS = [], []
        class Row(collections.namedtuple("Row", "size")):
            def __new__(cls, size): return MADE.append(size) or super().__new__(cls, size)
        """,
        "import case; case.ROWS.append(case.Row(1)); import later; n = len(case.MADE)\nread = lambda: n",
    ),
    "a copy that was kept before a change": (
        "import numpy\nCURVE = numpy.ones(3)\nBOOK = {'base': CURVE}\n"
        "def read(): return int(CURVE[0] - BOOK['base'][0])",
        "from case import BOOK, CURVE, read; run(read); BOOK['base'] = CURVE.copy(); CURVE += 1",
    ),
    "a variable that is replaced by an equal copy": (
        "BASE = NOW = [1]\ndef read():\n NOW[0] = 2\n return BASE[0]",
        "import case; from case import read; case.NOW = list(case.BASE)",
    ),
    "such a variable, which another module has imported": (
        "import package.config\nfrom package.config import TABLE\n"
        "def read():\n package.config.TABLE.insert(0, 1)\n return len(TABLE) + 1",
        "import package.config as config; from case import read; config.TABLE = []",
    ),
    "such a copy in an instance, beside a part that is still shared": (
        "import types\nONE, OTHER = [1], [1]\nBOOK = types.SimpleNamespace(one=ONE, other=OTHER)\n"
        "def read():\n ONE[0] = OTHER[0] = 2\n return BOOK.other[0] - BOOK.one[0]",
        "from case import BOOK, ONE, read; BOOK.one = ONE.copy()",
    ),
    "a shared variable that is replaced and put back": (
        "BASE = NOW = [0]\ndef read():\n NOW[0] = 1\n return BASE[0]",
        "import case; from case import read; case.NOW = [5]; import later; case.NOW = case.BASE",
    ),
    "a shared part beside a lock, replaced by a copy": (
        "import threading\nLOG = [1]\nBOOK = {'rows': LOG, 'lock': threading.Lock()}\n"
        "def read():\n with BOOK['lock']: LOG.insert(0, 2)\n return len(BOOK['rows'])",
        "from case import BOOK, LOG, read; BOOK['rows'] = LOG.copy()",
    ),
    "a copy that an import has made, which another import then takes": (
        "import package.copier, package.config as config\nfrom package.config import TABLE\n"
        "def read():\n TABLE.insert(0, 1)\n return len(config.TABLE)",
        "from case import read",
    ),
    "a shallow copy that shares a part with its neighbour": (
        "ROWS = {'fees': []}\nBOOK = {'rows': ROWS, 'fees': ROWS['fees']}\n"
        "def read(): return int(BOOK['rows']['fees'] is BOOK['fees'])",
        "from case import BOOK, ROWS, read; BOOK['rows'] = ROWS.copy()",
    ),
    "W120-sibling": (
        "import os\nROWS = [1]\nBOOK = {'rows': ROWS, 'pid': os.getpid()}\n"
        "def read(): return int(BOOK['pid'] == os.getpid())",
        "from case import BOOK, ROWS, read; BOOK['rows'] = ROWS.copy()",
    ),
    "W120-import": (
        "import package.config as config  # The script imports the copier.\n"
        "def read():\n config.FIRST.insert(0, 1)\n return len(config.TABLE) + 1",
        "from case import read; import package.copier",
    ),
    "W120-other": (
        "BASE = NOW = [0]\nOTHER = [0]\ndef read():\n OTHER[0] = 1\n return NOW[0]",
        "import case; from case import read; case.NOW = case.OTHER",
    ),
    "a part that is replaced by an equal copy": (
        "LOG = [1]\nBOOK = {'rows': LOG}\ndef read():\n LOG.append(2)\n return len(BOOK['rows'])",
        "from case import BOOK, LOG, read; BOOK['rows'] = LOG.copy()",
    ),
    "what a method of an object in its own pickle reads": (
        "import package.config\nclass Model:\n def price(self): return package.config.RATE",
        CHANGED + "from pickle import dumps, loads\nSAVED = dumps(case.Model())\n"
        "def read(): return loads(SAVED).price()",
    ),
    "W101": (
        "import package.config\nclass Model:\n def __call__(self): return package.config.RATE",
        CHANGED
        + "import pickle\nSAVED = pickle.dumps(case.Model())\ndef read(): return pickle.loads(SAVED)()",
    ),
    "the class of such an object": (
        "class Model: SCALE = 0",
        "import case, pickle; case.Model.SCALE = 1; SAVED = pickle.dumps(case.Model())\n"
        "def read(): return pickle.loads(SAVED).SCALE",
    ),
    "what a module that only a library imports took before a change": (
        "from package.config import RATE\ndef seen(): return RATE + 1",
        CHANGED + "from dask.utils import import_required\n"
        "def read(): return import_required('case', '').seen() * package.config.RATE",
    ),
    "or between two changes": (
        "from package.config import RATE as SEEN",
        LATE.replace(
            "read = case.read", BY_A_LIBRARY + "def read(): return load('case').SEEN * config.RATE / 2"
        ),
    ),
    "or from a table that is changed in place": (
        "from package.config import TABLE\nSEEN = len(TABLE)",
        "import package.config as config\nconfig.TABLE.append(1)\nimport case\nconfig.TABLE.append(2)\n"
        + BY_A_LIBRARY
        + "def read(): return load('case').SEEN * (load('case').TABLE == config.TABLE == [1, 2])",
    ),
    "or from a large table, through a property": (
        "import package.config\nSEEN = package.config.BOOK.first",
        "import package.config as config\nconfig.LARGE[0] = 1\nimport case\n"
        + BY_A_LIBRARY
        + "def read(): return load('case').SEEN * config.LARGE[0]",
    ),
    "or before the task's own change": (
        "from package.config import RATE as SEEN",
        CHANGED + BY_A_LIBRARY + "def read():\n package.config.RATE += 1\n"
        " return load('CASE'.lower()).SEEN + package.config.RATE - 1",
    ),
    "a module that only the task imports, by a library": (
        "from package.config import RATE as SEEN",
        "import package.config\npackage.config.RATE = 1\n"
        + BY_A_LIBRARY
        + "def read(): return load('case').SEEN * package.config.RATE",
    ),
    "a library's import beside a thread, which reads no change": (
        "import package.config\nfrom package.config import TABLE\n"
        "def rate(): return package.config.RATE * len(package.config.TABLE)",
        CHANGED
        + "package.config.TABLE.append(1)\n"
        + BY_A_LIBRARY
        + BESIDE_A_THREAD
        + "def read(): return beside(lambda: load('case').rate())",
    ),
}


@pytest.mark.parametrize("what", AS_IN_ONE_PROCESS)
def test_a_task_agrees_with_one_process_about(site, what):
    case, program = AS_IN_ONE_PROCESS[what]
    modules = {"package/__init__": "", "package/config": "RATE = 0\nTABLE = []", "later": "import case"}
    if "LARGE" in program:
        modules["package/config"] = "LARGE = [0] * 100_000\nclass Book: first = property(lambda _: LARGE[0])"
        modules["package/config"] += "\nBOOK = Book()"
    modules["package/early"] = "from .config import RATE"
    if "copier" in case:
        modules["package/config"] = "TABLE = FIRST = []"
        modules["package/copier"] = "from . import config\nconfig.TABLE = []"
    driver = start(site, program + READ, case=case, **modules)
    assert driver.read(180) == 1, driver.output()


@pytest.mark.parametrize("kind", ["numpy.ndarray", "Curve"])
def test_a_sent_array_is_not_parted_from_its_column(site, kind):
    case = CURVE_CLASS + f"GRID = numpy.zeros((3, 2)).view({kind})\nFIRST = GRID[:, 0]\n"
    case += "def read():\n GRID[1] = 2\n return FIRST.tolist()"
    program = "from case import FIRST, read; tenure.send('case.FIRST', 'case.GRID'); FIRST[0] = 1" + READ
    driver = start(site, program, case=case)
    assert driver.read() == [1, 2, 0] or "case.FIRST shares" in driver.output(), driver.output()


BOOK = """
    class Book:
        def __init__(self): self.trades = []
    class Trade:
        def __init__(self, book): self.book = book
    BOOK, OPEN = Book(), []
    def read(): return [BOOK.trades[0].book is BOOK, all(it in BOOK.trades for it in OPEN), len(OPEN)]
"""


def test_the_parts_of_sent_variables_refer_to_their_holder_and_to_each_other(site):
    program = """
        import book
        tenure.send("book.BOOK", "book.OPEN")
        book.BOOK.trades.append(book.Trade(book.BOOK))
        first = run(book.read)
        book.OPEN.append(book.BOOK.trades[0])
        report([first, run(book.read), run(lambda: tenure.get(tenure.remote(book.read).remote()))])
        """
    driver = start(site, program, book=BOOK)
    assert driver.read() == [[True, True, 0], [True, True, 1], [True, True, 1]], driver.output()


def test_a_sent_frame_is_one_object_in_the_modules_that_have_imported_it(site):
    program = """
        import data, model
        tenure.send("data.TRADES", "model.TRADES")
        data.TRADES["size"] = 5
        report(run(lambda: [model.TRADES is data.TRADES, int(model.TRADES["size"].sum())]))
        """
    data = "import pandas\nTRADES = pandas.DataFrame({'size': [1, 2]})"
    driver = start(site, program, data=data, model="from data import TRADES")
    assert driver.read() == [True, 10], driver.output()


def test_the_error_says_why_a_worker_cannot_load_an_assigned_value(site):
    program = """
        import hooks
        class Model:
            def __reduce__(self): return int, ("no licence",)
        hooks.MODEL = Model()
        report(run(lambda: bool(hooks.MODEL)))
        """
    driver = start(site, program, hooks="MODEL = None")
    assert driver.read() == "error"
    assert re.search(r"hooks.MODEL .* cannot be sent .*no licence", driver.output()), driver.output()


def test_a_changed_array_keeps_the_attributes_that_it_shares_in_a_pool(site):
    case = CURVE_CLASS + "CURVE.fees = FEES = {}\ndef check(): return CURVE.fees is FEES"
    driver = start(site, "import case; case.CURVE[:] = 2" + IN_A_POOL, case=case)
    assert driver.read() is True, driver.output()


def test_a_pool_sees_a_change_inside_an_array_of_the_jobs_class(site):
    case = CURVE_CLASS + "BOOK = {'curve': CURVE}\ndef check(): return int(CURVE[0]) * BOOK['curve'].unit"
    driver = start(site, "import case; case.CURVE[:] = 2" + IN_A_POOL, case=case)
    assert driver.read() == 2, driver.output()


def test_a_task_writes_to_a_mapped_file_that_the_script_has_written_to(script, tmp_path):
    (tmp_path / "results.py").write_text(
        "import numpy\nFILE = None\ndef file():\n global FILE\n"
        " if FILE is None: FILE = numpy.memmap(__file__ + '.bin', mode='r+')\n return FILE\n"
        "def write(): file()[1] = 2"
    )
    (tmp_path / "results.py.bin").write_bytes(bytes(17 << 20))
    driver = script("""
        import results, tenure
        tenure.init(num_cpus=1)
        mine = results.file()
        mine[0] = results.file()[2] = 1
        tenure.get(tenure.remote(results.write).remote())
        assert mine[:3].tolist() == [1, 2, 1]
        """)
    driver.succeed()


@pytest.mark.parametrize(
    ("size", "view"),
    [
        pytest.param(100, "mapped", id="W42-small"),
        pytest.param(17 << 20, "numpy.asarray(mapped).view(numpy.memmap)", id="W42-view"),
    ],
)
def test_a_task_writes_to_a_map_that_is_small_or_has_no_mode(script, tmp_path, size, view):
    (tmp_path / "results.py").write_text(
        "import numpy\nFILE = None\ndef file():\n global FILE\n"
        f" if FILE is None: mapped = numpy.memmap(__file__ + '.bin', mode='r+'); FILE = {view}\n"
        " return FILE\ndef write(): file()[1] = 2"
    )
    (tmp_path / "results.py.bin").write_bytes(bytes(size))
    driver = script("""
        import results, tenure
        tenure.init(num_cpus=1)
        results.file()[0] = 1
        tenure.get(tenure.remote(results.write).remote())
        """)
    driver.succeed()
    assert (tmp_path / "results.py.bin").read_bytes()[:2] == bytes([1, 2])


def test_a_task_sees_a_change_to_a_large_copy_of_a_mapped_file(script, tmp_path):
    (tmp_path / "data.py").write_text(
        "import numpy\nTABLE = None\ndef table():\n global TABLE\n"
        " if TABLE is None: TABLE = numpy.memmap(__file__ + '.bin', mode='r').astype(float)\n return TABLE"
    )
    (tmp_path / "data.py.bin").write_bytes(bytes(3 << 20))
    driver = script("""
        import data, tenure
        tenure.init(num_cpus=1)
        data.table()[0] = 5
        assert tenure.get(tenure.remote(lambda: data.table()[0]).remote()) == 5
        """)
    driver.succeed()


@pytest.mark.parametrize(
    "change",
    ["mine = data.table()\nif False: mine[0] = 1", "data.BOOK['base'] = data.BASE.copy()"],
    ids=["loaded", "copied"],
)
def test_a_large_table_that_only_seems_changed_need_not_fit_the_store(script, tmp_path, change):
    (tmp_path / "data.py").write_text(
        "import numpy\nTABLE, BASE = None, numpy.zeros(10 << 20)\nBOOK = {'base': BASE}\n"
        "def table():\n global TABLE\n if TABLE is None: TABLE = BASE + 1\n return TABLE\n"
        "def read(): return table()[0] + BOOK['base'][0]"
    )
    start = "import tenure, data\ntenure.init(num_cpus=1, object_store_memory=64 << 20)\n"
    start += "tenure.get(tenure.remote(int).remote())\n"
    script(f"{start}{change}\nassert tenure.get(tenure.remote(data.read).remote()) == 1").succeed()


def test_a_librarys_import_beside_a_thread_may_have_a_long_expression(site):
    case = "import package.config\nONE = 1\nSUM = " + " + ".join(["ONE"] * 400)
    program = CHANGED + BY_A_LIBRARY + BESIDE_A_THREAD
    program += "report(run(lambda: package.config.RATE and beside(lambda: load('case').SUM)))"
    driver = start(site, program, case=case, **{"package/__init__": "", "package/config": "RATE = 0"})
    assert driver.read() == 400, driver.output()


def test_a_librarys_import_beside_a_thread_may_not_keep_what_it_has_checked(site):
    case = "import package.config as config\nassert config.RATE >= 0\nassert (SEEN := config.RATE) >= 0"
    program = CHANGED + BY_A_LIBRARY + BESIDE_A_THREAD
    program += "report(run(lambda: package.config.RATE and beside(lambda: load('case').SEEN)))"
    driver = start(site, program, case=case, **{"package/__init__": "", "package/config": "RATE = 0"})
    assert driver.read() in (0, "error"), driver.output()


def test_a_librarys_import_beside_a_thread_does_not_take_a_later_value(site):
    read = "def read(): return config.RATE and beside(lambda: load('case').RATE)"
    program = "import config, case\nconfig.RATE = 1\n" + BY_A_LIBRARY + BESIDE_A_THREAD + read + READ
    driver = start(site, program, config="RATE = 0", case="from config import RATE")
    assert driver.read(180) in (0, "error"), driver.output()


def test_a_pool_does_not_repeat_what_one_import_did_to_a_large_value_that_another_reads(site):
    data = "import numpy\nPRICES = numpy.zeros(100_000)"
    first = "import data\ndata.PRICES[:] += 1"
    case = "import data, first\ndata.PRICES[:] += 1\nSEEN = data.PRICES[0]\ndef check(): return int(SEEN)"
    driver = start(site, "import data, first, case" + IN_A_POOL, data=data, first=first, case=case)
    assert driver.read() == 2, driver.output()


def test_a_task_that_has_locked_a_folder_may_write_a_file_there_that_git_ignores(site):
    source = """
        import fcntl, os, pathlib
        def write():
            fcntl.flock(os.open(folder := pathlib.Path(__file__).parent, os.O_RDONLY), fcntl.LOCK_EX)
            return (folder / "scratch.out").write_text("x")
        """
    driver = with_ignored_files(site, source, ["scratch"])
    assert driver.read() == 1, driver.output()


PRICES_FOR_AN_IMPORT = as_set_up("data.PRICES = numpy.ones(100_000)", "data, numpy", "data.PRICES")
WRITES_IN_EACH_PROCESS = local("case.__import__").naming("The caller has imported case")

REMEDIES = {
    "test_a_task_has_the_models_that_the_driver_has_fitted_in_a_module": send(
        "models.MODEL", "models.OTHERS"
    ),
    "test_a_task_has_the_drivers_objects_in_a_modules_collections": send(
        "book.PAIRS", "book.QUEUE", "book.SET", "book.Trade.made"
    ),
    "test_a_task_has_its_own_descriptors_folders_and_prefixes": local(
        "later.LABEL", "later.PID", "lazy.COUNT", "lazy.DESCRIPTOR", "lazy.FOLDER", "lazy.PREFIX"
    ),
    "test_a_task_has_the_variables_that_a_query_names_and_the_tables_that_it_appends_to": send(
        "tables.COLUMNS"
    ),
    "test_an_import_that_read_a_large_value_between_two_changes_keeps_what_it_made_of_it": (
        send("listed.FIRST", "summed.TOTAL") + local("listed.PID")
    ),
    "test_a_tasks_import_draws_what_the_drivers_did_and_leaves_the_tasks_seed": send(
        "inner.SHOCK", "shocks.SHOCKS"
    ),
    "test_workers_do_not_share_a_seed_a_name_or_a_stream_that_an_import_draws": local(
        *("cursor.ALL", "dice.DICE", "dice.draw", "lent.LENT", "name.NAME", "paths.PATHS", "rest.REST"),
        *("seed.SEED", "stack.LEFT", "walk.AT"),
    ),
    "test_a_changed_array_keeps_the_attributes_that_it_shares_in_a_pool": send("case.CURVE"),
    "test_a_pool_sees_a_change_inside_an_array_of_the_jobs_class": send("case.BOOK", "case.CURVE"),
    "test_a_task_sees_a_change_to_a_large_copy_of_a_mapped_file": send("data.TABLE"),
    **cases(
        test_a_large_table_that_only_seems_changed_need_not_fit_the_store,
        {
            "copied": as_set_up("data.BOOK['base'] = data.BASE.copy()", "data", "data.BASE data.BOOK"),
        },
    ),
    **cases(
        test_a_known_difference_in_what_travels_is_gone,
        {
            "W82": local("case.LABEL"),
            "W82-run": send("case.RUN"),
            "W86-pool": local("case.STATE"),
            "W104": PRICES_FOR_AN_IMPORT,
            "W105": send("case.SHOCK"),
            "W106-number": local("case.IS_READY"),
            "W106-helpers": setup("case.check()", "case.DONE"),
            "W106-settings": local("case.IS_READY") + send("case.SETTINGS"),
            "W131": local("case.NUMBERS"),
            "W134-append": WRITES_IN_EACH_PROCESS + local("case.libc").naming(),
            "W134-own": WRITES_IN_EACH_PROCESS + local("case.OWNER").naming(),
            "W181": send("case.BOOK", "case.CURVE"),
        },
    ),
    **cases(
        test_a_workers_import_makes_what_the_callers_did_of,
        {
            "a set-up of the decimal context": setup("case.check()", "case.STATE"),
            "draws that a class counts through": local("case.Stream.numbers"),
            "an array that is also inside a dict": send("case.BOOK", "case.CURVE"),
            "an object that a partial has too": PRICES_FOR_AN_IMPORT
            + local("case.BOOK", "case.check").naming(),
            "an object that closures and methods have too": PRICES_FOR_AN_IMPORT + send("case.BOOK").naming(),
            "an entry that it picks from a table by a large value": PRICES_FOR_AN_IMPORT,
            "dicts and arrays that other variables hold": send(
                "case.ALL", "case.BOOK", "case.CURVE", "case.FEES", "data.PRICES"
            ),
            "a curve that thousands of trades have": send("case.CURVE", "case.TRADES"),
            "a curve and a piece of it in one dict": send("case.BOOK", "case.CURVE"),
            "a variable that the script has parted from its holder": send("case.BOOK"),
            "a column of the job's class of array": as_set_up(
                "case.FIRST[0] = 1", "case", "case.FIRST case.GRID"
            ),
            "a window on such an array": as_set_up("case.GRID[0] = 1", "case", "case.ALL case.GRID"),
            "an object that is also a default": PRICES_FOR_AN_IMPORT + send("case.BOOK").naming(),
            "a large value, where it also draws": PRICES_FOR_AN_IMPORT + local("case.SHOCKS").naming(),
            "a file that it removes and writes again": WRITES_IN_EACH_PROCESS,
            "a file that Arrow adds to": WRITES_IN_EACH_PROCESS,
            "a file that it maps": WRITES_IN_EACH_PROCESS,
            "a file that it renames": WRITES_IN_EACH_PROCESS,
            "a file that it goes on reading": WRITES_IN_EACH_PROCESS,
            "a large value that is replaced": PRICES_FOR_AN_IMPORT,
            "a seeded generator": send("case.SHOCK"),
        },
    ),
    **cases(
        test_a_task_agrees_with_one_process_about,
        {
            "a large table that is changed through its loader": send("case.CURVE"),
            "or under the script's own name": send("case.CURVE"),
            "but not one that it only reads, or changes a copy of": local("case.CURVE"),
            "a word in prose": local("case.results"),
            "a splitter's generator": local("case.SPLITS"),
            "a run's id": send("case.COUNT", "case.ID"),
            "a number from a descriptor": setup("read('/dev/zero')", "case.SIZE"),
            "a key that the task only adds to": send("case.COUNTS"),
            "a log that is unchanged, inside a dict that is not": send("case.BOOK"),
            "a list under a key that the task only adds to": send("case.ROWS"),
            "a log that the task reads through a dict": send("case.BOOK", "case.LOG"),
            "a part that is a copy again, after it was the list itself": send("case.BOOK"),
            "a part that is a variable's copy of the defaults": send("case.BOOK"),
            "the driver's own objects in a dict that the task only adds to": local("case.COUNTS"),
            "a key whose copy is another key, beside a lock": send("case.BOOK"),
            "a new type, where the module's own default cannot be pickled": as_set_up(
                "value.register(str, lambda of: 1)", "case; from case import value", "case.value"
            ),
            "an array of the job's own class that is resized": send("case.GRID"),
            "the numbers of such an array": send("case.CURVE"),
            "its attribute": send("case.CURVE"),
            "such an array inside a dict": send("case.BOOK", "case.CURVE"),
            "its attribute there": send("case.BOOK", "case.CURVE"),
            "such an array with a lock, a cycle and a view": as_set_up(
                "CURVE[:] = 1", "case; from case import CURVE", "case.CURVE case.FRONT"
            ),
            "a column of a plain array, seen as the job's class": as_set_up(
                "FIRST[0] = 1", "case; from case import FIRST", "case.FIRST case.GRID"
            ),
            "such a column that is changed only through its array": as_set_up(
                "case.GRID[:] = 1", "case", "case.FIRST case.GRID"
            ),
            "such a slice that cannot be written to": as_set_up(
                "CURVE[:] = 1", "case; from case import CURVE", "case.ALL case.CURVE"
            ),
            "such an array that has gaps": send("case.EVERY"),
            "an array with permuted axes": send("case.CUBE"),
            "a slice of one with permuted axes": send("case.ROW"),
            "one of the job's class with permuted axes": send("case.CUBE"),
            "W109-index": send("case.TOTALS"),
            "a copy that was kept before a change": send("case.CURVE", "case.BOOK").naming("case.CURVE"),
            "such a copy in an instance, beside a part that is still shared": send("case.BOOK", "case.ONE"),
            "a shared part beside a lock, replaced by a copy": send("case.BOOK", "case.LOG"),
            "a shallow copy that shares a part with its neighbour": send("case.BOOK", "case.ROWS"),
            "W120-sibling": local("case.BOOK"),
            "a part that is replaced by an equal copy": send("case.BOOK", "case.LOG"),
            "the class of such an object": send("case.Model.SCALE"),
            "or from a table that is changed in place": send("package.config.TABLE")
            + send("case.SEEN").naming(),
            "or from a large table, through a property": as_set_up(
                "config.LARGE[0] = 1", "package.config as config", "package.config.LARGE"
            ),
            "a library's import beside a thread, which reads no change": send(
                "case.TABLE", "package.config.TABLE"
            ),
        },
    ),
}

EXPECTED_ERRORS = {
    "test_a_task_may_pack_its_package_beside_a_file_that_git_ignores": "The file was not sent",
    "test_native_code_may_write_a_file_that_git_ignores": "unable to open database file",
}
