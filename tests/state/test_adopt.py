"""`tenure adopt` finds the declarations that a script needs, and the script then runs right."""

import subprocess
import sys
import textwrap
import tomllib

import pytest
from cluster import program

DESK = """
    import sqlite3, time
    SETTINGS, SHOCKS, is_ready = {"paths": 100}, {}, False
    DB = sqlite3.connect(":memory:", check_same_thread=False)
    def prepare():
        global is_ready
        if not is_ready:
            time.tzset()
            is_ready = True
    def price(name):
        prepare()
        return DB.execute("select ?", [SETTINGS["paths"]]).fetchone()[0] * SHOCKS.get(name, 1)
    """
JOB = """
    import sys, tenure, desk
    tenure.init(num_cpus=1)
    desk.SETTINGS["paths"] = int(sys.argv[2])
    desk.SHOCKS.update(EUR=2)
    desk.prepare()
    print("prices", tenure.get([tenure.remote(desk.price).remote(it) for it in ("EUR", "USD")]))
    """


@pytest.fixture
def folder(tmp_path):
    class Folder:
        toml = tmp_path / "tenure.toml"

        def write(self, **files):
            for name, text in files.items():
                (tmp_path / f"{name}.py").write_text(textwrap.dedent(text))

        def run(self, *command):
            command = [*command, "job.py", "--paths", "500"]
            return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=150)

        def adopt(self, *options):
            return self.run(program("tenure"), "adopt", *options)

        def declared(self):
            return tomllib.loads(self.toml.read_text("utf-8-sig"))

    return Folder()


def test_one_command_finds_every_line_and_the_script_is_then_right(folder):
    folder.write(desk=DESK, job=JOB)
    assert "StateError" in folder.run(sys.executable).stderr

    listing = folder.adopt()
    assert listing.returncode == 0 and listing.stdout.count("prices") == 2, listing.stderr
    assert 'tenure.send("desk.SETTINGS")' in listing.stdout and "job.py:4" in listing.stdout
    assert not folder.toml.exists()

    assert folder.adopt("--write").returncode == 0
    assert folder.declared() == {
        "local": ["desk.DB", "desk.is_ready"],
        "send": ["desk.SETTINGS", "desk.SHOCKS"],
    }
    assert folder.run(sys.executable).stdout == "prices [1000, 500]\n"
    assert "needs no other declarations" in folder.adopt("--write").stdout


def test_a_script_that_fails_without_the_drivers_value_is_run_again(folder):
    job = JOB + "import late; late.RATES.append(3); assert tenure.get(tenure.remote(late.rate).remote()) == 3"
    folder.write(desk=DESK.replace("SHOCKS.get(name, 1)", "SHOCKS['EUR']"), job=job)
    folder.write(late="RATES = []\ndef rate(): return RATES[0]")
    assert folder.adopt("--write").returncode == 0
    assert sorted(folder.declared()["send"]) == ["desk.SETTINGS", "desk.SHOCKS", "late.RATES"]


def test_a_table_that_is_slow_to_check_is_local_unless_the_driver_has_changed_it(folder):
    tables = """
        import numpy as np, polars as pl
        KEPT, EDITED = (pl.DataFrame({"price": np.arange(2_000_000) + it}).shift() for it in range(2))
        """
    job = """
        import tenure, tables
        tables.EDITED[0, "price"] = 7
        task = tenure.remote(lambda: tables.KEPT.height + tables.EDITED.height)
        tenure.get([task.remote() for _ in range(15)])
        """
    folder.write(tables=tables, job=job)
    assert folder.adopt("--write").returncode == 0
    assert folder.declared() == {"local": ["tables.KEPT"], "send": ["tables.EDITED"]}


def test_a_change_that_costs_workers_only_beside_a_local_flag_is_found_too(folder):
    job = """
        import decimal, tenure, desk
        def task():
            desk.is_ready or desk.prepare()
            decimal.getcontext().prec = 40
        tenure.get(tenure.remote(task).remote())
        """
    folder.write(desk=DESK, job=job)
    assert folder.adopt("--write").returncode == 0
    assert sorted(folder.declared()["local"]) == ["decimal.options", "desk.DB", "desk.is_ready"]


def test_a_choice_that_changes_the_numbers_is_left_to_a_person(folder):
    job = "import random, tenure\nrng = random.Random(1)\ntenure.get(tenure.remote(lambda: rng.random()).remote())"
    folder.write(job=job)
    listing = folder.adopt("--write")
    assert listing.returncode == 1 and "__main__.rng needs your choice" in listing.stdout
    assert not folder.toml.exists()


def test_a_variable_stops_costing_workers_during_the_run_that_finds_it(folder):
    job = """
        import os, tenure, desk
        tenure.init(num_cpus=1)
        task = tenure.remote(lambda: desk.prepare() or os.getpid())
        workers = [tenure.get(task.remote()) for _ in range(2)]
        while workers[-1] != workers[-2] and len(workers) < 40:
            workers.append(tenure.get(task.remote()))
        print("is kept", workers[-1] == workers[-2])
        """
    folder.write(desk=DESK, job=job)
    assert folder.adopt().stdout.count("is kept True") == 2


# Each has a module, the script's calls, and what those give after `--write`. `None` leaves it to a person.
DATA = {
    "a table that both change": (
        "MARKET = {'rate': 0}\ndef price(bump):\n    MARKET['rate'] += bump\n    return MARKET['rate']",
        "for desk.MARKET['rate'] in (10, 20, 30):\n    print(prices(1), end='')",
        "[11][21][31]",
    ),
    "an unseeded generator in an object": (
        "import types, numpy\nENGINE = types.SimpleNamespace(rng=numpy.random.default_rng())\n"
        "def price(_): return ENGINE.rng.random()",
        "print(len(set(prices(1, 2, 3))), end='')",
        "3",
    ),
    "a database that the script fills": (
        "import sqlite3\nDB = sqlite3.connect(':memory:', check_same_thread=False)\n"
        "def price(_): return DB.execute('pragma user_version').fetchone()",
        "desk.DB.execute('pragma user_version = 7')\nprices(1)",
        None,
    ),
    "a database that the driver fills through its module": (
        "import sqlite3\nDB = sqlite3.connect(':memory:', check_same_thread=False)\n"
        "def load(): DB.execute('pragma user_version = 7')\n"
        "def price(_): return DB.execute('pragma user_version').fetchone()",
        "desk.load()\nprices(1)",
        None,
    ),
    "a database that the driver fills between calls, by a function that returns": (
        "import sqlite3\nDB = sqlite3.connect(':memory:', check_same_thread=False)\n"
        "def run(query): return DB.execute(query).fetchone()\n"
        "def price(_): return run('pragma user_version')",
        "prices(1)\nrow = desk.run('pragma user_version = 7')\nprices(1)",
        None,
    ),
    "a database that the driver uses only after its calls": (
        "import sqlite3\nDB = sqlite3.connect(':memory:', check_same_thread=False)\n"
        "def price(_): return DB.execute('pragma user_version').fetchone()[0]",
        "print(prices(1), desk.price(1), end='')",
        "[0] 0",
    ),
    "a function that compiles itself": (
        "def price(_):\n    price.__code__ = (lambda _: 7).__code__\n    return 7",
        "desk.price(0)\nprint(prices(1), end='')",
        "[7]",
    ),
    "a table that both change through functions": (
        "MARKET = {'rate': 0}\ndef load(rate): MARKET['rate'] = rate\n"
        "def price(bump):\n    found = MARKET['rate'] + bump\n    load(found)\n    return found",
        "for rate in 10, 20, 30:\n    desk.load(rate)\n    print(prices(1), end='')",
        "[11][21][31]",
    ),
    "an array that the driver fills through its module, and that tasks shock": (
        "import numpy\nGRID = numpy.zeros(2_000_000)\ndef load(): GRID[:] = 5\n"
        "def price(at):\n    GRID[at] = -1\n    return GRID[0]",
        "desk.load()\nprices(1, 2)",
        None,
    ),
    "an object with an unseeded generator, which the driver sets through its module": (
        "import types, numpy\nENGINE = types.SimpleNamespace(rng=numpy.random.default_rng(), drift=0)\n"
        "def load(): ENGINE.drift = 5\ndef price(_): return ENGINE.drift + ENGINE.rng.random()",
        "desk.load()\nprices(1)",
        None,
    ),
    "a table that the driver fills behind a test": (
        "import numpy\nGRID = numpy.zeros(2_000_000)\ndef load():\n    if not GRID.any(): GRID[:] = 5\n"
        "def price(at):\n    GRID[at] = -1\n    return GRID[0]",
        "desk.load()\nprices(1, 2)",
        None,
    ),
    "an array that tasks scale": (
        "import numpy\nGRID = numpy.ones(2_000_000)\ndef price(_):\n    GRID[:] *= 2\n    return GRID[0]",
        "prices(1, 2)",
        None,
    ),
}


@pytest.mark.parametrize("case", DATA)
def test_no_line_is_written_that_would_change_the_answers(folder, case):
    desk, calls, expected = DATA[case]
    start = "import tenure, desk\ndef prices(*each): return tenure.get([*map(tenure.remote(desk.price).remote, each)])\n"
    folder.write(desk=desk, job=start + calls)
    listing = folder.adopt("--write")
    if expected is None:
        assert "needs your choice" in listing.stdout and not folder.toml.exists()
    else:
        assert folder.run(sys.executable).stdout == expected


def test_a_table_that_the_driver_loads_is_sent_if_only_another_module_reads_it(folder):
    folder.write(
        desk="MARKET = {'rate': 0}\ndef load(rate): MARKET['rate'] = rate",
        pricing="import desk\ndef price():\n    desk.load(found := desk.MARKET['rate'] + 1)\n    return found",
        job="import tenure, desk, pricing\nfor rate in 10, 20, 30:\n    desk.load(rate)\n"
        "    print(tenure.get(tenure.remote(pricing.price).remote()), end=' ')",
    )
    folder.adopt("--write")
    assert folder.run(sys.executable).stdout == "11 21 31 "


FILES = {
    "comments": '# Ours.\nlocal = ["other.cache"]  # Checked.\n',
    "no last newline": 'constant = []\n# Ours.\nlocal = [\n  "other.cache",\n]',
    "Windows": '\ufeff"local" = ["other.cache"]\r\n# Ours.\r\n',
}


@pytest.mark.parametrize("case", FILES)
def test_writing_keeps_what_the_file_has(folder, case):
    folder.write(desk=DESK, job=JOB)
    folder.toml.write_bytes(FILES[case].encode())
    assert folder.adopt("--write").returncode == 0
    assert folder.declared()["local"] == ["desk.DB", "desk.is_ready", "other.cache"]
    assert "# Ours." in folder.toml.read_text("utf-8-sig")


LIBRARY = """
    import os
    __version__, SETTINGS = "1", {{"rate": 1, "round": abs}}
    TABLES = {{f"TABLE_{{it}}": {{"order": os.urandom(8)}} for it in range({count})}}
    globals().update(TABLES)
    def configure(rate): SETTINGS["rate"] = rate
    def price(): return SETTINGS["round"](SETTINGS["rate"])
    """
PRICE = "print(tenure.get(tenure.remote(quant.price).remote()), end='')"
# Each has a script, and what that prints after `--write`. The last two may leave the line to a person.
CHECKOUTS = {
    "it only reads": (f"import quant, tenure\n{PRICE}", "1"),
    "it sets": (f"import tenure, quant\nquant.configure(2)\n{PRICE}", "2"),
    "it sets before it imports tenure": (f"import quant\nquant.configure(2)\nimport tenure\n{PRICE}", "2"),
    "it sets between calls": (
        f"import tenure, quant\nfor rate in 1, 1, 1, 2, 1:\n    quant.configure(rate)\n    {PRICE}",
        "11121",
    ),
}


@pytest.mark.parametrize("count", [5, 120])
@pytest.mark.parametrize("case", CHECKOUTS)
def test_the_line_of_a_librarys_checkout_drops_no_setting(folder, tmp_path, case, count):
    job, expected = CHECKOUTS[case]
    (tmp_path / "quant").mkdir()
    library = LIBRARY.format(count=count)
    folder.write(job=job, **{"quant/__init__": library}, **{f"quant/part{it}": "" for it in range(100)})
    listing, run = folder.adopt("--write"), folder.run(sys.executable)
    if case in ("it only reads", "it sets") or listing.returncode == 0:
        assert (listing.returncode, run.stdout) == (0, expected), listing.stdout + run.stderr
        assert folder.declared()["local"] == ["quant"]
    else:
        assert "quant needs your choice" in listing.stdout and "StateError" in run.stderr


def test_a_missing_script_is_an_error(folder):
    listing = folder.adopt()
    assert listing.returncode == 1 and "there is no script at" in listing.stderr


OPEN_CASES = {
    "test_no_line_is_written_that_would_change_the_answers[a table that the driver fills behind a test]": "state-81",
    "test_no_line_is_written_that_would_change_the_answers[a function that compiles itself]": "desk-60",
}
