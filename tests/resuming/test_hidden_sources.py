"""A later launch must not mix old and new values, however a name reaches its inputs."""

import json
import shutil
import sys
from pathlib import Path

import pytest

from support.processes import Program
from support.scenes.nights import computed

START = """
        import random
        rng = random.Random()
        same = tenure.remote(lambda value: value)
        init()
"""


@pytest.mark.parametrize("price", ["book.price", "lambda: book.price()"], ids=["method", "control"])
def test_a_method_follows_a_source_that_its_object_has_gained(night, price):
    night.write(f"""{START}
        class Book:
            def draw(self, rng):
                return same.remote(rng.random())
            def price(self):
                return same.remote(self.shock)
        book = Book()
        book.shock = tenure.checkpoint("shock", book.draw, rng)
        print(len(set(tenure.get([book.shock, tenure.checkpoint("price", {price})]))), "shock")
    """)
    night.succeed()
    assert night.succeed() == "1 shock"


@pytest.mark.parametrize(
    "place", ["market['shock']", "price.shock", "shock"], ids=["in_a_dict", "on_a_function", "control"]
)
def test_a_name_follows_a_source_that_a_call_has_stored(night, place):
    night.write(f"""{START}
        def draw():
            global shock
            {place} = rng.random()
            return same.remote({place})
        def price():
            return same.remote({place})
        market, shock, price.shock = {{}}, None, None
        both = [tenure.checkpoint("shock", draw), tenure.checkpoint("price", price)]
        print(len(set(tenure.get(both))), "shock")
    """)
    night.succeed()
    assert night.succeed() == "1 shock"


@pytest.mark.parametrize("at_the_top", ["", "import market"], ids=["inside", "control"])
def test_a_date_in_a_module_that_the_function_imports_is_compared(night, at_the_top):
    night.write("import os\nTODAY = os.environ['CLOCK']", "market.py")
    night.write(f"""{START}
        {at_the_top}
        def price():
            import market
            return same.remote(market.TODAY)
        print(*tenure.get([tenure.checkpoint(desk, price) for desk in env("DESKS")]))
    """)
    night.succeed(CLOCK="Monday", DESKS="a")
    (launch := night.start(CLOCK="Tuesday", DESKS="ab")).exit_code()
    assert "ResumeError" in launch.stderr or launch.stdout == "Tuesday Tuesday\n"


@pytest.mark.parametrize("despite", ["__main__.ALERTS", ""], ids=["exempt", "control"])
def test_exempting_one_set_does_not_exempt_another(night, despite):
    night.write(f"""{START}
        ALERTS, DESKS = {{"aa", "bb", "cc", "dd"}}, {{"rates", "fx", "credit", "equity", "oil", "gas"}}
        def prices():
            print(len(ALERTS), file=sys.stderr)
            return same.remote([*DESKS])
        print(tenure.get(tenure.checkpoint("prices", prices)) == [*DESKS])
    """)
    night.succeed(PYTHONHASHSEED="1", DESPITE=despite)
    assert night.succeed(PYTHONHASHSEED="2", DESPITE=despite) == "True"


def resume_the_sample(tmp_path, seed="1", day="Monday"):
    copy = shutil.copytree(
        Path(__file__).with_name("samples") / "format-1-dates-and-lists", tmp_path / "copy"
    )
    return Program([sys.executable, copy / "script.txt"], tmp_path / "launch", PYTHONHASHSEED=seed, DAY=day)


@pytest.mark.parametrize("seed", ["2", "1"], ids=["another_order", "control"])
def test_a_list_over_a_set_in_format_1_keeps_each_result_with_its_item(tmp_path, seed):
    desks = json.loads(resume_the_sample(tmp_path, seed).succeed())["desks"]
    assert [*desks] == [*desks.values()]


@pytest.mark.parametrize("day", ["Tuesday", "Monday"])
def test_a_run_of_format_1_refuses_another_date(tmp_path, day):
    launch = resume_the_sample(tmp_path, day=day)
    assert (launch.exit_code(), "ResumeError" in launch.stderr) == (
        (0, False) if day == "Monday" else (1, True)
    )


@pytest.mark.parametrize("start", ["None", "rng.random()"], ids=["on_first_use", "control"])
def test_names_share_a_seeded_draw_that_is_made_on_first_use(night, start):
    night.write(f"""{START}
        rng.seed(1)
        shock = {start}
        def price():
            global shock
            if shock is None:
                shock = rng.random()
            return same.remote(shock)
        print(len(set(tenure.get([tenure.checkpoint(desk, price) for desk in env("DESKS")]))), "shock")
    """)
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1 shock"


@pytest.mark.parametrize("result", ["1000", "RUN"], ids=["count", "control"])
def test_a_name_follows_a_source_that_rewrites_a_file_and_returns_a_count(night, result):
    night.write(f"""{START}
        def draw():
            pathlib.Path(RUN + ".txt").write_text(str(rng.random()))
            return tenure.put({result})
        read = tenure.remote(lambda _: pathlib.Path(RUN + ".txt").read_text())
        drawn = tenure.get(tenure.checkpoint("shock", draw))
        desks = [tenure.checkpoint(desk, read.remote, drawn) for desk in env("DESKS")]
        print(len(set(tenure.get(desks))), "shock")
    """)
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1 shock"


WRITERS = {
    "actor_and_file": ("store.write.remote(rng.random())", "pathlib.Path(RUN + '.txt').read_text()"),
    "named_actor": (
        "store.write.remote(rng.random())",
        "tenure.get(tenure.get_actor('store').read.remote())",
    ),
    "connection": (
        "tenure.put(db.execute('update draws set shock = ?', [rng.random()]).rowcount)",
        "sqlite3.connect(RUN + '.db').execute('select * from draws').fetchone()",
    ),
    "waiting_inside": (
        "tenure.put(tenure.get(store.write.remote(rng.random())))",
        "pathlib.Path(RUN + '.txt').read_text()",
    ),
    "stream": ("tenure.put(stream.write(rng.randbytes(8)))", "pathlib.Path(RUN + '.bin').read_bytes()"),
}


@pytest.mark.parametrize(
    ("writer", "wait"),
    [*((it, "tenure.get") for it in WRITERS), ("connection", ""), ("stream", ""), ("waiting_inside", "")],
)
def test_a_name_follows_a_source_that_writes_through_an_object_and_returns_a_count(night, writer, wait):
    write, read = WRITERS[writer]
    night.write(f"""{START}
        import sqlite3
        @tenure.remote
        class Store:
            def write(self, shock):
                self.shock = shock
                return pathlib.Path(RUN + ".txt").write_text(str(shock)) and 1
            def read(self):
                return self.shock
        store, stream = Store.options(name="store").remote(), open(RUN + ".bin", "wb", 0)
        db = sqlite3.connect(RUN + ".db", isolation_level=None)
        db.execute("create table if not exists draws as select 0 as shock")
        read = tenure.remote(lambda: {read})
        {wait}(tenure.checkpoint("shock", lambda: {write}))
        print(len(set(tenure.get([tenure.checkpoint(desk, read.remote) for desk in env("DESKS")]))), "shock")
    """)
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1 shock"


def test_a_name_follows_a_source_of_a_file_whose_saved_count_was_lost(night, tmp_path):
    night.write(f"""{START}
        draw = tenure.remote(lambda: pathlib.Path(RUN + ".txt").write_text(os.urandom(8).hex()))
        read = tenure.remote(lambda: pathlib.Path(RUN + ".txt").read_text())
        tenure.get(tenure.checkpoint("shock", draw.remote))
        print(len(set(tenure.get([tenure.checkpoint(desk, read.remote) for desk in env("DESKS")]))), "shock")
    """)
    night.succeed(DESKS="")
    [file] = tmp_path.glob("run/*/values/*")
    night.succeed(DESKS="a")
    file.unlink()
    assert night.succeed(DESKS="ab") == "1 shock"


@pytest.mark.parametrize("despite", ["", "files"])
def test_a_name_after_a_source_that_has_asked_an_actor_is_kept_only_despite_files(night, despite):
    night.write(f"""{START}
        import numpy as np
        counter = tenure.remote(type("Counter", (), {{"read": lambda _: 7}})).remote()
        tenure.get(tenure.checkpoint("count", lambda: counter.read.remote()))
        print(tenure.get(tenure.checkpoint("price", lambda: same.remote(np.exp(0)))))
    """)
    assert [night.succeed(), night.succeed(DESPITE=despite)] == ["1.0", "1.0"]
    assert ("price" in computed(night.address)) == (not despite)


@pytest.mark.parametrize("launches", [["ab"], ["", "ab"]], ids=["at_once", "after_another_launch"])
def test_a_name_follows_a_source_that_had_failed_to_write_its_file(night, launches):
    night.write("""
        write = tenure.remote(lambda: pathlib.Path(RUN + ".txt").write_text(str(1 / int(os.environ["UP"]))))
        exists = tenure.remote(lambda: os.path.exists(RUN + ".txt"))
        init()
        tenure.wait([tenure.checkpoint("fx", write.remote)])
        print(*tenure.get([tenure.checkpoint(desk, exists.remote) for desk in env("DESKS")]))
    """)
    night.succeed(UP="0", DESKS="a")
    assert [night.succeed(UP="1", DESKS=it) for it in launches][-1] == "True True"


UNSEEN_FILES = {
    "os": ("", "os.symlink(str(shock), 'next'); os.rename('next', 'shock')", "os.readlink('shock')"),
    "other_names": (
        "from os import readlink as look, rename as move, symlink as tie",
        "tie(str(shock), 'next'); move('next', 'shock')",
        "look('shock')",
    ),
    "scipy": (
        "from scipy.io import hb_read, hb_write; from scipy.sparse import csc_array",
        "hb_write('shock', csc_array([[shock]]))",
        "float(hb_read('shock').sum())",
    ),
}


@pytest.mark.parametrize("case", UNSEEN_FILES)
def test_a_name_follows_a_source_whose_code_shows_no_path_and_no_write(night, case):
    importing, writing, reading = UNSEEN_FILES[case]
    night.write(f"""
        {importing}
        os.chdir(os.path.dirname(RUN)){START}
        def draw():
            shock = rng.random()
            {writing}
            return tenure.put(1)
        tenure.get(tenure.checkpoint("shock", draw))
        desks = [tenure.checkpoint(it, lambda: tenure.put({reading})) for it in env("DESKS")]
        print(len(set(tenure.get(desks))), "shock")
    """)
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1 shock"


def test_a_name_that_uses_os_for_no_file_does_not_follow_a_source(night):
    night.write(f"""{START}
        def draw():
            return tenure.put(rng.random() + os.cpu_count())
        def price():
            print("called")
            return same.remote(os.cpu_count())
        tenure.get(tenure.checkpoint("shock", draw))
        tenure.get(tenure.checkpoint("price", price))
    """)
    assert [night.succeed(), night.succeed()] == ["called", ""]
