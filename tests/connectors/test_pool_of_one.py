"""The calls of an `Executor(1)` all run in one worker. If that is lost, the pool breaks, and runs nothing more."""

import os
import signal
import textwrap
import time
from concurrent.futures.process import BrokenProcessPool

import pytest

import tenure
from support import PATIENCE_S
from support.marks import REPRODUCTION
from support.trace import eventually

pytestmark = REPRODUCTION

IMPORTS = "import bz2, collections, functools, logging, os, queue, threading, numpy as np"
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
    "a cached client": (
        "client = functools.cache(lambda: {'lock': threading.Lock(), 'rate': 3})",
        "return client()['rate']",
    ),
    "a cached static method": (
        "class Curve:\n    rate = staticmethod(functools.cache(lambda: 3))",
        "return Curve.rate()",
    ),
    "a large cache": ("table = functools.cache(lambda: np.ones(40 << 17))", "return table()[0]"),
    "a cursor": (
        "CURSOR = __import__('sqlite3').connect(':memory:').cursor()",
        "return CURSOR.execute('select 3').fetchone()[0]",
    ),
    "the keys of a dict": ("SEEN = {}; KEYS = SEEN.keys()", "SEEN[len(SEEN)] = 0; return len(KEYS)"),
    "an array over bytes": (
        "RAW = bytearray(1); VIEW = np.frombuffer(RAW, 'u1')",
        "RAW[0] += 1; return VIEW[0]",
    ),
    "a weak reference": (
        "SEEN = set(); WEAK = __import__('weakref').ref(SEEN)",
        "SEEN.add(len(SEEN)); return len(WEAK() or ())",
    ),
    "the environment": (
        "import os\nfrom os import environ",
        "environ['SEEN'] = environ.get('SEEN', '') + '.'; return len(os.environ['SEEN'])",
    ),
    "an open file": ("LOG = open(os.devnull, 'a')", "print(1, file=LOG, flush=True); return 1"),
    "a parser": (
        "PARSER = __import__('pyexpat').ParserCreate(); PARSER.Parse('<trades>')",
        "PARSER.Parse('<trade/>'); return PARSER.CurrentByteIndex",
    ),
    "a late import": ("", "import late; return late.count()"),
}


def test_calls_go_on_from_each_other_as_in_the_standard_pool_until_the_worker_is_lost(site):
    """Each program keeps its state in another kind of object, and has a module and a pool of its own."""
    site.write("home/job/late.py", "count = (lambda seen: lambda: seen.append(0) or len(seen))([])")
    for number, (setup, body) in enumerate(PROGRAMS.values()):
        site.write(f"home/job/state{number}.py", f"{IMPORTS}\n{setup}\ndef call():\n    {body}")
    site.add_nodes()
    driver = site.start(f"""
        import concurrent.futures, importlib, signal
        def call(number): return float(importlib.import_module(f"state{{number}}").call())

        for number in range({len(PROGRAMS)}):
            with concurrent.futures.ProcessPoolExecutor(1) as pool:
                report(list(pool.map(call, [number] * 4)))
        for number in range({len(PROGRAMS)}):
            with tenure.Executor(1) as pool:
                values = list(pool.map(call, [number] * 4))
                os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
                report([values, type(pool.submit(call, number).exception()).__name__])
        """)
    expected = {name: [driver.read(), "BrokenProcessPool"] for name in PROGRAMS}
    assert {name: driver.read() for name in PROGRAMS} == expected


COUNTER = """
    import concurrent.futures, pathlib, signal
    FOLDER, COUNT = pathlib.Path(sys.argv[1]), 0
    def begin():
        with open(FOLDER / "starts", "a") as starts:
            starts.write("x")
    def count(waits=False, then=None):
        global COUNT
        COUNT += 1
        while waits and not (FOLDER / "may_end").exists():
            (FOLDER / "began").touch()
            time.sleep(0.02)
        return then() if then else COUNT
    def ending(future): return type(future.exception()).__name__ if future.exception() else future.result()
    def start(**options):
        pool = tenure.Executor(1, begin, **options)
        report(pool.submit(count, then=lambda: (os.environ["ACCEPTANCE_NODE"], os.getpid())).result())
        return pool
"""


def start_counting(site, program):
    """Returns the driver, and the node and process of the worker that has run its pool's first call."""
    nodes = {node.name: node for node in site.add_nodes(2)}
    driver = site.start(textwrap.dedent(COUNTER) + textwrap.dedent(program))
    name, worker = driver.read()
    return driver, nodes[name], worker


@pytest.mark.parametrize("during_a_call", [False, True], ids=["idle", "busy"])
@pytest.mark.parametrize("loss", ["worker", "node"])
def test_a_lost_worker_breaks_its_pool_and_the_initializer_does_not_run_again(site, loss, during_a_call):
    program = f"""
        with start() as pool:
            {during_a_call} or pause()
            calls = [pool.submit(count, waits=True) for _ in range(3)]
            report([ending(call) for call in calls] + [str(calls[0].exception())])
            report(outcome(lambda: pool.submit(count) and "accepted"))
        """
    driver, node, worker = start_counting(site, program)
    if during_a_call:
        eventually((driver.folder / "began").exists, "the second call")
    node.kill() if loss == "node" else os.kill(worker, signal.SIGKILL)
    driver.go_on()
    *endings, text = driver.read()
    assert endings == ["BrokenProcessPool"] * 3 and "only worker was lost" in text
    assert driver.read() == "error"
    driver.finish()
    assert (driver.folder / "starts").read_text() == "x"


def test_a_node_that_has_drained_breaks_the_pool(site):
    driver, node, _ = start_counting(site, "pool = start(); pause(); report(ending(pool.submit(count)))")
    node.process.terminate()
    node.process.wait(PATIENCE_S)
    driver.go_on()
    assert driver.read() == "BrokenProcessPool"
    assert (driver.folder / "starts").read_text() == "x"


@pytest.mark.parametrize("during_a_call", [False, True], ids=["idle", "busy"])
def test_calls_wait_for_a_silent_node_that_nobody_has_declared_dead(site, during_a_call):
    """Other tasks leave a node after a few seconds of silence, but these would only break their pool."""
    program = f"""
        with start(backup=True) as pool:
            {during_a_call} or pause()
            report([ending(call) for call in [pool.submit(count, waits=True) for _ in range(3)]])
        """
    driver, node, _ = start_counting(site, program)
    if during_a_call:
        eventually((driver.folder / "began").exists, "the second call")
    site.cluster.head.kill()
    node.pause()
    time.sleep(4)  # The node is suspected by now.
    driver.go_on()
    time.sleep(10)
    node.resume()
    (driver.folder / "may_end").touch()
    assert driver.read() == [2, 3, 4]


def test_a_retry_that_the_program_has_asked_for_stays_with_the_worker(site):
    """Another task would be tried again on the other node."""
    program = """
        def fail_twice(): return 1 // (COUNT > 3)
        with start(retry_exceptions=True) as pool:
            report([ending(pool.submit(count, then=fail_twice)), ending(pool.submit(count))])
        """
    assert start_counting(site, program)[0].read() == [1, 5]


def test_a_call_whose_exception_hides_its_report_still_counts(site):
    """`JSONDecodeError` has a pickle of its own, which leaves out the report of its worker."""
    program = """
        with start() as pool:
            report([ending(pool.submit(count, then=lambda: json.loads("{"))), ending(pool.submit(count))])
        with tenure.Executor(1) as pool:
            pool.submit(count, then=lambda: (FOLDER / "pid").write_text(str(os.getpid())) and json.loads("{")).exception()
            os.kill(int((FOLDER / "pid").read_text()), signal.SIGKILL)
            report(ending(pool.submit(count)))
        """
    driver, *_ = start_counting(site, program)
    assert [driver.read(), driver.read()] == [["JSONDecodeError", 3], "BrokenProcessPool"]


def test_the_first_call_is_tried_again_since_no_call_has_left_anything_yet(local, trace):
    def die_once():
        if trace.note("attempt") == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        return os.getpid()

    with tenure.Executor(1) as pool:
        assert pool.submit(die_once).result() == pool.submit(os.getpid).result()


@pytest.mark.parametrize(
    "max_retries, error", [(3, BrokenProcessPool), (0, tenure.exceptions.WorkerCrashedError)]
)
def test_a_later_call_that_ends_its_worker_runs_once_and_breaks_the_pool(local, trace, max_retries, error):
    with tenure.Executor(1, max_retries=max_retries) as pool:
        pool.submit(int).result()
        assert isinstance(pool.submit(lambda: trace.note("attempt") and os._exit(1)).exception(), error)
        with pytest.raises(BrokenProcessPool, match="only worker was lost"):
            pool.submit(int)
    assert len(trace.notes("attempt")) == 1


def test_a_call_that_raises_the_error_of_another_broken_pool_does_not_break_its_own(local):
    def fail():
        raise BrokenProcessPool

    with tenure.Executor(1) as pool:
        worker = pool.submit(os.getpid).result()
        assert isinstance(pool.submit(fail).exception(), BrokenProcessPool)
        assert pool.submit(os.getpid).result() == worker


def test_busy_pools_count_without_a_gap_or_a_repeat_until_they_break(site):
    """Eight pools share three nodes with other tasks, while one node is paused and another is killed."""
    nodes = site.add_nodes(3, cpus=2)
    program = """
        import threading
        def count_until_stopped(pool, counts):
            while not (FOLDER / "go").exists() and type(counts[-1]) is int:
                counts.append(ending(pool.submit(count)))
        def keep_busy():
            while not (FOLDER / "go").exists():
                tenure.get([tenure.remote(sum).remote(range(10_000)) for _ in range(50)])

        pools = [start(scheduling_strategy="SPREAD") for _ in range(8)]
        threads = [threading.Thread(target=keep_busy)]
        counts = [[1] for _ in pools]
        threads += [threading.Thread(target=count_until_stopped, args=it) for it in zip(pools, counts)]
        [it.start() for it in threads], [it.join() for it in threads]
        for pool, own in zip(pools, counts):
            report(own + [ending(pool.submit(count))] if type(own[-1]) is int else own)
        """
    driver = site.start(textwrap.dedent(COUNTER) + textwrap.dedent(program))
    homes = [driver.read()[0] for _ in range(8)]
    killed = next(it for it in nodes if it.name == homes[0])
    paused = next(it for it in nodes if it is not killed)
    site.cluster.head.kill()  # Nobody can declare the paused node dead, however long this machine stalls.
    paused.pause()
    time.sleep(4)
    paused.resume()
    site.cluster.head.start()
    killed.kill()
    driver.go_on()
    for home in homes:
        *counts, last = driver.read()
        assert counts == list(range(1, len(counts) + 1))
        assert last == ("BrokenProcessPool" if home == killed.name else len(counts) + 1)
    assert (driver.folder / "starts").read_text() == "x" * 8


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


LARGE = {
    "cache": "@functools.cache\ndef table(): return np.ones(SIZE)\ndef call(): return table()[0]",
    "slice": "TABLE, ROWS = np.zeros(SIZE), []\ndef call(): ROWS.append(TABLE[:2]); return TABLE[0] + 1",
    "shared": "TABLE, USED = np.zeros(SIZE), [0]\nMARKET = {'table': TABLE, 'desk': []}\n"
    "def call(): USED[0] = MARKET['desk']; return TABLE[0] + 1",
}


@pytest.mark.parametrize("megabytes", [pytest.param(1, id="control"), 80])
@pytest.mark.parametrize("name", LARGE)
def test_calls_may_use_a_table_that_is_larger_than_the_store(script, tmp_path, name, megabytes):
    (tmp_path / "state.py").write_text(
        f"import functools, numpy as np\nSIZE = {megabytes} << 17\n{LARGE[name]}"
    )
    program = script(f"""
        import sys, tenure
        sys.path.insert(0, {str(tmp_path)!r})
        import state
        tenure.init(num_cpus=1, object_store_memory=64 << 20)
        with tenure.Executor(1) as pool:
            print([type(pool.submit(state.call).exception()).__name__ for _ in range(2)])
        """)
    assert program.succeed().strip() == "['NoneType', 'NoneType']"


@pytest.mark.parametrize("text", [pytest.param("1", id="control"), pytest.param("{", id="bad_json")])
def test_a_busy_node_does_not_break_a_pool_whose_first_call_has_raised(site, text):
    """`JSONDecodeError` has a pickle of its own, which leaves out the report of its worker."""
    site.add_nodes(2)
    driver = site.start(f"""
        import concurrent.futures, pathlib
        node, began, may_end = (pathlib.Path(sys.argv[1], it) for it in ("node", "began", "may_end"))
        def occupy():
            began.touch()
            while not may_end.exists():
                time.sleep(0.02)
        def parse(text):
            node.write_text(os.environ["ACCEPTANCE_NODE"])
            return json.loads(text)

        with tenure.Executor(1) as pool:
            pool.submit(parse, {text!r}).exception()
            other_work = tenure.remote(occupy).options(resources={{node.read_text(): 1}}).remote()
            while not began.exists():
                time.sleep(0.02)
            call = pool.submit(parse, "2")
            concurrent.futures.wait([call], timeout=2)  # Time enough to go to the idle node.
            may_end.touch()
            report(outcome(call.result))
        """)
    assert driver.read() == 2


def test_an_exception_that_may_be_retried_uses_one_retry(local, trace):
    def connect():
        if trace.note("attempt") == 1:
            raise ConnectionError
        return os.getpid()

    with tenure.Executor(1, retry_exceptions=True, max_retries=1) as pool:
        assert pool.submit(connect).result() == trace.notes("attempt")[0].pid


@pytest.mark.parametrize("maker", [pytest.param("Curve", id="control"), "lambda: type(self)()"])
def test_a_call_ends_although_the_pickle_of_a_global_makes_a_closure_over_it(site, maker):
    site.write(
        "home/job/state.py",
        f"class Curve:\n    def __reduce__(self): return {maker}, ()\nCURVE = Curve()\ndef call(): return 1",
    )
    site.add_nodes()
    driver = site.start("""
        import state
        pool = tenure.Executor(1)
        report(outcome(lambda: pool.submit(state.call).result(timeout=30)))
        """)
    assert driver.read() == 1


DESTRUCTIVE = {
    "removes": "shutil.rmtree(OUT, ignore_errors=True); OUT.mkdir()",
    "replaces": "(OUT / 'new').write_text(''); (OUT / 'new').replace(OUT / 'rows')",
    "runs_a_command": "os.system(f': > {OUT}/rows')",
}


@pytest.mark.parametrize("name", DESTRUCTIVE)
def test_the_rows_that_calls_wrote_outlast_their_worker_though_its_initializer(site, name):
    (out := site.root / "out").mkdir()
    site.add_nodes()
    driver = site.start(f"""
        import pathlib, shutil, signal
        OUT = pathlib.Path("{out}")
        def begin(): {DESTRUCTIVE[name]}
        def add():
            with open(OUT / "rows", "a") as file:
                return file.write("x") and os.getpid()

        with tenure.Executor(1, begin) as pool:
            os.kill([pool.submit(add).result() for _ in range(2)][0], signal.SIGKILL)
            report(type(pool.submit(add).exception()).__name__)
        """)
    assert driver.read() == "BrokenProcessPool"
    assert (out / "rows").read_text() == "xx"
