"""A library's generators, readers and settings, in the script and in caches."""

import textwrap

import pytest

START = """
import os, tenure, desk
tenure.init(num_cpus=1)
get = tenure.get

def outcome(function, *args):
    try:
        return get(tenure.remote(function).remote(*args))
    except tenure.exceptions.StateError as error:
        return error.variables
"""


@pytest.fixture
def run(script, tmp_path):
    def run(desk, source):
        (tmp_path / "desk.py").write_text(textwrap.dedent(desk))
        script(START + textwrap.dedent(source)).succeed()

    return run


def test_each_task_has_its_own_stream_of_the_scripts_generator_with_no_seed(run):
    source = """
        import numpy
        rng = numpy.random.default_rng()
        task = tenure.remote(lambda _: rng.random())
        draws = [get(task.remote(0)) for _ in range(8)] + [outcome(lambda: rng.random()) for _ in range(3)]
        draws += [rng.random(), *get(task.map(range(5))), *get([task.options(max_calls=1).remote(0) for _ in range(2)])]
        assert len(set(draws)) == 19, draws
        """
    run("", source)


def test_a_large_seed_is_not_taken_for_none(run):
    source = "rng = __import__('numpy').random.default_rng(3**80); assert outcome(lambda: rng.random()) == ['__main__.rng']"
    run("", source)


@pytest.mark.parametrize(
    ("make", "take"),
    [
        ("csv.DictReader(['a', '1', '2', '3', '4', '5', '6'])", "next(source())"),
        (
            "pandas.read_csv(io.BytesIO(b'a\\n' + b'1\\n' * 3 + b'2\\n' * 9), chunksize=2)",
            "next(source()).a.sum()",
        ),
    ],
    ids=["csv", "pandas"],
)
def test_a_librarys_object_with_a_native_part_is_not_half_undone(run, make, take):
    desk = f"import csv, functools, io, pandas\nsource = functools.cache(lambda: {make})\ndef take(): return {take}"
    source = """
        outcome(lambda: desk.source() and None)
        first, *others = (outcome(desk.take) for _ in range(4))
        assert others == [first] * 3, (first, others)
        """
    run(desk, source)


def test_a_task_has_the_scripts_settings_of_polars(run):
    source = """
        import polars
        polars.Config.set_tbl_rows(2)
        def show(): return str(polars.DataFrame({"size": range(9)}))
        assert outcome(show) == show()
        """
    run("", source)
