"""A batch is saved by ranges of items, and a later launch runs only what is missing."""

import json

LOSSES = """
@tenure.remote
def price(i):
    trace.note("price")
    return 1 / 0 if str(i) in env("FAILING", "").split() else 10 * i

loss = tenure.remote(lambda price: price + 1)

def losses():
    print("called")
    if env("ASIDE"):
        square.map(range(3))
    return loss.map(price.map(range(int(env("LENGTH", 20))), chunksize=int(env("SIZE", 5))))

init()
batch = tenure.checkpoint("losses", losses)
print([it if type(it) is int else -1 for it in batch.values(return_exceptions=True)])
if not env("FAILING"):
    assert tenure.get([batch[7], batch.reduce(max), loss.map(batch)[19]]) == [71, 191, 192]
if env("ASIDE"):
    trace.wait_for("square", 3)
"""

ALL = json.dumps([10 * it + 1 for it in range(20)])


def test_a_batch_that_was_saved_whole_is_not_called_again(night, trace):
    night.write(LOSSES)
    assert (night.succeed(), night.succeed(), trace.count("price")) == (f"called\n{ALL}", ALL, 20)


def test_only_the_missing_parts_run_and_the_parts_that_they_read(night, trace):
    night.write(LOSSES)
    first = night.start(FAILING="0 12")
    assert (first.succeed().count("-1"), first.stderr) == (2, "")
    assert (night.succeed(), trace.count("price")) == (f"called\n{ALL}", 30)
    assert (night.succeed(), trace.count("price")) == (ALL, 30)


def test_a_map_that_the_result_does_not_read_runs_once(night, trace):
    night.write(LOSSES)
    night.succeed(FAILING="0 12", ASIDE="1")
    assert (night.succeed(ASIDE="1"), trace.count("price"), trace.count("square")) == (
        f"called\n{ALL}",
        30,
        3,
    )


def test_a_later_launch_may_cut_the_batch_differently(night, trace):
    night.write(LOSSES)
    night.succeed(FAILING="7 19")
    # Items 5 to 9 and 15 to 19 are missing. Item 3 shares a part with some of them, and has been saved.
    assert (night.succeed(SIZE="3", FAILING="3"), trace.count("price")) == (f"called\n{ALL}", 20 + 9 + 5)
    assert night.succeed() == ALL


def test_a_batch_of_another_length_is_computed_again_whole(night, trace):
    night.write(LOSSES)
    night.succeed(FAILING="7")
    assert (json.loads(night.succeed(LENGTH="21", FAILING="none").splitlines()[1]), trace.count("price")) == (
        [10 * it + 1 for it in range(21)],
        41,
    )


def test_a_long_chain_of_maps_is_completed(night):
    night.write("""
        step = tenure.remote(lambda x: 1 / 0 if x == 0 and env("FAILING") else x + 1)
        def year():
            days = range(2)
            for _ in range(365):
                days = step.map(days)
            return days
        init()
        print([it for it in tenure.checkpoint("year", year).values(return_exceptions=True) if type(it) is int])
    """)
    assert (night.succeed(FAILING="1"), night.succeed()) == ("[366]", "[365, 366]")
