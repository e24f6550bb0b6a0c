"""What finished tasks have left for their worker's exit is done, or else an error says that it was not."""

import atexit
import ctypes
import gzip
import os
import shutil
import subprocess
import tarfile
import textwrap
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from support.privileges import require
from support.tasks import get
from tenure.exceptions import TenureError

pytestmark = pytest.mark.by_version

JOB = """
    import tenure, book
    tenure.init(num_cpus=1)
    tenure.get([tenure.remote(book.record).remote(it) for it in range(5)])
    """

ARCHIVES = {
    "gzip": (
        "gzip.open(PATH, 'at')",
        "print(row, file=FILE)",
        lambda it: gzip.decompress(it.read_bytes()).split(),
    ),
    "tar": (
        "tarfile.open(PATH, 'w:gz')",
        "FILE.addfile(tarfile.TarInfo(str(row)))",
        lambda it: list(tarfile.open(it)),  # noqa: SIM115
    ),
    "zip": (
        "zipfile.ZipFile(PATH, 'w')",
        "FILE.writestr(str(row), 'x')",
        lambda it: zipfile.ZipFile(it).namelist(),
    ),
}


@pytest.mark.parametrize("kind", ARCHIVES)
def test_an_actors_archive_is_whole_when_its_job_has_ended(script, tmp_path, kind):
    opening, adding, rows = ARCHIVES[kind]
    script(f"""
        import gzip, tarfile, zipfile, tenure
        PATH = {str(tmp_path / "archive")!r}
        @tenure.remote(max_restarts=-1)
        class Book:
            def __init__(self):
                self.file = {opening}
            def record(self, row):
                {adding.replace("FILE", "self.file")}
        tenure.init(num_cpus=1)
        book = Book.remote()
        tenure.get([book.record.remote(it) for it in range(5)])
        """).succeed()
    assert len(rows(tmp_path / "archive")) == 5


def write_module(folder, source):
    head = f"import atexit, gzip, os\nPATH = {str(folder / 'rows')!r}\n__tenure_local__ = ['ROWS']\n"
    (folder / "book.py").write_text(head + textwrap.dedent(source))


def refusal_of(program):
    assert program.exit_code() == 1
    return program.stderr


@pytest.mark.parametrize("kind", ARCHIVES)
def test_a_task_that_leaves_an_archive_open_raises(script, tmp_path, kind):
    opening, adding, _ = ARCHIVES[kind]
    module = f"""
        import tarfile, zipfile
        ROWS = []
        def record(row):
            ROWS.append(FILE := {opening})
            {adding}
        """
    write_module(tmp_path, module)
    assert f"left {tmp_path / 'rows'} open" in refusal_of(script(JOB))


def test_a_task_that_adds_to_an_archive_of_an_import_raises(script, tmp_path):
    write_module(tmp_path, "ROWS = gzip.open(PATH, 'at')\ndef record(row): print(row, file=ROWS)")
    assert f"left {tmp_path / 'rows'} open" in refusal_of(script(JOB + "book.ROWS.close()"))


@pytest.mark.parametrize("row", ["b''", "b'row'", "os.urandom(1 << 20)"], ids=["none", "short", "long"])
def test_a_worker_puts_its_stream_into_no_other(script, tmp_path, row):
    write_module(tmp_path, f"ROWS = gzip.open(PATH, 'ab')\ndef record(): ROWS.write({row})")
    printed = script("""
        import tenure, book
        book.ROWS.write(b"first "), book.ROWS.flush()
        tenure.init(num_cpus=1)
        try:
            tenure.get(tenure.remote(book.record).remote())
        except tenure.exceptions.StateError:
            print("refused")
        tenure.shutdown()
        book.ROWS.write(b"last"), book.ROWS.close()
        """).succeed()
    assert printed == ("" if row == "b''" else "refused\n")
    assert gzip.decompress((tmp_path / "rows").read_bytes()) == b"first last"


def test_actors_that_append_to_one_archive_leave_all_their_rows(script, tmp_path):
    script(f"""
        import gzip, tenure
        @tenure.remote
        class Book:
            def record(self, row):
                self.file = gzip.open({str(tmp_path / "rows")!r}, "at")
                print(row, file=self.file)
        tenure.init(num_cpus=1)
        books = [Book.remote() for _ in range(8)]
        tenure.get([it.record.remote(row) for row, it in enumerate(books)])
        """).succeed()
    assert len(gzip.decompress((tmp_path / "rows").read_bytes()).split()) == 8


def test_a_daemon_may_be_compressing_a_log_as_a_task_ends(local, trace, tmp_path):
    def compress():
        with gzip.open(tmp_path / "log.gz", "wb") as file:
            file.write(b"old ")
            trace.stop_at("half")
            file.write(b"lines")
        trace.note("closed")

    def rotate():
        threading.Thread(target=compress, daemon=True).start()
        trace.wait_for("half")

    get(tenure.remote(rotate).remote())
    trace.open("half")
    trace.wait_for("closed")
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"old lines"


@pytest.mark.parametrize("tasks_add_rows", [True, False])
def test_an_imports_exit_handler_runs_in_each_process(script, tmp_path, tasks_add_rows):
    module = f"""
        from atexit import register
        from os import setsid, system
        ROWS = []
        def record(row):
            ROWS.extend([row] * {tasks_add_rows})
            return callable(register) and callable(setsid) and callable(system)
        @register
        def save():
            with open(PATH, "a") as file:
                print(len(ROWS), file=file)
        """
    write_module(tmp_path, module)
    script(JOB).succeed()
    assert sorted((tmp_path / "rows").read_text().split()) == ["0", str(5 * tasks_add_rows)]


def test_an_imports_exit_handler_does_not_replace_the_drivers_file(script, tmp_path):
    module = """
        ROWS = []
        def record(row):
            ROWS.append(row)
        atexit.register(lambda: print(ROWS, file=open(PATH, "w")))
        """
    write_module(tmp_path, module)
    assert 'tenure.local("book.__import__")' in refusal_of(script(JOB + "book.record('driver')"))
    assert "driver" in (tmp_path / "rows").read_text()


def test_a_tasks_exit_handler_removes_its_scratch_folder_at_the_jobs_end(local, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    get(tenure.remote(lambda: bool(atexit.register(shutil.rmtree, scratch))).remote())
    tenure.shutdown()
    assert not scratch.exists()


def test_what_c_has_buffered_is_there_when_its_task_returns(local, tmp_path):
    def write():
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        libc.fputs(b"priced", ctypes.c_void_p(libc.fopen(bytes(tmp_path / "rows"), b"w")))

    get(tenure.remote(write).remote())
    assert (tmp_path / "rows").read_text() == "priced"


def test_what_a_stream_of_cpp_has_buffered_is_there_after_the_job(local, tmp_path):
    require(shutil.which("g++"), "g++")
    source = """#include <fstream>
        extern "C" void record(const char* path) { static std::ofstream log(path); log << "priced"; }"""
    library = tmp_path / "book.so"
    subprocess.run(
        ["g++", "-shared", "-fPIC", "-xc++", "-o", library, "-"], input=source, text=True, check=True
    )
    get(tenure.remote(lambda: ctypes.CDLL(library).record(bytes(tmp_path / "rows"))).remote())
    tenure.shutdown()
    assert (tmp_path / "rows").read_text() == "priced"


@pytest.mark.parametrize("left", ["thread", "call_in_a_pool", "handler"])
@pytest.mark.parametrize("ending", ["job_ends", "later_task_times_out"])
def test_what_a_task_has_left_is_finished(local, trace, tmp_path, left, ending):
    def write():
        trace.stop_at("ending")
        time.sleep(1)
        (tmp_path / "rows").write_text("whole")

    def leave():
        if left == "thread":
            threading.Thread(target=write).start()
        else:
            (atexit.register if left == "handler" else ThreadPoolExecutor().submit)(write)
        return os.getpid()

    def hang(worker):
        if os.getpid() == worker:
            trace.open("ending")
            time.sleep(600)

    # A task would wait for its own threads, so a builder starts them.
    worker = get(tenure.remote(lambda it: it).remote(tenure.per_worker(leave)))
    if ending == "job_ends":
        trace.open("ending")
        tenure.shutdown()
    else:
        with pytest.raises(TenureError, match="limit"):
            while True:
                get(tenure.remote(timeout=0.3, max_retries=0)(hang).remote(worker))
    assert (tmp_path / "rows").read_text() == "whole"


@pytest.mark.parametrize("maker", ["import", "task"])
def test_a_writer_that_only_its_finalizer_closes_is_whole_after_the_job(script, tmp_path, maker):
    module = f"""
        class Writer(list):
            def __del__(self, open=open, path=PATH):
                with open(path, "a") as file:
                    file.write("x" * len(self))
        ROWS = Writer() if {maker == "import"} else None
        def record(row):
            global ROWS
            if ROWS is None:
                ROWS = Writer()
            ROWS.append(row)
        """
    write_module(tmp_path, module)
    (tmp_path / "rows").touch()
    script(JOB).succeed()
    assert (tmp_path / "rows").read_text() == "xxxxx"


def test_the_crash_of_a_later_task_does_not_cut_a_thread_short(tmp_path):
    def write():
        time.sleep(1)
        (tmp_path / "rows").write_text("whole")

    tenure.init(num_cpus=1)
    get(tenure.remote(lambda: threading.Thread(target=write).start()).remote())
    with pytest.raises(TenureError):
        get(tenure.remote(max_retries=0)(lambda: os._exit(1)).remote())
    assert (tmp_path / "rows").read_text() == "whole"


def test_a_log_file_for_each_task_costs_no_search_of_the_heap(script, tmp_path):
    (tmp_path / "book.py").write_text(f"""if True:
        import logging, sys
        __tenure_local__ = ["SEARCHES"]
        SEARCHES = []
        sys.addaudithook(lambda event, _: event == "gc.get_objects" and SEARCHES.append(1))
        def record(row):
            logging.basicConfig(filename=f"{tmp_path}/{{row}}.log", force=True)
            return len(SEARCHES)
        """)
    script(
        JOB + "assert len({tenure.get(tenure.remote(book.record).remote(it)) for it in 'abc'}) == 1"
    ).succeed()
