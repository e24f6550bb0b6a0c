"""Everyday scripts, compared with one process and with the standard pool. Controls leave the trigger out."""

import textwrap

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

PRELUDE = """
import concurrent.futures, os, sys, time
import tenure

WAY, CASE = os.environ["WAY"], os.environ["CASE"]
Pool = tenure.Executor if WAY == "executor" else concurrent.futures.ProcessPoolExecutor

def call(function, *args):
    try:
        if WAY == "remote":
            return tenure.get(tenure.remote(function).remote(*args))
        if WAY == "put":
            return tenure.get(tenure.remote(function).remote(*map(tenure.put, args)))
        with Pool(2) as pool:
            return pool.submit(function, *args).result()
    except Exception as error:
        print(error, file=sys.stderr)
        return type(error).__name__

os.chdir(os.path.dirname(__file__))
if WAY != "standard":
    tenure.init(num_cpus=2, object_store_memory=64 << 20, runtime_env={"env_vars": {"DESK": "rates"}})
"""

CONTROL = pytest.param("standard", id="control")


@pytest.fixture
def printed(script):
    """Runs a program that has `call`, and returns the last line that it printed."""

    def run(source: str, way: str, case: str = "") -> str:
        program = script(PRELUDE + textwrap.dedent(source), WAY=way, CASE=case)
        program.succeed()
        return program.stdout.splitlines()[-1]

    return run


# What the code in an argument shares with the script's globals


@pytest.mark.parametrize("way", [CONTROL, "remote", "put"])
def test_a_method_of_an_argument_knows_its_own_default(printed, way):
    source = """
        MISSING = object()

        class Quote:
            def price(self, rate=MISSING):
                return "default" if rate is MISSING else "given"

        def work(quote, spread=MISSING):
            return quote.price() if spread is MISSING else None

        print(call(work, Quote()))
    """
    assert printed(source, way) == "default"


@pytest.mark.parametrize("way", [CONTROL, "remote"])
@pytest.mark.parametrize("route", ["attribute", "default", "part"])
def test_an_arguments_method_sees_the_tasks_bump(printed, way, route):
    source = """
        MARKET = {"usd": {"rate": 1}}
        USD = MARKET["usd"]

        class attribute:
            market = MARKET
            def rate(self):
                return self.market["usd"]["rate"]

        class default:
            def rate(self, market=MARKET):
                return market["usd"]["rate"]

        class part:
            def rate(self):
                return USD["rate"]

        def sensitivity(bond):
            before = bond.rate()
            MARKET["usd"]["rate"] += 1
            return bond.rate() - before

        print(call(sensitivity, globals()[CASE]()))
    """
    assert printed(source, way, route) == "1"


@pytest.mark.parametrize("way", [pytest.param("wrapped", id="control"), "decorated"])
@pytest.mark.parametrize("name", ["sentinel", "curve", "generator"])
def test_a_modules_task_has_the_modules_objects_for_its_defaults(printed, tmp_path, way, name):
    module = """
        import os, random
        import tenure

        task = tenure.remote if os.environ["WAY"] == "decorated" else lambda function: function
        MISSING, CURVE, GENERATOR = object(), {"rate": 1}, random.Random(1)

        def is_missing(value):
            return value is MISSING

        def rate():
            return CURVE["rate"]

        def draw():
            return GENERATOR.random()

        @task
        def sentinel(spread=MISSING):
            return is_missing(spread)

        @task
        def curve(bumped=CURVE):
            bumped["rate"] += 1
            return rate() == 2

        @task
        def generator(seeded=GENERATOR):
            seeded.seed(5)
            return draw() == random.Random(5).random()
    """
    (tmp_path / "pricing.py").write_text(textwrap.dedent(module))
    source = """
        import pricing

        task = getattr(pricing, CASE)
        print(tenure.get((task if WAY == "decorated" else tenure.remote(task)).remote()))
    """
    assert printed(source, way, name) == "True"


SIMULATION = """
import os, pathlib, threading, time
import numpy, tenure

task = tenure.remote if os.environ["WAY"] == "decorated" else lambda function: function
GENERATOR, LOCK = numpy.random.default_rng(), threading.Lock()

@task
def draw(own, other):
    pathlib.Path(own).touch()
    while not os.path.exists(other):  # So each has a worker of its own.
        time.sleep(0.02)
    return GENERATOR.random()

@task
def locked():
    with LOCK:
        return "ran"
"""


@pytest.mark.parametrize("way", [pytest.param("wrapped", id="control"), "decorated"])
def test_two_workers_draw_different_numbers_from_a_modules_unseeded_generator(printed, tmp_path, way):
    (tmp_path / "simulation.py").write_text(SIMULATION)
    source = """
        from simulation import draw

        task = draw if WAY == "decorated" else tenure.remote(draw)
        one, other = os.path.abspath("one"), os.path.abspath("other")
        print(len(set(tenure.get([task.remote(one, other), task.remote(other, one)]))))
    """
    assert printed(source, way) == "2"


@pytest.mark.parametrize("way", [pytest.param("wrapped", id="control"), "decorated"])
def test_a_modules_task_can_take_its_modules_lock(printed, tmp_path, way):
    (tmp_path / "simulation.py").write_text(SIMULATION)
    source = """
        from simulation import locked

        try:
            print(tenure.get((locked if WAY == "decorated" else tenure.remote(locked)).remote()))
        except TypeError:
            print("refused")
    """
    assert printed(source, way) == "ran"


# Objects that belong to the process


@pytest.mark.parametrize("name", [pytest.param("module", id="control"), "imported"])
def test_a_task_finds_env_vars_in_environ(printed, name):
    source = """
        from os import environ

        def imported():
            return environ.get("DESK")

        def module():
            return os.environ.get("DESK")

        print(call(globals()[CASE]))
    """
    assert printed(source, "remote", name) == "rates"


@pytest.mark.parametrize("way", [CONTROL, "executor"])
def test_a_call_finds_in_environ_what_the_initializer_has_set(printed, way):
    source = """
        from os import environ

        def start():
            os.environ["BOOK"] = "swaps"

        def work():
            return environ.get("BOOK")

        with Pool(2, initializer=start) as pool:
            print(pool.submit(work).result())
    """
    assert printed(source, way) == "swaps"


@pytest.mark.parametrize("way", [CONTROL, "remote", "executor"])
def test_a_global_that_is_the_decimal_context_sets_the_precision(printed, way):
    source = """
        from decimal import Decimal, getcontext

        context = getcontext()

        def third():
            context.prec = 3
            return Decimal(1) / 3

        print(call(third))
    """
    assert printed(source, way) == "0.333"


# Copies of globals


@pytest.mark.parametrize("way", [CONTROL, "remote"])
@pytest.mark.parametrize("column", ["dates", "categories"])
def test_a_write_to_one_global_frame_leaves_the_one_that_it_came_from_alone(printed, way, column):
    source = """
        import pandas

        dates, categories = pandas.to_datetime(["2030-01-01", "2040-01-01"]), pandas.Categorical(["A", "B"])
        BASE = pandas.DataFrame({"dates": dates, "categories": categories})
        STRESSED = BASE.assign(shock=0.1)

        def stress():
            STRESSED.loc[0, CASE] = STRESSED.loc[1, CASE]
            return BASE[CASE].nunique()

        print(call(stress))
    """
    assert printed(source, way, column) == "2"


@pytest.mark.parametrize("way", [CONTROL, pytest.param("remote", id="control_task"), "executor"])
@pytest.mark.parametrize("place", ["default", "table"])
def test_a_modules_sentinel_is_itself_in_a_call(printed, tmp_path, way, place):
    (tmp_path / "pricing.py").write_text(
        "MISSING = object()\ndef price(rate):\n    return 'default' if rate is MISSING else 'given'\n"
    )
    source = """
        import pricing

        RATES = {"usd": pricing.MISSING}

        def default(rate=pricing.MISSING):
            return pricing.price(rate)

        def table():
            return pricing.price(RATES["usd"])

        print(call(globals()[CASE]))
    """
    assert printed(source, way, place) == "default"


@pytest.mark.parametrize("way", [CONTROL, "remote", "executor"])
def test_a_global_table_is_found_by_a_constant_of_a_modules_class(printed, tmp_path, way):
    (tmp_path / "kinds.py").write_text("class Kind:\n    pass\nKind.SWAP = Kind()\n")
    source = """
        from kinds import Kind

        HAIRCUTS = {Kind.SWAP: 5}

        def haircut():
            return HAIRCUTS.get(Kind.SWAP, 0)

        print(call(haircut))
    """
    assert printed(source, way) == "5"


KINDS = {
    "list": """
        class Cents(list):
            def append(self, amount):
                super().append(amount * 100)
            def extend(self, amounts):
                for amount in amounts:
                    self.append(amount)
        VALUE = Cents()
        VALUE.append(5)
        def work():
            return VALUE == [500]
    """,
    "float": """
        class Percent(float):
            def __new__(cls, number):
                return super().__new__(cls, number / 100)
        VALUE = Percent(50)
        def work():
            return VALUE == 0.5
    """,
    "decimal": """
        import decimal
        class Money(decimal.Decimal):
            currency = "USD"
        VALUE = Money(5)
        VALUE.currency = "EUR"
        def work():
            return VALUE.currency == "EUR"
    """,
    "keys": """
        RATES = {}
        CURRENCIES = RATES.keys()
        def work():
            RATES["usd"] = 1
            return "usd" in CURRENCIES
    """,
}


@pytest.mark.parametrize("way", [CONTROL, "remote", "executor"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_global_of_a_built_in_kind_is_like_the_original(printed, way, kind):
    assert printed(textwrap.dedent(KINDS[kind]) + "print(call(work))", way) == "True"


# A pool of one worker


@pytest.mark.parametrize("child", [pytest.param("raises", id="control"), "crashes", "overruns"])
def test_a_new_worker_has_what_a_call_changed_before_its_child_failed(printed, child):
    source = """
        import psutil, signal

        COUNT = 0

        def raises():
            raise ValueError

        def crashes():
            os._exit(1)

        def overruns():
            time.sleep(60)

        def count(child=None):
            global COUNT
            COUNT += 1
            if child is not None:
                limit = 0.2 if CASE == "overruns" else None
                tenure.get(tenure.remote(max_retries=0, timeout=limit)(child).remote())
            return COUNT

        with Pool(1) as pool:
            worker = pool.submit(os.getpid).result()
            pool.submit(count).result()
            assert pool.submit(count, globals()[CASE]).exception() is not None
            os.kill(worker, signal.SIGKILL)
            while psutil.pid_exists(worker):
                time.sleep(0.02)
            last = pool.submit(count)
        print(type(last.exception()).__name__ if last.exception() else last.result())
    """
    assert printed(source, "executor", child) in ("3", "BrokenProcessPool")


# The end of a pool


@pytest.mark.parametrize("way", [CONTROL, "executor"])
def test_what_a_pools_workers_print_to_their_own_files_is_there_after_the_program(printed, tmp_path, way):
    source = """
        def start():
            sys.stdout = open(f"worker{os.getpid()}.txt", "w")

        with Pool(2, initializer=start) as pool:
            list(pool.map(print, range(20)))
        print("done")
    """
    printed(source, way)
    assert sum(len(it.read_text().splitlines()) for it in tmp_path.glob("worker*.txt")) == 20


@pytest.mark.parametrize("way", [CONTROL, "executor"])
def test_a_workers_database_is_free_once_its_pool_has_shut_down(printed, way):
    source = """
        import sqlite3

        def start():
            global DATABASE
            DATABASE = sqlite3.connect("rows.db", isolation_level=None)
            DATABASE.execute("pragma locking_mode=exclusive")
            DATABASE.execute("create table rows (number)")

        def add(number):
            DATABASE.execute("insert into rows values (?)", [number])

        with Pool(1, initializer=start) as pool:
            list(pool.map(add, range(3)))
        try:
            print(*sqlite3.connect("rows.db", timeout=0).execute("select count(*) from rows").fetchone())
        except sqlite3.OperationalError as error:
            print(error)
    """
    assert printed(source, way) == "3"


@pytest.mark.parametrize("way", [CONTROL, "executor"])
def test_a_command_that_a_call_has_started_finishes_after_its_pool(printed, way):
    source = """
        import psutil, subprocess

        def upload():
            command = "until [ -e go ]; do sleep 0.05; done; sleep 1; touch uploaded"
            return os.getpid(), subprocess.Popen(command, shell=True).pid

        def await_end(pid):
            try:
                while psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                    time.sleep(0.02)
            except psutil.NoSuchProcess:
                pass

        worker, command = call(upload)
        await_end(worker)
        open("go", "w").close()
        await_end(command)
        print(os.path.exists("uploaded"))
    """
    assert printed(source, way) == "True"


# Sound programs that raise


@pytest.mark.parametrize("way", [CONTROL, pytest.param("remote", id="control_task"), "executor"])
def test_a_call_can_pickle_its_argument(printed, way):
    source = """
        import dataclasses, pickle

        @dataclasses.dataclass
        class Trade:
            amount: int

        def save(trade):
            return pickle.loads(pickle.dumps(trade)).amount

        print(call(save, Trade(5)))
    """
    assert printed(source, way) == "5"


CLASSES = {
    "slots": """
        class Priced(typing.Protocol):
            __slots__ = ()
            def price(self): ...
        @dataclasses.dataclass(slots=True)
        class Bond(Priced):
            amount: int
        def work(amount):
            return Bond(amount)
        print(call(work, 5) == Bond(5))
    """,
    "typed_dict": """
        class Trade(typing.TypedDict):
            amount: int
        class Swap(Trade):
            years: int
        def work(swap: Swap):
            return swap["amount"]
        print(call(work, Swap(amount=5, years=1)) == 5)
    """,
}


@pytest.mark.parametrize("way", [CONTROL, "remote", "executor"])
@pytest.mark.parametrize("kind", CLASSES)
def test_the_scripts_typed_class_travels(printed, way, kind):
    assert printed("import dataclasses, typing\n" + textwrap.dedent(CLASSES[kind]), way) == "True"


@pytest.mark.parametrize("reader", [pytest.param("wait", id="control"), "as_completed"])
def test_results_that_are_ready_are_found_with_no_time_to_wait(printed, reader):
    source = """
        task = tenure.remote(abs)
        handles = [task.remote(it) for it in range(5000)]
        tenure.get(handles)

        def count():
            if CASE == "wait":
                return len(tenure.wait(handles, num_returns=len(handles), timeout=0)[0])
            try:
                return len(list(tenure.as_completed(handles, timeout=0)))
            except tenure.exceptions.GetTimeoutError:
                return "timeout"

        print({count() for _ in range(200)})
    """
    assert printed(source, "remote", reader) == "{5000}"


# Code on a machine that lacks the driver's files


@pytest.mark.parametrize("place", [pytest.param("package", id="control"), "folder", "path"])
def test_a_task_finds_the_jobs_plugins_or_raises(site, place):
    for file in ("package/__init__.py", "package/desk_fx.py", "folder/desk_fx.py", "desk_fx.py"):
        site.write(f"home/job/{file}")
    site.add_nodes()
    source = f"""
        import pkgutil
        import package

        FOLDER = os.path.join(os.path.dirname(__file__), "folder")

        def plugins(place):
            path = dict(package=package.__path__, folder=[FOLDER], path=None)[place]
            return [it.name for it in pkgutil.iter_modules(path) if it.name.startswith("desk_")]

        report(run(plugins, {place!r}))
    """
    assert site.start(source).read() in (["desk_fx"], "error")


@pytest.mark.parametrize("name", [pytest.param("model_2024", id="control"), "2024_model", "fx-model"])
def test_a_task_imports_the_jobs_module_by_its_name(site, name):
    site.write(f"home/job/{name}.py", "RATE = 5")
    site.add_nodes()
    source = f"""
        import importlib

        report(run(lambda name: importlib.import_module(name).RATE, {name!r}))
    """
    assert site.start(source).read() == 5


@pytest.mark.parametrize("name", [pytest.param("desk.main", id="control"), "__main__"])
def test_a_packages_main_module_finds_the_data_beside_it(site, name):
    site.write("home/job/desk/__init__.py")
    site.write("home/job/desk/rate.txt", "5")
    site.write(
        "home/job/desk/main.py",
        """
        import pathlib
        import tenure

        def rate():
            return pathlib.Path(__file__).with_name("rate.txt").read_text()

        def main():
            try:
                return tenure.get(tenure.remote(rate).remote())
            except FileNotFoundError:
                return "not found"

        if __name__ == "__main__":
            print(main())
        """,
    )
    site.add_nodes()
    arguments = (
        ["-m", "desk.main"] if name == "__main__" else ["-c", "import desk.main as it; print(it.main())"]
    )
    source = f"""
        import subprocess

        report(subprocess.check_output([sys.executable, *{arguments!r}], text=True).splitlines()[-1])
    """
    assert site.start(source).read() == "5"


REMEDIES = {}

OPEN_CASES = {
    "test_a_packages_main_module_finds_the_data_beside_it[__main__]": "R154",
}
