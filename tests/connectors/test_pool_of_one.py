"""`Executor(1)` keeps its calls on their worker. If that is lost, it goes on exactly or raises."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.pool_of_one import four_calls

pytestmark = REPRODUCTION

PROGRAMS = {
    "a slice": (
        "WEIGHTS = np.zeros(6); LAYER = WEIGHTS[:3]",
        "LAYER[0] += 1; return WEIGHTS.sum()",
    ),
    "a shared part": (
        "MARKET, PRICERS = {'curve': [0]}, []",
        "PRICERS.append(MARKET['curve']); MARKET['curve'][0] += len(PRICERS) > 2; return PRICERS[0][0]",
    ),
    "a key": (
        "DESK, PROFIT = object(), collections.Counter()",
        "PROFIT[DESK] += 1; return PROFIT[DESK]",
    ),
    "a lambda that reads a global": (
        "RULES, COUNT = [], 0",
        "global COUNT; COUNT += 1; RULES.append(lambda: COUNT); return RULES[0]()",
    ),
    "a cache": ("ledger = functools.cache(lambda: [])", "ledger().append(0); return len(ledger())"),
    "a bounded cache with types and keywords": (
        "ledger = (lambda made: functools.lru_cache(2, True)(lambda desk, day=0: made()))(list)",
        "ledger(1).append(0); ledger(1.0, day=2).append(0); return len(ledger(1) + ledger(1.0, day=2))",
    ),
    "a cache that shares a global": (
        "BOOKS = {1: []}; book = functools.lru_cache(lambda desk: BOOKS[desk])",
        "book(1).append(0); return len(BOOKS[1])",
    ),
    "an abstract class": (
        "class Product(__import__('abc').ABC): pass\nSEEN = []",
        "SEEN.append(isinstance(SEEN, Product)); return len(SEEN)",
    ),
    "a lock and a logger": (
        "LOCK, LOG, SEEN = threading.Lock(), logging.getLogger('risk'), []",
        "LOCK.acquire(); SEEN.append(LOG.debug('')); LOCK.release(); return len(SEEN)",
    ),
}
UNMOVABLE = {
    "a closure": (
        "count = (lambda seen: lambda: seen.append(0) or len(seen))([])",
        "return count()",
    ),
    "a cache in a list": ("ALL = [functools.cache(lambda: [])]", "ALL[0]().append(0); return len(ALL[0]())"),
    "a thread's own": ("OWN = threading.local()", "OWN.n = getattr(OWN, 'n', 0) + 1; return OWN.n"),
    "a queue": ("QUEUE = queue.Queue()", "QUEUE.put(0); return QUEUE.qsize()"),
    "a native queue": ("QUEUE = queue.SimpleQueue()", "QUEUE.put(0); return QUEUE.qsize()"),
    "a compressor": ("PACKER = bz2.BZ2Compressor()", "return len(PACKER.compress(b'trade'))"),
    "a variable that a default shares": (
        "SEEN = []; count = lambda seen=SEEN: len(seen)",
        "SEEN.append(0); return count()",
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_new_worker_goes_on_exactly(site, name):
    expected, got = four_calls(site, *PROGRAMS[name])
    assert got == expected


@pytest.mark.parametrize("name", UNMOVABLE)
def test_a_new_worker_raises_if_a_change_cannot_reach_it(site, name):
    assert "broken" in four_calls(site, *UNMOVABLE[name])[1]


def test_a_new_worker_goes_on_with_a_file_that_calls_have_written_to(site):
    expected, got = four_calls(
        site, "LOG = open(__import__('tempfile').mktemp(), 'a')", "print(1, file=LOG, flush=True); return 1"
    )
    assert got == expected


def test_a_new_worker_has_what_the_only_call_changed_in_a_closure_that_it_imported(site):
    site.write("home/job/late.py", "count = (lambda seen: lambda: seen.append(0) or len(seen))([])")
    site.add_nodes()
    driver = site.start("""
        import signal
        def count():
            import late
            return late.count(), os.getpid()

        with tenure.Executor(1) as pool:
            os.kill(pool.submit(count).result()[1], signal.SIGKILL)
            report(outcome(lambda: pool.submit(count).result()[0]))
        """)
    assert driver.read() in (2, "error")


def test_a_new_worker_does_not_go_on_with_an_empty_parser(site):
    """What it has read is behind a pointer, where neither the collector nor its own fields show it."""
    setup = "PARSER = __import__('pyexpat').ParserCreate(); PARSER.Parse('<trades>')"
    expected, got = four_calls(site, setup, "PARSER.Parse('<trade/>'); return PARSER.CurrentByteIndex")
    assert got == expected or "broken" in got


def test_a_new_worker_goes_on_with_the_scripts_cache(site):
    site.add_nodes()
    driver = site.start("""
        import functools, signal
        @functools.lru_cache
        def ledger(desk): return []
        def book():
            ledger("rates").append(0)
            return len(ledger("rates"))

        with tenure.Executor(1) as pool:
            for _ in range(3):
                report(pool.submit(book).result())
                os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
        """)
    assert [driver.read() for _ in range(3)] == [1, 2, 3]


def test_a_new_worker_goes_on_with_a_global_that_the_script_has_assigned_again(site):
    site.add_nodes()
    driver = site.start("""
        import signal
        HISTORY = []
        def record():
            HISTORY.append(SCENARIO)
            return [it["number"] for it in HISTORY]

        with tenure.Executor(1) as pool:
            for number in range(5):
                SCENARIO = {"number": number}
                numbers = pool.submit(record).result()
                if number >= 2:
                    os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
        report(numbers)
        """)
    assert driver.read() == [0, 1, 2, 3, 4]


def test_calls_wait_for_their_worker_while_its_node_is_busy(site):
    site.add_nodes(2)
    driver = site.start("""
        import concurrent.futures, pathlib
        began, may_end = (pathlib.Path(sys.argv[1], it) for it in ("began", "may_end"))
        def occupy():
            began.touch()
            while not may_end.exists():
                time.sleep(0.02)

        with tenure.Executor(1) as pool:
            worker, node = pool.submit(lambda: (os.getpid(), os.environ["ACCEPTANCE_NODE"])).result()
            other_work = tenure.remote(occupy).options(resources={node: 1}).remote()
            while not began.exists():
                time.sleep(0.02)
            call = pool.submit(os.getpid)
            concurrent.futures.wait([call], timeout=2)  # Time enough to go to the idle node.
            may_end.touch()
            report(call.result() == worker)
        """)
    assert driver.read()


OPEN_CASES = {
    "test_a_new_worker_goes_on_with_a_file_that_calls_have_written_to": "R51",
    "test_a_new_worker_has_what_the_only_call_changed_in_a_closure_that_it_imported": "R51",
    "test_a_new_worker_does_not_go_on_with_an_empty_parser": "R51",
}
