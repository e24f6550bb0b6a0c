"""Programs that lose no worker, and that the fixes of R44, R68, R157 and R159 broke."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit

pytestmark = REPRODUCTION


def cases(name):
    return pytest.mark.parametrize("is_triggered", [True, False], ids=[name, "control"])


SHAPES = {
    "a_book_that_its_trades_refer_to": "ROOT = Part(); ROOT.others = [[ROOT] for _ in range(50000)]",
    "desks_that_know_each_other": "ROOT = []; ROOT += [Part(ROOT) for _ in range(14)]\n"
    "            for it in ROOT: it.others = ROOT[:]",
    "a_long_chain": "ROOT = None\n            for _ in range(3000): ROOT = Part(ROOT)",
    "control": "ROOT = [Part()]",
}


@pytest.mark.parametrize("shape", SHAPES)
def test_a_pool_of_one_runs_a_call_after_an_initializer_has_made(site, shape):
    """Each path through a value that cannot be pickled was followed, by recursion."""
    site.add_nodes()
    driver = site.start(f"""
        import threading

        class Part:
            def __init__(self, *others):
                self.others, self.lock = others, threading.Lock()

        def begin():
            global ROOT
            {SHAPES[shape]}

        try:
            report(tenure.Executor(1, begin).submit(lambda: bool(ROOT)).result(30))
        except Exception as error:
            report(type(error).__name__)
        """)
    assert driver.read() is True


@cases("crowded")
def test_a_pool_of_one_with_pauses_between_its_calls_does_not_break(site, is_triggered):
    """A call came as its worker was asked to retire, and the node started another."""
    site.add_nodes()
    driver = site.start(f"""
        def begin():
            global BEGAN
            BEGAN = time.time()

        others = [tenure.Executor(1) for _ in range({20 if is_triggered else 2})]
        [it.submit(int).result() for it in others]
        pool, errors = tenure.Executor(1, begin), []
        for number in range(10):
            errors.append(pool.submit(int).exception())
            time.sleep(0.5 + number / 30)
        report([type(it).__name__ for it in errors if it])
        """)
    assert driver.read() == []


@cases("handle")
def test_a_task_can_wait_until_it_has_no_other_threads(site, is_triggered):
    """The timer of its child's pickle goes on for as long as the handle is in use."""
    site.add_nodes()
    driver = site.start(f"""
        import threading

        CURVE = tenure.put(1) if {is_triggered} else 1
        child = tenure.remote(lambda: bool(CURVE))

        @tenure.remote
        def parent():
            threading.Thread(target=tenure.get, args=[child.remote()]).start()
            deadline = time.monotonic() + 20
            while threading.active_count() > 1 and time.monotonic() < deadline:
                time.sleep(0.1)
            return time.monotonic() < deadline

        report(tenure.get(parent.remote()))
        """)
    assert driver.read() is True


@cases("in_a_parent")
def test_a_chain_that_starts_from_an_instance_keeps_its_count_in_a_class(site, is_triggered):
    """The first child's result seemed to stem from the class as the driver had sent it."""
    site.add_nodes()
    driver = site.start(f"""
        class Trade:
            count = 0

            def __init__(self):
                self.number = Trade.count = Trade.count + 1

        step = tenure.remote(lambda last: Trade())

        def book():
            return tenure.get(step.remote(step.remote(Trade()))).number

        report(tenure.get(tenure.remote(book).remote()) if {is_triggered} else book())
        """)
    assert driver.read() == 3


@cases("set_by_the_parent")
def test_a_task_has_what_a_parents_child_has_fitted_in_a_class(site, is_triggered):
    """The child's result stems from the parent's settings, which look like a bump that was undone."""
    site.add_nodes()
    driver = site.start(f"""
        class Model:
            rate, slope = 1, 0

        @tenure.remote
        def fit():
            Model.slope = 7
            return Model()

        @tenure.remote
        def parent():
            Model.rate = 2 if {is_triggered} else 1
            return [fit.remote()]

        price = tenure.remote(lambda model: Model.slope)
        tenure.get(price.remote(None))
        report(tenure.get(price.remote(tenure.get(parent.remote())[0])))
        """)
    assert driver.read() == 7


INITIALIZERS = {
    "temporary_file": "FILE = tempfile.NamedTemporaryFile(dir=OUT); PATH = lambda: FILE.name",
    "folder_set_aside": "(OUT / 'new').exists() and (OUT / 'new').rename(OUT / 'old'); (OUT / 'new').mkdir()",
    "truncated": "(OUT / 'new').mkdir(exist_ok=True); open(PATH(), 'a').truncate(0)",
    "control": "(OUT / 'new').mkdir(exist_ok=True)",
}


@pytest.mark.parametrize("name", INITIALIZERS)
def test_a_new_worker_has_the_rows_of_earlier_calls_or_raises(site, name):
    (out := site.root / "out").mkdir()
    site.add_nodes()
    driver = site.start(f"""
        import concurrent.futures.process, pathlib, signal, tempfile
        OUT, PATH = pathlib.Path("{out}"), lambda: OUT / "new/rows"

        def begin():
            global FILE, PATH
            {INITIALIZERS[name]}

        def add():
            with open(PATH(), "a") as file:
                file.write("x")
            return os.path.getsize(PATH())

        with tenure.Executor(1, begin) as pool:
            pool.submit(add).result()
            os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
            try:
                report(pool.submit(add).result())
            except concurrent.futures.process.BrokenProcessPool:
                report("broken")
        """)
    assert driver.read() in (2, "broken")


REMEDIES = {
    "test_a_chain_that_starts_from_an_instance_keeps_its_count_in_a_class": edit(
        "self.number = Trade.count = Trade.count + 1", "self.number = 1", "__main__.Trade.count"
    )
    + edit("lambda last: Trade()", "lambda last: setattr(last, 'number', last.number + 1) or last"),
    "test_a_task_has_what_a_parents_child_has_fitted_in_a_class": edit(
        "Model.slope = 7", "(model := Model()).slope = 7; return model", "__main__.Model"
    )
    + edit("Model.rate = 2", "rate = 2")
    + edit("model: Model.slope", "model: model and model.slope"),
}
