"""A saved value stands only while the files of its tasks are still there."""

import textwrap

import pytest

from support.scenes.nights import REFUSED, answer, computed

START = """
import pathlib, shutil, sqlite3, subprocess
OUT = pathlib.Path(RUN + "-out")
OUT.mkdir(exist_ok=True)
"""

WRITERS = {
    "plain": "(OUT / name).write_text(name)",
    "output": "with tenure.output(OUT / name) as draft: draft.write_text(name)",
    "native": "import pyarrow; pyarrow.OSFile(str(OUT / name), 'wb').write(name.encode())",
    "command": "subprocess.run(f'printf {name} > {OUT}/{name}', shell=True)",
    "child": "tenure.get(tenure.remote(lambda: (OUT / name).write_text(name)).remote())",
    "shared": "with open(OUT / 'rows', 'a') as file: file.write(name)",
}
READ = "print(*sorted(''.join(it.read_text() for it in OUT.iterdir())))"


@pytest.mark.parametrize("way", WRITERS)
def test_a_name_is_computed_again_only_once_its_file_is_lost(night, way):
    night.write(f"""{START}
@tenure.remote
def export(name):
    {WRITERS[way]}
for it in OUT.iterdir() if env("CLEAR") else ():
    it.write_text("")
init()
tenure.get([tenure.checkpoint(it, export.remote, it) for it in "ab"])
{READ}
""")
    assert [night.succeed(), night.succeed(), computed(night.address)] == ["a b", "a b", []]
    assert [night.succeed(CLEAR="1"), computed(night.address)] == ["a b", ["a", "b"]]
    assert [night.succeed(), computed(night.address)] == ["a b", []]


def test_a_file_beside_a_submitted_script_counts_though_the_node_keeps_that_in_a_hidden_folder(night):
    night.write(f"""{START}
(OUT := OUT / ".cache/tenure.scripts/launch").mkdir(parents=True, exist_ok=True)
(OUT / "a").unlink(missing_ok=True)
init()
tenure.get(tenure.checkpoint("a", tenure.remote(lambda: (OUT / "a").write_text("a")).remote))
{READ}
""")
    assert [night.succeed(), night.succeed()] == ["a", "a"]


def test_only_the_name_whose_file_a_plain_task_has_removed_is_computed_again(night):
    night.write(f"""{START}
export = tenure.remote(lambda name: (OUT / name).write_text(name))
init()
first = tenure.checkpoint("a", export.remote, "a")
tenure.get(tenure.remote(lambda: (OUT / "c").unlink(missing_ok=True)).remote())
batch = tenure.checkpoint("batch", lambda: export.map(["b", "c"]))
tenure.get([first, tenure.checkpoint("d", export.remote, "d")]), tenure.get(batch)
{READ}
""")
    assert [night.succeed(), night.succeed(), computed(night.address)] == ["a b c d", "a b c d", ["batch"]]


def test_a_large_file_that_is_written_anew_and_longer_counts_as_changed(night):
    night.write(f"""{START}
export = tenure.remote(lambda: (OUT / "a").write_bytes(b"a" + bytes(100_000)))
(OUT / "a").write_bytes(bytes(200_000))
init()
tenure.get(tenure.checkpoint("a", export.remote))
print((OUT / "a").read_bytes()[:1])
""")
    assert [night.succeed(), night.succeed()] == ["b'a'"] * 2


def test_all_that_a_names_tasks_have_appended_must_be_there(night):
    night.write(f"""{START}
@tenure.remote
def add(first, *_):
    with open(OUT / "rows", "ab") as file:
        file.write(first + bytes(100_000))
(OUT / "rows").write_bytes(bytes(300_000) if env("CLEAR") else b"")
init()
tenure.get(tenure.checkpoint("rows", lambda: add.remote(b"", add.remote(b"a"))))
print((OUT / "rows").read_bytes().count(b"a"))
""")
    assert [night.succeed(), night.succeed(CLEAR="1")] == ["1", "1"]


def test_an_outer_name_answers_for_the_files_of_those_inside_it(night):
    night.write(f"""{START}
export = tenure.remote(lambda: (OUT / "a").write_text("a"))
(OUT / "a").unlink(missing_ok=True)
init()
outer = lambda: tenure.remote(abs).remote(tenure.checkpoint("inner", export.remote))
tenure.get(tenure.checkpoint("outer", outer))
{READ}
""")
    assert [night.succeed(), night.succeed()] == ["a", "a"]


SOUND = {
    "status": "(OUT / 'status').write_text(name * 3)",
    "log": "logging.basicConfig(filename=OUT / 'gone', force=True); logging.error(name)",
    "cache": "(OUT / '.gone').write_text(name)",
    "scratch": "(OUT / name).write_text(name); (OUT / name).unlink()",
    "consumed": "(OUT / 'a').write_text(name) if name == 'a' else (OUT / 'a').unlink(missing_ok=True)",
    "database": "with sqlite3.connect(OUT / 'db') as it: it.execute('insert into rows values (1)')",
}


@pytest.mark.parametrize("way", SOUND)
def test_files_that_tasks_share_or_do_not_keep_cost_no_name(night, way):
    night.write(f"""{START}
import logging
@tenure.remote
def export(name):
    {SOUND[way]}
for it in OUT.glob("*gone"):
    it.unlink()
with sqlite3.connect(OUT / "db") as it:
    it.executescript("create table if not exists rows (a); insert into rows values (0)")
init()
for it in env("NAMES"):
    tenure.get(tenure.checkpoint(it, export.remote, it))
""")
    night.succeed(NAMES="abc")
    night.succeed(NAMES="dabc")
    assert computed(night.address) == ["d"]


def test_later_names_follow_a_file_that_an_unfinished_name_has_drawn_again(night):
    night.write(f"""{START}
draw = tenure.remote(lambda: (OUT / "shock").write_text(os.urandom(8).hex()))
read = tenure.remote(lambda: (OUT / "shock").read_text())
def first():
    tenure.get(draw.remote())
    return tenure.remote(resources={{"absent": 1}})(int).remote()
init()
tenure.checkpoint("first", first)
print(len(set(tenure.get([tenure.checkpoint(it, read.remote) for it in env("DESKS")]))))
""")
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1"


def test_an_input_that_the_script_writes_again_with_the_same_contents_costs_no_name(night):
    night.write(f"""{START}
read = tenure.remote(lambda: len((OUT / "input").read_bytes()))
init()
for it in "ab":
    (OUT / "input").write_text(it * 100_000)
    tenure.get(tenure.checkpoint(it, read.remote))
""")
    night.succeed(), night.succeed()
    assert computed(night.address) == []


def test_a_name_whose_task_has_looked_up_an_actor_is_computed_again(night):
    night.write("""
        init()
        @tenure.remote(num_cpus=0)
        class Rows:
            def add(self): self.row = 1
            def count(self): return len(vars(self))
        rows = Rows.options(name="rows").remote()
        book = tenure.remote(lambda: tenure.get(tenure.get_actor("rows").add.remote()))
        tenure.get(tenure.checkpoint("book", book.remote))
        print(tenure.get(rows.count.remote()))
    """)
    assert [night.succeed(), night.succeed()] == ["1", "1"]


@pytest.mark.parametrize("is_awaited", [False, True])
def test_a_name_follows_an_unsaved_one_that_comes_out_the_same_with_another_file(night, is_awaited):
    night.write(f"""{START}
import numpy
@tenure.remote
def draw():
    getattr(numpy, "sa" + "ve")(OUT / "shock", numpy.random.default_rng().random())
    return object()
read = tenure.remote(lambda *_: float(numpy.load(OUT / "shock.npy")))
init()
drawn = [tenure.checkpoint("shock", draw.remote)]
if {is_awaited}:
    tenure.wait([drawn.pop()])
print(len(set(tenure.get([tenure.checkpoint(it, read.remote, *drawn) for it in env("DESKS")]))))
""")
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1"


def test_a_chain_in_which_each_name_removes_the_last_ones_file_is_kept(night):
    night.write(f"""{START}
@tenure.remote
def step(number, _):
    (OUT / str(number)).write_text("state")
    (OUT / str(number - 1)).unlink(missing_ok=True)
init()
last = None
for it in range(1200):
    last = tenure.checkpoint(str(it), step.remote, it, last)
tenure.get(last)
""")
    night.succeed(), night.succeed()
    assert computed(night.address) == []


def test_a_name_that_must_run_again_does_not_miss_the_files_that_it_has_consumed(night):
    night.write(f"""{START}
export = tenure.remote(lambda: (OUT / "part").write_text("row"))
draw = tenure.remote(lambda: (OUT / "shock").write_text(os.urandom(8).hex()))
@tenure.remote
def merge(*_):
    return [(it.read_text(), it.unlink())[0] for it in OUT.glob("part")]
if env("CLEAR"):
    (OUT / "shock").unlink()
init()
inputs = tenure.checkpoint("export", export.remote), tenure.checkpoint("draw", draw.remote)
print(*tenure.get(tenure.checkpoint("merge", merge.remote, *inputs)))
""")
    assert night.succeed() == "row"
    assert "Launch again" in night.fail(CLEAR="1")
    assert night.succeed() == "row"


SLOW_INPUTS = f"""{START}
@tenure.remote(num_cpus=0)
def load(desk, clears):
    time.sleep(3)
    if clears:
        (OUT / str(desk)).unlink()
export = tenure.remote(lambda desk, _: (OUT / str(desk)).write_text("row"))
init()
inputs = (load.remote(it, it == 9 and bool(env("CLEAR"))) for it in range(10))
handles = [tenure.checkpoint(str(desk), export.remote, desk, it) for desk, it in enumerate(inputs)]
print(sum(1 for it in handles), len(tenure.get(handles)), len(os.listdir(OUT)))
"""


def test_names_that_each_have_a_slow_plain_input_are_kept_and_a_late_loss_is_not_silent(night):
    night.write(SLOW_INPUTS)
    assert [night.succeed(), night.succeed(), computed(night.address)] == ["10 10 10", "10 10 10", []]
    assert "was skipped before a task among its inputs had finished" in night.fail(CLEAR="1")
    assert [night.succeed(), computed(night.address)] == ["10 10 10", ["9"]]


ROWS = f"""{START}
def sql(text):
    with sqlite3.connect(OUT / "db", timeout=30) as database:
        found = [database.execute(it).fetchall() for it in text.split(";")][-1]
    database.close()
    return found
sql("create table if not exists t(a);" + (env("FIRST") or ""))
init()
"""


def test_a_table_that_has_lost_only_some_rows_of_saved_tasks_refuses_the_launch(night):
    night.write(f"""{ROWS}
insert = tenure.remote(lambda it: sql(f"insert into t values({{it}})"))
for it in range(3):
    tenure.get(tenure.checkpoint(str(it), insert.remote, it))
print(len(sql("select * from t")))
""")
    assert night.succeed() == "3"
    assert "has lost rows of saved tasks" in night.fail(FIRST="delete from t where a = 2")
    assert night.succeed(FIRST="delete from t") == "3"


def test_functions_that_insert_rows_are_skipped_only_while_those_are_there(night):
    night.write(f"""{ROWS}
def book(row):
    sql(f"insert into t values('{{row}}')")
    return square.remote(2)
tenure.get([tenure.checkpoint(it, book, it) for it in env("NAMES")])
print(*(it for it, in sql("select * from t order by a")))
""")
    assert [night.succeed(NAMES="ab"), night.succeed(NAMES="cab")] == ["a b", "a b c"]
    assert night.succeed(NAMES="cab", FIRST="delete from t") == "a b c"


def test_a_link_that_a_later_name_has_moved_costs_no_name(night):
    night.write(f"""{START}
@tenure.remote
def export(name):
    (OUT / name).mkdir()
    (OUT / "current").unlink(missing_ok=True)
    (OUT / "current").symlink_to(name)
    (OUT / "current/rows").write_text(name)
init()
for it in "ab":
    tenure.get(tenure.checkpoint(it, export.remote, it))
""")
    night.succeed(), night.succeed()
    assert computed(night.address) == []


def test_a_spawned_process_writes_files_that_a_relaunch_does_not_lose(night):
    night.write(f"""{START}
@tenure.remote
def export():
    import multiprocessing
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply(pathlib.Path.write_text, [OUT / "a", "a"])
(OUT / "a").unlink(missing_ok=True)
init()
tenure.get(tenure.checkpoint("a", export.remote))
{READ}
""")
    assert [night.succeed(), night.succeed()] == ["a", "a"]


def test_a_process_of_joblib_writes_files_that_a_relaunch_does_not_lose(night):
    night.write(f"""{START}
@tenure.remote
def export():
    import joblib
    joblib.Parallel(2, backend="loky")([joblib.delayed(pathlib.Path.write_text)(OUT / "a", "a")])
(OUT / "a").unlink(missing_ok=True)
init()
tenure.get(tenure.checkpoint("a", export.remote))
{READ}
""")
    assert [night.succeed(), night.succeed()] == ["a", "a"]


def test_a_function_that_inserts_rows_and_changes_a_variable_does_not_double_them(night):
    night.write(f"""{ROWS}
booked = []
def book():
    booked.append(sql("insert into t values(1)"))
    return square.remote(2)
tenure.get(tenure.checkpoint("book", book))
print(len(sql("select * from t")))
""")
    assert [night.succeed(), answer(night)] in (["1", "1"], ["1", REFUSED])


def test_a_connection_that_is_kept_counts_though_a_lower_descriptor_is_free(night):
    source = """
        import functools, os, sqlite3
        @functools.cache
        def database(path):
            with open(os.devnull):
                return sqlite3.connect(path)
    """
    night.write(textwrap.dedent(source), "house.py")
    night.write(f"""{ROWS}
import house
@tenure.remote(num_cpus=tenure.cluster_resources()["CPU"])
def insert(row):
    if row:
        with house.database(OUT / "db") as database:
            database.execute("insert into t values (?)", [row])
tenure.get([insert.remote("") for _ in range(20)])
tenure.get([tenure.checkpoint(it, insert.remote, it) for it in "abcdef"])
print(len(sql("select * from t")))
""")
    assert [night.succeed(), night.succeed(FIRST="delete from t")] == ["6", "6"]


def test_a_function_that_inserts_rows_is_skipped_only_while_its_database_is_as_it_left_it(night):
    night.write(f"""{ROWS}
def book():
    sql("insert into t values(1)")
    return square.remote(2)
tenure.get(tenure.checkpoint("book", book))
print(len(sql("select * from t")))
""")
    assert [night.succeed(), night.succeed(), night.succeed(FIRST="delete from t")] == ["1", "1", "1"]


def test_a_renamed_folder_still_answers_for_the_files_that_another_name_has_written(night):
    night.write(f"""{START}
@tenure.remote
def export():
    (OUT / "draft").mkdir()
    (OUT / "draft/rows").write_text("row")
    time.sleep(0.1)
publish = tenure.remote(lambda _: (OUT / "draft").rename(OUT / "final"))
(OUT / "final/rows").unlink(missing_ok=True)
init()
tenure.get(tenure.checkpoint("publish", publish.remote, tenure.checkpoint("export", export.remote)))
print(*os.listdir(OUT / "final"))
""")
    assert [night.succeed(), night.succeed()] == ["rows", "rows"]


OPEN_CASES = {
    "test_functions_that_insert_rows_are_skipped_only_while_those_are_there": "nights-54",
    "test_a_function_that_inserts_rows_and_changes_a_variable_does_not_double_them": "nights-54",
}
