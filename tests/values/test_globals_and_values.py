"""What a task has of the script's globals, and of values that are more than their contents."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit, local, send
from support.scenes.identity import PRELUDE

pytestmark = REPRODUCTION


@pytest.fixture
def run(script):
    """Returns the words that the program prints."""

    def run(source: str) -> list[str]:
        (program := script(PRELUDE + textwrap.dedent(source), CPUS="1")).succeed()
        return program.stdout.split()

    return run


def test_a_put_shares_a_part_of_a_global_only_while_the_script_has_it_in_that_place(run):
    answers = run("""
        MARKET = {"curve": (first := {"rate": 1})}

        @tenure.remote
        def bump(read):
            MARKET["curve"]["rate"] += 1
            rate = read()
            MARKET["curve"]["rate"] -= 1
            return rate

        parent = tenure.remote(lambda reads: tenure.get(bump.remote(reads[0])))
        tenure.get(bump.remote(int))
        read = tenure.put(lambda curve=first: curve["rate"])
        for MARKET["curve"] in (first, {"rate": 1}, first):
            print(*tenure.get([bump.remote(read), parent.remote([read])]))
    """)
    assert answers == ["2", "2", "1", "1", "2", "2"]


def test_an_installed_packages_helper_sees_a_change_through_its_tasks_default(site):
    module = """
        import tenure
        CURVE = {"rate": 1}
        def rate(): return CURVE["rate"]
        @tenure.remote
        def bumped(*, curve=CURVE):
            curve["rate"] += 10
            bumped, curve["rate"] = rate(), curve["rate"] - 10
            return bumped
    """
    for machine in ("driver", "node"):
        site.write(f"{machine}/site-packages/pricing.py", module)
    site.add_nodes()
    driver = site.start("""
        import pricing
        report([tenure.get(pricing.bumped.remote()) for pricing.CURVE["rate"] in (1, 2, 1)])
        """)
    assert driver.read() == [11, 12, 11], driver.output()


def test_an_executors_call_misses_a_deleted_global_however_it_reads_that(run):
    answers = run("""
        def by_name(name):
            return globals().get(name, 0)

        def guarded(read):
            try:
                return read()
            except NameError:
                return 0

        with tenure.Executor(1) as pool:
            for arguments in ((by_name, "SHOCK"), (guarded, lambda: [SHOCK for _ in "a"][0])):
                SHOCK = 1
                print(pool.submit(*arguments).result())
                del SHOCK
                print(pool.submit(*arguments).result())
    """)
    assert answers == ["1", "0", "1", "0"]


@pytest.mark.parametrize("way", ["call", "in_a_pool"])
def test_each_nan_in_a_global_is_the_one_that_the_script_has(run, way):
    answers = run(f"""
        import math, numpy

        NAMES = {{math.nan: "math", numpy.nan: "numpy", float("nan"): "other"}}
        CURVE = tenure.put(5)
        print(*{way}(lambda: [NAMES.get(math.nan), NAMES.get(numpy.nan), len(NAMES), tenure.get(CURVE)]))
    """)
    assert answers == ["math", "numpy", "3", "5"]


@pytest.mark.parametrize(
    "way",
    [
        pytest.param("call(lambda: use(LOSSES))", id="global"),
        pytest.param("call(lambda: use(VIEW))", id="plain_view"),
        pytest.param("call(use, LOSSES)", id="argument"),
        pytest.param("call(use, tenure.put(LOSSES))", id="put"),
        pytest.param("call(lambda: call(use, LOSSES))", id="child"),
    ],
)
def test_a_task_cannot_write_to_its_copy_of_a_mapped_file(run, way):
    answers = run(f"""
        import numpy

        LOSSES = numpy.memmap("losses", float, "w+", shape=4)
        LOSSES[:] = 1
        VIEW = numpy.asarray(LOSSES)

        def use(losses):
            try:
                losses[0] = 2
            except ValueError:
                return losses.sum()

        print({way})
    """)
    assert answers == ["4.0"]


def test_a_task_has_the_bases_that_the_script_has_given_a_class(run):
    answers = run("""
        class Base:
            rate = 1

        class Stressed:
            rate = 2

        class Bond(Base):
            pass

        rate = tenure.remote(lambda: Bond.rate)
        for Bond.__bases__ in ((Base,), (Stressed,), (Base,)):
            print(tenure.get(rate.remote()), call(lambda it: it.rate, Bond()))
    """)
    assert answers == ["1", "1", "2", "2", "1", "1"]


def test_dask_fills_a_target_in_memory_that_it_also_returns(run):
    answers = run("""
        import dask.array, numpy, tenure.dask

        target = numpy.zeros(4)
        try:
            source = dask.array.ones(4, chunks=2)
            dask.array.store(source, target, lock=False, return_stored=True, scheduler=tenure.dask.get)
            print(target.sum())
        except ValueError:
            print("refused")
    """)
    assert answers in (["4.0"], ["refused"])


@pytest.mark.parametrize("way", ["call", "in_a_pool"])
def test_a_task_copies_an_object_as_the_script_has_told_copyreg(run, way):
    answers = run(f"""
        import copy, copyreg

        class Bond:
            price = None

        def priced_copy():
            (bond := Bond()).price = 100
            return copy.copy(bond).price

        copyreg.pickle(Bond, lambda it: (Bond, ()))
        print(priced_copy(), {way}(priced_copy))
    """)
    assert answers == ["None", "None"]


def test_a_task_returns_a_change_that_the_scripts_reducer_in_copyreg_would_drop(run):
    answers = run("""
        import copyreg

        class Desk:
            limit = 1

        def raised(desk):
            desk.limit = 2
            return desk

        copyreg.pickle(Desk, lambda it: (Desk, ()))
        print(raised(Desk()).limit, call(raised, Desk()).limit)
    """)
    assert answers == ["2", "2"]


def test_a_puts_class_shares_a_new_global_only_if_the_script_has_given_it_that_too(run):
    answers = run("""
        CURVE = {"rate": 1}

        class Bond:
            curve = CURVE

        def bump(bond):
            CURVE["rate"] += 1
            rate = bond.curve["rate"]
            CURVE["rate"] -= 1
            return rate

        bond = tenure.put(Bond())
        print(call(bump, bond))
        CURVE = {"rate": 1}
        print(call(bump, bond))
        CURVE = Bond.curve = {"rate": 1}
        print(call(bump, bond))
    """)
    assert answers == ["2", "1", "2"]


def test_the_method_of_an_argument_finds_numpys_nan_in_a_global(run):
    answers = run("""
        import numpy

        MISSING = [None, numpy.nan]

        class Cleaner:
            def knows_nan(self):
                return numpy.nan in MISSING

        print(call(lambda it: it.knows_nan(), Cleaner()))
    """)
    assert answers == ["True"]


@pytest.mark.parametrize("comment", [pytest.param("", id="control"), pytest.param("# Thread", id="threads")])
def test_a_module_that_only_a_graph_imports_sees_its_initializer(script, tmp_path, comment):
    (tmp_path / "config.py").write_text("DESK = None")
    (tmp_path / "rates.py").write_text("import os\nRATE = os.environ.get('RATE')")
    program = script(f"""
        import os, dask, tenure.dask
        import config  {comment}

        def rate():
            import rates
            return rates.RATE

        def initialize():
            os.environ["RATE"] = "5"

        if __name__ == "__main__":
            rate()
            config.DESK = "rates"
            tenure.init(num_cpus=1, object_store_memory=64 << 20)
            for scheduler in ("processes", tenure.dask.get):
                print(dask.delayed(rate)().compute(scheduler=scheduler, initializer=initialize))
        """)
    program.succeed()
    assert program.stdout.split() == ["5", "5"]


REMEDIES = {
    "test_a_put_shares_a_part_of_a_global_only_while_the_script_has_it_in_that_place": edit(
        "    print(*tenure.get([bump",
        '    read = tenure.put(lambda curve=first: curve["rate"])\n    print(*tenure.get([bump',
        names="__main__.MARKET",
    ),
    "test_a_module_that_only_a_graph_imports_sees_its_initializer": local("rates.RATE"),
    "test_an_installed_packages_helper_sees_a_change_through_its_tasks_default": send("pricing.CURVE"),
}
