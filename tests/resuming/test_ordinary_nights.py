"""Ordinary nightly scripts, whose second launch must print what an unbroken run does. `DAY` differs by launch."""

import socketserver
import threading

import pytest

from support.scenes.nights import REFUSED, answer

START = """
import atexit, shutil, sqlite3, tempfile, numpy as np
from pathlib import Path
(OUT := Path(RUN + "-out")).mkdir(exist_ok=True)
FILE, DAY = OUT / "file", env("DAY")
write = tenure.remote(lambda text: Path(RUN + "-out/file").write_text(text))
read = tenure.remote(lambda: FILE.read_text())
same = tenure.remote(lambda value: value)
def name(key, function, *args):
    return tenure.get(tenure.checkpoint(key, function, *args))
init()
"""

NIGHTS = {
    "the_script_clears_its_output": """
FILE.unlink(missing_ok=True)
name("rows", write.remote, "rows")
print(FILE.exists())
""",
    "a_later_task_overwrites_what_the_script_reads": """
print([(name(it, write.remote, it), FILE.read_text())[1] for it in "ab"])
""",
    "a_later_task_removes_what_a_library_reads": """
import pyarrow
name("write", write.remote, "rows")
print(pyarrow.OSFile(str(FILE)).read())
name("tidy", tenure.remote(FILE.unlink).remote)
""",
    "the_script_drops_a_table": """
sqlite3.connect(FILE).executescript("drop table if exists t; create table t(amount)")
name("book", tenure.remote(lambda: bool(sqlite3.connect(FILE).executescript("insert into t values(5)"))).remote)
print(sqlite3.connect(FILE).execute("select sum(amount) from t").fetchone())
""",
    "the_script_deletes_rows_in_a_write_ahead_log": """
database = sqlite3.connect(FILE)
database.executescript("pragma journal_mode=wal; create table if not exists t(a); delete from t")
book = tenure.remote(lambda: bool(sqlite3.connect(FILE).executescript("insert into t values(5)")))
[name(it, book.remote) for it in "ab"]
print(database.execute("select sum(a) from t").fetchone())
""",
    "the_script_drops_one_table_of_two": """
database = sqlite3.connect(FILE)
database.executescript("create table if not exists desks as select 1; drop table if exists t; create table t(a)")
name("book", tenure.remote(lambda: bool(sqlite3.connect(FILE).executescript("insert into t values(5)"))).remote)
print(database.execute("select sum(a) from t").fetchone())
""",
    "the_script_drops_another_table": """
database = sqlite3.connect(FILE)
database.executescript("create table if not exists t(a); drop table if exists day; create table day(a)")
name("book", tenure.remote(lambda: bool(sqlite3.connect(FILE).executescript("insert into t values(5)"))).remote)
print(database.execute("select sum(a) from t").fetchone())
""",
    "a_plain_task_reads_the_database_of_saved_tasks": """
sqlite3.connect(FILE).executescript("create table if not exists t(a); create table if not exists runs(a)")
sqlite3.connect(FILE).executescript("insert into runs values(1)")
total = tenure.remote(lambda: sqlite3.connect(FILE).execute("select sum(a) from t").fetchone())
tenure.get([total.remote() for _ in range(20)])
name("first", square.remote, 2)
name("book", tenure.remote(lambda: bool(sqlite3.connect(FILE).executescript("insert into t values(5)"))).remote)
print(tenure.get(total.remote()))
""",
    "a_later_task_overwrites_what_a_plain_task_reads": """
print([(name(it, write.remote, it), tenure.get(read.remote()))[1] for it in "ab"])
""",
    "a_later_task_overwrites_what_a_plain_task_reads_natively": """
import pyarrow
read = tenure.remote(lambda: pyarrow.OSFile(str(FILE)).read())
tenure.get([tenure.remote(lambda: pyarrow.__name__).remote() for _ in range(20)])
print([(name(it, write.remote, it), tenure.get(read.remote()))[1] for it in "ab"])
""",
    "a_command_reads_an_input_by_a_variable": """
import subprocess
FILE.write_text(DAY)
print(name("read", tenure.remote(lambda: subprocess.getoutput('cat "$RUN-out/file"')).remote) == DAY)
""",
    "a_command_reads_an_input_that_it_does_not_name": """
import subprocess
FILE.write_text(DAY)
print(name("read", tenure.remote(lambda: subprocess.getoutput(f"cat {OUT}/*")).remote) == DAY)
""",
    "a_function_sets_a_files_mode": """
FILE.write_text("report")
FILE.chmod(0o600)
name("publish", lambda: tenure.put(FILE.chmod(0o644)))
print(oct(FILE.stat().st_mode))
""",
    "a_plain_task_that_nobody_waits_for_rewrites_an_input": """
written = tenure.remote(lambda day: time.sleep(0.5) or FILE.write_text(day)).remote(DAY)
print(name("read", tenure.remote(lambda _: FILE.read_text()).remote, written) == DAY)
""",
    "a_command_reads_an_input": """
import subprocess
FILE.write_text(DAY)
print(name("read", tenure.remote(lambda: subprocess.getoutput(f"cat {FILE}")).remote) == DAY)
""",
    "an_earlier_name_has_cached_an_input": """
import functools
cached = functools.cache(lambda: FILE.read_text())
price = tenure.remote(lambda: cached())
FILE.write_text(DAY)
print(set(tenure.get([tenure.checkpoint(str(it), price.remote) for it in range(9)])) == {DAY})
""",
    "a_function_reads_a_new_database": """
def price():
    print("called" * (os.environ["DAY"] == "Tue"), end="")
    return square.remote(len(sqlite3.connect(FILE).execute("select * from t").fetchall()))
name("first", lambda: tenure.put(0))
sqlite3.connect(FILE).executescript("create table if not exists t(a primary key); replace into t values(1)")
print(name("price", price))
""",
    "the_script_rewrites_an_input": """
FILE.write_text(DAY)
print(name("read", read.remote) == DAY)
""",
    "a_plain_task_rewrites_an_input": """
tenure.get(write.remote(DAY))
print(name("read", read.remote) == DAY)
""",
    "a_function_appends_to_an_input": """
def fetch():
    with open(FILE, "a") as file:
        return tenure.put(file.write(env("DAY")))
name("fetch", fetch)
print(name("read", read.remote) == FILE.read_text())
""",
    "a_function_writes_an_input_through_a_mapping": """
mapped = np.memmap(FILE, "S3", "w+", shape=1)
def fetch():
    mapped[0] = env("DAY")
    return tenure.put(None)
name("fetch", fetch)
print(name("read", read.remote) == DAY)
""",
    "a_worker_keeps_an_input": """
import functools
cached = functools.cache(lambda: FILE.read_text())
price = tenure.remote(lambda: cached())
FILE.write_text(DAY)
tenure.get([price.remote() for _ in range(20)])
print(name("read", price.remote) == DAY)
""",
    "a_function_logs_a_request_to_a_report": """
import logging, socket
logging.basicConfig(filename=FILE, filemode="w")
def fetch():
    with socket.socket(socket.AF_UNIX) as it:
        it.connect_ex(str(OUT / "no server"))
    logging.error("fetched")
    return square.remote(2)
name("fetch", fetch)
print(FILE.read_text().count("fetched"))
""",
    "a_recording_is_also_in_a_database_in_memory": """
database = sqlite3.connect(":memory:")
database.execute("create table t(day)")
tenure.local("__main__.database")
def fetch():
    database.execute("insert into t values(?)", [os.environ["DAY"]])
    return tenure.put(os.environ["DAY"])
print((name("fetch", fetch),) == database.execute("select day from t").fetchone())
""",
    "a_function_turns_a_total_into_a_float": """
total = 5
def add():
    global total
    total += 0.0
    return square.remote(2)
print(name("add", add), total)
""",
    "a_function_makes_a_folder": """
def prepare():
    FILE.mkdir()
    (FILE / "header").write_text("id")
    return tenure.remote(lambda: trace.note("task")).remote()
print(name("prepare", prepare))
""",
    "a_function_makes_a_folder_and_keeps_a_row": """
rows = []
name("prepare", lambda: tenure.put(rows.append(FILE.mkdir())))
print(rows)
""",
    "a_function_moves_its_input": """
if DAY == "Mon":
    FILE.write_text("trades")
def take():
    return same.remote(FILE.rename(OUT / "done").read_text())
print(name("take", take))
""",
    "a_task_adds_to_a_named_actor": """
@tenure.remote(num_cpus=0)
class Total:
    value = 0
    def add(self, amount):
        self.value += amount
        return self.value
total = Total.options(name="total").remote()
name("book", tenure.remote(lambda: tenure.get(tenure.get_actor("total").add.remote(5))).remote)
print(tenure.get(total.add.remote(0)))
""",
    "a_task_leaves_a_child": """
@tenure.remote
def late():
    time.sleep(600 * (not (OUT / "go").exists()))
    FILE.touch()
if DAY == "Tue":
    (OUT / "go").touch()
name("parent", tenure.remote(lambda: bool(late.remote())).remote)
while DAY == "Tue" and tenure.get_runtime_context().loaded == 0 and not FILE.exists():
    time.sleep(0.05)
print(DAY == "Mon" or FILE.exists())
""",
    "a_function_inserts_rows": """
def book():
    with sqlite3.connect(FILE) as database:
        database.executescript("create table if not exists t(amount); insert into t values(5)")
    return square.remote(2)
name("book", book)
print(sqlite3.connect(FILE).execute("select sum(amount) from t").fetchone())
""",
    "a_class_behind_a_handle_differs": """
class Market:
    day = None
market = tenure.checkpoint("market", lambda: tenure.put(Market()))
def price():
    Market.day = env("DAY")
    seen.append(1)
    return tenure.remote(lambda it: it.day).remote(market)
seen = []
print(name("price", price) == DAY)
""",
    "despite_excuses_another_difference": """
BEGAN, seen = time.time(), []
def price():
    seen.append(env("DAY") if BEGAN else None)
    return same.remote(seen[-1])
print([name("price", price)] == seen)
""",
    "a_function_logs_the_elapsed_time": """
STARTED = time.time()
def price():
    print(f"after {time.time() - STARTED:.1f} s", file=sys.stderr)
    return square.remote(2)
print(name("price", price))
""",
    "results_come_in_another_order": """
@tenure.remote
def slow(number):
    time.sleep(0.5 * (number == 1))
    return number
names = [tenure.checkpoint(str(it), slow.remote, it) for it in (1, 2)]
rows = [tenure.get(it) for it in tenure.as_completed(names)]
print(name("report", tenure.remote(np.sum).remote, np.array(rows if DAY == "Mon" else sorted(rows))))
""",
    "the_script_has_a_temporary_folder": """
print(name("scratch", tenure.remote(os.path.isabs).remote, tempfile.mkdtemp(dir=OUT)))
""",
    "a_task_only_reads_a_named_actor": """
@tenure.remote(num_cpus=0)
class Quotes:
    def spot(self):
        return 5
quotes = Quotes.options(name="quotes").remote()
price = tenure.remote(lambda: trace.note("price") and tenure.get(tenure.get_actor("quotes").spot.remote()))
print(name("price", price.remote), trace.count("price"))
""",
    "a_function_falls_back_after_an_error": """
failed = []
def price():
    try:
        return tenure.put(tenure.get(square.remote(None)))
    except TypeError:
        failed.append(1)
        return tenure.remote(lambda: trace.note("fallback")).remote()
name("price", price)
print(trace.count("fallback"))
""",
    "a_function_returns_the_name_that_it_is_given": """
base = tenure.checkpoint("base", same.remote, 3)
def shocked(handle, shock):
    return square.remote(handle) if shock else handle
print([name(f"shock {it}", shocked, base, it) for it in (0, 1)], trace.count("square"))
""",
}

OPEN_CASES = {
    f"test_a_relaunch_prints_what_an_unbroken_run_does[{case}]": bug
    for case, bug in [
        ("a_function_logs_a_request_to_a_report", "resume-52"),
        ("a_task_only_reads_a_named_actor", "resume-55"),
        ("a_command_reads_an_input_that_it_does_not_name", "nights-52"),
        ("a_function_makes_a_folder_and_keeps_a_row", "resume-44"),
        ("the_script_has_a_temporary_folder", "nights-57"),
        ("a_function_falls_back_after_an_error", "nights-58"),
    ]
} | {"test_a_server_has_the_row_of_a_saved_task_once[clears]": "nights-51"}


@pytest.mark.parametrize("case", NIGHTS)
def test_a_relaunch_prints_what_an_unbroken_run_does(night, case):
    night.write(START + NIGHTS[case])
    unbroken = night.succeed(DAY="Mon", DESPITE="__main__.BEGAN")
    if "False" in unbroken:  # A failed assertion would count as the open bug.
        raise ValueError("The first launch is wrong.")
    assert answer(night, DAY="Tue", DESPITE="__main__.BEGAN") == unbroken


@pytest.mark.parametrize("prepare", ["checks", "clears"])
def test_a_server_has_the_row_of_a_saved_task_once(night, prepare):
    """The runtime sees the same in both cases, and only one needs the task to run again."""
    rows = []

    class Book(socketserver.StreamRequestHandler):
        def handle(self):
            request = self.rfile.readline().strip()
            if request == b"book":
                rows.append(5)
            elif prepare == "clears":
                rows.clear()

    with socketserver.TCPServer(("127.0.0.1", 0), Book) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        night.write(f"""{START}
import socket
def call(request):
    with socket.create_connection({server.server_address}) as connection:
        connection.sendall(request)
        return connection.recv(1)
call(b"prepare\\n")
name("book", tenure.remote(call).remote, b"book\\n")
""")
        try:
            night.succeed(), night.succeed()
        finally:
            server.shutdown()
    assert rows == [5]


def test_a_plain_tasks_read_of_an_earlier_launchs_file_keeps_a_later_name_from_replacing_it(night):
    night.write(
        START
        + "print([(name(it, write.remote, it), DAY[1:] and tenure.get(read.remote()))[1] for it in DAY])"
    )
    night.succeed(DAY="a")
    assert [night.succeed(DAY="ab"), night.succeed(DAY="ab")] == ["['a', 'b']"] * 2


def test_names_are_kept_if_plain_tasks_read_an_input_that_has_the_same_contents(night):
    night.write(
        START
        + """
FILE.write_text("rates")
tenure.get([read.remote() for _ in range(20)])
print([name(str(it), square.remote, it) for it in range(4)], tenure.get_runtime_context().loaded)
"""
    )
    assert [night.succeed(), night.succeed()] == ["[0, 1, 4, 9] 0", "[0, 1, 4, 9] 4"]


@pytest.mark.xfail(reason="state-83")
def test_names_are_kept_if_only_plain_tasks_read_a_file_that_differs_by_launch(night):
    """With one CPU, the names are computed by the worker that has read the file."""
    night.write(
        START.replace("init()", "tenure.init(resume=RUN, num_cpus=1, object_store_memory=256 << 20)")
        + """
FILE.write_text(DAY)
assert tenure.get(read.remote()) == DAY
print([name(str(it), square.remote, it) for it in range(4)], tenure.get_runtime_context().loaded)
"""
    )
    assert [night.succeed(DAY="Mon"), night.succeed(DAY="Tue")] == ["[0, 1, 4, 9] 0", "[0, 1, 4, 9] 4"]


def test_a_saved_path_leads_into_the_folder_of_the_launch_that_loads_it(night):
    """Each launch of a submitted script has a folder of its own."""
    night.write(START + 'print(name("path", same.remote, Path(__file__)).exists())')
    unbroken = night.succeed()
    night.folder = night.folder.rename(night.folder.with_name("second"))
    assert night.succeed() == unbroken


def test_a_date_from_before_results_came_in_another_order_is_still_refused(night):
    night.write(
        START
        + """
[*tenure.as_completed([tenure.checkpoint(it, same.remote, it) for it in "ab"])]
print(name("report", same.remote, DAY))
"""
    )
    assert [night.succeed(DAY="Mon"), answer(night, DAY="Tue")] == ["Mon", REFUSED]
