"""More of what travels with a task or a pool's call, in programs that use real libraries."""

import pytest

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


def test_a_task_may_add_to_a_collection_that_lacks_the_drivers_objects_but_not_go_through_it(site):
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
    assert driver.read() == ["error", "error", "error", True], driver.output()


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


@pytest.mark.xfail(reason="W108")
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


@pytest.mark.xfail(reason="W15")
def test_a_listing_does_not_give_a_wrong_size_for_a_file_that_git_ignores(site):
    source = """
        import os
        def write():
            return [it.stat().st_size for it in os.scandir(os.path.dirname(__file__)) if ".out" in it.name]
        """
    site.write("home/job/package/prices.out", "1,2,3")
    assert with_ignored_files(site, source, []).read() in ("error", [5])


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

# Each has the source of `case`, and the program.
STILL_DIFFERENT = {
    "W104": (
        "import data\nTOTAL = data.PRICES.sum()\ndef check(): return bool(TOTAL)",
        "import data, numpy; data.PRICES = numpy.ones(100_000); import case; data.PRICES = numpy.zeros(1)"
        + IN_A_POOL,
    ),
    "W105-variable": (
        "import os\nos.environ['FLAGS'] = os.getenv('FLAGS', '') + '-v'\n"
        "def check(): return os.environ['FLAGS'] == '-v'",
        "import case" + IN_A_POOL,
    ),
    "W105-draws": (
        "import random\nSHOCK = random.random()\ndef check(): return SHOCK == random.Random(3).random()",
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
}


@pytest.mark.parametrize(
    "bug", [pytest.param(it, marks=pytest.mark.xfail(reason=it[:4])) for it in STILL_DIFFERENT]
)
def test_a_known_difference_in_what_travels_is_gone(site, bug):
    case, program = STILL_DIFFERENT[bug]
    driver = start(site, program, case=case, effect=EFFECT, data="PRICES = None")
    assert driver.read() is True, driver.output()


@pytest.mark.xfail(reason="W107")
def test_a_pools_workers_agree_on_a_setting_beside_a_count(site):
    program = """
        SETTINGS = {"paths": 1, "calls": 0}
        def price():
            SETTINGS["calls"] += 1
            return SETTINGS["paths"]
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


READ = "\nreport(run(read))"
CHANGED = "import package.config, case\npackage.config.RATE = 1\n"
LATE = "import package.config as config\nconfig.RATE = 1\nimport case\nconfig.RATE = 2\nread = case.read"

# Each has the source of `case`, and a program in which `read` must return 1.
AS_IN_ONE_PROCESS = {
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
        "import case\nworkers = {case.results.append(0) or run(lambda: case.work(None)) for _ in range(6)}\n"
        "is_reused = len(workers) < 6\ndef read(): return int(is_reused)",
    ),
    "a splitter's generator": (
        """
        import numpy, sklearn.model_selection
        SPLITS = sklearn.model_selection.ShuffleSplit(random_state=numpy.random.RandomState())
        def draw(): return SPLITS.random_state.rand()
        """,
        "import case; case.SPLITS.n_splits = 3; is_own = run(case.draw, timeout=80) != case.draw()\n"
        "def read(): return int(is_own)",
    ),
    "W109-key": (
        "COUNTS = {}\ndef read():\n COUNTS['calls'] += 1\n return 1",
        "from case import COUNTS, read; COUNTS['calls'] = 0",
    ),
    "W109-alias": (
        "LOG = []\nBOOK = {'rows': LOG}\ndef read():\n LOG.append(2)\n return int(2 in BOOK['rows'])",
        "from case import LOG, read; LOG.append(1)",
    ),
    "W110": (
        """
        ADDED = []
        class Rows(list):
            def append(self, row): ADDED.append(row); super().append(row)
        ROWS = Rows()
        """,
        "import case; case.ROWS.append(1); import later; count = len(case.ADDED)\ndef read(): return count",
    ),
    "W101-pickle": (
        "class Model: SCALE = 0",
        "import case, pickle; case.Model.SCALE = 1; SAVED = pickle.dumps(case.Model())\n"
        "def read(): return pickle.loads(SAVED).SCALE",
    ),
    "W101-string": (
        "from package.config import RATE\ndef seen(): return RATE + 1",
        CHANGED + "from dask.utils import import_required\n"
        "def read(): return import_required('case', '').seen() * package.config.RATE",
    ),
}


@pytest.mark.parametrize(
    "what",
    [pytest.param(it, marks=[pytest.mark.xfail(reason=it[:4])] * (it[0] == "W")) for it in AS_IN_ONE_PROCESS],
)
def test_a_task_agrees_with_one_process_about(site, what):
    case, program = AS_IN_ONE_PROCESS[what]
    modules = {"package/__init__": "", "package/config": "RATE = 0", "later": "import case"}
    modules["package/early"] = "from .config import RATE"
    driver = start(site, program + READ, case=case, **modules)
    assert driver.read(180) == 1, driver.output()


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
