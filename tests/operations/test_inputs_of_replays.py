"""`replay` gives a task the inputs that it had."""

import pytest

from support.scenes.client_programs import answer as answer

# `replay` runs the item in which a failure began

REPLAY = """
    import operator

    ran_here = []  # A worker adds to its own copy.

    @tenure.remote
    def invert(number):
        ran_here.append(number)
        return 1 / number

    double = tenure.remote(lambda it: 2 * it)

    def replayed():
        inverses = invert.map([4, 0, 5], chunksize={size})
        tenure.wait([failed := {failed}])
        try:
            tenure.replay(failed)
        except Exception as error:
            return type(error).__name__, ran_here

    report(replayed)
"""


@pytest.mark.parametrize(
    ("size", "failed"),
    [(None, "inverses[1]"), (3, "double.map(inverses)[1]"), (3, "inverses.reduce(operator.add)")],
    ids=["default_parts", "following_batch", "reduction"],
)
def test_replay_runs_the_item_in_which_a_failure_began(answer, size, failed):
    assert answer(REPLAY.format(size=size, failed=failed)) == ["ZeroDivisionError", [0]]


def test_control_replay_runs_a_failed_item_of_a_longer_part(answer):
    assert answer(REPLAY.format(size=3, failed="inverses[1]")) == ["ZeroDivisionError", [0]]


DIAMOND = """
    load = tenure.remote(lambda: list(range(3000, 0, -1)))
    spread = tenure.remote(lambda ranked, prices: prices[0] - ranked[0])

    @tenure.remote
    def rank(prices):
        prices.sort()
        return prices

    def both():
        prices = load.remote()
        value = tenure.get(result := spread.remote(rank.remote(prices), prices))
        {line}
        time.sleep(2)
        return value, tenure.replay(result)

    report(both, LookupError)
"""


def test_replay_gives_each_task_its_own_copy_of_an_input_that_it_makes_again(answer):
    assert answer(DIAMOND.format(line="del prices")) in ([2999, 2999], "refused")


def test_control_replay_gives_each_task_its_own_copy_of_an_input_that_is_held(answer):
    assert answer(DIAMOND.format(line="")) == [2999, 2999]


LARGE = """
    @tenure.remote
    def scale(paths, handles):
        return paths * tenure.get(handles[0])

    factor = tenure.put(2)
    tenure.wait([result := scale.remote(np.ones({size}), [factor])])
    report(lambda: tenure.replay(result)[0])
"""


def test_replay_loads_a_handle_among_large_arguments(answer):
    assert answer(LARGE.format(size=20_000)) == 2


def test_control_replay_loads_a_handle_among_small_arguments(answer):
    assert answer(LARGE.format(size=2_000)) == 2
