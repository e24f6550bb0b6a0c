"""A task that kills or freezes whichever node runs it fails, and no other task does."""

import textwrap

import psutil
import pytest

# `bring_down` stands for anything that is fatal to a machine. It leaves a file for each node.
PRELUDE = """
import signal

def bring_down(how):
    import psutil
    node = next(it for it in psutil.Process().parents() if it.pid in NODES)
    open(f"{{FOLDER}}/{{node.pid}}", "w").close()
    node.send_signal(how)
    time.sleep(600)

def poison(how=signal.SIGKILL):
    bring_down(how)

def waits_for_leases(how):
    # A frozen node's attempt may still be running, so each of the three after it waits for a lease to end.
    return 3 * 25 if how == signal.SIGSTOP else 0

def error_of(ref, how=signal.SIGKILL):
    try:
        tenure.get(ref, timeout=80 + waits_for_leases(how))
    except tenure.exceptions.WorkerCrashedError as error:
        return [type(error).__name__, str(error).split()[1]]

NODES, FOLDER = {nodes}, "{folder}"
"""


@pytest.fixture
def run_on(site):
    """Runs a script on so many nodes, and gives its report and how many nodes it has brought down."""

    def run(count, script, cpus=1):
        pids = [node.process.pid for node in site.add_nodes(count, cpus=cpus)]
        folder = site.write("down/.keep").parent
        driver = site.start(PRELUDE.format(nodes=pids, folder=folder) + textwrap.dedent(script))
        report = driver.read(120 + 3 * 25)
        down = [int(file.name) for file in folder.glob("[0-9]*")]
        for pid in filter(psutil.pid_exists, down):
            psutil.Process(pid).resume()
        return report, len(down)

    return run


def test_task_that_kills_its_node_fails_before_it_has_killed_most_of_the_cluster(site):
    """Otherwise it is sent to one node after another until all are dead, even with `max_retries=0`."""
    nodes = site.add_nodes(8)
    driver = site.start(f"""
        def poison():  # stands for anything that is fatal to a machine
            import psutil
            for parent in psutil.Process().parents():
                if parent.pid in {[node.process.pid for node in nodes]}: parent.kill()
            time.sleep(5)
        report(run(poison, max_retries=0, timeout=80))
        """)

    def dead():
        return sum(node.process.poll() is not None for node in nodes)

    site.watch(lambda: driver.has_ended() or dead() == 8, 90)
    assert dead() <= 4
    assert driver.read() == "error"


@pytest.mark.parametrize("nodes", [5, 10], ids=["head in a minority", "with verdicts"])
def test_task_that_freezes_its_node_fails_whatever_max_retries_says(run_on, nodes):
    script = "report(error_of(tenure.remote(max_retries=-1)(poison).remote(signal.SIGSTOP), signal.SIGSTOP))"
    assert run_on(nodes, script) == (["NodeCrashedError", "poison"], 4)


@pytest.mark.parametrize("how", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize(("count", "seconds"), [(3000, 0), (24, 3)], ids=["queued", "running"])
def test_other_calls_of_its_function_finish(run_on, how, count, seconds):
    report, down = run_on(8, cpus=2, script=f"""
        @tenure.remote(max_retries=0)
        def price(index):
            if index == {count // 2}: bring_down(signal.{how})
            time.sleep({seconds})
            return index
        refs = {{index: price.remote(index) for index in range({count})}}
        error = error_of(refs.pop({count // 2}), signal.{how})
        report([error, tenure.get(list(refs.values()), timeout=30) == list(refs)])
        """)  # fmt: skip
    assert report == [["NodeCrashedError", "price"], True]
    assert down <= 4


def test_in_a_chain_the_steps_before_it_finish_and_those_after_it_name_it(run_on):
    report, down = run_on(8, """
        step, bad = tenure.remote(lambda x: x + 1), tenure.remote(lambda x: poison()).options(name="bad")
        refs = [0]
        for index in range(40): refs.append((bad if index == 20 else step).remote(refs[-1]))
        report([error_of(refs[-1]), tenure.get(refs[20], timeout=30)])
        """)  # fmt: skip
    assert report == [["NodeCrashedError", "bad"], 20]
    assert down <= 4


@pytest.mark.parametrize("how", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize("depth", [1, 3])
def test_one_that_a_task_submits_fails_and_its_parent_can_carry_on(run_on, depth, how):
    report, down = run_on(9, f"""
        @tenure.remote
        def parent(depth):
            if depth > 1: return tenure.get(parent.remote(depth - 1))
            return error_of(tenure.remote(poison).remote(signal.{how}), signal.{how})
        report(tenure.get(parent.remote({depth}), timeout=100 + waits_for_leases(signal.{how})))
        """)  # fmt: skip
    assert report == ["NodeCrashedError", "poison"]
    assert down <= 4


def test_task_that_stalls_its_node_and_then_dies_runs_four_times(run_on):
    """Its node is back before the verdict, and by then another attempt has taken its place."""
    report, _ = run_on(6, """
        def stall():
            import psutil
            node = next(it for it in psutil.Process().parents() if it.pid in NODES)
            open(f"{FOLDER}/run-{os.getpid()}", "w").close()
            node.suspend()
            time.sleep(4)
            node.resume()
            os._exit(1)
        error = error_of(tenure.remote(stall).remote())
        report([error, sum(name.startswith("run-") for name in os.listdir(FOLDER))])
        """)  # fmt: skip
    assert report == [["NodeCrashedError", "stall"], 4]
