"""Programs whose modules have logs, counters, large tables and views."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import local, send

pytestmark = REPRODUCTION

PEAK = """
def peak_mb():
    with open("/proc/self/status") as status:
        return next(int(it.split()[1]) >> 10 for it in status if it.startswith("VmHWM"))
"""
BY_NAME = "def call(module, name): return getattr(__import__('importlib').import_module(module), name)()\n"


def start(site, program: str, **modules: str):
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    site.add_nodes(cpus=1)
    return site.start(program)


@pytest.mark.parametrize("first", ["case.note", "int"], ids=["added_to", "control"])
def test_a_task_reads_the_drivers_log_after_another_has_only_added_to_it(site, first):
    program = f"""
        import case
        case.LOG += [1, 2, 3]
        run({first})
        report(run(lambda: case.LOG))
        """
    assert start(site, program, case="LOG = []\ndef note(): LOG.append(0)").read(180) == [1, 2, 3]


def test_a_child_reads_its_parents_log_after_other_children_have_only_added_to_it(site):
    case = """
        import tenure
        LOG = []
        def note(): LOG.append(0)
        def read(): return len(LOG)
        def parent(child):
            note()
            return [len(LOG), tenure.get(tenure.remote(globals()[child]).remote())]
        """
    program = "import case\nreport([run(case.parent, it) for it in ('note', 'note', 'read')][-1])"
    seen = start(site, program, case=case).read(180)
    assert seen != "error" and seen[1] == seen[0]


@pytest.mark.parametrize("handles", ["config.SUBMITTED", "[]"], ids=["in_a_module", "control"])
def test_a_function_keeps_its_state_while_the_driver_collects_its_handles(site, handles):
    program = f"""
        import config
        CALLS, handles = [], {handles}
        tenure.local("__main__.CALLS")
        count = tenure.remote(lambda: CALLS.append(config.RATE) or len(CALLS))
        for _ in range(3):
            handles.append(count.remote())
        report(sorted(tenure.get(handles, timeout=80)))
        """
    assert start(site, program, config="RATE, SUBMITTED = 0, []").read(180) == [1, 2, 3]


def test_new_objects_that_have_a_lock_arrive(site):
    book = """
        import random, threading
        class Trade:
            def __init__(self, size=5): self.lock, self.size = threading.Lock(), size
        class Engine:
            def __init__(self): self.lock, self.rng, self.paths = threading.Lock(), random.Random(), 1
        LISTED, NAMED, PAIRED, ENGINE = [], {}, {}, Engine()
        def read(): return [it.size for it in (*LISTED, *NAMED.values(), *PAIRED.values())] + [ENGINE.paths]
        """
    program = """
        import book
        book.LISTED.append(book.Trade())
        book.NAMED["swap"], book.PAIRED["rates", "swap"] = book.Trade(6), book.Trade(7)
        book.ENGINE = book.Engine()
        book.ENGINE.paths = 9
        report(run(book.read))
        """
    assert start(site, program, book=book).read(180) == [5, 6, 7, 9]


@pytest.mark.parametrize(
    "plugin", ["export", "Export", "Export()", "'export'"], ids=["function", "class", "instance", "control"]
)
def test_a_worker_does_not_start_a_report_afresh_for_a_plugin_in_a_local_registry(site, plugin):
    source = f"""
        import os, registry
        os.HAS_EMPTIED_THE_REPORT = True
        def export(): pass
        class Export: pass
        registry.PLUGINS.append({plugin})
        """
    registry = "import os\nPLUGINS = []\ndef work(): return hasattr(os, 'HAS_EMPTIED_THE_REPORT')"
    program = "import registry, plugin\ntenure.local('registry.PLUGINS')\nreport(run(registry.work))"
    driver = start(site, program, registry=registry, plugin=source)
    assert driver.read(180) is False


@pytest.mark.parametrize("count", [8, 0], ids=["imports", "control"])
def test_a_driver_keeps_no_copy_of_a_table_for_each_later_import(site, count):
    program = f"""{PEAK}
import data
data.TABLE, before = bytearray(b"1") * (40 << 20), peak_mb()
for number in range({count}): __import__(f"step{{number}}")
report(peak_mb() - before)
"""
    steps = {f"step{it}": "" for it in range(count)}
    assert start(site, program, data="TABLE = None", **steps).read(180) < 240


@pytest.mark.parametrize(
    "view",
    [
        "numpy.lib.stride_tricks.sliding_window_view(PRICES, 250)",
        "numpy.frombuffer(memoryview(PRICES).toreadonly())",
        "PRICES[:250]",
    ],
    ids=["sliding_window", "buffer", "control"],
)
def test_a_modules_read_only_view_follows_its_base_and_takes_no_memory(site, view):
    case = f"""{PEAK}
import numpy
PRICES = numpy.zeros(200_000)
WINDOWS = {view}
def read(): return [float(WINDOWS[0].sum()), peak_mb() < 300]
"""
    program = "import case\ncase.PRICES[0] = 5\nreport([run(case.read, timeout=80), case.read()])"
    assert start(site, program, case=case).read(180) == [[5, True]] * 2


def test_a_changed_array_whose_size_differs_by_machine(site):
    case = """
        import os, numpy
        TABLE, RATE = numpy.zeros(2 if hasattr(os, "IS_DRIVER") else 3), 0
        """
    program = """
        os.IS_DRIVER = run(int) == 0
        import case
        case.TABLE[0], case.RATE = 5, 1
        report([run(lambda: case.RATE), run(lambda: case.TABLE[0])])
        """
    assert start(site, program, case=case).read(180) == [1, 5]


@pytest.mark.parametrize("count", [10, 3], ids=["ten", "control"])
def test_a_task_that_is_found_by_its_name_can_count_its_calls(site, count):
    case = "CALLS = 0\ndef work():\n global CALLS\n CALLS += 1\n return CALLS > 0"
    program = f"import case\n{BY_NAME}"
    program += f"report([case.work() and run(call, 'case', 'work') for _ in range({count})])"
    assert start(site, program, case=case).read(180) == [True] * count


REMEDIES = {
    "test_a_child_reads_its_parents_log_after_other_children_have_only_added_to_it": send("case.LOG"),
    "test_a_function_keeps_its_state_while_the_driver_collects_its_handles[in_a_module]": local(
        "config.SUBMITTED"
    ),
    "test_new_objects_that_have_a_lock_arrive": send("book.LISTED", "book.NAMED", "book.PAIRED"),
    "test_a_modules_read_only_view_follows_its_base_and_takes_no_memory": send("case.PRICES"),
    "test_a_changed_array_whose_size_differs_by_machine": send("case.TABLE"),
    "test_a_task_that_is_found_by_its_name_can_count_its_calls": local("case.CALLS"),
}
