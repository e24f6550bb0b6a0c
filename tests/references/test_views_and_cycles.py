"""The neighbours of T6 and H19: views that outlive their session, and memory that only cycles or dead nodes hold."""

import pickle
import time

import pytest
from cluster import kill_all
from harness import MIB, require
from harness.calls import get, submit
from harness.sandbox import scratch
from harness.stage import Stage, shared_memory_bytes

import tenure
from support.marks import REPRODUCTION
from support.scenes.deadlines import await_note, comes_true, keep, make_large, note, require_reclaimed, wrap

pytestmark = REPRODUCTION


def test_views_that_are_dropped_after_shutdown_leave_the_others_intact(site):
    """Each value has two views, and small ones share pages."""
    site.add_nodes()
    driver = site.start("""
        import numpy as np, random
        refs = [tenure.put(np.full(200 + 37 * n, n + 1)) for n in range(300)]
        views = list(enumerate(tenure.get(refs))) + list(enumerate(tenure.get(refs)))
        tenure.shutdown()
        random.Random(0).shuffle(views)
        while views and all((view == n + 1).all() for n, view in views):
            views.pop()
        report(len(views))
        """)
    assert driver.read() == 0, driver.output()


@pytest.mark.parametrize("order", ["fork(); tenure.shutdown()", "tenure.shutdown(); fork()"])
def test_forked_child_keeps_a_view_that_its_parent_drops_after_shutdown(site, order):
    site.add_nodes()
    driver = site.start(f"""
        import numpy as np, os
        view = tenure.get(tenure.put(np.ones(1 << 20)))
        dropped, say_dropped = os.pipe()

        def fork():
            global child
            if not (child := os.fork()):
                os.read(dropped, 1)
                os._exit(0 if view.all() else 1)

        {order}
        del view
        os.write(say_dropped, b"x")
        report(os.waitpid(child, 0)[1])
        """)
    assert driver.read() == 0, driver.output()


def test_driver_can_keep_arrays_from_more_sessions_than_its_address_space_could_map(site):
    site.add_nodes()
    driver = site.start("""
        import numpy as np
        kept = []
        for n in range(80):
            tenure.init(ignore_reinit_error=True)
            kept.append(tenure.get(tenure.put(np.full(1000, n))))
            tenure.shutdown()
        report([int(array[-1]) for array in kept])
        """)
    assert driver.read() == list(range(80)), driver.output()[-500:]


def return_the_other(index):
    await_note("named")
    return pickle.loads((scratch() / f"name{1 - index}").read_bytes()), make_large()


def submit_the_second():
    return submit(return_the_other, 1)


def two_values_contain_each_other(owners):
    node = (stage := Stage(seed=0)).add_node()
    handles = [
        submit(return_the_other, 0),
        submit_the_second() if owners == 1 else get(submit(submit_the_second)),
    ]
    for index in range(2):
        (scratch() / f"name{index}").write_bytes(pickle.dumps(handles[index]))
    note("named")
    tenure.wait(handles, num_returns=2)
    handles.pop()
    time.sleep(5)
    require(get(get(handles[0])[0])[0] == handles[0], "the values were not kept while one was held")
    del handles
    require_reclaimed([node])
    require(comes_true(lambda: stage.disk_bytes() < 16 * MIB, 10), "the values are still on disk")


@pytest.mark.parametrize("owners", [1, pytest.param(2, marks=pytest.mark.xfail(reason="T6", strict=True))])
def test_two_values_that_contain_each_other_are_reclaimed(sandboxed, owners):
    """Only pickled handles can make such a cycle. One through two owners stays in memory for as long as they live."""
    sandboxed(two_values_contain_each_other, owners)


def pass_on(box, _gate):
    return box


def many_results_lead_to_one_large_container():
    Stage(seed=0).add_node()
    table = tenure.put([tenure.put(index) for index in range(50_000)])

    def seconds(are_contained_early):
        gate = submit(time.sleep, 1.5)
        results = [submit(pass_on, [table], gate) for _ in range(5000)]
        _container = tenure.put(results if are_contained_early else [])
        get(gate)
        began = time.process_time()
        tenure.wait(results, num_returns=len(results))
        return time.process_time() - began

    usual, contained = seconds(False), seconds(True)
    require(contained < 3 * usual + 1.5, f"it took {contained:.1f} s of CPU, and otherwise {usual:.1f} s")


def test_the_search_for_cycles_is_not_repeated_for_each_result(sandboxed):
    """S10. Each result that was put inside a value before it had finished walked all that it led to."""
    sandboxed(many_results_lead_to_one_large_container)


def the_last_holder_of_nested_containers_dies():
    stage = Stage(seed=0)
    first, second, holder = stage.add_nodes(3)
    inside = submit(make_large, **first.pin)
    tenure.wait([inside], fetch_local=False)
    for node in (first, second):
        (inside,) = get(submit(wrap, [inside], **node.pin))
    get(submit(keep, [inside], **holder.pin))
    del inside
    time.sleep(1)
    require(shared_memory_bytes(first) >= 64 * MIB, "the value is not held")
    kill_all([stage.cluster.head, holder])
    require_reclaimed([first])


def test_value_inside_the_values_of_two_other_owners_leaves_memory_with_no_head(sandboxed):
    sandboxed(the_last_holder_of_nested_containers_dies)


EXPECTED_ERRORS = {
    "test_two_values_that_contain_each_other_are_reclaimed": "are still in memory",
}
