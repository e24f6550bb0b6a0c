"""A new worker of an `Executor(1)` raises before it can do harm, and still goes on where that is exact."""

import textwrap

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

COUNT = "SEEN.append(0); return len(SEEN)"
EXACT = {
    "an initializer that makes the same again": (
        "global TABLE, PARTS; TABLE = {str(it) for it in range(99)}; os.environ['DESK'] = 'rates'\n"
        "PARTS = {'lock': threading.Lock(), 'rate': lambda: len(TABLE)}; os.chdir(OUT)",
        COUNT,
    ),
    "a draw that calls replace": ("SEEN.append(os.urandom(8))", COUNT),
    "a file that only the initializer writes": ("(OUT / 'ready').write_text('yes')", COUNT),
    "a log that is appended to": ("logging.basicConfig(filename=OUT / 'log')", f"logging.error(0); {COUNT}"),
    "a finalizer that closes an object": ("Finalize(None, open(os.devnull).close, exitpriority=0)", COUNT),
    "a library's daemon": (
        "pass",
        f"threading.Thread(target=time.sleep, args=[99], daemon=True).start(); {COUNT}",
    ),
    "a finished pool of threads": (
        "pass",
        f"with concurrent.futures.ThreadPoolExecutor() as it: it.submit(begin)\n{COUNT}",
    ),
    "a pool that joblib keeps": (
        "pass",
        f"import joblib; joblib.Parallel(2)(joblib.delayed(abs)(it) for it in [1, 2]); {COUNT}",
    ),
}
BROKEN = {
    "a drawn variable of the environment": ("os.environ['SALT'] = os.urandom(8).hex()", COUNT),
    "a draw beside a lock": ("global PARTS; PARTS = [threading.Lock(), os.urandom(8)]", COUNT),
    "a temporary directory": ("os.chdir(tempfile.mkdtemp(dir=OUT))", COUNT),
    "a daemon of the initializer": (
        "threading.Thread(target=lambda: time.sleep(99), daemon=True).start()",
        COUNT,
    ),
    "a finalizer that would rename a file twice": (
        "Finalize(None, os.replace, ['a', 'b'], exitpriority=0)",
        "return 0",
    ),
    "a timer": ("pass", "it = threading.Timer(99, SEEN.append, [0]); it.daemon = True; it.start(); return 0"),
    "a library's function as a finalizer": ("pass", "Finalize(None, os.getpid, exitpriority=0); return 0"),
}


def four_calls(site, initializer, body):
    """The worker is killed after the second."""
    (out := site.root / "out").mkdir()
    site.add_nodes()
    head = f"""
        import concurrent.futures, contextlib, logging, pathlib, shutil, signal, tempfile, threading
        from multiprocessing.util import Finalize
        SEEN, OUT = [], pathlib.Path("{out}")
        """
    tail = """
        with tenure.Executor(1, begin) as pool:
            pool.submit(call).result()
            second = pool.submit(call).result()
            os.kill(pool.submit(os.getpid).result(), signal.SIGKILL)
            try:
                report([pool.submit(call).result() - second for _ in range(2)])
            except concurrent.futures.process.BrokenProcessPool as error:
                report(f"broken: {error}")
        """
    functions = (
        f"def {name}():\n{textwrap.indent(it, '    ')}"
        for name, it in [("begin", initializer), ("call", body)]
    )
    return site.start("\n".join([textwrap.dedent(head), *functions, textwrap.dedent(tail)])).read()


@pytest.mark.parametrize("name", EXACT)
def test_a_new_worker_goes_on_after(site, name):
    assert four_calls(site, *EXACT[name]) == [1, 2]


@pytest.mark.parametrize("name", BROKEN)
def test_a_new_worker_raises_after(site, name):
    assert "broken" in four_calls(site, *BROKEN[name])


@pytest.mark.parametrize(
    "initializer",
    [
        "shutil.rmtree(OUT, ignore_errors=True); OUT.mkdir(exist_ok=True)",
        "with contextlib.suppress(Exception): (OUT / 'rows').write_text('')",
        "(OUT / 'new').write_text(''); (OUT / 'new').replace(OUT / 'rows')",
    ],
    ids=["removed", "caught", "replaced"],
)
def test_a_second_run_of_the_initializer_destroys_no_rows(site, initializer):
    body = "with open(OUT / 'rows', 'a') as file: return file.write('x')"
    assert "broken" in four_calls(site, initializer, body)
    assert (site.root / "out/rows").read_text() == "xx"


def test_a_new_worker_has_what_a_thread_assigned_between_two_calls(site):
    site.add_nodes()
    driver = site.start("""
        import pathlib, signal, threading
        PRICE, (BEGIN, END) = 0, (pathlib.Path(sys.argv[1], it) for it in ("begin", "end"))
        def load():
            global PRICE
            while not BEGIN.exists():
                time.sleep(0.02)
            PRICE = 30
            END.touch()
        def join():
            [it.join() for it in threading.enumerate() if it.name == "loader"]
            return os.getpid()

        with tenure.Executor(1) as pool:
            pool.submit(lambda: threading.Thread(target=load, name="loader").start()).result()
            BEGIN.touch()
            while not END.exists():
                time.sleep(0.02)
            os.kill(pool.submit(join).result(), signal.SIGKILL)
            report(pool.submit(lambda: PRICE).result())
        """)
    assert driver.read() == 30


def test_a_second_run_of_an_initializer_whose_command_empties_a_file_loses_no_rows(site):
    body = "with open(OUT / 'rows', 'a') as file: return file.write('x') and file.tell()"
    got = four_calls(site, "os.system(f': > {OUT}/rows')", body)
    assert got == [1, 2] or "broken" in got


def test_control_a_new_worker_goes_on_after_an_initializer_that_keeps_its_table(site):
    connect = "db = __import__('sqlite3').connect(OUT / 'db', isolation_level=None)"
    initializer = f"{connect}; db.execute('create table if not exists rows(it)')"
    body = f"{connect}; db.execute('delete from rows where it'); return db.execute('insert into rows values (0)').lastrowid"
    assert four_calls(site, initializer, body) == [1, 2]


def test_a_second_run_of_an_initializer_that_drops_a_table_loses_no_rows(site):
    connect = "db = __import__('sqlite3').connect(OUT / 'db', isolation_level=None)"
    initializer = f"{connect}; db.executescript('drop table if exists rows; create table rows(it)')"
    got = four_calls(
        site, initializer, f"{connect}; return db.execute('insert into rows values (0)').lastrowid"
    )
    assert got == [1, 2] or "broken" in got


OPEN_CASES = {
    "test_a_second_run_of_an_initializer_whose_command_empties_a_file_loses_no_rows": "R157",
}
