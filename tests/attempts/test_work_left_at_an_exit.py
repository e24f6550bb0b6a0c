"""What a task leaves to a handler or a thread is finished, and a result follows a class that is redefined."""

import time

LIBRARY = """
import atexit, os, time
ROWS = []
def add(row): ROWS.append(row)
@atexit.register
def flush():
    if ROWS:
        time.sleep(float(os.environ["FLUSH_S"]))
        with open(os.environ["ROWS_FILE"], "a") as file:
            file.writelines(f"{it}\\n" for it in ROWS)
"""


def rows_or_error(program, path, count):
    """The job may fail, but it may not succeed with rows missing."""
    status = program.exit_code(80)
    time.sleep(6)
    rows = path.read_text().split() if path.exists() else []
    assert status != 0 or len(rows) == count, f"The job succeeded with {len(rows)} rows of {count}."


def flush_in_a_library(script, tmp_path, seconds):
    (packages := tmp_path / "site-packages").mkdir()
    (packages / "producer.py").write_text(LIBRARY)
    source = """
        import tenure
        tenure.init(num_cpus=1)
        @tenure.remote
        def send(row):
            import producer
            producer.add(row)
        tenure.get([send.remote(it) for it in range(3)])
        tenure.shutdown()
        """
    rows = tmp_path / "rows"
    program = script(source, PYTHONPATH=str(packages), FLUSH_S=str(seconds), ROWS_FILE=str(rows))
    rows_or_error(program, rows, 3)


def test_an_installed_packages_slow_exit_handler_saves_its_rows(script, tmp_path):
    flush_in_a_library(script, tmp_path, 8)


def test_control_an_installed_packages_quick_exit_handler_saves_its_rows(script, tmp_path):
    flush_in_a_library(script, tmp_path, 1)


WRITER = """
import os, queue, threading, time
ROWS = queue.Queue()
def write():
    while threading.main_thread().is_alive() or not ROWS.empty():
        try:
            row = ROWS.get(timeout=0.1)
        except queue.Empty:
            continue
        time.sleep(1)
        with open(os.environ["ROWS_FILE"], "a") as file:
            print(row, file=file)
threading.Thread(target=write).start()
def add(row): ROWS.put(row)
"""


def write_in_an_imports_thread(script, tmp_path, source):
    (tmp_path / "writer.py").write_text(WRITER)
    rows_or_error(script(source, ROWS_FILE=str(tmp_path / "rows")), tmp_path / "rows", 6)


def test_a_thread_that_an_import_has_started_saves_the_rows_of_finished_tasks(script, tmp_path):
    source = """
        import tenure, writer
        tenure.init(num_cpus=1)
        tenure.get([tenure.remote(writer.add).remote(it) for it in range(6)])
        """
    write_in_an_imports_thread(script, tmp_path, source)


def test_control_that_thread_saves_the_rows_in_the_standard_pool(script, tmp_path):
    source = """
        import concurrent.futures, multiprocessing, writer
        if __name__ == "__main__":
            with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                list(pool.map(writer.add, range(6)))
        """
    write_in_an_imports_thread(script, tmp_path, source)


REDEFINING = """
    import tenure
    tenure.init(num_cpus=1)
    class Curve:
        def rate(self): return 1
    class Bond:
        def price(self): return Curve().rate()
    bond = tenure.remote(lambda kind: kind()).remote(Bond)
    tenure.wait([bond])
    class Curve:
        def rate(self): return 2
    try:
        print(tenure.get(tenure.remote(lambda it: it.price()).remote(ARGUMENT)))
    except tenure.exceptions.StateError:
        print("refused")
    """


def test_a_results_method_uses_a_class_that_the_script_has_defined_again(script):
    assert script(REDEFINING.replace("ARGUMENT", "bond")).succeed().strip() in ("2", "refused")


def test_control_an_arguments_method_uses_a_class_that_the_script_has_defined_again(script):
    assert script(REDEFINING.replace("ARGUMENT", "tenure.get(bond)")).succeed().strip() == "2"
