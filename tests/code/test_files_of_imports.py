"""A worker imports the driver's modules again. That must not undo what has been written to their files."""

import os
import re
import textwrap

import pytest

from support.remedies import edit, local, send
from support.scenes.importing import IN_EACH_PROCESS, start

pytestmark = pytest.mark.by_version


WRITES_A_HEADING = {
    "open": "with open(OUT, 'w') as file: file.write('head ')",
    "a library": "import numpy; numpy.zeros(0).dump(OUT); pathlib.Path(OUT).write_text('head ')",
    "remove and append": "os.path.exists(OUT) and os.remove(OUT)\nwith open(OUT, 'a') as f: f.write('head ')",
    "remove and create": "pathlib.Path(OUT).unlink(True)\nwith open(OUT, 'x') as f: f.write('head ')",
    "rename over it": "with open(OUT + '.new', 'w') as f: f.write('head ')\nos.replace(OUT + '.new', OUT)",
    "rotate": "os.path.exists(OUT) and os.rename(OUT, OUT + '.1')\nopen(OUT, 'a').write('head ')",
    "clear the folder": "shutil.rmtree(os.path.dirname(OUT)); os.mkdir(os.path.dirname(OUT))\n"
    "open(OUT, 'a').write('head ')",
}


ADDS_ROWS = """
import cli
def add(row):
    with open(cli.OUT, "a") as file: file.write(f"{row} ")
add("first"), add(run(lambda: cli.RATE))
report([open(cli.OUT).read(), os.listdir(os.path.dirname(cli.OUT))])
"""


def is_refused(driver) -> bool:
    return bool(re.search("StateError:? The caller has imported cli", driver.output()))


@pytest.mark.parametrize("is_named", [True, False], ids=["named", "fixed"])
@pytest.mark.parametrize("way", WRITES_A_HEADING)
def test_a_workers_import_leaves_the_drivers_rows(site, tmp_path, way, is_named):
    (out := tmp_path / "results/out").parent.mkdir()
    source = f"OUT = {'sys.argv[2]' if is_named else repr(str(out))}\n{WRITES_A_HEADING[way]}"
    driver = start(site, source, ADDS_ROWS, [out] if is_named else [])
    text, names = driver.read()
    assert text == "head first error " and is_refused(driver), driver.output()
    assert names == ["out"] or way in ("rotate", "rename over it")


@pytest.mark.parametrize("way", WRITES_A_HEADING)
def test_a_heading_that_is_written_in_a_function_needs_no_refusal(site, tmp_path, way):
    (out := tmp_path / "results/out").parent.mkdir()
    source = f"OUT = sys.argv[2]\ndef begin():\n{textwrap.indent(WRITES_A_HEADING[way], ' ')}"
    driver = start(site, source, "import cli; cli.begin()" + ADDS_ROWS, [out])
    assert driver.read()[0] == "head first 3 ", driver.output()


@pytest.mark.parametrize(
    "first",
    ["tenure.local('cli')", "run = lambda it: outcome(tenure.Executor(1).submit(it).result)"],
    ids=["a local module", "a pool"],
)
def test_the_drivers_rows_are_also_kept_from(site, tmp_path, first):
    (out := tmp_path / "results/out").parent.mkdir()
    driver = start(site, f"OUT = sys.argv[2]\n{WRITES_A_HEADING['open']}", first + ADDS_ROWS, [out])
    assert driver.read() == ["head first error ", ["out"]] and is_refused(driver), driver.output()


def test_a_task_does_not_empty_a_file_of_a_driver_that_has_no_arguments(site, tmp_path):
    program = f"""
import cli
arguments = sys.argv[:]; del sys.argv[1:]
print("heading", file=cli.OUT, flush=True)
print(run(lambda: cli.RATE), file=cli.OUT, flush=True)
sys.argv[:] = arguments; report(open("{tmp_path}/out").read())"""
    driver = start(site, f"OUT = open('{tmp_path}/out', 'w')", program)
    assert driver.read() == "heading\nerror\n" and is_refused(driver), driver.output()


@pytest.mark.parametrize("named", ["results", "results/out"])
def test_an_import_that_also_runs_a_command_leaves_the_drivers_rows(site, tmp_path, named):
    (out := tmp_path / "results/out").parent.mkdir()
    source = f"subprocess.run('true'); OUT = '{out}'\n{WRITES_A_HEADING['open']}"
    driver = start(site, source, ADDS_ROWS, [tmp_path / named])
    assert driver.read() == ["head first error ", ["out"]] and is_refused(driver), driver.output()


def test_a_module_that_was_imported_before_tenure_leaves_the_drivers_rows(site, tmp_path):
    (out := tmp_path / "results/out").parent.mkdir()
    source = f"OUT = sys.argv[2]\n{WRITES_A_HEADING['open']}"
    driver = start(site, source, ADDS_ROWS, [out], before_tenure=True)
    assert driver.read() == ["head first error ", ["out"]] and is_refused(driver), driver.output()


@pytest.mark.parametrize(
    "line",
    [
        "os.system('printf \"head \" > ' + OUT)",
        "import pyarrow\nwith pyarrow.output_stream(OUT) as file: file.write(b'head ')",
        "with open(OUT, 'wb+') as file: file.write(b'head ')",
        "os.write(os.open(OUT, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b'head ')",
    ],
    ids=["a subprocess", "native code", "for a map", "a descriptor"],
)
def test_an_import_that_cannot_be_kept_from_emptying_a_named_file_is_refused(site, tmp_path, line):
    (out := tmp_path / "results/out").parent.mkdir()
    driver = start(site, f"OUT = sys.argv[2]\n{line}", ADDS_ROWS, [out])
    assert driver.read() == ["head first error ", ["out"]], driver.output()
    assert "not at import" in driver.output()


def test_an_import_whose_native_code_goes_on_writing_in_a_named_folder_is_refused(site, tmp_path):
    program = """
import cli
cli.OUT.write(b"first"), cli.OUT.flush()
report([run(lambda: __import__("cli").RATE), open(sys.argv[2] + "/out").read()])"""
    source = "import pyarrow; OUT = pyarrow.output_stream(sys.argv[2] + '/out')"
    driver = start(site, source, program, [tmp_path])
    assert driver.read() == ["error", "first"], driver.output()


EMPTIES = "os.system('printf \"head \" > ' + OUT)"


@pytest.mark.parametrize("before_tenure", [False, True])
def test_an_import_that_may_be_making_a_saved_result_is_refused_once_that_has_grown(
    site, tmp_path, before_tenure
):
    (out := tmp_path / "results/out").parent.mkdir()
    source = f"OUT = sys.argv[2]; os.path.exists('override')\n{EMPTIES}"
    driver = start(site, source, ADDS_ROWS, [out], before_tenure)
    assert driver.read() == ["head first error ", ["out"]], driver.output()


EMPTIES_ANOTHER = {
    "a shell": EMPTIES,
    "a program": "subprocess.run(['install', '/dev/null', OUT]); os.system(f'printf \"head \" >> {OUT}')",
    "beside a command": "subprocess.run('true'); open(OUT, 'w').write('head ')",
    "for a map": "open(OUT, 'wb+').write(b'head ')",
    "beside a lock": "import fcntl; fcntl.flock; pathlib.Path(OUT).unlink(True); open(OUT, 'a').write('head ')",
}


@pytest.mark.parametrize("way", EMPTIES_ANOTHER)
def test_a_file_whose_name_is_made_from_an_argument_is_not_emptied(site, tmp_path, way):
    (out := tmp_path / "results/out").parent.mkdir()
    source = f"OUT = sys.argv[2] + '.csv'\n{EMPTIES_ANOTHER[way]}"
    assert start(site, source, ADDS_ROWS, [out]).read()[0].startswith("head first")


OWN_WORK = {
    "a shell": "FOUND = int(subprocess.check_output(f'echo 1 2 > {OUT}; wc -w < {OUT}', shell=True))",
    "a command": "pathlib.Path(OUT).write_text('2'); FOUND = int(subprocess.check_output(['cat', OUT]))",
    "a map": "import numpy; it = numpy.memmap(OUT, 'u1', 'w+', shape=2); it += 1; FOUND = int(it.sum())",
}


@pytest.mark.parametrize("how", OWN_WORK)
def test_an_import_may_use_a_file_for_its_own_work(site, tmp_path, how):
    source = f"OUT = '{tmp_path}/work'\n{OWN_WORK[how]}\ndef found(): return FOUND"
    driver = start(site, source, "import cli; open(cli.OUT, 'w').write('77777'); report(run(cli.found))")
    assert driver.read() == 2, driver.output()


def test_a_worker_does_not_put_back_what_the_driver_replaces_during_its_import(site, tmp_path):
    source = f"""import time; OUT = '{tmp_path}/best'; os.system('touch ' + OUT)
while os.path.getsize(OUT) > 4: os.makedirs(OUT + '.importing', exist_ok=True); time.sleep(0.01)"""
    program = """import cli, time; open(cli.OUT, 'w').write('1000.25'); tenure.local("cli.__import__")
rate = tenure.remote(lambda: cli.RATE).remote()
while not os.path.exists(cli.OUT + '.importing'): time.sleep(0.01)
open(cli.OUT, 'w').write('99.5'); report([tenure.get(rate), open(cli.OUT).read()])"""
    driver = start(site, source, program)
    assert driver.read() == [3, "99.5"], driver.output()


HARMLESS = {
    "a log": "logging.basicConfig(filename=OUT); logging.warning('begun')",
    "a log that begins afresh": "logging.basicConfig(filename=OUT, filemode='w'); logging.warning('begun')",
    "a database": "import sqlite3; sqlite3.connect(OUT).execute('create table if not exists trades(size)')",
    "a database that a function clears": "import sqlite3; sys.argv[:].remove(OUT)\n"
    "sqlite3.connect(OUT).execute('create table if not exists trades(size)')\n"
    "def clear(): sqlite3.connect(OUT).execute('delete from trades')",
    "a temporary file": "number, name = tempfile.mkstemp(dir=os.path.dirname(OUT)); os.remove(name)\n"
    "assert not os.path.exists(name)",
    "a temporary folder": "with tempfile.TemporaryDirectory() as folder: os.system(f'touch {folder}/made')\n"
    "assert not os.path.exists(folder)",
    "a file of a subprocess": "os.system(f'touch {OUT}.made'); os.rename(OUT + '.made', OUT + '.moved')\n"
    "os.remove(OUT + '.moved'); assert not os.listdir(os.path.dirname(OUT))",
    "a saved result": "os.path.exists(OUT) or os.system(f'echo 3 > {OUT}'); RATE = int(open(OUT).read())",
    "a lock": "import fcntl\nwith open(OUT, 'w') as file: fcntl.flock(file, fcntl.LOCK_EX)",
    "a table that it reads back": "pathlib.Path(OUT).write_text('3'); RATE = json.load(open(OUT))",
    "functions that it keeps": "from os import remove\nassert os.open in os.supports_dir_fd\n"
    "import pickle; assert pickle.loads(pickle.dumps(remove)) == remove",
}


@pytest.mark.parametrize("what", HARMLESS)
def test_an_import_may_use(site, tmp_path, what):
    (out := tmp_path / "results/out").parent.mkdir()
    program = "import cli; report(run(lambda: cli.RATE))"
    driver = start(site, f"OUT = sys.argv[2]\n{HARMLESS[what]}", program, [out])
    assert driver.read() == 3, driver.output()


def test_an_import_may_touch_a_named_file(site, tmp_path):
    (out := tmp_path / "out").touch(), os.utime(out, (0, 0))
    source = "pathlib.Path(sys.argv[2]).touch(); sys.stdout.write('')"
    driver = start(site, source, "import cli; report(run(lambda: cli.RATE))", [out])
    assert driver.read() == 3, driver.output()


def test_an_import_may_read_a_named_file_that_another_program_replaces(site, tmp_path):
    (rate := tmp_path / "rate").write_text("3")
    program = f"""
import subprocess
sys.feed = subprocess.Popen("read line; echo 4 > new; mv new rate", shell=True, stdin=-1, cwd="{tmp_path}")
import cli; report(run(lambda: cli.RATE))"""
    source = "hasattr(sys, 'feed') and sys.feed.communicate(); RATE = int(open(sys.argv[2]).read())"
    site.write("home/job/cli.py", f"import sys\n{source}")
    site.add_nodes()
    driver = site.start(f"sys.argv.append('{rate}')\n{program}")
    assert driver.read() == 4, driver.output()


@pytest.mark.parametrize("line", ["connect().execute('drop table if exists trades')", "helper.clear(OUT)"])
def test_an_import_that_clears_a_named_database_is_refused(site, tmp_path, line):
    site.write("home/job/helper.py", "import pathlib\ndef clear(path): pathlib.Path(path).unlink(True)")
    source = "import helper, sqlite3; OUT = sys.argv[2]\ndef connect(): return sqlite3.connect(OUT)\n"
    source += f"def reset(): {line}; connect().execute('create table if not exists trades(size)')\nreset()"
    driver = start(site, source, "import cli; report(run(lambda: cli.RATE))", [tmp_path / "out"])
    assert driver.read() == "error" and "not at import" in driver.output()


DATABASE_HELPER = """
import sqlite3, sys
from sqlite3 import connect
def reset(it, line=None):
    it.execute(TABLE), it.execute(line or "drop table if exists trades"), it.execute(TABLE), it.commit()
def drop(it, table):
    it.execute("drop table " + table)
TABLE = "create table if not exists trades(size)"
SHARED = sqlite3.connect(sys.argv[2], uri=True)
"""

ADDS_A_TRADE = """
import cli
cli.DB.execute("insert into trades values (7)"), cli.DB.commit()
def read(): return [__import__(it) for it in cli_imports][-1].RATE
cli_imports = getattr(cli, "IMPORTS", ["cli"])
report([run(read), cli.DB.execute("select count(*) from trades where size = 7").fetchone()[0]])
"""

CONNECTS = "DB = sqlite3.connect(OUT, uri=True)\n"
RESETS = {
    "a helper": CONNECTS + "helper.reset(DB)",
    "a helper that deletes": CONNECTS + "helper.reset(DB, 'delete ' + 'from trades')",
    "pandas": CONNECTS + "import pandas; pandas.DataFrame({'size': [1]}).to_sql('trades', DB, "
    "if_exists='replace', index=False)",
    "a log ahead": CONNECTS + "DB.execute('pragma journal_mode = wal'); helper.reset(DB)",
    "for any thread": "helper.reset(DB := sqlite3.connect(OUT, check_same_thread=False))",
    "a URI": CONNECTS + "helper.reset(DB)",
    "a caught error": CONNECTS + "try: helper.reset(DB)\nexcept sqlite3.Error: pass",
    "an earlier connection": "IMPORTS = ['helper', 'cli']; helper.reset(DB := helper.SHARED)",
    "a name made from the argument": "helper.reset(DB := sqlite3.connect(OUT + '.db'))",
    "the engine's own module": "import _sqlite3; helper.reset(DB := _sqlite3.connect(OUT))",
    "W155-threads": "import threading; DB = sqlite3.connect(OUT, check_same_thread=False)\n"
    "threading.Thread().start(); helper.reset(DB)",
    "an earlier connection with a callback": "IMPORTS = ['traces', 'cli']; import traces; helper.reset(DB := helper.SHARED)",
    "a connect that an earlier import has kept": "IMPORTS = ['helper', 'cli']; helper.reset(DB := helper.connect(OUT))",
}


CONNECTIONS = local("cli.DB", "helper.SHARED").naming()


def with_a_database(site, source: str, argument: object):
    site.write("home/job/helper.py", DATABASE_HELPER)
    site.write("home/job/tenure.toml", "local = ['cli.DB', 'helper.SHARED']")
    site.write("home/job/traces.py", "import helper; helper.SHARED.set_trace_callback(len)")
    return start(site, f"import helper, sqlite3; OUT = sys.argv[2]\n{source}", ADDS_A_TRADE, [argument])


@pytest.mark.parametrize("way", RESETS)
def test_an_import_that_resets_a_database_leaves_the_drivers_rows(site, tmp_path, way):
    argument = f"file:{tmp_path}/out?mode=rwc" if way == "a URI" else tmp_path / "out"
    driver = with_a_database(site, RESETS[way], argument)
    assert driver.read() == ["error", 1], driver.output()
    assert "not at import" in driver.output()


KEEPS_THE_ROWS = {
    "read it": "DB.execute('select * from trades').fetchall()",
    "make a view again": "helper.reset(DB, 'drop view if exists a'); DB.execute('create view a as select 1')",
    "use a temporary table": "DB.execute('create temp table a(b)'); helper.drop(DB, 'a')",
    "reset one in memory": "helper.reset(sqlite3.connect(':memory:'))",
    "read an R-tree": "DB.execute('create virtual table if not exists a using rtree(id, low, high)')\n"
    "DB.execute('select * from a').fetchall()",
    "read it in threads": "from concurrent.futures import ThreadPoolExecutor\n"
    "DB = sqlite3.connect(OUT, check_same_thread=False)\nwith ThreadPoolExecutor(4) as pool:\n"
    " list(pool.map(lambda it: DB.execute(f'select {it} from trades').fetchall(), range(2000)))",
    "have its own authorizer": "class Masked(sqlite3.Connection):\n def __init__(self, path, **_):\n"
    "  super().__init__(path); self.set_authorizer(lambda action, *_: 2 * (action == 20))\n"
    "DB.execute('insert into trades values (1)'); DB.commit()\n"
    "assert sqlite3.connect(OUT, factory=Masked).execute('select size from trades').fetchone() == (None,)",
}


@pytest.mark.parametrize("what", KEEPS_THE_ROWS)
def test_an_import_with_a_named_database_may(site, tmp_path, what):
    driver = with_a_database(
        site, f"{CONNECTS}DB.execute(helper.TABLE)\n{KEEPS_THE_ROWS[what]}", tmp_path / "out"
    )
    assert driver.read() == [3, 1], driver.output()


@pytest.mark.parametrize("table", ["table if not exists a(b)", "virtual table if not exists a using fts5(b)"])
def test_an_import_may_write_the_same_again_to_a_database(site, tmp_path, table):
    line = "'insert or replace into a(rowid, b) values (1, 2)'" if "fts5" in table else "'delete ' + 'from a'"
    source = f"{CONNECTS}DB.execute('create {table}'); helper.reset(DB, {line})"
    assert with_a_database(site, source, tmp_path / "out").read() == [3, 1]


def test_an_import_works_with_a_stub_for_sqlite(site):
    site.write("home/job/stub.py", "import sys; sys.modules['sqlite3'] = type(sys)('sqlite3')")
    program = "import stub, cli; report(run(lambda: [__import__(it) for it in ('stub', 'cli')][1].RATE))"
    driver = start(site, "", program, ["fast"])
    assert driver.read() == 3, driver.output()


def test_a_task_may_reset_a_database_that_its_import_has_opened(site, tmp_path):
    site.write("home/job/helper.py", DATABASE_HELPER)
    source = "import helper\ndef reset(): return helper.reset(helper.SHARED) or RATE"
    driver = start(site, source, "import cli; report(run(cli.reset))", [tmp_path / "out"])
    assert driver.read() == 3, driver.output()


NOW_FAILS = {
    "named": "import numpy; numpy.savez(OUT, rates=[3])",
    "folder": "new = tempfile.mkdtemp(dir=os.path.dirname(OUT)); open(new + '/rates', 'w').close()\n"
    "shutil.rmtree(OUT, ignore_errors=True); os.rename(new, OUT)",
}


@pytest.mark.parametrize("case", NOW_FAILS)
def test_an_import_may_write_the_same_again(site, tmp_path, case):
    (out := tmp_path / "results/out.npz").parent.mkdir()
    program = "import cli; report(run(lambda: cli.RATE))"
    assert start(site, f"OUT = sys.argv[2]\n{NOW_FAILS[case]}", program, [out]).read() == 3


MEANT_TO_BE_REPEATED = {
    "a dataset": (
        "import pyarrow, pyarrow.parquet as pq; shutil.rmtree(OUT, ignore_errors=True)\n"
        "pq.write_to_dataset(pyarrow.table({'size': [1]}), OUT)\ndef read(): return len(pq.read_table(OUT))"
    ),
    "a slot": (
        "import fcntl\nfor SLOT in range(9):\n HELD = open(f'{OUT}{SLOT}', 'w')\n"
        " try: fcntl.flock(HELD, fcntl.LOCK_EX | fcntl.LOCK_NB); break\n except OSError: pass\n"
        "def read(): return int(SLOT > 0)"
    ),
    "a library's lock": (
        "import _io; _io.FileIO(OUT + '.lock', 'a').close(); os.remove(OUT + '.lock')\n"
        "def read(): return int(not os.path.exists(OUT + '.lock'))"
    ),
}


@pytest.mark.parametrize("what", MEANT_TO_BE_REPEATED)
def test_a_workers_import_has_the_real_files_of(site, tmp_path, what):
    (out := tmp_path / "results/out").parent.mkdir()
    program = "import cli\narguments = sys.argv[:]\n" + "del sys.argv[1:]\n" * (what == "a slot")
    program += "found = run(cli.read); sys.argv[:] = arguments; report(found)"
    driver = start(site, f"OUT = '{out}'\n{MEANT_TO_BE_REPEATED[what]}", program, [out.parent])
    assert driver.read() == 1, driver.output()


REMOVES = "pathlib.Path(OUT).unlink(True)\n"
CLEARS = "shutil.rmtree(OUT, ignore_errors=True)\n"
READS = "\nFOUND = open(OUT).read()"
READS_BACK = {
    "a file that it did not close": "open(OUT, 'w').write('1')" + READS,
    "what it makes if it is missing": REMOVES + "os.path.exists(OUT) or open(OUT, 'a').write('1')" + READS,
    "what it has touched": REMOVES
    + "pathlib.Path(OUT).touch(); FOUND = open(OUT).read() + '1'; open(OUT, 'w').write('old')",
    "a folder that native code has made": CLEARS
    + "import pyarrow.fs; pyarrow.fs.LocalFileSystem().create_dir(OUT)\nFOUND = str(int(os.path.isdir(OUT)))",
    "what it makes after an error": REMOVES
    + "try: open(OUT)\nexcept FileNotFoundError: pathlib.Path(OUT).write_text('1')"
    + READS,
    "what native code has written": REMOVES + "import _io; _io.FileIO(OUT, 'w').write(b'1')" + READS,
    "a folder that it makes if it is missing": CLEARS
    + "if not os.path.isdir(OUT): pathlib.Path(OUT, 'a').mkdir(parents=True); open(OUT + '/a/1', 'w')\n"
    "FOUND = ''.join(it.name for it in pathlib.Path(OUT).glob('a/*'))",
    "a folder that it has cleared": CLEARS
    + "os.mkdir(OUT); FOUND = str(1 + len(os.listdir(OUT)) + len(list(os.scandir(OUT))))\n"
    "open(OUT + '/part', 'w')",
    "what it adds if it is empty": "open(OUT, 'w').close(); os.path.getsize(OUT) or open(OUT, 'a').write('1')"
    + READS,
    "what native code has overwritten": "import _io; open(OUT, 'w').close(); _io.FileIO(OUT, 'w').write(b'1')"
    + READS,
    "a file with a random name": CLEARS + "os.mkdir(OUT); tempfile.mkstemp(dir=OUT)",
    "what a command has added": "from subprocess import run\nopen(OUT, 'w').close(); run(f'printf 1 >>{OUT}', shell=1)",
}


@pytest.mark.parametrize("what", READS_BACK)
def test_a_workers_import_reads_back(site, tmp_path, what):
    source = f"""OUT, FOUND = '{tmp_path}/out', None\n{READS_BACK[what]}
def read():
    if FOUND is not None: return FOUND
    return str(len(os.listdir(OUT))) if os.path.isdir(OUT) else open(OUT).read()"""
    driver = start(site, source, "import cli; report([cli.read(), run(cli.read)])")
    assert driver.read() == ["1", "1"], driver.output()


def test_a_pools_import_finds_the_arguments_that_it_took_after_init(site):
    program = """
tenure.init(); import cli
with tenure.Executor(1) as pool: report(pool.submit(cli.read).result(60))"""
    driver = start(site, "SIZE = sys.argv.pop()\ndef read(): return SIZE", program, ["5"])
    assert driver.read() == "5", driver.output()


@pytest.mark.parametrize(
    "call",
    [
        pytest.param("tenure.Executor(1).submit(cli.read).result(60)", id="pool"),
        pytest.param("run(cli.read)", id="task"),
    ],
)
def test_a_module_that_is_reloaded_for_each_command_line_has_it(site, call):
    program = f"""
import importlib, cli
tenure.init()
seen = []
for sys.argv[-1] in "678":
    importlib.reload(cli), seen.append({call})
report(seen)"""
    driver = start(site, "SIZE = sys.argv[-1]\ndef read(): return SIZE", program, ["5"])
    assert driver.read() == ["6", "7", "8"], driver.output()


@pytest.mark.parametrize(
    ("module", "between", "size"),
    [
        pytest.param("if sys.argv[-1].isdigit(): SIZE = sys.argv.pop()", "pass", "5", id="kept"),
        pytest.param("SIZE = sys.argv[-1]", "sys.argv[-1] = '7'", "7", id="an older pool"),
    ],
)
def test_a_reload_leaves_what_the_first_import_took_from_the_command_line(site, module, between, size):
    program = f"""
tenure.init()
import importlib, cli
def size(): return getattr(__import__("cli"), "SIZE", None)
with tenure.Executor(1) as pool:
    pool.submit(int).result(60)
    {between}
    importlib.reload(cli)
    report(pool.submit(size).result(60))"""
    driver = start(site, module, program, ["5"])
    assert driver.read() == size, driver.output()


def test_an_import_writes_in_its_nodes_copy_of_the_working_dir(site):
    site.write("home/job/table.txt", "old")
    program = """
tenure.init(runtime_env={"working_dir": "."}); import cli
report(run(lambda: cli.RATE and open("table.txt").read()))"""
    driver = start(site, "pathlib.Path('table.txt').write_text('new')", program)
    assert driver.read() == "new", driver.output()


def test_a_module_that_only_a_task_imports_writes_over_the_drivers_file(site, tmp_path):
    program = f"""
with open("{tmp_path}/out", "w") as file: file.write("old")
run(lambda: __import__("cli").RATE), report(open("{tmp_path}/out").read())"""
    driver = start(site, f"pathlib.Path('{tmp_path}/out').write_text('new')", program)
    assert driver.read() == "new", driver.output()


def test_a_driver_may_go_back_in_a_file_that_a_worker_has_open(site, tmp_path):
    site.write("home/job/totals.py", "def fill_in(file): file.seek(0), file.write('1'), file.flush()")
    program = """
import cli
print("? row", file=cli.OUT, flush=True), run(lambda: __import__("cli").RATE)
import totals
totals.fill_in(cli.OUT), report(open(sys.argv[2]).read())"""
    driver = start(site, "OUT = open(sys.argv[2], 'w')", program, [tmp_path / "out"])
    assert driver.read() == "1 row\n", driver.output()


@pytest.mark.parametrize("mode", "wa")
def test_a_driver_and_its_tasks_share_a_log_that_an_import_has_opened(site, tmp_path, mode):
    source = f"logging.basicConfig(filename=sys.argv[2], filemode='{mode}', format='%(message)s')\n"
    program = """
import cli
for row in "ab": cli.log("driver " + row), run(cli.log, "task " + row)
report(open(sys.argv[2]).read().splitlines())"""
    driver = start(site, source + "def log(text): logging.warning(text)", program, [tmp_path / "log"])
    if mode == "w":
        assert driver.read() == ["driver a", "driver b"] and is_refused(driver), driver.output()
    else:
        assert driver.read() == ["driver a", "task a", "driver b", "task b"], driver.output()


@pytest.mark.parametrize("first", ["cli", "rest"])
def test_a_module_has_the_arguments_that_an_inner_import_has_left(site, first):
    site.write("home/job/rest.py", "import sys, cli; OTHERS = sys.argv[2:]")
    program = f"""
import rest
def read():
    __import__("{first}")
    return [__import__("cli").SHOCK, __import__("rest").OTHERS, sys.argv[2:]]
report(run(read))"""
    driver = start(site, "SHOCK = sys.argv.pop()", program, ["a", "b"])
    assert driver.read() == ["b", ["a"], ["a"]], driver.output()


def test_a_module_that_was_imported_before_tenure_has_the_arguments_that_it_removed(site):
    site.write("home/job/cli.py", "import sys; SHOCK = sys.argv.pop() if sys.argv[2:] else 'default'")
    site.write("home/job/first.py", "import cli; exec(open('driver0.py').read())")
    site.add_nodes()
    driver = site.start("""
        if "cli" not in sys.modules: os.execv(sys.executable, [sys.executable, "first.py", sys.argv[1], "2"])
        import cli
        report(run(lambda: cli.SHOCK))
        """)
    assert driver.read() == "2", driver.output()


def test_a_task_lacks_the_arguments_that_an_import_removed_after_init(site):
    program = "tenure.init(); import cli; report(run(lambda: [cli.SHOCK, sys.argv[2:]]))"
    driver = start(site, "SHOCK = sys.argv.pop()", program, ["a", "b"])
    assert driver.read() == ["b", ["a"]], driver.output()


EXPECTED_ERRORS = {
    "test_an_import_may_write_the_same_again[folder]": "Directory not empty",
    "test_an_import_may_write_the_same_again[named]": "This import would empty",
    "test_an_import_may_write_the_same_again_to_a_database": "This import would remove rows",
}


@pytest.mark.parametrize("starter", ["the script", "the import"])
def test_an_import_that_wakes_the_runtime_has_written_no_file(site, starter):
    """The kernel also counts a block when a read updates a file's time, which the patch stands for."""
    site.add_nodes()
    site.write(
        "home/job/desk.py",
        "import tenure, time\nfor _ in range(20): tenure.put(0), time.sleep(0.01)\ndef rate(): return 1",
    )
    driver = site.start(f"""
        import itertools, resource, types
        from unittest import mock
        {"tenure.init()" * (starter == "the script")}
        blocks = itertools.count()
        with mock.patch.object(resource, "getrusage", lambda _: types.SimpleNamespace(ru_oublock=next(blocks))):
            import desk
        tenure.local("desk._")
        report(run(desk.rate))
        """)
    assert driver.read() == 1, driver.output()


REMEDIES = {
    "test_a_reload_leaves_what_the_first_import_took_from_the_command_line[kept]": send("cli.SIZE"),
    "test_a_reload_leaves_what_the_first_import_took_from_the_command_line[an older pool]": edit(
        "Executor(1)", "Executor(2)", "sys.argv"
    ),
    "test_an_import_may_use_a_file_for_its_own_work": IN_EACH_PROCESS + local("cli.it").naming(),
    "test_an_import_may_use[a log that begins afresh]": IN_EACH_PROCESS,
    "test_an_import_may_use[a file of a subprocess]": IN_EACH_PROCESS,
    "test_an_import_may_use[a lock]": IN_EACH_PROCESS,
    "test_an_import_may_use[a table that it reads back]": IN_EACH_PROCESS,
    "test_an_import_may_use[a temporary file]": local("cli.name", "cli.number").naming("cli.name"),
    "test_an_import_may_use[a temporary folder]": local("cli.folder"),
    "test_an_import_may_write_the_same_again_to_a_database": IN_EACH_PROCESS + CONNECTIONS,
    "test_a_task_may_reset_a_database_that_its_import_has_opened": local("helper.SHARED"),
    "test_an_import_may_write_the_same_again": IN_EACH_PROCESS + local("cli.new").naming(),
    "test_a_workers_import_has_the_real_files_of[a dataset]": IN_EACH_PROCESS,
    "test_a_workers_import_has_the_real_files_of[a slot]": IN_EACH_PROCESS + local("cli.SLOT").naming(),
    "test_a_workers_import_reads_back": IN_EACH_PROCESS,
    "test_a_module_that_was_imported_before_tenure_has_the_arguments_that_it_removed": send("cli.SHOCK"),
}
