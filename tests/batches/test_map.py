"""`f.map` and `Batch`: what each item is given, and what its readers get."""

import itertools
import operator
import random
import threading

import numpy as np
import pandas as pd
import pytest

import tenure
from tenure.exceptions import GetTimeoutError, TaskCancelledError, TaskError, TaskTimeoutError

pytestmark = pytest.mark.usefixtures("only_own_module_checked")


@tenure.remote
def echo(*args, **kwargs):
    return args + tuple(kwargs.items())


@tenure.remote
def inverse(x):
    return 1 / x


same = tenure.remote(lambda x: x)


@pytest.mark.parametrize("chunksize", [None, 1, 7, 10_000])
def test_it_gives_what_the_built_in_map_gives(local, chunksize):
    for length in 0, 1, 2, 300, 1_025:
        batch = echo.map(range(length), map(str, itertools.count()), itertools.repeat(1), chunksize=chunksize)
        expected = [(it, str(it), 1) for it in range(length)]
        assert (len(batch), tenure.get(batch), list(batch.values())) == (length, expected, expected)
    pairs = iter(range(7))
    assert tenure.get(echo.map(pairs, pairs, chunksize=chunksize)) == [(0, 1), (2, 3), (4, 5)]
    rows = np.arange(3_000.0).reshape(-1, 3)
    assert tenure.get(tenure.remote(np.sum).map(rows, chunksize=chunksize)) == list(rows.sum(axis=1))


def test_handles_arrive_as_values_and_keywords_keep_their_order(local):
    three, inner = same.remote(3), tenure.put(4)
    items = [1, three, three, 2, [inner], tenure.put(5)]
    values = tenure.get(echo.map(items, function=three, order="x", self=three, chunksize=4))
    assert [it[0] for it in values] == [1, 3, 3, 2, [inner], 5]
    assert {it[1:] for it in values} == {(("function", 3), ("order", "x"), ("self", 3))}


def test_items_and_fixed_arguments_are_copied_at_the_call(local, trace):
    items, rows, fixed = [[it] for it in range(600)], np.zeros(600), [0]
    gate = tenure.remote(trace.stop_at).remote("gate")
    first = echo.map(items, rows, fixed=fixed, gate=gate)
    items[599][0] = rows[599] = fixed[0] = -1
    second = echo.map(items, rows, fixed=fixed)
    trace.open("gate")
    assert tenure.get(first)[599][:3] == ([599], 0, ("fixed", [0]))
    assert tenure.get(second)[599] == ([-1], -1, ("fixed", [-1]))


def test_batches_that_are_cut_differently_are_followed_together(local):
    left, right = same.map(range(100), chunksize=7), same.map(range(100, 190), chunksize=32)
    for chunksize in None, 5:
        followed = echo.map(left, right, range(0, -200, -1), chunksize=chunksize)
        assert tenure.get(followed) == [(it, 100 + it, -it) for it in range(90)]


def test_an_items_handle_is_an_ordinary_one(local):
    batch = same.map(range(1_000))
    assert tenure.get([batch[17], batch[-1], inverse.remote(batch[np.int64(4)])]) == [17, 999, 0.25]
    assert sorted(map(tenure.get, tenure.as_completed(same.map("abc")))) == ["a", "b", "c"]
    with pytest.raises(IndexError, match="no item 1000"):
        batch[1_000]


@pytest.mark.parametrize("chunksize", [1, 50])
def test_an_item_that_raises_fails_only_its_own_readers_and_is_named(local, chunksize):
    source = inverse.map(range(-17, 83), chunksize=chunksize)
    for batch in source, same.map(source):
        assert tenure.get([batch[16], batch[18]]) == [-1, 1]
        for reader in batch, batch[17], same.remote(batch[17]), batch.reduce(max):
            with pytest.raises(ZeroDivisionError, match=r"item 17 of inverse\.map") as raised:
                tenure.get(reader)
            assert isinstance(raised.value, TaskError)
        values = batch.values()
        assert list(itertools.islice(values, 17))[-1] == -1
        with pytest.raises(ZeroDivisionError):
            next(values)
        kinds = [isinstance(it, ZeroDivisionError) for it in batch.values(return_exceptions=True)]
        assert kinds == [it == 17 for it in range(100)]


def test_a_failed_handle_among_the_items_fails_only_its_item(local):
    batch = same.map([1, inverse.remote(0), inverse.remote(2), 4], chunksize=4)
    one, error, *rest = batch.values(return_exceptions=True)
    assert (one, rest) == (1, [0.5, 4]) and isinstance(error, ZeroDivisionError)


def test_an_item_that_raises_stop_iteration_does_not_shorten_the_batch(local):
    batch = tenure.remote(lambda text: next(iter(text))).map(["a", "", "c"], chunksize=3)
    first, error, last = batch.values(return_exceptions=True)
    assert (first, last) == ("a", "c") and isinstance(error, StopIteration)
    with pytest.raises(RuntimeError):
        list(batch.values())


def pair(left, right):
    return left, right


def tree_of(items):
    if len(items) == 1:
        return items[0]
    half = 1 << (len(items) - 1).bit_length() - 1
    return tree_of(items[:half]), tree_of(items[half:])


def test_the_tree_of_a_reduction_depends_only_on_the_length(local):
    for length, chunksize in itertools.product([1, 2, 3, 16, 37, 300], [None, 1, 3, 8, 13, 1_000]):
        reduced = same.map(range(length), chunksize=chunksize).reduce(pair)
        assert tenure.get(reduced) == tree_of(range(length)), (length, chunksize)


@pytest.mark.parametrize("first_change", [0, 25])
def test_no_item_sees_what_another_has_done_to_a_shared_argument(local, first_change):
    @tenure.remote
    def draw(item, seen, generator, log):
        if (index := item.pop()) >= first_change:
            seen.append(index)
            log.append(index)
            return generator.random(), seen, log
        return None, seen, log

    seen, generator, log = tenure.put([]), random.Random(1), tenure.put([])
    batch = draw.map([[it] for it in range(40)], [seen] * 40, generator=generator, log=log, chunksize=40)
    assert tenure.get(batch) == tenure.get([draw.remote([it], seen, generator, log) for it in range(40)])


def test_no_item_sees_what_another_has_done_to_a_closure(local):
    generator, call = random.Random(1), tenure.remote(lambda own, fixed: (own or fixed)())
    draw, expected = lambda: generator.random(), [random.Random(1).random()] * 6
    assert tenure.get(call.map([None] * 6, fixed=draw, chunksize=3)) == expected
    assert tenure.get(call.map([draw] * 6, fixed=None, chunksize=3)) == expected


def test_wait_cancel_and_progress_take_batches(local, trace, capsys):
    done, handle = same.map(range(1_000)), same.remote(1)
    tenure.progress([done, handle])
    assert "1,001/1,001" in capsys.readouterr().err
    held = tenure.remote(lambda it: it < 2 or trace.stop_at("gate")).map(range(40), chunksize=2)
    trace.wait_for("gate", times=2)
    assert tenure.wait(done) == ([done], [])
    assert tenure.wait(held, timeout=0.1) == ([], [held])
    assert tenure.wait([held, handle, done], num_returns=2) == ([handle, done], [held])
    assert tenure.get([handle, done]) == [1, list(range(1_000))]
    with pytest.raises(GetTimeoutError):
        tenure.get(held, timeout=0.1)
    tenure.cancel(held)
    assert tenure.wait(held) == ([held], [])
    assert tenure.get(held[1]) is True
    with pytest.raises(TaskCancelledError):
        tenure.get(held[39])


def test_retries_and_time_limits_apply_to_each_item(local, trace):
    @tenure.remote(retry_exceptions=True)
    def flaky(index):
        if index == 200 and trace.note("flaky") < 3:
            raise OSError
        return index

    assert tenure.get(flaky.map(range(600))) == list(range(600))
    limited = tenure.remote(timeout=5, max_retries=0)(lambda it: it or trace.stop_at("never"))
    batch = limited.map(range(600))
    assert tenure.get(batch[1]) == 1
    with pytest.raises(TaskTimeoutError):
        tenure.get(batch[0])


def test_a_task_can_make_return_and_be_given_a_batch(local):
    batch = tenure.get(tenure.remote(lambda: same.map(list(range(1_000)))).remote())
    total = tenure.remote(lambda given: tenure.get(same.map(given).reduce(operator.add)))
    assert tenure.get(total.remote(batch)) == sum(batch.values()) == 499_500


def test_a_mistake_raises_at_the_call(local):
    for kind, text, call in [
        (TypeError, "at least one iterable", same.map),
        (TypeError, "cannot be called like this", lambda: same.map([1], [2])),
        (TypeError, "by keyword", lambda: same.map(tenure.put([1]))),
        (TypeError, "not iterable", lambda: same.map(3)),
        (TypeError, "items 1 to 1", lambda: same.map([1, threading.Lock()])),
        (ValueError, "chunksize", lambda: same.map([1], chunksize=0)),
        (ValueError, "chunksize can only be 1", lambda: same.options(timeout=1).map([1], chunksize=2)),
        (ValueError, "num_returns", lambda: same.options(num_returns=2).map([1])),
        (ValueError, "empty", lambda: same.map([]).reduce(max)),
    ]:
        with pytest.raises(kind, match=text):
            call()


def test_parts_grow_once_the_items_are_known_to_be_quick(local):
    quick = tenure.remote(abs)
    first = quick.map(range(100_000))
    tenure.get(first)
    assert len(quick.map(range(100_000))._parts) < len(first._parts)


def test_every_item_has_the_state_of_the_call(script, project):
    project.write({"config.py": "RATE = 1\nTABLE = {}\n"})
    source = """
        import os, time, config, tenure

        class Trade:
            notional = 10
            def value(self):
                return self.notional * SCALE

        @tenure.remote
        def price(trade, gate):
            return trade.value(), config.RATE, os.environ["DESK"]

        tenure.init(num_cpus=2)
        trades, gate, batches = [Trade() for _ in range(2_000)], tenure.remote(time.sleep).remote(1), []
        for SCALE, Trade.notional, config.RATE, os.environ["DESK"] in (1, 10, 1, "a"), (2, 10, 2, "b"), (2, 7, 3, "c"), (1, 10, 1, "a"):
            batches.append(price.map(trades, gate=gate))
        print(*(set(it.values()) for it in batches))
        config.TABLE["x"] = 1
        try:
            tenure.get(price.map(trades, gate=None))
        except tenure.exceptions.StateError as error:
            print(*error.variables)
    """
    assert script(source, PYTHONPATH=str(project.folder)).succeed().splitlines() == [
        "{(10, 1, 'a')} {(20, 2, 'b')} {(14, 3, 'c')} {(10, 1, 'a')}",
        "config.TABLE",
    ]


def test_a_buffer_that_is_returned_or_yielded_again_is_taken_as_it_was(script):
    source = """
        import dataclasses, weakref, numpy, pandas, pytest, tenure

        @dataclasses.dataclass
        class Box:
            content: object

        ARRAY, LIST, FRAME = numpy.zeros(2), [0], pandas.DataFrame({"a": [0]})
        TUPLE = (LIST,)

        def weakly_held(index, boxes=weakref.WeakSet()):
            for box in boxes:
                box.content = index
            boxes.add(box := Tagged(index))
            return box

        class Tagged(Box):
            __hash__ = object.__hash__

        WAYS = [
            (lambda _: {"flows": ARRAY}, lambda it: it["flows"][0]),
            (lambda _: numpy.broadcast_to(ARRAY[:1], 3), lambda it: it[0]),
            (lambda _: Box(LIST), lambda it: it.content[0]),
            (lambda _: [TUPLE], lambda it: it[0][0][0]),
            (lambda _: FRAME, lambda it: it.a[0]),
            (lambda index, kept=[]: kept.insert(0, index) or (lambda: kept[0]), lambda it: it()),
            (weakly_held, lambda it: it.content),
        ]

        def reused(index, way):
            ARRAY[:] = LIST[0] = FRAME.loc[0, "a"] = index % 3
            return WAYS[way][0](index % 3) if index else None

        tenure.init(num_cpus=1)
        for way, (_, read) in enumerate(WAYS):
            returned = tenure.get(tenure.remote(reused).map(range(8), way=way, chunksize=8))
            yielded = tenure.remote(read).map(reused(it, way) for it in range(1, 8))
            assert [*map(read, returned[1:])] == tenure.get(yielded) == [1, 2, 0, 1, 2, 0, 1], way

        large = numpy.zeros(2**22)
        with pytest.raises(tenure.exceptions.StateError, match="Yield a copy"):
            tenure.remote(len).map(large.fill(it) or large for it in range(12))
    """
    script(source).succeed()


def test_items_that_change_an_object_which_they_share_do_not_depend_on_the_parts(script):
    source = """
        import dataclasses, operator, random, numpy, tenure

        @dataclasses.dataclass
        class Trade:
            curve: list
            same_curve: list
            generator: object

        @tenure.remote
        def bump(trade):
            trade.curve[0] += 1
            return trade.same_curve[0], trade.generator and trade.generator.random(), type(trade) is Trade

        tenure.init(num_cpus=1)
        curve, same, lists = [0], tenure.remote(lambda it: it), tenure.remote(lambda _: curve)
        for generator in None, random.Random(1):
            trades = [Trade(curve, curve, generator) for _ in range(7)] * 2
            expected = tenure.get([bump.remote(it) for it in trades])
            for size in 1, 2, 5, 14:
                for items in trades, iter(trades), numpy.array(trades), same.map(trades, chunksize=14):
                    assert tenure.get(bump.map(items, chunksize=size)) == expected
                assert tenure.get(lists.map(range(14), chunksize=size).reduce(operator.iadd)) == [0] * 14

        def add_in_a_buffer(left, right, buffer=[0]):
            buffer[0] = left[0] + right[0]
            return buffer

        for size in 1, 3, 16:
            batch = same.map([[it] for it in range(16)], chunksize=size)
            assert tenure.get(batch.reduce(add_in_a_buffer)) == [120]
    """
    script(source).succeed()


def test_a_change_to_a_fixed_argument_is_seen_even_if_a_later_item_would_undo_it(local):
    @tenure.remote
    def shifted(shift, market, curve):
        if shift == "flip":
            curve.shape = curve.shape[::-1]
        elif shift is not None:
            market["shift"] = shift
        return market["shift"], len(curve)

    fixed = {"market": {"shift": 0}, "curve": np.zeros((2, 3))}
    for shifts in [None, 1, None, 0], [None, "flip", None, "flip"]:
        expected = tenure.get([shifted.remote(it, **fixed) for it in shifts])
        assert tenure.get(shifted.map(shifts, chunksize=4, **fixed)) == expected


@pytest.mark.parametrize("cells", [["a", "b"], [[0], [1]]])
def test_no_item_sees_what_another_has_done_to_a_fixed_frame(local, cells):
    @tenure.remote
    def look(statement, frame):
        seen = repr((frame.to_dict(), frame.index.name, frame.attrs, frame.dtypes))
        exec(statement)
        return seen

    frame = pd.DataFrame({"rate": [0.5, 0.25], "name": ["x", "y"], "cell": pd.Series(cells, dtype=object)})
    for statement in [
        *("frame['new'] = 0", "frame['rate'] = 2.0", "del frame['name']", "frame.loc[0, 'name'] = 'z'"),
        *("frame.at[0, 'cell'] *= 2", "frame.index.name = 'day'", "frame.attrs['desk'] = 1"),
        *("frame.sort_values('rate', inplace=True)", "frame.columns = ['a', 'b', 'c']"),
    ]:
        assert len(set(tenure.get(look.map(["", "", statement, ""], frame=frame, chunksize=4)))) == 1, (
            statement
        )


def test_items_that_share_an_object_with_another_argument_raise(script):
    source = """
        import copy, pytest, tenure

        @tenure.remote
        def delta(quote, curve):
            quote[0] += 1
            bumped = sum(it[0] for it in curve)
            quote[0] -= 1
            return bumped

        tenure.init(num_cpus=1)
        curve = [[0] for _ in range(4)]
        one_among_many = [curve[0] if it == 777 else [0] for it in range(5_000)]
        for call in (lambda: delta.map(one_among_many, curve=curve), lambda: delta.map(curve, [curve] * 4)):
            assert "share a list" in str(pytest.raises(tenure.exceptions.StateError, call).value)
        together = tenure.remote(lambda pair: any(it is pair[0] for it in pair[1]))
        assert tenure.get(together.map([(quote, curve) for quote in curve])) == [True] * 4
        assert tenure.get(delta.map(curve, curve=copy.deepcopy(curve))) == [0] * 4
    """
    script(source).succeed()
