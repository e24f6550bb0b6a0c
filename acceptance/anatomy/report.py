"""Checks a recorded run's answer, and prints where its time went."""

from __future__ import annotations

import argparse
import json
from pathlib import Path
from typing import Any

import numpy as np
import risk
from share import least_seconds

from anatomy.answer import expected

TICK_S = 0.05


class Run:
    """Times are seconds from the job's start. The arrays have every run of each call, in order of ending."""

    def __init__(self, job: dict[str, Any], paths: list[str]) -> None:
        self.job, self.night, self.seconds = job, risk.plan(*job["plan"]), job["end"] - job["begin"]
        self.machines = [dict(np.load(it)) for it in paths]
        columns = [
            (
                it["number"],
                it["start_us"].cumsum() / 1e6 - job["begin"],
                it["wall_us"] / 1e6,
                it["cpu_us"] / 1e6,
                np.full(len(it["number"]), index),
            )
            for index, it in enumerate(self.machines)
        ]
        number, start, wall, cpu, machine = map(np.concatenate, zip(*columns, strict=True))
        order = (start + wall).argsort()
        self.number, self.start, self.cpu, self.machine = (
            number[order],
            start[order],
            cpu[order],
            machine[order],
        )
        self.end = self.start + wall[order]
        self.is_first = np.zeros(len(order), bool)
        self.is_first[np.unique(self.number, return_index=True)[1]] = True
        self.cores = np.array([it["cores"] for it in self.machines])
        self.survives = np.array([it["time"][-1] > job["end"] for it in self.machines])
        self._follow_the_plan()

    def _follow_the_plan(self) -> None:
        chains, scenarios = self.night.stress_curves + self.night.scenarios, len(self.night.scenarios)
        lengths = np.array([1 + len(it.steps) for it in chains])
        firsts = risk.CURVES + lengths.cumsum() - lengths
        first_desk, self.chains = risk.CURVES + lengths.sum(), (firsts, firsts + lengths - 1)
        level = desks = -(-scenarios // risk.FAN_IN)
        first_stress = first_desk + desks
        while level > 1:
            first_stress += (level := -(-level // risk.FAN_IN))
        self.phases = {
            "chains": (0, first_desk),
            "desks": (first_desk, first_stress),
            "stress": (first_stress, first_stress + scenarios),
        }
        self.is_step = (self.number < first_desk) | (self.number >= first_stress) & (
            self.number < first_stress + scenarios
        )
        count = first_stress + scenarios
        self.rounds = np.zeros(count)
        self.rounds[risk.CURVES : first_desk] = [
            it for chain in chains for it in (0, *(step[2] for step in chain.steps))
        ]
        self.rounds[first_stress:] = [it.steps[0][2] for it in self.night.scenarios]
        firsts_only = self.is_first & self.is_step
        ended, self.least_cpu = np.full(count, np.nan), np.zeros(count)
        ended[self.number[firsts_only]], self.least_cpu[self.number[firsts_only]] = (
            self.end[firsts_only],
            self.cpu[firsts_only],
        )
        self.ended = ended
        self.unlogged = int(np.isnan(ended).sum() - (first_stress - first_desk))
        numbers, times = np.array(sorted(self.job["submitted"])).T
        self.submitted = np.interp(np.arange(count), numbers, times - self.job["begin"])
        inputs_made = np.full(count, -np.inf)
        inputs_made[risk.CURVES + 1 : first_desk] = ended[risk.CURVES : first_desk - 1]
        inputs_made[firsts] = -np.inf
        self.ready = np.fmax(self.submitted, inputs_made)
        self.longest_chain_s = (
            np.add.reduceat(self.least_cpu[:first_desk], firsts).max() + self.least_cpu[first_stress:].max()
        )

    def spent(self, machine: dict[str, Any], name: str, times: Any) -> Any:
        """A counter's growth between each time and the next."""
        return np.diff(
            np.interp(times, machine["time"] - self.job["begin"], machine.get(name, 0 * machine["time"]))
        )


def print_limit(run: Run) -> None:
    cpu_s, fault_s = run.least_cpu.sum(), run.job["fault"] - run.job["begin"]
    spread_s = least_seconds(cpu_s, run.cores.sum(), fault_s, run.cores[run.survives].sum())
    limit_s, tasks = max(spread_s, run.longest_chain_s), risk.task_count(run.night)
    print(
        f"{run.job['nodes']} nodes, {run.cores.sum()} cores, {len(run.cores)} machines, "
        f"{(~run.survives).sum()} lost at {fault_s:.1f} s"
    )
    print(
        f"{tasks:,} calls, {run.unlogged} not logged, {(~run.is_first).sum():,} repeats; "
        f"workers started in {run.job['warm_up_s']:.1f} s"
    )
    print(
        f"{run.seconds:.1f} s, {tasks / run.seconds:,.0f} calls/s; "
        f"limit {limit_s:.1f} s, share {limit_s / run.seconds:.3f}"
    )
    print(f"calls' CPU {cpu_s:,.0f} s, spread {spread_s:.1f} s, longest chain {run.longest_chain_s:.1f} s")
    print(
        "a lone call, typical and slowest 1%: {:.2f} and {:.2f} ms".format(
            *1000 * np.percentile(run.job["lone_calls_s"], [50, 99])
        )
    )


def print_use(run: Run, driver: dict[str, Any], since: float, until: float) -> None:
    times = np.linspace(since, until, max(2, round((until - since) / TICK_S)))

    def total(name: str) -> Any:
        return sum(run.spent(it, name, times) for it in run.machines)

    alive = sum(
        cores * np.diff(np.minimum(times, it["time"][-1] - run.job["begin"]))
        for cores, it in zip(run.cores, run.machines, strict=True)
    )
    inside = (
        np.clip(np.minimum(run.end, until) - np.maximum(run.start, since), 0, None)
        / np.maximum(run.end - run.start, 1e-6)
        * run.cpu
    )
    threads = {
        name: total(name).sum()
        for name in sorted({name for it in run.machines for name in it if name.startswith("thread ")})
    }
    idle = np.clip(alive - total("busy") - total("disk") - total("stolen"), 0, None)
    firsts = run.is_first & run.is_step
    starts, readies = (
        np.sort(run.start[firsts]),
        np.sort(np.minimum(run.ready[run.number[firsts]], run.start[firsts])),
    )
    middles = (times[1:] + times[:-1]) / 2
    for_runtime = np.minimum(
        idle, (readies.searchsorted(middles) - starts.searchsorted(middles)) * np.diff(times)
    )
    use = {
        "computing": inside[firsts].sum(),
        "computing again": inside[~run.is_first & run.is_step].sum(),
        "workers' other work": total("workers").sum() - inside[run.is_step].sum(),
        **{f"nodes' {name}": seconds for name, seconds in threads.items()},
        "recorder": total("recorder").sum(),
        "kernel and others": (total("busy") - total("workers") - total("recorder")).sum()
        - sum(threads.values()),
        "disk": total("disk").sum(),
        "stolen": total("stolen").sum(),
        "idle beside a ready call": for_runtime.sum(),
        "idle with no call ready": (idle - for_runtime).sum(),
    }
    shares = {name: seconds / alive.sum() for name, seconds in use.items()}
    print(
        f"  from {since:.1f} to {until:.1f} s:",
        ", ".join(f"{name} {it:.1%}" for name, it in shares.items() if abs(it) >= 0.0005),
    )
    rates = {
        name: run.spent(driver, name, [since, until])[0] / (until - since)
        for name in driver
        if driver[name].shape == driver["time"].shape
        and name not in ("number", "start_us", "wall_us", "cpu_us")
    }
    print(
        "  driver's cores:",
        ", ".join(
            f"{name} {it:.2f}"
            for name, it in rates.items()
            if it >= 0.02 and name.startswith(("thread ", "busy", "disk", "stolen"))
        ),
    )
    print(
        f"  MB/s: driver in {rates['received'] / 1e6:.0f}, out {rates['sent'] / 1e6:.0f}; "
        f"all machines out {total('sent').sum() / (until - since) / 1e6:.0f}"
    )


def print_phase(run: Run, driver: dict[str, Any], name: str, since: float) -> float:
    low, high = run.phases[name]
    calls = np.flatnonzero(
        (run.number >= low) & (run.number < high) & run.survives[run.machine] & run.is_first
    )
    last_call = dict(zip(run.machine[calls], calls, strict=True))
    machines, lasts = np.array(list(last_call)), np.array(list(last_call.values()))
    half, most, last = np.percentile(run.end[lasts], [50, 90, 100])
    print(
        f"{name}: half of {len(machines)} machines at {half:.1f} s, 90% at {most:.1f} s, "
        f"the last at {last:.1f} s; submitted by {run.submitted[high - 1]:.1f} s"
    )
    print(
        "  calls: half at {:.1f} s, 90% at {:.1f} s, 99% at {:.1f} s".format(
            *np.percentile(run.end[calls], [50, 90, 99])
        )
    )
    if most > since:
        print_use(run, driver, since, most)
    if name != "desks":
        waits = run.start - run.ready[np.minimum(run.number, len(run.ready) - 1)]
        print(
            "  from ready to started, typical and slowest 1%: {:.1f} and {:.1f} ms".format(
                *1000 * np.percentile(waits[calls], [50, 99])
            )
        )
        work = np.bincount(run.machine[calls], run.rounds[run.number[calls]], len(run.cores))
        slowness = np.bincount(run.machine[calls], run.cpu[calls], len(run.cores)) / np.maximum(work, 1)
        for label, group in (
            ("the last tenth", run.end[lasts] >= most),
            ("the others", run.end[lasts] < most),
        ):
            its, ends = machines[group], lasts[group]
            print(
                f"  {label}, medians: CPU for a round "
                f"{np.median(slowness[its]) / np.median(slowness[machines]):.2f} and work "
                f"{np.median(work[its]) / np.median(work[machines]):.2f} of all machines'; "
                f"the last call waited {np.median(waits[ends]):.2f} s "
                f"and ran {np.median((run.end - run.start)[ends]):.3f} s"
            )
        print(f"  repeats in the tail: {((run.end > most) & (run.end <= last) & ~run.is_first).sum()}")
    return max(since, last)


def print_last_chains(run: Run) -> None:
    firsts, lasts = run.chains
    began, ended, cpu = (
        run.ended[firsts],
        run.ended[lasts],
        np.add.reduceat(run.least_cpu[: lasts[-1] + 1], firsts),
    )
    for label, its in (("the last 25 chains", ended.argsort()[-25:]), ("all chains", slice(None))):
        medians = (np.median(it[its]) for it in (began, cpu, ended - began - cpu))
        print(label + ", medians: began at {:.1f} s, computed {:.2f} s, waited {:.2f} s".format(*medians))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("driver")
    parser.add_argument("machines", nargs="+")
    options = parser.parse_args()
    run, driver = Run(json.loads(options.job.read_text()), options.machines), dict(np.load(options.driver))
    print_limit(run)
    print(f"the driver's machine used at most {driver['memory'].max() / 2**30:.1f} GiB")
    since = 0.0
    for name in run.phases:
        since = print_phase(run, driver, name, since)
    print_last_chains(run)
    assert tuple(run.job["answer"]) == expected(run.night), "wrong answer"
    print("The answer is right.")


if __name__ == "__main__":
    main()
