"""A job keeps its files and values through its workers' ends, and through a relaunch.

Each case is one program with a gap, `<>`. Its test fills the gap with the trigger, and its control fills it
with a near neighbour. Every job runs as a process of its own, on a head and nodes of their own.
"""

import collections
import gzip
import os
import shutil
import sys
import tarfile
import time
from pathlib import Path
from typing import NamedTuple

import pytest

from support.processes import Program, command
from support.trace import eventually


class Case(NamedTuple):
    source: str
    trigger: str
    control: str
    names: int = 0
    """The first launch is killed once so many checkpoints are saved."""

    def text(self, has_trigger):
        return self.source.replace("<>", self.trigger if has_trigger else self.control)


@pytest.fixture
def nodes(cluster):
    os.environ["TENURE_ADDRESS"] = cluster.address
    started = cluster.add_nodes(2, cpus=1)
    cluster.wait_for_nodes()
    return started


# Rows that tasks have written, with no checkpoint.

JOB = """
import os, time, tenure, sink
tenure.init()
built = [tenure.per_worker(sink.build)] if hasattr(sink, "build") else []
if os.environ.get("POOL"):
    with tenure.Executor(2) as pool:
        list(pool.map(sink.write, range(20)))
else:
    write = tenure.remote(sink.write)
    tenure.get([write.remote(it, *built) for it in range(20)])
print("the tasks have returned", flush=True)
while os.environ.get("GATE") and not os.path.exists(os.environ["GATE"]):
    time.sleep(0.1)
tenure.shutdown()
"""

SINK = """
import functools, multiprocessing, os, subprocess, tarfile, threading, time, tenure
def own(ending): return f"OUTPUT/{os.getpid()}{ending}"
"""

ROWS = {
    "dawn_1_a_dict_of_open_files": Case(
        """
FILES = {}
<>
def file_of(desk):
    if desk not in FILES:
        FILES[desk] = open(own(f"-{desk}.csv"), "w")
    return FILES[desk]
def write(row): print(row, file=file_of(row % 2))
""",
        "",
        'tenure.local("sink.FILES")',
    ),
    "dawn_1_a_cached_property": Case(
        """
RATES = {}
def rate(key):
    "Nothing calls it. The case needs any such cache in the module."
    if key not in RATES:
        RATES[key] = 2 * key
    return RATES[key]
class Sink:
    <>
    def file(self): return open(own(".csv"), "w")
SINK = Sink()
def write(row): print(row, file=SINK.file)
""",
        "@functools.cached_property",
        "@property\n    @functools.cache",
    ),
    "dawn_1_a_cached_writer_that_counts_its_rows": Case(
        """
class Part:
    def __init__(self): self.file, self.rows = open(own(".csv"), "w"), 0
@functools.cache
def part(): return Part()
def write(row):
    print(row, file=part().file)
    <>
""",
        "part().rows += 1",
        "",
    ),
    "dawn_6_a_native_stream_of_a_per_worker_object": Case(
        """
import pyarrow
def build(): return <>
def write(row, stream): stream.write(b"%d\\n" % row)
""",
        'pyarrow.output_stream(own(".gz"))',
        'open(own(".csv"), "wb")',
    ),
    "dawn_6_a_native_stream_in_a_cache": Case(
        """
import pyarrow
STREAM = None
tenure.local("sink.STREAM")
@functools.cache
def cached(): return pyarrow.output_stream(own(".gz"))
def in_a_variable():
    global STREAM
    STREAM = STREAM or pyarrow.output_stream(own(".gz"))
    return STREAM
def write(row): <>().write(b"%d\\n" % row)
""",
        "cached",
        "in_a_variable",
    ),
    "dawn_7_a_process_that_is_no_daemon": Case(
        """
def save(row):
    time.sleep(1)
    with open(own(f"-{row}.csv"), "w") as file: print(row, file=file)
def write(row): <>(target=save, args=[row]).start()
""",
        "multiprocessing.Process",
        "threading.Thread",
    ),
    "dawn_7_a_pipe_to_gzip": Case(
        """
import atexit
def build():
    process = subprocess.Popen(["gzip"], stdin=subprocess.PIPE, stdout=open(own(".gz"), "wb"), text=True)
    <>
    return process
def write(row, process): print(row, file=process.stdin, flush=True)
""",
        "",
        "atexit.register(process.communicate)",
    ),
}

AFTER_A_CRASH = {
    "dawn_7_a_call_in_a_process_pool": Case(
        """
import concurrent.futures
def save(row):
    time.sleep(1)
    with open(own(f"-{row}.csv"), "w") as file: print(row, file=file)
def write(row):
    pool = concurrent.futures.<>(1)
    pool.submit(save, row)
    pool.shutdown(wait=False)
""",
        "ProcessPoolExecutor",
        "ThreadPoolExecutor",
    ),
    "dawn_14_a_tar_stream": Case(
        """
def build(): return tarfile.open(own(".tgz"), "<>")
def write(row, archive): archive.addfile(tarfile.TarInfo(str(row)))
""",
        "w|gz",
        "w:gz",
    ),
}


def rows_in(folder):
    def words(path):
        try:
            if path.suffix == ".tgz":
                with tarfile.open(path) as archive:
                    return archive.getnames()
            return (gzip.decompress if path.suffix == ".gz" else bytes)(path.read_bytes()).split()
        except (EOFError, tarfile.ReadError):
            return []

    return sorted(int(word) for it in folder.iterdir() for word in words(it))


def start_job(tmp_path, source, **environment):
    (tmp_path / "out").mkdir()
    (folder := tmp_path / "job").mkdir()
    (folder / "sink.py").write_text(SINK.replace("OUTPUT", str(tmp_path / "out")) + source)
    (folder / "job.py").write_text(JOB)
    words = [sys.executable, folder / "job.py"]
    return Program(words, tmp_path / "log", **environment)


def check_rows(tmp_path, source, **environment):
    start_job(tmp_path, source, **environment).succeed()
    time.sleep(2)  # A process that the job has left would finish in this time.
    assert rows_in(tmp_path / "out") == [*range(20)]


@pytest.mark.parametrize("case", ROWS)
def test_a_job_with_no_fault_has_the_rows_of_all_its_tasks(nodes, tmp_path, case):
    check_rows(tmp_path, ROWS[case].text(True))


@pytest.mark.parametrize("case", ROWS)
def test_control_a_job_with_no_fault_has_the_rows_of_all_its_tasks(nodes, tmp_path, case):
    check_rows(tmp_path, ROWS[case].text(False))


def test_dawn_1_an_executor_has_the_rows_of_all_its_calls(nodes, tmp_path):
    check_rows(tmp_path, ROWS["dawn_1_a_dict_of_open_files"].text(True), POOL="1")


def test_control_dawn_1_an_executor_has_the_rows_of_all_its_calls(nodes, tmp_path):
    check_rows(tmp_path, ROWS["dawn_1_a_dict_of_open_files"].text(False), POOL="1")


@pytest.mark.parametrize("case", ROWS)
def test_control_one_process_has_all_the_rows(tmp_path, case):
    """The programs with their triggers are sound Python."""
    (tmp_path / "out").mkdir()
    (tmp_path / "sink.py").write_text(SINK.replace("OUTPUT", str(tmp_path / "out")) + ROWS[case].text(True))
    loop = "import sink\nbuilt = [sink.build()] if hasattr(sink, 'build') else []\n"
    loop += "for it in range(20): sink.write(it, *built)"
    Program.script(tmp_path / "loop.py", loop).succeed()
    eventually(lambda: rows_in(tmp_path / "out") == [*range(20)], "the rows", 10)


def check_rows_after_a_crash(nodes, tmp_path, source):
    job = start_job(tmp_path, source, GATE=str(tmp_path / "gate"))
    eventually(lambda: "returned" in job.stdout or job.process.poll() is not None, "the tasks")
    for node in nodes:
        node.kill()
    (tmp_path / "gate").touch()
    if job.exit_code() == 0:
        assert rows_in(tmp_path / "out") == [*range(20)]
    else:
        assert "StateError" in job.stderr or "ExitHandlerError" in job.stderr


@pytest.mark.parametrize("case", AFTER_A_CRASH)
def test_a_job_that_lost_its_nodes_has_all_its_rows_or_fails(nodes, tmp_path, case):
    check_rows_after_a_crash(nodes, tmp_path, AFTER_A_CRASH[case].text(True))


@pytest.mark.parametrize("case", AFTER_A_CRASH)
def test_control_a_job_that_lost_its_nodes_has_all_its_rows_or_fails(nodes, tmp_path, case):
    check_rows_after_a_crash(nodes, tmp_path, AFTER_A_CRASH[case].text(False))


# A relaunch after the driver's death. `SPOT` stands for a download, which is 1 at first and 2 afterwards.

START = """
import contextlib, shutil, sqlite3, subprocess
from pathlib import Path
import numpy as np
(OUT := Path(RUN + "-out")).mkdir(exist_ok=True)
DB = OUT / "results.db"
def clear():
    shutil.rmtree(OUT)
    OUT.mkdir()
def save(desk):
    (OUT / f"{desk}.csv").write_text(f"{desk} ")
    return desk
def each_desk(task, *args, desks=range(6)):
    return tenure.get([tenure.checkpoint(f"desk/{it}", task.remote, it, *args) for it in desks])
def upload():
    "It stands for the rest of the night. The first launch is killed here."
    if env("HOLD"):
        print("holding", flush=True)
        time.sleep(1000)
def show_rows():
    print(sorted(row for it in OUT.rglob("*.csv") for row in it.read_text().split()))
def show_table():
    print(sorted(it for it, in sqlite3.connect(DB).execute("select desk from t")))
def make_table(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("create table if not exists t(desk primary key)")
def insert(desk):
    with contextlib.closing(sqlite3.connect(DB, timeout=30)) as database, database:
        database.execute("insert or replace into t values (?)", [desk])
"""

HOUSE = """
import functools, os, sqlite3
@functools.cache
def part(out): return open(out / f"{os.getpid()}.csv", "a")
@functools.cache
def database(path): return sqlite3.connect(path, timeout=30)
"""

BUFFER = """
import atexit, os, tenure
ROWS = []
tenure.local("buffer.ROWS")
@atexit.register
def flush():
    while ROWS:
        out, row = ROWS.pop()
        with open(out / f"{os.getpid()}.csv", "a") as file:
            print(row, file=file)
"""

MERGE = """
@tenure.remote
def merge(*_):
    parts = sorted(OUT.glob("[0-9].csv"))
    with tenure.output(OUT / "all.csv") as draft:
        draft.write_text("".join(it.read_text() for it in parts))
    <>
    return len(parts)
export = tenure.remote(save)
"""
MERGED = """
parts = [tenure.checkpoint(f"desk/{it}", export.remote, it) for it in range(6)]
print(tenure.get(tenure.checkpoint("merge", merge.remote, *parts)))
"""
REMOVES_PARTS = "for it in parts: it.unlink()"


def writing(body, trigger, control, clearing="clear()"):
    """A script that clears its output, and has each of six names write a row."""
    source = f"import house, buffer\n@tenure.remote\ndef export(desk):\n    {body}\n"
    source += f"{clearing}\ninit()\neach_desk(export)\nupload()\ntenure.shutdown()\nshow_rows()\n"
    return Case(source, trigger, control, 6)


def reading(download, read, trigger, control):
    """A script that writes an input, and has two names read it before the kill and two after."""
    source = f"{download}\n@tenure.remote\ndef price(desk):\n    {read}\ninit()\n"
    source += (
        "first = each_desk(price, desks=[0, 1])\nupload()\nprint(first + each_desk(price, desks=[2, 3]))\n"
    )
    return Case(source, trigger, control, 2)


def staging(function, trigger, control):
    source = f"def stage():\n    {function}\nclear()\ninit()\n"
    return Case(
        source + 'tenure.get(tenure.checkpoint("stage", stage))\nupload()\nshow_rows()\n', trigger, control, 1
    )


WRITES_SPOT = '(OUT / "spot").write_text(env("SPOT"))'

NIGHTS = {
    "dawn_2_a_plain_task_prepares_the_folder": Case(
        """
export = tenure.remote(lambda desk, ready: save(desk))
init()
ready = tenure.remote(clear).remote()
<>
each_desk(export, ready)
upload()
tenure.get(ready)
show_rows()
""",
        "",
        "tenure.get(ready)",
        6,
    ),
    "dawn_2_a_plain_task_writes_the_header": Case(
        """
@tenure.remote
def export(desk, ready):
    with open(OUT / "rows.csv", "a") as file:
        print(desk, file=file)
init()
ready = tenure.remote(lambda: (OUT / "rows.csv").write_text("desk\\n")).remote()
<>
each_desk(export, ready)
upload()
show_rows()
""",
        "",
        "tenure.get(ready)",
        6,
    ),
    "dawn_3_the_script_clears_its_output": Case(
        f'{MERGE}clear()\ninit(){MERGED}upload()\nprint((OUT / "all.csv").read_text())', REMOVES_PARTS, "", 7
    ),
    "dawn_3_the_script_delivers_the_merged_file": Case(
        f"""{MERGE}init(){MERGED}
(OUT / "all.csv").replace(OUT / "delivered")
upload()
print((OUT / "delivered").read_text())
""",
        REMOVES_PARTS,
        "",
        7,
    ),
    "dawn_4_a_worker_keeps_its_file_open": writing(
        "print(desk, file=<>(OUT), flush=True)", "house.part", "house.part.__wrapped__"
    ),
    "dawn_4_a_worker_keeps_its_connection_open": Case(
        """
import house
@tenure.remote
def export(desk):
    with <>(DB) as database:
        database.execute("insert into t values (?)", [desk])
clear()
make_table(DB)
init()
each_desk(export)
upload()
show_table()
""",
        "house.database",
        "house.database.__wrapped__",
        6,
    ),
    "dawn_5_an_executor": staging(
        "with tenure.Executor() as pool:\n        return tenure.put(sum(<>))",
        "pool.map(save, range(6))",
        "tenure.get(tenure.remote(save).map(range(6)))",
    ),
    "dawn_5_joblib": staging(
        "import joblib\n    with joblib.parallel_config(backend='tenure'):\n        return tenure.put(sum(<>))",
        "joblib.Parallel(2)(joblib.delayed(save)(it) for it in range(12))",
        "tenure.get(tenure.remote(save).map(range(12)))",
    ),
    "dawn_5_threads_submit_the_tasks": staging(
        "from concurrent.futures import ThreadPoolExecutor\n    with ThreadPoolExecutor(2) as pool:\n"
        "        return tenure.remote(lambda *it: sum(it)).remote(*<>(tenure.remote(save).remote, range(6)))",
        "pool.map",
        "map",
    ),
    "dawn_5_an_executor_reads_an_input": Case(
        f"""
{WRITES_SPOT}
def price(desk): return (OUT / "spot").read_text()
def stage(desks):
    with tenure.Executor() as pool:
        return tenure.put(list(<>))
init()
first = tenure.get(tenure.checkpoint("first", stage, [0, 1]))
upload()
print(first + tenure.get(tenure.checkpoint("second", stage, [2, 3])))
""",
        "pool.map(price, desks)",
        "tenure.get(tenure.remote(price).map(desks))",
        1,
    ),
    "dawn_8_a_command_has_a_cwd": writing(
        'subprocess.run(["sort", "-o", <>], input=b"%d" % desk, cwd=OUT, check=True)',
        'f"{desk}.csv"',
        'OUT / f"{desk}.csv"',
    ),
    "dawn_8_a_commands_path_has_a_space": writing(
        'subprocess.run(["sort", "-o", OUT / f"desk<>{desk}.csv"], input=b"%d" % desk, check=True)', " ", "_"
    ),
    "dawn_8_a_process_pool_in_the_task": writing(
        "import multiprocessing.pool\n    with multiprocessing.pool.<>(1) as pool:\n"
        '        pool.apply(Path.write_text, [OUT / f"{desk}.csv", str(desk)])',
        "Pool",
        "ThreadPool",
    ),
    "dawn_8_an_exit_handler": writing("buffer.ROWS.append((OUT, desk))\n    <>", "", "buffer.flush()"),
    "dawn_8_a_hard_link": writing(
        '(draft := OUT / f"{desk}.tmp").write_text(str(desk))\n    os.<>(draft, OUT / f"{desk}.csv")\n'
        "    draft.unlink(missing_ok=True)",
        "link",
        "rename",
    ),
    "dawn_8_a_renamed_folder": writing(
        '(folder := OUT / f"{desk}<>").mkdir(exist_ok=True)\n    (folder / "rows.csv").write_text(str(desk))\n'
        '    folder.rename(OUT / f"{desk}")',
        ".tmp",
        "",
        clearing='for it in OUT.rglob("*.csv"): it.unlink()',
    ),
    "dawn_9_a_template_database": Case(
        """
if not (TEMPLATE := Path(RUN + "-template")).exists():
    make_table(TEMPLATE)
    os.utime(TEMPLATE, (1e9, 1e9))
shutil.<>(TEMPLATE, DB)
init()
each_desk(tenure.remote(insert))
upload()
show_table()
""",
        "copy2",
        "copy",
        6,
    ),
    "dawn_9_a_template_grid": Case(
        """
if not (TEMPLATE := Path(RUN + "-template.npy")).exists():
    np.save(TEMPLATE, np.zeros(6))
    os.utime(TEMPLATE, (1e9, 1e9))
@tenure.remote
def fill(desk):
    time.sleep(0.05)
    np.load(OUT / "grid.npy", "r+")[desk] = desk + 1
shutil.<>(TEMPLATE, OUT / "grid.npy")
init()
each_desk(fill)
upload()
print(np.load(OUT / "grid.npy"))
""",
        "copy2",
        "copy",
        6,
    ),
    "dawn_10_a_mapped_input": reading(
        'np.full(4, float(env("SPOT"))).tofile(OUT / "spots")',
        'return float(np.memmap(OUT / "spots", "f8"<>)[desk])',
        "",
        ', "r"',
    ),
    "dawn_10_an_input_is_read_after_chdir": reading(
        WRITES_SPOT, "with contextlib.chdir(OUT):\n        return open(<>).read()", '"spot"', 'OUT / "spot"'
    ),
    "dawn_10_an_input_is_behind_a_link": reading(
        '(OUT / f"spot<>").write_text(env("SPOT"))\n(OUT / "latest").unlink(missing_ok=True)\n'
        '(OUT / "latest").symlink_to(f"spot<>")',
        'return (OUT / "latest").read_text()',
        "-{env('SPOT')}",
        "",
    ),
    "dawn_10_an_input_ends_in_py": reading(
        '(OUT / "spot.<>").write_text("spot = " + env("SPOT"))',
        'import runpy\n    return runpy.run_path(OUT / "spot.<>")["spot"]',
        "py",
        "cfg",
    ),
    "dawn_11_an_unsaved_name_writes_the_shared_file_first": Case(
        """
@tenure.remote
def fill(desk):
    while desk == <> and os.path.exists(RUN + "-slow"):
        time.sleep(0.1)
    np.load(OUT / "grid.npy", "r+")[desk] = desk + 1
Path(RUN + "-slow").touch() if env("HOLD") else Path(RUN + "-slow").unlink(missing_ok=True)
np.save(OUT / "grid.npy", np.zeros(6))
init()
handles = []
for it in range(6):
    handles.append(tenure.checkpoint(f"desk/{it}", fill.remote, it))
    time.sleep(1.5 if it == 0 else 0.3)  # It prepares the next desk.
upload()
tenure.get(handles)
print(np.load(OUT / "grid.npy"))
""",
        "0",
        "5",
        5,
    ),
    "dawn_15_a_named_task_makes_the_folder": Case(
        """
@tenure.remote
def prepare():
    (OUT / "reports").mkdir(exist_ok=True)
    <>
export = tenure.remote(lambda desk, ready: (OUT / f"reports/{desk}.csv").write_text(str(desk)))
clear()
init()
each_desk(export, tenure.checkpoint("prepare", prepare.remote))
upload()
show_rows()
""",
        "",
        '(OUT / "reports/marker").write_text("made")',
        7,
    ),
    "dawn_2_an_actor_prepares_the_folder": Case(
        """
@tenure.remote
class Store:
    def reset(self): clear()
export = tenure.remote(lambda desk, ready: save(desk))
init()
ready = Store.remote().reset.remote()
<>
each_desk(export, ready)
upload()
show_rows()
""",
        "",
        "tenure.get(ready)",
        6,
    ),
    "dawn_8_the_output_is_behind_a_link": Case(
        """
shutil.rmtree(OUT / "attempt", ignore_errors=True)
(OUT / f"attempt<>").mkdir()
(OUT / "current").unlink(missing_ok=True)
(OUT / "current").symlink_to(f"attempt<>")
init()
each_desk(tenure.remote(lambda desk: (OUT / f"current/{desk}.csv").write_text("row")))
upload()
print(sorted(os.listdir(OUT / "current")))
""",
        "-{os.getpid()}",
        "",
        6,
    ),
    "dawn_16_a_plain_task_stands_between_writer_and_reader": Case(
        """
download = tenure.remote(lambda: (OUT / "spot").write_text(os.popen(f"cat {RUN}-fee?").read()) and None)
price = tenure.remote(lambda desk, ready: (OUT / "spot").read_text())
Path(RUN + "-feed").write_text(env("SPOT"))  # It stands for a server, so the task does not name it.
clear()
init()
downloaded = tenure.checkpoint("download", download.remote)
ready = <>
first = each_desk(price, ready, desks=[0, 1])
upload()
print(first + each_desk(price, ready, desks=[2, 3]))
""",
        "tenure.remote(lambda *inputs: None).remote(downloaded)",
        "downloaded",
        3,
    ),
    "dawn_17_the_script_copies_a_fixed_output_with_a_command": Case(
        """
model = tenure.remote(lambda desk: (OUT / "model.out").write_text(f"{desk}"))
def command(*paths): subprocess.run(["cp", *paths], check=True)
init()
for it in range(4):
    each_desk(model, desks=[it])
    <>(OUT / "model.out", OUT / f"{it}.csv")
upload()
show_rows()
""",
        "command",
        "shutil.copy",
        4,
    ),
    "dawn_17_the_script_moves_a_fixed_output": Case(
        """
model = tenure.remote(lambda desk: (OUT / "model.out").write_text(f"{desk}"))
init()
for it in range(4):
    each_desk(model, desks=[it])
    if it == 3:
        upload()
    shutil.<>(OUT / "model.out", OUT / f"{it}.csv")
show_rows()
""",
        "move",
        "copy",
        4,
    ),
    "dawn_18_the_script_enters_the_days_folder_before_init": Case(
        """
def enter():
    (OUT / env("SPOT")).mkdir(exist_ok=True)
    os.chdir(OUT / env("SPOT"))
    Path("spot").write_text(env("SPOT"))
price = tenure.remote(lambda desk: Path("spot").read_text())
<>
first = each_desk(price, desks=[0, 1])
upload()
print(first + each_desk(price, desks=[2, 3]))
""",
        "enter()\ninit()",
        "init()\nenter()",
        2,
    ),
    "dawn_19_the_script_adds_a_last_line": Case(
        """
init()
each_desk(tenure.remote(save), desks=[0])
<>
upload()
show_rows()
""",
        'with open(OUT / "0.csv", "a") as file: file.write("TOTAL ")',
        '(OUT / "0.csv").write_text("TOTAL " + (OUT / "0.csv").read_text())',
        1,
    ),
}


def kill_when_saved(night, launch, names):
    night.wait_until_saved(names)
    launch.process.kill()
    launch.process.wait()


def check_relaunch(night, case, has_trigger):
    night.write(START + case.text(has_trigger))
    night.write(HOUSE, "house.py")
    night.write(BUFFER, "buffer.py")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken", SPOT="2")
    first = night.start(HOLD="1", SPOT="1")
    first.wait_for_output("holding")
    kill_when_saved(night, first, case.names)
    time.sleep(1)  # The first launch's workers have ended by then.
    assert night.succeed(SPOT="2") == unbroken


@pytest.mark.parametrize("case", NIGHTS)
def test_a_relaunch_ends_as_an_unbroken_run_does(nodes, night, case):
    check_relaunch(night, NIGHTS[case], True)


@pytest.mark.parametrize("case", NIGHTS)
def test_control_a_relaunch_ends_as_an_unbroken_run_does(nodes, night, case):
    check_relaunch(night, NIGHTS[case], False)


def check_submitted_merge(cluster, night, tidying):
    """Each launch has a fresh folder, so this script clears nothing."""
    os.environ.update(TENURE_ADDRESS=cluster.address, TRACE=str(night.trace.folder), RUN="")
    cluster.add_nodes(2)
    cluster.wait_for_nodes()
    night.write(f"""
OUT = pathlib.Path(__file__).parent
def save(desk): (OUT / f"{{desk}}.csv").write_text(f"{{desk}} ")
{MERGE.replace("<>", tidying)}
tenure.init(resume=True)
{MERGED}
if not tenure.get_runtime_context().resumed:
    pathlib.Path(os.environ["TRACE"] + "-pid").write_text(str(os.getpid()))
    time.sleep(1000)
""")
    job = command("submit", f"--run={night.address}", str(night.folder / "night.py")).stdout.strip()
    night.wait_until_saved(7)
    pid = Path(f"{night.trace.folder}-pid")
    eventually(lambda: pid.exists() and pid.read_text(), "the script's id")
    os.kill(int(pid.read_text()), 9)
    assert command("wait", f"--run={night.address}", job).returncode == 0
    assert Path(night.address, f"submission-{job}/files/2/all.csv").read_text() == "0 1 2 3 4 5 "


def test_dawn_3_a_submitted_scripts_last_launch_has_the_merged_rows(cluster, night):
    check_submitted_merge(cluster, night, REMOVES_PARTS)


def test_control_dawn_3_a_submitted_scripts_last_launch_has_the_merged_rows(cluster, night):
    check_submitted_merge(cluster, night, "")


def check_lost_database(night, is_killed_again):
    night.write(f"""{START}
@tenure.remote
def export(desk):
    while desk > 1 and os.path.exists(RUN + "-slow"):
        time.sleep(0.1)
    insert(desk)
make_table(DB)
init()
handles = [tenure.checkpoint(f"desk/{{it}}", export.remote, it) for it in range(6)]
tenure.wait(handles, num_returns=2)
print("under way", file=sys.stderr)
tenure.get(handles)
upload()
show_table()
""")
    kill_when_saved(night, night.start(HOLD="1"), 6)
    Path(f"{night.address}-out/results.db").unlink()
    if is_killed_again:
        (slow := Path(f"{night.address}-slow")).touch()
        (second := night.start()).wait_for_output("under way")
        time.sleep(2)
        kill_when_saved(night, second, 6)
        time.sleep(1)
        slow.unlink()
    assert night.succeed() == "[0, 1, 2, 3, 4, 5]"


def test_dawn_12_a_name_whose_file_was_found_lost_stays_lost(nodes, night):
    check_lost_database(night, is_killed_again=True)


def test_control_dawn_12_a_name_whose_file_was_found_lost_stays_lost(nodes, night):
    check_lost_database(night, is_killed_again=False)


def check_overlap(night, handler, call="subprocess.run(script, shell=True, check=True)"):
    night.write(f"import atexit, time\ndef use(): pass\n{handler}", "client.py")
    night.write(f"""{START}
import client
@tenure.remote
def export():
    client.use()
    rows = OUT / "rows"
    script = f": > {{rows}}; for it in $(seq 60); do echo {{os.getpid()}} >> {{rows}}; sleep 0.1; done"
    {call}
init()
if not tenure.get_runtime_context().resumed:
    tenure.get([tenure.remote(lambda: client.use() or time.sleep(0.5)).remote() for _ in range(4)])
tenure.get(tenure.checkpoint("rows", export.remote))
""")
    rows, first = Path(f"{night.address}-out/rows"), night.start()
    eventually(lambda: rows.exists() and rows.read_text(), "the first row")
    first.process.kill()
    first.process.wait()
    night.succeed()
    assert [*collections.Counter(rows.read_text().split()).values()] == [60]


def test_dawn_13_a_relaunch_does_not_run_beside_the_old_launchs_command(nodes, night):
    check_overlap(night, "@atexit.register\ndef send_metrics(): time.sleep(5)")


def test_a_relaunch_does_not_run_beside_an_old_call_of_system(nodes, night):
    check_overlap(night, "@atexit.register\ndef send_metrics(): pass", "os.system(script)")


def test_control_dawn_13_a_relaunch_does_not_run_beside_the_old_launchs_command(nodes, night):
    check_overlap(night, "")


# Two ways in which a file is not the one that a job has reported.


def check_summary(script, tmp_path, saving):
    """The job may fail, as it does for Python's `open`, but the worker's rows must stay."""
    (tmp_path / "summary.py").write_text(f"""
import atexit, polars, tenure
ROWS, PATH = [], {str(tmp_path / "summary.csv")!r}
tenure.local("summary.ROWS")
def add(row): ROWS.append(row)
@atexit.register
def save():
    table = polars.DataFrame({{"row": ROWS}}, schema={{"row": polars.Int64}})
    {saving}
""")
    script("""
        import summary, tenure
        tenure.init(num_cpus=1, object_store_memory=256 << 20)
        tenure.get([tenure.remote(summary.add).remote(it) for it in range(5)])
        tenure.shutdown()
    """).exit_code()
    assert sorted((tmp_path / "summary.csv").read_text().split()) == [*"01234", "row"]


def test_dawn_20_the_drivers_exit_handler_spares_a_workers_file(script, tmp_path):
    check_summary(script, tmp_path, "table.write_csv(PATH)")


def test_control_dawn_20_the_drivers_exit_handler_spares_a_workers_file(script, tmp_path):
    check_summary(script, tmp_path, 'open(PATH, "w").write(table.write_csv())')


def check_removed_draft(script, tmp_path, has_old_file):
    (out := tmp_path / "out").mkdir()
    if has_old_file:
        (out / "rows.csv").write_text("yesterday")
    job = script(f"""
        import pathlib, time, tenure
        OUT = pathlib.Path({str(out)!r})
        @tenure.remote
        def export():
            with tenure.output(OUT / "rows.csv") as draft, open(draft, "w") as file:
                file.write("today")
                while not (OUT / "gate").exists():
                    time.sleep(0.05)
        tenure.init(num_cpus=1, object_store_memory=256 << 20)
        tenure.get(export.remote())
    """)
    eventually(lambda: [*out.glob(".tenure-draft-*/*/rows.csv")], "the draft")
    for folder in out.glob(".tenure-draft-*"):
        shutil.rmtree(folder)
    (out / "gate").touch()
    assert job.exit_code() != 0 or (out / "rows.csv").read_text() == "today"


def test_dawn_21_a_task_whose_draft_was_removed_does_not_succeed_with_the_old_file(script, tmp_path):
    check_removed_draft(script, tmp_path, has_old_file=True)


def test_control_dawn_21_a_task_whose_draft_was_removed_does_not_succeed_with_the_old_file(script, tmp_path):
    check_removed_draft(script, tmp_path, has_old_file=False)
