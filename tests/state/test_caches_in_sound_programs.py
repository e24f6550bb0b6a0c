"""Sound programs that the guards of caches must leave as they are."""

import sys
import textwrap

import pytest

pytestmark = pytest.mark.by_version

IMPORTS = "import dataclasses, functools, random, sqlite3, sys, threading, time\n"


@pytest.fixture
def run(script, tmp_path, monkeypatch):
    """Runs a driver beside a module `lib`, on one worker, and returns its output."""
    monkeypatch.chdir(tmp_path)

    def play(source, lib=""):
        (tmp_path / "lib.py").write_text(IMPORTS + textwrap.dedent(lib))
        start = f"{IMPORTS}import os, tenure, lib\nfrom tenure import get, remote\ntenure.init(num_cpus=1)\n"
        program = script(start + textwrap.dedent(source))
        assert program.exit_code(80) == 0, program.stderr
        return program.stdout.strip()

    return play


def case(trigger, control):
    return pytest.mark.parametrize("part", [trigger, control], ids=["trigger", "control"])


@case('Currency("USD")', '"USD"')
def test_1_each_new_path_has_its_own_shock(run, part):
    lib = f"""
        class Currency:
            def __init__(self, code): self.code = code
            def __eq__(self, other): return self.code == other.code
            def __hash__(self): return hash(self.code)
        class Path:
            @functools.cache
            def shock(self, currency): return random.gauss()
        def simulate(): return len({{Path().shock({part}) for _ in range(100)}})
    """
    assert run("print(get(remote(lib.simulate).remote()))", lib) == "100"


BOOK = """
    sqlite3.connect("book.db").executescript("create table trades(day); insert into trades values (1), (2)")
    {}
    print(get(remote(lib.work).remote()))
"""


@case("lib.discount(1)", "pass")
def test_2_a_query_goes_on_after_its_loop_has_called_a_cached_function(run, part):
    lib = """
        @functools.cache
        def discount(day): return 1 / day
        def work():
            query = "select day from trades union all select day from trades"
            try: return sum(discount(day) for [day] in sqlite3.connect("book.db").execute(query))
            except sqlite3.OperationalError as error: return str(error)
    """
    assert run(BOOK.format(part), lib) == "3.0"


@case("lib.discount(1)", "pass")
def test_3_a_thread_may_insert_while_another_is_in_a_cached_function(run, part):
    lib = """
        @functools.cache
        def discount(day):
            time.sleep(1)
            return 1 / day
        def work():
            book = sqlite3.connect("book.db", check_same_thread=False)
            (pricer := threading.Thread(target=discount, args=[1])).start()
            try:
                while True:
                    with book: book.execute("insert into trades values (3)")
                    pricer.join(0.05)
                    if not pricer.is_alive(): return "done"
            except sqlite3.OperationalError as error: return str(error)
            finally: pricer.join()
    """
    assert run(BOOK.format(part), lib) == "done"


@case("exotic.cache_clear()", "pass")
def test_4_tasks_that_clear_a_cache_which_they_did_not_use_cost_the_driver_nothing(run, part):
    lib = f"""
        @functools.cache
        def exotic(day): return day
        def tidy(): {part}
    """
    source = """
        task, counts = remote(lib.tidy), []
        for _ in range(20):
            steps = []
            sys.setprofile(lambda *_: steps.append(1))
            handle = task.remote()
            sys.setprofile(None)
            get(handle)
            counts.append(len(steps))
        print(min(counts))
    """
    assert int(run(source, lib)) < 100


@case('note(log, "pricing")', "pass")
def test_5_an_entry_lasts_though_its_task_and_its_function_share_a_log(run, part):
    lib = f"""
        def note(log, text):
            with open(log, "a") as file: print(text, file=file)
        @functools.cache
        def shocks(log):
            note(log, "drawing")
            return random.gauss()
        def price(log):
            {part}
            return shocks(log)
    """
    source = 'print(len({get(remote(lib.price).remote(os.path.abspath("run.log"))) for _ in range(6)}))'
    assert run(source, lib) == "1"


@case(10_000, 300)
def test_6_a_bump_does_not_read_all_keys_of_the_scripts_cache_again(run, part):
    source = f"""
        reads = 0
        class Tenor:
            def __init__(self, days): self.days = days
        @functools.cache
        def fraction(tenor): return tenor.days / 365
        def price(): return RATE + fraction(Tenor(3))
        for days in range({part}): fraction(Tenor(days))
        def count(frame, event, argument):
            global reads
            reads += 1
        task, RATE = remote(price), 0
        get(task.remote())
        RATE = 1
        sys.setprofile(count)
        handle = task.remote()
        sys.setprofile(None)
        get(handle)
        print(reads)
    """
    assert int(run(source)) < 400_000


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="Python itself limits this recursion.")
@pytest.mark.parametrize("depth", [4500, 6000, 10_000])
@case("@functools.cache", "")
def test_7_a_cached_function_recurses_as_deeply_as_in_a_plain_loop(run, part, depth):
    lib = f"""
        {part}
        def annuity(days): return days and annuity(days - 1) + 1
        def price():
            sys.setrecursionlimit(100_000)
            return annuity({depth})
    """
    source = """
        try: print(get(remote(max_retries=0)(lib.price).remote()))
        except tenure.exceptions.WorkerCrashedError: print("crashed")
    """
    assert run(source, lib) == str(depth)


OPEN_CASES = {
    "test_4_tasks_that_clear_a_cache_which_they_did_not_use_cost_the_driver_nothing[trigger]": "memo-4",
    "test_7_a_cached_function_recurses_as_deeply_as_in_a_plain_loop[trigger-10000]": "memo-7",
}
