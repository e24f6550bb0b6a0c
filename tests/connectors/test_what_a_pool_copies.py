"""What `Pool` copies from its program, when, and at what cost."""

import pytest

OPEN_CASES = {
    "test_imap_does_not_read_a_large_global_that_no_call_uses[(lambda items: (step and it for it in items))]": "ripple-8",
}

HEAD = """
import time, tenure
from tenure.util.multiprocessing import Pool

tenure.init(num_cpus=2)

def seconds(function):
    def once():
        began = time.perf_counter()
        function()
        return time.perf_counter() - began
    return min(once() for _ in range(3))
"""


@pytest.mark.parametrize("given", ["model.TABLE", "dict(model.TABLE)"])
def test_an_initializer_has_the_object_that_it_was_given(script, tmp_path, given):
    (tmp_path / "model.py").write_text("TABLE = {}")
    source = f"""
import model

def begin(table):
    global RATES
    RATES = table

def rate():
    return RATES["usd"]

pools = []
for value in 1, 2:
    model.TABLE = dict(usd=value)
    pools.append(Pool(2, begin, ({given},)))
print([it.apply(rate) for it in pools])
"""
    assert script(HEAD + source).succeed() == "[1, 2]\n"


def test_an_initializer_has_a_modules_object_as_it_was(script, tmp_path):
    (tmp_path / "model.py").write_text("TABLE = {}")
    source = """
import model

def begin(table):
    global RATES
    RATES = table

tenure.send("model.TABLE")
model.TABLE["usd"] = 1
pool = Pool(2, begin, (model.TABLE,))
model.TABLE["usd"] = 2
print(pool.apply(lambda: RATES["usd"]))
"""
    assert script(HEAD + source).succeed() == "1\n"


@pytest.mark.parametrize(
    ("change", "outcome"),
    [
        ("pass", "3"),
        ("BOOK = None", "3"),
        ("BOOK.fee = 5", "StateError"),
        ("BOOK.rates[0] = 5", "StateError"),
    ],
)
def test_imap_notices_a_change_of_a_global_that_it_has_not_dared_to_pickle(script, change, outcome):
    source = f"""
import numpy, threading

class Book:
    def __init__(self):
        self.lock, self.fee, self.rates = threading.Lock(), 1, numpy.array([2])

    def __getstate__(self):
        return dict(vars(self), lock=None)

BOOK, changed = Book(), threading.Event()

def cost():
    return BOOK.fee + BOOK.rates[0]

with Pool(2) as pool:
    values = pool.imap(lambda it: it(), (cost for _ in "a" if changed.wait()))
    {change}
    changed.set()
    try:
        print(next(values))
    except tenure.exceptions.StateError:
        print("StateError")
"""
    assert script(HEAD + source).succeed() == f"{outcome}\n"


@pytest.mark.parametrize("size", [1, 2])
def test_calls_that_share_a_task_are_still_chunks_of_one(script, tmp_path, size):
    source = f"""
import threading
from multiprocessing.pool import MaybeEncodingError

def grow(row):
    row.append(0)
    return row

def note(item):
    with open({str(tmp_path / "notes")!r}, "a") as file:
        print(item, file=file)
    return 1 / (item - 150)

def error_of(function, items):
    try:
        pool.map(function, items, 1)
    except Exception as error:
        return type(error)

with Pool({size}) as pool:
    assert pool.map(grow, [[]] * 300, 1) == [[0]] * 300
    assert pool.starmap(pow, [(it, 2) for it in range(300)], 1) == [it**2 for it in range(300)]
    assert error_of(note, range(300)) is ZeroDivisionError
    assert error_of(lambda it: it == 150 and threading.Lock(), range(300)) is MaybeEncodingError
    assert error_of(id, [*range(150), threading.Lock()]) is TypeError
    unfinished = pool.map_async(time.sleep, [60] * 300, 1)
unfinished.wait()
assert not unfinished.successful()
"""
    script(HEAD + source).succeed()
    assert sorted(map(int, (tmp_path / "notes").read_text().split())) == [*range(300)]


@pytest.mark.parametrize("items", ["rows()", "[*rows()]"])
def test_imap_leaves_alone_what_only_its_iterator_uses(script, items):
    source = f"""
class Reader:
    def __init__(self):
        self.unread = [1, 2, 3]

    def __getstate__(self):  # It lets go of what is not to be saved, as some close a connection.
        self.unread = []
        return vars(self)

READER = Reader()

def rows():
    yield from READER.unread

with Pool(2) as pool:
    print(sum(pool.imap(abs, {items})))
"""
    assert script(HEAD + source).succeed() == "6\n"


@pytest.mark.parametrize(
    "shape",
    ["iter", "list", "(lambda items: (it for it in items))", "(lambda items: (step and it for it in items))"],
)
def test_imap_does_not_read_a_large_global_that_no_call_uses(script, shape):
    source = f"""
RESULTS = []

def step():
    RESULTS.extend(pool.imap(abs, {shape}(range(4))))

with Pool(2) as pool:
    alone = seconds(step)
    RESULTS += [[it, str(it)] for it in range(1_000_000)]
    print(seconds(step) / max(alone, 0.01))
"""
    assert float(script(HEAD + source).succeed()) < 10


@pytest.mark.parametrize("chunksize", [1, None])
def test_quick_calls_share_tasks(script, chunksize):
    source = f"""
def task(_):
    return tenure.get_runtime_context().get_task_id()

with Pool(2) as pool:
    print(len(set(pool.map(task, range(2000), {chunksize}))))
"""
    assert int(script(HEAD + source).succeed()) < 500


@pytest.mark.parametrize("items", ["frame", "[*frame]"])
def test_map_takes_all_the_items_whatever_the_length(script, items):
    source = f"""
import pandas

frame = pandas.DataFrame(dict(a=[0], b=[0], c=[0]))  # Its length counts rows, and it yields its columns' names.
with Pool(2) as pool:
    print(*pool.map(str.upper, {items}))
"""
    assert script(HEAD + source).succeed() == "A B C\n"


CHANGES_AFTER_IMAP = """
import numpy, pathlib

GATE, RATE = pathlib.Path(__file__).with_name("gate"), 1

def rate(_):
    while not GATE.exists():
        time.sleep(0.01)
    return RATE

class Model:
    factor = None

    def value(self, item):
        return rate(item) and self.factor

model = Model()
model.factor = 1
with Pool(2) as pool:
    values = pool.imap({function}, {items})
    {change} = 2
    GATE.touch()
    print(set(values))
"""


@pytest.mark.parametrize("items", ["numpy.arange(30)", "[1j] * 30", "[*numpy.arange(30)]", "[1] * 30"])
def test_imap_has_the_globals_of_its_start(script, items):
    source = CHANGES_AFTER_IMAP.format(function="rate", items=items, change="RATE")
    assert script(HEAD + source).succeed() == "{1}\n"


@pytest.mark.parametrize(
    "items",
    [
        "numpy.arange(30)",
        "[*numpy.arange(30)]",
        "iter(numpy.arange(30))",
        "enumerate(zip([Model] * 30, numpy.arange(30)))",
    ],
)
def test_imap_has_the_function_of_its_start(script, items):
    source = CHANGES_AFTER_IMAP.format(function="model.value", items=items, change="model.factor")
    assert script(HEAD + source).succeed() == "{1}\n"


def test_imap_reads_its_function_after_each_item_of_a_generator_as_the_standard_pool_does(script):
    source = """
import fractions

class Table(dict):
    def load(self):
        for it in range(1, 30):
            self[key := fractions.Fraction(1, it)] = it
            yield key

table = Table()
with Pool(2) as pool:
    print(sum(pool.imap(table.__getitem__, table.load())))
"""
    assert script(HEAD + source).succeed() == "435\n"


@pytest.mark.parametrize(
    "items",
    [
        "(size for _ in 'a')",
        "(lambda: len(ROWS) for _ in 'a')",
        "iter([size])",
        "rows()",
        "map(globals().get, ['size'])",
    ],
)
def test_an_item_of_an_iterator_may_bring_code_that_uses_a_large_global(script, items):
    source = f"""
ROWS = [[it] for it in range(100_000)]

def size():
    return len(ROWS)

def rows():
    import __main__
    yield getattr(__main__, "si" + "ze")

with Pool(2) as pool:
    print(*pool.imap(lambda it: it(), {items}))
"""
    assert script(HEAD + source).succeed() == "100000\n"
