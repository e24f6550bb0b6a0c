"""What finished tasks have left to an exit handler or a thread pool is saved as their worker ends."""

import pytest

SAVES = {
    "plain": "OUT.write_text('row')",
    "old_file": "OUT.unlink(missing_ok=True); OUT.write_text('row')",
    "temporary_file": "p = Path(tempfile.mkstemp()[1]); p.write_text('row'); shutil.move(p, OUT)",
    "lock_file": "p = OUT.with_name('lock'); p.touch(exist_ok=False); OUT.write_text('row'); p.unlink()",
}


@pytest.mark.parametrize("way", SAVES)
def test_a_handler_saves_its_rows_when_its_worker_ends_early(script, tmp_path, way):
    (folder := tmp_path / "out").mkdir()
    script(f"""
        import atexit, os, shutil, tempfile, time, tenure
        from pathlib import Path
        OUT = Path({str(folder / "rows")!r})
        def save():
            {SAVES[way]}
        def note():
            atexit.register(save)
            return os.getpid()
        tenure.init(num_cpus=1)
        worker = tenure.get(tenure.remote(note).remote())
        while os.path.exists(f"/proc/{{worker}}"):
            tenure.wait([tenure.remote(timeout=1, max_retries=0)(lambda: time.sleep(100)).remote()])
        """).succeed()
    assert {it.name: it.read_text() for it in folder.iterdir()} == {"rows": "row"}


REMOVALS = {
    "own_file": "OUT.unlink()",
    "other_file": "PATHS.unlink(); OUT.unlink()",
    "folder": "PATHS.unlink(); shutil.rmtree(PATHS.parent); OUT.unlink()",
    "folder_made_again": "shutil.rmtree(PATHS.parent); PATHS.parent.mkdir(); OUT.unlink()",
    "imported_by_name": "remove(PATHS); OUT.unlink()",
    "twice": "PATHS.unlink(); PATHS.unlink(missing_ok=True); OUT.unlink()",
}


def stderr_of_early_removal(script, folder, removal, status=0):
    (folder / "scratch").mkdir()
    (paths := folder / "scratch" / "paths").touch()
    (folder / "rows").write_text("old ")
    program = script(f"""
        import atexit, os, shutil, time, tenure
        from os import remove
        from pathlib import Path
        OUT, PATHS = Path({str(folder / "rows")!r}), Path({str(paths)!r})
        def save():
            {removal}
            with OUT.open("a") as file:
                file.write("row")
        def note():
            atexit.register(save)
            return os.getpid()
        tenure.init(num_cpus=1)
        worker = tenure.get(tenure.remote(max_calls=1)(note).remote())
        while os.path.exists(f"/proc/{{worker}}"):
            time.sleep(0.02)
        """)
    assert program.exit_code() == status
    assert paths.exists()
    return program.stderr


@pytest.mark.by_version
@pytest.mark.parametrize("way", REMOVALS)
def test_a_handler_saves_its_rows_after_an_early_removal(script, tmp_path, way):
    stderr = stderr_of_early_removal(script, tmp_path, REMOVALS[way])
    assert (tmp_path / "rows").read_text() == "row"
    assert ("may not remove" in stderr) == (way != "own_file")


def test_a_handler_that_removes_in_a_loop_is_stopped_with_an_error(script, tmp_path):
    removal = "while PATHS.exists(): PATHS.unlink()"
    assert "may not remove" in stderr_of_early_removal(script, tmp_path, removal, status=1)


STORES = {
    "list": ("[]", "ROWS.append(row)", "ROWS"),
    "cached_function": ("None\n@functools.cache\ndef ROWS(): return []", "ROWS().append(row)", "ROWS()"),
    "bounded_cache": ("None\n@functools.lru_cache\ndef ROWS(): return {}", "ROWS()[row] = 1", "ROWS()"),
    "attribute": ("lambda: None", "ROWS.row = row", "vars(ROWS).values()"),
    "unreadable": ("memoryview(bytearray(b'   '))", "ROWS[:] = row.encode()", "[bytes(ROWS).decode()]"),
    "simple_queue": ("queue.SimpleQueue()", "ROWS.put(row)", "[ROWS.get() for _ in range(ROWS.qsize())]"),
    "sqlite": (
        "sqlite3.connect(':memory:'); ROWS.execute('create table t(x)')",
        "ROWS.execute('insert into t values(?)', [row]); ROWS.commit()",
        "[it for it, in ROWS.execute('select x from t')]",
    ),
    "thread_local": ("threading.local()", "ROWS.row = row", "vars(ROWS).values()"),
}


@pytest.mark.parametrize("store", STORES)
def test_a_modules_handler_saves_rows_wherever_they_are_kept(script, tmp_path, store):
    make, add, read = STORES[store]
    (tmp_path / "desk.py").write_text(
        "import atexit, functools, queue, sqlite3, threading\n__tenure_local__ = ['ROWS']\n"
        f"ROWS = {make}\ndef note(row): {add}\n@atexit.register\ndef save():\n"
        f"    with open({str(tmp_path / 'log')!r}, 'a') as log: print(*{read}, file=log)"
    )
    script(
        "import tenure, desk\ntenure.init(num_cpus=1)\ntenure.get(tenure.remote(desk.note).remote('row'))"
    ).succeed()
    assert (tmp_path / "log").read_text().split() == ["row"]


LEDGER = """
import logging
__tenure_local__ = ["ROWS"]
ROWS, TABLE = [], {}
def write(rows):
    with open(PATH, "a") as log:
        print(*rows, file=log)
def save(): write(ROWS)
def save_table(): write(TABLE)
class Base:
    def save(self): write(ROWS)
    def close(self): self.save()
class Collector(logging.Handler):
    rows = ()
    def emit(self, record): self.rows += (record.getMessage(),)
"""

ROUTES = {
    "library": ("save = lambda: ledger.save()", "ledger.ROWS.append(row)"),
    "librarys_table": ("save = lambda: ledger.save_table()", "ledger.TABLE[row] = 1"),
    "inherited_method": (
        "class Book(ledger.Base): pass\nsave = lambda: Book().save()",
        "ledger.ROWS.append(row)",
    ),
    "second_method": ("save = ledger.Base().close", "ledger.ROWS.append(row)"),
    "logger": (
        "LOG = logging.getLogger('desk'); LOG.addHandler(ledger.Collector())\n"
        "save = lambda: ledger.write(LOG.handlers[0].rows)",
        "LOG.error(row)",
    ),
}


@pytest.mark.parametrize("route", ROUTES)
def test_a_modules_handler_saves_rows_by_any_route(script, tmp_path, monkeypatch, route):
    make, add = ROUTES[route]
    (packages := tmp_path / "site-packages").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(packages), prepend=":")
    folder = packages if "library" in route else tmp_path
    (folder / "ledger.py").write_text(f"PATH = {str(tmp_path / 'log')!r}{LEDGER}")
    (tmp_path / "desk.py").write_text(
        f"import atexit, logging, ledger\n{make}\natexit.register(save)\ndef note(row): {add}"
    )
    script(
        "import tenure, desk\ntenure.init(num_cpus=1)\ntenure.get(tenure.remote(desk.note).remote('row'))"
    ).succeed()
    assert (tmp_path / "log").read_text().split() == ["row"]


HAND_OVERS = {
    "call": "pool.submit(lambda: (compute(), save()))",
    "callback": "pool.submit(compute).add_done_callback(save)",
    "thread": "pool.submit(lambda: (compute(), threading.Thread(target=save).start()))",
}


@pytest.mark.parametrize("way", HAND_OVERS)
def test_a_task_waits_for_what_a_pools_call_leads_to(script, tmp_path, way):
    script(f"""
        import concurrent.futures, pathlib, threading, time, tenure
        FOLDER = pathlib.Path({str(tmp_path)!r})
        def await_file(name):
            while not (FOLDER / name).exists():
                time.sleep(0.02)
        def compute():
            await_file("go")
        def save(*_):
            with open(FOLDER / "rows", "w") as file:
                for row in range(25):
                    print(row, file=file, flush=True)
                    time.sleep(0.2)
        def start():
            pool = concurrent.futures.ThreadPoolExecutor(1)
            {HAND_OVERS[way]}
        tenure.init(num_cpus=1)
        threading.Timer(1, (FOLDER / "go").touch).start()
        tenure.get(tenure.remote(start).remote())
        assert len((FOLDER / "rows").read_text().split()) == 25
        """).succeed()
    assert len((tmp_path / "rows").read_text().split()) == 25


@pytest.mark.by_version
@pytest.mark.parametrize("maker", ["import", "task"])
def test_a_worker_runs_the_finalizers_that_a_scripts_exit_would(script, tmp_path, maker):
    (log := tmp_path / "log").touch()
    (tmp_path / "desk.py").write_text(f"""if True:
        import weakref
        __tenure_local__ = ["ROWS"]
        ROWS = []
        def save(rows):
            with open({str(log)!r}, "a") as log:
                print(*rows, file=log)
        def register():
            weakref.finalize(save, save, ROWS)
            weakref.finalize(save, save, ["unwanted"]).atexit = False
            weakref.finalize(save, save, ["detached"]).detach()
        if {maker == "import"}:
            register()
        def note(row):
            ROWS.append(row)
            weakref.finalize(lambda: None, save, ["freed"])
            if {maker == "task"}:
                register()
        """)
    script(
        "import tenure, desk\ntenure.init(num_cpus=1)\ntenure.get(tenure.remote(desk.note).remote('row'))"
    ).succeed()
    assert log.read_text().split() == ["freed", "row"]
