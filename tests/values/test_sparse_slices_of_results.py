"""A result has a row and a column of one large matrix."""

from support.scenes.one_process_values import check as check


def test_they_arrive_with_their_own_cells_and_no_write_to_them_is_missed(check):
    source = """
        import dataclasses, numpy

        @dataclasses.dataclass
        class Paths:
            final: object
            sample: object

        @tenure.remote
        def simulate(count):
            paths = numpy.arange(count * 250.0).reshape(count, 250)
            return Paths(paths[:, -1], paths[0])

        def describe(array):
            owner = array.base if isinstance(array.base, numpy.ndarray) else array
            return [array[1], owner.nbytes >> 20, array.flags.writeable]

        large, small = tenure.get([simulate.remote(10_000), simulate.remote(10)])
        report([[499, 0, False], [1, 0, False]], lambda: [describe(large.final), describe(large.sample)])
        small.final[0] = 7
        report(7, lambda: small.sample[-1])
    """
    check(source, may_refuse=False)
