"""Tasks have the environment variables and options that the driver's program has changed."""

import textwrap

import pytest

START = """
import os, tenure
def read(name="SCENARIO"): return os.environ.get(name, "base")
def call(function, *args): return tenure.get(tenure.remote(function).remote(*args), timeout=60)
def refusal(function, *args):
    try: return call(function, *args)
    except tenure.exceptions.StateError as error: return error.variables
seen = []
"""

SET_UP = """
import mimetypes, os
def kind():
    if not os.environ.get("READY"): mimetypes.add_type("a/b", ".ab"); os.environ["READY"] = "1"
    return mimetypes.guess_type("x.ab")[0]
def trace(number): os.environ["TRACE"] = str(number)
"""

TABLES = """
is_loaded, RATE = False, 0
def rate():
    global is_loaded, RATE
    if not is_loaded: is_loaded, RATE = True, 1
    return RATE
is_strict = False
def be_strict():
    global is_strict
    is_strict = True
antithetic, paths = None, {}
def use_antithetic():
    global antithetic
    if not antithetic: antithetic = True; paths.clear()
"""

LOG = """
import functools
def begin(name): open(name, "w").close()
@functools.cache
def set_up(): return begin("log")
"""

IN_A_SHARED_FOLDER = """
import tempfile
shared = tempfile.TemporaryDirectory()
os.chdir(shared.name)
for rate in "012":
    os.mkdir("down"), os.chdir("down"), open("rate", "w").write(rate)
tenure.shutdown(), tenure.init()
"""

SIGNALS = "import os; hasattr(os, 'during_import') and os.during_import()"

BESIDE_A_THREAD = (
    IN_A_SHARED_FOLDER
    + """
import concurrent.futures, MODULE
def load():
    found = []
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        thread.submit(int)
        os.during_import = lambda: found.append(thread.submit(lambda: open("rate").read()).result())
        __import__("MODULE")
    return found
os.chdir("..")
seen += call(load)
"""
)

MODULES = {
    "own_signals": SIGNALS,
    "money": "import pandas\ndef dollars(number): return f'${number}'",
    "set_up": SET_UP,
    "helper": "import os\ndef choose(name): os.environ['SCENARIO'] = name",
    "early": "import os; SEEN = os.environ.get('SCENARIO', 'base')",
    "late": "import os; SEEN = os.environ.get('SCENARIO', 'base')",
    "sets": "import os; os.environ['SCENARIO'] = 'own'",
    "adds": "import os; os.environ['SCENARIO'] = SEEN = os.environ.get('SCENARIO', '') + '+'",
    "outer": "import os, sets; SEEN = os.environ['SCENARIO']",
    "climbs": "import os; os.chdir('..')\ndef read(): return open('rate').read()",
    "once": "import os\nif 'MOVED' not in os.environ: os.chdir('..'); os.environ['MOVED'] = '1'\n"
    "RATE = open('rate').read()\ndef rate(): return RATE",
    "twice": "import os, climbs; BETWEEN = climbs.read(); os.chdir('..')",
    "around": "import climbs; AFTER = climbs.read()",
    "goes_up": "import os; os.chdir(os.environ['UP'])",
    "reads": "import goes_up; RATE = open('rate').read()",
    "log": LOG,
    "reads_first": "RATE = open('rate').read()\nimport climbs",
    "located/__init__": "import os; os.environ['DATA'] = os.path.dirname(__file__) + '/data'",
    "app": "import os, tenure\ndef read(): return os.environ['SCENARIO']\n"
    "def main(): os.environ['SCENARIO'] = 'up'; return tenure.get(tenure.remote(read).remote())",
    "seeds": "import numpy, os, random\n"
    "random.seed(0), numpy.random.seed(0), os.chdir('..'), os.environ.update(SCENARIO='own')",
    "process": "import os; os.environ['PROCESS'] = str(os.getpid())",
}

READY = ["os.environ.READY"]

PROGRAMS = {
    "each value, also in a child and a subprocess": (
        """
        import subprocess
        def both(): return [call(read), subprocess.getoutput("echo ${SCENARIO:-base}")]
        task, handles = tenure.remote(both), []
        for os.environ["SCENARIO"] in ("up", "down", "up"):
            handles.append(task.remote())
        del os.environ["SCENARIO"]
        seen += tenure.get([*handles, task.remote()], timeout=60)
        """,
        [["up", "up"], ["down", "down"], ["up", "up"], ["base", "base"]],
    ),
    "a module sees what it saw in the driver": (
        """
        import early
        os.environ["SCENARIO"] = "up"
        import late
        def lazily():
            import late, early
            return [early.SEEN, late.SEEN, read()]
        seen.append(call(lambda: [early.SEEN, late.SEEN, read()]))
        os.environ["SCENARIO"] = "down"
        seen.append(call(lazily))
        del os.environ["SCENARIO"]
        seen.append(call(lazily))
        """,
        [["base", "up", "up"], ["base", "up", "down"], ["base", "up", "base"]],
    ),
    "an import overrules no later value": (
        """
        import outer, early
        os.environ["SCENARIO"] = "up"
        import adds
        seen.append(call(lambda: [outer.SEEN, early.SEEN, adds.SEEN, read()]))
        """,
        [["own", "own", "up+", "up+"]],
    ),
    "nor does it for a child": (
        """
        import sets
        os.environ["SCENARIO"] = "up"
        def both(): return sets and read()
        seen += call(lambda: [both(), call(both)])
        """,
        ["up", "up"],
    ),
    "a task's reload has its effects": (
        """
        import importlib, sets
        os.environ["SCENARIO"] = "up"
        seen += call(lambda: [read(), importlib.reload(sets) and read()])
        """,
        ["up", "own"],
    ),
    "a task's own value wins": (
        """
        def parent(value):
            os.environ.update(SCENARIO=value) if value else os.environ.pop("SCENARIO")
            import late
            return [late.SEEN, call(read)]
        os.environ["SCENARIO"] = "up"
        seen += [call(parent, "own"), call(parent, None)]
        os.environ["SCENARIO"] = "up"
        seen.append(call(read))
        """,
        [["own", "own"], ["base", "base"], "up"],
    ),
    "a task's own value reaches its child": (
        """
        def parent(value):
            os.environ.update(SCENARIO=value) if value else os.environ.pop("SCENARIO")
            return call(read)
        os.environ["SCENARIO"] = "up"
        seen += [call(parent, "own"), call(parent, None), call(read)]
        """,
        ["own", "base", "up"],
    ),
    "so does a node's, if it is local": (
        """
        tenure.local("os.environ.ACCEPTANCE_NODE")
        def both(): return [[read("ACCEPTANCE_NODE"), read()], call(lambda: read("ACCEPTANCE_NODE"))]
        os.environ.update(ACCEPTANCE_NODE="mine", SCENARIO="up")
        tenure.shutdown(), tenure.init()
        seen.append(call(both))
        os.environ["ACCEPTANCE_NODE"] = "mine"
        seen.append(call(both))
        """,
        [[["n0", "up"], "n0"], [["n0", "up"], "n0"]],
    ),
    "a node's value does not stand for each of several scenarios": (
        """
        import subprocess
        def others(): return [read(), len(os.environ.copy()) > 0, subprocess.call("true")]
        for value in "up", "down":
            os.environ["ACCEPTANCE_NODE"] = value
            seen.append(refusal(others))
        seen.append(refusal(read, "ACCEPTANCE_NODE"))
        tenure.send("os.environ.ACCEPTANCE_NODE")
        seen.append(call(read, "ACCEPTANCE_NODE"))
        """,
        [*[["os.environ.ACCEPTANCE_NODE"]] * 3, "down"],
    ),
    "a node's value stands for several scenarios if it is local": (
        """
        tenure.local("os.environ.ACCEPTANCE_NODE")
        for value in "up", "down":
            os.environ["ACCEPTANCE_NODE"] = value
            seen.append(call(read, "ACCEPTANCE_NODE"))
        """,
        ["n0", "n0"],
    ),
    "so does env_vars": (
        """
        os.environ["SCENARIO"] = "up"
        import early
        tenure.shutdown(), tenure.init(runtime_env={"env_vars": {"SCENARIO": "job"}})
        seen.append(refusal(lambda: [early.SEEN, read()]))
        tenure.local("early.SEEN")
        seen.append(call(lambda: [early.SEEN, read()]))
        os.environ["SCENARIO"] = "down"
        seen.append(call(lambda: [early.SEEN, read()]))
        """,
        [["early.SEEN"], ["job", "job"], ["job", "job"]],
    ),
    "what is for one process or machine stays, and needs no new worker": (
        """
        from unittest import mock
        worker = call(os.getpid)
        os.environ.update(CUDA_VISIBLE_DEVICES="", OMP_NUM_THREADS="64", PYTEST_CURRENT_TEST="one", HOME="/x")
        with mock.patch.dict(os.environ, SCENARIO="up"):
            pass
        seen.append(call(os.getpid) == worker)
        """,
        [True],
    ),
    "one that an import sets for its own process": (
        """
        from unittest import mock
        import process
        def is_own(): return process and read("PROCESS") == str(os.getpid())
        with mock.patch.dict(os.environ, SCENARIO="up"):
            pass
        seen += [refusal(is_own), tenure.local("os.environ.PROCESS") or call(is_own)]
        """,
        [["os.environ.PROCESS"], True],
    ),
    "one that an import sets reaches a task that does not make that import": (
        "import sets; seen.append(call(read))",
        ["own"],
    ),
    "one that an import sets to a path in its package leads to the node's copy": (
        """
        import located
        seen.append(call(lambda: located and open(read("DATA")).read()))
        """,
        ["5"],
    ),
    "a function that is still running is the program, and no set-up": (
        "import app; seen.append(app.main())",
        ["up"],
    ),
    "one that is local is not sent": (
        """
        from tenure._functions import sending as _sending
        call(int), tenure.local("os.environ.PASSWORD")
        os.environ["PASSWORD"] = "only for the driver"
        import early
        seen.append(b"only for the driver" in _sending.dump_function(_sending.Sending(read))[0])
        seen.append(call(read, "PASSWORD"))
        """,
        [False, "base"],
    ),
    "a late import does not overrule a task's seed, move or variable": (
        IN_A_SHARED_FOLDER
        + """
import numpy, random, seeds
def late():
    random.seed(1), numpy.random.seed(1), os.environ.update(SCENARIO="task's")
    __import__("seeds")
    return [random.random(), numpy.random.random(), read(), open("rate").read()]
seen.append(call(late) == late())
""",
        [True],
    ),
    "a node's value outlasts one that is set back": (
        """
        from unittest import mock
        tenure.init()
        with mock.patch.dict(os.environ, ACCEPTANCE_NODE="mine"):
            import early
        seen.append(call(read, "ACCEPTANCE_NODE"))
        """,
        ["n0"],
    ),
    "a module's function may set one": (
        """
        import helper
        seen += [helper.choose(name) or call(read) for name in ("up", "down")]
        """,
        ["up", "down"],
    ),
    "a set-up that notes itself in a variable runs again": (
        """
        from unittest import mock
        import set_up
        set_up.kind()
        with mock.patch.dict(os.environ, SCENARIO="up"):
            seen.append(refusal(set_up.kind))
        seen.append(refusal(set_up.kind))
        tenure.local("os.environ.READY")
        seen.append(call(set_up.kind))
        """,
        [READY, READY, "a/b"],
    ),
    "a set-up that notes itself in a variable may be repeated": (
        """
        import set_up
        tenure.setup(set_up.kind)
        seen.append(call(lambda: set_up.mimetypes.guess_type("x.ab")[0]))
        """,
        ["a/b"],
    ),
    "also one that only an argument leads to": (
        """
        import set_up
        def apply(function): return function()
        set_up.kind()
        seen += [refusal(apply, it) for it in (int, set_up.kind)]
        seen.append(tenure.local("os.environ.READY") or call(apply, set_up.kind))
        """,
        [0, READY, "a/b"],
    ),
    "so does the script's": (
        SET_UP + "seen += [kind(), refusal(kind), tenure.local('os.environ.READY') or call(kind)]\n",
        ["a/b", READY, "a/b"],
    ),
    "what is declared local needs no new worker, and nor does a proxy": (
        """
        import library
        tenure.local("os.environ.READY", "os.environ.TRACE")
        worker = call(os.getpid)
        library.kind(), library.trace(1), os.environ.update(https_proxy="http://127.0.0.1:1")
        seen += call(lambda: [library.kind(), os.getpid() == worker])
        """,
        ["a/b", True],
    ),
    "what a library sets raises in a task that has that library": (
        """
        import library
        library.kind(), library.trace(1)
        seen += [call(read, "TRACE"), refusal(lambda: library.kind())]
        """,
        ["1", ["os.environ.READY", "os.environ.TRACE"]],
    ),
    "a thread keeps an inherited variable during another's import": (
        """
        import pathlib, threading
        pathlib.Path("waits.py").write_text("import sys; getattr(sys, 'turn', int)()")
        __import__("importlib").invalidate_caches()
        import waits
        os.environ["SCENARIO"] = "up"
        tenure.init("local", num_cpus=1)
        def beside_an_import():
            barrier, found = threading.Barrier(2), []
            threading.Thread(target=lambda: [barrier.wait(), found.append(read()), barrier.wait()]).start()
            sys.turn = lambda: [barrier.wait(), barrier.wait()]
            import waits
            return found
        seen += call(beside_an_import)
        """,
        ["up"],
    ),
    "a secret that the driver inherits and deletes is not sent": (
        """
        import early
        from tenure._functions import sending as _sending
        secret = os.environb.pop(b"ACCEPTANCE_NODE")
        seen.append(b"C%c%s" % (len(secret), secret) in _sending.dump_function(_sending.Sending(read))[0])
        """,
        [False],
    ),
    "a task that needs a folder which a variable names, and its node lacks, raises": (
        """
        os.mkdir("../cache")
        os.environ["CACHE"] = os.path.abspath("../cache")
        def has_it(): return os.path.isdir(os.environ.get("CACHE", "/"))
        try: call(has_it)
        except RuntimeError as error: seen.append("was not sent" in str(error))
        seen.append(call(lambda: os.makedirs(read("CACHE") + "/own") or has_it()))
        seen.append(tenure.local("os.environ.CACHE") or call(has_it))
        """,
        [True, True, True],
    ),
    "a count that is local needs no new worker": (
        """
        tenure.local("os.environ.STEP")
        seen.append(len({os.environ.update(STEP=step) or call(os.getpid) for step in "123"}))
        """,
        [1],
    ),
    "W182-mark": (
        """
        import library
        library.kind()
        os.environ["READY"] = "yes"
        seen += [refusal(library.kind), tenure.local("os.environ.READY") or call(lambda: library.kind())]
        """,
        [READY, "a/b"],
    ),
    "so does the script's that is an argument": (
        SET_UP + "seen += [kind(), refusal(lambda it: it(), kind)]\n"
        "seen.append(tenure.local('os.environ.READY') or call(lambda it: it(), kind))",
        ["a/b", READY, "a/b"],
    ),
    "so does one that a parent has run": (
        """
        import library
        def parent(): return [library.kind(), call(lambda: library.kind())]
        seen += [refusal(parent), tenure.local("os.environ.READY") or call(parent)]
        """,
        [READY, ["a/b", "a/b"]],
    ),
    "a node that lacks the driver's new directory runs what reads nothing there": (
        """
        import pathlib, tempfile, time
        def outcome(function):
            try: return call(function)
            except RuntimeError as error: return "error" if "not sent" in str(error) else str(error)
        with tempfile.TemporaryDirectory() as shared:
            os.chdir(shared), pathlib.Path("rate").write_text("1"), time.sleep(0.1)
            tenure.shutdown(), tenure.init()
            os.mkdir(up := pathlib.Path(__file__).parent / "up"), os.chdir(up)
            pathlib.Path("rate").write_text("2"), pathlib.Path("shock").touch()
            seen += map(outcome, (read, lambda: open("rate").read(), lambda: os.path.exists("shock")))
            os.chdir(shared)
            seen.append(call(lambda: open("rate").read()))
        """,
        ["base", "error", "error", "1"],
    ),
    "a working_dir stays the tasks' directory": (
        """
        open("rate", "w").close()
        tenure.shutdown(), tenure.init(runtime_env={"working_dir": "."})
        os.chdir("/")
        seen.append(call(lambda: os.path.exists("rate")))
        """,
        [True],
    ),
    "a task that needs a directory which its node lacks raises": (
        """
        import _io, ctypes, pathlib, sqlite3
        tenure.init()
        os.mkdir("up"), os.chdir("up")
        def outcome(function):
            try: return call(function)
            except RuntimeError as error: return "error" if "has moved to" in str(error) else str(error)
        seen += map(outcome, [
            lambda: os.getcwd(),
            lambda: str(pathlib.Path("out").resolve()),
            lambda: open("out", "w").write("row"),
            lambda: os.makedirs("results"),
            lambda: bool(sqlite3.connect("out.db")),
            lambda: ctypes.CDLL(None).creat(b"out", 0o644),
            lambda: os.system("echo row > out") != 0,
            lambda: os.system("true"),
        ])
        """,
        [*["error"] * 5, -1, True, 0],
    ),
    "a module that moves as it is imported": (
        IN_A_SHARED_FOLDER + "import climbs; seen += [call(climbs.read), call(lambda: call(climbs.read))]",
        ["1", "1"],
    ),
    "modules that move to their own folders, which the node lacks": (
        """
        tenure.init()
        for name in ("up", "down"):
            os.mkdir(folder := os.path.join(os.path.dirname(os.path.abspath(__file__)), name))
            open(f"{folder}/__init__.py", "w").write("import os; os.chdir(os.path.dirname(__file__))")
        import up, down
        seen.append(call(lambda: up and down and os.path.basename(os.getcwd())))
        """,
        ["down"],
    ),
    "a pool's module that moves": (
        IN_A_SHARED_FOLDER
        + "import climbs\nwith tenure.Executor(1) as pool: seen.append(pool.submit(climbs.read).result(60))",
        ["1"],
    ),
    "a pool's two modules that move": (
        IN_A_SHARED_FOLDER
        + """
import twice
def look(): return [twice.climbs.read(), twice.BETWEEN]
with tenure.Executor(1) as pool: seen += pool.submit(look).result(60)
""",
        ["0", "1"],
    ),
    "a pool's module reads where an inner one has moved to": (
        IN_A_SHARED_FOLDER
        + """
import around
os.chdir("..")
def look(): return [around.AFTER, around.climbs.read()]
with tenure.Executor(1) as pool: seen += pool.submit(look).result(60)
""",
        ["1", "0"],
    ),
    "a module reads where another has moved to before init": (
        IN_A_SHARED_FOLDER
        + """
os.environ["UP"] = os.path.abspath("..")
import goes_up, reads
os.chdir(".."), tenure.shutdown(), tenure.init()
seen.append(call(lambda: reads.RATE))
""",
        ["1"],
    ),
    "a pool's module that moves only once": (
        IN_A_SHARED_FOLDER
        + "import once\nwith tenure.Executor(1) as pool: seen.append(pool.submit(once.rate).result(60))",
        ["1"],
    ),
    "joblib's module that moves": (
        IN_A_SHARED_FOLDER
        + """
import climbs, joblib
with joblib.parallel_config("tenure"): seen += joblib.Parallel(2)([joblib.delayed(climbs.read)()])
""",
        ["1"],
    ),
    "a graph's module that moves": (
        IN_A_SHARED_FOLDER
        + """
import climbs, dask, tenure.dask
seen.append(dask.delayed(climbs.read)().compute(scheduler=tenure.dask.get))
""",
        ["1"],
    ),
    "a pool's package that was imported before a move": (
        IN_A_SHARED_FOLDER
        + """
import rated
os.chdir("..")
with tenure.Executor(1) as pool: seen.append(pool.submit(lambda: rated.RATE).result(60))
""",
        ["2"],
    ),
    "a module that moves before init": (
        IN_A_SHARED_FOLDER
        + "import climbs; tenure.shutdown(), tenure.init(); seen.append(call(climbs.read))",
        ["1"],
    ),
    "a cached set-up leaves the log in the driver's old directory alone": (
        IN_A_SHARED_FOLDER
        + """
import log, pathlib
log.set_up(), pathlib.Path("log").write_text("row"), os.chdir("..")
seen += [call(lambda: log.set_up()), open("down/log").read()]
""",
        [None, "row"],
    ),
    "a module that reads before an inner one moves": (
        IN_A_SHARED_FOLDER + "import reads_first; seen.append(call(lambda: reads_first.RATE))",
        ["2"],
    ),
    "a package that was imported before a move": (
        IN_A_SHARED_FOLDER + "import rated; os.chdir('..'); seen.append(call(lambda: rated.RATE))",
        ["2"],
    ),
    "a thread beside the import of a package that came before a move": (
        BESIDE_A_THREAD.replace("MODULE", "signals"),
        ["1"],
    ),
    "an inner module of a package that was imported before a move": (
        IN_A_SHARED_FOLDER
        + "import parts.rated; os.chdir('..'); seen.append(call(lambda: parts.rated.RATE))",
        ["2"],
    ),
    "a package that reads in an old directory beside a thread": (
        IN_A_SHARED_FOLDER
        + """
import rated, threading
def load():
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    return __import__("rated").RATE
os.chdir("..")
seen += [refusal(load), call(lambda: rated and load())]
""",
        [["rated"], "2"],
    ),
    "a package that a pool's function uses, imported before a move": (
        IN_A_SHARED_FOLDER
        + "import rated; os.chdir('..')\ndef rate(): return rated.RATE\n"
        + "with tenure.Executor(1) as pool: seen.append(pool.submit(rate).result(60))",
        ["2"],
    ),
    "a package that was imported before a move and before init": (
        IN_A_SHARED_FOLDER
        + "import rated; os.chdir('..'); tenure.shutdown(), tenure.init()\n"
        + "seen.append(call(lambda: rated.RATE))",
        ["2"],
    ),
    "a formatter from the module that imports pandas (W305)": (
        """
        import money, pandas
        pandas.options.display.float_format = money.dollars
        seen.append(call(lambda: __import__("money").pandas.Series([1.0]).to_string(index=False)))
        """,
        ["$1.0"],
    ),
    "a thread beside the import of a module that came before a move": (
        BESIDE_A_THREAD.replace("MODULE", "own_signals"),
        ["1"],
    ),
    "W223-cache": (
        """
        import functools, pathlib, tempfile
        load = functools.cache(lambda: pathlib.Path("rate").read_text())
        with tempfile.TemporaryDirectory() as shared:
            os.chdir(shared), os.mkdir("up"), pathlib.Path("rate").write_text("1"), load()
            tenure.shutdown(), tenure.init()
            os.chdir("up"), pathlib.Path("rate").write_text("2")
            try: seen.append(call(lambda: load()))
            except tenure.exceptions.StateError as error: seen.append("has a cached result" in str(error))
            load.cache_clear()
            seen.append([load(), call(lambda: load())])
        """,
        [True, ["2", "2"]],
    ),
    "W223-removed": (
        """
        import contextlib, tempfile, time
        def wait(path):
            open(f"{path}/started", "w").close()
            while os.path.exists(path): time.sleep(0.01)
            with contextlib.suppress(OSError): return bool(os.path.abspath("result"))
        tenure.init()
        with tempfile.TemporaryDirectory() as shared, contextlib.chdir(shared):
            handle = tenure.remote(wait).remote(shared)
            while not os.path.exists("started"): time.sleep(0.01)
        try: tenure.get(handle, timeout=60)
        except RuntimeError as error: seen.append("Wait for the task before you remove it" in str(error))
        """,
        [True],
    ),
    "a library's flag that the script has reset": (
        """
        import tables
        tables.is_loaded = False
        seen += [tables.rate(), refusal(tables.rate), tenure.local("tables.is_loaded") or call(tables.rate)]
        """,
        [1, ["tables.is_loaded"], 1],
    ),
    "an option that was reset, and then chosen through the library": (
        """
        import tables
        tables.antithetic = None
        tables.use_antithetic()
        seen.append(refusal(lambda: tables.antithetic))
        seen.append(tenure.send("tables.antithetic") or call(lambda: tables.antithetic))
        """,
        [["tables.antithetic"], True],
    ),
    "a library's flag that the script has reset with a number": (
        """
        import tables
        tables.is_loaded = 0
        seen += [tables.rate(), refusal(tables.rate), tenure.local("tables.is_loaded") or call(tables.rate)]
        """,
        [1, ["tables.is_loaded"], 1],
    ),
    "an option that was set to False, and then chosen through the library": (
        """
        import tables
        tables.is_strict = False
        tables.be_strict()
        seen.append(refusal(lambda: tables.is_strict))
        seen.append(tenure.send("tables.is_strict") or call(lambda: tables.is_strict))
        """,
        [["tables.is_strict"], True],
    ),
    "one that a function of the task's own modules has set": (
        """
        import helper
        helper.choose("up")
        seen.append(refusal(lambda: helper.choose and read()))
        seen.append(tenure.send("os.environ.SCENARIO") or call(lambda: helper.choose and read()))
        """,
        [["os.environ.SCENARIO"], "up"],
    ),
    "an import's traceback is as usual": (
        """
        import traceback
        def load():
            try: import fails
            except KeyError as error: return [it.name for it in traceback.extract_tb(error.__traceback__)]
        os.environ["SCENARIO"] = "up"
        seen += call(load)
        """,
        ["load", "<module>"],
    ),
    "the options of libraries": (
        """
        import pandas as pd, sklearn
        task = tenure.remote(lambda: [pd.Series([1 / 3]).to_string(), sklearn.get_config()["assume_finite"]])
        pd.set_option("display.float_format", None, "display.precision", 2)
        with sklearn.config_context(assume_finite=True):
            seen.append(tenure.get(task.remote(), timeout=60))
        pd.reset_option("display.precision")
        seen.append(tenure.get(task.remote(), timeout=60))
        """,
        [["0    0.33", True], ["0    0.333333", False]],
    ),
    "a formatter has its globals as they are at the call": (
        """
        import pandas as pd
        pd.options.display.float_format = lambda number: f"{SIGN}{number}"
        task = tenure.remote(lambda: pd.Series([1.0]).to_string(index=False))
        for SIGN in "$#":
            seen.append(tenure.get(task.remote(), timeout=60))
        """,
        ["$1.0", "#1.0"],
    ),
    "options wait for their library's import": (
        """
        import pandas as pd
        pd.options.display.precision = 2
        def child():
            import pandas
            return pandas.options.display.precision
        seen.append(call(lambda: ["pandas" in sys.modules, call(child)]))
        """,
        [[False, 2]],
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_tasks_follow_the_driver(site, name):
    for module, source in MODULES.items():
        site.write(f"home/job/{module}.py", source)
    site.write("home/job/located/data", "5")
    for side in ("driver", "node"):
        site.write(f"{side}/site-packages/fails.py", "raise KeyError")
        site.write(f"{side}/site-packages/library.py", SET_UP)
        site.write(f"{side}/site-packages/tables.py", TABLES)
        site.write(f"{side}/site-packages/rated.py", "RATE = open('rate').read()")
        site.write(f"{side}/site-packages/parts/__init__.py")
        site.write(f"{side}/site-packages/parts/rated.py", "RATE = open('rate').read()")
        site.write(f"{side}/site-packages/signals.py", SIGNALS)
    site.add_nodes()
    program, expected = PROGRAMS[name]
    driver = site.start(START + textwrap.dedent(program) + "\nreport(seen)")
    assert driver.read() == expected, driver.output()


def test_a_task_has_the_one_value_that_the_program_has_set_and_not_its_nodes(site):
    site.add_nodes()
    driver = site.start(
        f"{START}os.environ['ACCEPTANCE_NODE'] = 'up'\nreport(refusal(read, 'ACCEPTANCE_NODE'))"
    )
    assert driver.read() in ("up", ["os.environ.ACCEPTANCE_NODE"])


def test_a_local_cluster_follows_variables_that_it_has_inherited(script):
    program = script("""
        import os
        os.environ["FIRST"] = "1"
        import tenure
        os.environ["SECOND"] = "2"
        tenure.init("local", num_cpus=1)
        task = tenure.remote(lambda: [os.environ.get("FIRST"), os.environ.get("SECOND")])
        before = tenure.get(task.remote())
        del os.environ["FIRST"], os.environ["SECOND"]
        print(before, tenure.get(task.remote()))
        """)
    assert "['1', '2'] [None, None]" in program.succeed()


def test_a_pool_does_not_repeat_a_move_that_came_before_the_import_of_tenure(script, tmp_path):
    (tmp_path / "climbs.py").write_text(MODULES["climbs"])
    (tmp_path / "a/b").mkdir(parents=True)
    (tmp_path / "rate").write_text("0"), (tmp_path / "a/rate").write_text("1")
    program = script(f"""
        import os
        os.chdir({str(tmp_path / "a/b")!r})
        import climbs, tenure
        tenure.init("local", num_cpus=1)
        with tenure.Executor(1) as pool:
            print("rate", pool.submit(climbs.read).result(60))
        """)
    assert "rate 1" in program.succeed()
