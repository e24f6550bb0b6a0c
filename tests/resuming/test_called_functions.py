"""A function that has changed something is called in every launch, and its saved tasks do not run again."""

import textwrap

import pytest

from support.scenes.nights import REFUSED, answer, computed, kill_once_saved

pytestmark = pytest.mark.by_version

START = """
import functools, random, sqlite3, subprocess, threading
rows = []
draw = tenure.remote(lambda: trace.note("task") and random.SystemRandom().random())
add = tenure.remote(lambda *numbers: trace.note("task") and sum(numbers))
"""

# Each is the body of a function whose tasks draw at random. It keeps something in `rows`.
SHAPES = {
    "chain": "rows.append(1)\nvalue = draw.remote()\nfor it in range(100): value = add.remote(value, it)\nreturn value",
    "waits": "for _ in range(3): rows.append(tenure.get(add.remote(draw.remote(), *rows)))\nreturn tenure.put(sum(rows))",
    "waits_for_its_result": "rows.append(tenure.get(result := draw.remote()))\nreturn result",
    "waits_beside_a_shared_draw": "shock = draw.remote()\nrows.append(tenure.get(add.remote(shock)))\nreturn add.remote(shock)",
    "keeps_a_handle": "rows.append(add.remote(shock := draw.remote()))\nreturn add.remote(shock, 1)",
    "keeps_one_of_two_results": "a, b = tenure.remote(num_returns=2)(lambda it: (it, -it)).remote(draw.remote())\nrows.append(b)\nreturn add.remote(a)",
    "keeps_a_batch": "rows.append(batch := tenure.remote(lambda _: os.urandom(4)).map(range(6), chunksize=2))\nreturn batch.reduce(max)",
    "batch": "rows.append(1)\nreturn tenure.remote(lambda a, b: a + b).map(add.map(range(6)), b=draw.remote())",
    "item_of_a_batch": "rows.append(1)\nreturn add.remote(add.map(range(6), [draw.remote()] * 6)[3])",
    "values_of_a_batch": "rows.extend(tenure.remote(lambda _: os.urandom(4)).map(range(3)).values())\nreturn draw.remote()",
    "closure": "rows.append(1)\nshock = draw.remote()\nreturn tenure.remote(lambda: tenure.get(shock)).remote()",
    "many_handles": "rows.append(1)\nreturn tenure.remote(lambda it: sum(tenure.get(it))).remote([draw.remote()] * 2000)",
    "handle_in_a_put": "rows.append(1)\nreturn tenure.remote(lambda it: tenure.get(it[0])).remote(tenure.put([draw.remote()]))",
    "per_worker": "rows.append(1)\nreturn add.remote(tenure.per_worker(abs, -3), draw.remote())",
    "as_completed": "rows.extend(sorted(tenure.get(list(tenure.as_completed([draw.remote(), draw.remote()])))))\nreturn tenure.put(0)",
    "side_task": "add.remote(shock := draw.remote())\nreturn add.remote(shock)",
    "nested_name": "rows.append(tenure.checkpoint('inner', add.remote, shock := draw.remote()))\nreturn add.remote(shock)",
}


@pytest.mark.parametrize("shape", SHAPES)
def test_a_relaunch_has_the_same_values_and_runs_no_task(night, trace, shape):
    night.write(f"""{START}
def stage():
{textwrap.indent(SHAPES[shape], "    ")}
init()
print(tenure.get(tenure.checkpoint("name", stage)), [tenure.get(it) if "tenure" in str(type(it)) else it for it in rows])
time.sleep({shape == "side_task"})
""")
    first, count = night.succeed(), trace.count("task")
    for _ in range(2):
        launch = night.start()
        assert (launch.succeed().strip(), launch.stderr, trace.count("task")) == (first, "", count)
    assert shape == "batch" or night.listed()[0]["checkpoints"] == 1 + (shape == "nested_name")


def test_what_a_function_that_changes_nothing_waits_for_is_not_saved(night, tmp_path):
    night.write(f"""{START}
zeros = tenure.remote(bytes)
init()
tenure.get(tenure.checkpoint("name", lambda: add.remote(len(tenure.get(zeros.remote(1 << 20))))))
""")
    night.succeed()
    assert 0 < sum(it.stat().st_size for it in tmp_path.glob("run/*/values/*")) < 1000


@pytest.mark.parametrize("shape", ["waited_for", "kept"])
def test_two_results_of_one_draw_agree_though_only_one_was_saved(night, shape):
    first = "tenure.get(add.remote(shock))" if shape == "waited_for" else "add.remote(shock)"
    night.write(f"""{START}
slow = tenure.remote(lambda it: trace.stop_at("gate") or it)
def stage():
    shock = draw.remote()
    rows.append({first})
    return slow.remote(shock)
init()
result = tenure.checkpoint("name", stage)
row = tenure.get(tenure.checkpoint("later", add.remote, rows[0]))
print(row == tenure.get(result))
""")
    kill_once_saved(night, 1)
    assert night.succeed() == "True"


def test_a_half_saved_batch_goes_on_with_the_saved_draw_that_all_its_parts_read(night, trace):
    night.write(f"""{START}
@tenure.remote
def loss(trade, shock):
    trace.note("loss")
    return 1 / 0 if trade == 5 and os.environ.get("DOWN") else shock
init()
batch = tenure.checkpoint("name", lambda: loss.map(add.map(range(8), chunksize=1), shock=draw.remote()))
print(len({{it for it in batch.values(return_exceptions=True) if type(it) is float}}))
""")
    assert (night.succeed(DOWN="1"), night.succeed(), trace.count("loss")) == ("1", "1", 9)


def test_a_function_that_submits_other_tasks_has_them_run(night):
    night.write(f"""{START}
def stage():
    rows.append(quote := int(os.environ["QUOTE"]))
    return add.remote(add.remote(1), quote)
init()
print(tenure.get(tenure.checkpoint("name", stage)), tenure.get(tenure.checkpoint("total", add.remote, sum(rows))))
""")
    assert [night.succeed(QUOTE=it) for it in "122"] == ["2 1", "3 2", "3 2"]
    assert computed(night.address) == []


def test_a_task_of_a_function_that_raises_still_runs(night, trace):
    night.write(f"""{START}
def stage():
    rows.append(add.remote(2))
    return add.remote(1 / int(os.environ["UP"]))
init()
try:
    tenure.get(tenure.checkpoint("name", stage))
except ZeroDivisionError:
    pass
print(tenure.get(rows))
""")
    assert [night.succeed(UP=it) for it in "10"] == ["[2]", "[2]"]


def test_another_thread_that_reads_a_dormant_handle_gets_the_value_of_the_result(night):
    night.write(f"""{START}
def stage():
    shock = draw.remote()
    (thread := threading.Thread(target=lambda: rows.append(tenure.get(shock)))).start()
    thread.join()
    return add.remote(shock)
init()
print(tenure.get(tenure.checkpoint("name", stage)) == rows[0])
""")
    assert [night.succeed(), night.succeed()] == ["True", "True"]


def test_a_function_that_looks_for_the_file_of_its_task_does_not_wait_for_good(night):
    night.write(f"""{START}
import tenure._resume.submissions
tenure._resume.submissions.IDLE_S = 1
def stage():
    flag = pathlib.Path(RUN + ".flag")
    flag.unlink(missing_ok=True)
    result = tenure.remote(lambda: pathlib.Path(RUN + ".flag").touch() or 3).remote()
    while not flag.exists():
        time.sleep(0.05)
    return result
init()
print(tenure.get(tenure.checkpoint("name", stage)))
""")
    assert [night.succeed(), night.succeed()] == ["3", "3"]


RECORDINGS = {
    "counted": ("rows.append(1)", "Monday [1]"),
    "kept": ("rows.append(day)", "Tuesday ['Tuesday']"),
    "written": ("pathlib.Path(RUN + '.txt').write_text(day)", "Tuesday []"),
}


@pytest.mark.parametrize("case", RECORDINGS)
def test_a_value_that_is_put_stands_unless_the_new_one_shows_elsewhere(night, case):
    change, expected = RECORDINGS[case]
    night.write(f"""{START}
def read_the_clock():
    day = os.environ["DAY"]
    {change}
    return tenure.put(day)
init()
day = tenure.get(tenure.checkpoint("day", read_the_clock))
print(tenure.get(tenure.checkpoint("report", tenure.remote(str).remote, day)), rows)
""")
    night.succeed(DAY="Monday")
    assert night.succeed(DAY="Tuesday") == expected


WRITES = {
    "python": "open(PATH, 'w').write(day)",
    "rename": "open(PATH + '.new', 'w').write(day); os.replace(PATH + '.new', PATH)",
    "output": "with tenure.output(PATH) as draft: open(draft, 'w').write(day)",
    "thread": "(it := threading.Thread(target=pathlib.Path(PATH).write_text, args=[day])).start(); it.join()",
    "open_file": "FILE.write(day); FILE.flush()",
    "native": "import polars; polars.DataFrame({day: []}).write_csv(PATH, line_terminator=' ')",
    "command": "subprocess.run(f'printf {day} > {PATH}', shell=True)",
}


@pytest.mark.parametrize("way", WRITES)
def test_later_names_follow_a_file_only_if_it_has_other_contents(night, way):
    if way == "native":
        pytest.importorskip("polars")
    night.write(f"""{START}
PATH = RUN + ".csv"
FILE = open(PATH, "w")
read = tenure.remote(lambda: open(PATH).read().strip())
def download():
    day = os.environ["DAY"]
    {WRITES[way]}
    return add.remote(1)
init()
tenure.checkpoint("download", download)
print(*tenure.get([tenure.checkpoint(it, read.remote) for it in env("DESKS")]))
""")
    night.succeed(DAY="Monday", DESKS="a")
    assert night.succeed(DAY="Monday", DESKS="ab") == "Monday Monday"
    assert ("a" in computed(night.address)) == (way == "command")
    night.succeed(DAY="Tuesday", DESKS="")
    assert night.succeed(DAY="Tuesday", DESKS="abc") == "Tuesday Tuesday Tuesday"


PREPARATIONS = {
    "clears_the_folder": "shutil.rmtree(path.parent); path.parent.mkdir()",
    "unlinks": "path.unlink(missing_ok=True)",
    "writes_a_header": "path.write_text('head ')",
    "maps_the_file": "import numpy; numpy.memmap(path, 'u1', 'w+', shape=1).flush()",
    "native_header": "import polars; polars.DataFrame({'head': []}).write_csv(path)",
}


@pytest.mark.parametrize("writer", ["its own task", "a later name"])
@pytest.mark.parametrize("way", PREPARATIONS)
def test_a_file_that_a_repeated_call_destroys_is_written_again(night, way, writer):
    if way == "native_header":
        pytest.importorskip("polars")
    night.write(f"""{START}
import shutil
@tenure.remote
def fill(path):
    with open(path, "a") as file:
        file.write("rows")
def prepare(path):
    {PREPARATIONS[way]}
    if env("STOP"):
        os._exit(0)
    return {"fill.remote(path)" if writer == "its own task" else "tenure.put(0)"}
init()
(path := pathlib.Path(RUN + "-parts/part")).parent.mkdir(exist_ok=True)
tenure.get(tenure.checkpoint("prepare", prepare, path))
if {writer == "a later name"}:
    tenure.get(tenure.checkpoint("fill", fill.remote, path))
print(path.read_bytes())
""")
    unbroken = night.succeed()
    assert "rows" in unbroken and night.succeed() == unbroken
    night.succeed(STOP="1")
    assert night.succeed() == unbroken


def test_functions_that_share_a_scratch_file_keep_their_values(night):
    night.write(f"""{START}
SCRATCH, DOWNLOAD = pathlib.Path(RUN + ".csv"), pathlib.Path(RUN + ".zip")
def price(desk):
    SCRATCH.write_text(desk)
    DOWNLOAD.unlink(missing_ok=True)
    return draw.remote()
DOWNLOAD.write_text("quotes")
init()
print([tenure.get(tenure.checkpoint(it, price, it)) for it in "abc"])
""")
    assert night.succeed() == night.succeed()


def test_a_function_that_publishes_a_native_file_of_its_own_keeps_what_it_has_waited_for(night):
    pytest.importorskip("polars")
    night.write(f"""{START}
import polars
def report():
    table = polars.DataFrame({{"loss": [loss := tenure.get(draw.remote())]}})
    with tenure.output(RUN + ".csv") as draft:
        table.write_csv(draft)
    return tenure.put(loss)
init()
print(tenure.get(tenure.checkpoint("report", report)))
""")
    assert night.succeed() == night.succeed()


OPEN_CASES = {
    "test_a_change_that_only_a_library_or_the_kernel_holds_is_made_in_every_launch[offset]": "resume-42",
}


@pytest.mark.parametrize("task", ["its own", "another name's"])
def test_a_function_that_moves_the_file_of_a_task_can_be_called_again(night, task):
    night.write(f"""{START}
write = tenure.remote(lambda: pathlib.Path(RUN + ".new").write_text("rows"))
def publish():
    {"tenure.get(write.remote())" if task == "its own" else "pass"}
    os.replace(RUN + ".new", RUN + ".csv")
    return tenure.put("published")
init()
if {task != "its own"}:
    tenure.get(tenure.checkpoint("write", write.remote))
try:
    print(tenure.get(tenure.checkpoint("publish", publish)))
except FileNotFoundError:
    print("no such file")
""")
    assert [night.succeed(), night.succeed()] == ["published"] * 2


@pytest.mark.parametrize("rest", ["(OUT / 'header').touch()", "rows.append(1)", "open(RUN + '.log', 'a')"])
def test_a_function_that_raises_when_it_is_called_again_is_not_skipped_with_work_left(night, rest):
    night.write(f"""{START}
(OUT := pathlib.Path(RUN + "-out")).joinpath("header").unlink(missing_ok=True)
def prepare():
    OUT.mkdir()
    {rest}
    return draw.remote()
init()
tenure.get(tenure.checkpoint("prepare", prepare))
""")
    night.succeed()
    assert "FileExistsError" in night.fail()


UNSEEN = {
    "offset": "os.read(DESCRIPTOR, 1)",
    "handler": "logging.getLogger('audit').warning('priced')",
    "exit_handler": "atexit.register(print, 'closed')",
}


@pytest.mark.parametrize("change", UNSEEN)
def test_a_change_that_only_a_library_or_the_kernel_holds_is_made_in_every_launch(night, change):
    night.write(f"""{START}
import atexit, logging.handlers
DESCRIPTOR = os.open(__file__, os.O_RDONLY)
logging.getLogger("audit").addHandler(handler := logging.handlers.BufferingHandler(10))
def price():
    {UNSEEN[change]}
    return add.remote(1)
init()
tenure.get(tenure.checkpoint("price", price))
print(os.lseek(DESCRIPTOR, 0, os.SEEK_CUR), len(handler.buffer))
""")
    assert night.succeed() == night.succeed()


def test_a_file_that_is_downloaded_only_if_it_is_missing_is_not_mixed(night, tmp_path):
    night.write(f"""{START}
PATH = pathlib.Path(RUN + ".csv")
read = tenure.remote(lambda: PATH.read_text())
init()
tenure.checkpoint("download", lambda: tenure.put(PATH.exists() or bool(PATH.write_text(os.environ["DAY"]))))
print(*tenure.get([tenure.checkpoint(it, read.remote) for it in env("DESKS")]))
""")
    night.succeed(DAY="Monday", DESKS="a")
    (tmp_path / "run.csv").unlink()
    night.succeed(DAY="Tuesday", DESKS="")
    assert night.succeed(DAY="Wednesday", DESKS="ab") == "Tuesday Tuesday"


def test_names_inside_a_function_follow_the_file_that_it_wrote_before_it_was_killed(night):
    night.write(f"""{START}
PATH = pathlib.Path(RUN + ".csv")
read = tenure.remote(lambda: PATH.read_text())
def night():
    PATH.write_text(os.environ["DAY"])
    first = tenure.get(tenure.checkpoint("a", read.remote))
    trace.stop_at("gate")
    return tenure.put([first, tenure.get(tenure.checkpoint("b", read.remote))])
init()
print(*tenure.get(tenure.checkpoint("night", night)))
""")
    kill_once_saved(night, 1, DAY="Monday")
    assert night.succeed(DAY="Tuesday") == "Tuesday Tuesday"


@pytest.mark.parametrize("change", ["rows.append(1)", "pass"], ids=["called_again", "skipped"])
def test_later_names_follow_a_repeated_call_that_sends_on_a_socket(night, change):
    night.write(f"""{START}
import socket
def upload():
    {change}
    with socket.create_server(("127.0.0.1", 0)) as server:
        socket.create_connection(server.getsockname()).close()
    return tenure.put(1)
init()
tenure.get([tenure.checkpoint("upload", upload), tenure.checkpoint("later", draw.remote)])
""")
    night.succeed()
    night.succeed()
    assert computed(night.address) == ["later"] * (change != "pass")


HARMLESS = {
    "print": "print('to a file')",
    "log": "logging.warning('to a file')",
    "query": "db.execute('select * from trades').fetchall()",
    "new_connection": "sqlite3.connect(RUN + '.db').execute('select * from trades').fetchall()",
    "lazy_import": "import scipy.stats",
    "large_put": "add.remote(len(tenure.get(tenure.put(bytes(8 << 20))))).future().result()",
}


@pytest.mark.parametrize("case", HARMLESS)
def test_a_function_that_only_reads_prints_or_logs_is_skipped(night, case):
    if case == "lazy_import":
        pytest.importorskip("scipy")
    night.write(f"""{START}
import logging, numpy.random
logging.basicConfig(filename=RUN + ".log")
db = sqlite3.connect(RUN + ".db", isolation_level=None)
db.execute("create table if not exists trades (size)")
tenure.local("__main__.db")
def stage():
    print("called")
    {HARMLESS[case]}
    return draw.remote()
init()
time.sleep(0.1)
tenure.get(tenure.checkpoint("name", stage))
""")
    assert ("called" in night.succeed(), night.succeed()) == (True, "")


def test_a_date_that_is_read_after_a_new_value_has_its_name_computed_again(night):
    """This is the limit resume-1: the date might just as well have come from that value."""
    night.write(f"""{START}
rng = random.Random()
init()
tenure.get(tenure.checkpoint("shock", lambda: tenure.put(rng.random())))
print(tenure.get(tenure.checkpoint("report", tenure.remote(str).remote, os.environ["DAY"])))
""")
    assert [night.succeed(DAY=it) for it in ("Monday", "Tuesday")] == ["Monday", "Tuesday"]


@pytest.mark.parametrize("place", ["script", "function"])
def test_a_new_value_that_the_script_has_read_excuses_only_what_may_stem_from_it(night, place):
    body = """
TODAY = env("DAY")
tenure.checkpoint("market", lambda: tenure.put(os.environ["DAY"]))
total = 2 * tenure.get(tenure.checkpoint("shock", lambda: tenure.put(rng.random())))
print(tenure.get(tenure.checkpoint("report", tenure.remote(lambda *it: it).remote, total, TODAY))[0] == total)
"""
    if place == "function":
        body = f"def main():{textwrap.indent(body, '    ')}\nmain()"
    night.write(f"{START}\nrng = random.Random()\ninit()\n{body}")
    assert [answer(night, DAY=it) for it in ("Monday", "Monday", "Tuesday")] == ["True", "True", REFUSED]
