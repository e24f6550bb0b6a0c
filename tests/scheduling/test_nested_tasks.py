"""Tasks that wait for other tasks, rebuilds of such tasks, and arithmetic on what a task asks for."""

import time

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


def test_tree_of_tasks_finishes_beside_one_long_task(site):
    """At d808c23 it stops at the limit on workers until the unrelated task ends, with three CPUs of four
    idle. Tasks that may not start fill the node's window, and are not handed back while any task of the job
    is running there."""
    site.add_nodes(cpus=4)
    driver = site.start("""
        @tenure.remote
        def fib(n):
            return n if n < 2 else sum(tenure.get([fib.remote(n - 1), fib.remote(n - 2)]))

        unrelated = tenure.remote(time.sleep).remote(3600)
        time.sleep(1)
        report(outcome(lambda: tenure.get(fib.remote(19), timeout=45)))
        """)
    assert driver.read() == 4181


def test_rebuild_of_a_chain_linked_inside_arguments_keeps_to_the_limit_on_workers(site):
    """At d808c23 the rebuild starts from the last step, and each step blocks a new process while it waits for
    the one before. A loop that ran on one worker is rebuilt on as many as it has steps: 150 here, and the
    limit is 40."""
    (node,) = site.add_nodes()
    driver = site.start("""
        @tenure.remote
        def step(arguments):
            return (int.from_bytes(tenure.get(arguments["state"])) + 1).to_bytes(4096)

        state = tenure.put(bytes(4096))
        for _ in range(150):
            state = step.remote({"state": state})
            tenure.wait([state], fetch_local=False)
        report("made")
        pause()
        report(outcome(lambda: int.from_bytes(tenure.get(state, timeout=80))))
        """)
    assert driver.read() == "made"
    node.kill()
    node.start()
    driver.go_on()
    processes = [0]
    site.watch(lambda: processes.append(len(node.processes())) or len(driver.reports()) > 1, 90)
    assert driver.read() == 150, driver.output()
    assert max(processes) <= 50


def test_rebuild_of_tasks_that_read_a_list_of_handles_in_turn_runs_each_only_a_few_times(site):
    """At d808c23 an ancestor is freed between two reads and made again, at every level. So 20 rows of two
    tasks, made in 5 s, take 2**20 runs to rebuild, and the read does not return for days."""
    (node,) = site.add_nodes(cpus=2)
    runs = site.write("runs")
    driver = site.start(f"""
        @tenure.remote
        def step(row_before):
            with open("{runs}", "a") as runs: runs.write("x")
            total = 1
            for handle in row_before:
                total += int.from_bytes(tenure.get(handle))
                time.sleep(0.1)  # works on it
            return total.to_bytes(4096)

        row = []
        for _ in range(20):
            row = [step.remote(row), step.remote(row)]
            tenure.wait(row, num_returns=2, fetch_local=False)
        report("made")
        pause()
        report(outcome(lambda: int.from_bytes(tenure.get(row[0], timeout=45))))
        """)
    assert driver.read() == "made"
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == 2**20 - 1, f"40 tasks have run {len(runs.read_text())} times"
    assert len(runs.read_text()) <= 4 * 40


def test_task_whose_child_kills_its_node_fails_in_the_end_on_a_small_cluster(site):
    """At d808c23 the child takes down the other nodes and then its parent's, which loses its count. Those
    deaths excuse the parent, so it starts again for ever: four nodes that take 30 s to restart died 34 times
    in 8 minutes."""
    nodes = site.add_nodes(4)
    driver = site.start("""
        def poison():  # stands for anything that is fatal to a machine
            import psutil
            next(parent for parent in psutil.Process().parents() if "node" in parent.cmdline()).kill()
            time.sleep(5)

        def parent():
            child = tenure.remote(poison).remote()
            time.sleep(0.5)  # does some work of its own
            return tenure.get(child)

        report(run(parent, timeout=400))
        """)
    deaths, back_at = [], {}

    def is_over():
        for node in nodes:
            if node not in back_at and node.process.poll() is not None:
                deaths.append(node.name)
                back_at[node] = time.monotonic() + 30
            elif node in back_at and back_at[node] < time.monotonic():
                del back_at[node]
                node.start()
        return driver.reports() or len(deaths) > 12

    site.watch(is_over, 410)
    assert len(deaths) <= 12, "three times the four nodes that it should cost"
    assert driver.read() == "error"
    assert "NodeCrashedError" in driver.output()


def test_blocked_task_lends_its_resources_to_a_child_that_needs_more_than_its_siblings(site):
    """At d808c23 the two small children, which may not borrow, are handed back and sent again in turn for
    ever. They count against the node's GPUs at their submitter, which so never sends the one that the parent
    waits for."""
    site.add_nodes(cpus=4, resources={"gpu": 2})
    driver = site.start("""
        def parent():
            small = [tenure.remote(abs).options(resources={"gpu": 1}).remote(-1) for _ in range(2)]
            large = tenure.remote(abs).options(resources={"gpu": 2}).remote(-1)
            return tenure.get(large) + sum(tenure.get(small))

        report(run(parent, resources={"gpu": 2}, timeout=30))
        """)
    assert driver.read() == 3


DESCEND = """
    @tenure.remote
    def descend(levels, cpus=1):
        return tenure.get(descend.options(num_cpus=cpus).remote(levels - 1, cpus)) + 1 if levels else 0
"""


def test_linear_recursion_on_half_cpus_finishes_beside_a_long_task_that_takes_none(site):
    """At d808c23 the limit on workers exempts no task of under one CPU while as many tasks run as the node
    has CPUs, even if they take none. The recursion stops at that limit for as long as the monitor runs, with
    every CPU idle."""
    site.add_nodes(cpus=1)
    driver = site.start(
        DESCEND
        + """
    monitor = tenure.remote(time.sleep).options(num_cpus=0).remote(3600)
    time.sleep(1)
    report(outcome(lambda: tenure.get(descend.remote(60, 0.5), timeout=30)))
    """
    )
    assert driver.read() == 60


def test_linear_recursion_finishes_beside_a_long_nested_task_that_asked_for_memory(site):
    """At d808c23 the limit on workers exempts only what outranks every blocked task, and the unrelated one in
    the middle here outranks any depth. The recursion stops at that limit for the whole hour, beside an idle
    CPU."""
    site.add_nodes(cpus=2)
    driver = site.start(
        DESCEND
        + """
    @tenure.remote
    def train(levels):
        return tenure.get(train.remote(levels - 1)) if levels else time.sleep(3600)

    training = train.options(memory=2**20).remote(2)
    time.sleep(2)
    report(outcome(lambda: tenure.get(descend.remote(60), timeout=30)))
    """
    )
    assert driver.read() == 60


def test_linear_recursion_finishes_after_a_task_has_resubmitted_itself_many_times(site):
    """At d808c23 each resubmission is one level deeper, and depth stops at 65,535. From then on no child
    outranks its blocked parent, so the recursion stops at the limit on workers for ever, with every CPU
    idle."""
    site.add_nodes(cpus=1)
    answer = site.write("answer")
    site.start(
        DESCEND
        + f"""
    @tenure.remote
    def poll(times):
        if times:
            poll.remote(times - 1)
        else:
            value = tenure.get(descend.remote(60))
            with open("{answer}", "w") as answer: answer.write(str(value))

    poll.remote(66_000)
    pause()
    """
    )
    assert site.watch(lambda: answer.read_text() == "60", 50)


def test_sum_of_large_amounts_of_a_resource_stops_no_node(site):
    """At d808c23 a node that adds up 185 tasks' needs of 10 TB panics with "attempt to add with overflow"."""
    (node,) = site.add_nodes(resources={"scratch_bytes": 10**13})
    driver = site.start("""
        @tenure.remote(resources={"scratch_bytes": 10**13})
        def descend(levels):
            return tenure.get(descend.remote(levels - 1)) + 1 if levels else 0

        report(outcome(lambda: tenure.get(descend.remote(200), timeout=180)))  # It needs about a minute.
        """)
    site.watch(lambda: driver.reports() or node.process.poll() is not None, 190)
    node.check_running()
    assert driver.read() == 200


def test_task_that_asks_for_absurdly_many_cpus_stops_no_node(site):
    """At d808c23, if it asks for memory too, its submitter's node panics with "attempt to multiply with
    overflow"."""
    (node,) = site.add_nodes()
    driver = site.start("""
        def submit():
            try: tenure.remote(abs).options(num_cpus=sys.maxsize, memory=2**20).remote(-1)
            except ValueError: pass
            time.sleep(1)
            return "submitted"

        report(run(submit, timeout=10))
        """)
    answer = driver.read()
    node.check_running()
    assert answer == "submitted"
