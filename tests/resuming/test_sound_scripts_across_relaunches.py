"""Sound scripts that the checks of a relaunch, or a worker's end, must leave as they are."""

import pytest

from support.scenes.nights import comes_true

START = """
import pathlib, shutil, sqlite3, tempfile
OUT = pathlib.Path(RUN + "-out")
OUT.mkdir(exist_ok=True)
TRIGGER = env("TRIGGER")
def sql(text):
    with sqlite3.connect(OUT / "db", timeout=30) as database:
        found = [database.execute(it).fetchall() for it in text.split(";")][-1]
    database.close()
    return [it for it, in found]
def book(row):
    with open(OUT / "ledger", "a") as file:
        file.write(row)
"""
LEDGER = 'print((OUT / "ledger").read_text())'

with_a_control = pytest.mark.parametrize("trigger", ["", "1"], ids=["control", "trigger"])


def relaunched(night, trigger, count, before_the_kill, afterwards):
    """The last line of a launch that follows a killed one."""
    night.write(f"{START}{before_the_kill}\ntrace.stop_at('end')\n{afterwards}")
    first = night.start(TRIGGER=trigger)
    night.trace.wait_for("end")
    night.wait_until_saved(count)
    first.process.kill()
    first.process.wait()
    night.trace.open("end")
    second = night.start(TRIGGER=trigger)
    return (second.stderr if second.exit_code() else second.stdout).strip().splitlines()[-1]


@with_a_control
def test_a_function_that_clears_a_table_clears_it_in_each_launch(night, trigger):
    script = """
def prepare():
    sql("create table if not exists t(a); delete from t")
    return square.remote(2)
init()
tenure.get(tenure.checkpoint("prepare", prepare) if TRIGGER else prepare())
for it in 1, 2, 3:
    sql(f"insert into t values({tenure.get(tenure.checkpoint(str(it), square.remote, it))})")
"""
    assert relaunched(night, trigger, 3, script, 'print(*sql("select sum(a) from t"))') == "14"


@with_a_control
def test_each_function_that_refills_a_table_is_followed_by_its_own_rows(night, trigger):
    script = """
def stage(desk):
    sql(f"create table if not exists t(a); delete from t; insert into t values({desk})")
    return square.remote(desk)
read = tenure.remote(lambda _: sql("select a from t")[0])
init()
staged = (tenure.checkpoint(str(it), stage, it) if TRIGGER else stage(it) for it in (1, 2, 3))
rows = [tenure.get(read.remote(it)) for it in staged]
tenure.get(tenure.checkpoint("last", square.remote, 4))
"""
    assert relaunched(night, trigger, 4 if trigger else 1, script, "print(*rows)") == "1 2 3"


HARMLESS = {
    "footer": (
        "",
        "(OUT / name).write_text('row')",
        "(OUT / 'a').read_text() == 'row' and print('end', file=open(OUT / 'a', 'a'), flush=True)",
    ),
    "scratch_folder": (
        "shutil.rmtree(OUT / 'scratch', ignore_errors=True)",
        "(OUT / 'scratch').mkdir(exist_ok=True)",
        "pass",
    ),
    "current_folder": (
        "os.chdir(tempfile.mkdtemp(dir=OUT))",
        "pathlib.Path(name).write_text(name), os.remove(name)",
        "pass",
    ),
    "chmod": ("[it.chmod(0o644) for it in OUT.iterdir()]", "(OUT / 'latest').write_text(name)", "pass"),
}


@with_a_control
@pytest.mark.parametrize("case", HARMLESS)
def test_a_change_that_loses_nothing_doubles_no_rows(night, case, trigger):
    at_first, in_the_task, at_last = HARMLESS[case]
    script = f"""
@tenure.remote
def export(name):
    {in_the_task}
    book(name)
if TRIGGER:
    {at_first or "pass"}
init()
for it in "ab":
    tenure.get(tenure.checkpoint(it, export.remote, it))
if TRIGGER:
    {at_last}
"""
    assert relaunched(night, trigger, 2, script, LEDGER) == "ab"


def test_a_footer_is_added_once_to_the_report_of_a_name_that_also_appends(night):
    script = """
export = tenure.remote(lambda: [(OUT / "report").write_text("row "), book("a")])
init()
tenure.get(tenure.checkpoint("a", export.remote))
with open(OUT / "report", "a") as file:
    file.write("end ")
"""
    both = 'print((OUT / "report").read_text() + (OUT / "ledger").read_text())'
    assert relaunched(night, "", 1, script, both) == "row end a"


@with_a_control
def test_a_vacuum_doubles_no_rows(night, trigger):
    script = """
if not (OUT / "db").exists():
    sql("create table t(a); create table launches(a)" + "; insert into t values(0)" * 10)
sql("insert into launches values(1)")
export = tenure.remote(lambda it: sql(f"insert into t values({it})"))
init()
for it in 1, 2:
    tenure.get(tenure.checkpoint(str(it), export.remote, it))
sql("delete from t where a = 0")
TRIGGER and sql("vacuum")
"""
    assert relaunched(night, trigger, 2, script, 'print(*sql("select a from t order by a"))') == "1 2"


@with_a_control
def test_a_plain_input_may_wait_for_the_scripts_next_line(night, trigger):
    script = """
@tenure.remote
def await_the_sign(sign):
    deadline = time.monotonic() + 10
    while not sign.exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    return sign.exists()
export = tenure.remote(lambda _: TRIGGER and (OUT / "a").write_text("row"))
(sign := OUT / "sign").unlink(missing_ok=True)
init()
name = tenure.checkpoint("a", export.remote, has_come := await_the_sign.remote(sign))
sign.touch()
tenure.get(name)
"""
    assert relaunched(night, trigger, 1, script, "print(tenure.get(has_come))") == "True"


@with_a_control
def test_a_script_may_clear_a_table_that_only_it_writes(night, trigger):
    script = """
sql("create table if not exists t(a); create table if not exists progress(a)")
TRIGGER and sql("delete from progress")
@tenure.remote
def export():
    sql("insert into t values(1)")
    trace.stop_at("export")
init()
name = tenure.checkpoint("a", export.remote)
trace.wait_for("export")
sql("insert into progress values(1)")
trace.open("export")
tenure.get(name)
"""
    assert relaunched(night, trigger, 1, script, 'print(*sql("select a from t"))') == "1"


@with_a_control
def test_a_script_may_remove_an_input_from_a_folder_that_a_task_has_renamed(night, trigger):
    script = """
if not os.listdir(OUT):
    (OUT / "inbox").mkdir()
    (OUT / "inbox/trades").write_text("5")
@tenure.remote
def claim():
    return ((OUT / "inbox").rename(OUT / "work") / "trades").read_text()
init()
trades = tenure.get(tenure.checkpoint("a", claim.remote))
TRIGGER and (OUT / "work/trades").unlink(missing_ok=True)
"""
    assert relaunched(night, trigger, 1, script, "print(trades)") == "5"


WRITER = """
import atexit, functools, multiprocessing, os
def drain(queue):
    with open(os.environ["RUN"] + "-out/ledger", "a") as file:
        file.writelines(iter(queue.get, None))
@functools.cache
def writer():
    queue = (context := multiprocessing.get_context("fork")).Queue()
    (process := context.Process(target=drain, args=[queue], daemon=not os.environ["TRIGGER"])).start()
    atexit.register(lambda: (queue.put(None), process.join()))
    return queue
def book(row):
    writer().put(row)
"""


@with_a_control
def test_an_exit_handler_may_stop_a_process_that_a_task_has_started(night, trigger):
    night.write(WRITER, "house.py")
    night.write(f"""{START}
import house
init()
tenure.get(tenure.remote(house.book).remote("a"))
trace.note("ending")
tenure.shutdown()
{LEDGER}
""")
    launch = night.start(TRIGGER=trigger)
    night.trace.wait_for("ending")
    assert comes_true(lambda: launch.process.poll() is not None, 20)
    assert launch.succeed().strip() == "a"


COMMANDS = """
import atexit, os, subprocess, time
OUT = os.environ["RUN"] + "-out"
def launch():
    steps = "echo 1; until [ -e began ]; do sleep 0.1; done; sh -c ': > second; sleep 3; echo 2'; echo 3"
    atexit.register(subprocess.Popen(f"({steps}) > ledger", shell=True, cwd=OUT).wait)
def unneeded():
    os.environ["TRIGGER"] and subprocess.run(["true"])
    open(f"{OUT}/began", "w").close()
    time.sleep(50)
"""


@with_a_control
def test_the_end_of_a_task_spares_the_children_of_a_finished_tasks_command(night, trigger):
    night.write(COMMANDS, "house.py")
    night.write(f"""{START}
import house
tenure.init(num_cpus=1, object_store_memory=256 << 20)
tenure.get(tenure.remote(house.launch).remote())
unneeded = tenure.remote(house.unneeded).remote()
while not (OUT / "second").exists():
    time.sleep(0.05)
tenure.shutdown()
{LEDGER}
""")
    assert night.succeed(TRIGGER=trigger).split() == ["1", "2", "3"]


CONNECTION = """
import functools, os, sqlite3
@functools.cache
def database():
    kept = sqlite3.connect(os.environ["RUN"] + "-out/db")
    kept.execute("pragma synchronous=off")
    os.environ["TRIGGER"] and kept.execute("pragma locking_mode=exclusive")
    return kept
def book():
    with database() as kept:
        kept.execute("insert into t values(1)")
"""


@with_a_control
def test_a_kept_exclusive_connection_does_not_slow_each_task(night, trigger):
    night.write(CONNECTION, "house.py")
    night.write(f"""{START}
import house
sql("create table t(a)")
tenure.init(num_cpus=1, object_store_memory=256 << 20, resume=RUN)
insert, began = tenure.remote(house.book), time.monotonic()
tenure.get(tenure.checkpoint("a", lambda: tenure.put(tenure.get([insert.remote() for _ in range(75)]))))
print(time.monotonic() - began)
""")
    assert float(night.succeed(TRIGGER=trigger)) < 14


POLLER = """
import os, threading, time
stop = threading.Event()
def poll():
    while not stop.is_set():
        time.sleep(0.1) if os.environ["TRIGGER"] else stop.wait(0.1)
threading.Thread(target=poll).start()
def use():
    pass
"""


@with_a_control
def test_an_imports_thread_that_only_sleeps_does_not_hold_up_the_shutdown(night, trigger):
    night.write(POLLER, "house.py")
    night.write("""
import house
init()
tenure.get(tenure.remote(house.use).remote())
began = time.monotonic()
tenure.shutdown()
print("took", time.monotonic() - began)
house.stop.set()
""")
    assert float(night.succeed(TRIGGER=trigger).split()[-1]) < 14


OPEN_CASES = {
    "test_a_footer_is_added_once_to_the_report_of_a_name_that_also_appends": "morrow-2",
    "test_an_imports_thread_that_only_sleeps_does_not_hold_up_the_shutdown[trigger]": "morrow-8",
    "test_a_script_may_clear_a_table_that_only_it_writes[trigger]": "morrow-5",
}
