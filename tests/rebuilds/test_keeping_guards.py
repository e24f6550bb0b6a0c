"""These pass today. A rule that keeps doubted results at their owner can break each of them."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

CHAINS = {
    "unverified_input": ("tenure.remote(verify=False)(np.ones).remote(2000)", "pass"),
    "unawaited_child_with_a_limit": ("None", "tenure.remote(timeout=600)(int).remote(); time.sleep(0.005)"),
    "control": ("tenure.remote(np.ones).remote(2000)", "tenure.remote(int).remote(); time.sleep(0.005)"),
}


@pytest.mark.parametrize("kind", CHAINS)
def test_each_step_of_a_chain_runs_once_whoever_doubts_it(site, kind):
    site.add_nodes(1, cpus=3)
    runs, (table, body) = site.write("runs"), CHAINS[kind]
    driver = site.start(f"""
        import numpy as np

        @tenure.remote
        def step(last, table):
            with open("{runs}", "a") as runs: runs.write("x")
            {body}
            return last + 1

        link, table = np.zeros(2000), {table}
        for _ in range(100):
            link = step.remote(link, table)
        report(tenure.get(link, timeout=60)[0])
        """)
    assert driver.read() == 100
    assert len(runs.read_text()) == 100


@pytest.mark.parametrize("wrap", ["scipy.sparse.csr_array", "np.array"], ids=["sparse", "control"])
def test_results_of_a_borrowed_input_need_no_room_at_their_owner(site, wrap):
    site.add_nodes(1, cpus=2)
    driver = site.start(f"""
        import resource, signal
        import numpy as np, scipy.sparse
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        tenure.init(object_store_memory=20_000_000)
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000_000,) * 2)
        table = tenure.get(tenure.remote(lambda: tenure.put(np.ones(500))).remote())
        make = tenure.remote(lambda table, n: {wrap}(np.outer(table, table) * n))
        results = [make.remote(table, n + 1) for n in range(30)]
        tenure.wait(results, num_returns=30, fetch_local=False, timeout=60)
        report([run(lambda it: 1, it, timeout=10) for it in results].count(1))
        """)
    assert driver.read() == 30, driver.output()[-300:]


@pytest.mark.parametrize("parent", ["root", "None"], ids=["cycle", "control"])
def test_small_result_does_not_cost_a_search_of_the_workers_heap(site, parent):
    site.write("home/job/book.py", f"""
        import functools

        @functools.cache
        def rows():
            return [[n] for n in range(3_000_000)]

        class Node:
            def __init__(self, parent):
                self.parent = parent

        def price(n):
            root = Node(None)
            root.row, root.child = rows()[n][0], Node({parent})
            return root
        """)  # fmt: skip
    site.add_nodes(1)
    driver = site.start("""
        import book
        price = tenure.remote(book.price)
        for n in range(20):  # The first dozen checks read the whole cache, and then its pages are watched.
            tenure.get(price.remote(n))
        began = time.monotonic()
        tenure.get([price.remote(n) for n in range(200)])
        report(time.monotonic() - began)
        """)
    assert driver.read() < 3


def test_dropped_matrices_leave_the_drivers_disk(site):
    site.add_nodes(1)
    driver = site.start("""
        import glob, scipy.sparse
        tenure.init(object_store_memory=200_000_000)
        matrix = tenure.remote(lambda n: scipy.sparse.eye_array(300_000, format="csr") * n)
        summarise = tenure.remote(lambda it: it.diagonal()[:1000].copy())
        summaries = [summarise.remote(matrix.remote(n)) for n in range(24)]
        tenure.wait(summaries, num_returns=24, fetch_local=False)
        time.sleep(35)
        files = [it for it in glob.glob("/proc/self/fd/*") if "tenure.spill" in os.path.realpath(it)]
        report(sum(os.stat(it).st_blocks * 512 for it in files))
        """)
    assert driver.read() < 10_000_000


NEAR_MISSES = {
    "declared_attribute": 'it = pd.Series([1]); it._metadata = [*it._metadata, "unit"]; it.unit = unit',
    "fill_value": 'it = np.ma.array(["a"], fill_value="N" if unit == "EUR" else None)',
    "control": "it = pd.Series([1], name=unit)",
}


@pytest.mark.parametrize("kind", NEAR_MISSES)
def test_rebuild_that_differs_slightly_is_refused(site, kind):
    (node,) = site.add_nodes(1)
    unit = site.write("unit", "USD")
    driver = site.start(f"""
        import numpy as np, pandas as pd

        @tenure.remote
        def load():
            unit = open("{unit}").read()
            {NEAR_MISSES[kind]}
            return np.ones(1000), it

        result = load.remote()
        report(run(len, result))
        pause()
        report(run(len, result))
        """)
    assert driver.read() == 2
    unit.write_text("EUR")
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() == "error"
