"""The neighbours of L1 and H5: a rebuild needs about the room, the processes and the runs that the first run did.

The simulator's `pacing` cases try more shapes.
"""

import pytest

from support.marks import REPRODUCTION
from support.scenes.stores import add_node, members

pytestmark = REPRODUCTION

PRELUDE = """
        import numpy as np

        def read(value):
            return tenure.get(value) if isinstance(value, tenure.ObjectRef) else value

        def add(*values):
            with open("{runs}", "a") as runs: runs.write("x")
            total = np.ones(1 << 20, dtype=np.int64)
            for value in values:
                for part in value if isinstance(value, list) else [value]:
                    total += read(part)
            time.sleep(0.05 if values else 0)
            return total

        def make(*handles, **options):
            task = tenure.remote(add).options(**options)
            made = task.remote(list(handles)) if {nested} and handles else task.remote(*handles)
            tenure.wait([made], fetch_local=False)
            return made

        def chain(**options):
            state = make(**options)
            for _ in range(20):
                state = make(state, make(), **options)
            return state

        def tree(height=4):
            return make(tree(height - 1), tree(height - 1)) if height else make()

        def stencil():
            row = [make(), make()]
            for _ in range(10):
                row = [make(make(), *row), make(*row, make())]
            return make(*row)

        def diamonds():
            top = make()
            for _ in range(10):
                top = make(make(make(), top), make(top))
            return top
"""


@pytest.mark.parametrize("nested", [False, True], ids=["arguments", "inside_a_list"])
@pytest.mark.parametrize("shape", ["chain", "tree", "stencil", "diamonds"])
def test_graph_is_rebuilt_in_the_room_and_the_runs_of_its_first_run(site, shape, nested):
    """The store takes seven values, the first run needs up to six, and the disk takes none."""
    node, runs = add_node(site, store_mib=60, disk_mib=4, cpus=2), site.write("runs")
    driver = site.start(f"""{PRELUDE.format(runs=runs, nested=nested)}
        end = {shape}()
        report(tenure.get(tenure.remote(lambda value: int(value[-1])).remote(end)))
        pause()
        report(outcome(lambda: int(tenure.get(end, timeout=60)[-1])))
        """)
    expected, first_runs = driver.read(), len(runs.read_text())
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read(70) == expected, driver.output()[-500:]
    assert len(runs.read_text()) <= 2 * first_runs + 4


@pytest.mark.parametrize(("order", "store_mib"), [("list", 60), ("reversed", 256)])
def test_snapshots_that_are_read_one_by_one_do_not_each_replay_their_chain(site, order, store_mib):
    node, runs = add_node(site, store_mib=store_mib, disk_mib=4, cpus=2), site.write("runs")
    driver = site.start(f"""{PRELUDE.format(runs=runs, nested=False)}
        state, snapshots = make(), []
        for _ in range(20):
            state = make(state, make())
            snapshots.append(tenure.remote(lambda state: state[:1000].copy()).remote(state))
        tenure.wait(snapshots, num_returns=20, fetch_local=False)
        del state
        report("made")
        pause()
        report(sorted(int(tenure.get(snapshot, timeout=30)[0]) for snapshot in {order}(snapshots)))
        """)
    assert driver.read() == "made"
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == list(range(3, 43, 2)), driver.output()[-500:]
    assert len(runs.read_text()) <= 3 * 41


def test_rebuild_whose_node_is_away_neither_holds_up_another_nor_fills_the_store(site):
    """The steps of the older chain need a node that is down. Their side inputs could be made meanwhile."""
    node, runs = add_node(site, store_mib=60, disk_mib=4, cpus=2), site.write("runs")
    special = site.cluster.add_node(cpus=1, resources={"special": 1})
    site.cluster.wait_for_nodes()
    driver = site.start(f"""{PRELUDE.format(runs=runs, nested=False)}
        stuck, free = chain(resources={{"special": 1}}), chain()
        report("made")
        pause()
        tenure.wait([stuck], timeout=2)
        report(outcome(lambda: int(tenure.get(free, timeout=40)[-1])))
        report(outcome(lambda: int(tenure.get(stuck, timeout=40)[-1])))
        """)
    assert driver.read() == "made"
    special.kill()
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == 41, driver.output()[-500:]
    special.start()
    assert driver.read() == 41, driver.output()[-500:]
    assert sum(member["spilled_bytes_total"] for member in members(site)) == 0


def test_task_that_holds_what_an_earlier_rebuild_needs_can_read_a_later_one(site):
    node, runs = site.cluster.add_node(cpus=2, store_bytes=60 << 20, resources={"one": 1}), site.write("runs")
    site.cluster.wait_for_nodes()
    driver = site.start(f"""{PRELUDE.format(runs=runs, nested=False)}
        earlier, later = chain(resources={{"one": 1}}), chain(resources={{"one": 1}})
        report("made")
        pause()

        @tenure.remote(resources={{"one": 1}})
        def holder(handles):
            tenure.wait(handles[:1], timeout=0.05)
            return int(tenure.get(handles[1])[-1])

        report(outcome(lambda: tenure.get(holder.remote([earlier, later]), timeout=50)))
        """)
    assert driver.read() == "made"
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == 41, driver.output()[-500:]


@pytest.mark.parametrize(
    "link",
    [
        "step.remote(tenure.put([state]))",
        "step.remote([state] + [bytes(1 << 20)])",
        "tenure.remote(lambda state=state: add_one(tenure.get(state))).remote()",
        "tenure.remote(lambda it: tenure.get(tenure.remote(add_one).remote(it[0]))).remote([state])",
        "tenure.remote(lambda it: tenure.get(step.remote(it))).remote([state])",
    ],
    ids=["put", "large_argument", "function", "childs_argument", "inside_childs_argument"],
)
def test_chain_is_rebuilt_on_a_few_workers_wherever_its_handles_are(site, link):
    (node,) = site.add_nodes()
    driver = site.start(f"""
        add_one = lambda value: time.sleep(0.02) or (int.from_bytes(value) + 1).to_bytes(4096)
        step = tenure.remote(lambda handles: add_one(tenure.get(handles[0])))
        state = tenure.put(bytes(4096))
        for _ in range(40):
            state = {link}
            tenure.wait([state], fetch_local=False)
        report("made")
        pause()
        report(outcome(lambda: int.from_bytes(tenure.get(state, timeout=50))))
        """)
    assert driver.read() == "made"
    before = len(node.processes())
    node.kill()
    node.start()
    driver.go_on()
    processes = [0]
    site.watch(lambda: processes.append(len(node.processes())) or len(driver.reports()) > 1, 60)
    assert driver.read() == 40, driver.output()
    assert max(processes) <= before + 4


def test_handle_that_a_task_only_carried_is_not_waited_for(site):
    (node,) = site.add_nodes()
    special = site.cluster.add_node(cpus=1, resources={"special": 1})
    site.cluster.wait_for_nodes()
    driver = site.start("""
        make = tenure.remote(lambda: bytes(4096))
        handles = [make.options(resources={"special": 1}).remote(), make.remote()]
        tenure.wait(handles, num_returns=2, fetch_local=False)
        result = tenure.remote(lambda handles: tenure.get(handles[1]) * len(handles)).remote(handles)
        tenure.wait([result], fetch_local=False)
        del handles
        report("made")
        pause()
        report(outcome(lambda: len(tenure.get(result, timeout=30))))
        """)
    assert driver.read() == "made"
    special.kill()
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == 8192, driver.output()
