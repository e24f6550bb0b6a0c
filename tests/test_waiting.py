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
