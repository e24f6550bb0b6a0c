"""A whole night of recipes, all of them reachable."""

from __future__ import annotations

import time
from collections import deque

import tenure
from cluster import kill_all

from loads import gauges
from loads.case import Figures, Options, case
from loads.rig import MIB, Rig, finish, get, number_on, settle, slip

DEPTH, FAN_IN, WAVES_AHEAD, HELD = 50, 32, 32, 8
WAVE = DEPTH * FAN_IN + 1
WAVES = 30_000_000 // WAVE + 1
MASK, MULTIPLIER = (1 << 64) - 1, 6364136223846793005
# What a chain's first number, and its salt, have been multiplied by at its end.
GAIN = pow(MULTIPLIER, DEPTH - 1, 1 << 64)
SALT_GAIN = sum(pow(MULTIPLIER, power, 1 << 64) for power in range(DEPTH - 1))

begin = tenure.remote(slip)
step = tenure.remote(lambda state, salt: slip((number_on(state) * MULTIPLIER + salt) & MASK))
add = tenure.remote(lambda *parts: slip(sum(map(number_on, parts)) & MASK))


@case(at_most={"peak_driver_mib": 1e9 / MIB, "driver_growth_mib": 32, "driver_disk_mib_left": 1})
def night(options: Options) -> Figures:
    """30 million tasks, in chains under one running total. Then every node dies, and held results are read.

    The growth is from the peak in the first half of the run to the peak in the second.
    """
    waves = options.scaled(WAVES, least=2 * HELD)
    with Rig(options, sample_every_s=0.5) as rig:
        nodes = rig.start()
        start = rig.recorder.now()
        early, late = run_waves(waves, options.seed, lambda wave, ends, total: [ends[0], total] if wave < HELD else [])
        seconds = rig.recorder.now() - start
        figures = {"tasks": waves * WAVE, "tasks_per_s": waves * WAVE / seconds}
        driver = [readings[0] for readings in rig.recorder.samples()] + [gauges.driver()._replace(seconds=start + seconds)]
        halves = [max(each.heap_bytes for each in driver if each.seconds <= start + seconds * part) for part in (0.5, 1)]
        figures["driver_growth_mib"] = (halves[1] - halves[0]) / MIB
        figures["driver_disk_mib"] = max(each.disk_bytes for each in driver) / MIB

        kill_all(nodes)
        rig.start()
        for name, held in {"early": early, "late": late}.items():
            rebuilt, start = rig.total("tasks_rebuilt_total"), time.perf_counter()
            assert_read_right(held)
            figures[f"{name}_read_s"] = time.perf_counter() - start
            figures[f"{name}_tasks_rebuilt"] = rig.total("tasks_rebuilt_total") - rebuilt
        assert figures["early_tasks_rebuilt"] > 0, "nothing was lost"

        del early, late, held
        return figures | left_over(rig) | rig.recorder.peaks()


@case(at_most={"peak_driver_mib": 1e9 / MIB, "driver_disk_mib_left": 1})
def archive(options: Options) -> Figures:
    """The same night, but the driver holds the end of every chain: 600,000 results, each with a history."""
    waves = options.scaled(WAVES)
    with Rig(options, sample_every_s=0.5) as rig:
        nodes = rig.start()
        held, _ = run_waves(waves, options.seed, lambda wave, ends, total: ends)
        figures = {"held": len(held), "driver_disk_mib": gauges.driver().disk_bytes / MIB}
        kill_all(nodes)
        rig.start()
        start = time.perf_counter()
        for first in range(0, len(held), 2000):
            assert_read_right(held[first : first + 2000])
        figures |= {"read_s": time.perf_counter() - start, "tasks_rebuilt": rig.total("tasks_rebuilt_total")}
        del held, _
        return figures | left_over(rig) | rig.recorder.peaks()


def assert_read_right(held: list) -> None:
    assert list(map(number_on, get([handle for handle, _ in held]))) == [number for _, number in held], "wrong answer"


def left_over(rig: Rig) -> Figures:
    rig.wait_until_empty()
    return {
        "driver_disk_mib_left": settle(lambda: gauges.driver().disk_bytes, 0) / MIB,
        "driver_mib_left": settle(lambda: gauges.driver().heap_bytes / MIB, 64, 15),
    }


def run_waves(waves: int, seed: int, holding) -> tuple[list, list]:
    """Returns the results that `holding` chose, and the last total, each with its number. None has been read."""
    total, expected, ahead, held = begin.remote(0), 0, deque(), []
    for wave in range(waves):
        ends = [chain(seed + wave * FAN_IN + index, salt=wave) for index in range(FAN_IN)]
        total = add.remote(total, *(handle for handle, _ in ends))
        expected = (expected + sum(number for _, number in ends)) & MASK
        held += holding(wave, ends, (total, expected))
        ahead.append(total)
        if len(ahead) > WAVES_AHEAD:
            finish([ahead.popleft()])
    finish([total])
    return held, [(total, expected)]


def chain(first: int, salt: int) -> tuple[tenure.ObjectRef, int]:
    state = begin.remote(first)
    for _ in range(DEPTH - 1):
        state = step.remote(state, salt)
    return state, (first * GAIN + salt * SALT_GAIN) & MASK
