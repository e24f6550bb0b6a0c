"""R195: the collector may run at any moment, also while a worker lists the pieces of its script."""

from support.marks import REPRODUCTION
from tenure._script_copy import Copy

pytestmark = REPRODUCTION


def test_a_piece_that_is_collected_as_the_pieces_are_listed_is_left_out():
    class Piece:
        pass

    class Number(int):
        """It stands for a collection that comes between the listing of a key and its lookup."""

        def __hash__(self):
            garbage.clear()
            return int.__hash__(self)

    copy, kept, garbage = Copy(), Piece(), []
    copy._pieces[Number(1)] = kept
    garbage.append(Piece())
    copy._pieces[2] = garbage[0]
    assert copy.pieces() == {1: kept}
