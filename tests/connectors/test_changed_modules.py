"""An Executor's workers have the program's modules as a fork would, or they raise and name a remedy."""

import pytest

from support.remedies import edit, local, send
from support.scenes.changed_modules import imported_first
from support.scenes.changed_modules import run as run

pytestmark = pytest.mark.by_version


PROJECTS = {
    "a plugin is the first to import its registry": {
        "registry": "PRICERS = []\ndef read(): return PRICERS",
        "swap": "import registry\nregistry.PRICERS.append('swap')",
        "main": "import tenure, swap, registry\nprint(in_a_pool(registry.read))",
    },
    "an import registers a plugin, or sets a value": {
        "registry": "PRICERS, RATE = {}, 1\ndef read(): return sorted(PRICERS), RATE",
        "swap": "import registry, threading\nregistry.PRICERS['swap'] = threading.Lock()",
        "stress": "import registry\nregistry.RATE *= 2",
        "main": "import tenure, swap, stress, registry\nprint(in_a_pool(registry.read))",
    },
    "plugins and the script add subclasses, and implementations of a function": {
        "products": """
            import functools
            class Product: pass
            def names(): return [kind.__name__ for kind in Product.__subclasses__()]
            """,
        "prices": "import functools\n@functools.singledispatch\ndef price(trade): return 0",
        "swap": "from products import Product\nclass Swap(Product): pass",
        "texts": "from prices import price\nprice.register(str, len)",
        "main": """
            import tenure, prices, products, swap, texts
            class Bond(products.Product): pass
            def read(): return products.names(), prices.price("ab"), prices.price(-3)
            print(in_a_pool(read))
            prices.price.register(int, lambda trade: -trade)
            print(in_a_pool(read))
            """,
    },
    "a function that the script registers shares its globals with the call": {
        "hooks": "HOOKS = []\ndef run(): return [hook() for hook in HOOKS]",
        "main": """
            import tenure, hooks
            SHOCK = 0
            hooks.HOOKS.append(lambda: SHOCK)
            def stress():
                global SHOCK
                SHOCK = 5
                return hooks.run()
            print(in_a_pool(stress))
            """,
    },
    "attributes of an inner class, a function and a member of an enum are set": {
        "config": """
            import enum, numpy as np
            Desk, STATE = enum.Enum("Desk", "RATES"), np.random.RandomState(1)
            draw = STATE.rand
            class Model:
                class Options:
                    steps = 1
            def read(): return Model.Options.steps, read.shock, Desk.RATES.limit, draw(), STATE.rand()
            """,
        "main": """
            import tenure, config
            config.Model.Options.steps = config.read.shock = config.Desk.RATES.limit = 2
            config.STATE.seed(2)
            print(in_a_pool(config.read))
            """,
    },
    "modules of a package read a value as they are imported": {
        "desk__in____init__": "",
        "desk__in__config": "RATE = 1",
        "desk__in__early": "from . import (\n    config as settings,  # (shared)\n)\nRATE = settings.RATE",
        "desk__in__middle": "from .config import *",
        "desk__in__late": "import os, desk.config\nRATE = desk.config.RATE",
        "main": """
            import tenure, desk.early
            desk.config.RATE = 2
            import desk.middle
            desk.config.RATE = 3
            import desk.late
            desk.config.RATE = 4
            def read(): return desk.early.RATE, desk.middle.RATE, desk.late.RATE, desk.config.RATE
            print(in_a_pool(read))
            """,
    },
    "an import reads a value through another module": {
        "config": "RATE, SHOCKS = 1, [1]",
        "helper": "import config\ndef read(): return config.RATE, list(config.SHOCKS)",
        **dict.fromkeys(["first", "second", "third"], "from helper import read\nVALUE = read()"),
        "main": """
            import tenure, config, first
            config.RATE = 2; config.SHOCKS.append(2)
            import second
            config.RATE = 3; config.SHOCKS.append(3)
            import third
            config.RATE = 4
            def read(): return first.VALUE, second.VALUE, third.VALUE, third.read()
            print(in_a_pool(read))
            """,
    },
    "a module that no call needs does not open its report again": {
        "config": "import os\nRATE, REPORT = 1, os.environ['FOLDER'] + '/report'\ndef read(): return RATE",
        "report": """
            import config
            FILE, ROWS = open(config.REPORT, "w"), []
            def write(row): ROWS.append(row); print(row, file=FILE, flush=True)
            """,
        "main": """
            import tenure, config, report
            config.RATE = 2
            report.write("rate")
            report.write(in_a_pool(config.read))
            print(repr(open(config.REPORT).read()))
            """,
    },
    "calls import in another order than the script did": {
        "config": "RATE, SHOCKS, PLUGINS = 1, {}, []",
        "plugin": "import config\nconfig.PLUGINS.append(1)",
        **dict.fromkeys(
            ["first", "second", "third"], "from config import *\nVALUE = RATE, dict(SHOCKS), list(PLUGINS)"
        ),
        "main": """
            import tenure, config, first, plugin
            config.RATE = config.SHOCKS["rate"] = 2
            import second
            config.RATE = config.SHOCKS["rate"] = 3
            import third
            def read():
                config.RATE += 10
                import third, second, first
                return first.VALUE, second.VALUE, third.VALUE, config.RATE, config.SHOCKS
            print(in_a_pool(read))
            """,
    },
    "a late import sees no later registration, nor a later change beside a lock": {
        "config": """
            import functools, threading, types
            price = functools.singledispatch(lambda trade: 0)
            DESK = types.SimpleNamespace(book=types.SimpleNamespace(lock=threading.Lock(), size=1))
            def read(): return price(1), DESK.book.size
            """,
        "early": "import config\nVALUE = config.read()",
        "main": """
            import tenure, config, early
            config.price.register(int, abs); config.DESK.book.size = 2
            def read():
                config.read()
                import early
                return early.VALUE, config.read()
            print(in_a_pool(read))
            """,
    },
    "an import has the settings of its time, and overrules no later ones": {
        "rounding": "import decimal\ndecimal.getcontext().prec = 6",
        "model": """
            import decimal, os, numpy as np, rounding
            VALUES = decimal.Decimal(1) / 3, os.getenv("DAY"), os.getcwd(), np.random.rand(), np.geterr()
            os.environ["DESK"] = "default"
            def read(): return VALUES, decimal.Decimal(1) / 3, os.getenv("DESK"), os.getcwd(), np.geterr()
            """,
        "main": """
            import decimal, numpy as np, tenure
            np.random.seed(1); os.chdir(os.environ["FOLDER"])
            import model
            decimal.getcontext().prec = 3
            os.environ.update(DESK="rates", DAY="1"); os.chdir("/"); np.seterr(all="raise")
            print(in_a_pool(model.read))
            """,
    },
    "a late import sees nothing that the initializer or the call has changed": {
        "desk__in____init__": "",
        "desk__in__config": """
            import numpy as np
            RATE, OLD, SHOCKS, DESKS, CURVE = 1, 1, {"rate": [1]}, {"rates"}, np.zeros(2)
            class Model:
                steps = 1
            MODEL = Model()
            def read():
                names = [name for name in ("OLD", "NEW") if name in globals()]
                return repr((RATE, names, SHOCKS, sorted(DESKS), CURVE, Model.steps, vars(MODEL)))
            """,
        **dict.fromkeys(["desk__in__early", "late"], "from desk.config import *\nVALUE = read()"),
        "main": """
            import tenure, desk.early
            from desk import config
            config.RATE = 2
            import late
            def set_up():
                config.RATE = config.NEW = config.Model.steps = config.MODEL.size = config.CURVE[0] = 3
                config.SHOCKS["rate"].append(3), config.DESKS.add("credit")
                del config.OLD
            def read():
                import late
                config.RATE = config.SHOCKS["fx"] = 4
                from desk import early
                return early.VALUE, late.VALUE, late.RATE, late.SHOCKS is config.SHOCKS, config.read()
            print(in_a_pool(read, set_up))
            """,
    },
    "an initializer makes up for the changes that cannot be sent": {
        "old": "RATES = dict()\ndef load(): RATES['USD'] = 2",
        "store": """
            import sqlite3
            DATABASE = None
            def connect():
                global DATABASE
                DATABASE = sqlite3.connect(":memory:")
            """,
        "alias": "from old import RATES",
        "model": "import old, store\nVALUE = dict(old.RATES), store.DATABASE.total_changes",
        "main": """
            import old
            old.load()
            import tenure, alias, store
            store.connect()
            import model
            def set_up(): __import__("alias"), old.load(), store.connect()
            def read(): return __import__("model").VALUE
            print(in_a_pool(read, set_up))
            """,
    },
    "a loop over what the initializer has changed imports modules": {
        "config": "MODELS = dict.fromkeys(['first', 'second', 'third'])",
        **dict.fromkeys(["first", "second", "third"], "import config"),
        "main": """
            import tenure, config, first, second, third
            def set_up(): del config.MODELS["first"]
            def read(): return [__import__(name).__name__ for name in config.MODELS]
            print(in_a_pool(read, set_up))
            """,
    },
    "a module that the caller has not imported sees what the initializer has changed": {
        "config": "RATE = 1",
        "early": "from config import RATE",
        "fresh": "import early\nfrom config import RATE",
        "main": """
            import tenure, config, early
            def set_up(): config.RATE = 2
            def read():
                import fresh
                return fresh.RATE, fresh.early.RATE
            print(in_a_pool(read, set_up))
            """,
    },
    "a module's options and warning filters overrule no later ones": {
        "style": """
            import numpy as np, pandas as pd, warnings
            pd.set_option("display.precision", 2, "display.max_rows", 5), np.set_printoptions(precision=2)
            warnings.simplefilter("ignore")
            def read():
                options = pd.options.display.precision, pd.options.display.max_rows, str(np.ones(1) / 3)
                try: warnings.warn("stale")
                except UserWarning: return options
            """,
        "main": """
            import numpy as np, pandas as pd, tenure, warnings, style
            pd.reset_option("display.precision"), np.set_printoptions(precision=4)
            warnings.simplefilter("error", UserWarning)
            print(in_a_pool(style.read))
            """,
    },
    "a worker's import empties no file that the caller is writing": {
        "registry": "REPORTS = []\ndef read(): return REPORTS",
        "report": """
            import os, registry
            FILE = open(os.environ["FOLDER"] + "/report", "w")
            registry.REPORTS.append("losses")
            def write(row): print(row, file=FILE, flush=True)
            write("heading")
            """,
        "log": """
            import logging, os
            logging.basicConfig(filename=os.environ["FOLDER"] + "/log", filemode="w")
            def write(line): logging.warning(line)
            """,
        "main": """
            import functools, pathlib, tenure, log, registry, report
            report.write("first"), log.write("caller")
            report.write(in_a_pool(registry.read))
            in_a_pool(functools.partial(log.write, "worker"))
            print([pathlib.Path(os.environ["FOLDER"], name).read_text() for name in ("report", "log")])
            """,
    },
    "imports add to environment variables once": {
        "inner": "import os\nos.environ['FLAGS'] += ' -i'\nSEEN = os.environ['FLAGS']",
        "outer": """
            import os
            os.environ["FLAGS"] = os.getenv("FLAGS", "") + "-v"
            import inner
            os.environ["FLAGS"] += " -o"
            SEEN = os.environ["FLAGS"]
            """,
        "other": """
            import os, uuid
            more = os.getenv("MORE") or ""
            os.environ["MORE"], os.environ["LEVEL"] = more + "-m", "import"
            RUN = os.environ.setdefault("RUN", uuid.uuid4().hex)
            """,
        "main": """
            import tenure, outer, other
            RUN = other.RUN
            def set_up(): os.environ["LEVEL"] = "initializer"
            def read():
                import outer, inner, other
                return outer.SEEN, inner.SEEN, other.RUN == RUN, *map(os.getenv, ["FLAGS", "MORE", "LEVEL"])
            print(in_a_pool(read, set_up))
            os.environ["FLAGS"] += " -s"
            print(in_a_pool(read))
            """,
    },
    "an import reads back what it writes, and leaves the file as the caller has made it": {
        "files": "import os, pathlib\ndef at(name): return pathlib.Path(os.environ['FOLDER'], name)",
        "report": """
            from files import at
            at("state").write_text("pending")
            with open(at("state"), "a") as file: file.write("!")
            FIRST = at("state").read_text()
            TABLE, LOG = open(at("table"), "w+"), open(at("state"), "a")
            TABLE.write("1 2"), TABLE.seek(0)
            def read(): return FIRST, at("state").read_text(), TABLE.read(), print("!", file=LOG, flush=True)
            """,
        "main": """
            import tenure, report
            report.at("state").write_text("done")
            print(in_a_pool(report.read), report.at("state").read_text(), type(open))
            """,
    },
    "an import makes files that it shares in memory, or fills in native code": {
        "shared": """
            import mmap, os
            with open(PATH := os.environ["FOLDER"] + "/shared", "wb") as file: file.write(b"00")
            with open(PATH, "r+b") as file: MEMORY = mmap.mmap(file.fileno(), 2)
            MEMORY[:1] = b"1"
            FIRST = open(PATH).read()
            def write(): MEMORY[1:] = b"2"; return FIRST
            """,
        "trades": """
            import os, sqlite3
            open(PATH := os.environ["FOLDER"] + "/trades", "w").close()
            sqlite3.connect(PATH).executescript("create table if not exists t(x); insert into t values (5)")
            def total(): return sqlite3.connect(PATH).execute("select sum(x) from t").fetchall()
            """,
        "main": """
            import tenure, shared, trades
            print(in_a_pool(shared.write), shared.MEMORY[:], in_a_pool(trades.total))
            """,
    },
    "an import that read a large value between two changes keeps its other objects": {
        "data": "PRICES = [0] * 100_000",
        "book": """
            import data, time
            FIRST = data.PRICES[0]
            BOOK = dict(made=time.time())
            def read(book=BOOK): return FIRST, book is BOOK
            """,
        "main": """
            import tenure, data
            data.PRICES[0] = 1
            import book
            data.PRICES[0] = 2
            print(in_a_pool(book.read))
            """,
    },
    "a late import leaves a dict in the order that the initializer gave it": {
        "config": "WEIGHTS = dict(a=1, b=2)",
        "late": "import config\nFIRST = list(config.WEIGHTS)\ndef read(): return FIRST, config.WEIGHTS",
        "main": """
            import tenure, config, late
            def set_up(): config.WEIGHTS.clear(), config.WEIGHTS.update(x=5, b=3, a=4)
            print(in_a_pool(late.read, set_up))
            """,
    },
    "a late import finds a large table and its length in agreement": {
        "config": "SIZE = 50_000\nTABLE = list(range(SIZE))",
        "late": "import config\nIS_WHOLE = len(config.TABLE) == config.SIZE\ndef read(): return IS_WHOLE",
        "main": """
            import tenure, config, late
            def set_up(): config.TABLE.append(0); config.SIZE += 1
            print(in_a_pool(late.read, set_up))
            """,
    },
    "a call imports a module afresh, so that it sees a change": {
        "config": "RATE = 1",
        "late": "from config import RATE",
        "main": """
            import tenure, config, late
            def read():
                config.RATE = 2
                sys.modules.pop("late", None)
                return __import__("late").RATE
            print(in_a_pool(read))
            """,
    },
    "a call writes where it should in a file that the caller has open": {
        "report": """
            import os
            PLACED, ROWS = (open(os.environ["FOLDER"] + name, "w") for name in ("/placed", "/rows"))
            ROWS.write("heading")
            def write():
                for place in (2, 0, 1): PLACED.seek(place), print(place, end="", file=PLACED, flush=True)
                print(" row", file=ROWS, flush=True)
            """,
        "main": """
            import pathlib, tenure, report
            in_a_pool(report.write)
            print([pathlib.Path(os.environ["FOLDER"], name).read_text() for name in ("placed", "rows")])
            """,
    },
    "an initializer repeats a patch of a library, which a flag guards": {
        "main": """
            import statistics
            def patch():
                if not hasattr(statistics, "is_patched"):
                    statistics.mean, statistics.is_patched = max, True
            patch()
            def read(): return statistics.mean([1, 3])
            print(in_a_pool(read, patch))
            """,
    },
    "a module has read a library's value before the script assigns it": {
        "early": "from string import digits\ndef read(): return digits",
        "main": """
            import string, tenure, early
            string.digits = "01"
            print(in_a_pool(early.read))
            """,
    },
    "a module's seed does not undo the call's": {
        "model": "import random, numpy as np\nrandom.seed(0); np.random.seed(0)",
        "main": """
            import random, numpy as np, tenure, model
            def draw():
                random.seed(7); np.random.seed(7)
                import model
                return random.random(), np.random.rand()
            print(in_a_pool(draw))
            """,
    },
    "large values, library objects and slots are changed in place": {
        "data": """
            import dataclasses, numpy as np, pandas as pd, random
            from sklearn.linear_model import LinearRegression
            @dataclasses.dataclass(slots=True)
            class Limit:
                size: int = 1
            GRID, TABLE, LIMIT = np.zeros(1 << 20), {key: 0 for key in range(50_000)}, Limit()
            FRAME, MODEL = pd.DataFrame({"loss": [1.0], "desk": "a"}), LinearRegression()
            DICE = random.Random(1)
            def read():
                return GRID[-1], TABLE[49_999], LIMIT, FRAME.to_dict(), MODEL.coef_.round(6), DICE.random()
            """,
        "main": """
            import tenure, data
            data.GRID[-1] = data.TABLE[49_999] = data.LIMIT.size = data.FRAME.loc[0, "loss"] = 7
            data.MODEL.fit([[1], [2]], [2, 4]), data.DICE.seed(2)
            print(in_a_pool(data.read))
            """,
    },
    "a name is deleted, or given a module or another global's object": {
        "config": """
            import math
            FAST, EXACT, STRESS = object(), object(), {"rate": 2}
            MODE, ACTIVE, LIBRARY, OVERRIDE = EXACT, {}, math, 5
            def read(): return MODE is FAST, ACTIVE is STRESS, LIBRARY.__name__, globals().get("OVERRIDE")
            """,
        "main": """
            import tenure, cmath, config
            config.MODE, config.ACTIVE, config.LIBRARY = config.FAST, config.STRESS, cmath
            del config.OVERRIDE
            print(in_a_pool(config.read))
            """,
    },
    "settings are changed beside a lock and a connection": {
        "config": """
            import sqlite3, threading
            class Desk:
                def __init__(self): self.lock, self.limit = threading.Lock(), 1
            DESK, SETTINGS, _database = Desk(), {"lock": threading.Lock(), "rate": 1}, None
            def connect():
                global _database
                _database = _database or sqlite3.connect(":memory:", check_same_thread=False)
                return _database.total_changes
            def read():
                with DESK.lock, SETTINGS["lock"]:
                    return DESK.limit, SETTINGS["rate"], connect()
            """,
        "main": """
            import tenure, config
            config.DESK.limit = config.SETTINGS["rate"] = 2
            config.connect()
            print(in_a_pool(config.read))
            """,
    },
    "a constant is changed before tenure is imported": {
        "config": "RATE, _ = 1, 1\nSHOCK = 0\nLIMITS: dict = {'desk': 1}\ndef read(): return SHOCK, LIMITS",
        "main": "import config\nconfig.SHOCK = config.LIMITS['desk'] = 2\nprint(in_a_pool(config.read))",
    },
    "the module that is changed is the first to import tenure": {
        "config": """
            import tenure, threading
            LOCK, RATE = threading.Lock(), 1
            def read(): return RATE, LOCK.locked()
            """,
        "main": "import config\nconfig.RATE = 2\nprint(in_a_pool(config.read))",
    },
    "a reload undoes some changes": {
        "config": "RATE = 1\ndef read(): return RATE, globals().get('ADDED')",
        "main": """
            import importlib, tenure, config
            config.RATE = config.ADDED = 2
            importlib.reload(config)
            print(in_a_pool(config.read))
            """,
    },
    "the program is itself a module, and runs once": {
        "config": "RATE = 1\ndef read(): return RATE",
        "job": "import __main__, config\nconfig.RATE = 2\nprint(__main__.in_a_pool(config.read))",
        "main": "import tenure, job\nprint(in_a_pool(job.config.read))",
    },
}


WRITING_IMPORTS = {
    "a worker's import empties no file that the caller is writing": ("log", "WARNING:root:caller\n"),
    "an import reads back what it writes, and leaves the file as the caller has made it": ("state", "done"),
    "an import makes files that it shares in memory, or fills in native code": ("shared", "10"),
    "a call writes where it should in a file that the caller has open": ("rows", "heading"),
}
"""Each with a file that the worker's import would empty, and what the caller has left in that."""


@pytest.mark.parametrize("name", [it for it in PROJECTS if it not in WRITING_IMPORTS])
def test_a_project_prints_what_it_does_with_the_standard_pool(run, name):
    assert run("tenure", **PROJECTS[name]) == run("standard", **PROJECTS[name]) != ""


@pytest.mark.parametrize("name", WRITING_IMPORTS)
def test_an_import_that_would_empty_the_callers_file_raises_and_leaves_it(run, tmp_path, name):
    """The remedy that the error gives is to move the write into a function."""
    (tmp_path / "tenure.toml").write_text('send = ["registry.REPORTS"]')
    with pytest.raises(AssertionError, match=r"StateError: .*a worker that imports it again would empty"):
        run(**PROJECTS[name])
    file, content = WRITING_IMPORTS[name]
    assert (tmp_path / file).read_text() == content


def test_a_value_that_cannot_be_sent_fails_only_the_calls_that_load_its_module(run):
    main = """
        import pytest, tenure, config
        config.SHOCKS = (shock for shock in [2])
        assert in_a_pool(int) == 0
        with pytest.raises(tenure.exceptions.StateError, match="config.SHOCKS .* cannot be sent"):
            in_a_pool(config.shocks)
        tenure.local("config.SHOCKS")
        assert in_a_pool(config.rate) == 1
        """
    run(main=main, config="SHOCKS = [1]\ndef rate(): return 1\ndef shocks(): return list(SHOCKS)")


def test_what_is_only_read_is_no_difference_but_a_time_inside_a_list_is(run):
    data = """
        import datetime, decimal, enum, logging, numpy as np, os, pandas as pd, pathlib, re, scipy.sparse
        from scipy.stats import norm
        Kind = enum.Flag("Kind", "A B")
        PID, HERE, LOG, WORD = os.getpid(), pathlib.Path(__file__), logging.getLogger("desk"), re.compile("a")
        FRAME = pd.DataFrame({"day": pd.date_range("2024", periods=3, tz="UTC"), "desk": "a", "loss": 1.0})
        FRAME["kind"], MATRIX, BELL = FRAME.desk.astype("category"), scipy.sparse.eye(3).tocsr(), norm(1, 2)
        OTHERS = [np.arange(9)[::2], np.float32(1), decimal.Decimal(1), datetime.datetime.now(), 1j, range(3)]
        """
    main = """
        import pytest, tenure
        import data
        data.FRAME.groupby("kind").loss.sum(), data.FRAME.loc[1], str(data.FRAME), str(data.HERE)
        data.LOG.info("")
        data.norm.rvs(), data.BELL.rvs(), data.MATRIX @ data.MATRIX, data.Kind.A | data.Kind.B
        with pytest.raises(tenure.exceptions.StateError) as raised:
            in_a_pool(lambda: data.FRAME.size)
        assert raised.value.variables == ["data.OTHERS"], raised.value
        tenure.local("data.OTHERS")
        assert in_a_pool(lambda: vars(data)["PID"]) == data.PID
        """
    run(main=main, data=data)


def test_odd_globals_fail_no_import_and_none_of_their_code_is_run(run):
    odd = """
        import sys
        CALLS = []
        def spy(*args): CALLS.append(args); raise RuntimeError
        class Meta(type): __eq__, __getattribute__, __hash__ = spy, spy, None
        class Proxy(metaclass=Meta): __getattribute__ = __reduce_ex__ = __repr__ = __eq__ = spy
        globals()[1], PROXY, LOOP, CHAIN = 1, Proxy(), [], None
        LOOP.append(LOOP)
        class Link:
            def __init__(self, rest): self.rest = rest
        sys.setrecursionlimit(10**6)
        for _ in range(100_000): CHAIN = Link(CHAIN)
        """
    main = """
        import tenure, odd
        odd.RATE = 2
        import user
        assert not odd.CALLS, odd.CALLS
        assert in_a_pool(user.read) == (2, 2)
        """
    run(main=main, odd=odd, user="import odd\nRATE = odd.RATE\ndef read(): return RATE, odd.RATE")


def test_a_value_that_a_module_lets_go_of_is_freed_at_once(run):
    main = """
        import numpy as np, tenure, weakref, data
        first = weakref.ref(data.GRID)
        data.GRID, data.LOG = np.ones(1 << 20), open(os.devnull)
        assert first() is None
        later = weakref.ref(data.GRID), weakref.ref(data.LOG)
        import user
        data.GRID = data.LOG = None
        assert later[0]() is later[1]() is None
        """
    run(main=main, data="import numpy as np\nGRID = np.ones(1 << 20)", user="import data")


def test_no_copy_overwrites_a_singleton_or_cleans_up_for_its_original(run):
    config = """
        import os, shutil, tempfile
        class Settings:
            one = None
            def __new__(cls):
                cls.one = cls.one or super().__new__(cls)
                return cls.one
        class Scratch:
            def __init__(self): self.path, self.uses = tempfile.mkdtemp(dir=os.environ["FOLDER"]), 0
            def __del__(self, remove=shutil.rmtree): remove(self.path, True)
        SETTINGS, SCRATCH = Settings(), None
        def read(): return os.path.isdir(SCRATCH.path)
        """
    main = """
        import tenure, config
        limits = config.SETTINGS.limits = {}
        config.SCRATCH = config.Scratch()
        import user
        config.SCRATCH.uses += 1
        assert config.SETTINGS.limits is limits
        assert in_a_pool(config.read) and config.read()
        """
    run(main=main, config=config, user="import config")


def test_a_deep_value_does_not_crash_its_import(run):
    chain = "import sys\nsys.setrecursionlimit(10**6)\nREST = None\nfor it in range(300_000): REST = it, REST"
    run(main="import tenure, chain\nassert sys.getrecursionlimit() == 10**6", chain=chain)


def test_the_tools_for_modules_work_as_without_tenure(run):
    main = """
        import importlib.resources, importlib.util, inspect, pkgutil, runpy, tenure, warnings
        with warnings.catch_warnings(record=True) as caught:
            import desk.old
        assert [warning.filename for warning in caught] == [__file__]
        assert [module.name for module in pkgutil.iter_modules(desk.__path__)] == ["lazy", "old"]
        source = importlib.resources.files("desk").joinpath("lazy.py").read_bytes()
        assert source == pkgutil.get_data("desk", "lazy.py")
        spec = importlib.util.find_spec("desk.lazy")
        spec.loader = importlib.util.LazyLoader(spec.loader)
        lazy = sys.modules["desk.lazy"] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(lazy)
        import user
        assert not desk.RUNS
        assert (lazy.RATE, desk.RUNS, "RATE" in inspect.getsource(lazy)) == (1, [1], True)
        """
    run(
        main=main,
        desk__in____init__="RUNS = []",
        desk__in__old="import warnings\nwarnings.warn('old', stacklevel=2)",
        desk__in__lazy="import desk\ndesk.RUNS.append(1)\nRATE = 1",
        user="import desk",
    )


SAME = "test_a_project_prints_what_it_does_with_the_standard_pool"
REMEDIES = {
    f"{SAME}[a plugin is the first to import its registry]": imported_first("swap", "registry.PRICERS"),
    f"{SAME}[an import registers a plugin, or sets a value]": imported_first("swap", "registry.PRICERS"),
    f"{SAME}[plugins and the script add subclasses, and implementations of a function]": edit(
        "class Bond", "tenure.setup(__import__, 'texts')\nclass Bond", "prices.price"
    )
    + edit(
        "prices.price.register(int, lambda trade: -trade)",
        "tenure.setup(lambda: prices.price.register(int, lambda trade: -trade))",
    ),
    f"{SAME}[a function that the script registers shares its globals with the call]": send("hooks.HOOKS"),
    f"{SAME}[attributes of an inner class, a function and a member of an enum are set]": edit(
        "config.Model.Options.steps = config.read.shock = config.Desk.RATES.limit = 2",
        "@tenure.setup\ndef _(): config.Model.Options.steps = config.read.shock = config.Desk.RATES.limit = 2",
        "config.Model.Options.steps config.read config.Desk.RATES",
    )
    + edit(
        "config.STATE.seed(2)",
        "tenure.setup(lambda: config.STATE.seed(2)); tenure.send('config.STATE')",
        "config.STATE",
    ),
    f"{SAME}[an import reads a value through another module]": send(
        "config.SHOCKS", "second.VALUE", "third.VALUE", "first.VALUE"
    ).naming("config.SHOCKS"),
    f"{SAME}[calls import in another order than the script did]": send(
        "config.PLUGINS", "config.SHOCKS", "first.VALUE", "second.VALUE", "third.VALUE"
    ).naming("config.PLUGINS", "config.SHOCKS")
    + imported_first("first", "")
    + imported_first("second", "")
    + imported_first("third", ""),
    f"{SAME}[a late import sees no later registration, nor a later change beside a lock]": edit(
        "config.price.register(int, abs); config.DESK.book.size = 2",
        "tenure.setup(__import__, 'early')\n@tenure.setup\ndef _(): config.price.register(int, abs); config.DESK.book.size = 2",
        "config.DESK config.price",
    ),
    f"{SAME}[an import has the settings of its time, and overrules no later ones]": send("model.VALUES"),
    f"{SAME}[a late import sees nothing that the initializer or the call has changed]": imported_first(
        "desk.early", "desk.early.VALUE"
    ),
    f"{SAME}[an initializer makes up for the changes that cannot be sent]": edit(
        "\nold.load()", "\n__import__('tenure').setup(old.load)", "old.RATES"
    )
    + edit("\nstore.connect()", "\ntenure.setup(store.connect)")
    + local("store.DATABASE"),
    f"{SAME}[imports add to environment variables once]": send("os.environ.RUN", "other.RUN").naming(
        "other.RUN"
    ),
    f"{SAME}[an import that read a large value between two changes keeps its other objects]": send(
        "book.BOOK", "book.FIRST", "data.PRICES"
    ),
    f"{SAME}[a module has read a library's value before the script assigns it]": send("string.digits"),
    f"{SAME}[large values, library objects and slots are changed in place]": send(
        *(f"data.{it}" for it in ["DICE", "FRAME", "GRID", "LIMIT", "MODEL", "TABLE"])
    ),
    f"{SAME}[settings are changed beside a lock and a connection]": send("config.DESK", "config.SETTINGS")
    + local("config._database"),
    f"{SAME}[a constant is changed before tenure is imported]": send("config.LIMITS", "config.SHOCK"),
    f"{SAME}[the module that is changed is the first to import tenure]": send("config.RATE"),
    f"{SAME}[a call imports a module afresh, so that it sees a change]": local("late.RATE"),
    "test_no_copy_overwrites_a_singleton_or_cleans_up_for_its_original": send("config.SETTINGS"),
}
