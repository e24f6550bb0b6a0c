"""`tenure.util.multiprocessing.Pool` prints what the standard pool prints."""

import pytest

HEAD = """
import itertools, multiprocessing, os, pathlib, threading, time, tenure
if os.environ["POOL"] == "standard":
    Pool = multiprocessing.get_context("fork").Pool
else:
    from tenure.util.multiprocessing import Pool
    tenure.init(num_cpus=2)
GATE = pathlib.Path(__file__).with_name(os.environ["POOL"])

def inverse(x, top=1): return top / x
def begin(value): global BASE; BASE = value
def shifted(x): return BASE + x
def pid(_): return os.getpid()
def gated(x):
    while x == 0 and not GATE.exists():
        time.sleep(0.01)
    return x
def attempt(function, *args):
    try:
        print(function(*args))
    except Exception as error:
        print(type(error).__name__)
"""

PROGRAMS = {
    "calls and maps": """
with Pool(2, begin, (10,)) as pool:
    print(pool.apply(inverse, (2,), {"top": 3}), pool.map(shifted, iter(range(500))), pool.map(abs, []))
    print(pool.starmap(pow, [(2, 3), [3, 2]], 2), pool.starmap_async(pow, [(2, 5)]).get())
    attempt(pool.map, inverse, [1, 0, 2])
attempt(pool.map, abs, [1])
""",
    "callbacks": """
pool = Pool(2)
for submit, good, bad in (pool.apply_async, (2,), (0,)), (pool.map_async, [2], [0]):
    for args in good, bad:
        result = submit(inverse, args, callback=print, error_callback=lambda it: print(repr(it)))
        result.wait()
        print(result.ready(), result.successful())
attempt(pool.join)
pool.close()
pool.join()
""",
    "iterators": """
with Pool(2) as pool:
    values = pool.imap(inverse, [1, 0, 4])
    for _ in range(5):
        attempt(next, values)
    print(list(pool.imap(abs, range(-50, 0), 7)), sorted(pool.imap_unordered(abs, range(-50, 0), 3)))
    values = pool.imap(abs, (1 // it for it in (1, 0)))
    attempt(next, values), attempt(next, values)
    unordered = pool.imap_unordered(gated, [0, 1])
    print(next(unordered))
    attempt(unordered.next, 0.05)
    GATE.touch()
    print(list(unordered), list(itertools.islice(pool.imap(abs, itertools.count()), 3)))
""",
    "an iterator's calls have the state of its start": """
import decimal, fractions
decimal.getcontext().prec, BASE = 50, 10
def third(_): return decimal.Decimal(1) / 3, os.environ.get("DESK")
def after_the_changes(item):
    changed.wait()
    yield from [item] * 3
with Pool(2) as pool:
    changed = threading.Event()
    thirds = [pool.imap(third, after_the_changes(it)) for it in (1, fractions.Fraction(1))]
    changed.set()
    print([*map(list, thirds)])
    changed.clear()
    values = [pool.imap(third, after_the_changes(fractions.Fraction(1))), pool.imap(shifted, after_the_changes(1))]
    BASE, os.environ["DESK"] = 20, "rates"
    if os.environ["POOL"] != "standard":  # That reads one iterator at a time.
        pool.map(shifted, range(8))
    changed.set()
    print([*map(list, values)])
""",
    "an iterator's objects outlast a change of its function's global": """
import fractions
BASE, changed = 10, threading.Event()
with Pool(2) as pool:
    values = pool.imap(shifted, (fractions.Fraction(it) for it in range(3) if changed.wait()))
    BASE = 20
    changed.set()
    print(list(values))
""",
    "a list's objects have the state of the iterator's start": """
class Trade:
    def value(self): return BASE
def price(trade): return gated(0) + trade.value()
BASE = 10
with Pool(2) as pool:
    values = pool.imap(price, [Trade() for _ in range(12)])
    others = pool.imap(abs, [-1, threading.Lock(), -3])
    BASE = 20
    GATE.touch()
    print(list(values), next(others))
    attempt(next, others)
""",
    "a global that only an iterator's functions use is that of its start": """
def price(payoff): return payoff(1)
BASE, changed = 10, threading.Event()
with Pool(2) as pool:
    values = pool.imap(price, (shifted for _ in range(3) if changed.wait()))
    BASE = 20
    changed.set()
    print(list(values))
""",
    "an iterator's objects may count and draw as they are made": """
import functools, random
DRAWS, NUMBERS, BASE = random.Random(1), itertools.count(), 10
@functools.cache
def curve(number): return number % 3
class Trade:
    count: int = 0
    def __init__(self, shock):
        Trade.count += 1
        self.amount = shock + self.draw() + curve(next(NUMBERS))
    def draw(self): return DRAWS.random()
    @classmethod
    def shocked(cls): return cls(DRAWS.random())
    def value(self) -> float: return BASE * self.amount
def price(trade): return trade.value()
with Pool(2) as pool:
    print(list(pool.imap(price, (Trade.shocked() for _ in range(20)))))
""",
    "an iterator may filter its objects by a method that fills a cache": """
SQUARES = {}
class Trade:
    def __init__(self, size): self.size = size
    def value(self): return SQUARES.setdefault(self.size, self.size**2)
def price(trade): return trade.value()
with Pool(2) as pool:
    print(list(pool.imap(price, (it for it in map(Trade, range(5)) if it.value()))))
""",
    "join waits for what nobody has read": """
pool = Pool(2)
pool.imap(os.mkdir, (f"{GATE}{it}" for it in range(20)))
pool.map_async(os.mkdir, [f"{GATE}{it}" for it in range(20, 40)])
pool.close()
pool.join()
print(len(list(GATE.parent.glob(f"{GATE.name}[0-9]*"))))
""",
    "leaving stops a call that never ends": """
with Pool(2) as pool:
    result = pool.apply_async(gated, (0,))
    print(pool.apply(gated, (1,)))
    attempt(result.get, 0.05), attempt(result.successful)
pool.join()
""",
    "a large variable that only its objects use": """
RATES, changed = [2] * 100_000, threading.Event()
def rate(): return RATES[0]
def call(it): return it()
with Pool(2) as pool:
    values = pool.imap(call, (rate for _ in "a" if changed.wait()))
    RATES[0] = 3
    changed.set()
    print(list(values))
""",
    "a callback may submit, and wait for a later call": """
def wait_and_submit(_):
    gated(0)
    pool.apply_async(abs, (-1,), callback=lambda it: print(it) or done.set())
with Pool(1) as pool:
    done = threading.Event()
    pool.apply_async(abs, (1,), callback=wait_and_submit), pool.apply_async(GATE.touch)
    done.wait()
""",
    "an exit handler may wait for the calls": """
pool = Pool(2)
import atexit
atexit.register(lambda: (pool.close(), pool.join(), print(GATE.exists())))
pool.apply_async(time.sleep, (1,), callback=lambda _: GATE.touch())
""",
    "a value that cannot be pickled": """
def lock(_): return threading.Lock()
with Pool(2) as pool:
    attempt(pool.apply, lock, (1,)), attempt(pool.map, lock, range(9), 3), attempt(next, pool.imap(lock, [1]))
""",
    "workers are replaced": """
for processes in 1, 2:
    with Pool(processes, maxtasksperchild=1) as pool:
        print(len(set(pool.map(pid, range(4), 1))))
""",
}


_LARGE = "test_a_program_prints_the_same[a large variable that only its objects use]"
OPEN_CASES = {_LARGE: "ray-81"}
EXPECTED_ERRORS = {_LARGE: "RATES has changed since imap was called"}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_program_prints_the_same(script, name):
    standard, ours = (script(HEAD + PROGRAMS[name], POOL=it) for it in ("standard", "tenure"))
    assert ours.succeed() == standard.succeed()
    assert ours.stderr == ""


@pytest.mark.parametrize("change", ["BASE = 20", "RATES['usd'] = 3", "Trade.size = 4", "FEE = 5"])
def test_imap_has_the_earlier_value_of_a_variable_that_only_its_unread_objects_use(script, change):
    source = f"""
import functools
BASE, RATES, FEE, changed = 10, dict(usd=2), 1, threading.Event()
@functools.cache
def rate(): return RATES["usd"]
class Trade:
    size = 1
    def value(self): return BASE * rate() * self.size - self._fee
    @property
    def _fee(self): return FEE
def trades():
    yield Trade()
    changed.wait()
    yield Trade()
with Pool(2) as pool:
    values = pool.imap(lambda it: it.value(), trades())
    print(next(values))
    {change}
    changed.set()
    attempt(next, values)
"""
    assert script(HEAD + source, POOL="tenure").succeed() == "19\n19\n"


@pytest.mark.parametrize(("change", "second"), [("RATES = [3]", "2"), ("RATES[0] = 3", "StateError")])
def test_imap_raises_if_a_large_variable_changes_in_place_before_its_objects_need_it(script, change, second):
    source = f"""
RATES, changed = [2] * 100_000, threading.Event()
def rate(): return RATES[0]
with Pool(2) as pool:
    values = pool.imap(lambda it: it(), (rate for _ in "a" if changed.wait()))
    {change}
    changed.set()
    attempt(next, values)
"""
    assert script(HEAD + source, POOL="tenure").succeed() == f"{second}\n"


def test_the_results_of_a_terminated_pool_raise_and_call_no_callback(script):
    source = """
with Pool(2) as pool:
    results = [pool.map_async(gated, [0] * 9, 1, print, print), pool.apply_async(gated, (0,), {}, print, print)]
    values = pool.imap(gated, itertools.repeat(0))
for result in results:
    attempt(result.get)
attempt(next, values), attempt(next, values)
pool.join()
"""
    assert script(HEAD + source, POOL="tenure").succeed().split() == [
        *["CancelledError"] * 3,
        "StopIteration",
    ]


def test_a_pool_goes_on_after_a_callback_has_raised(script):
    source = """
with Pool(2) as pool:
    print(pool.apply_async(abs, (0,), callback=inverse).get(), pool.map_async(abs, [-1], 1, {}.pop).get())
"""
    program = script(HEAD + source, POOL="tenure")
    assert program.succeed() == "0 [1]\n" and "ZeroDivisionError" in program.stderr


def test_a_call_survives_its_workers_death(script):
    source = """
def once(x):
    if x == 3 and not GATE.exists():
        GATE.touch(), os._exit(1)
    return x
with Pool(2) as pool:
    print(list(pool.imap(once, range(6), 2)))
"""
    assert script(HEAD + source, POOL="tenure").succeed() == f"{[*range(6)]}\n"
