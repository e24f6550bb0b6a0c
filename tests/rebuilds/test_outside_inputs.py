"""Finished results that one node's death makes unreadable, and changes to a global that tasks miss."""

from collections import Counter

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

COUNT = 12

# The results are made and first read on `n0`, and two more nodes join meanwhile. So `n0` has the only copies.
PRELUDE = f"""
        def note_run():
            with open("{{runs}}", "a") as runs: runs.write("x")

        def make_all(function, *args):
            task = tenure.remote(function)
            made = [task.remote(seed, *args) for seed in range({COUNT})]
            tenure.wait(made, num_returns=len(made), fetch_local=False)
            report("made")
            return made

        def read_all(function, results, **options):
            def read(result):
                try:
                    return tenure.get(tenure.remote(function).options(**options).remote(result), timeout=60)
                except tenure.exceptions.TenureError as error:
                    print(type(error).__name__, str(error)[-700:], file=sys.stderr, flush=True)
                    return type(error).__name__
            return [read(result) for result in results]

        def read_before_and_after(function, results, then=lambda: None):
            before = read_all(function, results, resources=dict(n0=1))
            then()
            report(before)
            pause()
            report(read_all(function, results))
"""


def assert_readable_after_a_kill(site, driver, runs, restart=True, before_the_kill=lambda: None):
    assert driver.read() == "made"
    site.add_nodes(2)
    before = driver.read()
    assert all(isinstance(it, float) for it in before), driver.output()
    assert len(runs.read_text()) == COUNT
    before_the_kill()
    victim = site.cluster.nodes[0]
    victim.kill()
    if restart:
        victim.start()
    driver.go_on()
    after = driver.read(80)
    errors = Counter(it for it in after if isinstance(it, str))
    assert after == before, f"{dict(errors)} of {COUNT}\n{driver.output()[-900:]}"


@pytest.mark.parametrize("when", ["before", "after", "control"])
def test_frames_with_a_modules_date_index_are_rebuilt_though_a_task_has_read_a_date(site, when):
    """Instead, reads of the lost frames raise `NondeterministicTaskError`.

    `DAYS[-1]` fills a cache in the index's `DatetimeArray`. The cache is pickled, and so enters the digest.
    The date is read before the frames by the worker that is lost, or after them by those that rebuild them.
    """
    site.add_nodes(1)
    runs = site.write("runs")
    site.write(
        "home/job/market.py",
        """
        import numpy as np
        import pandas as pd

        DAYS = pd.bdate_range("2024-01-01", periods=250)

        def prices(seed):
            return pd.DataFrame(np.random.default_rng(seed).normal(size=(250, 8)), index=DAYS)

        def last_day():
            return str(DAYS[-1])
        """,
    )
    driver = site.start(f"""{PRELUDE.format(runs=runs)}
        import market

        def prices(seed):
            note_run()
            return market.prices(seed)

        def read_last_day(node):
            tenure.get(tenure.remote(market.last_day).options(resources={{node: 1}}).remote())

        if "{when}" == "before":
            read_last_day("n0")
        frames = make_all(prices)
        if "{when}" == "after":
            read_last_day("n1"), read_last_day("n2")
        read_before_and_after(lambda frame: float(frame.to_numpy().sum()), frames)
        """)
    assert_readable_after_a_kill(site, driver, runs, restart=False)
    assert len(runs.read_text()) > COUNT, "no frame was rebuilt"


LOADERS = """
        import pickle
        import numpy as np

        def load(name):
            return tenure.get(pickle.loads(name))

        def through_a_child(seed, name):
            note_run()
            return np.full(2000, seed * tenure.get(tenure.remote(load).remote(name)))

        def by_itself(seed, name):
            note_run()
            return np.full(2000, seed * load(name))
"""


@pytest.mark.parametrize("task", ["through_a_child", pytest.param("by_itself", id="control")])
def test_result_outlives_another_jobs_value_that_its_child_loaded_by_name(site, task):
    """Instead, reads of the lost results raise the child's `OwnerLostError` once the other job has ended.

    Only a task's own `pickle.loads` has its result kept, as in the control. After a child's, the owner relies
    on the recipe, whose child cannot load the handle again.
    """
    site.add_nodes(1)
    runs = site.write("runs")
    lender = site.start("""
        import pickle
        rate = tenure.put(1.5)
        report(pickle.dumps(rate).hex())
        pause()
        """)
    driver = site.start(f"""{PRELUDE.format(runs=runs)}{LOADERS}
        results = make_all({task}, bytes.fromhex("{lender.read()}"))
        read_before_and_after(lambda values: float(values.sum()), results)
        """)

    def end_the_lender():
        lender.go_on()
        lender.finish()

    assert_readable_after_a_kill(site, driver, runs, before_the_kill=end_the_lender)


@pytest.mark.parametrize(
    ("task", "is_dropped"),
    [
        pytest.param("through_a_child", True, id="through_a_child"),
        pytest.param("by_itself", True, id="control"),
        pytest.param("through_a_child", False, id="still_held_control"),
    ],
)
def test_result_outlives_its_drivers_put_that_its_child_loaded_by_name(site, task, is_dropped):
    """Instead, reads of the lost results raise the child's `ObjectFreedError` once the `put` is dropped."""
    site.add_nodes(1)
    runs = site.write("runs")
    driver = site.start(f"""{PRELUDE.format(runs=runs)}{LOADERS}
        held = [tenure.put(1.5)]
        results = make_all({task}, pickle.dumps(held[0]))

        def drop():
            if {is_dropped}:
                held.clear()
            time.sleep(2)  # For the borrowers' releases to arrive.

        read_before_and_after(lambda values: float(values.sum()), results, then=drop)
        """)
    assert_readable_after_a_kill(site, driver, runs)


@pytest.mark.parametrize("base", ["dict", pytest.param("object", id="control")])
def test_task_sees_a_changed_attribute_of_a_global_that_derives_from_dict(site, base):
    """Instead, every task has the attribute as it was at the first call: only keys and values are watched."""
    site.add_nodes(1)
    driver = site.start(f"""
        class Book({base}):
            pass

        BOOK = Book()

        @tenure.remote
        def read_fx():
            return BOOK.fx

        seen = []
        for fx in (1, 2, 3):
            BOOK.fx = fx
            seen.append(tenure.get(read_fx.remote()))
        report(seen)
        """)
    assert driver.read() == [1, 2, 3]


@pytest.mark.parametrize("kind", ["dok_matrix", pytest.param("lil_matrix", id="control")])
def test_task_sees_a_changed_cell_of_a_global_sparse_matrix(site, kind):
    """Instead, every task has the cell as it was at the first call.

    A `dok_matrix` derives from `dict`, but keeps its cells in an attribute, which is not watched.
    """
    site.add_nodes(1)
    driver = site.start(f"""
        import scipy.sparse

        EXPOSURE = scipy.sparse.{kind}((3, 3))

        @tenure.remote
        def read_cell():
            return float(EXPOSURE[0, 1])

        seen = []
        for exposure in (1, 2, 3):
            EXPOSURE[0, 1] = exposure
            seen.append(tenure.get(read_cell.remote()))
        report(seen)
        """)
    assert driver.read() == [1, 2, 3]


@pytest.mark.parametrize("text", ["str(error)", pytest.param("str(error.cause)", id="control")])
def test_result_that_records_its_childs_error_is_rebuilt(site, text):
    """Instead, reads of the lost results raise `NondeterministicTaskError`.

    The text of a `TaskError` has the child's result id, node id and process id, which differ in each run.
    """
    site.add_nodes(1)
    runs = site.write("runs")
    driver = site.start(f"""{PRELUDE.format(runs=runs)}
        import numpy as np

        def calibrate():
            raise ValueError("no quotes")

        def price(seed):
            note_run()
            try:
                tenure.get(tenure.remote(calibrate).remote())
            except ValueError as error:
                return dict(values=np.full(2000, float(seed)), warning={text})

        read_before_and_after(lambda priced: float(priced["values"].sum()), make_all(price))
        """)
    assert_readable_after_a_kill(site, driver, runs)
