"""What an owner does with doubted results: where their second copies go, and for how long."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

# `make` returns a value of about `size` bytes whose type is not known to repeat, and whose digest differs in each run.
DOUBTED = """
        import glob, resource, signal, statistics
        import numpy as np

        def make(n, size):
            with open(RUNS, "a") as runs: runs.write("x")
            return np.full(size // 8, n), statistics.NormalDist(time.time())

        def firsts(refs):
            return [run(lambda it: int(it[0][0]), ref) for ref in refs]

        def init_with_little_room():
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            tenure.init(object_store_memory=20_000_000)
            resource.setrlimit(resource.RLIMIT_FSIZE, (20_000_000,) * 2)

        def spill_file():
            links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
            return next((link for link in links if link.endswith("tenure.spill")), None)
"""


@pytest.fixture
def runs(site):
    return site.write("runs")


@pytest.fixture
def start(site, runs):
    return lambda script: site.start(DOUBTED.replace("RUNS", repr(str(runs))) + script)


def replace(site, node, driver):
    node.kill()
    site.add_nodes(1)
    driver.go_on()


def test_results_beyond_the_owners_store_are_spilled(site, start, runs):
    (node,) = site.add_nodes(1)
    driver = start("""
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.remote(make).remote(n, 2_000_000) for n in range(40)]
        report(firsts(refs))
        pause()
        report(firsts(refs))
        """)
    assert driver.read() == list(range(40))
    replace(site, node, driver)
    assert driver.read() == list(range(40))
    assert len(runs.read_text()) == 40


def test_owner_with_no_room_has_second_copies_made_elsewhere_and_can_still_put(site, start, runs):
    first, _ = site.add_nodes(2)
    driver = start("""
        init_with_little_room()
        refs = [tenure.remote(make).remote(n, 2_000_000) for n in range(60)]
        report(firsts(refs))
        report(outcome(lambda: len(tenure.get(tenure.put(np.zeros(2_000_000))))))
        time.sleep(2)
        report(None)
        pause()
        report(firsts(refs))
        report(int(tenure.get(refs[0], timeout=20)[0][0]))
        """)
    assert driver.read() == list(range(60))
    assert driver.read() == 2_000_000
    driver.read()
    replace(site, first, driver)
    assert driver.read() == list(range(60))
    assert driver.read() == 0
    assert len(runs.read_text()) == 60
    assert driver.output().count("has no room for its copies") == 1


def test_a_full_owner_has_room_to_put_once_no_result_needs_its_dropped_values(site, start, runs):
    """With one node, the second copies of those values have nowhere else to go."""
    site.add_nodes(1)
    driver = start("""
        init_with_little_room()
        dense = tenure.remote(lambda it: (it[0] + 0,))
        refs = [dense.remote(tenure.remote(make).remote(n, 2_000_000)) for n in range(40)]
        report(firsts(refs))
        try:
            tenure.put(np.zeros(1_500_000))
        except tenure.exceptions.ObjectStoreFullError as error:
            report(str(error))
        del refs
        report(outcome(lambda: len(tenure.get(tenure.put(np.zeros(1_500_000))))))
        """)
    assert driver.read() == list(range(40))
    assert "keep=False" in driver.read()
    assert driver.read() == 1_500_000
    assert len(runs.read_text()) == 40


def test_plain_result_outlives_its_node_though_its_doubted_input_was_dropped(site, start, runs):
    (node,) = site.add_nodes(1)
    driver = start("""
        dense = tenure.remote(lambda it: (it[0] + 0,))
        refs = [dense.remote(dense.remote(tenure.remote(make).remote(n, 200_000))) for n in range(5)]
        report(firsts(refs))
        pause()
        report(firsts(refs))
        """)
    assert driver.read() == list(range(5))
    replace(site, node, driver)
    assert driver.read() == list(range(5))
    assert len(runs.read_text()) == 5


@pytest.mark.parametrize("length", [1000, 250_000], ids=["summaries", "over_budget"])
def test_results_doubted_in_place_of_their_inputs_outlive_their_node(site, start, runs, length):
    (node,) = site.add_nodes(1)
    driver = start(f"""
        tenure.init(object_store_memory=20_000_000)
        dense = tenure.remote(lambda it: (it[0][:{length}] + 0,))
        refs = []
        for n in range(20):
            refs.append(dense.remote(dense.remote(tenure.remote(make).remote(n, 2_000_000))))
            tenure.wait(refs[-1:], fetch_local=False)
        report(firsts(refs))
        pause()
        report(firsts(refs))
        """)
    assert driver.read() == list(range(20))
    replace(site, node, driver)
    assert driver.read() == list(range(20))
    assert len(runs.read_text()) == 20


def test_doubted_result_that_the_owners_disk_damages_falls_back_on_its_recipe(site, start):
    (node,) = site.add_nodes(1)
    driver = start("""
        tenure.init(object_store_memory=20_000_000)
        steady = tenure.remote(lambda n: (np.full(250_000, n), statistics.NormalDist()))
        refs = [steady.remote(n) for n in range(30)]
        report(firsts(refs))
        pause()
        with open(spill_file(), "r+b") as file:
            file.write(b"!" * os.path.getsize(spill_file()))
        report(firsts(refs))
        """)
    assert driver.read() == list(range(30))
    replace(site, node, driver)
    assert driver.read() == list(range(30))


def test_chain_of_doubted_results_runs_once_and_keeps_only_its_end(site, start, runs):
    (node,) = site.add_nodes(1)
    driver = start("""
        step = tenure.remote(lambda last: make(last[0][0] + 1, 1_000_000))
        link = [[0]]
        for _ in range(100):
            link = step.remote(link)
        report(firsts([link]))
        time.sleep(5)
        report(os.stat(spill_file()).st_blocks * 512 if spill_file() else 0)
        pause()
        report(firsts([link]))
        """)
    assert driver.read() == [100]
    assert driver.read() < 2_000_000
    replace(site, node, driver)
    assert driver.read() == [100]
    assert len(runs.read_text()) == 100


def test_step_that_raises_behind_a_doubted_one_runs_once(site, start, runs):
    site.add_nodes(1)
    driver = start("""
        slow = tenure.remote(lambda: time.sleep(0.5) or make(0, 20_000_000))
        failing = tenure.remote(lambda it: make(0, 8) and 1 / 0)
        report(outcome(lambda: tenure.get(failing.remote(slow.remote()), timeout=30)))
        """)
    assert driver.read() == "error"
    assert len(runs.read_text()) == 2


def test_unverified_parent_outlives_a_put_that_its_grandchild_loaded_by_name(site, start):
    (node,) = site.add_nodes(1, cpus=3)
    driver = start("""
        import pickle
        curve = tenure.put(np.full(1000, 7))
        load = tenure.remote(lambda name: int(tenure.get(pickle.loads(name))[0]))
        child = tenure.remote(lambda name: tenure.get(load.remote(name)))
        parent = tenure.remote(verify=False)(lambda name: [np.full(1000, tenure.get(child.remote(name)))])
        result = parent.remote(pickle.dumps(curve))
        report(firsts([result]))
        del curve
        pause()
        report(firsts([result]))
        """)
    assert driver.read() == [7]
    replace(site, node, driver)
    assert driver.read() == [7]
