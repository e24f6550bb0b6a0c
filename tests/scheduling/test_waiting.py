"""However a task waits for others, they get to run, and it goes on only once it has back what it lent."""

import pytest

# Each way to wait for one handle.
WAYS = """
import asyncio, concurrent.futures, threading

def poll(is_done, pause=0.02):
    while not is_done():
        time.sleep(pause)

def get_in_steps(ref):
    while outcome(lambda: tenure.get(ref, timeout=0.01)) == "timeout":
        pass

def by_callback(ref):
    event = threading.Event()
    ref.future().add_done_callback(lambda _: event.set())
    event.wait()

async def by_await(ref):
    await ref

WAYS = {
    "result": lambda ref: ref.future().result(),
    "exception": lambda ref: ref.future().exception(),
    "done": lambda ref: poll(ref.future().done),
    "futures.wait": lambda ref: concurrent.futures.wait([ref.future()]),
    "futures.as_completed": lambda ref: list(concurrent.futures.as_completed([ref.future()])),
    "callback": by_callback,
    "await": lambda ref: asyncio.run(by_await(ref)),
    "as_completed": lambda ref: list(tenure.as_completed([ref])),
    "short gets": get_in_steps,
    "busy polls": lambda ref: poll(lambda: tenure.wait([ref], timeout=0)[0], 0),
    "slow polls": lambda ref: poll(lambda: tenure.wait([ref], timeout=0)[0], 0.4),
}
"""

# `use` fails if two tasks are in it at once.
LICENCE = """
def use(seconds, mark=sys.argv[1] + "/in use"):
    os.mkdir(mark)
    time.sleep(seconds)
    os.rmdir(mark)
    return 1

licensed = tenure.remote(resources={"licence": 1}, max_retries=0)
"""


def test_every_way_to_wait_lends_the_only_cpu_and_the_only_licence(site):
    site.add_nodes(resources={"licence": 1})
    driver = site.start(f"""{WAYS}{LICENCE}
def parent(way):
    child = licensed(use).remote(0.1)
    WAYS[way](child)
    return use(0) + tenure.get(child)

report([way for way in WAYS if run(parent, way, resources=dict(licence=1), max_retries=0, timeout=20) != 2])
""")
    assert driver.read(seconds=250) == [], driver.output()


@pytest.mark.parametrize(
    "loop",
    [
        "for _ in tenure.as_completed(children)",
        "for _ in concurrent.futures.as_completed([child.future() for child in children])",
        "while len(tenure.wait(children, num_returns=3, timeout=0.15)[0]) < 3",
        "while concurrent.futures.wait([child.future() for child in children], timeout=0.15).not_done",
    ],
)
def test_task_that_uses_its_licence_between_waits_takes_turns_with_its_children(site, loop):
    site.add_nodes(cpus=4, resources={"licence": 1})
    driver = site.start(f"""{WAYS}{LICENCE}
def parent():
    children = [licensed(use).remote(0.4) for _ in range(3)]
    {loop}:
        use(0.3)
    return sum(tenure.get(children))

report(run(parent, resources=dict(licence=1), max_retries=0))
""")
    assert driver.read() == 3, driver.output()


@pytest.mark.parametrize(
    "wait",
    [
        "tenure.wait([child], timeout=1)",
        "tenure.wait([child, tenure.remote(time.sleep).remote(1)])",
        "tenure.wait([child], timeout=1), tenure.get(tenure.remote(time.sleep).remote(0.2))",
    ],
)
def test_task_can_still_cancel_an_endless_child_that_has_borrowed_its_licence(site, wait):
    site.add_nodes(cpus=3, resources={"licence": 1})
    driver = site.start(f"""{LICENCE}
def parent():
    child = licensed(time.sleep).remote(3600)
    {wait}
    tenure.cancel(child, force=True)
    return "done"

report(run(parent, resources=dict(licence=1), timeout=45))
""")
    assert driver.read() == "done"


def test_task_that_holds_only_memory_gets_its_child_no_licence_of_anothers(site):
    site.add_nodes(cpus=4, resources={"licence": 1})
    driver = site.start(f"""{LICENCE}
def holder(mark=sys.argv[1] + "/in use"):
    os.mkdir(mark)
    tenure.get(tenure.remote(time.sleep).remote(3))
    os.rmdir(mark)

held = licensed(holder).remote()
while not os.path.exists(sys.argv[1] + "/in use"):
    time.sleep(0.05)
report(run(lambda: tenure.get(licensed(use).remote(0)), memory=1000))
""")
    assert driver.read() == 1, driver.output()


@pytest.mark.parametrize(
    "wait",
    ["tenure.wait([child], timeout=1)", "child.future().add_done_callback(id), time.sleep(1)"],
    ids=["long borrower", "callback"],
)
def test_task_that_goes_on_without_its_child_runs_beside_it_on_one_licence(site, wait):
    """That is a stated limit. This child ends only once its parent has gone on, as one that is cancelled does."""
    site.add_nodes(cpus=2, resources={"licence": 1})
    driver = site.start(f"""{LICENCE}
def hold(mark=sys.argv[1] + "/in use"):
    os.mkdir(mark)
    while os.path.exists(mark):
        time.sleep(0.05)
    return "shared"

def parent(mark=sys.argv[1] + "/in use"):
    child = licensed(hold).remote()
    while not os.path.exists(mark):
        {wait}
    os.rmdir(mark)
    return tenure.get(child)

report(run(parent, resources=dict(licence=1), max_retries=0, timeout=60))
""")
    assert driver.read() == "shared", driver.output()


def test_tasks_that_look_at_a_flag_while_they_compute_keep_their_cpus(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        @tenure.remote
        def compute(box):
            start = time.time()
            for _ in range(6):
                time.sleep(0.1)
                tenure.wait(box, timeout=0)
            return start, time.time()

        stop = tenure.remote(resources={"absent": 1})(abs).remote(0)
        runs = tenure.get([compute.remote([stop]) for _ in range(16)])
        report(max(sum(start <= moment < end for start, end in runs) for moment, _ in runs))
        """)
    assert driver.read() <= 6  # Any read of a borrowed handle may block for a round trip.


def test_tasks_that_poll_at_different_times_let_a_task_have_all_that_they_hold(site):
    site.add_nodes(cpus=3, resources={"gpu": 3})
    driver = site.start(f"""{WAYS}
@tenure.remote(resources=dict(gpu=1))
def follow(box, pause):
    poll(lambda: tenure.wait(box, timeout=0)[0], pause)
    return tenure.get(box[0])

gate = tenure.remote(num_cpus=0)(time.sleep).remote(2)
wide = tenure.remote(num_cpus=3, resources=dict(gpu=3))(lambda _: 7).remote(gate)
followers = [follow.remote([wide], pause) for pause in (0.03, 0.11, 0.37)]
report(outcome(lambda: tenure.get(followers, timeout=30)))
""")
    assert driver.read() == [7] * 3, driver.output()


def test_task_that_waits_on_a_future_made_by_an_earlier_task_lends_its_cpu(site):
    site.add_nodes()
    driver = site.start("""
        def make(box):
            sys.kept = tenure.remote(lambda _: 7).remote(box[0]).future()

        gate = tenure.remote(num_cpus=0)(time.sleep).remote(3)
        time.sleep(1)
        run(make, [gate])
        report(run(lambda: sys.kept.result()))
        """)
    assert driver.read() == 7, driver.output()


@pytest.mark.parametrize(
    "wait",
    [
        "tenure.wait(refs)",
        "poll(lambda: tenure.wait(refs, timeout=0)[0])",
        "next(tenure.as_completed(refs))",
        "[ref.future() for ref in refs][-1].result()",
    ],
)
def test_task_lends_its_licence_to_the_last_of_many_that_it_waits_for(site, wait):
    site.add_nodes(cpus=2, resources={"licence": 1})
    driver = site.start(f"""{WAYS}{LICENCE}
def parent():
    gate, later = tenure.remote(time.sleep).remote(3600), tenure.remote(abs)
    refs = [later.remote(gate) for _ in range(300)] + [licensed(use).remote(0)]
    {wait}
    return "done"

report(run(parent, resources=dict(licence=1)))
""")
    assert driver.read() == "done", driver.output()


def test_task_whose_cpu_has_gone_to_a_long_one_still_times_out_and_finishes(site):
    site.add_nodes()
    driver = site.start("""
        def parent():
            tenure.remote(time.sleep).remote(3600)
            short = tenure.remote(num_cpus=0)(time.sleep).remote(2)
            return [outcome(lambda: tenure.get(short, timeout=0.5)), tenure.get(short)]

        report(run(parent))
        """)
    assert driver.read() == ["timeout", None]


def test_recursion_finishes_beside_a_deeper_one_that_waits_for_an_hour(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        @tenure.remote
        def descend(levels, seconds, mark=sys.argv[1] + "/deep"):
            if levels:
                return tenure.get(descend.remote(levels - 1, seconds)) + 1
            open(mark, "w").close()
            return time.sleep(seconds) or 0

        deep = descend.remote(60, 3600)
        while not os.path.exists(sys.argv[1] + "/deep"):
            time.sleep(0.1)
        report(outcome(lambda: tenure.get(descend.remote(30, 0), timeout=60)))
        """)
    assert driver.read(seconds=150) == 30


def test_flood_of_tasks_that_block_after_a_child_has_run_keeps_near_the_limit_on_workers(site):
    """Each child leaves an idle worker, which the next parent must not take as if it cost nothing."""
    (node,) = site.add_nodes()
    driver = site.start("""
        @tenure.remote
        def parent(box):
            return tenure.get(tenure.remote(abs).remote(-1)), tenure.get(box[0])

        gate = tenure.remote(num_cpus=0)(time.sleep).remote(3600)
        parents = [parent.remote([gate]) for _ in range(500)]
        report("submitted")
        pause()
        """)
    driver.read()
    assert not site.watch(lambda: len(node.processes()) > 60, 12), f"{len(node.processes())} processes"


RANDOM_PROGRAM = """
import random

@tenure.remote(max_retries=0)
def node(seed, size, has_licence):
    rng, sizes = random.Random(seed), []
    while (left := size - 1 - sum(sizes)) > 0:
        sizes.append(left if rng.random() < 0.8 else rng.randint(1, left))
    children = [spawn(rng, size) for size in sizes]
    for child in children:
        WAYS[rng.choice([way for way in WAYS if way != "slow polls"])](child)
        if has_licence:
            use(0.005)
    return 1 + sum(tenure.get(children))

def spawn(rng, size):
    has_licence = rng.random() < 0.15
    options = dict(num_cpus=rng.choice([0, 0.5, 1, 1]), resources=dict(licence=int(has_licence)))
    return node.options(backup=False, **options).remote(rng.random(), size, has_licence)

long = [tenure.remote(num_cpus=cpus)(time.sleep).remote(3600) for cpus in (0, 0, 1)]
"""


@pytest.mark.parametrize("seed", range(2))
def test_random_nested_program_finishes_beside_long_tasks(site, seed):
    site.add_nodes(cpus=2, resources={"licence": 1})
    site.add_nodes(seed % 2)
    script = f"report(outcome(lambda: tenure.get(spawn(random.Random({seed}), 100), timeout=150)))"
    driver = site.start(WAYS + LICENCE + RANDOM_PROGRAM + script)
    assert driver.read(seconds=170) == 100, driver.output()


# Tasks also wait for their elders' results, take those as arguments, wait in threads, fail, and need GPUs.
TANGLED_PROGRAM = """
import random

def use_gpus(count, folder=sys.argv[1]):
    mark = f"{folder}/gpus.{os.getpid()}.{count}"
    open(mark, "w").close()
    time.sleep(0.005)
    in_use = sum(int(name.split(".")[2]) for name in os.listdir(folder) if name.startswith("gpus."))
    os.remove(mark)
    assert in_use <= 3, f"{in_use} GPUs are in use"

def wait_for(rng, refs):
    ways = [way for name, way in WAYS.items() if name != "slow polls"]
    how = rng.randrange(5)
    if how == 0:
        with concurrent.futures.ThreadPoolExecutor(3) as threads:
            list(threads.map(lambda way, ref: way(ref), [rng.choice(ways) for _ in refs], refs))
    elif how == 1:
        while refs:
            refs = tenure.wait(refs, timeout=rng.choice([None, 0, 0.03]))[1]
    else:
        for ref in rng.sample(refs, len(refs)):
            rng.choice(ways)(ref)

@tenure.remote(max_retries=0)
def node(seed, size, needs, elders, _input):
    rng, children, left = random.Random(seed), [], size - 1
    while left:
        part = left if rng.random() < 0.4 else rng.randint(1, min(left, rng.choice([2, left])))
        children.append(spawn(rng, part, elders + children))
        left -= part
    if rng.random() < 0.1:
        failed = tenure.remote(resources=needs)(lambda: 1 / 0).remote()
        assert failed.future().exception()
    for refs in rng.sample([children, elders], 2):
        wait_for(rng, refs)
        if needs["licence"]:
            use(0.005)
        if needs["gpu"]:
            use_gpus(needs["gpu"])
    return 1 + sum(tenure.get(children))

def spawn(rng, size, elders):
    needs = dict(licence=int(rng.random() < 0.15), gpu=rng.choice([1, 2, 3]) * (rng.random() < 0.2))
    options = dict(num_cpus=rng.choice([0, 0.25, 0.5, 1, 1, 2]), memory=rng.choice([0, 0, 0, 1000]))
    some = [elder for elder in elders if rng.random() < 0.3][:2]
    given = rng.choice(elders) if elders and rng.random() < 0.2 else None
    return node.options(resources=needs, **options).remote(rng.random(), size, needs, some, given)

def finish(seed, size, seconds):
    rng, roots = random.Random(seed), []
    for _ in range(3):
        roots.append(spawn(rng, size, roots))
    return outcome(lambda: tenure.get(roots, timeout=seconds))

long = [tenure.remote(num_cpus=cpus)(time.sleep).remote(3600) for cpus in (0, 1)]
long.append(tenure.remote(lambda box: WAYS["short gets"](box[0])).remote(long[:1]))
"""


@pytest.mark.parametrize("seed", range(2))
def test_random_program_whose_tasks_wait_for_each_other_finishes_within_its_resources(site, seed):
    site.add_nodes(cpus=4, resources={"licence": 1, "gpu": 3})
    site.add_nodes(seed % 2, cpus=2)
    driver = site.start(f"{WAYS}{LICENCE}{TANGLED_PROGRAM}report(finish({seed}, 20, 150))")
    assert driver.read(seconds=170) == [20] * 3, driver.output()


def test_task_that_asks_for_more_cpus_than_any_node_may_have_is_refused(site):
    driver = site.start("report(outcome(lambda: tenure.remote(abs).options(num_cpus=2**16 + 1)))")
    assert driver.read() == "error"
    assert "num_cpus must be at most 65536" in driver.output()


def test_largest_amounts_that_are_accepted_stop_no_node(site):
    nodes = site.add_nodes(2, resources={"huge": 2**44})
    driver = site.start("""
        tenure.init(weight=1e300)
        NEEDS = [dict(num_cpus=2**16, memory=1e300), dict(resources=dict(huge=1e300)), dict(memory=2**44)]

        def submit():
            refs = [tenure.remote(abs).options(**needs).remote(-1) for needs in NEEDS for _ in range(300)]
            fits = tenure.remote(abs).options(resources=dict(huge=2**44))
            values = tenure.get([fits.remote(-1) for _ in range(300)])
            return sum(values), len(tenure.wait(refs, timeout=2)[0])

        report([submit(), run(submit, resources=dict(huge=2**44), timeout=60)])
        """)
    assert driver.read() == [[300, 0], [300, 0]], driver.output()
    for node in nodes:
        node.check_running()
