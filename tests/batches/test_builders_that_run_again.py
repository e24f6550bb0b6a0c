"""A builder that runs again in one process does not undo or double what its first run began."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

JOB = """
    import fcntl, glob, logging, os, sqlite3, tempfile

    import numpy.random

    FOLDER, CONFIG, CURVES = os.path.dirname(__file__), {"scale": 1}, {}
    open(AUDIT := f"{FOLDER}/audit-of-all", "w").close()

    def own(name): return f"{FOLDER}/{name}-{os.getpid()}"
    def written(name): return glob.glob(f"{FOLDER}/{name}-*")
    def rows(name): return sorted(int(it) for path in written(name) for it in open(path))

    class Writer:
        def start(self): self.file = open(own("rows"), "w")
        def add(self, trade): print(trade, file=self.file, flush=True)
        def read(answers): return rows("rows")

    class Database:
        def start(self):
            self.database = sqlite3.connect(own("book"), isolation_level=None)
            self.database.executescript("drop table if exists book; create table book (trade)")
        def add(self, trade): self.database.execute("insert into book values (?)", [trade])
        def read(answers):
            books = map(sqlite3.connect, written("book"))
            return sorted(it for book in books for it, in book.execute("select trade from book"))

    class Journal:
        def start(self):
            import pyarrow
            pyarrow.OSFile(own("journal"), "w").close()
        def add(self, trade):
            with open(own("journal"), "a") as file: print(trade, file=file)
        def read(answers): return rows("journal")

    class Scratch:
        def start(self): self.folder = tempfile.TemporaryDirectory(dir=FOLDER)
        def add(self, trade): return tempfile.mkstemp(dir=self.folder.name)[1]
        def read(answers): return [at for at, it in enumerate(answers) if os.path.exists(it)]

    class Audit:
        def start(self): logging.getLogger("audit").addHandler(logging.FileHandler(AUDIT))
        def add(self, trade): logging.getLogger("audit").warning("%s", trade)
        def read(answers): return rows("audit")

    class Draws:
        def start(self): numpy.random.seed(os.getpid())
        def add(self, trade): return numpy.random.random()
        def read(answers): return [*map(answers.index, answers)]

    class Licence:
        def start(self):
            self.file, self.would_wait = open(own("licence"), "a"), True
            try:
                fcntl.flock(self.file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self.would_wait = False
            except BlockingIOError:
                pass
        def add(self, trade): return "it would wait for its own worker" if self.would_wait else trade
        def read(answers): return answers

    def plain(kind):
        (desk := kind()).start()
        return desk

    def keeps_the_config(kind):
        (desk := plain(kind)).config = CONFIG
        return desk

    def fills_a_global(kind):
        CURVES["EUR"] = 0.02
        return plain(kind)

    def price(trade, desk): return desk.add(trade * CONFIG["scale"])
    def hedge(trade, desk): return desk.add(trade * CONFIG["scale"])

    def count(trade, desk):
        desk.count = getattr(desk, "count", 0) + 1
        return desk.add(trade)

    def run(builder, kind, first, second):
        desk, first, second = tenure.per_worker(builder, kind), *map(tenure.remote, (first, second))
        steps = enumerate([first, first, second, second])
        return kind.read([tenure.get(function.remote(trade, desk)) for trade, function in steps])
"""

CALLS = {
    "plain": "run(plain, {}, price, hedge)",
    "keeps the config": "run(keeps_the_config, {}, price, hedge)",
    "fills a global": "run(fills_a_global, {}, price, hedge)",
    "tasks count": "run(plain, {}, count, count)",
}
REBUILDS = [
    ("Writer", "keeps the config"),
    ("Writer", "fills a global"),
    ("Database", "tasks count"),
    ("Journal", "keeps the config"),
    ("Scratch", "tasks count"),
    ("Audit", "keeps the config"),
    ("Audit", "tasks count"),
    ("Draws", "tasks count"),
    ("Licence", "keeps the config"),
]
CONTROLS = [(kind, "plain") for kind in dict(REBUILDS)]


@pytest.mark.parametrize(("kind", "case"), [*CONTROLS, *REBUILDS])
def test_a_second_build_spoils_nothing_of_the_first(check, kind, case):
    check(JOB, f"report([0, 1, 2, 3], lambda: {CALLS[case].format(kind)})")


@pytest.mark.parametrize("module", ["numpy.polynomial", "numpy"])
def test_a_builder_that_loads_a_submodule_runs_once(check, module):
    check(f"""
        import {module}

        def build():
            numpy.polynomial.Polynomial([1, 2])
            return open(__file__ + ".rows", "w")

        def price(file): print("price", file=file, flush=True)
        def hedge(file): print("hedge", file=file, flush=True)

        def run(file):
            for function in price, hedge:
                tenure.get(tenure.remote(function).remote(file))
            return open(__file__ + ".rows").read().split()

        report(["price", "hedge"], lambda: run(tenure.per_worker(build)))
    """)
