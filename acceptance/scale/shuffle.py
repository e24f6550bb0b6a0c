"""An all-to-all exchange of small blocks, which makes every node connect to every other."""

import time

import tenure
from scale.rig import joined

BLOCK_BYTES = 10_000


def label(seed: int, mapper: int, reducer: int) -> bytes:
    return f"{seed}:{mapper}:{reducer};".encode()


def block(seed: int, mapper: int, reducer: int) -> bytes:
    name = label(seed, mapper, reducer)
    return (name * (BLOCK_BYTES // len(name) + 1))[:BLOCK_BYTES]


def split(seed: int, mapper: int, reducers: int) -> list[bytes]:
    return [block(seed, mapper, reducer) for reducer in range(reducers)]


def count_right(seed: int, reducer: int, *blocks: bytes) -> int:
    return sum(found == block(seed, mapper, reducer) for mapper, found in enumerate(blocks))


def shuffle(options):
    """Each node makes a block of 10 KB for every node, and reads one from every node."""
    with joined(options) as fleet:
        pins, lives = fleet.pins(), fleet.incarnations()
        count, start = len(pins), time.perf_counter()
        mapper, reducer = tenure.remote(num_returns=count)(split), tenure.remote(count_right)
        rows = [mapper.options(**pin).remote(options.seed, at, count) for at, pin in enumerate(pins)]
        counts = [
            reducer.options(**pin).remote(options.seed, at, *column)
            for at, (pin, column) in enumerate(zip(pins, zip(*rows)))
        ]
        del rows
        assert tenure.get(counts) == [count] * count, "wrong answer"
        return {
            "blocks": count * count,
            "seconds": time.perf_counter() - start,
            "declared_dead": len(lives - fleet.incarnations()),
        }
