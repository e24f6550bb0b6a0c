"""A pool's workers have what a fork would, if the program has declared the changes that it makes in place."""

import pytest

from support.remedies import edit, local, send
from support.scenes.changed_modules import imported_first, run

pytestmark = pytest.mark.by_version

__all__ = ["run"]

PROJECTS = {
    "settings in a closure, a default and a library's object": {
        "config": """
            import collections, textwrap
            def make():
                rate = 0
                def put(new): nonlocal rate; rate = new
                return put, lambda: rate
            put, get = make()
            def limits(own={"desk": 0}): return own
            WRAPPER, BASE = textwrap.TextWrapper(width=9), {}
            LAYERS = collections.ChainMap({}, BASE)
            def read():
                BASE["late"] = 4
                return get(), limits(), WRAPPER.width, dict(LAYERS)
            """,
        "main": """
            import tenure, config
            config.put(1); config.limits()["desk"] = 2; config.WRAPPER.width = config.BASE["early"] = 3
            print(in_a_pool(config.read))
            """,
    },
    "flags that the call's own code may set, and a name with the process id": {
        "config": """
            import os
            IS_STRESSED, RUN = False, None
            def read(stress=False):
                global IS_STRESSED, RUN
                if stress and not IS_STRESSED: IS_STRESSED = read.is_stressed = True
                if RUN is None: RUN = f"run-{os.getpid()}"
                return IS_STRESSED, read.is_stressed, RUN
            read.is_stressed = False
            """,
        "main": "import tenure, config\nprint(config.read(stress=True) == in_a_pool(config.read))",
    },
    "the script's own function connects if a module has no client": {
        "db": "CLIENT, CLIENTS = None, {}",
        "paths": "import db\nSCRATCH = db.SCRATCH.name",
        "main": """
            import socket, tempfile, tenure, db
            class Client:
                def __init__(self): self.line = socket.socket()
            def connect():
                if db.CLIENT is None: db.CLIENT = Client()
                if "a" not in db.CLIENTS: db.CLIENTS["a"] = Client()
                return db.CLIENT.line.family, db.CLIENTS["a"].line.family, os.listdir(paths.SCRATCH)
            db.SCRATCH = tempfile.TemporaryDirectory()
            import paths
            connect()
            print(in_a_pool(connect))
            """,
    },
    "a call drops a file that an import has opened": {
        "report": """
            import os, pathlib
            RATE, OUT = 0, open(f"{__file__}.{os.getpid()}", "w")
            def write():
                global OUT
                name, _, OUT = OUT.name, OUT.write(str(RATE)), None
                return pathlib.Path(name).read_text()
            """,
        "main": "import tenure, report\nreport.RATE = 1\nprint(in_a_pool(report.write))",
    },
    "generators are seeded in place, before and after an import that draws": {
        "dice": """
            import numpy as np, random, scipy.stats
            def make(own=random.Random(1)): return own
            OLD, NEW = np.random.RandomState(1), np.random.default_rng(1)
            normal, BELL = NEW.normal, scipy.stats.norm()
            BELL.random_state = OLD
            def read(): return make().random(), normal(), NEW.normal(), BELL.rvs(), OLD.rand()
            """,
        "book": """
            from dice import OLD, read as others
            SHOCK = OLD.rand()
            def read(): return SHOCK, others(), OLD.rand()
            """,
        "main": """
            import tenure, dice
            dice.OLD.seed(2)
            import book
            dice.OLD.seed(3), dice.make().seed(4), dice.NEW.normal()
            print(in_a_pool(book.read))
            """,
    },
    "two imports draw from one generator": {
        "dice": "import random\nDICE = random.Random(1)",
        "first": "import dice\nSHOCK = dice.DICE.random()",
        "second": "import dice\nSHOCK = dice.DICE.random()",
        "main": """
            import tenure, first, second
            def read():
                import second, first, dice
                return second.SHOCK, first.SHOCK, dice.DICE.random()
            print(in_a_pool(read))
            """,
    },
    "the script's function and class are in a module, and a later import has them": {
        "hooks": "PRICE = MODEL = None",
        "book": "from hooks import MODEL, PRICE",
        "main": """
            import tenure, hooks
            SHOCK, SEEN = 0, []
            def price(): SEEN.append(SHOCK); return SHOCK
            class Model:
                def value(self): return SHOCK
            hooks.PRICE, hooks.MODEL = price, Model()
            import book
            def begin(): global SHOCK; SHOCK = 5
            def read():
                import book
                return book.PRICE is price, book.PRICE(), SEEN, type(book.MODEL) is Model, book.MODEL.value()
            print(in_a_pool(read, begin))
            """,
    },
    "the initializer's changes stay when a module is imported late": {
        "config": "RATE, LIMITS = 0, {'desk': 0}",
        "book": "import config\nTHEN = config.RATE, dict(config.LIMITS)",
        "main": """
            import tenure, config
            config.RATE = config.LIMITS["desk"] = 1
            import book
            config.RATE = config.LIMITS["desk"] = 2
            def begin(): config.RATE = config.LIMITS["desk"] = config.LIMITS["own"] = 3
            def read():
                import book
                return book.THEN, config.RATE, config.LIMITS
            print(in_a_pool(read, begin))
            """,
    },
    "the initializer fills a table that the script has changed after an import": {
        "config": "LIMITS, ROWS = {'desk': 0}, []",
        "book": "import config\nTHEN = dict(config.LIMITS), list(config.ROWS)",
        "main": """
            import tenure, config, book
            config.LIMITS["desk"] = 2; config.ROWS.append([1])
            def begin(): config.LIMITS["own"] = 3; config.ROWS.append(2); config.ROWS[0].append(4)
            def read():
                import book
                return book.THEN, config.LIMITS, config.ROWS
            print(in_a_pool(read, begin))
            """,
    },
    "an import beside a thread has the values of its time": {
        "config": "RATE = 0",
        "book": "from config import RATE",
        "main": """
            import importlib, threading, tenure, config
            config.RATE = 1
            import book
            config.RATE = 2
            def begin(): threading.Thread(target=threading.Event().wait, daemon=True).start()
            def read(): return importlib.import_module("bo" + "ok"[:]).RATE, config.RATE
            print(in_a_pool(read, begin))
            """,
    },
    "a setting of many values, that no code names, still travels": {
        "config": "RATE = 0",
        "main": """
            import operator, tenure, config
            def read(): return operator.attrgetter("etar"[::-1].upper())(config)
            print([in_a_pool(read) for config.RATE in range(10)])
            """,
    },
    "a new object has a lock": {
        "config": """
            import threading
            class Desk:
                def __init__(self): self.lock, self.limit = threading.Lock(), 0
            _desk = None
            def desk():
                global _desk
                _desk = _desk or Desk()
                return _desk
            def read():
                with desk().lock: return desk().limit
            """,
        "main": "import tenure, config\nconfig.desk().limit = 2\nprint(in_a_pool(config.read))",
    },
    "a changed object has a function of the script's that needs what cannot be sent": {
        "hooks": "HOOKS, RATE = {'rate': 0}, 0\ndef read(): return RATE, HOOKS['rate']",
        "main": """
            import socket, tenure, hooks
            OUT = socket.socket()
            hooks.HOOKS["log"] = lambda: OUT.fileno()
            hooks.RATE = hooks.HOOKS["rate"] = 2
            print(in_a_pool(hooks.read))
            """,
    },
    "the script's large global is in a module too": {
        "market": "CURVE = None\ndef total(): return float(CURVE.sum())",
        "main": """
            import numpy as np, tenure, market
            CURVE = market.CURVE = np.ones(100_000)
            def bump():
                CURVE[0] += 1
                return market.total()
            print(in_a_pool(bump))
            """,
    },
    "the script's function in a module has a global that is in that module too": {
        "market": "HOOK = CURVE = None",
        "main": """
            import tenure, market
            def first(): return CURVE[0]
            market.HOOK = first
            CURVE = market.CURVE = [1]
            def bump():
                market.CURVE[0] += 1
                return market.HOOK()
            print(in_a_pool(bump))
            """,
    },
    "a plugin makes a connection, and sets up a library": {
        "registry": """
            import mimetypes
            NAMES, SOURCES, MAIN = [], {}, 0
            def read():
                return NAMES, SOURCES["a"].total_changes, MAIN.total_changes, mimetypes.guess_type("a.crv")
            """,
        "swap": """
            import mimetypes, sqlite3, registry
            registry.NAMES.append("swap"), mimetypes.add_type("a/b", ".crv")
            registry.SOURCES["a"], registry.MAIN = (sqlite3.connect(":memory:") for _ in range(2))
            """,
        "main": "import tenure, registry, swap\nregistry.NAMES += 'b'\nprint(in_a_pool(registry.read))",
    },
    "W104: an import has made a default, a closure and a sample of a large value": {
        "data": "PRICES = None",
        "book": """
            import data, numpy as np
            SAMPLE = np.random.default_rng(0).choice(data.PRICES, 2).tolist()
            last = (lambda price: lambda: price)(data.PRICES[-1])
            def read(total=data.PRICES.sum()): return total, last(), SAMPLE, data.PRICES.sum()
            """,
        "main": """
            import numpy as np, tenure, data
            data.PRICES = np.arange(100_000)
            import book
            data.PRICES[:] = 0
            print(in_a_pool(book.read))
            """,
    },
    "W181: a changed object is also in a slot, under a tuple key and in a large list": {
        "market": """
            class Trade: __slots__ = ("curve",)
            CURVE, TRADE = [0], Trade()
            TRADE.curve, KEYED, ROWS = CURVE, {(1, 2): CURVE}, [[CURVE] for _ in range(11_000)]
            def read():
                CURVE.append(2)
                return TRADE.curve, KEYED, ROWS[-1]
            """,
        "main": """
            import tenure, market
            market.CURVE[0] = market.KEYED["new"] = 1
            market.ROWS.append([market.CURVE])
            print(in_a_pool(market.read))
            """,
    },
    "W248 and W256: a new factory, a wrapper, and a patch that has ended": {
        "rates": """
            import collections
            LOSS = collections.defaultdict(int)
            def rate(): return 0
            def fee(): return 0
            """,
        "book": "from rates import fee",
        "main": """
            import functools, tenure, rates
            from unittest import mock
            rates.LOSS.default_factory, rates.rate = lambda: 1, functools.wraps(rates.rate)(lambda: 2)
            with mock.patch("rates.fee", lambda: 3): import book
            def read(): return rates.LOSS["junior"], rates.rate(), book.fee(), rates.fee()
            print(in_a_pool(read))
            """,
    },
    "a subclass of the script's has an instance in a module": {
        "models": "import enum\nclass Base:\n def twice(self): return 2 * self.value()\nACTIVE = KIND = None",
        "main": """
            import dataclasses, enum, functools, tenure, models
            class Kind(enum.Enum): SWAP = 1
            @functools.cache
            def base(): return 3
            @dataclasses.dataclass(frozen=True)
            class Flat(models.Base):
                rate: int
                def value(self): return self.rate + base()
            models.ACTIVE, models.KIND, models.BASE = {Flat(1): Flat(2)}, Kind.SWAP, base
            def read(): return models.ACTIVE[Flat(1)].twice(), models.KIND is Kind.SWAP, models.BASE is base
            print(in_a_pool(read))
            """,
    },
}


@pytest.mark.parametrize("name", PROJECTS)
def test_a_project_prints_what_it_does_after_a_fork(run, name):
    assert run("tenure", **PROJECTS[name]) == run("standard", **PROJECTS[name]) != ""


def test_an_unseeded_generator_that_the_caller_has_not_used_is_each_workers_own(run):
    main = """
        import tenure, dice
        dice.STATE["rate"] = 1
        assert in_a_pool(dice.draw) != in_a_pool(dice.draw)
        """
    dice = "import random\nSTATE = {'dice': random.Random()}\ndef draw(): return STATE['dice'].random()"
    run(main=main, dice=dice)


def test_a_write_to_a_modules_shared_memory_is_not_lost_in_silence(run):
    main = """
        import numpy as np, pytest, tenure, data
        data.LOSSES = np.memmap(data.__file__ + ".losses", mode="w+", shape=3)
        with pytest.raises((ValueError, tenure.exceptions.StateError), match="read-only|data.LOSSES"):
            in_a_pool(data.write)
        """
    run(main=main, data="LOSSES = None\ndef write(): LOSSES[0] = 1")


def test_tasks_and_pools_pass_the_changes_on_to_each_other(run):
    main = """
        import tenure, config
        tenure.init(num_cpus=3)
        SHOCK = 0
        config.RATE, config.HOOK = 1, lambda: SHOCK
        import book
        config.RATE = 2
        def read(): return book.RATE, config.RATE, config.HOOK(), config.OWN
        def in_a_task(function): return tenure.get(tenure.remote(function).remote())
        def parent(call):
            config.OWN = 7
            return call(read)
        def pooled(function):
            with tenure.Executor(2) as pool: return pool.submit(function).result()
        for outer, inner in ((pooled, in_a_task), (in_a_task, pooled), (pooled, pooled)):
            found = outer(lambda: parent(inner))
            assert found == (1, 2, 0, 7), (outer, inner, found)
        """
    run(main=main, config="RATE = OWN = HOOK = 0", book="from config import RATE")


def test_a_dask_graph_has_a_setting_in_a_closure(run):
    main = """
        import dask, tenure.dask, config
        tenure.init(num_cpus=1)
        config.put(2)
        assert dask.delayed(config.read)().compute(scheduler=tenure.dask.get)[0] == 2
        """
    run(main=main, config=PROJECTS["settings in a closure, a default and a library's object"]["config"])


def test_a_task_raises_rather_than_miss_what_the_scripts_function_in_a_module_assigns(run):
    main = """
        import pytest, tenure, hooks
        tenure.init(num_cpus=1)
        SHOCK = 0
        def stress(): global SHOCK; SHOCK = 5
        hooks.HOOK = stress
        with pytest.raises(tenure.exceptions.StateError, match="assigned the global SHOCK"):
            tenure.get(tenure.remote(lambda: (hooks.HOOK(), SHOCK)[1]).remote())
        """
    run(main=main, hooks="HOOK = None")


def test_a_tasks_late_import_does_not_see_a_plugin_that_came_after_it(run):
    main = """
        import importlib, tenure, registry, book, swap
        tenure.init(num_cpus=1)
        def read(): return [importlib.import_module(it.lower()) for it in ("SWAP", "BOOK")][1].NAMES
        assert tenure.get(tenure.remote(read).remote()) == []
        """
    book, swap = "import registry\nNAMES = list(registry.NAMES)", "import registry\nregistry.NAMES.append(1)"
    run(main=main, registry="NAMES = []", book=book, swap=swap)


SAME = "test_a_project_prints_what_it_does_after_a_fork"
REMEDIES = {
    f"{SAME}[settings in a closure, a default and a library's object]": edit(
        "config.put(1);",
        "@tenure.setup\ndef _(): config.put(1);",
        "config.BASE config.WRAPPER config.get config.limits",
    ),
    f"{SAME}[flags that the call's own code may set, and a name with the process id]": send(
        "config.IS_STRESSED", "config.RUN", "config.read.is_stressed"
    ).naming("config.IS_STRESSED", "config.RUN"),
    f"{SAME}[the script's own function connects if a module has no client]": local("db.CLIENT", "db.CLIENTS"),
    f"{SAME}[generators are seeded in place, before and after an import that draws]": edit(
        "dice.OLD.seed(2)", "tenure.setup(lambda: dice.OLD.seed(2))", "dice.OLD"
    )
    + edit("import book", "book = tenure.setup(__import__, 'book')", "book.SHOCK")
    + edit("dice.OLD.seed(3),", "@tenure.setup\ndef _(): dice.OLD.seed(3),", "dice.NEW")
    + edit("print(in_a_pool(book", "tenure.send('dice.OLD', 'dice.NEW', 'dice.make'); print(in_a_pool(book"),
    f"{SAME}[two imports draw from one generator]": edit(
        "import tenure, first, second",
        "import tenure\ntenure.setup(__import__, 'first'), tenure.setup(__import__, 'second')",
        "second.SHOCK",
    )
    + edit("print(in_a_pool(read))", "tenure.send('dice.DICE'); print(in_a_pool(read))"),
    f"{SAME}[the initializer's changes stay when a module is imported late]": send(
        "config.LIMITS", "book.THEN"
    ).naming("config.LIMITS"),
    f"{SAME}[the initializer fills a table that the script has changed after an import]": send(
        "config.LIMITS", "config.ROWS", "book.THEN"
    ).naming("config.LIMITS", "config.ROWS"),
    f"{SAME}[a new object has a lock]": send("config._desk"),
    f"{SAME}[a changed object has a function of the script's that needs what cannot be sent]": edit(
        'hooks.HOOKS["log"] = lambda: OUT.fileno()',
        "tenure.setup(lambda: hooks.HOOKS.update(log=lambda: __import__('__main__').OUT.fileno(), rate=2))",
        "hooks.HOOKS",
    ),
    f"{SAME}[a plugin makes a connection, and sets up a library]": imported_first(
        "swap", "registry.MAIN registry.SOURCES"
    )
    + local("registry.MAIN", "registry.SOURCES"),
    f"{SAME}[W104: an import has made a default, a closure and a sample of a large value]": edit(
        "import book", "book = tenure.setup(__import__, 'book')", "book.SAMPLE book.last book.read"
    ),
    f"{SAME}[W181: a changed object is also in a slot, under a tuple key and in a large list]": send(
        "market.CURVE", "market.KEYED", "market.ROWS"
    ),
    f"{SAME}[W248 and W256: a new factory, a wrapper, and a patch that has ended]": send("rates.LOSS"),
    "test_an_unseeded_generator_that_the_caller_has_not_used_is_each_workers_own": local("dice.STATE"),
    "test_a_dask_graph_has_a_setting_in_a_closure": edit(
        "config.put(2)", "tenure.setup(lambda: config.put(2))", "config.get"
    ),
    "test_a_tasks_late_import_does_not_see_a_plugin_that_came_after_it": edit(
        "def read",
        "tenure.setup(__import__, 'book'), tenure.setup(__import__, 'swap')\ndef read",
        "book.NAMES",
    ),
}
