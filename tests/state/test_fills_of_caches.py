"""What happens around a miss in a cache: its writes, its random numbers, its key and its clearing."""

import textwrap

import pytest

pytestmark = pytest.mark.by_version


@pytest.fixture
def run(script, tmp_path, monkeypatch):
    """Runs a driver beside a module `lib`. Returns the output, or the text of the driver's `StateError`."""
    monkeypatch.chdir(tmp_path)

    def play(source, lib="", cpus=1):
        imports = "import functools, random, time\nimport numpy as np\n"
        (tmp_path / "lib.py").write_text(imports + textwrap.dedent(lib))
        start = f"{imports}import tenure, lib\nfrom tenure import get, remote\ntenure.init(num_cpus={cpus})\n"
        program = script(start + textwrap.dedent(source))
        if program.exit_code(80):
            assert "StateError" in program.stderr, program.stderr
            return program.stderr
        return program.stdout.strip()

    return play


# Random numbers

MEMOS = {
    "table": "M = {}\ndef table(at):\n if at not in M: M[at] = random.random()\n return M[at]",
    "singleton": "M = None\ndef table(at):\n global M\n if M is None: M = random.random()\n return M",
}


@pytest.mark.parametrize("kind", MEMOS)
def test_a_hand_written_memo_may_not_keep_a_tasks_numbers(run, kind):
    call = "print(0 <= get(remote(lib.table).remote(0)) < 1)"
    assert 'tenure.local("lib.M")' in run(call, MEMOS[kind])
    assert run(f'tenure.local("lib.M")\n{call}', MEMOS[kind]) == "True"


CURRENCY = """
class Currency:
    def __init__(self, shift=0): self.shift = shift
    def __eq__(self, other): return True
    def __hash__(self): return 1
RNG = np.random.default_rng()
"""


@pytest.mark.xfail(reason="hedge-4")
@pytest.mark.parametrize("draw", ["random.gauss()", "np.random.normal()", "RNG.normal()"])
def test_an_entry_that_only_the_runtime_drops_keeps_its_numbers(run, draw):
    lib = f"""
@functools.cache
def shocks(currency): return {draw}
def price(): return shocks(Currency()), {draw}
"""
    source = """
        tables, own = zip(*[get(remote(lib.price).remote()) for _ in range(5)])
        print(len({*tables}), len({*tables, *own}))
    """
    start = CURRENCY if "RNG" in draw else CURRENCY.partition("RNG")[0]
    assert run(source, start + lib) == "1 6"


NEW_NUMBERS = {
    "other data in the key": ("cache", "shocks(Currency(at), 0)", "pass"),
    "a task's clearing": ("cache", "shocks(Currency(), 0), shocks.cache_clear()", "pass"),
    "the driver's clearing": ("cache", "shocks(Currency(), 0)", "lib.shocks.cache_clear()"),
    "an eviction": ("lru_cache(4)", "[shocks(Currency(), it) for it in range(6)][-1]", "pass"),
    "a seed": ("cache", "at and random.seed(at), shocks(Currency(), 0)", "pass"),
}


@pytest.mark.parametrize("kind", NEW_NUMBERS)
def test_an_entry_that_a_plain_loop_would_fill_again_gets_new_numbers(run, kind):
    decorator, price, between = NEW_NUMBERS[kind]
    lib = f"@functools.{decorator}\ndef shocks(currency, day): return random.random()\ndef price(at): return {price}"
    source = f"""
        task, seen = remote(lib.price), set()
        for at in range(5):
            seen.add(get(task.remote(at)))
            {between}
        print(len(seen))
    """
    assert run(source, CURRENCY + lib) == "5"


def test_two_fills_of_one_task_keep_the_common_numbers_of_a_restored_state(run):
    lib = """
@functools.cache
def price(currency, spot): return spot + random.random()
def delta():
    state, base = random.getstate(), price(Currency(), 100)
    random.setstate(state)
    return round(price(Currency(), 101) - base, 6)
"""
    assert run("print({get(remote(lib.delta).remote()) for _ in range(3)})", CURRENCY + lib) == "{1.0}"


# Seeds of the caller

SEEDS = {"random": "random.seed(7)", "numpy.random": "np.random.seed(7)"}


@pytest.mark.parametrize("name", SEEDS)
@pytest.mark.parametrize("call", ["task.remote(0)", "task.map([0, 0], chunksize=2)"])
def test_a_draw_raises_only_after_the_caller_has_seeded_again(run, name, call):
    source = f"""
        task = remote(lambda _: {SEEDS[name].replace("seed(7)", "random()")})
        {SEEDS[name]}
        assert len({{*get([task.remote(0) for _ in range(100)])}}) == 100
        {SEEDS[name]}
        assert get(remote(abs).remote(-1)) == 1
        try:
            get({call})
        except tenure.exceptions.StateError as error:
            print(error.variables)
        tenure.local("{name}")
        get({call})
    """
    assert run(source) == repr([name])


def test_a_parent_that_seeds_between_its_children_does_not_affect_later_tasks(run):
    source = """
        child = remote(lambda: random.random())
        parent = remote(lambda count: [(random.seed(7), get(child.remote())) for _ in range(count)])
        try:
            get(parent.remote(2))
        except tenure.exceptions.StateError:
            print("refused")
        get([parent.remote(1) for _ in range(3)])
    """
    assert run(source, cpus=2) == "refused"


# Repeats and keys


def test_a_repeated_fill_may_not_append_to_a_file(run, tmp_path):
    lib = "@functools.cache\ndef book(name):\n with open('rows', 'a') as file: file.write(name)"
    assert "add to" in run(
        "lib.book('a'); get(remote(lib.book).remote('b')); get(remote(lib.book).remote('a'))", lib
    )
    assert (tmp_path / "rows").read_text() == "ab"


COMMANDS = {"echo 1": "True", "cat quotes": "True", "ls .": "True", "rm -f ou*": "False"}
COMMANDS |= {
    "cat output || true": "True",
    "mkdir -p results; touch results/$$": "True",
    "echo rm output": "True",
}
COMMANDS |= {"cp quotes copy; rm copy": "True", "mkdir -p in; cd in && /bin/rm -f ../output": "False"}


@pytest.mark.parametrize("command", COMMANDS)
def test_a_repeated_command_is_refused_only_if_it_removes_a_file(run, tmp_path, command):
    lib = f"import subprocess\n@functools.cache\ndef load(): subprocess.check_output({command!r}, shell=True)"
    source = """
        open("quotes", "w").close(), lib.load(), open("output", "w").close()
        try: print(get(remote(lib.load).remote()) is None)
        except tenure.exceptions.StateError: print(False)
        tenure.local("lib.load")
        print(open("output").read(), end="")
        get(remote(lib.load).remote())
    """
    assert run(source, lib) == COMMANDS[command]


def test_an_older_connection_may_read_in_a_repeat_and_write_after_it(run):
    lib = """
        import sqlite3
        @functools.cache
        def connection(): return sqlite3.connect("runs.db", isolation_level=None)
        @functools.cache
        def name(at): return connection().execute("select name from runs").fetchall()[at][0]
        def copy():
            for _ in connection().execute("select 1 union select 2"):
                connection().execute("insert into runs values (?)", [name(0)])
    """
    source = """
        tenure.local("lib.connection")
        lib.connection().execute("create table runs as select 'night' name")
        lib.name(0)
        get(remote(lib.copy).remote())
        print(*lib.connection().execute("select count(*) from runs").fetchone())
    """
    assert run(source, lib) == "3"


def test_an_entry_lasts_beside_files_that_its_task_or_its_own_function_writes(run):
    lib = """
        @functools.cache
        def stamp(path):
            with open(path, "w") as file: file.write(str(time.time_ns()))
            with open(path) as file: return file.read()
        def price(at):
            open(f"out{at}", "w").close()
            return stamp("download")
    """
    assert run("print(len({get(remote(lib.price).remote(it)) for it in range(3)}))", lib) == "1"


@pytest.mark.xfail(reason="hedge-14")
def test_a_late_result_that_the_script_has_cached_during_a_bump_is_compared(run):
    source = """
        RATE = 1
        @functools.cache
        def rate(day): return RATE
        for day in range(300): rate(day)
        task = remote(lambda day: rate(day))
        get(task.remote(0))
        RATE = 2; rate(300); RATE = 1
        try: print(get(task.remote(300)))
        except tenure.exceptions.StateError: print(2)
    """
    assert run(source) == "2"


KEYS = {
    "frozen": ("@dataclasses.dataclass(frozen=True)\nclass Key:\n name: str", 1),
    "named tuple": ("class Key(typing.NamedTuple):\n name: str", 1),
    "plain text": ("class Key(str): pass", 1),
    "text with data": ("class Key(str):\n def __init__(self, _): self.shift = 1", 3),
    "own equality": (
        "class Key:\n def __init__(self, _): pass\n def __hash__(self): return 0\n def __eq__(self, _): return True",
        3,
    ),
}


@pytest.mark.parametrize("kind", KEYS)
def test_an_entry_lasts_only_if_equality_covers_its_key(run, kind):
    lib = f"import dataclasses, typing\n{KEYS[kind][0]}\n@functools.cache\ndef stamp(key): return time.time_ns()"
    source = (
        "task = remote(lambda: lib.stamp(lib.Key('a')))\nprint(len({get(task.remote()) for _ in range(3)}))"
    )
    assert run(source, lib) == str(KEYS[kind][1])


@pytest.mark.parametrize(("call", "count"), [("", 1), ("lib.MARKET.refresh()", 3)])
def test_a_property_lasts_unless_the_program_drops_it(run, call, count):
    lib = """
        class Market:
            @functools.cached_property
            def stamp(self): return time.time_ns()
            def refresh(self): self.__dict__.clear()
        MARKET = Market()
    """
    source = f"task, seen = remote(lambda: lib.MARKET.stamp), set()\nfor _ in 'abc':\n seen.add(get(task.remote()))\n {call}"
    assert run(f"{source}\nprint(len(seen))", lib) == str(count)


def test_a_property_of_the_script_follows_the_scripts_drop(run):
    source = """
        class Market:
            @functools.cached_property
            def stamp(self): return time.time_ns()
        MARKET, seen = Market(), set()
        task = remote(lambda: MARKET.stamp)
        for _ in range(3):
            MARKET.__dict__.pop("stamp", None)
            seen.add(get(task.remote()))
        print(len(seen))
    """
    assert run(source) == "3"


FEED = """
@functools.cache
def spot(): return open("spot").read()
def publish(day):
    with open("spot", "w") as file: file.write(day)
    spot.cache_clear()
"""


def test_a_tasks_clearing_reaches_calls_that_are_made_after_its_end(run):
    source = """
        open("spot", "w").close()
        read = remote(lambda: (lib.spot(), time.sleep(0.5))[0])
        for day in "monday", "tuesday":
            tenure.wait([remote(lib.publish).remote(day)])
            print(*{*get([read.remote() for _ in range(4)])})
    """
    assert run(source, FEED, cpus=2).split() == ["monday", "tuesday"]


@pytest.mark.xfail(reason="pricer-6")
def test_a_tasks_clearing_reaches_a_task_that_waits_for_it(run):
    source = """
        open("spot", "w").close()
        read = remote(lambda _: (lib.spot(), time.sleep(2))[0])
        get([read.remote(None), read.remote(None)])
        published = remote(lib.publish).remote("new")
        print(get([read.remote(published), read.remote(published)]))
    """
    assert run(source, FEED, cpus=2) == "['new', 'new']"


# Objects that an argument, or another process, shares

BONDS = """
class Curve:
    rate = 2
CURVES = {"EUR": Curve()}
class Bond:
    def __init__(self, curve): self.curve = curve
def bumped(bond):
    CURVES["EUR"].rate += 1
    return bond.curve.rate
"""


@pytest.mark.parametrize("start", [BONDS, "from lib import *\n"], ids=["script", "module"])
def test_each_item_of_a_batch_holds_the_curve_that_it_bumps(run, start):
    source = start + 'print(get(remote(bumped).map([Bond(CURVES["EUR"]) for _ in range(4)], chunksize=2)))'
    assert run(source, BONDS) == "[3, 3, 3, 3]"


@pytest.mark.xfail(reason="pricer-8")
def test_a_put_value_holds_the_curve_that_its_reader_bumps(run):
    assert run(BONDS + 'print(get(remote(bumped).remote(tenure.put(Bond(CURVES["EUR"])))))') == "3"


def test_a_modules_lock_of_multiprocessing_is_refused_only_when_it_is_used(run):
    lib = "import multiprocessing\nLOCK = multiprocessing.Lock()\ndef work(locks):\n if locks:\n  with LOCK: pass"
    source = """
        get(remote(lib.work).remote(False))
        try:
            get(remote(lib.work).remote(True))
        except tenure.exceptions.StateError as error:
            print(error.variables)
        tenure.local("lib.LOCK")
        get(remote(lib.work).remote(True))
    """
    assert run(source, lib) == "['lib.LOCK']"


def test_a_write_to_a_read_only_argument_names_the_remedy(run):
    source = """
        try:
            get(remote(lambda it: it.fill(0)).remote(np.ones(3)))
        except ValueError as error:
            print(".copy()" in str(error))
    """
    assert run(source) == "True"


def test_the_error_offers_no_line_that_would_send_a_generator(run):
    lib = "import types\nMODEL = types.SimpleNamespace(rng=np.random.default_rng(1))\nPATHS = [1]"
    message = run("lib.MODEL.rng.random(); lib.PATHS.pop(); get(remote(lambda: lib.PATHS).remote())", lib)
    assert 'tenure.send("lib.PATHS")' in message and 'tenure.local("lib.MODEL", "lib.PATHS")' in message


def test_a_worker_that_stays_to_refuse_one_function_fails_no_other(run):
    source = """
        lib.PATHS.pop()
        refused, sound = remote(lambda: lib.PATHS), remote(lambda it: it)
        for at in range(3):
            tenure.wait([refused.remote() for _ in range(5)], num_returns=5)
            print(get(sound.remote(at)), get(sound.map([at])), end=" ")
        with tenure.Executor(1) as pool:
            print(pool.submit(abs, -3).result())
    """
    assert run(source, "PATHS = [1]") == "0 [0] 1 [1] 2 [2] 3"


def test_an_older_actor_returns_its_own_values_by_a_new_serializer(run):
    lib = """
        class Price:
            def __init__(self, amount): self.amount = amount
            def __reduce__(self): return Price, (0,)
        class Broker:
            def quote(self): return Price(12.5)
    """
    source = """
        broker = remote(lib.Broker).remote()
        get([broker.quote.remote() for _ in range(100)])
        tenure.util.register_serializer(lib.Price, serializer=lambda it: it.amount, deserializer=lib.Price)
        print(get(broker.quote.remote()).amount)
    """
    assert run(source, lib) == "12.5"
