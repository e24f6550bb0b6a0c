"""The cases of `fleet.py`. Each takes its options and returns its figures."""

from scale.borrowing import loans, witness
from scale.crowd import crowd, shares
from scale.idle import idle
from scale.night import night
from scale.overload import steady, surge
from scale.shuffle import shuffle
from scale.spread import spread

CASES = {
    case.__name__: case
    for case in (idle, night, crowd, shares, loans, shuffle, spread, witness, steady, surge)
}
