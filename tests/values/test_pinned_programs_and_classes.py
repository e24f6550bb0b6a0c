"""What a review of the fixes to R14, R20, R21, R106, R108 and R115 found."""

import os
import textwrap

import pytest
from cluster import MIB

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

CALLS = {
    "task": "report(run(answer))",
    "Executor": "report(outcome(lambda: tenure.Executor(1).submit(answer).result()))",
}


def answer_of(site, script, way):
    site.add_nodes()
    return site.start(textwrap.dedent(script) + CALLS[way]).read()


@pytest.mark.parametrize("way", CALLS)
@pytest.mark.parametrize("option", ["--stressed", "--control"])
def test_a_module_keeps_its_command_line_inside_an_import_that_had_another(site, way, option):
    site.write("home/job/config.py", "import sys\nRATE = 5 if '--stressed' in sys.argv else 1")
    site.write("home/job/legacy.py", "import config\ndef rate(): return config.RATE")
    script = f"""
        import config
        saved, sys.argv = sys.argv, ["legacy", "{option}"]
        import legacy
        sys.argv = saved
        answer = lambda: legacy.rate()
        """
    assert answer_of(site, script, way) == 1


@pytest.mark.parametrize("way", CALLS)
@pytest.mark.parametrize("order", ["list", pytest.param("sorted", id="control")])
def test_a_modules_class_whose_attributes_come_from_a_set_is_one_class(site, monkeypatch, way, order):
    names = f"{order}({{f'column{{it}}' for it in range(20)}})"
    site.write("home/job/rows.py", f"Row = type('Record', (), dict.fromkeys({names}, 0))")
    script = """
        import rows
        ROW = rows.Row()
        answer = lambda: isinstance(ROW, rows.Row)
        """
    site.add_nodes()
    monkeypatch.setenv("PYTHONHASHSEED", "1")
    assert site.start(textwrap.dedent(script) + CALLS[way]).read() is True


KEYS = {
    "method": """
        class Tenor:
            def __init__(self, unit): self.unit = unit
            def rate(self): return RATES[self]
            def __hash__(self): return hash(self._days())
            def __eq__(self, other): return self._days() == other._days()
            def _days(self): return DAYS[self.unit]
        DAYS = {"week": 7}
        RATES = {Tenor("week"): 5}
        answer = lambda: Tenor("week").rate()
        """,
    "attribute": """
        class Tenor:
            RATES = {}
            DAYS = {"week": 7}
            def __init__(self, unit): self.unit = unit
            def __hash__(self): return self.DAYS[self.unit]
            def __eq__(self, other): return self.unit == other.unit
        Tenor.RATES[Tenor("week")] = 5
        answer = lambda: Tenor.RATES[Tenor("week")]
        """,
}


@pytest.mark.parametrize("way", ["Executor", pytest.param("task", id="control")])
@pytest.mark.parametrize("needs", KEYS)
def test_a_hash_may_need_what_its_class_defines_after_a_table_of_its_keys(site, way, needs):
    assert answer_of(site, KEYS[needs], way) == 5


@pytest.mark.parametrize("way", ["Executor", pytest.param("task", id="control")])
def test_a_class_has_its_methods_and_its_data_in_one_order(site, way):
    script = """
        class Steps:
            scale = [2]
            def round(self): pass
            add = [1]
        answer = lambda: [name for name in vars(Steps) if not name.startswith("_")]
        """
    assert answer_of(site, script, way) == ["scale", "round", "add"]


@pytest.mark.parametrize("kind", ["Trie", pytest.param("dict", id="control")])
def test_dicts_of_the_scripts_class_nest_as_deep_as_pickle_allows(site, kind):
    script = f"""
        class Trie(dict): pass
        ROOT = {kind}()
        for _ in range(350): ROOT = {kind}(a=ROOT)
        report(run(len, ROOT))
        """
    site.add_nodes()
    assert site.start(script).read() == 1


@pytest.mark.parametrize("change", ["removed", "added", "folder_replaced", "control"])
def test_a_rebuild_has_the_modules_that_a_tasks_own_folder_had(site, change):
    folder = site.write("shared/job/lib/curves.py").parent
    if change != "added":
        site.write("shared/job/lib/overrides.py", "RATE = 5")
    (node,) = site.add_nodes()
    script = """
        def losses(folder=os.path.abspath("lib")):
            sys.path.append(folder)
            try: from overrides import RATE
            except ImportError: RATE = 1
            return RATE, bytes(300_000)
        result = tenure.remote(losses).remote()
        tenure.wait([result], fetch_local=False)
        report("ready")
        pause()
        report(outcome(lambda: tenure.get(result)[0]))
        """
    driver = site.start(script, folder="shared/job")
    driver.read()
    if change == "folder_replaced":
        folder.rename(folder.with_name("old"))
    if change == "removed":
        (folder / "overrides.py").unlink()
    else:
        site.write("shared/job/lib/overrides.py", "RATE = 11")
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == (1 if change == "added" else 5)


@pytest.mark.parametrize("writer", ["script", "process_of_the_task", pytest.param("task", id="control")])
def test_a_module_that_the_program_generates_again_is_not_silently_old(site, writer):
    site.add_nodes()
    script = f"""
        import importlib, multiprocessing
        FOLDER = os.path.abspath("made")
        os.mkdir(FOLDER)
        def write(number):
            with open(FOLDER + "/formula.py", "w") as file: file.write(f"VALUE = {{number}}")
        def evaluate(number):
            if {writer == "task"}: write(number)
            if {writer == "process_of_the_task"}:
                (process := multiprocessing.get_context("fork").Process(target=write, args=[number])).start()
                process.join()
            sys.path.insert(0, FOLDER); sys.modules.pop("formula", None); importlib.invalidate_caches()
            return importlib.import_module("formula").VALUE
        for number in (1, 22):
            if {writer == "script"}: write(number)
            value = run(evaluate, number)
        report(value)
        """
    driver = site.start(script, folder="shared/job")
    value, output = driver.read(), driver.finish()
    assert value == 22 or "formula" in output


@pytest.mark.parametrize("size", [pytest.param(2 * MIB, id="filling"), pytest.param(1, id="control")])
def test_a_pool_of_one_keeps_its_worker_while_other_results_fill_half_a_store(site, size):
    site.cluster.add_nodes(3, cpus=2, store_bytes=64 * MIB)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        def start():
            global NUMBERS
            NUMBERS = (it for it in range(1, 100))
        pool, held = tenure.Executor(1, initializer=start), []
        make = tenure.remote(lambda: bytes({size}))
        for _ in range(50):
            held.append(make.remote())
            tenure.wait(held[-1:], fetch_local=False)
            number = outcome(lambda: pool.submit(lambda: next(NUMBERS)).result())
            time.sleep(0.05)
        report(number)
        """)
    assert driver.read() == 50


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
@pytest.mark.parametrize("cores", [pytest.param(2, id="more_cores"), pytest.param(1, id="control")])
def test_a_rebuild_does_not_wait_beside_an_idle_node_that_differs_only_in_its_cores(site, cores):
    def add_node(cores, **options):
        allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
        node = site.cluster.add_node(prefix=["taskset", "-c", allowed], **options)
        site.cluster.wait_for_nodes()
        return node

    first = add_node(1)
    driver = site.start("""
        result = tenure.remote(lambda: bytes(300_000)).remote()
        tenure.wait([result], fetch_local=False)
        report("made")
        def long():
            report("busy")
            while True: time.sleep(0.05)
        busy = tenure.remote(long).options(resources={"licence": 1}).remote()
        pause()
        report(outcome(lambda: len(tenure.get(result, timeout=25))))
        """)
    driver.read()
    add_node(1, resources={"licence": 1})
    add_node(cores)
    driver.read()
    first.kill()
    driver.go_on()
    assert driver.read() == 300_000


OPEN_CASES = {
    "test_a_rebuild_does_not_wait_beside_an_idle_node_that_differs_only_in_its_cores[more_cores]": "R14",
}
