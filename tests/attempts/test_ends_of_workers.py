"""A worker ends as Python does. The driver hears if the job's own part of that fails or is lost, and only then."""

import atexit
import os
import shutil
import signal
import subprocess
import sysconfig
import textwrap
import time

import pytest

import tenure
from support.privileges import require
from support.tasks import get
from tenure.exceptions import ExitHandlerError

pytestmark = pytest.mark.by_version

CRASH = "tenure.wait([tenure.remote(max_retries=0)(lambda: os._exit(1)).remote()])"
TIME_LIMIT = "tenure.wait([tenure.remote(max_retries=0, timeout=0.5)(lambda: time.sleep(60)).remote()])"


def run(script, folder, module, ending="", options=""):
    head = f"import atexit, os, pathlib, shutil\nFOLDER = pathlib.Path({str(folder)!r})\n"
    (folder / "desk.py").write_text(head + textwrap.dedent(module))
    return script(f"""
        import os, time, tenure, desk
        tenure.init(num_cpus=1)
        value = tenure.get(tenure.remote(desk.work).options({options}).remote())
        {ending}
        """)


# What the driver hears

FAILING = {
    "task": "def work(): atexit.register(os.rmdir, FOLDER / 'absent')",
    "weakref": "import weakref\ndef work(): weakref.finalize(work, os.rmdir, FOLDER / 'absent')",
    "finalizer": """
        __tenure_local__ = ["KEPT"]
        KEPT = []
        class Report:
            def __del__(self): open(FOLDER / "absent")
        def work(): KEPT.append(Report())
        """,
}


@pytest.mark.parametrize("ending", ["tenure.shutdown()", ""], ids=["shutdown", "exit"])
@pytest.mark.parametrize("kind", FAILING)
def test_a_handler_that_fails_fails_the_job(script, tmp_path, kind, ending):
    program = run(script, tmp_path, FAILING[kind], ending)
    assert program.exit_code() == 1
    assert "absent" in program.stderr.partition("finalizer has failed in a worker")[2]


OWN_WORK = {
    "import": "atexit.register(print)\ndef work(): pass",
    "task": "def work(): atexit.register(print)",
    "finalizer": FAILING["finalizer"].replace('open(FOLDER / "absent")', "pass"),
    "commit": """
        import sqlite3
        def work(): atexit.register(sqlite3.connect(FOLDER / "rows.db").commit)
        """,
    "native_file": """
        import ctypes
        def work(): ctypes.CDLL(None).fopen(bytes(FOLDER / "rows"), b"w")
        """,
}


@pytest.mark.parametrize("kind", OWN_WORK)
def test_exit_work_that_a_crash_has_lost_fails_the_job(script, tmp_path, kind):
    program = run(script, tmp_path, OWN_WORK[kind], CRASH)
    assert program.exit_code() == 1 and "may be lost" in program.stderr


@pytest.mark.parametrize("kind", ["import", "task", "finalizer"])
def test_a_worker_that_is_ended_for_a_later_task_loses_nothing(script, tmp_path, kind):
    run(script, tmp_path, OWN_WORK[kind], TIME_LIMIT).succeed()


@pytest.mark.parametrize("kind", OWN_WORK)
@pytest.mark.parametrize("options", ["", "max_calls=1"])
def test_a_worker_that_ends_in_order_loses_nothing(script, tmp_path, kind, options):
    run(script, tmp_path, OWN_WORK[kind], options=options).succeed()


@pytest.mark.xfail(reason="exits-42")
def test_a_crash_does_not_fail_a_job_whose_own_function_only_closes_a_connection(script, tmp_path):
    module = ORDINARY["database"] + "atexit.register(lambda: DATABASE.close())"
    assert run(script, tmp_path, module, CRASH).exit_code() == 0


def test_exit_work_that_a_node_has_taken_with_it_fails_the_job(pair):
    get(tenure.remote(lambda: bool(atexit.register(print))).options(**pair[0].pin).remote())
    pair[0].kill()
    with pytest.raises(ExitHandlerError, match="may be lost"):
        tenure.shutdown()
    assert not tenure.is_initialized()


def test_a_loss_does_not_hide_the_error_that_is_ending_the_job(local):
    os.kill(get(tenure.remote(lambda: atexit.register(os.getpid)()).remote()), signal.SIGKILL)
    with pytest.raises(ZeroDivisionError):
        try:
            _ = 1 / 0
        finally:
            tenure.shutdown()


ORDINARY = {
    "logger": """
        import logging.handlers
        logging.getLogger("desk").addHandler(logging.handlers.RotatingFileHandler(FOLDER / "log"))
        def work(): logging.getLogger("desk").error("priced")
        """,
    "database": """
        import sqlite3
        __tenure_local__ = ["DATABASE"]
        DATABASE = sqlite3.connect(FOLDER / "rows.db")
        def work(): DATABASE.executescript("pragma journal_mode=wal; create table rows as select 1")
        """,
    "pool": """
        import concurrent.futures
        __tenure_local__ = ["POOL"]
        POOL = concurrent.futures.ThreadPoolExecutor()
        def work(): POOL.submit(abs, 1).result()
        """,
    "pool_of_processes": """
        import multiprocessing
        __tenure_local__ = ["POOLS"]
        POOLS = []
        def work(): POOLS.append(multiprocessing.get_context("fork").Pool(2)), POOLS[0].map(abs, [1])
        """,
    "heartbeat": """
        import threading, time
        def beat():
            while True: time.sleep(0.1)
        def work(): threading.Thread(target=beat, daemon=True).start()
        """,
    "thread_of_import": """
        import threading
        threading.Thread(target=threading.main_thread().join).start()
        def work(): pass
        """,
    "tidying_handlers": """
        import concurrent.futures, sqlite3, tempfile
        __tenure_local__ = ["DATABASE", "POOL", "SCRATCH"]
        DATABASE, POOL = sqlite3.connect(FOLDER / "rows.db"), concurrent.futures.ThreadPoolExecutor()
        SCRATCH = tempfile.mkdtemp(dir=FOLDER)
        atexit.register(DATABASE.close), atexit.register(POOL.shutdown)
        atexit.register(shutil.rmtree, SCRATCH)
        def work(): DATABASE.executescript("create table rows as select 1")
        """,
    "passing_finalizer": """
        class Buffer:
            def __del__(self): pass
        def work(): Buffer()
        """,
    "unregistered": "def work(): atexit.unregister(atexit.register(print))",
    "temporary_folder": """
        import tempfile
        __tenure_local__ = ["SCRATCH"]
        SCRATCH = tempfile.TemporaryDirectory(dir=FOLDER)
        def work(): pass
        """,
    "libraries": "import pandas, polars, pyarrow.parquet\ndef work(): polars.DataFrame([1]).sum()",
}


@pytest.mark.parametrize("ending", ["", CRASH], ids=["control", "crash"])
@pytest.mark.parametrize("kind", ORDINARY)
def test_an_ordinary_program_is_not_refused(script, tmp_path, kind, ending):
    (program := run(script, tmp_path, ORDINARY[kind], ending)).succeed()
    assert "Traceback" not in program.stderr


# What runs


def test_an_installed_packages_handler_and_finalizer_run(script, tmp_path, monkeypatch):
    (packages := tmp_path / "site-packages").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(packages), prepend=":")
    (packages / "ledger.py").write_text(f"""if True:
        import atexit
        def save(rows):
            with open({str(tmp_path / "log")!r}, "a") as log:
                print(*rows, file=log)
        class Book(list):
            def __del__(self, save=save): self and save(self)
        ROWS, BOOK = [], Book()
        atexit.register(save, ROWS)
        """)
    module = "import ledger\ndef work(): ledger.ROWS.append('handler'), ledger.BOOK.append('finalizer')"
    run(script, tmp_path, module).succeed()
    assert (tmp_path / "log").read_text().split() == ["handler", "finalizer"]


def test_an_object_is_finalized_before_the_younger_ones_that_it_uses(script, tmp_path):
    module = """
        import gc
        __tenure_local__ = ["KEPT"]
        KEPT = []
        class Part:
            def __init__(self, name): self.name = name
            def __del__(self): print(self.name, file=open(FOLDER / "order", "a"))
        def work():
            KEPT.append(Part("report"))
            gc.collect()
            KEPT[0].file = Part("file")
        """
    run(script, tmp_path, module).succeed()
    assert (tmp_path / "order").read_text().split() == ["report", "file"]


def test_a_suspended_generator_is_closed(script, tmp_path):
    module = """
        __tenure_local__ = ["SINKS"]
        SINKS = []
        def sink():
            try: yield
            finally: (FOLDER / "rows").write_text("whole")
        def work(): SINKS.append(sink()), next(SINKS[0])
        """
    run(script, tmp_path, module).succeed()
    assert (tmp_path / "rows").read_text() == "whole"


EXTENSION = """#include <Python.h>
static void save(PyObject *capsule) {
    FILE *file = fopen(getenv("ROWS"), "a");
    fputs("freed", file), fclose(file);
}
static PyObject *make(PyObject *module, PyObject *none) { return PyCapsule_New(module, NULL, save); }
static PyMethodDef methods[] = {{"make", make, METH_NOARGS}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "native_book", NULL, -1, methods};
PyMODINIT_FUNC PyInit_native_book(void) { return PyModule_Create(&definition); }
"""


def test_a_native_objects_destructor_runs(script, tmp_path, monkeypatch):
    require(shutil.which("gcc"), "gcc")
    (packages := tmp_path / "site-packages").mkdir()
    flags = ["-shared", "-fPIC", "-xc", "-I", sysconfig.get_path("include")]
    subprocess.run(
        ["gcc", *flags, "-o", packages / "native_book.so", "-"], input=EXTENSION, text=True, check=True
    )
    monkeypatch.setenv("PYTHONPATH", str(packages), prepend=":")
    monkeypatch.setenv("ROWS", str(tmp_path / "rows"))
    module = "import native_book\n__tenure_local__ = ['KEPT']\nKEPT = []\n"
    run(script, tmp_path, module + "def work(): KEPT.append(native_book.make())").succeed()
    assert (tmp_path / "rows").read_text() == "freed"


def test_a_finalizer_runs_whatever_its_logs_name_contains(script, tmp_path):
    """Whether it ran used to depend on whether that name had the worker's process id in it."""
    module = """
        class Report:
            def __init__(self, name): self.file = open(FOLDER / f"log-{name}", "a")
            def __del__(self): self.file.write("END "), self.file.close()
        __tenure_local__ = ["PLAIN", "NUMBERED"]
        PLAIN, NUMBERED = Report("plain"), Report(os.getpid())
        def work(): return os.getpid()
        """
    worker = run(script, tmp_path, module, "print(value)").succeed().strip()
    assert (tmp_path / "log-plain").read_text() == "END END "
    assert (tmp_path / f"log-{worker}").read_text() == "END "


def test_a_handler_may_commit_to_its_imports_database(script, tmp_path):
    module = """
        import sqlite3
        __tenure_local__ = ["DATABASE"]
        DATABASE = sqlite3.connect(FOLDER / "rows.db")
        DATABASE.execute("create table if not exists rows(value)")
        atexit.register(DATABASE.close), atexit.register(DATABASE.commit)
        def work(): DATABASE.execute("insert into rows values (7)")
        """
    ending = "tenure.shutdown(); print(desk.DATABASE.execute('select * from rows').fetchall())"
    assert run(script, tmp_path, module, ending).succeed() == "[(7,)]\n"


def test_a_server_that_a_task_has_left_does_not_hold_up_its_workers_handlers(local, tmp_path):
    def start():
        atexit.register((tmp_path / "saved").touch)
        import multiprocessing

        multiprocessing.get_context("fork").Process(target=time.sleep, args=[600], daemon=True).start()

    get(tenure.remote(start).remote())
    tenure.shutdown()
    assert (tmp_path / "saved").exists()


def test_a_workers_handlers_run_though_a_process_that_is_no_daemon_never_ends(local, tmp_path):
    def start():
        atexit.register((tmp_path / "saved").touch)
        import multiprocessing  # Its own handler comes first, and would wait for ever.

        multiprocessing.get_context("fork").Process(target=time.sleep, args=[600]).start()

    get(tenure.remote(start).remote())
    with pytest.raises(tenure.exceptions.ExitHandlerError, match="has not ended within 60 s"):
        tenure.shutdown()
    assert (tmp_path / "saved").exists()


# What a handler may destroy

TIDYING = {
    "handler": "atexit.register(shutil.rmtree, FOLDER / 'out')",
    "weakref": "import weakref\nweakref.finalize(shutil, shutil.rmtree, FOLDER / 'out')",
    "finalizer": "class Tidy:\n    def __del__(self, rm=shutil.rmtree, out=FOLDER / 'out'): rm(out)\nTIDY = Tidy()",
}
WRITING = "\n(FOLDER / 'out').mkdir(exist_ok=True)\ndef work(): (FOLDER / 'out/part').write_text('whole')"
READING = "tenure.shutdown(); print((desk.FOLDER / 'out/part').read_text())"


@pytest.mark.parametrize("options", ["", "max_calls=1"])
@pytest.mark.parametrize("kind", TIDYING)
def test_only_the_drivers_copy_of_a_handler_removes_the_jobs_files(script, tmp_path, kind, options):
    assert run(script, tmp_path, TIDYING[kind] + WRITING, READING, options).succeed() == "whole\n"
    assert not (tmp_path / "out").exists()


HARMS = {
    "empty": "open(PART, 'w')",
    "caught": "swallow(lambda: open(PART, 'w'))",
    "replace": "(FOLDER / 'new').touch(), os.replace(FOLDER / 'new', PART)",
    "remove_and_append": "PART.unlink(), open(PART, 'a').write('row')",
    "command": "os.system(f'rm {PART}')",
    "native": "pyarrow.OSFile(str(PART), 'w')",
}


@pytest.mark.parametrize("harm", HARMS)
def test_a_workers_handler_spoils_no_finished_file(script, tmp_path, harm):
    module = f"""
        import pyarrow
        PART = FOLDER / "part"
        def swallow(step):
            try: step()
            except Exception: pass
        atexit.register(lambda: ({HARMS[harm]}))
        def work(): PART.write_text("whole")
        """
    ending = "import atexit; atexit.register(lambda: print(desk.PART.read_text())); tenure.shutdown()"
    program = run(script, tmp_path, module, ending)
    assert program.exit_code() == 1 and 'tenure.local("desk.__import__")' in program.stderr
    assert program.stdout == "whole\n"


DUMPS = {
    "handler": "atexit.register(lambda: PART.write_text(str(ROWS)))",
    "rename": "atexit.register(lambda: (NEW.write_text(str(ROWS)), NEW.replace(PART)))",
    "finalizer": """class Report:
            def __del__(self, open=open, path=str(PART), rows=ROWS):
                with open(path, "w") as file: file.write(str(rows))
        REPORT = Report()""",
}


@pytest.mark.parametrize("way", DUMPS)
def test_the_drivers_handler_does_not_replace_what_a_workers_has_saved(script, tmp_path, way):
    module = f"""
        __tenure_local__ = ["ROWS"]
        ROWS, PART, NEW = [], FOLDER / "part", FOLDER / "new"
        {DUMPS[way]}
        def work(): ROWS.append(7)
        """
    program = run(script, tmp_path, module, "tenure.shutdown()")
    assert program.exit_code() == 1 and "the driver's would replace" in program.stderr
    assert (tmp_path / "part").read_text() == "[7]"


def test_a_declaration_lets_each_process_replace_a_file(script, tmp_path):
    module = (
        "atexit.register(lambda: (FOLDER / 'part').write_text('last'))\n__tenure_local__ = ['__import__']\n"
    )
    module += "def work(): (FOLDER / 'part').write_text('first')"
    ending = "tenure.shutdown(); print((desk.FOLDER / 'part').read_text())"
    assert run(script, tmp_path, module, ending).succeed() == "last\n"


@pytest.mark.parametrize("options", ["", "max_calls=1"])
def test_an_imports_own_scratch_folder_stays_until_the_job_ends(script, tmp_path, options):
    module = """
        import tempfile
        __tenure_local__ = ["SCRATCH"]
        SCRATCH = pathlib.Path(tempfile.mkdtemp(dir=FOLDER))
        atexit.register(shutil.rmtree, SCRATCH)
        def work():
            (SCRATCH / "part").touch()
            return SCRATCH / "part", os.getpid()
        """
    waiting = f"[time.sleep(0.02) for _ in iter(lambda: {bool(options)} and os.path.exists(f'/proc/{{value[1]}}'), False)]"
    ending = f"{waiting}; print(value[0].exists()); tenure.shutdown(); print(value[0].exists())"
    assert run(script, tmp_path, module, ending, options).succeed().split() == ["True", str(bool(options))]
