"""How fast actors and generators are, on tenure or on Ray. Checks every answer and prints one line of JSON.

    RUNTIME=tenure unshare --net --pid --fork --mount-proc python acceptance/actor_bench.py

The cluster is fresh, and has two nodes. The driver is on neither, so every call crosses a socket.
With `--local` there is only the node that `init` starts.
Absolute figures drift between machines: compare the runtimes on one machine, one after the other.
"""

import argparse
import contextlib
import importlib
import json
import os
import statistics
import sys
import time

from cluster import MIB, Cluster, isolate

PATIENCE_S = 300


class Counter:
    def __init__(self, total=0):
        self.total = total

    def add(self, amount):
        self.total += amount
        return self.total

    def count_to(self, limit):
        yield from count_to(limit)

    def drive(self, get, other, calls):
        """Makes pipelined calls to another counter, and returns their answers."""
        return get([other.add.remote(1) for _ in range(calls)])


def count_to(limit):
    for number in range(limit):  # noqa: UP028 (Ray sends values in, which a range cannot take)
        yield number


def check(answer, expected):
    if answer != expected:
        raise SystemExit(f"wrong answer: {answer!r:.200}, where {expected!r:.200} was expected")


class Bench:
    def __init__(self, rt, pins):
        self.rt, self.pins = rt, pins
        self.counter = self.rt.remote(num_cpus=0)(Counter)
        get = self.rt.get
        self.get = lambda refs: get(refs, timeout=PATIENCE_S)

    def start(self, node, total=0):
        return self.counter.options(**self.pins[node % 2]).remote(total)

    def started(self, node):
        """A counter that has answered already, and stands at 0."""
        counter = self.start(node)
        for _ in range(100):
            check(self.get(counter.add.remote(0)), 0)
        return counter

    def synchronous(self, calls):
        """One caller, who waits for each answer before the next call."""
        counter, seconds = self.started(0), []
        for total in range(1, calls + 1):
            start = time.perf_counter()
            answer = self.get(counter.add.remote(1))
            seconds.append(time.perf_counter() - start)
            check(answer, total)
        percentiles = statistics.quantiles(seconds, n=100)
        return {
            "sync_calls_per_s": calls / sum(seconds),
            "sync_p50_us": percentiles[49] * 1e6,
            "sync_p99_us": percentiles[98] * 1e6,
        }

    def pipelined(self, calls):
        """One caller, who makes every call before reading any answer."""
        counter = self.started(0)
        start = time.perf_counter()
        answers = self.get([counter.add.remote(1) for _ in range(calls)])
        seconds = time.perf_counter() - start
        check(answers, list(range(1, calls + 1)))
        return {"pipelined_calls_per_s": calls / seconds}

    def n_to_n(self, n, calls):
        """`n` callers, each of which pipelines calls to an actor of its own on the other node."""
        pairs = [(self.started(index), self.started(index + 1)) for index in range(n)]
        check(self.get([caller.drive.remote(self.get, other, 1) for caller, other in pairs]), [[1]] * n)
        start = time.perf_counter()
        answers = self.get([caller.drive.remote(self.get, other, calls) for caller, other in pairs])
        seconds = time.perf_counter() - start
        check(answers, [list(range(2, calls + 2))] * n)
        return {"n_to_n_calls_per_s": n * calls / seconds}

    def starts(self, count):
        """Actors that are created together, until each has answered a call."""
        start = time.perf_counter()
        counters = [self.start(index, total=index) for index in range(count)]
        answers = self.get([counter.add.remote(1) for counter in counters])
        seconds = time.perf_counter() - start
        check(answers, list(range(1, count + 1)))
        return {"actors_started_per_s": count / seconds}

    def generators(self, items):
        """One generator, each item of which is read as it arrives."""
        counter = self.started(0)
        sources = {"task": self.rt.remote(count_to).options(**self.pins[0]), "actor": counter.count_to}
        figures = {}
        for name, source in sources.items():
            check([self.get(ref) for ref in source.remote(100)], list(range(100)))
            start = time.perf_counter()
            answers = [self.get(ref) for ref in source.remote(items)]
            figures[f"{name}_generator_items_per_s"] = items / (time.perf_counter() - start)
            check(answers, list(range(items)))
        return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the amount of work")
    parser.add_argument("-n", type=int, default=4, help="the callers, and the actors, of n to n")
    parser.add_argument("--local", action="store_true", help="use one node, which init starts")
    parser.add_argument("--no-generators", action="store_true")
    options = parser.parse_args()
    runtime = os.environ.get("RUNTIME", "tenure")

    def scaled(amount):
        return max(2, int(amount * options.scale))

    isolate()
    with contextlib.redirect_stdout(sys.stderr), Cluster(runtime) as cluster:  # Ray prints warnings.
        if options.local:
            os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"  # Ray then looks for no route out.
            rt = importlib.import_module(runtime)
            rt.init(num_cpus=8, object_store_memory=512 * MIB, include_dashboard=False)
            bench = Bench(rt, [{}, {}])
        else:
            cluster.add_nodes(2, cpus=4, store_bytes=512 * MIB)
            bench = Bench(cluster.connect(), [node.pin for node in cluster.nodes])
        figures = {
            **bench.synchronous(scaled(5_000)),
            **bench.pipelined(scaled(30_000)),
            **bench.n_to_n(options.n, scaled(15_000)),
            **({} if options.no_generators else bench.generators(scaled(10_000))),
            **bench.starts(scaled(40)),
        }
    setting = {"runtime": runtime, "cores": len(os.sched_getaffinity(0)), **vars(options)}
    print(json.dumps(setting | {name: round(value, 1) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
