"""The `atexit` handlers of a job's module run in each process, and save all that they would in one."""

import pytest

JOB = """
    import tenure, desk

    tenure.init(num_cpus=1)
    for row in "ab":
        tenure.get(tenure.remote(desk.note).remote(row))
    tenure.shutdown()
"""

STORE = """
import collections
ROWS, RECENT = [], collections.deque()
def write(rows):
    with open(PATH, "a") as file:
        print(*rows, file=file)
def save(): write(ROWS)
"""

HANDLERS = {
    "direct": "rows.save",
    "function": "lambda: rows.save()",
    "deque": "lambda: rows.write(rows.RECENT)",
}


def lines_after(script, folder, module):
    (folder / "rows.py").write_text(f"PATH = {str(folder / 'log')!r}{STORE}")
    (folder / "desk.py").write_text(f"import atexit, sqlite3, rows\n{module}\n")
    script(JOB).succeed()
    return (folder / "log").read_text().split()


@pytest.mark.parametrize("handler", HANDLERS)
def test_a_handler_saves_the_tasks_rows_however_it_reaches_them(script, tmp_path, handler):
    note = "def note(row): rows.ROWS.append(row), rows.RECENT.append(row)"
    rows = lines_after(script, tmp_path, f"atexit.register({HANDLERS[handler]})\n{note}")
    assert sorted(rows) == ["a", "b"]  # Each may be in a worker of its own.


@pytest.mark.parametrize("look", [1, 2, 3, 4])
def test_a_handler_appends_to_a_file_that_another_worker_has_just_made(script, tmp_path, look):
    """The file appears between two of the looks that a worker takes before it lets the handler open it."""
    module = f"""
import os
def save():
    looks, real = [], (os.stat, os.lstat)
    def racing(stat):
        def stat_and_make(path, **options):
            try:
                return stat(path, **options)
            except FileNotFoundError:
                looks.append(path)
                if looks.count(rows.PATH) == {look} and path == rows.PATH:
                    os.mknod(path)
                raise
        return stat_and_make
    os.stat, os.lstat = map(racing, real)
    rows.save()
    os.stat, os.lstat = real
atexit.register(save)
def note(row): row == "b" and rows.ROWS.append(row)
"""
    assert lines_after(script, tmp_path, module) == ["b"]


def test_a_jobs_end_waits_for_an_idle_worker_that_is_slow_to_begin_its_handlers(script, tmp_path):
    source = f"""
        import atexit, os, pathlib, signal, threading, tenure

        def leave():
            atexit.register(pathlib.Path("{tmp_path}/saved").touch)
            return os.getpid()

        tenure.init(num_cpus=1)
        os.kill(worker := tenure.get(tenure.remote(leave).remote()), signal.SIGSTOP)
        (later := threading.Timer(8, os.kill, [worker, signal.SIGCONT])).start()
        tenure.shutdown()
        later.cancel()
    """
    script(source).succeed()
    assert (tmp_path / "saved").exists()


@pytest.mark.parametrize("closing", ["None", "DATABASE.close()", "LOG.close()"])
def test_each_process_writes_its_last_line(script, tmp_path, closing):
    module = [
        "LOG, DATABASE = open(rows.PATH, 'a'), sqlite3.connect(':memory:')",
        "__tenure_local__ = ['DATABASE']",
        f"atexit.register(lambda: [{closing}, rows.write(['END'])])",
        "def note(row): print(row, file=LOG, flush=True)",
    ]
    assert lines_after(script, tmp_path, "\n".join(module)) == ["a", "b", "END", "END"]


WITH_NO_ROWS = {
    "untouched": ("[threading.Lock(), threading.local(), queue.SimpleQueue(), queue.Queue()]", "None"),
    "cached_path": ("None\n@functools.cache\ndef HELD(): return rows.PATH", "HELD()"),
    "cached_log": ("None\n@functools.lru_cache\ndef HELD(mode): return open(rows.PATH, mode)", "HELD('a')"),
    "csv_writer": ("__import__('csv').writer(open(rows.PATH, 'a'))", "None"),
    "buffers": ("[memoryview(b'rates'), __import__('mmap').mmap(-1, 8)]", "None"),
    "logger": ("__import__('logging').getLogger('desk')", "HELD.error(row)"),
    "pandas": (
        "lambda: pandas.concat([pandas.DataFrame([1])]).to_csv()\nimport pandas",
        "HELD()",
    ),
    "numpy": ("lambda: numpy.savetxt('/dev/null', numpy.ones(2))\nimport numpy", "HELD()"),
    "committed": (
        "sqlite3.connect(rows.PATH + '.db')",
        "HELD.executescript(f'create table {row}(x); insert into {row} values(1)')",
    ),
}


@pytest.mark.parametrize("held", WITH_NO_ROWS)
def test_a_handler_runs_whatever_it_holds(script, tmp_path, held):
    make, use = WITH_NO_ROWS[held]
    module = [
        f"import functools, queue, threading\n__tenure_local__ = ['HELD']\nHELD = {make}",
        "atexit.register(lambda: [HELD, rows.write(['END'])])",
        f"def note(row): {use}",
    ]
    assert lines_after(script, tmp_path, "\n".join(module)) == ["END", "END"]


@pytest.mark.parametrize("max_calls", [0, 1])
def test_a_tasks_file_stays_until_the_job_ends(script, tmp_path, max_calls):
    source = f"""
        import atexit, os, shutil, time, tenure

        @tenure.remote(max_calls={max_calls})
        def simulate(scratch):
            os.mkdir(scratch)
            atexit.register(shutil.rmtree, scratch)
            open(path := scratch + "/paths", "w").close()
            return path, os.getpid()

        tenure.init(num_cpus=1)
        path, worker = tenure.get(simulate.remote("{tmp_path}/scratch"))
        deadline = time.monotonic() + 20
        while {max_calls} and os.path.exists(f"/proc/{{worker}}") and time.monotonic() < deadline:
            time.sleep(0.02)
        print(os.path.exists(path))
    """
    assert script(source).succeed().strip() == "True"
