"""A call that changes what a cache reads gets a fork's value or raises. Its effects never happen twice."""

import json

import pytest

MARKET = """
import decimal, functools
DAY, MODEL = 0, None

def set_day(day):
    global DAY
    DAY = day

@functools.cache
def discount():
    return DAY

@functools.cache
def digits():
    return decimal.getcontext().prec - 28

def model():
    global MODEL
    if MODEL is None:
        MODEL = [DAY]
    return MODEL
"""
PROGRAM = """
import decimal, json, os, tenure
os.chdir(os.path.dirname(__file__))
import market

def book(number):
    with open("ledger", "a") as file:
        print(number, file=file)

def call(number, day):
    {body}

def outcome(read):
    try:
        return read()
    except tenure.exceptions.StateError:
        return "refused"

tenure.init(num_cpus=1)
days = [0, 0, 0, 0, 1, 0, 1]
if "{way}" == "tasks":
    task = tenure.remote(call)
    values = [outcome(lambda: tenure.get(task.remote(*it))) for it in enumerate(days)]
elif "{way}" == "batch":
    values = outcome(lambda: tenure.get(tenure.remote(call).map(range(7), days, chunksize=7)))
else:
    with tenure.Executor(2) as pool:
        values = outcome(lambda: list(pool.map(call, range(7), days, chunksize=7)))
print(json.dumps([values, sorted(map(int, open("ledger")))]))
"""
DAYS = [0, 0, 0, 0, 1, 0, 1]


@pytest.fixture(params=["tasks", "batch", "pool"])
def run(request, script, tmp_path):
    def run(body):
        (tmp_path / "market.py").write_text(MARKET)
        return json.loads(script(PROGRAM.format(body=body, way=request.param)).succeed().splitlines()[-1])

    return run


@pytest.mark.parametrize(
    ("body", "values"),
    [
        ("book(number); market.set_day(day); return market.discount()", DAYS),
        ("book(number); decimal.getcontext().prec += day; return market.digits()", DAYS),
        ("book(number); found = market.discount(); market.set_day(day); return found", [0] * 7),
        ("book(number); market.set_day(day); return day or market.discount()", DAYS),
        (
            "market.discount(); market.set_day(day); found = market.discount(); book(number); return found",
            [0] * 7,
        ),
    ],
    ids=[
        "a variable",
        "a setting",
        "a change after the look-up",
        "no look-up",
        "a look-up before the effect",
    ],
)
def test_each_call_has_the_value_of_a_fork_and_its_effect_once(run, body, values):
    assert run(body) == [values, [*range(7)]]


def test_a_call_that_may_have_acted_on_a_stale_singleton_raises_and_is_not_repeated(run):
    values, ledger = run("market.set_day(day); found = market.model()[0]; book(number); return found")
    assert values == "refused" or values[:5] == [0, 0, 0, 0, "refused"]
    assert ledger == sorted(set(ledger))


REFUSED_LATE = """
import os, tenure
from tenure.util.queue import Queue
os.chdir(os.path.dirname(__file__))
import draws

def act(queue):
    {effect}
    return draws.SEEDED.random()

tenure.init(num_cpus=1)
queue = Queue()
tenure.get(tenure.remote(lambda: draws.__name__).remote())
try:
    tenure.get(tenure.remote(act).remote(queue))
except tenure.exceptions.StateError:
    print(len(queue) + (os.path.exists("ledger") and os.path.getsize("ledger")))
"""


@pytest.mark.parametrize(
    "effect",
    [
        pytest.param("queue.put(1)", id="an actor"),
        pytest.param("with open('ledger', 'a') as file: file.write('1')", id="a file"),
        pytest.param("os.system('printf 1 >> ledger')", id="a command"),
        pytest.param("tenure.get(tenure.remote(os.system).remote('printf 1 >> ledger'))", id="a child"),
        pytest.param(
            "import ctypes; c = ctypes.CDLL(None); "
            "c.write(fd := c.open(b'ledger', 0o2101, 0o644), b'1', 1); c.close(fd)",
            id="native code",
        ),
    ],
)
def test_a_task_that_is_refused_after_its_effect_is_not_repeated(script, tmp_path, effect):
    (tmp_path / "draws.py").write_text("import random\nSEEDED = random.Random(1)\n")
    assert script(REFUSED_LATE.format(effect=effect)).succeed().strip() == "1"


REFUSED_AT_AN_IMPORT = """
import os, tenure
os.chdir(os.path.dirname(__file__))

def book():
    with open("ledger", "a") as file:
        file.write("1")

def plain():
    book()
    import late

def shocked():
    os.makedirs(".", exist_ok=True)
    {before}
    os.environ["SHOCK"] = "up"
    import late
    {after}
    return late.SHOCK

tenure.init(num_cpus=1)
for _ in range(20):
    tenure.get(tenure.remote(plain).remote())
os.remove("ledger")
try:
    print(tenure.get(tenure.remote(shocked).remote()), open("ledger").read())
except tenure.exceptions.StateError as error:
    print(*error.variables, open("ledger").read())
"""


@pytest.mark.parametrize(
    ("before", "after", "outcome"),
    [("", "book()", "up 1"), ("book()", "", "late 1")],
    ids=["after", "before"],
)
def test_a_refusal_that_a_fresh_worker_can_mend_never_doubles_an_effect(
    script, tmp_path, before, after, outcome
):
    (tmp_path / "late.py").write_text("import os\nSHOCK = os.environ.get('SHOCK')\n")
    assert script(REFUSED_AT_AN_IMPORT.format(before=before, after=after)).succeed().strip() == outcome


def test_an_earlier_tasks_open_file_is_no_effect_of_a_task_that_is_refused_as_it_starts(script, tmp_path):
    (tmp_path / "sink.py").write_text("FILES = []")
    (tmp_path / "market.py").write_text("TABLE = {}")
    source = f"""
        import tenure, market, sink
        tenure.local("sink.FILES")
        tenure.init(num_cpus=1)
        tenure.get(tenure.remote(lambda: len(market.TABLE)).remote())
        tenure.get(tenure.remote(lambda: sink.FILES.append(open({str(tmp_path / "rows")!r}, "a"))).remote())
        market.TABLE["rate"] = 1
        print(tenure.get(tenure.remote(lambda: len(sink.FILES)).remote()))
    """
    assert script(source).succeed() == "0\n"
