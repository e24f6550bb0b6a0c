"""What checkpoints cost the main job, and what they save it. It exits with 1 if a figure misses its goal.

    python overnight.py [PART ...] [--seconds S] [--run ADDRESS]

The job is a copy of risk.py in which only the calls of `follow` are wrapped. It has a node on each core.

kills     Its driver is killed three times at random, and so is the whole cluster in a second run. No chain
          may run again that had ended over 10 s before a kill.
overhead  It runs with and without a run, in turns. With one, it may be 3% slower.
million   A launch resumes past a million saved names, which may take 30 s.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import risk
from cluster import MIB, Cluster

CORES = sorted(os.sched_getaffinity(0))
TASK_MS, STEPS_PER_CHAIN, LARGEST_BYTES = 10, 25.5, 200 * MIB

WRAPPINGS = {
    f"[follow(chain) for chain in night.{part}]": (
        f"[rt.checkpoint(f'{part}/{{i}}', follow, chain) for i, chain in enumerate(night.{part})]"
    )
    for part in ("stress_curves", "scenarios")
}

COUNTING = {
    "    return following\n": """
    with open(os.environ["STEPS"], "a") as steps:
        steps.write(f"{salt} {time.time()}\\n")
    return following
"""
}

NIGHT = f"""
import os, sys, tenure, wrapped_risk as risk
night = risk.plan(1, int(sys.argv[1]), {TASK_MS}, {LARGEST_BYTES})
tenure.init(resume=os.environ.get("RUN"))
print(list(risk.run(tenure, "tenure", night, None)))
tenure.finish_run()
"""

MILLION = """
import os, sys, time
start = time.monotonic()
import tenure
square, count = tenure.remote(lambda x: x * x), int(sys.argv[1])
tenure.init(resume=os.environ["RUN"])
handles = [tenure.checkpoint(f"square/{i}", square.remote, i) for i in range(count)]
past_s = time.monotonic() - start
assert tenure.get(handles) == [i * i for i in range(count)]
print([past_s, time.monotonic() - start], flush=True)
sys.stdin.read()
"""


class Bench:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options
        self.scenarios = round(options.seconds * len(CORES) * 1000 / TASK_MS / STEPS_PER_CHAIN)
        self.night = risk.plan(1, self.scenarios, TASK_MS, LARGEST_BYTES)
        self.answer = list(risk.reference(self.night, len(CORES), risk.skip)[0])
        os.environ["STEPS"] = str(folder / "steps")

    def write_job(self, changes: dict[str, str]) -> None:
        source = Path(risk.__file__).read_text()
        for old, new in changes.items():
            assert source.count(old) == 1
            source = source.replace(old, new)
        (self.folder / "wrapped_risk.py").write_text(source)
        (self.folder / "job.py").write_text(NIGHT)

    def new_run(self) -> str:
        return f"{self.options.run or self.folder}/run-{os.urandom(4).hex()}"

    def launch(self, cluster: Cluster, size: int, run: str | None) -> subprocess.Popen[str]:
        own = {"TENURE_ADDRESS": cluster.address} | ({"RUN": run} if run else {})
        argv = [sys.executable, str(self.folder / "job.py"), str(size)]
        return subprocess.Popen(
            argv, env=os.environ | own, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def finish(self, cluster: Cluster, run: str | None) -> float:
        start = time.monotonic()
        assert json.loads(self.launch(cluster, self.scenarios, run).communicate()[0]) == self.answer
        return time.monotonic() - start

    def kills(self) -> bool:
        self.write_job(WRAPPINGS | COUNTING)
        return self._kill_three_times(whole_cluster=False) & self._kill_three_times(whole_cluster=True)

    def _kill_three_times(self, whole_cluster: bool) -> bool:
        run, kills, start = self.new_run(), [], time.time()
        (log := self.folder / "steps").write_text("")
        with contextlib.ExitStack() as clusters:
            cluster = clusters.enter_context(new_cluster())
            for _ in range(3):
                driver = self.launch(cluster, self.scenarios, run)
                time.sleep(random.uniform(0.1, 0.3) * self.options.seconds)
                assert driver.poll() is None, "the job ended before it could be killed"
                driver.kill()
                kills.append(time.time())
                driver.wait()
                if whole_cluster:
                    clusters.close()
                    cluster = clusters.enter_context(new_cluster())
            self.finish(cluster, run)
        ends: dict[int, list[float]] = {}
        for salt, when in map(str.split, log.read_text().splitlines()):
            ends.setdefault(int(salt), []).append(float(when))
        chains = self.night.stress_curves + self.night.scenarios
        repeated = [when for it in chains for when in sorted(ends[it.steps[-1][1]])[:-1]]
        # A chain may end just after its driver was killed.
        oldest_s = max((min(it for it in kills if it > when - 2) - when for when in repeated), default=0)
        report(
            whole_cluster=whole_cluster,
            killed_at_s=[round(it - start) for it in kills],
            total_s=round(time.time() - start),
            steps=sum(len(it.steps) for it in chains),
            executions=sum(len(ends[salt]) for it in chains for _, salt, _ in it.steps),
            finished_chains_repeated=len(repeated),
            oldest_of_those_s=round(oldest_s, 1),
        )
        return oldest_s <= 10

    def overhead(self) -> bool:
        self.write_job(WRAPPINGS)
        times: dict[bool, list[float]] = {False: [], True: []}
        for has_run in [False, True, True, False, False, True]:
            with new_cluster() as cluster:
                times[has_run].append(round(self.finish(cluster, self.new_run() if has_run else None), 2))
        ratio = statistics.median(times[True]) / statistics.median(times[False])
        report(without_s=times[False], with_s=times[True], ratio=round(ratio, 3))
        return ratio <= 1.03

    def million(self) -> bool:
        (self.folder / "job.py").write_text(MILLION)
        run, count = self.new_run(), self.options.names
        with new_cluster() as cluster:
            start, first = time.monotonic(), self.launch(cluster, count, run)
            while saved_in(run) < count:
                assert first.poll() is None
                time.sleep(2)
            saving_s = time.monotonic() - start
            first.kill()
            first.wait()
        with new_cluster() as cluster:
            past_s, read_s = json.loads(self.launch(cluster, count, run).communicate()[0])
        assert saved_in(run) == count
        report(
            names=count, saved_in_s=round(saving_s), past_them_s=round(past_s, 1), all_read_s=round(read_s, 1)
        )
        return past_s < 30


@contextlib.contextmanager
def new_cluster() -> Iterator[Cluster]:
    with Cluster("tenure") as cluster:
        cluster.add_nodes(len(CORES), store_bytes=2048 * MIB)
        cluster.wait_for_nodes()
        yield cluster


def saved_in(run: str) -> int:
    listing = subprocess.check_output([sys.executable, "-m", "tenure", "runs", run, "--json"])
    return sum(it["checkpoints"] for it in json.loads(listing)["runs"])


def report(**figures: object) -> None:
    print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", default=["kills", "overhead", "million"])
    parser.add_argument("--seconds", type=float, default=200, help="about how long the main job is to take")
    parser.add_argument("--names", type=int, default=1_000_000)
    parser.add_argument(
        "--run", help="a folder or s3://bucket/prefix for the runs (default: a temporary folder)"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(Path(folder), options)
        outcomes = [getattr(bench, part)() for part in options.parts]
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
