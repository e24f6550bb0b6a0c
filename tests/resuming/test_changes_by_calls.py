"""A function that changes something is called in every launch, and its tasks are not run again."""

import pytest

from support.scenes.nights import answer, computed

pytestmark = pytest.mark.by_version


@pytest.mark.parametrize("total", ["lambda: tenure.put(sum(drawn))", "lambda it: tenure.put(sum(it)), drawn"])
@pytest.mark.parametrize("was_read", ["1", ""], ids=["read_before", "not_read_before"])
def test_no_checkpoint_reads_a_list_that_lacks_what_skipped_calls_appended(night, total, was_read):
    night.write(f"""
        drawn = []
        def stage(number):
            drawn.append(number)
            return tenure.put(number)
        init()
        tenure.get([tenure.checkpoint(str(it), stage, it) for it in (1, 2)])
        if env("TOTAL", "1"):
            print(tenure.get(tenure.checkpoint("total", {total})))
    """)
    night.succeed(TOTAL=was_read)
    assert [answer(night), answer(night)] == ["3", "3"]


SEEDINGS = {
    "python": ("random.seed(int(name))", "random.random()", 0),
    "numpy": ("np.random.seed(int(name))", "np.random.rand()", 0),
    "variable": ("rng.seed(name)", "rng.random()", 0),
    "from_its_own_draw": ("random.seed(random.random())", "random.random()", 2),
    "after_a_draw": ("first = np.random.rand(); np.random.seed(int(name))", "first", 2),
    "after_other_calls": ("name = name.strip(); time.sleep(0); random.seed(name)", "random.random()", 0),
    "in_a_branch": ("if name.isdigit(): np.random.seed(int(name))", "np.random.rand()", 0),
    "imported_inside": ("from numpy.random import seed; seed(int(name))", "np.random.rand()", 0),
    "in_a_branch_not_taken": ("if not name: np.random.seed(1)", "np.random.rand()", 2),
    "and_set_back": ("old = random.getstate(); random.seed(1); random.setstate(old)", "random.random()", 2),
}


def test_only_names_that_seed_before_they_draw_are_loaded_in_another_order(night):
    stages = [
        f"def {case}(name):\n    {seed}\n    return tenure.put({draw})"
        for case, (seed, draw, _) in SEEDINGS.items()
    ]
    night.write(
        "\n".join(stages)
        + f"""
import random, numpy as np
init()
for stage in {", ".join(SEEDINGS)}:
    random.seed(0), np.random.seed(0), (rng := random.Random(0))
    print(tenure.get([tenure.checkpoint(stage.__name__ + it, lambda: stage(it)) for it in env("ORDER")]), random.random())
"""
    )
    night.succeed(ORDER="12")
    assert night.succeed(ORDER="21") == night.succeed(ORDER="21", RUN=f"{night.address}-unbroken")
    again = [name[:-1] for name in computed(night.address)]
    assert [again.count(it) for it in SEEDINGS] == [it for *_, it in SEEDINGS.values()]


FIRST_USES = {
    "large_table": ("functools.cache(lambda: list(range(100_000)))", "len(market())"),
    "handle": ("functools.cache(lambda: tenure.put(3))", "market()"),
    "setting": ("lambda: os.environ.setdefault('MODEL', '3')", "int(market())"),
}


@pytest.mark.parametrize("case", FIRST_USES)
def test_a_call_that_is_made_again_for_its_changes_costs_no_other_name(night, trace, case):
    definition, use = FIRST_USES[case]
    night.write(f"""
        import functools
        market = {definition}
        init()
        first = tenure.checkpoint("first", lambda: square.remote({use}))
        print(tenure.get([tenure.checkpoint(it, lambda _: square.remote({use}), first) for it in "ab"] + [first]))
    """)
    assert (night.succeed(), trace.count("square")) == (night.succeed(), 3)
    assert trace.count("square") <= 4


def test_a_random_handle_that_a_call_keeps_in_a_cache_has_one_value(night):
    night.write("""
        import functools
        shock, same = functools.cache(lambda: tenure.put(os.getpid())), tenure.remote(lambda it: it)
        init()
        print(len({*tenure.get([tenure.checkpoint(it, lambda: same.remote(shock())) for it in env("NAMES")])}))
    """)
    assert [night.succeed(NAMES=it) for it in ("ab", "abc")] == ["1", "1"]


def test_a_long_list_that_grows_with_each_name_is_compared(night):
    night.write("""
        init()
        results = [tenure.checkpoint("start", tenure.put, 0)]
        for it in range(300):
            results.append(tenure.checkpoint(str(it), lambda: print("call", file=sys.stderr) or tenure.put(len(results))))
        results[7] = tenure.checkpoint(env("BUMP") + " bump", tenure.put, int(env("BUMP")))
        print(tenure.get(tenure.checkpoint("end", lambda: square.remote(results[7]))))
    """)
    assert night.succeed(BUMP="2") == "4"
    second = night.start(BUMP="3")
    assert (second.succeed(), "call\n" in second.stderr) == ("9\n", False)


def test_a_change_to_a_module_that_an_earlier_skipped_call_imported_is_made(night):
    night.write("RATE, SEEDS = 1, [5, 6, 7]", "model.py")
    night.write("""
        def rate():
            import model
            return tenure.put(model.RATE)
        def draw():
            import model
            return tenure.put(model.SEEDS.pop())
        init()
        tenure.get(tenure.checkpoint("rate", rate))
        print(tenure.get([tenure.checkpoint(it, draw) for it in env("NAMES")]))
    """)
    assert [night.succeed(NAMES=it) for it in ("ab", "abc")] == ["[7, 6]", "[7, 6, 5]"]


@pytest.mark.parametrize("at_the_top", ["import numpy", ""])
def test_a_call_that_imports_and_seeds_numpys_generator_leaves_it_seeded(night, at_the_top):
    night.write(f"""
        {at_the_top}
        def draw(name):
            import numpy as np
            if name == "a":
                np.random.seed(1)
            return tenure.put(np.random.randint(1000))
        init()
        print(tenure.get([tenure.checkpoint(it, draw, it) for it in env("NAMES")]))
    """)
    assert [night.succeed(NAMES=it) for it in ("ab", "abc")] == ["[37, 235]", "[37, 235, 908]"]


@pytest.mark.parametrize("module", ["random", "np.random"])
def test_a_skipped_call_that_seeds_after_other_calls_leaves_the_generator_seeded(night, module):
    night.write(f"""
        import random, numpy as np
        def draw(name):
            if name.startswith("a"):
                {module}.seed(1)
            return tenure.put({module}.random())
        init()
        print(tenure.get([tenure.checkpoint(it, draw, it) for it in env("NAMES")]))
    """)
    night.succeed(NAMES="ab")
    assert night.succeed(NAMES="abc") == night.succeed(NAMES="abc", RUN=f"{night.address}-unbroken")


def test_a_skipped_call_leaves_the_warning_filter_that_it_had_set(night):
    night.write("""
        import warnings
        def load():
            return tenure.put(warnings.simplefilter("error"))
        def converges():
            try:
                return tenure.put(not warnings.warn("The fit has not converged."))
            except Warning:
                return tenure.put(False)
        init()
        tenure.get(tenure.checkpoint("load", load))
        print(tenure.get([tenure.checkpoint(it, converges) for it in env("NAMES")]))
    """)
    assert [night.succeed(NAMES=it) for it in ("a", "ab")] == ["[False]", "[False, False]"]


def test_a_skipped_call_leaves_the_folder_that_it_had_put_on_the_path(night):
    night.write("""
        init()
        tenure.get(tenure.checkpoint("load", lambda: tenure.put(sys.path.append(RUN + "-plugins"))))
        print(RUN + "-plugins" in sys.path)
    """)
    assert [night.succeed(), night.succeed()] == ["True"] * 2
