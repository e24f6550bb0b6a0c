"""Sound pricing programs with caches, each of which must do what a plain loop does."""

import sys
import textwrap

import pytest


@pytest.fixture
def run(script, tmp_path, monkeypatch):
    """Runs a driver beside a module `lib`. Returns its output, or "refused" after a `StateError`."""
    monkeypatch.chdir(tmp_path)

    def play(source, lib="", cpus=1):
        imports = "import functools, os, random, time\n"
        (tmp_path / "lib.py").write_text(imports + textwrap.dedent(lib))
        start = f"{imports}import tenure, lib\nfrom tenure import get, remote\ntenure.init(num_cpus={cpus})\n"
        program = script(start + textwrap.dedent(source))
        if program.exit_code(80):
            assert "StateError" in program.stderr, program.stderr
            return "refused"
        return program.stdout.strip()

    return play


def case(trigger, control):
    return pytest.mark.parametrize("part", [trigger, control], ids=["trigger", "control"])


# Random numbers

COUNT_OF_DISTINCT = "print(len({*get([remote(lib.price).remote() for _ in range(6)])}))"


@case(("pass", "shock.cache_clear()"), ("shock.cache_clear()", "pass"))
def test_1_a_task_that_clears_its_shocks_leaves_other_numbers_to_the_next(run, part):
    lib = f"""
        @functools.cache
        def shock(day): return random.gauss()
        def price():
            {part[0]}
            path = shock(0)
            {part[1]}
            return path
    """
    assert run(COUNT_OF_DISTINCT, lib) == "6"


@case("@functools.lru_cache", "")
def test_1_paths_that_are_longer_than_their_cache_differ(run, part):
    lib = f"""
        {part}
        def shock(day): return random.gauss()
        def price(): return sum(map(shock, range(252)))
    """
    assert run(COUNT_OF_DISTINCT, lib) == "6"


@case("@functools.cache", "")
def test_1_a_calibration_that_is_tried_again_has_another_start(run, part):
    lib = f"""
        {part}
        def calibrate(): raise ArithmeticError(random.random())
        def count_starts():
            starts = set()
            for _ in range(5):
                try: calibrate()
                except ArithmeticError as error: starts.add(error.args)
            return len(starts)
    """
    assert run("print(get(remote(lib.count_starts).remote()))", lib) == "5"


@case("random.getrandbits(64)", "os.urandom(8).hex()")
def test_2_workers_that_draw_a_name_for_their_file_lose_no_row(run, part):
    lib = f"""
        @functools.cache
        def own_file():
            open(name := f"part-{{{part}}}.csv", "w").close()
            return name
        def price(trade):
            with open(own_file(), "a") as file: print(trade, file=file)
    """
    source = """
        import glob
        task = remote(max_calls=2)(lib.price)
        for trade in range(6): get(task.remote(trade))
        print(sum(len(open(it).readlines()) for it in glob.glob("part-*")))
    """
    assert run(source, lib) in ("6", "refused")


MODEL = """
class Model:
    @functools.cached_property
    def shocks(self): return random.random()
MODEL = Model()
"""
SHOCKS = {
    "a row without a field": MODEL
    + "def row(it, hidden): fields = dict(vars(it)); fields.pop(hidden, None); return fields\n"
    + "def price(): row(Model(), 'book'); return MODEL.shocks",
    "a reset that never runs": MODEL
    + "def reset(): del MODEL.shocks\ndef price(is_new=False): is_new and reset(); return MODEL.shocks",
    "a key with an equality": """
class Currency:
    def __eq__(self, other): return True
    def __hash__(self): return 1
@functools.cache
def shocks(currency): return random.random()
def price(): return shocks(Currency())""",
    "a thread": """
from concurrent.futures import ThreadPoolExecutor
@functools.cache
def shocks(): return random.random()
def price():
    with ThreadPoolExecutor(1) as pool: return pool.submit(shocks).result()""",
    "control": MODEL + "def price(): return MODEL.shocks",
}


@pytest.mark.parametrize("kind", SHOCKS)
def test_4_all_tasks_have_one_cached_table_of_shocks(run, kind):
    assert run(COUNT_OF_DISTINCT, SHOCKS[kind]) in ("1", "refused")


@case("@functools.cache", "")
def test_8_a_state_that_is_put_back_gives_common_numbers(run, part):
    lib = f"""
        {part}
        def price(spot): return spot + random.random()
        def delta():
            state, base = random.getstate(), price(100)
            random.setstate(state)
            return round(price(101) - base, 6)
    """
    assert run("print(get(remote(lib.delta).remote()))", lib) in ("1.0", "refused")


@case("@functools.cache", "")
def test_9_a_seed_in_a_cached_function_holds_for_the_next_draw(run, part):
    lib = f"""
        {part}
        def model(spot): random.seed(42); return [spot]
        def is_seeded(spot): model(spot); return random.random() == random.Random(42).random()
    """
    assert run("print(get(remote(lib.is_seeded).remote(100)))", lib) in ("True", "refused")


# A bump after the base case

FUNCTION = """
RATE = 1
@functools.cache
def rate(): return RATE
def bumped(new):
    global RATE
    old, RATE = RATE, new
    rate.cache_clear()
    try: return rate()
    finally: RATE = old; rate.cache_clear()
"""
PROPERTY = """
class Curve:
    quote = 1
    @functools.cached_property
    def rate(self): return self.quote
    def move(self, quote): self.quote = quote; self.__dict__.pop("rate", None)
CURVE = Curve()
def rate(): return CURVE.rate
def bumped(new):
    CURVE.move(new)
    try: return rate()
    finally: CURVE.move(1)
"""
IMPORT = "from lib import rate, bumped\n"
BUMPS = {"script": (FUNCTION, ""), "module": (IMPORT, FUNCTION), "property": (IMPORT, PROPERTY)}


@case("rate()", "")
@pytest.mark.parametrize("kind", BUMPS)
def test_3_a_task_may_clear_and_reprice_what_the_driver_has_priced(run, kind, part):
    start, lib = BUMPS[kind]
    assert run(f"{start}{part}\nprint(get([remote(bumped).remote(it) for it in (2, 3)]))", lib) == "[2, 3]"


# Costs


@case("tuple(map(float, range(10_000)))", "(0.0,)")
def test_6_a_miss_with_a_curve_in_its_key_costs_little_more_than_its_hash(run, part):
    lib = f"""
        @functools.cache
        def discount(curve, day): return day
        def cost_of(function, curve):
            began = time.thread_time()
            for day in range(200): function(curve, day)
            return time.thread_time() - began
        def is_cheap():
            curve = {part}
            return cost_of(discount, curve) < 10 * cost_of(lambda *key: hash(key), curve) + 0.1
    """
    assert run("print(get(remote(lib.is_cheap).remote()))", lib) == "True"


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="later versions count only Python's frames")
@case("annuity(2)", "")
def test_5_a_scripts_cached_function_recurses_as_deeply_as_in_the_driver(run, part):
    source = f"""
        @functools.cache
        def annuity(years): return years and 1 + annuity(years - 1)
        def price():
            try: return annuity(360)
            except RecursionError: return None
        {part}
        print(get(remote(price).remote()))
    """
    assert run(source) == "360"


@case("discount(day)", "pass")
def test_10_a_driver_that_fills_its_cache_does_not_send_the_book_again(run, part):
    source = f"""
        class Book:
            def __reduce__(self): return lib.load, ()
        BOOK = Book()
        @functools.cache
        def discount(day): return 0.99**day
        price = remote(lambda day: BOOK and discount(day))
        for day in range(40):
            {part}
            get(price.remote(day))
        print(os.path.getsize("loads") < 10)
    """
    lib = """
        def load():
            with open("loads", "a") as file: file.write("x")
            return 1
    """
    assert run(source, lib) == "True"


# Logs


@case('tenure.local("lib.logger")', "")
def test_7_a_local_logger_knows_which_module_has_called_it(run, part):
    pytest.importorskip("loguru")
    lib = """
        from loguru import logger
        logger.add("audit.log", filter="lib", format="{message}")
        def price(trade): logger.info(trade)
    """
    source = f"{part}\nget(remote(lib.price).remote('swap'))\nprint(open('audit.log').read())"
    assert run(source, lib) == "swap"


OPEN_CASES = {
    "test_4_all_tasks_have_one_cached_table_of_shocks[a reset that never runs]": "hedge-4",
    "test_4_all_tasks_have_one_cached_table_of_shocks[a key with an equality]": "hedge-4",
    "test_10_a_driver_that_fills_its_cache_does_not_send_the_book_again[trigger]": "hedge-10",
}
