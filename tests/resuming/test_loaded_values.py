"""A loaded value behaves as the one that was saved."""

import shutil
import sys
import textwrap
from pathlib import Path

import pytest

from support.processes import Program
from support.scenes.nights import answer, computed

# A program that has not changed at all gives another answer when it resumes

CURVES = """
class Curve:
    def rate(self):
        return BUMP

build, price, BUMP, prices = tenure.remote(lambda: Curve()), tenure.remote(lambda it: it.rate()), 0, []
init()
"""


@pytest.mark.parametrize("curve", ["curve", pytest.param("tenure.get(curve)", id="control")])
def test_the_methods_of_a_saved_put_value_have_the_globals_of_each_call(night, curve):
    night.write(CURVES + textwrap.dedent(f"""
        curve = tenure.checkpoint("curve", lambda: tenure.put(Curve()))
        for BUMP in 1, 2:
            prices.append(price.remote({curve}))
        print(tenure.get(prices))
        """))  # fmt: skip
    assert night.succeed() == "[1, 2]"
    assert answer(night) == "[1, 2]"


@pytest.mark.parametrize("pause", [0, pytest.param(3, id="control_saved_in_two_files")])
def test_a_saved_result_does_not_get_the_globals_of_its_neighbour_in_the_file(night, pause):
    night.write(CURVES + textwrap.dedent(f"""
        tenure.get([square.remote(it) for it in range(4)])
        for BUMP in range(1, 6):
            prices.append(price.remote(tenure.checkpoint(f"curve/{{BUMP}}", build.remote)))
            time.sleep({pause} / 2)
        print(tenure.get(prices))
        """))  # fmt: skip
    assert night.succeed() == "[1, 2, 3, 4, 5]"
    assert answer(night) == "[1, 2, 3, 4, 5]"


@pytest.mark.parametrize("missing", ["object()", pytest.param("None", id="control")])
def test_a_modules_sentinel_in_a_saved_value_is_still_that_sentinel(night, missing):
    night.write(f"MISSING = {missing}", "market.py")
    night.write("""
        import market
        init()
        quotes = tenure.checkpoint("quotes", lambda: tenure.put([1.5, market.MISSING]))
        print(sum(it is not market.MISSING for it in tenure.get(quotes)))
        """)
    assert night.succeed() == "1"
    assert answer(night) == "1"


@pytest.mark.parametrize("cancels", [True, pytest.param(False, id="control")])
def test_cancelling_a_saved_checkpoint_cancels_no_other(night, cancels):
    night.write(f"""
        init()
        first, *others = [tenure.checkpoint(str(it), square.remote, it) for it in range(9)]
        if {cancels} and tenure.get_runtime_context().resumed:
            tenure.cancel(first)
        print(tenure.get(others))
        """)
    assert night.succeed() == night.succeed()


# Ordinary programs that can never resume. Each is launched twice, with nothing changed.

UNCHANGED = {
    "class_defined_after_the_first_checkpoint": """
        first = tenure.checkpoint("a", tenure.put, 1)
        @dataclasses.dataclass
        class Report:
            total: int
        print(tenure.get([first, tenure.checkpoint("b", tenure.put, Report(2))]))
        """,
    "control_of_a_class_defined_before_it": """
        @dataclasses.dataclass
        class Report:
            total: int
        first = tenure.checkpoint("a", tenure.put, 1)
        print(tenure.get([first, tenure.checkpoint("b", tenure.put, Report(2))]))
        """,
    "argument_with_a_cached_property": """
        class Book:
            @functools.cached_property
            def size(self): return 3
        book = Book()
        print(tenure.get([tenure.checkpoint(it, lambda book: square.remote(book.size), book) for it in "ab"]))
        """,
    "control_of_a_plain_property": """
        class Book:
            @property
            def size(self): return 3
        book = Book()
        print(tenure.get([tenure.checkpoint(it, lambda book: square.remote(book.size), book) for it in "ab"]))
        """,
    "handle_that_is_named_after_its_submission": """
        curve = square.remote(2)
        tenure.checkpoint("curve", lambda: curve)
        print(tenure.get(tenure.checkpoint("price", square.remote, curve)))
        """,
    "checkpoint_that_picks_one_of_the_others": """
        fits = [tenure.checkpoint(f"fit/{it}", square.remote, it) for it in (2, 3)]
        best = tenure.checkpoint("best", lambda: min(fits, key=tenure.get))
        print(tenure.get([tenure.checkpoint(f"risk/{at}", square.remote, it) for at, it in enumerate(fits)]))
        """,
    "module_on_a_later_path": """
        first = tenure.checkpoint("a", tenure.put, 1)
        sys.path.append(os.path.join(os.path.dirname(__file__), "later"))
        import reports
        print(tenure.get([first, tenure.checkpoint("b", tenure.put, reports.Report(2))]))
        """,
    "numba_function": """
        import numba
        @numba.njit
        def kernel(x): return x * x
        print(tenure.get(tenure.checkpoint("a", tenure.remote(lambda: kernel(3)).remote)))
        """,
    "scipy_distribution_as_an_argument": """
        from scipy import stats
        print(tenure.get(tenure.checkpoint("a", tenure.remote(lambda it: it.cdf(0)).remote, stats.norm(0, 1))))
        """,
    "dict_made_from_a_set": """
        LIMITS = {it: len(it) for it in {"rates", "fx", "credit", "equities", "commodities"}}
        print(tenure.get(tenure.checkpoint("a", lambda: square.remote(LIMITS["fx"]))))
        """,
}


@pytest.mark.parametrize("case", UNCHANGED)
def test_an_unchanged_program_resumes(night, case):
    night.write("import collections\nReport = collections.namedtuple('Report', 'total')", "later/reports.py")
    night.write("import dataclasses, functools\ninit()\n" + textwrap.dedent(UNCHANGED[case]))
    first = night.succeed(PYTHONHASHSEED="1")
    assert answer(night, PYTHONHASHSEED="2") == first


def test_control_the_first_saved_run_is_resumed_extended_and_resumed_again(tmp_path):
    copy = shutil.copytree(Path(__file__).with_name("samples") / "format-1", tmp_path / "sample")
    for new in [f"prix/é {it}" for it in (4, 5, 6)], []:
        launch = Program([sys.executable, copy / "script.txt"], tmp_path / "launch", COUNT="7")
        assert (launch.succeed(), launch.stderr) == ("resumed, and called 7 functions\n", "")
        assert computed(copy / "run") == new
