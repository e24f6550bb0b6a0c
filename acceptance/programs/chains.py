"""Chains of costly steps, which lose a node near their end."""

from __future__ import annotations

import functools
import os
import time

import numpy as np
import psutil
import risk
from risk import KIB, MIB

from .rig import Job, Size, shape, task

DEPTH, STEP_S, FAULT_AT = 50, 0.2, 0.8
STATE_BYTES = int(os.environ.get("LATE_STATE_KIB", 256)) * KIB


def late(options) -> dict:
    """A node dies late: a 50-deep chain of 200 ms steps for each core, and the fault when 80% have run.

    `limit_s` spreads the steps evenly over the cores that are left, with nothing done twice. Steps sleep, so
    the figures hold where nodes share cores. LATE_STATE_KIB sets the size of a state.
    """
    sent_before = psutil.net_io_counters().bytes_sent
    figures = _chains(options)
    depth, lost = max(2, round(DEPTH * options.scale)), max(1, options.nodes // 20) * (options.fault != "none")
    limit_s = depth * STEP_S * (FAULT_AT + (1 - FAULT_AT) * options.nodes / (options.nodes - lost))
    figures |= {"limit_s": limit_s, "times_limit": figures["seconds"] / limit_s}
    figures["sent_mib"] = (psutil.net_io_counters().bytes_sent - sent_before) / MIB
    if "tasks_run" in figures:
        figures["tasks_repeated"] = figures["tasks_run"] - depth * options.nodes * options.cpus
    return figures


@shape
def _chains(size: Size) -> Job:
    salts, depth = size.salts(size.slots), size.scaled(DEPTH)

    def follow(advance, salt):
        return functools.reduce(lambda state, _: advance(state, salt), range(depth), None)

    def run(rt):
        advance = rt.remote(step).remote
        return [risk.total(state) for state in rt.get([follow(advance, salt) for salt in salts])]

    expected = [risk.total(follow(_step, salt)) for salt in salts]
    return Job(run, expected, midway=round(FAULT_AT * depth * size.slots))


@task
def step(state: np.ndarray | None, salt: int) -> np.ndarray:
    end = time.monotonic() + STEP_S
    state = _step(state, salt)
    time.sleep(max(0, end - time.monotonic()))
    return state


def _step(state: np.ndarray | None, salt: int) -> np.ndarray:
    return risk.series(salt, STATE_BYTES) if state is None else state * np.uint64(salt) + np.uint64(1)


CASES = [late]
