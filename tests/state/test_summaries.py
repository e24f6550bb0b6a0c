"""A value that is read in parts shows each change, whichever other values were read with it."""

import collections
import gc
import types
import weakref

import numpy
import pytest

from tenure import _summaries

CHANGES = {
    "an_attribute": "market[2][1].value = 1",
    "a_key": "market[2][9] = market[2].pop(2)",
    "two_rows_swapped": "market[0], market[1] = market[1], market[0]",
    "a_shared_list_copied": "market[1][1].shared = [0]",
    "an_equal_list_shared": "market[1][1].own = market[2][2].own",
    "a_shared_bytearray_copied": "market[1][1].raw = bytearray(1)",
    "a_long_text": "pricer.text = 'a' * 2000 + 'b'",
    "a_long_list": "pricer.long[-1] = 0",
    "a_deque": "pricer.queue.rotate()",
    "an_array": "pricer.array[1] = 1",
    "a_list_for_a_tuple": "market[0][0].own = (0,)",
}


def make_pricers():
    shared, raw, holder = [0], bytearray(1), types.SimpleNamespace
    market = {
        row: {it: holder(value=0, shared=shared, own=[0], raw=raw) for it in range(3)} for row in range(3)
    }
    market[0][0].market = market
    queue = collections.deque([market, 1])
    pricer = holder(market=market, text="a" * 2001, long=[market] * 2000, queue=queue, array=numpy.zeros(2))
    return pricer, holder(row=market[0], queue=queue)


def summary_of(value):
    return _summaries._summary_in_parts(value, ())


@pytest.mark.parametrize("name", CHANGES)
def test_a_value_in_parts_shows_a_change_to(name):
    pricer, other = make_pricers()
    with _summaries.reading_tables_once():
        summary_of(other)
        before = summary_of(pricer)
    assert summary_of(pricer) == before
    exec(CHANGES[name], {"pricer": pricer, "market": pricer.market})
    assert summary_of(pricer) != before


def test_an_object_that_many_values_lead_to_is_read_once(monkeypatch):
    pricer, _ = make_pricers()
    read, contents_of = [], _summaries._contents_of
    monkeypatch.setattr(_summaries, "_contents_of", lambda it: read.append(id(it)) or contents_of(it))
    with _summaries.reading_tables_once():
        for _ in range(5):
            summary_of([pricer.market])
    assert len(read) == len(set(read)) == 9


def test_what_an_error_left_unread_is_read_for_the_next_value(monkeypatch):
    pricer, other = make_pricers()
    expected = summary_of(pricer)
    with _summaries.reading_tables_once():
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(_summaries.Sink, "write", lambda *_: 1 / 0)
            summary_of(other)
        assert summary_of(pricer) == expected


def test_a_deep_value_is_small_though_each_level_has_the_same_text():
    chain, text = None, "a" * 100
    for _ in range(1200):
        chain = {"text": text, "next": chain}
    assert _summaries.summary_of(chain, ()).is_small


def test_what_a_cycle_has_dropped_is_not_kept_alive():
    pricer, _ = make_pricers()
    pricer.itself, array = pricer, weakref.ref(pricer.array)
    gc.disable()
    try:
        summary_of(pricer)
        del pricer.array
        assert array() is None
    finally:
        gc.enable()
