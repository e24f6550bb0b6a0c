"""Every way to write a file, crossed with each harm and a restart, leaves the rows of an unbroken run.

One script has a cell for each way, with a folder and names of its own.
"""

import json

import pytest

from support.scenes.nights import computed

HOUSE = """
import atexit, functools, os, sqlite3
@functools.cache
def part(at): return open(at / f"{os.getpid()}.csv", "a")
@functools.cache
def database(at): return sqlite3.connect(at / "rows.db", timeout=30)
"""
INSERT = "with {} as it: it.execute('insert into t values (?)', [row])"
WAYS = {
    "whole": "(at / f'{row}.csv').write_text(row)",
    "draft": "with tenure.output(at / f'{row}.csv') as it: it.write_text(row)",
    "appended": "with open(at / 'rows.csv', 'a') as it: print(row, file=it)",
    "held": "print(row, file=house.part(at))",
    "native": "import pyarrow; pyarrow.OSFile(str(at / f'{row}.csv'), 'wb').write(row.encode())",
    "relative": "with contextlib.chdir(at): Path(f'{row}.csv').write_text(row)",
    "linked": "(at / f'{row}.tmp').write_text(row); os.link(at / f'{row}.tmp', at / f'{row}.csv'); "
    "(at / f'{row}.tmp').unlink()",
    "in_a_renamed_folder": "(it := at / f'{row}.tmp').mkdir(); (it / 'a.csv').write_text(row); it.rename(at / row)",
    "command_with_a_cwd": "subprocess.run(['sort', '-o', f'{row}.csv'], input=row.encode(), cwd=at)",
    "command_that_enters": "os.system(f'cd {at} && echo {row} > {row}.csv')",
    "command_with_a_space": "os.system(f'echo {row} > \"{at}/desk {row}.csv\"')",
    "forked": "(it := FORK.Process(target=(at / f'{row}.csv').write_text, args=[row])).start(); it.join()",
    "inserted": INSERT.format("contextlib.closing(sqlite3.connect(at / 'rows.db', timeout=30)) as one, one"),
    "inserted_by_a_held_connection": INSERT.format("house.database(at)"),
}
CELL = """
def write(at, row, ready):
    {}
WRITERS[{!r}] = tenure.remote(write)
"""
START = """
import contextlib, json, multiprocessing, shutil, sqlite3, subprocess, house
from pathlib import Path
OUT, WRITERS, FORK = Path(RUN + "-out"), {}, multiprocessing.get_context("fork")

def sql(at, text):
    with contextlib.closing(sqlite3.connect(at / "rows.db", timeout=30)) as database, database:
        return [database.execute(it).fetchall() for it in text.split(";")][-1]

def prepare(at, harm):
    if harm == "removed":
        shutil.rmtree(at, ignore_errors=True)
    at.mkdir(parents=True, exist_ok=True)
    sql(at, "create table if not exists t(a); create table if not exists runs(a); insert into runs values (1)")
    if harm == "emptied":
        sql(at, "delete from t")
        for it in at.glob("*"):
            shutil.rmtree(it) if it.is_dir() else it.suffix == ".csv" and it.unlink()
"""
END = """
init()
handles, harm, is_plain = [], env("HARM"), bool(env("PLAIN"))
for way, writer in WRITERS.items():
    ready = tenure.remote(prepare).remote(OUT / way, harm) if is_plain else prepare(OUT / way, harm)
    handles += [tenure.checkpoint(f"{way} {it}", writer.remote, OUT / way, it, ready) for it in env("ROWS")]
tenure.get(handles)
tenure.shutdown()
def rows(at):
    in_files = [row for it in at.rglob("*.csv") for row in it.read_text().split()]
    return "".join(sorted(in_files + [it for it, in sql(at, "select a from t")]))
print(json.dumps({it: rows(OUT / it) for it in WRITERS}))
"""


@pytest.mark.parametrize("by", ["the_script", "a_plain_task"])
@pytest.mark.parametrize("harm", ["none", "removed", "emptied"])
def test_every_way_to_write_leaves_each_row_once(night, harm, by):
    night.write(HOUSE, "house.py")
    night.write("".join([START, *(CELL.format(it, way) for way, it in WAYS.items()), END]))
    environment = {"HARM": harm, "PLAIN": "1" * (by == "a_plain_task")}
    assert json.loads(night.succeed(ROWS="abc", **environment)) == dict.fromkeys(WAYS, "abc")
    assert json.loads(night.succeed(ROWS="abcd", **environment)) == dict.fromkeys(WAYS, "abcd")
    if harm == "none":
        assert computed(night.address) == sorted(f"{it} d" for it in WAYS)
