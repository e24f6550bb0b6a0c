"""What `Executor(1)` does to survive its worker must not fail a program that has no fault, nor go wrong."""

import os
import time

import pytest

import tenure
from support.marks import REPRODUCTION
from support.scenes.pool_of_one import four_calls

pytestmark = REPRODUCTION

LARGE = {
    "cache": "@functools.cache\ndef table(): return np.ones(SIZE)\ndef call(): return table()[0]",
    "slice": "TABLE, ROWS = np.zeros(SIZE), []\ndef call(): ROWS.append(TABLE[:2]); return TABLE[0] + 1",
    "shared": "TABLE, USED = np.zeros(SIZE), [0]\nMARKET = {'table': TABLE, 'desk': []}\n"
    "def call(): USED[0] = MARKET['desk']; return TABLE[0] + 1",
}


@pytest.mark.parametrize("megabytes", [pytest.param(1, id="control"), 80])
@pytest.mark.parametrize("name", LARGE)
def test_calls_may_use_a_table_that_is_larger_than_the_store(script, tmp_path, name, megabytes):
    """The table was sent with each result, although no call had written to it."""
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
    """`JSONDecodeError` has a pickle of its own, which leaves out the checkpoint, and with that the node."""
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


@pytest.mark.parametrize("text", [pytest.param("1", id="control"), pytest.param("{", id="bad_json")])
def test_a_call_that_has_raised_while_the_first_worker_was_paused_is_not_forgotten(site, text):
    nodes = {node.name: node for node in site.add_nodes(2)}
    driver = site.start(f"""
        TEXTS = []
        def parse(text):
            TEXTS.append(text)
            json.loads(text)
            return len(TEXTS), os.environ["ACCEPTANCE_NODE"]

        with tenure.Executor(1) as pool:
            report(node := pool.submit(parse, "1").result()[1])
            pause()
            pool.submit(parse, {text!r}).exception()
            report("has ended")
            tenure.get(tenure.remote(num_cpus=0, resources={{node: 1}})(int).remote())
            time.sleep(1)  # Until that node is no longer suspected.
            report(outcome(lambda: pool.submit(parse, "1").result()[0]))
        """)
    first = nodes[driver.read()]
    first.pause()
    time.sleep(4)  # The call must not be sent there, and a node is passed over after 3 s of silence.
    driver.go_on()
    driver.read()
    first.resume()
    assert driver.read() in (3, "error")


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


ONLY_READ = {
    "control": ("rate = functools.cache(lambda: 3)", "return rate()"),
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
}


@pytest.mark.parametrize("name", ONLY_READ)
def test_a_new_worker_goes_on_if_it_could_make_again_what_calls_have_only_read(site, name):
    expected, got = four_calls(site, *ONLY_READ[name])
    assert got == expected


LINKED = {
    "control": ("SEEN = []; SAME = SEEN", "SEEN.append(0); return len(SAME)"),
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
}


@pytest.mark.parametrize("name", LINKED)
def test_a_new_worker_keeps_a_link_that_a_pickle_does_not_show_or_raises(site, name):
    expected, got = four_calls(site, *LINKED[name])
    assert got == expected or "broken" in got


OPEN_CASES = {
    "test_a_new_worker_goes_on_if_it_could_make_again_what_calls_have_only_read[a cached client]": "R51",
    "test_a_new_worker_goes_on_if_it_could_make_again_what_calls_have_only_read[a cached static method]": "R51",
    "test_a_new_worker_goes_on_if_it_could_make_again_what_calls_have_only_read[a cursor]": "R51",
    "test_a_new_worker_goes_on_if_it_could_make_again_what_calls_have_only_read[a large cache]": "R51",
    "test_a_new_worker_keeps_a_link_that_a_pickle_does_not_show_or_raises[a weak reference]": "R51",
    "test_a_new_worker_keeps_a_link_that_a_pickle_does_not_show_or_raises[an array over bytes]": "R51",
    "test_a_new_worker_keeps_a_link_that_a_pickle_does_not_show_or_raises[the environment]": "R51",
    "test_a_new_worker_keeps_a_link_that_a_pickle_does_not_show_or_raises[the keys of a dict]": "R51",
}
