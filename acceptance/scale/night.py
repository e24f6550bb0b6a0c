"""The main job, with what `bench.py nightly` does not show: where the CPU goes, and who is declared dead."""

import json
import os
import threading
import time

import risk
from cluster import MIB, kill_all

import tenure
from scale.rig import Fleet, joined

CORES = len(os.sched_getaffinity(0))
SAMPLE_S = 5


def night(options):
    """The main job: its pace over time, the runtime's CPU for each task, and the verdicts."""
    plan = risk.plan(options.seed, options.scenarios, options.task_ms, options.largest_mib * MIB)
    tasks, expected = risk.task_count(plan), expected_answer(plan, options)
    with joined(options) as fleet:
        fleet.warm_up(options.cpus)
        fleet.nodes_cpu_s()  # so that its imports are not counted
        time.sleep(max(1, options.start_at - time.time()))
        victims = fleet.cluster.nodes[: options.kill] if fleet.cluster else []
        lives, nodes_before, driver_before = fleet.incarnations(), fleet.nodes_cpu_s(), time.process_time()

        with Pace(fleet, tasks // 2, lambda: victims and kill_all(victims)) as pace:
            started_at, start = time.time(), time.perf_counter()
            answer = risk.run(tenure, "tenure", plan, fleet.cluster.folder if victims else None)
            seconds = time.perf_counter() - start
        assert list(answer) == expected, "wrong answer"

        driver_s = time.process_time() - driver_before
        nodes_s = sum(used - nodes_before.get(node, 0) for node, used in fleet.nodes_cpu_s().items())
        return {
            "driver_us_per_task": driver_s / tasks * 1e6,
            "nodes_us_per_task": nodes_s / tasks * 1e6,
            "tasks": tasks,
            "started_at": started_at,
            "seconds": seconds,
            "million_tasks_per_hour": tasks / seconds * 3600 / 1e6,
            "tasks_per_s": pace.rates,
            "leaked_results": fleet.leaked_results(),
            "rebuilt": fleet.own_line()["tasks_rebuilt_total"],
            "declared_dead": len(lives - fleet.incarnations()),
        }


def expected_answer(plan: risk.Night, options) -> list[int]:
    name = f"{options.seed}-{options.scenarios}-{options.task_ms}-{options.largest_mib}.json"
    kept = options.answers / name if options.answers else None
    if kept and kept.exists():
        return json.loads(kept.read_text())
    answer = list(risk.reference(plan, CORES, risk.skip)[0])
    if kept:
        kept.write_text(json.dumps(answer))
    return answer


class Pace(threading.Thread):
    """Samples the rate at which this driver's tasks finish, and strikes once `mark` of them have."""

    def __init__(self, fleet: Fleet, mark: int, strike):
        super().__init__()
        self.fleet, self.mark, self.strike = fleet, mark, strike
        self.rates: list[int] = []
        self.over = threading.Event()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.over.set()
        self.join()

    def run(self) -> None:
        first, then = self.finished()
        before = first
        while not self.over.wait(SAMPLE_S):
            count, now = self.finished()
            self.rates.append(round((count - before) / (now - then)))
            if before - first < self.mark <= count - first:
                self.strike()
            before, then = count, now

    def finished(self) -> tuple[int, float]:
        return self.fleet.own_line()["tasks_finished_total"], time.monotonic()
