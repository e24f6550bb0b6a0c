"""What the mends of R21, R23, R51, R114 and R118 have broken or left. Controls leave the trigger out."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

POOLS = [pytest.param("concurrent.futures.ProcessPoolExecutor", id="control"), "tenure.Executor"]

ENTRIES = {
    "control": "os.path.dirname(os.path.abspath(__file__))",
    "dot": "'.'",
    "parent": "os.path.dirname(os.path.dirname(os.path.abspath(__file__)))",
}


@pytest.mark.parametrize("entry", ENTRIES)
def test_results_are_not_all_doubted_for_a_folder_that_the_drivers_import_added_too(site, entry):
    """Nothing is imported from there. A doubted result is copied to the driver, and so is not rebuilt."""
    site.write("home/job/book.py", f"import os, sys\nsys.path.append({ENTRIES[entry]})\nimport colorsys")
    runs, (node,) = site.write("runs"), site.add_nodes()
    driver = site.start(f"""
        import book
        def losses():
            with open("{runs}", "a") as runs:
                print(book.__name__, file=runs)
            return bytes(300_000)
        result = tenure.remote(losses).remote()
        tenure.wait([result], fetch_local=False)
        report("ready")
        pause()
        report(len(tenure.get(result)))
        """)
    driver.read()
    node.kill()
    node.start()
    driver.go_on()
    driver.read()
    assert len(runs.read_text().split()) == 2


@pytest.mark.parametrize("first", [pytest.param("empty", id="control"), "absent"])
def test_a_rebuild_does_not_import_from_a_folder_that_was_made_after_the_first_run(site, first):
    if first == "empty":
        site.write("shared/job/lib/notes.txt")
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
    site.write("shared/job/lib/overrides.py", "RATE = 11")
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == 1


@pytest.mark.parametrize("mode", ["w", pytest.param("a", id="control")])
def test_a_late_attempt_with_a_log_submits_no_child_that_empties_a_finished_file(site, mode):
    nodes, prices = site.add_nodes(3), site.write("prices.csv")
    driver = site.start(f"""
        import logging
        def write(path, is_late):
            with open(path, "w") as file:
                if is_late:
                    pause()
                file.write("rows")
        def plan(path):
            logging.basicConfig(filename=f"{{path}}.{{os.getpid()}}.log", filemode="{mode}", force=True)
            logging.warning("planning")
            if is_late := not os.path.exists(sys.argv[1] + "/reports"):
                report(os.environ["ACCEPTANCE_NODE"])
                while not os.path.exists(path + ".resumed"):
                    time.sleep(0.05)
                time.sleep(0.5)  # Its node catches up first.
            return [tenure.remote(write).remote(path, is_late)]
        tenure.get(tenure.get(tenure.remote(plan).remote("{prices}")))
        report("written")
        pause()
        """)
    node = {it.name: it for it in nodes}[driver.read()]
    node.pause()
    driver.read()
    site.write("prices.csv.resumed")
    node.resume()
    assert not site.watch(lambda: prices.read_text() != "rows", 4)


@pytest.mark.parametrize("pool", POOLS)
def test_a_function_that_a_call_has_kept_has_a_global_that_the_script_then_deletes(script, pool):
    program = script(f"""
        import concurrent.futures, multiprocessing, tenure
        multiprocessing.set_start_method("fork")
        tenure.init(num_cpus=1, object_store_memory=64 << 20)
        RATES = [3]
        def set_up():
            global price
            price = lambda amount: amount * RATES[0]
        def use(amount):
            return price(amount)
        with {pool}(1) as pool:
            pool.submit(set_up).result()
            del RATES
            print(repr(pool.submit(use, 2).exception()))
        """)
    assert program.succeed().splitlines()[-1] == "None"


EXITS = {
    "control": "raise SystemExit(4)",
    "with_a_lock": "error = Fatal(4); error.lock = threading.Lock(); raise error",
    "code_assigned": "error = SystemExit(); error.code = 4; raise error",
}


@pytest.mark.parametrize("way", EXITS)
def test_a_calls_exit_keeps_its_code(script, way):
    program = script(f"""
        import threading, tenure
        class Fatal(SystemExit):
            pass
        def check():
            {EXITS[way]}
        tenure.init(num_cpus=1, object_store_memory=64 << 20)
        with tenure.Executor(2) as pool:
            print(repr(pool.submit(check).exception().code))
        """)
    assert program.succeed().splitlines()[-1] == "4"


OPEN_CASES = {
    "test_results_are_not_all_doubted_for_a_folder_that_the_drivers_import_added_too[dot]": "R21",
}
