"""Pools, batches, the Dask scheduler and serializers, beside what they stand in for.

Each test asserts the right behaviour, and has a control that leaves its trigger out.
"""

import json
import textwrap

import pytest

ON_TENURE = """
import tenure
from tenure.util.multiprocessing import Pool

tenure.init(num_cpus=2)
"""
STANDARD = "from multiprocessing import Pool\n"


@pytest.fixture
def answer(script, tmp_path):
    """Runs a script beside its modules, and returns what it has left in `answer`."""

    def run(body, start=ON_TENURE, modules=None, **constants):
        for name, text in (modules or {}).items():
            (tmp_path / f"{name}.py").write_text(textwrap.dedent(text))
        values = "".join(f"{name} = {value!r}\n" for name, value in constants.items())
        first = f"import json, os, time\nos.chdir({str(tmp_path)!r})\n{values}"
        program = script(f"{first}{start}{textwrap.dedent(body)}\nprint(json.dumps(answer))\n")
        return json.loads(program.succeed(80).splitlines()[-1])

    return run


# plugs-1: calls that share a task run several times

BOOK = """
import numpy as np
from sklearn.ensemble import RandomForestRegressor

MODEL = RandomForestRegressor(30, random_state=0).fit(np.arange(200.0).reshape(100, 2), np.arange(100.0))
SKIPPED = []


def book(trade, change):
    if change == "the model" and trade % 10 == 9:
        MODEL.set_params(n_jobs=1)
    if change == "a list" and trade % 10 == 9:
        SKIPPED.append(trade)
    with open("ledger.txt", "a") as file:
        print(trade, file=file)
"""
BOOKING = """
import functools

import joblib

import book

call, trades = functools.partial(book.book, change=CHANGE), range(200)
if WAY == "Pool.map":
    with Pool(2) as pool:
        pool.map(call, trades)
elif WAY == "Executor.map":
    with tenure.Executor(2) as pool:
        list(pool.map(call, trades, chunksize=25))
elif WAY == "joblib":
    joblib.Parallel(2, backend="tenure", batch_size=25, pre_dispatch="all")(map(joblib.delayed(call), trades))
else:
    tenure.get(tenure.remote(call).map(trades, chunksize=25))
answer = len(open("ledger.txt").readlines())
"""
WAYS = ["Pool.map", "Executor.map", "joblib", "f.map"]


@pytest.mark.parametrize("change", ["the model", "a list"])
@pytest.mark.parametrize("way", WAYS)
def test_plugs_1_each_call_runs_once_on_a_healthy_cluster(answer, way, change):
    assert answer(BOOKING, modules={"book": BOOK}, WAY=way, CHANGE=change) == 200


@pytest.mark.parametrize("way", WAYS)
def test_control_plugs_1_calls_that_change_nothing_run_once(answer, way):
    assert answer(BOOKING, modules={"book": BOOK}, WAY=way, CHANGE=None) == 200


# plugs-2: a task that has taken an item from a queue is run again

MARKET = """
import functools

DAY = 0


def set_day(day):
    global DAY
    DAY = day


@functools.cache
def discount(years):
    return (1.02 + DAY / 1000) ** -years
"""
CONSUMING = """
from tenure.util.queue import Queue

import market


def consume(queue, day):
    trade = queue.get()
    market.set_day(day)
    return trade, market.discount(5)


queue, task = Queue(), tenure.remote(max_retries=0)(consume)
queue.put_nowait_batch(range(20))
with tenure.Executor(2) as pool:
    if WAY == "task":
        taken = [tenure.get(task.remote(queue, day))[0] for day in DAYS]
    else:
        taken = [pool.submit(consume, queue, day).result()[0] for day in DAYS]
answer = sorted(taken + queue.get_nowait_batch(queue.size()))
"""


@pytest.mark.parametrize("way", ["task", "Executor"])
def test_plugs_2_no_item_of_a_queue_is_lost_on_a_healthy_cluster(answer, way):
    assert answer(CONSUMING, modules={"market": MARKET}, WAY=way, DAYS=[0, 0, 0, 1, 0, 1]) == [*range(20)]


@pytest.mark.parametrize("way", ["task", "Executor"])
def test_control_plugs_2_no_task_changes_the_day(answer, way):
    assert answer(CONSUMING, modules={"market": MARKET}, WAY=way, DAYS=[0] * 6) == [*range(20)]


# plugs-3: a global that has a serializer keeps a task's change

SHOCKING = """
import joblib
import QuantLib as ql

tenure.util.register_serializer(ql.SimpleQuote, serializer=lambda it: it.value(), deserializer=ql.SimpleQuote)
SPOT = ql.SimpleQuote(100.0)


def shocked(shock):
    SPOT.setValue(SPOT.value() + shock)
    return SPOT.value()


task = tenure.remote(shocked)
if WAY == "tasks":
    answer = [tenure.get(task.remote(it)) for it in SHOCKS]
elif WAY == "joblib":
    parallel = joblib.Parallel(2, backend="tenure", batch_size=3, pre_dispatch="all")
    answer = parallel(map(joblib.delayed(shocked), SHOCKS))
else:
    answer = tenure.get(task.map(SHOCKS, chunksize=WAY))
"""
ONE_CPU = "import tenure\nimport tenure.util\n\ntenure.init(num_cpus=1)\n"


@pytest.mark.parametrize(
    ("way", "shocks"), [("tasks", [0, 0, 0, 1, 0, 1]), (3, [1] * 6), ("joblib", [1] * 60)]
)
def test_plugs_3_a_change_to_a_global_with_a_serializer_ends_with_its_call(answer, way, shocks):
    assert answer(SHOCKING, ONE_CPU, WAY=way, SHOCKS=shocks) == [100 + it for it in shocks]


@pytest.mark.parametrize("way", ["tasks", 1])
def test_control_plugs_3_each_call_is_a_task_that_changes_the_quote(answer, way):
    assert answer(SHOCKING, ONE_CPU, WAY=way, SHOCKS=[1] * 6) == [101] * 6


# plugs-4: imap reads a list of built-in values late

LATE_ROWS = """
import types


def value(row):
    time.sleep(0.02)
    row = row if type(row) is dict else vars(row)
    return row["amount"] * row["rate"]


make = dict if KIND == "dict" else types.SimpleNamespace
rows = [make(amount=it, rate=1) for it in range(100)]
with Pool(2) as pool:
    values = pool.imap(value, rows)
    time.sleep(0.1)
    if CHANGE == "clear":
        rows.clear()
    for row in rows:
        (row if type(row) is dict else vars(row))["rate"] = 2
    answer = list(values)
"""


@pytest.mark.parametrize("change", ["clear", "next scenario"])
def test_plugs_4_imap_copies_a_list_of_dicts_at_once(answer, change):
    assert answer(LATE_ROWS, KIND="dict", CHANGE=change) == [*range(100)]


@pytest.mark.parametrize("change", ["clear", "next scenario"])
def test_control_plugs_4_a_list_of_objects(answer, change):
    assert answer(LATE_ROWS, KIND="object", CHANGE=change) == [*range(100)]


# plugs-5: the calls in a chunk of imap see each other's changes

CONFIG = """
SETTINGS = {"rate": 1}


def price(trade):
    if trade == 0:
        SETTINGS["rate"] = 5
    return SETTINGS["rate"]
"""
CHUNKS = """
import config

with Pool(2) as pool:
    answer = list(getattr(pool, METHOD)(config.price, range(8), SIZE))
"""


def test_plugs_5_a_change_to_a_module_ends_with_its_call_of_imap(answer):
    assert answer(CHUNKS, modules={"config": CONFIG}, METHOD="imap", SIZE=4) == [5, *[1] * 7]


@pytest.mark.parametrize(("method", "size"), [("imap", 1), ("map", 4)])
def test_control_plugs_5_no_chunks_or_map(answer, method, size):
    assert answer(CHUNKS, modules={"config": CONFIG}, METHOD=method, SIZE=size) == [5, *[1] * 7]


# plugs-6: one error drops the other calls of Pool.map

REPORTS = """
def write(number):
    if number == 0:
        raise ValueError("bad input")
    time.sleep(0.05)
    open(f"reports/{number}", "w").close()


os.mkdir("reports")
pool = Pool(2)
pool.map_async(write, range(40), chunksize=1, error_callback=print)
pool.close()
pool.join()
answer = len(os.listdir("reports"))
"""


def test_plugs_6_the_other_calls_of_a_map_run_after_an_error(answer):
    assert answer(REPORTS) == 39


def test_control_plugs_6_the_standard_pool(answer):
    assert answer(REPORTS, STANDARD) == 39


# plugs-7: a Pool takes its initializer's arguments at its first call

SHARDS = """
def start(table):
    global TABLE
    TABLE = table


def look_up(key):
    return TABLE.get(key, 0)


table = {"EUR": 1, "USD": 2}
with Pool(2, start, (table,)) as pool:
    table.clear()  # The workers have it now.
    answer = pool.map(look_up, ["EUR", "USD"])
"""


def test_plugs_7_the_initializer_has_its_arguments_as_when_the_pool_was_made(answer):
    assert answer(SHARDS) == [1, 2]


def test_control_plugs_7_the_standard_pool(answer):
    assert answer(SHARDS, STANDARD) == [1, 2]


# plugs-8: the callbacks of map_async run at the same time

TOTALS = """
def add(values):
    with open("total.txt") as file:
        total = int(file.read() or 0)
    time.sleep(0.05)
    with open("total.txt", "w") as file:
        file.write(str(total + sum(values)))


open("total.txt", "w").close()
with Pool(2) as pool:
    for result in [pool.map_async(abs, range(10), callback=add) for _ in range(8)]:
        result.wait()
answer = int(open("total.txt").read())
"""


def test_plugs_8_a_pools_callbacks_run_one_at_a_time(answer):
    assert answer(TOTALS) == 8 * 45


def test_control_plugs_8_the_standard_pool(answer):
    assert answer(TOTALS, STANDARD) == 8 * 45


# plugs-9: a later call overtakes those of imap in a pool of one

IN_TURN = """
TOTAL = 0


def add(amount):
    global TOTAL
    TOTAL += amount


def total():
    return TOTAL


with Pool(1) as pool:
    pool.imap(add, range(100))
    answer = pool.apply(total)
"""


def test_plugs_9_a_pool_of_one_runs_its_calls_in_order(answer):
    assert answer(IN_TURN) == 4950


def test_control_plugs_9_the_standard_pool(answer):
    assert answer(IN_TURN, STANDARD) == 4950


# plugs-10: what Dask writes is lost with no error

WRITING = """
import dask.array as da
import dask.dataframe as dd
import pandas as pd

import tenure
import tenure.dask


def write(value):
    if TARGET == "npy":
        da.to_npy_stack("stack", da.full(4, value, chunks=2))
    else:
        dd.from_pandas(pd.DataFrame({"v": [value] * 4}), npartitions=2).to_parquet(TARGET)


os.mkdir("job")
os.chdir("job")
write(1)  # Last night's output.
tenure.init(num_cpus=2, runtime_env={"working_dir": "."} if SENDS_FOLDER else None)
try:
    with dask.config.set(scheduler=tenure.dask.get):
        write(2)
except (OSError, ValueError):
    answer = "refused"
else:
    answer = (da.from_npy_stack("stack") if TARGET == "npy" else dd.read_parquet(TARGET).v).compute().tolist()
"""


@pytest.mark.parametrize(("target", "sends_folder"), [("npy", True), ("memory://table", False)])
def test_plugs_10_a_graphs_output_reaches_its_caller_or_is_refused(answer, target, sends_folder):
    assert answer(WRITING, "import dask\n", TARGET=target, SENDS_FOLDER=sends_folder) in ("refused", [2] * 4)


@pytest.mark.parametrize(("target", "sends_folder"), [("npy", False), ("table", True)])
def test_control_plugs_10_no_working_dir_or_parquet_files(answer, target, sends_folder):
    assert answer(WRITING, "import dask\n", TARGET=target, SENDS_FOLDER=sends_folder) == [2] * 4


# plugs-11: writes to shared memory behind ctypes are lost

FILLING = """
import ctypes
import mmap

import numpy as np

MEMORY = mmap.mmap(-1, 32)
OUT = np.ctypeslib.as_array((ctypes.c_double * 4).from_buffer(MEMORY)) if CTYPES else np.frombuffer(MEMORY)


def fill(at):
    OUT[at] = at + 1


try:
    with Pool(2) as pool:
        pool.map(fill, range(4))
except ValueError:
    answer = "refused"
else:
    answer = OUT.tolist()
"""


def test_plugs_11_a_write_to_shared_memory_arrives_or_raises(answer):
    assert answer(FILLING, CTYPES=True) in ("refused", [1, 2, 3, 4])


def test_control_plugs_11_without_ctypes(answer):
    assert answer(FILLING, CTYPES=False) == "refused"


def test_control_plugs_11_the_standard_pool(answer):
    assert answer(FILLING, STANDARD, CTYPES=True) == [1, 2, 3, 4]


# plugs-12: joblib's calls share a large masked array

BUMPING = """
import joblib
import numpy as np


def bump(array):
    array += 1
    return float(array[0])


array = (np.ma.zeros if IS_MASKED else np.zeros)(200_000)
parallel = joblib.Parallel(2, backend="tenure", batch_size=5, pre_dispatch="all")
answer = max(parallel(joblib.delayed(bump)(array) for _ in range(100)))
"""


def test_plugs_12_each_call_has_its_own_copy_of_a_large_masked_array(answer):
    assert answer(BUMPING, IS_MASKED=True) == 1


def test_control_plugs_12_a_plain_array(answer):
    assert answer(BUMPING, IS_MASKED=False) == 1


# plugs-13: an exception that is false becomes the value None

PROBLEMS = """
class Problems(Exception):
    def __len__(self):
        return len(self.args[1:])


def check():
    raise Problems("no data")


with Pool(2) as pool:
    try:
        answer = pool.apply(check)
    except Problems:
        answer = "raised"
"""


def test_plugs_13_apply_raises_an_exception_that_has_no_length(answer):
    assert answer(PROBLEMS) == "raised"


def test_control_plugs_13_the_standard_pool(answer):
    assert answer(PROBLEMS, STANDARD) == "raised"


# plugs-14: asyncio.timeout does nothing after an async generator's first item

TICKS = """
import asyncio


async def ticks():
    async with asyncio.timeout(1):
        for number in range(YIELDS_FIRST):
            yield number
        await asyncio.sleep(3)
        yield "late"


answer = []
try:
    for handle in tenure.remote(ticks).remote():
        answer.append(tenure.get(handle))
except TimeoutError:
    answer.append("timed out")
"""


def test_plugs_14_an_async_generators_timeout_holds_after_a_yield(answer):
    assert answer(TICKS, YIELDS_FIRST=1) == [0, "timed out"]


def test_control_plugs_14_before_the_first_yield(answer):
    assert answer(TICKS, YIELDS_FIRST=0) == ["timed out"]


# plugs-15: a serializer is skipped, or is used twice

TRIPS = """
import numpy as np
import pandas as pd

import tenure.util

kind, make, read = {
    "array": (np.ndarray, lambda it: np.array([it]), lambda it: int(it[0])),
    "frame": (pd.DataFrame, lambda it: pd.DataFrame({"a": [it]}), lambda it: int(it.a[0])),
}[KIND]
tenure.util.register_serializer(kind, serializer=read, deserializer=lambda it: make(it + 1))  # It counts trips.
VALUE = make(0)
with tenure.Executor(2) as pool:
    answer = {
        "argument": lambda: tenure.get(tenure.remote(read).remote(make(0))),
        "result": lambda: read(tenure.get(tenure.remote(make).remote(0))),
        "put": lambda: read(tenure.get(tenure.put(make(0)))),
        "global": lambda: pool.submit(lambda: read(VALUE)).result(),
        "item": lambda: tenure.get(tenure.remote(read).map([make(0), make(0)], chunksize=2))[0],
        "lone item": lambda: tenure.get(tenure.remote(read).map([make(0), make(0)], chunksize=1))[0],
    }[PATH]()
"""


@pytest.mark.parametrize(
    ("kind", "path"), [("array", "result"), ("array", "put"), ("frame", "global"), ("frame", "item")]
)
def test_plugs_15_a_value_goes_through_its_serializer_once(answer, kind, path):
    assert answer(TRIPS, KIND=kind, PATH=path) == 1


@pytest.mark.parametrize(
    ("kind", "path"), [("array", "argument"), ("frame", "result"), ("frame", "lone item")]
)
def test_control_plugs_15_other_paths(answer, kind, path):
    assert answer(TRIPS, KIND=kind, PATH=path) == 1


# plugs-16: a module's variable that has a serializer cannot be sent

SPOTS = "import QuantLib as ql\n\nSPOT = ql.SimpleQuote(100.0)\n"
SENDING = """
import QuantLib as ql

tenure.util.register_serializer(ql.SimpleQuote, serializer=lambda it: it.value(), deserializer=ql.SimpleQuote)
if IS_IN_A_MODULE:
    import spots

    tenure.send("spots.SPOT")
    read = lambda: spots.SPOT.value()
else:
    SPOT = ql.SimpleQuote(100.0)
    read = lambda: SPOT.value()
try:
    answer = tenure.get(tenure.remote(read).remote())
except tenure.exceptions.StateError as error:
    answer = str(error)
"""


def test_plugs_16_a_modules_variable_travels_by_its_serializer(answer):
    assert answer(SENDING, ONE_CPU, {"spots": SPOTS}, IS_IN_A_MODULE=True) == 100


def test_control_plugs_16_a_global_of_the_script(answer):
    assert answer(SENDING, ONE_CPU, {"spots": SPOTS}, IS_IN_A_MODULE=False) == 100


# plugs-17: an item's BaseException fails its neighbours

ABORTING = """
class Abort(BaseException if IS_BASE else Exception):
    pass


def check(number):
    if number == 3:
        raise Abort
    return number


batch = tenure.remote(check).map(range(6), chunksize=6)
answer = [it if type(it) is int else "error" for it in batch.values(return_exceptions=True)]
"""


def test_plugs_17_an_items_base_exception_spares_the_others(answer):
    assert answer(ABORTING, IS_BASE=True) == [0, 1, 2, "error", 4, 5]


def test_control_plugs_17_an_ordinary_exception(answer):
    assert answer(ABORTING, IS_BASE=False) == [0, 1, 2, "error", 4, 5]


# plugs-18: an open Executor misses two kinds of change to the script

CHANGES = """
import enum


class Desk(enum.Enum):
    RATES = [1]


def fee():
    return 1


def read():
    return [Desk.RATES.value[0], fee()]


with tenure.Executor(2) as pool:
    if IS_USED_BEFORE:
        pool.submit(read).result()
    Desk.RATES.value[0] = 2
    fee.__code__ = (lambda: 2).__code__
    answer = pool.submit(read).result()
"""


def test_plugs_18_an_executor_follows_changes_to_code_and_to_an_enums_value(answer):
    assert answer(CHANGES, IS_USED_BEFORE=True) == [2, 2]


def test_control_plugs_18_the_executors_first_call(answer):
    assert answer(CHANGES, IS_USED_BEFORE=False) == [2, 2]


# plugs-19: a new graph is refused after the script has changed between two graphs

SCENARIOS = """
import dask

import tenure.dask

CURVE = {"rate": 0}


class Model:
    shock = 0

    def __init__(self):
        self.curve = CURVE

    def price(self):
        return (self.curve["rate"] + CURVE["rate"]) / 2 + self.shock


def price(model):
    return model.price()


if HAS_MADE_A_TASK:
    tenure.get(tenure.remote(price).remote(tenure.remote(lambda: Model()).remote()))
answer = []
for scenario in range(3):
    if CHANGE == "attribute":
        Model.shock = scenario
    else:
        CURVE["rate"] = scenario
    try:
        if WAY == "Dask":
            answer.append(dask.delayed(price)(dask.delayed(Model)()).compute(scheduler=tenure.dask.get))
        else:
            answer.append(tenure.get(tenure.remote(price).remote(tenure.remote(lambda: Model()).remote())))
    except tenure.exceptions.StateError:
        answer.append("StateError")
"""


@pytest.mark.parametrize("change", ["attribute", "global"])
def test_plugs_19_each_graph_has_the_script_as_it_is_at_compute(answer, change):
    assert answer(SCENARIOS, WAY="Dask", CHANGE=change, HAS_MADE_A_TASK=True) == [0, 1, 2]


@pytest.mark.parametrize(("way", "has_made_a_task"), [("tasks", True), ("Dask", False)])
def test_control_plugs_19_only_tasks_or_only_graphs(answer, way, has_made_a_task):
    assert answer(SCENARIOS, WAY=way, CHANGE="attribute", HAS_MADE_A_TASK=has_made_a_task) == [0, 1, 2]


OPEN_CASES = {
    "test_plugs_15_a_value_goes_through_its_serializer_once[frame-item]": "plugs-15",
}
