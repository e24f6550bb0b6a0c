"""Ordinary programs keep their answers and their saved work when a launch computes some name again."""

import json
import shutil
import sys
from pathlib import Path

import pytest

from support.processes import Program
from support.scenes.nights import answer, computed

UNSEEDED = """
        import json, random
        rng = random.Random()
        same = tenure.remote(lambda value: value)
        init()
"""


@pytest.mark.parametrize("shock", ["stages['shock']", "shock"], ids=["in_the_dict", "control"])
def test_a_name_follows_a_source_that_it_finds_in_a_growing_dict(night, shock):
    night.write(f"""{UNSEEDED}
        stages = {{"base": tenure.checkpoint("base", same.remote, 1)}}
        stages["curve"] = tenure.checkpoint("curve", lambda: same.remote(stages["base"]))
        stages["shock"] = shock = tenure.checkpoint("shock", lambda: tenure.put(rng.random()))
        desks = [tenure.checkpoint(desk, lambda: same.remote({shock})) for desk in env("DESKS")]
        print(len(set(tenure.get(desks))), "shock")
    """)
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1 shock"


@pytest.mark.parametrize("path", ["tenure.get(drawn)", "drawn"], ids=["by_value", "control"])
def test_a_name_follows_a_source_that_has_rewritten_its_file(night, path):
    night.write(f"""{UNSEEDED}
        def draw():
            pathlib.Path(RUN + ".json").write_text(json.dumps(rng.random()))
            return tenure.put(RUN + ".json")
        read = tenure.remote(lambda path: pathlib.Path(path).read_text())
        drawn = tenure.checkpoint("shock", draw)
        desks = [tenure.checkpoint(desk, read.remote, {path}) for desk in env("DESKS")]
        print(len(set(tenure.get(desks))), "shock")
    """)
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1 shock"


@pytest.mark.parametrize("given", ["tenure.get(drawn)[:1]", "drawn"], ids=["by_value", "by_handle"])
def test_a_name_follows_a_source_that_cannot_be_saved_and_rewrites_its_file(night, given):
    night.write(f"""
        @tenure.remote
        def draw():
            pathlib.Path(RUN + ".txt").write_text(os.urandom(8).hex())
            return RUN + ".txt", lambda years: 0.02
        read = tenure.remote(lambda drawn: pathlib.Path(drawn[0]).read_text())
        init()
        drawn = tenure.checkpoint("shock", draw.remote)
        print(len(set(tenure.get([tenure.checkpoint(desk, read.remote, {given}) for desk in env("DESKS")]))))
    """)
    assert [night.succeed(DESKS=it) for it in ("a", "ab")] == ["1", "1"]


READS = {
    "get": "tenure.get(drawn)",
    "future": "drawn.future().result()",
    "of_a_later_task": "tenure.get(same.remote(drawn))",
    "wait": "tenure.wait([drawn]) and RUN",
    "as_completed": "next(tenure.as_completed([drawn])) and RUN",
}


@pytest.mark.parametrize("read", READS)
def test_a_name_follows_a_file_that_a_task_rewrote_in_a_launch_that_never_reached_it(night, read):
    night.write(f"""{UNSEEDED}
        @tenure.remote
        def write(stem, shock):
            pathlib.Path(stem + ".txt").write_text(str(shock))
            return stem
        read = tenure.remote(lambda path: pathlib.Path(path).read_text())
        rng.seed(env("SEED"))
        drawn = tenure.checkpoint("shock", lambda: write.remote(RUN, rng.random()))
        path = ({READS[read]}) + ".txt"
        print(len(set(tenure.get([tenure.checkpoint(desk, read.remote, path) for desk in env("DESKS")]))))
    """)
    launches = [("1", "a"), ("2", ""), ("2", "ab")]
    assert [night.succeed(SEED=seed, DESKS=desks) for seed, desks in launches] == ["1", "0", "1"]


@pytest.mark.parametrize("curve", ["lambda: 1", "1"], ids=["cannot_be_saved", "control"])
def test_a_name_follows_a_source_that_its_function_names(night, curve):
    night.write(f"""
        import functools, random
        draw = tenure.remote(lambda: {{"shock": random.random(), "curve": {curve}}})
        price = tenure.remote(lambda scenario: scenario["shock"])
        @functools.cache
        def scenario():
            return tenure.checkpoint("scenario", draw.remote)
        init()
        desks = [tenure.checkpoint(desk, lambda: price.remote(scenario())) for desk in env("DESKS")]
        print(len(set(tenure.get(desks))), "shock")
    """)
    night.succeed(DESKS="a")
    assert night.succeed(DESKS="ab") == "1 shock"


@pytest.mark.parametrize("at_the_top", ["", "settings.load()"], ids=["in_the_function", "control"])
def test_a_module_that_the_function_prepares_is_not_imported_unprepared(night, at_the_top):
    night.write("VALUES = {}\ndef load(): VALUES['bump'] = 5", "settings.py")
    night.write("import settings\nBUMP = settings.VALUES.get('bump', 0)", "model.py")
    night.write(f"""
        import settings
        {at_the_top}
        def stage(number):
            settings.load()
            import model
            return tenure.put(model.BUMP + number)
        init()
        print(tenure.get([tenure.checkpoint(str(it), stage, it) for it in range(int(env("STAGES")))]))
    """)
    night.succeed(STAGES="2")
    assert night.succeed(STAGES="4") == "[5, 6, 7, 8]"


@pytest.mark.parametrize("dies", ["1", ""], ids=["dies", "control"])
def test_a_run_resumes_after_a_launch_that_computed_a_name_again_and_died(night, dies):
    night.write("""
        @tenure.remote
        def download():
            if os.environ.get("DOWN"):
                raise ConnectionError
            return 5
        @tenure.remote
        def add_up(handles):
            try:
                return sum(tenure.get(handles))
            except ConnectionError:
                return 0
        init()
        total = tenure.get(tenure.checkpoint("total", add_up.remote, [tenure.checkpoint("fx", download.remote)]))
        if not env("DIES"):
            print(tenure.get(tenure.checkpoint("report", square.remote, total)))
    """)
    night.succeed(DOWN="1")
    night.succeed(DIES=dies)
    assert answer(night) == "25"


UNCHANGED = {
    "counter_on_a_function": ("def note(): note.calls += 1\nnote.calls = 0", "note()"),
    "pydantic_model": (
        "import pydantic\nclass Market(pydantic.BaseModel): a: int; b: int; c: int; d: int\n"
        "market = Market(a=1, b=2, c=3, d=4)",
        "market.a",
    ),
    "constrained_model": (
        "import pydantic\nclass Leg(pydantic.BaseModel):\n"
        "    size: pydantic.PositiveInt = 1; desk: str = pydantic.Field('fx', pattern='fx'); next: 'Leg | None' = None",
        "Leg()",
    ),
    "struct": ("import msgspec\nclass Book(msgspec.Struct): trades: list = []", "Book()"),
    "library_by_its_name": (
        "import importlib",
        "getattr(importlib.import_module('math'), 'pi'), 'a' in sys.modules",
    ),
    "typed_dict": (
        "import typing\nclass Market(typing.TypedDict): a: int; b: int; c: int; d: int",
        "Market(a=1, b=2, c=3, d=4)",
    ),
    "control": ("market = dict(a=1, b=2, c=3, d=4)", "market['a']"),
}


@pytest.mark.parametrize("case", UNCHANGED)
def test_an_unchanged_program_loads_its_names(night, case):
    definitions, use = UNCHANGED[case]
    night.write(f"""
{definitions}
def stage(number):
    print("called", file=sys.stderr)
    {use}
    return tenure.put([number, number])
init()
print(tenure.get([tenure.checkpoint(str(it), stage, it) for it in range(2)]))
""")
    first = night.succeed(PYTHONHASHSEED="1")
    second = night.start(PYTHONHASHSEED="2")
    assert (second.succeed().strip(), computed(night.address)) == (first, [])
    assert second.stderr == "called\n" * 2 * (case == "counter_on_a_function")


@pytest.mark.parametrize("call", ["tenure.checkpoint('a', stage)", "stage()"], ids=["inside", "control"])
def test_a_map_over_deep_items_runs_inside_a_checkpoint(night, call):
    night.write(f"""
        import functools
        class Coupon:
            def __init__(self, previous, number):
                self.previous, self.number = previous, number
        last = tenure.remote(lambda coupon: coupon.number)
        def stage():
            return last.map([functools.reduce(Coupon, range(200), None)])
        init()
        try:
            print(tenure.get({call}))
        except RecursionError:
            print("too deep")
    """)
    assert night.succeed() == "[199]"


@pytest.mark.parametrize("call", ["look_up.map([1, 2])", "look_up.remote(1)"], ids=["maps", "control"])
def test_a_variable_is_read_once_for_all_maps(night, call):
    counting = """
        import sys
        reads = []
        class Table:
            def __reduce__(self):
                if "_resume" in sys._getframe(1).f_globals["__name__"]:  # Sending a task reads it too.
                    reads.append(1)
                return Table, ()
    """
    night.write(counting, "tables.py")
    night.write(f"""
        import tables
        table = tables.Table()
        look_up = tenure.remote(lambda key: bool(table))
        init()
        tenure.local("tables.reads")
        tenure.get([tenure.checkpoint(str(it), lambda: {call}) for it in range(40)])
        print(len(tables.reads))
    """)
    assert int(night.succeed()) < 20


@pytest.mark.parametrize("gather", ["iter", "list"], ids=["in_one_loop", "control"])
def test_sources_that_cannot_be_saved_still_run_side_by_side(night, gather):
    night.write(f"""
        @tenure.remote
        def fit():
            trace.note(mark := "fit" + os.environ["LAUNCH"])
            deadline = time.monotonic() + 15
            while trace.count(mark) < 2 and time.monotonic() < deadline:
                time.sleep(0.05)
            return trace.count(mark), lambda years: 0.02
        at_once = tenure.remote(lambda curve: curve[0])
        init()
        curves = {gather}(tenure.checkpoint(f"curve {{it}}", fit.remote) for it in range(2))
        print(tenure.get([tenure.checkpoint(str(at), at_once.remote, it) for at, it in enumerate(curves)]))
    """)
    assert [night.succeed(LAUNCH=it) for it in "12"] == ["[2, 2]"] * 2


HALF_SAVED = """
        @tenure.remote
        def price(trade, day):
            trace.note("price")
            if trade == 3 and os.environ.get("DOWN"):
                raise ConnectionError(STARTED)
            return day
        init()
"""
STAGES = {
    "batch": "tenure.checkpoint('a', lambda: price.map(range(4), day=day, chunksize=1))",
    "names": "[tenure.checkpoint(str(it), price.remote, it, day) for it in range(4)]",
}


def write_half_saved(night, stage, started="0"):
    """A launch with `DOWN` saves three results of four, and waits to be killed."""
    night.write(f"""{HALF_SAVED}
        STARTED, day = {started}, tenure.put(int(env("DAY", 1)))
        prices = {STAGES[stage]}
        if env("DOWN"):
            signal.pause()
        if isinstance(prices, list):
            tenure.wait(prices, num_returns=4)
        print(tenure.get(prices))
    """)
    first = night.start(DOWN="1")
    night.wait_until_saved(3)
    first.process.kill()
    first.process.wait()


@pytest.mark.parametrize("days", ["21", "1"], ids=["wrong_day", "control"])
@pytest.mark.parametrize("stage", STAGES)
def test_a_launch_with_the_wrong_date_behind_a_handle_leaves_the_run_as_it_was(night, stage, days):
    write_half_saved(night, stage)
    assert [answer(night, DAY=it) for it in days][-1] == "[1, 1, 1, 1]"


@pytest.mark.parametrize("started", ["time.time()", "0"], ids=["differs", "control"])
def test_an_input_that_is_exempt_costs_no_saved_value_of_a_batch(night, trace, started):
    write_half_saved(night, "batch", started)
    night.succeed(DESPITE="__main__.STARTED")
    assert trace.count("price") <= 5


@pytest.mark.parametrize(("order", "place"), [("db, day", 1), ("day, db", 2)], ids=["first", "control"])
def test_an_input_that_is_exempt_costs_no_saved_value_as_an_argument(night, trace, order, place):
    night.write(f"""
        import sqlite3
        db, day = sqlite3.connect(":memory:"), 3
        init()
        print(tenure.get(tenure.checkpoint("a", lambda {order}: square.remote(day), {order})))
    """)
    for _ in range(2):
        night.succeed(DESPITE=f"argument {place}")
    assert trace.count("square") == 1


@pytest.mark.parametrize("order", ["321", "123"], ids=["another_order", "control"])
def test_names_that_seed_for_themselves_are_loaded_in_any_order(night, trace, order):
    night.write("""
        import random
        def stage(name):
            random.seed(name)
            return square.remote(random.random())
        init()
        random.seed(0)
        tenure.get([tenure.checkpoint(it, stage, it) for it in env("ORDER")])
    """)
    night.succeed(ORDER="123")
    night.succeed(ORDER=order)
    assert trace.count("square") == 3


@pytest.mark.parametrize(
    "build", ["sqlite3.connect", "lambda it: sqlite3.connect(it)"], ids=["connect", "control"]
)
def test_a_name_with_a_connection_for_each_worker_is_loaded(night, trace, build):
    night.write(f"""
        import sqlite3
        init()
        db = tenure.per_worker({build}, ":memory:")
        query = tenure.remote(lambda db: trace.note("query"))
        tenure.get(tenure.checkpoint("a", lambda: query.remote(db)))
    """)
    for _ in range(2):
        night.succeed()
    assert trace.count("query") == 1


def resume_the_sample(tmp_path, seed):
    copy = shutil.copytree(
        Path(__file__).with_name("samples") / "format-1-sets-and-frames", tmp_path / "sample"
    )
    launch = Program([sys.executable, copy / "script.txt"], tmp_path / "launch", PYTHONHASHSEED=seed)
    return json.loads(launch.succeed())


@pytest.mark.parametrize("seed", ["2", "1"], ids=["another_order", "control"])
def test_a_batch_over_a_set_in_format_1_keeps_each_result_with_its_item(tmp_path, seed):
    desks = resume_the_sample(tmp_path, seed)["desks"]
    assert [*desks] == [*desks.values()]


@pytest.mark.parametrize("frame", ["read", "built"], ids=["from_a_file", "control"])
def test_format_1_is_used_for_a_frame(tmp_path, frame):
    resume_the_sample(tmp_path, "1")
    assert frame not in computed(tmp_path / "sample/run")


def test_a_checkpoint_may_use_objects_whose_classes_have_no_module(night, trace):
    """SWIG's pointers have none in QuantLib 1.34 to 1.40. One that cannot be read is never taken for equal."""
    model = """
        def refuse(_): raise TypeError("cannot pickle a pointer")
        exec("Pointer = type('Pointer', (), {'__reduce__': refuse})", namespace := {"refuse": refuse})
        POINTER = namespace.pop("Pointer")()
        def has_module(): return hasattr(type(POINTER), "__module__")
        """
    night.write(model, "model.py")
    night.write("""
        import model
        init()
        print(tenure.get(tenure.checkpoint("plain", square.remote, 3)))
        def read(): return trace.note("read"), model.has_module()
        print(tenure.get(tenure.checkpoint("pointer", lambda: tenure.put(read()[1]))))
    """)
    assert [night.succeed().split() for _ in range(2)] == [["9", "False"]] * 2
    assert (trace.count("square"), trace.count("read")) == (1, 2)
