"""How fast a generator's items reach their reader, on tenure or on Ray. Prints one line of JSON.

    RUNTIME=tenure unshare --net --pid --fork --mount-proc python acceptance/streams_bench.py

The driver is not on the generator's node, and reads and checks each item as it arrives. With `--local`
they are on one node, which `init` starts.
"""

import contextlib
import importlib
import json
import os
import statistics
import sys
import time

import numpy as np
from cluster import MIB, Cluster, isolate

CASES = {  # how many items, the bytes of each, and the backpressure
    "small": (20_000, 0, -1),
    "small_ahead_1": (2_000, 0, 1),
    "small_ahead_100": (10_000, 0, 100),
    "4_kib": (5_000, 4 << 10, -1),
    "1_mib": (300, MIB, -1),
    "1_mib_ahead_8": (300, MIB, 8),
}


def produce(count, size):
    for number in range(count):
        yield np.full(size // 8, number) if size else number


def tick(count):
    for _ in range(count):
        time.sleep(0.002)
        yield time.monotonic()


def items_per_s(runtime, count, size, ahead):
    source = runtime.remote(_generator_backpressure_num_objects=ahead)(produce)
    runtime.get(list(source.remote(10, size)))
    start, read = time.perf_counter(), 0
    for item in source.remote(count, size):
        value = runtime.get(item)
        assert (value[-1] if size else value) == read
        read += 1
    assert read == count
    return count / (time.perf_counter() - start)


@contextlib.contextmanager
def connected(name):
    if "--local" in sys.argv:
        runtime = importlib.import_module(name)
        runtime.init("local", num_cpus=2, object_store_memory=512 * MIB, include_dashboard=False)
        yield runtime
    else:
        with Cluster(name) as cluster:
            cluster.add_node(cpus=2, store_bytes=512 * MIB)
            yield cluster.connect()


def main():
    name = os.environ.get("RUNTIME", "tenure")
    isolate()
    with contextlib.redirect_stdout(sys.stderr), connected(name) as runtime:
        figures = {f"{case}_per_s": items_per_s(runtime, *shape) for case, shape in CASES.items()}
        delays = [-(runtime.get(it) - time.monotonic()) for it in runtime.remote(tick).remote(500)]
    percentiles = statistics.quantiles(delays, n=100)
    figures |= {"delay_p50_us": percentiles[49] * 1e6, "delay_p99_us": percentiles[98] * 1e6}
    print(json.dumps({"runtime": name} | {key: round(value) for key, value in figures.items()}))


if __name__ == "__main__":
    main()
