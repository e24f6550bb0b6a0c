"""No two calls are given the same numbers by the copies of one generator, wherever the script keeps it."""

import textwrap

import pytest

pytestmark = pytest.mark.by_version

START = """
import random, numpy as np, tenure
tenure.init(num_cpus=1)
KINDS = random.Random, np.random.RandomState, np.random.default_rng

def afresh(function, *args):
    return tenure.get(tenure.remote(max_calls=1)(function).remote(*args))

def is_refused(call, name="__main__.rng"):
    try:
        call()
    except tenure.exceptions.StateError as error:
        return f'tenure.local("{name}' in str(error)
    return False

def draw():
    return rng.random()

class Model:
    def draw(self):
        return rng.random()
"""


def run(script, source):
    script(START + textwrap.dedent(source)).succeed()


CALLS = {
    "a global": "afresh(draw)",
    "the driver draws in between": "(draw(), draw(), afresh(draw))",
    "an argument's method": "afresh(lambda it: it.draw(), Model())",
    "a put value's method": "afresh(lambda it: tenure.get(it[0]).draw(), [tenure.put(Model())])",
    "a child": "afresh(lambda: afresh(draw))",
    "a batch": "tenure.get(tenure.remote(lambda _: draw()).map([1]))",
    "an executor": "tenure.Executor(2).submit(draw).result()",
}


@pytest.mark.parametrize("call", CALLS)
def test_the_first_draw_from_a_copy_of_the_scripts_generator_is_refused(script, call):
    source = f"""
        for kind in KINDS:
            rng = kind(42)
            assert is_refused(lambda: {CALLS[call]}), kind
        """
    run(script, source)


def test_workers_do_not_repeat_the_draws_of_a_per_worker_object(script):
    source = """
        for kind in KINDS:
            seeded, unseeded = (tenure.per_worker(lambda seed: [kind(seed)], it) for it in (42, None))
            assert is_refused(lambda: afresh(lambda it: it[0].random(), seeded), "")
            assert len({afresh(lambda it: it[0].random(), unseeded) for _ in range(2)}) == 2
        """
    run(script, source)


def test_tasks_may_seed_the_scripts_generator_or_be_sent_it(script):
    source = """
        for kind in KINDS[:2]:
            rng, task = kind(42), tenure.remote(lambda seed: rng.seed(seed) or draw())
            for seed in 42, 42, 1:
                assert afresh(lambda seed: rng.seed(seed) or draw(), seed) == kind(seed).random()
                assert tenure.get(task.remote(seed)) == kind(seed).random()
        tenure.send("__main__.rng")
        for kind in KINDS:
            for _ in range(2):  # Each scenario is meant to have the same numbers.
                rng, task = kind(42), tenure.remote(draw)
                assert [tenure.get(task.remote()) for _ in range(4)] == [draw()] * 4
        for kind in KINDS[:2]:
            rng = kind(42)
            for seed in 1, 2, 1:
                rng.seed(seed)
                assert afresh(draw) == kind(seed).random()
        rng, task = random.Random(), tenure.remote(draw)
        for _ in range(4):
            rng.seed(42)
            assert tenure.get(task.remote()) == random.Random(42).random()
        """
    run(script, source)


def test_each_worker_goes_on_with_a_local_generator(script):
    source = """
        tenure.local("__main__.rng")
        for kind in KINDS:
            rng, task = kind(42), tenure.remote(draw)
            assert afresh(draw) == afresh(draw)
            assert [tenure.get(task.remote()) for _ in range(4)] == [draw() for _ in range(4)]
        """
    run(script, source)


@pytest.mark.parametrize(
    ("rng", "get", "set_"),
    [("np.random", "get_state", "set_state"), ("random", "getstate", "setstate")],
    ids=["numpy", "random"],
)
def test_a_draw_counts_beside_a_seed_that_does_not_cover_it(script, rng, get, set_):
    source = f"""
        def after_a_seed_was_taken_back():
            state = {rng}.{get}()
            {rng}.seed(2)
            {rng}.{set_}(state)
            return {rng}.random()

        def before_a_seed():
            return {rng}.random(), {rng}.seed(2)

        for task in after_a_seed_was_taken_back, before_a_seed:
            tenure.setup({rng}.seed, 1)
            assert is_refused(lambda: afresh(task), ""), task
        """
    run(script, source)


def test_a_tasks_seed_for_a_global_generator_does_not_reach_the_next_task(script):
    source = """
        for module in random, np.random:
            seed, take = tenure.remote(lambda: module.seed(0)), tenure.remote(lambda: module.random())
            assert len({tenure.get(seed.remote()) or tenure.get(take.remote()) for _ in range(4)}) == 4
        """
    run(script, source)
