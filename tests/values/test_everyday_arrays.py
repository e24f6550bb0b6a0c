"""Records, slices and columns of objects, as a simulation passes and returns them."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"


@pytest.mark.parametrize("module", ["numpy.rec", "numpy"])
def test_a_record_array_arrives_with_its_class(check, module):
    check(f"""
        import {module}

        book = numpy.zeros(2, [("price", "f8")]).view(numpy.recarray)
        is_records = tenure.remote(lambda it: isinstance(it, numpy.recarray))
        report(True, lambda: tenure.get(is_records.remote(book)))
    """)


@pytest.mark.parametrize("sample", ["copy", "view"])
def test_a_row_and_a_column_do_not_bring_their_whole_matrix(check, sample):
    check(f"""
        import numpy

        @tenure.remote
        def simulate():
            paths = numpy.ones((10_000, 250))
            return paths[:, -1], paths[0].{sample}()

        def megabytes(array):
            return megabytes(array.base) if isinstance(array.base, numpy.ndarray) else array.nbytes >> 20

        report([0, 0], lambda: [*map(megabytes, tenure.get(simulate.remote()))])
    """)


@pytest.mark.parametrize("curve", ["copy.copy(curve)", "curve"], ids=["copy", "same"])
def test_a_column_of_trades_is_mapped_with_their_curve(check, curve):
    program = f"""
        import copy, dataclasses

        import numpy

        @dataclasses.dataclass
        class Curve:
            rate: int

        @dataclasses.dataclass
        class Trade:
            notional: int
            curve: Curve

        curve = Curve(2)
        trades = numpy.array([Trade(it, curve) for it in range(3)])
        price = tenure.remote(lambda trade, curve: trade.notional * curve.rate)
        report([0, 2, 4], lambda: tenure.get(price.map(trades, curve={curve})))
    """
    check(program, may_refuse=False)
