"""Plain programs, compared with one process and with the standard pool. Controls leave the trigger out."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.scenes.overlapping import (
    overlapping as overlapping,
)

pytestmark = REPRODUCTION

# `call` runs a function in the way that the environment names.
CALL = """
import concurrent.futures, os
import tenure

def call(function, *args, way=os.environ["WAY"]):
    if way == "here":
        return function(*args)
    if way == "remote":
        return tenure.get(tenure.remote(function).remote(*args))
    if way == "dask":
        import dask
        from tenure.dask import get
        return dask.delayed(function)(*args).compute(scheduler=get)
    pool = tenure.Executor if way == "executor" else concurrent.futures.ProcessPoolExecutor
    with pool(2) as workers:
        return workers.submit(function, *args).result()

if os.environ["WAY"] not in ("here", "standard"):
    tenure.init(num_cpus=2, object_store_memory=64 << 20)
"""

POOLS = [pytest.param("standard", id="control"), "executor"]
WAYS = [pytest.param("standard", id="control"), "remote", "executor"]


@pytest.fixture
def printed(script):
    """Runs a program that has `call`, and returns the last line that it printed."""

    def run(source: str, way: str, **environment: str) -> str:
        return script(CALL + textwrap.dedent(source), WAY=way, **environment).succeed().splitlines()[-1]

    return run


# Two attempts that overlap, after a node's short pause


@pytest.mark.parametrize(
    "case", [pytest.param("both_return", id="control"), "first_raises", "second_loses_its_node"]
)
def test_a_pool_of_one_worker_counts_a_call_once_although_it_runs_again(overlapping, tmp_path, case):
    """One attempt fails, so the call runs a third time, in a worker whose globals it has changed already."""
    program, other = overlapping(
        """
        TOTAL = 0

        def book(amount):
            global TOTAL
            TOTAL += amount
            attempt = begin()
            until("finish")
            if attempt == 1 and CASE == "first_raises":
                raise TimeoutError("The server has hung up during the pause.")
            return TOTAL

        with tenure.Executor(1) as pool:
            totals = [pool.submit(book, amount) for amount in (10, 100)]
            await_both_nodes()
            print([total.result() for total in totals])
        """,
        case,
    )
    if case == "second_loses_its_node":
        other.kill()
    (tmp_path / "finish").touch()
    totals = program.succeed().strip()
    assert totals == "[10, 110]"


@pytest.mark.parametrize("case", [pytest.param("waits", id="control"), "raises"])
def test_a_task_succeeds_although_its_second_attempt_meets_the_firsts_lock(overlapping, case):
    """The second attempt is confined, and ends where it asks for the lock."""
    program, _ = overlapping(
        """
        import fcntl

        @tenure.remote
        def save():
            with open(SIGNS / "store", "a") as store:
                if not (SIGNS / "attempt1").exists():
                    fcntl.flock(store, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if begin() == 2:
                    until("both_answer")
                    (SIGNS / "raised").touch(exist_ok=False)
                # HDF5 and DuckDB do not wait for a file's lock either.
                fcntl.flock(store, fcntl.LOCK_EX | (fcntl.LOCK_NB if CASE == "raises" else 0))
                until("finish")
            return "saved"

        saved = save.remote()
        await_both_nodes()
        if CASE == "raises":  # The exception is to arrive while the first attempt is still at work.
            until("raised")
            tenure.wait([saved], timeout=5)
        (SIGNS / "finish").touch()
        try:
            print(tenure.get(saved))
        except BlockingIOError:
            print("failed")
        """,
        case,
    )
    outcome = program.succeed().strip()
    assert outcome == "saved"


# A pool that a task starts


@pytest.mark.parametrize(
    ("outer", "inner"),
    [
        pytest.param("remote", "standard", id="control-standard_pool"),
        pytest.param("remote", "remote", id="control-child"),
        pytest.param("here", "executor", id="control-in_the_driver"),
        pytest.param("remote", "executor", id="executor"),
        pytest.param("remote", "dask", id="dask"),
    ],
)
def test_a_pool_that_a_task_starts_has_the_drivers_changes_to_modules(printed, tmp_path, outer, inner):
    """The task has the driver's rate, and its pool's calls have the default."""
    (tmp_path / "config.py").write_text("RATE = 1\n\ndef price():\n    return 100 * RATE\n")
    prices = printed(
        """
        import config

        def desk(way):
            return config.price(), call(config.price, way=way)

        config.RATE = 5
        print(call(desk, os.environ["INNER"]))
        """,
        outer,
        INNER=inner,
    )
    assert prices == "(500, 500)"


# The script's classes


@pytest.mark.parametrize("way", WAYS)
def test_the_scripts_class_has_its_attributes_in_their_order(printed, way):
    """They arrive in the order of the alphabet, so a row's values go to the wrong columns."""
    row = printed(
        """
        class Column:
            pass

        class Trade:
            quantity, price = Column(), Column()

        def parse(values):
            names = [name for name, it in vars(Trade).items() if isinstance(it, Column)]
            return dict(zip(names, values))

        row = call(parse, [1000, 5])
        print(row["quantity"], row["price"])
        """,
        way,
    )
    assert row == "1000 5"


OVERRIDES = {
    "count": (
        """
        class Instrument:
            made = 0

        class Swap(Instrument):
            made = 0

        def answer():
            Instrument.made += 1
            return Swap.made
        """,
        "0",
    ),
    "text_of_an_enum": (
        """
        import enum

        class Currency(str, enum.Enum):
            EUR = "eur"
            __str__ = str.__str__

        def answer():
            return f"rates/{Currency.EUR}.csv"
        """,
        "rates/eur.csv",
    ),
    "two_bases": (
        """
        class Model:
            is_hedged = False

        class Hedged(Model):
            is_hedged = True

        class Naked(Model):
            is_hedged = False

        class Stress(Naked, Hedged):
            pass

        def answer():
            return Stress.is_hedged
        """,
        "False",
    ),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("case", OVERRIDES)
def test_the_scripts_class_keeps_an_attribute_that_its_base_has_too(printed, case, way):
    """An attribute that is the same object as a base's is not sent, and the class then inherits another."""
    source, expected = OVERRIDES[case]
    answer = printed(textwrap.dedent(source) + "print(call(answer))", way)
    assert answer == expected


@pytest.mark.parametrize("way", WAYS)
def test_the_scripts_class_arrives_although_its_metaclass_forbids_assignments(printed, way):
    """Its body is assigned to it through the metaclass's `__setattr__`, which a `class` statement skips."""
    rate = printed(
        """
        class Constant(type):
            def __setattr__(cls, name, value):
                raise AttributeError(f"{name} is a constant")

        class Rates(metaclass=Constant):
            BASE = 5

        def base():
            return Rates.BASE

        try:
            print(call(base))
        except AttributeError:
            print("refused")
        """,
        way,
    )
    assert rate == "5"


# The script's globals


@pytest.mark.parametrize(
    "undoing",
    [
        pytest.param("Swap.shock = 0.0", id="control"),
        pytest.param("Swap.shock = 0", id="set_back"),
        pytest.param("del Swap.shock", id="deleted"),
    ],
)
def test_an_executors_call_sees_that_the_script_has_undone_a_bump(printed, undoing):
    """A variable that a call no longer brings keeps its last value in the worker, so the bump stays."""
    prices = printed(
        f"""
        class Instrument:
            shock = 0

        class Swap(Instrument):
            pass

        def price():
            return int(100 + Swap.shock)

        with tenure.Executor(1) as pool:
            Swap.shock = 1
            bumped = pool.submit(price).result()
            {undoing}
            print(bumped, pool.submit(price).result())
        """,
        "executor",
    )
    assert prices == "101 100"


@pytest.mark.parametrize("way", [*POOLS, pytest.param("remote", id="control-remote")])
def test_a_bound_method_in_a_global_stays_bound_to_its_object(printed, way):
    """`draw` is bound to a copy of the generator, so the seed has no effect and all paths are equal."""
    distinct = printed(
        """
        import random

        GENERATOR = random.Random(0)
        draw = GENERATOR.random

        def path(seed):
            step = draw  # A local name is quicker in a loop.
            GENERATOR.seed(seed)
            return sum(step() for _ in range(10))

        print(len({call(path, seed) for seed in range(3)}))
        """,
        way,
    )
    assert distinct == "3"


@pytest.mark.parametrize("way", POOLS)
def test_a_bound_append_in_a_global_fills_its_list(printed, way):
    rows = printed(
        """
        ROWS = []
        emit = ROWS.append

        def collect():
            emit(1)
            return ROWS

        print(call(collect))
        """,
        way,
    )
    assert rows == "[1]"


@pytest.mark.parametrize("way", WAYS)
def test_numpys_nan_in_a_global_is_still_numpys_nan(printed, way):
    """It arrives as another float, which equals nothing, so `in` and a dict no longer find it."""
    kept = printed(
        """
        import numpy

        MISSING = [None, "", numpy.nan]

        def clean():
            return [it for it in (1.0, numpy.nan, None) if it not in MISSING]

        print(call(clean))
        """,
        way,
    )
    assert kept == "[1.0]"


@pytest.mark.parametrize("way", WAYS)
def test_a_global_that_is_its_own_dict_of_attributes_stays_one(printed, way):
    """After `self.__dict__ = self`, the copy's attributes and its items are two tables."""
    rate = printed(
        """
        class Settings(dict):
            def __init__(self, **values):
                super().__init__(**values)
                self.__dict__ = self

        SETTINGS = Settings(rate=1)

        def bumped():
            SETTINGS["rate"] = 2
            return SETTINGS.rate

        print(call(bumped))
        """,
        way,
    )
    assert rate == "2"


# Shared memory

VIEWS = {
    "control-array": "mapped",
    "records": "mapped.view([('price', 'f8')], numpy.recarray)",
    "attributes": "mapped.view(type('Prices', (numpy.ndarray,), {})); OUT.unit = 'GBP'",
    "masked": "numpy.ma.array(mapped)",
    "strided": "numpy.lib.stride_tricks.as_strided(mapped)",
    "frame": "pandas.DataFrame(mapped, copy=False)",
}


@pytest.mark.parametrize("way", POOLS)
@pytest.mark.parametrize("view", VIEWS)
def test_a_calls_write_to_a_mapped_file_arrives_or_raises(printed, tmp_path, view, way):
    """Only a plain array over the file was made read-only. Any other view was a copy that took the write."""
    outcome = printed(
        f"""
        import numpy
        {"import pandas" * (view == "frame")}

        mapped = numpy.memmap(os.environ["FILE"], "f8", "w+", shape=(2, 1))
        OUT = {VIEWS[view]}

        def fill():
            getattr(OUT, "iloc", OUT)[0, 0] = 7

        try:
            call(fill)
            print("written" if mapped[0, 0] == 7 else "dropped")
        except ValueError:
            print("refused")
        """,
        way,
        FILE=str(tmp_path / "prices"),
    )
    assert outcome != "dropped"


# Options, and small differences from the standard interfaces


@pytest.mark.parametrize("ending", [pytest.param("return", id="control"), "yield"])
def test_a_task_with_no_results_runs_or_is_refused(printed, tmp_path, ending):
    """With `num_returns=0`, a function that yields is accepted, and its body never runs."""
    outcome = printed(
        f"""
        import pathlib

        @tenure.remote(num_returns=0, num_cpus=2)
        def save(path):
            path.touch()
            {ending}

        path = pathlib.Path(os.environ["FILE"])
        try:
            save.remote(path)
        except TypeError:
            print("refused")
        else:
            for _ in range(20):  # These come after it, and need the same CPUs.
                tenure.get(tenure.remote(num_cpus=2)(int).remote())
            print("ran" if path.exists() else "skipped")
        """,
        "remote",
        FILE=str(tmp_path / "saved"),
    )
    assert outcome != "skipped"


@pytest.mark.parametrize("place", [pytest.param("parallel_config", id="control"), "Parallel"])
def test_joblibs_options_apply_or_are_refused(printed, place):
    """`Parallel` passes its other keywords to the backend, which drops them."""
    cpus = printed(
        """
        import joblib

        def cpus():
            return tenure.get_runtime_context().get_assigned_resources()["CPU"]

        calls = [joblib.delayed(cpus)()]
        try:
            if os.environ["PLACE"] == "Parallel":
                print(joblib.Parallel(backend="tenure", num_cpus=2)(calls))
            else:
                with joblib.parallel_config("tenure", num_cpus=2):
                    print(joblib.Parallel()(calls))
        except (TypeError, ValueError):
            print("refused")
        """,
        "remote",
        PLACE=place,
    )
    assert cpus in ("[2.0]", "refused")


@pytest.mark.parametrize("way", POOLS)
def test_a_calls_exit_keeps_its_class(printed, way):
    kind = printed(
        """
        class BadInput(SystemExit):
            pass

        def check():
            raise BadInput(3)

        try:
            call(check)
        except SystemExit as error:
            print(type(error).__name__)
        """,
        way,
    )
    assert kind == "BadInput"


@pytest.mark.parametrize("chunksize", [pytest.param("1", id="control"), "2"])
def test_the_results_of_map_can_be_closed(printed, chunksize):
    """That is how a program cancels the rest. The standard pool returns a generator for any `chunksize`."""
    can_close = printed(
        """
        with tenure.Executor(2) as pool:
            print(hasattr(pool.map(abs, range(4), chunksize=int(os.environ["CHUNKSIZE"])), "close"))
        """,
        "executor",
        CHUNKSIZE=chunksize,
    )
    assert can_close == "True"
