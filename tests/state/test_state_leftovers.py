"""Rare programs for which the check of the caller's state is too weak, too strict or costly."""

import subprocess
import textwrap

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

IN_AN_ACTOR = """
    def in_an_actor(function):
        class Desk:
            def call(self): return function()
        desk = tenure.remote(Desk).remote()
        return outcome(lambda: tenure.get(desk.call.remote(), timeout=60))
    """


def start(site, program, **modules):
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    site.add_nodes()
    return site.start(textwrap.dedent(IN_AN_ACTOR) + textwrap.dedent(program))


def write_ignored_file(site):
    site.write("home/job/.gitignore", "*.out")
    site.write("home/job/package/__init__.py", "import os\ndef folder(): return os.path.dirname(__file__)")
    site.write("home/job/package/prices.out", "1,2,3")
    subprocess.run(["git", "init", "--quiet", site.root / "home/job"], check=True)


def test_a_results_method_does_not_miss_a_bump_that_is_undone_in_a_large_global(site):
    program = """
        RATES = {day: 1 for day in range(50_000)}
        class Bond:
            def price(self): return 100 - RATES[7]
        def sensitivity(bond):
            bond.price()
            base, rate = bond.price(), RATES[7]
            RATES[7] = rate + 1
            bumped = bond.price()
            RATES[7] = rate
            return bumped - base
        made = tenure.remote(lambda: Bond()).remote()
        RATES[9] = 2
        report(run(sensitivity, made))
        """
    assert start(site, program).read() in (-1, "error")


@pytest.mark.parametrize("way", ["run", "in_an_actor"])
def test_a_bump_to_the_scripts_name_for_a_part_of_a_module_is_not_missed(site, way):
    """The name of the second module is computed, so that the call does not seem to need the first."""
    program = f"""
        import market
        rates = market.CURVES["usd"]
        def sensitivity():
            pricing = __import__("PRICING".lower())
            base = pricing.price()
            rates[0] += 1
            return pricing.price() - base
        report({way}(sensitivity))
        """
    pricing = "import market\ndef price(): return 100 - market.CURVES['usd'][0]"
    assert start(site, program, market="CURVES = {'usd': [1, 2]}", pricing=pricing).read() in (-1, "error")


@pytest.mark.parametrize("way", ["run", "in_an_actor"])
def test_a_native_library_is_not_told_a_wrong_size_for_an_ignored_file(site, way):
    write_ignored_file(site)
    program = f"""
        import package, pyarrow.fs
        report({way}(lambda: pyarrow.fs.LocalFileSystem().get_file_info(package.folder() + "/prices.out").size))
        """
    assert start(site, program).read() in (5, "error")


def test_native_code_may_list_a_folder_that_has_an_ignored_file(site):
    write_ignored_file(site)
    program = """
        import package, pyarrow.fs
        def modules():
            found = pyarrow.fs.LocalFileSystem().get_file_info(pyarrow.fs.FileSelector(package.folder()))
            return [it.base_name for it in found if it.extension == "py"]
        report(run(modules))
        """
    assert start(site, program).read() == ["__init__.py"]


def test_a_functions_attribute_may_equal_the_process_id_by_chance(site):
    program = """
        assert run(abs, -1) == 1
        def paths(): return paths.count
        paths.count = len(range(os.getpid()))
        report(run(paths) == paths())
        """
    assert start(site, program).read() is True


def test_a_task_does_not_miss_a_function_that_the_script_assigns_in_a_library(site):
    program = """
        import mpmath
        mpmath.sqrt = lambda number: 7
        report(run(lambda: int(mpmath.sqrt(4))))
        """
    driver = start(site, program)
    assert driver.read() == 7 or "StateError" in driver.output()


def test_a_dict_that_keeps_growing_while_it_is_pickled_can_be_sent(site):
    """Each pickle of a `Feed` does what another thread might during a long one."""
    program = """
        class Feed:
            def __reduce__(self):
                quotes[len(quotes),] = 0
                return int, ()
        assert run(abs, -1) == 1
        quotes = {("feed",): Feed(), ("usd",): 5}
        report(run(lambda: quotes["usd",]))
        """
    assert start(site, program).read() == 5


def test_a_childs_outcome_does_not_depend_on_a_cache_that_an_earlier_task_filled(site):
    program = """
        import rates
        def parent(fills):
            if fills: return rates.grow(1)
            return [tenure.remote(rates.grow).remote(2)]
        task = tenure.remote(parent)
        tenure.get(task.remote(True))
        report(outcome(lambda: tenure.get(tenure.get(task.remote(False)))))
        """
    rates = "_memo = {}\ndef grow(years): return _memo.setdefault(years, 100 + years)"
    assert start(site, program, rates=rates).read() == [102]


def test_assignments_to_a_module_that_no_task_loads_start_no_workers(site):
    program = """
        import ledger
        workers = set()
        for ledger.TOTAL in range(1, 4):
            workers.add(run(lambda: os.getpid()))
        report(len(workers))
        """
    assert start(site, program, ledger="TOTAL = 0").read() == 1


def test_a_change_to_one_variable_does_not_have_a_large_table_read_again(site):
    """It compares the least CPU time of five calls before the table's import, and of five after it."""
    program = """
        import config
        task = tenure.remote(lambda: config.RATE)
        def cost_s():
            config.RATE += 1
            start = time.thread_time()
            handle = task.remote()
            end = time.thread_time()
            assert tenure.get(handle) == config.RATE
            return end - start
        alone = min(cost_s() for _ in range(5))
        import market
        report(min(cost_s() for _ in range(5)) / alone)
        """
    market = """
        class Trade:
            def __init__(self, size): self.size = [size]
        BOOK = [Trade(size) for size in range(100_000)]
        """
    assert start(site, program, config="RATE = 1", market=market).read() < 3


def test_functions_that_leave_quantlibs_date_changed_can_alternate_without_new_workers(site):
    program = """
        import QuantLib as ql
        def move():
            ql.Settings.instance().evaluationDate = ql.Date(1, 1, 2020)
            return os.getpid()
        def look(): return ql.Settings.instance().evaluationDate.year() > 2020 and os.getpid()
        report(len({run(function) for function in [move, look] * 3}))
        """
    assert start(site, program).read() <= 2


OPEN_CASES = {
    "test_native_code_may_list_a_folder_that_has_an_ignored_file": "W15",
    "test_a_functions_attribute_may_equal_the_process_id_by_chance": "New",
    "test_a_dict_that_keeps_growing_while_it_is_pickled_can_be_sent": "W37",
    "test_assignments_to_a_module_that_no_task_loads_start_no_workers": "R41",
    "test_a_change_to_one_variable_does_not_have_a_large_table_read_again": "New",
}

EXPECTED_ERRORS = {
    "test_native_code_may_list_a_folder_that_has_an_ignored_file": "Native code has asked for the size",
    "test_a_functions_attribute_may_equal_the_process_id_by_chance": "the driver's process id",
    "test_a_dict_that_keeps_growing_while_it_is_pickled_can_be_sent": "dictionary changed size",
}
