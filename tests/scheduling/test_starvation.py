"""No task or job starves another, and a task that some node fits gets to run."""

import itertools

import pytest

# For drivers that compete. What they count is how many of their tasks run at once.
FLOODS = """
from statistics import median_low

@tenure.remote
def nap(seconds):
    began = time.monotonic()
    time.sleep(seconds)
    return began, time.monotonic()

def flood(seconds=0.2, **options):
    task = nap.options(**options)
    return [task.remote(seconds) for _ in range(50_000)]

def await_width(refs, width):
    "How many of the tasks usually run at once from now on, as soon as that is `width`, or after a minute."
    start, spans, usual = time.monotonic(), [], 0
    for ref in tenure.as_completed(refs):
        spans += [span for span in [tenure.get(ref)] if span[0] > start]
        if len(spans) == 10 * width:
            middles = [(began + ended) / 2 for began, ended in spans]
            usual = median_low(sum(began <= at < ended for began, ended in spans) for at in middles)
            spans.clear()
        if usual >= width or time.monotonic() > start + 60:
            return usual

def hold_cpus(count):
    refs = [nap.remote(600) for _ in range(count)]
    while tenure.cluster_resources()["CPU"] - tenure.available_resources().get("CPU", 0) < count:
        time.sleep(0.1)
    return refs
"""


def compete(site, script):
    """Start a job that runs on after its one line of script has reported, and return the report."""
    return site.start(f"{FLOODS}\n{script}\npause()").read(seconds=150)


def test_one_jobs_blocked_tasks_do_not_keep_another_job_off_idle_cpus(site):
    """The limit on a node's workers is divided between its jobs."""
    site.add_nodes(cpus=2)
    site.start("""
        gate = tenure.remote(time.sleep).remote(600)
        waiter = tenure.remote(lambda box: tenure.get(box[0]))
        refs = [waiter.remote([gate]) for _ in range(200)]
        time.sleep(12)  # for the workers to start and block
        report("blocked")
        pause()
        """).read()
    assert site.start("report(run(abs, -1, timeout=20))").read() == 1


def test_one_jobs_nested_tasks_do_not_queue_behind_all_of_anothers(site):
    """What workers submit on a node is queued by job."""
    site.add_nodes(cpus=4)
    site.start("""
        work = tenure.remote(time.sleep)
        flood = tenure.remote(lambda: tenure.get([work.remote(0.05) for _ in range(5000)]))
        ref = tenure.remote(lambda: tenure.get(flood.remote())).remote()
        time.sleep(3)
        report("flooding")
        pause()
        """).read()
    other = site.start("""
        leaf = tenure.remote(abs)
        report([run(abs, -1, timeout=15), run(lambda: tenure.get(leaf.remote(-1)), timeout=15)])
        """)
    assert other.read() == [1, 1]


def test_short_task_that_fits_only_a_new_idle_node_runs_there(site):
    """A job prefers the nodes that it already uses, but that never rules out the only one that fits."""
    site.add_nodes(cpus=2)
    (large,) = site.add_nodes(cpus=4)
    driver = site.start("""
        import threading
        wide, tick = tenure.remote(num_cpus=4)(lambda: 1), tenure.remote(lambda: 1)
        report(tenure.get(wide.remote()))  # now it is known to be short
        pause()
        background = tenure.remote(time.sleep).remote(600)
        def trickle():
            while tenure.get(tick.remote()): time.sleep(0.03)
        threading.Thread(target=trickle, daemon=True).start()
        time.sleep(2)
        report("trickling")
        while tenure.cluster_resources()["CPU"] < 6: time.sleep(0.1)
        time.sleep(2)
        report(outcome(lambda: tenure.get(wide.remote(), timeout=20)))
        """)
    driver.read()
    large.kill()
    site.cluster.wait_for_nodes()
    driver.go_on()
    driver.read()
    site.add_nodes(cpus=4)
    assert driver.read() == 1


@pytest.mark.parametrize("seconds", [0, 30])
def test_workers_are_bounded_for_tasks_that_need_no_cpu(site, seconds):
    """`docs/design/workers.md` allows this node 96."""
    (node,) = site.add_nodes(cpus=8)
    driver = site.start(f"""
        nap = tenure.remote(num_cpus=0)(time.sleep)
        refs = [nap.remote({seconds}) for _ in range(20_000)]
        report("submitted")
        pause()
        """)
    driver.read()
    assert not site.watch(lambda: len(node.processes()) > 150, 15), f"{len(node.processes())} processes"


def test_node_with_no_cpus_runs_tasks_that_need_none(site):
    """The task must not wait for ever. Refusing to start would be fine too."""
    driver = site.start("""
        refused = outcome(lambda: tenure.init("local", num_cpus=0, resources={"disk": 1})) == "error"
        report("refused" if refused else run(abs, -1, num_cpus=0, resources={"disk": 1}, timeout=15))
        """)
    assert driver.read() in (1, "refused"), driver.output()


def test_tasks_that_each_ask_for_a_different_amount_of_memory_are_not_much_slower(site):
    """The cost of placing tasks must not be quadratic in the number of distinct amounts."""
    site.add_nodes(2, cpus=2)
    driver = site.start("""
        nap = tenure.remote(time.sleep)
        def unfinished(step, seconds):
            refs = [nap.options(memory=10**6 + i * step).remote(0.001) for i in range(24_000)]
            return len(tenure.wait(refs, num_returns=len(refs), timeout=seconds)[1])
        began = time.monotonic()
        report(unfinished(step=0, seconds=60))
        report(unfinished(step=1, seconds=10 + 3 * (time.monotonic() - began)))
        """)
    assert driver.read() == 0
    assert driver.read(seconds=240) == 0


@pytest.mark.parametrize("needs", ["resources={'gpu': 1}", "memory=memory * 2 // 3"])
def test_lost_result_is_rebuilt_though_its_blocked_reader_has_what_the_rebuild_needs(site, needs):
    """A task in `get` keeps all but its CPU, so the rebuild must be allowed to use what the reader holds."""
    (first,) = site.add_nodes(resources={"gpu": 1})
    driver = site.start(f"""
        tenure.init()
        memory = int(tenure.cluster_resources()["memory"])
        paths = tenure.remote(lambda: bytes(2_000_000)).options({needs}).remote()
        report(len(tenure.wait([paths], fetch_local=False)[0]))
        pause()
        report(run(lambda refs: len(tenure.get(refs[0])), [paths], timeout=25, {needs}))
        """)
    assert driver.read() == 1
    first.kill()
    site.add_nodes(resources={"gpu": 1})
    driver.go_on()
    assert driver.read() == 2_000_000, driver.output()


def test_lost_results_are_rebuilt_though_each_needs_what_several_blocked_readers_hold(site):
    (first,) = site.add_nodes(cpus=2, resources={"gpu": 2})
    driver = site.start("""
        make = tenure.remote(resources={"gpu": 2})(lambda n: bytes(2_000_000 + n))
        measure = tenure.remote(resources={"gpu": 1})(lambda box: len(tenure.get(box[0])))
        made = [make.remote(n) for n in range(6)]
        report(len(tenure.wait(made, num_returns=6, fetch_local=False)[0]))
        pause()
        report(outcome(lambda: tenure.get([measure.remote([ref]) for ref in made], timeout=60)))
        """)
    assert driver.read() == 6
    first.kill()
    site.add_nodes(cpus=2, resources={"gpu": 2})
    driver.go_on()
    assert driver.read() == [2_000_000 + n for n in range(6)], driver.output()


def test_task_can_wait_for_a_grandchild_that_needs_the_licence_which_it_holds(site):
    site.add_nodes(cpus=2, resources={"licence": 1})
    driver = site.start("""
        leaf = tenure.remote(resources={"licence": 1})(abs)
        middle = tenure.remote(lambda: tenure.get(leaf.remote(-7)))
        report(run(lambda: tenure.get(middle.remote()), resources={"licence": 1}))
        """)
    assert driver.read() == 7, driver.output()


def test_blocked_task_keeps_its_licence_from_tasks_that_it_does_not_wait_for(site):
    site.add_nodes(cpus=4, resources={"licence": 1})
    driver = site.start("""
        @tenure.remote(resources={"licence": 1})
        def licensed(seconds):
            began = time.monotonic()
            tenure.get(tenure.remote(time.sleep).remote(seconds))
            return began, time.monotonic()
        through_parent = tenure.remote(lambda: tenure.get(licensed.remote(0.5)))
        report(sorted(tenure.get([licensed.remote(3), licensed.remote(0.5), through_parent.remote()])))
        """)
    spans = driver.read()
    assert all(ended <= began for (_, ended), (began, _) in itertools.pairwise(spans)), spans


@pytest.mark.parametrize(
    ("wide", "narrow"), [("num_cpus=4", "num_cpus=1"), ("resources={'ram': 4}", "resources={'ram': 1}")]
)
def test_stream_of_one_jobs_narrow_tasks_does_not_starve_anothers_wide_task(site, wide, narrow):
    """The narrow tasks are long and end at different times, so the node is never empty by chance."""
    site.add_nodes(cpus=4, resources={"ram": 4})
    site.start(f"""
        nap = tenure.remote({narrow})(time.sleep)
        refs = [nap.remote(seconds) for seconds in [0.5, 1, 1.5] + [2] * 400]
        time.sleep(3)
        report("streaming")
        pause()
        """).read()
    assert site.start(f"report(run(abs, -1, {wide}, timeout=40))").read() == 1


def test_wide_task_that_waits_for_a_long_one_does_not_keep_narrow_tasks_off_idle_cpus(site):
    site.add_nodes(cpus=4)
    site.start("""
        long = tenure.remote(time.sleep).remote(600)
        time.sleep(1)
        wide = tenure.remote(num_cpus=4)(abs).remote(-1)
        report("waiting")
        pause()
        """).read()
    other = site.start("""
        nap = tenure.remote(time.sleep)
        report(outcome(lambda: len(tenure.get([nap.remote(0.02) for _ in range(500)], timeout=30))))
        """)
    assert other.read() == 500


def test_task_finds_the_one_node_whose_resource_another_job_has_left_free(site):
    """With this many nodes offering the resource, tasks do not simply try each in turn."""
    site.add_nodes(34, cpus=2, resources={"ram": 1})
    site.start("""
        hold = tenure.remote(resources={"ram": 1})(time.sleep)
        refs = [hold.remote(600) for _ in range(33)]
        while tenure.available_resources().get("ram") != 1: time.sleep(0.1)
        report("holding")
        pause()
        """).read()
    assert site.start("report(run(abs, -1, resources={'ram': 1}, timeout=30))").read() == 1


@pytest.mark.parametrize("call", ["len, tenure.put(bytes(30_000_000))", "lambda: bytes(30_000_000)"])
def test_task_whose_value_is_too_large_for_one_store_runs_on_a_node_with_a_larger(site, call):
    site.cluster.add_nodes(3, cpus=2, store_bytes=16 << 20)
    site.add_nodes()
    driver = site.start(f"""
        function, *arguments = {call},
        task = tenure.remote(function).options(scheduling_strategy="SPREAD", max_retries=0)
        values = outcome(lambda: tenure.get([task.remote(*arguments) for _ in range(8)], timeout=60))
        report([each if isinstance(each, int) else len(each) for each in values])
        """)
    assert driver.read() == [30_000_000] * 8, driver.output()[:500]


def test_task_that_fits_only_the_one_wide_node_runs_though_two_jobs_flood_the_cluster(site):
    site.add_nodes(6)
    site.add_nodes(cpus=4)
    for seconds in (0.1, 0.2):
        assert compete(site, f"refs = flood({seconds}); report(await_width(refs, 4))") >= 4
    wide = "refs = [nap.options(num_cpus=4).remote(0.1) for _ in range(5)]"
    assert compete(site, f"{wide}; report(outcome(lambda: len(tenure.get(refs, timeout=60))))") == 5


def test_long_tasks_count_toward_the_share_of_a_job_that_also_has_short_ones(site):
    site.add_nodes(12, cpus=2)
    assert compete(site, "long = hold_cpus(12); refs = flood(); report(await_width(refs, 10))") >= 10
    assert compete(site, "refs = flood(); report(await_width(refs, 10))") >= 10


@pytest.mark.parametrize(("needs", "width"), [("num_cpus=1", 3), ("num_cpus=0", 100)])
def test_new_jobs_task_does_not_wait_behind_long_tasks_while_other_cpus_come_free(site, needs, width):
    site.add_nodes(12)
    compete(site, "long = hold_cpus(8); report(None)")
    assert compete(site, f"refs = flood(0.5, {needs}); report(await_width(refs, {width}))") >= width
    assert site.start("report(run(abs, -1, timeout=30))").read() == 1


def test_job_whose_tasks_need_no_cpu_keeps_no_cpu_from_another(site):
    site.add_nodes(12)
    measure = "report([await_width(refs, 11) for _ in range(3)])"
    first = site.start(f"{FLOODS}\nrefs = flood(); report(await_width(refs, 11)); pause(); {measure}")
    assert first.read() >= 11
    assert compete(site, "refs = flood(0.5, num_cpus=0); report(await_width(refs, 100))") >= 100
    first.go_on()
    assert min(first.read(seconds=200)) >= 11


def test_job_gets_every_licence_if_its_share_of_cpu_is_enough_for_that(site):
    site.add_nodes(6, cpus=4, resources={"licence": 1})
    assert compete(site, "refs = flood(); report(await_width(refs, 20))") >= 20
    assert compete(site, "refs = flood(resources={'licence': 1}); report(await_width(refs, 5))") >= 5


def test_job_within_its_share_can_run_a_short_task_beside_its_many_long_ones(site):
    site.add_nodes(14, cpus=2)
    patient = site.start(f"{FLOODS}\nlong = hold_cpus(12); report(None); pause(); report(run(abs, -1))")
    patient.read()
    assert compete(site, "refs = flood(); report(await_width(refs, 15))") >= 15
    patient.go_on()
    assert patient.read() == 1
