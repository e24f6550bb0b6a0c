"""Programs whose state changes between two of the runtime's looks. Each must be right, or raise."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

CACHED = """
    import functools

    @functools.cache
    def curve():
        return [1]

    def bump():
        curve()[0] += 1

    def read():
        return curve()[0]
"""


def test_every_worker_has_the_same_cached_result_after_a_task_has_changed_it(check):
    source = """
        import market
        tenure.get(tenure.remote(market.bump).remote())
        read = tenure.remote(market.read)
        first = tenure.get(read.options(max_calls=1).remote())
        report(first, lambda: tenure.get(read.remote()))
    """
    check(source, market=CACHED)


def test_a_task_with_no_per_worker_object_sees_no_builders_change_to_a_cached_result(check):
    source = """
        import market
        tenure.get(tenure.remote(str).remote(tenure.per_worker(market.bump)))
        report(1, lambda: tenure.get(tenure.remote(market.read).remote()))
    """
    check(source, market=CACHED)


def test_a_change_that_a_thread_takes_back_during_a_pickle_reaches_no_later_call(check):
    check("""
        import threading

        class Moment:
            def __init__(self, rate):
                self.rate = rate

            def __reduce__(self):
                if threading.current_thread().name == "later":  # That call must not overlap a change itself.
                    return int, ()
                (thread := threading.Thread(target=RATES.__setitem__, args=(0, self.rate))).start()
                thread.join()
                return int, ()

        BOOK = [Moment(2), RATES := [1], Moment(1)]
        read = tenure.remote(lambda: BOOK[1][0])
        read.remote()
        threading.current_thread().name = "later"  # No watch sees this.
        report(RATES[0], lambda: tenure.get(read.remote()))
    """)


def test_a_shared_set_that_items_return_has_one_order_whatever_the_parts(check):
    check("""
        import random
        SETS = [{random.Random(100 * seed + it).random() for it in range(40)} for seed in range(30)]
        pick = tenure.remote(lambda at: SETS[at])

        def orders(size):
            return [list(it) for it in tenure.get(pick.map(range(30), chunksize=size))]

        report(True, lambda: orders(1) == orders(30))
        plain = [list(it) for it in tenure.get([pick.remote(at) for at in range(30)])]
        report(True, lambda: plain == orders(30) == [*map(list, tenure.get([*pick.map(range(30), chunksize=30)]))])

        @tenure.remote
        def pick_and_hand_over(at):
            import os
            os.environ["AT"] = str(at)  # That cannot be undone, so children run the part's other items.
            return frozenset(iter(SETS[at])) if at % 2 else set(iter(SETS[at]))

        plain = [list(it) for it in tenure.get([pick_and_hand_over.remote(at) for at in range(6)])]
        report(True, lambda: plain == [*map(list, tenure.get(pick_and_hand_over.map(range(6), chunksize=6)))])
    """)


def test_an_operand_of_reduce_is_the_object_that_its_class_knows(check):
    check(
        """
        class Side:
            pass

        Side.BUY = Side()
        sides = tenure.remote(lambda _: Side.BUY).map(range(2))
        report(True, lambda: tenure.get(sides.reduce(lambda one, other: one is type(one).BUY)))
    """,
        may_refuse=False,
    )


def test_reduce_raises_if_it_changes_a_variable_that_its_operands_hold(check):
    source = """
        class Total:
            def __init__(self): self.size = 1
            def add(self, other):
                self.size += other.size
                return self

        Total.ONE = Total()
        ones = tenure.remote(lambda _: Total.ONE).map(range(4))
        report("StateError", lambda: tenure.get(ones.reduce(Total.add)).size)
        report(4, lambda: tenure.get(tenure.remote(lambda _: Total()).map(range(4)).reduce(Total.add)).size)
    """
    check(source, may_refuse=False)


def test_a_bump_to_a_cached_property_reaches_no_later_task(check):
    check("""
        import functools

        class Curve:
            rate = functools.cached_property(lambda self: 100)

        @tenure.remote
        def bumped(curve):
            curve.rate += 1
            return curve.rate

        curve = tenure.per_worker(Curve)
        report([101] * 3, lambda: [tenure.get(bumped.remote(curve)) for _ in range(3)])
    """)


CURVES = """
    import functools, os

    class Curve:
        def __init__(self, previous=None):
            self.previous = previous

        @functools.cached_property
        def rate(self):
            self.spread = 5
            return self.previous.rate + 1 if self.previous else 100

        spread = functools.cached_property(lambda self: 5)

    CURVE = Curve()

    def run(statement, curve=CURVE):
        before = curve.rate
        exec(statement)
        return before, os.getpid()
"""


@pytest.mark.by_version
@pytest.mark.parametrize("curve", ["", "built"], ids=["a module's", "per worker"])
def test_only_an_assignment_to_a_cached_property_costs_a_fresh_start(check, curve):
    source = f"""
        import market, os
        built = tenure.per_worker(lambda: [market.Curve(), os.urandom(4).hex()])
        task = tenure.remote(lambda it, built=(market.CURVE, 0): [*market.run(it, built[0]), built[1]])
        call = lambda it: tenure.get(task.remote(it, {curve}))
        first = call("")
        for harmless in "curve.rate += 1000; curve.rate -= 1000", "del curve.rate", "curve.rate * curve.spread":
            report([first] * 3, lambda: [call(harmless) for _ in range(3)])
        report([100] * 3, lambda: [call("curve.rate += 1")[0] for _ in range(3)])
    """
    check(source, market=CURVES, may_refuse=False)


def test_a_task_may_follow_as_long_a_chain_of_cached_properties_as_one_process(check):
    source = """
        import market
        def last_rate():
            return __import__("functools").reduce(lambda it, _: market.Curve(it), range(400), market.CURVE).rate
        found = tenure.get(tenure.remote(last_rate).remote())
        report(last_rate(), lambda: found)
    """
    check(source, market=CURVES, may_refuse=False)


def test_a_modules_set_pops_the_member_that_it_pops_in_the_caller(check):
    slots = """
        FREE = set(range(8))

        def borrow():
            FREE.add(slot := FREE.pop())
            return slot
    """
    source = """
        import slots
        slots.borrow(), slots.borrow()
        handle = tenure.remote(slots.borrow).remote()
        report(slots.borrow(), lambda: tenure.get(handle))
    """
    check(source, slots=slots)


OPEN_CASES = {"test_a_modules_set_pops_the_member_that_it_pops_in_the_caller": "caller-71"}
