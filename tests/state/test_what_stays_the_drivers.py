"""What the driver's import has made, and what an argument's code keeps, as in one process."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import local, send

pytestmark = REPRODUCTION

PRELUDE = """
import importlib, os, pathlib
import tenure

os.chdir(os.path.dirname(__file__))
tenure.init(num_cpus=1, object_store_memory=64 << 20)
"""

BATCH = """
import functools, random, uuid
import tenure

RUN, GENERATOR = {made}, random.Random()

def logged(function):
    @functools.wraps(function)
    def wrapper():
        return function()
    return wrapper

@tenure.remote
def plain(columns=("bid", "ask")):
    return RUN

@tenure.remote
@logged
def wrapped():
    return RUN

@tenure.remote
def with_a_default(options={{}}):
    return RUN

@tenure.remote
def with_a_generator():
    GENERATOR.random()
    return RUN

@tenure.remote
def draw():
    return GENERATOR.random()
"""


@pytest.fixture
def run(script, tmp_path):
    def run(source: str, made: str = "1") -> list[str]:
        (tmp_path / "batch.py").write_text(BATCH.format(made=made))
        (program := script(PRELUDE + textwrap.dedent(source))).succeed()
        return program.stdout.split()

    return run


@pytest.mark.parametrize(
    ("task", "made"),
    [
        *(
            pytest.param(it, "uuid.uuid4().hex", id=it)
            for it in ("plain", "wrapped", "with_a_default", "with_a_generator")
        ),
        pytest.param("with_a_default", "'monday'", id="control"),
    ],
)
def test_a_decorated_task_has_the_drivers_id_of_the_run(run, task, made):
    drivers, tasks = run(f"import batch; print(batch.RUN, tenure.get(batch.{task}.remote()))", made)
    assert tasks == drivers


@pytest.mark.parametrize("task", ["plain", "with_a_default"])
def test_a_decorated_task_runs_the_new_code_after_a_reload(run, task):
    answers = run(f"""
        import batch

        print(tenure.get(batch.{task}.remote()))
        source = pathlib.Path("batch.py")
        source.write_text(source.read_text().replace("return RUN", "return RUN + 10"))
        importlib.reload(batch)
        print(tenure.get(batch.{task}.remote()))
        tenure.shutdown(), tenure.init(num_cpus=1, object_store_memory=64 << 20)
        print(tenure.get(batch.{task}.remote()))
    """)
    assert answers == ["1", "11", "11"]


def test_a_decorated_task_draws_from_what_the_driver_has_seeded(run):
    drivers, tasks = run("""
        import batch

        batch.GENERATOR.seed(7)
        drawn = tenure.get(batch.draw.remote())
        print(batch.GENERATOR.random(), drawn)
    """)
    assert tasks == drivers


@pytest.mark.parametrize("first", ["price", pytest.param("profit", id="control")])
def test_a_default_is_not_what_an_earlier_task_has_put_in_its_place(run, first):
    answers = run(f"""
        BASE = {{"rate": 1}}
        MARKET = {{"curve": BASE}}

        def price():
            return MARKET["curve"]["rate"]

        def profit(base=BASE):
            return price() - base["rate"]

        @tenure.remote
        def under(rate, measure):
            MARKET["curve"] = {{"rate": rate}}
            return measure()

        tenure.get(under.remote(5, {first}))
        print(tenure.get(under.remote(7, profit)))
    """)
    assert answers == ["6"]


@pytest.mark.parametrize("rate", [pytest.param(1, id="equal"), pytest.param(2, id="control")])
def test_a_put_keeps_its_object_after_the_global_has_been_given_another(run, rate):
    answers = run(f"""
        CURVE = {{"rate": 1}}
        before = tenure.put(lambda curve=CURVE: curve["rate"])
        CURVE = {{"rate": {rate}}}

        @tenure.remote
        def bump(read):
            CURVE["rate"] += 1
            return read()

        print(tenure.get(bump.remote(before)))
    """)
    assert answers == ["1"]


REMEDIES = {
    "test_a_put_keeps_its_object_after_the_global_has_been_given_another[equal]": local("__main__.CURVE"),
    **{
        f"test_a_decorated_task_has_the_drivers_id_of_the_run[{it}]": send("batch.RUN")
        for it in ("plain", "wrapped", "with_a_default", "with_a_generator")
    },
    "test_a_decorated_task_draws_from_what_the_driver_has_seeded": send("batch.GENERATOR"),
}
